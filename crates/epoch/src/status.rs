//! How a run stands, seen from outside.

use std::time::Duration;

use futures::future::try_join_all;
use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::{LogSummary, RunId, Store, StoreError};

use crate::epoch::names;
use crate::heartbeat::{Heartbeat, Shelf, name_of, read_shelf, run_size};
use crate::intervals::Intervals;
use crate::presence::{SignOfLife, Watch};
use crate::roll::{RollCall, missing_machines};
use crate::{Epoch, EpochMetadata, OPEN_END, Process, ProcessState};

/// What `ranvier status` shows.
#[derive(Clone, Debug)]
pub struct Status {
    /// Whether it runs, waits, has finished or is stopped.
    pub state: State,
    /// While a large saved state is loaded: how much of it the slowest machine has read, from 0 to 1.
    pub loaded_share: Option<f64>,
    /// The rank at the end of the chain of waiting, and its machine.
    pub waited_for: Option<(Rank, Process)>,
    /// The members of the last epoch, then any other machines that are alive.
    pub machines: Vec<MachineState>,
    /// The machines of a stopped run that have not signed off. They may only be paused, or cut off from the store.
    pub unheard: Vec<Process>,
    /// Whether one of those has no heartbeat that can be read, so that no clock can tell how long it has been silent.
    /// That may also be so for a machine that is beginning the run, which no epoch names yet.
    pub lacks_heartbeat: bool,
    /// The last epoch that had members.
    pub epoch: Option<Epoch>,
    /// The commit point, spike counts and digest.
    pub log: LogSummary,
}

impl Status {
    /// Whether the log has come to the end of all launches that it knows of. It may not yet know of one that is alive.
    pub fn is_log_finished(&self) -> bool {
        self.log.is_finished() && !lacks_longer_launch(self.epoch.as_ref(), &self.log)
    }
}

/// What a run is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// Building or stepping.
    Running,
    /// Alive but held up. The text begins with "for" or "to", and says by whom or what.
    Waiting(String),
    /// Its last step is committed.
    Finished,
    /// No machine is alive. The same command resumes it.
    Stopped,
}

/// One machine.
#[derive(Clone, Debug)]
pub struct MachineState {
    /// Identifies its launch.
    pub process: Process,
    /// Its ranks in the last epoch. Empty if it stands by.
    pub ranks: std::ops::Range<Rank>,
    /// Whether it leads.
    pub leads: bool,
    /// The age of its heartbeat. `None` if it has left or died.
    pub silence: Option<Duration>,
    /// The last step that all of its ranks have taken. `None` until they are built.
    pub step: Option<Step>,
}

/// All machines of a run seem silent. Their heartbeats may have been lost. In a directory they may also be alive and unable
/// to write, or our clock may be ahead. So they are watched for three heartbeats, which count from when this is made: many runs can be watched at once.
pub struct Silence {
    watch: Watch,
    interval: Duration,
}

impl Silence {
    /// `None` if nothing is in doubt about what [`status`] has `seen`.
    pub async fn of(
        store: &Store,
        seen: &Status,
        look_up: impl Fn(&Process) -> ProcessState,
    ) -> Result<Option<Self>, StoreError> {
        if store.unix_ms().is_some() && !seen.lacks_heartbeat || seen.state == State::Running {
            return Ok(None);
        }
        let mut call = RollCall::of_workers(&seen.log);
        let roll = call.read(store, &look_up).await?;
        let timeouts = seen.epoch.as_ref().map(|epoch| epoch.metadata.timeouts()).unwrap_or_default();
        let interval = Intervals::new(timeouts, roll.run_size).heartbeat;
        let is_heard =
            seen.machines.iter().any(|it| it.silence.is_some_and(|silence| silence <= 3 * interval));
        if is_heard && matches!(seen.state, State::Waiting(_))
            || roll.processes().any(|it| look_up(it) == ProcessState::Running)
        {
            return Ok(None);
        }
        Ok(Some(Self { watch: Watch::begin(store, call, roll).await?, interval }))
    }

    /// Waits until it is broken, or has lasted long enough.
    pub async fn lasts(
        self,
        store: &Store,
        look_up: impl Fn(&Process) -> ProcessState,
    ) -> Result<bool, StoreError> {
        Ok(self.sign_of_life(store, look_up).await?.is_none())
    }

    async fn sign_of_life(
        self,
        store: &Store,
        look_up: impl Fn(&Process) -> ProcessState,
    ) -> Result<Option<SignOfLife>, StoreError> {
        self.watch.for_a_sign(store, look_up, self.interval, 3 * self.interval).await
    }
}

/// Like [`status`], but it waits to see whether a [`Silence`] lasts.
pub async fn watched_status(
    store: &Store,
    clock: impl Fn() -> u64,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Status, StoreError> {
    let seen = status(store, clock(), &look_up).await?;
    let Some(silence) = Silence::of(store, &seen, &look_up).await? else { return Ok(seen) };
    match silence.sign_of_life(store, &look_up).await? {
        Some(SignOfLife::Written(mut heartbeat)) => {
            date_by_file(store, seen.log.run(), &mut heartbeat).await?;
            status(store, heartbeat.unix_ms, &look_up).await
        }
        Some(SignOfLife::Touched(process)) => {
            let why = format!(
                "for the store, which may be full or frozen: {process} is alive, but cannot write to it"
            );
            Ok(Status { state: State::Waiting(why), unheard: Vec::new(), ..seen })
        }
        Some(SignOfLife::Logged(_)) => Ok(Status {
            state: State::Running,
            unheard: Vec::new(),
            ..status(store, clock(), &look_up).await?
        }),
        // A launch may have come and gone meanwhile, or signed off at the run's end.
        None if store.refresh(&mut seen.log.clone()).await? => status(store, clock(), &look_up).await,
        None => Ok(seen),
    }
}

/// Reads the end of the log and all heartbeats. With one look there is only a clock to tell a heartbeat's age by.
/// Unless the store tells its time, `now_unix_ms` should be within a second or two of the machines' clocks or of the
/// file system's. So nothing may be deleted on its word. `look_up` asks this host about a process.
pub async fn status(
    store: &Store,
    now_unix_ms: u64,
    look_up: impl Fn(&Process) -> ProcessState,
) -> Result<Status, StoreError> {
    let mut log = store.existing_summary().await?;
    // In this order, a run that ends meanwhile is seen as finished and not as stopped.
    let (mut heartbeats, _) = read_shelf(store, log.run(), Shelf::Polled).await?;
    heartbeats.retain(|heartbeat| look_up(&heartbeat.process) != ProcessState::Ended);
    if store.unix_ms().is_none() {
        try_join_all(heartbeats.iter_mut().map(|heartbeat| date_by_file(store, log.run(), heartbeat)))
            .await?;
    }
    let now_unix_ms = store.unix_ms().unwrap_or(now_unix_ms);
    store.refresh(&mut log).await?;
    let metadata = log.epoch().map(Epoch::of).transpose()?.map(|latest| latest.metadata);
    let epoch = log.epoch_with_members().map(Epoch::of).transpose()?;
    let epoch = epoch.as_ref();

    let timeouts = metadata.as_ref().map(EpochMetadata::timeouts).unwrap_or_default();
    let intervals = Intervals::new(timeouts, run_size(&heartbeats));
    let age = |heartbeat: &Heartbeat| Duration::from_millis(now_unix_ms.saturating_sub(heartbeat.unix_ms));
    let heartbeat_of = |id| heartbeats.iter().find(|heartbeat| heartbeat.id() == id);
    let leader = metadata.map(|metadata| metadata.leader.id);
    let state_of = |process: &Process, ranks| MachineState {
        process: process.clone(),
        ranks,
        leads: leader == Some(process.id),
        silence: heartbeat_of(process.id).map(age),
        step: heartbeat_of(process.id).and_then(|heartbeat| heartbeat.step),
    };

    let alive: Vec<_> =
        heartbeats.iter().filter(|heartbeat| age(heartbeat) < intervals.timeouts.store).collect();
    let mut machines = Vec::new();
    for (epoch, (place, member)) in
        epoch.iter().flat_map(|epoch| epoch.members.iter().enumerate().map(move |m| (epoch, m)))
    {
        machines.push(state_of(&member.process, if member.stands_by { 0..0 } else { epoch.ranks_of(place) }));
    }
    let is_silent =
        |machine: &&MachineState| machine.silence.is_none_or(|silence| silence > 3 * intervals.heartbeat);
    let missed =
        || machines.iter().filter(|machine| machine.leads || !machine.ranks.is_empty()).filter(is_silent);
    let silent = names(missed().map(|machine| &machine.process));
    let first_silent = missed().find_map(|machine| machine.ranks.clone().next());
    let is_any_member_heard = machines.iter().any(|machine| !is_silent(&machine));
    let others =
        alive.iter().filter(|heartbeat| epoch.is_none_or(|epoch| epoch.place_of(heartbeat.id()).is_none()));
    machines.extend(others.map(|heartbeat| state_of(&heartbeat.process, 0..0)));

    let leading = alive.iter().find(|heartbeat| Some(heartbeat.id()) == leader);
    // An older heartbeat may be from before it led, and then says only what that machine waited for.
    let is_current = |heartbeat: &&&Heartbeat| log.epoch().is_some_and(|it| heartbeat.epoch >= it.number);
    let (mut unheard, mut missing) = (Vec::new(), Vec::new());
    let state = if !alive.iter().any(|heartbeat| heartbeat.until > log.committed()) {
        missing = missing_machines(store, &log, &heartbeats, &look_up).await?;
        let is_running = |process: &&Process| look_up(process) == ProcessState::Running;
        // A store that is full or frozen takes no heartbeats.
        let is_shut_out = |it: &&Heartbeat| it.until > log.committed() && is_running(&&it.process);
        match heartbeats.iter().find(is_shut_out) {
            Some(heartbeat) => State::Waiting(format!(
                "for the store, which may be full or frozen: {} is alive, but has written nothing to it for {} s",
                heartbeat.process,
                age(heartbeat).as_secs()
            )),
            None if missing.iter().any(|it| is_running(&it)) => {
                State::Waiting(format!("for a heartbeat from {}", names(missing.iter().filter(is_running))))
            }
            None if log.is_finished() && !lacks_longer_launch(epoch, &log) => State::Finished,
            None => {
                let silent = heartbeats.iter().filter(|it| it.until > log.committed());
                unheard = silent.map(|it| &it.process).chain(&missing).cloned().collect();
                State::Stopped
            }
        }
    } else if let Some(why) = leading.filter(is_current).and_then(|heartbeat| heartbeat.waiting.clone()) {
        State::Waiting(why)
    } else if !silent.is_empty() && is_any_member_heard {
        State::Waiting(format!("for a sign of life from {silent}"))
    } else if !is_any_member_heard || leading.is_none() {
        State::Waiting("for its machines to find each other".into())
    } else {
        State::Running
    };
    let waited_for =
        epoch.filter(|_| matches!(state, State::Running | State::Waiting(_))).and_then(|epoch| {
            let rank = first_silent.or_else(|| laggard(epoch, &alive))?;
            Some((rank, epoch.member_with(rank)?.process.clone()))
        });
    let lacks_heartbeat = !missing.is_empty() || state == State::Stopped && log.epoch_count() == 0;
    let loaded_share =
        alive.iter().filter_map(|it| it.loaded_share).reduce(f64::min).filter(|_| state == State::Running);
    Ok(Status {
        state,
        loaded_share,
        waited_for,
        machines,
        unheard,
        lacks_heartbeat,
        epoch: epoch.cloned(),
        log,
    })
}

fn lacks_longer_launch(epoch: Option<&Epoch>, log: &LogSummary) -> bool {
    epoch.is_some_and(|epoch| epoch.run_until() > log.committed() && epoch.until != OPEN_END)
}

/// A machine whose clock is behind writes heartbeats that seem old, but its file server dates them anew.
async fn date_by_file(store: &Store, run: RunId, heartbeat: &mut Heartbeat) -> Result<(), StoreError> {
    let written = store.heartbeat_unix_ms(run, &name_of(heartbeat.id())).await?;
    heartbeat.unix_ms = heartbeat.unix_ms.max(written.unwrap_or(0));
    Ok(())
}

/// The machine that is furthest behind is at the end of any chain of waiting, so it knows best. If it waits for
/// nobody while others wait for it, they name the rank.
fn laggard(epoch: &Epoch, heartbeats: &[&Heartbeat]) -> Option<Rank> {
    let waiting = heartbeats
        .iter()
        .filter(|heartbeat| heartbeat.epoch == epoch.number && heartbeat.waiting_for.is_some());
    waiting.min_by_key(|heartbeat| heartbeat.step)?.waiting_for
}
