//! Writes a list so that a rank can read its own part and little else.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use parquet::basic::Compression;
use parquet::data_type::{DataType, DoubleType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;

use crate::error::{ErrorKind, ModelError, Result};

/// A rank reads at most two row groups that are partly another's.
const GROUP_ROWS: usize = 1 << 16;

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
        self.write_sorted(path).map_err(|error| {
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
        let properties = WriterProperties::builder().set_compression(Compression::SNAPPY).build();
        let schema = Arc::new(parse_message_type(&schema)?);
        let mut writer = SerializedFileWriter::new(File::create(path)?, schema, Arc::new(properties))?;

        let mut order: Vec<usize> = (0..self.source.len()).collect();
        order.sort_by_key(|&row| self.target[row]);
        for rows in order.chunks(GROUP_ROWS) {
            let mut group = writer.next_row_group()?;
            for neurons in [self.source, self.target] {
                write_column::<Int64Type>(&mut group, rows.iter().map(|&row| neurons[row].into()))?;
            }
            for (_, values) in self.optional_columns() {
                write_column::<DoubleType>(&mut group, rows.iter().map(|&row| values[row]))?;
            }
            group.close()?;
        }
        writer.close().map(drop)
    }
}

fn write_column<T: DataType>(
    group: &mut SerializedRowGroupWriter<File>,
    values: impl Iterator<Item = T::T>,
) -> Result<(), ParquetError> {
    let mut column = group.next_column()?.expect("the schema was made from these columns");
    column.typed::<T>().write_batch(&values.collect::<Vec<_>>(), None, None)?;
    column.close()
}
