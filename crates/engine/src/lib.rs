//! Wiring, neurons and delivery for given ranges of neurons.
//!
//! The owned neurons are cut into *blocks*, each worked by one thread at a time. A spike goes from the
//! `feed` through a block's `wiring` into its `inbox`, and from there, when its step comes, into the
//! block's `neurons`. Nothing here knows of ranks, sockets or the store, and no choice made here
//! (threads, blocks, stored or drawn, ring or buckets, instructions) can change a spike.

mod block;
mod config;
mod engine;
mod feed;
mod hints;
mod inbox;
mod layout;
mod listing;
mod neurons;
mod random;
mod round;
mod simd;
mod team;
mod wiring;

pub use config::{BuildError, Config, SynapseMode, check};
pub use engine::{Engine, Tally};
pub use layout::{Footprint, footprint};
pub use listing::{synapse_digest, synapses};
pub use simd::Instructions;

/// Raised by any change to the bits of a synapse, a spike or a saved state.
pub const NUMERICS_VERSION: u32 = 2;
