//! The part of a step of the `iaf_psc` neurons that is done in vectors.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, i64x8};
use ranvier_model::PscShape;
use ranvier_simd::{LANES, set_bits, unrolled};

use super::model::StripInput;
use super::propagators::Propagators;
use super::state::StateArrays;

/// The neurons in a vector of floats.
pub const WIDTH: usize = 8;
/// So many pairs of vectors share one test of whether any neuron has reached its threshold.
const TESTED_PAIRS: usize = 4;

/// One step of one strip. The spare places of the last vectors are stepped too, which saves a scalar loop.
/// The multiply-adds are fused, and so give the same bits on every CPU.
pub struct Kernel<'a, 'b, S> {
    pub simd: S,
    pub shape: PscShape,
    pub neurons: Range<usize>,
    pub state: &'a mut StateArrays,
    pub input: &'a mut StripInput<'b>,
    /// It gets the neurons whose voltages have reached their thresholds.
    pub crossed: &'a mut Vec<u32>,
}

impl<S: Simd> Kernel<'_, '_, S> {
    /// `of` gives the propagators of the strip's vector with some number, and its injected currents. The propagators of
    /// all may be `ALIKE`.
    #[inline(always)]
    pub fn step<const ALIKE: bool>(self, of: impl Fn(usize) -> (Propagators<f64x8<S>>, f64x8<S>)) {
        let Self { simd, shape, neurons, state, input: StripInput { sums, quantum, drive, .. }, crossed } =
            self;
        let (quantum, pairs) = (f64x8::splat(simd, *quantum), neurons.len().div_ceil(LANES));
        let all = neurons.start..neurons.start + pairs * LANES;
        // All columns are cut to one length, so that one check of an index does for all.
        macro_rules! in_vectors {
            ($($column:ident),*) => {
                let [$($column),*] = state.columns_mut(&all);
                $(let $column = &mut $column.as_chunks_mut::<WIDTH>().0[..2 * pairs];)*
            };
        }
        macro_rules! load {
            ($vector:expr) => {
                f64x8::load_array(simd, $vector)
            };
        }
        let drive_of = |receptor| &drive.of(receptor).as_chunks::<WIDTH>().0[..2 * pairs];

        // The body steps the other variables of a vector, and gives its new voltages. It has what is left of the old.
        macro_rules! move_each {
            ($voltages:ident, |$at:ident, $own:ident, $mv:ident| $moved_mv:expr) => {
                for first in (0..pairs).step_by(TESTED_PAIRS) {
                    let (end, mut highest) = (pairs.min(first + TESTED_PAIRS), f64x8::splat(simd, f64::MIN));
                    for pair in first..end {
                        unrolled!(for half in [0, 1] {
                            let $at = 2 * pair + half;
                            let ($own, current_pa) = of($at);
                            let steady_mv = ($own.steady_pa + current_pa)
                                .mul_add_precise($own.mv_per_pa, $own.to_rest_mv);
                            let $mv = load!($voltages[$at]).mul_add_precise($own.leak, steady_mv);
                            let after_mv = $own.floor_mv.max($moved_mv);
                            $voltages[$at] = after_mv.to_array();
                            highest =
                                (if ALIKE { after_mv } else { after_mv - $own.threshold_mv }).max(highest);
                        });
                    }
                    if highest
                        .simd_ge(if ALIKE { of(0).0.threshold_mv } else { f64x8::splat(simd, 0.0) })
                        .any_true()
                    {
                        std::hint::cold_path();
                        let mut lanes = 0;
                        for at in (2 * first..2 * end).rev() {
                            lanes = lanes << WIDTH
                                | load!($voltages[at]).simd_ge(of(at).0.threshold_mv).to_bitmask();
                        }
                        let places = set_bits(lanes).map(|lane| neurons.start + first * LANES + lane);
                        crossed.extend(places.filter(|&place| place < neurons.end).map(|place| place as u32));
                    }
                }
            };
        }
        match shape {
            PscShape::Exp => {
                in_vectors!(voltages, ex, inh);
                let (currents, drives) = ([ex, inh], [drive_of(0), drive_of(1)]);
                for (receptor, sums) in sums.dense_pair(all).into_iter().enumerate() {
                    add_dense(
                        sums,
                        currents[receptor],
                        #[inline(always)]
                        |_| quantum,
                    );
                }
                move_each!(voltages, |at, own, mv| {
                    let mut mv = mv;
                    unrolled!(for receptor in [0, 1] {
                        let (synapse, pa) = (&own.synapses[receptor], load!(currents[receptor][at]));
                        currents[receptor][at] =
                            pa.mul_add_precise(synapse.decay, load!(drives[receptor][at])).to_array();
                        mv = pa.mul_add_precise(synapse.mv_per_pa, mv);
                    });
                    mv
                });
            }
            PscShape::Alpha => {
                in_vectors!(voltages, slope_ex, ex, slope_in, inh);
                let (slopes, currents, drives) =
                    ([slope_ex, slope_in], [ex, inh], [drive_of(0), drive_of(1)]);
                let [sums_ex, sums_in] = sums.dense_pair(all);
                add_dense(
                    sums_ex,
                    slopes[0],
                    #[inline(always)]
                    |at| of(at).0.synapses[0].slope_per_pa * quantum,
                );
                add_dense(
                    sums_in,
                    slopes[1],
                    #[inline(always)]
                    |at| of(at).0.synapses[1].slope_per_pa * quantum,
                );
                move_each!(voltages, |at, own, mv| {
                    let mut mv = mv;
                    unrolled!(for receptor in [0, 1] {
                        let synapse = &own.synapses[receptor];
                        let (slope, pa) = (load!(slopes[receptor][at]), load!(currents[receptor][at]));
                        let driven = load!(drives[receptor][at]) * synapse.slope_per_pa;
                        slopes[receptor][at] = slope.mul_add_precise(synapse.decay, driven).to_array();
                        currents[receptor][at] =
                            slope.mul_add_precise(synapse.pa_per_slope, pa * synapse.decay).to_array();
                        mv = slope
                            .mul_add_precise(synapse.mv_per_slope, pa.mul_add_precise(synapse.mv_per_pa, mv));
                    });
                    mv
                });
            }
            PscShape::Delta { refractory_input: false } => {
                in_vectors!(voltages);
                let (sums, drive) = (&mut sums.of(0)[all].as_chunks_mut().0[..2 * pairs], drive_of(0));
                move_each!(voltages, |at, own, mv| mv
                    + take(simd, &mut sums[at]).mul_add_precise(quantum, load!(drive[at])));
            }
            PscShape::Delta { refractory_input: true } => {
                in_vectors!(voltages, held, jumps);
                let (sums, drive) = (&mut sums.of(0)[all].as_chunks_mut().0[..2 * pairs], drive_of(0));
                move_each!(voltages, |at, own, mv| {
                    jumps[at] =
                        take(simd, &mut sums[at]).mul_add_precise(quantum, load!(drive[at])).to_array();
                    mv + (load!(jumps[at]) + load!(std::mem::take(&mut held[at])))
                });
            }
        }
    }
}

/// Moves a receptor's `sums` into a variable, unless they were few and have been moved one by one, with the same
/// arithmetic. A loop of its own is no slower than one long one, which would run out of registers.
#[inline(always)]
fn add_dense<S: Simd>(
    sums: Option<&mut [i64]>,
    values: &mut [[f64; WIDTH]],
    per_count: impl Fn(usize) -> f64x8<S>,
) {
    for (at, (sums, values)) in sums.unwrap_or_default().as_chunks_mut().0.iter_mut().zip(values).enumerate()
    {
        let factor = per_count(at);
        *values = take(factor.simd, sums)
            .mul_add_precise(factor, f64x8::load_array(factor.simd, *values))
            .to_array();
    }
}

/// Gives a vector of sums as floats, and leaves zeros.
#[inline(always)]
pub fn take<S: Simd>(simd: S, sums: &mut [i64; WIDTH]) -> f64x8<S> {
    i64x8::load_array(simd, std::mem::take(sums)).to_float()
}
