//! Leaky integrate-and-fire neurons with exponential, alpha or delta currents.
//!
//! NEST adds the input that arrives in a step to the currents after it has moved the voltage. Adding the
//! synapses' part at the start of the next step gives the same numbers, and leaves spikes one step more to
//! travel. The Poisson drive is added in its own step, so that a saved state holds all of the drive so far.
//!
//! The kernel is bound by its count of vector operations, so all that is rare is done one neuron at a time. It moves the
//! voltages of refractory neurons too, and those are put back afterwards.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8, i64x8};
use ranvier_model::{Dynamics, Iaf, Network, PscShape, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{self as simd, Aligned, LANES, dispatch, hints};

use super::model::{NeuronModel, StepOutput, StripInput};
use super::propagators::{Propagators, Synaptic};
use super::state::{PREFETCHED_AHEAD, RefractoryNeuron, STRIP, StateArrays, Strip, StripColumn};
use super::values;
use crate::sums::Sums;

/// The initial voltage is keyed as if it were the parameter after the last.
const INITIAL_V_M: u32 = 10;
/// The neurons in a vector of floats.
const WIDTH: usize = 8;
/// So many neurons share one test of whether any has reached its threshold.
const TESTED_TOGETHER: usize = 64;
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

    fn initialize(&self, dynamics: &Dynamics, neurons: Range<usize>, state: Strip) {
        let key = self.key.child(Purpose::Parameter, INITIAL_V_M);
        for (voltage, neuron) in state[0].iter_mut().zip(neurons) {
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

    fn begin_step(&self, state: &mut StateArrays, sums: &mut Sums, quantum: f64) {
        dispatch!(self.level, _simd => for variable in 1..self.variables() {
            let Some(receptor) = self.shape.late_receptor(variable) else { continue };
            sums.take_sparse(receptor, #[inline(always)] |neuron, count| {
                let value = state.variable_mut(neuron, variable);
                *value = (count as f64).mul_add(quantum * self.per_weight(neuron, receptor), *value);
            });
        });
    }

    fn step(&self, neurons: Range<usize>, state: Strip, input: &mut StripInput, output: &mut StepOutput) {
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
                    kernel.step::<true>(#[inline(always)] move |at| (all, common_pa + load(simd, own_pa, at)));
                }
                (IafParameters::Each(each), _) => kernel.step::<false>(#[inline(always)] |at| {
                    let own = &each[(first + at) / WIDTH];
                    let own = Propagators::from_fields(#[inline(always)] |field| f64x8::load_array(simd, field(own).0));
                    (own, if let Some(own_pa) = own_currents_pa { common_pa + load(simd, own_pa, at) } else { common_pa })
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

/// One step of one strip. The spare places of the last vector are stepped too, which saves a scalar loop.
/// The multiply-adds are fused, and so give the same bits on every CPU.
struct Kernel<'a, 'b, S> {
    simd: S,
    shape: PscShape,
    neurons: Range<usize>,
    state: Strip<'a>,
    input: &'a mut StripInput<'b>,
    /// It gets the neurons whose voltages have reached their thresholds.
    crossed: &'a mut Vec<u32>,
}

impl<S: Simd> Kernel<'_, '_, S> {
    /// `of` gives the propagators of the vector at a place in the strip, and its injected currents. The propagators of all may be `ALIKE`.
    #[inline(always)]
    fn step<const ALIKE: bool>(self, of: impl Fn(usize) -> (Propagators<f64x8<S>>, f64x8<S>)) {
        let Self { simd, neurons, input: StripInput { sums, quantum, drive, .. }, crossed, .. } = self;
        let [voltages, synaptic @ ..] = self.state else { unreachable!("each shape has a voltage") };
        let (quantum, len) = (*quantum, neurons.len().next_multiple_of(LANES).min(STRIP));
        let all = neurons.start..neurons.start + len;

        // The body steps the other variables of a vector, and gives its new voltages. It has what is left of the old.
        macro_rules! for_each_vector {
            (|$at:ident, $own:ident, $mv:ident| $moved_mv:expr) => {
                for first in (0..len).step_by(TESTED_TOGETHER) {
                    let (end, mut highest) = (len.min(first + TESTED_TOGETHER), f64x8::splat(simd, f64::MIN));
                    for pair in first / LANES..end / LANES {
                        simd::unrolled!(for half in [0, 1] {
                            let $at = pair % (STRIP / LANES) * LANES + half * WIDTH;
                            let ($own, current_pa) = of($at);
                            let steady_mv = ($own.steady_pa + current_pa)
                                .mul_add_precise($own.mv_per_pa, $own.to_rest_mv);
                            let $mv = fetch(simd, voltages, $at).mul_add_precise($own.leak, steady_mv);
                            let after_mv = $own.floor_mv.max($moved_mv);
                            store(after_mv, voltages, $at);
                            highest =
                                (if ALIKE { after_mv } else { after_mv - $own.threshold_mv }).max(highest);
                        });
                    }
                    if highest
                        .simd_ge(if ALIKE { of(first).0.threshold_mv } else { f64x8::splat(simd, 0.0) })
                        .any_true()
                    {
                        std::hint::cold_path();
                        let mut lanes = 0;
                        for at in (first..end).step_by(WIDTH) {
                            lanes |= load(simd, voltages, at).simd_ge(of(at).0.threshold_mv).to_bitmask()
                                << (at - first);
                        }
                        let places = simd::set_bits(lanes).map(|lane| neurons.start + first + lane);
                        crossed.extend(places.filter(|&place| place < neurons.end).map(|place| place as u32));
                    }
                }
            };
        }
        match (self.shape, synaptic) {
            (PscShape::Exp, [ex, inh]) => {
                let [sums_ex, sums_in] = sums.dense_pair(all);
                add_dense(
                    sums_ex,
                    ex,
                    #[inline(always)]
                    |_| f64x8::splat(simd, quantum),
                );
                add_dense(
                    sums_in,
                    inh,
                    #[inline(always)]
                    |_| f64x8::splat(simd, quantum),
                );
                let (drive_ex, drive_in) = (drive.of(0), drive.of(1));
                for_each_vector!(|at, own, mv| {
                    let mv = exponential(&own.synapses[0], ex, drive_ex, at, mv);
                    exponential(&own.synapses[1], inh, drive_in, at, mv)
                });
            }
            (PscShape::Alpha, [slope_ex, ex, slope_in, inh]) => {
                let [sums_ex, sums_in] = sums.dense_pair(all);
                add_dense(
                    sums_ex,
                    slope_ex,
                    #[inline(always)]
                    |at| of(at).0.synapses[0].slope_per_pa * quantum,
                );
                add_dense(
                    sums_in,
                    slope_in,
                    #[inline(always)]
                    |at| of(at).0.synapses[1].slope_per_pa * quantum,
                );
                let (drive_ex, drive_in) = (drive.of(0), drive.of(1));
                for_each_vector!(|at, own, mv| {
                    let mv = alpha(&own.synapses[0], slope_ex, ex, drive_ex, at, mv);
                    alpha(&own.synapses[1], slope_in, inh, drive_in, at, mv)
                });
            }
            (PscShape::Delta { .. }, []) => {
                let (sums, drive) = (&mut sums.of(0)[all], drive.of(0));
                for_each_vector!(
                    |at, own, mv| mv + take(simd, sums, at).mul_add_precise(quantum, load(simd, drive, at))
                );
            }
            (PscShape::Delta { .. }, [held, jumps]) => {
                let (sums, drive) = (&mut sums.of(0)[all], drive.of(0));
                for_each_vector!(|at, own, mv| {
                    let jump_mv = take(simd, sums, at).mul_add_precise(quantum, load(simd, drive, at));
                    let held_mv = load(simd, held, at);
                    store(f64x8::splat(simd, 0.0), held, at);
                    store(jump_mv, jumps, at);
                    mv + (jump_mv + held_mv)
                });
            }
            _ => unreachable!("a strip has the variables that its model asked for"),
        }
    }
}

/// Moves a receptor's `sums` into a variable, unless `begin_step` has done so, with the same arithmetic. A loop of its
/// own is no slower than one long one, which would run out of registers.
#[inline(always)]
fn add_dense<S: Simd>(
    sums: Option<&mut [i64]>,
    values: &mut StripColumn<f64>,
    per_count: impl Fn(usize) -> f64x8<S>,
) {
    let pairs = sums.unwrap_or_default().as_chunks_mut::<LANES>().0;
    for (sums, pair) in pairs.iter_mut().zip(0..STRIP / LANES) {
        simd::unrolled!(for half in [0, 1] {
            let at = pair * LANES + half * WIDTH;
            let factor = per_count(at);
            store(
                take(factor.simd, sums, half * WIDTH).mul_add_precise(factor, load(factor.simd, values, at)),
                values,
                at,
            );
        });
    }
}

/// Steps a vector of exponential currents, and adds what they bring to the voltages `mv`.
#[inline(always)]
fn exponential<S: Simd>(
    synapse: &Synaptic<f64x8<S>>,
    currents_pa: &mut StripColumn<f64>,
    drive_pa: &StripColumn<f64>,
    at: usize,
    mv: f64x8<S>,
) -> f64x8<S> {
    let pa = fetch(mv.simd, currents_pa, at);
    store(pa.mul_add_precise(synapse.decay, load(mv.simd, drive_pa, at)), currents_pa, at);
    pa.mul_add_precise(synapse.mv_per_pa, mv)
}

/// The same for alpha-shaped currents.
#[inline(always)]
fn alpha<S: Simd>(
    synapse: &Synaptic<f64x8<S>>,
    slopes: &mut StripColumn<f64>,
    currents_pa: &mut StripColumn<f64>,
    drive_pa: &StripColumn<f64>,
    at: usize,
    mv: f64x8<S>,
) -> f64x8<S> {
    let (slope, pa) = (fetch(mv.simd, slopes, at), fetch(mv.simd, currents_pa, at));
    store(
        slope.mul_add_precise(synapse.decay, load(mv.simd, drive_pa, at) * synapse.slope_per_pa),
        slopes,
        at,
    );
    store(slope.mul_add_precise(synapse.pa_per_slope, pa * synapse.decay), currents_pa, at);
    slope.mul_add_precise(synapse.mv_per_slope, pa.mul_add_precise(synapse.mv_per_pa, mv))
}

/// Loads a vector of a variable, and asks for the state of a later strip.
#[inline(always)]
fn fetch<S: Simd>(simd: S, column: &StripColumn<f64>, at: usize) -> f64x8<S> {
    hints::prefetch(&column[..], at + PREFETCHED_AHEAD);
    load(simd, column, at)
}

/// Gives a vector of sums as floats, and leaves zeros.
#[inline(always)]
fn take<S: Simd>(simd: S, sums: &mut [i64], at: usize) -> f64x8<S> {
    let counts = i64x8::from_slice(simd, &sums[at..at + WIDTH]);
    i64x8::splat(simd, 0).store_slice(&mut sums[at..at + WIDTH]);
    counts.to_float()
}

#[inline(always)]
fn load<S: Simd>(simd: S, column: &StripColumn<f64>, at: usize) -> f64x8<S> {
    f64x8::from_slice(simd, &column[at..at + WIDTH])
}

#[inline(always)]
fn store<S: Simd>(vector: f64x8<S>, column: &mut StripColumn<f64>, at: usize) {
    vector.store_slice(&mut column[at..at + WIDTH]);
}
