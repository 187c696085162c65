//! Gütig et al. (2003), J Neurosci 23:3697. Each change is a power of the distance to the bound that it moves towards.
//! With exponents of 0 that is the additive rule of Song et al. (2000), and with 1 the multiplicative one.

use fearless_simd::Simd;

use crate::doubles::Doubles;
use crate::math::power;
use crate::rule::Allowed::{NotNegative, NotZero, TimeConstant};
use crate::rule::{LearningRule, RuleParameter, RuleValues, at_most, not_negative, parameter};

#[derive(Clone, Copy)]
pub struct Guetig {
    lambda: f64,
    alpha: f64,
    mu_plus: f64,
    mu_minus: f64,
    w_max: f64,
}

impl LearningRule for Guetig {
    const NAME: &str = "stdp_synapse";
    const PARAMETERS: &[RuleParameter] = &[
        parameter("tau_plus", 20.0, TimeConstant),
        parameter("lambda", 0.01, NotNegative),
        parameter("alpha", 1.0, NotNegative),
        parameter("mu_plus", 1.0, NotNegative),
        parameter("mu_minus", 1.0, NotNegative),
        parameter("Wmax", 100.0, NotZero),
        parameter("Kplus", 0.0, NotNegative),
    ];

    fn new(parameters: &RuleValues) -> Self {
        Self {
            lambda: parameters.get("lambda"),
            alpha: parameters.get("alpha"),
            mu_plus: parameters.get("mu_plus"),
            mu_minus: parameters.get("mu_minus"),
            w_max: parameters.get("Wmax").abs(),
        }
    }

    #[inline(always)]
    fn after_post<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        let share = weight / self.w_max;
        at_most(share + power(-share + 1.0, self.mu_plus) * self.lambda * trace, 1.0) * self.w_max
    }

    #[inline(always)]
    fn after_pre<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        let share = weight / self.w_max;
        not_negative(share - power(share, self.mu_minus) * (self.alpha * self.lambda) * trace) * self.w_max
    }
}
