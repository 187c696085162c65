//! A rate or a current of some neurons of a block, step by step.

use std::f64::consts::TAU;
use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use ranvier_model::{NeuronValue, Span, Step, Waveform};
use ranvier_random::{Key, Purpose};
use ranvier_simd::dispatch;

use super::values::{Members, Values};

/// It holds only numbers that follow from the step: no state.
#[derive(Clone)]
pub struct Signal {
    level: Level,
    spans: Arc<[Span]>,
    pub members: Members,
    /// Values that are drawn have the same key in all spans, so a neuron that has a high one keeps it.
    key: Key,
    dt_ms: f64,
    /// The steps of the span, or of the pause between two, that the last step was in.
    steps: Range<Step>,
    sine: Option<SineWave>,
    /// Those of the last step. `None` outside the spans.
    values: Option<Values>,
}

#[derive(Clone)]
struct SineWave {
    offset: Values,
    amplitude: Values,
    turns_a_step: Values,
    first_turns: Values,
}

impl Signal {
    /// `key` is the fixed key of the drive, the current or the source.
    pub fn new(level: Level, spans: Arc<[Span]>, members: Members, key: Key, dt_ms: f64) -> Self {
        Self { level, spans, members, key, dt_ms, steps: 0..0, sine: None, values: None }
    }

    /// The signal that other `spans` would give the same neurons.
    pub fn with_spans(&self, spans: Arc<[Span]>) -> Self {
        Self::new(self.level, spans, self.members.clone(), self.key, self.dt_ms)
    }

    /// Takes other `spans`, which must give each neuron one value for all time. It keeps no hold on them.
    pub fn set_steady(&mut self, spans: &[Span]) {
        *self = self.with_spans(spans.into());
        self.enter_span(1);
        self.spans = Arc::default();
    }

    /// Whether it is 0 in all steps after `now`.
    pub fn is_over(&self, now: Step) -> bool {
        self.spans.last().is_none_or(|last| last.steps.end <= now + 1)
    }

    /// The memory that one neuron takes at most.
    pub fn bytes_each(spans: &[Span]) -> usize {
        let is_sine = |span: &Span| matches!(span.waveform, Waveform::Sine(_));
        size_of::<f64>() * if spans.iter().any(is_sine) { 5 } else { 1 }
    }

    pub fn values(&self) -> Option<&Values> {
        self.values.as_ref()
    }

    /// Finds the values of `step`, and says whether they may be others than before.
    pub fn enter(&mut self, step: Step) -> bool {
        let is_new_span = !self.steps.contains(&step);
        if is_new_span {
            self.enter_span(step);
        }
        if let Some(sine) = &self.sine {
            self.values = Some(dispatch!(self.level, _simd => sine.at(step)));
        }
        is_new_span || self.sine.is_some()
    }

    /// The first step after `step`, which was entered last, in which the values may be others.
    pub fn steady_until(&self, step: Step) -> Step {
        if self.sine.is_some() { step + 1 } else { self.steps.end }
    }

    fn enter_span(&mut self, step: Step) {
        (self.sine, self.values) = (None, None);
        let next = self.spans.get(self.spans.partition_point(|span| span.steps.end <= step));
        let Some(span) = next.filter(|span| span.steps.start <= step) else {
            self.steps = step..next.map_or(Step::MAX, |span| span.steps.start);
            return;
        };
        self.steps = span.steps.clone();
        let draw =
            |value: &NeuronValue, index| self.members.draw(value, self.key.child(Purpose::Waveform, index));
        match &span.waveform {
            Waveform::Steady(value) => self.values = Some(draw(value, 0)),
            Waveform::Sine(sine) => {
                // Where all members are in phase, one sine will do, even if other neurons lie between them.
                let shared_or = |value: &NeuronValue, index| {
                    value.as_constant().map_or_else(|| draw(value, index), Values::Shared)
                };
                self.sine = Some(SineWave {
                    offset: draw(&sine.offset, 0),
                    amplitude: draw(&sine.amplitude, 1),
                    turns_a_step: shared_or(&sine.frequency_hz, 2).map(|hz| hz * self.dt_ms / 1000.0),
                    first_turns: shared_or(&sine.phase_degrees, 3).map(|degrees| degrees / 360.0),
                });
            }
        }
    }
}

impl SineWave {
    #[inline(always)]
    fn at(&self, step: Step) -> Values {
        let steps_done = f64::from(step - 1);
        let mut sines = self.turns_a_step.combine(&self.first_turns, |each, first| steps_done * each + first);
        for turns in sines.as_mut_slice() {
            *turns = sin_of_turns(*turns);
        }
        sines.combine(&self.amplitude, |sine, amplitude| sine * amplitude).combine(&self.offset, |a, b| a + b)
    }
}

/// `sin(2π turns)`, to within 10⁻¹⁵. It has no branch and no call, so that a loop over neurons is vectorised.
#[inline(always)]
fn sin_of_turns(turns: f64) -> f64 {
    /// Adding this leaves no bits for a fraction, and so rounds.
    const ROUNDER: f64 = 1.5 * (1u64 << 52) as f64;
    let fraction = turns - ((turns + ROUNDER) - ROUNDER);
    // The sine is the same on both sides of a quarter turn, so the series need reach no further.
    let (magnitude, mirrored) = (fraction.abs(), 0.5 - fraction.abs());
    let x = TAU * if mirrored < magnitude { mirrored } else { magnitude };
    let series = (1..=10)
        .rfold(1.0, |rest, term: u32| 1.0 - rest * (x * x * (1.0 / f64::from(2 * term * (2 * term + 1)))));
    (x * series).copysign(fraction)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_sine_is_that_of_the_library() {
        for turns in (-4096..=4096).map(|part| f64::from(part) / 4096.0) {
            for whole_turns in [0.0, 1e6] {
                assert!(
                    (sin_of_turns(whole_turns + turns) - libm::sin(TAU * turns)).abs() < 1e-15,
                    "{turns}"
                );
            }
        }
    }
}
