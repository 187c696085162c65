//! The rank's loop. Its rounds can be as short as tens of microseconds, and peers wait for each.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{mem, thread};

use ranvier_epoch::{InstructionQueue, RankEvent};
use ranvier_exchange::Exchange;
use ranvier_model::{Payload, Spike, Step, VALUE_STEPS_AHEAD};

use super::computation::{Computation, LinkCounts};
use super::context::{Interruption, RankContext};
use super::keeping_awake::KeepingAwake;
use super::lock::lock;
use super::progress::LinkDriver;
use super::steered::is_recorded;
use super::watchdog::LONGEST_WAIT;
use crate::control::{Message, Phase};
use crate::resources::piece_bytes;

/// How long the engine may keep a rank from its links when it forwards others' spikes without a progress thread.
const FORWARDING_STRIDE: Duration = Duration::from_millis(1);
/// How long the engine may keep any other rank from looking for commands.
const LONGEST_STRIDE: Duration = Duration::from_millis(40);
/// The threads wait for each other at the end of a stride, for about the time of a step. So a stride of no more than this
/// many steps may last eight times as long. That saves a fifth of the time of a model with millions of neurons on one rank.
const SHORT_STRIDE_STEPS: f64 = 48.0;
/// How far the engine's threads may go beyond the batch that the rank waits for. It cannot stop before they have got there.
const MOST_STEPS_AHEAD: Step = 32;
/// While a rank prepares, it looks this often whether the spikes have come. Its other threads may be waiting.
const LOOK_EVERY: Duration = Duration::from_micros(50);

/// What a rank's place in the plan asks of its loop.
#[derive(Clone, Copy, Default)]
pub struct Role {
    /// Whether the spikes of others wait for this loop to pass them on.
    pub forwards_inline: bool,
    /// Whether it lets the other ranks on its core take their steps before it prepares its next ones.
    pub gives_way: bool,
}

/// One rank in one epoch.
pub struct Stepper<'a> {
    context: &'a RankContext,
    computation: &'a mut Computation,
    exchange: &'a Mutex<Exchange>,
    progress: &'a mut dyn LinkDriver,
    /// The last step that may be taken on the spikes and values that the engine has been given.
    horizon: Step,
    /// The last step that is not too far ahead of the slowest rank.
    limit: Step,
    /// Since when it has been at its next steps, and held back by nothing but their input.
    free_since: Instant,
    /// The most steps to take at once, kept so that they last about `stride_time` and fill at most a piece.
    stride: Step,
    stride_time: Duration,
    piece_bytes: usize,
    /// Whether it sends or receives the values of coupled neurons.
    carries_values: bool,
    gives_way: bool,
    awake_cores: Option<KeepingAwake>,
    received: Vec<Spike>,
    /// Working space for the payloads of the spikes that it sends or receives.
    payloads: Vec<Payload>,
}

impl<'a> Stepper<'a> {
    pub fn new(
        context: &'a RankContext,
        computation: &'a mut Computation,
        exchange: &'a Mutex<Exchange>,
        progress: &'a mut dyn LinkDriver,
        role: Role,
    ) -> Self {
        let start = computation.engine.step();
        let awake_cores = computation.config.cores_stay_awake.then(KeepingAwake::start);
        Self {
            context,
            computation,
            exchange,
            progress,
            horizon: start,
            limit: start,
            free_since: Instant::now(),
            stride: 2,
            stride_time: if role.forwards_inline { FORWARDING_STRIDE } else { LONGEST_STRIDE },
            piece_bytes: piece_bytes(&context.setup.resources.machine),
            carries_values: lock(exchange).carries_values(),
            gives_way: role.gives_way,
            awake_cores,
            received: Vec::new(),
            payloads: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<Infallible, Interruption> {
        let dead_end = match self.take_steps() {
            Err(Interruption::DeadEnd(dead_end)) => dead_end,
            other => return other,
        };
        self.context.send(Message::Event(RankEvent::DeadEnd(dead_end)));
        // Another rank may have an earlier one, and need the spikes that this one forwards to get there.
        loop {
            self.context.watch.check_in();
            let received = self.progress.receive(LONGEST_WAIT);
            self.context.obey(&mut self.computation.windows, self.computation.engine.step())?;
            received?;
        }
    }

    fn take_steps(&mut self) -> Result<Infallible, Interruption> {
        self.progress.transmit()?;
        self.feed_engine();
        self.context.watch.set_building(false);
        loop {
            self.context.watch.check_in();
            // Receiving uses up the waking that comes with a command, so the commands are looked at after it.
            let received = self.receive(Duration::ZERO, Phase::Exchange);
            self.context.obey(&mut self.computation.windows, self.computation.engine.step())?;
            received?;
            self.catch_up()?;
            let lacking = self.follow_instructions()?;
            if self.exchange_values() {
                self.progress.transmit()?;
            }
            self.computation.flush_for_handover(self.context, || lock(self.exchange).messages_sent());
            // The leader must not take the rank to be ready for a handover.
            if !self.computation.has_caught_up() {
                self.computation.report_position(self.context);
                self.computation.report_effort(self.context, || self.progress.take_round_trips());
            }
            if self.computation.windows.comes_to_dead_end(self.step()) {
                self.computation.engine.settle()?;
                self.context.send(Message::Event(RankEvent::NoDeadEnd { epoch: self.computation.epoch }));
            }
            let (step, stop) = (self.step(), self.computation.stop(self.context));
            let limit = self.limit.min(stop).min(self.computation.kept.limit());
            if self.computation.windows.is_at_odds(step) {
                return Err(Interruption::CannotKeep("has ended its windows elsewhere than the others"));
            } else if self.computation.windows.ends_at(step) {
                if !self.computation.is_saving() {
                    self.computation.engine.settle()?;
                }
                if !self.end_window() {
                    self.wait(true)?;
                }
                self.free_since = self.computation.stopwatch.now();
            } else if step < self.horizon.min(limit) {
                self.advance(limit)?;
                if self.gives_way && self.step() >= self.horizon {
                    self.give_way();
                }
            } else if !self.prepare() {
                let is_held_back = step >= limit;
                self.wait(step >= stop && !lacking)?;
                if is_held_back {
                    self.free_since = self.computation.stopwatch.now();
                }
            }
        }
    }

    fn step(&self) -> Step {
        self.computation.engine.step()
    }

    /// Looks after the kept spikes, and after any neurons that wait for the engine.
    fn catch_up(&mut self) -> Result<(), Interruption> {
        let Computation { kept, windows, .. } = &mut *self.computation;
        kept.forget_before(windows.committed());
        if kept.is_replaying() && kept.publish_ahead(&mut lock(self.exchange)) {
            self.progress.transmit()?;
        }
        self.computation.save_waiting(self.context);
        while self.computation.may_join() {
            self.computation.join(self.context)?;
            let Computation { engine, kept, neurons, stopwatch, .. } = &mut *self.computation;
            let again = kept.join(&mut lock(self.exchange), neurons);
            engine.receive_payloads(&again.payloads);
            engine.receive(&again.spikes);
            (self.stride, self.free_since) = (2, stopwatch.now());
            self.feed_engine();
        }
        Ok(())
    }

    /// Says whether an instruction waits for the spikes of other ranks.
    fn follow_instructions(&mut self) -> Result<bool, Interruption> {
        let mut is_lacking = false;
        let Self { context, computation, exchange, progress, .. } = self;
        computation.follow_instructions(context, |computation| {
            let mut exchange = lock(exchange);
            let is_new = exchange.flush(computation.engine.step());
            is_lacking = exchange.lacking().is_some() || computation.waiting.is_some();
            feed(computation, &mut exchange, &mut self.received, &mut self.payloads);
            drop(exchange);
            if is_new {
                progress.transmit()?;
            }
            Ok(!is_lacking)
        })?;
        Ok(is_lacking)
    }

    /// Takes a stride, or as much of it as the spikes allow that come meanwhile. The engine's threads meet only at its end.
    fn advance(&mut self, stop: Step) -> Result<(), Interruption> {
        let (first, began) = (self.step(), self.computation.stopwatch.now());
        let mut last =
            stop.min(first.saturating_add(self.stride)).min(self.computation.recorder.limit(first));
        // The spikes of neurons that wait are given batch by batch.
        let ahead = if self.computation.waiting.is_some() { 0 } else { MOST_STEPS_AHEAD };
        let (mut bytes, mut links) = (0, Ok(()));
        let load = loop {
            let exchange = lock(self.exchange);
            let until = last.min(self.horizon).min(exchange.next_send()).min(exchange.pace().next_report());
            drop(exchange);
            let allowed = last.min(self.horizon).min(until.saturating_add(ahead));
            self.computation.engine.allow(allowed);
            bytes += self.take_batch(until)?;
            self.exchange_values();
            let mut load = (self.computation.stepped_at - began).div_duration_f64(self.stride_time);
            if self.stride_time == LONGEST_STRIDE {
                load = (f64::from(until - first) / SHORT_STRIDE_STEPS).clamp(load / 8.0, load);
            }
            let load = load.max(bytes as f64 / self.piece_bytes as f64);
            links = links.and_then(|()| Ok(self.progress.transmit()?));
            if until == allowed {
                break load;
            }
            links = links.and_then(|()| self.receive(Duration::ZERO, Phase::Exchange));
            // The engine has to come to rest even if a link has broken, since its work may be kept.
            if load > 1.0 || links.is_err() {
                last = allowed;
            }
        };
        links?;

        let steps = self.step() - first;
        if load > 1.0 {
            // Two steps is the usual lookahead, and threads meet once for both.
            self.stride = ((f64::from(steps) / load) as Step).min(self.stride / 2).max(2);
        } else if load < 0.5 && steps == self.stride {
            self.stride = self.stride.saturating_mul(2);
        }
        self.computation.stream(self.context);
        Ok(())
    }

    /// Takes the steps through `until`, and publishes their spikes. Gives the size of those.
    fn take_batch(&mut self, until: Step) -> Result<usize, Interruption> {
        let step = self.step();
        if let Some(awake_cores) = &mut self.awake_cores {
            awake_cores.renew(&mut *self.computation.engine, self.computation.stopwatch.now());
        }
        // After a fault nothing is sent and nothing is handed over, so neither a peer nor the store gets past it.
        let Computation {
            engine,
            recorder,
            stopwatch,
            stepped_at,
            windows,
            spikes_for_reply,
            kept,
            rank,
            ..
        } = &mut *self.computation;
        let of_waiting = kept.of_waiting(until);
        if !of_waiting.spikes.is_empty() {
            engine.receive_payloads(&of_waiting.payloads);
            engine.receive(&of_waiting.spikes);
        }
        if let Some(known) = kept.expected() {
            engine.foresee(until, &known.spikes, &known.payloads);
        }
        let fired = recorder.advance(&mut **engine, until)?;
        stopwatch.lap(Phase::Advance, until);
        *stepped_at = stopwatch.now();

        engine.take_payloads(&mut self.payloads);
        let bytes = size_of_val(fired) + size_of_val(&self.payloads[..]);
        let mut exchange = lock(self.exchange);
        exchange.spend(*stepped_at - mem::replace(&mut self.free_since, *stepped_at));
        kept.publish(&mut exchange, until, fired, &self.payloads).map_err(|divergence| {
            Interruption::Failed(format!(
                "on rank {rank}, {divergence}: check the machines' memory, or report this bug"
            ))
        })?;
        self.limit = exchange.pace().limit();
        drop(exchange);
        self.payloads.clear();
        if windows.instructions.as_ref().is_some_and(InstructionQueue::wants_spikes) {
            let all = of_waiting.spikes.iter().filter(|spike| spike.step > step).chain(fired);
            spikes_for_reply.extend(all.filter(|spike| is_recorded(&self.context.setup.network, spike)));
        }

        self.context.rank_progress.reach(until);
        self.computation.steps_so_far = self.computation.steps_so_far.saturating_add(until - step);
        Ok(bytes)
    }

    /// Publishes the engine's values as far as they are final, and gives it those of others for which its steps have made room.
    /// Says whether there is anything to transmit.
    fn exchange_values(&mut self) -> bool {
        if !self.carries_values {
            return false;
        }
        let Computation { engine, windows, .. } = &*self.computation;
        // An edit changes the values of the step at which it is made.
        let step = engine.step();
        let last_final = if windows.may_be_edited_at(step) { step.checked_sub(1) } else { Some(step) };
        let read = |variable, step, neurons: &[_], values: &mut _| {
            engine.read_values(variable, step, neurons, values);
        };
        let is_new = last_final.is_some_and(|through| lock(self.exchange).publish_values(through, read));
        self.feed_engine();
        is_new
    }

    /// Hands over more of the window's end. Returns `false` if the outbox had no room.
    fn end_window(&mut self) -> bool {
        // The last piece tells the machine that the rank has finished the window, so it comes after the waiting neurons'.
        let is_early = self.computation.waits_for_saving();
        !is_early
            && self.computation.end_window(self.context, || LinkCounts {
                round_trips: self.progress.take_round_trips(),
                messages: lock(self.exchange).messages_sent(),
            })
    }

    /// Lets the ranks that wait for this core go first. Their peers need their next spikes, and preparing can be done while
    /// those travel.
    fn give_way(&mut self) {
        thread::yield_now();
        self.computation.lap(Phase::Wait(None));
    }

    /// While spikes are on their way, lets the engine work on what the older ones bring to the coming steps.
    /// Says whether it had to stop before it was done, to look for them.
    fn prepare(&mut self) -> bool {
        let began = self.computation.stopwatch.now();
        let mut is_interrupted = false;
        while !is_interrupted && self.computation.engine.prepare() {
            is_interrupted = began.elapsed() > LOOK_EVERY;
        }
        self.computation.lap(Phase::Prepare);
        is_interrupted
    }

    /// Sleeps until there is a frame, a command or room in the outbox. A rank that `is_held` waits for the
    /// leader or the store, and not for other ranks.
    fn wait(&mut self, is_held: bool) -> Result<(), Interruption> {
        let (exchange, began) = (lock(self.exchange), self.computation.stopwatch.now());
        let peer = exchange.waiting_for().filter(|_| !is_held);
        if peer.is_some() {
            self.computation.stopwatch.hold_ups.begin_wait(exchange.awaited());
        }
        drop(exchange);
        self.context.rank_progress.begin_wait(peer, began);
        self.receive(LONGEST_WAIT, if is_held { Phase::Commit } else { Phase::Wait(None) })?;
        let stopwatch = &mut self.computation.stopwatch;
        self.context.rank_progress.end_wait(stopwatch.now());
        // A wait that far outlasts its limit was a pause of this process, and no peer's doing.
        let waited = Some(stopwatch.now() - began).filter(|&time| time < LONGEST_WAIT * 9 / 8);
        stopwatch.hold_ups.end_wait(waited.unwrap_or_default());
        Ok(())
    }

    /// Takes in what has arrived, or arrives within `wait`. The time until then belongs to `phase`.
    fn receive(&mut self, wait: Duration, phase: Phase) -> Result<(), Interruption> {
        let arrival = self.progress.receive(wait)?;
        if !wait.is_zero() {
            arrival.inspect(|_| self.context.rank_progress.hear());
            let phase =
                if phase == Phase::Wait(None) { Phase::Wait(arrival.map(|it| it.from)) } else { phase };
            let step = self.step();
            self.computation.stopwatch.lap_at(arrival.map_or_else(Instant::now, |it| it.at), phase, step);
        }
        if arrival.is_some() {
            self.feed_engine();
        }
        self.computation.lap(Phase::Exchange);
        Ok(())
    }

    /// Gives the engine the spikes and values that have come. The horizon is read under the same lock, so it never runs ahead
    /// of them, whatever a progress thread receives meanwhile.
    fn feed_engine(&mut self) {
        let mut exchange = lock(self.exchange);
        (self.horizon, self.limit) = (exchange.horizon(), exchange.pace().limit());
        feed(self.computation, &mut exchange, &mut self.received, &mut self.payloads);
        if self.carries_values {
            let (step, engine) = (self.step(), &mut self.computation.engine);
            exchange.take_values(step, |values| engine.receive_values(values));
            self.horizon = self.horizon.min(step.saturating_add(VALUE_STEPS_AHEAD));
        }
    }
}

/// Moves what the `exchange` has received to the engine, by way of two empty buffers.
fn feed(
    Computation { engine, kept, waiting, .. }: &mut Computation,
    exchange: &mut Exchange,
    spikes: &mut Vec<Spike>,
    payloads: &mut Vec<Payload>,
) {
    exchange.take_received(spikes);
    exchange.take_payloads(payloads);
    kept.note_received(spikes, payloads);
    if !payloads.is_empty() {
        engine.receive_payloads(payloads);
        payloads.clear();
    }
    engine.receive(spikes);
    spikes.clear();
    // To an engine that catches up, the waiting neurons are others too, and the exchange does not speak for those.
    for (population, step) in exchange.received_through().filter(|_| waiting.is_none()) {
        engine.received_through(population, step);
    }
}
