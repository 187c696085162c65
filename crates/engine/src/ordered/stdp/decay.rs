//! The share of a trace that is left after some steps.

use ranvier_model::Step;

/// After so many time constants less than 10⁻¹⁷ of a trace is left, and it counts as gone. That is what lets a neuron
/// forget its old spikes.
pub const LIFETIME_TAUS: f64 = 40.0;
const FINE_STEPS: usize = 128;

/// An exponential decay, tabulated by steps. It is the product of two small tables, which stay in the cache where one
/// large one would not.
pub struct Decay {
    /// The first number of steps after which nothing is left.
    pub lifetime: Step,
    fine: [f64; FINE_STEPS],
    /// For multiples of [`FINE_STEPS`]. The last is 0.
    coarse: Vec<f64>,
}

impl Decay {
    pub fn new(tau_ms: f64, dt_ms: f64) -> Self {
        let left = |steps: usize| libm::exp(-(steps as f64) * dt_ms / tau_ms);
        let strides = (LIFETIME_TAUS * tau_ms / dt_ms / FINE_STEPS as f64).ceil().max(1.0) as usize;
        Self {
            lifetime: (strides * FINE_STEPS) as Step,
            fine: std::array::from_fn(left),
            coarse: (0..strides).map(|stride| left(stride * FINE_STEPS)).chain([0.0]).collect(),
        }
    }

    #[inline(always)]
    pub fn after(&self, steps: Step) -> f64 {
        let steps = steps.min(self.lifetime) as usize;
        self.coarse[steps / FINE_STEPS] * self.fine[steps % FINE_STEPS]
    }
}

/// How the two traces of one side of a synapse decay.
pub struct TraceDecay {
    pub fast: Decay,
    pub slow: Decay,
}

/// A spike, and the two traces of its neuron just after it.
#[derive(Clone, Copy, Default)]
pub struct TracedSpike {
    pub step: Step,
    pub trace: f64,
    pub slow: f64,
}

impl TraceDecay {
    pub fn new([fast_ms, slow_ms]: [f64; 2], dt_ms: f64) -> Self {
        Self { fast: Decay::new(fast_ms, dt_ms), slow: Decay::new(slow_ms, dt_ms) }
    }

    /// A neuron's spike in this `step` with its traces, given the `last` spike of that neuron.
    #[inline]
    pub fn next(&self, last: &TracedSpike, step: Step) -> TracedSpike {
        let interval = step - last.step;
        let (trace, slow) = (last.trace * self.fast.after(interval), last.slow * self.slow.after(interval));
        TracedSpike { step, trace: trace + 1.0, slow: slow + 1.0 }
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
