//! Noticing that two machines of an epoch have the same address.
//!
//! Some virtual machines and most containers reach the outside through an interface whose address is the same on
//! all of them. A rank that dials a peer there reaches its own machine, and the run would shrink to one.

use crate::{Epoch, Error, Member, Process};

/// Fails if the launch `id` is a member of `epoch`, and another machine has, or had, its address.
pub(crate) fn check(epoch: &Epoch, id: u64) -> Result<(), Error> {
    let Some(me) = epoch.place_of(id).map(|place| &epoch.members[place]) else { return Ok(()) };
    let address = me.listeners.ip;
    let has_it_too = |other: &&Member| {
        let is_listed =
            other.listeners.ip == address || other.process.network.shared_addresses.contains(&address);
        is_listed && are_on_different_stacks(&me.process, &other.process)
    };
    match epoch.members.iter().find(has_it_too) {
        Some(other) => Err(Error::SharedAddress { address, other: other.process.to_string() }),
        None => Ok(()),
    }
}

fn are_on_different_stacks(a: &Process, b: &Process) -> bool {
    if a.network.id.is_empty() || b.network.id.is_empty() {
        return false;
    }
    // Machines that were cloned from one snapshot have the same id. A name alone is no proof, since containers on
    // their host's network have names of their own, and neither are the addresses, which come and go.
    let are_clones = a.host != b.host && a.network.addresses_hash != b.network.addresses_hash;
    a.network.id != b.network.id || are_clones
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NetworkStack;

    fn process(host: &str, stack: &str, addresses_hash: u64) -> Process {
        let network = NetworkStack { id: stack.into(), addresses_hash, ..NetworkStack::default() };
        Process {
            id: 0,
            host: host.into(),
            pid_space: String::new(),
            pid: 0,
            start_ticks: None,
            store: None,
            network,
            hint_address: None,
            knock_address: None,
        }
    }

    #[test]
    fn clones_are_different_machines_and_containers_on_one_network_are_not() {
        let differs = |other| are_on_different_stacks(&process("a", "boot/1", 7), &other);
        assert!(differs(process("a", "boot/2", 7)) && differs(process("b", "boot/1", 8)));
        assert!(!differs(process("b", "boot/1", 7)) && !differs(process("a", "boot/1", 8)));
        assert!(!differs(process("b", "", 0)));
    }
}
