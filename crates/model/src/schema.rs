//! The keys that each table of a model file may hold. Checks refuse others, and overrides add no others.

use ranvier_plasticity::RULES as LEARNING_RULES;

use crate::error::{ErrorKind, ModelError};
use crate::nest;

pub(crate) type Keys = &'static [&'static str];

pub(crate) const MODEL: Keys = &[
    "name",
    "dt",
    "neuron_models",
    "synapse_models",
    "populations",
    "projections",
    "rate_limit",
    "drawn_with_seed",
    "$schema",
];
pub(crate) const NEURON_MODEL: Keys = &[
    "equations",
    "params",
    "method",
    "tolerance",
    "slope_tolerance",
    "receptors",
    "ordered_receptors",
    "keeps_tiny_values",
    "nmda_receptor",
    "weights",
    "update",
    "threshold",
    "reset",
    "reset_within_step",
    "input_within_step",
    "spike_count",
    "refractory",
    "fires_while_refractory",
    "initial",
    "requires",
];
pub(crate) const SYNAPSE_MODEL: Keys = &[
    "equations",
    "params",
    "method",
    "update",
    "periodic",
    "on_pre",
    "on_post",
    "on_modulator",
    "post_update",
    "post_event",
    "post_delays",
    "lazy",
    "pairing_times",
    "has_weight",
    "ordered_by",
    "weights",
    "initial",
    "requires",
];
pub(crate) const PERIODIC: Keys = &["every", "start", "statements"];
pub(crate) const NORMALISE: Keys = &["every", "start", "method", "sum"];
pub(crate) const NORMALISATION_METHODS: Keys = &["divide", "subtract"];
pub(crate) const WEIGHTS: Keys = &["min", "max"];
pub(crate) const SAMPLED_FUNCTION: Keys = &["values", "interval"];
pub(crate) const NEURONS: Keys = &[
    "name",
    "size",
    "model",
    "params",
    "method",
    "record",
    "initial",
    "poisson",
    "currents",
    "assignments",
    "fired",
    "initial_of_run",
    "positions",
    "worked_out_from",
];
pub(crate) const WORKED_OUT_FROM: Keys = &["size", "positions", "overlap", "outside", "max_size"];
pub(crate) const FIRED: Keys = &["time", "neurons", "times"];
pub(crate) const INITIAL: Keys = &["V_m"];
pub(crate) const DRIVE: Keys = &["rate", "weight", "receptor", "start", "stop", "neurons"];
pub(crate) const ASSIGNMENT: Keys = &["time", "variable", "value", "neurons", "this_run_only"];
pub(crate) const WEIGHT_ASSIGNMENT: Keys = &[
    "time",
    "sources",
    "targets",
    "variable",
    "weight",
    "factor",
    "weights",
    "single_weights",
    "range",
    "this_run_only",
];
/// A value of neurons, and others for some of them.
pub(crate) const EXCEPTIONS: Keys = &["all", "except"];
pub(crate) const EXCEPTION: Keys = &["neurons", "value"];
pub(crate) const SCHEDULE: Keys = &["times", "values", "interval"];
pub(crate) const SINE: Keys = &["offset", "amplitude", "frequency", "phase"];
pub(crate) const CURRENT: Keys = &["amplitude", "noise", "start", "stop", "neurons"];
pub(crate) const NOISES: Keys = &["gaussian", "ornstein_uhlenbeck"];
pub(crate) const GAUSSIAN: Keys = &["std", "interval"];
pub(crate) const ORNSTEIN_UHLENBECK: Keys = &["std", "tau"];
pub(crate) const PART: Keys = &["population", "neurons"];
pub(crate) const RECORDED_PART: Keys = &["neurons"];
pub(crate) const SLICE: Keys = &["start", "stop", "step"];
pub(crate) const RECORD: Keys = &["spikes", "V_m"];
pub(crate) const POPULATION_SIGNAL: Keys = &["neurons", "interval", "mean", "sum", "bin"];
pub(crate) const TRACE: Keys = &["neurons", "interval"];
pub(crate) const PROJECTION: Keys = &[
    "source",
    "target",
    "rule",
    "weight",
    "delay",
    "receptor",
    "allow_autapses",
    "allow_multapses",
    "symmetric",
    "stream",
    "mask",
    "p",
    "synapse_model",
    "params",
    "learning",
    "normalise",
    "axonal_delay",
    "value_delay",
    "latency",
    "weight_limit",
    "modulator",
    "modulator_delay",
    "deliver_interval",
    "record",
    "assignments",
    "history_of_run",
];
/// What a run has done to a list.
pub(crate) const LIST_HISTORY: Keys = &["step", "assignments"];
/// What can have a random stream of its own in a projection.
pub(crate) const STREAMS: Keys = &[
    "pairs",
    "seed",
    "weight",
    "delay",
    "U",
    "tau_rec",
    "tau_fac",
    "tau_psc",
    "x",
    "y",
    "u",
    "p_transmit",
    "ticks",
];
pub(crate) const WEIGHT_RECORDS: Keys = &["weights", "histogram", "at_spikes"];
pub(crate) const AT_SPIKES: Keys = &["sources", "targets", "variable"];
pub(crate) const CHOSEN_WEIGHTS: Keys = &["sources", "targets", "variable", "interval"];
pub(crate) const HISTOGRAM: Keys = &["sources", "targets", "variable", "interval", "bins", "min", "max"];

/// The `params` that every neuron model has, for the traces by which its synapses learn.
pub(crate) const TRACE_PARAMS: Keys = &["tau_minus", "tau_minus_triplet"];
pub(crate) const STATIC_SYNAPSE: &str = "static_synapse";
/// The other synapse models whose weights stay as they are, with their `params` and the defaults of those.
const SHORT_TERM_SYNAPSES: &[(&str, &[(&str, f64)])] = &[
    (
        "tsodyks_synapse",
        &[
            ("U", 0.5),
            ("tau_rec", 800.0),
            ("tau_fac", 0.0),
            ("tau_psc", 3.0),
            ("x", 1.0),
            ("y", 0.0),
            ("u", 0.0),
        ],
    ),
    // As in NEST, the default of u does not follow U.
    ("tsodyks2_synapse", &[("U", 0.5), ("tau_rec", 800.0), ("tau_fac", 0.0), ("x", 1.0), ("u", 0.5)]),
    ("bernoulli_synapse", &[("p_transmit", 1.0)]),
];

/// Those of one of the [`SHORT_TERM_SYNAPSES`]. Any other model has none here.
pub(crate) fn short_term_defaults(model: &str) -> &'static [(&'static str, f64)] {
    SHORT_TERM_SYNAPSES.iter().find(|(name, _)| *name == model).map_or(&[], |(_, params)| params)
}

/// Whether the synapses of the `model` with this name have weights of their own, which change.
pub(crate) fn learns(model: &str) -> bool {
    model != STATIC_SYNAPSE && SHORT_TERM_SYNAPSES.iter().all(|&(name, _)| name != model)
}

/// The synapse models that are written in Rust. The others are made of equations, and know their own keys.
pub(crate) fn synapse_models() -> Vec<&'static str> {
    let names = SHORT_TERM_SYNAPSES.iter().map(|&(name, _)| name);
    [STATIC_SYNAPSE].into_iter().chain(names).chain(LEARNING_RULES.iter().map(|rule| rule.name)).collect()
}

/// The `params` of one of the [`synapse_models`].
pub(crate) fn synapse_params(model: &str) -> Vec<&'static str> {
    let short_term = short_term_defaults(model).iter().map(|&(name, _)| name);
    let rule = LEARNING_RULES.iter().find(|rule| rule.name == model);
    short_term.chain(rule.iter().flat_map(|rule| rule.parameters).map(|parameter| parameter.name)).collect()
}

pub(crate) const POSITIONS: Keys = &["extent", "center", "wrap", "grid", "drawn", "points", "seed"];
pub(crate) const BY_DISTANCE: Keys = &["formula", "draw"];
pub(crate) const MASKS: Keys =
    &["circular", "doughnut", "elliptical", "rectangular", "spherical", "ellipsoidal", "box"];

/// The keys of one of the [`MASKS`], which are NEST's.
pub(crate) fn mask(name: &str) -> Keys {
    match name {
        "circular" | "spherical" => &["radius", "anchor"],
        "doughnut" => &["inner_radius", "outer_radius", "anchor"],
        "elliptical" => &["major_axis", "minor_axis", "azimuth_angle", "anchor"],
        "ellipsoidal" => {
            &["major_axis", "minor_axis", "polar_axis", "azimuth_angle", "polar_angle", "anchor"]
        }
        "rectangular" => &["lower_left", "upper_right", "azimuth_angle", "anchor"],
        "box" => &["lower_left", "upper_right", "azimuth_angle", "polar_angle", "anchor"],
        _ => &[],
    }
}

pub(crate) const DISTRIBUTIONS: Keys = &["uniform", "normal", "lognormal", "exponential", "gamma"];
pub(crate) const WAVEFORMS: Keys = &["sine", "uniform", "normal", "lognormal", "exponential", "gamma"];

/// The keys of one of the [`DISTRIBUTIONS`].
pub(crate) fn distribution(name: &str) -> Keys {
    match name {
        "uniform" => &["min", "max", "draw"],
        "normal" => &["mean", "std", "min", "max", "clip", "scale", "offset", "draw"],
        "lognormal" => &["mean", "std", "min", "max", "negative", "clip", "scale", "offset", "draw"],
        "exponential" => &["mean", "min", "max", "negative", "clip", "scale", "offset", "draw"],
        "gamma" => &["shape", "scale", "min", "max", "negative", "clip", "offset", "draw"],
        _ => &[],
    }
}

pub(crate) const RULES: Keys = &[
    "fixed_total_number",
    "fixed_indegree",
    "fixed_outdegree",
    "pairwise_bernoulli",
    "one_to_one",
    "all_to_all",
    "list",
];

/// Those that are written in Rust. The others are made of equations, and know their own keys.
pub(crate) const POPULATION_MODELS: Keys = &[
    "iaf_psc_exp",
    "iaf_psc_alpha",
    "iaf_psc_delta",
    "poisson_source",
    "gamma_source",
    "refractory_source",
    "spike_source",
];

/// The `params` of one of the [`POPULATION_MODELS`].
pub(crate) fn params(model: &str) -> Keys {
    macro_rules! iaf_and {
        ($($own:literal),*) => { &["C_m", "tau_m", "t_ref", "E_L", "V_reset", "V_th", "I_e", $($own,)* "tau_minus", "tau_minus_triplet"] };
    }
    match model {
        "iaf_psc_exp" => iaf_and!("tau_syn_ex", "tau_syn_in"),
        "iaf_psc_alpha" => iaf_and!("tau_syn_ex", "tau_syn_in", "V_min"),
        "iaf_psc_delta" => iaf_and!("V_min", "refractory_input"),
        "poisson_source" => &["rate", "start", "stop", "tau_minus", "tau_minus_triplet"],
        "gamma_source" => &["rate", "order", "start", "stop", "tau_minus", "tau_minus_triplet"],
        "refractory_source" => &["rate", "dead_time", "start", "stop", "tau_minus", "tau_minus_triplet"],
        "spike_source" => &["times", "tau_minus", "tau_minus_triplet"],
        _ => &[],
    }
}

/// The keys that may be added to the table at `path`, which leaves out indices.
/// `model` is that of the population on the way. A choice, such as a rule, takes no second key.
pub(crate) fn keys_at(path: &[&str], model: &str) -> Keys {
    let is_source = model.ends_with("_source");
    match path {
        [] => MODEL,
        ["populations"] if is_source => &["name", "size", "model", "params", "record", "positions"],
        ["populations"] => NEURONS,
        ["populations", "params"] => params(model),
        ["populations", "initial"] => INITIAL,
        ["populations", "poisson"] => DRIVE,
        ["populations", "currents"] => CURRENT,
        ["populations", "assignments"] => ASSIGNMENT,
        ["populations", "record"] if is_source => &["spikes"],
        ["populations", "record"] => match model {
            "iaf_psc_exp" => &["spikes", "V_m", "I_syn_ex", "I_syn_in"],
            "iaf_psc_alpha" => &["spikes", "V_m", "I_syn_ex", "I_syn_in", "dI_syn_ex", "dI_syn_in"],
            _ => RECORD,
        },
        ["populations", "record", "spikes" | "V_m"] => TRACE,
        ["populations", "record", _] => POPULATION_SIGNAL,
        ["neuron_models", _] => NEURON_MODEL,
        ["synapse_models", _] => SYNAPSE_MODEL,
        ["neuron_models" | "synapse_models", _, "weights"] => WEIGHTS,
        ["synapse_models", _, "periodic"] => PERIODIC,
        ["projections"] => PROJECTION,
        ["projections", "normalise"] => NORMALISE,
        ["projections", "assignments"] => WEIGHT_ASSIGNMENT,
        ["projections", "source" | "target" | "modulator"] => PART,
        ["projections", "record"] => WEIGHT_RECORDS,
        ["projections", "record", "weights"] => CHOSEN_WEIGHTS,
        ["projections", "record", "histogram"] => HISTOGRAM,
        ["projections", "record", "at_spikes"] => AT_SPIKES,
        ["populations", "positions"] => POSITIONS,
        [.., "mask" | "neurons", name] => mask(name),
        [.., "sine"] => SINE,
        [.., "neurons" | "sources" | "targets"] => SLICE,
        [.., name] => distribution(name),
    }
}

/// The error for a `key` that is none of the `valid` ones of the table at `path`, with `path` and `model` as in
/// [`keys_at`]. It is called a misspelling only if it means nothing elsewhere, in a model or in NEST.
pub(crate) fn unknown_key(path: &[&str], model: &str, key: &str, valid: &[&str]) -> ModelError {
    let owner = POPULATION_MODELS.iter().find(|other| params(other).contains(&key));
    let (problem, fix) = match (path, owner) {
        (["populations", "params"], Some(owner)) => {
            (format!("{model} has no {key}"), format!("remove it, or use {owner}"))
        }
        (["populations"] | ["populations", "initial"], _) if params(model).contains(&key) => {
            (format!("{key:?} is a parameter"), "move it into \"params\"".to_owned())
        }
        _ => return nest::explain_key(path, key).unwrap_or_else(|| ModelError::unknown("key", key, valid)),
    };
    ModelError::new(ErrorKind::UnknownName, problem, fix)
}
