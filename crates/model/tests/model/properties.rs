//! What holds for every model, and for every text that is nearly one.

use proptest::prelude::*;
use proptest::sample::{Index, select};
use ranvier_model::{Distribution, Model, Network, Value, arbitrary};
use serde_json::{Value as Json, json};

use crate::EVERY_FEATURE;

/// JSON pointers to every part of a tree.
fn pointers(tree: &Json) -> Vec<String> {
    let children: Vec<(String, &Json)> = match tree {
        Json::Array(items) => items.iter().enumerate().map(|(i, item)| (i.to_string(), item)).collect(),
        Json::Object(table) => table.iter().map(|(key, item)| (key.clone(), item)).collect(),
        _ => Vec::new(),
    };
    let below = children
        .into_iter()
        .flat_map(|(key, child)| pointers(child).into_iter().map(move |rest| format!("/{key}{rest}")));
    below.chain([String::new()]).collect()
}

fn hostile_value() -> impl Strategy<Value = Json> {
    let Json::Array(values) = json!([
        0, -0.0, -1, 1, 0.5, 1e-320, 1e-12, 1e12, 1e308, -1e308, 4294967295u32, 4294967296u64, u64::MAX, i64::MIN,
        null, true, "", "P0", "one_to_one", "spike_source", "poisson_source", [], [[]], [1, 1], {},
        {"list": 1}, {"list": "absent.parquet"}, {"list": {"file": "a", "rows": 1}}, {"times": [], "values": []},
        {"normal": {"mean": 1e308, "std": 1e308}}, {"normal": {"mean": 1, "std": 1e-320, "min": 0}},
        {"lognormal": {"mean": -1e308, "std": 1}}, {"uniform": {"min": -1e308, "max": 1e308}},
        {"gamma": {"shape": 0.05, "scale": 1e-320, "min": 1e-320}}, {"gamma": {"shape": 1e4, "scale": -1e15, "max": -1}},
        {"lognormal": {"mean": 1e308, "std": 1, "scale": 0}}, {"normal": {"mean": 1e308, "std": 1, "scale": 1e15}},
    ]) else {
        unreachable!()
    };
    select(values)
}

/// Uses a model in every way. It may be refused, in one line; if it is not, it must be sound.
fn exercise(model: &Model) {
    match model.check() {
        Ok(network) => {
            for projection in &network.projections {
                let delays = network.delay_steps(projection);
                // Only a delay that is written to begin at 0 may be shorter than a step.
                let begins_at_0 = match &projection.delay_ms {
                    Value::Drawn(Distribution { bounds: [0.0, _], .. }) => true,
                    delay => delay.quantile(0.0) < 1e-6 * network.dt_ms,
                };
                assert!((1 <= *delays.start() || begins_at_0) && !delays.is_empty());
                assert!(*delays.end() <= ranvier_model::MAX_DELAY_STEPS);
                assert!(projection.weight.quantile(0.3).is_finite());
            }
        }
        Err(error) => assert!(!error.to_string().contains('\n') && !error.fix.is_empty(), "{error}"),
    }
    assert!(model.differences(model).is_empty());
    let _ = model.scaled(0.3);
}

proptest! {
    #[test]
    fn a_model_survives_its_journeys(model in arbitrary::model()) {
        let network = model.check().unwrap();
        prop_assert_eq!(&Model::from_json(&model.to_json()).unwrap().check().unwrap(), &network);
        let sent = postcard::to_stdvec(&network).unwrap();
        prop_assert_eq!(postcard::from_bytes::<Network>(&sent).unwrap(), network);
    }

    #[test]
    fn scaling_keeps_a_model_valid(model in arbitrary::scalable_model(), factor in 0.001..3.0) {
        match model.scaled(factor) {
            Ok(scaled) => drop(scaled.check().unwrap()),
            Err(error) => prop_assert!(error.problem.contains("the slices fall together"), "{error}"),
        }
        prop_assert_eq!(model.scaled(1.0).unwrap().differences(&model), Vec::<String>::new());
    }

    #[test]
    fn no_change_to_the_network_goes_unreported(model in arbitrary::model(), at: Index, by in select(&[1.0, 0.01][..])) {
        let mut tree = serde_json::to_value(&model).unwrap();
        let mut numbers = pointers(&tree);
        numbers.retain(|pointer| tree.pointer(pointer).unwrap().is_number());
        let number = tree.pointer_mut(at.get::<String>(&numbers)).unwrap();
        *number = json!(number.as_f64().unwrap() + by);
        let changed = Model::from_tree(tree).unwrap();
        prop_assert_eq!(changed.differences(&model).is_empty(), changed.check() == model.check());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn hostile_values_cause_no_panic(model in arbitrary::model(), at: Index, value in hostile_value()) {
        let mut tree = serde_json::to_value(&model).unwrap();
        let pointer = at.get(&pointers(&tree)).clone();
        let mut overridden = model.clone();
        match overridden.set(&format!("{}={value}", pointer.trim_start_matches('/').replace('/', "."))) {
            Ok(()) => exercise(&overridden),
            Err(_) => prop_assert_eq!(overridden, model),
        }
        *tree.pointer_mut(&pointer).unwrap() = value;
        Model::from_tree(tree).iter().for_each(exercise);
    }

    #[test]
    fn damaged_text_causes_no_panic(at: Index, cut in 0..6usize, insert in r#"[\[\]{}",.=:#e0-9é\n-]{0,3}"#) {
        for text in [EVERY_FEATURE, include_str!("../../../../examples/microcircuit.json")] {
            let at = at.index(text.len() - cut);
            let damaged = format!("{}{insert}{}", &text[..at], &text[at + cut..]);
            [Model::from_toml(&damaged), Model::from_json(&damaged)].iter().flatten().for_each(exercise);
        }
    }

    #[test]
    fn any_override_is_applied_or_refused(
        assignment in r"((populations|projections|params|rule|weight|normal|poisson|record|V_m|[*?0-2E]{0,2})\.){0,5}\w{0,4}=.{0,3}",
    ) {
        let mut model = Model::from_toml(EVERY_FEATURE).unwrap();
        let _ = model.set(&assignment);
        exercise(&model);
    }
}
