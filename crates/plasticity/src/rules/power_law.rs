//! Morrison et al. (2007), Neural Comput 19:1437. Potentiation is a power of the weight, and depression is
//! proportional to it. Nothing bounds the weights from above.

use fearless_simd::Simd;

use crate::doubles::Doubles;
use crate::math::power;
use crate::rule::Allowed::{NotNegative, Positive, TimeConstant};
use crate::rule::{LearningRule, RuleParameter, RuleValues, not_negative, parameter};

#[derive(Clone, Copy)]
pub struct PowerLaw {
    lambda: f64,
    alpha: f64,
    mu: f64,
}

impl LearningRule for PowerLaw {
    const NAME: &str = "stdp_pl_synapse_hom";
    const PARAMETERS: &[RuleParameter] = &[
        parameter("tau_plus", 20.0, TimeConstant),
        parameter("lambda", 0.1, NotNegative),
        parameter("alpha", 1.0, NotNegative),
        parameter("mu", 0.4, NotNegative),
        parameter("Wmax", f64::INFINITY, Positive),
        parameter("Kplus", 0.0, NotNegative),
    ];
    const IS_BOUNDED: bool = false;

    fn new(parameters: &RuleValues) -> Self {
        Self { lambda: parameters.get("lambda"), alpha: parameters.get("alpha"), mu: parameters.get("mu") }
    }

    #[inline(always)]
    fn after_post<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        weight + power(weight, self.mu) * self.lambda * trace
    }

    #[inline(always)]
    fn after_pre<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        not_negative(weight - weight * (self.lambda * self.alpha) * trace)
    }
}
