//! Synapses that read their sources' variables, for the projections of a random model.

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use serde_json::{Value as Json, json};

use super::Spread;
use crate::Model;

/// The synapse models that do. The first two are the library's.
pub(super) const MODELS: [&str; 5] =
    ["gap_junction", "graded_synapse", "by_two_values", "at_spikes", "in_both_ways"];

/// A copy of one projection's wiring, with synapses that read their sources.
#[derive(Clone, Debug)]
pub(super) struct Coupling {
    model: &'static str,
    weights: Spread,
    /// Decides its delays and its symmetry.
    variant: usize,
}

/// One for each of the first few projections.
pub(super) fn couplings() -> impl Strategy<Value = Vec<Coupling>> {
    let one = (select(&MODELS[..]), Spread::any(), 0..12usize);
    vec(one.prop_map(|(model, weights, variant)| Coupling { model, weights, variant }), 1..6)
}

/// Adds a projection for each of the `couplings`, with the ends and the rule of the next one that allows that.
pub(super) fn apply(model: &mut Model, couplings: &[Coupling]) {
    let Ok(network) = model.check() else { return };
    let mut definitions =
        model.tree.get("synapse_models").and_then(Json::as_object).cloned().unwrap_or_default();
    definitions.extend(own_models().as_object().cloned().unwrap_or_default());
    model.tree["synapse_models"] = definitions.into();
    let mut couplings = couplings.iter().peekable();
    for pairs in network.projections.chunk_by(|a, b| a.number == b.number) {
        let Some(coupling) = couplings.peek() else { return };
        let written = &model.tree["projections"][pairs[0].number];
        let kept = ["source", "target", "rule", "mask", "p", "delay", "receptor"];
        let mut projection =
            Json::from_iter(kept.into_iter().filter_map(|key| Some((key, written.get(key)?.clone()))));
        let synapses: f64 = pairs.iter().map(|it| network.expected_synapses(it)).sum();
        let indegree = synapses / f64::from(network.ends(&pairs[0]).targets.size);
        // The capacitance of these is so small that any such coupling would be too strong.
        let is_izhikevich = |at: usize| model.tree["populations"][at]["model"] == "izhikevich";
        if synapses > 20_000.0 || pairs.iter().any(|it| is_izhikevich(it.source) || is_izhikevich(it.target))
        {
            continue;
        }
        coupling.describe(&mut projection, indegree, network.dt_ms);
        let mut extended = model.clone();
        extended.tree["projections"].as_array_mut().expect("it has projections").push(projection);
        if extended.check().is_ok_and(|it| it.check_partners().is_ok()) {
            *model = extended;
            couplings.next();
        }
    }
}

impl Coupling {
    fn describe(&self, projection: &mut Json, indegree: f64, dt_ms: f64) {
        let weight = 1.0 / (indegree + 3.0);
        (projection["synapse_model"], projection["weight"]) =
            (self.model.into(), self.weights.between(weight, 2.0 * weight));
        let takes_spikes = MODELS[3..].contains(&self.model);
        if !takes_spikes {
            projection.as_object_mut().map(|it| it.remove("receptor"));
        }
        match self.model {
            "gap_junction" => projection["params"] = json!({"C_m": 250}),
            "by_two_values" => projection["params"] = json!({"gain": {"uniform": {"min": 1, "max": 9}}}),
            _ => {}
        }
        match self.variant % 4 {
            0 => projection["delay"] = 0.into(),
            1 => {
                projection["delay"] =
                    json!({"uniform": {"min": if takes_spikes { dt_ms } else { 0.0 }, "max": 50.0 * dt_ms}})
            }
            2 if self.model != "at_spikes" => {
                projection["value_delay"] = (dt_ms * (self.variant / 4) as f64).into()
            }
            _ => {}
        }
        if self.model == "in_both_ways" && !projection["delay"].is_number() {
            projection["delay"] = (3.0 * dt_ms).into();
        }
        if !takes_spikes && self.variant >= 8 {
            projection["symmetric"] = true.into();
        }
    }
}

fn own_models() -> Json {
    json!({
        "by_two_values": {
            "equations": "w : nS\nI_stim_post = w*gain*(mV + sin(V_m_pre/mV + t/ms)*V_m_post/9) : pA (summed)",
            "params": {"gain": 1}},
        "at_spikes": {
            "equations": "w : 1; da/dt = -a/(5*ms) : 1",
            "on_pre": "a += cos(V_m_pre/mV); weight = w*abs(sin(a + V_m_pre/mV))", "on_post": "a *= 0.5"},
        "in_both_ways": {
            "equations": "w : 1; ds/dt = (sin(V_m_pre/mV) - s)/(3*ms) : 1 (clock-driven)\nI_stim_post = w*s*20*pA : pA (summed)",
            "on_pre": "s += cos(V_m_pre/mV); weight = w"}})
}
