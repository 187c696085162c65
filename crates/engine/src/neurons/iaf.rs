//! Leaky integrate-and-fire neurons with exponential, alpha or delta currents.
//!
//! NEST adds the input that arrives in a step to the currents after it has moved the voltage. Adding the
//! synapses' part at the start of the next step gives the same numbers, and leaves spikes one step more to
//! travel. The Poisson drive is added in its own step, so that a saved state holds all of the drive so far.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8, i64x8, mask64x8};
use ranvier_model::{Dynamics, Iaf, Network, PscShape, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{self as simd, Aligned, LANES, dispatch};

use super::model::{NeuronModel, StepOutput, StripInput};
use super::propagators::{Propagators, Synaptic};
use super::state::{STRIP, StateArrays, Strip, StripColumn};
use super::values;
use crate::sums::Sums;

/// The initial voltage is keyed as if it were the parameter after the last.
const INITIAL_V_M: u32 = 10;
/// The neurons in a vector of floats.
const WIDTH: usize = 8;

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

    /// One of the propagators of the neuron at this place in the block.
    #[inline(always)]
    fn own(
        &self,
        neuron: usize,
        of_all: impl Fn(&Propagators) -> f64,
        of_each: impl Fn(&VectorPropagators) -> &LaneValues,
    ) -> f64 {
        match &self.parameters {
            IafParameters::Shared(all) => of_all(all),
            IafParameters::Each(each) => of_each(&each[neuron / WIDTH])[neuron % WIDTH],
        }
    }

    /// Resets the neurons of a strip that have reached their thresholds. `crossed` has a bit for each [`LANES`]
    /// neurons among which there are any.
    #[inline(always)]
    fn fire(
        &self,
        neurons: &Range<usize>,
        crossed: u64,
        state: &mut Strip,
        step: Step,
        fired: &mut Vec<u32>,
    ) {
        for first in simd::set_bits(crossed).map(|nth| nth * LANES) {
            let has_crossed = |at: usize| {
                let threshold_mv = self.own(neurons.start + at, |it| it.threshold_mv, |it| &it.threshold_mv);
                state.variables[0][at] >= threshold_mv
            };
            let lanes = (0..LANES).map(|lane| u64::from(has_crossed(first + lane)) << lane).sum();
            for at in simd::set_bits(lanes).map(|lane| first + lane) {
                let neuron = neurons.start + at;
                let refractory_steps = self.own(neuron, |it| it.refractory_steps, |it| &it.refractory_steps);
                state.variables[0][at] = self.own(neuron, |it| it.reset_mv, |it| &it.reset_mv);
                state.refractory_through[at] = step.saturating_add(refractory_steps as Step);
                fired.extend((neuron < neurons.end).then_some(neuron as u32));
            }
        }
    }
}

impl NeuronModel for IafNeurons {
    fn variables(&self) -> usize {
        match self.shape {
            // Nothing is ever held, so only the voltage takes up memory.
            PscShape::Delta { refractory_input: false } => 1,
            shape => shape.variables().len(),
        }
    }

    fn initialize(&self, dynamics: &Dynamics, neurons: Range<usize>, state: Strip) {
        let key = self.key.child(Purpose::Parameter, INITIAL_V_M);
        for (voltage, neuron) in state.variables[0].iter_mut().zip(neurons) {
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
        let per_pa = self.own(
            neuron,
            |it| it.synapses[receptor].slope_per_pa,
            |it| &it.synapses[receptor].slope_per_pa,
        );
        Some((receptor, if self.shape == PscShape::Alpha { per_pa } else { 1.0 }))
    }

    fn add_late_input(&self, variable: usize, first: usize, weights: &[f64], values: &mut [f64]) {
        let per_weight = |neuron| self.late_input(variable, neuron).map_or(0.0, |(_, per_weight)| per_weight);
        let pairs = values.iter_mut().zip(weights);
        if let (PscShape::Alpha, IafParameters::Each(_)) = (self.shape, &self.parameters) {
            pairs.zip(first..).for_each(|((value, weight), neuron)| *value += weight * per_weight(neuron));
        } else {
            let shared = per_weight(first);
            dispatch!(self.level, _simd => for (value, weight) in pairs {
                *value += weight * shared;
            });
        }
    }

    fn begin_step(&self, state: &mut StateArrays, sums: &mut Sums, quantum: f64) {
        for receptor in 0..2 {
            match self.shape {
                PscShape::Exp => sums.take_sparse(receptor, |neuron, count| {
                    *state.variable_mut(neuron, 1 + receptor) += count as f64 * quantum;
                }),
                PscShape::Alpha => sums.take_sparse(receptor, |neuron, count| {
                    let per_pa = self.own(
                        neuron,
                        |it| it.synapses[receptor].slope_per_pa,
                        |it| &it.synapses[receptor].slope_per_pa,
                    );
                    *state.variable_mut(neuron, 1 + 2 * receptor) += count as f64 * quantum * per_pa;
                }),
                PscShape::Delta { .. } => {}
            }
        }
    }

    fn step(
        &self,
        neurons: Range<usize>,
        mut state: Strip,
        input: &mut StripInput,
        StepOutput { fired, .. }: &mut StepOutput,
    ) {
        let (step, common_pa, own_currents_pa) = (input.step, input.current_pa, input.own_currents_pa);
        dispatch!(self.level, simd => {
            let mut kernel = Kernel { simd, shape: self.shape, neurons: neurons.clone(), state: &mut state, input };
            let common_pa = f64x8::splat(simd, common_pa);
            let crossed = match (&self.parameters, own_currents_pa) {
                (IafParameters::Shared(all), None) => {
                    let all = Propagators::from_fields(#[inline(always)] |field| f64x8::splat(simd, *field(all)));
                    let steady_mv = (all.steady_pa + common_pa) * all.mv_per_pa;
                    kernel.step(#[inline(always)] move |_| (all, steady_mv))
                }
                (IafParameters::Shared(all), Some(own_pa)) => {
                    let all = Propagators::from_fields(#[inline(always)] |field| f64x8::splat(simd, *field(all)));
                    kernel.step(#[inline(always)] move |at| (all, (all.steady_pa + (common_pa + load(simd, own_pa, at))) * all.mv_per_pa))
                }
                (IafParameters::Each(each), _) => kernel.step(#[inline(always)] |at| {
                    let own = &each[(neurons.start + at) / WIDTH];
                    let own = Propagators::from_fields(#[inline(always)] |field| f64x8::load_array(simd, field(own).0));
                    let current_pa = if let Some(own_pa) = own_currents_pa { common_pa + load(simd, own_pa, at) } else { common_pa };
                    (own, (own.steady_pa + current_pa) * own.mv_per_pa)
                }),
            };
            self.fire(&neurons, crossed, &mut state, step, fired);
        });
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
struct Kernel<'a, 'b, 'c, S> {
    simd: S,
    shape: PscShape,
    neurons: Range<usize>,
    state: &'a mut Strip<'b>,
    input: &'a mut StripInput<'c>,
}

impl<S: Simd> Kernel<'_, '_, '_, S> {
    /// `of` gives the propagators of the vector at a place in the strip, and what its injected currents add to its
    /// voltages. The result has a bit for each [`LANES`] neurons of which any has reached its threshold.
    #[inline(always)]
    fn step(&mut self, of: impl Fn(usize) -> (Propagators<f64x8<S>>, f64x8<S>)) -> u64 {
        let Strip { variables: [voltages, synaptic @ ..], refractory_through } = self.state else {
            unreachable!()
        };
        let (simd, StripInput { step, sums, quantum, drive, .. }) = (self.simd, &mut *self.input);
        let (step, quantum, first) = (*step, *quantum, self.neurons.start);
        let len = self.neurons.len().next_multiple_of(LANES).min(STRIP);

        let mut crossed = 0;
        // The body steps the synaptic variables of a vector, and adds what they bring to the mV that it is given.
        macro_rules! for_each_vector {
            (|$at:ident, $own:ident, $mv:ident, $is_refractory:pat_param| $input_mv:expr) => {
                for pair in 0..len / LANES {
                    let (low, high) = simd.widen_mask32x16(
                        simd::load(simd, &refractory_through[..], pair * LANES).simd_ge(step),
                    );
                    let [low, high] = simd::unrolled!(for half in [0, 1] {
                        let ($at, is_refractory) = (pair * LANES + half * WIDTH, [low, high][half]);
                        let (($own, $mv), $is_refractory) = (of($at), is_refractory);
                        move_voltages(&$own, $input_mv, is_refractory, voltages, $at)
                    });
                    if (low | high).any_true() {
                        std::hint::cold_path();
                        crossed |= 1 << pair;
                    }
                }
            };
        }
        match (self.shape, synaptic) {
            (PscShape::Exp, [ex, inh]) => {
                let ([mut sums_ex, mut sums_in], drive_ex, drive_in) =
                    (sums.dense_pair(first..first + len), drive.of(0), drive.of(1));
                for_each_vector!(|at, own, mv, _| {
                    let [ex_pa, in_pa] = [
                        take_any(simd, &mut sums_ex, at, quantum),
                        take_any(simd, &mut sums_in, at, quantum),
                    ];
                    let mv = exponential(&own.synapses[0], ex, ex_pa, drive_ex, at, mv);
                    exponential(&own.synapses[1], inh, in_pa, drive_in, at, mv)
                });
            }
            (PscShape::Alpha, [slope_ex, ex, slope_in, inh]) => {
                let ([mut sums_ex, mut sums_in], drive_ex, drive_in) =
                    (sums.dense_pair(first..first + len), drive.of(0), drive.of(1));
                for_each_vector!(|at, own, mv, _| {
                    let [ex_pa, in_pa] = [
                        take_any(simd, &mut sums_ex, at, quantum),
                        take_any(simd, &mut sums_in, at, quantum),
                    ];
                    let mv = alpha(&own.synapses[0], slope_ex, ex, ex_pa, drive_ex, at, mv);
                    alpha(&own.synapses[1], slope_in, inh, in_pa, drive_in, at, mv)
                });
            }
            (PscShape::Delta { .. }, []) => {
                let (sums, drive) = (&mut sums.of(0)[first..][..len], drive.of(0));
                for_each_vector!(|at, own, mv, _| take(simd, sums, at)
                    .mul_add_precise(quantum, load(simd, drive, at) + mv));
            }
            (PscShape::Delta { .. }, [held]) => {
                let (sums, drive) = (&mut sums.of(0)[first..][..len], drive.of(0));
                for_each_vector!(|at, own, mv, is_refractory| {
                    let (jump_mv, held_mv) =
                        (take(simd, sums, at) * quantum + load(simd, drive, at), load(simd, held, at));
                    store(is_refractory.select(held_mv, f64x8::splat(simd, 0.0)), held, at);
                    if is_refractory.any_true() {
                        let through = &refractory_through[at..at + WIDTH];
                        hold(
                            jump_mv.to_array(),
                            own.leak.to_array(),
                            through,
                            step,
                            &mut held[at..at + WIDTH],
                        );
                    }
                    jump_mv + held_mv + mv
                });
            }
            _ => unreachable!("a strip has the variables that its model asked for"),
        }
        crossed
    }
}

/// Steps a vector of voltages, and says which have reached their threshold.
#[inline(always)]
fn move_voltages<S: Simd>(
    own: &Propagators<f64x8<S>>,
    input_mv: f64x8<S>,
    is_refractory: mask64x8<S>,
    voltages: &mut StripColumn<f64>,
    at: usize,
) -> mask64x8<S> {
    let before = load(input_mv.simd, voltages, at);
    // The resting potential is taken off and put back, so that a neuron at rest stays there to the last bit.
    let moved = own.rest_mv + (before - own.rest_mv).mul_add_precise(own.leak, input_mv);
    // Adding 0 keeps the compiler from making this a masked store, which some CPUs take twenty times as long over.
    let after = is_refractory.select(before + 0.0, own.floor_mv.max(moved));
    store(after, voltages, at);
    after.simd_ge(own.threshold_mv)
}

/// Adds to `held_mv` what will be left of each refractory neuron's jump when its period ends. NEST too works that out at
/// once, so a later change of `tau_m` does not alter it.
#[inline(never)]
fn hold(
    jumps_mv: [f64; WIDTH],
    leaks: [f64; WIDTH],
    refractory_through: &[Step],
    step: Step,
    held_mv: &mut [f64],
) {
    for lane in (0..WIDTH).filter(|&lane| refractory_through[lane] >= step && jumps_mv[lane] != 0.0) {
        let steps_left = f64::from(refractory_through[lane] - step) + 1.0;
        held_mv[lane] += jumps_mv[lane] * libm::pow(leaks[lane], steps_left);
    }
}

/// Steps a vector of exponential currents, and adds what they bring to the voltages to `mv`.
#[inline(always)]
fn exponential<S: Simd>(
    synapse: &Synaptic<f64x8<S>>,
    currents_pa: &mut StripColumn<f64>,
    spikes_pa: Option<f64x8<S>>,
    drive_pa: &StripColumn<f64>,
    at: usize,
    mv: f64x8<S>,
) -> f64x8<S> {
    let mut pa = load(mv.simd, currents_pa, at);
    if let Some(spikes_pa) = spikes_pa {
        pa += spikes_pa;
    }
    store(pa.mul_add_precise(synapse.decay, load(mv.simd, drive_pa, at)), currents_pa, at);
    pa.mul_add_precise(synapse.mv_per_pa, mv)
}

/// The same for alpha-shaped currents.
#[inline(always)]
fn alpha<S: Simd>(
    synapse: &Synaptic<f64x8<S>>,
    slopes: &mut StripColumn<f64>,
    currents_pa: &mut StripColumn<f64>,
    spikes_pa: Option<f64x8<S>>,
    drive_pa: &StripColumn<f64>,
    at: usize,
    mv: f64x8<S>,
) -> f64x8<S> {
    let (mut slope, pa) = (load(mv.simd, slopes, at), load(mv.simd, currents_pa, at));
    if let Some(spikes_pa) = spikes_pa {
        slope += spikes_pa * synapse.slope_per_pa;
    }
    store(
        slope.mul_add_precise(synapse.decay, load(mv.simd, drive_pa, at) * synapse.slope_per_pa),
        slopes,
        at,
    );
    store(slope.mul_add_precise(synapse.pa_per_slope, pa * synapse.decay), currents_pa, at);
    slope.mul_add_precise(synapse.mv_per_slope, pa.mul_add_precise(synapse.mv_per_pa, mv))
}

/// The weights in a vector of sums, unless `begin_step` has taken them already, with the same arithmetic.
#[inline(always)]
fn take_any<S: Simd>(simd: S, sums: &mut Option<&mut [i64]>, at: usize, quantum: f64) -> Option<f64x8<S>> {
    Some(take(simd, sums.as_mut()?, at) * quantum)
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
