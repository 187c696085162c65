//! Learning rules for the projections of a random model.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use ranvier_plasticity::RULES;
use serde_json::{Value as Json, json};

use crate::Model;

/// The synapse models that are made of equations.
pub(super) const OF_EQUATIONS: [&str; 7] = [
    "stdp_dopamine_synapse",
    "stdp_nn_restr_synapse",
    "depressing",
    "by_voltage",
    "relaxing",
    "triplet",
    "counting",
];

/// How one projection learns. The time constants are short and the steps large, so that a short run has both
/// forgotten traces and weights at their bounds.
#[derive(Clone, Debug)]
pub(super) struct Learning {
    rule: &'static str,
    tau_ms: f64,
    exponent: f64,
    is_on: bool,
    is_recorded: bool,
    /// Decides the axonal delay or the latency, and the modulator.
    variant: usize,
}

/// One for each projection that a model can have.
pub(super) fn rules() -> impl Strategy<Value = Vec<Learning>> {
    let (taus_ms, exponents) = (select(&[0.3, 2.0, 20.0][..]), select(&[0.0, 0.4, 1.0][..]));
    let flags = (prop::bool::weighted(0.9), prop::bool::weighted(0.3));
    let names = [crate::schema::STATIC_SYNAPSE].into_iter().chain(RULES.iter().map(|rule| rule.name));
    let names = names.chain(OF_EQUATIONS);
    let one = (select(Vec::from_iter(names)), taus_ms, exponents, flags, 0..60usize).prop_map(
        |(rule, tau_ms, exponent, (is_on, is_recorded), variant)| Learning {
            rule,
            tau_ms,
            exponent,
            is_on,
            is_recorded,
            variant,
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
        let Some(mut params) = learning.params(w_max) else {
            continue;
        };
        // A built-in rule then follows equations.
        if let Some(tau) = params.get_mut("tau_plus").filter(|_| learning.variant % 4 == 3) {
            *tau = json!({"uniform": {"min": learning.tau_ms, "max": 30}});
        }
        let mut projection = model.tree["projections"][pairs[0].number].clone();
        (projection["synapse_model"], projection["params"]) = (learning.rule.into(), params);
        projection["learning"] = learning.is_on.into();
        if learning.is_recorded {
            let other = OF_EQUATIONS
                .into_iter()
                .zip(["c", "pre", "x", "a", "y", "slow_post", "sum"])
                .find(|it| it.0 == learning.rule);
            let record = |variable| json!({"variable": variable, "targets": {"step": 7}, "interval": 20});
            let records = Vec::from_iter(["w"].into_iter().chain(other.map(|it| it.1)).map(record));
            projection["record"] = json!({"weights": records, "histogram": {"interval": 30, "bins": 5}});
            projection["record"]["at_spikes"] = json!({"variable": other.map_or("w", |it| it.1)});
        }
        let (steps, variant) = (network.delay_steps(&pairs[0]), learning.variant);
        match variant % 5 {
            _ if *steps.start() == 0 => projection["delay"] = 0.into(),
            0 => {
                projection["axonal_delay"] =
                    network.time_ms(steps.start() - u32::from(steps.start() < steps.end())).into()
            }
            1 => projection["axonal_delay"] = network.time_ms(steps.start() / 2).into(),
            2 => projection["latency"] = network.time_ms(steps.start().div_ceil(3)).into(),
            _ => {}
        }
        if learning.rule == "stdp_dopamine_synapse" {
            let modulator = &network.populations[variant % network.populations.len()].name;
            projection["modulator"] = json!({"population": modulator, "neurons": {"step": 40}});
        }
        let is_source = |it: &&crate::Population| it.dynamics.is_source();
        // A rule in space has been fitted to its targets.
        let ends_on_source = variant % 7 == 6 && pairs[0].rule.spatial().is_none();
        if let Some(source) = network.populations.iter().find(is_source).filter(|_| ends_on_source) {
            projection["target"] = source.name.as_str().into();
            projection.as_object_mut().map(|it| it.shift_remove("receptor"));
        }
        let mut alone = model.clone();
        alone.tree["synapse_models"] = own_models();
        alone.tree["projections"] = json!([projection]);
        if alone.check().is_ok() {
            model.tree["synapse_models"] = own_models();
            model.tree["projections"][pairs[0].number] = projection;
        }
    }
}

/// One that also depresses, with a drawn parameter, one that reads its target's voltage, and one whose weight relaxes and is
/// followed by another variable. In the last two, the neurons hold all variables but the weight. Those of `counting` depend
/// on the delay, so its targets hold theirs only if all delays are the same.
fn own_models() -> Json {
    let weights = json!({"min": "min(Wmax, 0)", "max": "max(Wmax, 0)"});
    json!({
        "depressing": {
            "equations": "w : 1; dx/dt = (1 - x)/tau : 1; da/dt = -a/tau : 1",
            "on_pre": "weight = w*min(x, 1); x *= 0.5 + rand()/5; a += 1; w *= 0.98",
            "on_post": "w += Wmax*a/20",
            "initial": "x = 1", "weights": weights, "params": {"tau": 1, "Wmax": 1}},
        "relaxing": {
            "equations": "dw/dt = (Wmax/2 - w)/tau : 1; dy/dt = (w - y)/(9*ms) : 1",
            "on_pre": "w += y/20", "on_post": "w *= 0.9",
            "weights": weights, "params": {"tau": 1, "Wmax": 1}},
        "triplet": {
            "equations": "w : 1; dx/dt = (1 - x)/(7*ms) : 1; da/dt = -a/tau : 1; db/dt = -b/tau : 1; dslow_post/dt = -slow_post/(30*ms) : 1",
            "on_pre": "w -= Wmax*b*x*(1 + randn()/9)/30; weight = w*min(x, 1); x *= 0.7; a += 1",
            "on_post": "w += Wmax*a*(1 + slow_post)/30; b += 1; slow_post += 1",
            "initial": "x = 1", "weights": weights, "params": {"tau": 1, "Wmax": 1}},
        "counting": {
            "equations": "w : 1; last : ms; dsum/dt = (1 - sum)/tau : 1",
            "on_pre": "w += Wmax*sin(sum + V_m_post/mV)/20; last = t",
            "on_post": "sum += Wmax*cos(V_m_post/mV + t/ms); w += Wmax*sin(sum + last/ms)/20",
            "initial": "sum = 2", "weights": weights, "params": {"tau": 1, "Wmax": 1}},
        "by_voltage": {
            "equations": "w : 1; da/dt = -a/tau : 1",
            "on_pre": "w += Wmax*sin(V_m_post/mV)/20; a += 1",
            "on_post": "w += Wmax*a*cos(V_m_post/mV + t/ms)/20",
            "post_update": "mean_post += (V_m_post - mean_post)/4 + sin(t/ms)*mV",
            "post_event": "sin(mean_post/mV) > 0.97", "post_delays": "V_m_post = 2*ms",
            "weights": weights, "params": {"tau": 1, "Wmax": 1}}})
}

impl Learning {
    fn params(&self, w_max: f64) -> Option<Json> {
        let (Self { tau_ms, exponent, .. }, step) = (self, w_max.abs() / 20.0);
        Some(match self.rule {
            "stdp_dopamine_synapse" => {
                json!({"Wmin": w_max.min(0.0), "Wmax": w_max.max(0.0), "tau_plus": tau_ms, "tau_n": 5, "A_plus": step, "A_minus": step, "b": exponent / 50.0})
            }
            "depressing" | "relaxing" => {
                json!({"Wmax": w_max, "tau": {"uniform": {"min": tau_ms, "max": 30}}})
            }
            "by_voltage" | "triplet" | "counting" => json!({"Wmax": w_max, "tau": tau_ms}),
            "stdp_synapse" | "stdp_nn_restr_synapse" => {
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
