//! What a script has given its run after the last step. No window has committed that, so it lies beside the log, in two files
//! with the same contents.

use std::collections::BTreeSet;

use futures::future::try_join;
use ranvier_model::{Digest, Model, Network, RunInputs, Step};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::ends::{MARK, OF_INPUTS, end_of_last_inputs};
use crate::layout::{INPUTS, PROVENANCE};
use crate::log::digest_of_model;
use crate::seal::{seal, unseal};
use crate::twins::Twins;
use crate::{BackendError, LogSummary, Result, RunId, Store};

/// All that a script has given its run after the last step.
#[derive(Clone, Debug, Default)]
pub struct LastInputs {
    /// The variables, the weights and the spikes.
    pub inputs: RunInputs,
    /// The script's whole model, with those inputs, if it has also changed that. The store has copies of its lists.
    pub model: Option<Value>,
}

/// The epoch that has committed the step before some last inputs. A backup of a live run can have the inputs without that commit,
/// and then reaches the same step in another epoch.
#[derive(PartialEq, Serialize, Deserialize)]
struct Committer {
    epoch: u64,
    leader: String,
}

/// Up to format 5 there was never a model, and up to format 6 never a committer.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Stored {
    Full {
        inputs: RunInputs,
        #[serde(skip_serializing_if = "Option::is_none")]
        model: Option<Value>,
        #[serde(skip_serializing_if = "Option::is_none")]
        follows: Option<Committer>,
    },
    Alone(RunInputs),
}

impl LastInputs {
    /// Whether the script has given nothing.
    pub fn is_empty(&self) -> bool {
        self.inputs.is_empty() && self.model.is_none()
    }

    /// Tells its model from any other, wherever the files of its lists were.
    pub fn model_digest(&self) -> Option<Digest> {
        self.model.as_ref().map(digest_of_model)
    }

    /// Whether a script that has given the `first` ones may be on its way to giving these.
    fn starts_with(&self, first: &Self) -> bool {
        self.inputs.starts_with(&first.inputs)
            && (first.model.is_none() || first.model_digest() == self.model_digest())
    }
}

impl Store {
    /// Keeps what a script has given a `run` at this `end`. That replaces what an earlier script has given, unless it is only
    /// the first of that, and the script is not known to be `complete`.
    pub async fn keep_last_inputs(
        &self,
        run: RunId,
        end: Step,
        last: LastInputs,
        complete: bool,
    ) -> Result<()> {
        let last = LastInputs { inputs: last.inputs.inherited(), ..last };
        if last.is_empty() && (!complete || self.best_of(&twins(run, end)).await?.is_none()) {
            return Ok(());
        }
        let store = self.of_run(run);
        let log = store.existing_summary().await?;
        let is_kept = store
            .all_last_inputs(&log, end)
            .await
            .is_ok_and(|kept| kept.starts_with(&last) && (!complete || last.starts_with(&kept)));
        if is_kept {
            Ok(())
        } else {
            self.put_last_inputs(run, end, last, store.committer(&log, end).await?).await
        }
    }

    /// Gives the `draft` of a run the `last` inputs that another run has at this `end`.
    pub async fn copy_last_inputs(&self, draft: RunId, end: Step, last: LastInputs) -> Result<()> {
        self.put_last_inputs(draft, end, LastInputs { inputs: last.inputs.inherited(), ..last }, None).await
    }

    async fn put_last_inputs(
        &self,
        run: RunId,
        end: Step,
        LastInputs { inputs, model }: LastInputs,
        follows: Option<Committer>,
    ) -> Result<()> {
        let sealed = seal(&Stored::Full { inputs, model, follows });
        for key in twins(run, end).keys {
            self.backend.put(&key, vec![sealed.clone()]).await?;
        }
        Ok(())
    }

    /// What has been kept so, unless it follows a commit that `log` does not have.
    pub async fn all_last_inputs(&self, log: &LogSummary, end: Step) -> Result<LastInputs> {
        let kept = self.best_of(&twins(log.run(), end)).await?;
        let Some((key, bytes)) = kept else { return Ok(LastInputs::default()) };
        let stored = unseal(&bytes).map_err(|why| {
            BackendError::Permanent(format!("{key} {why}; run the script again, which writes it anew"))
        })?;
        Ok(match stored {
            Stored::Alone(inputs) => LastInputs { inputs, model: None },
            Stored::Full { follows, .. }
                if follows.is_some() && follows != self.committer(log, end).await? =>
            {
                LastInputs::default()
            }
            Stored::Full { inputs, model, .. } => LastInputs { inputs, model },
        })
    }

    /// That of the step `end`, if `log` has committed it.
    async fn committer(&self, log: &LogSummary, end: Step) -> Result<Option<Committer>> {
        if end <= log.header().start() || end > log.committed() {
            return Ok(None);
        }
        let number = match log.last_commit().filter(|last| last.end() == end) {
            Some(last) => last.epoch,
            None => self.commits(log, end - 1..end).await?.pop().map_or(0, |commit| commit.epoch),
        };
        Ok(self.epoch(log, number).await?.map(|it| Committer { epoch: it.number, leader: it.leader }))
    }

    /// The network of any model that a script has left the run of `log` with. Only that model names its newest connection lists.
    /// Last inputs that cannot be read give none, and [`Store::verify`] reports those by themselves.
    pub async fn last_network(&self, log: &LogSummary) -> Result<Option<Network>> {
        let model = match self.all_last_inputs(log, log.committed()).await {
            Err(error) if error.is_transient() => return Err(error),
            last => last.ok().and_then(|last| last.model),
        };
        Ok(model.and_then(|tree| Model::deserialize(tree).ok()?.check_for_reading().ok()))
    }

    /// Only the weights and the spikes among that.
    pub async fn last_inputs(&self, log: &LogSummary, end: Step) -> Result<RunInputs> {
        Ok(self.all_last_inputs(log, end).await?.inputs.without_variables())
    }

    /// The ends for which any have been kept.
    pub async fn ends_with_inputs(&self, run: RunId) -> Result<BTreeSet<Step>> {
        let (names, copies) = try_join(self.names_of(run, PROVENANCE), self.names_of(run, INPUTS)).await?;
        Ok(names.iter().chain(&copies).filter_map(|name| end_of_last_inputs(name)).collect())
    }

    /// Whether any run of the store has some. Before a run's first epoch that takes a single listing.
    pub async fn has_any_last_inputs(&self) -> Result<bool> {
        for folder in
            self.backend.list("").await?.iter().filter(|it| [PROVENANCE, INPUTS].contains(&it.as_str()))
        {
            if self.backend.list(folder).await?.iter().any(|name| name.ends_with(OF_INPUTS)) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The files of all those.
    pub(crate) async fn all_last_inputs_twins(&self, run: RunId) -> Result<Vec<Twins>> {
        Ok(self.ends_with_inputs(run).await?.into_iter().map(|end| twins(run, end)).collect())
    }
}

/// The two files with the inputs at this `end`. No record names them, so only the second shows a loss of the first.
fn twins(run: RunId, end: Step) -> Twins {
    let name = format!("{MARK}{end}{OF_INPUTS}");
    Twins { keys: vec![run.key(PROVENANCE, &name), run.key(INPUTS, &name)], needed: 1 }
}
