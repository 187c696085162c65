//! A ring buffer of frames, with one writer and one reader, neither of which trusts the other.
//!
//! ```text
//! | bytes read so far | ... | header | frame | header | frame | header of no frame | ...
//!   set by the reader         ^ the reader is here              ^ the writer is here
//! ```
//!
//! The reader watches the next header and not a counter, so that a short frame comes to it in a single cache line.
//!
//! A frame that does not fit takes the link's fallback, so a writer never waits for room. To keep all frames in
//! order, each header says how many have gone that way before it.

use std::io::{self, ErrorKind};
use std::sync::atomic::{AtomicU64, Ordering};

use vm_memory::{MmapRegion, VolatileMemory, VolatileSlice};

/// The reader's counter has a pair of cache lines to itself, since processors fetch them in pairs.
const COUNTER_BYTES: usize = 128;
/// Frames are padded to a multiple of this, so that a header is one atomic word.
const HEADER_BYTES: usize = size_of::<u64>();

#[derive(Clone, Copy)]
struct Header {
    /// How many frames the writer had sent by the fallback. It wraps.
    fallback_frames: u32,
    content: Content,
}

#[derive(Clone, Copy)]
enum Content {
    /// Nobody has mapped the ring to write to it.
    NoWriter,
    NoFrame,
    Frame {
        bytes: usize,
    },
}

impl Header {
    fn encode(self) -> u64 {
        let code = match self.content {
            Content::NoWriter => 0,
            Content::NoFrame => 1,
            Content::Frame { bytes } => bytes as u64 + 2,
        };
        u64::from(self.fallback_frames) << 32 | code
    }
}

/// What both ends do with the memory. A *place* is an offset into the part after the counter.
struct Ring {
    memory: MmapRegion,
    capacity: usize,
}

impl Ring {
    fn new(memory: MmapRegion) -> Self {
        Self { capacity: memory.len() - COUNTER_BYTES, memory }
    }

    fn bytes_read(&self) -> &AtomicU64 {
        self.word(0)
    }

    fn header(&self, place: usize) -> Header {
        let word = self.word(COUNTER_BYTES + place).load(Ordering::Acquire);
        let content = match word as u32 {
            0 => Content::NoWriter,
            1 => Content::NoFrame,
            code => Content::Frame { bytes: code as usize - 2 },
        };
        Header { fallback_frames: (word >> 32) as u32, content }
    }

    fn set_header(&self, place: usize, header: Header) {
        self.word(COUNTER_BYTES + place).store(header.encode(), Ordering::Release);
    }

    /// The memory of the frame whose header is at `place`. The second part is empty unless the frame wraps round.
    fn frame(&self, place: usize, bytes: usize) -> [VolatileSlice<'_>; 2] {
        let start = place + HEADER_BYTES;
        let first = bytes.min(self.capacity - start);
        let slice = |place, bytes| self.memory.get_slice(COUNTER_BYTES + place, bytes).expect("it fits");
        [slice(start, first), slice(0, bytes - first)]
    }

    fn after(&self, place: usize, bytes: usize) -> usize {
        if place + bytes < self.capacity { place + bytes } else { place + bytes - self.capacity }
    }

    #[inline]
    fn word(&self, offset: usize) -> &AtomicU64 {
        self.memory.get_atomic_ref(offset).expect("places are aligned and inside the ring")
    }
}

/// What a frame takes with its header and its padding.
fn record_bytes(frame_bytes: usize) -> usize {
    HEADER_BYTES + frame_bytes.next_multiple_of(HEADER_BYTES)
}

pub struct RingWriter {
    ring: Ring,
    place: usize,
    bytes_written: u64,
    /// How much is known to be free. The reader's counter is only fetched when this runs out.
    free_bytes: usize,
    fallback_frames: u32,
}

impl RingWriter {
    pub fn new(memory: MmapRegion) -> Self {
        Self { ring: Ring::new(memory), place: 0, bytes_written: 0, free_bytes: 0, fallback_frames: 0 }
    }

    /// Tells the reader how many frames have been sent by the fallback in all, and that the ring has a writer.
    pub fn set_fallback_frames(&mut self, fallback_frames: u32) {
        self.fallback_frames = fallback_frames;
        self.ring.set_header(self.place, Header { fallback_frames, content: Content::NoFrame });
    }

    /// Says whether there was room.
    pub fn write(&mut self, frame: &[u8]) -> bool {
        let bytes = record_bytes(frame.len());
        if !self.has_room_for(bytes + HEADER_BYTES) {
            return false;
        }
        let [first, second] = self.ring.frame(self.place, frame.len());
        first.copy_from(frame);
        if !second.is_empty() {
            second.copy_from(&frame[first.len()..]);
        }
        // The next header is cleared first, or the reader could take the bytes of an old frame for it.
        let (next, fallback_frames) = (self.ring.after(self.place, bytes), self.fallback_frames);
        self.ring.set_header(next, Header { fallback_frames, content: Content::NoFrame });
        self.ring.set_header(
            self.place,
            Header { fallback_frames, content: Content::Frame { bytes: frame.len() } },
        );
        self.place = next;
        self.bytes_written += bytes as u64;
        self.free_bytes -= bytes;
        true
    }

    fn has_room_for(&mut self, bytes: usize) -> bool {
        if self.free_bytes < bytes {
            let unread = self.bytes_written.wrapping_sub(self.ring.bytes_read().load(Ordering::Acquire));
            self.free_bytes = (self.ring.capacity as u64).saturating_sub(unread) as usize;
        }
        self.free_bytes >= bytes
    }
}

pub struct RingReader {
    ring: Ring,
    place: usize,
    bytes_read: u64,
    fallback_frames: u32,
}

impl RingReader {
    pub fn new(memory: MmapRegion) -> Self {
        Self { ring: Ring::new(memory), place: 0, bytes_read: 0, fallback_frames: 0 }
    }

    /// Whether nothing has come since the last [`drain`](Self::drain), nor is on its way by the fallback.
    #[inline]
    pub fn is_idle(&self) -> bool {
        self.ring.word(COUNTER_BYTES + self.place).load(Ordering::Relaxed)
            == Header { fallback_frames: self.fallback_frames, content: Content::NoFrame }.encode()
    }

    /// Hands over a `frame` that came by the fallback, after those in the ring that were sent before it.
    pub fn merge_fallback(
        &mut self,
        frame: &[u8],
        scratch: &mut [u8],
        each: &mut impl FnMut(&[u8]),
    ) -> io::Result<()> {
        self.drain(scratch, each)?;
        self.fallback_frames = self.fallback_frames.wrapping_add(1);
        each(frame);
        Ok(())
    }

    /// Hands over the frames that come before the fallback's next, and says whether the fallback has to be watched.
    ///
    /// Each is copied to `scratch` first, so that the writer cannot change it after it was checked.
    pub fn drain(&mut self, scratch: &mut [u8], each: &mut impl FnMut(&[u8])) -> io::Result<bool> {
        let before = self.bytes_read;
        let expects_fallback = loop {
            let Header { fallback_frames, content } = self.ring.header(self.place);
            let bytes = match content {
                Content::NoWriter => break true,
                _ if fallback_frames != self.fallback_frames => break true,
                Content::NoFrame => break false,
                Content::Frame { bytes } => bytes,
            };
            // The writer gets no room back until this loop ends, so it cannot have written more than a ringful.
            if (self.bytes_read - before) as usize + record_bytes(bytes) >= self.ring.capacity {
                return Err(io::Error::new(ErrorKind::InvalidData, "it overfilled its shared memory"));
            }
            let frame = &mut scratch[..bytes];
            let [first, second] = self.ring.frame(self.place, bytes);
            first.copy_to(frame);
            if !second.is_empty() {
                second.copy_to(&mut frame[first.len()..]);
            }
            each(frame);
            self.place = self.ring.after(self.place, record_bytes(bytes));
            self.bytes_read += record_bytes(bytes) as u64;
        };
        if self.bytes_read != before {
            self.ring.bytes_read().store(self.bytes_read, Ordering::Release);
        }
        Ok(expects_fallback)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::Segment;
    use super::*;

    /// The two ends of a ring of one page.
    fn small_ring() -> (RingWriter, RingReader) {
        let segment = Segment::create(1000).unwrap();
        let (reader, offer) = segment.ring(7).unwrap();
        (offer.accept().unwrap().0, reader)
    }

    #[derive(Clone, Debug)]
    enum Act {
        Send(Vec<u8>),
        ReadRing,
        ReadFallback,
    }

    fn acts() -> impl Strategy<Value = Vec<Act>> {
        let frame = prop_oneof![4 => vec(any::<u8>(), 0..40), 2 => vec(any::<u8>(), 0..1500), 1 => vec(any::<u8>(), 3940..3980)];
        vec(
            prop_oneof![3 => frame.prop_map(Act::Send), 1 => Just(Act::ReadRing), 1 => Just(Act::ReadFallback)],
            0..100,
        )
    }

    #[test]
    fn a_ring_that_is_read_never_fills() {
        let (mut writer, mut reader) = small_ring();
        assert!(reader.drain(&mut [], &mut |_| unreachable!()).unwrap(), "it has no writer yet");
        for length in 0..3000 {
            let mut lengths = Vec::new();
            assert!(writer.write(&vec![0xff; length]));
            assert!(!reader.drain(&mut [0; 3000], &mut |frame| lengths.push(frame.len())).unwrap());
            assert_eq!(lengths, [length]);
        }
    }

    proptest! {
        #[test]
        fn frames_keep_their_order_across_ring_and_fallback(acts in acts()) {
            let (mut writer, mut reader) = small_ring();
            writer.set_fallback_frames(0);
            let (mut sent, mut received, mut fallback) = (Vec::new(), Vec::new(), VecDeque::new());
            let ending = vec![Act::ReadFallback; acts.len() + 1];
            for act in acts.into_iter().chain(ending) {
                if let Act::Send(frame) = act {
                    sent.push(frame.clone());
                    if !writer.write(&frame) {
                        writer.set_fallback_frames(writer.fallback_frames + 1);
                        fallback.push_back(frame);
                    }
                    continue;
                }
                let (scratch, each) = (&mut [0; 1 << 16], &mut |frame: &[u8]| received.push(frame.to_vec()));
                if matches!(act, Act::ReadFallback) && let Some(frame) = fallback.pop_front() {
                    reader.merge_fallback(&frame, scratch, each)?;
                } else {
                    prop_assert_eq!(reader.drain(scratch, each)?, !fallback.is_empty());
                }
            }
            prop_assert!(received == sent);
        }

        #[test]
        fn garbage_neither_crashes_nor_holds_either_end(
            words in vec(prop_oneof![8 => 2..40u64, 2 => 0..5000u64, 1 => any::<u64>()], 1..8),
            lengths in vec(0..5000usize, 0..20),
        ) {
            let (mut writer, mut reader) = small_ring();
            for length in lengths {
                for (offset, &word) in (0..writer.ring.memory.len()).step_by(8).zip(words.iter().cycle()) {
                    writer.ring.word(offset).store(word, Ordering::Relaxed);
                }
                writer.write(&vec![0; length]);
                _ = reader.drain(&mut [0; 1 << 16], &mut |_| {});
            }
        }
    }
}
