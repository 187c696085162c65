//! Synapses that act on a clock, for the projections of a random model.

use proptest::collection::vec;
use proptest::prelude::*;
use serde_json::{Value as Json, json};

use crate::{Model, Network, Projection};

/// The synapse models that have passes, each with a variable besides the weight.
pub(super) const CLOCKED: [(&str, &str); 4] =
    [("calcium", "c"), ("saturating", "s"), ("pruning", "alive"), ("scaling", "pre")];

/// For each projection that a model can have, a number that decides what becomes of it.
pub(super) fn variants() -> impl Strategy<Value = Vec<usize>> {
    vec(0..5040usize, 20)
}

/// Normalises some of the projections that learn, and gives some of the static ones a model with passes, where that is allowed.
pub(super) fn apply(model: &mut Model, variants: &[usize]) {
    let Ok(network) = model.check() else { return };
    let mut synapse_models = own_models(network.dt_ms);
    let known = model.tree["synapse_models"].as_object().cloned().unwrap_or_default();
    synapse_models.as_object_mut().expect("it is a table").extend(known);
    model.tree["synapse_models"] = synapse_models;
    for (pairs, &variant) in network.projections.chunk_by(|a, b| a.number == b.number).zip(variants) {
        let mut projection = model.tree["projections"][pairs[0].number].clone();
        if pairs[0].stdp().is_none() || variant % 3 == 0 {
            give_model(&mut projection, &network, &pairs[0], variant);
        }
        if variant % 7 < 4 {
            let (every, method) = ([1, 3, 20][variant / 7 % 3], ["divide", "subtract"][variant / 21 % 2]);
            projection["normalise"] = json!({"every": every, "start": network.dt_ms, "method": method});
        }
        let mut alone = model.clone();
        alone.tree["projections"] = json!([projection]);
        if alone.check().is_ok() {
            model.tree["projections"][pairs[0].number] = projection;
        }
    }
}

fn give_model(projection: &mut Json, network: &Network, pair: &Projection, variant: usize) {
    let ((name, variable), (least, greatest)) =
        (CLOCKED[variant / 3 % CLOCKED.len()], pair.weight.extremes());
    let table = projection.as_object_mut().expect("it is a table");
    for key in ["axonal_delay", "latency", "modulator"] {
        table.remove(key);
    }
    projection["synapse_model"] = name.into();
    projection["params"] = json!({"Wmax": 1.5 * if greatest > 0.0 { greatest } else { least }, "tau": 5});
    if variant.is_multiple_of(5) {
        projection["params"]["tau"] = json!({"uniform": {"min": 3, "max": 30}});
    }
    let record = |variable| json!({"variable": variable, "targets": {"step": 7}, "interval": 10});
    projection["record"] = if variant.is_multiple_of(2) {
        json!({"weights": [record("w"), record(variable)]})
    } else {
        json!({})
    };
    let steps = *network.delay_steps(pair).start();
    let is_axonal = (variant / 12).is_multiple_of(3);
    if name == "saturating" || is_axonal || steps == 0 {
        projection["delay"] =
            network.time_ms(if (variant / 36).is_multiple_of(4) { 0 } else { steps }).into();
    }
    if is_axonal {
        projection["axonal_delay"] = projection["delay"].clone();
    }
}

/// A noisy rule with a threshold of calcium, a saturating conductance that only acts through its sum, a rule that prunes and
/// regrows, and one whose pass changes a variable that follows an equation between events.
fn own_models(dt_ms: f64) -> Json {
    let (weights, params) =
        (json!({"min": "min(Wmax, 0)", "max": "max(Wmax, 0)"}), json!({"tau": 1, "Wmax": 1}));
    json!({
        "calcium": {
            "equations": "dw/dt = ((Wmax - w)*(c > 1.2) - w*(c > 0.8)/3)/(20*ms) + Wmax*xi/300 : 1 (clock-driven)\n\
                dc/dt = -c/tau + sin(V_m_post/mV + t/ms)/(90*ms) : 1 (clock-driven); dpost/dt = -post/(9*ms) : 1",
            "on_pre": "c += 0.7; w *= 1 - min(post, 1)/50", "on_post": "c += 0.9; post += 1",
            "weights": weights, "params": params},
        "saturating": {
            "equations": "w : 1; ds/dt = -s/(20*ms) + x*(1 - s)/(9*ms) : 1 (clock-driven); dx/dt = -x/tau : 1\n\
                I_stim_post = s*w/Wmax*tanh(-V_m_post/(60*mV))*5*pA/N_incoming : pA (summed)",
            "method": "rk2", "on_pre": "x = 1", "on_post": "s *= 0.9", "weights": weights, "params": params},
        "pruning": {
            "equations": "w : 1; alive : 1; dpre/dt = -pre/tau : 1; mean = sum(w*alive)/max(sum(alive), 1) : 1",
            "on_pre": "weight = w*alive; pre += 1; w *= 0.98", "on_post": "w += Wmax*pre/20", "initial": "alive = 1",
            "periodic": [
                {"every": 7, "statements": "alive = alive and (abs(w) >= abs(mean) or rand() > 0.3)"},
                {"every": 4, "start": 3.0 * dt_ms, "statements":
                    "alive = alive or rand() < 1 - sum(alive)/N_incoming; w += randn()*sqrt(sum((w - mean)**2))/N_incoming"}],
            "weights": weights, "params": params},
        "scaling": {
            "equations": "dw/dt = (Wmax/2 - w)/(50*ms) : 1; dpre/dt = -pre/tau : 1; dpost/dt = -post/(9*ms) : 1",
            "on_pre": "pre += 1; w -= Wmax*post/30", "on_post": "post += 1; w += Wmax*pre/30",
            "post_update": "mean_post += (V_m_post - mean_post)/4",
            "update": "w *= 1 + sin(mean_post/mV)/1000",
            "periodic": {"every": 5, "statements": "pre /= 1 + sum(pre)/N_incoming"},
            "weights": weights, "params": params}})
}
