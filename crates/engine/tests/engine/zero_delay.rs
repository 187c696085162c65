//! Synapses with a delay of 0, whose spikes act at the beginning of the next step. Generated models have them too, and
//! `reference.rs` holds the built-in neurons to their meaning.

use std::sync::Arc;

use proptest::test_runner::TestRunner;
use ranvier_model::{ListColumns, Model, Network};
use serde_json::{Value as Json, json};

use crate::ensemble::{assert_same_spikes, run_alone};
use crate::short_term::{SOURCES, STEPS, TARGETS, assert_same_in_any_way, released, sources, wirings};
use crate::{network, synapses, with};

fn from_sources(definition: Json, targets: Json, projection: Json) -> Arc<Network> {
    let targets = with(
        json!({"name": "B", "size": TARGETS, "model": "own", "record": {"V_m": {"neurons": TARGETS}}}),
        targets,
    );
    let projection = with(json!({"source": "A", "target": "B", "weight": 1}), projection);
    network(
        json!({"neuron_models": {"own": definition}, "populations": [sources(), targets], "projections": [projection]}),
    )
}

/// The ways through the engine that `short_term.rs` takes, with delays that begin at 0, and a list that has its own.
fn wirings_from_0(folder: &std::path::Path) -> Vec<Json> {
    let mut all = wirings(folder);
    for wiring in &mut all {
        match wiring.pointer_mut("/delay/uniform/min") {
            Some(least) => *least = json!(0),
            None => wiring["delay"] = json!(0),
        }
    }
    let (source, target): (Vec<_>, Vec<_>) = (0..9000).map(|n| (n % SOURCES, n % 499)).unzip();
    let [weight, delay_ms] =
        [0.7, 0.1].map(|unit| Vec::from_iter((0..9000).map(|n| f64::from(n % 7) * unit)));
    let (path, weight) = (folder.join("own.parquet"), Vec::from_iter(weight.iter().map(|it| it - 1.0)));
    ListColumns { source: &source, target: &target, weight: Some(&weight), delay_ms: Some(&delay_ms) }
        .write(&path)
        .unwrap();
    all.push(json!({"rule": {"list": path}}));
    all
}

fn synapse_models() -> [Json; 3] {
    let depressing = |tau_rec| json!({"synapse_model": "tsodyks2_synapse", "params": {"U": 0.3, "tau_rec": tau_rec, "tau_fac": 5}});
    [json!({}), depressing(json!(8)), depressing(json!({"uniform": {"min": 8.0 - 1e-9, "max": 8.0 + 1e-9}}))]
}

#[test]
fn each_weight_arrives_once_and_at_the_right_end_of_its_step() {
    // Its voltage is one step's input, in which what came at the beginning counts three times.
    let meter = json!({"equations": "V_m : mV\nx : mV", "receptors": {"x": "x += weight"}, "update": "V_m = x + 2*previous(x); x = 0"});
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    for wiring in wirings_from_0(folder.path()) {
        for (nth, synapse_model) in synapse_models().into_iter().enumerate() {
            let network = from_sources(meter.clone(), json!({}), with(synapse_model, wiring.clone()));
            let (run, mut trains) = (run_alone(&network, 1, STEPS), vec![Vec::new(); SOURCES as usize]);
            run.spikes.iter().for_each(|spike| trains[spike.neuron as usize].push(spike.step));
            let factor = |train: &[u32]| if nth == 0 { 1.0 } else { released(train) };
            let factors = Vec::from_iter(
                trains.iter().map(|it| Vec::from_iter((1..=it.len()).map(|n| factor(&it[..n])))),
            );
            let (all, mut expected) = (synapses(&network, 1), vec![0.0; (2 * STEPS * TARGETS) as usize]);
            assert!(all.iter().any(|synapse| synapse.delay_steps == 0), "{wiring}");
            for synapse in all {
                let (later, times) =
                    if synapse.delay_steps == 0 { (1, 3.0) } else { (synapse.delay_steps, 1.0) };
                for (step, factor) in
                    trains[synapse.source as usize].iter().zip(&factors[synapse.source as usize])
                {
                    expected[((step + later - 1) * TARGETS + synapse.target - SOURCES) as usize] +=
                        times * synapse.weight * factor;
                }
            }
            for (sample, expected) in run.samples.iter().zip(expected) {
                assert!(
                    (sample.value - expected).abs() < 1e-5,
                    "{wiring}, {nth}: {sample:?}, not {expected}"
                );
            }
            assert_same_in_any_way(&network, &run, &mut runner);
        }
    }
}

/// The built-in kernel takes other input a step late, and its samples of a current show that ahead of time.
#[test]
fn equations_and_the_built_in_kernel_agree_on_spikes_and_currents() {
    let definition = json!({
        "equations": "dV_m/dt = (-70 - V_m)/10 + (I_syn_ex + I_syn_in + 370)/250 : mV (unless refractory)\n\
            dI_syn_ex/dt = -I_syn_ex/2 : pA\ndI_syn_in/dt = -I_syn_in/2 : pA",
        "method": "exact", "receptors": {"positive": "I_syn_ex += weight", "negative": "I_syn_in += weight"},
        "threshold": "V_m >= -55", "reset": "V_m = -70", "refractory": 2,
    });
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    for (wiring, synapse_model) in
        wirings_from_0(folder.path()).into_iter().zip(synapse_models().into_iter().cycle())
    {
        let [written, (network, built_in)] =
            [json!({}), json!({"model": "iaf_psc_exp", "params": {"I_e": 370}})].map(|model| {
                let keys = json!({"initial": {"V_m": -55.2}, "record": {"I_syn_ex": {"neurons": TARGETS}}});
                let network = from_sources(
                    definition.clone(),
                    with(keys, model),
                    with(synapse_model.clone(), wiring.clone()),
                );
                let run = run_alone(&network, 1, STEPS);
                (network, run)
            });
        assert_same_spikes(&written.1.spikes, &built_in.spikes, &wiring.to_string());
        assert!(built_in.other_samples.iter().any(|(_, sample)| sample.value > 0.0));
        for ((_, a), (_, b)) in written.1.other_samples.iter().zip(&built_in.other_samples) {
            assert!((a.value - b.value).abs() < 1e-8, "{wiring}: {a:?} and {b:?}");
        }
        assert_same_in_any_way(&network, &built_in, &mut runner);
    }
}

#[test]
fn a_receptor_that_takes_spikes_one_by_one_sees_their_time_and_a_refractory_neuron() {
    let definition = json!({"equations": "V_m : mV\nheld : 1 (unless refractory)", "threshold": "t == 0.4", "refractory": 1,
        "receptors": {"input": "V_m = 2*V_m + weight*t; held += 1"}});
    let sources =
        json!({"name": "A", "size": 2, "model": "spike_source", "params": {"times": [[0.2, 0.4], [0.2]]}});
    let targets = json!({"name": "B", "size": 1, "model": "own", "record": {"V_m": {"neurons": 1}, "held": {"neurons": 1}}});
    let projection = json!({"source": "A", "target": "B", "rule": "all_to_all", "weight": 10, "delay": 0});
    let model = json!({"neuron_models": {"own": definition}, "populations": [sources, targets], "projections": [projection]});
    let run = run_alone(&network(model), 1, 5);
    assert_eq!(Vec::from_iter(run.samples.iter().map(|it| it.value.round())), [0.0, 0.0, 6.0, 6.0, 16.0]);
    assert_eq!(Vec::from_iter(run.other_samples.iter().map(|(_, it)| it.value)), [0.0, 0.0, 2.0, 2.0, 2.0]);
}

/// Sources that often fire in the same step as their targets, so many steps `sooner` than usual, onto neurons that learn.
fn learning(projection: &Json, sooner: u32) -> Arc<Network> {
    let train = |n: u32| {
        Vec::from_iter((0..40).map(|k| f64::from(2 + (n + 3) * (k - k % (1 + n % 2)) % 400 - sooner) / 10.0))
    };
    let sources = json!({"name": "A", "size": 40, "model": "spike_source", "params": {"times": Vec::from_iter((0..40).map(train))}});
    let targets = json!({"name": "B", "size": 70, "model": "iaf_psc_exp", "record": {"V_m": {"neurons": 70}},
        "params": {"I_e": {"uniform": {"min": 500, "max": 5000}}, "t_ref": 0.3}});
    let modulator =
        json!({"name": "C", "size": 1, "model": "spike_source", "params": {"times": [[3, 9.1, 9.2, 30]]}});
    let own = json!({"equations": "w : 1\nda/dt = -a/(5*ms) : 1 (event-driven)", "weights": {"min": 0, "max": 99},
        "on_pre": "a += 1; w += sin(V_m_post/mV + t/ms)", "on_post": "w += a*cos(V_m_post/mV)"});
    let projection = with(
        json!({"source": "A", "target": "B", "rule": {"fixed_indegree": 9}, "weight": 30}),
        projection.clone(),
    );
    network(
        json!({"synapse_models": {"own": own}, "populations": [sources, targets, modulator], "projections": [projection]}),
    )
}

/// Onto `iaf_psc_exp` an event at the end of one step does what one at the beginning of the next does.
#[test]
fn synapses_learn_as_with_a_wholly_axonal_delay_from_sources_that_fire_sooner() {
    let mut runner = TestRunner::deterministic();
    for name in
        ["stdp_synapse", "stdp_triplet_synapse", "stdp_nn_restr_synapse", "stdp_dopamine_synapse", "own"]
    {
        let mut rule = json!({"synapse_model": name});
        if name.contains("dopamine") {
            rule["modulator"] = json!("C");
        }
        let undelayed = learning(&with(rule.clone(), json!({"delay": 0})), 0);
        let [run, delayed, frozen] = [
            Arc::clone(&undelayed),
            learning(&with(rule.clone(), json!({"delay": 0.1, "axonal_delay": 0.1})), 1),
            learning(&with(rule, json!({"delay": 0, "learning": false})), 0),
        ]
        .map(|network| run_alone(&network, 1, STEPS));
        assert!(run.samples != frozen.samples, "{name}");
        for (a, b) in run.samples.iter().zip(&delayed.samples) {
            assert!((a.value - b.value).abs() < 1e-9, "{name}: {a:?} and {b:?}");
        }
        assert_same_in_any_way(&undelayed, &run, &mut runner);
    }
}

#[test]
fn synapses_that_learn_cannot_mix_it_with_other_delays() {
    let projection = json!({"source": "A", "target": "A", "rule": "all_to_all", "weight": 1, "synapse_model": "stdp_synapse",
        "delay": {"uniform": {"min": 0, "max": 1}}});
    let model = json!({"populations": [{"name": "A", "size": 2, "model": "iaf_psc_exp"}], "projections": [projection]});
    let error = Model::from_tree(model).and_then(|model| model.check()).unwrap_err().to_string();
    assert!(error.contains("synapses that learn cannot mix a delay of 0 with others"), "{error}");
}
