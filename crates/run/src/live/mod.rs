//! A simulation that stays alive: the script's [`Controller`], and the [`Server`] with which a machine serves it.

mod controller;
mod guest;
mod kept;
mod machines;
mod past;
mod server;
mod stage;
mod steered;

pub use self::controller::{ControlError, Controller, ControllerOptions};
pub use self::kept::KeptMachine;
pub use self::machines::Script;
pub(crate) use self::past::SpikeCursor;
pub use self::server::{LinePrinter, Served, Server};
