//! Vogels et al. (2011), Science 334:1569, for inhibitory synapses. Spikes that are close together strengthen the
//! synapse in either order, and each presynaptic spike weakens it. That holds the target near one rate.

use fearless_simd::Simd;

use crate::doubles::Doubles;
use crate::rule::Allowed::{NotNegative, NotZero, TimeConstant};
use crate::rule::{LearningRule, RuleParameter, RuleValues, at_most, not_negative, parameter};

#[derive(Clone, Copy)]
pub struct VogelsSprekeler {
    eta: f64,
    alpha: f64,
    w_max: f64,
}

impl LearningRule for VogelsSprekeler {
    const NAME: &str = "vogels_sprekeler_synapse";
    const PARAMETERS: &[RuleParameter] = &[
        parameter("tau", 20.0, TimeConstant),
        parameter("eta", 0.001, NotNegative),
        parameter("alpha", 0.12, NotNegative),
        parameter("Wmax", 1.0, NotZero),
        parameter("Kplus", 0.0, NotNegative),
    ];
    const TAU_PLUS: &str = "tau";

    fn new(parameters: &RuleValues) -> Self {
        Self {
            eta: parameters.get("eta"),
            alpha: parameters.get("alpha"),
            w_max: parameters.get("Wmax").abs(),
        }
    }

    #[inline(always)]
    fn after_post<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        at_most(weight + trace * self.eta, self.w_max)
    }

    #[inline(always)]
    fn after_pre<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, _: Doubles<S>) -> Doubles<S> {
        not_negative(at_most(weight + trace * self.eta, self.w_max) - self.alpha * self.eta)
    }
}
