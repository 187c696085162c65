//! What a job of Slurm remembers of a store in which it overwrites.

use ranvier_model::Step;
use ranvier_store::{LatestModel, RunId};
use serde::{Deserialize, Serialize};

use super::job_note::JobNote;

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

impl JobNote for Visit {
    const SUFFIX: &str = ".json";

    fn restarts(&self) -> u32 {
        self.restarts
    }
}
