//! Three messages of fixed size, by which two ranks prove to each other that they know their epoch's secret.
//!
//! The answerer sends a nonce. The caller signs it, with a nonce of its own, the epoch and both ranks.
//! The answerer signs the same in return.
//!
//! The answerer's nonce begins with a mark of its epoch. So a caller can tell a peer that is not ready for it from a handshake that fails.

use std::io::{self, ErrorKind, Read, Write};

use ranvier_plan::Rank;

pub type Nonce = [u8; 16];
pub type Proof = [u8; blake3::OUT_LEN];
/// The caller's rank, its nonce and its proof.
pub type Hello = [u8; size_of::<Rank>() + size_of::<Nonce>() + size_of::<Proof>()];

/// Begins each challenge.
const MAGIC: u8 = b'R';

/// In place of a challenge, from a rank that takes no call now.
const NOT_NOW: Nonce = *b"R\0\0\0 call again\n";

/// Who this rank is, and what proves it.
pub struct Credentials {
    pub me: Rank,
    key: [u8; 32],
    /// Begins the challenges of its epoch.
    mark: [u8; 4],
}

impl Credentials {
    /// Each epoch and wire version has its own key, so a rank of another one is refused like any foreign process.
    pub fn new(me: Rank, epoch: u64, secret: &[u8; 32]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("ranvier tcp handshake, wire version 2");
        // The upper half of an epoch's number counts launches.
        let [low, high, _, _, launch, ..] = epoch.to_le_bytes();
        let mark = [MAGIC, low, high, launch | 0x80];
        Self { me, key: hasher.update(secret).update(&epoch.to_le_bytes()).finalize().into(), mark }
    }

    pub fn challenge(&self) -> io::Result<Nonce> {
        let mut challenge = nonce()?;
        challenge[..self.mark.len()].copy_from_slice(&self.mark);
        Ok(challenge)
    }

    /// Whether a `challenge` is that of a rank which is in another epoch, or takes no call now.
    pub fn is_put_off_by(&self, challenge: &Nonce) -> bool {
        challenge[0] == MAGIC && !challenge.starts_with(&self.mark)
    }

    /// Meets `answerer`'s challenge. Also gives the welcome that only the true answerer can send.
    pub fn hello(&self, answerer: Rank, challenge: &Nonce, nonce: &Nonce) -> (Hello, blake3::Hash) {
        let sign = |role| self.sign(role, [self.me, answerer], [challenge, nonce]);
        let mut hello = [0; size_of::<Hello>()];
        hello.copy_from_slice(
            &[&self.me.to_le_bytes()[..], nonce, sign(HandshakeSide::Caller).as_bytes()].concat(),
        );
        (hello, sign(HandshakeSide::Answerer))
    }

    /// The caller's rank and its welcome, if `hello` meets `challenge`.
    pub fn welcome(&self, challenge: &Nonce, hello: &Hello) -> Option<(Rank, Proof)> {
        let (caller, rest) = hello.split_first_chunk()?;
        let (nonce, proof) = rest.split_first_chunk()?;
        let caller = Rank::from_le_bytes(*caller);
        let sign = |role| self.sign(role, [caller, self.me], [challenge, nonce]);
        // A hash compares in constant time.
        (sign(HandshakeSide::Caller) == *proof).then(|| (caller, sign(HandshakeSide::Answerer).into()))
    }

    fn sign(&self, role: HandshakeSide, ranks: [Rank; 2], nonces: [&Nonce; 2]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&[role as u8]).update(ranks.map(Rank::to_le_bytes).as_flattened());
        hasher.update(nonces[0]).update(nonces[1]).finalize()
    }
}

/// Keeps one side's proof from being played back as the other's.
#[derive(Clone, Copy)]
enum HandshakeSide {
    Caller,
    Answerer,
}

/// Hangs up on a new caller, who is to call again.
pub fn put_off(mut stream: impl Write) {
    _ = stream.write_all(&NOT_NOW);
}

pub fn nonce() -> io::Result<Nonce> {
    let mut nonce = Nonce::default();
    getrandom::fill(&mut nonce).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(nonce)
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
        fn a_hello_is_good_for_one_secret_epoch_answerer_and_challenge(
            secret: [u8; 32], epoch: u64, caller: Rank, answerer: Rank, challenge: Nonce, nonce: Nonce,
        ) {
            let (hello, expected) = Credentials::new(caller, epoch, &secret).hello(answerer, &challenge, &nonce);
            let right = Credentials::new(answerer, epoch, &secret);
            prop_assert_eq!(right.welcome(&challenge, &hello), Some((caller, expected.into())));
            prop_assert!(!hello.ends_with(expected.as_bytes()), "an echo would pass as the welcome");

            prop_assert_eq!(right.welcome(&challenge.map(|byte| !byte), &hello), None);
            for wrong in [
                Credentials::new(answerer ^ 1, epoch, &secret),
                Credentials::new(answerer, epoch ^ 1, &secret),
                Credentials::new(answerer, epoch, &secret.map(|byte| !byte)),
            ] {
                prop_assert_eq!(wrong.welcome(&challenge, &hello), None);
            }
            for bit in 0..hello.len() * 8 {
                let mut forged = hello;
                forged[bit / 8] ^= 1 << (bit % 8);
                prop_assert_eq!(right.welcome(&challenge, &forged), None);
            }
        }
    }
}
