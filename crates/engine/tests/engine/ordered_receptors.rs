//! Receptors that take each weight as it was passed on, one after the other.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use proptest::test_runner::TestRunner;
use ranvier_model::{Dynamics, ListColumns, Model};
use serde_json::{Value as Json, json};

use crate::ensemble::run_alone;
use crate::short_term::{SOURCES, STEPS, TARGETS, assert_same_in_any_way, sources};
use crate::{network, synapses, with};

/// Each of these `projections` ends on neurons whose voltage is what a step's spikes make of 0. Any other order gives another.
fn model(projections: &[Json]) -> Json {
    let own = json!({"equations": "V_m : 1\nx : 1", "receptors": {"x": "x = 0.7*x + weight"},
        "ordered_receptors": ["x"], "update": "V_m = x; x = 0"});
    let targets =
        json!({"name": "B", "size": TARGETS, "model": "own", "record": {"V_m": {"neurons": TARGETS}}});
    let ends = json!({"source": "A", "target": "B", "synapse_model": "plain"});
    json!({"neuron_models": {"own": own}, "synapse_models": {"plain": {"equations": "w : 1", "on_pre": "weight = w"}},
        "populations": [sources(), targets],
        "projections": Vec::from_iter(projections.iter().map(|it| with(ends.clone(), it.clone())))})
}

#[test]
fn weights_of_any_size_arrive_to_the_bit_by_their_time_and_their_source() {
    let (folder, mut runner) = (tempfile::tempdir().unwrap(), TestRunner::deterministic());
    let (source, target): (Vec<_>, Vec<_>) = (0..30_000).map(|n| (n % SOURCES, n % 499)).unzip();
    let weight = Vec::from_iter((0..30_000).map(|n| f64::from(n - 9000) * 10f64.powi(10 - n % 7 * (n % 5))));
    let (delay_ms, path) = (
        Vec::from_iter((0..30_000).map(|n| f64::from(1 + n % 23) / 10.0)),
        folder.path().join("list.parquet"),
    );
    ListColumns { source: &source, target: &target, weight: Some(&weight), delay_ms: Some(&delay_ms) }
        .write(&path)
        .unwrap();
    let drawn = json!({"rule": {"fixed_indegree": 40}, "allow_multapses": false, "delay": 3,
        "weight": {"normal": {"mean": 1, "std": 2}}});
    let undelayed = json!({"rule": {"fixed_indegree": 90}, "weight": 0.375, "delay": 0});
    for projections in [vec![json!({"rule": {"list": path}}), drawn], vec![undelayed]] {
        let network = network(model(&projections));
        let (run, mut arrivals) = (run_alone(&network, 1, STEPS), BTreeMap::<_, Vec<_>>::new());
        let mut trains = vec![Vec::new(); SOURCES as usize];
        run.spikes.iter().for_each(|spike| trains[spike.neuron as usize].push(spike.step));
        for synapse in synapses(&network, 1) {
            for step in &trains[synapse.source as usize] {
                let at = (step + synapse.delay_steps.max(1), synapse.target);
                arrivals.entry(at).or_default().push(synapse);
            }
        }
        assert!(arrivals.values().filter(|it| it.len() > 3).count() > 3000);
        for sample in &run.samples {
            let mut own = arrivals.remove(&(sample.step, sample.neuron)).unwrap_or_default();
            own.sort_by_key(|it| (Reverse(it.delay_steps), it.source));
            assert_eq!(sample.value, own.iter().fold(0.0, |x, it| 0.7 * x + it.weight), "{sample:?}");
        }
        assert_same_in_any_way(&network, &run, &mut runner);
    }
}

#[test]
fn spikes_that_are_only_counted_keep_the_order_of_the_receptors() {
    let ends = |receptor: &str, synapse_model: &str, indegree: u32| {
        json!({"receptor": receptor, "synapse_model": synapse_model, "rule": {"fixed_indegree": indegree},
            "weight": 1, "delay": 1})
    };
    let kinds = [("a", "static_synapse", 9), ("b", "plain", 2), ("c", "static_synapse", 9)];
    let [quick, slow] = ["1", "weight"].map(|one| {
        let mut model = model(&kinds.map(|(receptor, synapses, indegree)| ends(receptor, synapses, indegree)));
        let own = &mut model["neuron_models"]["own"];
        // A receptor that does not read its weight takes its first spike within the silent step.
        own["receptors"] = json!({"a": format!("x = 0.7*x + {one}"), "b": "x = 3*x - weight", "c": format!("x = {one} - 0.9*x")});
        own["ordered_receptors"] = json!(["a", "b", "c"]);
        run_alone(&network(model), 1, STEPS).samples
    });
    assert!(quick.iter().filter(|it| it.value.abs() > 2.0).count() > 1000);
    assert!(quick == slow);
}

#[test]
fn additions_ahead_of_the_step_have_the_bits_of_those_within_it() {
    let mut runner = TestRunner::deterministic();
    // The statements of two receptors and of the update, and how many additions can go ahead.
    let cases = [
        (["x += weight", "x -= 0.1", ""], 2),
        (["x = x + 0.3*weight if t > 5*ms and V_m < 2 else x", "x += V_m/7 + i/1000; y -= weight", ""], 3),
        (
            [
                "x = x + weight if t > 2*ms and on else x",
                "y = y + on/3 if on else y",
                "on = (i + t_in_timesteps) % 3",
            ],
            2,
        ),
        (["x += weight/3", "y += 0.1", ""], 1),
        (["x = 0.7*x + weight", "y += x", ""], 0),
        (["x = 0.7*x + weight*y", "y += 0.1", ""], 0),
        (["x += weight; y += x", "x += 0.1", ""], 0),
        (["x += weight", "y += 0.1", "y += previous(x)/9"], 1),
    ];
    for (([a, b, update], count), indegree) in cases.into_iter().flat_map(|it| [(it, 1), (it, 200)]) {
        let inputs = ["a", "b"].into_iter().flat_map(|receptor| {
            let ends = json!({"receptor": receptor, "rule": {"fixed_indegree": indegree}, "delay": 1});
            let listed = json!({"weight": {"normal": {"mean": 0, "std": 1}}, "delay": {"uniform": {"min": 0.1, "max": 1}}});
            [with(ends.clone(), json!({"synapse_model": "static_synapse", "weight": 1})), with(ends, listed)]
        });
        let mut model = model(&Vec::from_iter(inputs));
        // A differential equation keeps all input within the step.
        let [ahead, within] = ["z : 1", "dz/dt = -z/ms : 1"].map(|last| {
            model["neuron_models"]["own"] = json!({"equations": format!("V_m : 1\nx : 1\ny : 1\non : 1\n{last}"),
                "receptors": {"a": a, "b": b}, "ordered_receptors": ["a", "b"],
                "update": format!("{update}\nV_m = x + y\nx /= 3\ny /= 2")});
            network(model.clone())
        });
        let counts = [&ahead, &within].map(|it| match &it.populations[1].dynamics {
            Dynamics::Equations(model) => model.compiled.additions.len(),
            _ => unreachable!("it has equations"),
        });
        assert_eq!(counts, [count, 0], "{a}, {b}");
        let run = run_alone(&within, 1, STEPS);
        assert!(run.samples.iter().filter(|it| it.value != 0.0).count() > 10_000);
        assert!(run_alone(&ahead, 1, STEPS).samples == run.samples, "{a}, {b}, {indegree}");
        if count > 1 {
            assert_same_in_any_way(&ahead, &run, &mut runner);
        }
    }
}

/// The [`model`] with sources that fire together, whose spikes are ordered by this `name`.
fn ordered_by(name: &str) -> Json {
    let all = json!({"rule": {"fixed_indegree": 30}, "allow_multapses": false, "delay": 3,
        "weight": {"normal": {"mean": 1, "std": 2}}});
    let mut model = model(&[all.clone(), all]);
    model["neuron_models"]["clock"] = json!({"equations": "rank : 1", "update": "rank = (i*t_in_timesteps) % 7 - 3", "threshold": "t_in_timesteps % 10 == 0"});
    model["populations"][0] = json!({"name": "A", "size": SOURCES, "model": "clock"});
    model["synapse_models"]["plain"]["ordered_by"] = json!(name);
    model
}

#[test]
fn a_variable_of_the_sources_can_order_the_spikes_of_a_step() {
    let network = network(ordered_by("rank_pre"));
    let (run, mut onto) = (run_alone(&network, 1, STEPS), BTreeMap::<_, Vec<_>>::new());
    synapses(&network, 1).into_iter().for_each(|it| onto.entry(it.target).or_default().push(it));
    let arrived = Vec::from_iter(run.samples.iter().filter(|it| it.step > 30 && it.step % 10 == 0));
    assert!(arrived.len() > 10_000);
    for sample in arrived {
        let mut own = onto[&sample.neuron].clone();
        own.sort_by_key(|it| (it.source * (sample.step - 30) % 7, it.source));
        assert_eq!(sample.value, own.iter().fold(0.0, |x, it| 0.7 * x + it.weight), "{sample:?}");
    }
    assert_same_in_any_way(&network, &run, &mut TestRunner::deterministic());
}

#[test]
fn what_has_no_place_in_an_order_is_refused() {
    let problem =
        |model| Model::from_tree(model).and_then(|it| it.check()).map(drop).unwrap_err().to_string();
    assert!(problem(ordered_by("w")).contains("no variable of the source"));
    let (mut summed, mut driven) = (ordered_by("rank_pre"), ordered_by("rank_pre"));
    summed["neuron_models"]["own"] = json!({"equations": "V_m : 1", "receptors": {"x": "V_m += weight"}});
    assert!(problem(summed).contains("pass nothing on to an ordered receptor"));
    driven["populations"][1]["poisson"] = json!([{"rate": 10, "weight": 1}]);
    assert!(problem(driven).contains("these events have none"));
}

#[test]
fn a_static_synapse_can_bring_only_the_weight_1() {
    let check = |weight: f64| {
        let keys =
            json!({"rule": "all_to_all", "delay": 1, "weight": weight, "synapse_model": "static_synapse"});
        Model::from_tree(model(&[keys])).and_then(|it| it.check()).map(drop)
    };
    check(1.0).unwrap();
    assert!(check(2.0).unwrap_err().to_string().contains("only a synapse model"));
}
