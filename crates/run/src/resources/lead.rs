//! The memory for the spikes of ranks that are ahead, which wait in the slower ones.

use ranvier_plan::Machine;

/// Those of all other ranks together may take this share of a rank's memory.
const LEAD_SHARE: f64 = 0.05;

/// How much a rank of this machine may send within its lead, as one of so many `ranks`.
pub fn lead_bytes(machine: &Machine, ranks: usize) -> usize {
    (machine.memory_bytes as f64 * LEAD_SHARE / f64::from(machine.ranks)) as usize / ranks.max(1)
}
