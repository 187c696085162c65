//! A stream of bytes as encrypted records, laid out as in the Lightning Network's transport:
//!
//! ```text
//! record = | length of the body (2) | tag (16) | body | tag (16) |
//! ```
//!
//! The length is a Noise message of its own, so that a reader never waits for bytes that a changed length has announced. A
//! message's nonce is its number in its direction, and is not sent. So a record that is changed, repeated, left out, moved,
//! sent back to its sender or taken from another connection fails to decrypt.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use snow::StatelessTransportState;

use crate::primitives::TAG_BYTES;

/// The most bytes that one record carries, by Noise's limit on a message.
pub const RECORD_BYTES: usize = u16::MAX as usize - TAG_BYTES;

/// The two directions of a connection whose handshake is done.
pub struct Session {
    /// For what is sent.
    pub encryptor: Encryptor,
    /// For what is received.
    pub decryptor: Decryptor,
}

/// Turns bytes into records.
pub struct Encryptor {
    keys: Arc<StatelessTransportState>,
    messages: u64,
}

/// Turns records, however they are cut, back into bytes.
pub struct Decryptor {
    keys: Arc<StatelessTransportState>,
    messages: u64,
    /// Set between a record's length and its body.
    body_bytes: Option<usize>,
    /// The start of a message whose end is still on its way.
    partial: Vec<u8>,
}

impl Session {
    pub(crate) fn new(keys: StatelessTransportState) -> Self {
        let keys = Arc::new(keys);
        Self {
            encryptor: Encryptor { keys: keys.clone(), messages: 0 },
            decryptor: Decryptor { keys, messages: 0, body_bytes: None, partial: Vec::new() },
        }
    }
}

impl Encryptor {
    /// Appends the records that carry `plain` to `records`. All must be sent, in order.
    pub fn encrypt(&mut self, plain: &[u8], records: &mut Vec<u8>) {
        for body in plain.chunks(RECORD_BYTES) {
            for message in [&(body.len() as u16).to_le_bytes(), body] {
                let start = records.len();
                records.resize(start + message.len() + TAG_BYTES, 0);
                self.keys.write_message(self.messages, message, &mut records[start..]).expect("it fits");
                self.messages += 1;
            }
        }
    }
}

impl Decryptor {
    /// Takes the next bytes that have arrived, and appends what the records that are now whole carry to `plain`. After an
    /// error, `plain` has all that came before the bad record, and the connection must be closed.
    pub fn decrypt(&mut self, mut arrived: &[u8], plain: &mut Vec<u8>) -> io::Result<()> {
        loop {
            let length = self.body_bytes.unwrap_or(size_of::<u16>());
            let Some((end, rest)) = arrived.split_at_checked(length + TAG_BYTES - self.partial.len()) else {
                self.partial.extend_from_slice(arrived);
                return Ok(());
            };
            let mut joined = std::mem::take(&mut self.partial);
            let message = if joined.is_empty() {
                end
            } else {
                joined.extend_from_slice(end);
                &joined
            };
            let start = plain.len();
            plain.resize(start + length, 0);
            if self.keys.read_message(self.messages, message, &mut plain[start..]).is_err() {
                plain.truncate(start);
                return Err(io::Error::new(ErrorKind::InvalidData, "a message was damaged on its way"));
            }
            if self.body_bytes.take().is_none() {
                self.body_bytes = Some(u16::from_le_bytes([plain[start], plain[start + 1]]).into());
                plain.truncate(start);
            }
            (self.messages, arrived) = (self.messages + 1, rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::{Answer, Call};

    fn connection() -> [Session; 2] {
        let (call, hello) = Call::with_shared_key(&[7; 32], b"", 0).unwrap();
        let (welcome, answerer) = Answer::with_shared_key(&[7; 32], b"", &hello).unwrap().0.accept().unwrap();
        [call.finish(&welcome).unwrap(), answerer]
    }

    fn encrypted(sender: &mut Session, plain: &[u8]) -> Vec<u8> {
        let mut records = Vec::new();
        sender.encryptor.encrypt(plain, &mut records);
        records
    }

    /// What the `receiver` gets before it refuses the `stream`, as it must.
    fn before_refusal(mut receiver: Session, stream: &[u8]) -> Vec<u8> {
        let mut plain = Vec::new();
        assert_eq!(
            receiver.decryptor.decrypt(stream, &mut plain).unwrap_err().kind(),
            ErrorKind::InvalidData
        );
        plain
    }

    #[test]
    fn a_flipped_bit_is_found_without_waiting_for_more_bytes() {
        for bit in 0..8 * (2 + 16 + 6 + 16) {
            let [mut sender, receiver] = connection();
            let [first, mut second] = [&b"first"[..], b"second"].map(|plain| encrypted(&mut sender, plain));
            second[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(before_refusal(receiver, &[first, second].concat()), b"first");
        }
    }

    #[test]
    fn a_record_that_is_repeated_left_out_reflected_or_of_another_connection_is_refused() {
        for wrong in 0..4 {
            let ([mut sender, mut receiver], [mut other, _]) = (connection(), connection());
            let [sent, reflected, foreign] = [&mut sender, &mut receiver, &mut other]
                .map(|end| [b"one", b"two", b"six"].map(|plain| encrypted(end, plain)));
            let second = [&sent[0], &sent[2], &reflected[1], &foreign[1]][wrong];
            assert_eq!(before_refusal(receiver, &[&sent[0][..], second].concat()), b"one");
        }
    }

    proptest! {
        #[test]
        fn bytes_survive_any_cut(
            lengths in vec(prop_oneof![0..100usize, RECORD_BYTES - 1..RECORD_BYTES + 2, Just(3 * RECORD_BYTES)], 0..6),
            cut in prop_oneof![1..40usize, 1..200_000usize],
        ) {
            let [mut sender, mut receiver] = connection();
            let sent = Vec::from_iter(lengths.iter().map(|&length| Vec::from_iter((0..length).map(|at| at as u8))));
            let stream = Vec::from_iter(sent.iter().flat_map(|plain| encrypted(&mut sender, plain)));
            let mut received = Vec::new();
            stream.chunks(cut).try_for_each(|arrived| receiver.decryptor.decrypt(arrived, &mut received))?;
            prop_assert!(received == sent.concat());
        }
    }
}
