//! What makes a block's neurons fire: a model, its state, and the input from outside the network.

mod assignments;
mod drive;
mod equations;
mod iaf;
mod keys;
mod model;
mod noise;
mod probe;
mod propagators;
mod renewal;
mod saving;
mod signal;
mod sources;
mod state;
mod stimulus;
mod values;
mod varying;
mod workspace;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{Dynamics, Network, NeuronId, Population, Seeds, Span, Spike, Step};
use ranvier_random::{Key, Purpose, Words};
use ranvier_simd::hints::Prefetcher;
use ranvier_simd::{Aligned, dispatch};
use ranvier_wiring::FixedPointScale;

use self::assignments::StateAssignments;
use self::drive::{Counts, DriveColumns, DriveSampler};
use self::equations::EquationNeurons;
use self::iaf::IafNeurons;
use self::keys::PopulationKeys;
use self::model::{NeuronModel, StepOutput, StripInput};
use self::probe::VariableProbe;
use self::renewal::RenewalSource;
use self::saving::StateSchema;
pub use self::saving::state_bytes;
use self::signal::Signal;
use self::sources::{PoissonSource, SourceRates, SpikeSource};
use self::state::{STRIP, StateArrays};
use self::stimulus::Stimulus;
use self::values::Members;
use self::varying::VaryingInput;
use crate::sums::Sums;
use crate::{FaultKind, NeuronFault};

/// How often variables that have all but decayed are set to 0.
const FLUSH_EVERY: Step = 256;

/// Consecutive neurons of one population.
pub struct Neurons {
    level: Level,
    ids: Range<NeuronId>,
    model: Box<dyn NeuronModel>,
    state: StateArrays,
    schema: Arc<StateSchema>,
    /// Those that still wait for their saved state, ascending.
    unloaded: Vec<Range<NeuronId>>,
    assignments: StateAssignments,
    drive: Option<DriveSampler>,
    varying: Option<Box<VaryingInput>>,
    receptors: usize,
    /// What they have fired, in order, until the engine takes it.
    pub spikes: Vec<Spike>,
    pub probes: Vec<VariableProbe>,
    /// The first step of theirs that had no valid result, with its neuron. They take no more.
    fault: Option<(Step, NeuronId, FaultKind)>,
}

/// A thread's working space.
pub struct NeuronScratch {
    drive: DriveColumns,
    counts: Counts,
    words: Words<{ STRIP + Key::FILL }>,
    output: StepOutput,
}

impl Default for NeuronScratch {
    fn default() -> Self {
        let (drive, words, output) = Default::default();
        Self { drive, counts: Aligned([0; _]), words, output }
    }
}

impl Neurons {
    /// Makes each of `blocks` of one population, at time 0.
    pub fn build(
        level: Level,
        network: &Network,
        seeds: Seeds,
        population: usize,
        blocks: &[Range<NeuronId>],
    ) -> Vec<Self> {
        let keys = PopulationKeys::new(seeds, population);
        let (population, dt_ms) = (&network.populations[population], network.dt_ms);
        let local =
            |ids: &Range<NeuronId>| ids.start - population.neurons.start..ids.end - population.neurons.start;
        let schema = Arc::new(StateSchema::of(&population.dynamics));
        let assignments = Arc::from(&population.assignments[..]);
        let make = |ids, model, drive| {
            let assignments = StateAssignments::new(Arc::clone(&assignments), keys.fixed, local(ids));
            Self::new(level, population, &schema, assignments, ids, model, drive)
        };
        let firing_keys = keys.child(Purpose::Firing, 0);
        let sources = |rate_hz: &[Span], source: &dyn Fn(&Members, SourceRates) -> Box<dyn NeuronModel>| {
            let spans = Arc::<[Span]>::from(rate_hz);
            let neurons = blocks.iter().map(|ids| {
                let members = Members::all(&local(ids));
                let signal =
                    Signal::new(level, Arc::clone(&spans), members.clone(), firing_keys.fixed, dt_ms);
                make(ids, source(&members, SourceRates::new(signal, dt_ms)), None)
            });
            neurons.collect()
        };
        let with_input = |drives, currents, model: &dyn Fn(Range<u32>) -> Box<dyn NeuronModel>| {
            let stimulus = Arc::new(Stimulus::new(drives, currents));
            let local_blocks: Vec<_> = blocks.iter().map(local).collect();
            let varying = VaryingInput::build(level, keys, dt_ms, drives, currents, &local_blocks);
            let neurons = blocks.iter().zip(varying).map(|(ids, varying)| {
                let drive = DriveSampler::new(Arc::clone(&stimulus), keys, dt_ms, local(ids));
                Self { varying: varying.map(Box::new), ..make(ids, model(local(ids)), Some(drive)) }
            });
            neurons.collect()
        };
        match &population.dynamics {
            Dynamics::Iaf(iaf) => with_input(&iaf.drives, &iaf.currents, &|neurons| {
                Box::new(IafNeurons::new(level, network, keys.fixed, iaf, neurons))
            }),
            Dynamics::Equations(model) => {
                let shared = Arc::new(model.as_ref().clone());
                with_input(&model.drives, &model.currents, &|neurons| {
                    Box::new(EquationNeurons::new(level, Arc::clone(&shared), keys, dt_ms, neurons))
                })
            }
            Dynamics::PoissonSource(rate_hz) => sources(rate_hz, &|members, rates| {
                Box::new(PoissonSource { level, key: firing_keys.noise, first: members.first_index, rates })
            }),
            Dynamics::RenewalSource(process) => sources(&process.rate_hz, &|members, rates| {
                RenewalSource::build(
                    level,
                    network,
                    &population.name,
                    firing_keys,
                    &process.intervals,
                    members,
                    rates,
                )
            }),
            Dynamics::SpikeSource(trains) => {
                let source = |neurons: Range<u32>| {
                    SpikeSource::new(&trains.steps[neurons.start as usize..neurons.end as usize])
                };
                blocks.iter().map(|ids| make(ids, Box::new(source(local(ids))), None)).collect()
            }
        }
    }

    fn new(
        level: Level,
        population: &Population,
        schema: &Arc<StateSchema>,
        assignments: StateAssignments,
        ids: &Range<NeuronId>,
        model: Box<dyn NeuronModel>,
        drive: Option<DriveSampler>,
    ) -> Self {
        let mut state = StateArrays::new(ids.len(), model.variables());
        strips(ids.len()).for_each(|strip| model.initialize(strip.clone(), state.strip(strip.start)));
        Self {
            level,
            ids: ids.clone(),
            model,
            state,
            schema: Arc::clone(schema),
            unloaded: Vec::new(),
            assignments,
            drive,
            varying: None,
            receptors: population.receptors(),
            spikes: Vec::new(),
            probes: VariableProbe::all(population, ids),
            fault: None,
        }
    }

    /// The memory that a block of this many neurons takes.
    pub fn bytes(population: &Population, neurons: usize) -> usize {
        let parameter_bytes = match &population.dynamics {
            Dynamics::Iaf(iaf) => IafNeurons::parameter_bytes(iaf),
            Dynamics::Equations(model) => model.compiled.derived_len * size_of::<f64>(),
            Dynamics::RenewalSource(_) => size_of::<f64>(),
            Dynamics::PoissonSource(_) | Dynamics::SpikeSource(_) => 0,
        };
        // One copy of the programs is in the network, and one in the block. That counts if populations are small.
        let program_bytes = match &population.dynamics {
            Dynamics::Equations(model) => 2 * model.compiled.bytes(),
            _ => 0,
        };
        let state_bytes = StateArrays::bytes_each(population.dynamics.state_variables().len());
        neurons.next_multiple_of(STRIP) * state_bytes + neurons * parameter_bytes + program_bytes
    }

    /// The memory for the rates and currents of the block with these `ids`.
    pub fn input_bytes(population: &Population, dt_ms: f64, ids: &Range<NeuronId>) -> usize {
        let block = ids.start - population.neurons.start..ids.end - population.neurons.start;
        let of_source = |rate_hz: &[Span]| match rate_hz.iter().all(|span| span.as_constant().is_some()) {
            true => 0,
            false => block.len() * Signal::bytes_each(rate_hz),
        };
        match &population.dynamics {
            Dynamics::PoissonSource(rate_hz) => of_source(rate_hz),
            Dynamics::RenewalSource(process) => of_source(&process.rate_hz),
            other => {
                let (drives, currents) = other.stimulus();
                VaryingInput::bytes(dt_ms, drives, currents, &block)
                    + DriveSampler::bytes(drives, block.len())
            }
        }
    }

    /// What has stopped them, if anything.
    pub fn fault(&self, network: &Network) -> Option<NeuronFault> {
        Some(NeuronFault::new(network, self.fault.clone()?))
    }

    pub fn ids(&self) -> &Range<NeuronId> {
        &self.ids
    }

    /// For the memory that a step goes through.
    pub fn prefetcher(&self) -> Prefetcher {
        self.state.prefetcher()
    }

    /// Takes `step` with the synaptic input in `sums`, and leaves zeros there. Meanwhile it fetches what is left
    /// in `prefetcher`, a little faster than it goes through the neurons.
    pub fn step(
        &mut self,
        step: Step,
        sums: &mut Sums,
        scale: FixedPointScale,
        scratch: &mut NeuronScratch,
        prefetcher: &mut Prefetcher,
    ) {
        if self.fault.is_some() {
            return (0..self.receptors).for_each(|receptor| sums.of(receptor).fill(0));
        }
        self.assignments.apply_before(step, &mut self.state);
        let NeuronScratch { drive, counts, words, output } = scratch;
        let current_pa = self.drive.as_mut().map_or(0.0, |sampler| sampler.enter(step));
        self.varying.iter_mut().for_each(|varying| varying.enter(step));
        let lines = match prefetcher.lines_left() {
            0 => 0,
            left => left.div_ceil(2 * self.ids.len().div_ceil(STRIP)) + 4,
        };
        self.model.begin_step(&mut self.state, sums, scale.quantum());
        for strip in strips(self.ids.len()) {
            prefetcher.fetch(lines);
            drive.clear(self.receptors);
            if let Some(sampler) = &self.drive {
                dispatch!(self.level, simd => sampler.sample(simd, &strip, step, counts, drive));
            }
            prefetcher.fetch(lines);
            let own_currents_pa = self.varying.as_ref().and_then(|varying| {
                varying.add_drives(&strip, step, words, drive);
                varying.currents_pa(&strip)
            });
            let mut input =
                StripInput { step, current_pa, own_currents_pa, sums, quantum: scale.quantum(), drive };
            self.model.step(strip.clone(), self.state.strip(strip.start), &mut input, output);
        }
        self.model.finish_step(&mut self.state, output);
        self.fault = output.fault.take().map(|(at, kind)| (step, self.ids.start + at, kind));
        self.spikes.extend(output.fired.drain(..).map(|at| Spike { step, neuron: self.ids.start + at }));

        if step.is_multiple_of(FLUSH_EVERY) {
            self.state.flush_tiny_values();
        }
        for probe in &mut self.probes {
            probe.sample(step, self.ids.start, &*self.model, &self.state);
        }
    }
}

fn strips(neurons: usize) -> impl Iterator<Item = Range<usize>> {
    (0..neurons).step_by(STRIP).map(move |first| first..neurons.min(first + STRIP))
}
