//! One seeded story: a cluster, some faults, and then the demand that the run finishes.

use std::collections::BTreeSet;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use futures::executor::block_on;
use ranvier_epoch::{Ending, Epoch, Error, Event, Experiment, Interrupt, Settings, Timeouts, WindowLength};
use ranvier_model::Step;
use ranvier_plan::{ExchangeMode, Options, Pattern, Placement};
use ranvier_store::{EpochRecord, History};
use strum::VariantArray;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use crate::auditor::{Promise, read_live};
use crate::coupled::coupled_experiment;
use crate::datagrams::HintFaults;
use crate::machines::{Fate, Machine};
use crate::medium::Weather;
use crate::neurons::{changed, experiment, loose_experiment};
use crate::pace::vary_speeds;
use crate::replacement::EarlierRun;
use crate::world::{Aftermath, Bug, Physics, World, simulate_with};

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Fault {
    Kill,
    KillAndRelaunch,
    Vanish,
    Pause,
    LoseRank,
    Stop,
    Abort,
    AddMachine,
    AddSpare,
    /// With a shorter duration and another window.
    AddStranger,
    /// A one-machine launch on the same store.
    SecondLaunch,
    SlowMachine,
    /// Two sides that hear nothing of each other.
    Partition,
    OneWayPartition,
    /// Between two machines only.
    PartialPartition,
    CutFromStore,
    StoreAway,
    StoreFull,
    StoreSlow,
    StoreFlaky,
    /// Of the store and all who use it.
    PowerCut,
    /// And a machine is launched, which has to read them.
    SpoilCheckpoints,
    /// Some or all of them, and perhaps for good.
    LoseHints,
    DelayHints,
    ReplayHints,
    FalsifyHints,
}

/// What a schedule got to exercise.
#[derive(PartialEq)]
pub struct Coverage {
    /// Those that struck before the run had finished.
    pub faults: Vec<Fault>,
    /// Of the epochs.
    pub reasons: Vec<String>,
    /// Whether a machine was launched into a log with a checkpoint.
    pub read_a_checkpoint: bool,
    /// Those of [`LOG_FEATURES`] that the log has, and those of [`CHANGE_OUTCOMES`] that a machine met.
    pub features: Vec<&'static str>,
}

/// What the schedules with a change of the model must reach.
pub const CHANGE_OUTCOMES: [&str; 5] = [
    "a launch changed the model and finished",
    "a change came too late",
    "a running machine met a change",
    "a machine learnt of its own end and of a change together",
    "the old model was launched after a change",
];

/// What the schedules that follow the clock must reach. The last needs [`RARE_COMMITS`].
pub const LOG_FEATURES: [&str; 16] = [
    "a share in several parts",
    "a handover",
    "a handover to fewer machines",
    "a fault before the handed-over window was committed",
    "a fault before the new plan committed, with nothing to carry",
    "a recovery with copies of the lost spikes",
    "a recovery under a new leader",
    "a fault during a recovery",
    "a save that outlived its epoch",
    "a handover that followed a recovery",
    "a recovery that carried the output of a handover to its commit",
    "a second fault while output was carried",
    "a change of leader while output was carried",
    "a rollback that dropped carried output",
    "a rollback for a machine that could not keep its work",
    "a handover while output was carried",
];

/// What the schedules that begin with a measurement must reach.
pub const MEASURED_PLAN: &str = "a plan that was made by measured delays";

fn has_measured_plan(history: &History) -> bool {
    let mut plans = history.epochs().iter().filter_map(|epoch| Epoch::of(epoch).unwrap().metadata.plan);
    plans.any(|plan| plan.gain_over_all_machines().is_some())
}

fn log_features(history: &History) -> Vec<&'static str> {
    let mut shares = history.commits().iter().flat_map(|commit| &commit.spikes.shares);
    let handovers = history.epochs().iter().filter_map(|epoch| Some((epoch, epoch.handover?)));
    let next_start = |epoch: &EpochRecord| history.epochs().get(epoch.number as usize).map(|next| next.start);
    let recovery = |epoch: &EpochRecord| Epoch::of(epoch).unwrap().metadata.recovery;
    let recoveries = Vec::from_iter(history.epochs().iter().filter_map(|it| Some((it, recovery(it)?))));
    let carrying = || recoveries.iter().filter(|(epoch, _)| epoch.carried.is_some());
    let working = Vec::from_iter(history.epochs().iter().filter(|epoch| !epoch.members.is_empty()));
    let pairs = working.windows(2).filter(|pair| pair[0].carried.is_some() && pair[0].start == pair[1].start);
    let after_carrying = pairs.map(|pair| pair[1]);
    let reached = [
        shares.any(|parts| parts.len() > 1),
        handovers.clone().next().is_some(),
        handovers.clone().any(|(epoch, handover)| epoch.members.len() < handover.members),
        handovers
            .clone()
            .any(|(epoch, handover)| next_start(epoch).is_some_and(|start| start < handover.step)),
        handovers.clone().any(|(epoch, handover)| next_start(epoch) == Some(handover.step)),
        recoveries.iter().any(|(_, recovery)| !recovery.copies.is_empty()),
        recoveries.iter().any(|(epoch, recovery)| recovery.follows + 1 < epoch.number),
        recoveries
            .iter()
            .any(|(epoch, it)| it.reached > epoch.start && next_start(epoch) == Some(epoch.start)),
        history.commits().iter().any(|commit| commit.oldest_epoch.is_some()),
        handovers
            .clone()
            .any(|(next, _)| recoveries.iter().any(|(epoch, _)| epoch.number + 1 == next.number)),
        carrying().any(|(epoch, _)| history.commits().iter().any(|commit| commit.epoch == epoch.number)),
        carrying().any(|(_, second)| carrying().any(|(first, _)| first.number == second.follows)),
        carrying().any(|(epoch, recovery)| recovery.follows + 1 < epoch.number),
        after_carrying.clone().any(|next| next.carried.is_none()),
        working.iter().any(|epoch| Epoch::of(epoch).unwrap().metadata.reason.contains("could not keep")),
        after_carrying.clone().any(|next| next.handover.is_some()),
    ];
    LOG_FEATURES
        .into_iter()
        .zip(reached)
        .filter_map(|(feature, is_reached)| is_reached.then_some(feature))
        .collect()
}

pub fn play(seed: u64, bug: Option<Bug>) -> Aftermath<Option<Coverage>> {
    play_on(1..=5, seed, bug)
}

/// From this seed on windows are so short that ranks get as far ahead of the commits as they may.
pub const SHORT_WINDOWS: u64 = 500_000_000;

/// The schedules of these seeds begin with a measurement of delays, on a network where some machines are late.
pub const MEASURED: Range<u64> = 900_000_000..BY_CLOCK;

/// The schedules of this seed and higher ones have windows that follow the clock, in tiny parts, and more changes of plan.
pub const BY_CLOCK: u64 = 1_000_000_000;

/// In the schedules of this seed and the next billion, a launch changes the model while machines of the first one live.
/// Those of even seeds have windows that follow the clock.
pub const CHANGES: u64 = 2_000_000_000;

/// In the schedules of this seed and the next four billion, the run replaces another whose processes go on. They change no model,
/// and those of even seeds have windows that follow the clock.
pub const REPLACEMENTS: u64 = 3_000_000_000;

/// In the schedules of this seed and higher ones, no ring of spikes keeps the ranks together, their speeds vary, and
/// the run lasts for several leads. Those of even seeds have windows that follow the clock.
pub const DRIFT: u64 = 7_000_000_000;

/// From this seed on the runs are as long, but a ring joins their neurons, and a window lasts through many faults and joins.
pub const RARE_COMMITS: u64 = 20_000_000_000;

/// In the schedules of these seeds, synapses read variables of their sources. They are otherwise like those of the seeds around them.
pub const COUPLED: [Range<u64>; 2] =
    [400_000_000..SHORT_WINDOWS, BY_CLOCK + 400_000_000..BY_CLOCK + SHORT_WINDOWS];

/// How long all other schedules are.
const USUAL_STEPS: Range<Step> = 60..120;

/// The longest way of a spike, each hop of which takes up to a tick: two up to the hub of its group, one down to the
/// rank that ships it, one to the other group, and two down from there.
const MOST_HOPS: u32 = 6;

pub fn play_on(machines: RangeInclusive<usize>, seed: u64, bug: Option<Bug>) -> Aftermath<Option<Coverage>> {
    play_with(machines, seed, bug, async |_| {})
}

/// The `prelude` may set a story off in another direction.
pub fn play_with(
    machines: RangeInclusive<usize>,
    seed: u64,
    bug: Option<Bug>,
    prelude: impl AsyncFnOnce(&mut Story),
) -> Aftermath<Option<Coverage>> {
    play_story(machines, seed, bug, async |mut story, earlier_run| {
        prelude(&mut story).await;
        let world = story.world.clone();
        let mut coverage = story.tell((CHANGES..REPLACEMENTS).contains(&seed)).await;
        if let Some(earlier_run) = earlier_run {
            coverage.features.extend(earlier_run.demand_its_end(&world).await);
        }
        coverage
    })
}

/// Draws a world and the settings of a launch, and leaves it to `tell` what happens to them.
pub fn play_story<T>(
    machines: RangeInclusive<usize>,
    seed: u64,
    bug: Option<Bug>,
    tell: impl AsyncFnOnce(Story, Option<EarlierRun>) -> T,
) -> Aftermath<Option<T>> {
    let mut rng = Rng::with_seed(!seed);
    let ms = Duration::from_millis;
    let (machines, timeout_ms) = (rng.usize(machines), rng.u64(500..1500));
    let drifts = seed >= DRIFT;
    let physics = Physics {
        until: rng.u32(if drifts { 150..500 } else { USUAL_STEPS }),
        tick: ms(rng.u64(20..60)),
        build: ms(rng.u64(1..timeout_ms / 2)),
        link_timeout: ms(rng.u64(timeout_ms / 4..2 * timeout_ms)),
        machines_for_memory: if rng.u8(..6) == 0 { rng.usize(1..=machines) } else { 1 },
        store_latency_ms: rng.u64(1..25),
    };
    let mut settings = Settings {
        machines,
        min_machines: if rng.u8(..4) == 0 { rng.usize(1..=machines) } else { 1 },
        timeouts: Timeouts { direct: ms(timeout_ms / (1 + seed % 4)), store: ms(timeout_ms) },
        grace: ms(2 * timeout_ms),
        plan: Options {
            exchange: [ExchangeMode::Direct, ExchangeMode::Group][rng.usize(..2)],
            placement: [Placement::Auto, Placement::Area, Placement::Interleaved][rng.usize(..3)],
            pattern: [Pattern::Hub, Pattern::Mesh, Pattern::Auto][rng.usize(..3)],
        },
        log_checkpoint_interval: 1 + seed % 5,
        ..Settings::new(physics.until, WindowLength::fixed(rng.u32(4..20)))
    };
    if seed >= BY_CLOCK && !(seed >= CHANGES && seed % 2 == 1) {
        let steps = settings.window.steps.filter(|_| rng.u8(..4) == 0);
        settings.window = WindowLength { steps, time: Some(ms(rng.u64(50..600))) };
        // Without this draw, all later ones would be others, and a seed would no longer give its schedule.
        rng.u32(1..40);
        (settings.part_bytes, settings.kept_state_bytes) = (rng.u64(100..1000), rng.u64(..2000));
    } else if MEASURED.contains(&seed) {
        settings.least_steps_to_measure = 0;
        settings.plan.placement =
            if seed.is_multiple_of(4) { settings.plan.placement } else { Placement::Auto };
    } else if (SHORT_WINDOWS..BY_CLOCK).contains(&seed) {
        settings.window = WindowLength::fixed(rng.u32(2..=3));
    }
    if seed >= RARE_COMMITS {
        settings.window = WindowLength::fixed(physics.until / rng.u32(1..=4));
    }
    let experiment = match seed {
        DRIFT..RARE_COMMITS => loose_experiment,
        _ if COUPLED.iter().any(|seeds| seeds.contains(&seed)) => coupled_experiment,
        _ => experiment,
    };
    simulate_with(experiment, seed, physics, bug, async |world| {
        world.trace(format!("{physics:?}\n{settings:?}"));
        world.chunk_steps.set([1, 4, 16][seed as usize % 3]);
        if seed.is_multiple_of(7) {
            world.kept_spike_bytes.set(600);
        }
        if MEASURED.contains(&seed) {
            *world.lateness.borrow_mut() = (0..5).map(|_| ms([0, 1, 3, 40][rng.usize(..4)])).collect();
        }
        let mut earlier_run = None;
        if drifts {
            world.spawn(vary_speeds(world.clone(), rng.fork(), 10 * settings.timeouts.store));
        } else if seed >= REPLACEMENTS {
            earlier_run = Some(EarlierRun::make_and_remove(world, &settings, &mut rng).await);
        }
        let (reader, remedies) = (world.spawn(read_live(world.clone())), Vec::new());
        let story = Story {
            world: world.clone(),
            rng,
            settings,
            changed: None,
            reader,
            remedies,
            cuts_last: false,
            moves_before_faults: seed >= RARE_COMMITS,
        };
        tell(story, earlier_run).await
    })
}

fn change_outcome(machine: &Machine) -> Option<&'static str> {
    let index = match (machine.result.borrow().as_ref()?, machine.experiment.change_at) {
        (Ok(outcome), Some(_)) if outcome.ending == Ending::Finished => 0,
        (Err(Error::Request(ranvier_request::Error::Different(_))), Some(_)) => 1,
        (Err(error), None) if error.to_string().contains("has just changed its model") => 2,
        (Ok(outcome), None) if outcome.log.change().is_some() && outcome.cost.steps > 0 => 3,
        (Err(Error::Request(ranvier_request::Error::Different(_))), None) => 4,
        _ => return None,
    };
    Some(CHANGE_OUTCOMES[index])
}

/// Whether it has lost its ranks six times without a commit.
fn may_give_up(machine: &Machine) -> bool {
    machine.restarts.get() - machine.losses_before_commit.get() >= 6
}

pub struct Story {
    pub world: Rc<World>,
    pub rng: Rng,
    pub settings: Settings,
    /// What is launched once the user has changed the model.
    changed: Option<Experiment>,
    reader: JoinHandle<Option<()>>,
    /// Each ends a fault after a while.
    pub remedies: Vec<JoinHandle<Option<()>>>,
    /// Whether partitions never heal.
    cuts_last: bool,
    /// Whether a machine joins before each fault.
    moves_before_faults: bool,
}

impl Story {
    pub async fn tell(mut self, changes_model: bool) -> Coverage {
        let (world, timeout) = (self.world.clone(), self.settings.timeouts.store);
        let needed = self.settings.min_machines.max(world.physics.machines_for_memory);
        self.cuts_last = needed == 1 && self.rng.u8(..3) == 0;
        // A script runs up to the change. Otherwise it is made in the middle of a longer run.
        let until = self.settings.until;
        let first_until = if changes_model && self.rng.bool() { self.rng.u32(5..until / 2) } else { until };
        for _ in 0..self.settings.machines {
            self.launch(None, Settings { until: first_until, ..self.settings.clone() });
            let spread = (5.0 / self.settings.machines as f64).min(1.0);
            sleep(timeout.mul_f64(spread * self.rng.f64().powi(4) / 2.0)).await;
        }
        // Few kinds of fault at a time meet each other more often than many do.
        let kinds: Vec<_> = (0..self.rng.usize(1..8))
            .map(|_| Fault::VARIANTS[self.rng.usize(..Fault::VARIANTS.len())])
            .collect();
        let mut faults = Vec::new();
        if self.settings.window.time.is_some() {
            // So that the faults below meet neurons on their way to another machine.
            let cause = [Fault::SlowMachine, Fault::AddMachine][self.rng.usize(..2)];
            sleep(timeout.mul_f64(self.rng.f64())).await;
            self.strike(cause);
        }
        let strikes = self.rng.usize(1..10);
        let strikes_before_change = changes_model.then(|| self.rng.usize(..strikes.min(3)));
        for done in 0..strikes {
            if Some(done) == strikes_before_change {
                self.change_model(first_until).await;
            }
            if self.moves_before_faults && world.committed() < self.settings.until {
                let attempts = world.medium.disk().handover_attempts;
                self.strike(Fault::AddMachine);
                world.within(4 * timeout, || world.medium.disk().handover_attempts > attempts).await;
            }
            if done == 0 && self.settings.least_steps_to_measure == 0 {
                // The first fault strikes during the measurement.
                world
                    .within(2 * timeout, || world.alive().iter().any(|it| it.datagrams.sent_once.get() > 0))
                    .await;
            } else {
                sleep(timeout.mul_f64(1.5 * self.rng.f64().powi(2))).await;
            }
            if world.committed() < self.settings.until {
                faults.push(kinds[self.rng.usize(..kinds.len())]);
                self.strike(faults[faults.len() - 1]);
            }
        }
        self.await_remedies().await;
        let change = self.await_change().await;
        self.replace_lost_machines(change);
        self.demand_progress(change).await;
        let events =
            world.machines.borrow().iter().flat_map(|machine| machine.events.take()).collect::<Vec<_>>();
        let reason = |event| if let Event::Epoch { reason, .. } = event { Some(reason) } else { None };
        let read_a_checkpoint = world.medium.disk().checkpoint_reads > 0;
        let mut features = log_features(&world.history().await);
        features.extend(has_measured_plan(&world.history().await).then_some(MEASURED_PLAN));
        features
            .extend(BTreeSet::from_iter(world.machines.borrow().iter().filter_map(|it| change_outcome(it))));
        Coverage {
            faults,
            reasons: events.into_iter().filter_map(reason).collect(),
            read_a_checkpoint,
            features,
        }
    }

    pub async fn await_remedies(&mut self) {
        for remedy in std::mem::take(&mut self.remedies) {
            remedy.await.unwrap();
        }
        self.world.trace("the faults are over".into());
    }

    /// Launches as many as the run needs. The log changes the model at the step `change`, if that is given.
    pub fn replace_lost_machines(&mut self, change: Option<Step>) {
        let needed = self.settings.min_machines.max(self.world.physics.machines_for_memory);
        let is_staying = |machine: &&Rc<Machine>| {
            let Settings { until, machines, spare, .. } = machine.settings;
            let is_alike = (until, machines) == (self.settings.until, self.settings.machines) && !spare;
            let has_the_model = machine.experiment.change_at == change;
            is_alike
                && has_the_model
                && !machine.is_unfit.get()
                && !machine.is_interrupted.get()
                && !may_give_up(machine)
        };
        for _ in self.world.alive().iter().filter(is_staying).count()..needed {
            let experiment = self.changed.clone().filter(|_| change.is_some());
            self.launch_with(None, experiment, self.settings.clone());
        }
    }

    /// Launches another model for the steps after the committed one. Some machines of the first launch, which runs to
    /// `first_until`, are paused meanwhile, so that they hear of the change late.
    async fn change_model(&mut self, first_until: Step) {
        let (world, Settings { until, machines, timeouts, .. }) = (self.world.clone(), self.settings.clone());
        let runs_to_its_end = first_until < until;
        let has_saved_all = |it: &Rc<Machine>| it.finished.get() >= first_until;
        let is_time =
            || if runs_to_its_end { world.alive().iter().all(has_saved_all) } else { world.committed() > 0 };
        world.within(20 * timeouts.store, is_time).await;
        let share_paused = 1.5 * self.rng.f64();
        for machine in world.alive() {
            if self.rng.f64() < share_paused {
                let lasting = timeouts.store.mul_f64(4.0 * self.rng.f64().powi(2));
                machine.set_paused(true);
                self.after(lasting, move |_| machine.set_paused(false));
            }
        }
        if runs_to_its_end {
            world.within(2 * timeouts.store, || world.committed() >= first_until).await;
        }
        if (1..until).contains(&world.committed()) {
            world.trace(format!("CHANGE of the model at step {}", world.committed()));
            self.changed = Some(changed(&world.experiment, world.committed()));
            (0..machines).for_each(|_| self.launch_with(None, self.changed.clone(), self.settings.clone()));
        }
    }

    /// Waits until the change of the model is in the log or can no longer get there, and gives its step if it is.
    async fn await_change(&self) -> Option<Step> {
        let step = self.changed.as_ref()?.change_at;
        let world = &self.world;
        let is_in_log =
            || block_on(world.medium.after_the_worst().existing_summary()).unwrap().change().is_some();
        let is_offered = || world.alive().iter().any(|machine| machine.experiment.change_at.is_some());
        world.within(60 * self.settings.timeouts.store, || is_in_log() || !is_offered()).await;
        // A write can land seconds after its author has died.
        world.within(Duration::from_secs(6), is_in_log).await;
        step.filter(|_| is_in_log())
    }

    /// The log changes the model at the step `change`, if that is given.
    async fn demand_progress(&self, change: Option<Step>) {
        let (world, auditor, until) = (&self.world, &self.world.auditor, self.settings.until);
        // A run without a commit may still be waiting a minute for its machines.
        let gathering = Duration::from_secs(if world.committed() == 0 { 60 } else { 0 });
        let is_over = || world.alive().is_empty() && auditor.read.get() == until;
        // The fixed time is for the steps of a usual schedule. With the shortest delay, each further one has to wait
        // for the spikes of the one before.
        let further_steps = world.physics.tick * MOST_HOPS * until.saturating_sub(USUAL_STEPS.end);
        let allowed = gathering + Duration::from_secs(30) + 60 * self.settings.timeouts.store + further_steps;
        let is_in_time = world.within(allowed, is_over).await;
        auditor.require(is_in_time, Promise::Progress, || {
            format!(
                "{} of {until} committed, {} read, {} alive",
                world.committed(),
                auditor.read.get(),
                world.alive().len()
            )
        });
        for machine in world.machines.borrow().iter() {
            let has_the_model =
                machine.experiment.change_at == change.filter(|&step| step < machine.settings.until);
            let is_right = match &*machine.result.borrow() {
                None => true,
                Some(Ok(outcome)) => {
                    auditor.check_history(&outcome.log);
                    let is_finished = outcome.log.committed() >= machine.settings.until && has_the_model;
                    if outcome.ending == Ending::Finished {
                        is_finished
                    } else {
                        machine.is_interrupted.get()
                    }
                }
                Some(Err(Error::Interrupted(_))) => machine.is_interrupted.get(),
                Some(Err(Error::LocalRanks(_))) => may_give_up(machine),
                Some(Err(Error::TooLarge(_))) => {
                    machine.settings.machines < world.physics.machines_for_memory
                }
                Some(Err(Error::Request(ranvier_request::Error::Different(_)))) => !has_the_model,
                Some(Err(_)) => false,
            };
            auditor.require(is_right, Promise::Progress, || {
                format!("{} should not have left so", machine.process)
            });
        }
    }

    /// After a change, the old command is still launched now and then, as by a batch system that requeues it.
    pub fn launch(&mut self, host: Option<String>, settings: Settings) {
        let changed =
            self.changed.clone().filter(|it| it.change_at < Some(settings.until) && self.rng.u8(..4) > 0);
        self.launch_with(host, changed, settings);
    }

    fn launch_with(&mut self, host: Option<String>, changed: Option<Experiment>, settings: Settings) {
        let experiment = changed.unwrap_or_else(|| self.world.experiment.clone());
        let host = host.unwrap_or_else(|| format!("host{}", self.world.machines.borrow().len()));
        Machine::launch(&self.world, host, self.rng.u32(1..=3), experiment, settings);
    }

    pub fn strike(&mut self, fault: Fault) {
        let (world, settings) = (self.world.clone(), self.settings.clone());
        let mut alive = world.alive();
        self.rng.shuffle(&mut alive);
        let victim = alive.first().cloned().unwrap_or_else(|| world.machine(0));
        let lasting = settings.timeouts.store.mul_f64(0.05 + 4.0 * self.rng.f64().powi(2));
        world.trace(format!(
            "FAULT {fault:?}, on {} and for {lasting:.2?} where that applies",
            victim.process
        ));
        let (hangs, id) = ([0, 1, u64::MAX][self.rng.usize(..3)], victim.process.id);
        match fault {
            Fault::Kill => victim.end(Fate::Killed),
            Fault::KillAndRelaunch => {
                victim.end(Fate::Killed);
                // The victim may be of an earlier launch, for longer than the story now goes.
                let until = victim.settings.until.min(settings.until);
                self.launch(Some(victim.process.host.clone()), Settings { until, ..victim.settings.clone() });
            }
            Fault::Vanish => victim.end(Fate::Vanished),
            Fault::Pause => {
                victim.set_paused(true);
                self.after(lasting, move |_| victim.set_paused(false));
            }
            Fault::LoseRank => victim.lose_a_rank(lasting / 4),
            Fault::Stop => victim.interrupt(Interrupt::Stop),
            Fault::Abort => victim.interrupt(Interrupt::Abort),
            Fault::AddMachine => self.launch(None, settings),
            Fault::AddSpare => self.launch(None, Settings { spare: true, ..settings }),
            Fault::AddStranger => {
                let (until, window) = (self.rng.u32(1..settings.until), self.rng.u32(3..30));
                self.launch(None, Settings { until, window: WindowLength::fixed(window), ..settings });
            }
            Fault::SecondLaunch => self.launch(None, Settings { machines: 1, min_machines: 1, ..settings }),
            Fault::SlowMachine => victim.neuron_step_s.set(0.02),
            Fault::Partition | Fault::OneWayPartition | Fault::PartialPartition => {
                alive.truncate(if fault == Fault::PartialPartition { 2 } else { usize::MAX });
                let (near, far) = alive.split_at(self.rng.usize(1..alive.len().max(2)).min(alive.len()));
                let mut cuts: Vec<_> =
                    near.iter().flat_map(|a| far.iter().map(|b| (a.index, b.index))).collect();
                if fault != Fault::OneWayPartition {
                    cuts.extend(cuts.clone().iter().map(|&(a, b)| (b, a)));
                }
                world.cuts.borrow_mut().extend(&cuts);
                if !self.cuts_last {
                    self.after(lasting, move |world| {
                        world.cuts.borrow_mut().retain(|cut| !cuts.contains(cut))
                    });
                }
            }
            Fault::CutFromStore => self.weather(lasting, move |weather, on| {
                weather.hangs = hangs;
                _ = if on { weather.cut_off.insert(id) } else { weather.cut_off.remove(&id) };
            }),
            Fault::StoreAway => {
                self.weather(lasting, move |weather, on| (weather.is_away, weather.hangs) = (on, hangs))
            }
            Fault::StoreFull => self.weather(lasting, |weather, on| weather.is_full = on),
            Fault::StoreSlow => {
                let (slow, usual) = (self.rng.u64(100..2000), world.physics.store_latency_ms);
                self.weather(lasting, move |weather, on| weather.latency_ms = if on { slow } else { usual });
            }
            Fault::StoreFlaky => {
                let share = self.rng.f64() * 0.2;
                self.weather(2 * lasting, move |weather, on| {
                    weather.flakiness = if on { share } else { 0.0 }
                });
            }
            Fault::SpoilCheckpoints => {
                world.medium.spoil_checkpoints();
                self.launch(None, settings);
            }
            Fault::LoseHints => self.spoil_hints(lasting, |faults, share| faults.lost = share),
            Fault::DelayHints => self.spoil_hints(lasting, |faults, share| faults.late = share),
            Fault::ReplayHints => self.spoil_hints(lasting, |faults, share| faults.replayed = share / 4.0),
            Fault::FalsifyHints => self.spoil_hints(lasting, |faults, share| faults.falsified = share),
            Fault::PowerCut => {
                alive.iter().for_each(|machine| machine.end(Fate::Vanished));
                self.reader.abort();
                world.medium.cut_power();
                self.reader = world.spawn(read_live(world.clone()));
                (0..settings.machines).for_each(|_| self.launch(None, settings.clone()));
            }
        }
        world.auditor.check_store();
    }

    fn weather(&mut self, lasting: Duration, change: impl Fn(&mut Weather, bool) + 'static) {
        change(&mut self.world.medium.disk().weather, true);
        self.after(lasting, move |world| change(&mut world.medium.disk().weather, false));
    }

    /// No run may depend on hints, so half of these faults are never cured.
    fn spoil_hints(&mut self, lasting: Duration, set_share: fn(&mut HintFaults, f64)) {
        let set = move |world: &World, share| {
            let mut faults = world.hint_faults.get();
            set_share(&mut faults, share);
            world.hint_faults.set(faults);
        };
        set(&self.world, (1.5 * self.rng.f64()).min(1.0));
        if self.rng.bool() {
            self.after(lasting, move |world| set(world, 0.0));
        }
    }

    fn after(&mut self, lasting: Duration, remedy: impl FnOnce(&World) + 'static) {
        let world = self.world.clone();
        self.remedies.push(self.world.spawn(async move {
            sleep(lasting).await;
            remedy(&world);
        }));
    }
}
