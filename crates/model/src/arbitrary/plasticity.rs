//! Learning rules for the projections of a random model.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_plasticity::RULES;
use serde_json::{Value as Json, json};

use crate::Model;

/// How one projection learns. The time constants are short and the steps large, so that a short run has both
/// forgotten traces and weights at their bounds.
#[derive(Clone, Debug)]
pub(super) struct Learning {
    rule: &'static str,
    tau_ms: f64,
    exponent: f64,
    is_on: bool,
    is_recorded: bool,
}

/// One for each projection that a model can have.
pub(super) fn rules() -> impl Strategy<Value = Vec<Learning>> {
    let (taus_ms, exponents) = (select(&[0.3, 2.0, 20.0][..]), select(&[0.0, 0.4, 1.0][..]));
    let flags = (prop::bool::weighted(0.9), prop::bool::weighted(0.3));
    let names = [crate::schema::STATIC_SYNAPSE].into_iter().chain(RULES.iter().map(|rule| rule.name));
    let one = (select(Vec::from_iter(names)), taus_ms, exponents, flags).prop_map(
        |(rule, tau_ms, exponent, (is_on, is_recorded))| Learning {
            rule,
            tau_ms,
            exponent,
            is_on,
            is_recorded,
        },
    );
    vec(one, 20)
}

/// Gives each projection its rule, unless its weights or its targets do not allow that.
pub(super) fn apply(model: &mut Model, rules: &[Learning]) {
    let Ok(network) = model.check() else { return };
    for (pairs, learning) in network.projections.chunk_by(|a, b| a.number == b.number).zip(rules) {
        let (least, greatest) = pairs[0].weight.extremes();
        let w_max = 1.5 * if greatest > 0.0 { greatest } else { least };
        let Some(params) = learning.params(w_max) else { continue };
        let mut projection = model.tree["projections"][pairs[0].number].clone();
        (projection["synapse_model"], projection["params"]) = (learning.rule.into(), params);
        projection["learning"] = learning.is_on.into();
        if learning.is_recorded {
            projection["record"] = json!({
                "weights": {"targets": {"step": 7}, "interval": 20}, "histogram": {"interval": 30, "bins": 5}});
        }
        let mut alone = model.clone();
        alone.tree["projections"] = json!([projection]);
        if alone.check().is_ok() {
            model.tree["projections"][pairs[0].number] = projection;
        }
    }
}

impl Learning {
    fn params(&self, w_max: f64) -> Option<Json> {
        let (Self { tau_ms, exponent, .. }, step) = (self, w_max.abs() / 20.0);
        Some(match self.rule {
            "stdp_synapse" => {
                json!({"Wmax": w_max, "tau_plus": tau_ms, "lambda": 0.1, "mu_plus": exponent, "mu_minus": exponent})
            }
            // Depression grows with the weight and potentiation does not, so this cannot run away.
            "stdp_pl_synapse_hom" if w_max > 0.0 => {
                json!({"Wmax": 1e3 * w_max.max(1.0), "tau_plus": tau_ms, "lambda": 0.01, "mu": exponent / 4.0})
            }
            "stdp_triplet_synapse" => {
                json!({"Wmax": w_max, "tau_plus": tau_ms, "Aplus": step, "Aminus": step, "Aplus_triplet": step})
            }
            "vogels_sprekeler_synapse" => json!({"Wmax": w_max, "tau": tau_ms, "eta": step, "alpha": 1}),
            "stdp_pl_synapse_hom" | crate::schema::STATIC_SYNAPSE => return None,
            other => panic!("give {other} parameters here, so that the tests on random models use it"),
        })
    }
}
