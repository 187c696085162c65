//! The JSON Schema of model files, with which editors complete keys and mark misspelt ones.
//!
//! It is made from the lists of keys that the checks use, and from the library of neuron models, so it offers exactly
//! what they accept. A new key needs no change here: it may then hold anything, until [`shape`] says more. Only keys
//! and a few kinds of values are constrained. Whether a model makes sense is for [`Model::check`](crate::Model::check).

use serde_json::{Map, Value as Json, json};

use crate::{library, schema};

/// The schema, in draft 7, which is the one that all editors know.
pub fn json_schema() -> Json {
    let mut root = table("model", schema::MODEL);
    root["$schema"] = "http://json-schema.org/draft-07/schema#".into();
    root["title"] = "A Ranvier model".into();
    root["required"] = json!(["populations"]);
    let mut signal = table("signal", &[schema::SCHEDULE, schema::WAVEFORMS, schema::EXCEPTIONS].concat());
    signal["items"] = reference("signal");
    let mut value = table("value", &[schema::DISTRIBUTIONS, schema::EXCEPTIONS].concat());
    value["items"] = reference("value");
    let mut end = table("part", schema::PART);
    end["items"] = reference("end");
    root["definitions"] = json!({ "value": value, "signal": signal, "end": end, "population": population() });
    root
}

/// Says what the `keys` may hold if the value is a table, and that it has no others.
fn table(name: &str, keys: &[&str]) -> Json {
    let property = |key: &&str| {
        let shape = shape(name, key);
        let described = match description(name, key) {
            // In draft 7 a reference hides all that stands beside it.
            Some(description) => json!({ "description": description, "allOf": [shape] }),
            None => shape,
        };
        (key.to_string(), described)
    };
    json!({ "properties": keys.iter().map(property).collect::<Map<_, _>>(), "additionalProperties": false })
}

/// What a `key` of the table with this `name` may hold.
fn shape(name: &str, key: &str) -> Json {
    let list_of = |item: Json| json!({ "type": "array", "items": item });
    match (name, key) {
        ("model", "populations") => list_of(reference("population")),
        ("model", "projections") => list_of(projection()),
        ("model", "neuron_models") => {
            json!({ "additionalProperties": table("neuron_model", schema::NEURON_MODEL) })
        }
        ("model", "synapse_models") => {
            json!({ "additionalProperties": table("neuron_model", schema::SYNAPSE_MODEL) })
        }
        ("neuron_model", "weights") => table("weights", schema::WEIGHTS),
        ("neuron_model", "periodic") => one_or_several(table("periodic", schema::PERIODIC)),
        ("projection", "normalise") => table("normalise", schema::NORMALISE),
        ("normalise", "method") => json!({ "enum": schema::NORMALISATION_METHODS }),
        ("neuron_model", "params") => {
            json!({ "additionalProperties": { "anyOf": [reference("value"), table("function", schema::SAMPLED_FUNCTION)] } })
        }
        ("population", "initial") => json!({ "additionalProperties": reference("value") }),
        ("neuron_model" | "population", "method") => {
            suggested(ranvier_equations::SolverMethod::NAMED.map(|(name, _)| name))
        }
        ("population", "model") => {
            suggested(schema::POPULATION_MODELS.iter().copied().chain(library::names()))
        }
        ("population", "poisson") => list_of(table("drive", schema::DRIVE)),
        ("population", "currents") => list_of(table("current", schema::CURRENT)),
        ("population", "assignments") => list_of(table("assignment", schema::ASSIGNMENT)),
        ("population", "record") => {
            let mut record = table("record", schema::RECORD);
            record["additionalProperties"] = table("trace", schema::POPULATION_SIGNAL);
            record
        }
        ("record", "spikes") => table("spikes", schema::RECORDED_PART),
        ("record", _) => table("trace", schema::TRACE),
        ("current", "noise") => table("noise", schema::NOISES),
        ("noise", "gaussian") => table("gaussian", schema::GAUSSIAN),
        ("noise", "ornstein_uhlenbeck") => table("ornstein_uhlenbeck", schema::ORNSTEIN_UHLENBECK),
        ("signal", "sine") => table("sine", schema::SINE),
        ("signal" | "value", _) if !schema::distribution(key).is_empty() => {
            table(key, schema::distribution(key))
        }
        ("signal", "values") | ("drive" | "params", "rate") | ("current", "amplitude") => reference("signal"),
        ("signal" | "value", "all") | ("exception", "value") => reference("value"),
        ("signal" | "value", "except") => list_of(table("exception", schema::EXCEPTION)),
        ("projection", "assignments") => list_of(table("weight_assignment", schema::WEIGHT_ASSIGNMENT)),
        ("projection", "history_of_run") => json!({ "type": "object" }),
        ("projection", "source" | "target" | "modulator") | ("weight_assignment", "sources" | "targets") => {
            reference("end")
        }
        ("projection", "rule") => {
            json!({ "anyOf": [{ "enum": schema::RULES }, { "type": "object", "allOf": [table("rule", schema::RULES)] }] })
        }
        ("projection", "weight" | "delay") => {
            table("value", &[schema::DISTRIBUTIONS, schema::BY_DISTANCE].concat())
        }
        ("drive", "weight") | ("params" | "sine", _) | ("value", "draw") | ("positions", "drawn") => {
            reference("value")
        }
        ("population", "worked_out_from") => table("notes", schema::WORKED_OUT_FROM),
        ("notes", "outside") => list_of(table("mask", schema::MASKS)),
        ("notes", "max_size") => json!({ "type": "integer" }),
        ("notes", _) => list_of(json!({ "type": "string" })),
        ("population", "positions") => table("positions", schema::POSITIONS),
        ("projection", "synapse_model") => {
            suggested(schema::synapse_models().into_iter().chain(library::synapse_names()))
        }
        ("projection", "record") => table("weight_records", schema::WEIGHT_RECORDS),
        ("weight_records", "weights") => one_or_several(table("chosen_weights", schema::CHOSEN_WEIGHTS)),
        ("weight_records", "histogram") => one_or_several(table("histogram", schema::HISTOGRAM)),
        ("weight_records", "at_spikes") => table("at_spikes", schema::AT_SPIKES),
        ("projection", "mask") => table("mask", schema::MASKS),
        ("projection", "stream") => table("streams", schema::STREAMS),
        ("mask" | "slice", _) if schema::MASKS.contains(&key) => table(key, schema::mask(key)),
        ("gaussian" | "ornstein_uhlenbeck", "std") | ("assignment", "value") => reference("value"),
        (_, "neurons") => table("slice", &[schema::SLICE, schema::MASKS].concat()),
        ("model" | "population", "name") => json!({ "type": "string" }),
        ("population", "size") => json!({ "type": "integer", "minimum": 1 }),
        (_, "allow_autapses" | "allow_multapses" | "symmetric" | "clip" | "negative" | "this_run_only") => {
            json!({ "type": "boolean" })
        }
        _ => json!({}),
    }
}

/// A projection. Its `params` are known if its synapse model is a built-in one.
fn projection() -> Json {
    let (mut projection, models) = (table("projection", schema::PROJECTION), schema::synapse_models());
    let params = table("synapse", &Vec::from_iter(models.iter().copied().flat_map(schema::synapse_params)));
    projection["if"] = json!({ "properties": { "synapse_model": { "enum": models } } });
    projection["then"] = json!({ "properties": { "params": params } });
    projection
}

/// A population, whose `params` follow from its `model`.
fn population() -> Json {
    let for_model = |model: &str, params: Json| {
        json!({
            "if": { "properties": { "model": { "const": model } }, "required": ["model"] },
            "then": { "properties": { "params": params } },
        })
    };
    let built_in = schema::POPULATION_MODELS
        .iter()
        .map(|model| for_model(model, table("params", schema::params(model))));
    let of_library = library::names().map(|model| for_model(model, library_params(model)));
    let mut population = table("population", schema::NEURONS);
    population["allOf"] = built_in.chain(of_library).collect();
    population
}

/// Other keys are allowed, since a model file may give the name of this model to equations of its own.
fn library_params(model: &str) -> Json {
    let definition = library::definition(model).unwrap_or_default();
    let property = |(declared, default): (&String, &Json)| {
        let name = declared.split('[').next().unwrap_or(declared);
        (name.to_owned(), json!({ "default": default, "allOf": [reference("value")] }))
    };
    json!({ "properties": definition["params"].as_object().into_iter().flatten().map(property).collect::<Map<_, _>>() })
}

/// A `table`, or a list of such.
fn one_or_several(mut table: Json) -> Json {
    table["items"] = table.clone();
    table
}

fn reference(definition: &str) -> Json {
    json!({ "$ref": format!("#/definitions/{definition}") })
}

/// Any string, of which editors offer these.
fn suggested<'a>(names: impl IntoIterator<Item = &'a str>) -> Json {
    json!({ "anyOf": [{ "enum": Vec::from_iter(names) }, { "type": "string" }] })
}

/// What an editor shows beside a key.
fn description(table: &str, key: &str) -> Option<&'static str> {
    Some(match (table, key) {
        ("model", "name") => "A label for reports.",
        ("model", "dt") => "The length of a step, in ms. The default is 0.1.",
        ("model", "neuron_models" | "synapse_models") => "Your own equations, by name.",
        ("model", "projections") => "Their order keys their random numbers.",
        ("model", "rate_limit") => "Stop the run when a population's mean rate passes this, in Hz.",
        ("model", "drawn_with_seed") => {
            "The seed from which some of its numbers were drawn. Others are refused."
        }
        ("population", "name") => "Unique. A prefix that ends in / groups populations into an area.",
        ("population", "model") => "One of NEST's neurons, a source of spikes, or one of neuron_models.",
        ("population", "params") => {
            "With NEST's names and units. Each may be a distribution, or a list by neuron."
        }
        ("population", "method") => "How its equations are solved, if not by the method of its model.",
        ("population", "initial") => "The variables at time 0, such as V_m in mV.",
        ("population", "poisson") => "Background drives, each of which gives every neuron its own train.",
        ("population", "currents") => "Injected currents, which are added to I_e.",
        ("population", "assignments") => "Values that variables, such as V_m, are given at later times.",
        ("projection", "stream") => "Keys its random numbers. The default is its place in the list, from 0.",
        ("streams", "pairs") => "Keys who connects to whom, and all values that have no stream here.",
        ("streams", "ticks") => {
            "For a bernoulli_synapse: the first step and the interval, in steps, of its draws."
        }
        ("streams", _) => "Keys the draws of this value alone.",
        ("population", "record") => "What is kept. The default is all spikes and no variable.",
        ("projection", "source" | "target") => "A population's name, a part of one, or a list of those.",
        ("projection" | "drive", "weight") => "In pA, nS or mV, by the target's model. Negative inhibits.",
        ("projection", "synapse_model") => {
            "One of NEST's, such as stdp_synapse. The default is static_synapse."
        }
        ("projection", "params") => "Those of the synapse model, with NEST's names and units.",
        ("projection", "learning") => "If false, plastic synapses keep the weights that they have.",
        ("projection", "normalise") => {
            "Puts the sum of each target's plastic weights back, at regular times."
        }
        ("projection", "symmetric") => "Gives each synapse a mirror image, as gap junctions need.",
        ("projection", "value_delay") => {
            "In ms: how late its synapses see their sources' variables, if not by their delay."
        }
        ("projection", "record") => "The weights of chosen synapses, or a histogram, at regular times.",
        ("projection", "assignments") => "Weights that plastic or listed synapses are given at later times.",
        ("projection", "delay") => {
            "In ms, rounded to the nearest step. With 0, a spike acts at the beginning of the next step."
        }
        ("population", "positions") => {
            "Where the neurons lie: drawn within an extent, on a grid, or at given points."
        }
        ("population", "worked_out_from") => "What cannot follow an override of the size or the positions.",
        ("projection", "mask") => "Around each source, or around each target for fixed_indegree.",
        ("projection", "p") => {
            "For a fixed degree: the weight of a partner, as a formula of distance, dx, dy and dz."
        }
        ("rule", "list") => {
            "A Parquet file with the columns source and target, and perhaps weight, delay, and parameters or variables of the synapse model."
        }
        ("current", "amplitude") => "In pA: steady, a schedule, samples or a sine.",
        ("slice", "stop") => "The first index that is left out.",
        ("slice", _) => return None,
        ("lognormal", "mean" | "std") => "That of the logarithm.",
        (_, "receptor") => "Its name, or its number from 1, if the target has several.",
        (_, "rate") => "In Hz: steady, a schedule, samples or a sine.",
        (_, "neurons") => "A slice, or a list of indices that count from 0 within the population.",
        (_, "clip") => "Move a draw beyond min or max onto it, instead of drawing again.",
        (_, "C_m") => "The membrane's capacitance, in pF.",
        (_, "I_e") => "A constant current, in pA.",
        (_, "start" | "stop" | "every" | "interval" | "t_ref" | "dead_time" | "time" | "times") => "In ms.",
        _ if key.starts_with("tau") => "In ms.",
        ("params", _) if key.starts_with(['V', 'E']) => "In mV.",
        _ => return None,
    })
}
