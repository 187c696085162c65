//! Committed results in the field's formats. `docs/results.md` describes the files.
//!
//! All writers stream: their memory does not grow with the number of spikes.

mod array_writer;
mod atomic_file;
mod coordinates;
mod error;
mod hdf5;
mod nwb;
mod selection;
mod signals;
mod sonata;
mod synapses;
mod table;
mod text;

use std::path::Path;

use ranvier_statistics::SignalSeries;

pub use self::atomic_file::AtomicFile;
pub use self::error::ExportError;
use self::error::Result;
pub use self::selection::{Selection, Window};
pub use self::synapses::SynapseWriter;
pub use self::text::{csv_cell, csv_line, printable};

/// A kind of file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FileFormat {
    /// A SONATA spike report: by population, then by time.
    Sonata,
    /// Neurodata Without Borders: spikes by neuron, and all recorded variables and signals.
    Nwb,
    /// One table, by time and then by neuron.
    Parquet,
}

impl FileFormat {
    /// The format that a file's extension stands for.
    pub fn of(path: &Path) -> Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("h5" | "hdf5") => Ok(Self::Sonata),
            Some("nwb") => Ok(Self::Nwb),
            Some("parquet") => Ok(Self::Parquet),
            _ => Err(ExportError::UnknownFormat(path.to_owned())),
        }
    }
}

/// Writes a selection to `path`, and gives its number of spikes.
///
/// The file appears whole or not at all, also if the future is dropped.
pub async fn export(selection: &Selection, format: FileFormat, path: &Path) -> Result<u64> {
    let output = AtomicFile::of(path)?;
    let spikes = match format {
        FileFormat::Sonata => sonata::write(selection, &output).await?,
        FileFormat::Nwb => nwb::write(selection, &output).await?,
        FileFormat::Parquet => table::write_spikes(selection, &output).await?,
    };
    output.publish().await?;
    Ok(spikes)
}

/// Writes the samples of the recorded variable with this number as a Parquet table, and says how many there are.
pub async fn export_samples(selection: &Selection, variable: usize, path: &Path) -> Result<u64> {
    let output = AtomicFile::of(path)?;
    let samples = table::write_samples(selection, &output, variable).await?;
    output.publish().await?;
    Ok(samples)
}

/// Writes a [`ranvier_statistics::SignalTable`] of the selection.
pub async fn export_signal(
    selection: &Selection,
    table: &[SignalSeries],
    format: FileFormat,
    path: &Path,
) -> Result<()> {
    let output = AtomicFile::of(path)?;
    match format {
        FileFormat::Sonata => signals::write_sonata(selection, &output, table)?,
        FileFormat::Nwb => nwb::write_signal(selection, &output, table).await?,
        FileFormat::Parquet => signals::write_parquet(selection, &output, table).await?,
    }
    output.publish().await?;
    Ok(())
}
