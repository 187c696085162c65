//! Whether two models mean the same, however they are written.

mod populations;
mod synapses;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::iter;

use ranvier_equations::SampledFunction;

use crate::error::Result;
use crate::{
    ByDistance, Digest, Dynamics, End, EquationModel, Model, Network, Population, Projection, Receptor, Rule,
    Symmetry, Value, ValueColumn,
};

impl Model {
    /// One line for each thing that would make a run of this model differ from a run of `other`, as in
    /// `populations.E.params.I_e is 5, not 0` (this model first). Empty if both give the same results:
    /// their names, rate limits, spelling and the whereabouts of their lists do not count.
    pub fn differences(&self, other: &Self) -> Vec<String> {
        if self.has_tree(&other.tree) {
            return Vec::new();
        }
        match differences(self, other) {
            Ok(changes) => changes.into_iter().map(|(_, change)| change).collect(),
            Err(error) => vec![format!("one of the models is not valid: {error}")],
        }
    }

    /// A digest that two models share if they have no [differences](Model::differences). Another release may give another.
    pub fn meaning(&self) -> Result<Digest> {
        let facts = facts(self)?;
        let texts = facts.iter().flatten().flatten().flat_map(|fact| [&fact.place, fact.meaning()]);
        let bytes = texts.flat_map(|text| text.bytes().chain([0]));
        Ok(bytes.zip(0..).map(|(byte, position)| Digest::of(&[position, byte.into()])).sum())
    }
}

/// The kind of a thing that a model says, which decides whether it may change on the way.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Aspect {
    /// What a saved state belongs to.
    Circuit,
    /// How the listed projection with this number says whom it joins and with which delays.
    ListedWiring(usize),
    /// Parameters, weights, and what is done to the circuit.
    Experiment,
    /// The state at time 0.
    Initial,
    /// The same for weights that learn.
    InitialWeight,
    /// The list of synapses that learn, with their initial weights if it has any.
    PlasticList,
    /// What tells the synapses of a list apart if they have the same ends, delay and weight.
    ListedValues,
    Recording,
}

/// Something that a model says. The text is exact: equal texts mean equal results.
struct Fact {
    aspect: Aspect,
    /// Its name within its projection or population.
    key: String,
    place: String,
    text: String,
    /// The text without its spaces, if it has a formula.
    condensed: Option<String>,
}

impl Fact {
    fn meaning(&self) -> &String {
        self.condensed.as_ref().unwrap_or(&self.text)
    }
}

pub(crate) fn differences(ours: &Model, theirs: &Model) -> Result<Vec<(Aspect, String)>> {
    let mut changes = Vec::new();
    for (ours, theirs) in facts(ours)?.iter().zip(&facts(theirs)?) {
        for (index, our) in ours.iter().enumerate() {
            // A section that only one model has goes by the count, which is a fact too.
            let Some(at_same_place) = theirs.get(index) else { break };
            // The first fact is the name. Where all have moved up by a place, the others still find their equals.
            let namesake = iter::once(at_same_place).chain(theirs).find(|their| their[0].text == our[0].text);
            changes.extend(difference(&our[0], &at_same_place[..1]));
            changes.extend(
                our[1..].iter().filter_map(|fact| difference(fact, namesake.unwrap_or(at_same_place))),
            );
        }
    }
    Ok(changes)
}

/// A fact that only one model has follows from a kind that differs, such as the synapse model, which is a fact too.
fn difference(our: &Fact, theirs: &[Fact]) -> Option<(Aspect, String)> {
    let their =
        theirs.iter().find(|their| their.key == our.key).filter(|their| their.meaning() != our.meaning())?;
    Some((our.aspect, format!("{} is {}, not {}", our.place, our.text, their.text)))
}

/// In sections that are compared apart: one for the whole, one for each projection, and one for each population.
fn facts(model: &Model) -> Result<[Vec<Vec<Fact>>; 3]> {
    let network = model.check()?;
    let mut whole = FactList::default();
    whole.circuit("dt", network.dt_ms);
    whole.circuit("the number of populations", network.populations.len());
    whole.circuit("the number of projections", network.projections.last().map_or(0, |it| it.number + 1));

    let mut projections = Vec::new();
    for (index, pairs) in network.projections.chunk_by(|a, b| a.number == b.number).enumerate() {
        let (pairs, modulators) = pairs.split_at(pairs.partition_point(|it| !it.is_modulator()));
        // A pair of populations that lie too far apart has lost its spatial rule.
        let projection = pairs.iter().find(|it| it.rule.spatial().is_some()).unwrap_or(&pairs[0]);
        let source = end_text(pairs, &network, |it| (it.source, network.ends(it).sources));
        let target = end_text(pairs, &network, |it| (it.target, network.ends(it).targets));
        let mut wiring = FactList { prefix: format!("projections.{index}"), facts: Vec::new() };
        wiring.circuit("", format_args!("{source}->{target}"));
        wiring.prefix = format!("projections.{source}->{target}.");
        let list = &model.tree["projections"][index]["rule"]["list"];
        let list_digest = list.get("digest_without_columns").unwrap_or(&list["digest"]);
        // The state of synapses follows the order of a list. Weights that learn take the place of those in the model.
        let learns = projection.stdp().is_some();
        let has_state = learns || projection.tsodyks_by_synapse().is_some();
        let aspect = if projection.rule.list().is_some() && !has_state {
            Aspect::ListedWiring(index)
        } else {
            Aspect::Circuit
        };
        let of_rule = if projection.rule.list().is_some() && learns { Aspect::PlasticList } else { aspect };
        wiring.formula(of_rule, "rule", rule_text(projection, list_digest));
        if let Some(list) = projection.rule.list().filter(|it| !it.columns.is_empty()) {
            // Synapses that differ only in their values are ordered by those, unless a column numbers them.
            let order = projection.column(ValueColumn::REPEAT).map_or(list.id.digest, |it| it.digest);
            wiring.add(Aspect::ListedValues, "columns", format_args!("a set with the digest {order}"));
        }
        wiring.add(aspect, "allow_autapses", projection.allow_autapses);
        wiring.add(aspect, "allow_multapses", projection.allow_multapses);
        // Its opposite pairs make the two ends read alike.
        let drawn_from = &network.populations[pairs[0].source].name;
        wiring.circuit(
            "symmetric",
            if projection.symmetry == Symmetry::None {
                "false".to_owned()
            } else {
                format!("true, drawn from {drawn_from}")
            },
        );
        let value_delay = projection.value_delay_steps.map(|steps| network.time_ms(steps).to_string());
        wiring.circuit("value_delay", value_delay.as_deref().unwrap_or("left out"));
        let of_seed = projection.own_seed.map(|seed| format!(" of the seed {seed}")).unwrap_or_default();
        wiring.add(aspect, "stream", format_args!("{}{of_seed}", projection.stream));
        let text = |name: &str, formula: Option<&ByDistance>, value: Value| {
            with_stream(projection, name, formula.map_or(value.to_string(), ByDistance::to_string))
        };
        let spatial = projection.rule.spatial();
        let of_weight = match projection.tsodyks_by_synapse() {
            // What such synapses have passed on is saved as it is, and might overflow the sums of lighter ones.
            Some(_) => Aspect::Circuit,
            None if learns => Aspect::InitialWeight,
            None => Aspect::Experiment,
        };
        wiring.formula(
            of_weight,
            "weight",
            text("weight", spatial.and_then(|it| it.weight.as_ref()), projection.weight),
        );
        wiring.formula(
            aspect,
            "delay",
            text("delay", spatial.and_then(|it| it.delay_ms.as_ref()), projection.delay_ms),
        );
        let receptors = pairs
            .iter()
            .filter(|it| it.passes_on())
            .filter_map(|it| receptor_name(&network.populations[it.target].dynamics, it.receptor));
        wiring.circuit("receptor", joined(receptors.map(str::to_owned), ", "));
        wiring.synapses(pairs, modulators, &network);
        let assignments = pairs.iter().flat_map(|pair| {
            pair.assignments.iter().filter(|it| !it.is_range()).map(|it| it.text(pair, &network))
        });
        wiring.experiment("assignments", joined(assignments, " and "));
        projections.push(wiring.facts);
    }

    let populations = network.populations.iter().enumerate().map(|(index, population)| {
        let mut section = FactList::default();
        section.circuit(&format!("populations.{index}.name"), &population.name);
        section.population(population, &network);
        section.facts
    });
    Ok([vec![whole.facts], projections, populations.collect()])
}

/// The text of a projection's `value` with this `name`, which includes its column or its stream if it has its own.
fn with_stream(projection: &Projection, name: &str, value: impl Display) -> String {
    if let Some(column) = projection.column(name) {
        return column.to_string();
    }
    match projection.value_streams.get(name) {
        Some(stream) => format!("{value} from the stream {stream}"),
        None => value.to_string(),
    }
}

#[derive(Default)]
struct FactList {
    prefix: String,
    facts: Vec<Fact>,
}

impl FactList {
    fn add(&mut self, aspect: Aspect, key: &str, text: impl Display) {
        let place = format!("{}{key}", self.prefix);
        // Facts are compared by their keys.
        debug_assert!(self.facts.iter().all(|fact| fact.key != key), "{place} is said twice");
        self.facts.push(Fact { aspect, key: key.to_owned(), place, text: text.to_string(), condensed: None });
    }

    fn formula(&mut self, aspect: Aspect, key: &str, text: String) {
        let condensed = Some(text.split_whitespace().collect());
        self.add(aspect, key, text);
        self.facts.last_mut().expect("it was just added").condensed = condensed;
    }

    fn circuit(&mut self, key: &str, text: impl Display) {
        self.add(Aspect::Circuit, key, text);
    }

    fn experiment(&mut self, key: &str, text: impl Display) {
        self.add(Aspect::Experiment, key, text);
    }

    fn functions(&mut self, functions: &[SampledFunction]) {
        for SampledFunction { name, interval_ms, columns, values } in functions {
            let samples = values.iter().zip(0..).map(|(value, at)| Digest::of(&[at, value.to_bits()]));
            let (times, digest) = (values.len() / columns.unwrap_or(1), samples.sum::<Digest>());
            self.experiment(
                &format!("params.{name}"),
                format_args!("{times} samples (digest {digest}) every {interval_ms} ms"),
            );
        }
    }
}

/// One end of a projection of the model file, as in `E[0:50]+I`. `end` picks it from one of its `pairs` of populations.
fn end_text(pairs: &[Projection], network: &Network, end: impl Fn(&Projection) -> (usize, End)) -> String {
    let members = pairs.iter().map(end).collect::<BTreeMap<_, _>>().into_iter().map(
        |(population, End { view, .. })| {
            let Population { name, neurons, .. } = &network.populations[population];
            if view.size() as usize == neurons.len() { name.clone() } else { format!("{name}{view}") }
        },
    );
    joined(members, "+")
}

/// `None` where it follows from the weight.
fn receptor_name(target: &Dynamics, receptor: Receptor) -> Option<&str> {
    match (target, receptor) {
        (Dynamics::Equations(model), Receptor::Index(index))
            if model.compiled.receptors != EquationModel::SIGNED_RECEPTORS =>
        {
            Some(&model.compiled.receptors[index])
        }
        _ => None,
    }
}

fn rule_text(Projection { rule, delay_ms, .. }: &Projection, list_digest: impl Display) -> String {
    match rule {
        Rule::List(_) => format!("{rule} (digest {list_digest})"),
        // A formula of distance makes a rule spatial. That changes only what it draws at random.
        Rule::Spatial(rule)
            if rule.joins_all_pairs()
                && (rule.delay_ms.is_some() || matches!(delay_ms, Value::Constant(_))) =>
        {
            Rule::AllToAll.to_string()
        }
        _ => rule.to_string(),
    }
}

fn joined(texts: impl Iterator<Item = String>, separator: &str) -> String {
    texts.reduce(|all, next| all + separator + &next).unwrap_or_else(|| "none".to_owned())
}
