//! How a leader gives its members a key that no reader of the store learns.
//!
//! Each launch has an X25519 key pair, whose private half never leaves its process. The public half is in its heartbeat, which only
//! a writer of the store can put there. A leader seals its key for each member in the epoch's record. So whoever can only read a
//! store cannot pose as a rank, whatever the rights of its files are.

use std::cell::RefCell;
use std::collections::BTreeMap;

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use serde::{Deserialize, Serialize};

/// A public key or a sealed one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct PublicBytes([u8; 32]);

impl From<PublicBytes> for String {
    fn from(bytes: PublicBytes) -> Self {
        hex::encode(bytes.0)
    }
}

impl TryFrom<String> for PublicBytes {
    type Error = hex::FromHexError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        hex::FromHex::from_hex(text).map(Self)
    }
}

/// The keys in an epoch's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedKeys {
    /// Its public key.
    leader: PublicBytes,
    /// Its key, for each member and then for each relieved machine. `None` where it knew no public key.
    sealed: Vec<Option<PublicBytes>>,
}

/// Those of one launch.
pub(crate) struct Keys {
    private: PrivateKey,
    pub public: PublicBytes,
    /// That of the epochs which it leads.
    as_leader: [u8; 32],
    /// What it shares with the owner of each public key. A leader would work out a thousand for each record.
    pads: RefCell<BTreeMap<PublicBytes, Option<[u8; 32]>>>,
}

impl Keys {
    pub fn new(seed: &[u8; 32]) -> Self {
        let private = PrivateKey::from_private_key(&X25519, &blake3::derive_key("ranvier private key", seed));
        let private = private.expect("any 32 bytes are a key");
        let public = private.compute_public_key().expect("every key has one");
        Self {
            public: PublicBytes(public.as_ref().try_into().expect("it is as long as the private one")),
            private,
            as_leader: blake3::derive_key("ranvier leader's key", seed),
            pads: RefCell::default(),
        }
    }

    /// Seals its own key for each of the `receivers`.
    pub fn seal(&self, receivers: impl Iterator<Item = Option<PublicBytes>>) -> SealedKeys {
        let sealed = receivers.map(|it| self.cipher(self.as_leader, it?, self.public).map(PublicBytes));
        SealedKeys { leader: self.public, sealed: sealed.collect() }
    }

    /// The leader's key, as it was sealed for the receiver at this `place`.
    pub fn open(&self, keys: &SealedKeys, place: usize) -> Option<[u8; 32]> {
        self.cipher((*keys.sealed.get(place)?)?.0, keys.leader, keys.leader)
    }

    /// It is its own inverse. A `leader` seals only one key in its life, so no pad covers two.
    fn cipher(&self, bytes: [u8; 32], other: PublicBytes, leader: PublicBytes) -> Option<[u8; 32]> {
        let derive = |shared: &[u8]| Ok(blake3::derive_key("ranvier sealed key", shared));
        let agreed = || agree(&self.private, UnparsedPublicKey::new(&X25519, other.0), (), derive).ok();
        let shared = (*self.pads.borrow_mut().entry(other).or_insert_with(agreed))?;
        let pad = blake3::keyed_hash(&shared, &leader.0);
        Some(std::array::from_fn(|at| bytes[at] ^ pad.as_bytes()[at]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_those_for_whom_a_key_is_sealed_can_open_it() {
        let [leader, member, reader] = [1, 2, 3].map(|seed| Keys::new(&[seed; 32]));
        let record =
            serde_json::to_string(&leader.seal([Some(leader.public), None, Some(member.public)].into_iter()));
        let (record, key) = (record.unwrap(), Some(leader.as_leader));
        assert!(!record.contains(&hex::encode(leader.as_leader)));
        let keys = serde_json::from_str(&record).unwrap();
        assert_eq!([leader.open(&keys, 0), member.open(&keys, 2)], [key; 2]);
        assert!((0..4).all(|place| reader.open(&keys, place) != key));
    }
}
