//! One machine's event loop. Its state follows from the log, so it does not matter whose record arrives there.

mod errands;
mod follow;
mod lead;
mod member;
mod opening;
mod planner;
mod upkeep;

use std::pin::pin;
use std::time::Duration;

use futures::{Stream, StreamExt};
use ranvier_model::Step;
use ranvier_store::{LogSummary, SavedState, Store};
use tokio::sync::Mutex;
use tokio::time::Instant;

use self::errands::{Errands, Lane};
use self::follow::{Ledger, LogTail};
use self::member::Duty;
use self::opening::Opened;
use self::planner::Planner;
use self::upkeep::Upkeep;
use crate::leader::Leader;
use crate::notice::{Notice, Role, Saved, name_of, read_notices};
use crate::pace::Pace;
use crate::watch::Watch;
use crate::{Cost, Crew, Ending, Error, Event, Experiment, Host, Interrupt, Outcome, Settings};

/// Takes part in the run in `store` until `settings.until` is committed.
///
/// The future is not `Send` and spawns nothing. `interrupts` may end, or stay pending for ever.
pub async fn take_part(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host,
    crew: &mut impl Crew,
    interrupts: impl Stream<Item = Interrupt>,
    mut on_event: impl FnMut(Event),
) -> Result<Outcome, Error> {
    let mut interrupts = pin!(interrupts.chain(futures::stream::pending()));
    let mut notice = Notice::new(host, settings);
    let opened = tokio::select! {
        biased;
        Some(interrupt) = interrupts.next() => {
            let ending = if interrupt == Interrupt::Stop { Ending::Stopped } else { Ending::Aborted };
            let known = tokio::time::timeout(Duration::from_millis(200), store.summary()).await;
            let log = known.ok().and_then(Result::ok).flatten();
            let log = log.unwrap_or_else(|| LogSummary::new(experiment.genesis()));
            opening::withdraw(store, &notice).await;
            return Ok(Outcome { ending, log, cost: Cost::default() });
        }
        opened = opening::open(store, experiment, settings, host, &mut notice, &mut on_event) => opened,
    };
    if !opened.as_ref().is_ok_and(|opened| opened.log.committed() < settings.until) {
        opening::withdraw(store, &notice).await;
    }
    let Opened { log, recent_commits, secret, .. } = opened?;
    let (ledger, upkeep) = (Ledger::new(&log, recent_commits), Upkeep::new(&log));
    if log.committed() >= settings.until {
        return Ok(Outcome { ending: Ending::Finished, log, cost: ledger.cost });
    }
    let log = Mutex::new(LogTail::new(log));
    let mut machine = Machine {
        store,
        experiment,
        settings,
        host,
        secret,
        crew,
        on_event: &mut on_event,
        log: &log,
        ledger,
        errands: Errands::new(),
        notice,
        has_news: true,
        is_posted: false,
        watch: Watch::default(),
        has_seen_everyone: false,
        duty: None,
        crew_failures: 0,
        leader: None,
        planner: Planner::new(&experiment.network, settings.plan, settings.carrier),
        upkeep,
        held_up: None,
        stop: None,
    };
    let ending = machine.serve(interrupts).await;
    let cost = machine.ledger.cost;
    machine.leave(matches!(ending, Ok(Ending::Aborted))).await;
    Ok(Outcome { ending: ending?, log: log.into_inner().summary, cost })
}

struct Machine<'a, C> {
    store: &'a Store,
    experiment: &'a Experiment,
    settings: &'a Settings,
    host: &'a Host,
    secret: [u8; 32],
    crew: &'a mut C,
    on_event: &'a mut dyn FnMut(Event),
    /// Locked only by the errand in [`Lane::Log`].
    log: &'a Mutex<LogTail>,
    ledger: Ledger,
    errands: Errands<'a, Done>,
    notice: Notice,
    /// Whether the notice has changed in a way that should not wait for the next beat.
    has_news: bool,
    is_posted: bool,
    watch: Watch,
    /// Whether the last look covered all notices.
    has_seen_everyone: bool,
    /// Set while this machine is a member of the latest epoch.
    duty: Option<Duty>,
    /// Since the last commit of an epoch that this machine was a member of.
    crew_failures: u32,
    /// Set while this machine leads the latest epoch.
    leader: Option<Leader>,
    planner: Planner<'a>,
    upkeep: Upkeep,
    /// Whom the run waits for, as far as this machine can tell.
    held_up: Option<String>,
    stop: Option<Stop>,
}

/// What an errand brings back.
enum Done {
    /// The log may have grown.
    Logged,
    Posted,
    Looked {
        notices: Vec<(u64, Option<Notice>)>,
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

impl<'a, C: Crew> Machine<'a, C> {
    async fn serve(
        &mut self,
        mut interrupts: impl Stream<Item = Interrupt> + Unpin,
    ) -> Result<Ending, Error> {
        self.follow_log()?;
        loop {
            if self.ledger.committed >= self.settings.until {
                return Ok(Ending::Finished);
            }
            self.do_duty();
            self.tend_log()?;
            if self.stop.as_ref().is_some_and(|stop| self.may_stop(stop)) {
                return Ok(Ending::Stopped);
            }
            self.tell_of_waiting();
            self.post();
            self.look();
            self.collect();
            self.checkpoint_log();
            let pace = self.pace();
            tokio::select! {
                biased;
                Some(interrupt) = interrupts.next() => match interrupt {
                    Interrupt::Stop => self.prepare_to_stop(),
                    Interrupt::Abort => return Ok(Ending::Aborted),
                },
                done = self.errands.next(pace) => if let Some(done) = done? {
                    self.handle(done)?;
                },
                report = self.crew.report() => self.hear(report)?,
            }
        }
    }

    fn handle(&mut self, done: Done) -> Result<(), Error> {
        match done {
            Done::Logged => self.follow_log()?,
            Done::Posted => {
                self.is_posted = true;
                if self.errands.is_settled() {
                    self.watch.vouch(self.pace());
                }
            }
            Done::Looked { notices, everyone } => {
                self.has_seen_everyone = everyone;
                self.watch.advance(Instant::now());
                self.watch.retain(|id| notices.binary_search_by_key(&id, |(id, _)| *id).is_ok());
                for (id, notice) in notices.into_iter().filter(|(id, _)| *id != self.host.process.id) {
                    self.watch.note(id, notice.filter(|notice| !self.crew.has_outlived(&notice.process)));
                }
            }
            Done::Loaded(state) => self.begin(state),
            Done::Saved(saved) => self.announce(*saved),
            Done::Collected(warning) => warning.into_iter().map(Event::Warning).for_each(&mut self.on_event),
            Done::Checkpointed { records, warning } => {
                self.upkeep.checkpointed(records);
                warning.into_iter().map(Event::Warning).for_each(&mut self.on_event);
            }
        }
        Ok(())
    }

    fn pace(&self) -> Pace {
        let machines = self.ledger.term.as_ref().map_or(0, |term| term.members.len());
        let timeout = self.ledger.charter.as_ref().map_or(self.settings.timeout, |charter| charter.timeout);
        Pace::new(
            timeout,
            machines.max(self.settings.machines),
            self.ledger.terms_since_commit.saturating_sub(1),
        )
    }

    fn post(&mut self) {
        let pace = self.pace();
        if self.errands.is_due(Lane::Post, if self.has_news { pace.poll } else { pace.beat }) {
            self.has_news = false;
            self.notice.beat += 1;
            self.notice.unix_ms = self.store.unix_ms().unwrap_or(self.host.unix_ms());
            let (store, notice) = (self.store, self.notice.clone());
            self.errands.start(Lane::Post, async move {
                store.post_notice(&name_of(notice.id()), &notice).await.map(|()| Done::Posted)
            });
        }
    }

    /// A follower reads one notice, so the load on the store grows with the machines and not with their square.
    fn look(&mut self) {
        let (pace, leads, solitary) =
            (self.pace(), self.leader.is_some(), self.notice.role == Role::Solitary);
        let gap = match (leads, solitary) {
            (true, true) => pace.beat,
            (true, false) => pace.poll,
            (false, _) => pace.beat.min(4 * pace.poll),
        };
        if self.errands.is_due(Lane::Look, gap) {
            let (store, everyone) = (self.store, leads || solitary);
            let members = self.ledger.term.iter().filter(|_| everyone).flat_map(|term| term.ids());
            let ids = members.chain(self.ledger.charter.iter().map(|charter| charter.leader.id)).collect();
            self.errands.start(Lane::Look, async move {
                Ok(Done::Looked { notices: read_notices(store, ids, everyone).await?, everyone })
            });
        }
    }

    fn tell_of_waiting(&mut self) {
        let trouble = self.errands.trouble(self.pace());
        let waiting = trouble.as_ref().map(|why| format!("for the store: {why}")).or(self.held_up.clone());
        self.notice.store_trouble = trouble;
        if waiting != self.notice.waiting {
            (self.on_event)(waiting.clone().map_or(Event::Resumed, Event::Waiting));
            self.notice.waiting = waiting;
            self.has_news |= self.leader.is_some();
        }
    }

    fn prepare_to_stop(&mut self) {
        let end = self.window_in_progress().unwrap_or(self.ledger.committed);
        let deadline = Instant::now() + self.settings.grace;
        self.stop.get_or_insert(Stop { epoch: self.ledger.epoch, end, deadline });
        (self.notice.leaving, self.has_news) = (true, true);
    }

    /// True also when that window can no longer be committed.
    fn may_stop(&self, stop: &Stop) -> bool {
        let is_broken = self.leader.as_ref().map_or_else(|| self.vacancy().is_some(), Leader::is_regrouping);
        self.ledger.committed >= stop.end
            || self.ledger.epoch != stop.epoch
            || self.window_in_progress().is_none()
            || is_broken
            || Instant::now() >= stop.deadline
    }

    /// Withdraws the notice, so that nobody waits for a timeout. Nothing depends on this getting done.
    async fn leave(self, in_haste: bool) {
        let Self { store, settings, host, ledger, errands, leader, upkeep, .. } = self;
        let farewell = async {
            // A notice still on its way would undo the withdrawal.
            errands.finish(Lane::Post).await;
            _ = store.remove_notice(&name_of(host.process.id)).await;
            if leader.is_some() && !in_haste {
                upkeep.finish(store, &ledger.log, settings.log_checkpoint_interval).await;
            }
        };
        _ = tokio::time::timeout(Duration::from_millis(if in_haste { 300 } else { 3000 }), farewell).await;
    }
}
