//! Parquet has no type for a span of time. Arrow writes one as a plain number of its own unit, and says so only in a
//! copy of its schema, which is a flatbuffer.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;

/// The key of that copy among a file's metadata.
pub const SCHEMA_KEY: &str = "ARROW:schema";
/// A marker and a length come before the message.
const PREFIX_BYTES: usize = 8;
/// The numbers of fields and of a type, from Arrow's Message.fbs and Schema.fbs.
const HEADER_OF_MESSAGE: usize = 2;
const FIELDS_OF_SCHEMA: usize = 1;
const KIND_OF_FIELD: usize = 2;
const TYPE_OF_FIELD: usize = 3;
const UNIT_OF_TYPE: usize = 0;
const TIME: u8 = 9;
const DURATION: u8 = 18;
const MILLISECOND: u8 = 1;

/// The place of the first column that holds times in another unit than ms, if there is one and the `schema` can be read.
pub fn column_of_time_deltas(schema: &str) -> Option<usize> {
    let bytes = BASE64_STANDARD.decode(schema).ok()?;
    let buffer = Flatbuffer(bytes.get(PREFIX_BYTES..)?);
    let schema = buffer.target(buffer.field(buffer.target(0)?, HEADER_OF_MESSAGE)?)?;
    let columns = buffer.target(buffer.field(schema, FIELDS_OF_SCHEMA)?)?;
    let has_other_unit = |nth: usize| {
        let column = buffer.target(columns + 4 + 4 * nth)?;
        let kind = *buffer.0.get(buffer.field(column, KIND_OF_FIELD)?)?;
        let unit = || {
            buffer.0.get(buffer.field(buffer.target(buffer.field(column, TYPE_OF_FIELD)?)?, UNIT_OF_TYPE)?)
        };
        // A flatbuffer leaves out a field that has its default.
        Some([TIME, DURATION].contains(&kind) && unit().is_some_and(|&unit| unit != MILLISECOND))
    };
    let count = u32::from_le_bytes(buffer.bytes(columns)?) as usize;
    (0..count).map_while(has_other_unit).position(|it| it)
}

/// All places are counted in bytes from its start.
struct Flatbuffer<'a>(&'a [u8]);

impl Flatbuffer<'_> {
    fn bytes<const N: usize>(&self, at: usize) -> Option<[u8; N]> {
        self.0.get(at..)?.first_chunk().copied()
    }

    /// Where the offset `at` some place leads.
    fn target(&self, at: usize) -> Option<usize> {
        Some(at + u32::from_le_bytes(self.bytes(at)?) as usize)
    }

    /// Where a `table` has the field with this `number`, if it has it.
    fn field(&self, table: usize, number: usize) -> Option<usize> {
        let layout = table.checked_add_signed(-(i32::from_le_bytes(self.bytes(table)?) as isize))?;
        let entry = |at: usize| self.bytes(layout + at).map(|it| usize::from(u16::from_le_bytes(it)));
        let at = Some(4 + 2 * number).filter(|&at| Some(at) < entry(0))?;
        entry(at).filter(|&offset| offset > 0).map(|offset| table + offset)
    }
}
