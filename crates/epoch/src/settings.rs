//! What a machine is launched with.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::Plan;
use ranvier_store::{KeepSchedule, LOG_CHECKPOINT_INTERVAL, PART_BYTES, RunId};
use serde::{Deserialize, Serialize};

use crate::{PARTS_IN_FLIGHT, Timeouts, WindowLength};

/// How to run. None of it changes the spikes.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The last step. The run goes as far as its most ambitious machine, and each leaves at its own end.
    pub until: Step,
    /// If the run is [open-ended](crate::OPEN_END), a random number that its controller has given all its machines. Machines
    /// work together only if they agree on this.
    pub controller: Option<u64>,
    /// The same for the nodes of one MPI job, whose ranks can reach no others.
    pub mpi_job: Option<u32>,
    /// How other machines can call the controller that this one serves. Readers of the store see this.
    pub invitation: Option<String>,
    /// Whether this process has tested the store in an earlier launch.
    pub is_store_tested: bool,
    /// The leader's value holds.
    pub window: WindowLength,
    /// About how large one neuron's state is, for each population. That bounds the length of a window. Without it nothing does.
    pub state_bytes_each: Option<Vec<f64>>,
    /// When the batch system will kill this machine, if it has said so. A window by the clock ends in time to be saved by
    /// then. The leader's value holds.
    pub killed_at: Option<tokio::time::Instant>,
    /// The steps whose state stays in the store. The leader's value holds.
    pub keep: KeepSchedule,
    /// The size of the files in which this machine saves. It holds a few of them at a time.
    pub part_bytes: u64,
    /// It writes at most so many full parts side by side, or fewer if many machines save, and takes no more from its ranks meanwhile.
    pub parts_in_flight: u64,
    /// The state that it is loading takes at most the memory of so many parts.
    pub parts_while_loading: u64,
    /// How much state it may keep in memory after saving it, so that a rollback need not fetch it again.
    pub kept_state_bytes: u64,
    /// Without it, there is taken to be room for every handover.
    pub handover_memory: Option<Arc<dyn HandoverMemory>>,
    /// How many machines to wait for at the start. With 1 and no `spare`, this machine neither joins nor admits others.
    pub machines: usize,
    /// So many of those are known to be lost already, and are not waited for.
    pub lost_machines: usize,
    /// The run waits rather than go on with fewer.
    pub min_machines: usize,
    /// Take part only if fewer than `machines` others are there, or they cannot hold the model.
    pub spare: bool,
    /// How long a machine may be silent before the run goes on without it.
    pub timeouts: Timeouts,
    /// How long a stop request waits for the window in progress, if that comes no nearer to its commit.
    pub grace: Duration,
    /// How plans are made. The leader's options hold.
    pub plan: ranvier_plan::Options,
    /// A plan that the launch has already made and found to fit. It saves the search if a new run has just its machines.
    pub first_plan: Option<Plan>,
    /// What the first plan takes a message to cost.
    pub carrier: ranvier_plan::Carrier,
    /// The delays between the machines are measured first if at least so many steps are to be taken.
    pub least_steps_to_measure: Step,
    /// Whether a plan may change although no machine comes or goes: for the measured costs, or after a recovery.
    pub replan: bool,
    /// Stop when a population fires faster than this over a window.
    pub max_rate_hz: Option<f64>,
    /// Which commits are judged by that limit.
    pub verdicts: crate::Verdicts,
    /// See [`RateRule::calmed_at`](crate::RateRule::calmed_at).
    pub calmed_at: Option<Step>,
    /// The answers to [`Error::Uncounted`](crate::Error::Uncounted): the spikes of a run through a step, by population.
    pub recounted: BTreeMap<(RunId, Step), Vec<u64>>,
    /// How many records a leader lets pass between two checkpoints of the log.
    pub log_checkpoint_interval: u64,
    /// From so many machines on, a run counts as large. Its followers then read only the [outlines](ranvier_store::Outline) of
    /// commits, its leader gathers their [small output](ranvier_store::EnclosedOutput), and a leader that is behind steps down.
    pub large_run_machines: usize,
}

impl Settings {
    /// The defaults, for one machine.
    pub fn new(until: Step, window: WindowLength) -> Self {
        Self {
            until,
            controller: None,
            mpi_job: None,
            invitation: None,
            is_store_tested: false,
            window,
            state_bytes_each: None,
            killed_at: None,
            keep: KeepSchedule::default(),
            part_bytes: PART_BYTES,
            parts_in_flight: PARTS_IN_FLIGHT,
            parts_while_loading: PARTS_IN_FLIGHT,
            kept_state_bytes: 0,
            handover_memory: None,
            machines: 1,
            lost_machines: 0,
            min_machines: 1,
            spare: false,
            timeouts: Timeouts::default(),
            // Leaving takes a moment more, and a stop is promised to give up after 25 s.
            grace: Duration::from_millis(24_500),
            plan: ranvier_plan::Options::default(),
            first_plan: None,
            carrier: ranvier_plan::Carrier::default(),
            least_steps_to_measure: 2000,
            replan: true,
            max_rate_hz: None,
            verdicts: crate::Verdicts::AtAnyCommit,
            calmed_at: None,
            recounted: BTreeMap::new(),
            log_checkpoint_interval: LOG_CHECKPOINT_INTERVAL,
            // With fewer, a whole commit takes a few kilobytes, and gathering would only put one more write ahead of it.
            large_run_machines: 16,
        }
    }

    /// How much state is read at a time. Two batches are under way, in the machine or in its ranks.
    pub(crate) fn batch_bytes(&self) -> u64 {
        self.parts_while_loading / 2 * self.part_bytes
    }
}

/// Knows what ranks hold while neurons pass between them.
pub trait HandoverMemory: Debug + Send + Sync {
    /// Whether every machine has room for that, from an `old` plan to a `new` one. `places` has the place of each old
    /// machine in the new plan.
    fn has_room(&self, old: &Plan, new: &Plan, places: &[Option<usize>]) -> bool;
}

/// A request from outside to leave before the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Interrupt {
    /// Commit the window in progress, then leave: SIGTERM and SIGUSR1.
    Stop,
    /// The same, but the ranks will get no more instructions.
    ControllerLost,
    /// Leave at once: Ctrl-C.
    Abort,
    /// Leave an open-ended run, all of whose steps are committed.
    Finish,
}

impl Interrupt {
    /// Whether the window in progress is to be committed first.
    pub fn is_stop(self) -> bool {
        matches!(self, Self::Stop | Self::ControllerLost)
    }
}
