//! Synapses that read their sources' variables: gap junctions, graded synapses and rate units.

use std::collections::BTreeMap;
use std::sync::Arc;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use ranvier_engine::{Config, CpuEngine, Engine, FaultKind, NeuronFault};
use ranvier_model::{ListColumns, Network, Seeds, Step, Synapse, arbitrary};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, run_alone};
use crate::invariance::{run_in_legs, split};
use crate::{network, synapses, synapses_onto, with};

const SIZE: u32 = 150;
const STEPS: Step = 120;

proptest! {
    #![proptest_config(ProptestConfig { cases: ProptestConfig::default().cases / 2, ..ProptestConfig::default() })]

    #[test]
    fn any_split_and_any_restart_give_the_same_run(
        model in arbitrary::coupled_model(),
        seed: u64,
        legs in vec((any::<Index>(), split()), 1..4),
    ) {
        let network = Arc::new(model.check().unwrap());
        prop_assume!(ranvier_engine::check(&network).is_ok());
        let (steps, seeds) = (network.round_to_steps(60.0), Seeds { seed, trial: 1 });
        run_in_legs(&network, seeds, &legs, steps).assert_same(&run_alone(&network, seeds, steps), "shared");
    }
}

/// Each kind of rule from `A` to itself or to `B`, which have [`SIZE`] neurons each.
fn rules(folder: &std::path::Path) -> Vec<Json> {
    let (list, ends) = (folder.join("list.parquet"), |factor: u32| {
        Vec::from_iter((0..900).map(|row| (row * factor + row / 7) % SIZE))
    });
    ListColumns { source: &ends(7), target: &ends(11), weight: None, delay_ms: None }.write(&list).unwrap();
    let mask = json!({"circular": {"radius": 0.3}});
    vec![
        json!({"rule": "all_to_all"}),
        json!({"rule": "one_to_one", "target": "B"}),
        json!({"rule": {"pairwise_bernoulli": 0.1}}),
        json!({"rule": {"fixed_indegree": 7}}),
        json!({"rule": {"fixed_outdegree": 7}}),
        json!({"rule": {"fixed_total_number": 800}}),
        json!({"rule": {"list": list}}),
        json!({"rule": {"pairwise_bernoulli": "0.9*exp(-distance)"}, "mask": mask, "delay": "0.1 + 2*distance"}),
        json!({"rule": {"fixed_indegree": 5}, "mask": mask}),
        json!({"rule": {"fixed_outdegree": 5}, "mask": mask, "weight": "0.2 - distance/2"}),
    ]
}

/// Units whose `x` is a known function of the step, and whose `seen` is the sum of what their synapses read of that.
fn watchers(keys: Json) -> Arc<Network> {
    let unit = json!({"equations": "x : 1\nseen : 1\nsquare = x*x : 1", "initial": "x = i + 0.5", "update": "x = i + 0.5 + t/dt/1024"});
    let population = |name| json!({"name": name, "size": SIZE, "model": "unit", "record": {"seen": {"neurons": SIZE}}, "positions": {"extent": [1, 1]}});
    let projection = json!({"source": "A", "target": "A", "synapse_model": "reading",
        "weight": {"uniform": {"min": -0.2, "max": 0.3}}, "delay": {"uniform": {"min": 0, "max": 4}}});
    network(json!({
        "neuron_models": {"unit": unit},
        "synapse_models": {"reading": {"equations": "w : 1\nseen_post = w*(square_pre - x_post) : 1 (summed)"}},
        "populations": [population("A"), population("B")],
        "projections": [with(projection, keys)],
    }))
}

/// Three engines with uneven shares.
fn thirds(network: &Network) -> Vec<Member> {
    let shares = [vec![0..37, 200..201], vec![37..170, 290..2 * SIZE], vec![170..200, 201..290]];
    let config = Config { threads: 2, ..Config::default() };
    shares.into_iter().map(|owned| Member { owned, ..Member::sole(network, config.clone()) }).collect()
}

/// Holds a run of [`watchers`] to a sum over its listed synapses, each of which sees its source as late as `delay_of` says.
fn assert_sums(network: &Arc<Network>, delay_of: impl Fn(&Synapse) -> Step, what: &Json) {
    let whole = run_alone(network, 3, STEPS);
    let legs = [1, 17, STEPS].into_iter();
    legs.fold(Record::default(), |record, stop| record.continued(network, 3, &thirds(network), stop))
        .assert_same(&whole, &what.to_string());

    let x = |neuron: u32, step: Step| f64::from(neuron % SIZE) + 0.5 + f64::from(step) / 1024.0;
    let mut expected = BTreeMap::<(Step, u32), f64>::new();
    for synapse in synapses(network, 3) {
        for step in 1..=STEPS {
            let seen = x(synapse.source, (step - 1).saturating_sub(delay_of(&synapse)));
            *expected.entry((step, synapse.target)).or_default() +=
                synapse.weight * (seen * seen - x(synapse.target, step - 1));
        }
    }
    assert_eq!(whole.other_samples.len() as u32, STEPS * 2 * SIZE);
    assert!(expected.len() as u32 >= STEPS * SIZE / 2, "{what}");
    for (_, sample) in &whole.other_samples {
        let expected = expected.get(&(sample.step, sample.neuron)).copied().unwrap_or(0.0);
        assert!((sample.value - expected).abs() < 1e-8, "{what}: {sample:?} is not {expected}");
    }
}

#[test]
fn under_any_rule_a_synapse_sees_its_source_as_late_as_its_delay_says() {
    let folder = tempfile::tempdir().unwrap();
    for rule in rules(folder.path()) {
        for keys in [json!({}), json!({"symmetric": true}), json!({"target": "B", "symmetric": true})] {
            let keys = with(rule.clone(), keys);
            assert_sums(&watchers(keys.clone()), |synapse| synapse.delay_steps, &keys);
        }
    }
}

#[test]
fn one_delay_or_a_value_delay_holds_for_all_synapses() {
    for (keys, steps) in [
        (json!({"delay": 0}), 0),
        (json!({"delay": 5}), 50),
        (json!({"value_delay": 0}), 0),
        (json!({"value_delay": 9}), 90),
    ] {
        let keys = with(json!({"rule": {"fixed_indegree": 9}}), keys);
        assert_sums(&watchers(keys.clone()), |_| steps, &keys);
    }
}

#[test]
fn a_symmetric_projection_has_each_synapse_in_both_directions() {
    let folder = tempfile::tempdir().unwrap();
    let sorted = |synapses: &[Synapse], ends: fn(&Synapse) -> [u32; 2]| {
        let mut all =
            Vec::from_iter(synapses.iter().map(|it| (ends(it), it.delay_steps, it.weight.to_bits())));
        all.sort_unstable();
        all
    };
    for rule in rules(folder.path()) {
        for ends in [json!({}), json!({"target": "B"}), json!({"source": ["A", "B"], "target": ["A", "B"]})] {
            let keys = with(with(rule.clone(), ends), json!({"symmetric": true}));
            let network = watchers(keys.clone());
            let all = synapses(&network, 3);
            assert_eq!(
                sorted(&all, |it| [it.source, it.target]),
                sorted(&all, |it| [it.target, it.source]),
                "{keys}"
            );
            let in_parts = Vec::from_iter(
                [0..1, 1..77, 77..222, 222..300].into_iter().flat_map(|it| synapses_onto(&network, 3, it)),
            );
            assert_eq!(
                sorted(&all, |it| [it.source, it.target]),
                sorted(&in_parts, |it| [it.source, it.target]),
                "{keys}"
            );
            let expected: f64 = network.projections.iter().map(|it| network.expected_synapses(it)).sum();
            assert!(
                (all.len() as f64 - expected).abs() <= 0.15 * expected,
                "{keys}: {} for {expected}",
                all.len()
            );
        }
    }
}

#[test]
fn a_pairwise_rule_joins_each_pair_at_most_once_and_no_neuron_to_itself() {
    let all = synapses(&watchers(json!({"rule": "all_to_all", "symmetric": true})), 3);
    let pairs = std::collections::BTreeSet::from_iter(
        all.iter().filter(|it| it.source != it.target).map(|it| (it.source, it.target)),
    );
    assert_eq!([all.len(), pairs.len()], [(SIZE * (SIZE - 1)) as usize; 2]);
}

#[test]
fn an_engine_asks_only_for_the_sources_that_its_synapses_have() {
    let network = watchers(json!({"rule": "one_to_one", "target": "B"}));
    let engine = CpuEngine::build(network, 1, &[3..5, SIZE + 4..SIZE + 8], &Config::default(), 0).unwrap();
    assert_eq!(engine.value_sources(), [[5, 6, 7]]);
}

#[test]
fn on_pre_reads_what_its_source_had_when_it_fired() {
    let counter = json!({"equations": "x : 1", "update": "x += 1", "threshold": "x % (7 + i) == 0", "reset": "x += 100"});
    for delay_steps in [0, 1, 25] {
        let network = network(json!({
            "neuron_models": {"counter": counter},
            "synapse_models": {"reading": {"equations": "w : 1", "on_pre": "weight = w*x_pre/4096", "weights": {"min": 0, "max": 4}}},
            "populations": [{"name": "A", "size": SIZE, "model": "counter", "record": {"x": {"neurons": SIZE}}}, crate::meters(SIZE)],
            "projections": [{"source": "A", "target": "meters", "rule": "one_to_one", "synapse_model": "reading",
                "weight": 1, "delay": f64::from(delay_steps) / 10.0}],
        }));
        let whole = run_alone(&network, 1, STEPS);
        let legs = [13, 60, STEPS].into_iter();
        legs.fold(Record::default(), |record, stop| record.continued(&network, 1, &thirds(&network), stop))
            .assert_same(&whole, "shared");
        // A meter has forgotten early input by the end of the step.
        if delay_steps == 0 {
            continue;
        }
        let x =
            BTreeMap::from_iter(whole.other_samples.iter().map(|(_, it)| ((it.step, it.neuron), it.value)));
        let expected = whole
            .spikes
            .iter()
            .map(|it| (it.step + delay_steps, it.neuron + SIZE, x[&(it.step, it.neuron)] / 4096.0));
        let seen = whole.samples.iter().filter(|it| it.value != 0.0).map(|it| (it.step, it.neuron, it.value));
        assert_eq!(Vec::from_iter(seen), Vec::from_iter(expected.filter(|it| it.0 <= STEPS)));
        assert!(whole.spikes.len() > 100);
    }
}

fn first_fault(network: Arc<Network>, steps: Step) -> Option<NeuronFault> {
    let all = 0..network.neuron_count();
    CpuEngine::build(network, 1, &[all], &Config::default(), 0).unwrap().advance(steps, &mut Vec::new()).err()
}

#[test]
fn a_value_that_is_not_finite_ends_the_run() {
    // The root is NaN from the 11th step on, which is when the neuron fires.
    let unit = json!({"equations": "x : 1\nseen : 1\nroot = sqrt(10 - x) : 1", "update": "x += 1", "threshold": "x == 11", "receptors": {"any": "seen += 0*weight"}});
    let cases = [
        (json!({"equations": "w : 1\nseen_post = w*root_pre : 1 (summed)"}), 12, "root"),
        (json!({"equations": "w : 1", "on_pre": "weight = w*(root_pre > 0)"}), 11, "root"),
        (json!({"equations": "w : 1\nseen_post = w/(10 - x_pre) : 1 (summed)"}), 11, "seen"),
    ];
    for (synapse, step, name) in cases {
        let network = network(json!({
            "neuron_models": {"unit": unit}, "synapse_models": {"own": synapse},
            "populations": [{"name": "A", "size": 3, "model": "unit"}],
            "projections": [{"source": "A", "target": "A", "rule": "all_to_all", "synapse_model": "own", "weight": 1, "delay": 0}],
        }));
        let fault = first_fault(network, 50).unwrap();
        assert!(fault.step == step && fault.to_string().contains(name), "{fault}");
    }
}

#[test]
fn gap_junctions_that_are_too_strong_are_refused_with_a_step_that_does() {
    let junctions = |dt: f64, assignments: Json| {
        let projection = json!({"source": "A", "target": "A", "rule": {"pairwise_bernoulli": 0.1}, "symmetric": true,
            "synapse_model": "gap_junction", "weight": 20, "delay": 0});
        network(json!({"dt": dt,
            "populations": [{"name": "A", "size": 200, "model": "iaf_psc_exp", "params": {"C_m": {"uniform": {"min": 50, "max": 300}}}}],
            "projections": [projection, with(projection.clone(), json!({"assignments": assignments}))]}))
    };
    let fault = first_fault(junctions(0.1, json!([])), 5).unwrap();
    let FaultKind::StrongJunctions { longest_dt_ms, .. } = fault.kind else { panic!("{fault}") };
    assert!(fault.step == 1 && fault.to_string().contains(&format!("a dt of {longest_dt_ms} ms")), "{fault}");
    assert_eq!(first_fault(junctions(longest_dt_ms, json!([])), 5), None);
    assert!(first_fault(junctions(2.5 * longest_dt_ms, json!([])), 5).is_some());

    let stronger = json!([{"time": 3.0 * longest_dt_ms, "factor": 9}]);
    assert_eq!(first_fault(junctions(longest_dt_ms, stronger), 9).map(|it| it.step), Some(4));
}
