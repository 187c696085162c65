//! Populations: their neurons, their input from outside, and what is recorded of them.

use ranvier_equations::SolverMethod;

use super::equations::equation_model;
use super::receptor::receptor;
use super::short_term::is_nmda;
use super::value::{neuron_value, neuron_value_within, reaches};
use super::view::Whole;
use super::{assignment, definition, record, space, stimulus};
use crate::error::Result;
use crate::node::Node;
use crate::{
    Current, Drive, Dynamics, Iaf, IafParams, LARGEST, Network, NeuronId, NeuronValue, Population, PscShape,
    Receptor, library, schema,
};

/// The population that follows those already in `network`.
pub(super) fn population(node: Node, network: &Network) -> Result<Population> {
    node.table(schema::NEURONS)?;
    let name = node.require("name")?;
    if name.text()?.is_empty() || name.text()?.contains(char::is_control) {
        return name.expected("a name of one or more printable characters");
    }

    let size = node.require("size")?;
    let first = network.neuron_count();
    let Some(end) = first.checked_add(size.whole(1..=NeuronId::MAX.into())? as u32) else {
        return size.refuse(format!("the model has more than {} neurons", NeuronId::MAX), "make it smaller");
    };

    let positions = node.optional("positions", |table| space::positions(table, name.text()?, end - first))?;
    if let Some(notes) = node.optional("worked_out_from", |notes| notes.table(schema::WORKED_OUT_FROM))? {
        ["size", "positions", "overlap"]
            .iter()
            .try_for_each(|source| notes.each_of(source, Node::text).map(drop))?;
        notes.each_of("outside", |region| region.table(schema::MASKS))?;
        notes.optional("max_size", |size| size.whole(1..=u64::MAX))?;
    }
    let whole = Whole { size: end - first, positions: positions.as_ref() };
    let dynamics = dynamics(node, whole, network)?;
    if let Some(fired) = node.get("fired").filter(|_| !matches!(dynamics, Dynamics::SpikeSource(_))) {
        return fired
            .refuse("these neurons cannot be told when to fire", "give the spikes to a spike_source");
    }
    let assignments = assignment::assignments(node, &dynamics, whole, network)?;
    let (record_spikes, recorded_part) = record::spikes(node, whole)?;
    let (name, neurons) = (name.text()?.to_owned(), first..end);
    let mut population = Population {
        name,
        neurons,
        positions,
        dynamics,
        assignments,
        record_spikes,
        recorded_part,
        traces: Vec::new(),
        signals: Vec::new(),
        spike_factors: Vec::new(),
        params_in_synapses: Default::default(),
    };
    population.traces = record::traces(node, &population, network)?;
    population.signals = record::signals(node, &population, network)?;
    Ok(population)
}

fn dynamics(node: Node, whole: Whole, network: &Network) -> Result<Dynamics> {
    let size = whole.size;
    if let Some(model) = equation_model(node, size, network.dt_ms)? {
        return with_input(Dynamics::Equations(Box::new(model)), node, whole, network);
    }
    let (model, own) = (node.require("model")?, node.top().entries_of("neuron_models")?);
    let names = own
        .iter()
        .map(|(name, _)| *name)
        .chain(schema::POPULATION_MODELS.iter().copied())
        .chain(library::names());
    let model = model.one_of("model", model.text()?, &names.collect::<Vec<_>>())?;
    node.optional("params", |params| params.table(schema::params(model)))?;
    if let Some(method) = node.get("method")
        && !(model.starts_with("iaf") && definition::method(method)? == SolverMethod::Exact)
    {
        return method.refuse(format!("{model} has only one method, which is exact"), "remove this");
    }
    if model.starts_with("iaf") {
        return with_input(Dynamics::Iaf(Box::new(iaf(node, model, size)?)), node, whole, network);
    }

    let membrane = ["initial", "initial_of_run", "poisson", "currents"].map(|key| node.get(key));
    let traced = node.get("record").and_then(|record| record.get("V_m"));
    let is_empty =
        |part: &Node| part.json.as_array().is_some_and(Vec::is_empty) || *part.json == serde_json::json!({});
    if let Some(part) = membrane.into_iter().chain([traced]).flatten().find(|part| !is_empty(part)) {
        return part.refuse(format!("a {model} has no membrane"), "remove this, or use an iaf_psc model");
    }
    stimulus::source(node, model, size, network)
}

/// Gives neurons their input from outside the network.
fn with_input(mut dynamics: Dynamics, node: Node, whole: Whole, network: &Network) -> Result<Dynamics> {
    let currents = node.each_of("currents", |current| stimulus::current(current, whole, network))?;
    let drives = node.each_of("poisson", |drive| {
        stimulus::drive(drive, whole, network, |weight| receptor(drive, &dynamics, weight))
    })?;
    match &mut dynamics {
        Dynamics::Iaf(iaf) => (iaf.drives, iaf.currents) = (drives, currents),
        Dynamics::Equations(model) if !currents.is_empty() && !model.compiled.takes_current() => {
            let problem = format!("no current has any effect on {}", model.name);
            return node.require("currents")?.refuse(problem, "use I_stim in its equations, or remove this");
        }
        Dynamics::Equations(model) => (model.drives, model.currents) = (drives, currents),
        _ => {}
    }
    Ok(dynamics)
}

/// An `entry` for the `poisson` of a `population`, if it is sure to pass a check of the whole model.
pub(crate) fn lone_drive(entry: Node, population: &Population, network: &Network) -> Option<Drive> {
    let receptor = |weight: &NeuronValue| receptor(entry, &population.dynamics, weight);
    stimulus::drive(entry, Whole::of(population), network, receptor).ok().filter(|drive| {
        match &population.dynamics {
            Dynamics::Equations(model) => {
                let has_plain_number = |number: Node| {
                    let sorted = number.json.as_u64().map(|number| Receptor::Index(number as usize - 1));
                    !number.json.is_number() || sorted == Some(drive.receptor)
                };
                model.takes_any_plain_weights()
                    && !is_nmda(model, drive.receptor)
                    && entry.get("receptor").is_none_or(has_plain_number)
            }
            _ => true,
        }
    })
}

/// The same for its `currents`.
pub(crate) fn lone_current(entry: Node, population: &Population, network: &Network) -> Option<Current> {
    let takes_current = match &population.dynamics {
        Dynamics::Equations(model) => model.compiled.takes_current(),
        other => !other.is_source(),
    };
    stimulus::current(entry, Whole::of(population), network).ok().filter(|_| takes_current)
}

/// The least that the parameter of an `iaf_psc` model with this `name` may be, and what a message calls that.
pub(crate) fn least_of_iaf(name: &str) -> (f64, &'static str) {
    match name {
        "C_m" | "tau_m" | "tau_syn_ex" | "tau_syn_in" => (1.0 / LARGEST, "above 0"),
        "t_ref" => (0.0, "0 or more"),
        _ => (f64::NEG_INFINITY, "a number"),
    }
}

fn iaf(node: Node, model: &str, size: u32) -> Result<Iaf> {
    let refractory_input = node.get("params").and_then(|params| params.get("refractory_input"));
    let v_m = |initial: Node| initial.table(schema::INITIAL)?.optional("V_m", |v_m| neuron_value(v_m, size));
    let initial =
        node.optional("initial_of_run", v_m)?.flatten().or(node.optional("initial", v_m)?.flatten());
    Ok(Iaf {
        shape: match model {
            "iaf_psc_exp" => PscShape::Exp,
            "iaf_psc_alpha" => PscShape::Alpha,
            // `refractory_input` keeps the input that would be lost, which is a choice of model and no
            // measured gain. It is off as in NEST, and takes one more variable in memory. Turn it on where
            // the model that you copy does (journal/state-as-named-columns.md).
            _ => PscShape::Delta { refractory_input: refractory_input.map_or(Ok(false), Node::flag)? },
        },
        params: iaf_params(node, size)?,
        initial_v_m_mv: initial.unwrap_or(NeuronValue::constant(-70.0)),
        drives: Vec::new(),
        currents: Vec::new(),
    })
}

/// The defaults are those of NEST 3.
fn iaf_params(population: Node, size: u32) -> Result<IafParams<NeuronValue>> {
    let given = |key| population.get("params").and_then(|params| params.get(key));
    let read = |key, default| match (given(key), least_of_iaf(key)) {
        (Some(node), (least, wanted)) => neuron_value_within(node, size, key, least..=f64::INFINITY, wanted),
        (None, _) => Ok(NeuronValue::constant(default)),
    };
    let params = IafParams {
        c_m_pf: read("C_m", 250.0)?,
        tau_m_ms: read("tau_m", 10.0)?,
        tau_syn_ex_ms: read("tau_syn_ex", 2.0)?,
        tau_syn_in_ms: read("tau_syn_in", 2.0)?,
        t_ref_ms: read("t_ref", 2.0)?,
        e_l_mv: read("E_L", -70.0)?,
        v_reset_mv: read("V_reset", -70.0)?,
        v_th_mv: read("V_th", -55.0)?,
        v_min_mv: read("V_min", f64::NEG_INFINITY)?,
        i_e_pa: read("I_e", 0.0)?,
    };

    let (resets, thresholds) = (&params.v_reset_mv, &params.v_th_mv);
    let is_by_neuron = resets.is_by_neuron() || thresholds.is_by_neuron();
    for neuron in 0..if is_by_neuron { size } else { 1 } {
        let (reset, threshold) = (resets.of(neuron), thresholds.of(neuron));
        let (highest, lowest) = (reset.quantile(1.0), threshold.quantile(0.0));
        if highest >= lowest {
            let whose = if is_by_neuron { format!(" for neuron {neuron}") } else { String::new() };
            return given("V_reset").or(given("V_th")).unwrap_or(population).refuse(
                format!(
                    "V_reset {} mV and V_th {} mV{whose}",
                    reaches(&reset, highest),
                    reaches(&threshold, lowest)
                ),
                "keep V_reset below V_th, with bounds if they are drawn",
            );
        }
    }
    Ok(params)
}
