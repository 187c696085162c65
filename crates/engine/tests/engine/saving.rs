//! Saving and loading state in pieces, and what its columns mean.

use std::ops::Range;
use std::slice;
use std::sync::Arc;

use ranvier_engine::{Config, CpuEngine, Engine, Instructions, SavedSynapses, StateError};
use ranvier_model::{Network, NeuronId, NeuronStates, Step};
use ranvier_wiring::{Listing, fixed_point_scale};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, run_alone};
use crate::{meters, network, projection, synapses, with};

fn engine(network: &Arc<Network>, owned: &[Range<NeuronId>], step: Step) -> CpuEngine {
    CpuEngine::build(Arc::clone(network), 1, owned, &Config { threads: 2, ..Config::default() }, step)
        .unwrap()
}

/// Neurons with excitation and inhibition from outside.
fn driven(model: &str, size: u32, params: Json) -> Arc<Network> {
    let poisson = json!([{"rate": 8000, "weight": 3}, {"rate": 2000, "weight": -5}]);
    let population = json!({"name": "A", "size": size, "model": model, "params": params, "poisson": poisson});
    network(json!({"populations": [population]}))
}

fn values(states: &NeuronStates, name: &str) -> Vec<f64> {
    states.column(name).unwrap().values.as_chunks().0.iter().map(|&bytes| f64::from_le_bytes(bytes)).collect()
}

#[test]
fn any_pieces_of_the_state_can_be_saved_and_loaded_in_any_order() {
    let (network, all) = (driven("iaf_psc_alpha", 20_000, json!({"I_e": 400})), 0..20_000);
    let mut first = engine(&network, slice::from_ref(&all), 0);
    first.advance(300, &mut Vec::new()).unwrap();
    let mut second = engine(&network, slice::from_ref(&all), 300);
    for piece in [vec![3..259, 9000..19_999], vec![0..3, 19_999..30_000], vec![259..260, 260..9000]] {
        let states = first.save(&piece);
        assert_eq!(first.state_bytes(&piece), states.iter().map(NeuronStates::bytes).sum::<usize>());
        assert!(second.check_loaded().is_err());
        states.iter().rev().for_each(|states| second.load(std::slice::from_ref(states)).unwrap());
    }
    let [first, second] = [first, second].map(|mut engine| {
        let mut fired = Vec::new();
        engine.advance(600, &mut fired).unwrap();
        // The pieces follow the engine's blocks, which it cuts by the times that it measures.
        let states = engine.save(slice::from_ref(&all));
        let neurons: Vec<_> = states.iter().flat_map(|piece| piece.neurons.clone()).collect();
        (fired, neurons, Record { states, ..Record::default() }.state_bytes())
    });
    assert!(!first.0.is_empty() && first == second);
}

#[test]
fn a_state_that_does_not_fit_is_refused() {
    let network = driven("iaf_psc_exp", 100, json!({}));
    let whole = run_alone(&network, 1, 5).states.remove(0);
    let part = |neurons| whole.slice(&neurons).unwrap();
    let of_delta_neurons = run_alone(&crate::network(json!({"populations": [meters(100)]})), 1, 5).states;
    for (states, error) in [
        (vec![], StateError::MissingNeuron(0)),
        (vec![part(0..40), part(41..100)], StateError::MissingNeuron(40)),
        (vec![part(0..60), part(50..100)], StateError::RepeatedNeuron(50)),
        (vec![part(50..100), part(0..60)], StateError::RepeatedNeuron(50)),
        (of_delta_neurons, StateError::MissingColumn { neuron: 0, column: "I_syn_ex".into() }),
    ] {
        let mut engine = engine(&network, slice::from_ref(&whole.neurons), 5);
        let loaded = engine.load(&states);
        assert_eq!(loaded.and_then(|()| engine.check_loaded()), Err(error));
    }
}

#[test]
fn a_state_with_a_column_that_nothing_loads_is_refused() {
    let network = half_connected(false);
    let states = run_alone(&network, 1, 200).states;
    let supplement = states.iter().position(NeuronStates::is_supplement).unwrap();
    for (piece, name) in [
        (0, "projections.1.targets.0.pending_weights"),
        (0, "projections.0.variables.pre"),
        (0, "in_flight.values.V_m"),
        (0, "w"),
        (supplement, "projections.7.sources"),
    ] {
        let mut states = states.clone();
        let mut spare = states[piece].columns[0].clone();
        spare.name = name.into();
        states[piece].columns.push(spare);
        let loaded = engine(&network, slice::from_ref(&(0..131)), 200).load(&states);
        assert_eq!(loaded, Err(StateError::SpareColumn { neuron: 0, column: name.into() }));
    }
}

/// A reader of a live run may get the state of a later stage than the model that it has.
#[test]
fn saved_synapses_read_the_same_under_the_model_of_an_earlier_stage() {
    let own = json!({"equations": "dw/dt = (c - w)/(90*ms) : 1; dc/dt = -c/(50*ms) : 1; dy/dt = (w - y)/(9*ms) : 1
            da/dt = -a/(20*ms) : 1; db/dt = -b/(30*ms) : 1",
        "on_pre": "a += jump; c -= rate*b", "on_post": "b += jump; c += rate*a",
        "weights": {"min": -99, "max": 99}, "params": {"jump": 1, "rate": 1}});
    let stage = |learning: bool, jump: f64, rate: f64| {
        network(json!({"synapse_models": {"own": own},
            "populations": [
                {"name": "out", "size": 3, "model": "iaf_psc_exp", "params": {"I_e": 900}},
                {"name": "in", "size": 4, "model": "poisson_source", "params": {"rate": 60}}],
            "projections": [{"source": "in", "target": "out", "rule": "all_to_all", "weight": 9, "delay": 1,
                "synapse_model": "own", "learning": learning, "params": {"jump": jump, "rate": rate}}]}))
    };
    let stages = [stage(true, 1.0, 1.0), stage(false, 2.0, 0.0)];
    for [earlier, later] in [[&stages[0], &stages[1]], [&stages[1], &stages[0]]] {
        let record =
            run_alone(earlier, 1, 700).continued(later, 1, &[Member::sole(later, Config::default())], 1400);
        for name in ["w", "c", "y", "a", "b"] {
            let [seen, expected] = [earlier, later].map(|network| {
                let scale = fixed_point_scale(network, &[0]).unwrap();
                let listing = Listing::new(Instructions::Best.level(), network, 1, 0, 0..3, scale);
                let variable = network.with_variable(&[0], name).unwrap()[0].1;
                SavedSynapses::new(&listing, variable, 1400, &record.states, false).unwrap().by_target()
            });
            assert!(seen == expected && seen.iter().any(|it| it.weight != 0.0), "{name}");
        }
    }
}

#[test]
#[should_panic(expected = "has loaded every neuron")]
fn an_engine_never_advances_without_its_state() {
    let network = driven("iaf_psc_exp", 1, json!({}));
    engine(&network, slice::from_ref(&(0..1)), 5).advance(6, &mut Vec::new()).unwrap();
}

#[test]
fn the_columns_do_not_depend_on_the_parameters() {
    let drawn = json!({"uniform": {"min": 1, "max": 2}});
    for (model, params) in [
        ("iaf_psc_exp", json!({"tau_syn_in": 7})),
        ("iaf_psc_alpha", json!({"tau_syn_ex": drawn})),
        ("iaf_psc_delta", json!({"refractory_input": true})),
        ("iaf_cond_exp", json!({"t_ref": 0, "g_L": drawn})),
        ("aeif_psc_exp", json!({"a": 0, "b": 0, "t_ref": 1})),
    ] {
        let [usual, other] = [json!({}), params].map(|params| {
            let columns = run_alone(&driven(model, 3, params), 1, 5).states.remove(0).columns;
            Vec::from_iter(columns.into_iter().map(|column| (column.name, column.element)))
        });
        assert_eq!(usual, other, "{model}");
    }
}

#[test]
fn a_state_means_the_same_under_other_parameters() {
    let before = run_alone(&driven("iaf_psc_exp", 50, json!({})), 1, 200);
    let [v_m, ex, inh] = ["V_m", "I_syn_ex", "I_syn_in"].map(|name| values(&before.states[0], name));
    assert!(ex.iter().all(|&pa| pa > 0.0) && inh.iter().all(|&pa| pa < 0.0));

    // The membrane is so slow that the voltage stays where it was, whatever the resting potential.
    let params = json!({"E_L": -20, "C_m": 1e12, "tau_m": 1e12, "tau_syn_ex": 1, "tau_syn_in": 10});
    let other = network(
        json!({"populations": [{"name": "A", "size": 50, "model": "iaf_psc_exp", "params": params}]}),
    );
    let after = Record { step: 200, states: before.states, ..Record::default() };
    let after = after.continued(&other, 1, &[Member::sole(&other, Config::default())], 210);
    for (name, before, factor) in
        [("V_m", v_m, 1.0), ("I_syn_ex", ex, (-1f64).exp()), ("I_syn_in", inh, (-0.1f64).exp())]
    {
        let errors =
            values(&after.states[0], name).into_iter().zip(before).map(|(now, then)| now - then * factor);
        assert!(errors.map(f64::abs).all(|error| error < 1e-8), "{name}");
    }
}

#[test]
fn each_variable_of_a_kernel_can_be_recorded() {
    let names = ["I_syn_ex", "I_syn_in", "V_m", "dI_syn_ex", "dI_syn_in"];
    let record: Json = names.iter().map(|&name| (name, json!({"neurons": 1, "interval": 5}))).collect();
    let poisson = json!([{"rate": 8000, "weight": 3}, {"rate": 2000, "weight": -5}]);
    let population =
        json!({"name": "A", "size": 1, "model": "iaf_psc_alpha", "poisson": poisson, "record": record});
    let network = network(json!({"populations": [population]}));
    let run = run_alone(&network, 1, 50);
    assert_eq!(run.other_samples.len(), 4);
    for (variable, sample) in run.other_samples.iter().chain([&(0, run.samples[0])]) {
        assert_eq!(values(&run.states[0], network.recorded_variables()[*variable]), [sample.value]);
        assert_ne!(sample.value, 0.0);
    }
}

#[test]
fn a_variable_is_assigned_once_wherever_a_run_is_cut() {
    let drawn = json!({"uniform": {"min": -69, "max": -68}});
    let assignments = json!([
        {"time": 2, "variable": "V_m", "value": [-60, -61], "neurons": [0, 299]},
        {"time": 1, "variable": "V_m", "value": drawn, "neurons": {"start": 1}},
    ]);
    for (model, params) in [("iaf_psc_exp", json!({"tau_m": 1e12})), ("iaf_cond_exp", json!({"g_L": 0}))] {
        let record = json!({"V_m": {"neurons": [0, 1, 299]}});
        let population = json!({"name": "A", "size": 300, "model": model, "params": params, "record": record, "assignments": assignments});
        let network = network(json!({"populations": [population]}));
        let whole = run_alone(&network, 1, 30);
        let after = |step: usize| {
            Vec::from_iter(
                whole.samples[3 * (step - 1)..][..3].iter().map(|it| (it.value * 1e6).round() / 1e6),
            )
        };
        let [_, first, last] = after(11)[..] else { unreachable!() };
        assert!(first != last && [first, last].iter().all(|mv| (-69.0..-68.0).contains(mv)));
        assert_eq!(
            [after(10), after(20), after(21)],
            [[-70.0; 3], [-70.0, first, last], [-60.0, first, -61.0]]
        );

        let halves = [0..100, 100..300]
            .map(|half| Member { owned: vec![half], ..Member::sole(&network, Config::default()) });
        let cut = [10, 19, 21, 30]
            .into_iter()
            .fold(Record::default(), |run, until| run.continued(&network, 1, &halves, until));
        cut.assert_same(&whole, model);
    }
}

#[test]
fn a_projections_stream_decides_its_synapses_whatever_its_weights() {
    let drawn = json!({"normal": {"mean": 2, "std": 1, "min": 0.1}});
    let rules = [
        json!({"fixed_total_number": 90_000}),
        json!({"fixed_indegree": 300}),
        json!({"pairwise_bernoulli": 0.1}),
    ];
    for rule in rules {
        let wiring = |keys: Json| {
            let keys = with(json!({"rule": rule, "delay": drawn}), keys);
            let synapses = synapses(&projection(400, Some(300), keys), 1);
            let mut wiring = Vec::from_iter(synapses.iter().map(|it| (it.source, it.target, it.delay_steps)));
            wiring.sort_unstable();
            wiring
        };
        let usual = wiring(json!({}));
        assert!(
            usual == wiring(json!({"stream": 0, "weight": drawn})) && usual != wiring(json!({"stream": 7}))
        );
    }
}

/// Only the first half of the 128 targets have synapses. The targets hold `post`, and a `modulator` is an event for all synapses.
fn half_connected(is_lazy: bool) -> Arc<Network> {
    network(json!({
        "synapse_models": {"own": {"equations": "w : 1; dpost/dt = -post/(9*ms) : 1", "lazy": is_lazy,
            "on_pre": "w -= post/99", "on_post": "w += 1; post += 1 + t/second", "on_modulator": "w *= 0.99"}},
        "populations": [
            {"name": "out", "size": 128, "model": "iaf_psc_exp", "params": {"I_e": 2000}},
            {"name": "in", "size": 3, "model": "poisson_source", "params": {"rate": 100}}],
        "projections": [{"source": "in", "target": {"population": "out", "neurons": {"stop": 64}}, "rule": "all_to_all",
            "weight": 1, "delay": 3, "synapse_model": "own", "modulator": "in"}]}))
}

#[test]
fn a_neuron_without_synapses_has_the_same_state_in_any_block() {
    for network in [false, true].map(half_connected) {
        let whole = Member::sole(&network, Config::default());
        let parts = [0..64, 64..131].map(|owned| Member { owned: vec![owned], ..whole.clone() });
        let expected = run_alone(&network, 1, 500);
        assert!(expected.states[0].column("projections.0.caught_up").is_some());
        expected.saved().continued(&network, 1, &parts, 500).assert_same_state(&expected, "cut at the end");
        Record::default().continued(&network, 1, &parts, 500).assert_same(&expected, "cut from the start");
    }
}

#[test]
fn the_saved_clock_of_a_neuron_without_synapses_takes_no_event_from_others() {
    let network = half_connected(false);
    let mut record = run_alone(&network, 1, 200).saved();
    let clocks = record.states[0].columns.iter_mut().find(|it| it.name == "projections.0.caught_up").unwrap();
    clocks.values = [&clocks.values[..4 * 64], &450u32.to_le_bytes().repeat(64)].concat().into();
    let resumed = record.continued(&network, 1, &[Member::sole(&network, Config::default())], 500);
    resumed.assert_same(&run_alone(&network, 1, 500), "resumed");
}
