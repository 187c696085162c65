//! Recognising the run from which another was forked with `--from`, even if its store has been moved.

use ranvier_model::{Digest, Model, Step};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Commit, LogSummary, ModelChange, ParentRun, Parts, RunHeader};
use crate::{Result, Store};

/// How a run compares with the one that a fork began from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParentMatch {
    /// A fork that was made of it now would begin from the same state.
    Same,
    /// It is that run, but it has committed more since.
    Advanced,
    /// It is another run.
    Different,
}

impl ParentRun {
    /// Describes the run in `store` at the last commit of its `log`, whose state was copied to `state`.
    pub(crate) async fn new(store: &Store, log: &LogSummary, state: Parts) -> Result<Self> {
        Ok(Self {
            location: store.to_string(),
            digest: log.totals().digest,
            fingerprint: Some(store.fingerprint(log, log.committed()).await?),
            meaning: store.meaning(log, log.committed()).await?,
            until: store.until_when_committed(log, log.last_commit()).await?,
            past_rates: store.past_rates(log, log.committed()).await?,
            state,
        })
    }

    /// Compares the run in `store`, which has this `log`, with the one that is described here.
    pub async fn compare(&self, store: &Store, log: &LogSummary) -> Result<ParentMatch> {
        let (header, step) = (log.header(), self.state.end);
        let commit =
            store.commits(log, step.saturating_sub(1)..step).await?.pop().filter(|it| it.end() == step);
        // The spikes alone are not enough: two warm-ups that stay below threshold have the same.
        let theirs = store.fingerprint(log, step).await?;
        let same_header = self.fingerprint.is_none_or(|ours| ours == theirs)
            || self.meaning.is_some() && self.meaning == store.meaning(log, step).await?;
        let same_spikes = match &commit {
            Some(commit) => commit.totals.digest == self.digest,
            None => step == header.start() && self.digest == Digest::default(),
        };
        // A warm-up that was deleted and then run again for longer also passes the fork's step. Its planned end tells
        // it from the original.
        let same_end =
            self.until.is_none() || self.until == store.until_when_committed(log, commit.as_ref()).await?;
        Ok(if !(same_header && same_spikes) {
            ParentMatch::Different
        } else if log.committed() == step {
            ParentMatch::Same
        } else if same_end {
            ParentMatch::Advanced
        } else {
            ParentMatch::Different
        })
    }
}

impl RunHeader {
    /// A digest of everything that decides the results. Stores hold it, so its definition must not change.
    fn fingerprint(&self) -> Digest {
        let parent = self.parent.as_ref().map(|parent| (parent.fingerprint, parent.digest, parent.state.end));
        let mut text =
            json!([without_list_files(self.model.clone()), self.seed, self.numerics, parent]).to_string();
        if self.trial != 0 {
            text += &self.trial.to_string();
        }
        digest_of_text(&text)
    }
}

pub(super) fn digest_of_text(text: &str) -> Digest {
    text.bytes().zip(0..).map(|(byte, position)| Digest::of(&[position, byte.into()])).sum()
}

/// Removes the paths of connection lists from a model, since the digests in a list's summary already say what it holds.
/// The Python package passes each launch its lists in another temporary folder.
pub(super) fn without_list_files(mut model: Value) -> Value {
    for projection in model.get_mut("projections").and_then(Value::as_array_mut).into_iter().flatten() {
        if let Some(summary) = projection.pointer_mut("/rule/list").and_then(Value::as_object_mut) {
            summary.shift_remove("file");
        }
    }
    model
}

impl Store {
    /// A digest of all that has decided the results through `step`.
    pub async fn fingerprint(&self, log: &LogSummary, step: Step) -> Result<Digest> {
        let change = self.change_in_force(log, step).await?;
        Ok(log.header().fingerprint() + ModelChange::fingerprint_of(change.as_ref()))
    }

    /// As the fingerprint, but it is the same however the models are spelt. `None` if this release cannot read one.
    async fn meaning(&self, log: &LogSummary, mut step: Step) -> Result<Option<Digest>> {
        let meaning = |model: &Value| Model::deserialize(model).ok()?.meaning().ok();
        let (header, mut changes) = (log.header(), Vec::new());
        while let Some(change) = self.change_in_force(log, step).await?.filter(|change| change.step < step) {
            step = change.step;
            changes.push(meaning(&change.model).map(|meaning| (step, meaning)));
        }
        let models = meaning(&header.model).zip(changes.into_iter().collect::<Option<Vec<_>>>());
        let parent =
            header.parent.as_ref().map(|it| (it.meaning.or(it.fingerprint), it.digest, it.state.end));
        let RunHeader { seed, trial, numerics, .. } = header;
        Ok(models.map(|models| digest_of_text(&json!([models, seed, trial, numerics, parent]).to_string())))
    }

    /// The step at which the run was to end when it made this commit.
    async fn until_when_committed(&self, log: &LogSummary, commit: Option<&Commit>) -> Result<Option<Step>> {
        let Some(commit) = commit else { return Ok(None) };
        Ok(self.epoch(log, commit.epoch).await?.map(|epoch| epoch.until))
    }
}
