//! Writing edits into a model's tree, as its author could have written them.

use serde_json::{Value as Json, json};

use crate::{View, library};

/// The list at this `key` of a `table`, which is added if it is missing.
pub(super) fn list_at<'a>(table: &'a mut Json, key: &str) -> &'a mut Vec<Json> {
    if !table[key].is_array() {
        table[key] = json!([]);
    }
    table[key].as_array_mut().expect("it is a list now")
}

/// Some neurons, as a slice if they are one.
pub(super) fn part(view: &View) -> Json {
    let (span, step) = (view.span(), view.index(1.min(view.size() - 1)) - view.index(0));
    match *view == View::slice(span.clone(), step.max(1)) {
        true if step > 1 => json!({"start": span.start, "stop": span.end, "step": step}),
        true => json!({"start": span.start, "stop": span.end}),
        false => view.indices().collect(),
    }
}

/// The default of a parameter with this `name` in the equations of the `population` with this index, if it has one there.
pub(super) fn default(model: &Json, population: usize, name: &str) -> Option<Json> {
    let model_name = model["populations"][population]["model"].as_str()?;
    let definition =
        model["neuron_models"].get(model_name).cloned().or_else(|| library::definition(model_name))?;
    let is_named = |(declared, _): &(&String, _)| declared.split('[').next() == Some(name);
    definition["params"].as_object()?.iter().find(is_named).map(|(_, default)| default.clone())
}

/// Gives some `neurons`, out of so many in all, a `new` value in what is `written` of all.
pub(super) fn set(written: &mut Json, size: u32, neurons: &View, new: Json) {
    if neurons.size() == size {
        *written = new;
    } else if written.is_object() || new.is_object() {
        if written.get("all").is_none() {
            *written = json!({"all": written.take()});
        }
        let (exceptions, part) = (list_at(written, "except"), part(neurons));
        exceptions.retain(|earlier| earlier["neurons"] != part);
        exceptions.push(json!({"neurons": part, "value": new}));
    } else {
        if !written.is_array() {
            *written = vec![written.take(); size as usize].into();
        }
        for (position, index) in neurons.indices().enumerate() {
            written[index as usize] = new.get(position).unwrap_or(&new).clone();
        }
    }
}
