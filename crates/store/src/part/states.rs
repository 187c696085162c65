//! The body of a states section: a list of its columns, and then the columns one after the other.

use bytes::Bytes;
use ranvier_model::{ElementType, NeuronStates, StateColumn};
use serde::{Deserialize, Serialize};

use super::packing::{pack, unpack};

#[derive(Serialize, Deserialize)]
struct ColumnHeader<'a> {
    name: &'a str,
    element: ElementType,
    shape: ColumnShape,
}

#[derive(Serialize, Deserialize)]
enum ColumnShape {
    Values,
    Lists,
    /// Before format 4: so many values, which all of the neurons share.
    Common(usize),
    /// The same, but packed.
    Packed,
}

/// No body of these `states` is longer. Packing can take 10 bytes for a value of 8, or 5 for one of 4.
pub fn most_bytes(states: &NeuronStates) -> usize {
    let extra = |column: &StateColumn| {
        column.name.len() + 40 + usize::from(column.is_common()) * column.values.len() / 4
    };
    10 + states.bytes() + states.columns.iter().map(extra).sum::<usize>()
}

/// It replaces what the `body` holds.
pub fn encode(NeuronStates { columns, .. }: &NeuronStates, mut body: Vec<u8>) -> Vec<u8> {
    let headers = columns.iter().map(|column| ColumnHeader {
        name: &column.name,
        element: column.element,
        shape: match column.list_lengths() {
            Some(_) => ColumnShape::Lists,
            None if column.is_common() => ColumnShape::Packed,
            None => ColumnShape::Values,
        },
    });
    body.clear();
    body = postcard::to_extend(&Vec::from_iter(headers), body).expect("names and flags can be encoded");
    for column in columns {
        body.extend(column.list_lengths().into_iter().flatten().flat_map(u32::to_le_bytes));
        if column.is_common() {
            body = pack(&column.values, column.element.bytes(), body);
        } else {
            body.extend_from_slice(&column.values);
        }
    }
    body
}

/// The columns of so many `neurons`, which share the memory of `body`. `None` unless they fill it exactly.
pub fn decode(body: &Bytes, neurons: usize) -> Option<Vec<StateColumn>> {
    let (headers, rest) = postcard::take_from_bytes::<Vec<ColumnHeader>>(body).ok()?;
    let mut rest = body.slice_ref(rest);
    let mut columns = Vec::new();
    for ColumnHeader { name, element, shape } in headers {
        let mut take = |count: usize, bytes_each: usize| {
            let bytes = count.checked_mul(bytes_each)?;
            (bytes <= rest.len()).then(|| rest.split_to(bytes))
        };
        columns.push(match shape {
            ColumnShape::Lists => {
                let lengths = take(neurons, size_of::<u32>())?;
                let lengths = lengths.as_chunks().0.iter().map(|&length| u32::from_le_bytes(length));
                let values = take(lengths.clone().map(|length| length as usize).sum(), element.bytes())?;
                StateColumn::of_lists(name, element, lengths, values)
            }
            ColumnShape::Values => StateColumn::of_values(name, element, take(neurons, element.bytes())?),
            ColumnShape::Packed => {
                let (values, after) = unpack(&rest, element.bytes())?;
                rest = rest.slice_ref(after);
                StateColumn::of_common(name, element, values)
            }
            ColumnShape::Common(count) => {
                StateColumn::of_common(name, element, take(count, element.bytes())?)
            }
        });
    }
    rest.is_empty().then_some(columns)
}
