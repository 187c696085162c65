//! A machine's ranks as child processes, under a tree of relays when there are many.
//! Under MPI they are external ranks instead: processes that the launcher started.

mod child;
#[cfg(feature = "mpi")]
mod external;
mod hangs;
mod latency;
mod list_copies;
mod node;
mod planning;
mod probe;
mod tree;
mod worker;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, thread};

use futures::future::{BoxFuture, Fuse, LocalBoxFuture, ready};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use ranvier_epoch::{Command, LocalRanks, Probe, Process, RankEvent, Survey};
use tokio::sync::mpsc::{Receiver, Sender, UnboundedReceiver, UnboundedSender, channel, unbounded_channel};

#[cfg(feature = "mpi")]
pub use self::external::serve_as_external_rank;
pub use self::hangs::HangDetector;
pub use self::list_copies::ListCopies;
pub use self::node::{ExternalRank, MpiNode};
use self::planning::MachineSurvey;
use self::tree::ProcessTree;
pub use self::worker::work;
use crate::control::{Message, RankGroup, Setup, TraceFile};
use crate::{Error, host};

/// Dropping this ends all the processes, and waits for that.
pub struct RankProcesses {
    survey: Arc<MachineSurvey>,
    commands: UnboundedSender<Command>,
    events: UnboundedReceiver<RankEvent>,
    /// The events that are pieces. The supervisor takes the next from the ranks only once this has room.
    pieces: Receiver<RankEvent>,
    /// The probe that is under way, if any.
    probing: Fuse<BoxFuture<'static, RankEvent>>,
    /// Each gives an event if it is refused.
    knocks: FuturesUnordered<BoxFuture<'static, Option<RankEvent>>>,
    /// This field is dropped last, so that the thread is joined after `commands` has closed.
    _supervisor: Joined,
}

struct Joined(Option<thread::JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(thread::JoinHandle::join);
    }
}

impl RankProcesses {
    /// Returns at once, while the processes start. Given `externals`, it starts none, now or later.
    pub fn start(
        setup: Setup,
        externals: Option<Vec<ExternalRank>>,
        trace: Option<TraceFile>,
        lists: Option<ListCopies>,
    ) -> io::Result<Self> {
        if externals.is_none() {
            host::keep_no_freed_output();
        }
        let (commands, command_queue) = unbounded_channel();
        let (event_queue, events) = unbounded_channel();
        let (piece_queue, pieces) = channel(1);
        let (network, resources) = (setup.network.clone(), setup.resources.clone());
        let ip = externals.is_none().then_some(setup.ip);
        // The kernel kills the children when the thread that started them ends, so they are started by a thread of
        // their own.
        let supervisor = thread::Builder::new().name("supervisor".to_owned()).spawn(move || {
            worker::leave_signals_to_the_machine();
            // A runtime that was made outside would panic when it is dropped, if this thread cannot be started.
            match worker::runtime() {
                Ok(runtime) => {
                    _ = runtime.block_on(supervise(
                        setup,
                        externals,
                        trace,
                        lists,
                        command_queue,
                        &event_queue,
                        &piece_queue,
                    ))
                }
                Err(error) => _ = event_queue.send(worker::cannot_start(&error)),
            }
        });
        let supervisor = supervisor.map_err(|_| io::Error::other(host::NO_THREAD))?;
        Ok(Self {
            survey: Arc::new(MachineSurvey { network, resources, ip }),
            commands,
            events,
            pieces,
            probing: Fuse::terminated(),
            knocks: FuturesUnordered::new(),
            _supervisor: Joined(Some(supervisor)),
        })
    }
}

/// Keeps a tree of processes running until either channel closes or nothing more can be done.
async fn supervise(
    mut setup: Setup,
    mut externals: Option<Vec<ExternalRank>>,
    mut trace: Option<TraceFile>,
    lists: Option<ListCopies>,
    mut commands: UnboundedReceiver<Command>,
    events: &UnboundedSender<RankEvent>,
    pieces: &Sender<RankEvent>,
) -> Option<()> {
    let may_restart = externals.is_none();
    let mut hangs = HangDetector::new(setup.timeout, may_restart);
    loop {
        let tree = externals
            .take()
            .map_or_else(|| ProcessTree::spawn(&setup), |externals| ProcessTree::adopt(&setup, externals));
        let mut tree = match tree {
            Ok(tree) => tree,
            Err(error) => return events.send(worker::cannot_start(&error)).ok(),
        };
        let mut ready = false;
        loop {
            let has_room = pieces.capacity() > 0;
            let message = tokio::select! {
                command = commands.recv() => {
                    let command = command?;
                    if ready && matches!(command, Command::Committed(_)) {
                        setup.restarts = 0;
                        hangs.note_commit();
                    }
                    // Until the new ports are known, a command can only be meant for the processes that were lost.
                    Some(command).filter(|_| ready).into_iter().for_each(|command| tree.command(command));
                    continue;
                }
                Ok(_) = pieces.reserve(), if !has_room => continue,
                message = tree.next_message(has_room) => message,
            };
            let event = match message {
                Message::Event(piece @ RankEvent::Piece(_)) => {
                    pieces.try_send(piece).ok()?;
                    continue;
                }
                Message::Event(event) => event,
                Message::Stall(stall) => match hangs.judge(&stall) {
                    Some(reason) => RankEvent::Lost { reason },
                    None => continue,
                },
                Message::Trace(spans) => {
                    // A full disk ends the trace, and is no reason to end the run.
                    trace.take_if(|file| file.append(&spans).is_err());
                    continue;
                }
                Message::Heartbeat(None) => continue,
                Message::Heartbeat(Some(heartbeat)) => RankEvent::Progress {
                    epoch: heartbeat.epoch,
                    step: heartbeat.step,
                    waiting_for: heartbeat.straggler(),
                    standstill: heartbeat.standstill,
                },
            };
            if let RankEvent::Lost { reason } = &event
                && !may_restart
            {
                let reason = Error::Job(format!("on {}, {reason}", host::name())).to_string();
                return events.send(RankEvent::Fatal { reason }).ok();
            }
            ready |= matches!(event, RankEvent::Ready(_));
            let lost = matches!(event, RankEvent::Lost { .. });
            events.send(event).ok()?;
            if lost {
                break;
            }
        }
        drop(tree);
        setup.restarts += 1;
        hangs.note_restart();
        // One loss is ordinary. A second without a commit may come of a list that the new ranks could not read.
        if let Some(lists) = lists.as_ref().filter(|_| setup.restarts > 1) {
            let network = tokio::select! {
                network = lists.stand_in(&setup.network) => network,
                () = async { while commands.recv().await.is_some() {} } => return None,
            };
            match network {
                Ok(network) => setup.network = network,
                Err(error) => return events.send(RankEvent::Fatal { reason: error.to_string() }).ok(),
            }
        }
    }
}

impl LocalRanks for RankProcesses {
    fn command(&mut self, command: Command) {
        self.commands.send(command).ok();
    }

    async fn next_event(&mut self, has_room: bool) -> RankEvent {
        let mut refusals = self.knocks.by_ref().filter_map(ready);
        tokio::select! {
            Some(event) = self.events.recv() => event,
            Some(piece) = self.pieces.recv(), if has_room => piece,
            probed = &mut self.probing => probed,
            Some(refusal) = refusals.next() => refusal,
        }
    }

    fn probe(&mut self, probe: Probe) {
        if self.survey.ip.is_some() {
            self.probing = probe::run(probe).boxed().fuse();
        }
    }

    fn knock(&mut self, machine: u64, address: SocketAddr, timeout: Duration) {
        if self.survey.ip.is_some() && self.knocks.len() < Probe::MOST_HOSTS {
            let event = move |is_refused: bool| is_refused.then_some(RankEvent::Refused { machine });
            self.knocks.push(probe::refuses(address, timeout).map(event).boxed());
        }
    }

    fn has_outlived(&self, other: &Process) -> bool {
        host::has_ended(other)
    }

    fn survey(&self) -> Arc<dyn Survey> {
        self.survey.clone()
    }

    fn aside(&self, work: BoxFuture<'static, ()>) -> LocalBoxFuture<'static, ()> {
        planning::aside(work)
    }
}
