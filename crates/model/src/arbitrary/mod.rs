//! Random models for property tests: small, valid, and active.
//!
//! The first population fires in the first step, and goes on unless it is inhibited. The rest may be anything
//! that the format allows, except for connection lists, which need files. Strengths are chosen in mV, so
//! that input matters.

mod coupling;
mod equations;
mod parts;
mod passes;
mod plasticity;
mod short_term;
mod space;
mod stimulus;

use proptest::collection::vec;
use proptest::option::weighted;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use serde_json::{Value as Json, json};

use self::parts::{AnyEnd, AnyView};
use crate::Model;

/// Up to some thousands of neurons and a million synapses. Whole ms are whole steps.
pub fn model() -> impl Strategy<Value = Model> {
    any_model(true)
}

/// The same without lists of indices or of values by neuron, which cannot be scaled.
pub fn scalable_model() -> impl Strategy<Value = Model> {
    any_model(false)
}

/// Only those with all populations in space, and with rules that depend on distance.
pub fn spatial_model() -> impl Strategy<Value = Model> {
    in_space(true)
}

/// The same as [`model`], with synapses that learn.
pub fn plastic_model() -> impl Strategy<Value = Model> {
    (model(), plasticity::rules()).prop_map(|(mut model, rules)| {
        plasticity::apply(&mut model, &rules);
        model
    })
}

/// The same as [`plastic_model`], with synapses that act on a clock.
pub fn clocked_model() -> impl Strategy<Value = Model> {
    (plastic_model(), passes::variants()).prop_map(|(mut model, variants)| {
        passes::apply(&mut model, &variants);
        model
    })
}

/// The same as [`plastic_model`], with some synapses that read their sources' variables.
pub fn coupled_model() -> impl Strategy<Value = Model> {
    let models = (plastic_model(), coupling::couplings()).prop_map(|(mut model, couplings)| {
        coupling::apply(&mut model, &couplings);
        model
    });
    models.prop_filter("no synapse reads its source", |it| {
        it.check().is_ok_and(|it| it.reads_source_variables())
    })
}

fn any_model(with_lists: bool) -> impl Strategy<Value = Model> {
    prop_oneof![3 => nowhere(with_lists), 1 => in_space(with_lists)]
}

fn in_space(with_lists: bool) -> impl Strategy<Value = Model> {
    (nowhere(with_lists), space::sheet()).prop_map(move |(mut model, sheet)| {
        sheet.apply(&mut model, with_lists);
        model
    })
}

fn nowhere(with_lists: bool) -> impl Strategy<Value = Model> {
    select(&[0.1, 0.05, 0.125, 0.25, 0.5, 1.0][..]).prop_flat_map(move |dt| {
        let sources = prop_oneof![
            stimulus::poisson_source(dt),
            stimulus::renewal_source(dt),
            stimulus::spike_source(dt)
        ];
        let others =
            vec(prop_oneof![3 => neurons(dt, false), 2 => equations::neurons(dt), 2 => sources], 0..8);
        (neurons(dt, true), others, 0..4usize, vec(wire(dt), 0..20), equations::own_model()).prop_map(
            move |(first, others, areas, wires, own)| {
                let is_used = others.iter().any(|population| population["model"] == "own");
                let mut model = assemble(dt, [vec![first], others].concat(), areas, &wires, with_lists);
                if is_used {
                    model.tree["neuron_models"] = json!({"own": own});
                }
                model
            },
        )
    })
}

fn assemble(dt: f64, mut populations: Vec<Json>, areas: usize, wires: &[Wire], with_lists: bool) -> Model {
    let count = populations.len();
    let area_of = |index: usize| index * areas / count;
    for (index, population) in populations.iter_mut().enumerate() {
        let area = if areas == 0 { String::new() } else { format!("A{}/", area_of(index)) };
        population["name"] = format!("{area}P{index}").into();
        parts::fill_in(population, population["size"].as_u64().unwrap_or(1), with_lists);
    }
    let everyone: Vec<_> = (0..count).collect();
    let targets: Vec<_> = (0..count).filter(|&index| populations[index].get("initial").is_some()).collect();
    let projections = wires.iter().map(|wire| {
        let end = |members: &[(Index, Option<AnyView>)], among: &[usize]| {
            AnyEnd::new(
                members.iter().map(|(index, view)| (*index.get(among), *view)),
                &populations,
                with_lists,
            )
        };
        // The targets of one projection share their weights, so they need models that take the same.
        let kind = |index: usize| {
            populations[index]["model"].as_str().filter(|it| equations::weight_per_mv(it).is_some())
        };
        let chosen = kind(*wire.targets[0].0.get(&targets));
        let alike: Vec<_> = targets.iter().copied().filter(|&index| kind(index) == chosen).collect();
        let (source, target) = (end(&wire.sources, &everyone), end(&wire.targets, &alike));
        let is_distant = area_of(source.first_population) != area_of(target.first_population);
        let model = populations[target.first_population]["model"].as_str().unwrap_or_default();
        wire.projection(&source, &target, model, if is_distant { 2.0 } else { 0.0 }, with_lists)
    });
    let mut projections: Vec<Json> = projections.collect();
    projections.extend(short_term::nmda_projections(&populations));
    let tree = json!({"name": "arbitrary", "dt": dt, "populations": populations, "projections": projections});
    Model { tree, file: None }
}

fn size() -> impl Strategy<Value = u64> {
    prop_oneof![2 => Just(1), 2 => 2..20u64, 3 => Just(64), 4 => 20..300u64, 1 => 300..1500u64]
}

/// The form of a value, before its range is known.
#[derive(Clone, Copy, Debug)]
enum Spread {
    Constant,
    Uniform,
    Normal,
    Lognormal,
    Clipped,
    Gamma,
    ByNeuron,
}

impl Spread {
    fn any() -> impl Strategy<Value = Self> {
        select(
            &[Self::Constant, Self::Uniform, Self::Normal, Self::Lognormal, Self::Clipped, Self::Gamma][..],
        )
    }

    /// For the values of neurons, as opposed to synapses.
    fn of_neurons() -> impl Strategy<Value = Self> {
        prop_oneof![2 => Self::any(), 1 => Just(Self::ByNeuron)]
    }

    fn seldom() -> impl Strategy<Value = Self> {
        prop_oneof![5 => Just(Self::Constant), 1 => Self::of_neurons()]
    }

    /// A value that lies between `near` and `far`. A constant is `near`.
    fn between(self, near: f64, far: f64) -> Json {
        let (min, max, mean) = (near.min(far), near.max(far), (near + far) / 2.0);
        match self {
            _ if min == max => json!(near),
            Self::Constant => json!(near),
            Self::Uniform => json!({"uniform": {"min": min, "max": max}}),
            Self::Lognormal if min * max > 0.0 => json!({"lognormal":
                {"mean": libm::log(mean.abs()), "std": 0.6, "min": min, "max": max, "negative": mean < 0.0}}),
            Self::ByNeuron => parts::by_neuron(near, far),
            Self::Clipped => {
                json!({"normal": {"mean": mean, "std": max - min, "min": min, "max": max, "clip": true}})
            }
            Self::Gamma => json!({"gamma":
                {"shape": 0.7, "scale": (far - near) / 2.0, "offset": near, "min": min, "max": max}}),
            _ => json!({"normal": {"mean": mean, "std": (max - min) / 3.0, "min": min, "max": max}}),
        }
    }
}

/// The weight that moves a neuron's voltage by roughly 1 mV.
fn weight_per_mv(model: &str) -> f64 {
    match model {
        "iaf_psc_delta" => 1.0,
        "iaf_psc_alpha" => 80.0,
        _ => equations::weight_per_mv(model).unwrap_or(200.0),
    }
}

fn iaf_params(model: &'static str, i_e_pa: f64) -> impl Strategy<Value = Json> {
    let (t_ref, tau_syn) = (select(&[2.0, 0.0, 0.33, 5.0][..]), select(&[2.0, 0.5, 10.0][..]));
    (vec(Spread::seldom(), 8), t_ref, tau_syn, any::<[bool; 2]>()).prop_map(
        move |(spread, t_ref, tau_syn, flags)| {
            let mut params = json!({
                "C_m": spread[0].between(250.0, 200.0),
                "tau_m": spread[1].between(10.0, 20.0),
                "t_ref": spread[2].between(t_ref, t_ref + 1.0),
                "E_L": spread[3].between(-70.0, -67.0),
                "V_reset": spread[4].between(-70.0, -62.0),
                "V_th": spread[5].between(-55.0, -58.0),
                "I_e": spread[6].between(i_e_pa, 1.3 * i_e_pa),
            });
            if model == "iaf_psc_delta" {
                params["refractory_input"] = flags[0].into();
            } else {
                params["tau_syn_ex"] = spread[7].between(2.0, 1.0);
                params["tau_syn_in"] = json!(tau_syn);
            }
            if model != "iaf_psc_exp" && flags[1] {
                params["V_min"] = json!(-72);
            }
            params
        },
    )
}

/// 375 pA bring a neuron to threshold. Those that `must_fire` get more, and start above it.
fn neurons(dt: f64, must_fire: bool) -> impl Strategy<Value = Json> {
    let models = select(&["iaf_psc_exp", "iaf_psc_alpha", "iaf_psc_delta"][..]);
    let i_e_pa = if must_fire { 500.0..700.0 } else { 250.0..450.0 };
    (models, i_e_pa).prop_flat_map(move |(model, i_e_pa)| {
        let drive_mv = if must_fire { 0.05..0.3 } else { -0.1..0.3 };
        let drive = stimulus::drive(dt, drive_mv.prop_map(|mv: f64| mv * weight_per_mv(model)));
        let current = stimulus::current(dt);
        let trace = weighted(0.25, (1..4, 1..12));
        let parts =
            (size(), iaf_params(model, i_e_pa), Spread::of_neurons(), vec(drive, 0..3), vec(current, 0..3));
        (parts, trace, (prop::bool::weighted(0.85), weighted(0.2, parts::view()))).prop_map(
            move |(parts, trace, (recorded, part))| {
                let (size, params, initial, drives, currents) = parts;
                let initial = initial.between(-54.0, if must_fire { -50.0 } else { -72.0 });
                let mut record = json!({"spikes": recorded || must_fire});
                part.inspect(|part| record["spikes"] = json!({"neurons": part}));
                if let Some((neurons, steps)) = trace {
                    record["V_m"] = json!({"neurons": neurons, "interval": f64::from(steps) * dt});
                }
                json!({"size": size, "model": model, "params": params, "initial": {"V_m": initial},
                "poisson": drives, "currents": currents, "record": record})
            },
        )
    })
}

/// A projection, before the populations are known.
#[derive(Clone, Debug)]
struct Wire {
    /// The members of each end: a population, and perhaps a part of it.
    sources: Vec<(Index, Option<AnyView>)>,
    targets: Vec<(Index, Option<AnyView>)>,
    rule: &'static str,
    indegree: u64,
    allow: [bool; 2],
    /// What one spike from each of a neuron's sources adds up to, at one end of the range and at the other.
    volley_mv: (Spread, f64, f64),
    delay_ms: (Spread, f64, f64),
    /// A synapse model with its parameters, unless the synapses are static.
    short_term: Option<(&'static str, Json)>,
}

fn wire(dt: f64) -> impl Strategy<Value = Wire> {
    let rules = crate::schema::RULES.iter().copied().filter(|rule| *rule != "list").collect::<Vec<_>>();
    let indegree = prop_oneof![1 => Just(0), 5 => 1..6u64, 6 => 6..60u64];
    let volley_mv = prop_oneof![4 => 1.0..8.0, 4 => -20.0..-1.0, 1 => Just(0.0)];
    let shortest_ms =
        prop_oneof![2 => Just(dt), 1 => Just(dt / 2.0), 5 => dt..4.0, 2 => 4.0..20.0, 1 => 20.0..300.0];
    let weights = (Spread::any(), volley_mv, select(&[2.0, 2.0, -1.0][..]));
    let delays = (Spread::any(), shortest_ms, prop_oneof![5 => 0.1..5.0, 1 => 5.0..200.0]);
    let end = || {
        let whole = any::<Index>().prop_map(|index| vec![(index, None)]);
        prop_oneof![2 => whole, 1 => vec((any::<Index>(), weighted(0.7, parts::view())), 1..4)]
    };
    (
        (end(), end(), any::<[bool; 2]>()),
        select(rules),
        indegree,
        weights,
        delays,
        weighted(0.2, short_term::synapse_model()),
    )
        .prop_map(|((sources, targets, allow), rule, indegree, weights, delays, short_term)| Wire {
            sources,
            targets,
            rule,
            indegree,
            allow,
            volley_mv: (weights.0, weights.1, weights.1 * weights.2),
            // A third of the short delays begin at 0.
            delay_ms: (
                delays.0,
                if delays.1 < 2.0 && indegree % 3 == 1 { 0.0 } else { delays.1 },
                delays.1 + delays.2,
            ),
            short_term,
        })
}

impl Wire {
    fn projection(
        &self,
        source: &AnyEnd,
        target: &AnyEnd,
        model: &str,
        extra_delay_ms: f64,
        with_lists: bool,
    ) -> Json {
        let [sources, targets] = [source, target].map(|end| end.neurons.len() as u64);
        let [autapses, multapses] = self.allow;
        let banned = if autapses { 0 } else { source.neurons.intersection(&target.neurons).count() as u64 };
        let itself = banned.min(1);
        // Parts that have the same size need not keep it when they are scaled.
        let can_pair = with_lists || source.spelt.is_string() && target.spelt.is_string();
        let fit = |wanted: u64, distinct: u64| {
            if multapses && distinct > 0 { wanted } else { wanted.min(distinct) }
        };
        let (rule, indegree) = match (self.rule, self.indegree) {
            ("one_to_one", _) if sources == targets && can_pair => (json!(self.rule), 1),
            ("all_to_all", _) if sources * targets <= 50_000 => (json!(self.rule), sources),
            ("fixed_indegree", k) => (json!({self.rule: fit(k, sources - itself)}), k),
            ("fixed_outdegree", k) => {
                (json!({self.rule: fit((k * targets).div_ceil(sources), targets - itself)}), k)
            }
            ("pairwise_bernoulli", k) => (json!({self.rule: (k as f64 / sources as f64).min(1.0)}), k),
            // The last two stand here for ends that they do not suit.
            ("fixed_total_number" | "one_to_one" | "all_to_all", k) => {
                (json!({"fixed_total_number": fit(k * targets + k / 2, sources * targets - banned)}), k)
            }
            (other, _) => panic!("give {other} a case here, so that the tests on random models use it"),
        };
        let scale = weight_per_mv(model) / indegree.max(1) as f64;
        let (spread, near, far) = self.volley_mv;
        let (delay, shortest, longest) = self.delay_ms;
        let mut projection = json!({
            "source": source.spelt, "target": target.spelt, "rule": rule,
            "allow_autapses": autapses, "allow_multapses": multapses,
            "weight": spread.between(near * scale, far * scale),
            "delay": delay.between(shortest + extra_delay_ms, longest + extra_delay_ms),
        });
        match self.indegree % 7 {
            1 => projection["stream"] = json!({"weight": 1}),
            2 => projection["stream"] = json!({"delay": 1}),
            3 => projection["stream"] = json!({"weight": 1, "delay": 2}),
            _ => {}
        }
        equations::choose_receptor(&mut projection, model, self.indegree.is_multiple_of(2));
        if let Some((name, params)) = &self.short_term {
            (projection["synapse_model"], projection["params"]) = (json!(name), params.clone());
        }
        projection
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::strategy::ValueTree;
    use proptest::test_runner::TestRunner;

    use super::*;
    use crate::schema;

    #[test]
    fn each_model_with_passes_occurs() {
        let mut missing =
            Vec::from_iter(passes::CLOCKED.map(|it| it.0).into_iter().chain(["divide", "subtract"]));
        let (models, mut runner) = (clocked_model(), TestRunner::deterministic());
        for _ in 0..20 {
            let projections = models.new_tree(&mut runner).unwrap().current().tree["projections"].to_string();
            missing.retain(|name| !projections.contains(&format!("{name:?}")));
        }
        assert!(missing.is_empty(), "no random model has {missing:?}");
    }

    /// A learning rule whose parameters are never valid is left out of every model, and nothing else would tell.
    #[test]
    fn each_connection_rule_and_synapse_model_occurs() {
        let mut missing = BTreeSet::from_iter(
            [schema::RULES, &schema::synapse_models(), &super::plasticity::OF_EQUATIONS].concat(),
        );
        missing.retain(|name| !["list", schema::STATIC_SYNAPSE].contains(name));
        let (models, mut runner) = (plastic_model(), TestRunner::deterministic());
        for _ in 0..200 {
            let projections = models.new_tree(&mut runner).unwrap().current().tree["projections"].to_string();
            missing.retain(|name| !projections.contains(&format!("{name:?}")));
            if missing.is_empty() {
                return;
            }
        }
        panic!("no random model has {missing:?}");
    }

    #[test]
    fn each_kind_of_coupling_occurs() {
        let mut missing =
            BTreeSet::from_iter([&coupling::MODELS[..], &["symmetric", "value_delay"]].concat());
        let (models, mut runner) = (coupled_model(), TestRunner::deterministic());
        for _ in 0..40 {
            let projections = models.new_tree(&mut runner).unwrap().current().tree["projections"].to_string();
            missing.retain(|name| !projections.contains(&format!("{name:?}")));
        }
        assert_eq!(missing, BTreeSet::new());
    }
}
