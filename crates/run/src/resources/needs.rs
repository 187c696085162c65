//! The memory that each rank of a plan will take.
//!
//! A plan may have a million ranks, and a model 100,000 projections. So all that takes a pass over the projections is
//! worked out once for the model, and all that takes a pass over the plan once for the plan.

use std::ops::Range;
use std::sync::OnceLock;

use ranvier_engine::{
    Config, Footprint, Footprints, SharedInputs, SynapseMode, TracedSources, saved_bytes_each,
};
use ranvier_epoch::WINDOWS_AHEAD;
use ranvier_model::{Network, NeuronId, Step};
use ranvier_plan::{Machine, Plan, Rank};

use super::buffers::{OutputMemory, StateSizes, recorded_projections, streamed_bytes};
use super::lead::{value_bytes, waiting_bytes};
use super::{RankMemory, Resources};
use crate::host;

/// What the process of a rank holds before it builds anything, and that of a machine before it passes anything on.
const PROCESS_BYTES: u64 = 3 << 20;
/// The program's own pages. They show in every process's resident size, but a machine holds them once.
const PROGRAM_BYTES: u64 = 8 << 20;
/// The share of the memory that `auto` may fill with synapses. The rest is for bursts and for saving.
const AUTO_SHARE: f64 = 0.8;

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

/// What the memory of a model's ranks depends on, whatever the plan and the rates.
pub struct ModelSizes {
    footprints: Footprints,
    /// What the synapses onto a neuron add to its state, for each population.
    pub(super) saved_bytes_each: Vec<f64>,
    pub(super) traced_sources: TracedSources,
    /// See [`Network::memory_steps`].
    pub(super) memory_steps: Step,
    pub(super) recorded_projections: Vec<usize>,
}

impl ModelSizes {
    /// Takes time in proportion to the projections.
    pub fn of(network: &Network) -> Self {
        Self {
            footprints: Footprints::new(network),
            saved_bytes_each: saved_bytes_each(network),
            traced_sources: TracedSources::new(network),
            memory_steps: network.memory_steps(),
            recorded_projections: recorded_projections(network),
        }
    }
}

/// Gives the needs of the ranks of one plan.
pub(super) struct PlanNeeds<'a> {
    resources: &'a Resources,
    network: &'a Network,
    footprints: &'a Footprints,
    /// Those of the first rank that is asked about. In an interleaved plan, all ranks have the same populations.
    inputs: OnceLock<SharedInputs>,
    plan: &'a Plan,
    state_sizes: StateSizes<'a>,
    /// The machine of each rank, and its neurons.
    machines: Vec<&'a Machine>,
    owned: Vec<Vec<Range<NeuronId>>>,
    /// Whether more than one machine works.
    is_shared: bool,
    is_coupled: bool,
}

impl<'a> RankMemory<'a> {
    /// Takes time in proportion to the size of the `plan`.
    pub(super) fn under(&self, plan: &'a Plan) -> PlanNeeds<'a> {
        let &Self { resources, network, sizes } = self;
        PlanNeeds {
            resources,
            network,
            footprints: &sizes.footprints,
            inputs: OnceLock::new(),
            plan,
            state_sizes: StateSizes::new(sizes, plan.rates_hz(), &resources.awaited_ms),
            machines: plan.hosts().into_iter().map(|host| &plan.machines()[host]).collect(),
            owned: plan.owned_by_each(network),
            is_shared: plan.working_machines().into_iter().filter(|&works| works).count() > 1,
            is_coupled: network.is_coupled(),
        }
    }
}

impl PlanNeeds<'_> {
    /// Those of all ranks, worked out on all cores.
    pub fn of_all(&self, steps_left: Step) -> Vec<Need> {
        host::map_in_parallel(self.machines.len(), |rank| self.of(rank as Rank, steps_left))
    }

    /// A bound on the [least memory](Need::least_bytes) of a `rank`, which is many times as quick to work out.
    ///
    /// Most of that time goes on cutting the rank's neurons among its threads. But no thread's share takes more memory than all of
    /// them would on one thread.
    pub fn bound(&self, rank: Rank) -> u64 {
        let threads = u64::from(self.machines[rank as usize].threads);
        self.on_threads(rank, 0, 1).least_bytes.saturating_mul(if threads > 1 { threads + 1 } else { 1 })
    }

    pub fn of(&self, rank: Rank, steps_left: Step) -> Need {
        self.on_threads(rank, steps_left, self.machines[rank as usize].threads)
    }

    fn on_threads(&self, rank: Rank, steps_left: Step, threads: u32) -> Need {
        let (machine, output) = (self.machines[rank as usize], self.output_memory(rank));
        let config = Config { threads: threads as usize, ..self.even_config(machine, steps_left, output) };
        let engine = self.footprint(rank, &config);
        let (least, expected, stored_share) = match self.resources.synapses {
            SynapseMode::Auto => (engine.drawn_bytes, engine.auto_bytes, engine.auto_stored_share),
            SynapseMode::Stored => (engine.stored_bytes, engine.stored_bytes, 1.0),
            SynapseMode::Drawn => (engine.drawn_bytes, engine.drawn_bytes, engine.always_stored_share),
        };
        let values = if self.is_coupled { self.plan.received_values(self.network, rank) } else { 0.0 };
        let beside_engine = waiting_bytes(machine, engine.received_bytes)
            .saturating_add(value_bytes(self.network, machine, values))
            .saturating_add(PROCESS_BYTES + self.resources.description.bytes_a_rank(machine));
        let machine_process_bytes = PROCESS_BYTES / u64::from(machine.ranks);
        let least_bytes = (least.saturating_add(beside_engine))
            .saturating_add(output.least_bytes().saturating_add(machine_process_bytes));
        let spare_bytes = (machine.memory_bytes / u64::from(machine.ranks)).saturating_sub(least_bytes);
        let snapshot_bytes = output.snapshot_bytes.min(spare_bytes / 2);
        Need {
            least_bytes,
            expected_bytes: expected
                .saturating_add(beside_engine)
                .saturating_add(PROGRAM_BYTES + output.rank_bytes + snapshot_bytes),
            machine_bytes: output.machine_bytes + machine_process_bytes,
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

    /// How to build a `rank` that runs on this machine.
    pub fn engine_config(&self, rank: Rank, steps_left: Step) -> Config {
        let mut config = self.even_config(self.machines[rank as usize], steps_left, self.output_memory(rank));
        // The ranks fit together, so one that needs more than an even share may have it.
        config.memory_bytes = match self.resources.synapses {
            SynapseMode::Auto => {
                let engine = self.footprint(rank, &config);
                config.memory_bytes.max(engine.drawn_bytes)
            }
            SynapseMode::Stored | SynapseMode::Drawn => self.resources.machine.memory_bytes,
        };
        config
    }

    fn footprint(&self, rank: Rank, config: &Config) -> Footprint {
        let owned = &self.owned[rank as usize];
        let inputs = self.inputs.get_or_init(|| self.footprints.shared_inputs(self.network, owned));
        self.footprints.of(self.network, inputs, owned, config)
    }

    fn output_memory(&self, rank: Rank) -> OutputMemory {
        let (machine, &Resources { window_steps, end, .. }) = (self.machines[rank as usize], self.resources);
        let steps = [window_steps, window_steps.saturating_mul(WINDOWS_AHEAD).min(end)];
        let output =
            OutputMemory::of(self.network, machine, &self.state_sizes, &self.owned[rank as usize], steps);
        if self.is_shared { output.with_kept_state(machine) } else { output }
    }

    fn even_config(&self, machine: &Machine, steps_left: Step, output: OutputMemory) -> Config {
        let Resources { synapses, description, awaited_ms, .. } = self.resources;
        let even_share = machine.memory_bytes as f64 * AUTO_SHARE / f64::from(machine.ranks);
        Config {
            threads: machine.threads as usize,
            synapses: *synapses,
            memory_bytes: (even_share as u64)
                .saturating_sub(PROCESS_BYTES + description.bytes_a_rank(machine))
                .saturating_sub(output.least_bytes().saturating_add(output.snapshot_bytes)),
            rates_hz: self.plan.rates_hz().to_vec(),
            awaited_ms: awaited_ms.clone(),
            steps_left,
            ..Config::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ranvier_model::Model;

    use super::*;
    use crate::resources::LayoutRequest;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(48))]

        #[test]
        fn the_quick_bound_is_never_below_the_memory_of_a_rank(
            size in prop_oneof![200..20_000u32, 20_000..3_000_000u32],
            indegree in prop_oneof![1..100u32, 100..10_000u32],
            synapse in prop::sample::select(vec!["static_synapse", "stdp_synapse", "tsodyks_synapse"]),
            synapses in prop::sample::select(vec![SynapseMode::Auto, SynapseMode::Stored]),
            (machines, threads) in (1..40u32, 2..100u32),
        ) {
            let model = format!(
                "populations = [{{name = 'A', size = {size}, model = 'iaf_psc_exp', params = {{I_e = 400}}}}]
                [[projections]]
                source = 'A'
                target = 'A'
                rule = {{fixed_indegree = {indegree}}}
                weight = 0.01
                delay = {{uniform = {{min = 1, max = 5}}}}
                synapse_model = '{synapse}'"
            );
            let network = Model::from_toml(&model).unwrap().check().unwrap();
            let layout = LayoutRequest {
                machines,
                threads: Some(threads),
                cores: Some(threads),
                memory_bytes: Some(1 << 42),
                synapses,
                ..LayoutRequest::default()
            };
            let (resources, sizes) = (Resources::new(&network, &layout, 1000, 1000).unwrap(), ModelSizes::of(&network));
            let plan = resources.first_plan(&network, &layout, None);
            let needs = resources.memory(&network, &sizes).under(&plan);
            for rank in 0..plan.ranks() {
                prop_assert!(needs.of(rank, 0).least_bytes <= needs.bound(rank));
            }
        }
    }
}
