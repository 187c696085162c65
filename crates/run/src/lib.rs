//! Runs the engine, the exchange and the protocol in real processes. Nothing here knows of terminals or of Python.
//!
//! Each module uses only those below it:
//!
//! ```text
//! forecast     what a run would need, without running it
//! live         a simulation that stays alive: a script's controller, and the machines that serve it
//! launch       one machine of a run: it starts the ranks, and follows the epoch protocol
//! results      status, summary, repair and removal of the run in a store
//! mpi          a rank in a process that an MPI launcher started
//! local_ranks  a machine's ranks, as a tree of processes
//! rank         one rank's threads, and its loop
//! control      what a process and its parent say to each other
//! resources    how a machine's cores and memory are shared among its ranks
//! stall        what a script or a machine says when it has waited for a minute
//! host         what the operating system says of this machine
//! ```

mod control;
mod error;
mod forecast;
mod host;
mod launch;
mod live;
mod local_ranks;
#[cfg_attr(not(feature = "mpi"), path = "mpi/absent.rs")]
mod mpi;
mod rank;
mod resources;
mod results;
mod stall;

pub use control::{Invitation, WORKER_COMMAND};
pub use error::Error;
pub use forecast::*;
pub use host::{
    command_runtime, cores, ignores_signal, memory_bytes, own_command, stop_with_parent, unix_ms, user,
};
pub use launch::{
    CheckedLaunch, ClusterOptions, KeepRequest, Launch, Launcher, ProvenanceWriter, RecomputeLimits,
    Resident, recompute, resolve_caller,
};
pub use live::*;
pub use local_ranks::{MpiNode, work};
pub use mpi::MpiJob;
pub use resources::LayoutRequest;
pub use results::*;
pub use stall::{StallWatch, Wait};
