//! Passing the [history](crate::ListHistory) of each list on from one model of a run to the next, as its `history_of_run`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::RunInputs;
use super::initial_weights::InitialWeights;
use crate::error::Result;
use crate::{Model, Network, Step, schema};

/// The key of a projection that has its history.
pub(super) const HISTORY: &str = "history_of_run";

/// The entries of a list's `history_of_run`, which holds for as long as the list keeps its `initial` weights.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ActedOnList {
    projection: usize,
    initial: InitialWeights,
    entries: Vec<Json>,
}

impl Model {
    /// Tells each of its lists what has acted before a `step`. New initial weights replace all that.
    pub(super) fn take_on_histories(&mut self, step: Step, lists: &[ActedOnList]) {
        for place in 0..self.tree["projections"].as_array().map_or(0, Vec::len) {
            if !is_static_list(&self.tree["projections"][place]) {
                continue;
            }
            let is_kept = |it: &&ActedOnList| {
                it.projection == place && it.initial.are_kept_in(&InitialWeights::of(&self.tree, place), true)
            };
            let entries = lists.iter().find(is_kept).map(|it| it.entries.clone()).unwrap_or_default();
            let table = &mut self.tree["projections"][place];
            let is_needed =
                !entries.is_empty() || table["assignments"].as_array().is_some_and(|it| !it.is_empty());
            write_history(table, is_needed.then_some((step, entries)));
        }
    }

    /// What has acted on its lists before a `step`.
    pub(super) fn list_histories(&self, step: Step) -> Result<RunInputs> {
        if step == 0 || !self.tree["projections"].as_array().into_iter().flatten().any(is_set_list) {
            return Ok(RunInputs::of_histories(step, Vec::new()));
        }
        let mut network = self.check_for_reading()?;
        network.extend_histories(step);
        Ok(network.list_histories(&self.tree, step))
    }
}

impl Network {
    /// The assignments that have acted before a `step` on the list with this `number`, as a model has them.
    fn acted_entries(&self, number: usize, step: Step) -> Vec<Json> {
        let pairs =
            self.projections.iter().enumerate().filter(|(_, it)| it.number == number && it.is_static_list());
        let entries = pairs.flat_map(|(index, pair)| {
            pair.acting_assignments()
                .take_while(move |it| it.step < step)
                .map(move |it| self.entry_of(index, it))
        });
        entries.collect()
    }

    /// What has acted on its lists before a `step`, for the model that follows there. `tree` is that of its own model.
    pub(super) fn list_histories(&self, tree: &Json, step: Step) -> RunInputs {
        let numbers =
            BTreeSet::from_iter(self.projections.iter().filter(|it| it.is_set_list()).map(|it| it.number));
        let lists = numbers.into_iter().map(|projection| ActedOnList {
            projection,
            initial: InitialWeights::of(tree, projection),
            entries: self.acted_entries(projection, step),
        });
        RunInputs::of_histories(step, lists.collect())
    }

    /// Gives the `tree` of its model the histories that its lists have by now.
    pub(super) fn write_histories(&self, tree: &mut Json) {
        for pairs in self.projections.chunk_by(|a, b| a.number == b.number) {
            let (number, history) = (pairs[0].number, pairs[0].history.as_ref());
            let history = history.map(|it| (it.step, self.acted_entries(number, it.step)));
            write_history(&mut tree["projections"][number], history);
        }
    }
}

/// Replaces the history in the `table` of a projection by one with a step and its entries, or by none.
fn write_history(table: &mut Json, history: Option<(Step, Vec<Json>)>) {
    match history {
        Some((step, entries)) => table[HISTORY] = json!({"step": step, "assignments": entries}),
        None => _ = table.as_object_mut().map(|it| it.shift_remove(HISTORY)),
    }
}

/// Whether the `table` of a projection is that of a list which does not learn, and which has been set or will be.
pub(super) fn is_set_list(table: &Json) -> bool {
    is_static_list(table)
        && ["assignments", HISTORY].iter().any(|key| table.get(key).is_some_and(|it| !it.is_null()))
}

fn is_static_list(table: &Json) -> bool {
    table["rule"]["list"].is_object() && !table["synapse_model"].as_str().is_some_and(schema::learns)
}
