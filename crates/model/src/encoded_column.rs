//! Parquet's columns, encoded in memory, so that several threads can work on one file.

use std::io::Write;

use bytes::Bytes;
use parquet::column::writer::{ColumnCloseResult, get_column_writer, get_typed_column_writer};
use parquet::data_type::DataType;
use parquet::errors::ParquetError;
use parquet::file::properties::WriterPropertiesPtr;
use parquet::file::writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite};
use parquet::schema::types::ColumnDescPtr;

/// So many values are handed to the encoder at a time.
const CHUNK_ROWS: usize = 1 << 13;

/// One column of one row group.
pub struct EncodedColumn {
    bytes: Bytes,
    facts: ColumnCloseResult,
}

impl EncodedColumn {
    /// Encodes the `values` of a `column` that has no nulls.
    pub fn new<T: DataType>(
        values: impl IntoIterator<Item = T::T>,
        column: ColumnDescPtr,
        properties: &WriterPropertiesPtr,
    ) -> Result<Self, ParquetError> {
        let (mut bytes, mut values) = (TrackedWrite::new(Vec::new()), values.into_iter().peekable());
        let pages = Box::new(SerializedPageWriter::new(&mut bytes));
        let mut writer = get_typed_column_writer::<T>(get_column_writer(column, properties.clone(), pages));
        while values.peek().is_some() {
            writer.write_batch(&Vec::from_iter(values.by_ref().take(CHUNK_ROWS)), None, None)?;
        }
        let facts = writer.close()?;
        Ok(Self { bytes: bytes.into_inner()?.into(), facts })
    }

    /// Makes it the next column of a row `group`.
    pub fn append_to(
        self,
        group: &mut SerializedRowGroupWriter<impl Write + Send>,
    ) -> Result<(), ParquetError> {
        group.append_column(&self.bytes, self.facts)
    }
}
