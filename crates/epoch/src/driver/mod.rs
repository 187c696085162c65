//! A machine's event loop. It does all I/O for the [`Protocol`], and decides nothing.

mod calls;
mod dead_end;
mod forking;
mod hints;
mod opening;
mod requests;

use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::time::Duration;

use futures::future::{OptionFuture, join};
use futures::{FutureExt, Stream, StreamExt};
use ranvier_store::{FollowedLog, LogSummary, Store, StoreError};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

use self::calls::{CallKind, PendingStoreCalls};
use self::hints::{Hints, follow_secret};
use self::opening::{Opened, Opening};
use self::requests::{Requests, Response};
use crate::heartbeat::Heartbeat;
use crate::keys::Keys;
use crate::planning::{Answer, Planning};
use crate::protocol::{Action, Knowledge, Protocol};
use crate::{
    Cost, CostSoFar, DeadEnd, Ending, Error, Event, Experiment, HintKey, HintSocket, Host, Interrupt,
    LocalRanks, Outcome, RankEvent, Settings,
};

/// How long a machine that leaves may wait for the store.
const FAREWELL: Duration = Duration::from_secs(3);
/// The same after an abort, or once a stop has used up its grace.
const HASTY_FAREWELL: Duration = Duration::from_millis(300);
/// The same for one that has failed, perhaps because a backup has replaced its run. A part that stayed there would get
/// that backup refused.
const LAST_CLEARANCE: Duration = Duration::from_secs(20);

/// Takes part in the run in `store` until `settings.until` is committed.
///
/// The future is not `Send` and spawns nothing. `interrupts` may end, or stay pending for ever.
pub async fn take_part(
    store: &Store,
    experiment: &Experiment,
    settings: &Settings,
    host: &Host<impl HintSocket>,
    ranks: &mut impl LocalRanks,
    interrupts: impl Stream<Item = Interrupt>,
    mut on_event: impl FnMut(Event),
) -> Result<Outcome, Error> {
    let mut interrupts = pin!(interrupts.chain(futures::stream::pending()));
    let mut heartbeat = Heartbeat::new(host, settings);
    let opening = Opening::new(store, experiment, settings, host);
    // The protocol decides itself when to try again, and says meanwhile what is wrong.
    let store = &store.without_retries();
    let earlier = host.cost_so_far.get();
    let opening_and_counting = async {
        let opened = opening.open(&mut heartbeat, &mut on_event).await?;
        let cost = earlier.map(|earlier| earlier.catch_up(store, &opened.log, host.launched));
        let cost = OptionFuture::from(cost).await.flatten();
        Ok::<_, Error>((opened, cost))
    };
    let opened = tokio::select! {
        biased;
        Some(interrupt) = interrupts.next() => {
            let ending = if interrupt.is_stop() { Ending::Stopped } else { Ending::Aborted };
            let known = timeout(Duration::from_millis(200), store.summary()).await;
            opening.withdraw().await;
            let Ok(Ok(log)) = known else { return Err(Error::Interrupted(ending)) };
            let log = log.unwrap_or_else(|| LogSummary::new(experiment.header(opening.new_run())));
            return Ok(Outcome { ending, log, cost: earlier.map_or(Cost::default(), |it| it.cost) });
        }
        opened = opening_and_counting => opened,
    };
    if !opened.as_ref().is_ok_and(|(opened, _)| opened.log.committed() < settings.until) {
        opening.withdraw().await;
    }
    let (Opened { log, rate_limit, secret, is_tested, wave, warnings, past, committed_in }, cost) = opened?;
    warnings.into_iter().map(Event::Warning).for_each(&mut on_event);
    let keys = Keys::new(&host.seed_of_keys);
    let mut known = Knowledge::new(settings, &experiment.network, past, host.launched, &log, heartbeat, keys);
    (known.opening_wave, known.log.committed_in) = (wave, committed_in);
    known.log.meter.is_counting = cost.is_some() && !known.is_standalone();
    known.log.meter.cost = cost.unwrap_or(known.log.meter.cost);
    if log.committed() >= settings.until {
        return Ok(Outcome { ending: Ending::Finished, log, cost: known.log.meter.cost });
    }
    let run = log.run();
    on_event(Event::Opened(run));
    let log = Mutex::new(FollowedLog::new(log));
    let hint_key = Cell::new(HintKey::new(&secret));
    let mut driver = Driver {
        protocol: Protocol::new(known, rate_limit),
        requests: Requests {
            store,
            run,
            log: &log,
            is_tested,
            calls: PendingStoreCalls::new(),
            due_reads: VecDeque::new(),
            refused_heartbeat_bytes: None,
        },
        hints: Hints::new(&host.hint_socket, &hint_key, &host.process),
        planning: Planning::new(&experiment.network, settings),
        host,
        ranks,
        on_event: &mut on_event,
        dead_end: None,
    };
    let ending = tokio::select! {
        biased;
        ending = driver.serve(&mut interrupts) => ending,
        never = follow_secret(store, run, &hint_key) => never,
    };
    driver.carry_out_actions();
    tokio::select! {
        biased;
        _ = interrupts.next() => {}
        () = driver.tell_of_dead_end() => {}
    }
    let (cost, committed) = (driver.protocol.known.log.meter.cost, driver.protocol.known.log.committed);
    host.cost_so_far.set(Some(CostSoFar { run, through: committed, cost }));
    let owed_steps = std::mem::take(&mut driver.protocol.owed_steps);
    let latest = driver.protocol.stop_deadline.map(|deadline| deadline.max(Instant::now()) + HASTY_FAREWELL);
    let at_most = |time| latest.into_iter().fold(Instant::now() + time, Ord::min);
    let time = if matches!(ending, Ok(Ending::Aborted)) { HASTY_FAREWELL } else { FAREWELL };
    _ = timeout_at(at_most(time), driver.leave(&ending)).await;
    let time = if ending.is_err() { LAST_CLEARANCE } else { time };
    _ = timeout_at(at_most(time), store.take_back_late_writes()).await;
    // A rank that misses its list, say, does not know why.
    if ending.is_err()
        && let Ok(Err(gone @ (StoreError::RunGone(_) | StoreError::RunRetired(_)))) =
            timeout_at(at_most(Duration::from_secs(1)), store.confirm(run)).await
    {
        return Err(gone.into());
    }
    let (ending, mut followed) = (ending?, log.into_inner());
    _ = timeout_at(at_most(time), store.catch_up(&mut followed)).await;
    // An outcome with an earlier commit would contradict the progress that has been told.
    if followed.summary.committed() < committed && ending != Ending::Finished {
        let committed_ms = experiment.network.time_ms(committed);
        on_event(Event::Warning(format!(
            "{committed_ms} ms are committed, but the store is too slow to tell their results"
        )));
        owed_steps.warning(&experiment.network, committed).into_iter().for_each(on_event);
        return Err(Error::Interrupted(ending));
    }
    let mut log = followed.summary;
    if ending == Ending::Stopped {
        // A machine may see that its leader has left before it has seen the leader's last commit.
        _ = timeout_at(at_most(Duration::from_secs(1)), store.refresh(&mut log)).await;
        owed_steps.warning(&experiment.network, log.committed()).into_iter().for_each(on_event);
    }
    Ok(Outcome { ending, log, cost })
}

struct Driver<'a, R, S> {
    protocol: Protocol<'a>,
    requests: Requests<'a>,
    hints: Hints<'a, S>,
    planning: Planning<'a>,
    host: &'a Host<S>,
    ranks: &'a mut R,
    on_event: &'a mut dyn FnMut(Event),
    /// One that this machine has to tell the others of.
    dead_end: Option<DeadEnd>,
}

/// What has ended a wait of the event loop.
#[expect(clippy::large_enum_variant, reason = "it is handled at once, and never stored")]
enum Arrival {
    Interrupt(Interrupt),
    /// With a warning, if there is one.
    Answer(Answer, Option<Event>),
    Response(Response),
    RankEvent(RankEvent),
    /// A hint with news, a call that has failed for the moment, or the clock.
    Other,
}

impl<R: LocalRanks, S: HintSocket> Driver<'_, R, S> {
    async fn serve(
        &mut self,
        mut interrupts: impl Stream<Item = Interrupt> + Unpin,
    ) -> Result<Ending, Error> {
        self.handle_response(Response::Logged)?;
        self.carry_out_actions();
        // The ranks are usually ready by now, and saying so in the first heartbeat saves a second one.
        if let Some(event) = self.ranks.next_event(true).now_or_never() {
            self.handle_rank_event(event)?;
        }
        let (mut last_round_ended, mut due) = (Instant::now(), Instant::now());
        loop {
            if let Some(ending) = self.decide()? {
                return Ok(ending);
            }
            let (known, now) = (&mut self.protocol.known, Instant::now());
            let (intervals, rested) = (known.intervals(), now + known.rest_between_rounds());
            known.detector.own_load.note_round(due - last_round_ended, now - due, intervals);
            last_round_ended = now;

            // A stall shows only as a late round. So rounds stay due at the usual interval while the hints are slowed down.
            let latest = self.hints.next_round.min(now + intervals.hint / intervals.slowdown);
            let latest = self.protocol.stop_deadline.into_iter().fold(latest, Ord::min);
            let mut arrival = self.next_arrival(&mut interrupts, latest).await?;
            due = Instant::now().min(latest).max(rested);
            loop {
                if let Some(ending) = self.handle(arrival)? {
                    return Ok(ending);
                }
                if Instant::now() >= rested {
                    break;
                }
                self.carry_out_actions();
                self.requests.begin_due_reads(&mut self.protocol.known);
                arrival = self.next_arrival(&mut interrupts, rested).await?;
            }
        }
    }

    /// One round of decisions: asks the protocol what to do now, and begins that. Gives the ending if this machine is done.
    fn decide(&mut self) -> Result<Option<Ending>, Error> {
        if let Some(dead_end) = self.protocol.settled_dead_end() {
            return Err(Error::DeadEnd(self.dead_end.insert(dead_end).clone()));
        }
        self.carry_out_actions();
        let Self { protocol, requests, hints, host, .. } = self;
        let intervals = protocol.known.intervals();
        hints.receive(&mut protocol.known);
        hints.send(&protocol.known);
        if protocol.known.log.committed >= protocol.known.settings.until {
            return Ok(Some(Ending::Finished));
        }
        requests.transfer(protocol);
        protocol.membership.publish_progress(&mut protocol.known);
        requests.append_or_read_log(protocol, &mut hints.announced_records, host.unix_ms())?;
        requests.try_store(protocol);
        if protocol.update(requests.calls.trouble(intervals)) {
            return Ok(Some(Ending::Stopped));
        }
        requests.write_heartbeat(&mut protocol.known, host.unix_ms());
        requests.read_heartbeats(protocol);
        requests.maintain(protocol);
        self.carry_out_actions();
        Ok(None)
    }

    /// Waits for something to happen, or until the `latest` moment.
    async fn next_arrival(
        &mut self,
        interrupts: &mut (impl Stream<Item = Interrupt> + Unpin),
        latest: Instant,
    ) -> Result<Arrival, StoreError> {
        let intervals = self.protocol.known.intervals();
        Ok(tokio::select! {
            biased;
            Some(interrupt) = interrupts.next() => Arrival::Interrupt(interrupt),
            (answer, warning) = self.planning.next() => Arrival::Answer(answer, warning),
            response = self.requests.calls.next(intervals, latest) => response?.map_or(Arrival::Other, Arrival::Response),
            event = self.ranks.next_event(self.protocol.membership.saver.has_room()) => Arrival::RankEvent(event),
            () = self.hints.news(&mut self.protocol.known) => Arrival::Other,
        })
    }

    /// Tells the protocol what has happened. Gives the ending if this machine is to leave at once.
    fn handle(&mut self, arrival: Arrival) -> Result<Option<Ending>, Error> {
        match arrival {
            Arrival::Interrupt(Interrupt::Abort) => return Ok(Some(Ending::Aborted)),
            Arrival::Interrupt(Interrupt::Finish) => return Ok(Some(Ending::Finished)),
            Arrival::Interrupt(stop @ (Interrupt::Stop | Interrupt::ControllerLost)) => {
                self.protocol.handle_stop_request(stop)
            }
            Arrival::Answer(answer, warning) => {
                warning.into_iter().for_each(&mut self.on_event);
                self.protocol.leadership.handle_answer(&self.protocol.known, answer)
            }
            Arrival::Response(response) => self.handle_response(response)?,
            Arrival::RankEvent(event) => self.handle_rank_event(event)?,
            Arrival::Other => {}
        }
        Ok(None)
    }

    fn handle_rank_event(&mut self, event: RankEvent) -> Result<(), Error> {
        self.protocol.membership.handle_rank_event(&mut self.protocol.known, event)
    }

    fn handle_response(&mut self, response: Response) -> Result<(), Error> {
        let (Protocol { known, membership, leadership, maintenance, .. }, calls) =
            (&mut self.protocol, &mut self.requests.calls);
        match response {
            Response::Logged => {
                let mut log = self.requests.log.try_lock().expect("no call on the log is pending");
                if maintenance.reserve_bytes.is_none() {
                    maintenance.reserve_bytes = self.requests.store.reserve_bytes(&log.summary);
                }
                self.protocol.handle_records(&mut log)?;
            }
            Response::HeartbeatWritten(refused_bytes) => {
                known.handle_heartbeat_written(calls.is_settled());
                self.requests.refused_heartbeat_bytes = refused_bytes;
            }
            Response::Listed(ids) => known.handle_listing(ids),
            Response::HeartbeatRead(id, found) => {
                let found = found.filter(|heartbeat| !self.ranks.has_outlived(&heartbeat.process));
                known.detector.note_heartbeat(id, found.map(|found| *found), Instant::now());
            }
            Response::Loaded(batch, reader) => membership.handle_loaded(known, batch, *reader),
            Response::Written(number) => {
                let write = calls.recent_span(CallKind::Write(number)).expect("it has just succeeded");
                calls.cancel_one(CallKind::Write(number));
                membership.saver.written(number, write);
                known.heartbeat.parts_written += 1;
            }
            Response::Probed => known.heartbeat.parts_written += 1,
            Response::Gathered(keys) => {
                known.heartbeat.parts_written += keys.len() as u64;
                leadership.gathered = keys;
            }
            Response::Tried(time, seeks_room) => known.handle_passed_self_test(time, seeks_room),
            Response::Collected(epochs, warning) => {
                maintenance.collected = epochs;
                warning.into_iter().for_each(|warning| known.report(Event::Warning(warning)));
            }
            Response::Maintained => {}
            Response::Checkpointed(records, warning) => {
                maintenance.checkpointed = records;
                warning.into_iter().for_each(|warning| known.report(Event::Warning(warning)));
            }
        }
        Ok(())
    }

    fn carry_out_actions(&mut self) {
        self.protocol.leadership.planner.delays.exchange_with(&mut self.hints.pings);
        let known = &self.protocol.known;
        if known.leads() && known.log.epoch.is_none() && known.settings.machines > 1 {
            self.planning.prepare(self.host.capacity, self.ranks);
        }
        if let Some(question) = self.protocol.leadership.planner.question.take() {
            self.planning.ask(question, self.ranks);
        }
        let calls = &mut self.requests.calls;
        for output in self.protocol.known.actions.drain(..) {
            match output {
                Action::Command(command) => self.ranks.command(command),
                Action::Probe(probe) => self.ranks.probe(probe),
                Action::Knock(id, address, timeout) => self.ranks.knock(id, address, timeout),
                Action::Event(event) => (self.on_event)(event),
                Action::CancelTransfers => {
                    calls.cancel(|kind| matches!(kind, CallKind::Load | CallKind::Write(_)))
                }
                Action::CancelLoad => calls.cancel_one(CallKind::Load),
                Action::CancelListing => calls.cancel_one(CallKind::ListHeartbeats),
                Action::CancelRead(id) => {
                    calls.cancel_one(CallKind::ReadHeartbeat(id));
                    self.requests.due_reads.clear();
                }
            }
        }
    }

    /// Withdraws the heartbeat, so that nobody waits for a timeout. Nothing depends on this getting done.
    /// A launch that is about to join again only sets it aside, or its run could be removed meanwhile.
    async fn leave(self, ending: &Result<Ending, Error>) {
        let in_haste = matches!(ending, Ok(Ending::Aborted));
        let joins_again = ending.as_ref().is_err_and(Error::asks_to_join_again);
        let Self { protocol: Protocol { mut known, maintenance, .. }, requests, mut hints, .. } = self;
        let store = requests.end_calls().await;
        // Whoever watches this machine looks for a newer heartbeat, and finds that there is none.
        known.news.written = u64::MAX;
        let withdrawing =
            requests::withdraw_heartbeat(store, &known, joins_again).map(|()| hints.send(&known));
        let maintaining =
            (known.leads() && !in_haste).then(|| requests::finish_maintenance(store, &known, &maintenance));
        join(withdrawing, OptionFuture::from(maintaining)).await;
    }
}
