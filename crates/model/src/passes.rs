//! When the synapses of a projection all run the same statements, and the statement that `normalise` stands for.

use std::fmt;

use ranvier_equations::{SynapsePass, SynapsePasses};
use serde::{Deserialize, Serialize};

use crate::{Projection, Stdp, StdpRule, Step};

/// The steps at whose end a periodic pass comes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PassPeriod {
    /// The first of them.
    pub start: Step,
    /// The distance from one to the next.
    pub every: Step,
}

/// Puts the sum of the weights onto each target back, at regular times.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Normalisation {
    /// How the weights share the change.
    pub method: NormalisationMethod,
    /// Without one, each target returns to its own sum of time 0.
    pub sum: Option<f64>,
}

/// How the weights onto one target are brought to their sum.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum NormalisationMethod {
    /// All are multiplied by one factor.
    Divide,
    /// One amount is added to all.
    Subtract,
}

impl PassPeriod {
    /// The first such step from this `step` on.
    pub fn next(self, step: Step) -> Step {
        let periods = step.saturating_sub(self.start).div_ceil(self.every);
        self.start.saturating_add(periods.saturating_mul(self.every))
    }
}

/// Writes it as a periodic statement of a synapse model.
impl fmt::Display for Normalisation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let wanted = self.sum.map_or("first_sum(w)".to_owned(), |sum| format!("{sum:?}"));
        match self.method {
            NormalisationMethod::Divide => write!(f, "w *= {wanted}/sum(w) if sum(w) != 0 else 1"),
            NormalisationMethod::Subtract => write!(f, "w += ({wanted} - sum(w))/first_sum(1)"),
        }
    }
}

impl Stdp {
    /// Its passes, for synapses that hold all their variables. Its [`periods`](Self::periods) are in the order of the periodic ones.
    pub fn passes(&self) -> &SynapsePasses {
        match &self.rule {
            StdpRule::Traces(rule) => &rule.passes,
            StdpRule::Equations(equations) => &equations.compiled.events.passes,
        }
    }

    /// Whether its synapses take their targets' events before a periodic `pass`. Lazy ones do that no more than before a read,
    /// unless the pass moves them on in time.
    pub fn catches_up_for(&self, pass: &SynapsePass) -> bool {
        let StdpRule::Equations(equations) = &self.rule else { return false };
        !pass.sweeps.is_empty() && (pass.uses_clock || !equations.definition.is_lazy)
    }
}

impl Projection {
    /// See [`Stdp::ends_on_ordered_receptor`].
    pub fn ends_on_ordered_receptor(&self) -> bool {
        self.stdp().is_some_and(|stdp| stdp.ends_on_ordered_receptor)
    }

    /// Whether its synapses are all visited before each step of their targets.
    pub fn has_step_pass(&self) -> bool {
        self.stdp().is_some_and(|it| it.passes().step.is_some())
    }

    /// Whether its passes are expected to take more time than its spikes, if a step has `dt_ms`. Its synapses are then kept in the
    /// order that suits the passes.
    pub fn has_frequent_passes(&self, dt_ms: f64) -> bool {
        /// At this period both orders take the same time, if the sources fire at about 8 Hz.
        const LONGEST_MS: f64 = 50.0;
        let Some(stdp) = self.stdp() else { return false };
        let mut periodic = stdp.passes().periodic.iter().zip(&stdp.periods);
        self.has_step_pass()
            || periodic.any(|(pass, it)| !pass.sweeps.is_empty() && f64::from(it.every) * dt_ms <= LONGEST_MS)
    }

    /// Whether a spike of its sources passes anything on to a receptor. Synapses with a summed variable need not, and those onto a
    /// source of spikes cannot.
    pub fn passes_on(&self) -> bool {
        self.synapse_equations().is_none_or(|it| it.compiled.passes_on)
            && self.stdp().is_none_or(|it| !it.ends_on_sources)
    }

    /// What its passes take for one synapse in the average step of `dt_ms`, in units of one addition.
    pub fn cost_of_passes(&self, dt_ms: f64) -> f64 {
        /// That of looking for the events of its target that a synapse has yet to take.
        const CATCH_UP: f64 = 150.0;
        let Some(stdp) = self.stdp() else { return 0.0 };
        // Values that lie by target stay where they are, and others are copied one by one.
        let moving = if self.has_frequent_passes(dt_ms) { 4.0 } else { 14.0 };
        let has_on_post = self.synapse_equations().is_some_and(|it| it.compiled.events.on_post.is_some());
        let periodic = stdp.passes().periodic.iter().zip(&stdp.periods).filter(|it| !it.0.sweeps.is_empty());
        let periodic = periodic.map(|(pass, it)| {
            (pass.cost(moving) + if has_on_post && stdp.catches_up_for(pass) { CATCH_UP } else { 0.0 })
                / f64::from(it.every)
        });
        periodic.chain(stdp.passes().step.iter().map(|it| it.cost(moving))).fold(0.0, |sum, cost| sum + cost)
    }
}
