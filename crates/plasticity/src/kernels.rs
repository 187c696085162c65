//! A rule's formulas, applied to many synapses at a time.

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8};
use ranvier_simd::{dispatch, unrolled};

use crate::rule::LearningRule;

/// The synapses in one vector.
pub const LANES: usize = 8;
/// A batch has so many slots for synapses.
pub const SLOTS: usize = 1024;

/// What some synapses find when a spike reaches them. The columns are in whole multiples of [`LANES`].
pub struct Traces<'a> {
    /// The trace of the other side.
    pub other: &'a [f64],
    /// The slow trace of the side that has fired, just before it did.
    pub own_slow: &'a [f64],
}

/// A rule with values for its parameters.
pub trait Kernels: Send + Sync {
    /// Changes the `weights` in some `slots`, which postsynaptic spikes have reached. Only the low bits of a slot count.
    ///
    /// It takes the last vector first. A slot may be in several vectors, but not twice in one.
    fn after_post(&self, level: Level, weights: &mut [f64; SLOTS], slots: &[u32], traces: Traces);

    /// Changes the weights of synapses whose source has fired.
    fn after_pre(&self, level: Level, weights: &mut [f64], traces: Traces);
}

/// The `values` in some `slots`.
#[inline(always)]
pub fn gather<S: Simd>(simd: S, values: &[f64; SLOTS], slots: &[u32; LANES]) -> f64x8<S> {
    f64x8::load_array(
        simd,
        unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] values[slots[lane] as usize % SLOTS]),
    )
}

/// Applies a rule, whose formulas are for magnitudes, to weights that all have this `sign`.
pub(crate) struct Signed<R> {
    pub rule: R,
    pub sign: f64,
}

impl Traces<'_> {
    #[inline(always)]
    fn vectors(&self, len: usize) -> [&[[f64; LANES]]; 2] {
        [&self.other.as_chunks().0[..len], &self.own_slow.as_chunks().0[..len]]
    }
}

impl<R: LearningRule> Kernels for Signed<R> {
    fn after_post(&self, level: Level, weights: &mut [f64; SLOTS], slots: &[u32], traces: Traces) {
        dispatch!(level, simd => {
            let (rule, sign, weights, slots) = (self.rule, self.sign, &mut *weights, slots.as_chunks().0);
            let [other, own_slow] = traces.vectors(slots.len());
            for (at, slots) in slots.iter().enumerate().rev() {
                let (other, own_slow) = (f64x8::load_array(simd, other[at]), f64x8::load_array(simd, own_slow[at]));
                let after = (rule.after_post(gather(simd, weights, slots).abs(), other, own_slow) * sign).to_array();
                for lane in 0..LANES {
                    weights[slots[lane] as usize % SLOTS] = after[lane];
                }
            }
        });
    }

    fn after_pre(&self, level: Level, weights: &mut [f64], traces: Traces) {
        dispatch!(level, simd => {
            let (rule, sign, weights) = (self.rule, self.sign, weights.as_chunks_mut().0);
            let [other, own_slow] = traces.vectors(weights.len());
            for (at, weights) in weights.iter_mut().enumerate() {
                let (other, own_slow) = (f64x8::load_array(simd, other[at]), f64x8::load_array(simd, own_slow[at]));
                *weights = (rule.after_pre(f64x8::load_array(simd, *weights).abs(), other, own_slow) * sign).to_array();
            }
        });
    }
}
