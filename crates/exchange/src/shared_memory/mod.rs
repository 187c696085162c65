//! Carries frames between the ranks of one machine without system calls.
//!
//! It only adds to a transport. The link's socket, or MPI, is the *fallback*: it carries the offer of a ring, and the
//! frames that shared memory cannot. Finding dead peers stays with the transport too.

mod ring;
mod segment;
mod sleep_flag;

use self::ring::{RingReader, RingWriter};
use self::segment::Offer;
pub use self::segment::{LARGEST_RING_BYTES, Segment};
pub use self::sleep_flag::{Flushed, Sleep, SleepFlag};

/// The rings of one link, one for each direction.
pub struct Rings {
    pub reader: RingReader,
    /// What the peer has to be told, to write to `reader`.
    pub offer: Vec<u8>,
    /// Once the peer's offer has come, if it could be taken up.
    writer: Option<(RingWriter, SleepFlag)>,
    /// How many frames were left to the fallback. It wraps.
    fallback_frames: u32,
}

impl Rings {
    /// Receives in the ring of `segment` that has this `index`.
    pub fn new(segment: &Segment, index: usize) -> Option<Self> {
        let (reader, offer) = segment.ring(index).ok()?;
        Some(Self { reader, offer: offer.encode(), writer: None, fallback_frames: 0 })
    }

    /// Sends through the peer's ring from now on, if that can be mapped.
    pub fn accept(&mut self, offer: &[u8]) {
        if self.writer.is_none()
            && let Ok((mut writer, sleep_flag)) = Offer::decode(offer).and_then(|offer| offer.accept())
        {
            writer.set_fallback_frames(self.fallback_frames);
            self.writer = Some((writer, sleep_flag));
        }
    }

    /// Says whether the frame went into the ring. If not, it is counted, and must be sent by the fallback.
    pub fn try_send(&mut self, frame: &[u8]) -> bool {
        if self.writer.as_mut().is_some_and(|(writer, _)| writer.write(frame)) {
            return true;
        }
        self.fallback_frames = self.fallback_frames.wrapping_add(1);
        if let Some((writer, _)) = &mut self.writer {
            writer.set_fallback_frames(self.fallback_frames);
        }
        false
    }

    /// As [`SleepFlag::wake`].
    pub fn wake_peer(&self, flushed: &Flushed) -> Option<Sleep> {
        self.writer.as_ref().and_then(|(_, sleep_flag)| sleep_flag.wake(flushed))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
    use std::time::{Duration, Instant};
    use std::{hint, thread};

    use super::*;

    /// Without its fences, both ends miss each other many times in a second.
    #[test]
    fn a_frame_written_just_as_its_reader_falls_asleep_is_seen_or_wakes_it() {
        let [near, far] = [(); 2].map(|()| Segment::create(1).unwrap());
        let [mut reading, mut writing] = [&near, &far].map(|segment| Rings::new(segment, 0).unwrap());
        writing.accept(&reading.offer);
        let (arrivals, wakes, is_over) = (AtomicU32::new(0), AtomicBool::new(false), AtomicBool::new(false));
        let meet = |meeting: u32| {
            arrivals.fetch_add(1, Ordering::AcqRel);
            for turn in (0u32..).take_while(|_| arrivals.load(Ordering::Acquire) < 2 * meeting) {
                if turn < 1000 { hint::spin_loop() } else { thread::yield_now() }
            }
            !is_over.load(Ordering::Relaxed)
        };
        let (began, mut missed) = (Instant::now(), 0);
        thread::scope(|scope| {
            scope.spawn(|| {
                for round in (1..).take_while(|round| meet(2 * round - 1)) {
                    assert!(writing.try_send(b"frame"));
                    wakes.store(writing.wake_peer(&Flushed::wait()).is_some(), Ordering::Relaxed);
                    meet(2 * round);
                }
            });
            for round in (1..).take_while(|round| meet(2 * round - 1)) {
                (0..round % 16).for_each(|_| hint::spin_loop());
                let mut is_seen = false;
                near.sleep_flag.raise(Sleep::InPoller);
                reading.reader.drain(&mut [0; 8], &mut |_| is_seen = true).unwrap();
                meet(2 * round);
                missed += u32::from(!is_seen && !wakes.load(Ordering::Relaxed));
                near.sleep_flag.lower();
                reading.reader.drain(&mut [0; 8], &mut |_| {}).unwrap();
                is_over.store(began.elapsed() > Duration::from_secs(1), Ordering::Relaxed);
            }
        });
        assert_eq!(missed, 0);
    }
}
