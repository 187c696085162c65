//! Replacing a window's parts by recomputed ones. As with a commit, the new parts are written first, under new names,
//! and then one record makes them visible. So a repair that dies half way has changed nothing.

use ranvier_model::Step;

use crate::layout::{SPIKES, STATE};
use crate::{
    Activity, Appended, Author, Commit, History, LogFold, PART_BYTES, Parts, Piece, Record, Repair, Result,
    ShareBuilder, Store,
};

/// What a repair does with the state at the end of its window, if the store is to have that state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateRepair {
    /// It is replaced by the one among the pieces, which this numerics version has computed.
    Computed(u32),
    /// It is replaced by a copy of itself under new names.
    Copied,
    /// It stays as it is.
    Untouched,
}

impl Store {
    /// Replaces the parts of the committed window that ends at `end`, and its state if that is kept or is the last.
    ///
    /// The `pieces` are those of all neurons, from any number of ranks. They are refused, and nothing of them stays,
    /// unless their counts and digests are the committed ones. The run may be live.
    pub async fn repair(
        &self,
        history: &mut History,
        end: Step,
        pieces: impl IntoIterator<Item = Piece>,
    ) -> Result<()> {
        let Some(window) = history.commit_ending(end).cloned() else {
            return Ok(history.check_recomputed(end, &Activity::default())?);
        };
        self.repair_with(history, &window, pieces, StateRepair::Computed(history.header().numerics)).await
    }

    /// The same for a `window` of `log`, and pieces of any numerics. No digest covers a state, so the caller says what becomes of it.
    pub async fn repair_with(
        &self,
        log: &mut impl LogFold,
        window: &Commit,
        pieces: impl IntoIterator<Item = Piece>,
        of_state: StateRepair,
    ) -> Result<()> {
        let (summary, start, end) = (log.summary(), window.start, window.end());
        // One writer may repair a window twice, but the log has grown in between, so adding its length keeps the names
        // distinct.
        let author = Author::Repair(self.writer.wrapping_add(summary.records()));
        let has_state = end == summary.committed() || summary.kept_states().contains(end);
        let of_state = if has_state { of_state } else { StateRepair::Untouched };
        let takes_state = matches!(of_state, StateRepair::Computed(_));
        let pieces = pieces.into_iter().map(|it| if takes_state { it } else { it.without_state() });
        let written = async {
            let mut share =
                self.save(ShareBuilder::new(summary.run(), author, 0, start, PART_BYTES), pieces).await?;
            if of_state == StateRepair::Copied {
                self.copy_state(&window.state, summary.run(), &mut share).await?;
            }
            Ok(share)
        };
        let share = match written.await {
            Ok(share) => share,
            Err(error) => return Err(self.unless_gone(summary.run(), error).await),
        };
        let [spikes, state] = [share.spikes, share.state].map(|it| Parts { author, end, shares: vec![it] });
        if let Err(violation) = window.check_recomputed(end, &share.activity) {
            self.delete_all(spikes.files(SPIKES).chain(state.files(STATE)).map(|(key, _)| key).collect())
                .await?;
            return Err(violation.into());
        }
        let state = (state.bytes() > 0).then_some(state);
        let state_numerics = match of_state {
            StateRepair::Computed(numerics) => Some(numerics).filter(|&it| it != summary.header().numerics),
            StateRepair::Copied | StateRepair::Untouched => None,
        };
        let record = Record::Repair(Repair { spikes, state, state_numerics, activity: share.activity });
        while self.append(log, record.clone()).await? == Appended::Lost {
            self.refresh(log).await?;
        }
        Ok(())
    }
}
