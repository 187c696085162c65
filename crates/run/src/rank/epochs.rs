//! The life of the simulating thread: one epoch after the other, each with the engine of the one before.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::Duration;
use std::{iter, mem, thread};

use ranvier_engine::Config;
use ranvier_epoch::{Command, RankEvent};
use ranvier_exchange::{Exchange, pace_neighbours};
use ranvier_model::Network;

use super::building::{Beginning, EngineSource, LoadedEngine};
use super::computation::Computation;
use super::context::{Interruption, RankContext};
use super::fabric::{Fabric, Links};
use super::lock::lock;
use super::progress::{Inline, LinkDriver, ProgressThread};
use super::shared_links::SharedLinks;
use super::stepper::{Role, Stepper};
use crate::control::{Message, Setup, decode};
use crate::host::{self, Urgency};
use crate::resources::lead_bytes;

/// A rank that is dismissed meanwhile is waited for.
const LONGEST_PAUSE_BETWEEN_BUILDS: Duration = Duration::from_secs(4);

/// Ends when the rank's handle is dropped.
pub fn serve(context: &mut RankContext, fabric: &mut impl Fabric) -> Option<()> {
    if !context.setup.resources.own_cores {
        // Or a rank that wakes several others would lose its core to the first, and the rest would sleep on.
        host::set_urgency(Urgency::Batch).ok();
    }
    let (mut next, mut computation) = (context.watch.receive(&context.commands)?, None);
    loop {
        // Building is slow, so assignments that were overtaken meanwhile are skipped.
        let mut commands: VecDeque<_> = iter::once(next).chain(context.commands.try_iter()).collect();
        for command in &commands {
            if let (Command::Begin(assignment), Some(earlier)) = (command, &mut computation) {
                Computation::pass_to(earlier, assignment);
            }
        }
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
        let shares_one_host = assignment.addresses.iter().all(|it| it.ip().is_loopback());
        let config = Config {
            far_sources: routes.far_sources(),
            cores_stay_awake: context.setup.resources.keeps_cores_awake(&assignment.plan) && !shares_one_host,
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
        let role = Role {
            forwards_inline: routes.forwards() && matches!(links, Links::Inline(_)),
            gives_way: !context.setup.resources.own_cores,
        };
        let working = assignment.working.iter().map(ExactSizeIterator::len).sum();
        let mut exchange = Exchange::new(network, routes, assignment.start)
            .keeping_pace(&neighbours, lead_bytes(&context.setup.resources.machine, working))
            .keeping_copies(keeper, &wards);
        let interruption = match self.loaded_engine(source, computation, links.transport(), &mut exchange) {
            Ok(LoadedEngine { engine, known, interruption }) => {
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
                computation.begin_exchange(context, assignment, &mut exchange, known);
                computation.steps_so_far = steps_so_far;
                context.rank_progress.start(assignment);
                interruption.unwrap_or_else(|| step(context, computation, exchange, &mut links, role))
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
            let command = command.ok_or(Interruption::Dismissed)?;
            // It can propose an end only once it knows what work it keeps.
            if let Command::Schedule(_) = command {
                others.push_back(command);
                continue;
            }
            match command.unless_for(&mut self.windows, self.assignment.start) {
                Some(command) if command.ends_epoch() => return Err(Interruption::Command(command.into())),
                other => others.extend(other),
            }
        }
        Ok(None)
    }

    fn sit_out<F: Fabric>(&self, interruption: Interruption) -> Option<Command> {
        let (context, epoch) = (self.context, self.assignment.epoch);
        context.rank_progress.clear();
        let event = match interruption {
            Interruption::Command(command) => return Some(*command),
            Interruption::Dismissed => return None,
            Interruption::LinkBroken(peer) => RankEvent::LinkBroken { epoch, peer },
            Interruption::DeadEnd(dead_end) => RankEvent::DeadEnd(dead_end),
            Interruption::MayPass(reason) if F::RESTARTS => RankEvent::Lost { reason },
            Interruption::MayPass(reason) | Interruption::CannotBuildYet(reason) => {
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

/// Runs the rank's loop, beside a progress thread if its links need one.
fn step(
    context: &RankContext,
    computation: &mut Computation,
    exchange: Exchange,
    links: &mut Links,
    role: Role,
) -> Interruption {
    let (exchange, rank) = (&Mutex::new(exchange), computation.rank);
    let mut rank_loop = |progress: &mut dyn LinkDriver| {
        let Err(interruption) = Stepper::new(context, computation, exchange, progress, role).run();
        if computation.waiting.is_none() {
            computation.report_position(context);
        }
        computation.kept.take_copies(&mut lock(exchange));
        interruption
    };
    let watch = || context.watchdog.watch("progress");
    let ended = match links {
        Links::Inline(transport) => Ok(rank_loop(&mut Inline { exchange, transport: &mut **transport })),
        Links::Threaded(transport, waker) => ProgressThread::during(
            Inline { exchange, transport: &mut **transport },
            &|| waker.wake(),
            watch(),
            rank_loop,
        ),
        Links::Shared(transport, waker) => SharedLinks::during(
            Inline { exchange, transport: &mut **transport },
            &|| waker.wake(),
            watch(),
            rank_loop,
        ),
    };
    ended.unwrap_or_else(|error| Interruption::MayPass(format!("rank {rank} cannot start a thread: {error}")))
}
