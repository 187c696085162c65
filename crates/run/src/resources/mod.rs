//! How a machine's cores and memory are shared among its ranks.

mod buffers;
mod description;
mod handover;
mod kept_spikes;
mod lead;
mod memory;
mod steps;
mod windows;

use std::ops::Range;
use std::time::Duration;

use ranvier_engine::{Config, SynapseMode, awaited_ms_each, footprint};
use ranvier_epoch::WINDOWS_AHEAD;
use ranvier_model::{Network, NeuronId, Step};
use ranvier_plan::{Balancer, Carrier, Costs, Machine, Memory, Options, Plan, Rank};
use serde::{Deserialize, Serialize};

use self::buffers::{OutputMemory, PIECES_IN_OUTBOX, StateSizes};
pub use self::buffers::{
    kept_state_bytes, part_bytes, parts_in_flight, piece_bytes, sample_bytes_a_step, streamed_bytes,
};
use self::description::DescriptionMemory;
pub use self::handover::HandoverEstimate;
pub use self::kept_spikes::kept_spike_bytes;
pub use self::lead::lead_bytes;
use self::lead::waiting_bytes;
pub use self::memory::{DOES_NOT_FIT, RankMemory};
pub use self::steps::end_step;
pub use self::windows::{
    cost_of_saving_s, s3_bytes_per_s, state_bytes_each, window_for_state, window_length,
};
use crate::{Error, Interconnect, host};

const MOST_RANKS: u32 = 1 << 20;
/// What a rank's process holds before it builds anything.
const PROCESS_BYTES: u64 = 3 << 20;
/// The program's own pages. They show in every process's resident size, but a machine holds them once.
const PROGRAM_BYTES: u64 = 8 << 20;
/// The share of the memory that `auto` may fill with synapses. The rest is for bursts and for saving.
const AUTO_SHARE: f64 = 0.8;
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
    /// The length of the longest possible window.
    window_steps: Step,
    /// The run's last step.
    end: Step,
    description: DescriptionMemory,
    /// For each population, how much of its past the plastic synapses onto it will await by the end of the run.
    awaited_ms: Vec<f64>,
}

/// The memory and the synapses that one rank will have.
#[derive(Clone, Copy, Debug)]
pub struct Need {
    /// What its machine must have for it to run at all.
    pub least_bytes: u64,
    /// Its resident size, with the synapses that it will choose to store, and its share of its machine's copies of the model.
    pub expected_bytes: u64,
    /// Its share of what the process of its machine holds.
    pub machine_bytes: u64,
    /// How much of its state it copies at once for saving. It stands still while any more is on its way.
    pub snapshot_bytes: u64,
    /// The part of `expected_bytes` that it takes only if it saves before the run's end.
    pub copy_bytes: u64,
    /// What it saves with each window.
    pub state_bytes: u64,
    /// The synapses onto its neurons.
    pub synapses: f64,
    /// Those of them that it will store.
    pub stored_synapses: f64,
    /// Those that it stores in any mode, because they cannot be drawn again.
    pub always_stored_synapses: f64,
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
        let awaited_ms = awaited_ms_each(network, end);
        Ok(Self { machine, synapses, own_cores, window_steps, end, description, awaited_ms })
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
        balancer.first_plan(&machines, &costs, &RankMemory { resources: self, network })
    }

    /// How to build a rank of this machine.
    pub fn engine_config(&self, network: &Network, plan: &Plan, rank: Rank, steps_left: Step) -> Config {
        let owned = &plan.owned(network, rank);
        let mut config =
            self.even_config(plan, rank, steps_left, self.output_memory(network, plan, rank, owned));
        // The ranks fit together, so one that needs more than an even share may have it.
        config.memory_bytes = match self.synapses {
            SynapseMode::Auto => config.memory_bytes.max(footprint(network, owned, &config).drawn_bytes),
            SynapseMode::Stored | SynapseMode::Drawn => self.machine.memory_bytes,
        };
        config
    }

    /// How much output a rank of this machine may hold before it waits for the store.
    pub fn outbox_bytes(&self, network: &Network, plan: &Plan, rank: Rank) -> usize {
        self.need(network, plan, 0, rank).snapshot_bytes as usize
            + PIECES_IN_OUTBOX * piece_bytes(&self.machine)
    }

    fn state_sizes(&self, network: &Network, plan: &Plan) -> StateSizes {
        StateSizes::of(network, plan.rates_hz(), &self.awaited_ms)
    }

    fn output_memory(
        &self,
        network: &Network,
        plan: &Plan,
        rank: Rank,
        owned: &[Range<NeuronId>],
    ) -> OutputMemory {
        let machine = &plan.machines()[plan.machine_of(rank)];
        let sizes = self.state_sizes(network, plan);
        let steps = [self.window_steps, self.window_steps.saturating_mul(WINDOWS_AHEAD).min(self.end)];
        let output = OutputMemory::of(network, machine, plan.rates_hz(), &sizes, owned, steps);
        let working = plan.working_machines().into_iter().filter(|&works| works);
        if working.count() > 1 { output.with_kept_state(machine) } else { output }
    }

    /// How long a rank looks for frames before it sleeps.
    pub fn spin_for_frames(&self, plan: &Plan) -> Duration {
        match (self.own_cores, plan.round_trip() > SPIN_FOR_FRAMES) {
            (false, _) => Duration::ZERO,
            (true, true) => SHORT_SPIN,
            (true, false) => SPIN_FOR_FRAMES,
        }
    }

    pub fn need(&self, network: &Network, plan: &Plan, steps_left: Step, rank: Rank) -> Need {
        self.need_for(network, plan, steps_left, rank, &plan.owned(network, rank))
    }

    /// The same while the rank has built only the `owned` neurons.
    fn need_for(
        &self,
        network: &Network,
        plan: &Plan,
        steps_left: Step,
        rank: Rank,
        owned: &[Range<NeuronId>],
    ) -> Need {
        let output = self.output_memory(network, plan, rank, owned);
        let config = self.even_config(plan, rank, steps_left, output);
        let engine = footprint(network, owned, &config);
        let (least, expected, stored_share) = match self.synapses {
            SynapseMode::Auto => (engine.drawn_bytes, engine.auto_bytes, engine.auto_stored_share),
            SynapseMode::Stored => (engine.stored_bytes, engine.stored_bytes, 1.0),
            SynapseMode::Drawn => (engine.drawn_bytes, engine.drawn_bytes, engine.always_stored_share),
        };
        let machine = &plan.machines()[plan.machine_of(rank)];
        let beside_engine = waiting_bytes(machine, engine.received_bytes)
            .saturating_add(PROCESS_BYTES + self.description.bytes_a_rank(machine));
        let least_bytes = least.saturating_add(beside_engine).saturating_add(output.least_bytes());
        let spare_bytes = (machine.memory_bytes / u64::from(machine.ranks)).saturating_sub(least_bytes);
        let snapshot_bytes = output.snapshot_bytes.min(spare_bytes / 2);
        Need {
            least_bytes,
            expected_bytes: expected
                .saturating_add(beside_engine)
                .saturating_add(PROGRAM_BYTES + output.rank_bytes + snapshot_bytes),
            machine_bytes: output.machine_bytes,
            // A state is often a little larger than foretold, and its last bytes must not have to wait for the store.
            snapshot_bytes: (output.snapshot_bytes.saturating_add(output.snapshot_bytes / 8))
                .min(spare_bytes / 2),
            copy_bytes: snapshot_bytes - streamed_bytes(snapshot_bytes as usize) as u64,
            state_bytes: output.saved_bytes,
            synapses: engine.synapses,
            stored_synapses: engine.synapses * stored_share,
            always_stored_synapses: engine.synapses * engine.always_stored_share,
        }
    }

    /// What each rank of `plan` will hold.
    pub fn needs(&self, network: &Network, plan: &Plan, steps_left: Step) -> Vec<Need> {
        host::map_in_parallel(plan.ranks() as usize, |rank| self.need(network, plan, steps_left, rank as u32))
    }

    /// Says what is lacking if the ranks of `plan` do not fit their machines.
    pub fn check_fit(&self, network: &Network, plan: &Plan) -> Result<(), String> {
        RankMemory { resources: self, network }.check(plan)
    }

    fn even_config(&self, plan: &Plan, rank: Rank, steps_left: Step, output: OutputMemory) -> Config {
        let machine = &plan.machines()[plan.machine_of(rank)];
        let even_share = machine.memory_bytes as f64 * AUTO_SHARE / f64::from(machine.ranks);
        Config {
            threads: machine.threads as usize,
            synapses: self.synapses,
            memory_bytes: (even_share as u64)
                .saturating_sub(PROCESS_BYTES + self.description.bytes_a_rank(machine))
                .saturating_sub(output.least_bytes().saturating_add(output.snapshot_bytes)),
            rates_hz: plan.rates_hz().to_vec(),
            awaited_ms: self.awaited_ms.clone(),
            steps_left,
            ..Config::default()
        }
    }
}
