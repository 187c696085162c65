//! How a run stands, seen from outside. Scripts rely on these fields' names.

use ranvier_epoch::{MachineState, Silence, State, Status, Timeouts, asked_end, earlier_end};
use ranvier_plan::Rank;
use ranvier_store::{LogSummary, Provenance, Store, StoreError};
use serde::Serialize;

use super::retired::{RetiredReport, retired_runs};
use super::summary::Results;
use crate::host::knock;
use crate::{Error, host};

/// So many silent machines of a run are asked whether they live. `list` does that for many runs at once.
const MOST_MACHINES_ASKED: usize = 8;

/// What `ranvier status` shows, from one reading of the log and of the machines' heartbeats.
#[derive(Clone, Debug, Serialize)]
pub struct StatusReport {
    /// What is committed.
    #[serde(flatten)]
    pub results: Results,
    /// `running`, `waiting`, `finished` or `stopped`.
    pub state: &'static str,
    /// While a running one loads a large saved state: how much of that the slowest machine has read, from 0 to 1.
    pub loaded_share: Option<f64>,
    /// Why the run is waiting.
    pub waiting: Option<String>,
    /// The machines of a stopped run that have not signed off. They may only be paused, or cut off from the store.
    pub unheard_machines: Vec<String>,
    /// The rank that holds the others up.
    pub waiting_for_rank: Option<Rank>,
    /// The machine of that rank.
    pub waiting_for_machine: Option<String>,
    /// The end that the last launch asked for, or the longest of those that have shared the run.
    pub until_ms: Option<f64>,
    /// A later end that an earlier launch asked for. That launch may have been given up, or may only be down.
    pub earlier_until_ms: Option<f64>,
    /// Whether the store has the state of a later launch than its log knows of.
    pub lacks_a_launch: bool,
    /// How many machines the run was launched for.
    pub machines_wanted: usize,
    /// How many the last epoch has. If that is fewer, the run has lost some, or never had them.
    pub machines_used: usize,
    /// How many of those compute. The others would not make the run faster, and stand by.
    pub working_machines: usize,
    /// The ranks of the machines that compute.
    pub working_ranks: usize,
    /// Why the last epoch was needed, such as who was lost.
    pub epoch_reason: Option<String>,
    /// The members of the last epoch, then any other machines that are alive.
    pub machines: Vec<MachineStatus>,
    /// The times whose state is kept for forks and replays.
    pub kept_states_ms: Vec<f64>,
    /// What those states take in the store.
    pub kept_states_bytes: u64,
    /// The runs that have been replaced in its store, the latest first.
    pub retired: Vec<RetiredReport>,
    /// Who launched it, and its note.
    #[serde(flatten)]
    pub provenance: Provenance,
}

/// One machine of a run.
#[derive(Clone, Debug, Serialize)]
pub struct MachineStatus {
    /// The host's name.
    pub host: String,
    /// The process id of its `ranvier run`.
    pub pid: u32,
    /// The number of its first rank.
    pub first_rank: Rank,
    /// The number of its ranks, which is zero if it stands by.
    pub ranks: usize,
    /// Whether it is the leader.
    pub leads: bool,
    /// The time since its last sign of life. `None` if it has left or died.
    pub silence_s: Option<f64>,
    /// How far all its ranks have come, once they are built.
    pub simulated_ms: Option<f64>,
}

impl StatusReport {
    /// Reads the status of the run in `store`.
    pub async fn of(store: &Store) -> Result<Self, Error> {
        let seen = ranvier_epoch::watched_status(store, host::unix_ms, host::state_in(store)).await?;
        let earlier_until_ms =
            earlier_end(store, &seen.log).await?.map(|end| seen.log.header().time_grid().ms(end));
        Ok(Self { earlier_until_ms, retired: retired_runs(store).await?, ..Self::new(store, seen).await? })
    }

    /// The same without waiting, and without the retired runs and earlier launches. If it also gives a silence, the report holds only if that [lasts](Self::is_confirmed_by).
    pub async fn at_a_glance(store: &Store) -> Result<(Self, Option<Silence>), Error> {
        let seen = ranvier_epoch::status(store, host::unix_ms(), host::state_in(store)).await?;
        let silence = Silence::of(store, &seen, host::state_in(store)).await?;
        Ok((Self::new(store, seen).await?, silence))
    }

    /// Whether the silence that came with a report lasts.
    pub async fn is_confirmed_by(silence: Silence, store: &Store) -> Result<bool, Error> {
        Ok(silence.lasts(store, host::state_in(store)).await?)
    }

    async fn new(store: &Store, mut seen: Status) -> Result<Self, Error> {
        let asked = &seen.unheard[..seen.unheard.len().min(MOST_MACHINES_ASKED)];
        if let Some(process) = knock::first_to_answer(asked).await {
            seen.state = State::Waiting(format!("for the store: {process} is alive, but cannot write to it"));
            seen.unheard.clear();
        }
        let ms = |step| seen.log.header().time_grid().ms(step);
        let (state, waiting) = match seen.state {
            State::Running => ("running", None),
            State::Waiting(why) => ("waiting", Some(why)),
            State::Finished => ("finished", None),
            State::Stopped => ("stopped", None),
        };
        let machine = |MachineState { process, ranks, leads, silence, step }| MachineStatus {
            host: process.host,
            pid: process.pid,
            first_rank: ranks.start,
            ranks: ranks.len(),
            leads,
            silence_s: silence.map(|silence| silence.as_secs_f64()),
            simulated_ms: step.map(ms),
        };
        let (waiting_for_rank, waiting_for_machine) =
            seen.waited_for.map(|(rank, on)| (rank, on.to_string())).unzip();
        let epoch = seen.epoch.as_ref();
        Ok(Self {
            results: Results::of(&seen.log),
            state,
            loaded_share: seen.loaded_share,
            waiting,
            unheard_machines: seen.unheard.iter().map(ToString::to_string).collect(),
            waiting_for_rank,
            waiting_for_machine,
            until_ms: asked_end(&seen.log).map(ms),
            earlier_until_ms: None,
            lacks_a_launch: seen.log.lacks_a_launch(),
            machines_wanted: epoch.map_or(0, |epoch| epoch.metadata.machines_wanted),
            machines_used: epoch.map_or(0, |epoch| epoch.members.len()),
            working_machines: epoch.map_or(0, |epoch| epoch.workers().count()),
            working_ranks: epoch.map_or(0, |epoch| epoch.working_ranks().count()),
            epoch_reason: epoch.map(|epoch| epoch.metadata.reason.clone()),
            machines: seen.machines.into_iter().map(machine).collect(),
            kept_states_ms: seen.log.kept_states().steps().map(ms).collect(),
            kept_states_bytes: seen.log.kept_states().bytes,
            retired: Vec::new(),
            provenance: store.provenance(seen.log.run()).await?,
        })
    }
}

/// Whether the run ends where `log` does, as `status` would say at a glance. Unlike [`is_over`] it never waits, so a longer
/// launch counts only while its heartbeat seems recent or its process runs on this host.
pub async fn is_finished(store: &Store, log: &LogSummary) -> Result<bool, StoreError> {
    if !log.is_finished() {
        return Ok(false);
    }
    let seen =
        ranvier_epoch::status(&store.of_run(log.run()), host::unix_ms(), host::state_in(store)).await?;
    Ok(seen.state == State::Finished && seen.log.committed() == log.committed())
}

/// Whether a follower that has read all of `log` has seen the run's end. An epoch ends where its shortest launch does,
/// so a longer launch may be about to go on from there, or be down. So may [a script](crate::AwaitedScripts), for which the
/// follower looks first.
pub async fn is_over(store: &Store, log: &LogSummary) -> Result<bool, StoreError> {
    if !log.is_finished() {
        return store.confirm_is_current(log.run()).await.map(|()| false);
    }
    let seen =
        ranvier_epoch::status(&store.of_run(log.run()), host::unix_ms(), host::state_in(store)).await?;
    // An older backup would never seem to have come this far.
    store.confirm_bookmark(log.run(), log.bookmark()).await?;
    if !seen.is_log_finished() || seen.log.committed() > log.committed() {
        return Ok(false);
    }
    // `status` goes by clocks, and may take a live machine for silent or a dead one for alive. So it only decides how
    // long to watch: a launch that seems to be there may pause for as long as the run would let it. A short timeout
    // does not count, since a launch that was not given it may leave more time than that between two heartbeats.
    let epoch = seen.epoch.filter(|_| seen.state != State::Finished);
    let timeouts = epoch.map(|epoch| epoch.metadata.timeouts());
    let timeouts = timeouts.filter(|it| it.store > Timeouts::default().store).unwrap_or_default();
    let longer = ranvier_epoch::live_machine_beyond(store, log, timeouts, host::state_in(store)).await?;
    // One that has left while we watched may have committed first.
    let mut latest = seen.log;
    store.refresh(&mut latest).await?;
    Ok(longer.is_none() && latest.is_finished() && latest.committed() <= log.committed())
}
