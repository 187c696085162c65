//! Pfister and Gerstner (2006), J Neurosci 26:9673, with all spikes interacting. A pair of spikes counts for more
//! if the neuron that fires second has fired shortly before.

use fearless_simd::Simd;

use crate::doubles::Doubles;
use crate::rule::Allowed::{NotNegative, NotZero, TimeConstant};
use crate::rule::{LearningRule, RuleParameter, RuleValues, at_most, not_negative, parameter};

#[derive(Clone, Copy)]
pub struct Triplet {
    a_plus: f64,
    a_minus: f64,
    a_plus_triplet: f64,
    a_minus_triplet: f64,
    w_max: f64,
}

impl LearningRule for Triplet {
    const NAME: &str = "stdp_triplet_synapse";
    const PARAMETERS: &[RuleParameter] = &[
        parameter("tau_plus", 16.8, TimeConstant),
        parameter("tau_plus_triplet", 101.0, TimeConstant),
        parameter("Aplus", 5e-10, NotNegative),
        parameter("Aminus", 7e-3, NotNegative),
        parameter("Aplus_triplet", 6.2e-3, NotNegative),
        parameter("Aminus_triplet", 2.3e-4, NotNegative),
        parameter("Wmax", 100.0, NotZero),
        parameter("Kplus", 0.0, NotNegative),
        parameter("Kplus_triplet", 0.0, NotNegative),
    ];

    fn new(parameters: &RuleValues) -> Self {
        Self {
            a_plus: parameters.get("Aplus"),
            a_minus: parameters.get("Aminus"),
            a_plus_triplet: parameters.get("Aplus_triplet"),
            a_minus_triplet: parameters.get("Aminus_triplet"),
            w_max: parameters.get("Wmax").abs(),
        }
    }

    #[inline(always)]
    fn after_post<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, own_slow: Doubles<S>) -> Doubles<S> {
        at_most(weight + trace * (own_slow * self.a_plus_triplet + self.a_plus), self.w_max)
    }

    #[inline(always)]
    fn after_pre<S: Simd>(&self, weight: Doubles<S>, trace: Doubles<S>, own_slow: Doubles<S>) -> Doubles<S> {
        not_negative(weight - trace * (own_slow * self.a_minus_triplet + self.a_minus))
    }
}
