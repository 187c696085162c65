//! How a leader gives its members a key that no reader of the store learns.
//!
//! Each launch has an X25519 key pair, whose private half never leaves its process. The public half is in its heartbeat, which only
//! a writer of the store can put there. A leader wraps its key for each member in the epoch's record. So whoever can only read a
//! store cannot pose as a rank, whatever the rights of its files are.

use std::cell::RefCell;
use std::collections::BTreeMap;

use ranvier_crypto::{KeyPair, PublicKey, WrappedKey};
use serde::{Deserialize, Serialize};

/// The keys in an epoch's record.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SealedKeys {
    /// Its public key.
    leader: PublicKey,
    /// Its key, for each member and then for each relieved machine. `None` where it knew no public key.
    sealed: Vec<Option<WrappedKey>>,
}

/// Those of one launch.
pub(crate) struct Keys {
    pair: KeyPair,
    /// That of the epochs which it leads.
    as_leader: [u8; 32],
    /// That key, for the owner of each public key. A leader would wrap it a thousand times for each record.
    wrapped: RefCell<BTreeMap<PublicKey, Option<WrappedKey>>>,
}

impl Keys {
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            pair: KeyPair::new(blake3::derive_key("ranvier private key", seed)),
            as_leader: blake3::derive_key("ranvier leader's key", seed),
            wrapped: RefCell::default(),
        }
    }

    pub fn public(&self) -> PublicKey {
        self.pair.public()
    }

    /// Wraps its own key for each of the `receivers`.
    pub fn seal(&self, receivers: impl Iterator<Item = Option<PublicKey>>) -> SealedKeys {
        let mut wrapped = self.wrapped.borrow_mut();
        let mut wrap = |it| wrapped.entry(it).or_insert_with(|| self.pair.wrap(&self.as_leader, &it)).clone();
        SealedKeys { leader: self.public(), sealed: receivers.map(|it| wrap(it?)).collect() }
    }

    /// The leader's key, if it was wrapped for this launch at this `place`.
    pub fn open(&self, keys: &SealedKeys, place: usize) -> Option<[u8; 32]> {
        self.pair.unwrap(keys.sealed.get(place)?.as_ref()?, &keys.leader)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_those_for_whom_a_key_is_sealed_can_open_it() {
        let [leader, member, reader] = [1, 2, 3].map(|seed| Keys::new(&[seed; 32]));
        let record = serde_json::to_string(
            &leader.seal([Some(leader.public()), None, Some(member.public())].into_iter()),
        );
        let (record, key) = (record.unwrap(), Some(leader.as_leader));
        assert!(!record.contains(&blake3::Hash::from(leader.as_leader).to_string()));
        let keys = serde_json::from_str(&record).unwrap();
        assert_eq!([leader.open(&keys, 0), member.open(&keys, 2)], [key; 2]);
        assert!((0..4).all(|place| reader.open(&keys, place).is_none()));
    }
}
