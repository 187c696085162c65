//! A rule's formulas, applied to many synapses at a time.

use fearless_simd::Level;
use ranvier_simd::dispatch;

use crate::Decay;
use crate::doubles::Doubles;
use crate::rule::LearningRule;

/// A batch has so many slots for synapses.
pub const SLOTS: usize = 1024;

/// What some synapses find when a spike reaches them. Each column is at least as long as that of their weights.
pub struct Traces<'a> {
    /// The trace of the other side just after its last spike, the steps since then, and how it decays.
    pub other: &'a [f64],
    /// See `other`.
    pub steps: &'a [u32],
    /// See `other`.
    pub decay: Decay,
    /// The slow trace of the side that has fired, just before it did.
    pub own_slow: &'a [f64],
}

/// A rule with values for its parameters.
///
/// The `weights` come in whole multiples of [`LANES`](crate::LANES).
pub trait Kernels: Send + Sync {
    /// Changes the weights of synapses that a postsynaptic spike has reached.
    fn after_post(&self, level: Level, weights: &mut [f64], traces: Traces);

    /// Changes the weights of synapses whose source has fired.
    fn after_pre(&self, level: Level, weights: &mut [f64], traces: Traces);
}

/// Applies a rule, whose formulas are for magnitudes, to weights that all have this `sign`.
pub(crate) struct Signed<R> {
    pub rule: R,
    pub sign: f64,
}

/// The body of a kernel, which applies the `formula` of a rule.
macro_rules! apply {
    ($signed:ident.$formula:ident($level:ident, $weights:ident, $traces:ident)) => {
        dispatch!($level, simd => {
            let (rule, sign, Traces { other, steps, decay, own_slow }) = ($signed.rule, $signed.sign, $traces);
            let (len, width) = ($weights.len(), width_of(simd));
            let spikes = other[..len].chunks_exact(width).zip(steps[..len].chunks_exact(width));
            let columns = $weights.chunks_exact_mut(width).zip(spikes).zip(own_slow[..len].chunks_exact(width));
            for ((weights, (other, steps)), own_slow) in columns {
                let trace = decay.after_each(simd, steps) * Doubles::load(simd, other);
                let weight = Doubles::load(simd, weights).abs();
                (rule.$formula(weight, trace, Doubles::load(simd, own_slow)) * sign).store(weights);
            }
        })
    };
}

#[inline(always)]
fn width_of<S: fearless_simd::Simd>(_: S) -> usize {
    Doubles::<S>::LEN
}

impl<R: LearningRule> Kernels for Signed<R> {
    fn after_post(&self, level: Level, weights: &mut [f64], traces: Traces) {
        apply!(self.after_post(level, weights, traces));
    }

    fn after_pre(&self, level: Level, weights: &mut [f64], traces: Traces) {
        apply!(self.after_pre(level, weights, traces));
    }
}
