//! One Parquet table, in the order of `ranvier spikes`.

use std::{fs::File, sync::Arc};

use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{ByteArray, ByteArrayType, DataType, DoubleType, Int32Type};
use parquet::errors::ParquetError;
use parquet::file::metadata::{KeyValue, SortingColumn};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::parser::parse_message_type;
use ranvier_model::Spike;

use crate::{Draft, Excerpt, Result};

const SCHEMA: &str = "message spikes {
    required int32 step (integer(32, false));
    required int32 neuron (integer(32, false));
    required double time_ms;
    required binary population (string);
}";

/// A reader that filters by time skips whole row groups.
const GROUP_ROWS: usize = 1 << 20;
const CHUNK_ROWS: usize = 1 << 13;

pub async fn write(excerpt: &Excerpt, draft: &Draft) -> Result<u64> {
    let schema = Arc::new(parse_message_type(SCHEMA)?);
    let mut file = SerializedFileWriter::new(draft.file(), schema, Arc::new(properties(excerpt)))?;
    let mut reader = excerpt.read::<Spike>(excerpt.span());
    let mut spikes = Vec::new();
    while let Some(batch) = reader.next_batch().await? {
        spikes.extend(batch.events);
        if spikes.len() >= GROUP_ROWS {
            write_group(file.next_row_group()?, excerpt, &spikes)?;
            spikes.clear();
        }
    }
    if !spikes.is_empty() {
        write_group(file.next_row_group()?, excerpt, &spikes)?;
    }
    Ok(file.close()?.file_metadata().num_rows() as u64)
}

fn properties(excerpt: &Excerpt) -> WriterProperties {
    let ascending = |column_idx| SortingColumn { column_idx, descending: false, nulls_first: false };
    WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_column_dictionary_enabled("neuron".into(), false)
        .set_sorting_columns(Some(vec![ascending(0), ascending(1)]))
        .set_key_value_metadata(Some(vec![KeyValue::new("ranvier".into(), excerpt.provenance().to_string())]))
        .build()
}

type Group<'a, 'f> = SerializedRowGroupWriter<'a, &'f File>;

fn write_group(mut group: Group, excerpt: &Excerpt, spikes: &[Spike]) -> Result<(), ParquetError> {
    let populations = excerpt.log().genesis().populations.iter();
    let names: Vec<ByteArray> = populations.map(|population| population.name.as_str().into()).collect();
    let grid = excerpt.time_grid();
    write_column::<Int32Type>(&mut group, spikes, |spike| spike.step.cast_signed())?;
    write_column::<Int32Type>(&mut group, spikes, |spike| spike.neuron.cast_signed())?;
    write_column::<DoubleType>(&mut group, spikes, |spike| grid.ms(spike.step))?;
    write_column::<ByteArrayType>(&mut group, spikes, |spike| {
        names[excerpt.population_of(spike.neuron)].clone()
    })?;
    group.close().map(drop)
}

fn write_column<T: DataType>(
    group: &mut Group,
    spikes: &[Spike],
    value: impl Fn(&Spike) -> T::T,
) -> Result<(), ParquetError> {
    let mut column = group.next_column()?.expect("the schema has this column");
    for chunk in spikes.chunks(CHUNK_ROWS) {
        column.typed::<T>().write_batch(&chunk.iter().map(&value).collect::<Vec<_>>(), None, None)?;
    }
    column.close()
}
