//! Sources that fire at random, but remember their last spike. They are stationary from their first step.

use std::cell::RefCell;
use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::{
    Distribution, Dynamics, Family, IntervalDistribution, Network, SpikeTrains, Step, Value,
};
use ranvier_random::{Key, Purpose};
use ranvier_simd::dispatch;

use super::keys::PopulationKeys;
use super::model::{NeuronModel, StepOutput, StripInput};
use super::signal::Signal;
use super::sources::SourceRates;
use super::state::{STRIP, StateArrays};
use super::values::{Members, Values};
use super::words::Words;

/// What both kinds of source are made of.
pub struct RenewalSource {
    level: Level,
    /// The noise key of the population's firing.
    key: Key,
    /// The model's first neuron, counted from the start of the population.
    first: u32,
    rates: SourceRates,
}

impl RenewalSource {
    /// `keys` are those of the population's firing.
    pub fn build(
        level: Level,
        network: &Network,
        population: &str,
        keys: PopulationKeys,
        intervals: &IntervalDistribution,
        members: &Members,
        rates: SourceRates,
    ) -> Box<dyn NeuronModel> {
        let source = Self { level, key: keys.noise, first: members.first_index, rates };
        let draw = |value| members.draw(value, keys.fixed.child(Purpose::Parameter, 0));
        match intervals {
            IntervalDistribution::Gamma { order } => {
                Box::new(GammaSource { source, orders: draw(order), trial: keys.trial.into() })
            }
            IntervalDistribution::Refractory { dead_time_ms } => {
                let in_steps = |ms: Values| ms.map(|ms| network.ceil_to_steps(ms).into());
                let (dead_steps, signal) = (in_steps(draw(dead_time_ms)), source.rates.signal());
                let past = network.past.sources.iter().filter(|stage| stage.population == population);
                let mut stages = Vec::from_iter(past.map(|stage| Stage {
                    steps: stage.steps.clone(),
                    signal: signal.with_spans(stage.rate_hz.as_slice().into()),
                    dead_steps: in_steps(draw(&stage.dead_time_ms)),
                }));
                let since = stages.last().map_or(0, |stage| stage.steps.end);
                stages.push(Stage { steps: since..Step::MAX, signal, dead_steps: dead_steps.clone() });
                let shares = DeadShares { stages, known: None }.into();
                Box::new(RefractorySource { source, dead_steps, shares })
            }
        }
    }

    /// A uniform number for the neuron at this place in the block, for its `nth` use in `step`.
    fn uniform(&self, place: usize, step: u32, nth: u32) -> f64 {
        self.key
            .child(Purpose::Interval, step)
            .child(Purpose::Attempt, nth)
            .uniform(self.first + place as u32)
    }
}

/// Time is measured in expected spikes here: it passes as fast as the rate is high. In that time the intervals are
/// gamma-distributed with the mean 1. A neuron's variables are its age since its last spike, the interval after
/// which it fires, and the trial that drew this interval.
struct GammaSource {
    source: RenewalSource,
    orders: Values,
    trial: f64,
}

impl GammaSource {
    /// The intervals of the neuron at this place in the block, with `extra_shape` added to their shape.
    fn intervals(&self, place: usize, extra_shape: f64) -> Value {
        let order = self.orders.at(place);
        Value::Drawn(Distribution::of(Family::Gamma { shape: order + extra_shape, scale: 1.0 / order }))
    }
}

impl NeuronModel for GammaSource {
    fn variables(&self) -> usize {
        3
    }

    fn update(&mut self, _: &Network, dynamics: &Dynamics, _: &dyn Fn(Range<usize>) -> bool) {
        self.source.rates.update(dynamics);
    }

    /// A given moment falls into an interval in proportion to its length, which raises its shape by 1.
    fn initialize(&self, _: &Dynamics, neurons: Range<usize>, state: &mut StateArrays) {
        let [ages, intervals, trials] = state.columns_mut(&neurons);
        for (at, place) in neurons.enumerate() {
            intervals[at] = self.intervals(place, 1.0).quantile(self.source.uniform(place, 0, 0));
            (ages[at], trials[at]) = (intervals[at] * self.source.uniform(place, 0, 1), self.trial);
        }
    }

    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        StepOutput { fired, .. }: &mut StepOutput,
    ) {
        let ([ages, intervals, trials], source) = (state.columns_mut(&neurons), &self.source);
        // Trials that begin from one state share its past, and must not also share each neuron's next spike.
        if trials[0] != self.trial {
            for (at, place) in neurons.clone().enumerate() {
                if ages[at] < intervals[at] {
                    intervals[at] = self
                        .intervals(place, 0.0)
                        .above(ages[at])
                        .quantile(source.uniform(place, input.step, 1));
                }
                trials[at] = self.trial;
            }
        }
        source.rates.with(&neurons, input.step, |rates_hz| {
            let mut is_any_due = false;
            dispatch!(source.level, _simd => {
                let clocks = ages[..neurons.len()].iter_mut().zip(&intervals[..]);
                rates_hz.zip(neurons.start, clocks, #[inline(always)] |(age, interval), hz| {
                    *age += source.rates.spikes_a_step(hz);
                    is_any_due |= *age >= *interval;
                });
            });
            if !is_any_due {
                return;
            }
            for (at, place) in neurons.clone().enumerate() {
                // What is left of the step counts towards the next interval, so the rate is not lowered by the grid.
                // Spikes that fall into one step are all fired in it: owed to later ones, they would outlive their rate.
                for nth in 0..SpikeTrains::ROOM_IN_A_STEP {
                    if ages[at] < intervals[at] || rates_hz.at(place) <= 0.0 {
                        break;
                    }
                    ages[at] -= intervals[at];
                    // The use 1 is taken by a new trial.
                    let uniform = source.uniform(place, input.step, 2 * nth);
                    intervals[at] = self.intervals(place, 0.0).quantile(uniform);
                    fired.push(place as u32);
                }
            }
        });
    }
}

/// A neuron is dead in a step with the probability that it fired within one dead time before, its *dead share*. It
/// makes up for that while it is alive, and so has its rate in every step, however that changes (Deger et al. 2010).
///
/// The dead share follows from the rates of the run's models. So a neuron's only variable is the last step of its
/// dead time.
struct RefractorySource {
    source: RenewalSource,
    dead_steps: Values,
    /// Only a cache.
    shares: RefCell<DeadShares>,
}

struct DeadShares {
    /// The oldest first. The last is that of the present model.
    stages: Vec<Stage>,
    /// A step, and the dead shares in it.
    known: Option<(Step, Values)>,
}

/// The rates and dead times that one model gave to the steps `(start, end]`.
struct Stage {
    steps: Range<Step>,
    signal: Signal,
    dead_steps: Values,
}

impl DeadShares {
    /// Each neuron's expected number of spikes that keep it dead in `step`.
    fn at(&mut self, step: Step, rates: &SourceRates) -> &Values {
        self.known.take_if(|(known, _)| *known != step);
        let add = |shares, stage: &mut Stage| stage.add_to(shares, step, rates);
        &self.known.get_or_insert_with(|| (step, self.stages.iter_mut().fold(Values::Shared(0.0), add))).1
    }
}

impl Stage {
    fn add_to(&mut self, mut shares: Values, step: Step, rates: &SourceRates) -> Values {
        let mut from = step.saturating_sub(self.dead_steps.greatest() as Step).max(self.steps.start + 1);
        let until = step.min(self.steps.end.saturating_add(1));
        while from < until {
            self.signal.enter(from);
            let end = self.signal.steady_until(from).min(until);
            if let Some(rates_hz) = self.signal.values() {
                let steps = self
                    .dead_steps
                    .map(|dead| (dead - f64::from(step - end)).clamp(0.0, (end - from).into()));
                let spikes = rates_hz.combine(&steps, |hz, steps| rates.spikes_a_step(hz) * steps);
                shares = shares.combine(&spikes, |sum, spikes| sum + spikes);
            }
            from = end;
        }
        shares
    }
}

impl NeuronModel for RefractorySource {
    fn variables(&self) -> usize {
        1
    }

    fn step(
        &self,
        neurons: Range<usize>,
        state: &mut StateArrays,
        input: &mut StripInput,
        StepOutput { fired, .. }: &mut StepOutput,
    ) {
        let ([dead_through], source) = (state.columns_mut(&neurons), &self.source);
        let (step, mut shares) = (f64::from(input.step), self.shares.borrow_mut());
        source.rates.with(&neurons, input.step, |rates_hz| {
            let dead_shares = shares.at(input.step, &source.rates);
            let mut words = Words::<STRIP>::default();
            let first = source.first + neurons.start as u32;
            let words = dispatch!(source.level, simd => words.draw(simd, source.key, first, neurons.len(), input.step));
            for (at, place) in neurons.clone().enumerate() {
                let uniform = (f64::from(words[at]) + 0.5) / 2f64.powi(32);
                let spikes = source.rates.spikes_a_step(rates_hz.at(place));
                if uniform * (1.0 - dead_shares.at(place)).max(0.0) < spikes && step > dead_through[at] {
                    dead_through[at] = step + self.dead_steps.at(place);
                    fired.push(place as u32);
                }
            }
        });
    }
}
