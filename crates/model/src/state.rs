//! The saved state of neurons: named columns, which mean the same whatever values the parameters have.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{NeuronId, NeuronValue, Step, View};

/// The state of consecutive neurons of one population. Cloning and slicing copy none of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NeuronStates {
    /// Never empty.
    pub neurons: Range<NeuronId>,
    /// Each has a name of its own. Sources without a memory have none.
    pub columns: Vec<StateColumn>,
}

/// One quantity of some neurons: a value for each neuron, a list of any length for each, or one list for all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateColumn {
    /// Such as `V_m`.
    pub name: String,
    /// The type of its values.
    pub element: ElementType,
    /// Little-endian, neuron after neuron.
    pub values: Bytes,
    lists: Option<ListLengths>,
    is_common: bool,
}

/// The lengths of a column's lists. Empty ones take no room, since a projection may end on only a few neurons of a population.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct ListLengths {
    /// Those of its neurons, counted from where the column began before it was sliced.
    places: Range<u32>,
    /// The place and the length of each list that has any values, in order, as little-endian `u32`s.
    filled: Bytes,
}

/// The type of the values in a [`StateColumn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "they are named after Rust's types")]
pub enum ElementType {
    F64,
    F32,
    U64,
    U32,
}

/// A value that a variable of some neurons is given in the course of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StateAssignment {
    /// It is made between this step and the next.
    pub step: Step,
    /// An index into [`Dynamics::state_variables`].
    pub variable: usize,
    /// Whose variable, unless that of the whole population.
    pub neurons: Option<View>,
    /// By their positions.
    pub value: NeuronValue,
}

impl ElementType {
    /// The size of one value.
    pub fn bytes(self) -> usize {
        match self {
            Self::F64 | Self::U64 => 8,
            Self::F32 | Self::U32 => 4,
        }
    }
}

impl NeuronStates {
    /// The states of those `wanted` neurons that are here.
    pub fn slice(&self, wanted: &Range<NeuronId>) -> Option<Self> {
        let neurons = self.neurons.start.max(wanted.start)..self.neurons.end.min(wanted.end);
        if neurons.is_empty() {
            return None;
        }
        let first = (neurons.start - self.neurons.start) as usize;
        let columns = self.columns.iter().map(|column| column.slice(first..first + neurons.len()));
        Some(Self { columns: columns.collect(), neurons })
    }

    /// Cuts it into pieces of at most about `most_bytes`. A neuron that alone has more is a piece by itself.
    /// Pieces with many columns are larger, since each repeats all their names.
    ///
    /// Each piece repeats the common columns if they are small. Else they follow in [supplements](Self::is_supplement).
    pub fn split(&self, most_bytes: usize) -> Vec<Self> {
        const LEAST_TIMES_COMMON: usize = 32;
        const FEW_COLUMNS: usize = 32;
        const LEAST_BYTES_A_COLUMN: usize = 2048;
        let most_bytes =
            most_bytes.max(self.columns.len().saturating_sub(FEW_COLUMNS) * LEAST_BYTES_A_COLUMN);
        if self.bytes() <= most_bytes {
            return vec![self.clone()];
        }
        let (common, own) = self.columns.iter().cloned().partition(StateColumn::is_common);
        let [common, own] = [common, own].map(|columns| Self { neurons: self.neurons.clone(), columns });
        if LEAST_TIMES_COMMON * common.bytes() <= most_bytes {
            return self.split_by_neuron(most_bytes);
        }
        let mut pieces = if self.is_supplement() { Vec::new() } else { own.split_by_neuron(most_bytes) };
        let count = common.bytes().div_ceil(most_bytes.max(1));
        pieces.extend((0..count).map(|nth| Self {
            neurons: self.neurons.clone(),
            columns: common.columns.iter().map(|column| column.fraction(nth, count)).collect(),
        }));
        pieces
    }

    fn split_by_neuron(&self, most_bytes: usize) -> Vec<Self> {
        if self.bytes() <= most_bytes || self.neurons.len() == 1 {
            return vec![self.clone()];
        }
        let middle = self.neurons.start.midpoint(self.neurons.end);
        let halves = [self.neurons.start..middle, middle..self.neurons.end];
        let halves = halves.iter().filter_map(|half| self.slice(half));
        halves.flat_map(|half| half.split_by_neuron(most_bytes)).collect()
    }

    /// Whether the `next` piece has the same columns for the following neurons, so that the two can be [joined](Self::join).
    pub fn is_followed_by(&self, next: &Self) -> bool {
        let are_alike = |(ours, theirs): (&StateColumn, &StateColumn)| {
            (&ours.name, ours.element, ours.lists.is_some())
                == (&theirs.name, theirs.element, theirs.lists.is_some())
                && !(ours.is_common || theirs.is_common)
        };
        self.neurons.end == next.neurons.start
            && self.columns.len() == next.columns.len()
            && self.columns.iter().zip(&next.columns).all(are_alike)
    }

    /// Undoes [`split`](Self::split), by a copy. There must be a piece, and each must be [followed](Self::is_followed_by) by the next.
    pub fn join(pieces: &[Self]) -> Self {
        let [first, .., last] = pieces else { return pieces[0].clone() };
        let columns = first.columns.iter().enumerate().map(|(nth, column)| {
            let parts = || pieces.iter().map(|piece| &piece.columns[nth]);
            let values = Vec::from_iter(parts().map(|part| &part.values[..])).concat();
            if column.lists.is_none() {
                return StateColumn::of_values(&column.name, column.element, values);
            }
            let lengths = parts().flat_map(|part| part.list_lengths().into_iter().flatten());
            StateColumn::of_lists(&column.name, column.element, lengths, values)
        });
        Self { neurons: first.neurons.start..last.neurons.end, columns: columns.collect() }
    }

    /// Whether it has only common columns, and perhaps only some of their values. Its neurons are then in another
    /// piece too, which has their own state.
    pub fn is_supplement(&self) -> bool {
        self.has_common_columns() && self.columns.iter().all(StateColumn::is_common)
    }

    /// Whether any of its columns is common.
    pub fn has_common_columns(&self) -> bool {
        self.columns.iter().any(StateColumn::is_common)
    }

    /// The column with this name.
    pub fn column(&self, name: &str) -> Option<&StateColumn> {
        self.columns.iter().find(|column| column.name == name)
    }

    /// The most that its columns take, in memory or encoded.
    pub fn bytes(&self) -> usize {
        let lists = |column: &StateColumn| column.lists.as_ref().map_or(0, |lists| lists.places.len() + 1);
        self.columns.iter().map(|column| column.values.len() + lists(column) * ListLengths::BYTES_EACH).sum()
    }
}

impl StateColumn {
    /// A column with one value for each neuron.
    pub fn of_values(name: &str, element: ElementType, values: impl Into<Bytes>) -> Self {
        Self { name: name.to_owned(), element, values: values.into(), lists: None, is_common: false }
    }

    /// A column that all of the neurons need, and that every slice of them therefore keeps whole.
    pub fn of_common(name: &str, element: ElementType, values: impl Into<Bytes>) -> Self {
        Self { is_common: true, ..Self::of_values(name, element, values) }
    }

    /// Whether it was made by [`Self::of_common`].
    pub fn is_common(&self) -> bool {
        self.is_common
    }

    /// A column with a list for each neuron. Their `lengths` must add up to the number of `values`.
    pub fn of_lists(
        name: &str,
        element: ElementType,
        lengths: impl IntoIterator<Item = u32>,
        values: impl Into<Bytes>,
    ) -> Self {
        let (mut count, mut filled, values) = (0u32, Vec::new(), values.into());
        for length in lengths {
            if length > 0 {
                filled.extend([count, length].map(u32::to_le_bytes).as_flattened());
            }
            count += 1;
        }
        let lists = ListLengths { places: 0..count, filled: filled.into_boxed_slice().into() };
        assert_eq!(
            lists.before(count)[1] * element.bytes(),
            values.len(),
            "the lists of {name} fill its values"
        );
        Self { name: name.to_owned(), element, values, lists: Some(lists), is_common: false }
    }

    /// The length of each neuron's list, or `None` if each neuron has one value.
    pub fn list_lengths(&self) -> Option<impl Iterator<Item = u32>> {
        let lists = self.lists.as_ref()?;
        let mut filled = lists.filled().peekable();
        Some(lists.places.clone().map(move |place| filled.next_if(|it| it[0] == place).map_or(0, |it| it[1])))
    }

    /// The `nth` of `count` equal parts of a common column. Columns of one length are cut at the same values.
    fn fraction(&self, nth: usize, count: usize) -> Self {
        let size = self.element.bytes();
        let [start, end] = [nth, nth + 1].map(|parts| self.values.len() / size * parts / count * size);
        Self { values: self.values.slice(start..end), ..self.clone() }
    }

    /// The part of the neurons at these places, counted from the column's first.
    fn slice(&self, places: Range<usize>) -> Self {
        if self.is_common {
            return self.clone();
        }
        let (mut values, mut lists) = (places.clone(), None);
        if let Some(all) = &self.lists {
            let places = all.places.start + places.start as u32..all.places.start + places.end as u32;
            let [[first, first_value], [end, end_value]] =
                [places.start, places.end].map(|it| all.before(it));
            let filled = all.filled.slice(first * ListLengths::BYTES_EACH..end * ListLengths::BYTES_EACH);
            (values, lists) = (first_value..end_value, Some(ListLengths { places, filled }));
        }
        let values =
            self.values.slice(values.start * self.element.bytes()..values.end * self.element.bytes());
        Self { name: self.name.clone(), element: self.element, values, lists, is_common: false }
    }
}

impl ListLengths {
    const BYTES_EACH: usize = 2 * size_of::<u32>();

    fn filled(&self) -> impl Iterator<Item = [u32; 2]> {
        self.filled.as_chunks().0.as_chunks().0.iter().map(|pair| pair.map(u32::from_le_bytes))
    }

    /// How many lists before a `place` have values, and how many values they have.
    fn before(&self, place: u32) -> [usize; 2] {
        let earlier = self.filled().take_while(|it| it[0] < place);
        earlier.fold([0; 2], |[lists, values], [_, length]| [lists + 1, values + length as usize])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pieces_are_joined_to_what_was_split() {
        let bytes = |count: u32| Vec::from_iter((0..count).flat_map(u32::to_le_bytes));
        let columns = vec![
            StateColumn::of_values("each", ElementType::U32, bytes(5)),
            StateColumn::of_lists("lists", ElementType::U32, [3, 0, 7, 1, 9], bytes(20)),
        ];
        let whole = NeuronStates { neurons: 10..15, columns };
        let pieces = whole.split(1);
        assert!(pieces.len() == 5 && pieces.is_sorted_by(NeuronStates::is_followed_by));
        assert!(!pieces[0].is_followed_by(&pieces[2]));
        assert_eq!(NeuronStates::join(&pieces), whole);
    }
}
