//! Sharing the copy of a connection list among runs, by a hard link.
//!
//! Trials and sweeps of one network have the same lists, in one store or in stores that lie side by side. A copy is never
//! changed, and each store has a name of its own for it, so each can still be moved or removed by itself.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use ranvier_model::ConnectionList;

use super::folder::{Folder, path_of};
use super::temp_file::TempFile;
use super::{Directory, acl};
use crate::layout::bare;

/// A search among more neighbours would make each launch of a large sweep slow.
const MOST_NEIGHBOURS: usize = 256;

/// The store in which this process has last kept a list. A script's trials need not lie side by side.
static LAST_STORE: Mutex<Option<PathBuf>> = Mutex::new(None);

impl Directory {
    /// Makes the object with these `names` a link to a file that has its name but for the run, and holds the `list`. If
    /// the object is there, only an older file replaces it, so that launches which have copied together agree on one.
    pub(super) fn link_to_twin(&self, names: &[&str], list: &ConnectionList) -> io::Result<bool> {
        let (temp_file, own) = (self.temp_file(names)?, self.open_file(names).ok());
        let age = |file: &File| file.metadata().map(|it| (it.mtime(), it.mtime_nsec(), it.ino())).ok();
        let mut best = None::<File>;
        let last = LAST_STORE.lock().unwrap_or_else(PoisonError::into_inner).replace(self.root.to_path_buf());
        // The list may have been read from a store.
        let known = [self.root.to_path_buf()]
            .into_iter()
            .chain(list.path.ancestors().nth(2).map(Into::into))
            .chain(last);
        for twin in self.twins(known, names).filter(|twin| has_rights_of(twin, &temp_file)) {
            let is_shared = twin.metadata()?.nlink() > 1;
            if best.as_ref().or(own.as_ref()).is_none_or(|other| age(&twin) < age(other)) {
                best = Some(twin);
            }
            if is_shared {
                break;
            }
        }
        match best.filter(|twin| list.id.was_seen_in(Path::new(&path_of(twin)))) {
            Some(twin) => temp_file.replace_by_link_to(&twin).map(|()| true),
            None => Ok(false),
        }
    }

    /// The files with that name in the same folder of the `known` stores, and of those beside this one.
    fn twins(&self, known: impl Iterator<Item = PathBuf>, names: &[&str]) -> impl Iterator<Item = File> {
        let beside =
            self.root.parent().and_then(|parent| fs::read_dir(parent).ok()).into_iter().flatten().flatten();
        let beside =
            beside.filter(|entry| entry.file_type().is_ok_and(|it| it.is_dir())).map(|entry| entry.path());
        known.chain(beside.take(MOST_NEIGHBOURS)).filter_map(move |store| {
            let (name, folders) = names.split_last()?;
            let folder = Folder::open(&store).and_then(|it| it.open_below(folders)).ok()?;
            let found = folder.open_folder(".").and_then(|it| it.names(false)).ok()?;
            let is_twin = |other: &&String| bare(other) == bare(name) && other != name;
            folder.open_file(found.iter().find(is_twin)?).ok()
        })
    }
}

/// Whether a link to the `twin` gives the same users the same rights as a copy would.
fn has_rights_of(twin: &File, copy: &TempFile) -> bool {
    let facts = |file: &File| {
        let status = file.metadata().ok()?;
        Some((status.dev(), status.uid(), acl::read(file).ok()?))
    };
    facts(twin).is_some_and(|theirs| Some(theirs) == facts(copy.as_file()))
}
