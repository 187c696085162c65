//! What the two HDF5 formats share.

use std::collections::HashSet;

use ranvier_store::PopulationInfo;
use rust_hdf5::{H5Dataset, H5File, H5Group, H5Type, LibverBound, Result, VarLenUnicode};

use crate::AtomicFile;

/// An HDF5 file that is written to an [`AtomicFile`].
pub struct File {
    pub root: H5Group,
    open: Option<H5File>,
}

impl File {
    pub fn create(output: &AtomicFile) -> Result<Self> {
        // Any HDF5 since 1.8 can read it. Nobody else opens a draft, and Lustre often has no locks.
        let file = H5File::options().libver(LibverBound::V18).no_locking().create(output.path())?;
        Ok(Self { root: file.root_group(), open: Some(file) })
    }

    pub fn close(&mut self) -> Result<()> {
        self.open.take().map_or(Ok(()), H5File::close_no_sync)
    }
}

/// Left to itself, the library would sync a temporary file that is about to be removed, and complain if it could not.
impl Drop for File {
    fn drop(&mut self) {
        self.close().ok();
    }
}

/// A contiguous array. It is not compressed, since the libsonata on PyPI could not read that.
pub fn array<T: H5Type>(group: &H5Group, name: &str, shape: &[u64]) -> Result<H5Dataset> {
    group.new_dataset::<T>().shape(shape).create(name)
}

pub fn write_at<T: H5Type>(array: &H5Dataset, offset: u64, items: &[T]) -> Result<()> {
    array.write_slice(&[offset], &[items.len() as u64], items)
}

pub fn set_text(dataset: &H5Dataset, name: &str, text: &str) -> Result<()> {
    dataset.new_attr::<VarLenUnicode>().shape(()).create(name)?.write_string(text)
}

pub fn set_number<T: H5Type>(dataset: &H5Dataset, name: &str, number: T) -> Result<()> {
    dataset.new_attr::<T>().shape(()).create(name)?.write_numeric(&number)
}

/// The name with `_` for what HDF5 takes for a path or NWB forbids.
pub fn safe_name(name: &str) -> String {
    if name == "." { "_".into() } else { name.replace(['/', ':', '\0'], "_") }
}

/// A distinct and [safe](safe_name) name for each population.
pub fn group_names(populations: &[PopulationInfo]) -> Vec<String> {
    let mut taken: HashSet<_> = populations.iter().map(|it| it.name.clone()).collect();
    let name_of = |PopulationInfo { name, .. }: &PopulationInfo| {
        let mut safe = safe_name(name);
        while safe != *name && !taken.insert(safe.clone()) {
            safe.push('_');
        }
        safe
    };
    populations.iter().map(name_of).collect()
}
