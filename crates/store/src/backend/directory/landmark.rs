//! Telling a run from an older copy of it, which has the same identity.

use std::io::{self, ErrorKind};
use std::sync::{Mutex, PoisonError};

use super::folder::Folder;
use super::if_found;
use crate::layout::{LOG, owner_of};

/// The name of the last record that a launch has made durable. No record is deleted while its run lasts, so a directory
/// without it is not the one that the launch has been working in.
#[derive(Debug, Default)]
pub struct Landmark(Mutex<Option<String>>);

impl Landmark {
    /// Takes note of an object that is durable.
    pub fn note(&self, names: &[&str]) {
        if let [LOG, name] = names
            && owner_of(name).is_some()
        {
            *self.0.lock().unwrap_or_else(PoisonError::into_inner) = Some((*name).to_owned());
        }
    }

    /// Whether an object of this `name` may be written or deleted below `root`.
    pub fn check(&self, root: &Folder, name: &str) -> io::Result<()> {
        let record = self.0.lock().unwrap_or_else(PoisonError::into_inner).clone();
        let Some(record) = record.filter(|record| owner_of(record) == owner_of(name)) else { return Ok(()) };
        if if_found(root.open_folder(LOG).and_then(|log| log.version_of(&record)))?.is_some() {
            return Ok(());
        }
        let why = format!(
            "{LOG}/{record} is no longer there, so this run is gone or an older copy has replaced it"
        );
        Err(io::Error::new(ErrorKind::InvalidData, why))
    }
}
