//! The share of a trace that is left after some steps.

use std::f64::consts::LOG2_E;

use fearless_simd::prelude::*;
use fearless_simd::{f64x8, u32x8};
use ranvier_model::Step;
use ranvier_plasticity::{LANES, exp2};
use ranvier_simd::unrolled;

/// After so many time constants less than 10⁻¹⁷ of a trace is left, and it counts as gone. That is what lets a neuron
/// forget its old spikes.
pub const LIFETIME_TAUS: f64 = 40.0;

/// An exponential decay. It is computed, since a table would not stay in the first cache and could not be read in vectors.
#[derive(Clone, Copy)]
pub struct Decay {
    /// The first number of steps after which nothing is left.
    pub lifetime: Step,
    /// The binary logarithm of what is left after one step.
    doublings: f64,
}

impl Decay {
    pub fn new(tau_ms: f64, dt_ms: f64) -> Self {
        let taus_a_step = (dt_ms / tau_ms).min(LIFETIME_TAUS);
        Self { lifetime: (LIFETIME_TAUS / taus_a_step) as Step + 1, doublings: -LOG2_E * taus_a_step }
    }

    #[inline]
    pub fn after(&self, steps: Step) -> f64 {
        if steps < self.lifetime { libm::exp2(f64::from(steps) * self.doublings) } else { 0.0 }
    }

    /// The same for a vector, but for the last bits.
    #[inline(always)]
    pub fn after_each<S: Simd>(&self, simd: S, steps: &[Step; LANES]) -> f64x8<S> {
        let steps = u32x8::load_array(simd, *steps).min(self.lifetime).to_array();
        let steps = f64x8::load_array(
            simd,
            unrolled!(for lane in [0, 1, 2, 3, 4, 5, 6, 7] f64::from(steps[lane] as i32)),
        );
        steps.simd_lt(f64::from(self.lifetime)).select(exp2(steps, self.doublings), f64x8::splat(simd, 0.0))
    }
}

/// How the two traces of one side of a synapse decay.
pub struct TraceDecay {
    pub fast: Decay,
    /// `None` if no rule reads it. It then stays at 0.
    pub slow: Option<Decay>,
}

/// A spike, and the two traces of its neuron just after it.
#[derive(Clone, Copy, Default)]
pub struct TracedSpike {
    pub step: Step,
    pub trace: f64,
    pub slow: f64,
}

impl TraceDecay {
    pub fn new((fast_ms, slow_ms): (f64, Option<f64>), dt_ms: f64) -> Self {
        Self { fast: Decay::new(fast_ms, dt_ms), slow: slow_ms.map(|tau_ms| Decay::new(tau_ms, dt_ms)) }
    }

    /// A neuron's spike in this `step` with its traces, given the `last` spike of that neuron.
    #[inline]
    pub fn next(&self, last: &TracedSpike, step: Step) -> TracedSpike {
        let interval = step - last.step;
        let slow = self.slow.map_or(0.0, |decay| last.slow * decay.after(interval) + 1.0);
        TracedSpike { step, trace: last.trace * self.fast.after(interval) + 1.0, slow }
    }
}

/// The spikes whose fields are in these columns.
pub fn traced_spikes(
    steps: impl IntoIterator<Item = u32>,
    traces: impl IntoIterator<Item = f64>,
    slow: impl IntoIterator<Item = f64>,
) -> impl Iterator<Item = TracedSpike> {
    steps.into_iter().zip(traces).zip(slow).map(|((step, trace), slow)| TracedSpike { step, trace, slow })
}
