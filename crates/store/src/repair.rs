//! Replacing a window's parts by recomputed ones. As with a commit, the new parts are written first, under new names,
//! and then one record makes them visible. So a repair that dies half way has changed nothing.

use ranvier_model::Step;

use crate::layout::{SPIKES, STATE};
use crate::{
    Appended, Author, History, PART_BYTES, Parts, Piece, Record, Repair, Result, ShareBuilder, Store,
};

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
        // One writer may repair a window twice, but the log has grown in between, so adding its length keeps the names
        // distinct.
        let author = Author::Repair(self.writer.wrapping_add(history.records()));
        let start = history.commit_ending(end).map_or(0, |it| it.start);
        let has_state = end == history.committed() || history.kept_states().contains(end);
        let pieces =
            pieces.into_iter().map(|it| if has_state { it } else { Piece { state: Vec::new(), ..it } });
        let share =
            match self.save(ShareBuilder::new(history.run(), author, 0, start, PART_BYTES), pieces).await {
                Ok(share) => share,
                Err(error) => return Err(self.unless_gone(history.run(), error).await),
            };
        let [spikes, state] = [share.spikes, share.state].map(|it| Parts { author, end, shares: vec![it] });
        if let Err(violation) = history.check_recomputed(end, &share.activity) {
            self.delete_all(spikes.files(SPIKES).chain(state.files(STATE)).map(|(key, _)| key).collect())
                .await?;
            return Err(violation.into());
        }
        let state = (state.bytes() > 0).then_some(state);
        let record = Record::Repair(Repair { spikes, state, activity: share.activity });
        while self.append(history, record.clone()).await? == Appended::Lost {
            self.refresh(history).await?;
        }
        Ok(())
    }
}
