//! Deleting the *drafts* of other runs: the copies of lists and of a parent's state that a launch makes before it creates
//! its run.
//!
//! Nothing tells a launch that has given up from one that is paused, and whoever deletes may pause too. So each of the two
//! writes first and looks second. The one marks the run as discarded and then looks for its header; the other creates
//! the header and then looks for marks. One of them sees the other, and steps back.

use std::collections::BTreeSet;

use futures::future::try_join_all;

use crate::layout::{LISTS, PROBES, discard_mark_key, is_discard_mark, is_fork_mark, name_in, owner_of};
use crate::{Author, LogSummary, Result, RunId, Store};

impl Store {
    /// Deletes objects of runs that have no header. A run that has got one meanwhile keeps its drafts.
    pub(crate) async fn discard(&self, mut keys: Vec<String>) -> Result<usize> {
        let drafts = keys.iter().filter(|key| is_draft(key));
        let runs: BTreeSet<RunId> = drafts.filter_map(|key| owner_of(name_in(key))).collect();
        if runs.is_empty() {
            return self.delete_all(keys).await;
        }
        let marks: Vec<_> = runs.iter().map(|&run| discard_mark_key(run, self.writer)).collect();
        try_join_all(marks.iter().map(|mark| self.backend.put(mark, Vec::new()))).await?;
        let headers = self.headers().await?;
        keys.retain(|key| owner_of(name_in(key)).is_none_or(|run| !runs.contains(&run) || !headers.has(run)));
        // A fork's mark goes after its parts, which would otherwise pass for results if this is cut short.
        let (fork_marks, keys) = keys.into_iter().partition(|key| is_fork_mark(key));
        // A deletion that has failed may still take effect, so then the marks stay.
        let deleted = self.delete_all(keys).await? + self.delete_all(fork_marks).await?;
        self.delete_all(marks).await?;
        Ok(deleted)
    }

    /// Makes sure that nobody can still delete the drafts of a run that has a header, and has not begun. Some may have
    /// been deleted already.
    pub async fn check_drafts_are_safe(&self, log: &LogSummary) -> Result<()> {
        let header = log.header();
        if log.records() > 1 || header.lists.is_empty() && header.parent.is_none() {
            return Ok(());
        }
        if !self.names_of(log.run(), PROBES).await?.iter().any(|name| is_discard_mark(name)) {
            return Ok(());
        }
        self.confirm(log.run()).await?;
        Err(self.unfit(format!(
            "a removal was paused or cut short there, and may yet delete what this run has copied; nothing has been \
             computed, so give the command `ranvier remove {self}`, and launch again"
        )))
    }
}

/// Whether a launch writes such an object before it creates its run.
pub(crate) fn is_draft(key: &str) -> bool {
    let folder = key.rsplit('/').nth(1).unwrap_or_default();
    folder == LISTS || is_fork_mark(key) || matches!(folder.parse(), Ok(Author::Fork(_)))
}
