//! The rank's loop. Its rounds can be as short as tens of microseconds, and peers wait for each.

use std::convert::Infallible;
use std::sync::mpsc::TryRecvError;
use std::time::{Duration, Instant};

use ranvier_engine::Engine;
use ranvier_epoch::{Assignment, Order};
use ranvier_exchange::{Exchange, LinkError, Transport};
use ranvier_model::{Spike, Step};
use ranvier_plan::{Rank, Routes};
use ranvier_store::RankWindow;

use super::effort::{Phase, Stopwatch};
use super::leash::Leash;
use super::recorder::Recorder;
use super::{Finished, Post};

/// How long the engine may keep a rank from its sockets when others depend on it to forward their spikes.
const FORWARDING_STRIDE: Duration = Duration::from_millis(1);
/// The same when it has only orders to notice.
const LONGEST_STRIDE: Duration = Duration::from_millis(40);
/// Only a transport that cannot be woken ever waits this long for an order.
const LONGEST_WAIT: Duration = Duration::from_millis(500);

/// Why a rank leaves an epoch. Reaching the end is no reason: it may still have to forward.
pub enum Interruption {
    Order(Order),
    LinkBroken(Rank),
    Failed(String),
    Dismissed,
}

impl From<LinkError> for Interruption {
    fn from(error: LinkError) -> Self {
        Self::LinkBroken(error.peer)
    }
}

/// One rank in one epoch.
pub struct Stepper<'a, T> {
    post: &'a Post,
    engine: Box<dyn Engine>,
    exchange: Exchange,
    transport: T,
    epoch: u64,
    recorder: Recorder,
    leash: Leash,
    stopwatch: Stopwatch,
    /// The most steps to take at once, kept so that they last about `stride_time`.
    stride: Step,
    stride_time: Duration,
    heard: Vec<Spike>,
}

impl<'a, T: Transport> Stepper<'a, T> {
    pub(super) fn new(
        post: &'a Post,
        assignment: &Assignment,
        mut engine: Box<dyn Engine>,
        routes: Routes,
        transport: T,
        began: Instant,
    ) -> Self {
        let forwards = routes.outbound.iter().any(|channel| !channel.merges.is_empty());
        let mut exchange = Exchange::new(&post.setup.network, routes, assignment.start);
        // No delay buffer was saved: sending the tail again fills them all, on any plan.
        engine.receive(&assignment.tail);
        exchange.publish(assignment.start, &assignment.tail);
        post.gauge.start(assignment);
        Self {
            post,
            epoch: assignment.epoch,
            recorder: Recorder::new(&post.setup.network, assignment.tail.clone()),
            leash: Leash::new(
                assignment.start..assignment.until,
                assignment.window,
                &post.setup.resources.machine,
            ),
            stopwatch: Stopwatch::start(began, post.setup.resources.own_cores),
            engine,
            exchange,
            transport,
            stride: 2,
            stride_time: if forwards { FORWARDING_STRIDE } else { LONGEST_STRIDE },
            heard: Vec::new(),
        }
    }

    pub fn run(&mut self) -> Result<Infallible, Interruption> {
        self.transmit()?;
        loop {
            self.obey()?;
            self.receive(Duration::ZERO, Phase::Exchange)?;
            while !self.may_advance() && !self.prepare() {
                self.wait()?;
            }
            if self.may_advance() {
                self.advance()?;
            }
        }
    }

    /// While spikes are on their way, lets the engine work on what the older ones bring to the coming steps.
    /// Says whether it had to stop before it was done, to look at the sockets again.
    fn prepare(&mut self) -> bool {
        self.hear();
        let began = self.stopwatch.now();
        let mut is_interrupted = false;
        while !is_interrupted && self.engine.prepare() {
            is_interrupted = began.elapsed() > self.stride_time;
        }
        self.stopwatch.lap(Phase::Compute);
        is_interrupted
    }

    fn may_advance(&self) -> bool {
        self.engine.step() < self.exchange.horizon().min(self.leash.limit())
    }

    fn advance(&mut self) -> Result<(), Interruption> {
        let step = self.engine.step();
        let limit = self.exchange.horizon().min(self.exchange.next_send()).min(self.leash.limit());
        let until = limit.min(step.saturating_add(self.stride));
        self.hear();
        let before = self.recorder.spikes.len();
        self.engine.advance(until, &mut self.recorder.spikes);
        let took = self.stopwatch.lap(Phase::Compute);

        self.exchange.publish(until, &self.recorder.spikes[before..]);
        self.transmit()?;

        self.post.gauge.reach(until);
        if took > self.stride_time {
            // Two steps is the usual lookahead, and threads meet once for both.
            self.stride = (self.stride / 2).max(2);
        } else if took < self.stride_time / 2 && until - step == self.stride {
            self.stride = self.stride.saturating_mul(2);
        }
        if until == self.leash.limit() { self.hand_over() } else { Ok(()) }
    }

    /// Gives the finished window to the thread that encodes it, as soon as that is done with the last.
    fn hand_over(&mut self) -> Result<(), Interruption> {
        self.stopwatch.lap(Phase::Exchange);
        let window = self.recorder.cut(&mut *self.engine);
        let RankWindow { spikes, samples, states, tail } = &window;
        let state_bytes: usize = states.iter().map(|states| states.records.len()).sum();
        self.leash.finish(
            size_of_val(&spikes[..]) + size_of_val(&samples[..]) + size_of_val(&tail[..]) + state_bytes,
        );
        self.stopwatch.lap(Phase::Commit);
        let effort = self.stopwatch.effort(self.engine.tally(), self.exchange.messages_sent());
        let finished = Finished { epoch: self.epoch, end: self.engine.step(), window, effort };
        self.post.finished.send(finished).map_err(|_| Interruption::Dismissed)?;
        self.stopwatch.lap(Phase::Commit);
        Ok(())
    }

    /// Sleeps until there is a frame or an order.
    fn wait(&mut self) -> Result<(), Interruption> {
        let (phase, peer) = if self.engine.step() == self.leash.limit() {
            (Phase::Commit, None)
        } else {
            (Phase::Wait, self.exchange.waiting_for())
        };
        self.post.gauge.begin_wait(peer, self.stopwatch.now());
        self.receive(LONGEST_WAIT, phase)?;
        self.post.gauge.end_wait(self.stopwatch.now());
        self.obey()
    }

    /// Takes in what has arrived, and at once passes on what that completes.
    fn receive(&mut self, wait: Duration, phase: Phase) -> Result<(), Interruption> {
        let mut refused = None;
        let mut idle = true;
        self.transport.receive(wait, &mut |from, frame| {
            if std::mem::take(&mut idle) {
                self.stopwatch.lap(phase);
            }
            refused = refused.or(self.exchange.handle(from, frame).err());
        })?;
        if let Some(error) = refused {
            return Err(Interruption::LinkBroken(error.peer));
        }
        self.transmit()?;
        self.stopwatch.lap(if idle { phase } else { Phase::Exchange });
        Ok(())
    }

    fn transmit(&mut self) -> Result<(), LinkError> {
        while let Some((to, frame)) = self.exchange.poll_transmit() {
            self.transport.send(to, frame)?;
        }
        Ok(())
    }

    fn hear(&mut self) {
        self.exchange.take_heard(&mut self.heard);
        self.engine.receive(&self.heard);
        self.heard.clear();
        for (population, step) in self.exchange.received_through() {
            self.engine.received_through(population, step);
        }
    }

    fn obey(&mut self) -> Result<(), Interruption> {
        loop {
            match self.post.orders.try_recv() {
                Ok(Order::Committed(step)) => self.leash.commit(step),
                Ok(order) => return Err(Interruption::Order(order)),
                Err(TryRecvError::Empty) => return Ok(()),
                Err(TryRecvError::Disconnected) => return Err(Interruption::Dismissed),
            }
        }
    }
}
