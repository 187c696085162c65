//! Writes a list so that a rank can read its own part and little else.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use parquet::basic::{Compression, Encoding};
use parquet::data_type::{DoubleType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use rayon::prelude::*;

use super::with_threads;
use crate::EncodedColumn;
use crate::error::{ErrorKind, ModelError, Result};

/// A rank reads at most two row groups that are partly another's.
const GROUP_ROWS: usize = 1 << 16;
/// So many row groups are encoded side by side before they are written.
const GROUPS_AT_ONCE: usize = 64;

/// A connection list in memory. Neurons count from 0 within their populations.
#[derive(Clone, Copy, Debug, Default)]
pub struct ListColumns<'a> {
    /// The presynaptic neurons.
    pub source: &'a [u32],
    /// The postsynaptic neurons.
    pub target: &'a [u32],
    /// Without it, the projection's value holds.
    pub weight: Option<&'a [f64]>,
    /// Likewise.
    pub delay_ms: Option<&'a [f64]>,
}

impl ListColumns<'_> {
    /// Writes a Parquet file, sorted by target.
    pub fn write(&self, path: &Path) -> Result<()> {
        let rows = self.source.len();
        let lengths = self.optional_columns().map(|(name, values)| (name, values.len()));
        if let Some((name, length)) = lengths.chain([("target", self.target.len())]).find(|all| all.1 != rows)
        {
            let problem = format!("the list has {rows} sources and {length} {name}s");
            return Err(ModelError::invalid(problem, "give one of each for every synapse"));
        }
        with_threads(rows / GROUP_ROWS, || self.write_sorted(path)).map_err(|error| {
            let problem = format!("cannot write the list {}: {error}", path.display());
            ModelError::new(ErrorKind::File, problem, "choose a folder that you can write to")
        })
    }

    fn optional_columns(&self) -> impl Iterator<Item = (&'static str, &[f64])> {
        let columns = [("weight", self.weight), ("delay", self.delay_ms)];
        columns.into_iter().filter_map(|(name, values)| Some((name, values?)))
    }

    fn write_sorted(&self, path: &Path) -> Result<(), ParquetError> {
        let doubles: String =
            self.optional_columns().map(|(name, _)| format!("required double {name};")).collect();
        let schema =
            format!("message synapses {{ required int64 source; required int64 target; {doubles} }}");
        // Differences take no room for sorted targets, and for sources only the bits that they need.
        let mut properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
        for neurons in ["source", "target"] {
            properties = properties
                .set_column_dictionary_enabled(neurons.into(), false)
                .set_column_encoding(neurons.into(), Encoding::DELTA_BINARY_PACKED);
        }
        let (schema, properties) = (Arc::new(parse_message_type(&schema)?), Arc::new(properties.build()));
        let columns = SchemaDescriptor::new(schema.clone());
        let mut writer = SerializedFileWriter::new(File::create(path)?, schema, properties.clone())?;

        let mut order: Vec<(u32, usize)> =
            self.target.par_iter().enumerate().map(|(row, &it)| (it, row)).collect();
        order.par_sort_unstable();
        for rows in order.chunks(GROUP_ROWS * GROUPS_AT_ONCE) {
            let groups =
                rows.par_chunks(GROUP_ROWS).map(|rows| self.encode_group(rows, &columns, &properties));
            for chunks in groups.collect::<Result<Vec<_>, _>>()? {
                let mut group = writer.next_row_group()?;
                chunks.into_iter().try_for_each(|chunk| chunk.append_to(&mut group))?;
                group.close()?;
            }
        }
        writer.close().map(drop)
    }

    /// Each of the `rows` is a target, and the place of its synapse in the columns.
    fn encode_group(
        &self,
        rows: &[(u32, usize)],
        columns: &SchemaDescriptor,
        properties: &WriterPropertiesPtr,
    ) -> Result<Vec<EncodedColumn>, ParquetError> {
        let (sources, targets): (Vec<i64>, Vec<i64>) =
            rows.iter().map(|&(target, row)| (i64::from(self.source[row]), i64::from(target))).unzip();
        let mut chunks = vec![
            EncodedColumn::new::<Int64Type>(sources, columns.column(0), properties)?,
            EncodedColumn::new::<Int64Type>(targets, columns.column(1), properties)?,
        ];
        for (_, values) in self.optional_columns() {
            let values = rows.iter().map(|&(_, row)| values[row]);
            chunks.push(EncodedColumn::new::<DoubleType>(values, columns.column(chunks.len()), properties)?);
        }
        Ok(chunks)
    }
}
