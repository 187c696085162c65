//! Putting a recomputed window in place. As with a commit, new parts go first, under new names, and one
//! record makes them count; so a repair that dies half way has changed nothing.

use ranvier_model::Step;

use crate::{Appended, Author, EncodedWindow, History, Parts, Record, Repair, Result, Store};

impl Store {
    /// Replaces the parts of the committed window that ends at `end`, and its state if it is the last.
    ///
    /// `window` is that of all neurons, from any number of ranks. It is refused, with nothing written,
    /// unless its counts and digests are the committed ones. The run may be live.
    pub async fn repair(&self, history: &mut History, end: Step, window: &EncodedWindow) -> Result<()> {
        history.check_recomputed(end, window.activity())?;
        // One writer may repair a window twice, but not at one length of the log.
        let author = Author::Repair(self.writer.wrapping_add(history.records()));
        let is_last = end == history.committed();
        let window = if is_last { window.clone() } else { window.without_state() };
        let share = self.save_as(author, 0, end, &window).await?;
        let parts = |part| Parts { author, end, shares: vec![part] };
        let state = share.state.map(|part| parts(Some(part)));
        let record = Record::Repair(Repair { spikes: parts(share.spikes), state, activity: share.activity });
        while self.append(history, record.clone()).await? == Appended::Lost {
            self.refresh(history).await?;
        }
        Ok(())
    }
}
