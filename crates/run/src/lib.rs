//! Puts the parts to work in real processes.
//!
//! A [`Launch`] is one machine of a run: it follows the epoch protocol, and commands a tree of child processes
//! that each [`work`] as a rank, or relay for many. In an [`MpiJob`] it commands
//! those that the [`Launcher`] started on its [`Node`]. Beside it stand the jobs that need an engine but no run:
//! [`Rehearsal`], [`Wiring`] and [`repair`]. Nothing here knows of terminals or of Python.

mod address;
mod calibration;
mod control;
mod dry_run;
mod error;
mod forecast;
mod heartbeat;
mod hint_socket;
mod host;
mod launch;
mod launcher;
mod local_ranks;
#[cfg_attr(not(feature = "mpi"), path = "mpi/absent.rs")]
mod mpi;
mod node;
mod rank;
mod repair;
mod resources;
mod source;
mod status;
mod summary;
mod trace;
mod windows;
mod wiring;

pub use dry_run::{DRY_RUN_COMMAND, DryRun, serve_dry_run};
pub use error::Error;
pub use forecast::{Forecast, Rehearsal};
pub use launch::{Cluster, Launch};
pub use launcher::Launcher;
pub use local_ranks::{WORKER_COMMAND, work};
pub use mpi::MpiJob;
pub use node::Node;
pub use repair::repair;
pub use resources::Layout;
pub use source::{Downloads, ModelSource};
pub use status::{MachineStatus, Status};
pub use summary::{Results, Summary};
pub use wiring::Wiring;
