//! What the exchange needs of a network.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use ranvier_plan::Rank;

/// No frame is longer. The exchange splits bursts to fit.
pub const MAX_FRAME_BYTES: usize = 1 << 20;

/// Carries frames between the ranks of one epoch: whole, once, and in order for each pair. A frame that is damaged on
/// its way is never handed over, and loses its link.
pub trait Transport {
    /// Sends a frame, or queues it. Never blocks, so ranks that flood each other cannot deadlock.
    fn send(&mut self, to: Rank, frame: Bytes) -> Result<(), LinkError>;

    /// The same as sending each in turn, but a transport may do it for less.
    fn send_all(&mut self, frames: &[(Rank, Bytes)]) -> Result<(), LinkError> {
        frames.iter().try_for_each(|(to, frame)| self.send(*to, frame.clone()))
    }

    /// The size of the copies that it holds of frames which have yet to leave.
    fn unsent_bytes(&self) -> usize {
        0
    }

    /// Works off the queues and hands `each` the frames that have arrived.
    ///
    /// Returns once there was a frame, or `wait` has passed, or another thread has woken it.
    fn receive(&mut self, wait: Duration, each: &mut dyn FnMut(Rank, &[u8])) -> Result<(), LinkError>;

    /// For each peer on another machine whose link has carried frames: the lower quartile of its round trips since the last call,
    /// or, if no ping came back, how long one has been overdue.
    ///
    /// A round trip includes the wait behind earlier frames, and until either end next calls `receive`.
    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        Vec::new()
    }
}

/// A link is lost for the rest of the epoch. It is reported once, and the other links go on.
#[derive(Debug, thiserror::Error)]
#[error("lost the link to rank {peer}: {cause}")]
pub struct LinkError {
    /// The rank at the other end.
    pub peer: Rank,
    /// What the operating system or the transport found.
    pub cause: io::Error,
}

impl LinkError {
    pub(crate) fn no_peer(peer: Rank) -> Self {
        Self { peer, cause: io::Error::new(io::ErrorKind::NotFound, "it is no peer") }
    }
}
