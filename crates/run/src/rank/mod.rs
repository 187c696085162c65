//! One rank: a thread that simulates, a thread that encodes its windows, and a handle that beats for both.

mod effort;
mod gauge;
mod leash;
mod recorder;
mod stepper;

use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, thread};

use ranvier_engine::{Checkpoint, CpuEngine, NUMERICS_VERSION};
use ranvier_epoch::{Assignment, Effort, Listeners, Order, Report};
use ranvier_exchange::Transport;
use ranvier_exchange::tcp::{Listener, Peer, Tcp};
use ranvier_model::Step;
use ranvier_plan::Rank;
use ranvier_store::RankWindow;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::time::Interval;

use self::gauge::{Gauge, PulseTaker};
pub use self::recorder::Recorder;
use self::stepper::{Interruption, Stepper};
use crate::control::{News, Setup, Team};
use crate::host;
use crate::pulse::metronome;

/// How long a rank that has its cores to itself looks for frames before it sleeps.
const SPIN: Duration = Duration::from_micros(500);
/// On a slower network a spin rarely sees the answer, and takes the core from whatever carries it.
const LATENCY_WORTH_SPINNING_S: f64 = 200e-6;

/// What a rank keeps open beside its links.
const OTHER_FILES: u64 = 32;

/// Gives a rank its links, anew for each epoch, or says why it never can.
pub trait Fabric {
    fn connect(
        &mut self,
        setup: &Setup,
        assignment: &Assignment,
        peers: &[Rank],
    ) -> Result<impl Transport, String>;

    /// Runs a rank's `build`. It may give up on it, with `None`, once the rank `is_dismissed`.
    fn build<T: Send + 'static>(
        &self,
        build: impl FnOnce() -> T + Send + 'static,
        _is_dismissed: impl Fn() -> bool,
    ) -> Option<T> {
        Some(build())
    }
}

impl Fabric for Listener {
    fn connect(
        &mut self,
        setup: &Setup,
        assignment: &Assignment,
        peers: &[Rank],
    ) -> Result<impl Transport, String> {
        let (needed, limit) = (peers.len() as u64 + OTHER_FILES, host::open_file_limit());
        if needed > limit {
            return Err(format!(
                "a rank with {} peers needs {needed} open files, and the limit is {limit}; \
                 use --exchange group, or raise `ulimit -n`",
                peers.len()
            ));
        }
        let Assignment { epoch, plan, ranks, addresses, secret, .. } = assignment;
        let local = plan.ranks_of(plan.machine_of(ranks.start));
        let peer =
            |&rank: &Rank| Peer { rank, address: addresses[rank as usize], is_local: local.contains(&rank) };
        let peers: Vec<_> = peers.iter().map(peer).collect();
        let is_near = plan.machines().len() == 1 || plan.costs().latency_s < LATENCY_WORTH_SPINNING_S;
        let spin = if setup.resources.own_cores && is_near { SPIN } else { Duration::ZERO };
        Ok(Tcp::connect(self, ranks.start, *epoch, *secret, &peers, setup.timeout, spin))
    }
}

/// The handle. Its threads end by themselves, or with the process.
pub struct RankThreads {
    orders: mpsc::Sender<Order>,
    /// Ends the rank's wait for frames.
    wake: Box<dyn Fn()>,
    reports: UnboundedReceiver<Report>,
    pulse: PulseTaker,
    ticks: Interval,
}

impl RankThreads {
    pub fn over_tcp(setup: Setup) -> io::Result<Self> {
        let mut listener =
            Listener::bind(setup.ip, setup.ports.clone())?.with_shared_memory(setup.shared_memory);
        let listeners = Listeners { ip: setup.ip, ports: vec![listener.port()] };
        let waker = listener.waker();
        let (rank, post) = Self::new(setup, listeners, Box::new(move || waker.wake()))?;
        thread::Builder::new().name("rank".to_owned()).spawn(move || post.serve(&mut listener))?;
        Ok(rank)
    }

    /// The caller finds a thread to [serve](Post::serve) at the post.
    pub fn new(setup: Setup, listeners: Listeners, wake: Box<dyn Fn()>) -> io::Result<(Self, Post)> {
        if setup.numerics != NUMERICS_VERSION {
            return Err(io::Error::other(
                "the program was replaced by one with other numerics during the run",
            ));
        }
        let (orders, order_queue) = mpsc::channel();
        // No window waits to be encoded: that would hold it in its largest form, and save no time.
        let (finished, window_queue) = mpsc::sync_channel(0);
        let (report_queue, reports) = unbounded_channel();
        report_queue.send(Report::Ready(listeners)).ok();

        let (network, encoded) = (setup.network.clone(), report_queue.clone());
        thread::Builder::new().name("encode".to_owned()).spawn(move || {
            for Finished { epoch, end, window, effort } in window_queue {
                let (outputs, efforts) = (vec![window.encode(&network)], vec![effort]);
                encoded.send(Report::Window { epoch, end, outputs, efforts }).ok();
            }
        })?;
        let gauge = Arc::new(Gauge::default());
        let pulse = PulseTaker::new(gauge.clone());
        let post = Post { setup, orders: order_queue, finished, reports: report_queue, gauge };
        Ok((Self { orders, wake, reports, pulse, ticks: metronome() }, post))
    }
}

impl Team for RankThreads {
    fn order(&mut self, order: Order) {
        self.orders.send(order).ok();
        (self.wake)();
    }

    async fn news(&mut self) -> News {
        tokio::select! {
            Some(report) = self.reports.recv() => News::Report(report),
            _ = self.ticks.tick() => match self.reports.is_closed() {
                true => News::Report(Report::Fatal { reason: "a rank crashed; please report this bug".to_owned() }),
                false => News::Beat(self.pulse.take()),
            },
        }
    }
}

/// A window on its way to the thread that encodes it.
struct Finished {
    epoch: u64,
    end: Step,
    window: RankWindow,
    effort: Effort,
}

/// What the simulating thread keeps from one epoch to the next.
pub struct Post {
    setup: Setup,
    orders: mpsc::Receiver<Order>,
    finished: mpsc::SyncSender<Finished>,
    reports: UnboundedSender<Report>,
    gauge: Arc<Gauge>,
}

impl Post {
    /// Ends when the handle is dropped.
    pub fn serve(self, fabric: &mut impl Fabric) -> Option<()> {
        let mut pending = None;
        loop {
            let first = pending.take().or_else(|| self.orders.recv().ok())?;
            // Building is slow, so assignments that were overtaken meanwhile are skipped.
            let newer = self.orders.try_iter().filter(|order| !matches!(order, Order::Committed(_)));
            let Order::Begin(assignment) = newer.last().unwrap_or(first) else { continue };
            pending = Some(self.take_part(*assignment, fabric)?);
        }
    }

    /// Gives the order that ends the epoch, or `None` if the rank is dismissed.
    fn take_part(&self, mut assignment: Assignment, fabric: &mut impl Fabric) -> Option<Order> {
        let began = std::time::Instant::now();
        let Setup { network, seed, resources, .. } = &self.setup;
        let (rank, plan) = (assignment.ranks.start, &assignment.plan);

        let owned = plan.owned(network, rank);
        let config = resources.engine_config(network, plan, &owned, assignment.until - assignment.start);
        let (shared, seed, step, states) =
            (network.clone(), *seed, assignment.start, assignment.states.take());
        let build = move || {
            let checkpoint = states.as_deref().map(|states| Checkpoint { step, states });
            CpuEngine::build(shared, seed, &owned, &config, checkpoint)
        };
        let engine = match fabric.build(build, || self.reports.is_closed())? {
            Ok(engine) => Box::new(engine),
            Err(error) => {
                let reason = format!("rank {rank} cannot be built: {error}");
                return self.sit_out(assignment.epoch, Interruption::Failed(reason));
            }
        };
        let routes = plan.routes(network, rank);
        let peers = routes.peers();
        let transport = match fabric.connect(&self.setup, &assignment, &peers) {
            Ok(transport) => transport,
            Err(reason) => return self.sit_out(assignment.epoch, Interruption::Failed(reason)),
        };
        let mut stepper = Stepper::new(self, &assignment, engine, routes, transport, began);
        let Err(interruption) = stepper.run();
        // The links stay open meanwhile. Otherwise peers would blame this rank in turn, and theirs them.
        self.sit_out(assignment.epoch, interruption)
    }

    fn sit_out(&self, epoch: u64, interruption: Interruption) -> Option<Order> {
        self.gauge.clear();
        let report = match interruption {
            Interruption::Order(order) => return Some(order),
            Interruption::Dismissed => return None,
            Interruption::LinkBroken(peer) => Report::LinkBroken { epoch, peer },
            Interruption::Failed(reason) => Report::Fatal { reason },
        };
        self.reports.send(report).ok()?;
        self.orders.iter().find(|order| !matches!(order, Order::Committed(_)))
    }
}
