//! All that one simulation holds.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::ops::Range;
use std::panic::AssertUnwindSafe;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use fastrand::Rng;
use futures::FutureExt;
use futures::executor::block_on;
use ranvier_epoch::{Epoch, Experiment, ProcessState, Settings, Status};
use ranvier_model::Step;
use ranvier_store::{History, RunId};
use tokio::task::{JoinHandle, LocalSet};
use tokio::time::{Instant, sleep};

use crate::auditor::{Auditor, Promise};
use crate::datagrams::HintFaults;
use crate::machines::Machine;
use crate::medium::Medium;
use crate::neurons::experiment;
use crate::steering::ScriptInbox;

/// Planted beneath the real code, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bug {
    /// Writing a part returns before it is synced.
    CommitBeforeSync,
    /// A rank that has waited long takes one step past its horizon.
    StepOnPartialInput,
    /// Appending to the log replaces whatever has that number.
    NoFencing,
    /// A machine that is told by a hint that the log has grown takes its last window for committed, without looking.
    BelieveHint,
    /// Every other machine ends its windows a step later than was agreed, and saves them as if it had not.
    DisagreeOnEnd,
    /// In their first epoch they end them a step later, and say so.
    EndElsewhere,
    /// A rank hands its neurons over without their spikes in flight.
    ForgetTail,
    /// Neurons that have caught up do not hear again what is on its way when they join the others.
    ForgetAtJoin,
    /// Inherited neurons give their output from before a handover once more, and say that they give none.
    RepeatCarriedOutput,
    /// A recovery hands over the stride in which a link broke, although the log carries those steps.
    FlushCarriedOutput,
    /// A recovery drops the output that the ranks have not handed over yet.
    ForgetToFlush,
    /// The ranks drop the output of the run's first step.
    ForgetFirstStep,
    /// The ranks of a launch that changes the model go on with the old one.
    KeepOldModel,
    /// All runs in a place give their objects the same names.
    SharedNames,
    /// Steered ranks begin each epoch with the model of the launch.
    ForgetEdits,
    /// They answer a query without waiting for the spikes of the last steps.
    AnswerOnPartialInput,
    /// Coupled ranks take no notice of the values that arrive.
    IgnoreValues,
    /// A rank hands its neurons over without their values in flight.
    ForgetValuesInFlight,
    /// Steered ranks publish the values of a step at which an edit may still come.
    PublishValuesTooSoon,
    /// The planner panics as often as [`World::planning_panics`] says.
    PanicInPlanning,
}

/// What the protocol has no say in.
#[derive(Clone, Copy, Debug)]
pub struct Physics {
    /// No machine is launched for longer.
    pub until: Step,
    /// A rank takes up to three steps in a tick.
    pub tick: Duration,
    pub build: Duration,
    /// How long a kernel takes to give up on a cut connection.
    pub link_timeout: Duration,
    pub machines_for_memory: usize,
    pub store_latency_ms: u64,
}

pub struct World {
    pub rng: RefCell<Rng>,
    pub bug: Option<Bug>,
    pub physics: Physics,
    pub experiment: Experiment,
    pub medium: Medium,
    pub auditor: Auditor,
    /// Every launch so far.
    pub machines: RefCell<Vec<Rc<Machine>>>,
    /// Pairs of machines where the first one's frames do not reach the second.
    pub cuts: RefCell<BTreeSet<(usize, usize)>>,
    pub hint_faults: Cell<HintFaults>,
    /// By the index of a machine: about how long it holds up each ping that it sends or receives. The list repeats.
    pub lateness: RefCell<Vec<Duration>>,
    /// A machine that is launched now has memory for no more.
    pub most_neurons_a_machine: Cell<usize>,
    /// The speed that a machine which is launched now tells the planner of, and the latency that it finds. Neither is simulated.
    pub machine_speed: Cell<f64>,
    pub latency: Cell<Option<Duration>>,
    /// How long it takes to make a plan, and to look for a better one.
    pub planning_time: Cell<Duration>,
    /// How many of the next attempts at a plan panic.
    pub planning_panics: Arc<AtomicU32>,
    /// The step that the first neuron cannot take, until the model is changed.
    pub dead_end: Cell<Option<Step>>,
    /// How much more each neuron saves than its hash.
    pub ballast_bytes: Cell<usize>,
    /// How much a rank may keep of its spikes.
    pub kept_spike_bytes: Cell<usize>,
    /// After how many steps it sends its keeper a copy.
    pub chunk_steps: Cell<Step>,
    /// After how many steps a rank looks at its output. An epoch can end in between.
    pub stride_steps: Cell<Step>,
    /// Whether ranks tell the leader whom they wait for, and tell it of their efforts between commits.
    pub measures_waits: Cell<bool>,
    pub script: ScriptInbox,
    /// The times at which any rank has built its neurons or taken a step.
    busy: RefCell<BTreeSet<Duration>>,
    began: Instant,
    trace: RefCell<Vec<String>>,
}

/// What is left of a world.
#[derive(PartialEq)]
pub struct Aftermath<T> {
    pub value: T,
    pub breaches: Vec<(Promise, String)>,
    pub trace: String,
}

/// Runs `story` in a new world, whose clock jumps whenever everything waits.
pub fn simulate<T>(
    seed: u64,
    physics: Physics,
    bug: Option<Bug>,
    story: impl AsyncFnOnce(&Rc<World>) -> T,
) -> Aftermath<Option<T>> {
    simulate_with(experiment, seed, physics, bug, story)
}

/// The same with another kind of `experiment`.
pub fn simulate_with<T>(
    experiment: fn(&mut Rng) -> Experiment,
    seed: u64,
    physics: Physics,
    bug: Option<Bug>,
    story: impl AsyncFnOnce(&Rc<World>) -> T,
) -> Aftermath<Option<T>> {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    LocalSet::new().block_on(&runtime, async {
        // `SHIFT` gives each story other latencies and another model, to show which tests rest on their seeds.
        let mut rng = Rng::with_seed(seed + (crate::seeded::number("SHIFT").unwrap_or(0) << 40));
        let (experiment, medium) = (experiment(&mut rng), Medium::new(rng.u64(..)));
        medium.disk().bug = bug;
        medium.disk().weather.latency_ms = physics.store_latency_ms;
        let world = World::new(rng, physics, bug, experiment, medium, Instant::now());
        let value = world.catching(story(&world)).await;
        world.auditor.check_store();
        Aftermath { value, breaches: world.auditor.breaches.take(), trace: world.trace.take().join("\n") }
    })
}

/// A story with its own assertions, during which the promises must hold too.
pub fn scenario(physics: Physics, story: impl AsyncFnOnce(&Rc<World>)) {
    scenario_with(1, physics, story);
}

pub fn scenario_with(seed: u64, physics: Physics, story: impl AsyncFnOnce(&Rc<World>)) {
    let Aftermath { breaches, trace, .. } = simulate(seed, physics, None, story);
    assert!(breaches.is_empty(), "{trace}\n{breaches:#?}");
}

impl World {
    fn new(
        rng: Rng,
        physics: Physics,
        bug: Option<Bug>,
        experiment: Experiment,
        medium: Medium,
        began: Instant,
    ) -> Rc<Self> {
        let auditor = Auditor::new(&experiment.network, physics.until, medium.clone());
        let (machines, cuts, hint_faults, trace) = Default::default();
        Rc::new(Self {
            rng: RefCell::new(rng),
            bug,
            physics,
            experiment,
            medium,
            auditor,
            machines,
            cuts,
            hint_faults,
            lateness: RefCell::default(),
            most_neurons_a_machine: Cell::new(1024),
            machine_speed: Cell::new(1.0),
            latency: Cell::default(),
            planning_time: Cell::default(),
            planning_panics: Arc::default(),
            dead_end: Cell::default(),
            ballast_bytes: Cell::default(),
            chunk_steps: Cell::new(8),
            stride_steps: Cell::new(1),
            kept_spike_bytes: Cell::new(1 << 20),
            measures_waits: Cell::new(false),
            script: ScriptInbox::default(),
            busy: RefCell::default(),
            began,
            trace,
        })
    }

    /// A world with another model and other machines, which has only the store and the clock in common with this one.
    pub fn beside(&self, seed: u64) -> Rc<Self> {
        let mut rng = Rng::with_seed(seed);
        let experiment = experiment(&mut rng);
        // Its model may have too few neurons to give some to as many machines as ours needs.
        let physics = Physics { machines_for_memory: 1, ..self.physics };
        Self::new(rng, physics, self.bug, experiment, self.medium.clone(), self.began)
    }

    pub fn now(&self) -> Duration {
        self.began.elapsed()
    }

    /// A rank builds its neurons or takes a step.
    pub fn note_work(&self) {
        self.busy.borrow_mut().insert(self.now());
    }

    /// The longest stretch of this `time` in which no rank was at work and no part was written.
    pub fn longest_idle_time(&self, time: Range<Duration>) -> Duration {
        let mut marks = self.busy.borrow().clone();
        marks.extend(self.medium.disk().parts_landed.iter().map(|&at| at - self.began));
        marks.extend([time.start, time.end]);
        let marks = Vec::from_iter(marks.range(time.start..=time.end).copied());
        marks.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default()
    }

    pub fn trace(&self, line: String) {
        self.trace.borrow_mut().push(format!("{:8.3} {line}", self.now().as_secs_f64()));
    }

    /// Keeps the trace of a world in which something panics.
    async fn catching<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let value = AssertUnwindSafe(future).catch_unwind().await.ok();
        self.auditor.require(value.is_some(), Promise::Progress, || format!("a panic at {:?}", self.now()));
        value
    }

    pub fn spawn(self: &Rc<Self>, task: impl Future<Output = ()> + 'static) -> JoinHandle<Option<()>> {
        let world = self.clone();
        tokio::task::spawn_local(async move { world.catching(task).await })
    }

    pub fn machine(&self, index: usize) -> Rc<Machine> {
        self.machines.borrow()[index].clone()
    }

    pub fn alive(&self) -> Vec<Rc<Machine>> {
        self.machines.borrow().iter().filter(|machine| machine.is_alive()).cloned().collect()
    }

    pub fn is_cut(&self, from: usize, to: usize) -> bool {
        self.cuts.borrow().contains(&(from, to))
    }

    /// On a host of its own, with one rank.
    pub fn launch(self: &Rc<Self>, settings: &Settings) -> Rc<Machine> {
        let host = format!("host{:03}", self.machines.borrow().len());
        Machine::launch(self, host, 1, self.experiment.clone(), settings.clone())
    }

    pub fn committed(&self) -> Step {
        self.auditor.acknowledged.get()
    }

    /// Whether `condition` came true in time.
    pub async fn within(&self, limit: Duration, condition: impl Fn() -> bool) -> bool {
        let deadline = Instant::now() + limit;
        while !condition() && Instant::now() < deadline {
            sleep(self.physics.tick).await;
        }
        condition()
    }

    /// How long the commit point took to pass `step`.
    pub async fn pass(&self, step: Step) -> Duration {
        let began = Instant::now();
        assert!(self.within(Duration::from_secs(3600), || self.committed() > step).await, "stuck");
        began.elapsed()
    }

    /// Waits for all machines to exit.
    pub async fn settle(&self) {
        assert!(self.within(Duration::from_secs(3600), || self.alive().is_empty()).await, "stuck");
    }

    pub fn run(&self) -> RunId {
        block_on(self.medium.after_the_worst().run_id()).unwrap().unwrap()
    }

    pub async fn history(&self) -> History {
        self.medium.store(0).existing_history().await.unwrap()
    }

    /// The epochs that had members, oldest first.
    pub async fn epochs(&self) -> Vec<Epoch> {
        let history = self.history().await;
        let with_members = history.epochs().iter().filter(|epoch| !epoch.members.is_empty());
        with_members.map(|epoch| Epoch::of(epoch).unwrap()).collect()
    }

    pub async fn status(&self) -> Status {
        ranvier_epoch::status(&self.medium.store(0), self.now().as_millis() as u64, |_| ProcessState::Unknown)
            .await
            .unwrap()
    }
}
