//! One Parquet table, in the order of `ranvier spikes`: of the spikes, or of the samples of one variable.

use std::{fs::File, ops::Range, sync::Arc};

use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, SortingColumn};
use parquet::file::properties::{WriterProperties, WriterPropertiesPtr};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;
use ranvier_model::{EncodedColumn, Sample, Spike};
use ranvier_store::{Reader, RecordedEvent, RunHeader};
use serde_json::Value;

use crate::coordinates::Coordinates;
use crate::selection::next_pieces;
use crate::{AtomicFile, Result, Selection};

const COLUMNS: &str = "
    required int32 step (integer(32, false));
    required int32 neuron (integer(32, false));
    required double time_ms;
    required binary population (string);
";

/// The number of rows in a row group. A reader that filters by time can skip whole groups, and each thread encodes one at a time.
pub const GROUP_ROWS: usize = 1 << 17;
const CHUNK_ROWS: usize = 1 << 13;

pub async fn write_spikes(selection: &Selection, output: &AtomicFile) -> Result<u64> {
    let reader = selection.read::<Spike>(selection.span());
    write(selection, output, reader, "spikes", &selection.provenance(|_| false), None).await
}

pub async fn write_samples(selection: &Selection, output: &AtomicFile, variable: usize) -> Result<u64> {
    let network = selection.log().header().checked_populations()?;
    let name = network.recorded_variables()[variable];
    let reader = selection.read::<Sample>(selection.span()).of_variable(name, variable);
    let provenance = selection.provenance(|index| network.populations[index].trace(name).is_some());
    write(selection, output, reader, "samples", &provenance, Some(|sample| sample.value)).await
}

/// What the column `value` holds, if there is one.
type ValueOf<E> = Option<fn(&E) -> f64>;

async fn write<E: RecordedEvent>(
    selection: &Selection,
    output: &AtomicFile,
    mut reader: Reader<E>,
    name: &str,
    provenance: &Value,
    value: ValueOf<E>,
) -> Result<u64> {
    let coordinates = Coordinates::of(selection)?;
    let reals = value
        .iter()
        .map(|_| &"value")
        .chain(coordinates.axes)
        .map(|column| format!("required double {column};"));
    let schema = Arc::new(parse_message_type(&format!(
        "message {name} {{ {COLUMNS} {} }}",
        String::from_iter(reals)
    ))?);
    let (columns, properties) =
        (SchemaDescriptor::new(Arc::clone(&schema)), Arc::new(properties(provenance, 2)));
    let mut file = SerializedFileWriter::new(output.file(), schema, Arc::clone(&properties))?;
    let encoder = GroupEncoder { header: selection.log().header(), coordinates, columns, properties, value };
    let (mut waiting, mut rows, workers, mut has_more) = (Vec::new(), 0, reader.workers().clone(), true);
    while has_more {
        let batch = next_pieces(&mut reader).await?;
        has_more = batch.is_some();
        for piece in batch.into_iter().flat_map(|batch| batch.events).filter(|piece| !piece.is_empty()) {
            rows += piece.len();
            waiting.push(piece);
        }
        let round = GROUP_ROWS * workers.count();
        let ready = if has_more { rows / round * round } else { rows };
        if ready == 0 {
            continue;
        }
        let groups = (0..ready).step_by(GROUP_ROWS).map(|first| first..ready.min(first + GROUP_ROWS));
        for chunks in workers.map(groups, |group| encoder.encode(&gathered(&waiting, group))) {
            let mut group = file.next_row_group()?;
            chunks?.into_iter().try_for_each(|chunk| chunk.append_to(&mut group))?;
            group.close()?;
        }
        (waiting, rows) = (vec![gathered(&waiting, ready..rows)], rows - ready);
    }
    Ok(file.close()?.file_metadata().num_rows() as u64)
}

/// Some `rows` of the `pieces`, which follow each other.
fn gathered<E: Copy>(pieces: &[Vec<E>], rows: Range<usize>) -> Vec<E> {
    let (mut events, mut skipped) = (Vec::with_capacity(rows.len()), 0);
    for piece in pieces {
        let within = |row: usize| row.saturating_sub(skipped).min(piece.len());
        events.extend(&piece[within(rows.start)..within(rows.end)]);
        skipped += piece.len();
    }
    events
}

/// For a table that is sorted by so many of its first columns.
pub fn properties(provenance: &Value, sorting_columns: i32) -> WriterProperties {
    let ascending = |column_idx| SortingColumn { column_idx, descending: false, nulls_first: false };
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_column_dictionary_enabled("neuron".into(), false)
        .set_sorting_columns(Some((0..sorting_columns).map(ascending).collect()))
        .set_key_value_metadata(Some(vec![KeyValue::new("ranvier".into(), provenance.to_string())]))
        .build()
}

type RowGroup<'a, 'f> = SerializedRowGroupWriter<'a, &'f File>;

/// Encodes the row groups of one table, on any thread.
struct GroupEncoder<'a, E> {
    header: &'a RunHeader,
    coordinates: Coordinates,
    columns: SchemaDescriptor,
    properties: WriterPropertiesPtr,
    value: ValueOf<E>,
}

impl<E: RecordedEvent> GroupEncoder<'_, E> {
    fn encode(&self, events: &[E]) -> Result<Vec<EncodedColumn>, ParquetError> {
        // A name is counted each time it is cloned, so threads do not share them.
        let names =
            Vec::from_iter(self.header.populations.iter().map(|it| ByteArray::from(it.name.as_str())));
        let grid = self.header.time_grid();
        let mut chunks = vec![
            self.column::<Int32Type>(0, events, |event| event.place().0.cast_signed())?,
            self.column::<Int32Type>(1, events, |event| event.place().1.cast_signed())?,
            self.column::<DoubleType>(2, events, |event| grid.ms(event.place().0))?,
            self.column::<ByteArrayType>(3, events, |event| {
                names[self.header.population_of(event.place().1)].clone()
            })?,
        ];
        if let Some(value) = self.value {
            chunks.push(self.column::<DoubleType>(chunks.len(), events, value)?);
        }
        for axis in 0..self.coordinates.axes.len() {
            let along = |event: &E| self.coordinates.coordinate(event.place().1, axis);
            chunks.push(self.column::<DoubleType>(chunks.len(), events, along)?);
        }
        Ok(chunks)
    }

    fn column<T: DataType>(
        &self,
        nth: usize,
        events: &[E],
        value: impl Fn(&E) -> T::T,
    ) -> Result<EncodedColumn, ParquetError> {
        EncodedColumn::new::<T>(events.iter().map(value), self.columns.column(nth), &self.properties)
    }
}

pub fn write_column<T: DataType, E>(
    group: &mut RowGroup,
    events: &[E],
    value: impl Fn(&E) -> T::T,
) -> Result<(), ParquetError> {
    let mut column = group.next_column()?.expect("the schema has this column");
    for chunk in events.chunks(CHUNK_ROWS) {
        column.typed::<T>().write_batch(&chunk.iter().map(&value).collect::<Vec<_>>(), None, None)?;
    }
    column.close()
}
