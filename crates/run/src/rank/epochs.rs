//! The life of the simulating thread: one epoch after the other, each with the engine of the one before.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use std::{iter, mem, thread};

use ranvier_engine::{BuildError, Config, Engine};
use ranvier_epoch::{Assignment, Command, Origin, RankEvent, WindowTracker};
use ranvier_exchange::{Chunk, Exchange, KeptSpikes, Transport, pace_neighbours};
use ranvier_model::{Network, NeuronId, NeuronStates, Seeds, Spike, Step};
use ranvier_plan::neurons_without;
use ranvier_store::{BufferReuse, SavedState};
use serde::de::DeserializeOwned;

use super::catching_up::{config_for_part, count};
use super::computation::Computation;
use super::context::{Interruption, RankContext};
use super::fabric::{Fabric, Links};
use super::handover::NeuronTransfer;
use super::lock::lock;
use super::progress::{Inline, LinkDriver, ProgressThread};
use super::stepper::Stepper;
use crate::control::{Message, Setup, decode};
use crate::resources::{lead_bytes, streamed_bytes};

/// The wait for a handover counts as part of its cost, but only this much of it. A rank that has stood still for longer
/// had run ahead, and held nobody up.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(1);

/// A rank that is dismissed meanwhile is waited for.
const LONGEST_PAUSE_BETWEEN_BUILDS: Duration = Duration::from_secs(4);

/// Ends when the rank's handle is dropped.
pub fn serve(context: &mut RankContext, fabric: &mut impl Fabric) -> Option<()> {
    let (mut next, mut computation) = (context.watch.receive(&context.commands)?, None);
    loop {
        // Building is slow, so assignments that were overtaken meanwhile are skipped.
        let mut commands: VecDeque<_> = iter::once(next).chain(context.commands.try_iter()).collect();
        commands.drain(..commands.iter().rposition(Command::ends_epoch).unwrap_or(commands.len()));
        if let Some(setup) = lock(&context.next_setup).take() {
            context.setup = setup;
        }
        next = match commands.pop_front() {
            // A later launch has overtaken this one, and its own assignment is on its way.
            Some(Command::Begin(assignment)) if context.setup.epoch_of_run(assignment.epoch).is_none() => {
                context.watch.receive(&context.commands)?
            }
            Some(Command::Begin(assignment)) => {
                let windows =
                    assignment.tracker(computation.as_ref().map(|earlier: &Computation| &earlier.windows));
                Beginning { context, assignment: &assignment, commands, windows, in_flight: Vec::new() }
                    .take_part(&mut computation, fabric)?
            }
            other => {
                computation.take_if(|_| matches!(other, Some(Command::Halt)));
                context.watch.receive(&context.commands)?
            }
        };
    }
}

/// One rank's way into one epoch.
struct Beginning<'a> {
    context: &'a RankContext,
    assignment: &'a Assignment,
    /// The commands that came with the assignment, and have not been obeyed.
    commands: VecDeque<Command>,
    windows: WindowTracker,
    /// The spikes in flight of its neurons, as far as they have come.
    in_flight: Vec<Spike>,
}

/// How a rank comes by an engine with all its neurons' state, once it has its links.
enum EngineSource {
    /// The engine was built before the links were made, since none of its state comes from a peer. Only copies of its
    /// neurons' spikes may, beside those that the rank has itself.
    Built(Box<dyn Engine>, NeuronTransfer, Vec<Chunk>),
    /// The engine is built while the neurons travel.
    Handover(Box<Build>, NeuronTransfer),
}

impl Beginning<'_> {
    /// Gives the command that ends the epoch, or `None` if the rank is dismissed. It takes what it can from the
    /// `computation` of an earlier epoch, and leaves its own there.
    fn take_part<F: Fabric>(
        mut self,
        computation: &mut Option<Computation>,
        fabric: &mut F,
    ) -> Option<Command> {
        let (context, assignment) = (self.context, self.assignment);
        let (Setup { network, .. }, rank) = (&context.setup, assignment.ranks.start);
        let edited = match self.edited_network() {
            Ok(edited) => edited,
            Err(interruption) => return self.sit_out::<F>(interruption),
        };
        context.watch.set_building(true);
        let steps_so_far = computation.as_ref().map_or(0, |earlier| earlier.steps_so_far);
        let routes = assignment.plan.routes(network, rank);
        // A script that has kept its ranks for so many steps is taken to keep them for as many again.
        let later_steps = if context.setup.launch > 0 { steps_so_far } else { 0 };
        let steps_left = (assignment.until - assignment.start).saturating_add(later_steps);
        let config = Config {
            far_sources: routes.far_sources(),
            ..context.setup.resources.engine_config(network, &assignment.plan, rank, steps_left)
        };
        let (source, began) = match self.source(computation, edited, config.clone(), fabric) {
            Ok(source) => source,
            Err(interruption) => return self.sit_out::<F>(interruption),
        };
        let neighbours = pace_neighbours(&assignment.working, rank);
        let mut peers = BTreeSet::from_iter(routes.peers());
        peers.extend(&neighbours);
        let (EngineSource::Built(_, transfer, _) | EngineSource::Handover(_, transfer)) = &source;
        let (keeper, wards) = (assignment.keeper(rank), assignment.wards(rank));
        peers.extend(transfer.peers().chain(keeper).chain(wards.iter().copied()));
        let mut links = match fabric.connect(&context.setup, assignment, &routes, &Vec::from_iter(peers)) {
            Ok(links) => links,
            Err(reason) => return self.sit_out::<F>(Interruption::Failed(reason)),
        };
        let forwards_inline = routes.forwards() && matches!(links, Links::Inline(_));
        let working = assignment.working.iter().map(ExactSizeIterator::len).sum();
        let mut exchange = Exchange::new(network, routes, assignment.start)
            .keeping_pace(&neighbours, lead_bytes(&context.setup.resources.machine, working))
            .keeping_copies(keeper, &wards);
        let interruption = match self.loaded_engine(source, links.transport(), &mut exchange) {
            Ok((engine, copies)) => {
                let (in_flight, windows) = (mem::take(&mut self.in_flight), self.windows.clone());
                let waiting = computation.take();
                let computation = computation.insert(Computation::new(
                    context,
                    assignment,
                    (engine, config),
                    waiting,
                    in_flight,
                    windows,
                    began,
                ));
                computation.begin_exchange(context, assignment, &mut exchange, &copies);
                drop(copies);
                computation.steps_so_far = steps_so_far;
                context.rank_progress.start(assignment);
                step(context, computation, exchange, &mut links, forwards_inline)
            }
            Err(interruption) => interruption,
        };
        // The links stay open meanwhile. Closing them would make the peers report a failure too, and then their peers.
        self.sit_out::<F>(interruption)
    }

    /// Waits until a controller has said what its edits have made of the launch's network, if the run has one.
    fn edited_network(&mut self) -> Result<Option<Network>, Interruption> {
        let (context, mut others) = (self.context, VecDeque::new());
        while let Some(queue) = &mut self.windows.instructions {
            if let Some(model) = queue.model.take() {
                others.append(&mut self.commands);
                self.commands = others;
                return Ok(decode(&model));
            }
            let command = self.commands.pop_front().or_else(|| context.watch.receive(&context.commands));
            match command.ok_or(Interruption::Dismissed)?.unless_for(&mut self.windows, self.assignment.start)
            {
                Some(command) if command.ends_epoch() => return Err(Interruption::Command(command.into())),
                other => others.extend(other),
            }
        }
        Ok(None)
    }

    /// Also gives the moment from which the rank has not been computing. It leaves the `earlier` computation in its place only
    /// if that is to wait for the new one.
    fn source(
        &mut self,
        earlier: &mut Option<Computation>,
        edited: Option<Network>,
        config: Config,
        fabric: &impl Fabric,
    ) -> Result<(EngineSource, Instant), Interruption> {
        let (context, assignment @ &Assignment { epoch, ref plan, start, .. }) =
            (self.context, self.assignment);
        let (Setup { network, seeds, .. }, rank) = (&context.setup, assignment.ranks.start);
        let mut began = Instant::now();
        let owned = plan.owned(network, rank);
        let mut build = Build {
            network: context.setup.network_of(assignment, edited),
            seeds: *seeds,
            owned,
            config,
            step: start,
            earlier: None,
            keeps_state: false,
        };
        if !matches!(assignment.origin, Origin::Handover { .. }) {
            if let Some(waiting) = earlier.as_mut().filter(|earlier| assignment.keeps_work_of(earlier.epoch))
            {
                self.keep(waiting, &mut build)?;
            } else {
                build.earlier = earlier.take().map(|earlier| earlier.engine);
            }
            let nothing = KeptSpikes::default();
            let kept = earlier.as_ref().map_or(&nothing, |waiting| &waiting.kept);
            let (transfer, copies) = NeuronTransfer::of_copies(network, assignment, kept);
            let built = fabric
                .build(|| build.run(), || context.messages.is_closed())
                .ok_or(Interruption::Dismissed)?;
            return Ok((
                EngineSource::Built(built.map_err(|error| self.failure(error))?, transfer, copies),
                began,
            ));
        }
        let mut earlier = earlier.take();
        let mut handover = NeuronTransfer::new(assignment.moves(network, rank));
        match earlier.as_mut().filter(|earlier| (earlier.epoch + 1, earlier.engine.step()) == (epoch, start))
        {
            Some(earlier) => {
                handover.leave(context, earlier)?;
                self.in_flight = earlier.recorder.in_flight_of(start, &build.owned).in_flight;
                let earliest = began.checked_sub(LONGEST_STANDSTILL).unwrap_or(began);
                (began, build.keeps_state) = (earlier.stepped_at.max(earliest), true);
            }
            // The neurons were lost with the process that this one replaces. The machine is about to find that out.
            None if handover.had_neurons() => return Err(Interruption::LinkBroken(rank)),
            None => {}
        }
        build.earlier = earlier.map(|earlier| earlier.engine);
        Ok((EngineSource::Handover(Box::new(build), handover), began))
    }

    /// Has the neurons of an earlier computation wait, so that only the others are left to `build`.
    fn keep(&mut self, waiting: &mut Computation, build: &mut Build) -> Result<(), Interruption> {
        if !waiting.kept.reaches_back_to(build.step) {
            return Err(Interruption::CannotKeep(
                "has had no memory for all its spikes since the last commit",
            ));
        }
        let (step, all) = (waiting.engine.step(), count(&build.owned));
        waiting.flush(self.context, true);
        self.windows.keep_work(&waiting.windows, step);
        build.owned = neurons_without(&build.owned, &waiting.all_neurons());
        build.config = config_for_part(&build.config, &build.owned, all, step - build.step);
        Ok(())
    }

    /// Also gives the copies that there are of its neurons' coming spikes.
    fn loaded_engine(
        &mut self,
        source: EngineSource,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
    ) -> Result<(Box<dyn Engine>, Vec<Chunk>), Interruption> {
        let (engine, copies) = match source {
            EngineSource::Built(mut engine, transfer, mut copies) => {
                if matches!(self.assignment.origin, Origin::Store) {
                    self.load_from_store(&mut *engine)?;
                }
                if transfer.peers().next().is_some() {
                    let ((), arrived) =
                        self.migrate::<_, Vec<Chunk>>(transfer, transport, exchange, || ())?;
                    copies.extend(arrived.into_iter().flatten());
                }
                (engine, copies)
            }
            EngineSource::Handover(build, handover) => {
                let (built, arrived) = self.migrate(handover, transport, exchange, || build.run())?;
                let mut engine = built.map_err(|error| self.failure(error))?;
                self.load(&mut *engine, arrived)?;
                (engine, Vec::new())
            }
        };
        self.obey_all()?;
        engine.check_loaded().map_err(|error| self.failure(error.into()))?;
        Ok((engine, copies))
    }

    fn migrate<T: Send, M: DeserializeOwned>(
        &mut self,
        transfer: NeuronTransfer,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
        build: impl FnOnce() -> T + Send,
    ) -> Result<(T, Vec<M>), Interruption> {
        let (context, assignment) = (self.context, self.assignment);
        transfer.migrate(transport, exchange, &context.rank_progress, build, |is_built, sender| {
            if is_built {
                context.watch.check_in();
                context.rank_progress.await_neurons(assignment, sender, Instant::now());
            }
            self.obey_all()
        })
    }

    /// The engine loads its blocks side by side, and is quickest with whole ones. So the state is gathered first, in the room
    /// that the rank has for a snapshot. Half of that is left for the engine's copies.
    fn load_from_store(&mut self, engine: &mut dyn Engine) -> Result<(), Interruption> {
        let (context, &Assignment { epoch, start, ref plan, ref ranks, .. }) =
            (self.context, self.assignment);
        let Setup { network, resources, .. } = &context.setup;
        let room = streamed_bytes(resources.outbox_bytes(network, plan, ranks.start) / 2);
        let (mut gathered, mut bytes, _reuse) = (Vec::new(), 0, BufferReuse::begin());
        loop {
            let command = self.commands.pop_front().or_else(|| context.watch.receive(&context.commands));
            match command.ok_or(Interruption::Dismissed)?.unless_for(&mut self.windows, start) {
                Some(Command::Load(state)) => {
                    let neurons = state.neuron_count();
                    bytes += state.states.iter().map(NeuronStates::bytes).sum::<usize>();
                    gathered.push(state);
                    if bytes >= room {
                        self.load(engine, mem::take(&mut gathered))?;
                        bytes = 0;
                    }
                    context.send(Message::Event(RankEvent::Loaded { epoch, neurons }));
                }
                Some(Command::Start) => return self.load(engine, gathered),
                Some(other) => return Err(Interruption::Command(other.into())),
                None => {}
            }
        }
    }

    fn load(&mut self, engine: &mut dyn Engine, saved: Vec<SavedState>) -> Result<(), Interruption> {
        let mut all = Vec::new();
        for SavedState { states, in_flight, .. } in saved {
            all.extend(states);
            self.in_flight.extend(in_flight);
        }
        engine.load(&all).map_err(|error| self.failure(error.into()))
    }

    /// Takes in the commands about windows that have come. Any other ends the epoch.
    fn obey_all(&mut self) -> Result<(), Interruption> {
        // The commands that came with the assignment never end the epoch.
        for command in self.commands.drain(..) {
            command.unless_for(&mut self.windows, self.assignment.start);
        }
        self.context.obey(&mut self.windows, self.assignment.start)
    }

    fn failure(&self, error: BuildError) -> Interruption {
        Interruption::of_build(self.assignment.ranks.start, &error)
    }

    fn sit_out<F: Fabric>(&self, interruption: Interruption) -> Option<Command> {
        let (context, epoch) = (self.context, self.assignment.epoch);
        context.rank_progress.clear();
        let event = match interruption {
            Interruption::Command(command) => return Some(*command),
            Interruption::Dismissed => return None,
            Interruption::LinkBroken(peer) => RankEvent::LinkBroken { epoch, peer },
            Interruption::DeadEnd(dead_end) => RankEvent::DeadEnd(dead_end),
            Interruption::FileFailed(reason) if F::RESTARTS => RankEvent::Lost { reason },
            Interruption::FileFailed(reason) => {
                // A machine has only a few tries, which must not all fall into the same moment.
                thread::sleep((context.setup.timeout / 2).min(LONGEST_PAUSE_BETWEEN_BUILDS));
                RankEvent::BuildFailed { epoch, reason }
            }
            Interruption::CannotKeep(why) => {
                RankEvent::CannotKeep { epoch, reason: format!("rank {} {why}", self.assignment.ranks.start) }
            }
            Interruption::Failed(reason) => RankEvent::Fatal { reason },
        };
        context.send(Message::Event(event));
        iter::from_fn(|| context.watch.receive(&context.commands)).find(Command::ends_epoch)
    }
}

/// All that an engine is made from.
struct Build {
    network: Arc<Network>,
    seeds: Seeds,
    owned: Vec<Range<NeuronId>>,
    config: Config,
    step: Step,
    /// The neurons that stay keep the synapses that this one has stored...
    earlier: Option<Box<dyn Engine>>,
    /// ...and if this is set, their state too.
    keeps_state: bool,
}

impl Build {
    fn run(self) -> Result<Box<dyn Engine>, BuildError> {
        let Self { network, seeds, owned, config, step, earlier, keeps_state } = self;
        match earlier {
            Some(mut engine) => {
                engine.restart(network, seeds, &owned, &config, step, keeps_state).map(|()| engine)
            }
            None => ranvier_engine::build(network, seeds, &owned, &config, step),
        }
    }
}

/// Runs the rank's loop, beside a progress thread if its links need one.
fn step(
    context: &RankContext,
    computation: &mut Computation,
    exchange: Exchange,
    links: &mut Links,
    forwards_inline: bool,
) -> Interruption {
    let (exchange, rank) = (&Mutex::new(exchange), computation.rank);
    let mut rank_loop = |progress: &mut dyn LinkDriver| {
        let Err(interruption) = Stepper::new(context, computation, exchange, progress, forwards_inline).run();
        computation.kept.take_copies(&mut lock(exchange));
        interruption
    };
    match links {
        Links::Inline(transport) => rank_loop(&mut Inline { exchange, transport: &mut **transport }),
        Links::Threaded(transport, waker) => {
            let links = Inline { exchange, transport: &mut **transport };
            let ended = ProgressThread::during(
                links,
                &|| waker.wake(),
                context.watchdog.watch("progress"),
                rank_loop,
            );
            ended.unwrap_or_else(|error| {
                Interruption::Failed(format!("rank {rank} cannot start a thread: {error}"))
            })
        }
    }
}
