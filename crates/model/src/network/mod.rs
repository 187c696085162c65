//! A model that has passed its checks: names resolved, defaults filled in, times put on the grid.

mod iaf_params;
mod signals;
mod space;
mod synapses;
mod variables;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};

pub use self::iaf_params::IafParams;
pub use self::signals::{ExactSum, PopulationSignal, SampledExpression};
use crate::rule::CandidatePairs;
use crate::{
    Current, Drive, End, Ends, EquationModel, IntervalDistribution, NeuronId, NeuronValue, Overlap,
    Positions, Receptor, RenewalProcess, Rule, Span, SpikeFactor, SpikeTrains, StateAssignment, Step,
    Symmetry, SynapseModel, Value, View, WeightAssignment,
};

/// Populations and the projections between them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Network {
    /// A label for reports.
    pub name: String,
    /// The length of a step.
    pub dt_ms: f64,
    /// In the order of their neurons. None is empty.
    pub populations: Vec<Population>,
    /// In the model's order. One that joins unions is here once for each pair of populations.
    pub projections: Vec<Projection>,
    /// A population whose mean rate over a window passes this stops the run. It changes no spike.
    pub rate_limit_hz: Option<f64>,
    /// What came before it in a run. No model file says that.
    pub past: RunPast,
    /// How many numbers its model has in lists.
    #[serde(skip)]
    pub listed_numbers: Uncompared<usize>,
}

/// Something that is known of a network, and is no part of what that is.
#[derive(Clone, Debug, Default)]
pub struct Uncompared<T>(pub T);

impl<T> PartialEq for Uncompared<T> {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

/// What a run's history decides about its further steps, beside its state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunPast {
    /// How its `refractory_source`s have fired, the oldest first.
    pub sources: Vec<crate::SourceStage>,
    /// Whether it goes back to numerics 7 or earlier, whose sums did not heed the light weights of a list. Its failures go by
    /// the stream of the weights too.
    pub has_coarse_sums: bool,
    /// Whether it goes back to numerics 9 or earlier. Under a rule that can repeat a pair, its failures go by the stream of the weights.
    pub has_old_failures: bool,
    /// Whether the run itself has numerics 8 or earlier. There a list's weights followed from the assignments of the present
    /// model alone, and setting them did not make the sums finer. Such a run is only listed and computed again.
    pub has_old_lists: bool,
    /// Whether the run itself has numerics 7 or earlier, whose bound on a list's weights did not tell its sources apart.
    pub has_one_source_group: bool,
    /// The numbers of the projections that did not learn in its parent's last step, if the parent's state does not say that.
    pub frozen_in_old_parent: Option<Vec<usize>>,
}

/// The index of a population, and some consecutive neurons of it.
pub type PopulationRange = (usize, Range<NeuronId>);

/// Consecutive neurons of one kind.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Population {
    /// Unique in the network.
    pub name: String,
    /// Its neurons' numbers.
    pub neurons: Range<NeuronId>,
    /// Where they lie, if they are in space.
    pub positions: Option<Positions>,
    /// How they behave.
    pub dynamics: Dynamics,
    /// In the order in which they are made.
    pub assignments: Vec<StateAssignment>,
    /// Whether their spikes are kept for readers.
    pub record_spikes: bool,
    /// Whose, unless they are those of all.
    pub recorded_part: Option<View>,
    /// Which variables are kept, in the order of their names.
    pub traces: Vec<Trace>,
    /// Which sums over many of them are kept, in the order of their names.
    pub signals: Vec<PopulationSignal>,
    /// What each of their spikes carries to the synapses that ask for it, by slot. Mostly nothing.
    pub spike_factors: Vec<SpikeFactor>,
    /// The parameters whose values the check has built into projections from or onto it.
    pub params_in_synapses: BTreeSet<String>,
}

/// A variable, and the neurons of one population of which it is recorded.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Trace {
    /// Such as `V_m`.
    pub variable: String,
    /// Such as `mV`. Empty for a pure number.
    pub unit: String,
    /// Network-wide numbers, ascending.
    pub neurons: Vec<NeuronId>,
    /// A sample is taken at every multiple of this.
    pub interval_steps: Step,
}

impl Trace {
    /// Whether both have one unit, however it is spelt: `mV` and `mvolt`, or `nS/ms` and `nS*kHz`.
    pub fn has_unit_of(&self, other: &Self) -> bool {
        let held = |trace: &Self| crate::units::in_held_unit(&trace.unit).ok();
        self.unit == other.unit || held(self).is_some_and(|unit| Some(unit) == held(other))
    }
}

/// What makes a population fire.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Dynamics {
    /// Leaky integrate-and-fire neurons.
    Iaf(Box<Iaf>),
    /// Neurons that follow equations.
    Equations(Box<EquationModel>),
    /// Each neuron fires in a step with probability `rate * dt`.
    PoissonSource(Vec<Span>),
    /// Each neuron fires at random intervals.
    RenewalSource(Box<RenewalProcess>),
    /// Each neuron fires at its own given steps.
    SpikeSource(SpikeTrains),
}

/// NEST's `iaf_psc_*` family, with its input from outside the network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Iaf {
    /// The form of a synaptic current.
    pub shape: PscShape,
    /// Every combination that a neuron can have is valid.
    pub params: IafParams<NeuronValue>,
    /// The membrane potential at time 0.
    pub initial_v_m_mv: NeuronValue,
    /// Background events, independent for each neuron.
    pub drives: Vec<Drive>,
    /// Added to `i_e_pa` while they last.
    pub currents: Vec<Current>,
}

/// The form of a postsynaptic current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PscShape {
    /// A jump of the current by the weight in pA, then exponential decay.
    Exp,
    /// An alpha function that peaks at the weight in pA.
    Alpha,
    /// A jump of the voltage by the weight in mV.
    Delta {
        /// Whether input during the refractory period is kept for its end.
        refractory_input: bool,
    },
}

/// The synapses from one population to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Projection {
    /// Its place among the projections of the model file.
    pub number: usize,
    /// Keys its random numbers, together with the seed. It is its `number`, unless the model gives another.
    pub stream: u32,
    /// The seed that it is drawn from, if that is not the run's.
    pub own_seed: Option<u64>,
    /// The values that are drawn apart from its pairs, by their names in the model, each with its own stream.
    pub value_streams: BTreeMap<String, u32>,
    /// An index into [`Network::populations`].
    pub source: usize,
    /// The same. It has receptors.
    pub target: usize,
    /// Which of their neurons it joins, unless that is all of them and no others. [`Network::ends`] has both cases.
    pub parts: Option<Box<Ends>>,
    /// Who connects to whom.
    pub rule: Rule,
    /// Whether a neuron may connect to itself. True if none is both a source and a target.
    pub allow_autapses: bool,
    /// Whether the `Fixed*` rules may connect a pair twice. True for the other rules.
    pub allow_multapses: bool,
    /// Whether each synapse has a mirror image.
    pub symmetry: Symmetry,
    /// In the unit of the target's model. For a list's column: uniform between its extremes.
    pub weight: Value,
    /// The earlier numerics version whose synapses it has. It is set only to read the synapses of such a run.
    pub old_numerics: Option<u32>,
    /// Rounds to between 1 and [`MAX_DELAY_STEPS`] steps. For a list's column: uniform between its extremes.
    pub delay_ms: Value,
    /// The [`Value::extremes`] of that, which take a while to work out and are needed for every rank of a plan.
    pub(crate) delay_extremes_ms: (f64, f64),
    /// Which of the target's inputs the weights are added to.
    pub receptor: Receptor,
    /// What its synapses do besides passing spikes on. If they learn, `weight` is what they begin with.
    pub synapse: SynapseModel,
    /// Its weights are multiplied by what a spike carries in these slots of the source's `spike_factors`.
    pub slots: Vec<u32>,
    /// The slots of the variables of the source that its `on_pre` reads, in the order of the compiled model.
    pub carried_slots: Vec<u32>,
    /// The variables of the source that its passes read.
    pub source_variables: Vec<String>,
    /// How late all its synapses see those, unless each goes by its own delay.
    pub value_delay_steps: Option<Step>,
    /// In the order in which they are made.
    pub assignments: Vec<WeightAssignment>,
    /// Of a list in a run that goes on from a state.
    pub history: Option<crate::ListHistory>,
}

/// The longest delay that a synapse can hold.
pub const MAX_DELAY_STEPS: Step = 65_000;

/// One synapse, with network-wide neuron numbers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Synapse {
    /// The presynaptic neuron.
    pub source: NeuronId,
    /// The postsynaptic neuron.
    pub target: NeuronId,
    /// In the unit of the target's model.
    pub weight: f64,
    /// At least 1.
    pub delay_steps: Step,
}

impl Network {
    /// How many neurons there are.
    pub fn neuron_count(&self) -> u32 {
        self.populations.last().map_or(0, |population| population.neurons.end)
    }

    /// The index of the population that holds `neuron`.
    pub fn population_of(&self, neuron: NeuronId) -> usize {
        self.populations.partition_point(|population| population.neurons.end <= neuron)
    }

    /// Cuts `neurons` at the borders of populations, and gives each piece with its population's index.
    pub fn pieces(&self, neurons: Range<NeuronId>) -> impl Iterator<Item = PopulationRange> {
        let rest = self.populations.iter().enumerate().skip(self.population_of(neurons.start));
        rest.map(move |(index, all)| {
            (index, all.neurons.start.max(neurons.start)..all.neurons.end.min(neurons.end))
        })
        .take_while(|(_, piece)| !piece.is_empty())
    }

    /// The names of the recorded variables. Engines and stores know each by its place in this list, where `V_m` comes
    /// first even if it is not recorded.
    pub fn recorded_variables(&self) -> Vec<&str> {
        let traces = self.populations.iter().flat_map(|population| &population.traces);
        let others: BTreeSet<_> =
            traces.map(|trace| &*trace.variable).filter(|name| *name != "V_m").collect();
        ["V_m"].into_iter().chain(others).collect()
    }

    /// Whether anything in it is drawn as time passes, and so differs from trial to trial.
    pub fn has_noise(&self) -> bool {
        self.populations.iter().any(|population| population.dynamics.has_noise())
            || self.projections.iter().any(|projection| {
                projection.p_transmit().is_some()
                    || projection.synapse_equations().is_some_and(|it| it.compiled.has_noise())
            })
    }

    /// The neurons that a projection joins.
    pub fn ends(&self, projection: &Projection) -> Ends {
        projection.parts.as_deref().cloned().unwrap_or_else(|| {
            let [sources, targets] = [projection.source, projection.target]
                .map(|at| End::whole(self.populations[at].neurons.len() as u32));
            let overlap =
                if projection.allow_autapses { Overlap::default() } else { Overlap::whole(sources.size) };
            Ends { sources, targets, overlap }
        })
    }

    /// A projection's number of synapses. That is exact but for Bernoulli rules, and for how those between
    /// unions fall to each pair of populations.
    pub fn expected_synapses(&self, projection: &Projection) -> f64 {
        let mirrored =
            || self.opposite(projection).map_or(0.0, |it| self.expected_draws(&self.projections[it]));
        match projection.symmetry {
            Symmetry::None => self.expected_draws(projection),
            Symmetry::Mirrored => self.expected_draws(projection) + mirrored(),
            Symmetry::EachPairOnce => self.expected_draws(projection).midpoint(mirrored()),
        }
    }

    /// The same for the synapses that its rule gives, before any are mirrored.
    pub fn expected_draws(&self, projection: &Projection) -> f64 {
        let ends = self.ends(projection);
        if let Some(rule) = projection.rule.spatial() {
            return rule.synapses;
        }
        if projection.rule == Rule::OneToOne {
            return ends.one_to_one_synapses(&ends.targets.own()).into();
        }
        self.synapses_of_rule(projection) * ends.sources.own_share() * ends.targets.own_share()
    }

    /// The synapses that a projection's rule is expected to draw, for all pairs of populations together.
    pub fn synapses_of_rule(&self, projection: &Projection) -> f64 {
        let Ends { sources, targets, overlap } = self.ends(projection);
        projection.rule.expected_synapses(CandidatePairs::new(sources.size, targets.size, &overlap))
    }

    /// The length of the stretches over which a rate limit is judged, unless a launch has windows of a fixed length. It is
    /// 500 ms, so that a runaway cannot hide in the mean of a long time.
    pub fn rate_limit_steps(&self) -> Step {
        self.round_to_steps(500.0).max(1)
    }

    /// Rounds a delay to the nearest step. Halves go up, also those that division left a hair short.
    pub fn round_to_steps(&self, ms: f64) -> Step {
        ranvier_equations::nearest_steps(ms, self.dt_ms) as Step
    }

    /// Rounds a time up to the grid, unless it is on it but for the error of division.
    pub fn ceil_to_steps(&self, ms: f64) -> Step {
        crate::TimeGrid::new(self.dt_ms).first_step_from(ms)
    }

    /// The shortest and longest delay that a projection can have.
    pub fn delay_steps(&self, projection: &Projection) -> RangeInclusive<Step> {
        let (shortest, longest) = projection.delay_extremes_ms;
        self.round_to_steps(shortest)..=self.round_to_steps(longest)
    }

    /// The same for the timing of its spikes and of its synapses' own clock. If it ignores spikes, those have no delay.
    pub fn spike_delay_steps(&self, projection: &Projection) -> RangeInclusive<Step> {
        if projection.ignores_spikes() { 0..=0 } else { self.delay_steps(projection) }
    }

    /// Whether some of a projection's synapses may have a delay of 0. Their input is *early*: a spike at the end of one step
    /// acts at the beginning of the next, before the targets' equations are solved.
    pub fn has_zero_delays(&self, projection: &Projection) -> bool {
        *self.spike_delay_steps(projection).start() == 0
    }

    /// A spike stamped `s` cannot change the spikes or the samples of this projection's targets before step `s + lookahead`.
    pub fn lookahead_steps(&self, projection: &Projection) -> Step {
        let target = &self.populations[projection.target];
        let summed = target.signals.iter().flat_map(|signal| &signal.sampled).flat_map(|it| &it.names);
        let mut sampled = target.traces.iter().map(|trace| &trace.variable).chain(summed);
        let is_sampled = sampled.any(|variable| target.dynamics.takes_input_late(variable));
        let to_samples =
            self.delay_steps(projection).start() + target.input_lag_steps() - Step::from(is_sampled);
        to_samples.max(1).min(self.steps_to_sums(projection))
    }

    /// The fewest steps from a spike to the step that adds it to the state of this projection's targets, or of its synapses.
    pub fn steps_to_sums(&self, projection: &Projection) -> Step {
        let to_targets = self.spike_delay_steps(projection).start()
            + self.populations[projection.target].input_lag_steps();
        projection
            .stdp()
            .and_then(|stdp| stdp.latency_steps)
            .unwrap_or(to_targets.max(1) - projection.foresight())
    }

    /// The synapse model of the projections that bring a modulator's spikes to this plastic one.
    pub fn modulator_of(&self, projection: &Projection) -> crate::SynapseModel {
        let lookahead = self.steps_to_sums(projection);
        let foresight = projection.stdp().and_then(|stdp| stdp.deliver_steps).map_or(0, |_| lookahead);
        crate::SynapseModel::Modulator { lookahead, foresight }
    }

    /// The ms of each number of steps that a synapse's delay can have.
    pub fn delays_ms(&self) -> Vec<f64> {
        let longest = self.projections.iter().map(|it| *self.delay_steps(it).end()).max().unwrap_or(0);
        (0..=longest.min(MAX_DELAY_STEPS)).map(|steps| self.time_ms(steps)).collect()
    }

    /// After step `t`, only spikes stamped later than `t - memory` can still be on their way.
    pub fn memory_steps(&self) -> Step {
        self.projections
            .iter()
            .map(|projection| self.spike_delay_steps(projection).end() + 1)
            .max()
            .unwrap_or(0)
    }
}

impl Iaf {
    /// How many receptors it has. Excitation and inhibition have a current each, even where they decay alike,
    /// because a later run may give them different time constants.
    pub fn receptors(&self) -> usize {
        if matches!(self.shape, PscShape::Delta { .. }) { 1 } else { 2 }
    }

    /// Whether all neurons have the same parameters.
    pub fn are_alike(&self) -> bool {
        let mut all_constant = true;
        self.params.map(|value| all_constant &= value.as_constant().is_some());
        all_constant
    }

    /// Where weights with these extremes go. As in NEST, the sign of each weight decides.
    pub fn receptor_for(&self, extremes: (f64, f64)) -> Receptor {
        if self.receptors() == 1 { Receptor::Index(0) } else { Receptor::by_sign(extremes) }
    }
}

impl Dynamics {
    /// Whether they fire by themselves, whatever the network does.
    pub fn is_source(&self) -> bool {
        !matches!(self, Self::Iaf(_) | Self::Equations(_))
    }

    /// Their input from outside the network.
    pub fn stimulus(&self) -> (&[Drive], &[Current]) {
        match self {
            Self::Iaf(iaf) => (&iaf.drives, &iaf.currents),
            Self::Equations(model) => (&model.drives, &model.currents),
            _ => (&[], &[]),
        }
    }

    /// The rate of a source that fires at random.
    pub fn rate_hz(&self) -> Option<&[Span]> {
        match self {
            Self::PoissonSource(rate_hz) => Some(rate_hz),
            Self::RenewalSource(process) => Some(&process.rate_hz),
            _ => None,
        }
    }

    /// Whether they draw random numbers as time passes, and so differ from trial to trial.
    pub fn has_noise(&self) -> bool {
        let (drives, currents) = self.stimulus();
        let has_own = match self {
            Self::Iaf(_) | Self::SpikeSource(_) => false,
            Self::Equations(model) => model.compiled.has_noise(),
            Self::PoissonSource(_) | Self::RenewalSource(_) => true,
        };
        has_own || !drives.is_empty() || currents.iter().any(|current| current.noise.is_some())
    }

    /// The name and the unit of each quantity that can be recorded.
    pub fn recordables(&self) -> Vec<(&str, &str)> {
        match self {
            Self::Iaf(iaf) => iaf.shape.variables().to_vec(),
            Self::Equations(model) => {
                model.compiled.recordables.iter().map(|it| (&*it.name, &*it.unit)).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl Population {
    /// How many inputs each neuron sums apart from each other. A source has none.
    pub fn receptors(&self) -> usize {
        match &self.dynamics {
            Dynamics::Iaf(iaf) => iaf.receptors(),
            Dynamics::Equations(model) => model.compiled.receptors.len(),
            _ => 0,
        }
    }

    /// What is recorded of this `variable`, if anything.
    pub fn trace(&self, variable: &str) -> Option<&Trace> {
        self.traces.iter().find(|trace| trace.variable == variable)
    }

    /// A bound on the spikes of one of its neurons in one step, which also holds for those in flight from an earlier run.
    pub fn most_spikes_a_step(&self) -> u32 {
        match &self.dynamics {
            Dynamics::SpikeSource(trains) => trains.most_in_a_step,
            Dynamics::Equations(model) if !model.definition.spike_count.is_empty() => {
                SpikeTrains::ROOM_IN_A_STEP
            }
            Dynamics::RenewalSource(process)
                if matches!(process.intervals, IntervalDistribution::Gamma { .. }) =>
            {
                SpikeTrains::ROOM_IN_A_STEP
            }
            _ => 1,
        }
    }

    /// The steps between the arrival of input and its first effect on the voltage: a current needs one.
    pub fn input_lag_steps(&self) -> Step {
        match &self.dynamics {
            Dynamics::Iaf(iaf) if matches!(iaf.shape, PscShape::Exp | PscShape::Alpha) => 1,
            _ => 0,
        }
    }
}
