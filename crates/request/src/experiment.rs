//! The history that a launch asks for, and whether a run has it.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Continuation, Digest, Model, ModelError, Network, Seeds, Step};
use ranvier_store::{LogSummary, ModelChange, RunHeader, RunId, Store};

use crate::numerics::draws_alike;
use crate::{Error, Inherited, Parent, RunRequest};

/// What decides the spikes, and what may be done to get them. Every machine of a run must bring the same.
#[derive(Clone)]
pub struct Experiment {
    /// As the user gave it, with overrides applied.
    pub model: Model,
    /// The same, checked.
    pub network: Arc<Network>,
    /// Keys every random number.
    pub seed: u64,
    /// Also keys drives, sources and noise. It need not be that of the parent.
    pub trial: u32,
    /// The engine's numerics version.
    pub numerics: u32,
    /// The run that this one starts from.
    pub parent: Option<Parent>,
    /// The model is for the steps after this one. The steps before it are those of the store's current run.
    pub change_at: Option<Step>,
    /// The [fingerprint](Store::fingerprint) that the run must have through `change_at`, if the caller knows it.
    pub past: Option<Digest>,
    /// Whether the launch is for the run in the store, whatever that began from and whichever models it has had before.
    pub takes_any_past: bool,
    /// Whether a fork may end where it begins.
    pub may_be_empty: bool,
    /// Whether another run in the store may be retired.
    pub overwrite: bool,
    /// A run that counts as another, whatever its log says.
    pub unwanted: Option<RunId>,
    /// The model is good only for going on from there.
    pub inherited: Inherited,
    /// Whether a run counts as another if our model lacks what a script gave it after its last step.
    pub minds_last_inputs: bool,
    /// The [`ModelChange::last_model`] of the change at `change_at`.
    pub last_model: Option<Digest>,
    /// What asked for it. Only the advice in a refusal depends on that.
    pub request: Option<Arc<RunRequest>>,
}

impl Experiment {
    /// A run of one model from time 0, which retires no other.
    pub fn new(model: Model, network: Arc<Network>, Seeds { seed, trial }: Seeds, numerics: u32) -> Self {
        Self {
            model,
            network,
            seed,
            trial,
            numerics,
            parent: None,
            change_at: None,
            past: None,
            takes_any_past: false,
            may_be_empty: false,
            overwrite: false,
            unwanted: None,
            inherited: Inherited::Needless,
            minds_last_inputs: false,
            last_model: None,
            request: None,
        }
    }

    /// Its seed and trial.
    pub fn seeds(&self) -> Seeds {
        Seeds { seed: self.seed, trial: self.trial }
    }

    /// The steps of `log` before `until` for which our model has no inputs of a script.
    pub(crate) fn steps_without_inputs(&self, log: &LogSummary, until: Step) -> Range<Step> {
        let first = if self.takes_any_past { log.committed() } else { 0 };
        self.change_at.map_or(first, |step| step + 1)..until
    }

    /// The header of a new run, which does not name a parent yet.
    pub fn header(&self, run: RunId) -> RunHeader {
        let model = serde_json::from_str(&self.model.to_json()).expect("a model's JSON is valid");
        RunHeader::new(run, model, &self.network, self.seeds(), self.numerics)
    }

    /// Whether a run could be ours, as far as its header tells.
    pub fn may_be(&self, theirs: &RunHeader) -> bool {
        self.other_seeds(theirs).is_empty()
            && theirs.numerics == self.numerics
            && (self.change_at.is_some() || self.takes_any_past || self.other_model(theirs, None).is_empty())
    }

    /// Says so if a run was computed with other numerics than ours.
    pub(crate) fn other_numerics(&self, RunHeader { numerics, version, .. }: &RunHeader) -> Option<String> {
        (*numerics != self.numerics).then(|| {
            format!(
                "it was made by Ranvier {version} with numerics version {numerics}, and this release has version {}",
                self.numerics
            )
        })
    }

    /// What tells our model from that of a `change`, or else from the first one of the run.
    pub(crate) fn other_model(&self, theirs: &RunHeader, change: Option<&ModelChange>) -> Vec<String> {
        // A model can take hundreds of MiB, so the usual case makes no copy of it.
        if self.model.has_tree(change.map_or(&theirs.model, |change| &change.model)) {
            return Vec::new();
        }
        let since = change.map_or(theirs.start(), |change| change.step).max(self.change_at.unwrap_or(0));
        match stored_model(theirs, change) {
            Ok(model) => differences_after(theirs, &model, &self.model, since),
            Err(error) => vec![format!("its model cannot be read: {error}")],
        }
    }

    /// What tells the seed and the trial of `theirs` from ours.
    pub(crate) fn other_seeds(&self, theirs: &RunHeader) -> Vec<String> {
        let seed =
            (theirs.seed != self.seed).then(|| format!("its seed is {}, not {}", theirs.seed, self.seed));
        let trial = (theirs.trial != self.trial)
            .then(|| format!("its trial is {}, not {}", theirs.trial, self.trial));
        seed.into_iter().chain(trial).collect()
    }

    /// Gives [`Error::Different`] unless the run of `log` is ours through the step `until`, as far as it has come and
    /// whatever its numerics. Otherwise it may give a warning for the user.
    pub async fn recognise(
        &self,
        store: &Store,
        log: &LogSummary,
        until: Step,
    ) -> Result<Option<String>, Error> {
        let (mut differences, warning) = match self.recognise_past(store, log).await {
            Ok(warning) => (Vec::new(), warning),
            Err(Error::Different(differences)) => (differences, None),
            Err(error) => return Err(error),
        };
        differences.extend(self.other_models(store, log, until).await?);
        if differences.is_empty() {
            return Ok(warning);
        }
        differences.extend(self.other_numerics(log.header()));
        Err(Error::Different(differences))
    }

    /// The same for all that comes before our model: the seeds, the parent, and the stages before `change_at`.
    pub(crate) async fn recognise_past(
        &self,
        store: &Store,
        log: &LogSummary,
    ) -> Result<Option<String>, Error> {
        let (header, differences) = (log.header(), self.other_seeds(log.header()));
        if !differences.is_empty() {
            return Err(Error::Different(differences));
        }
        if let Some((step, past)) = self.change_at.zip(self.past)
            && past != store.fingerprint(log, step).await?
        {
            let time_ms = self.network.time_ms(step);
            return Err(Error::Different(vec![format!("it had another history before {time_ms} ms")]));
        }
        let difference = match (&self.parent, &header.parent) {
            (Some(parent), Some(recorded)) => return parent.recognise(header, recorded).await,
            (Some(parent), None) => format!("it began at time 0, not from {}", parent.location),
            // A launch with `change_at` says nothing of earlier times.
            (None, Some(recorded)) if !self.takes_any_past && self.change_at.is_none() => format!(
                "it began from {} at {} ms, not at time 0; to go on with it, name that run again, even if it is gone",
                recorded.location,
                header.time_grid().ms(header.start())
            ),
            (None, _) => return Ok(None),
        };
        Err(Error::Different(vec![difference]))
    }

    /// The model with which the run would go on from its last commit, and ours.
    pub(crate) async fn next_models(&self, store: &Store, log: &LogSummary) -> Result<[Model; 2], Error> {
        let theirs = stored_model(log.header(), change_after(store, log, log.committed()).await?.as_ref())?;
        Ok([theirs.as_of(log.committed())?, self.model.clone().as_of(log.committed())?])
    }

    /// Whether the run of `log` began with the seeds, the parent and the circuit that ours would. A run of other numerics
    /// counts only if it is to be returned as it is.
    pub async fn has_first_state_of(&self, store: &Store, log: &LogSummary) -> Result<bool, Error> {
        // At time 0 the state is that of whichever network is asked.
        let has_circuit = log.header().start() == 0
            || stored_model(log.header(), None)
                .is_ok_and(|theirs| self.model.may_continue(&theirs, Continuation::Fork).is_ok());
        let numerics = log.header().numerics;
        let has_numerics = numerics == self.numerics || draws_alike(numerics) && !self.overwrite;
        match self.recognise_past(store, log).await {
            Err(Error::Store(error)) if error.is_transient() => Err(error.into()),
            past => Ok(past.is_ok() && has_circuit && has_numerics),
        }
    }

    /// Says that a run has some at this `step` which we lack.
    pub(crate) fn inputs_of_a_script(&self, step: Step) -> String {
        let ms = self.network.time_ms(step);
        format!(
            "a script gave it inputs at {ms} ms; to go on with that run as it is, name its store as the model"
        )
    }

    /// What tells our model from the latest other one that has computed, or would compute, one of our steps.
    async fn other_models(&self, store: &Store, log: &LogSummary, until: Step) -> Result<Vec<String>, Error> {
        let since = if self.takes_any_past { until } else { log.header().start() };
        let since = self.change_at.map_or(since, |step| step.max(log.header().start()));
        let ms = |step| self.network.time_ms(step);
        if until == Step::MAX {
            // What comes later is for the controller to compare, which alone knows its inputs.
            return if since == until {
                Ok(Vec::new())
            } else {
                Ok(self.other_model(log.header(), change_after(store, log, since).await?.as_ref()))
            };
        } else if let Some(step) = store.first_edit(log, since..until).await? {
            return Ok(vec![self.inputs_of_a_script(step)]);
        }
        let mut end = until;
        loop {
            let mut change = store.change_in_force(log, end).await?;
            if change.as_ref().is_none_or(|change| change.step < since) {
                change = store.model_in_force(log, since).await?;
            }
            let mut found = self.other_model(log.header(), change.as_ref());
            let changed_at = change.map(|change| change.step);
            if found.is_empty() {
                match changed_at.filter(|&step| since < step && step < end) {
                    Some(step) => end = step,
                    None => return Ok(found),
                }
            } else if end < until {
                return Ok(vec![format!(
                    "its model was changed at {} ms, and before that {}; to go on with that run, give --change-at={0}",
                    ms(end),
                    found.join("; ")
                )]);
            } else {
                if self.change_at.is_some() {
                    let reached_ms = ms(log.committed());
                    found.insert(0, format!("it has come to {reached_ms} ms, and can be changed only there"));
                }
                let unexpected = changed_at.filter(|&step| self.change_at.is_none_or(|ours| ours < step));
                found.extend(unexpected.map(|step| format!("its model was changed at {} ms", ms(step))));
                if unexpected.is_some() && self.change_at.is_none() && !self.takes_any_past {
                    found.push("to go on with that run as it is, name its store as the model".into());
                }
                return Ok(found);
            }
        }
    }
}

/// What tells a model of `theirs`, in the `run` with this header, from `ours` for the steps after `step`. Those of a run's
/// own inputs that have had all their effect by then do not count.
pub fn differences_after(run: &RunHeader, theirs: &Model, ours: &Model, step: Step) -> Vec<String> {
    let present = |model: &Model| {
        let model = model.clone().as_of(step)?;
        if step == 0 || run.tells_own_inputs() { Ok(model) } else { model.without_past(step) }
    };
    match (theirs != ours).then(|| [theirs, ours].map(present)) {
        Some([Ok(theirs), Ok(ours)]) => theirs.differences(&ours),
        // This also says what is wrong with either.
        _ => theirs.differences(ours),
    }
}

/// The change whose model the run has for the step after `step`, before any inputs at `step`.
async fn change_after(store: &Store, log: &LogSummary, step: Step) -> Result<Option<ModelChange>, Error> {
    Ok(match store.change_in_force(log, step + 1).await? {
        Some(change) if change.step == step => Some(change),
        _ => store.model_in_force(log, step).await?,
    })
}

/// The model of a `change`, or else the first one of the run.
pub(crate) fn stored_model(header: &RunHeader, change: Option<&ModelChange>) -> Result<Model, ModelError> {
    Model::from_tree(change.map_or(&header.model, |change| &change.model).clone())
}
