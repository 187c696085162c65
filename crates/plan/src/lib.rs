//! Who computes which neurons, and who sends which spikes to whom. No plan can change a result.
//!
//! [`Plan::new`] finds groups of populations in the wiring, lays them on the machines in several ways, and keeps
//! the way with the shortest forecast. Each rank derives its own [`Routes`] from the plan, in integers, so both
//! ends of a link agree. Nothing here does I/O. Each module uses only those below it:
//!
//! ```text
//! balance     learns from what windows took, and says when a new plan would pay
//! plan        the plan as it is kept in the log
//! search      tries placements and ways of exchange
//! forecast    how long a step would take
//! routes      the channels between ranks
//! placement   which rank owns which neurons
//! cost, wiring, machine, options, population_set
//! ```

mod balance;
mod cost;
mod forecast;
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
pub use plan::{Fits, Plan, Summary};
pub use population_set::PopulationSet;
pub use routes::{ChannelId, Inbound, Outbound, Routes};

/// A process of the run. Ranks are numbered machine after machine.
pub type Rank = u32;
