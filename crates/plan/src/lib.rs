//! Who computes which neurons, and who sends which spikes to whom. No plan can change a result.
//!
//! [`Plan::new`] finds groups of populations in the network, lays them on the machines in several ways, and keeps
//! the way with the shortest forecast. The [`Balancer`] corrects that forecast by what windows took, and refines the
//! plan. Each rank derives its own [`Routes`] from the plan, in integers, so both ends of a link agree. Nothing here
//! does I/O. Each module uses only those below it:
//!
//! ```text
//! balance     learns from what windows took, and says when a new plan would pay
//! lasting     plans for a whole run, where neurons are dear to move, and for the time after a loss
//! transfer    who gives which neurons to whom between two plans
//! plan        the plan as it is kept in the log, and the `memory` that it has to fit
//! search      packs groups into bins of machines, cuts them into ranks, and keeps the best that fits
//! forecast    how long a step would take
//! routes      the channels between ranks
//! cost        what computing and waiting cost
//! placement   which rank owns which neurons
//! graph, phases, machine, delays, options
//! ```

mod balance;
mod cost;
mod delays;
mod forecast;
mod graph;
mod lasting;
mod machine;
mod memory;
mod neurons;
mod options;
mod phases;
mod placement;
mod plan;
mod routes;
mod search;
mod transfer;
mod vacancy;

pub use balance::{Balancer, Measured, ProposedPlan};
pub use cost::{Carrier, Costs, MeasuredWaits};
pub use delays::{DelayHistogram, Delays};
pub use lasting::{RunTimes, least_handover_s};
pub use machine::Machine;
pub use memory::{Memory, Unlimited};
pub use neurons::{has_neuron, neurons_among, neurons_without};
pub use options::{ExchangeMode, Options, Pattern, Placement, UnknownChoice};
pub use plan::{Plan, Summary};
pub use routes::{ChannelId, Inbound, Outbound, Routes, ValueRoute};
pub use transfer::Transfer;

/// A process of the run. Ranks are numbered machine after machine.
pub type Rank = u32;

/// Indices into a network's populations.
pub type PopulationSet = bit_set::BitSet;
