//! When a machine that has been asked to stop may leave. The leader's side is in `leader::closing`.

use std::time::Duration;

use ranvier_model::{Network, Step};
use tokio::time::Instant;

use super::{Knowledge, Protocol};
use crate::{Event, Interrupt, Member};

/// A recovery that fails again and again seems to make progress each time. After so many epochs that counts no more, and
/// after twice as many the time that it has earned is void.
const MOST_EPOCHS_IN_A_STOP: u32 = 5;

/// A follower hears of progress at most so much later than its leader.
const DELAY_OF_NEWS: Duration = Duration::from_secs(2);

/// A silent leader takes one timeout to be given up, and its successor needs as long to give up the others and to gather the rest.
const TIMEOUTS_IN_A_GRACE: u32 = 3;

/// How long a stop waits for a sign of progress.
pub(super) fn grace(known: &Knowledge) -> Duration {
    known.settings.grace.max(TIMEOUTS_IN_A_GRACE * known.intervals().timeouts.store)
}

/// How much longer than that it waits in a run that has slowed down, where each call on the store can take seconds.
fn added_by_slowdown(known: &Knowledge) -> Duration {
    let intervals = known.intervals();
    (TIMEOUTS_IN_A_GRACE * intervals.slowdown * intervals.usual_direct_timeout()).saturating_sub(grace(known))
}

/// The steps that a machine's stop has to commit.
#[derive(Default)]
pub(crate) struct OwedSteps {
    through: Step,
    /// What the run was last waiting for.
    waiting: Option<String>,
}

impl OwedSteps {
    /// For a machine that leaves with so many steps `committed`, if those are not all.
    pub fn warning(&self, network: &Network, committed: Step) -> Option<Event> {
        let why = self.waiting.as_ref().map_or(String::new(), |why| format!(": the run was waiting {why}"));
        let committed_ms = network.time_ms(committed);
        (committed < self.through).then(|| {
            Event::Warning(format!(
                "the steps after {committed_ms} ms are not committed, and a resume takes them again{why}"
            ))
        })
    }
}

/// What leaders have said of the way to a stop's last commit.
#[derive(Default)]
pub(super) struct ClosingProgress {
    /// The most so far, after the number of its epoch, and when that was heard.
    most: Option<((u64, u64), Instant)>,
    later_epochs: u32,
    /// A leader has waited out its grace. The next one only tries the same again.
    has_stalled: bool,
    /// What doubled timeouts and a slowdown have added to the grace since the last progress.
    added: Duration,
    /// The latest epoch when this machine was asked to stop, and its deadline then.
    asked: Option<(u64, Instant)>,
}

impl ClosingProgress {
    /// Whether what a leader has `told` earns the stop more time.
    fn advances_to(&mut self, told: Option<(u64, u64)>, grace: Duration) -> bool {
        let Some(told) = told.filter(|&told| self.most.is_none_or(|(most, _)| most < told)) else {
            return false;
        };
        let Some(((epoch, _), heard)) = self.most.replace((told, Instant::now())) else {
            // Most of the grace may have gone into giving up lost machines.
            return self.asked.is_some_and(|(epoch, _)| epoch < told.0);
        };
        if epoch < told.0 {
            self.later_epochs += 1;
            self.has_stalled |= heard.elapsed() + DELAY_OF_NEWS >= grace + self.added;
        }
        self.later_epochs < MOST_EPOCHS_IN_A_STOP && !self.has_stalled
    }

    fn is_in_vain(&self) -> bool {
        self.later_epochs >= 2 * MOST_EPOCHS_IN_A_STOP
            && self.asked.is_some_and(|(_, first_deadline)| Instant::now() >= first_deadline)
    }
}

impl Protocol<'_> {
    pub fn handle_stop_request(&mut self, interrupt: Interrupt) {
        let known = &mut self.known;
        known.heartbeat.has_lost_controller |= interrupt == Interrupt::ControllerLost;
        let deadline = *self.stop_deadline.get_or_insert(Instant::now() + grace(known));
        self.closing_progress.asked.get_or_insert((known.log.latest_epoch, deadline));
        (known.heartbeat.leaving, known.news.is_unwritten) = (true, true);
    }

    /// A large state takes longer to save than the grace, which therefore begins anew with each sign of progress.
    pub(super) fn extend_stop(&mut self) {
        self.known.heartbeat.added_patience = self.known.detector.added_patience();
        let (known, grace) = (&self.known, grace(&self.known));
        let leader = known.log.leader().and_then(|leader| known.view().heartbeat(leader.id));
        // A machine that cannot read the log may have been left out since, and must not wait for the stops of others.
        let leader = leader.filter(|it| it.epoch == known.log.latest_epoch);
        let told = leader.and_then(|it| Some((it.epoch, it.closing_progress?)));
        if told.is_none() && self.stop_deadline.is_none() {
            self.closing_progress = ClosingProgress::default();
        }
        if self.closing_progress.advances_to(told, grace) {
            self.stop_deadline.iter_mut().for_each(|deadline| *deadline = Instant::now() + grace);
            self.closing_progress.added = Duration::ZERO;
        }
        if let Some(deadline) = &mut self.stop_deadline {
            let patience =
                leader.map_or(Duration::ZERO, |it| it.added_patience).max(known.heartbeat.added_patience);
            let more = (patience + added_by_slowdown(known)).saturating_sub(self.closing_progress.added);
            *deadline += more;
            self.closing_progress.added += more;
        }
    }

    /// A rollback does not lessen what is owed. But the run goes on without a machine that it has left out, and a script
    /// that is gone can repeat no step. One that stands by has none, unless it hands its neurons over.
    pub(super) fn note_owed_steps(&mut self) {
        let (known, view, owed) = (&self.known, self.known.view(), &mut self.owed_steps);
        let is_idle = |it: &Member| it.process.id == known.id() && it.stands_by && !it.hands_over;
        let is_owing = known.heartbeat.leaving
            && !known.heartbeat.has_lost_controller
            && !view.epoch.is_some_and(|epoch| epoch.members.iter().any(is_idle));
        owed.through =
            if is_owing { view.steps_taken(view.me).map_or(0, |it| it.max(owed.through)) } else { 0 };
        owed.waiting = self.leadership.held_up.clone().or(known.heartbeat.waiting.clone());
    }

    /// Whether it was asked to stop, and no window waits for it any more, or can be committed in time.
    pub(super) fn may_stop(&self) -> bool {
        let (Some(deadline), known) = (self.stop_deadline, &self.known) else { return false };
        let (me, view) = (known.id(), known.view());
        let has_nothing_to_save = known.heartbeat.is_still_building
            && view.epoch.is_some_and(|epoch| view.committed >= epoch.reached());
        let leader = known.log.leader().and_then(|leader| view.heartbeat(leader.id));
        let is_dismissed =
            leader.is_some_and(|it| it.epoch == known.log.latest_epoch && it.dismissed.contains(&me));
        // The leader may be handing neurons over to this machine right now. Its leaving would then be a loss.
        let may_be_joining = !known.can_keep_work
            && leader.is_some_and(|it| {
                it.mpi_job == known.heartbeat.mpi_job && known.detector.has_shown_life(it.id())
            });
        !(known.leads() || view.takes_part(me) || may_be_joining)
            || has_nothing_to_save
            || is_dismissed
            || self.leadership.has_nothing_to_save(known)
            || Instant::now() >= deadline
            || self.closing_progress.is_in_vain()
    }
}
