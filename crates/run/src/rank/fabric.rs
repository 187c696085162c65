//! What carries a rank's frames.

use std::time::Duration;

use ranvier_epoch::Assignment;
use ranvier_exchange::Transport;
use ranvier_exchange::tcp::{Listener, Peer, Tcp, Waker};
use ranvier_plan::{Rank, Routes};

use crate::control::Setup;
use crate::host;

/// What a rank keeps open beside its links.
const OTHER_FILES: u64 = 32;

/// A rank's links for one epoch.
pub enum Links<'a> {
    /// The rank's own thread serves them.
    Inline(Box<dyn Transport + 'a>),
    /// A progress thread serves them, and this ends its waits.
    Threaded(Box<dyn Transport + Send + 'a>, Waker),
    /// The rank's own thread serves them, and another stands in for it.
    Shared(Box<dyn Transport + Send + 'a>, Waker),
}

impl Links<'_> {
    pub fn transport(&mut self) -> &mut dyn Transport {
        match self {
            Self::Inline(transport) => &mut **transport,
            Self::Threaded(transport, _) | Self::Shared(transport, _) => &mut **transport,
        }
    }
}

/// Gives a rank its links, anew for each epoch, or says why it never can.
pub trait Fabric {
    /// Whether a rank that gives up is started afresh.
    const RESTARTS: bool = true;

    /// The `peers` are those of its `routes`, and those with whom it only keeps pace or exchanges neurons.
    fn connect(
        &mut self,
        setup: &Setup,
        assignment: &Assignment,
        routes: &Routes,
        peers: &[Rank],
    ) -> Result<Links<'_>, String>;

    /// Runs a rank's `build`. It may give up on it, with `None`, once the rank `is_dismissed`.
    fn build<T: Send + 'static>(
        &self,
        build: impl FnOnce() -> T + Send + 'static,
        _is_dismissed: impl Fn() -> bool,
    ) -> Option<T> {
        Some(build())
    }
}

/// Whether the system lets a rank have links over TCP to so many `peers`.
fn check_open_files(peers: usize) -> Result<(), String> {
    let (needed, limit) = (peers as u64 + OTHER_FILES, host::open_file_limit());
    if needed > limit {
        return Err(format!(
            "a rank with {peers} peers needs {needed} open files, and the limit is {limit}; \
             use --exchange group, or raise `ulimit -n`"
        ));
    }
    Ok(())
}

impl Fabric for Listener {
    fn connect(
        &mut self,
        setup: &Setup,
        assignment: &Assignment,
        routes: &Routes,
        peers: &[Rank],
    ) -> Result<Links<'_>, String> {
        check_open_files(peers.len())?;
        let Assignment { epoch, plan, ranks, addresses, secret, .. } = assignment;
        let local = plan.ranks_of(plan.machine_of(ranks.start));
        let peer =
            |&rank: &Rank| Peer { rank, address: addresses[rank as usize], is_local: local.contains(&rank) };
        let peers: Vec<_> = peers.iter().map(peer).collect();
        // Where ranks take turns on the cores, a second thread would wait for one just as long as the rank does.
        let forwards_promptly = routes.forwards() && setup.resources.own_cores;
        let needs_thread = forwards_promptly || routes.peers().iter().any(|peer| !local.contains(peer));
        // A progress thread has no core of its own to spin on, and another machine is too far away for it.
        let spin = if needs_thread { Duration::ZERO } else { setup.resources.spin_for_frames(plan) };
        let waker = self.waker();
        let tcp = Box::new(Tcp::connect(self, ranks.start, *epoch, *secret, &peers, setup.timeout, spin));
        Ok(match (needs_thread, routes.forwards()) {
            (false, _) => Links::Inline(tcp),
            (true, true) => Links::Threaded(tcp, waker),
            (true, false) => Links::Shared(tcp, waker),
        })
    }
}
