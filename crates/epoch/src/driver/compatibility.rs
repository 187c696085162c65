//! Whether a store holds the run that this launch is for.

use std::path::Path;

use ranvier_model::{Model, ModelError, Seeds, Step};
use ranvier_store::{Appended, LogSummary, ModelChange, ParentMatch, RunHeader, RunId, Store, StoreError};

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
    pub(super) fn other_model(&self, theirs: &RunHeader, change: Option<&ModelChange>) -> Vec<String> {
        match stored_model(theirs, change) {
            Ok(model) => model.differences(&self.model),
            Err(error) => vec![format!("its model cannot be read: {error}")],
        }
    }

    /// All that tells the run of `theirs` from ours, but for its models and its parent.
    pub(super) fn other_seeds(&self, theirs: &RunHeader) -> Vec<String> {
        let mut found = self.other_numbers(theirs);
        if theirs.trial != self.trial {
            found.push(format!("its trial is {}, not {}", theirs.trial, self.trial));
        }
        found
    }

    /// Refuses a store that holds another run, and gives warnings for the user. Our model has to be the one that
    /// computes the step `until`. Where we may change the model, that is done here.
    pub(super) async fn accept(
        &self,
        store: &Store,
        log: &mut LogSummary,
        until: Step,
    ) -> Result<Vec<String>, Error> {
        let mut differences = self.other_seeds(log.header());
        if let (Some(parent), None) = (&self.parent, &log.header().parent) {
            differences.push(format!("it began at time 0, not from {}", parent.location));
        }
        let mut warnings = Vec::new();
        if let Some(recorded) = log.header().parent.as_ref().filter(|_| differences.is_empty()) {
            warnings.extend(self.accept_parent(recorded).await?);
        }
        let change = loop {
            let change = store.change_in_force(log, until).await?;
            let of_model = self.other_model(log.header(), change.as_ref());
            if let Some(step) = self.change_at.filter(|_| differences.is_empty() && !of_model.is_empty()) {
                if step == log.committed() {
                    match self.offer_change(store, log).await? {
                        Appended::Won => break log.change().cloned(),
                        Appended::Lost => continue,
                    }
                }
                let reached_ms = self.network.time_ms(log.committed());
                differences.push(format!("it has come to {reached_ms} ms, and can be changed only there"));
            }
            differences.extend(of_model);
            break change;
        };
        if let Some(ModelChange { step, .. }) = change {
            let remark = format!("model was changed at {} ms", self.network.time_ms(step));
            match self.change_at {
                Some(ours) if ours >= step => {}
                None if differences.is_empty() => {
                    warnings.push(format!("this run's {remark}, and was another before"))
                }
                _ => differences.push(format!("its {remark}")),
            }
        }
        if differences.is_empty() { Ok(warnings) } else { Err(Error::Different(differences)) }
    }

    /// Compares the parent that this launch names with the `recorded` one, from which the run did begin.
    async fn accept_parent(&self, recorded: &ranvier_store::ParentRun) -> Result<Option<String>, Error> {
        let origin = format!("{} at {} ms", recorded.location, self.network.time_ms(recorded.state.end));
        let warn = |remark: &str| Ok(Some(format!("this run began from {origin}, {remark}")));
        let Some(Parent { store, location }) = &self.parent else { return warn("not at time 0") };
        let Some(log) = store.summary().await? else {
            // A fork has its own copy of the state, so the same command resumes it after the parent is deleted.
            if Path::new(&store.to_string()) == Path::new(&recorded.location) {
                return warn("and that run is no longer there to compare with");
            }
            let reason = StoreError::NoRun(store.to_string()).to_string();
            return Err(Error::Parent { location: location.clone(), reason });
        };
        match recorded.compare(store, &log).await? {
            ParentMatch::Same => Ok(None),
            ParentMatch::Advanced => warn(&format!(
                "although that run has since gone on to {} ms",
                self.network.time_ms(log.committed())
            )),
            ParentMatch::Different => Err(Error::Different(vec![format!(
                "the one now in {location} is not the run that it began from, which was in {origin}"
            )])),
        }
    }
}

/// The model of a `change`, or else the first one of the run.
pub(super) fn stored_model(header: &RunHeader, change: Option<&ModelChange>) -> Result<Model, ModelError> {
    Model::from_tree(change.map_or(&header.model, |change| &change.model).clone())
}
