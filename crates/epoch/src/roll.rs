//! Which machines have not signed off, seen from outside.
//!
//! A heartbeat may be lost, so its absence proves nothing. A machine that the log names has left only if its last step is
//! committed, or if it has written a farewell. Before the first epoch the log names nobody, and the machines that are
//! beginning the run can post their heartbeats only once they have seen its header.

use std::collections::{BTreeMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;
use ranvier_store::{LogSummary, RunId, Store, StoreError};

use crate::heartbeat::{Heartbeat, Shelf, name_of, read_shelf, run_size};
use crate::{Epoch, Process, ProcessState};

/// The machines that had not signed off at some moment, and were not known to have ended.
pub(crate) struct Roll {
    pub heartbeats: Vec<Heartbeat>,
    /// Those that the log names, and of which no heartbeat could be read.
    pub missing: Vec<Process>,
    /// Whether there is a heartbeat that cannot be read.
    pub is_garbled: bool,
    /// The number of epochs and the committed step, which only a live leader moves.
    pub progress: Option<(u64, Step)>,
    /// The size of the run that sets how long its heartbeats may be apart.
    pub run_size: usize,
}

impl Roll {
    pub fn is_empty(&self) -> bool {
        self.processes().next().is_none() && !self.is_garbled
    }

    /// Whether the run has only its header, so that it may have machines which are not on the roll yet.
    pub fn may_be_beginning(&self) -> bool {
        self.progress.is_some_and(|(epochs, _)| epochs == 0)
    }

    pub fn processes(&self) -> impl Iterator<Item = &Process> {
        self.heartbeats.iter().map(|heartbeat| &heartbeat.process).chain(&self.missing)
    }
}

/// What it takes to read the [`Roll`] again and again.
pub(crate) struct RollCall {
    pub run: RunId,
    /// `None` if it is damaged, since such a run must still be removable.
    log: Option<LogSummary>,
    /// If set, only those count that are to take the run beyond this step, and that it has not long gone on without.
    beyond: Option<Step>,
}

impl RollCall {
    /// For all who may still write to the store.
    pub async fn of_all(store: &Store, run: RunId) -> Result<Self, StoreError> {
        let log = unless_unreadable(store.summary().await)?.flatten().filter(|log| log.run() == run);
        Ok(Self { run, log, beyond: None })
    }

    /// For those who have steps left to add to `log`.
    pub fn of_workers(log: &LogSummary) -> Self {
        Self { run: log.run(), log: Some(log.clone()), beyond: Some(log.committed()) }
    }

    pub async fn read(
        &mut self,
        store: &Store,
        look_up: impl Fn(&Process) -> ProcessState,
    ) -> Result<Roll, StoreError> {
        // In this order, neither a heartbeat that is set aside meanwhile is missed, nor a machine that finishes.
        let (mut heartbeats, mut is_garbled) = read_shelf(store, self.run, Shelf::Polled).await?;
        if self.beyond.is_none() {
            let (set_aside, is_any_garbled) = read_shelf(store, self.run, Shelf::SetAside).await?;
            heartbeats.extend(set_aside);
            is_garbled |= is_any_garbled;
        }
        let (mut missing, mut named_size) = (Vec::new(), 0);
        if let Some(log) = &mut self.log {
            unless_unreadable(store.refresh(log).await)?;
            missing = missing_machines(store, log, &heartbeats, &look_up).await?;
            named_size = last_epochs(log).map(|it| it.metadata.machines_wanted).max().unwrap_or(0);
        }
        heartbeats.retain(|it| {
            self.beyond.is_none_or(|step| it.until > step) && look_up(&it.process) != ProcessState::Ended
        });
        Ok(Roll {
            run_size: run_size(&heartbeats).max(if missing.is_empty() { 0 } else { named_size }),
            progress: self.log.as_ref().map(|log| (log.epoch_count(), log.committed())),
            heartbeats,
            missing,
            is_garbled,
        })
    }
}

/// The machines of the last epochs that have steps left to take, and neither one of these `heartbeats` nor a farewell.
pub(crate) async fn missing_machines(
    store: &Store,
    log: &LogSummary,
    heartbeats: &[Heartbeat],
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Vec<Process>, StoreError> {
    let heard: HashSet<_> = heartbeats.iter().map(Heartbeat::id).collect();
    let named = last_epochs(log).flat_map(|Epoch { members, metadata, until, .. }| {
        members.into_iter().map(|it| (it.process, it.until)).chain([(metadata.leader, until)])
    });
    let unheard: BTreeMap<_, _> = named
        .filter(|(it, until)| *until > log.committed() && !heard.contains(&it.id))
        .filter(|(it, _)| look_up(it) != ProcessState::Ended)
        .map(|(it, _)| (it.id, it))
        .collect();
    let run = log.run();
    let unless_gone =
        |(id, process)| async move { Ok(store.lacks_farewell(run, &name_of(id)).await?.then_some(process)) };
    let found: Result<Vec<_>, StoreError> =
        stream::iter(unheard).map(unless_gone).buffered(64).try_collect().await;
    Ok(found?.into_iter().flatten().collect())
}

/// The last epoch, and before it the last with members if that is another.
fn last_epochs(log: &LogSummary) -> impl Iterator<Item = Epoch> {
    let claim = log.epoch().filter(|epoch| epoch.members.is_empty());
    log.epoch_with_members().into_iter().chain(claim).filter_map(|record| Epoch::of(record).ok())
}

fn unless_unreadable<T>(outcome: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match outcome {
        Err(error) if !error.is_transient() => Ok(None),
        outcome => outcome.map(Some),
    }
}
