//! A machine's ranks: the real exchange over real plans, with mock neurons, on a network that can be cut.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::rc::Rc;

use bytes::Bytes;
use ranvier_epoch::{
    Assignment, Command, DeadEnd, Listeners, OPEN_END, Origin, PhaseTimes, Position, RankEvent, Standstill,
};
use ranvier_exchange::{Exchange, KeptSpikes, Migration, pace_neighbours};
use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::{RankOutput, SavedState};
use tokio::time::Instant;

use crate::coupled::Values;
use crate::machines::{Fate, Machine};
use crate::neurons::{Neurons, word};
use crate::rank::SimulatedRank;
use crate::stopwatch::Stopwatch;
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

/// A rank hands over its spikes when it has so many.
const SPIKES_A_PIECE: usize = 8;

/// A rank waits while its machine has not taken so many pieces.
pub const PIECES_HELD: usize = 32;

/// A rank may send so many bytes within its lead. That shortens the lead of one with more than a few neurons.
const LEAD_BYTES: usize = 4000;

/// One machine's ranks in one epoch.
pub struct RunningRanks {
    assignment: Assignment,
    ranks: Vec<SimulatedRank>,
    built: Instant,
    /// Whether state from the store is still to come.
    is_loading: bool,
    position: Option<Position>,
    is_stalled: bool,
    is_paused: bool,
}

impl RunningRanks {
    pub fn begin(world: &World, machine: &Machine, assignment: Assignment, earlier: Option<Self>) -> Self {
        let experiment =
            if world.bug == Some(Bug::KeepOldModel) { &world.experiment } else { &machine.experiment };
        let (network, Assignment { plan, start, .. }) = (&experiment.network, &assignment);
        let is_handover = matches!(assignment.origin, Origin::Handover { .. });
        let mut dropped = earlier;
        let mut earlier = dropped.take_if(|it| {
            let epoch = it.assignment.epoch;
            is_handover && epoch + 1 == assignment.epoch || assignment.keeps_work_of(epoch)
        });
        let mut earlier_ranks =
            earlier.as_mut().map(|it| std::mem::take(&mut it.ranks)).unwrap_or_default().into_iter();
        let mut dropped = dropped.into_iter().flat_map(|it| it.ranks);
        let worker = |rank| {
            let (owned, routes, moves) =
                (plan.owned(network, rank), plan.routes(network, rank), assignment.moves(network, rank));
            let before = earlier_ranks.next();
            let neighbours = pace_neighbours(&assignment.working, rank);
            let keeper = assignment.keeper(rank);
            let mut worker = SimulatedRank {
                epoch: assignment.epoch,
                waiting: None,
                kept: KeptSpikes::new(network.memory_steps(), world.chunk_steps.get()),
                copies: Vec::new(),
                pasts: is_handover.then(Vec::new),
                unmoved: None,
                rank,
                neurons: Neurons::new(network, &owned, *start),
                owned,
                receivers: routes
                    .outbound
                    .iter()
                    .map(|channel| channel.to)
                    .chain(routes.outbound_values.iter().chain(&routes.inbound_values).map(|it| it.peer))
                    .chain(neighbours.clone())
                    .chain(keeper)
                    .collect(),
                exchange: Exchange::new(network, routes, *start)
                    .keeping_pace(&neighbours, LEAD_BYTES)
                    .keeping_copies(keeper, &assignment.wards(rank)),
                migration: Migration::new(moves.senders.into_iter().chain(assignment.copy_senders(rank))),
                leaving: Vec::new(),
                has_begun: false,
                awaits_model: assignment.until == OPEN_END,
                spikes_for_reply: Vec::new(),
                windows: assignment.tracker(before.as_ref().map(|it| &it.windows)),
                position: None,
                fired: Vec::new(),
                streamed_through: *start,
                claimed_through: *start,
                cut_since: None,
                is_broken: false,
                idle_ticks: 0,
                stopwatch: Stopwatch::new(plan, rank),
            };
            if !is_handover {
                // A rank that had not begun has only what it kept from the epochs before.
                let begun = |it: SimulatedRank| {
                    if it.has_begun { Some(Box::new(it)) } else { it.waiting.or(it.unmoved) }
                };
                let mut left_over = dropped.next().and_then(begun).map(|it| it.kept).unwrap_or_default();
                left_over.retain(&[]);
                worker.recover(world, machine, &assignment, before.and_then(begun), &left_over);
                return worker;
            }
            let Some(mut before) = before.filter(|it| it.has_begun && it.neurons.step == *start) else {
                // As with real ranks, this is one that has replaced those that had the neurons.
                worker.is_broken = moves.had_neurons;
                return worker;
            };
            worker.load(&before.state_of(world, &worker.owned.clone()));
            let sets = Vec::from_iter(moves.outgoing.iter().map(|it| &it.1[..]).chain([&worker.owned[..]]));
            let mut pasts = before.kept.past_of(&sets);
            worker.pasts = Some(Vec::from_iter(pasts.pop()));
            for ((receiver, neurons), past) in moves.outgoing.into_iter().zip(pasts) {
                let mut state = before.state_of(world, &neurons);
                state.in_flight.retain(|_| world.bug != Some(Bug::ForgetTail));
                if world.bug == Some(Bug::ForgetValuesInFlight) {
                    state.states.iter_mut().for_each(Values::remove_from);
                }
                let frames = Migration::frames(postcard::to_stdvec(&(state, past)).unwrap().into(), true);
                worker.leaving.extend(frames.map(|frame| (receiver, frame)));
            }
            (before.epoch, before.rank, before.windows) = (worker.epoch, rank, worker.windows.clone());
            worker.unmoved = Some(before.into());
            worker
        };
        Self {
            ranks: assignment.ranks.clone().map(worker).collect(),
            built: Instant::now() + world.physics.build / if is_handover { 4 } else { 1 },
            is_loading: matches!(assignment.origin, Origin::Store),
            position: None,
            is_stalled: false,
            is_paused: false,
            assignment,
        }
    }

    pub fn pause(&mut self) {
        self.is_paused = true;
    }

    pub fn obey(&mut self, machine: &Machine, mut command: Command) {
        for worker in &mut self.ranks {
            match command.clone().unless_for(&mut worker.windows, worker.neurons.step) {
                Some(Command::Load(state)) => {
                    worker.load(&state);
                    let neurons = state
                        .slice(&self.assignment.plan.owned(&worker.neurons.network, worker.rank))
                        .neuron_count();
                    machine.report(RankEvent::Loaded { epoch: self.assignment.epoch, neurons });
                }
                Some(Command::Start) => self.is_loading = false,
                _ => {}
            }
            if let Command::Steer { steer, .. } = &mut command {
                *steer = steer.without_input();
            }
        }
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
            return world.note_work();
        } else if self.is_loading || self.is_paused {
            return;
        }
        let epoch = self.assignment.epoch;
        machine.inbox.borrow_mut().retain(|frame| {
            let is_held = frame.epoch > epoch || world.is_cut(frame.machine, machine.index);
            if !is_held && frame.epoch == epoch {
                assert_eq!(frame.secret, self.assignment.secret);
                let worker = &mut self.ranks[(frame.to - self.assignment.ranks.start) as usize];
                if !worker.migration.awaits(frame.from) {
                    worker.exchange.handle(frame.from, &frame.bytes).unwrap();
                } else if let Some(message) = worker.migration.handle(frame.from, &frame.bytes) {
                    if let Some(pasts) = &mut worker.pasts {
                        let (state, past) = postcard::from_bytes(&message).unwrap();
                        pasts.push(past);
                        worker.load(&state);
                    } else {
                        worker.copies.push(postcard::from_bytes(&message).unwrap());
                    }
                }
            }
            is_held
        });
        let mut workers = std::mem::take(&mut self.ranks);
        for worker in workers.iter_mut().filter(|worker| !worker.is_broken) {
            worker.idle_ticks += 1;
            if let Some(model) = worker.windows.instructions.as_mut().and_then(|queue| queue.model.take()) {
                let bias = if world.bug == Some(Bug::ForgetEdits) { 0 } else { word(&model) };
                (worker.neurons.bias, worker.awaits_model) = (bias, false);
            }
            if worker.migration.waiting_for().is_none() && !worker.awaits_model {
                self.step(world, machine, worker);
                self.measure(world, machine, worker);
            }
            self.send(world, machine, worker);
        }
        self.ranks = workers;

        if self.ranks.iter().all(|worker| worker.has_begun) {
            machine.began.borrow_mut().entry(epoch).or_insert(world.now());
        }
        machine.reached.set((epoch, self.ranks.iter().map(|it| it.neurons.step).fold(0, Step::max)));
        machine
            .finished
            .set(self.ranks.iter().map(|it| it.windows.start()).min().expect("a machine has ranks"));
        let position = Position::of_all(self.ranks.iter().map(|worker| worker.position));
        if let Some(position) = position.filter(|&it| self.position.replace(it) != Some(it)) {
            machine.report(RankEvent::Position { epoch, position });
        }
        let last = self.ranks.iter().min_by_key(|worker| worker.neurons.step).expect("a machine has ranks");
        // Its ranks have stood still for a while, or are moving again after that.
        let is_stalled = last.idle_ticks >= 5;
        if std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled {
            machine.report(RankEvent::Progress {
                epoch,
                step: last.neurons.step,
                waiting_for: last
                    .migration
                    .waiting_for()
                    .or(last.exchange.waiting_for())
                    .filter(|_| is_stalled),
                standstill: Standstill { time: world.physics.tick * u32::from(is_stalled), waiter: None },
            });
        }
    }

    fn step(&self, world: &World, machine: &Machine, worker: &mut SimulatedRank) {
        if !std::mem::replace(&mut worker.has_begun, true) {
            worker.begin_exchange(if self.assignment.keeps_spikes {
                world.kept_spike_bytes.get()
            } else {
                0
            });
        }
        worker.kept.forget_before(worker.windows.committed());
        worker.windows.is_short_of_room = worker.kept.is_short_of_room();
        worker.kept.publish_ahead(&mut worker.exchange);
        worker.hear_others();
        worker.exchange_values(world);
        let is_impatient = world.bug == Some(Bug::StepOnPartialInput) && worker.idle_ticks > 21;
        // Fewer neurons take their steps sooner.
        let waiting: usize = worker.all_waiting().map(|it| it.neurons.states.len()).sum();
        let steps = 3 + 3 * waiting / worker.neurons.states.len().max(1);
        let until = worker
            .exchange
            .horizon()
            .saturating_add(is_impatient.into())
            .min(worker.neurons.step + steps as Step);
        if worker.neurons.step < worker.windows.stop().min(worker.exchange.pace().limit()) {
            worker.exchange.spend(world.physics.tick * machine.slowness.get());
        }
        let is_late = machine.index % 2 == 1
            && (world.bug == Some(Bug::DisagreeOnEnd)
                || (world.bug == Some(Bug::EndElsewhere)
                    && self.assignment.start == 0
                    && self.assignment.epoch <= 2));
        loop {
            worker.join_the_waiting(world, machine);
            worker.follow_instructions(world, self.assignment.epoch);
            worker.exchange_values(world);
            let step = worker.neurons.step;
            worker.flush_for_handover(world, machine);
            if !worker.has_caught_up() {
                worker.position = worker.windows.poll_position(step, Instant::now()).or(worker.position);
            }
            if worker.windows.comes_to_dead_end(step) {
                machine.report(RankEvent::NoDeadEnd { epoch: worker.epoch });
            }
            let ends_here = worker.windows.ends_at(step);
            let is_one_short = ends_here && is_late && step < self.assignment.until;
            if worker.windows.is_at_odds(step) {
                worker.is_broken = true;
                return machine
                    .report(RankEvent::CannotKeep { epoch: worker.epoch, reason: "other windows".into() });
            } else if machine.pieces_held() >= PIECES_HELD {
                return;
            } else if ends_here && !is_one_short {
                self.end_window(world, machine, worker, step);
            } else if step < until.min(worker.exchange.pace().limit()).min(worker.kept.limit())
                && (is_one_short || step < worker.windows.stop())
            {
                let is_unchanged = machine.experiment.change_at.is_none();
                if world.dead_end.get() == Some(step + 1)
                    && is_unchanged
                    && worker.neurons.states.contains_key(&0)
                {
                    worker.is_broken = true;
                    return machine.report(RankEvent::DeadEnd(DeadEnd {
                        step: step + 1,
                        neuron: 0,
                        reason: "NaN".into(),
                    }));
                }
                if !worker.kept.is_replaying() && !worker.owned.is_empty() && step < worker.windows.carried()
                {
                    let unknown = &world.auditor.longest_blind_replay;
                    unknown.set(unknown.get().max(worker.windows.carried() - step));
                }
                let of_waiting = worker.kept.of_waiting(step + 1).spikes;
                worker.neurons.hear(&of_waiting);
                let fired = worker.neurons.take_step();
                world.auditor.stepped(&worker.neurons);
                world.note_work();
                worker.kept.publish(&mut worker.exchange, step + 1, &fired, &[]).unwrap();
                worker
                    .spikes_for_reply
                    .extend(of_waiting.iter().filter(|spike| spike.step > step).chain(&fired));
                worker.fired.extend(fired);
                worker.idle_ticks = 0;
                let carried = worker.windows.carried();
                if step < carried && world.bug == Some(Bug::RepeatCarriedOutput) {
                    worker.flush_blindly(world, machine);
                } else if step < carried {
                    if step + 1 == carried || step + 1 - worker.streamed_through >= world.stride_steps.get() {
                        worker.take_spikes();
                    }
                } else if step == 0 && world.bug == Some(Bug::ForgetFirstStep) {
                    worker.take_spikes();
                } else if is_one_short {
                    self.end_window(
                        world,
                        machine,
                        worker,
                        step + Step::from(world.bug == Some(Bug::EndElsewhere)),
                    );
                } else if worker
                    .fired
                    .iter()
                    .rev()
                    .nth(SPIKES_A_PIECE)
                    .is_some_and(|it| it.step > worker.streamed_through)
                {
                    worker.flush(world, machine, None);
                }
            } else {
                return;
            }
        }
    }

    fn measure(&self, world: &World, machine: &Machine, worker: &mut SimulatedRank) {
        if !world.measures_waits.get() || worker.waiting.is_some() {
            return;
        }
        if worker.idle_ticks > 0 {
            worker.stopwatch.idle(&worker.exchange, world.physics.tick * machine.slowness.get());
        }
        let (step, neurons) = (worker.neurons.step, worker.neurons.states.len());
        let busy_s = f64::from(step - self.assignment.start) * neurons as f64 * machine.neuron_step_s.get();
        let effort = worker.stopwatch.effort(step, busy_s);
        machine.report(RankEvent::Effort { epoch: worker.epoch, rank: worker.rank, effort });
    }

    /// Its spikes and its state go as two pieces.
    fn end_window(&self, world: &World, machine: &Machine, worker: &mut SimulatedRank, end: Step) {
        let (start, neurons) = (worker.windows.start(), worker.neurons.states.len());
        if worker.windows.is_last_step(end) && worker.windows.may_be_joined() {
            machine.state_needed_from.set((self.assignment.epoch, start));
        }
        let phase_times = PhaseTimes {
            build_s: if start <= self.assignment.start { world.physics.build.as_secs_f64() } else { 0.0 },
            update_s: f64::from(end - start.max(self.assignment.start))
                * neurons as f64
                * machine.neuron_step_s.get(),
            synapses: neurons as u64,
            ..worker.stopwatch.end_window()
        };
        let SavedState { states, in_flight, .. } = worker.state_of(world, &worker.owned);
        let spikes = RankOutput { in_flight, ..worker.take_output(end) };
        let spikes = worker.windows.to_save(spikes);
        worker.windows.begin_saving(end);
        worker.hand_over(world, machine, &spikes, None);
        worker.hand_over(
            world,
            machine,
            &RankOutput { step: end, states, ..RankOutput::default() },
            Some(phase_times),
        );
        worker.windows.finish_window(end);
    }

    /// As with TCP: a process that died breaks its links at once, a cut or a dead host after a while, and a
    /// paused process never.
    fn send(&self, world: &World, machine: &Machine, worker: &mut SimulatedRank) {
        let Assignment { epoch, secret, .. } = self.assignment;
        for (to, bytes) in
            worker.leaving.drain(..).chain(std::iter::from_fn(|| worker.exchange.poll_transmit()))
        {
            if let Ok(host) = self.host_of(world, to) {
                let frame = Frame { epoch, secret, machine: machine.index, from: worker.rank, to, bytes };
                host.inbox.borrow_mut().push(frame);
            }
        }
        let sender = worker.migration.waiting_for();
        let trouble =
            worker.receivers.iter().chain(&sender).find_map(|&peer| match self.host_of(world, peer) {
                Ok(host) if Some(peer) == sender => {
                    world.is_cut(host.index, machine.index).then_some((peer, false))
                }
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
