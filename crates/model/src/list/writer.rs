//! Writes a list so that a rank can read its own part and little else.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use parquet::basic::{Compression, Encoding, Repetition, Type as PhysicalType};
use parquet::data_type::{DoubleType, Int64Type};
use parquet::errors::ParquetError;
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::types::{SchemaDescriptor, Type};
use rayon::prelude::*;

use super::with_threads;
use crate::error::{ErrorKind, ModelError, Result};
use crate::{EncodedColumn, ValueColumn};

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

/// A column of doubles with its name.
type Named<'a> = (&'a str, &'a [f64]);

impl ListColumns<'_> {
    /// Writes a Parquet file, sorted by target.
    pub fn write(&self, path: &Path) -> Result<()> {
        self.write_with_values(&[], path)
    }

    /// The same with further columns of `values`, each of which has the name of a parameter or of a variable. The synapses of one
    /// pair of neurons keep their order, since the file then gets a [`ValueColumn::REPEAT`].
    pub fn write_with_values(&self, values: &[Named], path: &Path) -> Result<()> {
        let own = [("weight", self.weight), ("delay", self.delay_ms)];
        let own = own.into_iter().filter_map(|(name, values)| Some((name, values?)));
        let (rows, mut doubles) = (self.source.len(), Vec::from_iter(own.chain(values.iter().copied())));
        let lengths = doubles.iter().map(|&(name, values)| (name, values.len()));
        if let Some((name, length)) = lengths.chain([("target", self.target.len())]).find(|all| all.1 != rows)
        {
            let problem = format!("the list has {rows} sources and {length} {name}s");
            return Err(ModelError::invalid(problem, "give one of each for every synapse"));
        }
        let mut repeats = Vec::new();
        let written = with_threads(rows / GROUP_ROWS, || {
            let mut order = self.by_target();
            if !values.is_empty() {
                repeats = self.repeats(&mut order);
                doubles.push((ValueColumn::REPEAT, &repeats));
            }
            self.write_sorted(&order, &doubles, path)
        });
        written.map_err(|error| {
            let problem = format!("cannot write the list {}: {error}", path.display());
            ModelError::new(ErrorKind::File, problem, "choose a folder that you can write to")
        })
    }

    /// The places of the synapses in the columns, ordered by their targets.
    fn by_target(&self) -> Vec<usize> {
        // A counting sort by the targets' leading bits. Those are all of them, unless the list is very sparse.
        let last = self.target.iter().copied().max().unwrap_or(0) as usize;
        let shift = (last / (2 * self.target.len()).max(1)).checked_ilog2().map_or(0, |bits| bits + 1);
        let bucket = |row: usize| self.target[row] as usize >> shift;
        let (mut next, mut order) = (vec![0; (last >> shift) + 1], vec![0; self.target.len()]);
        (0..order.len()).for_each(|row| next[bucket(row)] += 1);
        next.iter_mut().fold(0, |start, count| start + std::mem::replace(count, start));
        for row in 0..order.len() {
            order[next[bucket(row)]] = row;
            next[bucket(row)] += 1;
        }
        if shift > 0 {
            order.par_sort_by_key(|&row| self.target[row]);
        }
        order
    }

    /// For each synapse, how many earlier ones join the same neurons. It sorts the synapses of each target in the `order` by source.
    fn repeats(&self, order: &mut [usize]) -> Vec<f64> {
        let ends = |row: usize| (self.target[row], self.source[row]);
        let of_targets = order.par_chunk_by_mut(|&a, &b| self.target[a] == self.target[b]);
        of_targets.for_each(|rows| rows.sort_by_key(|&row| self.source[row]));
        let mut repeats = vec![0.0; order.len()];
        for pair in order.chunk_by(|&a, &b| ends(a) == ends(b)) {
            pair.iter().enumerate().skip(1).for_each(|(earlier, &row)| repeats[row] = earlier as f64);
        }
        repeats
    }

    /// Writes the synapses at the places that an `order` lists.
    fn write_sorted(&self, order: &[usize], doubles: &[Named], path: &Path) -> Result<(), ParquetError> {
        let neurons = ["source", "target"].map(|name| (name, PhysicalType::INT64));
        let fields = neurons.into_iter().chain(doubles.iter().map(|it| (it.0, PhysicalType::DOUBLE)));
        let fields = fields.map(|(name, kind)| {
            Type::primitive_type_builder(name, kind)
                .with_repetition(Repetition::REQUIRED)
                .build()
                .map(Arc::new)
        });
        let schema =
            Type::group_type_builder("synapses").with_fields(fields.collect::<Result<_, _>>()?).build()?;
        // Differences take no room for sorted targets, and for sources only the bits that they need.
        let mut properties = WriterProperties::builder().set_compression(Compression::SNAPPY);
        for (name, _) in neurons {
            properties = properties
                .set_column_dictionary_enabled(name.into(), false)
                .set_column_encoding(name.into(), Encoding::DELTA_BINARY_PACKED);
        }
        let (schema, properties) = (Arc::new(schema), Arc::new(properties.build()));
        let columns = SchemaDescriptor::new(schema.clone());
        let mut writer = SerializedFileWriter::new(File::create(path)?, schema, properties.clone())?;
        for rows in order.chunks(GROUP_ROWS * GROUPS_AT_ONCE) {
            let groups = rows
                .par_chunks(GROUP_ROWS)
                .map(|rows| self.encode_group(rows, doubles, &columns, &properties));
            for chunks in groups.collect::<Result<Vec<_>, _>>()? {
                let mut group = writer.next_row_group()?;
                chunks.into_iter().try_for_each(|chunk| chunk.append_to(&mut group))?;
                group.close()?;
            }
        }
        writer.close().map(drop)
    }

    fn encode_group(
        &self,
        rows: &[usize],
        doubles: &[Named],
        columns: &SchemaDescriptor,
        properties: &WriterPropertiesPtr,
    ) -> Result<Vec<EncodedColumn>, ParquetError> {
        let (sources, targets): (Vec<i64>, Vec<i64>) =
            rows.iter().map(|&row| (i64::from(self.source[row]), i64::from(self.target[row]))).unzip();
        let mut chunks = vec![
            EncodedColumn::new::<Int64Type>(sources, columns.column(0), properties)?,
            EncodedColumn::new::<Int64Type>(targets, columns.column(1), properties)?,
        ];
        for (_, values) in doubles {
            let values = rows.iter().map(|&row| values[row]);
            chunks.push(EncodedColumn::new::<DoubleType>(values, columns.column(chunks.len()), properties)?);
        }
        Ok(chunks)
    }
}
