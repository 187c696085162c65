//! Appending to the run log: beginning, retiring, removing and restoring runs. None of that deletes anything.

use super::log::Tip;
use super::{Kept, RetiredRun, Runs};
use crate::layout::{header_key, record_copy_key};
use crate::{History, Result, RunHeader, RunId, Store, StoreError};

impl Runs {
    /// The other drafts were to replace the run that is retired now, so they are given up.
    fn make_current(&mut self, run: RunId) {
        self.retired.retain(|it| it.id != run);
        self.drafts.remove(&run);
        self.deleted.extend(&self.drafts);
        self.retire_current();
        (self.current, self.is_in_doubt, self.is_confirmed) = (Some(run), false, true);
    }

    pub(super) fn retire_current(&mut self) {
        if let Some(id) = self.current.take() {
            self.retired.insert(0, self.newly_retired(id));
        }
    }

    /// A run that the next record is to retire.
    pub(super) fn newly_retired(&self, id: RunId) -> RetiredRun {
        RetiredRun { id, kept: Kept::Whole, is_removed: false, since: self.tip.number + 1 }
    }
}

impl Store {
    /// Begins a run, unless the store has a current one that this handle is not [replacing](Store::replacing). The caller
    /// must check that the header in the returned history is the one that it wanted.
    ///
    /// If this gives [`StoreError::RunGone`], the header's identity is spent, and the next try needs another.
    pub async fn create_run(&self, header: RunHeader) -> Result<History> {
        self.begin_run(header).await?;
        self.history().await?.ok_or_else(|| self.gone())
    }

    /// The same for a caller that will read the log itself. Gives the run that is current then.
    pub async fn begin_run(&self, header: RunHeader) -> Result<RunId> {
        let (run, key, bytes) = (header.id, header_key(header.id), self.encode_header(header));
        if let Some(current) = self.run_id().await? {
            return Ok(current);
        }
        self.backend.put(&key, vec![bytes.clone()]).await?;
        let begin = |runs: &mut Runs| {
            if runs.current.is_none_or(|it| Some(it) == self.replaced) && !runs.has(run) {
                // After a whole removal, only this handle still knows that the run has been here.
                if runs.deleted.contains(&run) || self.seen().begun == Some(run) {
                    return Err(self.gone());
                }
                runs.make_current(run);
            }
            Ok(())
        };
        let runs = self.change_runs(begin).await?;
        if runs.has(run) {
            self.keep_copy(key, record_copy_key(run, 0), bytes).await;
        } else {
            _ = self.backend.delete(&key).await;
        }
        runs.current.filter(|&it| Some(it) != self.replaced).ok_or_else(|| self.gone())
    }

    /// Records that objects are about to be written for a run that does not exist yet. They become garbage if another run
    /// is made current first.
    pub async fn announce_draft(&self, run: RunId) -> Result<()> {
        let announce = |runs: &mut Runs| {
            if !runs.knows(run) {
                runs.drafts.insert(run);
            }
            Ok(())
        };
        if self.change_runs(announce).await?.awaits(run) { Ok(()) } else { Err(self.gone()) }
    }

    /// Writes the header of a run that is to have some records before it is [made current](Store::restore), and gives a handle
    /// on which they can be appended.
    pub async fn draft_run(&self, header: RunHeader) -> Result<(Store, History)> {
        self.announce_draft(header.id).await?;
        let bytes = self.encode_header(header.clone());
        self.backend.put(&header_key(header.id), vec![bytes.clone()]).await?;
        self.keep_copy(header_key(header.id), record_copy_key(header.id, 0), bytes).await;
        Ok((Self { is_of_a_launch: false, ..self.of_run(header.id) }, History::new(header)))
    }

    /// Makes a retired run or a draft the current one, if that is still `replacing`, which is retired in its turn. Gives the run that
    /// is current afterwards. A run that is not whole must have been [reopened](Store::reopen) and repaired.
    pub async fn restore(&self, run: RunId, replacing: Option<RunId>) -> Result<Option<RunId>> {
        let restore = |runs: &mut Runs| {
            match runs.kept_of(run) {
                _ if runs.current == Some(run) => runs.is_confirmed |= !runs.retired.is_empty(),
                _ if runs.current != replacing => {}
                None if runs.awaits(run) => runs.make_current(run),
                None => return Err(self.gone()),
                Some(Kept::Trimmed) => {
                    return Err(StoreError::RunTrimmed { location: self.to_string(), run });
                }
                Some(Kept::Whole | Kept::Unchecked) => runs.make_current(run),
            }
            Ok(())
        };
        // In a store that was too full for a record, only the missing header shows a deletion.
        let is_headless =
            async || Result::<_>::Ok(replacing != Some(run) && !self.exists(&header_key(run)).await?);
        let refusal = || StoreError::Headless { location: self.to_string(), run };
        if is_headless().await? {
            return Err(if self.runs().await?.has(run) { refusal() } else { self.gone() });
        }
        let outcome = self.change_runs(restore).await.map(|runs| runs.current);
        let is_recorded = outcome == Ok(Some(run)) || self.seen().begun == Some(run);
        if !is_recorded || !is_headless().await? {
            return outcome;
        }
        let undo = |runs: &mut Runs| {
            if runs.current.is_none_or(|it| it == run) {
                runs.retire_current();
                runs.is_in_doubt = false;
                if let Some(before) = replacing.filter(|&it| runs.has(it)) {
                    runs.make_current(before);
                }
            }
            Ok(())
        };
        self.change_runs(undo).await?;
        Err(refusal())
    }

    /// Retires a run if it is still the current one, and leaves the store without any.
    pub async fn retire(&self, run: RunId) -> Result<()> {
        let retire = |runs: &mut Runs| {
            if runs.current == Some(run) {
                runs.retire_current();
            }
            Ok(())
        };
        self.change_runs(retire).await.map(drop)
    }

    /// Retires the current run, marks all retired ones as [removed](RetiredRun::is_removed), and gives up the drafts. Fails if the
    /// store has got another current run since these were `seen`.
    pub async fn remove(&self, seen: &Runs) -> Result<Runs> {
        let remove = |runs: &mut Runs| {
            if runs.current.is_some() && runs.current != seen.current {
                return Err(StoreError::UsedMeanwhile(self.to_string()));
            }
            runs.retire_current();
            runs.retired.iter_mut().filter(|run| seen.has(run.id)).for_each(|run| run.is_removed = true);
            runs.deleted.extend(runs.drafts.intersection(&seen.drafts));
            runs.is_in_doubt = false;
            runs.is_confirmed |= !runs.retired.is_empty();
            Ok(())
        };
        self.change_runs(remove).await
    }

    /// For a launch that takes the current `run` further. On S3, the record of a command that was killed can still be on its way,
    /// and would retire the run. This takes that record's number, with one that changes nothing.
    pub async fn fence_run_log(&self, run: RunId) -> Result<()> {
        if self.is_directory() || self.seen().begun == Some(run) {
            return Ok(());
        }
        let runs = self.runs().await?;
        if runs.current == Some(run) && runs.tip != Tip::default() {
            self.record_runs(runs).await?;
        }
        Ok(())
    }

    /// Lets a trimmed run have parts again, and tells whether it has been trimmed since it was last whole. Whoever trimmed it
    /// may then still be deleting the parts that it has now.
    pub async fn reopen(&self, run: RunId) -> Result<bool> {
        let reopen = |runs: &mut Runs| {
            let trimmed = runs.retired.iter_mut().filter(|it| it.id == run && !it.is_whole());
            trimmed.for_each(|it| it.kept = Kept::Unchecked);
            Ok(())
        };
        self.change_runs(reopen).await?;
        self.was_trimmed(run).await
    }

    /// Whether an earlier release has trimmed a retired `run` since it was last whole. Only such a run may rightly lack parts.
    pub async fn was_trimmed(&self, run: RunId) -> Result<bool> {
        let earlier = self.earlier_runs(self.runs().await?.tip).await?;
        let mut fates = earlier.iter().rev().map(|runs| runs.kept_of(run));
        Ok(fates.find(|&kept| kept != Some(Kept::Unchecked)) == Some(Some(Kept::Trimmed)))
    }

    /// Appends records until `change` finds nothing left to change. So it does not matter who has won a number, or
    /// whether the answer to an earlier try was lost.
    pub(super) async fn change_runs(&self, change: impl Fn(&mut Runs) -> Result<()>) -> Result<Runs> {
        loop {
            let before = self.runs().await?;
            let mut runs = Runs { is_outdated: false, ..before.clone() };
            change(&mut runs)?;
            if runs == before {
                return Ok(runs);
            }
            self.check_is_certain(&runs)?;
            let current = runs.current;
            if self.record_runs(runs).await? {
                self.seen().begun = current;
            }
        }
    }
}
