//! The model format, as its users meet it.

mod continuing;
mod edits;
mod equations;
mod errors;
mod examples;
mod json_schema;
mod lists;
mod meaning;
mod missed_input;
mod properties;
mod short_term;
mod space;
mod units;
mod values;

use ranvier_model::{Model, ModelError};

const EVERY_FEATURE: &str = include_str!("every-feature.toml");

/// The model that uses every feature, after overrides that are separated by "; ".
fn edited(overrides: &str) -> Result<Model, ModelError> {
    let mut model = Model::from_toml(EVERY_FEATURE)?;
    overrides.split_terminator("; ").try_for_each(|assignment| model.set(assignment))?;
    Ok(model)
}

/// The cases of a table: pairs of an input line and the line expected of it, between blank lines.
fn cases(table: &str) -> impl Iterator<Item = (&str, &str)> {
    table.trim().split("\n\n").map(|case| case.split_once('\n').unwrap_or((case, "")))
}
