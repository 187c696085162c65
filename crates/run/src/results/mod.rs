//! What can be asked of a run's store, and done to it, without a launch.

mod removal;
mod repair;
mod replay;
mod source;
mod status;
mod summary;
mod wiring;

pub use removal::{
    SilentMachines, clear_for, is_same_place, refuse_if_in_use, remove_chosen_run, remove_run,
};
pub use repair::repair;
pub use replay::Replay;
pub use source::{ModelSource, other_numerics, other_wiring};
pub use status::{MachineStatus, StatusReport, is_finished, is_over};
pub(crate) use summary::mib;
pub use summary::{Results, RunSummary};
pub use wiring::Connectivity;
