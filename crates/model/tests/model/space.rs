//! A rule in space that cannot be met is refused, with the place and the fix.

use ranvier_model::Model;
use serde_json::{Value as Json, json};

use crate::cases;

#[test]
fn impossible_rules_get_these_messages() {
    for (keys, expected) in cases(include_str!("space.txt")) {
        let population = |name, positions| json!({"name": name, "size": 400, "model": "iaf_psc_exp", "positions": positions});
        let mut projection =
            json!({"source": "torus", "target": "torus", "rule": "all_to_all", "weight": 1, "delay": 1});
        let changes: serde_json::Map<String, Json> = serde_json::from_str(keys).unwrap();
        projection.as_object_mut().unwrap().extend(changes);
        let populations = [
            population("torus", json!({"extent": [1, 1], "wrap": true})),
            population("grid", json!({"grid": [20, 20], "extent": [1, 1]})),
            population("wrapped", json!({"grid": [16, 25], "extent": [1, 1], "wrap": true})),
            json!({"name": "nowhere", "size": 1, "model": "iaf_psc_exp"}),
        ];
        let model = Model::from_tree(json!({"populations": populations, "projections": [projection]}));
        let checked = model.and_then(|model| model.check()?.check_partners());
        assert_eq!(
            checked.map_err(|error| error.to_string()).err().as_deref(),
            Some(expected),
            "after {keys}"
        );
    }
}
