//! Who launched a run, how and why. No result depends on any of it, so it is kept beside the log and not in it.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{PROVENANCE, original_of, parse_record_name, record_name};
use crate::seal::{seal, unseal};
use crate::twins::Twins;
use crate::{Result, RunId, Store};

/// The record of a run's first launch is looked for among so many epochs. A leader may take one to gather its machines.
const FIRST_EPOCHS: usize = 4;

/// One launch that took a run further.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LaunchRecord {
    /// The name of the account.
    pub user: String,
    /// Where the command was given.
    pub host: String,
    /// When the command was given.
    pub unix_ms: u64,
    /// The command line, quoted for a shell. If a script or a sweep started the run, this is the command line of that.
    pub command: String,
    /// The working directory.
    pub directory: String,
    /// The state of the git repository that holds the script or the model file, or else the working directory.
    pub git: Option<GitState>,
    /// The release of Ranvier.
    pub version: String,
    /// The job of Slurm in which the command was given.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub job: Option<BatchJob>,
}

#[derive(Serialize, Deserialize)]
struct StoredLaunch {
    #[serde(flatten)]
    launch: LaunchRecord,
    /// Whether an earlier launch was on record. So this one does not pass for the first if that record is lost.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    follows_another: bool,
}

/// A job of Slurm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchJob {
    /// The job's number, which it keeps when it is requeued.
    pub id: u32,
    /// How often it had been requeued. Only earlier releases have recorded that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restarts: Option<u32>,
}

/// What a git repository had checked out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GitState {
    /// The hash of the commit.
    pub commit: String,
    /// Whether any tracked file differed from that commit. `None` if they could not be compared.
    pub modified: Option<bool>,
}

/// The launches of a run, and its note. Both may be missing.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Provenance {
    /// The launches in order. The first one created the run.
    pub launches: Vec<LaunchRecord>,
    /// Whether a launch is left out of them, since its record is lost or cannot be read.
    #[serde(skip)]
    pub lacks_a_launch: bool,
    /// What a person has written about the run.
    pub note: Option<String>,
}

impl Store {
    /// Records the launch that began with this `epoch`. Of several machines that were launched together, the first counts.
    /// Tells whether that is this one, and the run has been launched before.
    pub async fn record_launch(&self, run: RunId, epoch: u64, launch: &LaunchRecord) -> Result<bool> {
        let mut follows_another = false;
        for earlier in (1..epoch).take(FIRST_EPOCHS) {
            follows_another =
                follows_another || self.exists(&run.key(PROVENANCE, &record_name(earlier))).await?;
        }
        let stored = StoredLaunch { launch: launch.clone(), follows_another };
        let key = run.key(PROVENANCE, &record_name(epoch));
        let is_first = self.create_with_copy(&key, seal(&stored)).await?;
        if epoch > 1 {
            self.note_reused_epoch(run, epoch).await?;
        }
        Ok(is_first && follows_another)
    }

    /// The run's names in [`PROVENANCE`], in order. A copy counts as its original, which may be lost.
    pub(crate) async fn provenance_names(&self, run: RunId) -> Result<Vec<String>> {
        let names = self.names_of(run, PROVENANCE).await?;
        Ok(BTreeSet::from_iter(names.iter().map(|name| original_of(name).to_owned())).into_iter().collect())
    }

    /// Reads the launches and the note. A launch is left out if its record and the copy are damaged.
    pub async fn provenance(&self, run: RunId) -> Result<Provenance> {
        let mut names = self.provenance_names(run).await?;
        let note = self.note_among(run, &names).await?;
        names.retain(|name| parse_record_name(name).is_some());
        let read = async |name: String| self.best_of(&Twins::beside(format!("{PROVENANCE}/{name}"))).await;
        let records: Vec<_> = stream::iter(names).map(read).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        let stored: Vec<StoredLaunch> =
            records.iter().flatten().filter_map(|(_, bytes)| unseal(bytes).ok()).collect();
        let lacks_a_launch =
            stored.len() < records.len() || stored.first().is_some_and(|it| it.follows_another);
        Ok(Provenance { lacks_a_launch, launches: stored.into_iter().map(|it| it.launch).collect(), note })
    }
}
