//! Whether a `refractory_source` keeps its rate when it goes on from the state of another model.
//!
//! A neuron makes up for the chance that it is dead. Its state holds that chance, but not when in the last dead time
//! it came about. So where two models disagree on it, the engine lets the difference fade evenly, which is exact if
//! they disagree evenly.

use std::f64::consts::TAU;

use crate::{Dynamics, IntervalDistribution, Network, NeuronValue, Population, Span, Step, Waveform};

/// By this share a neuron's rate may be off, for one dead time.
const TOLERANCE: f64 = 0.02;
const SAMPLED_NEURONS: u32 = 64;

/// One neuron of a source, which has the same `rank`, from 0 to 1, in all distributions.
struct SampledNeuron<'a> {
    network: &'a Network,
    rate_hz: &'a [Span],
    dead_time_ms: &'a NeuronValue,
    position: u32,
    rank: f64,
}

impl Network {
    /// Describes a source that would miss its rate, if this network went on from the state of `earlier` at `step`.
    pub fn missed_rate(&self, earlier: &Self, step: Step) -> Option<String> {
        let mut changed =
            self.populations.iter().zip(&earlier.populations).filter(|(a, b)| a.dynamics != b.dynamics);
        changed.find_map(|(ours, theirs)| {
            let errors = (0..SAMPLED_NEURONS).map_while(|nth| {
                Some(greatest_error(&SampledNeuron::of(self, ours, nth)?, &SampledNeuron::of(earlier, theirs, nth)?, step))
            });
            let error = errors.fold(0.0, f64::max);
            (error > TOLERANCE).then(|| {
                format!(
                    "the rate of {} would be off by up to {:.0}% for a dead time, since it was not steady during the \
                     last one, or the dead_time is another; keep the dead_time and give the earlier rates too, \
                     as a schedule, or make the change after the rate has been steady, or 0, for that long",
                    ours.name,
                    100.0 * error
                )
            })
        })
    }
}

/// The greatest share by which the rate of a neuron is off, if it is `old` through `last` and `new` afterwards.
fn greatest_error(new: &SampledNeuron, old: &SampledNeuron, last: Step) -> f64 {
    let ([new_dead, old_dead], first) = ([new, old].map(SampledNeuron::dead_steps), last + 1);
    let before = |neuron: &SampledNeuron, dead| {
        (first.saturating_sub(dead)..first).map(|step| neuron.spikes(step)).sum::<f64>()
    };
    // The chance of being dead: in truth, and by the new model alone.
    let (mut actual, mut modelled) = (before(old, old_dead), before(new, new_dead));
    let (difference, mut greatest) = (actual - modelled, 0f64);
    for step in first..first.saturating_add(new_dead.max(old_dead).min(last.saturating_add(new_dead))) {
        let left = (1.0 - f64::from(step - first) / f64::from(new_dead.max(1))).max(0.0);
        let (assumed, spikes) = (modelled + difference * left, new.spikes(step));
        if spikes > 0.0 {
            greatest = greatest.max((actual - assumed).abs() / (1.0 - assumed).max(spikes));
        }
        let [new_revival, old_revival] = [new_dead, old_dead].map(|dead| step.saturating_sub(dead));
        modelled += spikes - new.spikes(new_revival);
        actual += spikes;
        actual -= if new_revival > last { new.spikes(new_revival) } else { 0.0 };
        actual -= if old_revival <= last { old.spikes(old_revival) } else { 0.0 };
    }
    greatest
}

impl<'a> SampledNeuron<'a> {
    /// `None` unless the population is a `refractory_source`.
    fn of(network: &'a Network, population: &'a Population, nth: u32) -> Option<Self> {
        let Dynamics::RenewalSource(process) = &population.dynamics else { return None };
        let IntervalDistribution::Refractory { dead_time_ms } = &process.intervals else { return None };
        let rank = (f64::from(nth) + 0.5) / f64::from(SAMPLED_NEURONS);
        let position = (rank * population.neurons.len() as f64) as u32;
        Some(Self { network, rate_hz: &process.rate_hz, dead_time_ms, position, rank })
    }

    fn own(&self, value: &NeuronValue) -> f64 {
        value.of(self.position).quantile(self.rank)
    }

    fn dead_steps(&self) -> Step {
        self.network.ceil_to_steps(self.own(self.dead_time_ms))
    }

    /// The chance that it fires in a `step`.
    fn spikes(&self, step: Step) -> f64 {
        let span = self.rate_hz.get(self.rate_hz.partition_point(|span| span.steps.end <= step));
        let hz = match span.filter(|span| step > 0 && span.steps.contains(&step)).map(|span| &span.waveform) {
            None => 0.0,
            Some(Waveform::Steady(hz)) => self.own(hz),
            Some(Waveform::Sine(sine)) => {
                let turns = self.own(&sine.frequency_hz) * self.network.time_ms(step - 1) / 1000.0;
                let angle = TAU * (turns + self.own(&sine.phase_degrees) / 360.0);
                self.own(&sine.offset) + self.own(&sine.amplitude) * libm::sin(angle)
            }
        };
        hz.max(0.0) * self.network.dt_ms / 1000.0
    }
}
