//! What makes a block's neurons fire: a model, its state, and the input from outside the network.

mod assignments;
mod drive;
mod editing;
mod equation_scratch;
mod equations;
mod iaf;
mod iaf_kernel;
mod in_order;
mod keys;
mod model;
mod noise;
mod probe;
mod propagators;
mod reading;
mod renewal;
mod saving;
mod signal;
mod sources;
mod state;
mod stimulus;
mod summed;
mod summing;
mod values;
mod varying;
mod words;
mod workspace;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{Dynamics, Network, NeuronId, Population, Seeds, Span, Spike, Step};
use ranvier_random::Purpose;
use ranvier_simd::dispatch;
use ranvier_simd::hints::Prefetcher;
use ranvier_wiring::FixedPointScale;

use self::assignments::StateAssignments;
use self::drive::{Counts, DriveColumns, DriveSampler};
use self::equations::{EquationNeurons, Programs};
use self::iaf::IafNeurons;
use self::keys::PopulationKeys;
use self::model::{NeuronModel, StepOutput, StripInput};
use self::probe::VariableProbe;
pub use self::reading::{Arrivals, values_at_start};
use self::renewal::RenewalSource;
use self::saving::StateSchema;
pub use self::saving::state_bytes;
use self::signal::Signal;
use self::sources::{PoissonSource, SourceRates, SpikeSource};
use self::state::{STRIP, StateArrays, StripColumn};
pub use self::state::{flush_tiny, least_value};
use self::stimulus::Stimulus;
pub use self::summed::{SummedInput, SummedInto};
use self::summing::SignalProbe;
pub use self::summing::{SignalScratch, SignalSums};
use self::values::Members;
use self::varying::VaryingInput;
use self::words::Words;
use crate::FaultKind;
use crate::sums::Sums;

/// How often variables that have all but decayed are set to 0.
pub const FLUSH_EVERY: Step = 256;

/// Consecutive neurons of one population.
pub struct Neurons {
    level: Level,
    keys: PopulationKeys,
    ids: Range<NeuronId>,
    /// The same, counted from the start of their population.
    indices: Range<u32>,
    model: Box<dyn NeuronModel>,
    state: StateArrays,
    schema: Arc<StateSchema>,
    /// Those that still wait for their saved state, ascending.
    unloaded: Vec<Range<NeuronId>>,
    assignments: StateAssignments,
    drive: Option<DriveSampler>,
    varying: VaryingInput,
    /// The injected current of the present step that they all have, and by strip what their synapses have summed for each, if any do.
    current_pa: f64,
    summed_pa: Vec<StripColumn<f64>>,
    receptors: usize,
    least_value: f64,
    /// What they have fired, in order, until the engine takes it.
    pub spikes: Vec<Spike>,
    pub probes: Vec<VariableProbe>,
    pub signals: Vec<SignalProbe>,
    /// The first step of theirs that had no valid result, with its neuron. They take no more.
    fault: Option<(Step, NeuronId, FaultKind)>,
}

/// A thread's working space.
#[derive(Default)]
pub struct NeuronScratch {
    drive: DriveColumns,
    counts: Counts,
    words: Words<STRIP>,
    output: StepOutput,
    /// A strip of values that synapses read, and the registers that work those out.
    shown: (Vec<f64>, Vec<ranvier_equations::Register>),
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
        let (first, dynamics) = (population.neurons.start, &population.dynamics);
        let local = Vec::from_iter(blocks.iter().map(|ids| ids.start - first..ids.end - first));
        let (schema, assignments) =
            (Arc::new(StateSchema::of(dynamics)), Arc::from(&population.assignments[..]));
        let (drives, currents) = dynamics.stimulus();
        let stimulus = (!dynamics.is_source()).then(|| Arc::new(Stimulus::new(drives, currents, 0)));
        let models = models(level, network, keys, population, &local);
        let neurons = blocks.iter().zip(local).zip(models).map(|((ids, indices), model)| Self {
            level,
            keys,
            ids: ids.clone(),
            state: initial_state(&*model, dynamics, ids.len()),
            model,
            schema: Arc::clone(&schema),
            unloaded: Vec::new(),
            assignments: StateAssignments::new(Arc::clone(&assignments), keys.fixed, indices.clone()),
            drive: stimulus.clone().map(|stimulus| DriveSampler::new(stimulus, keys, dt_ms, indices.clone())),
            varying: VaryingInput::new(level, keys, dt_ms, indices.clone()),
            current_pa: 0.0,
            summed_pa: Vec::new(),
            signals: SignalProbe::all(population, keys, &indices),
            indices,
            receptors: population.receptors(),
            least_value: least_value(dynamics),
            spikes: Vec::new(),
            probes: VariableProbe::all(population, ids),
            fault: None,
        });
        let mut neurons = Vec::from_iter(neurons);
        for (index, drive) in drives.iter().enumerate() {
            VaryingInput::set_drive(neurons.iter_mut().map(|it| &mut it.varying), index, drive);
        }
        for (index, current) in currents.iter().enumerate() {
            VaryingInput::set_current(neurons.iter_mut().map(|it| &mut it.varying), index, current);
        }
        neurons
    }

    /// The memory that a block of this many neurons takes.
    pub fn bytes(population: &Population, neurons: usize) -> usize {
        let parameter_bytes = match &population.dynamics {
            Dynamics::Iaf(iaf) => IafNeurons::parameter_bytes(iaf),
            Dynamics::Equations(model) => model.compiled.derived_len * size_of::<f64>(),
            Dynamics::RenewalSource(_) => size_of::<f64>(),
            Dynamics::PoissonSource(_) | Dynamics::SpikeSource(_) => 0,
        };
        // One copy of the programs is in the network, and one in the block. The silent step's trace and profile take up to two
        // more. That counts if populations are small.
        let program_bytes = match &population.dynamics {
            Dynamics::Equations(model) => 4 * model.compiled.bytes(),
            _ => 0,
        };
        let state_bytes = StateArrays::bytes_each(population.dynamics.state_variables().len());
        (neurons + ranvier_equations::LANES) * state_bytes + neurons * parameter_bytes + program_bytes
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
    pub fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        self.fault.clone()
    }

    /// Stops them, unless something has done so already.
    pub fn fail(&mut self, fault: (Step, NeuronId, FaultKind)) {
        self.fault.get_or_insert(fault);
    }

    /// It will fetch their state.
    pub fn prefetcher(&self) -> Prefetcher {
        self.state.prefetcher()
    }

    pub fn ids(&self) -> &Range<NeuronId> {
        &self.ids
    }

    /// Does what comes before a `step` itself: the assignments of that time, and the early input in the `sums`.
    pub fn begin_step(
        &mut self,
        step: Step,
        sums: &mut Sums,
        scale: FixedPointScale,
        scratch: &mut NeuronScratch,
    ) {
        if self.fault.is_some() {
            return;
        }
        for assignment in self.assignments.due(step - 1) {
            for (place, value) in self.assignments.values(assignment) {
                *self.state.variable_mut(place, assignment.variable) = value;
                // Spikes that arrived at the assignment's very time were part of the value that it replaces.
                if let Some((receptor, _)) = self.model.late_input(assignment.variable, place) {
                    sums.of(receptor)[place] = 0;
                }
            }
            self.state.renew_refractory();
        }
        let NeuronScratch { drive, output, .. } = scratch;
        let current_pa = self.drive.as_mut().map_or(0.0, |sampler| sampler.enter(step));
        self.current_pa = current_pa;
        self.varying.enter(step);
        if let Some(sums) = sums.take_early() {
            let mut input =
                StripInput { step, current_pa, own_currents_pa: None, sums, quantum: scale.quantum(), drive };
            self.model.take_early_input(&mut self.state, &mut input, &self.varying, output);
        }
    }

    /// Takes the `step` that has [begun](Self::begin_step), with the synaptic input in `sums`, and leaves zeros there.
    pub fn step(&mut self, step: Step, sums: &mut Sums, scale: FixedPointScale, scratch: &mut NeuronScratch) {
        if self.fault.is_some() {
            return sums.clear();
        }
        let (NeuronScratch { drive, counts, words, output, .. }, current_pa) = (scratch, self.current_pa);
        self.model.begin_step(&mut self.state, sums, scale.quantum());
        for strip in strips(self.ids.len()) {
            drive.clear(self.receptors, strip.len());
            if let Some(sampler) = &self.drive {
                dispatch!(self.level, simd => sampler.sample(simd, &strip, step, counts, drive));
            }
            self.varying.add_drives(&strip, step, words, counts, drive);
            let mut own_currents_pa = self.varying.currents_pa(&strip);
            if let Some(summed) = self.summed_pa.get_mut(strip.start / STRIP) {
                summed
                    .iter_mut()
                    .zip(own_currents_pa.into_iter().flat_map(|it| &it[..]))
                    .for_each(|(sum, own)| *sum += own);
                own_currents_pa = Some(summed);
            }
            let mut input =
                StripInput { step, current_pa, own_currents_pa, sums, quantum: scale.quantum(), drive };
            self.model.step(strip.clone(), &mut self.state, &mut input, output);
        }
        self.model.finish_step(step, &mut self.state, output);
        self.fault = output.fault.take().map(|(at, kind)| (step, self.ids.start + at, kind));
        self.signals.iter_mut().for_each(|signal| signal.count(step, self.indices.start, &output.fired));
        self.spikes.extend(output.fired.drain(..).map(|at| Spike { step, neuron: self.ids.start + at }));

        if step.is_multiple_of(FLUSH_EVERY) {
            self.state.flush_tiny_values(self.least_value);
        }
    }
}

/// The model for each of some `blocks`, which are counted from the start of their `population`.
fn models(
    level: Level,
    network: &Network,
    keys: PopulationKeys,
    population: &Population,
    blocks: &[Range<u32>],
) -> Vec<Box<dyn NeuronModel>> {
    let (dt_ms, firing_keys) = (network.dt_ms, keys.child(Purpose::Firing, 0));
    let each =
        |model: &dyn Fn(Range<u32>) -> Box<dyn NeuronModel>| blocks.iter().cloned().map(model).collect();
    let spans = Arc::<[Span]>::from(population.dynamics.rate_hz().unwrap_or_default());
    let rates = |block: &Range<u32>| {
        SourceRates::new(
            Signal::new(level, Arc::clone(&spans), Members::all(block), firing_keys.fixed, dt_ms),
            dt_ms,
        )
    };
    match &population.dynamics {
        Dynamics::Iaf(iaf) => {
            each(&|block| Box::new(IafNeurons::new(level, network, keys.fixed, iaf, block)))
        }
        Dynamics::Equations(model) => {
            let programs = Programs::of(model);
            each(&|block| {
                Box::new(EquationNeurons::new(level, model, Arc::clone(&programs), keys, dt_ms, block))
            })
        }
        Dynamics::PoissonSource(_) => each(&|block| {
            Box::new(PoissonSource {
                level,
                key: firing_keys.noise,
                first: block.start,
                rates: rates(&block),
            })
        }),
        Dynamics::RenewalSource(process) => each(&|block| {
            let (name, members) = (&population.name, &Members::all(&block));
            RenewalSource::build(
                level,
                network,
                name,
                firing_keys,
                &process.intervals,
                members,
                rates(&block),
            )
        }),
        Dynamics::SpikeSource(trains) => {
            each(&|block| Box::new(SpikeSource::new(&trains.steps[block.start as usize..block.end as usize])))
        }
    }
}

fn initial_state(model: &dyn NeuronModel, dynamics: &Dynamics, neurons: usize) -> StateArrays {
    let mut state = StateArrays::new(neurons, model.variables());
    model.initialize(dynamics, 0..neurons, &mut state);
    state
}

fn strips(neurons: usize) -> impl Iterator<Item = Range<usize>> {
    (0..neurons).step_by(STRIP).map(move |first| first..neurons.min(first + STRIP))
}
