//! Three messages of fixed size, by which two ranks prove that they know their epoch's key, and agree on keys for one connection.
//!
//! The answerer sends a random challenge. The caller's hello and the answerer's welcome are a Noise handshake, which is bound to
//! that challenge, to the epoch and to the answerer's rank.
//!
//! A challenge begins with a mark of its epoch. So a caller can tell a peer that is not ready for it from a handshake that fails.

use std::io::{self, ErrorKind, Read, Write};

use ranvier_crypto::{Answer, Call, SharedKeyHello, random_bytes};
use ranvier_plan::Rank;

/// The first bytes that a caller gets.
pub type Challenge = [u8; 16];

/// Begins each challenge.
const MAGIC: u8 = b'R';

/// In place of a challenge, from a rank that takes no call now.
const NOT_NOW: Challenge = *b"R\0\0\0 call again\n";

/// Who this rank is, and what proves it.
pub struct Credentials {
    pub me: Rank,
    epoch: u64,
    key: [u8; 32],
    /// Begins the challenges of its epoch.
    mark: [u8; 4],
}

impl Credentials {
    pub fn new(me: Rank, epoch: u64, key: &[u8; 32]) -> Self {
        // The upper half of an epoch's number counts launches.
        let [low, high, _, _, launch, ..] = epoch.to_le_bytes();
        Self { me, epoch, key: *key, mark: [MAGIC, low, high, launch | 0x80] }
    }

    pub fn challenge(&self) -> io::Result<Challenge> {
        let mut challenge: Challenge = random_bytes()?;
        challenge[..self.mark.len()].copy_from_slice(&self.mark);
        Ok(challenge)
    }

    /// Whether a `challenge` is that of a rank which is in another epoch, or takes no call now.
    pub fn is_put_off_by(&self, challenge: &Challenge) -> bool {
        challenge[0] == MAGIC && !challenge.starts_with(&self.mark)
    }

    /// Meets `answerer`'s challenge.
    pub fn call(&self, answerer: Rank, challenge: &Challenge) -> io::Result<(Call, SharedKeyHello)> {
        Call::with_shared_key(&self.key, &self.context(answerer, challenge), self.me)
    }

    /// Gives the caller's rank too. `None` unless the `hello` meets the `challenge`.
    pub fn answer(&self, challenge: &Challenge, hello: &SharedKeyHello) -> Option<(Answer, Rank)> {
        Answer::with_shared_key(&self.key, &self.context(self.me, challenge), hello)
    }

    /// With this, a rank of another epoch or wire version is refused like any foreign process.
    fn context(&self, answerer: Rank, challenge: &Challenge) -> Vec<u8> {
        let purpose: &[u8] = b"ranvier ranks, wire version 3";
        [purpose, &self.epoch.to_le_bytes(), &answerer.to_le_bytes(), challenge].concat()
    }
}

/// Hangs up on a new caller, who is to call again.
pub fn put_off(mut stream: impl Write) {
    _ = stream.write_all(&NOT_NOW);
}

/// A message of `N` bytes, which may arrive in parts.
pub struct PartialMessage<const N: usize> {
    bytes: [u8; N],
    filled: usize,
}

impl<const N: usize> PartialMessage<N> {
    pub fn new() -> Self {
        Self { bytes: [0; N], filled: 0 }
    }

    /// The message, once it is whole. Reads nothing that follows it.
    pub fn read(&mut self, stream: &mut impl Read) -> io::Result<Option<[u8; N]>> {
        while self.filled < N {
            match stream.read(&mut self.bytes[self.filled..]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => self.filled += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(None),
                Err(error) => return Err(error),
            }
        }
        Ok(Some(self.bytes))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_hello_is_good_for_one_key_epoch_answerer_and_challenge(
            key: [u8; 32], epoch: u64, caller: Rank, answerer: Rank, challenge: Challenge,
        ) {
            let (_, hello) = Credentials::new(caller, epoch, &key).call(answerer, &challenge)?;
            let right = Credentials::new(answerer, epoch, &key);
            prop_assert_eq!(right.answer(&challenge, &hello).map(|(_, rank)| rank), Some(caller));

            prop_assert!(right.answer(&challenge.map(|byte| !byte), &hello).is_none());
            for wrong in [
                Credentials::new(answerer ^ 1, epoch, &key),
                Credentials::new(answerer, epoch ^ 1, &key),
                Credentials::new(answerer, epoch, &key.map(|byte| !byte)),
            ] {
                prop_assert!(wrong.answer(&challenge, &hello).is_none());
            }
        }
    }
}
