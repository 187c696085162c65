//! Moves spikes and the values of coupled neurons between ranks, and says how far a rank may compute: on what has arrived, and ahead of the slowest.
//!
//! [`Exchange`] is the protocol, without I/O or clocks. A [`Transport`] carries its frames without looking
//! inside. `WIRE.md` describes the bytes.

mod copies;
mod exchange;
mod inlet;
mod kept;
mod migration;
#[cfg(feature = "mpi")]
pub mod mpi;
mod outlet;
mod pace;
mod shared_memory;
mod slowest;
mod source;
mod spinner;
pub mod tcp;
mod transport;
mod values;
mod wire;

pub use exchange::{Exchange, ProtocolError};
pub use kept::{Chunk, Divergence, Fired, KeptSpikes, PastSpikes};
pub use migration::Migration;
pub use pace::{LONGEST_LEAD, Pace, PaceReport, SHORTEST_LEAD, pace_neighbours};
pub use transport::{LinkError, MAX_FRAME_BYTES, Transport};
pub use wire::Violation;
