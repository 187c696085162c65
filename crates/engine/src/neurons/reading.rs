//! The values of a block's neurons between two steps: as samples, and when somebody asks for them.

use ranvier_equations::{Register, StepDecay};
use ranvier_model::{Network, NeuronId, Population, Seeds, Step};
use ranvier_random::Purpose;
use ranvier_simd::{Instructions, dispatch};
use ranvier_wiring::MOST_NEURONS;

use super::signal::Signal;
use super::state::STRIP;
use super::values::{self, Members};
use super::{FLUSH_EVERY, NeuronScratch, Neurons, strips};
use crate::sums::Sums;

/// The spikes that have just arrived at a block, in parts. One count of their `sums` stands for a `quantum`.
///
/// The `iaf_psc` kernels add those only in the next step. NEST has added them when it takes a sample.
#[derive(Clone, Copy)]
pub struct Arrivals<'a> {
    pub sums: &'a [&'a Sums],
    pub quantum: f64,
}

impl Arrivals<'_> {
    pub const NONE: Self = Self { sums: &[], quantum: 1.0 };

    /// Their weights at a `receptor` of so many neurons, from the place `first` on.
    #[inline(always)]
    fn weights<const ROOM: usize>(&self, receptor: usize, first: usize, neurons: usize) -> [f64; ROOM] {
        let (mut counts, mut weights) = ([0; ROOM], [0.0; ROOM]);
        for sums in self.sums {
            counts
                .iter_mut()
                .zip(&sums.get(receptor)[first..][..neurons])
                .for_each(|(all, count)| *all += count);
        }
        weights.iter_mut().zip(&counts).for_each(|(weight, &count)| *weight = count as f64 * self.quantum);
        weights
    }
}

/// What each neuron of a `population` begins a run with, of the variable or the parameter with this `name`. That must
/// pass [`Network::check_query`].
pub fn values_at_start(network: &Network, seeds: Seeds, population: usize, name: &str) -> Vec<f64> {
    let (whole, level) = (&network.populations[population], Instructions::Best.level());
    let blocks = whole.neurons.clone().step_by(MOST_NEURONS as usize);
    let blocks =
        Vec::from_iter(blocks.map(|first| first..whole.neurons.end.min(first.saturating_add(MOST_NEURONS))));
    let values = |block: Neurons| {
        block.values(network, whole, name, &Vec::from_iter(block.indices.clone()), 0, Arrivals::NONE)
    };
    Neurons::build(level, network, seeds, population, &blocks).into_iter().flat_map(values).collect()
}

impl Neurons {
    /// Whether a sample is due after `step` that needs [`Arrivals`].
    pub fn samples_arrivals(&self, step: Step) -> bool {
        let traced = self.probes.iter().filter(|probe| probe.is_due(step)).map(|probe| probe.recordable);
        let summed = self.signals.iter().flat_map(|signal| signal.due_recordables(step));
        traced.chain(summed).any(|recordable| self.model.late_input(recordable, 0).is_some())
    }

    /// Gives the `values` of a `recordable` after `step`, from the place `first` on, which is a multiple of 64. It must be one that needs no [`Arrivals`].
    pub fn read_all(&self, recordable: usize, first: usize, step: Step, values: &mut [f64]) {
        let mut registers = Vec::new();
        for (strip, values) in values.chunks_mut(STRIP).enumerate() {
            self.read_strip(recordable, first + strip * STRIP, step, Arrivals::NONE, &mut registers, values);
        }
    }

    /// Lets `take` see such a `recordable` as the step after `now` finds it, with what has been assigned at that time. It gets
    /// a strip of values at a time, with the place of the first.
    pub fn show_strips(
        &self,
        recordable: usize,
        now: Step,
        NeuronScratch { shown: (values, registers), .. }: &mut NeuronScratch,
        mut take: impl FnMut(usize, &mut [f64]),
    ) {
        values.resize(STRIP, 0.0);
        let has_assignments = self.assignments.due(now).next().is_some();
        for strip in strips(self.ids.len()) {
            let values = &mut values[..strip.len()];
            if has_assignments {
                for (place, value) in strip.clone().zip(&mut *values) {
                    *value = self.observe_assigned(recordable, place, now, Arrivals::NONE);
                }
            } else {
                self.read_strip(recordable, strip.start, now, Arrivals::NONE, registers, values);
            }
            take(strip.start, values);
        }
    }

    /// Such a `recordable` of one `neuron` at the end of a `step`.
    pub fn value_of(&self, recordable: usize, neuron: NeuronId, step: Step) -> f64 {
        self.observe(recordable, (neuron - self.ids.start) as usize, step, Arrivals::NONE, |_| None)
    }

    /// As [`Self::read_all`], for any recordable of the strip that begins at the place `first`. The `registers` are working space.
    pub(super) fn read_strip(
        &self,
        recordable: usize,
        first: usize,
        step: Step,
        arrivals: Arrivals,
        registers: &mut Vec<Register>,
        values: &mut [f64],
    ) {
        self.model.observe_strip(recordable, first, step, &self.state, registers, values);
        if let Some((receptor, _)) = self.model.late_input(recordable, first) {
            let weights =
                dispatch!(self.level, _simd => arrivals.weights::<STRIP>(receptor, first, values.len()));
            self.model.add_late_input(recordable, first, &weights, values);
        }
    }

    /// For each of the first recordables, its decay if that is all that `step` has done to it in the neurons that have not fired.
    pub fn decays_in(&self, step: Step) -> &[Option<StepDecay>] {
        let is_plain = !step.is_multiple_of(FLUSH_EVERY) && self.assignments.due(step - 1).next().is_none();
        if is_plain && self.fault.is_none() { self.model.decays() } else { &[] }
    }

    /// Takes the samples that are due after `step`.
    pub fn sample(&mut self, step: Step, arrivals: Arrivals) {
        let mut probes = std::mem::take(&mut self.probes);
        for probe in probes.iter_mut().filter(|probe| probe.is_due(step)) {
            probe.sample(step, |recordable, neuron| {
                self.observe(recordable, (neuron - self.ids.start) as usize, step, arrivals, |_| None)
            });
        }
        self.probes = probes;
    }

    /// The variable or the parameter with this `name` after the step `now`, of some ascending `indices` of theirs. Unlike a
    /// sample, it shows what has been assigned at that time.
    pub fn values(
        &self,
        network: &Network,
        population: &Population,
        name: &str,
        indices: &[u32],
        now: Step,
        arrivals: Arrivals,
    ) -> Vec<f64> {
        let dynamics = &population.dynamics;
        if let Some(recordable) = dynamics.recordables().iter().position(|(known, _)| *known == name) {
            let value = |place| self.observe_assigned(recordable, place, now, arrivals);
            return indices.iter().map(|index| value((index - self.indices.start) as usize)).collect();
        }
        let keys = if dynamics.is_source() { self.keys.child(Purpose::Firing, 0) } else { self.keys };
        if let Some((place, value)) = dynamics.parameter(name) {
            let key = keys.child(Purpose::Parameter, place).fixed;
            return indices.iter().map(|&index| values::draw(value, key, index)).collect();
        }
        // Only the rate of a source is left. It is that of the coming step.
        let (spans, members) =
            (dynamics.rate_hz().expect("the query was checked"), Members::all(&self.indices));
        let coming = spans.iter().filter(|span| span.steps.contains(&(now + 1))).cloned();
        let mut rate_hz = Signal::new(self.level, coming.collect(), members, keys.fixed, network.dt_ms);
        rate_hz.enter(now + 1);
        let of = |index: &u32| {
            rate_hz.values().map_or(0.0, |hz| hz.at((index - self.indices.start) as usize).max(0.0))
        };
        indices.iter().map(of).collect()
    }

    /// A `recordable` of the neuron at this `place`, after the step `now` and the assignments of that time.
    fn observe_assigned(&self, recordable: usize, place: usize, now: Step, arrivals: Arrivals) -> f64 {
        let due = self.assignments.due(now).rev();
        self.observe(recordable, place, now, arrivals, |variable| {
            let mut own = due.clone().filter(|assignment| assignment.variable == variable);
            own.find_map(|assignment| self.assignments.value(assignment, place))
        })
    }

    /// A `recordable` of the neuron at this `place`, after `step`. Any of its variables may have been `assigned` since.
    fn observe(
        &self,
        recordable: usize,
        place: usize,
        step: Step,
        arrivals: Arrivals,
        assigned: impl Fn(usize) -> Option<f64>,
    ) -> f64 {
        let held = |variable| match self.model.late_input(variable, place) {
            Some((receptor, per_weight)) => {
                let [weight] = arrivals.weights(receptor, place, 1);
                weight.mul_add(per_weight, self.state.variable(place, variable))
            }
            None => self.state.variable(place, variable),
        };
        self.model.observe(recordable, place, step, &|variable| {
            assigned(variable).unwrap_or_else(|| held(variable))
        })
    }
}
