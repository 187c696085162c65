//! Who may be writing to a store, going by the heartbeats alone. This works where the log is damaged, too.

use std::collections::HashSet;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::{RunId, Store, StoreError};
use tokio::time::{Instant, sleep};

use crate::heartbeat::{Heartbeat, read_heartbeats, read_heartbeats_set_aside, run_size};
use crate::intervals::Intervals;
use crate::{Process, ProcessState, Timeouts};

/// A machine that has posted a heartbeat, and has not signed off.
#[derive(Clone, Debug)]
pub struct Presence {
    /// Identifies its launch.
    pub process: Process,
    /// The age of its heartbeat.
    pub silence: Duration,
    /// Whether a run with the default timeouts would have gone on without it by now. That rests on clocks, so it is
    /// only good for a message. Ask [`live_machine`] before anything is done to the store.
    pub is_overdue: bool,
}

/// Those that are not known to have ended. The arguments are those of [`status`](crate::status()).
pub async fn machines_present(
    store: &Store,
    run: RunId,
    now_unix_ms: u64,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Vec<Presence>, StoreError> {
    let heartbeats = not_signed_off(store, run, &look_up).await?;
    let now_unix_ms = store.unix_ms().unwrap_or(now_unix_ms);
    let timeout = Intervals::new(Timeouts::default(), run_size(&heartbeats)).timeouts.store;
    let presence = |Heartbeat { process, unix_ms, .. }| {
        let silence = Duration::from_millis(now_unix_ms.saturating_sub(unix_ms));
        let is_overdue = silence >= timeout && look_up(&process) != ProcessState::Running;
        Presence { process, silence, is_overdue }
    };
    Ok(heartbeats.into_iter().map(presence).collect())
}

/// A machine that is alive, if there is one. No two clocks are compared: a machine lives if its heartbeat changes while
/// we watch. So this takes a whole timeout where a machine has fallen silent.
pub async fn live_machine(
    store: &Store,
    run: RunId,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    watch(async || not_signed_off(store, run, &look_up).await, Timeouts::default(), &look_up).await
}

/// The same for the machines that are to take the run beyond `step`, and that it has not long gone on without.
/// One that is silent is watched for as long as these `timeouts` allow it.
pub async fn live_machine_beyond(
    store: &Store,
    run: RunId,
    step: Step,
    timeouts: Timeouts,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    let read = async || {
        let mut heartbeats = read_heartbeats(store, run).await?;
        heartbeats.retain(|it| it.until > step && look_up(&it.process) != ProcessState::Ended);
        Ok(heartbeats)
    };
    watch(read, timeouts, &look_up).await
}

async fn watch(
    read: impl AsyncFn() -> Result<Vec<Heartbeat>, StoreError>,
    timeouts: Timeouts,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    let mut heartbeats = read().await?;
    let at_first: HashSet<_> = heartbeats.iter().map(|it| (it.id(), it.number)).collect();
    let is_alive = |it: &&Heartbeat| {
        !at_first.contains(&(it.id(), it.number)) || look_up(&it.process) == ProcessState::Running
    };
    let intervals = Intervals::new(timeouts, run_size(&heartbeats));
    let (began, mut watched) = (Instant::now(), Duration::ZERO);
    loop {
        if let Some(heartbeat) = heartbeats.iter().find(is_alive) {
            return Ok(Some(heartbeat.process.clone()));
        }
        if heartbeats.is_empty() || watched >= intervals.timeouts.store {
            return Ok(None);
        }
        sleep(intervals.heartbeat / 2).await;
        // A slow read may give what was true when it began.
        watched = began.elapsed();
        heartbeats = read().await?;
    }
}

async fn not_signed_off(
    store: &Store,
    run: RunId,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Vec<Heartbeat>, StoreError> {
    // In this order, a heartbeat that is set aside meanwhile is not missed.
    let mut heartbeats = read_heartbeats(store, run).await?;
    heartbeats.extend(read_heartbeats_set_aside(store, run).await?);
    heartbeats.retain(|heartbeat| look_up(&heartbeat.process) != ProcessState::Ended);
    Ok(heartbeats)
}
