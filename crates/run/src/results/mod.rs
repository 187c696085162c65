//! What can be asked of a run's store, and done to it, without a launch.

mod commands;
mod deletion;
mod recount;
mod removal;
mod repair;
mod replay;
mod retired;
mod scripts;
mod spike_cursor;
mod status;
mod summary;
mod trimmed;
mod wiring;

pub use commands::{command_on, command_to_delete};
pub use deletion::{Deletable, Deletion};
pub use ranvier_request::{ModelSource, NUMERICS_VERSION, other_wiring, whose_states, whose_stored_state};
pub(crate) use recount::Recount;
pub(crate) use removal::at_work;
pub use removal::{Activity, check_is_idle, check_may_retire, remove};
pub use repair::repair;
pub use replay::{PartialReplay, Replay, ReplayRequest, ReplaySubject, Replayed};
pub use retired::{RetiredReport, restore, retired_runs, run_to_restore, tidy};
pub use scripts::AwaitedScripts;
pub(crate) use scripts::{forget_scripts, mark_script};
pub(crate) use spike_cursor::SpikeCursor;
pub use status::{MachineStatus, StatusReport, is_finished, is_over};
pub(crate) use summary::mib;
pub use summary::{Results, RunSummary};
pub use wiring::Connectivity;
