//! What a launch asks for, and which run that means. Only this crate decides that, for the command, for Python and for
//! sweeps. It only reads stores.
//!
//! A launch names all its inputs, as a [`RunRequest`]. [`RunRequest::resolve`] reads the model and fills in the defaults,
//! which gives an [`Experiment`]: a history of models with a seed, a trial, a parent and numerics.
//! [`Experiment::choose`] compares that with the runs in a store, and gives the [`Choice`] that the launch carries out.
//! Nothing else counts, so the same request means the same run whenever and wherever it is given again.

mod choice;
mod continuing;
mod copy;
mod error;
mod experiment;
mod going_on;
mod last_inputs;
mod name;
mod numerics;
mod origin;
mod parent;
mod request;
mod source;

pub use choice::{Choice, Recomputation, Resumption};
pub use copy::{name_of_copy, read_copy, read_plain_file};
pub use error::Error;
pub use experiment::{Experiment, differences_after};
pub use last_inputs::last_inputs_within;
pub use name::{RunName, is_same_place};
pub use numerics::{
    other_draws, other_numerics, other_wiring, returned_as_it_is, whose_states, whose_stored_state,
};
pub use origin::{Inherited, Origin};
pub use parent::{KeptState, Parent};
pub use ranvier_engine::NUMERICS_VERSION;
pub use request::{Caller, ResolvedRequest, RunRequest};
pub use source::ModelSource;
