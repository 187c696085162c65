//! Input from outside the network: drives, currents, and the firing of sources.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{NeuronValue, Receptor, Step, View};

/// A rate or a current over a stretch of time. A list of spans is in order, they do not overlap, and the rate or
/// the current is 0 outside them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// In Hz or in pA.
    pub waveform: Waveform,
    /// The steps covered. The step that begins at time 0 is step 1; no end is `Step::MAX`.
    pub steps: Range<Step>,
}

/// How a rate or a current goes within a [`Span`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Waveform {
    /// It does not change.
    Steady(NeuronValue),
    /// It oscillates. A rate is 0 while its sine is below that.
    Sine(Box<Sine>),
}

/// `offset + amplitude * sin(2π * frequency * t + phase)` throughout the step that begins at the time `t`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the formula says it")]
pub struct Sine {
    pub offset: NeuronValue,
    pub amplitude: NeuronValue,
    pub frequency_hz: NeuronValue,
    pub phase_degrees: NeuronValue,
}

/// Poisson background input, independent for each neuron.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Drive {
    /// Who gets it, unless all do. Values by neuron are for these.
    pub neurons: Option<View>,
    /// Events a second, for each neuron.
    pub rate_hz: Vec<Span>,
    /// A neuron's events all have the same.
    pub weight: NeuronValue,
    /// Which of the neurons' inputs the weights are added to.
    pub receptor: Receptor,
}

/// An injected current.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Current {
    /// Who gets it, unless all do. Values by neuron are for these.
    pub neurons: Option<View>,
    /// Its strength, or its mean if it has noise.
    pub amplitude_pa: Vec<Span>,
    /// What is added to the amplitude.
    pub noise: Option<Noise>,
}

/// A Gaussian current with the mean 0, independent for each neuron.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Noise {
    /// Its standard deviation at any moment.
    pub std_pa: NeuronValue,
    /// How it goes from moment to moment.
    pub process: NoiseProcess,
    /// The steps covered, as in a [`Span`].
    pub steps: Range<Step>,
}

/// How a [`Noise`] is correlated in time.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are named as in the model file")]
pub enum NoiseProcess {
    /// It is drawn anew after each interval, and held in between.
    Held { interval_steps: Step },
    /// Its correlation decays exponentially. It is stationary from its first step.
    OrnsteinUhlenbeck { tau_ms: f64 },
}

/// Neurons that fire at random, but remember their last spike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RenewalProcess {
    /// The mean rate of each neuron.
    pub rate_hz: Vec<Span>,
    /// What makes it more regular, or less, than a Poisson process.
    pub intervals: IntervalDistribution,
}

/// The distribution of the time between two spikes of a [`RenewalProcess`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are named as in the model file")]
pub enum IntervalDistribution {
    /// A gamma distribution, whose shape is the order.
    Gamma { order: NeuronValue },
    /// A dead time, rounded up to the grid, and then an exponential wait.
    Refractory { dead_time_ms: NeuronValue },
}

/// The spikes that a source is told to fire.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpikeTrains {
    /// For each neuron, its steps in order, all of them 1 or later. A step may be repeated.
    pub steps: Vec<Vec<Step>>,
    /// The most spikes that one neuron has in one step, and at least [`Self::ROOM_IN_A_STEP`].
    pub most_in_a_step: u32,
}

impl Span {
    /// The number that all neurons have all through the span, if there is one.
    pub fn as_constant(&self) -> Option<f64> {
        if let Waveform::Steady(value) = &self.waveform { value.as_constant() } else { None }
    }
}

impl Waveform {
    /// Bounds on what any neuron has at any time.
    pub fn extremes(&self) -> (f64, f64) {
        match self {
            Self::Steady(value) => value.extremes(),
            Self::Sine(sine) => {
                let ((least, most), swing) = (sine.offset.extremes(), sine.amplitude.extremes());
                let swing = swing.0.abs().max(swing.1.abs());
                (least - swing, most + swing)
            }
        }
    }
}

impl Drive {
    /// Whether all neurons of the population have the same rate, which changes only from span to span.
    pub fn is_uniform(&self) -> bool {
        is_uniform(&self.neurons, &self.rate_hz)
    }
}

impl Current {
    /// As [`Drive::is_uniform`], of the amplitude.
    pub fn is_uniform(&self) -> bool {
        is_uniform(&self.neurons, &self.amplitude_pa)
    }
}

fn is_uniform(neurons: &Option<View>, spans: &[Span]) -> bool {
    neurons.is_none() && spans.iter().all(|span| span.as_constant().is_some())
}

impl SpikeTrains {
    /// Sums of input have room for this many spikes of each neuron in a step, even if its train has fewer. A run can
    /// therefore change the trains of an earlier one, whose spikes are still in flight, and keep its very weights.
    pub const ROOM_IN_A_STEP: u32 = 64;

    /// Each neuron's `steps` must be in order.
    pub fn new(steps: Vec<Vec<Step>>) -> Self {
        let repeats = steps.iter().flat_map(|train| train.chunk_by(|a, b| a == b));
        Self {
            most_in_a_step: repeats.map(<[Step]>::len).fold(Self::ROOM_IN_A_STEP as usize, usize::max) as u32,
            steps,
        }
    }
}

/// Exact: waveforms that read the same are the same.
impl fmt::Display for Waveform {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Steady(value) => value.fmt(f),
            Self::Sine(sine) => {
                let Sine { offset, amplitude, frequency_hz, phase_degrees } = &**sine;
                write!(
                    f,
                    "sine(offset {offset}, amplitude {amplitude}, frequency {frequency_hz}, phase {phase_degrees})"
                )
            }
        }
    }
}
