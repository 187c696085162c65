//! The share of a trace that is left after some steps.

use std::f64::consts::LOG2_E;

use fearless_simd::Simd;

use crate::doubles::Doubles;
use crate::math::exp2;

/// After so many time constants less than 10⁻¹⁷ of a trace is left, and it counts as gone. That is what lets a neuron
/// forget its old spikes.
pub const LIFETIME_TAUS: f64 = 40.0;

/// An exponential decay. It is computed, since a table would not stay in the first cache and could not be read in vectors.
#[derive(Clone, Copy)]
pub struct Decay {
    /// The first number of steps after which nothing is left.
    pub lifetime: u32,
    /// The binary logarithm of what is left after one step.
    doublings: f64,
}

impl Decay {
    /// With the time constant `tau_ms`, in steps of `dt_ms`.
    pub fn new(tau_ms: f64, dt_ms: f64) -> Self {
        let taus_a_step = (dt_ms / tau_ms).min(LIFETIME_TAUS);
        Self { lifetime: (LIFETIME_TAUS / taus_a_step) as u32 + 1, doublings: -LOG2_E * taus_a_step }
    }

    /// The share that is left after so many `steps`.
    #[inline]
    pub fn after(&self, steps: u32) -> f64 {
        if steps < self.lifetime { libm::exp2(f64::from(steps) * self.doublings) } else { 0.0 }
    }

    /// The same for the first [`Doubles::LEN`] of some `steps`, but for the last bits.
    #[inline(always)]
    pub(crate) fn after_each<S: Simd>(&self, simd: S, steps: &[u32]) -> Doubles<S> {
        let steps = Doubles::load_capped(simd, steps, self.lifetime);
        exp2(steps, self.doublings).where_below([steps, steps.each(self.lifetime.into())], steps.each(0.0))
    }
}
