//! What was simulated: each neuron model with its equations and parameters, the input, and the projections.

use ranvier_model::{Dynamics, Network, NeuronValue, Population, PscShape, in_held_unit};
use serde::Serialize;
use serde_json::Value as Json;

use crate::labels::rounded;

const MOST_NEURON_MODELS: usize = 24;
/// The most sets of parameters that are shown for one neuron model.
const MOST_COLUMNS: usize = 16;
const MOST_NAMES: usize = 3;
const MOST_ROWS: usize = 200;
/// A longer list of numbers is only counted.
const MOST_ITEMS: usize = 6;
/// The caption names these.
const PLAIN_UNITS: [&str; 6] = ["1", "ms", "mV", "pA", "nS", "pF"];

/// A label, such as `threshold`, with its text.
type Texts = Vec<(String, String)>;

#[derive(Serialize)]
pub struct Description {
    neuron_models: FirstFew<NeuronModelTable>,
    inputs: FirstFew<InputRow>,
    projections: FirstFew<ProjectionRow>,
}

/// The first few of `count`.
#[derive(Serialize)]
struct FirstFew<T> {
    first: Vec<T>,
    count: usize,
}

#[derive(Serialize)]
struct NeuronModelTable {
    name: String,
    neurons: usize,
    texts: Texts,
    columns: FirstFew<ParameterColumn>,
}

/// Populations with the same parameters and initial values.
#[derive(Serialize)]
struct ParameterColumn {
    populations: FirstFew<String>,
    values: Texts,
}

#[derive(Serialize)]
struct InputRow {
    population: String,
    kind: String,
    details: String,
}

#[derive(Serialize)]
struct ProjectionRow {
    source: String,
    target: String,
    rule: String,
    weight: String,
    delay: String,
    other: String,
}

impl Description {
    /// `tree` is the model as it was written, of which `network` is the meaning.
    pub fn of(tree: &Json, network: &Network) -> Self {
        let entries = || items(&tree["populations"]).iter().zip(&network.populations);
        let mut models = grouped(
            entries().map(|(entry, it)| ((spelt(&entry["model"]), texts(&it.dynamics)), (entry, it))),
        );
        models.retain(|((_, texts), _)| !texts.is_empty());
        let inputs: Vec<_> = entries().flat_map(|(entry, population)| inputs(entry, population)).collect();
        Self {
            neuron_models: FirstFew::of(&models, MOST_NEURON_MODELS, |((name, texts), all)| {
                NeuronModelTable::of(name, texts, &tree["neuron_models"][name], all)
            }),
            inputs: FirstFew::of(&inputs, MOST_ROWS, |&(population, kind, details)| InputRow {
                population: population.into(),
                kind: kind.into(),
                details: spelt(details),
            }),
            projections: FirstFew::of(items(&tree["projections"]), MOST_ROWS, ProjectionRow::of),
        }
    }
}

impl<T> FirstFew<T> {
    fn of<U>(all: &[U], most: usize, describe: impl Fn(&U) -> T) -> Self {
        Self { first: all.iter().take(most).map(describe).collect(), count: all.len() }
    }
}

impl NeuronModelTable {
    fn of(name: &str, texts: &Texts, definition: &Json, populations: &[(&Json, &Population)]) -> Self {
        let columns = grouped(
            populations.iter().map(|(entry, it)| (values(&it.dynamics, [entry, definition]), &it.name)),
        );
        Self {
            name: name.into(),
            neurons: populations.iter().map(|(_, it)| it.neurons.len()).sum(),
            texts: texts.clone(),
            columns: FirstFew::of(&columns, MOST_COLUMNS, |(values, names)| ParameterColumn {
                populations: FirstFew::of(names, MOST_NAMES, ToString::to_string),
                values: values.clone(),
            }),
        }
    }
}

impl ProjectionRow {
    fn of(entry: &Json) -> Self {
        let own_columns = ["source", "target", "rule", "weight", "delay"];
        let other =
            entry.as_object().into_iter().flatten().filter(|(key, _)| !own_columns.contains(&key.as_str()));
        let or_listed = |value: &Json| if value.is_null() { "as listed".into() } else { spelt(value) };
        Self {
            source: end(&entry["source"]),
            target: end(&entry["target"]),
            rule: if entry["rule"]["list"].is_null() { spelt(&entry["rule"]) } else { "list".into() },
            weight: or_listed(&entry["weight"]),
            delay: or_listed(&entry["delay"]),
            other: spelt(&other.map(|(key, value)| (key.clone(), value.clone())).collect()),
        }
    }
}

/// Gathers the values of equal keys, in the order in which the keys first appear.
fn grouped<K: std::hash::Hash + Eq, V>(pairs: impl Iterator<Item = (K, V)>) -> Vec<(K, Vec<V>)> {
    let mut groups = indexmap::IndexMap::<K, Vec<V>>::new();
    pairs.for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups.into_iter().collect()
}

/// The equations of neurons, and what happens at a spike. Sources have none.
fn texts(dynamics: &Dynamics) -> Texts {
    let mut texts: Texts = Vec::new();
    let mut add = |label: &str, text: &str| {
        let lines: Vec<_> = text.lines().map(str::trim).filter(|line| !line.is_empty()).collect();
        texts.extend((!lines.is_empty()).then(|| (label.to_owned(), lines.join("\n"))));
    };
    match dynamics {
        Dynamics::Iaf(iaf) => {
            let (equations, input) = iaf_texts(iaf.shape);
            add("equations", &equations);
            add("input", input);
            add("threshold", "V_m >= V_th");
            add("reset", "V_m = V_reset");
            add("refractory", "t_ref");
            add("method", "exact");
        }
        Dynamics::Equations(model) => {
            let definition = &model.definition;
            add("equations", &definition.equations);
            for (receptor, statements) in &definition.receptors {
                add(&format!("input ({receptor})"), statements);
            }
            add("each step", &definition.update);
            add("threshold", &definition.threshold);
            add("reset", &definition.reset);
            add("refractory", &definition.refractory);
            add("at time 0", &definition.initial);
            add("method", definition.method.name());
        }
        _ => {}
    }
    texts
}

/// The equations that the kernel of the `iaf_psc` models solves, and what a spike's weight does to them.
fn iaf_texts(shape: PscShape) -> (String, &'static str) {
    let (currents, synapses, input) = match shape {
        PscShape::Exp => (
            "I_syn_ex + I_syn_in + ",
            "dI_syn_ex/dt = -I_syn_ex/tau_syn_ex : pA
             dI_syn_in/dt = -I_syn_in/tau_syn_in : pA",
            "I_syn_ex += weight, or I_syn_in for a negative one",
        ),
        PscShape::Alpha => (
            "I_syn_ex + I_syn_in + ",
            "dI_syn_ex/dt = (x_ex - I_syn_ex)/tau_syn_ex : pA
             dx_ex/dt = -x_ex/tau_syn_ex : pA
             dI_syn_in/dt = (x_in - I_syn_in)/tau_syn_in : pA
             dx_in/dt = -x_in/tau_syn_in : pA",
            "x_ex += exp(1)*weight, or x_in for a negative one",
        ),
        PscShape::Delta { refractory_input: false } => ("", "", "V_m += weight, unless refractory"),
        PscShape::Delta { refractory_input: true } => {
            ("", "", "V_m += weight; if refractory, decayed and afterwards")
        }
    };
    let membrane =
        format!("dV_m/dt = (E_L - V_m)/tau_m + ({currents}I_e + I_stim)/C_m : mV (unless refractory)");
    (format!("{membrane}\n{synapses}"), input)
}

/// The parameters, defaults included, and then the initial values that are known. The `entries` are those of the
/// population and of its neuron model.
fn values(dynamics: &Dynamics, entries: [&Json; 2]) -> Texts {
    let text = |value: &NeuronValue| match (value, value.extremes()) {
        (NeuronValue::Each(_) | NeuronValue::Mixed(_), (least, most)) => {
            format!("{} to {}, by neuron", rounded(least), rounded(most))
        }
        (common, _) => common.to_string(),
    };
    // A number that was written with a unit is shown in the one in which it is held, such as kHz.
    let unit = |table: &str, name: &str| {
        let key = name.split('.').next().unwrap_or(name);
        let written = entries.iter().filter_map(|entry| entry[table].as_object()).flatten();
        let mut written = written.filter(|(other, _)| other.split('[').next() == Some(key));
        let unit = written.find_map(|(_, value)| held_unit(value));
        unit.filter(|unit| !PLAIN_UNITS.contains(&&**unit)).map_or(String::new(), |unit| format!(" {unit}"))
    };
    let params = dynamics
        .named_params()
        .into_iter()
        .map(|(name, value)| (name.to_owned(), text(value) + &unit("params", name)));
    let initial = dynamics.initial_values().into_iter();
    params
        .chain(initial.filter_map(|(name, value)| {
            Some((format!("{name} at time 0"), text(&value?) + &unit("initial", name)))
        }))
        .collect()
}

/// The unit in which the first number with a unit in a piece of a model is held.
fn held_unit(json: &Json) -> Option<String> {
    match json {
        Json::String(text) => in_held_unit(text).ok().map(|(_, unit)| unit),
        Json::Array(items) => items.iter().find_map(held_unit),
        Json::Object(table) => table.values().find_map(held_unit),
        _ => None,
    }
}

/// The population's name, the kind and the entry of each drive and current. A source is its own input.
fn inputs<'a>(entry: &'a Json, population: &'a Population) -> Vec<(&'a str, &'a str, &'a Json)> {
    let name = population.name.as_str();
    if !matches!(population.dynamics, Dynamics::Iaf(_) | Dynamics::Equations(_)) {
        return vec![(name, entry["model"].as_str().unwrap_or_default(), &entry["params"])];
    }
    let of_kind = |(key, kind)| items(&entry[key]).iter().map(move |input| (name, kind, input));
    [("poisson", "Poisson drive"), ("currents", "current")].into_iter().flat_map(of_kind).collect()
}

/// The source or the target of a projection: a population, a part of one, or a union.
fn end(json: &Json) -> String {
    match json {
        Json::Array(members) => members.iter().map(end).collect::<Vec<_>>().join(" + "),
        Json::Object(_) => format!("{} ({})", spelt(&json["population"]), spelt(&json["neurons"])),
        name => spelt(name),
    }
}

/// A piece of a model file for people, as in `rate 8000, weight normal(mean 88, std 9)`.
fn spelt(json: &Json) -> String {
    match json {
        Json::String(text) => text.clone(),
        Json::Array(items) if items.len() > MOST_ITEMS => format!("[{} entries]", items.len()),
        Json::Array(items) => format!("[{}]", items.iter().map(spelt).collect::<Vec<_>>().join(", ")),
        Json::Object(table) => {
            let entry = |(key, value): (&String, &Json)| match value {
                Json::Object(_) if table.len() == 1 => format!("{key}({})", spelt(value)),
                Json::Object(inner) if inner.len() > 1 => format!("{key} ({})", spelt(value)),
                _ => format!("{key} {}", spelt(value)),
            };
            table.iter().map(entry).collect::<Vec<_>>().join(", ")
        }
        Json::Number(number) => number.as_f64().map_or(number.to_string(), |number| number.to_string()),
        other => other.to_string(),
    }
}

fn items(json: &Json) -> &[Json] {
    json.as_array().map_or(&[], Vec::as_slice)
}
