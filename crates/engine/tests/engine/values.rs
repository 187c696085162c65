//! Weights, delays and parameters follow their distributions, tails included.

use std::sync::Arc;

use ranvier_engine::{BuildError, check, synapse_digest};
use ranvier_model::{Digest, ListColumns, Network, Synapse};
use serde_json::{Value as Json, json};
use statrs::distribution::{ContinuousCDF, Gamma, Normal};

use crate::ensemble::run_alone;
use crate::statistics::{assert_count, assert_follows, assert_independent};
use crate::{meters, network, projection, synapses, synapses_onto, with};

/// The distribution function of a value as a model file writes it.
pub fn cdf(value: &Json) -> impl Fn(f64) -> f64 {
    let (kind, keys) = value.as_object().unwrap().iter().next().unwrap();
    let [min, max] = [("min", -1e300), ("max", 1e300)].map(|(key, far)| keys[key].as_f64().unwrap_or(far));
    let normal =
        Normal::new(keys["mean"].as_f64().unwrap_or(0.0), keys["std"].as_f64().unwrap_or(1.0)).unwrap();
    let scale = keys["scale"].as_f64().unwrap_or(1.0) * if keys["negative"] == true { -1.0 } else { 1.0 };
    let (offset, is_clipped) = (keys["offset"].as_f64().unwrap_or(0.0), keys["clip"] == true);
    let whole = move |draw: f64| {
        let x = (draw - offset) / scale;
        let share = match kind.as_str() {
            "uniform" => x,
            "normal" => normal.cdf(x),
            "lognormal" => normal.cdf(x.max(0.0).ln()),
            "exponential" => -(-x.max(0.0) / keys["mean"].as_f64().unwrap()).exp_m1(),
            _ => Gamma::new(keys["shape"].as_f64().unwrap(), 1.0).unwrap().cdf(x.min(1e6)),
        };
        if scale < 0.0 { 1.0 - share } else { share }
    };
    move |x| match is_clipped {
        true if x < min || x >= max => f64::from(x >= max),
        true => whole(x),
        false => (whole(x.clamp(min, max)) - whole(min)) / (whole(max) - whole(min)),
    }
}

pub fn drawn(count: u32, keys: Json) -> Vec<Synapse> {
    synapses(&projection(1000, Some(1000), with(json!({"rule": {"fixed_total_number": count}}), keys)), 1)
}

#[test]
fn weights_follow_their_distributions() {
    for weight in [
        json!({"normal": {"mean": 87.8, "std": 8.78}}),
        json!({"normal": {"mean": -351.2, "std": 35.12, "max": 0}}),
        json!({"normal": {"mean": 0.1, "std": 1}}),
        json!({"normal": {"mean": 1, "std": 2, "min": 0}}),
        json!({"normal": {"mean": 0, "std": 1, "min": 3, "max": 4.5}}),
        json!({"uniform": {"min": -3, "max": 7}}),
        json!({"uniform": {"min": 1e-4, "max": 2e-4}}),
        json!({"lognormal": {"mean": 4, "std": 0.3}}),
        json!({"lognormal": {"mean": -0.7, "std": 1.3}}),
        json!({"lognormal": {"mean": 2, "std": 1, "max": 20}}),
        json!({"lognormal": {"mean": 5, "std": 1, "negative": true}}),
        json!({"lognormal": {"mean": 5, "std": 1, "negative": true, "min": -400, "max": -50}}),
        json!({"normal": {"mean": 1, "std": 2, "scale": -3, "offset": 10, "max": 12}}),
        json!({"lognormal": {"mean": 0, "std": 1.2, "scale": 4, "offset": -10}}),
        json!({"exponential": {"mean": 30}}),
        json!({"exponential": {"mean": 30, "negative": true, "offset": 5, "min": -100}}),
        json!({"gamma": {"shape": 0.5, "scale": 8}}),
        json!({"gamma": {"shape": 1.5, "scale": -8, "max": -1}}),
        json!({"gamma": {"shape": 400, "scale": 0.1, "offset": 3}}),
    ] {
        let weights = drawn(3_000_000, json!({"weight": weight})).into_iter().map(|synapse| synapse.weight);
        assert_follows(&weight.to_string(), weights, cdf(&weight));
    }
}

#[test]
fn clipped_weights_pile_up_on_their_bounds() {
    for weight in [
        json!({"normal": {"mean": 1, "std": 2, "min": 0, "max": 4, "clip": true}}),
        json!({"normal": {"mean": 1, "std": 2, "min": -4, "max": 0, "clip": true}}),
        json!({"lognormal": {"mean": 0, "std": 1.5, "min": 0.25, "max": 4, "clip": true}}),
    ] {
        // A bound other than 0 is met to seven digits.
        let bounds =
            ["min", "max"].map(|key| weight.as_object().unwrap().values().next().unwrap()[key].as_f64());
        let bounds = bounds.map(Option::unwrap);
        let snap =
            |x: f64| bounds.into_iter().find(|bound| (x - bound).abs() <= 3e-7 * bound.abs()).unwrap_or(x);
        let weights = drawn(1_000_000, json!({"weight": weight})).into_iter().map(|it| snap(it.weight));
        assert_follows(&weight.to_string(), weights, cdf(&weight));
    }
}

#[test]
fn a_list_draws_what_it_has_no_column_for_whatever_the_order_of_its_rows() {
    let (weight, delay) = (json!({"gamma": {"shape": 2}}), json!({"exponential": {"mean": 3, "offset": 1}}));
    let folder = tempfile::tempdir().unwrap();
    // Each pair is listed ten times.
    let mut rows: Vec<u32> = (0..200_000).collect();
    let mut listed = |has_delays: bool, seed| {
        rows.reverse();
        let [source, target] =
            [(1, 200), (200, 100)].map(|(run, size)| Vec::from_iter(rows.iter().map(|row| row / run % size)));
        let delays = Vec::from_iter(rows.iter().map(|row| f64::from(1 + row / 40_000)));
        let path = folder.path().join("list.parquet");
        let delay_ms = has_delays.then_some(&delays[..]);
        ListColumns { source: &source, target: &target, weight: None, delay_ms }.write(&path).unwrap();
        let network =
            projection(200, Some(100), json!({"rule": {"list": path}, "weight": weight, "delay": delay}));
        [200..233, 233..300].map(|targets| synapses_onto(&network, seed, targets)).concat()
    };
    let all = listed(false, 1);
    let in_ms = cdf(&delay);
    assert_follows("weights", all.iter().map(|it| it.weight), cdf(&weight));
    assert_follows("delays", all.iter().map(|it| it.delay_steps.into()), |steps| {
        in_ms((steps.floor() + 0.5) * 0.1)
    });
    assert_independent("weights and delays", all.iter().map(|it| (it.weight, it.delay_steps.into())));
    assert_independent("successive weights", all.chunks_exact(2).map(|two| (two[0].weight, two[1].weight)));

    let digest = |all: Vec<Synapse>| all.iter().map(synapse_digest).sum::<Digest>();
    assert_eq!(digest(listed(true, 1)), digest(listed(true, 1)));
    assert_ne!(digest(listed(false, 2)), digest(all));
}

#[test]
fn wide_weights_keep_their_distribution() {
    for (std, negative) in [(2, false), (3, true), (4, false)] {
        let mut weight = json!({"lognormal": {"mean": 0, "std": std, "negative": negative}});
        if std == 4 {
            // Without a bound it is refused. This one cuts off one weight in a million.
            weight["lognormal"]["max"] = 19f64.exp().into();
        }
        let keys = json!({"rule": {"fixed_total_number": 1_000_000}, "weight": weight});
        let network = projection(1000, Some(1000), keys);
        check(&network).unwrap();
        // Logarithms, since the comparison looks for quantiles only between -10⁹ and 10⁹. Weights below e⁻⁹
        // are a few quanta, 13 decades under the heaviest, so only their number is compared.
        let logarithms = synapses(&network, 1).into_iter().map(|synapse| synapse.weight.abs().ln());
        let normal = Normal::new(0.0, std.into()).unwrap();
        assert_follows(&weight.to_string(), logarithms.map(|x| x.max(-9.0)), |x| {
            if x < -9.0 { 0.0 } else { normal.cdf(x) }
        });
    }
}

#[test]
fn weights_whose_mean_lies_beyond_the_ends_of_their_tails_are_refused() {
    for (std, negative) in [(3.5, true), (4.0, false)] {
        let weight = json!({"lognormal": {"mean": 0, "std": std, "negative": negative}});
        let outcome = check(&projection(1000, Some(1000), json!({"rule": "all_to_all", "weight": weight})));
        assert!(
            matches!(outcome, Err(BuildError::LongTail { percent, .. }) if (3.0..16.0).contains(&percent)),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_formula_is_refused_if_weights_that_matter_would_become_0() {
    let is_refused = |formula: &str, side: u32, allow_autapses: bool| {
        let positions = json!({"grid": [side, side], "extent": [side, side]});
        let sheet = json!({"name": "E", "size": side * side, "model": "iaf_psc_exp", "positions": positions});
        let wire = json!({"source": "E", "target": "E", "rule": "all_to_all", "weight": formula, "delay": 1,
            "allow_autapses": allow_autapses});
        check(&network(json!({"populations": [sheet], "projections": [wire]}))).is_err()
    };
    for (side, allow_autapses) in [(10, false), (10, true), (300, false)] {
        for steep in ["1 / (distance + 1e-9)", "-1 / (distance + 0.001)**3", "1 / max(distance, 1e-6)**2"] {
            assert!(is_refused(steep, side, allow_autapses), "{steep} on a side of {side}");
        }
        for steep in ["1e-6 / (distance + 1e-9)", "1e-5 / (distance + 1e-6)**2"] {
            assert!(is_refused(steep, side, allow_autapses), "{steep} on a side of {side}");
        }
        for tame in [
            "1e-6 / (distance + 1e-6)",
            "1e-6 * gaussian(distance, 0, 1)",
            "1e-6 * gaussian(distance, 0, 0.1)",
        ] {
            assert!(!is_refused(tame, side, allow_autapses), "{tame} on a side of {side}");
        }
        for tame in
            ["1 / (distance + 1e-6)", "5000 * gaussian(distance, 0, 1)", "90 * gaussian(distance, 0, 0.1)"]
        {
            assert!(!is_refused(tame, side, allow_autapses), "{tame} on a side of {side}");
        }
    }
}

/// A sheet or a cube of this `side`, with a `weight` between all its neurons.
fn by_distance(side: &[u32], formula: &str, draw: &Json) -> Arc<Network> {
    let positions = json!({"grid": side, "extent": side});
    let size: u32 = side.iter().product();
    let sheet = json!({"name": "E", "size": size, "model": "iaf_psc_exp", "positions": positions});
    let weight = json!({"formula": formula, "draw": draw});
    let wire = json!({"source": "E", "target": "E", "rule": "all_to_all", "weight": weight, "delay": 1});
    network(json!({"populations": [sheet], "projections": [wire]}))
}

#[test]
fn a_formula_is_refused_if_a_wide_draw_would_lose_its_ends() {
    let lognormal = |mean: f64, std: f64| json!({"lognormal": {"mean": mean, "std": std}});
    let bounded = |std: f64, max: f64| json!({"lognormal": {"mean": 0, "std": std, "max": max}});
    let normal = json!({"normal": {"mean": 0, "std": 1}});
    for (formula, draw) in [
        ("draw * exp(-distance / 100)", lognormal(0.0, 3.0)),
        ("-draw * exp(-distance)", lognormal(-12.0, 2.6)),
        ("draw * gaussian(distance, 0, 0.1)", lognormal(0.0, 3.0)),
        ("exp(3 * draw - distance)", normal.clone()),
        ("exp(-distance) / draw", lognormal(0.0, 3.0)),
        ("draw**3 + 0 * distance", lognormal(0.0, 1.0)),
    ] {
        let outcome = check(&by_distance(&[20, 20], formula, &draw));
        assert!(matches!(outcome, Err(BuildError::LongTailOfDraw { .. })), "{formula}, {draw}: {outcome:?}");
    }
    for (formula, draw) in [
        ("draw * exp(-distance / 100)", bounded(3.0, 5e6)),
        ("draw * exp(-distance)", bounded(3.0, 1e6)),
        ("1e-6 * draw * exp(-distance / 100)", bounded(4.0, 3e6)),
    ] {
        let outcome = check(&by_distance(&[20, 20], formula, &draw));
        assert!(matches!(outcome, Err(BuildError::WideDraw { .. })), "{formula}, {draw}: {outcome:?}");
    }

    for draw in [lognormal(-0.3, 2.0), lognormal(0.0, 2.0), bounded(3.0, 1e4)] {
        check(&by_distance(&[20, 20], "draw * exp(-distance / 5)", &draw)).unwrap();
    }
    let ordinary = [
        lognormal(0.0, 1.0),
        lognormal(-0.3, 1.5),
        normal,
        json!({"normal": {"mean": 1, "std": 2, "min": 0, "clip": true}}),
        json!({"uniform": {"min": 0, "max": 1}}),
        json!({"exponential": {"mean": 3, "negative": true}}),
        json!({"gamma": {"shape": 0.1}}),
    ];
    for side in [&[20, 20][..], &[300, 300], &[40, 40, 40]] {
        for profile in [
            "exp(-distance / 100)",
            "exp(-distance / 2)",
            "gaussian(distance, 0, 0.1)",
            "gaussian(distance, 0, 3)",
            "dx",
        ] {
            for draw in &ordinary {
                let outcome = check(&by_distance(side, &format!("draw * {profile}"), draw));
                assert!(outcome.is_ok(), "{profile}, {draw} on {side:?}: {outcome:?}");
            }
        }
        let width = json!({"uniform": {"min": 0.01, "max": 3}});
        check(&by_distance(side, "gaussian(distance, 0, draw)", &width)).unwrap();
        check(&by_distance(side, "min(draw, 100) * exp(-distance)", &lognormal(0.0, 3.0))).unwrap();
    }
}

#[test]
fn a_wide_draw_that_is_not_refused_keeps_its_light_weights() {
    let mut accepted = 0;
    for std in [1.0, 2.0, 2.2, 2.4, 2.6, 3.0, 4.0] {
        for max in [1e2, 1e4, 1e6, 1e8] {
            let draw = json!({"lognormal": {"mean": 0, "std": std, "max": max}});
            let network = by_distance(&[20, 20], "draw * exp(-distance / 100)", &draw);
            if check(&network).is_ok() {
                let all = synapses(&network, 1);
                let lost = all.iter().filter(|it| it.weight == 0.0).count() as f64 / all.len() as f64;
                assert!(lost < 0.02, "{lost} of {draw} are 0");
                accepted += 1;
            }
        }
    }
    assert!(accepted >= 18, "only {accepted}");
}

#[test]
fn light_weights_beside_heavy_ones_are_kept_or_refused() {
    let light = json!({"normal": {"mean": 0.5, "std": 0.05}});
    let outcomes = [1e3, 1e6, 1e9, 1e12, 1e15].map(|heavy| {
        let wire = |total: u64, weight: &Json| {
            json!({"source": "A", "target": "A", "rule": {"fixed_total_number": total}, "weight": weight, "delay": 1})
        };
        let populations = json!([{"name": "A", "size": 100, "model": "iaf_psc_exp"}]);
        let projections = [wire(1_000_000, &json!(-heavy)), wire(100_000, &light)];
        let network = network(json!({"populations": populations, "projections": projections}));
        if let Err(error) = check(&network) {
            assert!(matches!(error, BuildError::TinyWeight { projection: 1, .. }));
            return "refused";
        }
        let weights = synapses(&network, 1).into_iter().map(|synapse| synapse.weight).filter(|&it| it >= 0.0);
        assert_follows(&format!("beside {heavy}"), weights, cdf(&light));
        "kept"
    });
    assert_eq!(outcomes, ["kept", "kept", "kept", "refused", "refused"]);
}

#[test]
fn weights_too_wide_to_be_summed_are_refused() {
    let weight = json!({"lognormal": {"mean": -10, "std": 6}});
    let network = projection(1000, None, json!({"rule": {"fixed_indegree": 1000}, "weight": weight}));
    assert!(matches!(check(&network), Err(BuildError::TinyWeight { projection: 0, .. })));
}

#[test]
fn delays_follow_their_distributions_to_the_nearest_step() {
    for delay in [
        json!({"normal": {"mean": 1.5, "std": 0.75, "min": 0.05}}),
        json!({"normal": {"mean": 0.75, "std": 0.375, "min": 0.1}}),
        json!({"normal": {"mean": 300, "std": 30}}),
        json!({"uniform": {"min": 0.1, "max": 0.4}}),
        json!({"uniform": {"min": 0.12, "max": 0.16}}),
        json!({"uniform": {"min": 1, "max": 6400}}),
        json!({"lognormal": {"mean": 1.5, "std": 0.8, "min": 0.5}}),
        json!({"lognormal": {"mean": 1, "std": 5, "min": 0.05, "max": 6400}}),
        json!({"normal": {"mean": 0.75, "std": 0.75, "min": 0.1, "clip": true}}),
        json!({"normal": {"mean": 2, "std": 3, "min": 0.5, "max": 4, "clip": true}}),
        json!({"exponential": {"mean": 2, "offset": 0.5}}),
        json!({"gamma": {"shape": 0.8, "scale": 0.2, "offset": 0.05}}),
        json!({"lognormal": {"mean": -2, "std": 1, "offset": 0.15}}),
        json!({"gamma": {"shape": 0.6, "scale": 3, "offset": 0.1, "max": 20, "clip": true}}),
    ] {
        // The first rule cuts its delays into bands, and the second does not.
        for rule in [json!({"fixed_total_number": 3_000_000}), json!({"fixed_indegree": 1000})] {
            let steps = drawn(0, json!({"rule": rule, "delay": delay}))
                .into_iter()
                .map(|it| f64::from(it.delay_steps));
            let in_ms = cdf(&delay);
            assert_follows(&format!("{delay}, {rule}"), steps, |steps| in_ms((steps.floor() + 0.5) * 0.1));
        }
    }
}

#[test]
fn clipped_delays_round_halves_up() {
    let delay = json!({"normal": {"mean": 0.25, "std": 100, "min": 0.15, "max": 0.35, "clip": true}});
    let all = drawn(100_000, json!({"delay": delay}));
    for steps in [2, 4] {
        assert_count("on a bound", all.iter().filter(|it| it.delay_steps == steps).count(), all.len(), 0.5);
    }
}

#[test]
fn constant_delays_round_halves_up() {
    for (ms, steps) in [(0.05, 1), (0.149, 1), (0.15, 2), (0.35, 4), (1.5, 15), (6500.0, 65_000)] {
        assert!(
            drawn(100, json!({"delay": ms})).iter().all(|synapse| synapse.delay_steps == steps),
            "{ms} ms"
        );
    }
}

#[test]
fn targets_weights_and_delays_are_independent_under_every_rule() {
    let (weight, delay) =
        (json!({"normal": {"mean": 0, "std": 1}}), json!({"uniform": {"min": 1, "max": 500}}));
    for (size, keys) in [
        (1000, json!({"rule": {"fixed_total_number": 1_000_000}})),
        (40_000, json!({"rule": {"fixed_total_number": 1_000_000}})),
        (1000, json!({"rule": {"fixed_indegree": 500}})),
        (1000, json!({"rule": {"fixed_indegree": 500}, "allow_multapses": false})),
        (1000, json!({"rule": {"fixed_outdegree": 500}, "allow_autapses": false})),
        (1000, json!({"rule": {"pairwise_bernoulli": 0.5}})),
        (700, json!({"rule": "all_to_all"})),
        (300_000, json!({"rule": "one_to_one"})),
    ] {
        let all = synapses(
            &projection(size, None, with(json!({"weight": weight, "delay": delay}), keys.clone())),
            2,
        );
        assert_follows(&format!("weights of {keys}"), all.iter().map(|synapse| synapse.weight), cdf(&weight));
        let traits = |it: &Synapse| {
            [it.weight, it.delay_steps.into(), it.source.into(), it.target.into(), (it.target % 64).into()]
        };
        for (a, b) in [(0, 1), (0, 2), (0, 3), (0, 4), (1, 2), (1, 3), (1, 4)] {
            let pairs = all.iter().map(traits).map(|traits| (traits[a], traits[b]));
            assert_independent(&format!("traits {a} and {b} of {keys}"), pairs);
        }
        let successive = all.chunks_exact(2).map(|two| (two[0].weight, two[1].weight));
        assert_independent(&format!("successive weights of {keys}"), successive);
    }
}

#[test]
fn parameters_are_drawn_for_each_neuron_and_apart_from_each_other() {
    let (normal, uniform) =
        (json!({"normal": {"mean": -60, "std": 5}}), json!({"uniform": {"min": 0, "max": 9}}));
    let voltages = |keys: Json| {
        let samples =
            run_alone(&network(json!({"populations": [with(meters(200_000), keys)]})), 3, 1).samples;
        samples.iter().map(|sample| sample.value).collect::<Vec<_>>()
    };
    // The first neurons keep their initial voltage, and the others go straight to their rest.
    let initial = voltages(json!({"initial": {"V_m": normal}, "params": {"tau_m": 1e15, "V_th": 1e9}}));
    let resting = voltages(json!({"params": {"tau_m": 1e-5, "E_L": uniform, "V_th": 1e9}}));
    assert_follows("V_m", initial.iter().copied(), cdf(&normal));
    assert_follows("E_L", resting.iter().copied(), cdf(&uniform));
    assert_independent("V_m and E_L", initial.into_iter().zip(resting));
}
