//! The neurons that change their owner with a new plan, on their way between ranks.
//!
//! They use the links of the new epoch, ahead of its spikes: the first frames from an old owner to a new one are
//! some messages, each after its length. Frames arrive in order, so nothing has to mark them.

use std::collections::BTreeMap;
use std::{iter, mem};

use bytes::Bytes;
use ranvier_plan::Rank;

use crate::MAX_FRAME_BYTES;

/// This bit of a length is set unless the message is its sender's last.
const MORE_FOLLOW: u64 = 1 << 63;

/// Puts together the messages that one rank awaits. It has no I/O, and does not look inside them.
#[derive(Debug)]
pub struct Migration {
    /// What has arrived of the next message, from each sender that has more to say.
    partial: BTreeMap<Rank, Vec<u8>>,
}

impl Migration {
    /// For a rank that gets messages from each of these `senders`.
    pub fn new(senders: impl IntoIterator<Item = Rank>) -> Self {
        Self { partial: senders.into_iter().map(|sender| (sender, Vec::new())).collect() }
    }

    /// The frames that carry a message. No others may be sent to that rank before the one that `is_last`.
    pub fn frames(message: Bytes, is_last: bool) -> impl Iterator<Item = Bytes> {
        let length = message.len() as u64 | if is_last { 0 } else { MORE_FOLLOW };
        let length = Bytes::from(length.to_le_bytes().to_vec());
        let starts = (0..message.len()).step_by(MAX_FRAME_BYTES);
        iter::once(length)
            .chain(starts.map(move |at| message.slice(at..message.len().min(at + MAX_FRAME_BYTES))))
    }

    /// Whether the next frame from this rank belongs here, and not to the exchange of spikes.
    pub fn awaits(&self, sender: Rank) -> bool {
        self.partial.contains_key(&sender)
    }

    /// A sender whose last message is not yet whole, if there is one.
    pub fn waiting_for(&self) -> Option<Rank> {
        self.partial.keys().next().copied()
    }

    /// Takes in a frame that it [`awaits`](Self::awaits), and gives the message if that is now whole.
    pub fn handle(&mut self, sender: Rank, frame: &[u8]) -> Option<Bytes> {
        let received = self.partial.get_mut(&sender)?;
        received.extend_from_slice(frame);
        let (length, message) = received.split_first_chunk()?;
        let length = u64::from_le_bytes(*length);
        if (message.len() as u64) < length & !MORE_FOLLOW {
            return None;
        }
        let whole = Bytes::from(mem::take(received)).slice(size_of::<u64>()..);
        if length & MORE_FOLLOW == 0 {
            self.partial.remove(&sender);
        }
        Some(whole)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_of_any_length_is_whole_with_its_last_frame_and_not_before() {
        for length in [0, 1, MAX_FRAME_BYTES, 2 * MAX_FRAME_BYTES + 1] {
            let message = Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
            let (mut migration, mut whole) = (Migration::new([3, 5]), None);
            for is_last in [false, true] {
                for frame in Migration::frames(message.clone(), is_last) {
                    assert!(migration.awaits(5) && frame.len() <= MAX_FRAME_BYTES);
                    whole = migration.handle(5, &frame);
                }
                assert!(whole.as_ref() == Some(&message) && migration.awaits(5) != is_last);
            }
            assert_eq!(migration.waiting_for(), Some(3));
        }
    }
}
