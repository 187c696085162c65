//! Pairs, weights and delays that have streams of their own.

use ranvier_model::{Model, Synapse};
use ranvier_simd::Instructions;
use ranvier_wiring::{Method, synapses_by};
use serde_json::{Value as Json, json};

/// All kinds of rules, with and without the replacements of forbidden synapses.
fn rules() -> Vec<Json> {
    let near = "0.5 * gaussian(distance, 0, 0.2)";
    let formula = json!({"formula": "draw + distance", "draw": {"uniform": {"min": 1, "max": 3}}});
    vec![
        json!({"rule": {"fixed_total_number": 30_000}}),
        json!({"rule": {"fixed_total_number": 30_000}, "allow_autapses": false}),
        json!({"rule": {"fixed_total_number": 9000}, "allow_multapses": false}),
        json!({"rule": {"fixed_indegree": 40}}),
        json!({"rule": {"fixed_indegree": 40}, "allow_multapses": false, "allow_autapses": false}),
        json!({"rule": {"fixed_outdegree": 40}, "allow_autapses": false}),
        json!({"rule": {"pairwise_bernoulli": 0.2}}),
        json!({"rule": "all_to_all"}),
        json!({"rule": {"pairwise_bernoulli": near}}),
        json!({"rule": {"fixed_indegree": 40}, "p": near}),
        json!({"rule": {"pairwise_bernoulli": near}, "weight": formula, "delay": formula}),
    ]
}

fn listed(keys: [&Json; 2], seed: u64, method: Method) -> Vec<Synapse> {
    let drawn = json!({"uniform": {"min": 1, "max": 3}});
    let mut projection = json!({"source": "A", "target": "A", "weight": drawn, "delay": drawn});
    for keys in keys {
        projection.as_object_mut().unwrap().extend(keys.as_object().unwrap().clone());
    }
    let population =
        json!({"name": "A", "size": 200, "model": "iaf_psc_exp", "positions": {"extent": [1, 1]}});
    let model = Model::from_tree(json!({"populations": [population], "projections": [projection]}));
    let mut all = Vec::new();
    synapses_by(&model.unwrap().check().unwrap(), seed, 0..200, method, |it| all.push(it)).unwrap();
    all
}

/// The sorted pairs, the same with their weights, and the same with their delays.
fn aspects(rule: &Json, keys: Json, seed: u64) -> [Vec<(u32, u32, u64)>; 3] {
    let of = |method| {
        let synapses = listed([rule, &keys], seed, method);
        let values: [fn(&Synapse) -> u64; 3] = [|_| 0, |it| it.weight.to_bits(), |it| it.delay_steps.into()];
        values.map(|value| {
            let mut all = Vec::from_iter(synapses.iter().map(|it| (it.source, it.target, value(it))));
            all.sort_unstable();
            all
        })
    };
    let defined = of(Method::Definition);
    assert!(defined == of(Method::Kernels(Instructions::Best)), "{rule} {keys}");
    assert!(defined == of(Method::Kernels(Instructions::Portable)), "{rule} {keys}");
    defined
}

fn streams([pairs, weight, delay]: [u32; 3]) -> Json {
    json!({"stream": {"pairs": pairs, "weight": weight, "delay": delay}})
}

#[test]
fn the_stream_and_the_distribution_of_a_value_change_only_that_value() {
    for rule in rules() {
        let usual = aspects(&rule, streams([1, 2, 3]), 1);
        let kept = |keys: Json, seed| {
            let other = aspects(&rule, keys, seed);
            [0, 1, 2].map(|at| other[at] == usual[at])
        };
        let with = |name: &str, value: Json| json!({"stream": streams([1, 2, 3])["stream"], name: value});
        let wide = json!({"uniform": {"min": 0.5, "max": 20}});
        for keys in [streams([1, 9, 3]), with("weight", json!(2)), with("weight", wide.clone())] {
            assert_eq!(kept(keys.clone(), 1), [true, false, true], "{rule} {keys}");
        }
        for keys in [streams([1, 2, 9]), with("delay", json!(2)), with("delay", wide)] {
            assert_eq!(kept(keys.clone(), 1), [true, true, false], "{rule} {keys}");
        }
        let anew = [rule["rule"] == "all_to_all", false, false];
        assert_eq!([kept(streams([9, 2, 3]), 1), kept(streams([1, 2, 3]), 2)], [anew; 2], "{rule}");
    }
}

#[test]
fn values_with_one_stream_are_independent_and_follow_their_distributions() {
    for rule in rules().iter().filter(|it| it.get("weight").is_none()) {
        let synapses = listed([rule, &streams([5, 5, 5])], 1, Method::Kernels(Instructions::Best));
        // Each is scaled to the variance 1, so that a mean of them or of their products has this standard error.
        let error = (synapses.len() as f64).sqrt().recip();
        let weight = |it: &Synapse| (it.weight - 2.0) * 3f64.sqrt();
        let delay = |it: &Synapse| (f64::from(it.delay_steps) * 0.1 - 2.0) * 3f64.sqrt();
        let target = |it: &Synapse| (f64::from(it.target) - 99.5) / 100.0 * 3f64.sqrt();
        let terms = |it: &Synapse| {
            let [weight, delay, target] = [weight(it), delay(it), target(it)];
            [
                weight,
                delay,
                weight * weight - 1.0,
                delay * delay - 1.0,
                weight * delay,
                weight * target,
                delay * target,
            ]
        };
        for term in 0..7 {
            let mean = synapses.iter().map(|it| terms(it)[term]).sum::<f64>() / synapses.len() as f64;
            assert!(mean.abs() < 4.5 * error, "{rule}: term {term} has the mean {mean}");
        }
    }
}
