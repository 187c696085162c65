//! The columns in which a projection saves the state of its synapses, beside that of their targets.

use std::collections::BTreeSet;

use ranvier_model::{ElementType, NeuronStates, StateColumn};

use crate::StateError;

/// Names the columns of the projection with this index.
#[derive(Clone, Copy)]
pub struct ColumnNames(pub usize);

impl ColumnNames {
    pub fn of(&self, quantity: &str) -> String {
        format!("projections.{}.{quantity}", self.0)
    }

    /// The error for `states` that lack a quantity.
    pub fn missing(&self, quantity: &str, states: &NeuronStates) -> StateError {
        missing(states, &self.of(quantity))
    }
}

/// The index of the projection to which a `column` belongs.
pub fn projection_of(column: &StateColumn) -> Option<usize> {
    column.name.strip_prefix("projections.")?.split_once('.')?.0.parse().ok()
}

/// A column with the `bytes` of each item of each neuron's list.
pub fn list_column<'a, T: 'a, const N: usize>(
    name: &str,
    element: ElementType,
    lists: impl Iterator<Item = &'a [T]> + Clone,
    bytes: impl Fn(&T) -> [u8; N],
) -> StateColumn {
    let values: Vec<u8> = lists.clone().flatten().flat_map(bytes).collect();
    StateColumn::of_lists(name, element, lists.map(|list| list.len() as u32), values)
}

/// Each neuron's list in the column with this `name`.
pub fn read_lists<T, const N: usize>(
    states: &NeuronStates,
    name: &str,
    from_bytes: fn([u8; N]) -> T,
) -> Result<Vec<Vec<T>>, StateError> {
    let mut values = read_values(states, name, from_bytes)?;
    let lengths =
        states.column(name).and_then(StateColumn::list_lengths).ok_or_else(|| missing(states, name))?;
    Ok(lengths.map(|length| values.by_ref().take(length as usize).collect()).collect())
}

/// All values in the column with this `name`.
pub fn read_values<'a, T, const N: usize>(
    states: &'a NeuronStates,
    name: &str,
    from_bytes: fn([u8; N]) -> T,
) -> Result<impl Iterator<Item = T> + use<'a, T, N>, StateError> {
    let column = states.column(name).filter(|column| column.element.bytes() == N);
    Ok(column.ok_or_else(|| missing(states, name))?.values.as_chunks().0.iter().copied().map(from_bytes))
}

/// An error if some `states` have a column that is not among the `loaded` ones, since what it holds would be lost in silence.
pub fn check_all_loaded(states: &NeuronStates, loaded: &BTreeSet<String>) -> Result<(), StateError> {
    /// Parts of names that earlier releases have saved, and what a load takes each for.
    const OLD_NAMES: [(&str, &str); 2] =
        [("refractory.steps_left", "refractory.step"), (".recent.", ".recent_packed.")];
    let is_loaded = |name: &str| {
        loaded.contains(name) || OLD_NAMES.iter().any(|(old, new)| loaded.contains(&name.replace(old, new)))
    };
    let spare = states.columns.iter().find(|it| !it.is_common() && !is_loaded(&it.name));
    spare.map_or(Ok(()), |it| Err(spare_column(states, it)))
}

pub fn spare_column(states: &NeuronStates, column: &StateColumn) -> StateError {
    StateError::SpareColumn { neuron: states.neurons.start, column: column.name.clone() }
}

pub fn missing(states: &NeuronStates, name: &str) -> StateError {
    StateError::MissingColumn { neuron: states.neurons.start, column: name.to_owned() }
}
