//! A machine's ranks as child processes, under a tree of relays when there are many.
//! Under MPI they are recruits instead: processes that the launcher started.

mod child;
mod latency;
#[cfg(feature = "mpi")]
mod recruit;
mod survey;
mod tree;
mod worker;

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;
use std::{future, io, thread};

use ranvier_epoch::{Crew, Listeners, Order, Process, Report};
use ranvier_model::Network;
use ranvier_plan::{Machine, Plan};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

#[cfg(feature = "mpi")]
pub use self::recruit::serve_as_recruit;
use self::survey::Survey;
use self::tree::Tree;
pub use self::worker::{WORKER_COMMAND, work};
use crate::control::{News, Setup, Team};
use crate::node::Recruit;
use crate::resources::Resources;
use crate::trace::TraceFile;
use crate::{Error, host};

/// Dropping the crew ends all its processes, and waits for that.
pub struct ProcessCrew {
    network: Arc<Network>,
    resources: Resources,
    /// Where the ranks listen, unless MPI carries their spikes.
    ip: Option<IpAddr>,
    orders: UnboundedSender<Order>,
    reports: UnboundedReceiver<Report>,
    /// Last, so that it is joined after `orders` has closed.
    _foreman: Joined,
}

struct Joined(Option<thread::JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(thread::JoinHandle::join);
    }
}

impl ProcessCrew {
    /// Returns at once, while the processes start. Given `recruits`, it starts none, now or later.
    pub fn start(setup: Setup, recruits: Option<Vec<Recruit>>, trace: Option<TraceFile>) -> io::Result<Self> {
        let (orders, order_queue) = unbounded_channel();
        let (report_queue, reports) = unbounded_channel();
        let (network, resources) = (setup.network.clone(), setup.resources.clone());
        let ip = recruits.is_none().then_some(setup.ip);
        let runtime = worker::runtime()?;
        // The kernel ties children's lives to the thread that started them, so they get one that lasts.
        let foreman = thread::Builder::new().name("crew".to_owned()).spawn(move || {
            worker::leave_signals_to_the_machine();
            runtime.block_on(oversee(setup, recruits, trace, order_queue, &report_queue));
        })?;
        Ok(Self { network, resources, ip, orders, reports, _foreman: Joined(Some(foreman)) })
    }
}

/// Keeps a tree of processes running until either channel closes or nothing more can be done.
async fn oversee(
    mut setup: Setup,
    mut recruits: Option<Vec<Recruit>>,
    mut trace: Option<TraceFile>,
    mut orders: UnboundedReceiver<Order>,
    reports: &UnboundedSender<Report>,
) -> Option<()> {
    let may_restart = recruits.is_none();
    loop {
        let tree =
            recruits.take().map_or_else(|| Tree::spawn(&setup), |recruits| Tree::adopt(&setup, recruits));
        let mut tree = match tree {
            Ok(tree) => tree,
            Err(error) => return reports.send(worker::cannot_start(&error)).ok(),
        };
        let (mut ready, mut survey) = (false, None);
        loop {
            let news = tokio::select! {
                order = orders.recv() => {
                    let order = order?;
                    if let Order::Begin(assignment) = &order && may_restart {
                        survey = Some(Survey::of(assignment));
                    }
                    // Until the new ports are known, an order can only be meant for the processes that were lost.
                    Some(order).filter(|_| ready).into_iter().for_each(|order| tree.order(order));
                    continue;
                }
                news = tree.news() => news,
            };
            let report = match news {
                News::Report(Report::Lost { reason }) if !may_restart => {
                    let reason = Error::Job(format!("on {}, {reason}", host::name())).to_string();
                    return reports.send(Report::Fatal { reason }).ok();
                }
                News::Report(report) => report,
                News::Trace(spans) => {
                    // A full disk ends the trace, and is no reason to end the run.
                    trace.take_if(|file| file.append(&spans).is_err());
                    continue;
                }
                News::Beat(None) => continue,
                News::Beat(Some(pulse)) => {
                    Report::Progress { epoch: pulse.epoch, step: pulse.step, waiting_for: pulse.culprit() }
                }
            };
            if let Some(survey) = survey.take_if(|survey| survey.is_called_for(&report)) {
                // Half a beat, since the leader waits for one before it lays blame.
                let (found, reports) = (survey.run(setup.timeout / 16), reports.clone());
                tokio::spawn(async move {
                    found.await.into_iter().try_for_each(|report| reports.send(report).ok())
                });
            }
            ready |= matches!(report, Report::Ready(_));
            let lost = matches!(report, Report::Lost { .. });
            reports.send(report).ok()?;
            if lost {
                break;
            }
        }
        // If the host is only overloaded, starting afresh at the same pace would never end.
        setup.timeout += setup.timeout / 4;
    }
}

impl Crew for ProcessCrew {
    fn order(&mut self, order: Order) {
        self.orders.send(order).ok();
    }

    async fn report(&mut self) -> Report {
        match self.reports.recv().await {
            Some(report) => report,
            None => future::pending().await,
        }
    }

    fn fits(&self, plan: &Plan, _: &[Machine]) -> Result<(), String> {
        self.resources.check_fit(&self.network, plan)
    }

    fn has_outlived(&self, other: &Process) -> bool {
        host::has_ended(other)
    }

    fn latency(&self, machines: &[&Listeners]) -> Option<Duration> {
        let own_ip = self.ip?;
        let others = machines.iter().filter(|listeners| listeners.ip != own_ip);
        let addresses = others.filter_map(|it| Some(SocketAddr::new(it.ip, *it.ports.first()?)));
        latency::one_way(&addresses.collect::<Vec<_>>())
    }
}
