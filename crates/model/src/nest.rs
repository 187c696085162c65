//! Names that are right in NEST and wrong here. They are no misspellings, so the nearest of our own names would
//! mislead: `V_m` is one letter from `C_m`. Each gets the real problem and its fix instead.

use wildmatch::WildMatch;

use crate::error::{ErrorKind, ModelError};

/// Some of NEST's names, with what they are and what to do about them.
struct Advice {
    /// Separated by spaces. `*` stands for any text.
    names: &'static str,
    /// Completes a sentence that begins with the name.
    problem: &'static str,
    fix: &'static str,
}

const fn advice(names: &'static str, problem: &'static str, fix: &'static str) -> Advice {
    Advice { names, problem, fix }
}

const OUR_NEURONS: &str =
    "write its equations under \"neuron_models\", or choose one from docs/neuron-models.md";

const MODELS: &[Advice] = &[
    advice(
        "poisson_generator* inhomogeneous_poisson_generator",
        "is a device of NEST",
        "give the target population \"poisson\" input, or use a poisson_source if targets are to share spikes",
    ),
    advice(
        "sinusoidal_poisson_generator",
        "is a device of NEST",
        "give \"poisson\" input or a poisson_source a \"sine\" as its rate",
    ),
    advice("sinusoidal_gamma_generator gamma_sup_generator", "is a device of NEST", "use a gamma_source"),
    advice("ppd_sup_generator", "is a device of NEST", "use a refractory_source"),
    advice("spike_generator spike_train_injector", "is a device of NEST", "use a spike_source"),
    advice(
        "dc_generator step_current_generator ac_generator noise_generator",
        "is a device of NEST",
        "give the target population \"currents\"",
    ),
    advice(
        "*_generator",
        "is a device of NEST that Ranvier does not have",
        "input can be \"poisson\", \"currents\", or a population of sources",
    ),
    advice(
        "spike_recorder spike_detector",
        "is a device of NEST",
        "remove it, since spikes are recorded by default",
    ),
    advice(
        "voltmeter multimeter",
        "is a device of NEST",
        "give the population \"record\", as in record.V_m (record= in Python)",
    ),
    advice(
        "iaf_psc_exp_* iaf_psc_alpha_* iaf_psc_delta_* iaf_cond_beta iaf_cond_exp_* iaf_cond_alpha_* iaf_bw_2001_exact iaf_ch* \
         iaf_tum_* aeif_psc_alpha aeif_psc_delta* aeif_cond_alpha_* eprop_* gif_cond_* gif_pop_* gif_psc_exp_* glif_cond \
         glif_psc_* hh_cond_beta_* hh_psc_alpha_* *mat2_* pp_* ht_neuron parrot_neuron_* erfc_neuron \
         *_rate_opn gauss_rate_* sigmoid_rate_gg_*",
        "is a neuron model of NEST that Ranvier does not have",
        OUR_NEURONS,
    ),
];

/// What NEST gives every neuron model.
const COMMON_PARAMS: &[Advice] = &[
    advice("tau_Ca beta_Ca Ca", "serves structural plasticity, which Ranvier does not have", "remove it"),
    advice("post_trace", "is the trace of the neuron's spikes, which always starts at 0", "remove it"),
    advice("t_spike", "is the time of the last spike, which cannot be set", "remove it"),
];

/// What is wrong for the `iaf_psc` models.
const NEURON_PARAMS: &[Advice] = &[
    advice("V_m", "is a state, not a parameter", "give its first value as initial.V_m (V_m= in Python)"),
    advice("g_L", "is a parameter of conductance-based models", "give tau_m, which is C_m / g_L"),
    advice(
        "E_ex E_in E_rev",
        "is a reversal potential, and this model has currents",
        "for conductances, use iaf_cond_exp",
    ),
    advice("I_syn_ex I_syn_in", "is a synaptic current, which always starts at 0", "remove it"),
    advice(
        "rho delta",
        "sets the escape noise of NEST's iaf_psc_exp, and thresholds here are sharp",
        "for escape noise, write the neuron's equations with rand() in the threshold",
    ),
    advice(
        "V_peak Delta_T tau_w a b w",
        "belongs to the adaptive models",
        "for adaptation, use aeif_psc_exp",
    ),
];

const SOURCE_PARAMS: &[Advice] = &[
    advice(
        "spike_times",
        "is the name in NEST",
        "give a spike_source \"times\", with a list for each neuron",
    ),
    advice(
        "rate_times rate_values",
        "is the name in NEST",
        "make \"rate\" a table of \"times\" and \"values\"",
    ),
    advice("gamma_shape", "is the name in NEST", "give a gamma_source an \"order\""),
    advice("amplitude frequency phase", "belongs inside the rate", "make \"rate\" a table with a \"sine\""),
    advice("origin", "shifts a device of NEST in time", "add it to the times themselves"),
    advice(
        "precise_times allow_offgrid_times",
        "has no use, since times are rounded up to the grid",
        "remove it",
    ),
];

const TOP_KEYS: &[Advice] = &[
    advice("resolution", "is the name in NEST", "give \"dt\""),
    advice("rng_seed seed", "belongs to a run, not to its model", "give --seed (seed= in Python)"),
    advice("trial", "belongs to a run, not to its model", "give --trial (trial= in Python)"),
];

const PROJECTION_KEYS: &[Advice] = &[
    advice(
        "conn_spec syn_spec",
        "is an argument of NEST's Connect",
        "give \"rule\", \"weight\", \"delay\" and \"synapse_model\" directly",
    ),
    advice(
        "indegree outdegree N",
        "belongs inside the rule",
        "write it as in \"rule\": {\"fixed_indegree\": 100}",
    ),
    advice(
        "lambda alpha mu* tau* eta Wmax Aplus* Aminus* Kplus* U u x y p_transmit",
        "is a parameter",
        "move it into \"params\"",
    ),
    advice("weight_recorder", "is a device of NEST", "give the projection \"record\", as in record.weights"),
    advice("receptor_type", "is the name in NEST", "give \"receptor\""),
    advice("autapses multapses", "is the name in NEST 2", "give \"allow_autapses\" or \"allow_multapses\""),
];

const RULES: &[Advice] = &[advice(
    "*_pairwise_bernoulli pairwise_bernoulli_* pairwise_poisson third_factor_* conngen",
    "is a rule of NEST that Ranvier does not have",
    "compute its synapses, and give them as a list",
)];

const SYNAPSE_MODELS: &[Advice] = &[
    advice("*_hpc *_lbl", "differs from the plain model only in how NEST stores it", "leave out the suffix"),
    advice("static_synapse_hom_w", "is a static_synapse with one weight", "leave out \"synapse_model\""),
    advice("tsodyks_synapse_hom", "is a tsodyks_synapse with shared parameters", "give tsodyks_synapse"),
    advice(
        "stdp_synapse_hom",
        "is a stdp_synapse with shared parameters, as all are here",
        "give stdp_synapse",
    ),
    advice(
        "rate_connection_*",
        "is the name in NEST",
        "give rate_connection, with a delay of 0 if it is instantaneous",
    ),
    advice(
        "quantal_stp_synapse stdp_facetshw_* urbanczik_* \
         jonke_* ht_synapse cont_delay_* eprop_* diffusion_connection sic_connection",
        "is a synapse model of NEST that Ranvier does not have",
        "choose one from docs/plasticity.md or docs/short-term.md",
    ),
];

/// The error for a `what` ("model", "synapse model" or "rule") called `name`, if that is one of NEST's.
pub(crate) fn explain_choice(what: &str, name: &str) -> Option<ModelError> {
    match what {
        "model" => explain(MODELS, name),
        "synapse model" => explain(SYNAPSE_MODELS, name),
        "rule" => explain(RULES, name),
        _ => None,
    }
}

/// The error for a `key` of the table at `path`, which leaves out indices, if that is one of NEST's.
pub(crate) fn explain_key(path: &[&str], key: &str) -> Option<ModelError> {
    match path {
        [] => explain(TOP_KEYS, key),
        ["populations"] | ["populations", "params"] => {
            [COMMON_PARAMS, NEURON_PARAMS, SOURCE_PARAMS].iter().find_map(|table| explain(table, key))
        }
        ["projections"] => explain(PROJECTION_KEYS, key),
        _ => None,
    }
}

/// The error for a parameter of a model made of equations, if it is one that NEST gives every model.
pub(crate) fn explain_common_parameter(key: &str) -> Option<ModelError> {
    explain(COMMON_PARAMS, key)
}

/// The first entry that matches wins.
fn explain(table: &[Advice], name: &str) -> Option<ModelError> {
    let matches = |pattern| WildMatch::new(pattern).matches(name);
    let Advice { problem, fix, .. } = table.iter().find(|advice| advice.names.split(' ').any(matches))?;
    Some(ModelError::new(ErrorKind::UnknownName, format!("{name:?} {problem}"), *fix))
}
