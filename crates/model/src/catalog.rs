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

/// The equations of a neuron model of the library, as an entry of `neuron_models` has them.
pub fn neuron_definition(name: &str) -> Option<Json> {
    library::definition(name)
}

/// Each synapse model with whether it `learns`, and its `params`. One whose default depends on the weights is `null`.
/// A model that is written as equations also has its whole `definition`.
pub fn synapse_models() -> Map<String, Json> {
    let describe = |name: &str| {
        let rule = ranvier_plasticity::RULES.iter().find(|rule| rule.name == name);
        let of_rule = rule.iter().flat_map(|rule| rule.parameters).map(|it| (it.name, it.default));
        let params: Json = schema::short_term_defaults(name).iter().copied().chain(of_rule).collect();
        (name.to_owned(), json!({"learns": rule.is_some(), "params": params}))
    };
    let of_library = library::synapse_names().filter_map(|name| {
        let definition = library::synapse_definition(name)?;
        let facts = json!({"learns": true, "params": definition["params"], "definition": definition});
        Some((name.to_owned(), facts))
    });
    schema::synapse_models().into_iter().map(describe).chain(of_library).collect()
}
