//! One launch of the command: the real protocol, with simulated ranks, in a process that can be paused or killed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::channel::mpsc::{UnboundedReceiver, UnboundedSender, unbounded};
use futures::future::{BoxFuture, LocalBoxFuture};
use futures::stream::FuturesUnordered;
use futures::task::AtomicWaker;
use ranvier_epoch::{
    Command, Error, Event, Experiment, HandoverMemory, Host, Interrupt, Joined, LocalRanks, Outcome, Probe,
    Process, RankEvent, RankPiece, Settings, Survey,
};
use ranvier_model::{Network, Step};
use ranvier_plan::{Memory, Plan};
use tokio::time::{Instant, sleep};

use crate::auditor::Promise;
use crate::datagrams::{DatagramQueue, Socket, address_of};
use crate::local_ranks::{Frame, RunningRanks, listeners, machine_at};
use crate::steering::Word;
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Exited,
    /// Its kernel lives, and resets its connections.
    Killed,
    /// With its host.
    Vanished,
}

pub struct Machine {
    pub index: usize,
    pub process: Process,
    pub experiment: Experiment,
    pub settings: Settings,
    pub ranks: u32,
    /// Its memory holds no more.
    pub most_neurons: usize,
    /// What it reports as the cost of a neuron's step.
    pub neuron_step_s: Cell<f64>,
    /// How many times as long as usual its ranks' ticks take.
    pub slowness: Cell<u32>,
    pub fate: Cell<Option<Fate>>,
    /// How far its wall clock is ahead of the simulated time, which stands still while a host sleeps.
    pub slept: Cell<Duration>,
    pub result: RefCell<Option<Result<Outcome, Error>>>,
    pub events: RefCell<Vec<Event>>,
    pub is_interrupted: Cell<bool>,
    /// It is too small or cannot use the store, so the run must not count on it.
    pub is_unfit: Cell<bool>,
    /// How often its ranks have been killed.
    pub restarts: Cell<u16>,
    /// How many of those losses it had heard of when it last took part in a commit.
    pub losses_before_commit: Cell<u16>,
    pub inbox: RefCell<Vec<Frame>>,
    pub datagrams: DatagramQueue,
    /// The end of the last window that its ranks have finished.
    pub finished: Cell<Step>,
    /// The epoch of its ranks, and the furthest step that one of them has taken.
    pub reached: Cell<(u64, Step)>,
    /// By epoch, when its ranks were ready for their first step.
    pub began: RefCell<BTreeMap<u64, Duration>>,
    /// When it left of its own accord.
    pub exited: Cell<Option<Duration>>,
    is_paused: Cell<bool>,
    /// Only the command is paused, and its ranks go on.
    lags: Cell<bool>,
    scheduler: AtomicWaker,
    running: RefCell<Option<RunningRanks>>,
    /// When starting ranks will be ready.
    ready: Cell<Option<Instant>>,
    reports: UnboundedSender<RankEvent>,
    pieces: UnboundedSender<RankPiece>,
    /// An epoch, and the start of its last window. Earlier states that are still waiting are dropped.
    pub state_needed_from: Cell<(u64, ranvier_model::Step)>,
    interrupts: UnboundedSender<Interrupt>,
}

impl Machine {
    pub fn launch(
        world: &Rc<World>,
        host: String,
        ranks: u32,
        experiment: Experiment,
        settings: Settings,
    ) -> Rc<Self> {
        let index = world.machines.borrow().len();
        let ((reports, inbound), (interrupts, interrupted)) = (unbounded(), unbounded());
        let (pieces, waiting_pieces) = unbounded();
        let id = world.rng.borrow_mut().u64(1..u64::MAX);
        let machine = Rc::new(Self {
            index,
            process: Process {
                id,
                pid_space: host.clone(),
                host,
                pid: index as u32,
                start_ticks: None,
                store: None,
                network: Default::default(),
                hint_address: (settings.machines > 1 || settings.spare).then(|| address_of(index)),
                knock_address: None,
            },
            experiment,
            settings,
            slept: Cell::default(),
            ranks,
            most_neurons: world.most_neurons_a_machine.get(),
            neuron_step_s: Cell::new(1e-3),
            slowness: Cell::new(1),
            fate: Cell::new(None),
            result: RefCell::default(),
            events: RefCell::default(),
            is_interrupted: Cell::new(false),
            is_unfit: Cell::new(false),
            restarts: Cell::new(0),
            losses_before_commit: Cell::new(0),
            inbox: RefCell::default(),
            datagrams: DatagramQueue::default(),
            finished: Cell::new(0),
            reached: Cell::default(),
            began: RefCell::default(),
            exited: Cell::new(None),
            is_paused: Cell::new(false),
            lags: Cell::new(false),
            scheduler: AtomicWaker::new(),
            running: RefCell::default(),
            ready: Cell::new(Some(Instant::now())),
            reports,
            pieces,
            state_needed_from: Cell::default(),
            interrupts,
        });
        world.machines.borrow_mut().push(machine.clone());
        let local_ranks = Ranks {
            world: world.clone(),
            machine: machine.clone(),
            reports: inbound,
            pieces: waiting_pieces,
            losses_reported: 0,
        };
        let (process, life) = (machine.clone(), live(local_ranks, interrupted));
        world.spawn(async move {
            let mut life = pin!(life);
            std::future::poll_fn(|context| {
                process.scheduler.register(context.waker());
                match (process.fate.get(), process.is_paused.get()) {
                    (Some(_), _) => Poll::Ready(()),
                    (None, true) => Poll::Pending,
                    (None, false) => life.as_mut().poll(context),
                }
            })
            .await;
        });
        machine
    }

    pub fn is_alive(&self) -> bool {
        self.fate.get().is_none()
    }

    pub fn end(&self, fate: Fate) {
        self.fate.set(self.fate.get().or(Some(fate)));
        self.scheduler.wake();
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.set(is_paused);
        self.scheduler.wake();
    }

    pub fn set_lagging(&self, lags: bool) {
        self.lags.set(lags);
        self.scheduler.wake();
    }

    pub fn interrupt(&self, interrupt: Interrupt) {
        self.is_interrupted.set(true);
        _ = self.interrupts.unbounded_send(interrupt);
    }

    pub fn lose_a_rank(&self, restart: Duration) {
        self.running.take();
        self.inbox.take();
        self.restarts.set(self.restarts.get() + 1);
        self.ready.set(Some(Instant::now() + restart));
        self.report(RankEvent::Lost { reason: "rank 0 was killed".into() });
    }

    /// A controller's command, which does not pass through the protocol.
    pub fn steer(&self, command: Command) {
        if let Some(running) = &mut *self.running.borrow_mut() {
            running.obey(self, command);
        }
    }

    pub fn report(&self, report: RankEvent) {
        _ = self.reports.unbounded_send(report);
    }

    pub fn hand_over(&self, piece: RankPiece) {
        _ = self.pieces.unbounded_send(piece);
    }

    /// Those that the protocol has had no room for.
    pub fn pieces_held(&self) -> usize {
        self.pieces.len()
    }

    pub fn outcome(&self) -> Outcome {
        self.result.borrow().as_ref().expect("it has exited").as_ref().unwrap().clone()
    }

    pub fn error(&self) -> String {
        self.result.borrow().as_ref().expect("it has exited").as_ref().unwrap_err().to_string()
    }

    pub fn has_warned(&self, words: &str) -> bool {
        self.events.borrow().iter().any(|event| matches!(event, Event::Warning(text) if text.contains(words)))
    }

    pub fn has_waited(&self, words: &str) -> bool {
        self.events.borrow().iter().any(|event| matches!(event, Event::Waiting(why) if why.contains(words)))
    }
}

async fn live(mut local_ranks: Ranks, interrupts: UnboundedReceiver<Interrupt>) {
    let (world, machine) = (local_ranks.world.clone(), local_ranks.machine.clone());
    let (clock, sleeper) = (world.clone(), machine.clone());
    let host = Host {
        process: machine.process.clone(),
        capacity: ranvier_plan::Machine {
            speed: world.machine_speed.get(),
            ..ranvier_plan::Machine::new(machine.ranks, 1, 4, machine.most_neurons as u64 * NEURON_BYTES)
        },
        launched: Instant::now(),
        wall_clock: Box::new(move || (clock.now() + sleeper.slept.get()).as_millis() as u64),
        secret: [machine.index as u8; 32],
        seed_of_keys: blake3::hash(&machine.process.id.to_le_bytes()).into(),
        cost_so_far: None.into(),
        hint_socket: machine
            .process
            .hint_address
            .map(|_| Socket { world: world.clone(), machine: machine.clone() }),
    };
    let on_event = |event| {
        world.trace(format!("{}: {event:?}", machine.process));
        if let Event::Committed { step, .. } | Event::Epoch { committed: step, .. } = event {
            world.auditor.told(step);
        }
        // A run outlives some of its own bugs, and the tests must not.
        if let Event::Warning(text) = &event {
            let is_expected = world.bug.is_some() || !text.contains("report this bug");
            world.auditor.require(is_expected, Promise::Progress, || text.clone());
        }
        machine.events.borrow_mut().push(event);
    };
    let work = async {
        loop {
            if machine.ready.get().is_some_and(|ready| ready <= Instant::now()) {
                machine.ready.set(None);
                machine.report(RankEvent::Ready(listeners(&machine)));
            }
            if let Some(running) = &mut *machine.running.borrow_mut() {
                running.tick(&world, &machine);
            }
            sleep(world.physics.tick * machine.slowness.get()).await;
        }
    };
    let store = world.medium.store(machine.process.id);
    let mut protocol = pin!(ranvier_epoch::take_part(
        &store,
        &machine.experiment,
        &machine.settings,
        &host,
        &mut local_ranks,
        interrupts,
        on_event,
    ));
    let protocol = std::future::poll_fn(|context| {
        if machine.lags.get() { Poll::Pending } else { protocol.as_mut().poll(context) }
    });
    let result = tokio::select! { biased; result = protocol => result, never = work => never };
    world.trace(format!("{} exits: {:?}", machine.process, result.as_ref().map(|outcome| outcome.ending)));
    machine.result.replace(Some(result));
    machine.exited.set(Some(world.now()));
    machine.end(Fate::Exited);
}

struct Ranks {
    world: Rc<World>,
    machine: Rc<Machine>,
    reports: UnboundedReceiver<RankEvent>,
    pieces: UnboundedReceiver<RankPiece>,
    losses_reported: u16,
}

impl LocalRanks for Ranks {
    fn command(&mut self, command: Command) {
        let mut running = self.machine.running.borrow_mut();
        match command {
            // Meant for ranks that have since been lost.
            Command::Begin(assignment)
                if assignment.addresses[assignment.ranks.start as usize].port()
                    != self.machine.restarts.get() => {}
            Command::Begin(assignment) => {
                if let Some(joined) = Joined::of(&assignment) {
                    self.world.script.tell(Word::Joined(self.machine.index, joined));
                }
                *running = Some(RunningRanks::begin(&self.world, &self.machine, *assignment, running.take()))
            }
            Command::Pause => running.iter_mut().for_each(RunningRanks::pause),
            Command::Halt => *running = None,
            command => {
                if let Command::Committed(step) = command {
                    self.world.script.tell(Word::Committed(step));
                    self.machine.losses_before_commit.set(self.losses_reported);
                }
                running.as_mut().into_iter().for_each(|running| running.obey(&self.machine, command.clone()));
            }
        }
    }

    async fn next_event(&mut self, has_room: bool) -> RankEvent {
        let report = tokio::select! {
            biased;
            Some(report) = self.reports.next() => report,
            Some(mut next) = self.pieces.next(), if has_room => {
                let (epoch, start) = self.machine.state_needed_from.get();
                if next.epoch == epoch && next.start < start {
                    next.piece = next.piece.giving_up_state();
                }
                RankEvent::Piece(Box::new(next))
            }
        };
        self.losses_reported += u16::from(matches!(report, RankEvent::Lost { .. }));
        report
    }

    /// A host answers unless it has vanished, or is cut off in either direction.
    fn probe(&mut self, Probe { epoch, hosts, suspects_first, timeout }: Probe) {
        let (world, machine) = (self.world.clone(), self.machine.clone());
        self.world.spawn(async move {
            let is_silent = |&(_, address): &(_, SocketAddr)| {
                let (me, host) = (machine.index, machine_at(&world, address));
                host.fate.get() == Some(Fate::Vanished)
                    || world.is_cut(me, host.index)
                    || world.is_cut(host.index, me)
            };
            let mut silent: Vec<_> = hosts.iter().copied().filter(is_silent).collect();
            if !suspects_first || silent.first() == hosts.first() {
                sleep(timeout).await;
                silent.retain(is_silent);
            } else {
                silent.clear();
            }
            machine.report(RankEvent::Probed {
                epoch,
                unanswered: silent.iter().map(|&(rank, _)| rank).collect(),
            });
        });
    }

    /// A host refuses if it lives and can be reached, and those ranks are no more.
    fn knock(&mut self, machine: u64, address: SocketAddr, _: Duration) {
        let (me, host) = (self.machine.index, machine_at(&self.world, address));
        let is_cut = self.world.is_cut(me, host.index) || self.world.is_cut(host.index, me);
        let has_ranks = host.is_alive() && host.restarts.get() == address.port();
        if !is_cut && !has_ranks && host.fate.get() != Some(Fate::Vanished) {
            self.machine.report(RankEvent::Refused { machine });
        }
    }

    fn survey(&self) -> Arc<dyn Survey> {
        let (network, machines_needed) =
            (self.world.experiment.network.clone(), self.world.physics.machines_for_memory);
        Arc::new(NeuronMemory {
            network,
            machines_needed,
            latency: self.world.latency.get(),
            panics: self.world.planning_panics.clone(),
        })
    }

    /// Whenever the work has something to do, that takes the world's `planning_time`.
    fn aside(&self, mut work: BoxFuture<'static, ()>) -> LocalBoxFuture<'static, ()> {
        let world = self.world.clone();
        let slowly = async move {
            loop {
                if !world.planning_time.get().is_zero() {
                    sleep(world.planning_time.get()).await;
                }
                assert!(futures::poll!(&mut work).is_pending());
                futures::pending!();
            }
        };
        // In there, only the work's own waker resumes it.
        Box::pin(FuturesUnordered::from_iter([slowly]).collect())
    }

    fn has_outlived(&self, other: &Process) -> bool {
        other.pid_space == self.machine.process.pid_space
            && !self.world.machine(other.pid as usize).is_alive()
    }
}

const NEURON_BYTES: u64 = 1 << 20;

struct NeuronMemory {
    network: Arc<Network>,
    machines_needed: usize,
    latency: Option<Duration>,
    panics: Arc<AtomicU32>,
}

impl Survey for NeuronMemory {
    fn latency(&self, _: &[ranvier_epoch::Listeners]) -> Option<Duration> {
        self.latency
    }
}

impl Memory for NeuronMemory {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        let room = plan.machines()[machine].memory_bytes / NEURON_BYTES;
        let owned = plan.ranks_of(machine).flat_map(|rank| plan.owned(&self.network, rank));
        room >= self.network.neuron_count().into() || owned.flatten().count() as u64 <= room
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        assert!(self.panics.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err(), "planted");
        let (machines, needed) = (plan.machines().len(), self.machines_needed);
        if let Some(machine) = (0..machines).find(|&machine| !self.holds(plan, machine)) {
            return Err(format!("machine {machine} cannot hold its neurons"));
        }
        let working = plan.working_machines().into_iter().filter(|&works| works).count();
        // With more ranks than neurons, no plan is sure to give some to every machine.
        let is_crowded = plan.ranks() > self.network.neuron_count();
        let usable = if is_crowded { machines } else { working };
        if usable >= needed { Ok(()) } else { Err(format!("the model needs {needed} GiB")) }
    }
}

/// Memory that never suffices for a handover.
#[derive(Debug)]
pub struct NoRoom;

impl HandoverMemory for NoRoom {
    fn has_room(&self, _: &Plan, _: &Plan, _: &[Option<usize>]) -> bool {
        false
    }
}
