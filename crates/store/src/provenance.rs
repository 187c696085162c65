//! Who launched a run, how and why. No result depends on any of it, so it is kept beside the log and not in it.

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{LAUNCH_NOTE, NOTE, PROVENANCE, bare, parse_record_name, record_name};
use crate::seal::{seal, unseal};
use crate::{Creation, Result, RunId, Store};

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

/// One start of a job's script.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchJob {
    /// The job's number, which it keeps when it is requeued.
    pub id: u32,
    /// How often it had been requeued.
    pub restarts: u32,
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
    /// What a person has written about the run.
    pub note: Option<String>,
}

impl Store {
    /// Records the launch that began with this `epoch`. Of several machines that were launched together, the first counts.
    pub async fn record_launch(&self, run: RunId, epoch: u64, launch: &LaunchRecord) -> Result<()> {
        self.backend.create(&run.key(PROVENANCE, &record_name(epoch)), seal(launch)).await?;
        Ok(())
    }

    /// Replaces the run's note. An empty one removes it.
    pub async fn set_note(&self, run: RunId, note: &str) -> Result<()> {
        self.write_note(&run.key(PROVENANCE, NOTE), note).await
    }

    /// Gives the run the note that came with a launch, unless it has one that was written by hand. Launches are repeated,
    /// so there is a warning for the user only the first time that this note is turned down.
    pub async fn offer_note(&self, run: RunId, note: &str) -> Result<Option<String>> {
        let [key, key_of_last] = [NOTE, LAUNCH_NOTE].map(|name| run.key(PROVENANCE, name));
        let (present, last) =
            try_join(self.backend.get_text(&key), self.backend.get_text(&key_of_last)).await?;
        let offered = text_of(note);
        // A repeated note may have been removed by hand since, and one that is there already may have been written so.
        if offered == last || offered == present {
            return Ok(None);
        }
        let is_taken = match (&present, &offered) {
            (None, Some(text)) => self.backend.create(&key, text.clone()).await? == Creation::Created,
            _ if present == last => self.write_note(&key, note).await.map(|()| true)?,
            _ => false,
        };
        self.write_note(&key_of_last, note).await?;
        // Several machines may offer one note at once.
        let is_turned_down = !is_taken && self.backend.get_text(&key).await? != offered;
        Ok(is_turned_down.then(|| {
            format!(
                "the run keeps its note, which was written by hand; `ranvier note {self} TEXT` replaces it"
            )
        }))
    }

    async fn write_note(&self, key: &str, note: &str) -> Result<()> {
        match text_of(note) {
            Some(text) => Ok(self.backend.put(key, vec![text]).await?),
            None => Ok(self.backend.delete(key).await?),
        }
    }

    /// Reads the launches and the note. A launch whose record is damaged is left out.
    pub async fn provenance(&self, run: RunId) -> Result<Provenance> {
        let mut names = self.names_of(run, PROVENANCE).await?;
        names.retain(|name| bare(name) == NOTE || parse_record_name(name).is_some());
        names.sort_unstable();
        let read = async |name: String| {
            self.backend.get_text(&format!("{PROVENANCE}/{name}")).await.map(|it| (name, it))
        };
        let objects: Vec<_> = stream::iter(names).map(read).buffered(CALLS_IN_FLIGHT).try_collect().await?;
        let mut provenance = Provenance::default();
        for (name, bytes) in objects.into_iter().filter_map(|(name, bytes)| Some((name, bytes?))) {
            match bare(&name) {
                NOTE => provenance.note = Some(String::from_utf8_lossy(&bytes).trim_end().to_owned()),
                _ => provenance.launches.extend(unseal(&bytes).ok()),
            }
        }
        Ok(provenance)
    }
}

/// What the file of a note holds. An empty note has none.
fn text_of(note: &str) -> Option<Bytes> {
    (!note.is_empty()).then(|| format!("{note}\n").into())
}
