//! Notes of the calls of a script that have failed, and that it has answered by going on in another way. The run has nothing
//! else of those, and the script has to fail there again when it is run again.

use std::collections::BTreeSet;

use ranvier_model::{Digest, Step};
use serde::{Deserialize, Serialize};

use crate::layout::{PROVENANCE, bare};
use crate::seal::{seal, unseal};
use crate::{Result, RunId, Store};

/// Begins the name of a note, which goes on with the step and the digest of the call.
const NOTE: &str = "failed-";

/// How a call has failed. Any machine would meet the same.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Failure {
    /// What the script was told.
    pub message: String,
    /// Where it has passed the rate limit. Without that, it has met a step that the model cannot take.
    pub runaway: Option<Step>,
}

impl Store {
    /// Notes the `failure` of a call that began at `step` of a `run`. The digest of the `call` has all that decides its outcome.
    pub async fn note_failure(&self, run: RunId, step: Step, call: Digest, failure: &Failure) -> Result<()> {
        Ok(self.backend.put(&key_of(run, step, call), vec![seal(failure)]).await?)
    }

    /// The steps at which the calls with a note began.
    pub async fn steps_with_failures(&self, run: RunId) -> Result<BTreeSet<Step>> {
        Ok(self.names_of(run, PROVENANCE).await?.iter().filter_map(|name| step_in(bare(name))).collect())
    }

    /// `None` if there is no note, or none that can be read.
    pub async fn failure(&self, run: RunId, step: Step, call: Digest) -> Result<Option<Failure>> {
        Ok(self.get_sealed(&key_of(run, step, call)).await?.and_then(|bytes| unseal(&bytes).ok()))
    }
}

/// That of the call, if this is the name of a note.
pub(crate) fn step_in(name: &str) -> Option<Step> {
    let (step, call) = name.strip_prefix(NOTE)?.split_once('-')?;
    call.parse::<Digest>().ok().and(step.parse().ok())
}

fn key_of(run: RunId, step: Step, call: Digest) -> String {
    run.key(PROVENANCE, &format!("{NOTE}{step}-{call}"))
}
