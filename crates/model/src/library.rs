//! The models that come with Ranvier as equations. Each is a file in `neuron-models/` or `synapse-models/`, and is written
//! just like an entry of a model's own `neuron_models` or `synapse_models`.

use include_dir::{Dir, include_dir};
use serde_json::Value as Json;

use crate::syntax;

static NEURONS: Dir = include_dir!("$CARGO_MANIFEST_DIR/neuron-models");
static SYNAPSES: Dir = include_dir!("$CARGO_MANIFEST_DIR/synapse-models");

pub(crate) fn names<'a>() -> impl Iterator<Item = &'a str> {
    names_in(&NEURONS)
}

pub(crate) fn definition(name: &str) -> Option<Json> {
    definition_in(&NEURONS, name)
}

pub(crate) fn synapse_names<'a>() -> impl Iterator<Item = &'a str> {
    names_in(&SYNAPSES)
}

pub(crate) fn synapse_definition(name: &str) -> Option<Json> {
    definition_in(&SYNAPSES, name)
}

/// The equations of the built-in learning rule with this `name`, for synapses that differ in a parameter.
pub(crate) fn built_in_rule(name: &str) -> Json {
    let definition = SYNAPSES.get_dir("built-in").and_then(|folder| definition_in(folder, name));
    definition.expect("each built-in rule has a file")
}

fn names_in<'a>(folder: &'a Dir) -> impl Iterator<Item = &'a str> {
    folder.files().filter_map(|file| file.path().file_stem()?.to_str())
}

fn definition_in(folder: &Dir, name: &str) -> Option<Json> {
    let file = folder.files().find(|file| file.path().file_stem().is_some_and(|stem| stem == name))?;
    Some(syntax::parse_toml(file.contents_utf8()?).expect("a test reads each file of the library"))
}
