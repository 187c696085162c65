//! How a [`Share`](crate::Share) writes its [`Activity`]: with the counts of only those populations that have fired.
//!
//! A large model has thousands of populations, of which a machine has a few, and the leader reads the shares of all machines.

use std::collections::BTreeMap;

use ranvier_model::Digest;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Activity;

/// A heartbeat must not be able to ask for any amount of memory.
const MOST_POPULATIONS: usize = 1 << 24;

#[derive(Serialize, Deserialize)]
struct SparseActivity {
    #[serde(default)]
    populations: usize,
    /// The counts that are not zero, by population. The heartbeats that earlier releases have left lack them, and are never committed.
    #[serde(default)]
    fired: BTreeMap<usize, u64>,
    digest: Digest,
    kept_digest: Digest,
}

pub fn serialize<S: Serializer>(activity: &Activity, serializer: S) -> Result<S::Ok, S::Error> {
    let &Activity { ref counts, digest, kept_digest } = activity;
    let fired = counts.iter().copied().enumerate().filter(|&(_, count)| count > 0).collect();
    SparseActivity { populations: counts.len(), fired, digest, kept_digest }.serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Activity, D::Error> {
    let SparseActivity { populations, fired, digest, kept_digest } =
        SparseActivity::deserialize(deserializer)?;
    if populations > MOST_POPULATIONS || fired.last_key_value().is_some_and(|(&last, _)| last >= populations)
    {
        return Err(D::Error::custom("unknown populations are counted"));
    }
    let mut counts = vec![0; populations];
    fired.into_iter().for_each(|(population, count)| counts[population] = count);
    Ok(Activity { counts, digest, kept_digest })
}
