//! The lists of weights in an assignment that a script has made, as the model has them.
//!
//! A model is copied, compared, written and read many times in a launch. A million numbers in its tree would cost a tenth of a second
//! each time, so they are one text: `{"counts": [2, 0, 1], "base64": "..."}`. It holds their little-endian doubles end to end.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde_json::{Value as Json, json};

use crate::error::Result;
use crate::node::Node;

const KEYS: &[&str] = &["counts", "base64"];

pub(crate) fn pack(lists: &[Vec<f64>]) -> Json {
    let mut bytes = Vec::with_capacity(lists.iter().map(Vec::len).sum());
    lists.iter().for_each(|list| bytes.extend(list.iter().map(|it| it.to_le_bytes())));
    let mut packed = json!({"counts": Vec::from_iter(lists.iter().map(Vec::len))});
    packed["base64"] = BASE64_STANDARD.encode(bytes.as_flattened()).into();
    packed
}

/// The lists at a `node`, whether they are packed or written as numbers.
pub(crate) fn unpack(node: Node) -> Result<Vec<Vec<f64>>> {
    if node.get("base64").is_none() {
        return node.each(|list| list.each(|it| it.without_unit().number_that(|_| true, "a plain number")));
    }
    let counts = node.table(KEYS)?.require("counts")?.each(|it| it.whole(0..=u32::MAX.into()))?;
    let (text, wanted) = (node.require("base64")?, counts.iter().sum::<u64>());
    let bytes = BASE64_STANDARD.decode(text.text()?).ok().filter(|it| it.len() as u64 == 8 * wanted);
    let Some(bytes) = bytes else {
        return text.refuse(
            format!("these are not the {wanted} weights that are counted"),
            "restore the model from its run",
        );
    };
    let mut numbers = bytes.as_chunks().0.iter().map(|&it| f64::from_le_bytes(it));
    Ok(counts.into_iter().map(|count| numbers.by_ref().take(count as usize).collect()).collect())
}
