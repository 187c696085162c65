//! Who may be writing to a store. Where the log is damaged, this goes by the heartbeats alone.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_store::{LogSummary, RunId, Store, StoreError};
use tokio::time::{Instant, sleep_until};

use crate::heartbeat::{Heartbeat, name_of};
use crate::intervals::Intervals;
use crate::roll::{Roll, RollCall};
use crate::{Process, ProcessState, Timeouts};

/// A machine that has not signed off.
#[derive(Clone, Debug)]
pub enum Presence {
    /// It has a heartbeat.
    Heard {
        /// Identifies its launch.
        process: Process,
        /// The age of its heartbeat.
        silence: Duration,
        /// Whether a run with the default timeouts would have gone on without it by now. That rests on clocks, so it is
        /// only good for a message.
        is_overdue: bool,
    },
    /// Its heartbeat cannot be read.
    Garbled,
    /// The log names it, and it has no heartbeat that can be read.
    Missing(Process),
}

/// Those that are not known to have ended, the likeliest to live first. The arguments are those of
/// [`status`](crate::status()). If a run without an epoch has none, this waits a few heartbeats for the first.
pub async fn machines_present(
    store: &Store,
    run: RunId,
    now_unix_ms: u64,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Vec<Presence>, StoreError> {
    let mut call = RollCall::of_all(store, run).await?;
    let mut roll = call.read(store, &look_up).await?;
    if roll.is_empty() && roll.may_be_beginning() {
        let interval = Intervals::new(Timeouts::default(), roll.run_size).heartbeat;
        Watch::begin(store, call, roll).await?.for_a_sign(store, &look_up, interval, 3 * interval).await?;
        roll = RollCall::of_all(store, run).await?.read(store, &look_up).await?;
    }
    let Roll { mut heartbeats, missing, is_garbled, run_size, .. } = roll;
    let now_unix_ms = store.unix_ms().unwrap_or(now_unix_ms);
    let timeout = Intervals::new(Timeouts::default(), run_size).timeouts.store;
    let is_running = |process: &Process| look_up(process) == ProcessState::Running;
    heartbeats.sort_by_key(|it| u64::MAX - it.unix_ms);
    let heard = heartbeats.into_iter().map(|Heartbeat { process, unix_ms, .. }| {
        let silence = Duration::from_millis(now_unix_ms.saturating_sub(unix_ms));
        Presence::Heard { is_overdue: silence >= timeout && !is_running(&process), process, silence }
    });
    let garbled = is_garbled.then_some(Presence::Garbled);
    let mut present = Vec::from_iter(heard.chain(garbled).chain(missing.into_iter().map(Presence::Missing)));
    // A process that is seen to run is the best sign of life, whatever has become of its heartbeat.
    present.sort_by_cached_key(|it| match it {
        Presence::Heard { process, .. } | Presence::Missing(process) => !is_running(process),
        Presence::Garbled => true,
    });
    Ok(present)
}

/// A machine that is alive, if there is one. No two clocks are compared: a machine lives if its heartbeat changes or is
/// touched while we watch, or if the log grows. So this takes a whole timeout where a machine has fallen silent.
pub async fn live_machine(
    store: &Store,
    run: RunId,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    first_alive(store, RollCall::of_all(store, run).await?, Timeouts::default(), look_up).await
}

/// The same for the machines that are to take the run beyond the end of `log`, and that it has not long gone on without.
/// One that is silent is watched for as long as these `timeouts` allow it.
pub async fn live_machine_beyond(
    store: &Store,
    log: &LogSummary,
    timeouts: Timeouts,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    first_alive(store, RollCall::of_workers(log), timeouts, look_up).await
}

async fn first_alive(
    store: &Store,
    mut call: RollCall,
    timeouts: Timeouts,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    let roll = call.read(store, &look_up).await?;
    if roll.is_empty() {
        return Ok(None);
    }
    if let Some(local) = roll.processes().find(|it| look_up(it) == ProcessState::Running) {
        return Ok(Some(local.clone()));
    }
    let intervals = Intervals::new(timeouts, roll.run_size);
    let watch = Watch::begin(store, call, roll).await?;
    let sign = watch.for_a_sign(store, look_up, intervals.heartbeat, intervals.timeouts.store).await?;
    Ok(sign.map(|sign| match sign {
        SignOfLife::Written(heartbeat) => heartbeat.process,
        SignOfLife::Touched(process) | SignOfLife::Logged(process) => process,
    }))
}

/// What a machine has done while it was watched.
pub(crate) enum SignOfLife {
    Written(Box<Heartbeat>),
    /// It has tried to write a new heartbeat, and failed.
    Touched(Process),
    /// The log has grown, and this machine has not signed off.
    Logged(Process),
}

/// How the machines of a run were at some moment.
pub(crate) struct Watch {
    call: RollCall,
    roll: Roll,
    touches: HashMap<u64, u64>,
    began: Instant,
}

impl Watch {
    /// From a `roll` that has just been read.
    pub async fn begin(store: &Store, call: RollCall, roll: Roll) -> Result<Self, StoreError> {
        Ok(Self { touches: touches(store, call.run, &roll).await?, call, roll, began: Instant::now() })
    }

    /// Waits for a sign of life, until the time of this `patience` has passed since the watch began.
    pub async fn for_a_sign(
        self,
        store: &Store,
        look_up: impl Fn(&Process) -> ProcessState,
        interval: Duration,
        patience: Duration,
    ) -> Result<Option<SignOfLife>, StoreError> {
        let Self { mut call, mut roll, touches: touched_at_first, began } = self;
        let at_first: HashSet<_> = roll.heartbeats.iter().map(|it| (it.id(), it.number)).collect();
        let (progress, mut looked, mut watched) = (roll.progress, began, Duration::ZERO);
        while (!roll.is_empty() || roll.may_be_beginning()) && watched < patience {
            sleep_until(looked + interval / 2).await;
            // A slow read may give what was true when it began.
            watched = began.elapsed();
            // Writing a heartbeat touches it too, so the touches are read first.
            let touched = touches(store, call.run, &roll).await?;
            roll = call.read(store, &look_up).await?;
            looked = Instant::now();
            if let Some(new) = roll.heartbeats.iter().find(|it| !at_first.contains(&(it.id(), it.number))) {
                return Ok(Some(SignOfLife::Written(new.clone().into())));
            }
            let is_touched =
                |id| touched.get(&id).zip(touched_at_first.get(&id)).is_some_and(|(a, b)| a != b);
            if let Some(old) = roll.heartbeats.iter().find(|it| is_touched(it.id())) {
                return Ok(Some(SignOfLife::Touched(old.process.clone())));
            }
            if let Some(missing) = roll.missing.last().filter(|_| roll.progress != progress) {
                return Ok(Some(SignOfLife::Logged(missing.clone())));
            }
        }
        Ok(None)
    }
}

async fn touches(store: &Store, run: RunId, roll: &Roll) -> Result<HashMap<u64, u64>, StoreError> {
    let ids: Vec<_> = roll.heartbeats.iter().map(Heartbeat::id).collect();
    let read = |id| async move { Ok(store.heartbeat_touches(run, &name_of(id)).await?.map(|it| (id, it))) };
    let found: Result<Vec<_>, StoreError> = stream::iter(ids).map(read).buffered(64).try_collect().await;
    Ok(found?.into_iter().flatten().collect())
}
