//! The body of a states section: a list of its columns, and then the columns one after the other.

use std::mem;

use bytes::Bytes;
use ranvier_model::{ElementType, StateColumn};
use serde::{Deserialize, Serialize};

use super::body::SectionBody;
use super::packing::{pack, unpack};

/// A column of this size is dearer to copy than to handle as a chunk of its own.
const LARGE_COLUMN_BYTES: usize = 4 << 10;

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

/// A large column becomes a chunk of its own, which shares its memory. All else is copied.
pub fn encode(columns: &[StateColumn]) -> SectionBody {
    let headers = columns.iter().map(|column| ColumnHeader {
        name: &column.name,
        element: column.element,
        shape: match column.list_lengths() {
            Some(_) => ColumnShape::Lists,
            None if column.is_common() => ColumnShape::Packed,
            None => ColumnShape::Values,
        },
    });
    let mut copied = postcard::to_stdvec(&Vec::from_iter(headers)).expect("names and flags can be encoded");
    let mut chunks = Vec::new();
    for column in columns {
        copied.extend(column.list_lengths().into_iter().flatten().flat_map(u32::to_le_bytes));
        if column.is_common() {
            copied = pack(&column.values, column.element.bytes(), copied);
        } else if column.values.len() >= LARGE_COLUMN_BYTES {
            chunks.extend([mem::take(&mut copied).into(), column.values.clone()]);
        } else {
            copied.extend_from_slice(&column.values);
        }
    }
    chunks.push(copied.into());
    SectionBody(chunks)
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
