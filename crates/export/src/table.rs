//! One Parquet table, in the order of `ranvier spikes`: of the spikes, or of the samples of one variable.

use std::{fs::File, sync::Arc};

use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, SortingColumn};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use ranvier_model::{Sample, Spike};
use ranvier_store::{Reader, RecordedEvent};
use serde_json::Value;

use crate::coordinates::Coordinates;
use crate::selection::next_batch;
use crate::{AtomicFile, Result, Selection};

const COLUMNS: &str = "
    required int32 step (integer(32, false));
    required int32 neuron (integer(32, false));
    required double time_ms;
    required binary population (string);
";

/// The number of rows in a row group. A reader that filters by time can skip whole groups.
pub const GROUP_ROWS: usize = 1 << 20;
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
    let mut file = SerializedFileWriter::new(output.file(), schema, Arc::new(properties(provenance, 2)))?;
    let mut events = Vec::new();
    while let Some(batch) = next_batch(&mut reader).await? {
        events.extend(batch.events);
        if events.len() >= GROUP_ROWS {
            write_group(file.next_row_group()?, selection, &coordinates, &events, value)?;
            events.clear();
        }
    }
    if !events.is_empty() {
        write_group(file.next_row_group()?, selection, &coordinates, &events, value)?;
    }
    Ok(file.close()?.file_metadata().num_rows() as u64)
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

fn write_group<E: RecordedEvent>(
    mut group: RowGroup,
    selection: &Selection,
    coordinates: &Coordinates,
    events: &[E],
    value: ValueOf<E>,
) -> Result<(), ParquetError> {
    let populations = selection.log().header().populations.iter();
    let names: Vec<ByteArray> = populations.map(|population| population.name.as_str().into()).collect();
    let grid = selection.time_grid();
    write_column::<Int32Type, E>(&mut group, events, |event| event.place().0.cast_signed())?;
    write_column::<Int32Type, E>(&mut group, events, |event| event.place().1.cast_signed())?;
    write_column::<DoubleType, E>(&mut group, events, |event| grid.ms(event.place().0))?;
    write_column::<ByteArrayType, E>(&mut group, events, |event| {
        names[selection.population_of(event.place().1)].clone()
    })?;
    if let Some(value) = value {
        write_column::<DoubleType, E>(&mut group, events, value)?;
    }
    for axis in 0..coordinates.axes.len() {
        write_column::<DoubleType, E>(&mut group, events, |event| {
            coordinates.coordinate(event.place().1, axis)
        })?;
    }
    group.close().map(drop)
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
