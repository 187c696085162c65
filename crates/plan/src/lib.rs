//! Who computes which neurons, and who sends which spikes to whom. No plan can change a result.

mod population_set;
mod routes;

pub use population_set::PopulationSet;
pub use routes::{ChannelId, Inbound, Outbound, Routes};

/// A process of the run. Ranks are numbered machine after machine.
pub type Rank = u32;
