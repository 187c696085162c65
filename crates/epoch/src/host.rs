//! Who a machine is.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// This machine, and all that the protocol needs from its operating system.
pub struct Host<S> {
    /// Identifies this launch.
    pub process: Process,
    /// Its ranks, cores and memory.
    pub capacity: ranvier_plan::Machine,
    /// When the command was launched, on tokio's clock.
    pub launched: tokio::time::Instant,
    /// Reads the wall clock, in ms since 1970. It is for the record, never for decisions about silence. It cannot be
    /// worked out from `launched`, since that clock stands still while the host sleeps.
    pub wall_clock: Box<dyn Fn() -> u64>,
    /// Random bytes, which become the run's secret if it has none yet.
    pub secret: [u8; 32],
    /// Other random bytes, from which its own keys are made. They never leave the process.
    pub seed_of_keys: [u8; 32],
    /// Its [`HintSocket`](crate::HintSocket).
    pub hint_socket: S,
    /// The machine notes this when it leaves, and one that is given such a note counts on from there.
    pub cost_so_far: std::cell::Cell<Option<crate::CostSoFar>>,
}

impl<S> Host<S> {
    pub(crate) fn unix_ms(&self) -> u64 {
        (self.wall_clock)()
    }
}

/// One launch of the command.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    /// Random, and so never used again.
    pub id: u64,
    /// The host's name, for people.
    pub host: String,
    /// Equal only where process ids mean the same: a boot id and a pid namespace.
    pub pid_space: String,
    /// Its process id.
    pub pid: u32,
    /// When it began, in ticks since the boot. This tells it from a later process with the same id.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_ticks: Option<u64>,
    /// The store that it was launched on, as its host names that. A copy of the store names the process too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<String>,
    /// The network stack that its addresses belong to.
    #[serde(default)]
    pub network: NetworkStack,
    /// Where it takes hints. `None` for a machine that runs alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hint_address: Option<SocketAddr>,
    /// Where a machine that runs alone says that it lives, while it is cut off from its store. Others do so where they take hints.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub knock_address: Option<SocketAddr>,
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} (pid {})", self.host, self.pid)
    }
}

/// What an observer's own operating system knows of a [`Process`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    /// It is on the observer's host, and is not suspended.
    Running,
    /// It was on the observer's host, and has ended.
    Ended,
    /// It is elsewhere, or suspended.
    Unknown,
}

/// Tells several launches on one machine, which may share an address, from launches on different ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NetworkStack {
    /// A boot id and a network namespace. Empty if they are not known.
    pub id: String,
    /// Stands for the addresses of all its interfaces.
    pub addresses_hash: u64,
    /// The addresses that this launch has given up, because another machine had them too.
    pub shared_addresses: Vec<IpAddr>,
}
