//! What a job of Slurm remembers of a store in which it overwrites. That is kept among the user's own files, since it
//! matters most when the store has been deleted or moved away, and made anew.

use std::io::{self, Write};
use std::path::PathBuf;
use std::{env, fs};

use ranvier_model::Step;
use ranvier_store::{BatchJob, LatestModel, RunId, Store};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// One time that a job was told to overwrite in a store.
#[derive(Debug, Serialize, Deserialize)]
pub struct Visit {
    /// How often the job had been requeued.
    pub restarts: u32,
    /// The runs that it was about to remove, each with the step that it had come to, if its log could be read.
    pub replaces: Vec<(RunId, Option<Step>)>,
    /// What the launches of that start have taken from the store itself as their model, each with its wording.
    pub models: Vec<(String, LatestModel)>,
    /// Whether in each start so far, the first launch here took its model from the store.
    pub began_with_own_model: bool,
}

impl Visit {
    /// The latest of any start of this `job`.
    pub fn last(job: BatchJob, store: &Store) -> Option<Self> {
        serde_json::from_slice(&fs::read(folder().ok()?.join(name(job, store))).ok()?).ok()
    }

    /// Makes this the latest. It is synced, since a job is also requeued when its node has crashed.
    pub fn write(self, job: BatchJob, store: &Store) -> io::Result<()> {
        let folder = folder()?;
        fs::create_dir_all(&folder)?;
        let mut file = NamedTempFile::new_in(&folder)?;
        file.write_all(&serde_json::to_vec(&self)?)?;
        file.as_file().sync_all()?;
        file.persist(folder.join(name(job, store)))?;
        // Not every file system can sync a folder.
        _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
        Ok(())
    }
}

fn folder() -> io::Result<PathBuf> {
    let chosen = env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let state = chosen.or_else(|| Some(env::home_dir()?.join(".local/state")));
    Ok(state.ok_or_else(|| io::Error::other("there is no home directory"))?.join("ranvier/jobs"))
}

/// Each start of a job names its store alike.
fn name(job: BatchJob, store: &Store) -> String {
    format!("{}-{}.json", job.id, &blake3::hash(store.to_string().as_bytes()).to_hex()[..16])
}
