//! Carries frames between the ranks of one machine without system calls.
//!
//! It only adds to a link's socket, which still proves who the peer is, shows when it dies, wakes it when it
//! sleeps, and takes the frames that shared memory cannot.

mod ring;
mod segment;

use std::io;

pub use self::ring::RingReader;
use self::ring::RingWriter;
pub use self::segment::{Flushed, LARGEST_RING_BYTES, Segment};
use self::segment::{Offer, SleepFlag};

/// The rings of one link, one for each direction.
pub struct Rings {
    pub reader: RingReader,
    /// What the peer has to be told, to write to `reader`.
    pub offer: Vec<u8>,
    /// Once the peer's offer has come, if it could be taken up.
    writer: Option<(RingWriter, SleepFlag)>,
    /// How many frames were left to the socket. It wraps.
    socket_frames: u32,
}

impl Rings {
    /// Receives in the ring of `segment` that has this `index`.
    pub fn new(segment: &Segment, index: usize) -> io::Result<Self> {
        let (reader, offer) = segment.ring(index)?;
        Ok(Self { reader, offer: offer.encode(), writer: None, socket_frames: 0 })
    }

    /// Sends through the peer's ring from now on, if that can be mapped.
    pub fn accept(&mut self, offer: &[u8]) {
        if self.writer.is_none()
            && let Ok((mut writer, sleep_flag)) = Offer::decode(offer).and_then(|offer| offer.accept())
        {
            writer.set_socket_frames(self.socket_frames);
            self.writer = Some((writer, sleep_flag));
        }
    }

    /// Says whether the frame went into the ring. If not, it is counted, and must be sent over the socket.
    pub fn try_send(&mut self, frame: &[u8]) -> bool {
        if self.writer.as_mut().is_some_and(|(writer, _)| writer.write(frame)) {
            return true;
        }
        self.socket_frames = self.socket_frames.wrapping_add(1);
        if let Some((writer, _)) = &mut self.writer {
            writer.set_socket_frames(self.socket_frames);
        }
        false
    }

    /// Whether the peer sleeps, and no other writer is about to wake it.
    pub fn must_wake_peer(&self, flushed: &Flushed) -> bool {
        self.writer.as_ref().is_some_and(|(_, sleep_flag)| sleep_flag.take(flushed))
    }
}
