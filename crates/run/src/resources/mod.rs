//! How a machine's cores and memory are shared among its ranks.

mod buffers;
mod description;
mod handover;
mod kept_spikes;
mod lead;
mod memory;
mod needs;
mod steps;
mod windows;

use std::time::Duration;

use ranvier_engine::{Config, SynapseMode, awaited_ms_each};
use ranvier_model::{Network, Step};
use ranvier_plan::{Balancer, Carrier, Costs, Machine, Memory, Options, Plan, Rank};
use serde::{Deserialize, Serialize};

use self::buffers::PIECES_IN_OUTBOX;
pub use self::buffers::{
    kept_state_bytes, part_bytes, parts_in_flight, piece_bytes, sample_bytes_a_step, streamed_bytes,
};
use self::description::DescriptionMemory;
pub use self::handover::HandoverEstimate;
pub use self::kept_spikes::kept_spike_bytes;
pub use self::lead::lead_bytes;
pub use self::memory::{DOES_NOT_FIT, RankMemory};
pub use self::needs::{ModelSizes, Need};
pub use self::steps::end_step;
pub use self::windows::{
    cost_of_saving_s, s3_bytes_per_s, state_bytes_each, window_for_state, window_length,
};
use crate::{Error, Interconnect, host};

const MOST_RANKS: u32 = 1 << 20;
/// A thread with fewer neurons than this spends more time on synchronising than it saves.
const LEAST_NEURONS_A_THREAD: u32 = 64;

/// How long a rank that has its cores to itself looks for frames before it sleeps.
const SPIN_FOR_FRAMES: Duration = Duration::from_micros(500);
/// If answers from other machines take longer than that, it looks only for about as long as it waits for the other ranks of its machine.
const SHORT_SPIN: Duration = Duration::from_micros(100);

/// Who computes what, as the user asked for it. None of it changes a spike.
#[derive(Clone, Debug)]
pub struct LayoutRequest {
    /// The number of ranks on this machine.
    pub ranks: u32,
    /// The number of threads in each rank. By default the cores are divided among the ranks.
    pub threads: Option<u32>,
    /// How many machines like this one are expected.
    pub machines: u32,
    /// The number of cores that the ranks may use between them. By default, all that this process may use.
    pub cores: Option<u32>,
    /// The memory that the ranks may use between them. By default, all that is available.
    pub memory_bytes: Option<u64>,
    /// Whether synapses are kept or drawn again.
    pub synapses: SynapseMode,
    /// The user's constraints on the plan.
    pub plan: Options,
}

impl Default for LayoutRequest {
    fn default() -> Self {
        let (synapses, plan) = (SynapseMode::Auto, Options::default());
        Self { ranks: 1, threads: None, machines: 1, cores: None, memory_bytes: None, synapses, plan }
    }
}

impl LayoutRequest {
    /// One that has the memory and the threads of all ranks of a `machine`.
    pub(crate) fn of_one_rank(machine: &Machine) -> Self {
        let threads = Some((machine.ranks * machine.threads).min(host::cores()));
        Self { threads, memory_bytes: Some(machine.memory_bytes), ..Self::default() }
    }
}

/// A [`LayoutRequest`] applied to this machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resources {
    pub machine: Machine,
    pub synapses: SynapseMode,
    /// Whether every thread has a core to itself, and so may spin while it waits.
    pub own_cores: bool,
    /// Whether this machine would gain by [keeping its cores awake](host::awake) during long waits.
    may_keep_cores_awake: bool,
    /// The length of the longest possible window.
    window_steps: Step,
    /// The run's last step.
    end: Step,
    description: DescriptionMemory,
    /// For each population, how much of its past the plastic synapses onto it will await by the end of the run.
    awaited_ms: Vec<f64>,
}

impl Resources {
    /// For a run up to the step `end`.
    pub fn new(
        network: &Network,
        layout: &LayoutRequest,
        window_steps: Step,
        end: Step,
    ) -> Result<Self, Error> {
        let LayoutRequest { ranks, machines, synapses, .. } = *layout;
        if !(1..=MOST_RANKS).contains(&ranks.saturating_mul(machines)) {
            return Err(Error::Refused(format!("--ranks times --machines must be from 1 to {MOST_RANKS}")));
        }
        ranvier_engine::check(network)?;
        let cores = layout.cores.unwrap_or_else(host::cores);
        let useful = network.neuron_count() / LEAST_NEURONS_A_THREAD;
        let threads = layout.threads.unwrap_or((cores.min(useful) / ranks).max(1));
        let memory_bytes = layout.memory_bytes.unwrap_or_else(host::memory_bytes);
        let machine = Machine::new(ranks, threads, cores, memory_bytes);
        let description = DescriptionMemory::of(network);
        let own_cores = ranks.saturating_mul(threads) <= cores;
        let may_keep_cores_awake =
            machines > 1 && ranks == 1 && own_cores && host::awake::should_keep_cores_awake(threads);
        let awaited_ms = awaited_ms_each(network, end);
        Ok(Self {
            machine,
            synapses,
            own_cores,
            may_keep_cores_awake,
            window_steps,
            end,
            description,
            awaited_ms,
        })
    }

    /// The plan that a run begins with on as many machines like this one as `layout` expects.
    pub fn first_plan(
        &self,
        network: &Network,
        layout: &LayoutRequest,
        interconnect: Option<&Interconnect>,
    ) -> Plan {
        let mut delays = interconnect.into_iter().flat_map(|it| it.delays.iter().copied().cycle());
        let machines =
            Vec::from_iter((0..layout.machines).map(|_| Machine { delays: delays.next(), ..self.machine }));
        let mut costs = Costs::estimate(network);
        costs.latency_s = interconnect.map_or(costs.latency_s, |it| it.latency_s);
        let balancer = Balancer::new(network, layout.plan, Carrier::default()).until(self.end);
        balancer.first_plan(&machines, &costs, &self.memory(network, &ModelSizes::of(network)))
    }

    /// How to build a rank of this machine.
    pub fn engine_config(&self, network: &Network, plan: &Plan, rank: Rank, steps_left: Step) -> Config {
        self.memory(network, &ModelSizes::of(network)).under(plan).engine_config(rank, steps_left)
    }

    /// How much output a rank of this machine may hold before it waits for the store.
    pub fn outbox_bytes(&self, network: &Network, plan: &Plan, rank: Rank) -> usize {
        self.need(network, plan, 0, rank).snapshot_bytes as usize
            + PIECES_IN_OUTBOX * piece_bytes(&self.machine)
    }

    /// How long a rank looks for frames before it sleeps.
    pub fn spin_for_frames(&self, plan: &Plan) -> Duration {
        match (self.own_cores, plan.round_trip() > SPIN_FOR_FRAMES) {
            (false, _) => Duration::ZERO,
            (true, true) => SHORT_SPIN,
            (true, false) => SPIN_FOR_FRAMES,
        }
    }

    /// Whether a rank keeps the cores awake under a `plan`. On a quick network its threads hardly sleep, and spinning is quicker.
    pub fn keeps_cores_awake(&self, plan: &Plan) -> bool {
        self.may_keep_cores_awake && plan.round_trip() > SPIN_FOR_FRAMES
    }

    /// What one `rank` of a `plan` will hold.
    pub fn need(&self, network: &Network, plan: &Plan, steps_left: Step, rank: Rank) -> Need {
        self.memory(network, &ModelSizes::of(network)).under(plan).of(rank, steps_left)
    }

    /// What each rank of a `plan` will hold.
    pub fn needs(&self, network: &Network, plan: &Plan, steps_left: Step) -> Vec<Need> {
        self.memory(network, &ModelSizes::of(network)).under(plan).of_all(steps_left)
    }

    /// Says what is lacking if the ranks of a `plan` do not fit their machines.
    pub fn check_fit(&self, network: &Network, plan: &Plan) -> Result<(), String> {
        self.memory(network, &ModelSizes::of(network)).check(plan)
    }

    /// Fails if a stop might have to page the `network` here, since other machines are lost, and could not.
    pub fn check_paging(&self, network: &Network, layout: &LayoutRequest) -> Result<(), String> {
        host::try_paging().or_else(|error| {
            let alone = self.first_plan(network, &LayoutRequest { machines: 1, ..layout.clone() }, None);
            self.check_fit(network, &alone).or(Err(format!(
                "cannot make a file in TMPDIR ({}): {error}. This machine cannot hold the model alone, so it needs that \
                 folder to save its steps if it is stopped after others are lost; set TMPDIR to a folder on a disk",
                host::paging_folder().display()
            )))
        })
    }

    /// For asking about many plans. The `sizes` are those of the `network`.
    pub fn memory<'a>(&'a self, network: &'a Network, sizes: &'a ModelSizes) -> RankMemory<'a> {
        RankMemory { resources: self, network, sizes }
    }
}
