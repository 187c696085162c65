//! Whether a store holds the run that was asked for, up to the time that was asked for. Only this decides that, for
//! the command, for the stages of a script and for sweeps.

use std::path::Path;

use ranvier_model::{Model, ModelError, Seeds, Step};
use ranvier_store::{
    Appended, LogSummary, ModelChange, ParentMatch, ParentRun, RunHeader, RunId, Store, StoreError,
};

use crate::{Error, Experiment, Parent};

impl Experiment {
    pub(super) fn header(&self, run: RunId) -> RunHeader {
        let model = serde_json::from_str(&self.model.to_json()).expect("a model's JSON is valid");
        RunHeader::new(run, model, &self.network, Seeds { seed: self.seed, trial: self.trial }, self.numerics)
    }

    /// What would give the run of `theirs` other random numbers or other arithmetic than ours.
    pub(super) fn other_numbers(&self, theirs: &RunHeader) -> Vec<String> {
        let mut found = Vec::new();
        if theirs.seed != self.seed {
            found.push(format!("its seed is {}, not {}", theirs.seed, self.seed));
        }
        if theirs.numerics != self.numerics {
            let RunHeader { numerics, version, .. } = theirs;
            found.push(format!(
                "its numerics version is {numerics} (release {version}), not {}",
                self.numerics
            ));
        }
        found
    }

    /// What tells our model from that of a `change`, or else from the first one of the run.
    pub fn other_model(&self, theirs: &RunHeader, change: Option<&ModelChange>) -> Vec<String> {
        match stored_model(theirs, change) {
            Ok(model) => model.differences(&self.model),
            Err(error) => vec![format!("its model cannot be read: {error}")],
        }
    }

    /// All that tells the run of `theirs` from ours, but for its models and its parent.
    pub fn other_seeds(&self, theirs: &RunHeader) -> Vec<String> {
        let mut found = self.other_numbers(theirs);
        if theirs.trial != self.trial {
            found.push(format!("its trial is {}, not {}", theirs.trial, self.trial));
        }
        found
    }

    /// Gives [`Error::Different`] unless the run in `store` is ours through the step `until`, as far as it has come. So
    /// it has our seed, trial, numerics and parent, and no other model than ours since its start or our `change_at`.
    /// Otherwise it gives warnings for the user. It writes nothing.
    pub async fn recognise(
        &self,
        store: &Store,
        log: &LogSummary,
        until: Step,
    ) -> Result<Vec<String>, Error> {
        let mut differences = self.other_seeds(log.header());
        let mut warning = None;
        if differences.is_empty() {
            warning = self.recognise_origin(log.header()).await?;
        }
        differences.extend(self.other_models(store, log, until).await?);
        if differences.is_empty() { Ok(Vec::from_iter(warning)) } else { Err(Error::Different(differences)) }
    }

    /// As [`Experiment::recognise`], but first changes the model, if the run has just come to our `change_at`.
    pub(super) async fn accept(
        &self,
        store: &Store,
        log: &mut LogSummary,
        until: Step,
    ) -> Result<Vec<String>, Error> {
        while self.change_at == Some(log.committed())
            && self.other_seeds(log.header()).is_empty()
            && !self.other_model(log.header(), log.change()).is_empty()
        {
            self.recognise_origin(log.header()).await?;
            if let Appended::Won = self.offer_change(store, log).await? {
                break;
            }
        }
        self.recognise(store, log, until).await
    }

    /// What tells our model from the latest other one that has computed, or would compute, one of our steps.
    async fn other_models(&self, store: &Store, log: &LogSummary, until: Step) -> Result<Vec<String>, Error> {
        let since = if self.takes_any_past { until } else { log.header().start() };
        let since = self.change_at.map_or(since, |step| step.max(log.header().start()));
        let ms = |step| self.network.time_ms(step);
        let mut end = until;
        loop {
            let change = store.change_in_force(log, end).await?;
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

    /// Refuses a run that began from something else than we name. It may give a warning.
    async fn recognise_origin(&self, header: &RunHeader) -> Result<Option<String>, Error> {
        let difference = match (&self.parent, &header.parent) {
            (Some(parent), Some(recorded)) => return self.recognise_parent(parent, recorded).await,
            (Some(parent), None) => format!("it began at time 0, not from {}", parent.location),
            // A launch with `change_at` says nothing of earlier times.
            (None, Some(recorded)) if !self.takes_any_past && self.change_at.is_none() => {
                let origin = self.describe(recorded);
                format!(
                    "it began from {origin}, not at time 0; to go on with it, name that run again, even if it is gone"
                )
            }
            (None, _) => return Ok(None),
        };
        Err(Error::Different(vec![difference]))
    }

    /// Compares the `parent` that this launch names with the `recorded` one, from which the run did begin.
    async fn recognise_parent(&self, parent: &Parent, recorded: &ParentRun) -> Result<Option<String>, Error> {
        let (Parent { store, location, pin }, origin) = (parent, self.describe(recorded));
        let warn = |remark: &str| Ok(Some(format!("this run began from {origin}, {remark}")));
        let refuse = |difference| Err(Error::Different(vec![difference]));
        if let Some(step) = pin.step.filter(|&step| step != recorded.state.end) {
            return refuse(format!("it began from {origin}, not at {} ms", self.network.time_ms(step)));
        }
        if pin.fingerprint.is_some() && pin.fingerprint == recorded.fingerprint {
            return Ok(None);
        }
        let Some(log) = parent.remaining_log().await? else {
            // A fork has its own copy of the state, so the same command resumes it after the parent is deleted.
            if pin.fingerprint.is_none() && parent.is_where(recorded) {
                return warn("and that run is no longer there to compare with");
            }
            // A loss of records is the better reason to give.
            store.summary().await?;
            let reason = StoreError::NoRun(store.to_string()).to_string();
            return Err(Error::Parent { location: location.clone(), reason });
        };
        parent.refuse_if_replaced(&log, recorded.state.end).await?;
        match recorded.compare(store, &log).await? {
            ParentMatch::Advanced if pin.step.is_none() => warn(&format!(
                "although that run has since gone on to {} ms",
                self.network.time_ms(log.committed())
            )),
            ParentMatch::Same | ParentMatch::Advanced => Ok(None),
            ParentMatch::Different => refuse(format!(
                "the one now in {location} is not the run that it began from, which was in {origin}"
            )),
        }
    }

    fn describe(&self, parent: &ParentRun) -> String {
        format!("{} at {} ms", parent.location, self.network.time_ms(parent.state.end))
    }
}

impl Parent {
    /// Whether this is the place from which a fork began.
    pub fn is_where(&self, recorded: &ParentRun) -> bool {
        Path::new(&self.store.to_string()) == Path::new(&recorded.location)
    }

    /// Its log, unless it has been deleted in whole or in part. A scratch file system purges a warm-up first.
    pub async fn remaining_log(&self) -> Result<Option<LogSummary>, StoreError> {
        match self.store.summary().await {
            Err(StoreError::LostLog { .. } | StoreError::DamagedLog { .. }) => Ok(None),
            log => log,
        }
    }

    /// Refuses the run with this `log` if the model that was taken from it is no longer its latest.
    pub fn refuse_if_changed(&self, log: &LogSummary) -> Result<(), Error> {
        if self.pin.changes.is_none_or(|pinned| pinned == ModelChange::fingerprint_of(log.change())) {
            return Ok(());
        }
        let reason =
            "its model has been changed since this launch read it; the same command takes the new one";
        Err(Error::Parent { location: self.location.clone(), reason: reason.into() })
    }

    /// Refuses the run with this `log`, unless it is the pinned one through `step`.
    pub(super) async fn refuse_if_replaced(&self, log: &LogSummary, step: Step) -> Result<(), Error> {
        match self.pin.fingerprint {
            Some(pinned) if pinned != self.store.fingerprint(log, step).await? => Err(Error::Parent {
                location: self.location.clone(),
                reason: "another run has taken its place since this one was asked for".into(),
            }),
            _ => Ok(()),
        }
    }
}

/// The model of a `change`, or else the first one of the run.
pub(super) fn stored_model(header: &RunHeader, change: Option<&ModelChange>) -> Result<Model, ModelError> {
    Model::from_tree(change.map_or(&header.model, |change| &change.model).clone())
}
