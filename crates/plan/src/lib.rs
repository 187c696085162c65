//! Who computes which neurons, and who sends which spikes to whom. No plan can change a result.
//!
//! [`Plan::new`] finds groups of populations in the wiring, lays them on a line, cuts the line into ranks in
//! several ways, and keeps the way with the shortest forecast. Each rank derives its own [`Routes`] from the
//! plan, in integers, so both ends of a link agree. A [`Balancer`] replaces the estimated costs by measured
//! ones, and says when a new plan would pay. Nothing here does I/O.

mod balance;
mod cost;
mod machine;
mod options;
mod placement;
mod plan;
mod population_set;
mod routes;
mod search;
mod wiring;

pub use balance::{Balancer, Measured};
pub use cost::{Carrier, Costs};
pub use machine::Machine;
pub use options::{ExchangeMode, Options, Pattern, Placement, UnknownChoice};
pub use plan::{Plan, Summary};
pub use population_set::PopulationSet;
pub use routes::{ChannelId, Inbound, Outbound, Routes};

/// A process of the run. Ranks are numbered machine after machine.
pub type Rank = u32;
