//! Leaky integrate-and-fire neurons with exponential, alpha or delta currents.
//!
//! NEST adds the input that arrives in a step to the currents after it has moved the voltage. Adding the
//! synapses' part at the start of the next step gives the same numbers, and leaves spikes one step more to
//! travel. The Poisson drive is added in its own step, so that a saved state holds all of the drive so far.
//!
//! The [`Kernel`] is bound by its count of vector operations, so all that is rare is done here, one neuron at a time.
//! It moves the voltages of refractory neurons too, and those are put back afterwards.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8};
use ranvier_model::{Dynamics, Iaf, Network, PscShape, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{Aligned, LANES, dispatch};

use super::iaf_kernel::{Kernel, WIDTH};
use super::model::{NeuronModel, StepOutput, StripInput};
use super::propagators::Propagators;
use super::state::{RefractoryNeuron, STRIP, StateArrays};
use super::values;
use super::varying::VaryingInput;
use crate::sums::Sums;

/// The initial voltage is keyed as if it were the parameter after the last.
const INITIAL_V_M: u32 = 10;
/// With `refractory_input`, the variables after the voltage: the input that is held back, and the last step's input.
const HELD: usize = 1;
const LAST_JUMP: usize = 2;

/// A neuron's variables are those of [`PscShape::variables`].
pub struct IafNeurons {
    level: Level,
    key: Key,
    /// The model's first neuron, counted from the start of the population.
    first: u32,
    len: usize,
    shape: PscShape,
    parameters: IafParameters,
}

enum IafParameters {
    Shared(Box<Propagators>),
    /// For one vector of neurons after the other.
    Each(Vec<VectorPropagators>),
}

type LaneValues = Aligned<[f64; WIDTH]>;
type VectorPropagators = Propagators<LaneValues>;

/// One of the propagators of the neuron at this place in the block.
macro_rules! own {
    ($neurons:expr, $place:expr, $($field:tt)*) => {
        match &$neurons.parameters {
            IafParameters::Shared(all) => all.$($field)*,
            IafParameters::Each(each) => each[$place / WIDTH].$($field)*[$place % WIDTH],
        }
    };
}

impl IafNeurons {
    /// `key` is that of the population, and `neurons` are counted from its start.
    pub fn new(level: Level, network: &Network, key: Key, iaf: &Iaf, neurons: Range<u32>) -> Self {
        let vectors = 0..neurons.len().next_multiple_of(LANES) / WIDTH;
        let parameters = match iaf.are_alike() {
            true => {
                let params = iaf.params.map(|value| values::draw(value, key, 0));
                IafParameters::Shared(Box::new(Propagators::new(network, &params)))
            }
            false => {
                IafParameters::Each(vectors.map(vector_maker(network, key, iaf, neurons.clone())).collect())
            }
        };
        Self { level, key, first: neurons.start, len: neurons.len(), shape: iaf.shape, parameters }
    }

    /// The memory for one neuron's own parameters.
    pub fn parameter_bytes(iaf: &Iaf) -> usize {
        if iaf.are_alike() { 0 } else { size_of::<Propagators>() }
    }

    /// What a weight of 1 at a `receptor` adds to the variable that takes it.
    #[inline(always)]
    fn per_weight(&self, neuron: usize, receptor: usize) -> f64 {
        match self.shape {
            PscShape::Alpha => own!(self, neuron, synapses[receptor].slope_per_pa),
            _ => 1.0,
        }
    }

    fn holds_input(&self) -> bool {
        self.shape == PscShape::Delta { refractory_input: true }
    }

    /// Adds to `held_mv` what will be left of a refractory neuron's last input after so many more `steps`. NEST too works
    /// that out at once, so a later change of `tau_m` does not alter it.
    #[inline(never)]
    fn hold_input(&self, state: &mut StateArrays, neuron: usize, steps: Step, held_mv: &mut f64) {
        let jump_mv = state.variable(neuron, LAST_JUMP);
        if jump_mv != 0.0 {
            *held_mv += jump_mv * libm::pow(own!(self, neuron, leak), f64::from(steps) + 1.0);
        }
        *state.variable_mut(neuron, HELD) = *held_mv;
    }
}

impl NeuronModel for IafNeurons {
    fn variables(&self) -> usize {
        match self.shape {
            // Nothing is ever held, so only the voltage takes up memory.
            PscShape::Delta { refractory_input: false } => 1,
            PscShape::Delta { refractory_input: true } => LAST_JUMP + 1,
            shape => shape.variables().len(),
        }
    }

    fn initialize(&self, dynamics: &Dynamics, neurons: Range<usize>, state: &mut StateArrays) {
        let key = self.key.child(Purpose::Parameter, INITIAL_V_M);
        for (voltage, neuron) in state.column_mut(0).iter_mut().zip(neurons) {
            *voltage = values::draw(&iaf_of(dynamics).initial_v_m_mv, key, self.first + neuron as u32);
        }
    }

    fn update(&mut self, network: &Network, dynamics: &Dynamics, has_changed: &dyn Fn(Range<usize>) -> bool) {
        let (iaf, key, all) = (iaf_of(dynamics), self.key, self.first..self.first + self.len as u32);
        if iaf.are_alike() {
            *self = Self::new(self.level, network, key, iaf, all);
            return;
        }
        if let IafParameters::Shared(shared) = &self.parameters {
            let vector = Propagators::from_fields(|field| Aligned([*field(shared); WIDTH]));
            self.parameters = IafParameters::Each(vec![vector; self.len.next_multiple_of(LANES) / WIDTH]);
        }
        let IafParameters::Each(each) = &mut self.parameters else { return };
        let mut of_vector = vector_maker(network, key, iaf, all);
        for (strip, vectors) in each.chunks_mut(STRIP / WIDTH).enumerate() {
            if has_changed(strip * STRIP..(strip + 1) * STRIP) {
                let numbered = (strip * STRIP / WIDTH..).zip(vectors);
                for (nth, vector) in numbered.filter(|(nth, _)| has_changed(nth * WIDTH..(nth + 1) * WIDTH)) {
                    *vector = of_vector(nth);
                }
            }
        }
    }

    fn late_input(&self, variable: usize, neuron: usize) -> Option<(usize, f64)> {
        let receptor = self.shape.late_receptor(variable)?;
        Some((receptor, self.per_weight(neuron, receptor)))
    }

    fn add_late_input(&self, variable: usize, first: usize, weights: &[f64], values: &mut [f64]) {
        let Some((receptor, shared)) = self.late_input(variable, first) else { return };
        let are_alike = self.shape != PscShape::Alpha || matches!(self.parameters, IafParameters::Shared(_));
        dispatch!(self.level, _simd => for ((value, weight), neuron) in values.iter_mut().zip(weights).zip(first..) {
            *value = weight.mul_add(if are_alike { shared } else { self.per_weight(neuron, receptor) }, *value);
        });
    }

    fn is_plain_variable(&self, recordable: usize) -> bool {
        let is_slope = self.shape == PscShape::Alpha && self.shape.late_receptor(recordable).is_some();
        recordable < self.variables() && !is_slope
    }

    fn take_early_input(
        &self,
        state: &mut StateArrays,
        input: &mut StripInput,
        _: &VaryingInput,
        _: &mut StepOutput,
    ) {
        let StripInput { step, quantum, ref mut sums, .. } = *input;
        if self.holds_input() {
            for RefractoryNeuron { neuron, through, kept: [_, held_mv] } in &mut state.refractory {
                let (place, count) = (*neuron as usize, sums.get(0)[*neuron as usize]);
                if count != 0 && *through >= step {
                    // It decays for one step more than input that comes at the end of this step.
                    let left = libm::pow(own!(self, place, leak), f64::from(*through - step) + 2.0);
                    *held_mv += count as f64 * quantum * left;
                }
            }
        }
        // A refractory neuron gets its voltage back when the step ends.
        for variable in 0..self.variables() {
            let is_jump = variable == 0 && matches!(self.shape, PscShape::Delta { .. });
            let Some(receptor) = self.shape.late_receptor(variable).or(is_jump.then_some(0)) else {
                continue;
            };
            let ((counts, sparse_targets), values) =
                (sums.with_sparse_targets(receptor), state.column_mut(variable));
            dispatch!(self.level, _simd => {
                let add = |neuron: usize, count: &mut i64, value: &mut f64| {
                    let sum = (*count as f64).mul_add(quantum * self.per_weight(neuron, receptor), *value);
                    *value = if std::mem::take(count) == 0 { *value } else { sum };
                };
                match sparse_targets {
                    Some(targets) => for neuron in targets {
                        add(neuron, &mut counts[neuron], &mut values[neuron]);
                    },
                    None => for (neuron, (count, value)) in counts[..self.len].iter_mut().zip(values).enumerate() {
                        add(neuron, count, value);
                    },
                }
            });
        }
    }

    fn begin_step(&self, state: &mut StateArrays, sums: &mut Sums, quantum: f64) {
        dispatch!(self.level, _simd => for variable in 1..self.variables() {
            let Some(receptor) = self.shape.late_receptor(variable) else { continue };
            sums.take_sparse(receptor, #[inline(always)] |neuron, count| {
                let value = state.variable_mut(neuron, variable);
                *value = (count as f64).mul_add(quantum * self.per_weight(neuron, receptor), *value);
            });
        });
    }

    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        output: &mut StepOutput,
    ) {
        let (common_pa, own_currents_pa, first) = (input.current_pa, input.own_currents_pa, neurons.start);
        dispatch!(self.level, simd => {
            let kernel = Kernel { simd, shape: self.shape, neurons, state, input, crossed: &mut output.fired };
            let common_pa = f64x8::splat(simd, common_pa);
            match (&self.parameters, own_currents_pa) {
                (IafParameters::Shared(all), None) => {
                    let all = Propagators::from_fields(#[inline(always)] |field| f64x8::splat(simd, *field(all)));
                    kernel.step::<true>(#[inline(always)] move |_| (all, common_pa));
                }
                (IafParameters::Shared(all), Some(own_pa)) => {
                    let all = Propagators::from_fields(#[inline(always)] |field| f64x8::splat(simd, *field(all)));
                    kernel.step::<true>(#[inline(always)] move |at| (all, common_pa + f64x8::load_array(simd, own_pa.as_chunks().0[at])));
                }
                (IafParameters::Each(each), _) => kernel.step::<false>(#[inline(always)] |at| {
                    let own = &each[first / WIDTH + at];
                    let own = Propagators::from_fields(#[inline(always)] |field| f64x8::load_array(simd, field(own).0));
                    (own, if let Some(own_pa) = own_currents_pa { common_pa + f64x8::load_array(simd, own_pa.as_chunks().0[at]) } else { common_pa })
                }),
            }
        });
    }

    fn finish_step(&self, step: Step, state: &mut StateArrays, StepOutput { fired, .. }: &mut StepOutput) {
        let (mut refractory, crossed, mut nth) = (std::mem::take(&mut state.refractory), fired.len(), 0);
        while let Some(RefractoryNeuron { neuron, through, kept: [voltage_mv, held_mv] }) =
            refractory.get_mut(nth)
        {
            let place = *neuron as usize;
            if *through >= step {
                *state.variable_mut(place, 0) = *voltage_mv;
                if self.holds_input() {
                    self.hold_input(state, place, *through - step, held_mv);
                }
                // Only an assignment or a new threshold can make it fire now.
                if *voltage_mv < own!(self, place, threshold_mv) {
                    nth += 1;
                    continue;
                }
                fired.push(*neuron);
            }
            refractory.swap_remove(nth);
        }
        if fired.len() > crossed {
            fired.sort_unstable();
            fired.dedup();
        }
        fired.retain(|&neuron| {
            let (place, voltage_mv) = (neuron as usize, state.variable_mut(neuron as usize, 0));
            let fires = *voltage_mv >= own!(self, place, threshold_mv);
            if fires {
                *voltage_mv = own!(self, place, reset_mv);
                let through = step.saturating_add(own!(self, place, refractory_steps) as Step);
                refractory.push(state.as_refractory(place, through));
            }
            fires
        });
        state.refractory = refractory;
    }

    fn observe(&self, recordable: usize, _: usize, _: Step, variable: &dyn Fn(usize) -> f64) -> f64 {
        if recordable < self.variables() { variable(recordable) } else { 0.0 }
    }
}

fn iaf_of(dynamics: &Dynamics) -> &Iaf {
    let Dynamics::Iaf(iaf) = dynamics else { unreachable!("a population keeps its model") };
    iaf
}

/// Makes the propagators of the vectors of some `neurons`, by their numbers. Spare lanes get those of the last neuron.
fn vector_maker(
    network: &Network,
    key: Key,
    iaf: &Iaf,
    neurons: Range<u32>,
) -> impl FnMut(usize) -> VectorPropagators {
    let (keys, mut last) =
        (Vec::from_iter((0..INITIAL_V_M).map(|nth| key.child(Purpose::Parameter, nth))), None);
    move |vector| {
        let each: [_; WIDTH] = std::array::from_fn(|lane| {
            let (neuron, mut keys) =
                ((neurons.start + (vector * WIDTH + lane) as u32).min(neurons.end - 1), keys.iter());
            let params =
                iaf.params.map(|value| keys.next().map_or(0.0, |&key| values::draw(value, key, neuron)));
            let own = Propagators::beside(network, &params, last.as_ref());
            last = Some((params, own));
            own
        });
        Propagators::from_fields(|field| Aligned(each.each_ref().map(|own| *field(own))))
    }
}
