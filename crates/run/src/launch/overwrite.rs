//! Whether a launch replaces the run in its store. It may only once nothing is left that would refuse the new run.

use ranvier_epoch::{Experiment, Parent};
use ranvier_model::Step;
use ranvier_store::{Store, StoreError};

use crate::{Error, is_same_place};

/// What becomes of a run that is in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overwrite {
    /// It is resumed if it is the one that is asked for, and refused otherwise.
    Never,
    /// It is replaced.
    Always,
    /// It is replaced where it would be refused. So the same command resumes, as a sweep's runs must.
    IfDifferent,
    /// The caller will remove it, once the launches of all machines have passed their checks.
    ByCaller,
}

impl Overwrite {
    /// Tells whether this launch is to remove the run in `store`. Before any run is removed, this makes the checks that
    /// otherwise come with the creation of the new one.
    pub(super) async fn check(
        self,
        store: &Store,
        experiment: &Experiment,
        until: Step,
    ) -> Result<bool, Error> {
        if self == Self::Never
            || self == Self::IfDifferent && !holds_another(store, experiment, until).await?
        {
            return Ok(false);
        }
        if let Some(parent) = &experiment.parent {
            check_parent(store, parent, experiment, until).await?;
        }
        store.probe().await?;
        Ok(self != Self::ByCaller)
    }
}

async fn holds_another(store: &Store, experiment: &Experiment, until: Step) -> Result<bool, Error> {
    let Some(log) = store.summary().await? else { return Ok(false) };
    match experiment.recognise(store, &log, until).await {
        Ok(_) => Ok(false),
        Err(ranvier_epoch::Error::Different(_)) => Ok(true),
        Err(error) => Err(error.into()),
    }
}

async fn check_parent(
    store: &Store,
    parent: &Parent,
    experiment: &Experiment,
    until: Step,
) -> Result<(), Error> {
    if is_same_place(store, &parent.store) {
        return Err(Error::Refused(format!(
            "{store} holds the run to start from, so it cannot be overwritten; give another --out"
        )));
    }
    let log = experiment.parent_log(parent, until).await?;
    match parent.store.check_state(&log).await {
        // The parent is live, and has just written another state.
        Ok(()) | Err(StoreError::Superseded(_)) => Ok(()),
        Err(error) => Err(error.into()),
    }
}
