//! What makes a block's neurons fire: a model, its state, and the input from outside the network.

mod drive;
mod iaf;
mod keys;
mod model;
mod noise;
mod propagators;
mod renewal;
mod signal;
mod sources;
mod state;
mod stimulus;
mod values;
mod varying;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::{Level, dispatch};
use ranvier_model::{
    Dynamics, Network, NeuronId, NeuronStates, Population, Sample, Seeds, Span, Spike, Step,
};

use self::drive::DriveSampler;
use self::iaf::IafNeurons;
use self::keys::PopulationKeys;
use self::model::{Input, NeuronModel};
use self::renewal::RenewalSource;
use self::signal::Signal;
use self::sources::{PoissonSource, SourceRates, SpikeSource};
use self::state::{Column, STRIP, State};
use self::stimulus::Stimulus;
use self::values::Members;
use self::varying::VaryingInput;
use crate::BuildError;
use crate::hints::Prefetcher;
use crate::random::{Key, Purpose, Words};
use crate::simd::{self, Aligned, LANES};
use crate::sums::{FixedPointScale, Sums};

/// How often variables that have all but decayed are set to 0.
const FLUSH_EVERY: Step = 256;

/// Consecutive neurons of one population.
pub struct Neurons {
    level: Level,
    ids: Range<NeuronId>,
    model: Box<dyn NeuronModel>,
    state: State,
    drive: Option<DriveSampler>,
    varying: Option<Box<VaryingInput>>,
    receptors: usize,
    traced: Vec<NeuronId>,
    trace_interval: Step,
    /// What they have fired and what was recorded of them, each in order, until the engine takes it.
    pub spikes: Vec<Spike>,
    pub samples: Vec<Sample>,
}

/// A thread's working space.
#[derive(Default)]
pub struct Scratch {
    synaptic: Vec<Column<f64>>,
    drive: Vec<Column<f64>>,
    words: Words<{ STRIP + Key::FILL }>,
    fired: Vec<u32>,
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
        let make = |ids, model, drive| Self::new(level, population, ids, model, drive);
        let firing_keys = keys.child(Purpose::Firing, 0);
        let sources = |rate_hz: &[Span], source: &dyn Fn(&Members, SourceRates) -> Box<dyn NeuronModel>| {
            let spans = Arc::<[Span]>::from(rate_hz);
            let neurons = blocks.iter().map(|ids| {
                let members = Members::all(&local(ids));
                let signal = Signal::new(Arc::clone(&spans), members.clone(), firing_keys.fixed, dt_ms);
                Self::new(level, population, ids, source(&members, SourceRates::new(signal, dt_ms)), None)
            });
            neurons.collect()
        };
        match &population.dynamics {
            Dynamics::Iaf(iaf) => {
                let stimulus = Arc::new(Stimulus::new(&iaf.drives, &iaf.currents));
                let local_blocks: Vec<_> = blocks.iter().map(local).collect();
                let varying =
                    VaryingInput::build(level, keys, dt_ms, &iaf.drives, &iaf.currents, &local_blocks);
                let neurons = blocks.iter().zip(varying).map(|(ids, varying)| {
                    let drive = DriveSampler::new(Arc::clone(&stimulus), keys, dt_ms, local(ids));
                    let model = Box::new(IafNeurons::new(level, network, keys.fixed, iaf, local(ids)));
                    Self { varying: varying.map(Box::new), ..make(ids, model, Some(drive)) }
                });
                neurons.collect()
            }
            Dynamics::PoissonSource(rate_hz) => sources(rate_hz, &|members, rates| {
                Box::new(PoissonSource { level, key: firing_keys.noise, first: members.first_index, rates })
            }),
            Dynamics::RenewalSource(process) => sources(&process.rate_hz, &|members, rates| {
                RenewalSource::build(level, network, firing_keys, &process.intervals, members, rates)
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
        ids: &Range<NeuronId>,
        model: Box<dyn NeuronModel>,
        drive: Option<DriveSampler>,
    ) -> Self {
        let mut state = State::new(ids.len(), model.variables());
        strips(ids.len()).for_each(|strip| model.initialize(strip.clone(), state.strip(strip.start)));
        let traced = population.trace.iter().flat_map(|trace| &trace.neurons);
        Self {
            level,
            ids: ids.clone(),
            model,
            state,
            drive,
            varying: None,
            receptors: population.receptors(),
            traced: traced.copied().filter(|neuron| ids.contains(neuron)).collect(),
            trace_interval: population.trace.as_ref().map_or(Step::MAX, |trace| trace.interval_steps),
            spikes: Vec::new(),
            samples: Vec::new(),
        }
    }

    /// The memory that a block of this many neurons takes.
    pub fn bytes(population: &Population, neurons: usize) -> usize {
        let (variables, parameter_bytes) = match &population.dynamics {
            Dynamics::Iaf(iaf) => (IafNeurons::variables_of(iaf), IafNeurons::parameter_bytes(iaf)),
            Dynamics::RenewalSource(process) => {
                (RenewalSource::variables_of(&process.intervals), size_of::<f64>())
            }
            Dynamics::PoissonSource(_) | Dynamics::SpikeSource(_) => (0, 0),
        };
        neurons.next_multiple_of(STRIP) * State::record_bytes(variables) + neurons * parameter_bytes
    }

    /// The memory for the rates and currents of the block with these `ids`.
    pub fn input_bytes(population: &Population, dt_ms: f64, ids: &Range<NeuronId>) -> usize {
        let block = ids.start - population.neurons.start..ids.end - population.neurons.start;
        let of_source = |rate_hz: &[Span]| match rate_hz.iter().all(|span| span.as_constant().is_some()) {
            true => 0,
            false => block.len() * Signal::bytes_each(rate_hz),
        };
        match &population.dynamics {
            Dynamics::Iaf(iaf) => VaryingInput::bytes(dt_ms, &iaf.drives, &iaf.currents, &block),
            Dynamics::PoissonSource(rate_hz) => of_source(rate_hz),
            Dynamics::RenewalSource(process) => of_source(&process.rate_hz),
            Dynamics::SpikeSource(_) => 0,
        }
    }

    pub fn len(&self) -> usize {
        self.ids.len()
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
        scratch: &mut Scratch,
        prefetcher: &mut Prefetcher,
    ) {
        let Scratch { synaptic, drive, words, fired } = scratch;
        let [synaptic, drive] = [synaptic, drive].map(|columns| {
            columns.resize_with(columns.len().max(self.receptors), || Aligned([0.0; STRIP]));
            &mut columns[..self.receptors]
        });
        let current_pa = self.drive.as_mut().map_or(0.0, |sampler| sampler.enter(step));
        self.varying.iter_mut().for_each(|varying| varying.enter(step));
        let lines = match prefetcher.lines_left() {
            0 => 0,
            left => left.div_ceil(2 * self.ids.len().div_ceil(STRIP)) + 4,
        };
        for strip in strips(self.ids.len()) {
            prefetcher.fetch(lines);
            dispatch!(self.level, simd => {
                for (receptor, inputs) in synaptic.iter_mut().enumerate() {
                    let counts = &mut sums.of(receptor)[strip.start..strip.end.next_multiple_of(LANES)];
                    for (input, count) in inputs.iter_mut().zip(counts) {
                        *input = simd::to_float(simd, std::mem::take(count)) * scale.quantum();
                    }
                }
                if let Some(sampler) = &self.drive {
                    sampler.sample(simd, &strip, step, words, drive);
                }
            });
            prefetcher.fetch(lines);
            let own_currents_pa = self.varying.as_ref().and_then(|varying| {
                varying.add_drives(&strip, step, words, drive);
                varying.currents_pa(&strip)
            });
            let input = Input { step, current_pa, own_currents_pa, synaptic, drive };
            self.model.step(strip.clone(), self.state.strip(strip.start), &input, fired);
        }
        self.spikes.extend(fired.drain(..).map(|at| Spike { step, neuron: self.ids.start + at }));

        if step.is_multiple_of(FLUSH_EVERY) {
            self.state.flush_tiny_values();
        }
        if !self.traced.is_empty() && step.is_multiple_of(self.trace_interval) {
            self.samples.extend(self.traced.iter().filter_map(|&neuron| {
                let at = (neuron - self.ids.start) as usize;
                let v_m_mv = self.model.v_m_mv(at, &|variable| self.state.variable(at, variable))?;
                Some(Sample { step, neuron, v_m_mv })
            }));
        }
    }

    pub fn save(&self) -> NeuronStates {
        NeuronStates { neurons: self.ids.clone(), records: self.state.save().into() }
    }

    /// Takes its neurons' records from `states`, which must hold each of them once.
    pub fn load(&mut self, states: &[NeuronStates]) -> Result<(), BuildError> {
        let record_bytes = State::record_bytes(self.model.variables());
        if record_bytes == 0 {
            return Ok(());
        }
        let misfit = BuildError::State { first: self.ids.start, last: self.ids.end - 1 };
        let mut pieces: Vec<NeuronStates> =
            states.iter().filter_map(|states| states.slice(&self.ids)).collect();
        pieces.sort_by_key(|piece| piece.neurons.start);
        let mut next = self.ids.start;
        for piece in pieces {
            if piece.neurons.start != next || piece.records.len() != piece.neurons.len() * record_bytes {
                return Err(misfit);
            }
            self.state.load((next - self.ids.start) as usize, &piece.records);
            next = piece.neurons.end;
        }
        if next == self.ids.end { Ok(()) } else { Err(misfit) }
    }
}

fn strips(neurons: usize) -> impl Iterator<Item = Range<usize>> {
    (0..neurons).step_by(STRIP).map(move |first| first..neurons.min(first + STRIP))
}
