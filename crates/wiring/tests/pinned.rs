//! Pins the synapses that a seed gives. Each constant of `constants.rs` decides something in at least one of these
//! projections. If this fails on purpose, raise `NUMERICS_VERSION` and run it with `UPDATE_EXPECT=1`.

use expect_test::expect_file;
use ranvier_model::{Digest, Model, Synapse};
use ranvier_wiring::{KNOWN_WIRINGS, Tiling, synapse_digest, synapses, wire_as_in};
use serde_json::{Value as Json, json};

/// The projection from so many sources to so many targets: how it is cut, and the synapses onto the first few.
fn pinned(numerics: u32, sizes: [u32; 2], rule: Json, delay: &Json, listed_targets: u32) -> String {
    let populations =
        [0, 1].map(|at| json!({"name": at.to_string(), "size": sizes[at], "model": "iaf_psc_exp"}));
    let projection = json!({"source": "0", "target": "1", "rule": rule, "weight": 1, "delay": delay});
    let model = Model::from_tree(json!({"populations": populations, "projections": [projection]}));
    let mut network = model.unwrap().check().unwrap();
    wire_as_in((numerics, false), &mut network);
    let tiling = Tiling::of(&network, &network.projections[0]).unwrap();
    let mut digest = Digest::default();
    synapses(&network, 1, sizes[0]..sizes[0] + listed_targets, |it| digest = digest + synapse_digest(&it))
        .unwrap();
    let (width, singles, group_bits) = (tiling.width, tiling.bands.singles, tiling.group_bits());
    format!(
        "{sizes:?} {rule} {delay}\n    width {width}, {singles} single delays, groups of 2^{group_bits}, {digest}\n"
    )
}

#[test]
fn a_seed_gives_the_synapses_of_this_version() {
    expect_file!["pinned.txt"].assert_eq(&all_pinned(*KNOWN_WIRINGS.end()));
}

/// The release of those numerics wrote this file, so it is never updated.
#[test]
fn a_seed_still_gives_the_synapses_of_numerics_6() {
    assert_eq!(all_pinned(6), include_str!("pinned_in_numerics_6.txt"));
}

fn of_every_rule(numerics: u32) -> Vec<Synapse> {
    let (mut network, mut all) =
        (Model::load("tests/every_rule.toml".as_ref()).unwrap().check().unwrap(), Vec::new());
    wire_as_in((numerics, false), &mut network);
    synapses(&network, 1, 0..network.neuron_count(), |synapse| all.push(synapse)).unwrap();
    all
}

/// The digest is what `ranvier synapses --digest` of that release printed.
#[test]
fn every_rule_still_gives_the_synapses_of_numerics_6() {
    let digest = of_every_rule(6).iter().fold(Digest::default(), |sum, it| sum + synapse_digest(it));
    assert_eq!(digest.to_string(), "f62efc02edc060df674789035c8ff75e");
}

/// This digest is that release's too.
#[test]
fn the_draws_of_a_formula_are_still_those_of_numerics_6() {
    let population =
        json!({"name": "A", "size": 100, "model": "iaf_psc_exp", "positions": {"extent": [1, 1]}});
    let projection = json!({"source": "A", "target": "A", "rule": {"fixed_indegree": 20},
        "weight": {"formula": "draw * dx", "draw": {"normal": {"mean": 1, "std": 1}}},
        "delay": {"formula": "1 + distance + draw", "draw": {"exponential": {"mean": 2}}}});
    let model = Model::from_tree(json!({"populations": [population], "projections": [projection]}));
    let (mut network, mut digest) = (model.unwrap().check().unwrap(), Digest::default());
    wire_as_in((6, false), &mut network);
    synapses(&network, 1, 0..100, |it| digest = digest + synapse_digest(&it)).unwrap();
    assert_eq!(digest.to_string(), "7493aaae29d9c587e6e7bfd8cf465458");
}

#[test]
fn numerics_5_differs_from_6_only_in_the_heaviest_lognormal_weights() {
    let differing =
        Vec::from_iter(of_every_rule(5).into_iter().zip(of_every_rule(6)).filter(|(a, b)| a != b));
    assert!((1..100).contains(&differing.len()));
    assert!(differing.iter().all(|(a, b)| (a.source, a.target) == (b.source, b.target) && a.weight > 1e4));
}

fn all_pinned(numerics: u32) -> String {
    let pinned = |sizes, rule, delay: &Json, targets| pinned(numerics, sizes, rule, delay, targets);
    let total = |total: u64| json!({"fixed_total_number": total});
    let indegree = |indegree: u32| json!({"fixed_indegree": indegree});
    let (one, wide) = (json!(1), json!({"uniform": {"min": 1, "max": 40}}));
    let narrow = json!({"normal": {"mean": 1.5, "std": 0.5, "min": 0.1}});
    let cases = [
        pinned([1000, 20_000], total(20_000), &one, 20_000),
        pinned([1000, 20_000], total(1_000_000), &one, 2000),
        pinned([100, 1000], json!("all_to_all"), &one, 100),
        pinned([200, 8192], total(7_000), &narrow, 8192),
        pinned([200, 8192], total(14_000), &narrow, 8192),
        pinned([200, 8192], total(200_000), &narrow, 2000),
        pinned([200, 4096], total(300_000), &wide, 4096),
        pinned([10, 64], total(20_000), &narrow, 64),
        pinned([10, 64], total(30_000), &narrow, 64),
        pinned([100_000, 100], indegree(1000), &one, 100),
        pinned([1_000_000, 100], indegree(100), &one, 100),
        pinned([4_000_000_000, 100], indegree(1), &one, 0),
        pinned([1_000_000, 100], indegree(1 << 25), &one, 0),
    ];
    cases.concat()
}

#[test]
fn a_seed_gives_the_spatial_synapses_of_this_version() {
    let near = |peak: f64, std: f64| format!("{peak} * gaussian(distance, 0, {std})");
    let cases = [
        (json!({"extent": [1, 1]}), json!({"rule": {"pairwise_bernoulli": near(1.0, 0.05)}})),
        (
            json!({"grid": [200, 100], "extent": [2, 1]}),
            json!({"rule": {"pairwise_bernoulli": near(0.03, 0.05)}}),
        ),
        (
            json!({"extent": [1, 1, 1], "wrap": true}),
            json!({"rule": {"pairwise_bernoulli": near(0.001, 1.0)}}),
        ),
        (json!({"extent": [1, 1]}), json!({"rule": {"pairwise_bernoulli": near(0.001, 1.0)}})),
        (json!({"extent": [1, 1]}), json!({"rule": {"fixed_indegree": 50}, "p": near(1.0, 0.02)})),
        (
            json!({"extent": [1, 1]}),
            json!({"rule": {"fixed_outdegree": 20}, "p": near(1.0, 0.01), "allow_multapses": false}),
        ),
    ];
    let pinned = cases.map(|(positions, keys)| {
        let mut projection = json!({"source": "A", "target": "A", "delay": "1 + distance",
            "weight": {"formula": "draw * dx", "draw": {"normal": {"mean": 1, "std": 1}}}});
        projection.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
        let population = json!({"name": "A", "size": 20_000, "model": "iaf_psc_exp", "positions": positions});
        let model = Model::from_tree(json!({"populations": [population], "projections": [projection]}));
        let mut digest = Digest::default();
        synapses(&model.unwrap().check().unwrap(), 1, 5000..5300, |it| digest = digest + synapse_digest(&it))
            .unwrap();
        format!("{positions} {keys}\n    {digest}\n")
    });
    expect_file!["pinned_in_space.txt"].assert_eq(&pinned.concat());
}
