//! Parts of populations and values by neuron for random models.
//!
//! Both depend on a population's size, which is chosen apart from them. So a tree holds placeholders at first.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use serde_json::{Value as Json, json};

/// A part of a population of any size.
#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub struct AnyView {
    /// As shares of the population.
    ends: [f64; 2],
    step: u64,
    is_listed: bool,
}

pub fn view() -> impl Strategy<Value = AnyView> {
    let ends = prop_oneof![Just([0.0, 1.0]), [0.0..1.0, 0.0..1.0], [0.0..0.3, 0.7..1.0]];
    (ends, prop_oneof![3 => Just(1), 1 => 2..5u64], prop::bool::weighted(0.3))
        .prop_map(|(ends, step, is_listed)| AnyView { ends, step, is_listed })
}

/// Stands for a list of numbers between these two.
pub fn by_neuron(near: f64, far: f64) -> Json {
    json!({"by_neuron": [near, far]})
}

impl AnyView {
    /// How a model file spells it, and the indices of its neurons. Only `with_lists` is it ever a list.
    pub fn of(self, size: u64, with_lists: bool) -> (Json, Vec<u64>) {
        let [a, b] = self.ends.map(|share| ((share * size as f64) as u64).min(size - 1));
        let (start, stop) = (a.min(b), a.max(b) + 1);
        let mut indices: Vec<u64> = (start..stop).step_by(self.step as usize).collect();
        if self.is_listed && with_lists {
            indices.retain(|&index| index == start || scattered(index) < 0.6);
            return (json!(indices), indices);
        }
        (json!({"start": start, "stop": stop, "step": self.step}), indices)
    }
}

/// The sources or the targets of a projection.
pub struct AnyEnd {
    /// As in a model file.
    pub spelt: Json,
    /// Each with the index of its population.
    pub neurons: BTreeSet<(usize, u64)>,
    pub first_population: usize,
}

impl AnyEnd {
    /// Of the `members` that are in one of the `populations`, only the last is taken.
    pub fn new(
        members: impl Iterator<Item = (usize, Option<AnyView>)>,
        populations: &[Json],
        with_lists: bool,
    ) -> Self {
        let (mut spelt, mut neurons) = (Vec::new(), BTreeSet::new());
        for (index, view) in members.collect::<BTreeMap<_, _>>() {
            let (name, size) =
                (&populations[index]["name"], populations[index]["size"].as_u64().unwrap_or(1));
            let (member, indices) = match view.map(|view| view.of(size, with_lists)) {
                Some((view, indices)) => (json!({"population": name, "neurons": view}), indices),
                None => (name.clone(), (0..size).collect()),
            };
            spelt.push(member);
            neurons.extend(indices.into_iter().map(|neuron| (index, neuron)));
        }
        let first_population = neurons.first().map_or(0, |(population, _)| *population);
        Self {
            spelt: if spelt.len() == 1 { spelt.remove(0) } else { spelt.into() },
            neurons,
            first_population,
        }
    }
}

/// Replaces the placeholders in a `tree` for so many neurons: by lists, or else by constants and slices.
pub fn fill_in(tree: &mut Json, mut size: u64, with_lists: bool) {
    if let Ok([near, far]) = serde_json::from_value::<[f64; 2]>(tree["by_neuron"].clone()) {
        let each = (0..size).map(|neuron| near + (far - near) * scattered(neuron));
        *tree = if with_lists { each.collect() } else { near.into() };
    } else if let Ok(view) = serde_json::from_value::<AnyView>(tree["neurons"].clone()) {
        let (spelt, indices) = view.of(size, with_lists);
        (tree["neurons"], size) = (spelt, indices.len() as u64);
    }
    match tree {
        Json::Array(items) => items.iter_mut().for_each(|item| fill_in(item, size, with_lists)),
        Json::Object(table) => table.values_mut().for_each(|item| fill_in(item, size, with_lists)),
        _ => {}
    }
}

/// A number from 0 to 1 that jumps about from index to index.
fn scattered(index: u64) -> f64 {
    (index as f64 * 0.618_034 + 0.3).fract()
}
