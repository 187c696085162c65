//! Whether two models give a projection the same initial weights. If they do not, the later one sets all weights of a list
//! anew, and so ends what the run has given that list.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use crate::node::Node;
use crate::{Value, check};

/// All that decides the initial weights of one projection, however it is spelt.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct InitialWeights {
    /// The digest of its list and its `weight`. Stores of format 5 have only this, and their lists have no other digest.
    #[serde(rename = "first_weights")]
    as_written: String,
    /// The weights alone.
    values: Option<String>,
    /// The digest of the pairs of neurons in its list.
    #[serde(default)]
    pairs: Json,
}

impl InitialWeights {
    /// Those of the projection at this `place` in a `model`.
    pub fn of(model: &Json, place: usize) -> Self {
        let (table, list) = (&model["projections"][place], &model["projections"][place]["rule"]["list"]);
        let weight = Node::root(table).optional("weight", check::value).ok().flatten();
        let digests = &list["column_digests"];
        let values = match (<[f64; 2]>::deserialize(&list["weight"]), weight) {
            (Ok([least, greatest]), _) if least == greatest => Some(Value::Constant(least).to_string()),
            (Ok(_), _) => digests.get("weights").map(Json::to_string),
            (_, Some(drawn @ Value::Drawn(_))) if !list.is_null() => {
                let stream = &table["stream"];
                let pairs = stream.as_u64().or(stream["pairs"].as_u64()).unwrap_or(place as u64);
                Some(format!("{drawn} {}", json!([pairs, stream["seed"], stream["weight"]])))
            }
            (_, weight) => weight.map(|it| it.to_string()),
        };
        Self {
            as_written: format!("{} {:?}", list["digest"], weight.map(|it| it.to_string())),
            values,
            pairs: digests["pairs"].clone(),
        }
    }

    /// Whether those of a `later` model are the same. Once a run `has_begun`, no model can join other neurons.
    pub fn are_kept_in(&self, later: &Self, has_begun: bool) -> bool {
        match self.values.as_ref().zip(later.values.as_ref()) {
            Some((ours, theirs)) if has_begun => ours == theirs,
            Some((ours, theirs)) if !self.pairs.is_null() => ours == theirs && self.pairs == later.pairs,
            _ => self.as_written == later.as_written,
        }
    }
}
