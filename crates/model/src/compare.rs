//! Whether two models mean the same, however they are written.

mod synapses;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::iter;
use std::ops::Range;

use ranvier_equations::{Definition, SampledFunction};
use ranvier_space::Arrangement;

use crate::error::Result;
use crate::{
    ByDistance, Current, Digest, Drive, Dynamics, End, EquationModel, Iaf, IntervalDistribution, Model,
    Network, NeuronValue, Noise, NoiseProcess, Population, Positions, Projection, PscShape, Receptor, Rule,
    Span, SpikeTrains, StateAssignment, Step, Value, View,
};

impl Model {
    /// One line for each thing that would make a run of this model differ from a run of `other`, as in
    /// `populations.E.params.I_e is 5, not 0` (this model first). Empty if both give the same results:
    /// their names, rate limits, spelling and the whereabouts of their lists do not count.
    pub fn differences(&self, other: &Self) -> Vec<String> {
        // The order of keys, which `==` ignores, changes no valid model. But it can make one invalid.
        let definitions = |model: &Self| model.tree["neuron_models"].to_string();
        if self == other && definitions(self) == definitions(other) {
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
        let list_digest = &model.tree["projections"][index]["rule"]["list"]["digest"];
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
        wiring.add(aspect, "allow_autapses", projection.allow_autapses);
        wiring.add(aspect, "allow_multapses", projection.allow_multapses);
        wiring.add(aspect, "stream", projection.stream);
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
            .filter_map(|it| receptor_name(&network.populations[it.target].dynamics, it.receptor));
        wiring.circuit("receptor", joined(receptors.map(str::to_owned), ", "));
        wiring.synapses(pairs, modulators, &network);
        let assignments =
            pairs.iter().flat_map(|pair| pair.assignments.iter().map(|it| it.text(pair, &network)));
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

/// The text of a projection's `value` with this `name`, which includes its stream if it has its own.
fn with_stream(projection: &Projection, name: &str, value: impl Display) -> String {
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

    fn population(&mut self, population: &Population, network: &Network) {
        self.prefix = format!("populations.{}.", population.name);
        self.circuit("size", population.neurons.len());
        self.circuit("positions", population.positions.as_ref().map_or("none".to_owned(), positions_text));
        let part = population.recorded_part.as_ref();
        self.add(
            Aspect::Recording,
            "record.spikes",
            part.map_or(population.record_spikes.to_string(), View::to_string),
        );
        let traces = population.traces.iter().map(|trace| {
            let local = trace.neurons.iter().map(|neuron| u64::from(neuron - population.neurons.start));
            let (count, interval_ms) = (trace.neurons.len(), network.time_ms(trace.interval_steps));
            format!("{} of {count} neurons (digest {}) every {interval_ms} ms", trace.variable, digest(local))
        });
        let signals = population.signals.iter().map(|signal| {
            let what = signal.sampled.as_ref().map_or("spikes".to_owned(), |it| {
                format!("{} every {} ms", it.formula.text(), network.time_ms(it.interval_steps))
            });
            let (how, bin_ms) =
                (if signal.is_mean { "mean" } else { "sum" }, network.time_ms(signal.bin_steps));
            format!("{}, the {how} over {} of {what} in bins of {bin_ms} ms", signal.name, signal.neurons)
        });
        self.add(Aspect::Recording, "record", joined(traces.chain(signals), " and "));
        let names = population.dynamics.state_variables();
        let assignments =
            population.assignments.iter().map(|StateAssignment { step, variable, neurons, value }| {
                format!("{} = {value} at {} ms{}", names[*variable], network.time_ms(*step), whose(neurons))
            });
        self.experiment("assignments", joined(assignments, " and "));
        match &population.dynamics {
            Dynamics::Iaf(iaf) => {
                self.iaf(iaf);
                self.stimulus(&population.dynamics, &iaf.drives, &iaf.currents, network);
            }
            Dynamics::Equations(model) => {
                self.equations(model);
                self.stimulus(&population.dynamics, &model.drives, &model.currents, network);
            }
            Dynamics::PoissonSource(rates) => {
                self.circuit("model", "poisson_source");
                self.experiment("params.rate", spans_text(rates, "Hz", network));
            }
            Dynamics::RenewalSource(process) => {
                match &process.intervals {
                    IntervalDistribution::Gamma { order } => {
                        self.circuit("model", "gamma_source");
                        // The saved state holds intervals that were drawn with it.
                        self.circuit("params.order", order);
                    }
                    IntervalDistribution::Refractory { dead_time_ms } => {
                        self.circuit("model", "refractory_source");
                        self.experiment("params.dead_time", dead_time_ms);
                    }
                }
                self.experiment("params.rate", spans_text(&process.rate_hz, "Hz", network));
            }
            Dynamics::SpikeSource(SpikeTrains { steps: trains, .. }) => {
                self.circuit("model", "spike_source");
                let count: usize = trains.iter().map(Vec::len).sum();
                let spikes = (0..).zip(trains).flat_map(|(neuron, train): (u64, _)| {
                    train.iter().map(move |&step| neuron << 32 | u64::from(step))
                });
                self.experiment("params.times", format_args!("{count} spikes (digest {})", digest(spikes)));
            }
        }
    }

    fn iaf(&mut self, iaf: &Iaf) {
        let Iaf { shape, params, initial_v_m_mv, .. } = iaf;
        let model = match shape {
            PscShape::Exp => "iaf_psc_exp",
            PscShape::Alpha => "iaf_psc_alpha",
            PscShape::Delta { .. } => "iaf_psc_delta",
        };
        self.circuit("model", model);
        self.experiment("params.refractory_input", *shape == PscShape::Delta { refractory_input: true });
        self.experiment("params.C_m", &params.c_m_pf);
        self.experiment("params.tau_m", &params.tau_m_ms);
        self.experiment("params.tau_syn_ex", &params.tau_syn_ex_ms);
        self.experiment("params.tau_syn_in", &params.tau_syn_in_ms);
        self.experiment("params.t_ref", &params.t_ref_ms);
        self.experiment("params.E_L", &params.e_l_mv);
        self.experiment("params.V_reset", &params.v_reset_mv);
        self.experiment("params.V_th", &params.v_th_mv);
        self.experiment("params.V_min", &params.v_min_mv);
        self.experiment("params.I_e", &params.i_e_pa);
        self.add(Aspect::Initial, "initial.V_m", initial_v_m_mv);
    }

    fn equations(&mut self, model: &EquationModel) {
        let Definition {
            equations,
            method,
            tolerance,
            slope_tolerance,
            receptors,
            update,
            threshold,
            reset,
            reset_within_step,
            refractory,
            fires_while_refractory,
            input_within_step,
            initial,
            requires: _,
        } = &model.definition;
        self.circuit("model", &model.name);
        self.circuit("nmda_receptor", model.nmda_receptor.map_or("none", |at| &model.compiled.receptors[at]));
        let receptors = receptors.iter().map(|(name, text)| format!("{name}: {text}"));
        let texts = [
            ("equations", equations),
            ("tolerance", tolerance),
            ("slope_tolerance", slope_tolerance),
            ("receptors", &joined(receptors, "\n")),
            ("update", update),
            ("threshold", threshold),
            ("reset", reset),
            ("refractory", refractory),
        ];
        for (key, text) in texts {
            self.circuit(&format!("model.{key}"), without_layout(text));
        }
        self.circuit("model.method", format_args!("{method:?}"));
        self.circuit("model.reset_within_step", reset_within_step);
        self.circuit("model.input_within_step", input_within_step);
        self.circuit("model.fires_while_refractory", fires_while_refractory);
        self.add(Aspect::Initial, "model.initial", without_layout(initial));
        let functions = model.functions.iter().map(|function| format!("{}(t)", function.name));
        self.circuit(
            "params",
            joined(model.params.iter().map(|(name, _)| name.clone()).chain(functions), ", "),
        );
        for (name, value) in &model.params {
            let aspect = if model.only_initializes(name) { Aspect::Initial } else { Aspect::Experiment };
            self.add(aspect, &format!("params.{name}"), value);
        }
        self.functions(&model.functions);
        let defaults = plain_initial_values(initial, &model.compiled.variables);
        for (name, value) in model.compiled.variables.iter().zip(&model.initial) {
            let default =
                defaults.as_ref().map(|it| NeuronValue::constant(it.get(&**name).map_or(0.0, |it| *it)));
            let text = joined(value.as_ref().or(default.as_ref()).iter().map(ToString::to_string), "");
            self.add(Aspect::Initial, &format!("initial.{name}"), text);
        }
    }

    fn stimulus(&mut self, dynamics: &Dynamics, drives: &[Drive], currents: &[Current], network: &Network) {
        let drives = drives.iter().map(|Drive { neurons, rate_hz, weight, receptor }| {
            let at = receptor_name(dynamics, *receptor).map_or(String::new(), |name| format!(" at {name}"));
            format!("{} with weight {weight}{at}{}", spans_text(rate_hz, "Hz", network), whose(neurons))
        });
        self.experiment("poisson", joined(drives, " and "));
        let currents = currents.iter().map(|Current { neurons, amplitude_pa, noise }| {
            let noise = noise.as_ref().map_or(String::new(), |noise| noise_text(noise, network));
            format!("{}{noise}{}", spans_text(amplitude_pa, "pA", network), whose(neurons))
        });
        self.experiment("currents", joined(currents, " and "));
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

/// A text of a neuron model without its comments, spaces and empty lines, in quotes.
fn without_layout(text: &str) -> String {
    let lines = text
        .lines()
        .map(|line| line.split('#').next().unwrap_or(line).split_whitespace().collect::<String>());
    format!("{:?}", lines.filter(|line| !line.is_empty()).collect::<Vec<_>>().join(";"))
}

/// What a model's `initial` statements give its `variables`, if each gives a plain number. Otherwise one value may
/// follow from another, and need not have the same bits when that other is spelt out.
fn plain_initial_values<'a>(statements: &'a str, variables: &[String]) -> Option<BTreeMap<&'a str, f64>> {
    let lines = statements.lines().map(|line| line.split('#').next().unwrap_or(line).trim());
    let plain = |line: &'a str| {
        let (name, number) = line.split_once('=')?;
        let number = number.trim().parse().ok().filter(|it: &f64| it.is_finite())?;
        variables.iter().any(|it| it == name.trim()).then_some((name.trim(), number))
    };
    lines.filter(|line| !line.is_empty()).map(plain).collect()
}

fn whose(neurons: &Option<View>) -> String {
    neurons.as_ref().map_or(String::new(), |view| format!(" for {view}"))
}

fn positions_text(positions: &Positions) -> String {
    let Positions { dimensions, extent, metric, arrangement, .. } = positions;
    let layout = match arrangement {
        Arrangement::Grid(shape) => format!("a grid of {:?}", &shape[..*dimensions]),
        Arrangement::Drawn { axes, seed } => {
            format!(
                "drawn from {} (key {seed:x})",
                joined(axes[..*dimensions].iter().map(Value::to_string), " and ")
            )
        }
        Arrangement::Given(points) => {
            let each = (0..).zip(points.as_flattened()).map(|(at, x)| Digest::of(&[at, x.to_bits()]));
            format!("given (digest {})", each.sum::<Digest>())
        }
    };
    let wraps: Vec<_> = (0..*dimensions).map(|axis| metric.period(axis).is_some()).collect();
    let (sides, center) = (extent.half.map(|half| 2.0 * half), &extent.center[..*dimensions]);
    format!("{layout} in {:?} around {center:?}, wrapped {wraps:?}", &sides[..*dimensions])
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

fn spans_text(spans: &[Span], unit: &str, network: &Network) -> String {
    let texts = spans.iter().map(|span| format!("{} {unit}{}", span.waveform, during(&span.steps, network)));
    texts.reduce(|all, next| all + " then " + &next).unwrap_or_else(|| format!("0 {unit}"))
}

fn noise_text(Noise { std_pa, process, steps }: &Noise, network: &Network) -> String {
    let process = match *process {
        NoiseProcess::Held { interval_steps } => format!("interval {} ms", network.time_ms(interval_steps)),
        NoiseProcess::OrnsteinUhlenbeck { tau_ms } => format!("tau {tau_ms} ms"),
    };
    format!(" with noise (std {std_pa} pA, {process}){}", during(steps, network))
}

fn during(steps: &Range<Step>, network: &Network) -> String {
    let begins_ms = |step: Step| network.time_ms(step - 1);
    match (steps.start, steps.end) {
        (1, Step::MAX) => String::new(),
        (start, Step::MAX) => format!(" from {} ms", begins_ms(start)),
        (start, end) => format!(" from {} to {} ms", begins_ms(start), begins_ms(end)),
    }
}

fn joined(texts: impl Iterator<Item = String>, separator: &str) -> String {
    texts.reduce(|all, next| all + separator + &next).unwrap_or_else(|| "none".to_owned())
}

fn digest(words: impl Iterator<Item = u64>) -> Digest {
    words.map(|word| Digest::of(&[word])).sum()
}
