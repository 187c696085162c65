//! Rules between parts of populations, and unions of them, are as exact and as random as between whole ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proptest::prelude::*;
use ranvier_engine::{Config, SynapseMode, footprint, synapse_digest};
use ranvier_model::{Digest, ListColumns, Network, NeuronId, Synapse};
use serde_json::{Value as Json, json};

use crate::ensemble::{Member, Record, run_alone};
use crate::statistics::assert_count;
use crate::{network, synapses, synapses_onto, with};

/// Three populations of this size, with one projection between these neurons of theirs.
fn joined(size: u32, sources: &BTreeSet<NeuronId>, targets: &BTreeSet<NeuronId>, keys: Json) -> Arc<Network> {
    let name = |population: u32| format!("P{population}");
    let end = |neurons: &BTreeSet<NeuronId>| {
        let neurons = Vec::from_iter(neurons);
        let parts = neurons.chunk_by(|a, b| *a / size == *b / size).map(|part| {
            json!({"population": name(part[0] / size), "neurons": Vec::from_iter(part.iter().map(|it| *it % size))})
        });
        parts.collect::<Json>()
    };
    let population = |nth| json!({"name": name(nth), "size": size, "model": "iaf_psc_exp", "poisson": [{"rate": 9000, "weight": 25}]});
    let wire = json!({"source": end(sources), "target": end(targets), "weight": 1, "delay": 1});
    network(
        json!({"populations": [population(0), population(1), population(2)], "projections": [with(wire, keys)]}),
    )
}

fn counts<K: Ord>(keys: impl IntoIterator<Item = K>) -> BTreeMap<K, usize> {
    let mut counts = BTreeMap::new();
    keys.into_iter().for_each(|key| *counts.entry(key).or_default() += 1);
    counts
}

fn digest(synapses: &[Synapse]) -> Digest {
    synapses.iter().map(synapse_digest).sum()
}

/// Some of 450 neurons: a stretch, with or without gaps.
fn neurons() -> impl Strategy<Value = BTreeSet<NeuronId>> {
    let stretch =
        (0..450u32, prop_oneof![1..4u32, 1..450u32]).prop_map(|(first, len)| first..450.min(first + len));
    stretch.prop_flat_map(|all| {
        let some = proptest::collection::btree_set(all.clone(), 1..=all.len().div_ceil(2));
        prop_oneof![Just(all.clone().collect()), Just(all.step_by(3).collect()), some]
    })
}

proptest! {
    #[test]
    fn rules_are_exact_between_any_neurons(
        sources in neurons(),
        targets in neurons(),
        fill in prop_oneof![Just(1.0), 0.0..0.05, 0.0..1.0],
        [autapses, multapses]: [bool; 2],
        cut in 0..450u32,
        seed: u64,
    ) {
        let banned = if autapses { 0 } else { sources.intersection(&targets).count() };
        let filled = |room: usize| (room as f64 * fill * if multapses { 1.5 } else { 1.0 }) as usize;
        let draw = |rule: Json, targets: &BTreeSet<NeuronId>| {
            let keys = json!({"rule": rule, "allow_autapses": autapses, "allow_multapses": multapses});
            let network = joined(150, &sources, targets, keys);
            let all = [0..cut, cut..450].map(|range| synapses_onto(&network, seed, range)).concat();
            assert_eq!(digest(&all), digest(&synapses(&network, seed)), "{rule}: the cut changed the synapses");
            assert!(all.iter().all(|it| sources.contains(&it.source) && targets.contains(&it.target)), "{rule}");
            assert!(autapses || all.iter().all(|it| it.source != it.target), "{rule}: an autapse");
            assert!(multapses || counts(all.iter().map(|it| (it.source, it.target))).len() == all.len(), "{rule}");
            let expected: f64 = network.projections.iter().map(|it| network.expected_synapses(it)).sum();
            assert!((expected - all.len() as f64).abs() < 1e-6, "{rule}: {expected} are expected");
            all
        };
        let pairs = sources.len() * targets.len() - banned;
        prop_assert_eq!(draw(json!({"fixed_total_number": filled(pairs)}), &targets).len(), filled(pairs));
        for rule in [json!("all_to_all"), json!({"pairwise_bernoulli": 1})] {
            prop_assert_eq!(counts(draw(rule, &targets).iter().map(|it| (it.source, it.target))).len(), pairs);
        }
        let degree = filled(sources.len() - banned.min(1));
        let indegrees = counts(draw(json!({"fixed_indegree": degree}), &targets).iter().map(|it| it.target));
        prop_assert!(indegrees.into_values().all(|seen| seen == degree));
        let degree = filled(targets.len() - banned.min(1));
        let outdegrees = counts(draw(json!({"fixed_outdegree": degree}), &targets).iter().map(|it| it.source));
        prop_assert!(outdegrees.into_values().all(|seen| seen == degree));

        let mut as_many: BTreeSet<_> = targets.iter().copied().take(sources.len()).collect();
        sources.iter().for_each(|&source| _ = as_many.len() < sources.len() && as_many.insert(source));
        let in_order = sources.iter().copied().zip(as_many.clone()).filter(|(source, target)| autapses || source != target);
        prop_assert_eq!(counts(draw(json!("one_to_one"), &as_many).iter().map(|it| (it.source, it.target))), counts(in_order));
    }
}

/// Only some of the targets are sources too, so they differ in how many partners they can have.
#[test]
fn no_allowed_pair_is_favoured() {
    const SEEDS: u64 = 3000;
    let (sources, targets) = (BTreeSet::from([1, 3, 100]), BTreeSet::from_iter((1..3).chain(30..101)));
    let is_both = |neuron| usize::from(sources.contains(&neuron) && targets.contains(&neuron));
    for (rule, number) in [("fixed_total_number", 100), ("fixed_indegree", 2), ("fixed_outdegree", 40)] {
        for allow_multapses in [true, false] {
            let keys =
                json!({"rule": {rule: number}, "allow_autapses": false, "allow_multapses": allow_multapses});
            let (what, network) = (keys.to_string(), joined(50, &sources, &targets, keys));
            let all = (0..SEEDS).flat_map(|seed| synapses(&network, seed));
            let pairs = counts(all.map(|it| (it.source, it.target)));
            assert_eq!(pairs.len(), 3 * 73 - 2, "{what}");
            for ((source, target), count) in pairs {
                let choices = match rule {
                    "fixed_total_number" => 3 * 73 - 2,
                    "fixed_indegree" => 3 - is_both(target),
                    _ => 73 - is_both(source),
                };
                assert_count(&what, count, SEEDS as usize * number, 1.0 / choices as f64);
            }
        }
    }
}

#[test]
fn a_huge_total_from_one_neuron_avoids_only_that_neuron() {
    let keys = json!({"rule": {"fixed_total_number": 2_000_000}, "allow_autapses": false});
    let all = synapses(&joined(100, &[5].into(), &(0..130).collect(), keys), 1);
    let indegrees = counts(all.iter().map(|it| it.target));
    assert_eq!((all.len(), indegrees.len()), (2_000_000, 129));
    indegrees.into_values().for_each(|count| assert_count("in-degree", count, all.len(), 1.0 / 129.0));
}

#[test]
fn one_to_one_is_counted_where_its_first_pairs_are_all_autapses() {
    let keys = json!({"rule": "one_to_one", "allow_autapses": false});
    let network = joined(4, &[0, 1, 2, 3].into(), &[0, 1, 2, 4].into(), keys);
    assert_eq!((synapses(&network, 1).len(), run_alone(&network, 1, 1).synapses), (1, 1));
}

#[test]
fn a_list_counts_within_its_ends() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("list.parquet");
    let list = ListColumns {
        source: &[0, 1, 2, 2],
        target: &[2, 0, 1, 2],
        weight: Some(&[1.0, 2.0, 3.0, 4.0]),
        delay_ms: None,
    };
    list.write(&path).unwrap();
    let network = joined(10, &[3, 7, 25].into(), &[12, 13, 29].into(), json!({"rule": {"list": path}}));
    let listed =
        BTreeSet::from_iter(synapses(&network, 1).iter().map(|it| (it.source, it.target, it.weight as u32)));
    assert_eq!(listed, [(3, 29, 1), (7, 12, 2), (25, 13, 3), (25, 29, 4)].into());
    assert_eq!((run_alone(&network, 1, 1).synapses, network.lists().count()), (4, 1));
}

/// Wide and dense enough for several blocks, tiles that lie across them, and bands of delays.
#[test]
fn large_parts_run_like_the_list_of_their_synapses() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("list.parquet");
    let everyone = BTreeSet::from_iter(0..27_000);
    let ends = [
        ((8900..9100).collect(), (100..17_500).collect()),
        ((0..27_000).step_by(131).collect(), BTreeSet::from_iter((0..27_000).filter(|it| it % 7 % 3 == 1))),
    ];
    for (sources, targets) in ends {
        for rule in [
            json!({"fixed_total_number": 400_000}),
            json!({"fixed_indegree": 9}),
            json!({"pairwise_bernoulli": 0.02}),
        ] {
            let keys = json!({"rule": rule, "weight": 16, "delay": {"uniform": {"min": 0.1, "max": 1.2}}, "allow_autapses": false});
            let network = joined(9000, &sources, &targets, keys);
            let all = synapses(&network, 1);
            let (source, target): (Vec<_>, Vec<_>) = all.iter().map(|it| (it.source, it.target)).unzip();
            let delays = Vec::from_iter(all.iter().map(|it| f64::from(it.delay_steps) / 10.0));
            ListColumns { source: &source, target: &target, weight: None, delay_ms: Some(&delays) }
                .write(&path)
                .unwrap();
            let expected = run_alone(
                &joined(9000, &everyone, &everyone, json!({"rule": {"list": path}, "weight": 16})),
                1,
                300,
            );
            assert!(expected.synaptic_events > 10_000);
            for (synapses, threads) in
                [(SynapseMode::Drawn, 1), (SynapseMode::Drawn, 3), (SynapseMode::Stored, 2)]
            {
                let config = Config { synapses, threads, ..Config::default() };
                let members = [0..12_345, 12_345..27_000]
                    .map(|owned| Member { owned: vec![owned], ..Member::sole(&network, config.clone()) });
                Record::default()
                    .continued(&network, 1, &members, 300)
                    .assert_same(&expected, &format!("{rule}, {config:?}"));
            }
        }
    }
}

#[test]
fn memory_is_expected_where_the_targets_are() {
    let network = joined(
        100_000,
        &(0..1000).collect(),
        &(0..1000).collect(),
        json!({"rule": {"fixed_indegree": 5000}}),
    );
    let [near, far] =
        [0..50_000, 50_000..100_000].map(|owned| footprint(&network, &[owned], &Config::default()));
    assert_eq!((near.synapses.round(), far.synapses), (5e6, 0.0));
    assert!((9e6..12e6).contains(&(near.stored_bytes as f64 - far.stored_bytes as f64)));
}
