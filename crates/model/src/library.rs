//! The neuron models that come with Ranvier as equations. Each is a file in `neuron-models/`, and is written just like
//! an entry of a model's own `neuron_models`.

use include_dir::{Dir, include_dir};
use serde_json::Value as Json;

use crate::syntax;

static FILES: Dir = include_dir!("$CARGO_MANIFEST_DIR/neuron-models");

pub(crate) fn names<'a>() -> impl Iterator<Item = &'a str> {
    FILES.files().filter_map(|file| file.path().file_stem()?.to_str())
}

pub(crate) fn definition(name: &str) -> Option<Json> {
    let file = FILES.files().find(|file| file.path().file_stem().is_some_and(|stem| stem == name))?;
    Some(syntax::parse_toml(file.contents_utf8()?).expect("a test reads each file of the library"))
}
