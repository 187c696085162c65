//! The names and the defaults of the models that come with Ranvier, for the fronts that offer them to scripts.

use serde_json::{Map, Value as Json, json};

use crate::{library, schema};

/// Each neuron model with the `params` that it declares, where a list has a name like `tau_syn[k]`. A built-in model
/// has only its flags here, and [`Dynamics::named_params`](crate::Dynamics::named_params) gives its numbers.
pub fn neuron_models() -> Map<String, Json> {
    let built_in = schema::POPULATION_MODELS.iter().filter(|name| !name.ends_with("_source")).map(|&name| {
        let flags = schema::params(name).iter().filter(|&&key| key == "refractory_input");
        (name, flags.map(|&flag| (flag, false)).collect())
    });
    let of_library =
        library::names().filter_map(|name| Some((name, library::definition(name)?["params"].take())));
    built_in.chain(of_library).map(|(name, params)| (name.to_owned(), params)).collect()
}

/// Each synapse model with whether it `learns`, and its `params`. One whose default depends on the weights is `null`.
pub fn synapse_models() -> Map<String, Json> {
    let describe = |name: &str| {
        let rule = ranvier_plasticity::RULES.iter().find(|rule| rule.name == name);
        let of_rule = rule.iter().flat_map(|rule| rule.parameters).map(|it| (it.name, it.default));
        let params: Json = schema::short_term_defaults(name).iter().copied().chain(of_rule).collect();
        (name.to_owned(), json!({"learns": rule.is_some(), "params": params}))
    };
    let of_library = library::synapse_names().filter_map(|name| {
        Some((
            name.to_owned(),
            json!({"learns": true, "params": library::synapse_definition(name)?["params"]}),
        ))
    });
    schema::synapse_models().into_iter().map(describe).chain(of_library).collect()
}
