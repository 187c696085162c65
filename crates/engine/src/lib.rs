//! Neurons and delivery for given ranges of neurons.
//!
//! Nothing here knows of ranks, sockets or the store, and no choice made here (threads, blocks, stored or
//! procedural synapses, instructions) can change a spike. Each module uses only those below it:
//!
//! ```text
//! cpu         the `Engine` for CPUs: blocks of neurons, and the threads that advance them
//! layout      how to cut the neurons into blocks, and which synapses to store
//! ordered     input that a spike changes, such as synapses that learn, and that is applied once and in order
//! coupling    the variables that synapses read from their sources in every step
//! delivery    from spikes to the sums of a step         neurons   from sums to spikes
//! sums, columns, lock
//! ```

mod columns;
mod config;
mod coupling;
mod cpu;
mod delivery;
mod engine;
mod fault;
mod layout;
mod limits;
mod lock;
mod neurons;
mod ordered;
mod ordered_spikes;
mod short_term;
mod sums;
mod sync;
mod thread_pool;

pub use columns::projection_of;
pub use config::{BuildError, Config, StateError, SynapseMode};
pub use cpu::{CpuEngine, time_queued};
pub use engine::{Engine, Tally, build};
pub use fault::{FaultKind, NeuronFault};
pub use layout::{
    CostModel, Footprint, Footprints, LinearCost, PRICES, PopulationCost, Prices, SharedInputs, footprint,
};
pub use limits::check;
pub use neurons::{state_bytes, values_at_start};
pub use ordered::{
    ARCHIVED_SPIKE_BYTES, SavedSynapses, TracedSources, awaited_ms_each, saved_bytes_each,
    usual_archive_bytes_each,
};
pub use ranvier_simd::Instructions;
pub use ranvier_wiring::{KNOWN_WIRINGS, Method, synapse_digest, synapses, synapses_by, wire_as_in};
pub use short_term::SourceFactors;

/// Raised by any change to the bits of a synapse, a spike or a saved state.
pub const NUMERICS_VERSION: u32 = 10;
const _: () =
    assert!(*KNOWN_WIRINGS.end() == NUMERICS_VERSION, "say how `wire_as_in` gives the earlier synapses");
