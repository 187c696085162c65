//! A machine's ranks: the real exchange over real plans, with stand-in neurons, on a network that can be cut.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use ranvier_epoch::{Assignment, Listeners, PhaseTimes, RankEvent, WINDOWS_AHEAD};
use ranvier_exchange::Exchange;
use ranvier_model::{NeuronId, Spike, Step};
use ranvier_plan::Rank;
use ranvier_store::{EncodedWindow, RankWindow};
use tokio::time::Instant;

use crate::machines::{Fate, Machine};
use crate::neurons::Neurons;
use crate::world::{Bug, World};

pub struct Frame {
    epoch: u64,
    secret: [u8; 32],
    machine: usize,
    from: Rank,
    to: Rank,
    bytes: Bytes,
}

/// A machine's address is its index, and its ports tell how often its ranks have restarted.
pub fn listeners(machine: &Machine) -> Listeners {
    let ip = Ipv4Addr::from(machine.index as u32).into();
    Listeners { ip, ports: vec![machine.restarts.get(); machine.ranks as usize] }
}

pub fn machine_at(world: &World, address: SocketAddr) -> Rc<Machine> {
    let IpAddr::V4(ip) = address.ip() else { unreachable!() };
    world.machine(u32::from(ip) as usize)
}

/// One machine's ranks in one epoch.
pub struct RunningRanks {
    assignment: Assignment,
    ranks: Vec<SimulatedRank>,
    pub committed: Step,
    built: Instant,
    /// The end of the last window that was reported.
    reported: Step,
    is_stalled: bool,
}

struct SimulatedRank {
    rank: Rank,
    owned: Vec<Range<NeuronId>>,
    neurons: Neurons,
    exchange: Exchange,
    receivers: BTreeSet<Rank>,
    /// The tail that it began with, and all that it fired since.
    fired: Vec<Spike>,
    finished: Vec<EncodedWindow>,
    window_start: Step,
    cut_since: Option<Instant>,
    is_broken: bool,
    idle_ticks: u32,
}

impl RunningRanks {
    pub fn begin(world: &World, assignment: Assignment) -> Self {
        let (network, Assignment { plan, start, .. }) = (&world.experiment.network, &assignment);
        let worker = |rank| {
            let (owned, routes) = (plan.owned(network, rank), plan.routes(network, rank));
            let is_own = |spike: &&Spike| owned.iter().any(|neurons| neurons.contains(&spike.neuron));
            let fired: Vec<_> = assignment.tail.iter().filter(is_own).copied().collect();
            let receivers = routes.outbound.iter().map(|channel| channel.to).collect();
            let mut neurons = Neurons::new(network, &owned, *start, assignment.states.as_deref());
            let mut exchange = Exchange::new(network, routes, *start);
            neurons.hear(&fired);
            exchange.publish(*start, &fired);
            let (finished, window_start) = (Vec::new(), *start);
            let (cut_since, is_broken, idle_ticks) = (None, false, 0);
            SimulatedRank {
                rank,
                owned,
                neurons,
                exchange,
                receivers,
                fired,
                finished,
                window_start,
                cut_since,
                is_broken,
                idle_ticks,
            }
        };
        let ranks = assignment.ranks.clone().map(worker).collect();
        Self {
            ranks,
            committed: *start,
            built: Instant::now() + world.physics.build,
            reported: *start,
            is_stalled: false,
            assignment,
        }
    }

    fn window_end(&self, step: Step, windows: Step) -> Step {
        ((step / self.assignment.window + windows) * self.assignment.window).min(self.assignment.until)
    }

    /// The machine that listens where the assignment says that `rank` does, if one still does.
    fn host_of(&self, world: &World, rank: Rank) -> Result<Rc<Machine>, Fate> {
        let address = self.assignment.addresses[rank as usize];
        let host = machine_at(world, address);
        match host.fate.get() {
            Some(fate) => Err(fate),
            None if host.restarts.get() != address.port() => Err(Fate::Killed),
            None => Ok(host),
        }
    }

    /// Every rank receives, takes a few steps if it may, and sends.
    pub fn tick(&mut self, world: &World, machine: &Machine) {
        if Instant::now() < self.built {
            return;
        }
        let epoch = self.assignment.epoch;
        machine.inbox.borrow_mut().retain(|frame| {
            let is_held = frame.epoch > epoch || world.is_cut(frame.machine, machine.index);
            if !is_held && frame.epoch == epoch {
                assert_eq!(frame.secret, self.assignment.secret);
                let worker = &mut self.ranks[(frame.to - self.assignment.ranks.start) as usize];
                worker.exchange.handle(frame.from, &frame.bytes).unwrap();
            }
            is_held
        });
        let mut workers = std::mem::take(&mut self.ranks);
        for worker in workers.iter_mut().filter(|worker| !worker.is_broken) {
            self.step(world, worker);
            self.send(world, machine, worker);
        }
        self.ranks = workers;

        while self.ranks.iter().all(|worker| !worker.finished.is_empty()) {
            let is_first = self.reported == self.assignment.start;
            let (start, end) = (self.reported, self.window_end(self.reported, 1));
            let phase_times = |worker: &SimulatedRank| PhaseTimes {
                build_s: if is_first { world.physics.build.as_secs_f64() } else { 0.0 },
                update_s: f64::from(end - start)
                    * worker.neurons.states.len() as f64
                    * machine.neuron_step_s.get(),
                synapses: worker.neurons.states.len() as u64,
                ..PhaseTimes::default()
            };
            let phase_times = self.ranks.iter().map(phase_times).collect();
            let outputs = self.ranks.iter_mut().map(|worker| worker.finished.remove(0)).collect();
            machine.report(RankEvent::Window { epoch, end, outputs, phase_times });
            self.reported = end;
            machine.finished.set(end);
        }
        let last = self.ranks.iter().min_by_key(|worker| worker.neurons.step).expect("a machine has ranks");
        // Its ranks have stood still for a while, or are moving again after that.
        let is_stalled = last.idle_ticks >= 5;
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            machine.report(RankEvent::Progress {
                epoch,
                step: last.neurons.step,
                waiting_for: last.exchange.waiting_for().filter(|_| is_stalled),
            });
        }
    }

    fn step(&self, world: &World, worker: &mut SimulatedRank) {
        let network = &world.experiment.network;
        let mut heard = Vec::new();
        worker.exchange.take_heard(&mut heard);
        worker.neurons.hear(&heard);
        let is_impatient = world.bug == Some(Bug::StepOnPartialInput) && worker.idle_ticks > 20;
        let horizon = worker.exchange.horizon().saturating_add(is_impatient.into());
        let until = horizon.min(self.window_end(self.committed, WINDOWS_AHEAD)).min(worker.neurons.step + 3);
        worker.idle_ticks += 1;
        while worker.neurons.step < until {
            let (fired, step) = (worker.neurons.take_step(), worker.neurons.step);
            world.auditor.stepped(&worker.neurons);
            worker.exchange.publish(step, &fired);
            worker.fired.extend(fired);
            worker.idle_ticks = 0;
            if step == self.window_end(worker.window_start, 1) {
                let after = |start| worker.fired.iter().filter(|spike| spike.step > start).copied().collect();
                let window = RankWindow {
                    spikes: after(worker.window_start),
                    samples: Vec::new(),
                    states: worker.neurons.saved(&worker.owned),
                    tail: after(step.saturating_sub(network.memory_steps())),
                };
                worker.finished.push(window.encode(network));
                worker.window_start = step;
            }
        }
    }

    /// As with TCP: a process that died breaks its links at once, a cut or a dead host after a while, and a
    /// paused process never.
    fn send(&self, world: &World, machine: &Machine, worker: &mut SimulatedRank) {
        let Assignment { epoch, secret, .. } = self.assignment;
        while let Some((to, bytes)) = worker.exchange.poll_transmit() {
            if let Ok(host) = self.host_of(world, to) {
                let frame = Frame { epoch, secret, machine: machine.index, from: worker.rank, to, bytes };
                host.inbox.borrow_mut().push(frame);
            }
        }
        let trouble = worker.receivers.iter().find_map(|&peer| match self.host_of(world, peer) {
            Ok(host) => world.is_cut(machine.index, host.index).then_some((peer, false)),
            Err(fate) => Some((peer, fate != Fate::Vanished)),
        });
        let Some((peer, is_reset)) = trouble else { return worker.cut_since = None };
        if is_reset
            || worker.cut_since.get_or_insert_with(Instant::now).elapsed() >= world.physics.link_timeout
        {
            worker.is_broken = true;
            machine.report(RankEvent::LinkBroken { epoch, peer });
        }
    }
}
