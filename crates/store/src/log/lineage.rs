//! Recognising the run from which another was forked with `--from`, even if its store has been moved.

use ranvier_model::{Digest, Model, Step};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{LogSummary, ModelChange, ParentRun, Parts, RunHeader};
use crate::{Result, Store};

impl ParentRun {
    /// Describes the run of `log` in `store` at the step of its `state`, which the fork has a copy of. `digest` is that of
    /// its spikes up to there.
    pub async fn new(store: &Store, log: &LogSummary, digest: Digest, state: Parts) -> Result<Self> {
        Ok(Self {
            location: store.to_string(),
            run: Some(log.run()),
            digest,
            fingerprint: Some(store.fingerprint(log, state.end).await?),
            meaning: store.meaning(log, state.end).await?,
            numerics: Some(log.header().numerics),
            past_rates: store.past_rates(log, state.end).await?,
            has_coarse_sums: log.header().has_coarse_sums(),
            has_old_failures: log.header().has_old_failures(),
            frozen: store.frozen_in_old_state(log, state.end).await?,
            state,
        })
    }

    /// Whether the `other` fork began from the same state. Two releases may give one history two meanings, and two spellings
    /// of it have two fingerprints, so either digest will do.
    pub fn is_same_state_as(&self, other: &Self) -> bool {
        (self.state.end, self.digest) == (other.state.end, other.digest)
            && (self.fingerprint == other.fingerprint
                || self.meaning.is_some() && self.meaning == other.meaning)
    }

    /// Whether the run of `log` in `store` has the history that is described here, as far as it has come.
    pub async fn is_run(&self, store: &Store, log: &LogSummary) -> Result<bool> {
        let step = self.state.end;
        let commit =
            store.commits(log, step.saturating_sub(1)..step).await?.pop().filter(|it| it.end() == step);
        if commit.as_ref().is_some_and(|commit| commit.totals.digest != self.digest) {
            return Ok(false);
        }
        // The spikes alone are not enough, since two warm-ups that stay below threshold have the same. But format 1 has no more.
        let Some(fingerprint) = self.fingerprint else {
            return Ok(commit.is_some() || step == log.header().start());
        };
        Ok(fingerprint == store.fingerprint(log, step).await?
            || self.meaning.is_some() && self.meaning == store.meaning(log, step).await?)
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

/// Tells a `model` from any other, wherever the files of its lists were.
pub(crate) fn digest_of_model(model: &Value) -> Digest {
    digest_of_text(&without_list_files(model.clone()).to_string())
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
        let edits = self.edits_through(log, step).await?.map(|edits| edits.digest).unwrap_or_default();
        Ok(log.header().fingerprint() + ModelChange::fingerprint_of(change.as_ref()) + edits)
    }

    /// As the fingerprint, but it is the same however the models are spelt. `None` if this release cannot read one.
    async fn meaning(&self, log: &LogSummary, mut step: Step) -> Result<Option<Digest>> {
        let meaning = |model: &Value| Model::deserialize(model).ok()?.meaning().ok();
        let (header, mut changes) = (log.header(), Vec::new());
        let edits = self.edits_through(log, step).await?.map(|edits| edits.digest).unwrap_or_default();
        while let Some(change) = self.change_in_force(log, step).await?.filter(|change| change.step < step) {
            step = change.step;
            changes.push(meaning(&change.model).map(|meaning| (step, meaning)));
        }
        let models = meaning(&header.model).zip(changes.into_iter().collect::<Option<Vec<_>>>());
        let parent =
            header.parent.as_ref().map(|it| (it.meaning.or(it.fingerprint), it.digest, it.state.end));
        // Stored forks of numerics 8 have this digest with a 7 in it. The caller compares the numerics themselves.
        let (RunHeader { seed, trial, .. }, numerics) =
            (header, if header.numerics == 8 { 7 } else { header.numerics });
        Ok(models.map(|models| {
            digest_of_text(&json!([models, seed, trial, numerics, parent]).to_string()) + edits
        }))
    }
}
