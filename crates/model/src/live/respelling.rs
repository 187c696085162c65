//! Stored edits that do not fit the stored model.
//!
//! A run of format 4 did not log a model that meant the same as its last. So a script could make an edit in place that
//! only its own spelling allowed. The reader gives the stored model such a spelling.

use serde_json::{Value as Json, json};

use super::values::changes_in_time;
use crate::{Network, Waveform, in_held_unit};

/// Lets the source with this index have the steady rate that its `network` has, and nothing that switches it.
pub(super) fn steady_rate(model: &mut Json, population: usize, network: &Network) {
    let Some(spans) = network.populations[population].dynamics.rate_hz() else { return };
    let params = &mut model["populations"][population]["params"];
    params["rate"] = match spans.first().map(|span| &span.waveform) {
        None => json!(0),
        Some(Waveform::Steady(rate_hz)) if rate_hz.as_constant().is_some() => json!(rate_hz.as_constant()),
        Some(_) if changes_in_time(&params["rate"]) => params["rate"]["values"][0].clone(),
        Some(_) => params["rate"].take(),
    };
    if let Some(params) = params.as_object_mut() {
        params.retain(|key, _| key != "start" && key != "stop");
    }
}

/// Lets the own equations of this `population` take any plain numbers.
pub(super) fn plain_definition(model: &mut Json, population: usize) {
    let name = model["populations"][population]["model"].as_str().unwrap_or_default().to_owned();
    let Some(Json::Object(definition)) = model.get_mut("neuron_models").and_then(|all| all.get_mut(name))
    else {
        return;
    };
    definition.shift_remove("requires");
    for default in
        definition.get_mut("params").and_then(Json::as_object_mut).into_iter().flat_map(|it| it.values_mut())
    {
        if let Some((number, unit)) = default.as_str().and_then(|text| in_held_unit(text).ok()) {
            *default = json!(format!("{number:?}*{unit}"));
        } else if let Some(flag) = default.as_bool() {
            *default = json!(u8::from(flag));
        }
    }
}
