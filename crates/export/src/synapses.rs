//! One Parquet table of synapses, in the columns of `ranvier weights`.

use std::fs::File;
use std::sync::Arc;

use parquet::basic::{Compression, ZstdLevel};
use parquet::data_type::{DoubleType, Int32Type};
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use ranvier_model::{Synapse, TimeGrid};

use crate::table::write_column;
use crate::{AtomicFile, Result};

const MESSAGE: &str = "message synapses {
    required int32 source (integer(32, false));
    required int32 target (integer(32, false));
    required double weight;
    required double delay;
    required int32 projection (integer(32, false));
}";

/// Takes synapses a batch at a time.
pub struct SynapseWriter<'a> {
    file: SerializedFileWriter<&'a File>,
    grid: TimeGrid,
}

impl<'a> SynapseWriter<'a> {
    /// Begins the table in `output`. The weights go into a `column` of this name.
    pub fn new(output: &'a AtomicFile, grid: TimeGrid, column: &str) -> Result<Self> {
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::default()))
            .set_column_dictionary_enabled(column.into(), false);
        let schema = Arc::new(parse_message_type(&MESSAGE.replace("weight", column))?);
        Ok(Self {
            file: SerializedFileWriter::new(output.file(), schema, Arc::new(properties.build()))?,
            grid,
        })
    }

    /// Adds `synapses` of the projection with this number in the model file.
    pub fn write(&mut self, projection: usize, synapses: &[Synapse]) -> Result<()> {
        let mut group = self.file.next_row_group()?;
        write_column::<Int32Type, _>(&mut group, synapses, |it| it.source.cast_signed())?;
        write_column::<Int32Type, _>(&mut group, synapses, |it| it.target.cast_signed())?;
        write_column::<DoubleType, _>(&mut group, synapses, |it| it.weight)?;
        write_column::<DoubleType, _>(&mut group, synapses, |it| self.grid.ms(it.delay_steps))?;
        write_column::<Int32Type, _>(&mut group, synapses, |_| projection as i32)?;
        Ok(group.close().map(drop)?)
    }

    /// Ends the table, and says how many rows it has.
    pub fn finish(self) -> Result<u64> {
        Ok(self.file.close()?.file_metadata().num_rows() as u64)
    }
}
