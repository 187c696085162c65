//! A machine's part in the epochs: beginning each, and keeping its ranks and the leader informed of each other.

use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::{Commit, RunId, SavedState, StateReader};
use tokio::time::Instant;

use super::kept_work::KeptWork;
use super::knowledge::{Action, Knowledge};
use super::loading::Loading;
use super::probing::Stall;
use super::saver::Saver;
use crate::heartbeat::Heartbeat;
use crate::recovery::Paused;
use crate::{Assignment, Command, Epoch, Error, Event, Origin, RankEvent, Schedule, Settings};

/// Ranks that fail this often without a commit will not do better next time.
const MOST_RANK_FAILURES: u32 = 6;

/// What the ranks have said takes far less than this to reach their machine.
const WORD_FROM_RANKS: Duration = Duration::from_millis(250);

pub(crate) struct Membership {
    /// Set while this machine's ranks take part in the latest epoch.
    current: Option<Participation>,
    /// Set while they have work that the saver has not dropped, which is also during a change of leader.
    work: Option<KeptWork>,
    pub saver: Saver,
    /// Whether it has committed a window together with others, which shows that they can reach it.
    pub(super) has_committed_with_others: bool,
    /// Since the last commit of an epoch that this machine was a member of.
    rank_failures: u32,
}

struct Participation {
    /// Those who only hand their neurons over count as working here.
    epoch: Epoch,
    /// Among the members.
    place: usize,
    /// Until all state has been sent to the ranks.
    loading: Option<Loading>,
    /// What the ranks were last told.
    schedule: Schedule,
    stall: Stall,
    /// When it learnt of a stop, its own or another's.
    asked_at: Option<Instant>,
    /// How many ranks have said whether they have met a dead end.
    ranks_heard: usize,
}

impl Membership {
    pub(super) fn new(run: RunId, settings: &Settings) -> Self {
        Self {
            current: None,
            work: None,
            saver: Saver::new(run, settings),
            has_committed_with_others: false,
            rank_failures: 0,
        }
    }

    pub fn is_member(&self) -> bool {
        self.current.is_some()
    }

    /// Begins this machine's part in `epoch`. All that belongs to earlier ones is dropped, unless a recovery goes on
    /// with it. What a handover needs of it is in the log.
    pub(super) fn enter(&mut self, known: &mut Knowledge, epoch: &Epoch) {
        if epoch.members.is_empty() && self.work.is_some() {
            return self.pause(known, epoch);
        }
        let (last, work) = (self.current.take().map(|last| last.epoch), self.work.take());
        (known.heartbeat.paused, known.heartbeat.awaits_first_neurons) = (None, false);
        known.heartbeat.enter(epoch.number);
        let (me, committed) = ((known.id(), known.heartbeat.restarts), known.log.committed);
        let with_givers = epoch.while_handing_over(committed).into_owned();
        let place = with_givers
            .working_places()
            .find(|&it| (with_givers.members[it].process.id, with_givers.members[it].restarts) == me);
        let key =
            place.zip(epoch.metadata.keys.as_ref()).and_then(|(place, keys)| known.keys.open(keys, place));
        let (Some(place), Some(key), Some(plan)) = (place, key, with_givers.metadata.plan.clone()) else {
            self.roll_back(known);
            if last.is_some() || work.is_some() {
                known.command(Command::Halt);
            }
            return;
        };

        let Epoch { number, start, until, window, .. } = *epoch;
        let (ranks, mut schedule) = (with_givers.ranks_of(place), epoch.first_schedule());
        let work =
            KeptWork::new(work, epoch, ranks.clone().map(|rank| plan.owned(known.network, rank)).collect());
        let (kept_epochs, neurons) = (work.earlier_epochs(), work.to_load());
        known.heartbeat.awaits_first_neurons = epoch.handover.is_some() && work.holds_no_neurons();
        if kept_epochs == 0 {
            self.roll_back(known);
        }
        match epoch.working_places().position(|working| working == place) {
            Some(share) => {
                self.saver.join(number, share, epoch.workers().count(), ranks.clone());
                self.work = Some(work);
            }
            None => schedule.limit = start,
        }
        if kept_epochs > 0 {
            known.actions.push(Action::CancelLoad);
            known.news.saved.clear();
            self.saver.inherit(std::mem::take(&mut known.heartbeat.saved));
        }
        let earlier = known.log.earlier_epoch.as_ref().filter(|_| epoch.handover.is_some());
        let (origin, loading) = match earlier
            .and_then(|earlier| Some((earlier, earlier.metadata.plan.clone()?)))
        {
            Some((earlier, plan)) => (
                Origin::Handover { plan, places: earlier.ids().map(|id| with_givers.place_of(id)).collect() },
                None,
            ),
            None if start == 0 => (Origin::Model, None),
            None => {
                (Origin::Store, StateReader::of_last_commit(&known.log.summary, &neurons).map(Loading::new))
            }
        };
        let addresses = with_givers.addresses();
        self.current = Some(Participation {
            epoch: with_givers,
            place,
            loading,
            schedule: schedule.clone(),
            stall: Stall::beginning_an_epoch(last.is_some_and(|last| last.start >= start)),
            asked_at: None,
            ranks_heard: 0,
        });
        known.command(Command::Begin(Box::new(Assignment {
            run: known.log.summary.run(),
            past: known.past.clone(),
            epoch: number,
            plan,
            ranks,
            working: epoch.workers_with_ranks().map(|(_, ranks)| ranks).collect(),
            addresses,
            secret: epoch.secret(&key),
            start,
            until,
            committed,
            committed_in: known.log.committed_in,
            carried: epoch.carried.as_ref().map_or(start, |carried| carried.end),
            window,
            keep: epoch.keep.clone(),
            schedule,
            origin,
            keeps_spikes: !known.is_standalone() && known.can_keep_work,
            kept_epochs,
            copies: epoch.metadata.recovery.as_ref().map(|it| it.copies.clone()).unwrap_or_default(),
        })));
    }

    /// Begins an `epoch` that is over already, if the ranks have worked in the one before.
    pub(super) fn pass(&mut self, known: &mut Knowledge, epoch: &Epoch) {
        if self.current.as_ref().is_some_and(|current| current.epoch.number + 1 == epoch.number) {
            self.enter(known, epoch);
        }
    }

    /// Has the ranks wait for the epoch that follows a new leader's `claim`. Saving goes on meanwhile.
    fn pause(&mut self, known: &mut Knowledge, claim: &Epoch) {
        if let Some(Participation { epoch, schedule, .. }) = self.current.take() {
            let step = known.heartbeat.reached(known.log.committed).unwrap_or(epoch.start);
            known.heartbeat.paused = Some(Paused { epoch: epoch.number, step, ends: schedule.ends });
            known.actions.push(Action::CancelLoad);
            known.command(Command::Pause);
        }
        known.heartbeat.enter(claim.number);
    }

    /// Drops what has been computed since the last commit.
    fn roll_back(&mut self, known: &mut Knowledge) {
        self.work = None;
        known.actions.push(Action::CancelTransfers);
        self.saver.roll_back(known.log.committed);
        (known.heartbeat.saved, known.heartbeat.saved_so_far) = (Vec::new(), None);
        known.heartbeat.unsaved_counts.clear();
        known.news.saved.clear();
    }

    /// The reader of the state that the ranks are ready for, if they are.
    pub fn state_to_load(&self) -> Option<&StateReader> {
        self.current.as_ref()?.loading.as_ref()?.reader_if_due()
    }

    /// Passes a `batch` of state on to the ranks. The `reader` has the rest.
    pub fn handle_loaded(&mut self, known: &mut Knowledge, batch: Vec<SavedState>, reader: StateReader) {
        let Some(current) = &mut self.current else { return };
        let Some(loading) = current.loading.take() else { return };
        current.loading = loading.after(&batch, reader);
        // A state that comes in one batch is not worth a word.
        let share =
            current.loading.as_ref().map(Loading::share).or(known.heartbeat.loaded_share.and(Some(1.0)));
        known.heartbeat.loaded_share = share;
        share.into_iter().for_each(|share| known.report(Event::Loading { share }));
        batch.into_iter().for_each(|state| known.command(Command::Load(state)));
        if current.loading.is_none() {
            known.command(Command::Start);
        }
    }

    /// Tells the leader, through the heartbeat, which windows are durable and whether the ranks stand still.
    pub fn publish_progress(&mut self, known: &mut Knowledge) {
        known.heartbeat.has_slow_calls = self.saver.has_slow_calls();
        known.heartbeat.last_write = self.saver.last_write;
        known.heartbeat.saved.extend(self.saver.take_saved());
        known.heartbeat.saved.sort_by_key(|saved| saved.share.end);
        if let Some(so_far) = self.saver.take_saved_so_far() {
            known.heartbeat.saved_so_far = Some(so_far);
            known.news.is_unwritten |= !known.leads();
        }
        // A machine that has run far ahead need not hurry to say so.
        let mut next_two = known.heartbeat.saved.iter().take(2);
        known.news.is_unwritten |=
            !known.leads() && next_two.any(|it| !known.news.saved.contains(&it.share.end));

        let Some(Participation { epoch, place, stall, .. }) = &mut self.current else { return };
        let is_stalled = stall.is_noticeable() && known.heartbeat.waiting_for.is_some();
        known.news.is_unwritten |=
            std::mem::replace(&mut known.heartbeat.is_stalled, is_stalled) != is_stalled;
        let probe = stall.next_probe(epoch, *place, known.heartbeat.waiting_for, known.intervals());
        known.actions.extend(probe.map(Action::Probe));
    }

    /// Passes the leader's latest schedule on to the ranks.
    pub(super) fn follow_schedule(&mut self, known: &mut Knowledge) {
        let Some(current) = self.current.as_mut().filter(|it| !it.only_hands_over()) else { return };
        let leader = known.view().heartbeat(current.epoch.metadata.leader.id);
        let schedule = leader.and_then(|heartbeat| heartbeat.schedule.as_ref());
        if let Some(new) = schedule.filter(|it| it.epoch == current.epoch.number && **it != current.schedule)
        {
            current.schedule = new.clone();
            known.command(Command::Schedule(new.clone()));
        }
    }

    /// Forgets what a commit has made needless, and tells the ranks of it.
    pub(super) fn handle_commit(&mut self, known: &mut Knowledge, commit: &Commit, shares: usize) {
        known.heartbeat.saved.retain(|saved| saved.share.end > commit.end());
        known.heartbeat.saved_so_far.take_if(|saved| saved.share.start < commit.end());
        self.saver.committed(commit.start..commit.end());
        if self.is_member() || known.stands_by() {
            self.rank_failures = 0;
        }
        let Some(current) = &self.current else { return };
        self.has_committed_with_others |= shares > 1;
        if current.only_hands_over() && commit.end() > current.epoch.start {
            self.current = None;
            known.heartbeat.enter(known.heartbeat.epoch);
            known.command(Command::Halt);
        } else {
            known.command(Command::Committed(commit.end()));
        }
    }

    /// A repair may cut the state into other parts, so a load cannot go on there. It takes a new epoch to begin it again.
    pub(super) fn handle_repair(&self, known: &mut Knowledge) {
        let loading = self.current.as_ref().and_then(|current| current.loading.as_ref());
        if loading.is_some_and(|loading| loading.is_superseded_in(&known.log.summary)) {
            (known.heartbeat.must_load_again, known.news.is_unwritten) = (true, true);
        }
    }

    /// Says in the heartbeat whether a stop has found the ranks still building. Word that they have begun may be on its
    /// way up to this process, and is given a moment to arrive.
    pub(super) fn publish_building(&mut self, known: &mut Knowledge) {
        let is_building = self.current.as_mut().is_some_and(|current| {
            let is_asked = known.heartbeat.leaving || current.schedule.is_last;
            is_asked
                && current.asked_at.get_or_insert_with(Instant::now).elapsed() >= WORD_FROM_RANKS
                && known.heartbeat.position.is_none()
        });
        known.news.is_unwritten |=
            std::mem::replace(&mut known.heartbeat.is_still_building, is_building) != is_building;
    }

    pub fn handle_rank_event(&mut self, known: &mut Knowledge, mut event: RankEvent) -> Result<(), Error> {
        let current =
            self.current.as_mut().filter(|current| event.epoch_mut().copied() == Some(current.epoch.number));
        match (event, current) {
            (RankEvent::Ready(listeners), _) => {
                (known.heartbeat.listeners, known.news.is_unwritten) = (Some(listeners), true)
            }
            (RankEvent::Lost { reason }, _) => {
                // A dying rank breaks its links first, and that has been counted.
                let counted =
                    self.current.take().is_some_and(|it| it.has_broken_inner_link(&known.heartbeat));
                self.rank_failures = self.rank_failures.saturating_sub(counted.into());
                self.roll_back(known);
                known.heartbeat.restarts += 1;
                (known.heartbeat.listeners, known.news.is_unwritten) = (None, true);
                self.count_failure(&reason)?;
                known.report(Event::Warning(format!("{reason}; starting this machine's ranks afresh")));
            }
            (RankEvent::Refused { machine }, _) => known.detector.note_refusal(machine),
            (RankEvent::DeadEnd(dead_end), _) => {
                known.heartbeat.dead_end =
                    known.heartbeat.dead_end.take().into_iter().chain([dead_end]).min();
                known.news.is_unwritten = true;
                self.current.iter_mut().for_each(|current| current.note_last_word_of_a_rank(known));
            }
            (RankEvent::NoDeadEnd { .. }, Some(current)) => current.note_last_word_of_a_rank(known),
            (RankEvent::Fatal { reason }, _) => return Err(Error::LocalRanks(reason)),
            // A recovery goes on with the windows of earlier epochs.
            (RankEvent::Piece(piece), current) => {
                if let Some((end, current)) = self.saver.push(*piece).zip(current) {
                    current.note_step(known, end);
                }
                if known.log.epoch.as_ref().is_some_and(|epoch| epoch.window.is_none()) {
                    known.heartbeat.unsaved_counts = self.saver.unsaved_counts();
                }
            }
            (RankEvent::Reply(_), _) | (_, None) => {}
            (RankEvent::Loaded { neurons, .. }, Some(current)) => {
                current.loading.iter_mut().for_each(|loading| loading.acknowledge(neurons));
            }
            (RankEvent::Position { position, .. }, Some(current)) => {
                let limit = Some(current.schedule.limit).filter(|&limit| limit < current.epoch.until);
                let delay = 3 * known.intervals().linked_heartbeat() / 2;
                let earlier = known.heartbeat.position.replace(position);
                (known.heartbeat.awaits_first_neurons, known.log.meter.has_begun) = (false, true);
                self.work.iter_mut().filter(|_| earlier.is_none()).for_each(KeptWork::note_begun);
                known.news.is_unwritten |= position.is_urgent(earlier, limit, delay) && !known.leads();
            }
            (RankEvent::Progress { step, waiting_for, standstill, .. }, Some(current)) => {
                current.note_step(known, step);
                (known.heartbeat.waiting_for, known.heartbeat.standstill) = (waiting_for, standstill);
                known.report(Event::Progress { step, waiting_for });
            }
            (RankEvent::Effort { rank, effort, .. }, Some(_)) => {
                known.heartbeat.efforts.insert(rank, effort);
                // A machine that has just paused may do so again before its next regular heartbeat, and the leader cannot
                // judge it without its efforts. In a large run that could be all machines at once.
                let has_just_paused =
                    known.detector.since_own_pause().is_some_and(|it| it < known.intervals().heartbeat);
                known.news.is_unwritten |= has_just_paused && !known.is_large_run();
            }
            (RankEvent::LinkBroken { peer, .. }, Some(current)) => {
                let was_whole = !current.has_broken_inner_link(&known.heartbeat);
                if known.heartbeat.unreachable.is_empty() {
                    current.stall.note_broken_connection(peer);
                }
                if !known.heartbeat.unreachable.contains(&peer) {
                    known.heartbeat.unreachable.push(peer);
                    known.news.is_unwritten = true;
                }
                if was_whole && current.has_broken_inner_link(&known.heartbeat) {
                    self.count_failure(&format!("rank {peer} cannot be reached from its own machine"))?;
                }
            }
            (RankEvent::BuildFailed { reason, .. }, Some(current)) => {
                // Its other ranks are likely to say the same.
                if !std::mem::replace(&mut known.heartbeat.must_build_again, true) {
                    known.news.is_unwritten = true;
                    // Such epochs end with their stop, and a machine that was not stopped has to keep its work.
                    if !current.epoch.is_paged() {
                        self.count_failure(&reason)?;
                    }
                    known.report(Event::Warning(format!("{reason}; trying again")));
                }
            }
            (RankEvent::CannotKeep { reason, .. }, Some(_)) => {
                if !std::mem::replace(&mut known.heartbeat.must_roll_back, true) {
                    self.roll_back(known);
                    known.news.is_unwritten = true;
                    known.report(Event::Warning(format!("{reason}; the run goes back to the last commit")));
                }
            }
            (RankEvent::Probed { unanswered, .. }, Some(current)) => {
                if current.stall.was_probed() && unanswered != known.heartbeat.unanswered {
                    (known.heartbeat.unanswered, known.news.is_unwritten) = (unanswered, true);
                }
            }
        }
        Ok(())
    }

    fn count_failure(&mut self, reason: &str) -> Result<(), Error> {
        self.rank_failures += 1;
        if self.rank_failures < MOST_RANK_FAILURES {
            return Ok(());
        }
        Err(Error::LocalRanks(format!(
            "the ranks failed {MOST_RANK_FAILURES} times without a commit; last, {reason}"
        )))
    }
}

impl Participation {
    fn note_last_word_of_a_rank(&mut self, known: &mut Knowledge) {
        self.ranks_heard += 1;
        if self.ranks_heard == self.epoch.ranks_of(self.place).len() {
            (known.heartbeat.has_heard_all_ranks, known.news.is_unwritten) = (true, true);
        }
    }

    fn only_hands_over(&self) -> bool {
        self.epoch.members[self.place].hands_over
    }

    /// Whether one of this machine's ranks cannot reach another of them.
    fn has_broken_inner_link(&self, heartbeat: &Heartbeat) -> bool {
        let own = self.epoch.ranks_of(self.place);
        heartbeat.unreachable.iter().any(|rank| own.contains(rank))
    }

    /// All ranks have taken `step`. If that is further than before, whatever held them up has passed.
    fn note_step(&mut self, Knowledge { heartbeat, news, .. }: &mut Knowledge, step: Step) {
        if Some(step) > heartbeat.step {
            (heartbeat.step, heartbeat.waiting_for, heartbeat.loaded_share) = (Some(step), None, None);
            if heartbeat.unreachable.is_empty() {
                self.stall = Stall::beginning_now();
                news.is_unwritten |= !std::mem::take(&mut heartbeat.unanswered).is_empty();
            }
        }
    }
}
