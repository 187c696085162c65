//! X25519 key pairs, and keys that are wrapped for their owners.

use std::fmt;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::key_wrap::{AES_256, AesKek, KeyWrap};
use serde::{Deserialize, Serialize};

/// The half of a [`KeyPair`] that anybody may know.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub(crate) [u8; 32]);

/// A key of 32 bytes that only the owners of two key pairs can read, by the AES key wrap of RFC 3394.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WrappedKey(#[serde(with = "hex")] Vec<u8>);

/// A private key with its public key. Serializing it gives the private key away.
#[derive(Clone, Serialize, Deserialize)]
pub struct KeyPair {
    #[serde(with = "hex")]
    pub(crate) private: [u8; 32],
    pub(crate) public: PublicKey,
}

impl PublicKey {
    /// A short name for it. Keys that are drawn at random have different ones.
    pub fn id(&self) -> u64 {
        u64::from_le_bytes(*blake3::hash(&self.0).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for KeyPair {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("KeyPair").field("public", &self.public).finish_non_exhaustive()
    }
}

impl KeyPair {
    /// The pair of this `private` key, which must be random.
    pub fn new(private: [u8; 32]) -> Self {
        let public = parse(&private).compute_public_key().expect("every private key has one");
        Self { private, public: PublicKey(public.as_ref().try_into().expect("it has 32 bytes")) }
    }

    /// A pair that nobody else has.
    pub fn generate() -> std::io::Result<Self> {
        crate::random_bytes().map(Self::new)
    }

    /// The half to publish.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Encrypts a `key` for the `receiver`. `None` if that is not a usable public key.
    pub fn wrap(&self, key: &[u8; 32], receiver: &PublicKey) -> Option<WrappedKey> {
        Some(WrappedKey(self.wrapping_key(receiver)?.wrap(key, &mut [0; 40]).ok()?.to_vec()))
    }

    /// The key that the `sender` has wrapped for this pair. `None` if it was changed, or is for another pair.
    pub fn unwrap(&self, wrapped: &WrappedKey, sender: &PublicKey) -> Option<[u8; 32]> {
        let (wrapped, mut key) = (<&[u8; 40]>::try_from(&wrapped.0[..]).ok()?, [0; 32]);
        self.wrapping_key(sender)?.unwrap(wrapped, &mut key).ok()?;
        Some(key)
    }

    fn wrapping_key(&self, other: &PublicKey) -> Option<AesKek> {
        AesKek::new(&AES_256, &blake3::derive_key("ranvier wrapping key", &self.agree(&other.0)?)).ok()
    }

    /// The Diffie-Hellman secret of this pair and the `other` public key.
    pub(crate) fn agree(&self, other: &[u8]) -> Option<[u8; 32]> {
        let other = UnparsedPublicKey::new(&X25519, other);
        agree(&parse(&self.private), other, (), |shared| shared.try_into().map_err(drop)).ok()
    }
}

fn parse(private: &[u8; 32]) -> PrivateKey {
    PrivateKey::from_private_key(&X25519, private).expect("any 32 bytes are a key")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_receiver_unwraps_a_key_and_only_unchanged() {
        let [sender, receiver, other] = [1, 2, 3].map(|byte| KeyPair::new([byte; 32]));
        let wrapped = sender.wrap(&[9; 32], &receiver.public).unwrap();
        assert_eq!(receiver.unwrap(&wrapped, &sender.public), Some([9; 32]));
        assert_eq!(other.unwrap(&wrapped, &sender.public), None);
        assert_eq!(receiver.unwrap(&wrapped, &other.public), None);
        for at in 0..wrapped.0.len() {
            let mut changed = wrapped.clone();
            changed.0[at] ^= 1;
            assert_eq!(receiver.unwrap(&changed, &sender.public), None);
            assert_eq!(receiver.unwrap(&WrappedKey(wrapped.0[..at].to_vec()), &sender.public), None);
        }
    }
}
