//! Holds every row that is read to the list that entered the model. Ranks read a list again at each build, and its
//! file may have been damaged or rewritten since.

use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, PoisonError};

use super::batch::RowBatch;
use super::reader::ListFile;
use super::scan::Scan;
use crate::ConnectionList;
use crate::error::{ErrorKind, ModelError, Result};
use crate::list_id::{ListContents, RowGroup};

impl ConnectionList {
    /// Folds all rows, or those of the row groups that have some of `targets`. The result comes only from rows of this
    /// very list. But `add` sees them before that is known, and gives `None` for any that cannot be the list's.
    pub(super) fn fold_rows<T: Clone>(
        &self,
        targets: Option<&Range<u32>>,
        start: T,
        mut add: impl FnMut(&mut T, &RowBatch) -> Option<()>,
    ) -> Result<T> {
        let ListContents { groups, .. } = &*self.contents()?;
        let is_wanted = |RowGroup { targets: its, .. }: &RowGroup| {
            targets.is_none_or(|wanted| wanted.start <= *its.end() && *its.start() < wanted.end)
        };
        self.with_file(|file, path| {
            let mut folded = start.clone();
            for (index, group) in groups.iter().enumerate().filter(|(_, group)| is_wanted(group)) {
                let visit = |rows: &RowBatch| add(&mut folded, rows).ok_or_else(|| changed(path));
                if index >= file.groups() || file.visit_group(index, visit)? != group.digest {
                    return Err(changed(path));
                }
            }
            Ok(folded)
        })
    }

    /// The first call reads every row, unless this process has read that file before.
    pub fn contents(&self) -> Result<Arc<ListContents>> {
        let mut index = self.index.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(contents) = &*index {
            return Ok(contents.clone());
        }
        let contents = self.with_file(|_, path| {
            let Scan { summary, contents } = Scan::recall_or_read(path)?;
            if summary.digest == self.id.digest { Ok(contents) } else { Err(changed(path)) }
        })?;
        Ok(index.insert(contents).clone())
    }

    /// The summary that this release makes of it.
    pub(crate) fn summary(&self) -> Result<super::ListSummary> {
        self.with_file(|_, path| {
            let summary = Scan::recall_or_read(path)?.summary;
            if summary.digest == self.id.digest { Ok(summary) } else { Err(changed(path)) }
        })
    }

    /// Tries the copy, and then the original. If both fail, the error is the copy's.
    fn with_file<T>(&self, mut read: impl FnMut(&ListFile, &Path) -> Result<T>) -> Result<T> {
        let mut attempt = |path: &Path| {
            // The list was sound when it entered the model, so whatever is wrong now is the file's fault.
            let of_file =
                |error: ModelError| if error.kind == ErrorKind::File { error } else { changed(path) };
            ListFile::open(path).and_then(|file| read(&file, path)).map_err(of_file)
        };
        match &self.copy {
            Some(copy) => attempt(copy).or_else(|error| attempt(&self.path).map_err(|_| error)),
            None => attempt(&self.path),
        }
    }
}

fn changed(path: &Path) -> ModelError {
    let problem = format!("the list {} has changed since the model was read", path.display());
    ModelError::new(ErrorKind::File, problem, "put the old file back, or load the model again")
}
