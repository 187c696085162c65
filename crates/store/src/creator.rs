//! The mark by which one of many machines says that it is creating the run.
//!
//! Any number of them may create a run at once, and the run log chooses one. But each reading of the runs looks at the header of every
//! contender, so the calls of such a race grow with the square of the machines. The mark only saves that time. Nothing rests on it.

use futures::future::OptionFuture;

use crate::layout::{HEADERS, LISTS, PROBES, record_key};
use crate::{Creation, Result, RunId, Store};

/// The mark is named like the probe of a writer with this id, so one that is left behind is deleted as probes are.
const CREATOR_ID: u64 = u64::from_be_bytes(*b"creating");

impl Store {
    /// Sets the mark, and says whether this caller did so first. It writes nothing to a place that is no store.
    pub async fn mark_as_creator(&self) -> Result<bool> {
        Ok(self.first_foreign_name().await?.is_some() || self.set_creators_mark().await?)
    }

    /// The same in a place that holds nothing but what comes before a first run. `None` in any other.
    pub async fn mark_as_first_creator(&self) -> Result<Option<bool>> {
        let names = self.backend.list("").await?;
        let is_new = names.iter().all(|name| [PROBES, HEADERS, LISTS].contains(&name.as_str()));
        OptionFuture::from(is_new.then(|| self.set_creators_mark())).await.transpose()
    }

    async fn set_creators_mark(&self) -> Result<bool> {
        Ok(self.backend.create(&key(), Default::default()).await? == Creation::Created)
    }

    /// Whether any record follows the header of a `run`. The first is that of its leader.
    pub async fn has_had_a_leader(&self, run: RunId) -> Result<bool> {
        self.exists(&record_key(run, 1)).await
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
