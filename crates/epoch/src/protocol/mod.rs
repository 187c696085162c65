//! All that one machine decides. It does no I/O, and its state follows from the log, so it does not matter whose
//! record arrives there.
//!
//! The `driver` hands in what happens through the `handle_` methods, asks what to write and how soon, and carries out
//! the [`Action`]s. The parts share nothing but the machine's [`Knowledge`].

mod delays;
mod fault_search;
mod first_fault;
mod kept_work;
mod knowledge;
mod leadership;
mod loading;
mod log_view;
mod maintenance;
mod membership;
mod own_heartbeat;
mod planner;
mod probing;
mod saver;
mod self_tests;
mod slowing_down;
mod standing;
mod stepping_down;
mod stopping;
mod upload_limit;
mod watching;

use std::time::Duration;

use ranvier_model::Step;
use ranvier_store::{Commit, FollowedLog, FollowedRecord, Outline, Record};
use serde::Deserialize;
use tokio::time::Instant;

pub(crate) use self::fault_search::FailingTransfers;
pub(crate) use self::knowledge::{Action, Knowledge};
use self::leadership::Leadership;
pub(crate) use self::leadership::NextWrite;
pub(crate) use self::maintenance::Maintenance;
use self::membership::Membership;
use self::standing::LastAccount;
use self::stopping::{ClosingProgress, OwedSteps};
pub use self::upload_limit::PARTS_IN_FLIGHT;
use crate::cost::WindowCost;
use crate::intervals::SHORTEST_POLL;
use crate::rate_limit::RateLimit;
use crate::{Epoch, Error, Event, OPEN_END, Timing, address};

const IS_PAGING: &str = "the machines that are left cannot hold the model, so they page it to a file in TMPDIR until it is saved; \
    that may be slow, and Ctrl-C gives up the steps since the last commit";

/// For so long a large run does not say that it waits for machines. Each new count would be a heartbeat that all of them read.
const QUIET_GATHERING: Duration = Duration::from_millis(500);

pub(crate) struct Protocol<'a> {
    pub known: Knowledge<'a>,
    pub membership: Membership,
    pub leadership: Leadership<'a>,
    pub maintenance: Maintenance,
    /// When to leave, once it has been asked to stop, unless the last commit comes nearer by then.
    pub stop_deadline: Option<Instant>,
    closing_progress: ClosingProgress,
    pub owed_steps: OwedSteps,
    last_account: LastAccount,
    /// In which epoch it first heard of a dead end, and when.
    dead_end_heard: Option<(u64, Instant)>,
    began: Instant,
}

impl<'a> Protocol<'a> {
    pub fn new(known: Knowledge<'a>, rate_limit: Option<RateLimit>) -> Self {
        Self {
            membership: Membership::new(known.log.summary.run(), known.settings),
            leadership: Leadership::new(&known),
            maintenance: Maintenance::new(&known.log.summary),
            stop_deadline: None,
            dead_end_heard: None,
            began: Instant::now(),
            closing_progress: ClosingProgress::default(),
            owed_steps: OwedSteps::default(),
            last_account: LastAccount::new(),
            known: Knowledge { rate_limit, ..known },
        }
    }

    /// Takes in the new records of the log. Of their epochs it enters only the last.
    pub fn handle_records(&mut self, followed: &mut FollowedLog) -> Result<(), Error> {
        let (records, log) = (std::mem::take(&mut followed.unseen), &followed.summary);
        let mut window = self.known.log.summary.epoch().and_then(|epoch| epoch.window_steps);
        (self.known.log.summary, self.known.log.records) = (log.clone(), followed.records());
        // An epoch of a thousand machines takes a while to interpret, so the last one is kept for below.
        let mut interpreted: Option<Epoch> = None;
        for record in records {
            let record = match record {
                FollowedRecord::Whole(record) => record,
                FollowedRecord::Outlined(outline) => {
                    self.check_controller(interpreted.as_ref())?;
                    let cost = WindowCost::deserialize(&outline.commit.timing).unwrap_or_default();
                    self.handle_outline(&outline, &cost, window)?;
                    continue;
                }
            };
            match record {
                Record::Commit(commit) => {
                    self.check_controller(interpreted.as_ref())?;
                    self.handle_commit(&commit, window)?
                }
                Record::Epoch(record) => {
                    window = record.window_steps;
                    self.maintenance.epoch_began(&record);
                    let epoch = Epoch::of(&record)?;
                    self.heed_dead_end(&epoch)?;
                    // The ranks can keep their work in what follows a handover only if they have been told of that.
                    if let Some(passed) = interpreted.as_ref().filter(|it| it.handover.is_some()) {
                        self.membership.pass(&mut self.known, passed);
                    }
                    self.known.log.pass_epoch(&epoch, interpreted.take());
                    let is_member = epoch.members.iter().any(|member| member.process.id == self.known.id());
                    let goes_on_counting = self.known.log.meter.is_counting && !self.known.is_standalone();
                    self.known.log.meter.is_counting = is_member || goes_on_counting;
                    // All machines with the same address leave together, unless it has already proved to work.
                    if !self.membership.has_committed_with_others {
                        address::check(&epoch, self.known.id())?;
                    }
                    interpreted = Some(epoch);
                }
                // A script may change the model before every machine of its last launch has seen that one end.
                Record::Change(change) if change.step >= self.known.settings.until => return Ok(()),
                Record::Change(change) => {
                    let time_ms = self.known.network.time_ms(change.step);
                    let what = format!("another launch has just changed its model, at {time_ms} ms");
                    return Err(ranvier_request::Error::Different(vec![what]).into());
                }
                Record::Repair(_) => self.membership.handle_repair(&mut self.known),
                Record::Header(_) => {}
            }
        }
        let Some(latest) = log.epoch().filter(|epoch| epoch.number > self.known.log.latest_epoch) else {
            return Ok(());
        };
        let epoch = interpreted.map_or_else(|| Epoch::of(latest), Ok)?;
        // A machine that starts late would wait for those that have left. One that runs alone can see for itself.
        // A script may have led there by an input that was never committed, and give another now.
        if latest.change == log.change_record() && latest.until != OPEN_END && !self.known.is_standalone() {
            self.heed_dead_end(&epoch)?;
        }
        self.enter(&epoch)
    }

    fn heed_dead_end(&self, epoch: &Epoch) -> Result<(), Error> {
        let dead_end = epoch.metadata.dead_end.as_ref().filter(|it| it.step <= self.known.settings.until);
        dead_end.cloned().map(Error::DeadEnd).map_or(Ok(()), Err)
    }

    /// Fails if a commit is not of this machine's script. The committing epoch is given if it has not been entered yet.
    fn check_controller(&self, interpreted: Option<&Epoch>) -> Result<(), Error> {
        let (committing, ours) =
            (interpreted.or(self.known.log.epoch.as_ref()), self.known.settings.controller);
        let is_overtaken = ours.is_some() && committing.is_none_or(|epoch| epoch.metadata.controller != ours);
        if is_overtaken { Err(Error::Overtaken) } else { Ok(()) }
    }

    /// `window` is the fixed length of a window in the commit's epoch.
    fn handle_commit(&mut self, commit: &Commit, window: Option<Step>) -> Result<(), Error> {
        let timing = Timing::of(commit);
        let cost = self.known.log.meter.measure(commit.epoch, &timing);
        self.handle_outline(&Outline::of(commit, serde_json::Value::Null, true), &cost, window)?;
        self.leadership.handle_commit(&self.known, commit, &timing);
        self.maintenance.has_garbage |= self.known.leads() && self.known.log.epoch.is_some();
        Ok(())
    }

    /// What every machine does for a commit, whether it leads or not.
    fn handle_outline(
        &mut self,
        outline: &Outline,
        cost: &WindowCost,
        window: Option<Step>,
    ) -> Result<(), Error> {
        let (known, &Outline { ref commit, shares, total_spikes }) = (&mut self.known, outline);
        known.log.commit(commit, shares, cost, known.launched);
        known.report(Event::Committed { step: commit.end(), spikes: total_spikes });
        if let Some(limit) = &mut known.rate_limit {
            limit.add(known.network, commit, window)?;
        }
        known.detector.note_commit();
        self.membership.handle_commit(known, commit, shares);
        self.leadership.refusals = 0;
        Ok(())
    }

    fn enter(&mut self, epoch: &Epoch) -> Result<(), Error> {
        let known = &mut self.known;
        let predecessor = known.log.leader().map(|leader| leader.id);
        let follows_members = known.log.epoch.is_some();
        known.log.enter(epoch)?;
        // The next commit may need the room that the uncommitted parts of earlier epochs take.
        self.maintenance.has_garbage |= known.leads() && follows_members && epoch.handover.is_none();
        self.membership.enter(known, epoch);
        // What was there at the launch is most often the end of an earlier one, and no news.
        if known.news.written > 0 && !epoch.members.is_empty() {
            known.report(Event::Epoch {
                run: known.log.summary.run(),
                number: epoch.number,
                start: epoch.start,
                reached: epoch.metadata.recovery.as_ref().map_or(epoch.start, |it| it.reached),
                committed: known.log.committed,
                machines: epoch.members.len(),
                machines_wanted: epoch.metadata.machines_wanted,
                working_machines: epoch.workers().count(),
                ranks: epoch.ranks(),
                working_ranks: epoch.working_ranks().count(),
                member: self.membership.is_member(),
                reason: epoch.metadata.reason.clone(),
            });
            delays::notice_of(epoch).into_iter().for_each(|text| known.report(Event::Notice(text)));
        }
        if epoch.is_paged() && self.membership.is_member() {
            known.report(Event::Warning(IS_PAGING.into()));
        }
        self.leadership.enter(known, epoch, predecessor);
        known.choose_whom_to_watch(&epoch.metadata.leader, predecessor);
        Ok(())
    }

    /// Brings this machine's heartbeat and its ranks' schedule up to date. `store_trouble` is why calls on the store
    /// fail, if they do. Says whether the machine was asked to stop and now may.
    pub fn update(&mut self, store_trouble: Option<String>) -> bool {
        self.leadership.publish_schedule(&mut self.known);
        let has_tried_stepping_down = self.leadership.stepping_down.has_been_tried(&self.known);
        self.known.adapt_slowdown(has_tried_stepping_down);
        self.leadership.stepping_down.publish(&mut self.known);
        self.membership.follow_schedule(&mut self.known);
        self.membership.publish_building(&mut self.known);
        self.extend_stop();
        self.note_owed_steps();
        if self.may_stop() {
            return true;
        }
        let Knowledge { log, settings, .. } = &self.known;
        let is_gathering_quietly = log.epoch.is_none()
            && settings.machines >= settings.large_run_machines
            && self.began.elapsed() < QUIET_GATHERING;
        self.known
            .set_waiting(store_trouble, self.leadership.held_up.as_deref().filter(|_| !is_gathering_quietly));
        self.known.publish_links();
        self.known.knock_at_the_silent();
        self.give_account();
        false
    }

    /// The time between two listings of the heartbeats, if this machine makes any. A listing finds the machines whose
    /// hints do not arrive, which is urgent only while the run waits for more.
    pub fn listing_interval(&self) -> Option<Duration> {
        let is_gathering = self.known.leads() && self.leadership.is_epoch_over(&self.known);
        let intervals = self.known.intervals();
        // The machines of a launch arrive within moments of each other, and one that the leader has missed waits for its own next poll.
        let is_launching = self.known.launched.elapsed() < intervals.timeouts.store;
        let interval = match is_gathering && !self.known.is_standalone() {
            true if is_launching => intervals.poll_of_a_launch(),
            true => intervals.poll,
            false => intervals.heartbeat,
        };
        self.known.watches_everyone().then_some(interval)
    }

    /// The time between two reads of each watched machine's heartbeat.
    pub fn read_intervals(&self) -> Vec<(u64, Duration)> {
        let (known, intervals) = (&self.known, self.known.intervals());
        let follower_poll = intervals.heartbeat.min(4 * intervals.poll);
        let (news, poll) = match known.leads() {
            true if known.is_standalone() => (intervals.heartbeat, intervals.heartbeat),
            // Without hints, news waits for the writer's turn and then for this one. Reads are the cheaper of the two.
            true if known.is_large_run() => (SHORTEST_POLL, (intervals.poll / 4).max(SHORTEST_POLL)),
            true => (SHORTEST_POLL, intervals.poll),
            // A member's ranks may be waiting for the leader's schedule.
            false if self.membership.is_member() => (known.least_news_interval(), follower_poll),
            false => (intervals.poll, follower_poll),
        };
        known.detector.read_intervals(news, poll)
    }
}
