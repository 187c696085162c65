//! What a `refractory_source` has to know of a run's earlier models.
//!
//! A neuron makes up for the chance that it is dead. Just after a change or a fork, that chance comes from rates and
//! dead times that the present model does not have.

use std::f64::consts::TAU;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use crate::{Dynamics, IntervalDistribution, Model, Network, NeuronValue, Population, Span, Step, Waveform};

const SAMPLED_NEURONS: u32 = 64;
/// What adding up the chances may leave.
const ROUNDING: f64 = 1e-9;

/// How a `refractory_source` fired during some steps of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SourceStage {
    /// The name of its population.
    pub population: String,
    /// The steps `(start, end]`.
    pub steps: Range<Step>,
    /// Only what lies in those steps counts.
    pub rate_hz: Vec<Span>,
    /// That of the spikes in those steps.
    pub dead_time_ms: NeuronValue,
}

/// One neuron of a source in one stage. It has the same `rank`, from 0 to 1, in all distributions.
struct SampledNeuron<'a> {
    network: &'a Network,
    stage: &'a SourceStage,
    position: u32,
    rank: f64,
}

impl Model {
    /// The `refractory_source`s of the model that a run has saved, if it has any, and their longest dead time.
    pub fn refractory_sources_of(saved: &Json) -> Option<(Self, Step)> {
        let populations = saved.get("populations")?.as_array()?.iter();
        let sources = Vec::from_iter(populations.filter(|it| it["model"] == "refractory_source"));
        let mut tree = json!({"populations": sources});
        if let Some(dt) = saved.get("dt") {
            tree["dt"] = dt.clone();
        }
        let model = Self::from_tree(tree).ok()?;
        let network = model.check_populations().ok()?;
        let longest = network.source_stages(0..0).map(|stage| network.longest_dead_steps(&stage)).max()?;
        Some((model, longest))
    }
}

impl Network {
    /// How its `refractory_source`s fire during these `steps`.
    pub fn source_stages(&self, steps: Range<Step>) -> impl Iterator<Item = SourceStage> {
        self.populations.iter().filter_map(move |population| SourceStage::of(population, steps.clone()))
    }

    /// Describes a source that could not reach its rate after the step `last`, because its `past` leaves too few of its
    /// neurons alive. That takes a shorter dead time than before.
    pub fn missed_rate(&self, past: &[SourceStage], last: Step) -> Option<String> {
        let is_short = |population: &&Population| {
            let Some(ours) = SourceStage::of(population, last..Step::MAX) else { return false };
            let earlier = Vec::from_iter(past.iter().filter(|it| it.population == population.name));
            earlier.iter().any(|it| it.dead_time_ms != ours.dead_time_ms)
                && (0..SAMPLED_NEURONS).any(|nth| self.is_too_dead(population, &earlier, &ours, nth))
        };
        self.populations.iter().find(is_short).map(|population| {
            format!(
                "too many neurons of {} are still in their earlier dead_time for it to reach its rate; keep that \
                 dead_time, or raise the rate only when it has passed",
                population.name
            )
        })
    }

    /// Whether the `nth` sampled neuron is ever less likely to be alive than it should be to fire.
    fn is_too_dead(
        &self,
        population: &Population,
        earlier: &[&SourceStage],
        ours: &SourceStage,
        nth: u32,
    ) -> bool {
        let rank = (f64::from(nth) + 0.5) / f64::from(SAMPLED_NEURONS);
        let position = (rank * population.neurons.len() as f64) as u32;
        let in_stage = |stage| SampledNeuron { network: self, stage, position, rank };
        let (now, longest) = (in_stage(ours), earlier.iter().map(|it| self.longest_dead_steps(it)).max());
        let stages = Vec::from_iter(earlier.iter().copied().chain([ours]).map(in_stage));
        let (first, mut dead) = (ours.steps.start + 1, 0.0);
        dead += stages
            .iter()
            .map(|it| it.dead_time_before(first).map(|step| it.spikes(step)).sum::<f64>())
            .sum::<f64>();
        (first..first.saturating_add(longest.unwrap_or(0))).any(|step| {
            let is_too_dead = dead + now.spikes(step) > 1.0 + ROUNDING;
            let revived: f64 = stages.iter().map(|it| it.spikes(step.saturating_sub(it.dead_steps()))).sum();
            dead += now.spikes(step) - revived;
            is_too_dead
        })
    }

    fn longest_dead_steps(&self, stage: &SourceStage) -> Step {
        self.ceil_to_steps(stage.dead_time_ms.extremes().1)
    }
}

impl SourceStage {
    /// `None` unless the population is a `refractory_source`.
    fn of(population: &Population, steps: Range<Step>) -> Option<Self> {
        let Dynamics::RenewalSource(process) = &population.dynamics else { return None };
        let IntervalDistribution::Refractory { dead_time_ms } = &process.intervals else { return None };
        let (rate_hz, dead_time_ms) = (process.rate_hz.to_vec(), dead_time_ms.clone());
        Some(Self { population: population.name.clone(), steps, rate_hz, dead_time_ms })
    }
}

impl SampledNeuron<'_> {
    fn own(&self, value: &NeuronValue) -> f64 {
        value.of(self.position).quantile(self.rank)
    }

    fn dead_steps(&self) -> Step {
        self.network.ceil_to_steps(self.own(&self.stage.dead_time_ms))
    }

    /// The steps whose spikes leave it dead in `step`.
    fn dead_time_before(&self, step: Step) -> Range<Step> {
        step.saturating_sub(self.dead_steps())..step
    }

    /// The chance that it fires in a `step`, which is 0 outside its stage.
    fn spikes(&self, step: Step) -> f64 {
        let SourceStage { steps, rate_hz, .. } = self.stage;
        let span = rate_hz.get(rate_hz.partition_point(|span| span.steps.end <= step));
        let span = span.filter(|span| steps.start < step && step <= steps.end && span.steps.contains(&step));
        let hz = match span.map(|span| &span.waveform) {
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
