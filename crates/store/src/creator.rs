//! The mark by which one of many machines says that it is creating the run.
//!
//! Any number of them may create a run at once, and the run log chooses one. But each reading of the runs looks at the header of every
//! contender, so the calls of such a race grow with the square of the machines. The mark only saves that time. Nothing rests on it.

use crate::layout::PROBES;
use crate::{Creation, Result, Store};

/// The mark is named like the probe of a writer with this id, so one that is left behind is deleted as probes are.
const CREATOR_ID: u64 = u64::from_be_bytes(*b"creating");

impl Store {
    /// Sets the mark, and says whether this caller did so first. It writes nothing to a place that is no store.
    pub async fn mark_as_creator(&self) -> Result<bool> {
        Ok(self.first_foreign_name().await?.is_some()
            || self.backend.create(&key(), Default::default()).await? == Creation::Created)
    }

    /// Whether the mark is there.
    pub async fn has_creator(&self) -> Result<bool> {
        Ok(self.backend.get(&key()).await?.is_some())
    }

    /// Takes the mark away, whoever has set it.
    pub async fn unmark_creator(&self) -> Result<()> {
        Ok(self.backend.delete(&key()).await?)
    }
}

fn key() -> String {
    format!("{PROBES}/{CREATOR_ID:016x}")
}
