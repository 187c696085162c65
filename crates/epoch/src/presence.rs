//! Who may be writing to a store, going by the heartbeats alone. This works where the log is damaged, too.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;
use ranvier_store::{RunId, Store, StoreError};
use tokio::time::{Instant, sleep, sleep_until};

use crate::heartbeat::{
    Heartbeat, are_all_readable, name_of, read_heartbeats, read_heartbeats_set_aside, run_size,
};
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

/// Whether a heartbeat cannot be read, though its machine has been given a timeout to write the next.
pub async fn has_garbled_heartbeat(store: &Store, run: RunId) -> Result<bool, StoreError> {
    let (began, intervals) = (Instant::now(), Intervals::new(Timeouts::default(), 1));
    while !are_all_readable(store, run).await? {
        if began.elapsed() >= intervals.timeouts.store {
            return Ok(true);
        }
        sleep(intervals.heartbeat / 2).await;
    }
    Ok(false)
}

/// A machine that is alive, if there is one. No two clocks are compared: a machine lives if its heartbeat changes or is
/// touched while we watch. So this takes a whole timeout where a machine has fallen silent.
pub async fn live_machine(
    store: &Store,
    run: RunId,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    let read = async || not_signed_off(store, run, &look_up).await;
    first_alive(store, run, read, Timeouts::default(), &look_up).await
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
    let read = async || heartbeats_beyond(store, run, step, &look_up).await;
    first_alive(store, run, read, timeouts, &look_up).await
}

pub(crate) async fn heartbeats_beyond(
    store: &Store,
    run: RunId,
    step: Step,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Vec<Heartbeat>, StoreError> {
    let mut heartbeats = read_heartbeats(store, run).await?;
    heartbeats.retain(|it| it.until > step && look_up(&it.process) != ProcessState::Ended);
    Ok(heartbeats)
}

async fn first_alive(
    store: &Store,
    run: RunId,
    read: impl AsyncFn() -> Result<Vec<Heartbeat>, StoreError>,
    timeouts: Timeouts,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Option<Process>, StoreError> {
    let heartbeats = read().await?;
    if let Some(local) = heartbeats.iter().find(|it| look_up(&it.process) == ProcessState::Running) {
        return Ok(Some(local.process.clone()));
    }
    let intervals = Intervals::new(timeouts, run_size(&heartbeats));
    let watch = Watch::begin(store, run, heartbeats).await?;
    let sign = watch.for_a_sign(store, read, intervals.heartbeat, intervals.timeouts.store).await?;
    Ok(sign.map(|(SignOfLife::Written(heartbeat) | SignOfLife::Touched(heartbeat))| heartbeat.process))
}

/// What a machine has done to its heartbeat.
pub(crate) enum SignOfLife {
    Written(Heartbeat),
    /// It has tried to write a new one, and failed.
    Touched(Heartbeat),
}

/// How the heartbeats of a run were at some moment.
pub(crate) struct Watch {
    run: RunId,
    heartbeats: Vec<Heartbeat>,
    touches: HashMap<u64, u64>,
    began: Instant,
}

impl Watch {
    /// From `heartbeats` that have just been read.
    pub async fn begin(store: &Store, run: RunId, heartbeats: Vec<Heartbeat>) -> Result<Self, StoreError> {
        Ok(Self { run, touches: touches(store, run, &heartbeats).await?, heartbeats, began: Instant::now() })
    }

    /// Waits for a sign of life, until the time of this `patience` has passed since the watch began.
    pub async fn for_a_sign(
        self,
        store: &Store,
        read: impl AsyncFn() -> Result<Vec<Heartbeat>, StoreError>,
        interval: Duration,
        patience: Duration,
    ) -> Result<Option<SignOfLife>, StoreError> {
        let Self { run, mut heartbeats, touches: touched_at_first, began } = self;
        let at_first: HashSet<_> = heartbeats.iter().map(|it| (it.id(), it.number)).collect();
        let (mut looked, mut watched) = (began, Duration::ZERO);
        while !heartbeats.is_empty() && watched < patience {
            sleep_until(looked + interval / 2).await;
            // A slow read may give what was true when it began.
            watched = began.elapsed();
            // Writing a heartbeat touches it too, so the touches are read first.
            let touched = touches(store, run, &heartbeats).await?;
            heartbeats = read().await?;
            looked = Instant::now();
            if let Some(new) = heartbeats.iter().find(|it| !at_first.contains(&(it.id(), it.number))) {
                return Ok(Some(SignOfLife::Written(new.clone())));
            }
            let is_touched =
                |id| touched.get(&id).zip(touched_at_first.get(&id)).is_some_and(|(a, b)| a != b);
            if let Some(old) = heartbeats.iter().find(|it| is_touched(it.id())) {
                return Ok(Some(SignOfLife::Touched(old.clone())));
            }
        }
        Ok(None)
    }
}

async fn touches(
    store: &Store,
    run: RunId,
    heartbeats: &[Heartbeat],
) -> Result<HashMap<u64, u64>, StoreError> {
    let ids: Vec<_> = heartbeats.iter().map(Heartbeat::id).collect();
    let read = |id| async move { Ok(store.heartbeat_touches(run, &name_of(id)).await?.map(|it| (id, it))) };
    let found: Result<Vec<_>, StoreError> = stream::iter(ids).map(read).buffered(64).try_collect().await;
    Ok(found?.into_iter().flatten().collect())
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
