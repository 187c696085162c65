//! The memory for the spikes since the last commit, which ranks keep so that a loss costs only the lost neurons' work.

use ranvier_plan::Machine;

/// They may take one part in this many of a machine's memory.
const PARTS: u64 = 64;

/// The most that a rank of this machine keeps: its own spikes, and the copies of other ranks'.
pub fn kept_spike_bytes(machine: &Machine) -> usize {
    (machine.memory_bytes / PARTS / u64::from(machine.ranks)) as usize
}
