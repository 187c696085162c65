//! A simulation that stays alive: the script's [`Controller`], and the [`Server`] with which a machine serves it.

mod admission;
mod asking;
mod controller;
mod error;
mod guest;
mod kept;
mod machines;
mod past;
mod port;
mod server;
mod stage;
mod steered;

pub use self::asking::ControllerOptions;
pub use self::controller::{Controller, ScriptEnd};
pub use self::error::ControlError;
pub use self::kept::KeptMachine;
pub use self::machines::Script;
pub use self::server::{LinePrinter, Served, Server};
