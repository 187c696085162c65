//! Whether a launch replaces the run in its store. It may only once nothing is left that would refuse the new run.

use std::collections::BTreeSet;
use std::io;

use ranvier_epoch::{Experiment, LocalRanks, Parent, PreparedFork, RankEvent};
use ranvier_exchange::pace_neighbours;
use ranvier_model::Step;
use ranvier_store::{BackendError, RunId, Store, StoreError};

use super::CheckedLaunch;
use super::requeueing::{note_overwriting_of, resumes};
use crate::local_ranks::RankProcesses;
use crate::rank::check_open_files;
use crate::results::{clear_for, refuse_if_in_use};
use crate::{Error, SilentMachines, is_same_place};

/// Ranks that die more often than this as they start will not do better once the old run is gone.
const MOST_LOSSES: u32 = 2;

/// What becomes of a run that is in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Overwrite {
    /// It is resumed if it is the one that is asked for, and refused otherwise.
    Never,
    /// It is replaced, unless this is a requeued job that has overwritten there before.
    Always,
    /// It is replaced if it is this one, which a sweep has found in the way. So the same command resumes, and one that
    /// has waited in a queue spares what was made meanwhile.
    Only {
        /// Its identity.
        run: RunId,
        /// The step that it had come to, if its log could be read. It stays if it has gone further.
        committed: Option<Step>,
    },
    /// The caller will remove it, by [`Launch::clear_store`](super::Launch::clear_store), once the launches of all machines have passed
    /// their checks.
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
        let is_spared = match self {
            Self::Never => true,
            Self::Only { run, committed } => {
                store.run_id().await? != Some(run) && store.headless_run().await? != Some(run)
                    || has_gone_beyond(store, committed).await?
            }
            Self::Always | Self::ByCaller => resumes(store, experiment, until).await?,
        };
        if is_spared {
            return Ok(false);
        }
        if let Some(parent) = &experiment.parent {
            check_parent(store, parent, experiment, until).await?;
        }
        store.probe().await?;
        Ok(self != Self::ByCaller)
    }

    /// Removes the run in `store`, if there is one, to make room for a run of `experiment` to the step `until`. Gives
    /// warnings for the user.
    pub(super) async fn make_room(
        self,
        store: &Store,
        experiment: &Experiment,
        until: Step,
        relies_on_store: bool,
    ) -> Result<Vec<String>, Error> {
        let fork = prepare_fork(store, experiment, until).await?;
        let only = if let Self::Only { run, .. } = self { Some(run) } else { None };
        // A sweep has its own copy of the model, and the old run's log may be beyond reading.
        let keeps_model = relies_on_store && only.is_none();
        let (old, next) = (store.run_id().await?, fork.as_ref().map(PreparedFork::run));
        let mut warnings = match clear_for(store, &experiment.network, keeps_model, only, next).await {
            Ok(()) => Vec::new(),
            // To give up now would leave the user with neither run.
            Err(Error::Store(StoreError::Backend(BackendError::Permanent(why))))
                if old.is_some() && store.run_id().await == Ok(None) =>
            {
                vec![format!("the old run is gone, but some of its files stay: {why}")]
            }
            Err(error) => return Err(error),
        };
        if let Some(fork) = fork {
            // If that fails, the launch creates the run in its usual way, which waits for the store.
            warnings.extend(fork.create(store, experiment).await.unwrap_or_default());
        }
        Ok(warnings)
    }
}

/// A log that cannot be read has not, since a removal that was cut short may have left it so.
async fn has_gone_beyond(store: &Store, step: Option<Step>) -> Result<bool, StoreError> {
    let Some(step) = step else { return Ok(false) };
    match store.summary().await {
        Err(error) if error.is_transient() => Err(error),
        log => Ok(log.ok().flatten().is_some_and(|log| log.committed() > step)),
    }
}

/// The parent may be removed at any moment, which must not leave the user with neither run.
async fn prepare_fork(
    store: &Store,
    experiment: &Experiment,
    until: Step,
) -> Result<Option<PreparedFork>, Error> {
    let Some(parent) = &experiment.parent else { return Ok(None) };
    let Some(old) = store.run_id().await? else { return Ok(None) };
    refuse_if_in_use(store, old, SilentMachines::MayReturn).await?;
    let random = getrandom::u64().map_err(io::Error::from)?;
    Ok(Some(experiment.prepare_fork(store, parent, random, until).await?))
}

impl CheckedLaunch {
    /// Removes the run that is to be overwritten, if there is one. This comes before [`CheckedLaunch::run`].
    pub async fn clear_store(&mut self) -> Result<(), Error> {
        if self.request.overwrite == Overwrite::Always {
            note_overwriting_of(&self.store, self.replaces, self.own_model.clone()).await?;
        }
        if self.replaces {
            let Self { request, store, experiment, settings, relies_on_store, .. } = &*self;
            self.warnings =
                request.overwrite.make_room(store, experiment, settings.until, *relies_on_store).await?;
        }
        Ok(())
    }

    /// Starts the ranks and ends them again, since only that shows whether the system's limits allow them.
    pub(super) async fn check_ranks_start(&self) -> Result<(), Error> {
        if self.node.is_some() || self.store.run_id().await?.is_none() {
            return Ok(());
        }
        self.check_links_fit().map_err(Error::Refused)?;
        let (mut ranks, mut losses) = (RankProcesses::start(self.setup(), None, None, None)?, 0);
        loop {
            match ranks.next_event(false).await {
                // The store needs threads and files too, beside theirs.
                RankEvent::Ready(_) => return Ok(self.store.probe().await?),
                RankEvent::Lost { .. } if losses < MOST_LOSSES => losses += 1,
                RankEvent::Lost { reason } | RankEvent::Fatal { reason } => {
                    return Err(Error::Refused(reason));
                }
                _ => {}
            }
        }
    }

    /// The ranks would find this out only in their first epoch.
    fn check_links_fit(&self) -> Result<(), String> {
        let (network, layout) = (&self.experiment.network, &self.request.layout);
        if check_open_files(layout.machines as usize * layout.ranks as usize).is_ok() {
            return Ok(());
        }
        let plan = self.resources.first_plan(network, layout, None);
        let working = plan.working_machines().into_iter().enumerate().filter(|&(_, works)| works);
        let working: Vec<_> = working.map(|(machine, _)| plan.ranks_of(machine)).collect();
        plan.ranks_of(0).try_for_each(|rank| {
            let mut peers = BTreeSet::from_iter(plan.routes(network, rank).peers());
            peers.extend(pace_neighbours(&working, rank));
            check_open_files(peers.len())
        })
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
