//! A member's part in an epoch: load, begin, and save each window that the ranks finish.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::{EncodedWindow, LogSummary, SavedState};
use tokio::time::Instant;

use super::errands::Lane;
use super::{Done, Machine};
use crate::notice::Saved;
use crate::{Assignment, Crew, Error, Event, Order, Report, Term, Timing};

/// A crew that fails this often without a commit will not do better next time.
const MOST_CREW_FAILURES: u32 = 6;

/// Smaller windows are saved side by side, since their time is mostly latency. A larger one goes alone: sharing the
/// bandwidth with later windows would only delay its commit, until the ranks have to stop.
const LARGE_WINDOW_BYTES: u64 = 1 << 20;

pub(super) struct Duty {
    term: Term,
    /// Among the members.
    place: usize,
    /// Among those of them that save a share of each window.
    share: usize,
    /// The log to load from, until the ranks have begun.
    loading: Option<LogSummary>,
    /// The end of the last window that the ranks have finished.
    finished: Step,
    /// By their ends. There are few, because ranks wait for commits.
    unsaved: BTreeMap<Step, (Rc<EncodedWindow>, Timing)>,
}

impl<C: Crew> Machine<'_, C> {
    /// Drops all that belongs to earlier epochs.
    pub(super) fn enter(&mut self, term: &Term) {
        let had_duty = self.drop_duty();
        self.notice.enter(term.number);
        self.has_news = true;
        let place = term.working_places().enumerate().find(|&(_, place)| {
            let member = &term.members[place];
            (member.process.id, member.crew) == (self.notice.id(), self.notice.crew)
        });
        self.duty = place.map(|(share, place)| Duty {
            share,
            term: term.clone(),
            place,
            loading: Some(self.ledger.log.clone()),
            finished: term.start,
            unsaved: BTreeMap::new(),
        });
        if had_duty && self.duty.is_none() {
            self.crew.order(Order::Halt);
        }
    }

    fn drop_duty(&mut self) -> bool {
        self.errands.cancel(|lane| matches!(lane, Lane::Load | Lane::Save(_)));
        self.duty.take().is_some()
    }

    pub(super) fn do_duty(&mut self) {
        let store = self.store;
        let Some(Duty { term, place, share, loading, unsaved, .. }) = &self.duty else { return };
        if let (Some(log), Some(plan)) = (loading.clone(), &term.charter.plan)
            && self.errands.is_due(Lane::Load, Duration::ZERO)
        {
            let network = &self.experiment.network;
            let neurons: Vec<_> = term.ranks_of(*place).flat_map(|rank| plan.owned(network, rank)).collect();
            let load = async move { store.load_state(&log, &neurons).await.map(Done::Loaded) };
            self.errands.start(Lane::Load, load);
        }
        for (&end, (window, timing)) in unsaved {
            if self.errands.is_due(Lane::Save(end), Duration::ZERO) {
                let (epoch, share, window, timing) = (term.number, *share, window.clone(), timing.clone());
                self.errands.start(Lane::Save(end), async move {
                    let share = store.save(epoch, share, end, &window).await?;
                    Ok(Done::Saved(Box::new(Saved { share, timing })))
                });
            }
            if window.bytes() > LARGE_WINDOW_BYTES {
                break;
            }
        }
    }

    pub(super) fn begin(&mut self, state: SavedState) {
        let Some(Duty { term, place, loading, .. }) = &mut self.duty else { return };
        let Some(plan) = term.charter.plan.clone() else { return };
        *loading = None;
        self.ledger.term_began = Instant::now();
        self.crew.order(Order::Begin(Box::new(Assignment {
            epoch: term.number,
            plan,
            ranks: term.ranks_of(*place),
            addresses: term.addresses(),
            secret: self.secret,
            start: term.start,
            until: term.until,
            window: term.window,
            states: (term.start > 0).then_some(state.states),
            tail: state.tail,
        })));
    }

    /// Lets the leader know that a window is durable.
    pub(super) fn announce(&mut self, saved: Saved) {
        let end = saved.share.end;
        self.errands.cancel(|lane| lane == Lane::Save(end));
        if self.duty.as_mut().and_then(|duty| duty.unsaved.remove(&end)).is_some() {
            self.notice.saved.push(saved);
            self.has_news |= self.leader.is_none();
        }
    }

    /// Lets the ranks go further, after a commit.
    pub(super) fn release(&mut self) {
        let committed = self.ledger.committed;
        self.notice.saved.retain(|saved| saved.share.end > committed);
        if self.duty.is_some() || self.stands_by() {
            self.crew_failures = 0;
        }
        if self.duty.is_some() {
            self.crew.order(Order::Committed(committed));
        }
    }

    /// The end of the window in progress, if this machine is a member.
    pub(super) fn window_in_progress(&self) -> Option<Step> {
        if let Some(duty) = &self.duty {
            return Some(duty.term.window_end(duty.finished));
        }
        // One that stands by computes nothing. Its leaving still ends the epoch if it leads, or if too few are left.
        let term = self.ledger.term.as_ref().filter(|_| self.stands_by())?;
        let steps = term.workers().filter_map(|worker| self.watch.notice(worker.process.id)?.step);
        Some(term.window_end(steps.fold(self.ledger.committed, Step::max)))
    }

    pub(super) fn hear(&mut self, report: Report) -> Result<(), Error> {
        let current = |epoch| move |duty: &&mut Duty| duty.term.number == epoch;
        match report {
            Report::Ready(listeners) => (self.notice.listeners, self.has_news) = (Some(listeners), true),
            Report::Window { epoch, end, outputs, efforts } => {
                if let Some(duty) = self.duty.as_mut().filter(current(epoch)) {
                    let window = Rc::new(outputs.into_iter().collect());
                    duty.unsaved.insert(
                        end,
                        (window, Timing::from_efforts(duty.term.ranks_of(duty.place).start, &efforts)),
                    );
                    duty.finished = end;
                    self.notice.step = self.notice.step.max(Some(end));
                }
            }
            Report::Progress { epoch, step, waiting_for } => {
                if self.duty.as_mut().filter(current(epoch)).is_some() {
                    (self.notice.step, self.notice.waiting_for) = (Some(step), waiting_for);
                    (self.on_event)(Event::Progress { step, waiting_for });
                }
            }
            Report::LinkBroken { epoch, peer } => {
                let Some(duty) = self.duty.as_mut().filter(current(epoch)) else { return Ok(()) };
                let own = duty.term.ranks_of(duty.place);
                let was_whole = !self.notice.unreachable.iter().any(|rank| own.contains(rank));
                if !self.notice.unreachable.contains(&peer) {
                    self.notice.unreachable.push(peer);
                    self.has_news = true;
                }
                if own.contains(&peer) && was_whole {
                    self.count_failure(&format!("rank {peer} cannot be reached from its own machine"))?;
                }
            }
            Report::Lost { reason } => {
                // A dying rank breaks its links first, and that has been counted.
                let counted = self.duty.as_ref().is_some_and(|duty| {
                    self.notice.unreachable.iter().any(|rank| duty.term.ranks_of(duty.place).contains(rank))
                });
                self.crew_failures = self.crew_failures.saturating_sub(counted.into());
                self.drop_duty();
                self.notice.crew += 1;
                (self.notice.listeners, self.has_news) = (None, true);
                self.count_failure(&reason)?;
                (self.on_event)(Event::Warning(format!("{reason}; starting this machine's ranks afresh")));
            }
            Report::Fatal { reason } => return Err(Error::Crew(reason)),
        }
        Ok(())
    }

    fn count_failure(&mut self, reason: &str) -> Result<(), Error> {
        self.crew_failures += 1;
        if self.crew_failures < MOST_CREW_FAILURES {
            return Ok(());
        }
        Err(Error::Crew(format!(
            "the ranks failed {MOST_CREW_FAILURES} times without a commit; last, {reason}"
        )))
    }
}
