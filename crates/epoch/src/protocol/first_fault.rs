//! Finding the first step that the model cannot take, whichever rank has told of one first.
//!
//! A rank that meets a dead end only goes on forwarding spikes. The leader's schedule names that step, and each other rank goes
//! that far, on the spikes that were sent before it. It then tells of an earlier dead end, or that it has none.

use tokio::time::Instant;

use super::Protocol;
use crate::DeadEnd;
use crate::heartbeat::Heartbeat;

impl Protocol<'_> {
    /// The dead end with which to end the run, once all ranks have been heard. If a machine is lost, stopped or held up before that, it is
    /// the first that is known.
    pub fn settled_dead_end(&mut self) -> Option<DeadEnd> {
        let (known, view) = (&self.known, self.known.view());
        let own = known.heartbeat.dead_end.as_ref();
        let first = if known.leads() { view.first_dead_end() } else { own }?;
        let latest = known.log.latest_epoch;
        let (epoch, since) = *self.dead_end_heard.get_or_insert((latest, Instant::now()));
        let has_answered = |it: &Heartbeat| it.epoch == epoch && it.has_heard_all_ranks;
        let is_complete = known.leads()
            && known.log.workers().all(|it| view.heartbeat(it.process.id).is_some_and(has_answered));
        // A leader that is gone may have left its verdict in the log, so a follower first tries to take over.
        let is_cut_short = epoch != latest
            || known.leads() && self.leadership.is_epoch_over(known)
            || since.elapsed() >= known.settings.grace
            || known.heartbeat.leaving
            || view.is_stopping();
        (is_complete || is_cut_short).then(|| first.clone())
    }
}
