//! When a machine that has been asked to stop may leave. The leader's side is in `leader::closing`.

use tokio::time::Instant;

use super::Protocol;
use crate::{Event, Interrupt};

/// A recovery that fails again and again seems to make progress each time. After so many epochs that counts no more.
const MOST_EPOCHS_IN_A_STOP: u32 = 5;

impl Protocol<'_> {
    pub fn handle_stop_request(&mut self, interrupt: Interrupt) {
        let known = &mut self.known;
        known.heartbeat.has_lost_controller |= interrupt == Interrupt::ControllerLost;
        self.stop_deadline.get_or_insert(Instant::now() + known.settings.grace);
        (known.heartbeat.leaving, known.news.is_unwritten) = (true, true);
    }

    /// A large state takes longer to save than the grace, which therefore begins anew with each sign of progress.
    pub(super) fn extend_stop(&mut self) {
        let known = &self.known;
        let leader = known.log.leader().and_then(|leader| known.view().heartbeat(leader.id));
        // A machine that cannot read the log may have been left out since, and must not wait for the stops of others.
        let leader = leader.filter(|it| it.epoch == known.log.latest_epoch);
        let earlier = self.closing_progress;
        self.closing_progress = earlier.max(leader.and_then(|it| Some((it.epoch, it.closing_progress?))));
        let epoch_of = |progress: Option<(u64, u64)>| progress.map(|(epoch, _)| epoch);
        let is_new_epoch = epoch_of(earlier) != epoch_of(self.closing_progress);
        self.epochs_in_stop += u32::from(is_new_epoch && self.stop_deadline.is_some());
        if earlier.is_some()
            && earlier < self.closing_progress
            && self.epochs_in_stop <= MOST_EPOCHS_IN_A_STOP
        {
            self.stop_deadline
                .iter_mut()
                .for_each(|deadline| *deadline = Instant::now() + known.settings.grace);
        }
    }

    /// Says so if it leaves with steps that the run could not commit.
    pub(super) fn report_unsaved_steps(&mut self) {
        let known = &mut self.known;
        if let Some(why) =
            self.leadership.held_up.as_ref().filter(|_| known.view().has_unsaved_steps(&known.heartbeat))
        {
            let committed_ms = known.network.time_ms(known.log.committed);
            known.report(Event::Warning(format!(
                "the steps after {committed_ms} ms are not committed, and a resume takes them again: the run was waiting {why}"
            )));
        }
    }

    /// Whether it was asked to stop, and no window waits for it any more, or can be committed in time.
    pub(super) fn may_stop(&self) -> bool {
        let (Some(deadline), known) = (self.stop_deadline, &self.known) else { return false };
        let (me, view) = (known.id(), known.view());
        let takes_part = known.leads() || view.takes_part(me);
        let has_nothing_to_save = known.heartbeat.is_still_building
            && view.epoch.is_some_and(|epoch| view.committed >= epoch.reached());
        let leader = known.log.leader().and_then(|leader| view.heartbeat(leader.id));
        let is_dismissed =
            leader.is_some_and(|it| it.epoch == known.log.latest_epoch && it.dismissed.contains(&me));
        !takes_part
            || has_nothing_to_save
            || is_dismissed
            || self.leadership.has_nothing_to_save(known)
            || Instant::now() >= deadline
    }
}
