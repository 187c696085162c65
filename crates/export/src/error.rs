//! What can go wrong.

use std::{io, path::PathBuf};

pub type Result<T, E = ExportError> = std::result::Result<T, E>;

/// Why no file was made.
#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    /// The file's name does not tell a format.
    #[error("cannot tell a format from the name {0:?}; end it in .h5 (SONATA), .nwb or .parquet")]
    UnknownFormat(PathBuf),
    /// The file cannot be begun.
    #[error("cannot write {0:?}: {1}; name a file in a folder that you can write to")]
    Unwritable(PathBuf, io::Error),
    /// libsonata cannot read a report without a frame.
    #[error(
        "no whole bin of the signal lies in this time, and SONATA needs one; export a longer time, or a .parquet"
    )]
    NoFrames,
    /// The run cannot be read.
    #[error(transparent)]
    Store(#[from] ranvier_store::StoreError),
    /// The model in the run's log cannot be read.
    #[error(transparent)]
    Model(#[from] ranvier_model::ModelError),
    /// The parts hold more or fewer events than the log says. A file's arrays are sized from the log before they are
    /// filled.
    #[error("the run's parts do not hold what its log says; `ranvier verify` finds out where")]
    Miscounted,
    /// Writing failed on the way, as on a full disk.
    #[error("writing failed: {0}")]
    Io(#[from] io::Error),
    /// Writing an HDF5 file failed.
    #[error("writing failed: {0}")]
    Hdf5(#[from] rust_hdf5::Hdf5Error),
    /// Writing a Parquet file failed.
    #[error("writing failed: {0}")]
    Parquet(#[from] parquet::errors::ParquetError),
}
