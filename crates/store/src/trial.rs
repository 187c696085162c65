//! A small piece of work that is the same for every writer, and so tells a fault of one machine from a fault of the store.

use bytes::Bytes;
use futures::future::{join, join3, try_join_all};
use ranvier_model::Step;
use serde::{Deserialize, Serialize};

use crate::layout::{PROBES, SPIKES, STATE, part_key, part_name};
use crate::{Author, LogSummary, Result, Store};

/// More than the largest packet, since a path with a wrong MTU lets the small ones through.
static TRIAL_BYTES: [u8; 16 << 10] = [0; _];

/// What a trial does beside writing an object of its own durably, reading it back and deleting it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Trial {
    /// It reads both ends of the parts at these places in the committed state. A later state may have fewer, so
    /// the places wrap around.
    pub reads: Vec<usize>,
    /// It writes and deletes an object in each of the folders for the latest epoch's parts.
    pub writes_parts: bool,
}

impl Trial {
    /// Whether it does neither.
    pub fn is_plain(&self) -> bool {
        *self == Self::default()
    }
}

impl Store {
    /// Makes a `trial`, for the run as `log` has it.
    pub async fn trial(&self, log: &LogSummary, trial: &Trial) -> Result<()> {
        let writes = async { if trial.writes_parts { self.write_among_parts(log).await } else { Ok(()) } };
        let (own, read, written) =
            join3(self.write_and_read_back(), self.read_ends(log, &trial.reads), writes).await;
        read.and(own).and(written)
    }

    async fn write_and_read_back(&self) -> Result<()> {
        // The writer's own name is that of its probe, which may be under way.
        let key = format!("{PROBES}/{:016x}", !self.writer);
        self.backend.put(&key, vec![Bytes::from_static(&TRIAL_BYTES)]).await?;
        let read = self.backend.get(&key).await;
        self.backend.delete(&key).await?;
        read?.map(drop).ok_or_else(|| self.vanished(&key))
    }

    /// A part that is missing has been superseded.
    async fn read_ends(&self, log: &LogSummary, places: &[usize]) -> Result<()> {
        let parts = Vec::from_iter(log.state().into_iter().flat_map(|state| state.files(STATE)));
        let count = parts.len();
        let ends = (parts.into_iter().enumerate())
            .filter(|(place, _)| places.iter().any(|named| named % count == *place))
            .flat_map(|(_, (key, part))| [(key.clone(), 0), (key, part.bytes.saturating_sub(1))]);
        try_join_all(ends.map(|(key, at)| async move { self.backend.get_range(&key, at..at + 1).await }))
            .await?;
        Ok(())
    }

    /// The object is named like a part that no commit will have. So if it is left behind, it is collected with its epoch.
    async fn write_among_parts(&self, log: &LogSummary) -> Result<()> {
        let Some(epoch) = log.epoch_with_members() else { return Ok(()) };
        let name = part_name(log.run(), Step::MAX, self.writer as usize, 0);
        let write = async |folder| {
            let key = part_key(folder, Author::Epoch(epoch.number), &name);
            self.backend.put(&key, vec![Bytes::from_static(&TRIAL_BYTES)]).await?;
            self.backend.delete(&key).await
        };
        let (spikes, state) = join(write(SPIKES), write(STATE)).await;
        Ok(spikes.and(state)?)
    }
}
