//! The memory for the spikes and values of ranks that are ahead, which wait in the slower ones.

use ranvier_exchange::{LONGEST_LEAD, SHORTEST_LEAD};
use ranvier_model::Network;
use ranvier_plan::Machine;

/// Those of all other ranks together may take this share of a rank's memory.
const LEAD_SHARE: f64 = 0.05;

/// A spike that waits passes through the buffers of the exchange, the rank's loop and the engine, and each keeps its room.
const COPIES: f64 = 3.0;

/// How much a rank of this machine may send within its lead, as one of so many `ranks`.
pub fn lead_bytes(machine: &Machine, ranks: usize) -> usize {
    (share_bytes(machine) / COPIES) as usize / ranks.max(1)
}

/// The most that waits in a rank of this machine, if it receives so many `bytes` for a step.
pub fn waiting_bytes(machine: &Machine, bytes: f64) -> u64 {
    let bytes_in = |steps| COPIES * bytes * f64::from(steps);
    share_bytes(machine).min(bytes_in(LONGEST_LEAD)).max(bytes_in(SHORTEST_LEAD)) as u64
}

/// What the channels for values take in a rank of this machine that receives so many `values` for a step, and sends as many.
pub fn value_bytes(network: &Network, machine: &Machine, values: f64) -> u64 {
    if values == 0.0 {
        return 0;
    }
    let bytes = values * size_of::<f64>() as f64;
    // An epoch begins with all values in flight, which wait in the receiver's queue. Senders make them a few MiB at a time.
    let memory_steps = network.source_variables().iter().map(|it| it.memory_steps).max().unwrap_or(0);
    // Unlike a spike, a value waits in one buffer only.
    waiting_bytes(machine, bytes / COPIES) + (2.0 * bytes * f64::from(memory_steps + 1)) as u64
}

fn share_bytes(machine: &Machine) -> f64 {
    machine.memory_bytes as f64 * LEAD_SHARE / f64::from(machine.ranks)
}
