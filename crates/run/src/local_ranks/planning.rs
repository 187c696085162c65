//! What this machine lends to the making of plans: a thread, and its knowledge of ranks and of the network.

use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, OnceLock, mpsc};
use std::thread;
use std::time::Duration;

use futures::FutureExt;
use futures::executor::block_on;
use futures::future::{BoxFuture, LocalBoxFuture, pending};
use ranvier_epoch::{Listeners, Survey};
use ranvier_model::Network;
use ranvier_plan::{Memory, Plan};

use super::latency;
use crate::resources::{ModelSizes, RankMemory, Resources};

pub struct MachineSurvey {
    network: Arc<Network>,
    resources: Resources,
    /// Worked out for the first plan, since most machines never make one.
    sizes: OnceLock<ModelSizes>,
    /// Where the ranks listen, unless MPI carries their spikes.
    pub ip: Option<IpAddr>,
}

impl MachineSurvey {
    pub fn new(network: Arc<Network>, resources: Resources, ip: Option<IpAddr>) -> Self {
        Self { network, resources, sizes: OnceLock::new(), ip }
    }

    fn memory(&self) -> RankMemory<'_> {
        self.resources.memory(&self.network, self.sizes.get_or_init(|| ModelSizes::of(&self.network)))
    }
}

impl Memory for MachineSurvey {
    fn holds(&self, plan: &Plan, machine: usize) -> bool {
        self.memory().holds(plan, machine)
    }

    fn overfull(&self, plan: &Plan) -> Vec<usize> {
        self.memory().overfull(plan)
    }

    fn check(&self, plan: &Plan) -> Result<(), String> {
        self.memory().check(plan)
    }
}

impl Survey for MachineSurvey {
    fn latency(&self, machines: &[Listeners]) -> Option<Duration> {
        let own_ip = self.ip?;
        let others = machines.iter().filter(|listeners| listeners.ip != own_ip);
        let addresses = others.filter_map(|it| Some(SocketAddr::new(it.ip, *it.ports.first()?)));
        latency::one_way(&addresses.collect::<Vec<_>>())
    }
}

/// Does `work` on a thread for which nobody waits. If no thread can be had, it is left to the caller.
pub fn aside(work: BoxFuture<'static, ()>) -> LocalBoxFuture<'static, ()> {
    let (sender, receiver) = mpsc::channel();
    _ = thread::Builder::new().name("planning".to_owned()).spawn(move || receiver.recv().map(block_on));
    match sender.send(work) {
        Ok(()) => pending().boxed_local(),
        Err(mpsc::SendError(work)) => work,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn whoever_has_work_done_aside_goes_on_meanwhile() {
        let ((begins, has_begun), (_never, end)) = (mpsc::channel(), mpsc::channel::<()>());
        let work = async move {
            begins.send(thread::current().id()).unwrap();
            _ = end.recv();
        };
        drop(aside(work.boxed()));
        assert_ne!(has_begun.recv().unwrap(), thread::current().id());
    }
}
