//! The traces that a neuron's spikes leave.

use ranvier_model::Step;
pub use ranvier_plasticity::{Decay, LIFETIME_TAUS};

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
