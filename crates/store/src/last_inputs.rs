//! What a script has given its run after the last step. No window has committed that, so it lies beside the log, in two files
//! with the same contents.

use std::collections::BTreeSet;

use futures::future::try_join;
use ranvier_model::{Digest, Model, Network, RunInputs, Step};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::ends::{MARK, OF_INPUTS};
use crate::layout::{INPUTS, PROVENANCE, bare};
use crate::log::digest_of_model;
use crate::mending::Twins;
use crate::seal::{seal, unseal};
use crate::{BackendError, LogSummary, Result, RunId, Store};

/// All that a script has given its run after the last step.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct LastInputs {
    /// The variables, the weights and the spikes.
    pub inputs: RunInputs,
    /// The script's whole model, with those inputs, if it has also changed that. The store has copies of its lists.
    pub model: Option<Value>,
}

/// Up to format 5 there was never a model.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum Stored {
    WithModel { inputs: RunInputs, model: Value },
    Alone(RunInputs),
}

impl From<Stored> for LastInputs {
    fn from(stored: Stored) -> Self {
        match stored {
            Stored::WithModel { inputs, model } => Self { inputs, model: Some(model) },
            Stored::Alone(inputs) => Self { inputs, model: None },
        }
    }
}

impl From<LastInputs> for Stored {
    fn from(LastInputs { inputs, model }: LastInputs) -> Self {
        match model {
            Some(model) => Self::WithModel { inputs, model },
            None => Self::Alone(inputs),
        }
    }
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
    /// the first of that, and the script is not known to be `complete`. The run may be a draft.
    pub async fn keep_last_inputs(
        &self,
        run: RunId,
        end: Step,
        last: LastInputs,
        complete: bool,
    ) -> Result<()> {
        let last = LastInputs { inputs: last.inputs.inherited(), ..last };
        let is_kept = self
            .all_last_inputs(run, end)
            .await
            .is_ok_and(|kept| kept.starts_with(&last) && (!complete || last.starts_with(&kept)));
        if !is_kept {
            let sealed = seal(&last);
            for key in twins(run, end).keys {
                self.backend.put(&key, vec![sealed.clone()]).await?;
            }
        }
        Ok(())
    }

    /// What has been kept so.
    pub async fn all_last_inputs(&self, run: RunId, end: Step) -> Result<LastInputs> {
        let kept = self.best_of(&twins(run, end)).await?;
        let Some((key, bytes)) = kept else { return Ok(LastInputs::default()) };
        unseal(&bytes).map_err(|why| {
            BackendError::Permanent(format!("{key} {why}; run the script again, which writes it anew")).into()
        })
    }

    /// The network of any model that a script has left the run of `log` with. Only that model names its newest connection lists.
    /// Last inputs that cannot be read give none, and [`Store::verify`] reports those by themselves.
    pub async fn last_network(&self, log: &LogSummary) -> Result<Option<Network>> {
        let model = match self.all_last_inputs(log.run(), log.committed()).await {
            Err(error) if error.is_transient() => return Err(error),
            last => last.ok().and_then(|last| last.model),
        };
        Ok(model.and_then(|tree| Model::deserialize(tree).ok()?.check_for_reading().ok()))
    }

    /// Only the weights and the spikes among that.
    pub async fn last_inputs(&self, run: RunId, end: Step) -> Result<RunInputs> {
        Ok(self.all_last_inputs(run, end).await?.inputs.without_variables())
    }

    /// The ends for which any have been kept.
    pub async fn ends_with_inputs(&self, run: RunId) -> Result<BTreeSet<Step>> {
        let (names, copies) = try_join(self.names_of(run, PROVENANCE), self.names_of(run, INPUTS)).await?;
        let end_in = |name: &String| bare(name).strip_suffix(OF_INPUTS)?.strip_prefix(MARK)?.parse().ok();
        Ok(names.iter().chain(&copies).filter_map(end_in).collect())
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
