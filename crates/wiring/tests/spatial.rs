//! Spatial rules against a plain look at every pair of neurons.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use proptest::prelude::*;
use ranvier_model::{Digest, Model, Network, Synapse, arbitrary};
use ranvier_simd::Instructions;
use ranvier_wiring::{Method, synapse_digest, synapses_by};
use serde_json::{Value as Json, json};

const BEST: Method = Method::Kernels(Instructions::Best);

/// A projection from the first population to the last. Each is given by its size and its positions.
fn model(populations: &[(u32, &Json)], keys: Json) -> Model {
    let population = |(at, (size, positions)): (usize, &(u32, &Json))| json!({"name": at.to_string(), "size": size, "model": "iaf_psc_exp", "positions": positions});
    let mut projection =
        json!({"source": "0", "target": (populations.len() - 1).to_string(), "weight": 1, "delay": 1});
    projection.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    let populations: Json = populations.iter().enumerate().map(population).collect();
    Model::from_tree(json!({"populations": populations, "projections": [projection]})).unwrap()
}

fn listed(network: &Network, seed: u64, targets: Range<u32>, method: Method) -> Vec<Synapse> {
    let mut all = Vec::new();
    synapses_by(network, seed, targets, method, |synapse| all.push(synapse)).unwrap();
    all
}

fn synapses(network: &Network, seed: u64) -> Vec<Synapse> {
    network.check_partners().unwrap();
    listed(network, seed, 0..network.neuron_count(), BEST)
}

/// From one neuron to another, the short way round.
fn offset(network: &Network, from: u32, to: u32) -> [f64; 3] {
    let [from, to] = [from, to].map(|neuron| {
        let population = network.population_of(neuron);
        network.positions(population).at(neuron - network.populations[population].neurons.start)
    });
    std::array::from_fn(|axis| match network.positions(0).metric.period(axis) {
        Some(period) => (to[axis] - from[axis] + 1.5 * period) % period - 0.5 * period,
        None => to[axis] - from[axis],
    })
}

fn length([x, y, z]: [f64; 3]) -> f64 {
    x.hypot(y).hypot(z)
}

fn pairs(network: &Network) -> impl Iterator<Item = (u32, u32)> {
    let targets = || network.populations.last().unwrap().neurons.clone();
    network.populations[0]
        .neurons
        .clone()
        .flat_map(move |source| targets().map(move |target| (source, target)))
}

/// Layouts of 1,500 neurons in two dimensions.
fn sheets(wrap: bool) -> [Json; 4] {
    let scattered = (0..1500)
        .map(f64::from)
        .map(|at| [(at * 0.618_034).fract() * 2.0 - 1.0, (at * 0.754_878).fract() - 0.5]);
    let bell = json!({"normal": {"mean": 0.3, "std": 0.2, "min": -0.5, "max": 0.5}});
    [
        json!({"extent": [2, 1], "wrap": wrap}),
        json!({"extent": [2, 1], "wrap": wrap, "grid": [50, 30]}),
        json!({"extent": [2, 1], "wrap": wrap, "points": Vec::from_iter(scattered)}),
        json!({"extent": [2, 1], "wrap": wrap, "drawn": [{"uniform": {"min": -1, "max": 1}}, bell]}),
    ]
}

#[track_caller]
fn assert_near(what: &str, seen: f64, mean: f64, variance: f64) {
    assert!(
        (seen - mean).abs() <= 5.3 * variance.sqrt() + 3.0 * f64::from(variance > 0.0),
        "{what}: {seen}, not about {mean}"
    );
}

#[test]
fn a_mask_joins_just_the_pairs_inside_it_with_their_weights_and_delays() {
    type Inside = fn([f64; 3]) -> bool;
    let masks: [(Json, Inside); 4] = [
        (json!({"circular": {"radius": 0.213}}), |it| length(it) <= 0.213),
        (json!({"doughnut": {"inner_radius": 0.21, "outer_radius": 0.31}}), |it| {
            (0.21..0.31).contains(&length(it))
        }),
        (json!({"rectangular": {"lower_left": [0.11, -0.31], "upper_right": [0.51, 0.01]}}), |[x, y, _]| {
            (0.11..0.51).contains(&x) && (-0.31..0.01).contains(&y)
        }),
        (
            json!({"elliptical": {"major_axis": 0.61, "minor_axis": 0.2, "azimuth_angle": 45, "anchor": [0.1, 0]}}),
            |[x, y, _]| ((x - 0.1 + y) / 0.305).powi(2) + ((y - x + 0.1) / 0.1).powi(2) <= 2.0,
        ),
    ];
    for (turn, (mask, is_inside)) in masks.iter().enumerate() {
        for wrap in [false, true] {
            let sheets = sheets(wrap);
            let keys = json!({"rule": "all_to_all", "mask": mask, "weight": "3 * dx - exp(-distance)", "delay": "0.13 + distance / 0.07"});
            let network =
                model(&[(1500, &sheets[turn]), (1500, &sheets[(turn + usize::from(wrap)) % 4])], keys)
                    .check()
                    .unwrap();
            let all = synapses(&network, 1);
            let expected: Vec<_> = pairs(&network)
                .filter(|&(source, target)| is_inside(offset(&network, source, target)))
                .collect();
            assert_eq!(all.len(), expected.len(), "{mask}");
            assert!(
                BTreeSet::from_iter(all.iter().map(|it| (it.source, it.target))).into_iter().eq(expected),
                "{mask}"
            );
            for synapse in all {
                let offset = offset(&network, synapse.source, synapse.target);
                let weight = 3.0 * offset[0] - (-length(offset)).exp();
                assert!((synapse.weight - weight).abs() < 1e-8 + weight.abs() / 16_000.0);
                assert_eq!(f64::from(synapse.delay_steps), (1.3 + length(offset) / 0.007).round());
            }
        }
    }
}

#[test]
fn points_of_a_grid_on_the_edge_of_a_mask_are_all_inside() {
    let grid = json!({"grid": [30, 30], "extent": [3, 3], "center": [7.7, -0.3], "wrap": true});
    for (mask, inside) in [
        (json!({"circular": {"radius": 0.5}}), 81),
        (json!({"rectangular": {"lower_left": [-0.1, -0.3], "upper_right": [0.2, 0]}}), 16),
    ] {
        let network = model(&[(900, &grid)], json!({"rule": "all_to_all", "mask": mask})).check().unwrap();
        assert_eq!(synapses(&network, 1).len(), 900 * inside);
    }
}

#[test]
fn each_pair_connects_with_its_own_probability() {
    type Law = fn([f64; 3]) -> f64;
    let laws: [(&str, Law); 4] = [
        ("0.7 * exponential(distance, 0.1)", |it| 0.7 * (-length(it) / 0.1).exp()),
        ("gaussian(distance, 0.3, 0.05)", |it| (-(length(it) - 0.3).powi(2) / 0.005).exp()),
        ("0.05 if dx > 0 and abs(dy) < 0.21 else 0.001", |[x, y, _]| {
            if x > 0.0 && y.abs() < 0.21 { 0.05 } else { 0.001 }
        }),
        ("0.4 * gaussian2D(dx, dy, 0.2, 0, 0.1, 0.03, 0)", |[x, y, _]| {
            0.4 * (-(x - 0.2).powi(2) / 0.02 - y * y / 0.0018).exp()
        }),
    ];
    for (turn, (formula, law)) in laws.into_iter().enumerate() {
        let sheets = sheets(turn % 2 == 0);
        let network = model(
            &[(1500, &sheets[0]), (1500, &sheets[turn])],
            json!({"rule": {"pairwise_bernoulli": formula}}),
        )
        .check()
        .unwrap();
        // By the size of the probability, by the place among the targets, and by source.
        let classes = |(source, target): (u32, u32)| {
            [
                (0, (law(offset(&network, source, target)).ln() * 2.0) as i32),
                (1, target as i32),
                (2, source as i32),
            ]
        };
        let mut counts = BTreeMap::<(u32, i32), [f64; 3]>::new();
        for pair in pairs(&network) {
            let p = law(offset(&network, pair.0, pair.1));
            for class in classes(pair) {
                let [_, mean, variance] = counts.entry(class).or_default();
                (*mean, *variance) = (*mean + 8.0 * p, *variance + 8.0 * p * (1.0 - p));
            }
        }
        for seed in 0..8 {
            let all: Vec<_> = synapses(&network, seed).iter().map(|it| (it.source, it.target)).collect();
            assert_eq!(BTreeSet::from_iter(&all).len(), all.len());
            all.into_iter().flat_map(classes).for_each(|class| counts.get_mut(&class).unwrap()[0] += 1.0);
        }
        let total: f64 = counts.range((2, 0)..).map(|(_, [_, mean, _])| mean / 8.0).sum();
        let estimate = network.expected_synapses(&network.projections[0]);
        assert!((estimate / total - 1.0).abs() < 0.3, "{formula}: {estimate} for {total}");
        for (class, [seen, mean, variance]) in counts {
            assert_near(&format!("{formula}, {class:?}"), seen, mean, variance);
        }
    }
}

#[test]
fn a_fixed_degree_is_exact_and_chooses_in_proportion_to_the_probability() {
    let law = |offset: [f64; 3]| {
        if offset[0].hypot(offset[1]) <= 0.33 { (3.0 * offset[0] - 1.0).exp() } else { 0.0 }
    };
    for (turn, (rule, multapses)) in [
        ("fixed_indegree", true),
        ("fixed_outdegree", true),
        ("fixed_indegree", false),
        ("fixed_outdegree", false),
    ]
    .into_iter()
    .enumerate()
    {
        // Without multapses, only a neuron's first choice is in proportion.
        let (degree, seeds) = if multapses { (50, 2u32) } else { (1, 30) };
        let keys = json!({"rule": {rule: degree}, "p": "exp(3 * dx - 1)", "mask": {"circular": {"radius": 0.33}},
            "allow_multapses": multapses, "allow_autapses": false});
        let network = model(&[(1500, &sheets(turn < 2)[turn])], keys).check().unwrap();
        let class = |[x, y, _]: [f64; 3]| [(x * 15.3).floor() as i32, (y * 7.3).floor() as i32];
        let mut counts = BTreeMap::<[i32; 2], [f64; 2]>::new();
        for center in 0..1500 {
            let offsets = || {
                (0..1500)
                    .filter(|&partner| partner != center)
                    .map(|partner| offset(&network, center, partner))
            };
            let sum: f64 = offsets().map(law).sum();
            offsets().for_each(|it| {
                counts.entry(class(it)).or_default()[1] += f64::from(degree * seeds) * law(it) / sum
            });
        }
        for seed in 0..seeds {
            let mut degrees = [0; 1500];
            for Synapse { source, target, .. } in synapses(&network, seed.into()) {
                let (center, partner) =
                    if rule == "fixed_indegree" { (target, source) } else { (source, target) };
                assert_ne!(center, partner);
                degrees[center as usize] += 1;
                counts.get_mut(&class(offset(&network, center, partner))).unwrap()[0] += 1.0;
            }
            assert_eq!(degrees, [degree; 1500]);
        }
        counts
            .into_iter()
            .for_each(|(class, [seen, mean])| assert_near(&format!("{rule}, {class:?}"), seen, mean, mean));
    }
}

#[test]
fn a_degree_may_take_all_that_a_mask_holds_and_no_more() {
    let grid = json!({"grid": [30, 30], "extent": [3, 3], "wrap": true});
    for rule in ["fixed_indegree", "fixed_outdegree"] {
        let network = |degree: u32| {
            let keys = json!({"rule": {rule: degree}, "p": "gaussian(distance, 0, 0.08)", "mask": {"circular": {"radius": 0.5}},
                "allow_multapses": false, "allow_autapses": false});
            model(&[(900, &grid)], keys).check().unwrap()
        };
        let pairs: BTreeSet<_> = synapses(&network(80), 1).iter().map(|it| (it.source, it.target)).collect();
        assert_eq!(pairs.len(), 900 * 80);
        let error = network(81).check_partners().unwrap_err().to_string();
        assert!(error.contains("needs 81") && error.contains("has 80 within reach"), "{error}");
    }
}

#[test]
fn a_degree_is_refused_if_nearly_all_of_its_draws_would_be_rejected() {
    let grid = json!({"grid": [4, 4], "extent": [4, 4], "wrap": true});
    for (degree, std, is_refused) in [(1000, 0.2, true), (1000, 0.3, false), (1, 0.2, false)] {
        let keys = json!({"rule": {"fixed_indegree": degree}, "p": format!("gaussian(distance, 0, {std})"), "allow_autapses": false});
        assert_eq!(model(&[(16, &grid)], keys).check().unwrap().check_partners().is_err(), is_refused);
    }
}

#[test]
fn a_degree_is_shared_among_the_members_of_a_union() {
    let sheet = &sheets(true)[0];
    let part = json!({"population": "1", "neurons": {"step": 2}});
    let keys =
        json!({"source": ["0", part], "rule": {"fixed_indegree": 40}, "p": "gaussian(distance, 0, 0.2)"});
    let all = synapses(&model(&[(3000, sheet), (2000, sheet), (500, sheet)], keys).check().unwrap(), 1);
    assert!((5000..5500).all(|target| all.iter().filter(|it| it.target == target).count() == 40));
    let of_part: Vec<_> = all.iter().filter(|it| it.source >= 3000).collect();
    assert!(of_part.iter().all(|it| it.source % 2 == 0));
    assert!((4700..5300).contains(&of_part.len()), "{}", of_part.len());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn the_kernels_give_the_defined_synapses_however_the_targets_are_cut(model in arbitrary::spatial_model(), seed: u64, cut in 0.0..1.0) {
        let network = model.check().unwrap();
        network.check_partners().unwrap();
        let digest = |targets, method| listed(&network, seed, targets, method).iter().map(synapse_digest).sum::<Digest>();
        let (size, cut) = (network.neuron_count(), (cut * f64::from(network.neuron_count())) as u32);
        let defined = digest(0..size, Method::Definition);
        prop_assert_eq!(digest(0..cut, BEST) + digest(cut..size, Method::Kernels(Instructions::Avx2)), defined);
        prop_assert_eq!(digest(0..size, Method::Kernels(Instructions::Portable)), defined);
    }
}

#[test]
fn the_estimate_holds_between_a_large_sheet_and_a_small_patch() {
    let sheet = json!({"extent": [20, 20]});
    let rule = json!({"rule": {"pairwise_bernoulli": 1}, "mask": {"circular": {"radius": 0.3}}});
    for at in 0..40 {
        let center = [f64::from(at % 8) * 2.1 - 8.0, f64::from(at / 8) * 3.3 - 8.0];
        let patch = json!({"extent": [0.5, 0.5], "center": center});
        for ends in [[(400_000, &sheet), (1000, &patch)], [(1000, &patch), (400_000, &sheet)]] {
            let network = model(&ends, rule.clone()).check().unwrap();
            let estimate = network.expected_synapses(&network.projections[0]);
            let expected = 1000.0 * 1000.0 * std::f64::consts::PI * 0.3 * 0.3;
            assert!((estimate / expected - 1.0).abs() < 0.3, "{center:?}: {estimate} for {expected}");
        }
    }
}

#[test]
fn the_estimate_holds_between_parts_of_a_sheet() {
    let square =
        |[x, y]: [f64; 2]| json!({"rectangular": {"lower_left": [x, y], "upper_right": [x + 1.0, y + 1.0]}});
    let (middle, spot) = (square([-0.5, -0.5]), json!({"circular": {"radius": 0.2}}));
    let (all, first) = (json!({"start": 0}), json!({"stop": 1000}));
    let parts = [
        [&middle, &middle],
        [&spot, &spot],
        [&first, &first],
        [&all, &spot],
        [&spot, &all],
        [&spot, &json!({"step": 7})],
        [&all, &json!([4321])],
        // These share only an edge, and these are out of reach.
        [&middle, &square([0.5, -0.5])],
        [&middle, &square([1.0, 1.0])],
    ];
    for [source, target] in parts {
        let [source, target] = [source, target].map(|it| json!({"population": "0", "neurons": it}));
        let rule = json!({"source": source, "target": target, "rule": {"pairwise_bernoulli": 1}, "mask": {"circular": {"radius": 0.15}}});
        let network = model(&[(40_000, &json!({"extent": [4, 4]}))], rule.clone()).check().unwrap();
        let estimate = network.expected_synapses(&network.projections[0]);
        let drawn = synapses(&network, 1).len() as f64;
        assert!((estimate - drawn).abs() < 0.3 * drawn + 0.1, "{rule}: {estimate} for {drawn}");
    }
}

#[test]
fn the_estimate_holds_between_two_large_sheets_that_meet_at_a_corner() {
    let rule = json!({"rule": {"pairwise_bernoulli": 1}, "mask": {"circular": {"radius": 0.3}}});
    for overlap in [0.5, 1.0, 1.7, 3.0, 5.0, 8.0, 20.0] {
        for [x, y] in [[1.0, 1.0], [-1.0, 1.0], [1.0, -1.0], [-1.0, -1.0]] {
            let other = json!({"extent": [20, 20], "center": [x * (20.0 - overlap), y * (20.0 - overlap)]});
            let ends = [(4_000_000, &json!({"extent": [20, 20]})), (4_000_000, &other)];
            let network = model(&ends, rule.clone()).check().unwrap();
            let estimate = network.expected_synapses(&network.projections[0]);
            // Either sheet has 10,000 neurons to the square unit.
            let expected = (1e4 * overlap) * (1e4 * overlap) * std::f64::consts::PI * 0.3 * 0.3;
            assert!((estimate / expected - 1.0).abs() < 0.3, "{overlap}: {estimate} for {expected}");
        }
    }
}
