//! What is simulated, and what comes out. Nothing here knows how or where.

mod activity;
mod digest;
mod network;
mod value;

pub use activity::{NeuronId, NeuronStates, Sample, Spike, Step};
pub use digest::Digest;
pub use network::*;
pub use value::Value;
