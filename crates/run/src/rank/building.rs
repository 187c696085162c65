//! How a rank comes by the engine of an epoch: what it keeps, what it builds, and where the neurons' state comes from.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ranvier_engine::{BuildError, Config, Engine};
use ranvier_epoch::{Assignment, Command, Origin, RankEvent, WindowTracker};
use ranvier_exchange::{Chunk, Exchange, KeptSpikes, PastSpikes, Transport};
use ranvier_model::{Network, NeuronId, NeuronStates, Seeds, Spike, Step};
use ranvier_plan::neurons_without;
use ranvier_store::{BufferReuse, SavedState};
use serde::de::DeserializeOwned;

use super::catching_up::{KnownSpikes, config_for_part, count};
use super::computation::Computation;
use super::context::{Interruption, RankContext};
use super::fabric::Fabric;
use super::handover::NeuronTransfer;
use crate::control::{Message, Setup};
use crate::host;
use crate::resources::streamed_bytes;

/// The wait for a handover counts as part of its cost, but only this much of it. A rank that has stood still for longer
/// had run ahead, and held nobody up.
const LONGEST_STANDSTILL: Duration = Duration::from_secs(1);

/// One rank's way into one epoch.
pub(super) struct Beginning<'a> {
    pub context: &'a RankContext,
    pub assignment: &'a Assignment,
    /// The commands that came with the assignment, and have not been obeyed.
    pub commands: VecDeque<Command>,
    pub windows: WindowTracker,
    /// The spikes in flight of its neurons, as far as they have come.
    pub in_flight: Vec<Spike>,
}

/// How a rank comes by an engine with all its neurons' state, once it has its links.
pub(super) enum EngineSource {
    /// The engine was built before the links were made, since none of its state comes from a peer. Only copies of its
    /// neurons' spikes may, beside those that the rank has itself.
    Built(Box<dyn Engine>, NeuronTransfer, Vec<Chunk>),
    /// The engine is built once the links are there.
    Handover(Box<Build>, NeuronTransfer),
}

/// An engine with the state of all its neurons.
pub(super) struct LoadedEngine {
    pub engine: Box<dyn Engine>,
    pub known: KnownSpikes,
    /// Set if the epoch has ended meanwhile. The next one can keep the engine all the same.
    pub interruption: Option<Interruption>,
}

impl Beginning<'_> {
    /// Also gives the moment from which the rank has not been computing. It leaves the `earlier` computation in its place only
    /// if the epoch goes on with its work.
    pub fn source(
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
        host::set_paging(plan.is_paged).map_err(|error| {
            Interruption::CannotBuildYet(format!(
                "rank {rank} cannot make its paging file in TMPDIR: {error}"
            ))
        })?;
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
            let mut left_over = KeptSpikes::default();
            if let Some(waiting) = earlier.as_mut().filter(|earlier| assignment.keeps_work_of(earlier.epoch))
            {
                self.keep(waiting, &mut build)?;
            } else if let Some(dropped) = earlier.take() {
                build.earlier = Some(dropped.engine);
                // Its kept spikes are as good as any copy, if they are of this launch.
                if assignment.heirs(rank).next().is_some()
                    && context.setup.epoch_of_run(dropped.epoch).is_some()
                {
                    left_over = dropped.kept;
                    left_over.retain(&[]);
                }
            }
            let kept = earlier.as_ref().map_or(&left_over, |waiting| &waiting.kept);
            let (transfer, copies) = NeuronTransfer::of_copies(network, assignment, kept);
            let built = fabric
                .build(|| build.run(), || context.messages.is_closed())
                .ok_or(Interruption::Dismissed)?;
            let engine = built.map_err(|error| self.failure(error))?;
            return Ok((EngineSource::Built(engine, transfer, copies), began));
        }
        let handover = NeuronTransfer::new(assignment.moves(network, rank));
        match earlier.as_mut().filter(|earlier| earlier.epoch == epoch) {
            Some(earlier) => {
                self.in_flight = earlier.recorder.in_flight_of(start, &build.owned).in_flight;
                let earliest = began.checked_sub(LONGEST_STANDSTILL).unwrap_or(began);
                (began, build.keeps_state) = (earlier.stepped_at.max(earliest), true);
            }
            // The neurons were lost with the process that this one replaces. The machine is about to find that out.
            None if handover.had_neurons() => return Err(Interruption::LinkBroken(rank)),
            None => build.earlier = earlier.take().map(|earlier| earlier.engine),
        }
        Ok((EngineSource::Handover(Box::new(build), handover), began))
    }

    /// Has the neurons of an earlier computation wait, so that only the others are left to `build`.
    fn keep(&mut self, waiting: &mut Computation, build: &mut Build) -> Result<(), Interruption> {
        let (step, all) = (waiting.engine.step(), count(&build.owned));
        waiting.flush(self.context, true);
        waiting.retain(self.context, &build.owned).map_err(|error| self.failure(error))?;
        if !waiting.kept.reaches_back_to(build.step) {
            return Err(Interruption::CannotKeep(
                "has had no memory for all its spikes since the last commit",
            ));
        }
        self.windows.keep_work(&waiting.windows, step);
        build.owned = neurons_without(&build.owned, &waiting.all_neurons());
        build.config = config_for_part(&build.config, &build.owned, all, step - build.step);
        Ok(())
    }

    /// In a handover it takes the engine of the `earlier` computation.
    pub fn loaded_engine(
        &mut self,
        source: EngineSource,
        earlier: &mut Option<Computation>,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
    ) -> Result<LoadedEngine, Interruption> {
        let mut interruption = None;
        let (engine, known) = match source {
            EngineSource::Built(mut engine, mut transfer, own) => {
                if matches!(self.assignment.origin, Origin::Store) {
                    self.load_from_store(&mut *engine)?;
                }
                let mut copies = vec![own];
                if transfer.peers().next().is_some() {
                    let arrived = self.migrate(&mut transfer, transport, exchange, || ());
                    interruption = arrived.map(|mut arrived| copies.append(&mut arrived)).err();
                }
                (engine, KnownSpikes::Copies(copies))
            }
            EngineSource::Handover(mut build, mut handover) => {
                // The neurons that stay must outlast a loss, so their engine is left alone until the others are here.
                let (keeps_state, mut built) = (build.keeps_state, None);
                let mut arrived: Vec<(SavedState, PastSpikes)> = Vec::new();
                let mut own = None;
                if let Some(Computation { engine, recorder, kept, neurons, .. }) = earlier {
                    let departure =
                        handover.departure(self.assignment.ranks.start, self.room_for_state() / 2);
                    let leave =
                        || own = departure.run((&mut **engine, recorder, kept), [neurons, &build.owned]);
                    arrived = self.migrate(&mut handover, transport, exchange, leave)?;
                    build.earlier = earlier.take().map(|earlier| earlier.engine);
                }
                match self.migrate(&mut handover, transport, exchange, || built = Some(build.run())) {
                    Ok(mut more) => arrived.append(&mut more),
                    Err(late) if keeps_state => interruption = Some(late),
                    Err(early) => return Err(early),
                }
                let Some(built) = built else {
                    return Err(interruption.expect("its thread has not started"));
                };
                let mut engine = built.map_err(|error| self.failure(error))?;
                let (states, mut pasts): (Vec<_>, Vec<_>) = arrived.into_iter().unzip();
                let bytes = states.iter().flat_map(|it| &it.states).map(NeuronStates::bytes).sum();
                self.load(&mut *engine, states)?;
                host::keep_no_freed_state(bytes);
                pasts.extend(own);
                (engine, KnownSpikes::Pasts(pasts))
            }
        };
        self.obey_first_commands();
        engine.check_loaded().map_err(|error| self.failure(error.into()))?;
        Ok(LoadedEngine { engine, known, interruption })
    }

    fn migrate<M: DeserializeOwned>(
        &mut self,
        transfer: &mut NeuronTransfer,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
        build: impl FnOnce() + Send,
    ) -> Result<Vec<M>, Interruption> {
        self.obey_first_commands();
        let (context, assignment) = (self.context, self.assignment);
        transfer.migrate(transport, exchange, &context.rank_progress, build, |is_built, sender| {
            if is_built {
                context.watch.check_in();
                context.rank_progress.await_neurons(assignment, sender, Instant::now());
            }
            context.obey(&mut self.windows, assignment.start)
        })
    }

    /// How much state it holds at a time as that comes or goes. It has the room of a snapshot, less half for the engine's copies.
    fn room_for_state(&self) -> usize {
        let (Setup { network, resources, .. }, Assignment { plan, ranks, .. }) =
            (&self.context.setup, self.assignment);
        streamed_bytes(resources.outbox_bytes(network, plan, ranks.start) / 2)
    }

    /// The engine loads its blocks side by side, and is quickest with whole ones. So the state is gathered first.
    fn load_from_store(&mut self, engine: &mut dyn Engine) -> Result<(), Interruption> {
        let (context, &Assignment { epoch, start, .. }, room) =
            (self.context, self.assignment, self.room_for_state());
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

    /// Takes in the commands that came with the assignment. None of those ends the epoch.
    fn obey_first_commands(&mut self) {
        for command in self.commands.drain(..) {
            command.unless_for(&mut self.windows, self.assignment.start);
        }
    }

    fn failure(&self, error: BuildError) -> Interruption {
        Interruption::of_build(self.assignment.ranks.start, &error)
    }
}

/// All that an engine is made from.
pub(super) struct Build {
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
