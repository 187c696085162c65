//! One machine's event loop. Its state follows from the log, so it does not matter whose record arrives there.

mod calls;
mod follow;
mod lead;
mod maintenance;
mod member;
mod opening;
mod planner;

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt};
use ranvier_model::Step;
use ranvier_store::{LogSummary, SavedState, Store};
use tokio::sync::Mutex;
use tokio::time::Instant;

use self::calls::{CallKind, PendingStoreCalls};
use self::follow::{LogTail, LogView};
use self::maintenance::Maintenance;
use self::member::MemberState;
use self::opening::Opened;
use self::planner::Planner;
use crate::detector::FailureDetector;
use crate::heartbeat::{Heartbeat, Role, Saved, name_of, read_heartbeats};
use crate::intervals::Intervals;
use crate::leader::Leader;
use crate::{Cost, Ending, Error, Event, Experiment, Host, Interrupt, LocalRanks, Outcome, Settings};

/// Takes part in the run in `store` until `settings.until` is committed.
///
/// The future is not `Send` and spawns nothing. `interrupts` may end, or stay pending for ever.
pub async fn take_part(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host,
    local_ranks: &mut impl LocalRanks,
    interrupts: impl Stream<Item = Interrupt>,
    mut on_event: impl FnMut(Event),
) -> Result<Outcome, Error> {
    let mut interrupts = pin!(interrupts.chain(futures::stream::pending()));
    let mut heartbeat = Heartbeat::new(host, settings);
    let opened = tokio::select! {
        biased;
        Some(interrupt) = interrupts.next() => {
            let ending = if interrupt == Interrupt::Stop { Ending::Stopped } else { Ending::Aborted };
            let known = tokio::time::timeout(Duration::from_millis(200), store.summary()).await;
            let log = known.ok().and_then(Result::ok).flatten();
            let log = log.unwrap_or_else(|| LogSummary::new(experiment.genesis()));
            opening::withdraw(store, &heartbeat).await;
            return Ok(Outcome { ending, log, cost: Cost::default() });
        }
        opened = opening::open(store, experiment, settings, host, &mut heartbeat, &mut on_event) => opened,
    };
    if !opened.as_ref().is_ok_and(|opened| opened.log.committed() < settings.until) {
        opening::withdraw(store, &heartbeat).await;
    }
    let Opened { log, recent_commits, secret, .. } = opened?;
    let (log_view, maintenance) = (LogView::new(&log, recent_commits), Maintenance::new(&log));
    if log.committed() >= settings.until {
        return Ok(Outcome { ending: Ending::Finished, log, cost: log_view.cost });
    }
    let log = Mutex::new(LogTail::new(log));
    let mut machine = Machine {
        store,
        experiment,
        settings,
        host,
        secret,
        local_ranks,
        on_event: &mut on_event,
        log: &log,
        log_view,
        calls: PendingStoreCalls::new(),
        heartbeat,
        has_news: true,
        has_written_heartbeat: false,
        detector: FailureDetector::default(),
        has_seen_everyone: false,
        member: None,
        rank_failures: 0,
        leader: None,
        planner: Planner::new(&experiment.network, settings),
        maintenance,
        held_up: None,
        stop: None,
    };
    let ending = machine.serve(interrupts).await;
    let cost = machine.log_view.cost;
    machine.leave(matches!(ending, Ok(Ending::Aborted))).await;
    Ok(Outcome { ending: ending?, log: log.into_inner().summary, cost })
}

struct Machine<'a, C> {
    store: &'a Store,
    experiment: &'a Experiment,
    settings: &'a Settings,
    host: &'a Host,
    secret: [u8; 32],
    local_ranks: &'a mut C,
    on_event: &'a mut dyn FnMut(Event),
    /// Locked only by the call in [`CallKind::Log`].
    log: &'a Mutex<LogTail>,
    log_view: LogView,
    calls: PendingStoreCalls<'a, Done>,
    heartbeat: Heartbeat,
    /// Whether the heartbeat has changed in a way that should not wait for the next beat.
    has_news: bool,
    has_written_heartbeat: bool,
    detector: FailureDetector,
    /// Whether the last look covered all heartbeats.
    has_seen_everyone: bool,
    /// Set while this machine is a member of the latest epoch.
    member: Option<MemberState>,
    /// Since the last commit of an epoch that this machine was a member of.
    rank_failures: u32,
    /// Set while this machine leads the latest epoch.
    leader: Option<Leader>,
    planner: Planner<'a>,
    maintenance: Maintenance,
    /// Whom the run waits for, as far as this machine can tell.
    held_up: Option<String>,
    stop: Option<Stop>,
}

/// The result of a background call to the store.
enum Done {
    /// The log may have grown.
    Logged,
    HeartbeatWritten,
    HeartbeatsRead {
        heartbeats: Vec<(u64, Option<Heartbeat>)>,
        everyone: bool,
    },
    Loaded(SavedState),
    Saved(Box<Saved>),
    Collected(Option<String>),
    /// A checkpoint of so many records was written, or cannot be.
    Checkpointed {
        records: u64,
        warning: Option<String>,
    },
}

/// A request to leave once the window in progress is committed.
struct Stop {
    epoch: u64,
    end: Step,
    deadline: Instant,
}

impl<'a, C: LocalRanks> Machine<'a, C> {
    async fn serve(
        &mut self,
        mut interrupts: impl Stream<Item = Interrupt> + Unpin,
    ) -> Result<Ending, Error> {
        self.follow_log()?;
        loop {
            if self.log_view.committed >= self.settings.until {
                return Ok(Ending::Finished);
            }
            self.load_and_save();
            self.tend_log()?;
            if self.stop.as_ref().is_some_and(|stop| self.may_stop(stop)) {
                return Ok(Ending::Stopped);
            }
            self.tell_of_waiting();
            self.write_heartbeat();
            self.read_heartbeats_if_due();
            self.collect();
            self.checkpoint_log();
            let intervals = self.intervals();
            tokio::select! {
                biased;
                Some(interrupt) = interrupts.next() => match interrupt {
                    Interrupt::Stop => self.prepare_to_stop(),
                    Interrupt::Abort => return Ok(Ending::Aborted),
                },
                done = self.calls.next(intervals) => if let Some(done) = done? {
                    self.handle(done)?;
                },
                event = self.local_ranks.next_event() => self.on_rank_event(event)?,
            }
        }
    }

    fn handle(&mut self, done: Done) -> Result<(), Error> {
        match done {
            Done::Logged => self.follow_log()?,
            Done::HeartbeatWritten => {
                self.has_written_heartbeat = true;
                if self.calls.is_settled() {
                    self.detector.vouch(self.intervals());
                }
            }
            Done::HeartbeatsRead { heartbeats, everyone } => {
                self.has_seen_everyone = everyone;
                self.detector.advance(Instant::now());
                self.detector.retain(|id| heartbeats.binary_search_by_key(&id, |(id, _)| *id).is_ok());
                for (id, heartbeat) in heartbeats.into_iter().filter(|(id, _)| *id != self.host.process.id) {
                    self.detector.note(
                        id,
                        heartbeat.filter(|heartbeat| !self.local_ranks.has_outlived(&heartbeat.process)),
                    );
                }
            }
            Done::Loaded(state) => self.begin(state),
            Done::Saved(saved) => self.announce(*saved),
            Done::Collected(warning) => warning.into_iter().map(Event::Warning).for_each(&mut self.on_event),
            Done::Checkpointed { records, warning } => {
                self.maintenance.checkpointed(records);
                warning.into_iter().map(Event::Warning).for_each(&mut self.on_event);
            }
        }
        Ok(())
    }

    fn intervals(&self) -> Intervals {
        let machines = self.log_view.epoch.as_ref().map_or(0, |epoch| epoch.members.len());
        let timeout =
            self.log_view.metadata.as_ref().map_or(self.settings.timeout, |metadata| metadata.timeout);
        Intervals::new(
            timeout,
            machines.max(self.settings.machines),
            self.log_view.epochs_since_commit.saturating_sub(1),
        )
    }

    fn write_heartbeat(&mut self) {
        let intervals = self.intervals();
        if self
            .calls
            .is_due(CallKind::WriteHeartbeat, if self.has_news { intervals.poll } else { intervals.beat })
        {
            self.has_news = false;
            self.heartbeat.beat += 1;
            self.heartbeat.unix_ms = self.store.unix_ms().unwrap_or(self.host.unix_ms());
            let (store, heartbeat) = (self.store, self.heartbeat.clone());
            self.calls.start(CallKind::WriteHeartbeat, async move {
                store
                    .write_heartbeat(&name_of(heartbeat.id()), &heartbeat)
                    .await
                    .map(|()| Done::HeartbeatWritten)
            });
        }
    }

    /// A follower reads one heartbeat, so the load on the store grows with the machines and not with their square.
    fn read_heartbeats_if_due(&mut self) {
        let (intervals, leads, standalone) =
            (self.intervals(), self.leader.is_some(), self.heartbeat.role == Role::Standalone);
        let gap = match (leads, standalone) {
            (true, true) => intervals.beat,
            (true, false) => intervals.poll,
            (false, _) => intervals.beat.min(4 * intervals.poll),
        };
        if self.calls.is_due(CallKind::ReadHeartbeats, gap) {
            let (store, everyone) = (self.store, leads || standalone);
            let members = self.log_view.epoch.iter().filter(|_| everyone).flat_map(|epoch| epoch.ids());
            let ids =
                members.chain(self.log_view.metadata.iter().map(|metadata| metadata.leader.id)).collect();
            self.calls.start(CallKind::ReadHeartbeats, async move {
                Ok(Done::HeartbeatsRead {
                    heartbeats: read_heartbeats(store, ids, everyone).await?,
                    everyone,
                })
            });
        }
    }

    fn tell_of_waiting(&mut self) {
        let trouble = self.calls.trouble(self.intervals());
        let waiting = trouble.as_ref().map(|why| format!("for the store: {why}")).or(self.held_up.clone());
        self.heartbeat.store_trouble = trouble;
        if waiting != self.heartbeat.waiting {
            (self.on_event)(waiting.clone().map_or(Event::Resumed, Event::Waiting));
            self.heartbeat.waiting = waiting;
            self.has_news |= self.leader.is_some();
        }
    }

    fn prepare_to_stop(&mut self) {
        let end = self.window_in_progress().unwrap_or(self.log_view.committed);
        let deadline = Instant::now() + self.settings.grace;
        self.stop.get_or_insert(Stop { epoch: self.log_view.latest_epoch, end, deadline });
        (self.heartbeat.leaving, self.has_news) = (true, true);
    }

    /// True also when that window can no longer be committed.
    fn may_stop(&self, stop: &Stop) -> bool {
        let is_broken =
            self.leader.as_ref().map_or_else(|| self.vacancy().is_some(), Leader::needs_new_epoch);
        self.log_view.committed >= stop.end
            || self.log_view.latest_epoch != stop.epoch
            || self.window_in_progress().is_none()
            || is_broken
            || Instant::now() >= stop.deadline
    }

    /// Withdraws the heartbeat, so that nobody waits for a timeout. Nothing depends on this getting done.
    async fn leave(self, in_haste: bool) {
        let Self { store, settings, host, log_view, calls, leader, maintenance, .. } = self;
        let farewell = async {
            // A heartbeat still on its way would undo the withdrawal.
            calls.finish(CallKind::WriteHeartbeat).await;
            _ = store.remove_heartbeat(&name_of(host.process.id)).await;
            if leader.is_some() && !in_haste {
                maintenance.finish(store, &log_view.log, settings.log_checkpoint_interval).await;
            }
        };
        _ = tokio::time::timeout(Duration::from_millis(if in_haste { 300 } else { 3000 }), farewell).await;
    }
}
