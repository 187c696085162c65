//! Whether a `refractory_source` keeps its rate when it goes on from the state of another model.
//!
//! A neuron makes up for the chance that it is dead. Its state holds that chance, but not when in the last dead time
//! it came about. So where two models disagree on it, the engine lets the difference fade evenly, which is exact if
//! they disagree evenly.

use std::collections::BTreeMap;
use std::f64::consts::TAU;
use std::ops::Range;

use serde_json::{Value as Json, json};

use crate::{Dynamics, IntervalDistribution, Model, Network, NeuronValue, Population, Span, Step, Waveform};

/// By this share a neuron's rate may be off, for one dead time.
const TOLERANCE: f64 = 0.02;
const SAMPLED_NEURONS: u32 = 64;
/// Changes that come within a dead time of each other act on each other. Older ones than this are left out.
const REMEMBERED_DEAD_TIMES: Step = 3;
/// A chance that is smaller has been left by adding up and taking away.
const ROUNDING: f64 = 1e-12;

/// One neuron of a source, which has the same `rank`, from 0 to 1, in all distributions.
struct SampledNeuron<'a> {
    network: &'a Network,
    rate_hz: &'a [Span],
    dead_time_ms: &'a NeuronValue,
    position: u32,
    rank: f64,
}

impl Model {
    /// The `refractory_source`s of the model that a run has saved, if it has any, and how many steps of their past
    /// [`Network::missed_rate`] has to know.
    pub fn refractory_sources_of(saved: &Json) -> Option<(Self, Step)> {
        let populations = saved.get("populations")?.as_array()?.iter();
        let sources = Vec::from_iter(populations.filter(|it| it["model"] == "refractory_source"));
        let mut tree = json!({"populations": sources});
        if let Some(dt) = saved.get("dt") {
            tree["dt"] = dt.clone();
        }
        let model = Self::from_tree(tree).ok()?;
        let network = model.check_populations().ok()?;
        let sources = network.populations.iter().filter_map(|it| SampledNeuron::of(&network, it, 0));
        let longest = sources.map(|it| network.ceil_to_steps(it.dead_time_ms.extremes().1).max(1)).max()?;
        Some((model, longest.saturating_mul(REMEMBERED_DEAD_TIMES)))
    }
}

impl Network {
    /// Describes a source that would miss its rate, if this network went on after the step `last`. The `earlier`
    /// networks of the run ascend, each with the step after which it took over.
    pub fn missed_rate(&self, earlier: &[(Step, Self)], last: Step) -> Option<String> {
        let (_, latest) = earlier.last()?;
        let stages = || earlier.iter().map(|(since, network)| (*since, network)).chain([(last, self)]);
        let changed = self
            .populations
            .iter()
            .filter(|ours| latest.namesake(ours).is_some_and(|theirs| theirs.dynamics != ours.dynamics));
        let mut errors = changed.map(|population| {
            let neuron = |nth| {
                stages()
                    .map(|(since, it)| Some((since, SampledNeuron::of(it, it.namesake(population)?, nth)?)))
                    .collect::<Option<Vec<_>>>()
            };
            let errors = (0..SAMPLED_NEURONS).map_while(neuron).map(|stages| greatest_error(&stages));
            (population, errors.fold(0.0, f64::max))
        });
        errors.find(|&(_, error)| error > TOLERANCE).map(|(population, error)| {
            format!(
                "the rate of {} would be off by up to {:.0}% for a dead time, since it was not steady during the \
                 last one, or the dead_time is another; keep the dead_time and give the earlier rates too, \
                 as a schedule, or make the change after the rate has been steady, or 0, for that long",
                population.name,
                100.0 * error
            )
        })
    }

    fn namesake(&self, population: &Population) -> Option<&Population> {
        self.populations.iter().find(|it| it.name == population.name)
    }
}

/// Follows a neuron's chance of being dead through some `stages`, as it is and as the engine takes it to be. Gives the
/// greatest share by which its rate is off in the last stage.
fn greatest_error(stages: &[(Step, SampledNeuron)]) -> f64 {
    let [(_, oldest), (first_change, _), ..] = stages else { return 0.0 };
    // The chances of the spikes that keep it dead, by the last step in which they do.
    let mut dead = BTreeMap::<Step, f64>::new();
    dead.extend(
        oldest
            .dead_time_before(first_change + 1)
            .map(|step| (step.saturating_add(oldest.dead_steps()), oldest.spikes(step))),
    );
    let mut actual: f64 = dead.values().sum();
    let (mut assumed, mut fading_through, mut greatest) = (actual, 0, 0f64);
    let longest = stages.iter().map(|(_, neuron)| neuron.dead_steps()).max().unwrap_or(0);
    for (nth, (since, neuron)) in stages.iter().enumerate().skip(1) {
        let end = stages.get(nth + 1).map_or(since.saturating_add(longest), |(next, _)| *next);
        let dead_steps = neuron.dead_steps();
        let mut modelled: f64 = neuron.dead_time_before(since + 1).map(|step| neuron.spikes(step)).sum();
        for step in since + 1..=end {
            let (spikes, difference) = (neuron.spikes(step), assumed - modelled);
            if spikes > 0.0 && nth + 1 == stages.len() {
                greatest = greatest.max((actual - assumed).abs() / (1.0 - assumed).max(spikes));
            }
            *dead.entry(step.saturating_add(dead_steps)).or_default() += spikes;
            actual += spikes - dead.remove(&step).unwrap_or(0.0);
            modelled += spikes - neuron.spikes(step.saturating_sub(dead_steps));
            if difference.abs() > ROUNDING && fading_through < step {
                fading_through = step.saturating_add(dead_steps.saturating_sub(1));
            }
            let steps_left = f64::from(fading_through.saturating_sub(step));
            assumed = modelled + difference * steps_left / (steps_left + 1.0);
        }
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

    /// The steps whose spikes leave it dead in `step`.
    fn dead_time_before(&self, step: Step) -> Range<Step> {
        step.saturating_sub(self.dead_steps())..step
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
