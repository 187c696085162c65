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
mod supervisor;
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
use tokio::sync::mpsc::{Receiver, UnboundedReceiver, UnboundedSender, channel, unbounded_channel};

#[cfg(feature = "mpi")]
pub use self::external::serve_as_external_rank;
#[cfg(feature = "mpi")]
pub use self::hangs::HangDetector;
pub use self::list_copies::ListCopies;
pub use self::node::{ExternalRank, MpiNode};
use self::planning::MachineSurvey;
pub use self::supervisor::RankLaunch;
use self::supervisor::{EventQueues, Order, Supervisor};
pub use self::worker::work;
use crate::control::{Invitation, Setup};
use crate::host;

/// A machine's ranks, for any number of launches in turn. Dropping this ends all the processes, and waits for that.
#[derive(Default)]
pub struct RankProcesses {
    /// If the ranks serve a controller.
    invitation: Option<Invitation>,
    running: Option<RunningRanks>,
}

struct RunningRanks {
    /// Of the latest launch.
    setup: Setup,
    are_external: bool,
    orders: UnboundedSender<Order>,
    /// This field is dropped last, so that the thread is joined after `orders` has closed.
    _supervisor: Joined,
}

/// Those ranks during one launch.
pub struct LaunchedRanks<'a> {
    survey: Arc<MachineSurvey>,
    orders: &'a UnboundedSender<Order>,
    events: UnboundedReceiver<RankEvent>,
    /// The events that are pieces.
    pieces: Receiver<RankEvent>,
    /// The probe that is under way, if any.
    probing: Fuse<BoxFuture<'static, RankEvent>>,
    /// Each gives an event if it is refused.
    knocks: FuturesUnordered<BoxFuture<'static, Option<RankEvent>>>,
}

struct Joined(Option<thread::JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(thread::JoinHandle::join);
    }
}

impl RankProcesses {
    /// For ranks that take a controller's instructions whenever a launch is open-ended.
    pub fn serving(invitation: Invitation) -> Self {
        Self { invitation: Some(invitation), running: None }
    }

    /// Returns at once. It keeps the processes of an earlier launch, with their synapses, if they can do this one, and
    /// otherwise starts new ones. Given `externals`, it starts none, now or later.
    pub(crate) fn launch(
        &mut self,
        launch: RankLaunch,
        externals: Option<Vec<ExternalRank>>,
    ) -> io::Result<LaunchedRanks<'_>> {
        let ((event_queue, events), (piece_queue, pieces)) = (unbounded_channel(), channel(1));
        let (setup, queues) =
            (launch.setup.clone(), EventQueues { events: event_queue, pieces: piece_queue });
        self.running.take_if(|it| it.orders.is_closed() || !it.setup.can_go_on_with(&setup));
        let running = match &mut self.running {
            Some(running) => {
                running.setup = setup;
                running.orders.send(Order::Launch(Box::new(launch), queues)).ok();
                running
            }
            none => none.insert(RunningRanks::start(launch, externals, self.invitation.clone(), queues)?),
        };
        let Setup { network, resources, ip, .. } = running.setup.clone();
        Ok(LaunchedRanks {
            survey: Arc::new(MachineSurvey::new(network, resources, (!running.are_external).then_some(ip))),
            orders: &running.orders,
            events,
            pieces,
            probing: Fuse::terminated(),
            knocks: FuturesUnordered::new(),
        })
    }

    /// Ends the processes. The next launch starts others.
    pub fn dismiss(&mut self) {
        self.running = None;
    }
}

impl RunningRanks {
    fn start(
        launch: RankLaunch,
        externals: Option<Vec<ExternalRank>>,
        invitation: Option<Invitation>,
        queues: EventQueues,
    ) -> io::Result<Self> {
        let (setup, are_external) = (launch.setup.clone(), externals.is_some());
        if !are_external {
            host::keep_no_freed_output();
        }
        let (orders, order_queue) = unbounded_channel();
        // The kernel kills the children when the thread that started them ends, so they are started by a thread of
        // their own.
        let supervisor = thread::Builder::new().name("supervisor".to_owned()).spawn(move || {
            worker::leave_signals_to_the_machine();
            // A runtime that was made outside would panic when it is dropped, if this thread cannot be started.
            match worker::runtime() {
                Ok(runtime) => {
                    _ = runtime.block_on(Supervisor::run(launch, externals, invitation, order_queue, queues))
                }
                Err(error) => _ = queues.events.send(worker::cannot_start(&error)),
            }
        });
        let supervisor = supervisor.map_err(|_| io::Error::other(host::NO_THREAD))?;
        Ok(Self { setup, are_external, orders, _supervisor: Joined(Some(supervisor)) })
    }
}

impl LocalRanks for LaunchedRanks<'_> {
    fn command(&mut self, command: Command) {
        self.orders.send(Order::Command(command)).ok();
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
