//! The trait that a learning rule implements, its parameters, and helpers for its formulas.

use fearless_simd::Simd;
use serde::{Deserialize, Serialize};

use crate::doubles::Doubles;

/// The formulas of a rule. Weights are magnitudes here: they have the sign of `Wmax` everywhere else.
///
/// A *trace* rises by 1 at each spike of a neuron, and decays exponentially. A *slow* trace is a second one, with a
/// time constant of its own, and is read just before the spike that it goes with.
pub(crate) trait LearningRule: Copy + Send + Sync + 'static {
    /// NEST's name for the synapse model.
    const NAME: &str;
    /// With NEST's names and defaults. Each rule has a `Wmax` and a `Kplus`, the first value of the presynaptic trace.
    const PARAMETERS: &[RuleParameter];
    /// The parameter that is the time constant of the presynaptic trace.
    const TAU_PLUS: &str = "tau_plus";
    /// Whether weights stop at `Wmax`. If not, a weight that passes it is an error.
    const IS_BOUNDED: bool = true;

    fn new(parameters: &RuleValues) -> Self;

    /// The weight after a postsynaptic spike, which finds the presynaptic `trace`. `own_slow` is postsynaptic.
    fn after_post<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, own_slow: Doubles<S>) -> Doubles<S>;

    /// The weight after a presynaptic spike, which finds the postsynaptic `trace`. `own_slow` is presynaptic.
    fn after_pre<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, own_slow: Doubles<S>) -> Doubles<S>;
}

/// A number that a rule takes.
pub struct RuleParameter {
    /// Such as `lambda`.
    pub name: &'static str,
    /// Infinite for the `Wmax` of a rule without a bound, where it follows from the initial weights.
    pub default: f64,
    /// The values that make sense.
    pub allowed: Allowed,
}

/// The kinds of range that a [`RuleParameter`] can have.
#[derive(Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the names say it")]
pub enum Allowed {
    TimeConstant,
    Positive,
    NotNegative,
    NotZero,
}

pub(crate) const fn parameter(name: &'static str, default: f64, allowed: Allowed) -> RuleParameter {
    RuleParameter { name, default, allowed }
}

/// The value of each parameter of a synapse model, by its name.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RuleValues(pub Vec<(String, f64)>);

impl RuleValues {
    /// `None` if the model has no such parameter.
    pub fn find(&self, name: &str) -> Option<f64> {
        self.0.iter().find(|(own, _)| own == name).map(|&(_, value)| value)
    }

    /// # Panics
    /// If the model has no such parameter.
    pub fn get(&self, name: &str) -> f64 {
        self.find(name).unwrap_or_else(|| panic!("the synapse model has no {name}"))
    }
}

/// The lesser of the two.
#[inline(always)]
pub(crate) fn at_most<S: Simd>(weight: Doubles<S>, most: f64) -> Doubles<S> {
    weight.where_below([weight, weight.each(most)], weight.each(most))
}

/// 0 in place of a negative weight. A NaN, which comes of a weight that has overflowed, stays to be found.
#[inline(always)]
pub(crate) fn not_negative<S: Simd>(weight: Doubles<S>) -> Doubles<S> {
    weight.each(0.0).where_below([weight, weight.each(0.0)], weight)
}
