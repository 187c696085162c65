//! Generated distributions against their exact laws, which come from another library.

use proptest::prelude::*;
use proptest::sample::select;
use ranvier_model::{Model, Network};
use ranvier_random::InverseCdf;
use ranvier_wiring::DelaySampler;
use serde_json::{Value as Json, json};

use crate::statistics::assert_follows;
use crate::values::{cdf, drawn};
use crate::{meters, with};

/// Words are spread evenly and not drawn, so nothing is left to chance and small errors show.
const WORDS: u32 = 1 << 14;
/// By how much a cumulative probability may be off.
const TOLERANCE: f64 = 3e-4;

fn even_words() -> impl Iterator<Item = u32> {
    (0..WORDS).map(|word| (2 * word + 1) << (31 - WORDS.ilog2()))
}

/// From `least` to `most`, with each decade equally likely.
fn magnitude(least: f64, most: f64) -> impl Strategy<Value = f64> {
    (least.ln()..most.ln()).prop_map(f64::exp)
}

/// A distribution as a model file writes it. Its offset and bounds often lie on or between steps of 0.1.
fn distribution() -> impl Strategy<Value = Json> {
    let family = prop_oneof![
        (0.0..5.0, magnitude(0.01, 5.0))
            .prop_map(|(mean, std)| ("normal", json!({"mean": mean, "std": std}))),
        (-3.0..1.0, 0.05..2.0)
            .prop_map(|(mean, std): (f64, f64)| ("lognormal", json!({"mean": mean, "std": std}))),
        magnitude(0.01, 5.0).prop_map(|mean| ("exponential", json!({"mean": mean}))),
        (magnitude(0.05, 50.0), magnitude(0.02, 2.0))
            .prop_map(|(shape, scale)| ("gamma", json!({"shape": shape, "scale": scale}))),
    ];
    let time = || prop_oneof![(0..40u32).prop_map(|halves| f64::from(halves) / 20.0), 0.0..2.0];
    let bounds = (prop::option::of(time()), prop::option::of(time()), any::<bool>());
    (family, time(), bounds, select(&[1.0, 1.0, -1.0][..])).prop_map(
        |((name, mut keys), offset, (min, width, clip), sign)| {
            keys["offset"] = offset.into();
            keys["scale"] = (sign * keys["scale"].as_f64().unwrap_or(1.0)).into();
            let max = width.map(|width| min.unwrap_or(offset) + 0.05 + width);
            for (key, bound) in [("min", min), ("max", max)] {
                if let Some(bound) = bound {
                    (keys[key], keys["clip"]) = (bound.into(), clip.into());
                }
            }
            json!({name: keys})
        },
    )
}

/// `None` if the model's checks refuse these keys of a projection.
fn accepted(keys: Json) -> Option<Network> {
    let wire = json!({"source": "meters", "target": "meters", "rule": "all_to_all", "weight": 1, "delay": 1});
    let model = Model::from_tree(json!({"populations": [meters(1)], "projections": [with(wire, keys)]}));
    model.and_then(|model| model.check()).ok()
}

/// Whether the bounds of a distribution leave enough of it for a difference of two probabilities to be accurate.
fn is_resolved(value: &Json) -> bool {
    let mut whole = value.clone();
    let keys = whole.as_object_mut().unwrap().values_mut().next().unwrap().as_object_mut().unwrap();
    let [min, max] = [("min", -1e9), ("max", 1e9)]
        .map(|(key, far)| keys.remove(key).map_or(far, |it| it.as_f64().unwrap()));
    let law = cdf(&whole);
    law(max) - law(min) > 1e-6
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(400))]

    #[test]
    fn weights_have_their_law(weight in distribution().prop_filter("resolved", is_resolved)) {
        let law = cdf(&weight);
        let Some(network) = accepted(json!({"weight": weight})) else { return Ok(()) };
        let (value, quantum) = (network.projections[0].weight, 2f64.powi(-36));
        let inverse_cdf = InverseCdf::new(&value, quantum);
        let mut weights: Vec<f64> = even_words().map(|word| inverse_cdf.draw_whole(word) as f64 * quantum).collect();
        let offset = weight.as_object().unwrap().values().next().unwrap()["offset"].as_f64().unwrap();
        weights.sort_by(f64::total_cmp);
        for (rank, &x) in weights.iter().enumerate().step_by(16) {
            // A weight is promised to about seven digits of its distance from the median or the offset.
            let slack = quantum + 1e-6 * (x.abs() + weights[weights.len() / 2].abs() + offset);
            let share = (rank as f64 + 0.5) / f64::from(WORDS);
            let (below, above) = (law(x - slack), law(x + slack));
            prop_assert!(below - TOLERANCE <= share && share <= above + TOLERANCE, "{share} up to {x}, not {below}");
        }
    }

    #[test]
    fn delays_have_their_law(delay in distribution().prop_filter("resolved", is_resolved)) {
        let law = cdf(&delay);
        let Some(network) = accepted(json!({"delay": delay})) else { return Ok(()) };
        let projection = &network.projections[0];
        let sampler = DelaySampler::new(&network, projection, network.delay_steps(projection));
        let mut delays: Vec<u32> = even_words().map(|word| sampler.draw(word)).collect();
        delays.sort_unstable();
        let mut passed = 0;
        for same in delays.chunk_by(|a, b| a == b) {
            passed += same.len();
            // Halves go up, but for the last digits of a delay.
            let (share, edge) = (passed as f64 / f64::from(WORDS), (f64::from(same[0]) + 0.5) * 0.1);
            let (below, above) = (law(edge - 1e-7), law(edge + 1e-7));
            prop_assert!(below - TOLERANCE <= share && share <= above + TOLERANCE, "{share} up to {edge}, not {below}");
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(40))]

    /// The same through the vector kernels, and through the bands that dense projections cut their delays into.
    #[test]
    fn the_delays_of_synapses_have_their_law(delay in distribution().prop_filter("resolved", is_resolved)) {
        let law = cdf(&delay);
        let is_sharp = (1..100).map(|step| f64::from(step) * 0.1 + 0.05).all(|edge| law(edge + 1e-7) - law(edge - 1e-7) < 1e-5);
        if is_sharp && accepted(json!({"delay": delay})).is_some() {
            let steps = drawn(300_000, json!({"delay": delay})).into_iter().map(|it| f64::from(it.delay_steps));
            assert_follows(&delay.to_string(), steps, |steps| law((steps.floor() + 0.5) * 0.1 - 1e-9));
        }
    }
}
