//! The memory that the description of a network takes. That is little, unless it has values by neuron, given spikes or
//! thousands of projections.

use ranvier_model::{Network, Projection, Value};
use ranvier_plan::Machine;
use serde::{Deserialize, Serialize};

/// A rank has the network as a message from its machine, and as what that is decoded to.
const NETWORK_COPIES: usize = 2;
/// A machine's own process has the model as it was given and as the log has it, in trees that take this for a rule...
const RULE_BYTES: u64 = 6 << 10;
/// ...this for a weight or a delay that is drawn...
const DISTRIBUTION_BYTES: u64 = 3 << 10;
/// ...and this for each number of a list.
const NUMBER_BYTES: u64 = 300;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DescriptionMemory {
    /// In each rank.
    network_bytes: u64,
    /// In the process of each machine.
    model_bytes: u64,
}

impl DescriptionMemory {
    pub fn of(network: &Network) -> Self {
        let message_bytes = postcard::experimental::serialized_size(network).unwrap_or(0);
        // A rule between unions has a projection for each pair of their populations.
        let rules = network.projections.iter().filter(|projection| {
            let ends = network.ends(projection);
            ends.sources.before == 0 && ends.targets.before == 0
        });
        let rule_bytes = |rule: &Projection| {
            let drawn =
                [rule.weight, rule.delay_ms].into_iter().filter(|it| !matches!(it, Value::Constant(_)));
            RULE_BYTES + DISTRIBUTION_BYTES * drawn.count() as u64
        };
        Self {
            network_bytes: (NETWORK_COPIES * message_bytes + size_of_val(&network.projections[..])) as u64,
            model_bytes: rules.map(rule_bytes).sum::<u64>() + NUMBER_BYTES * network.listed_numbers.0 as u64,
        }
    }

    /// What falls to one rank of a `machine`.
    pub fn bytes_a_rank(&self, machine: &Machine) -> u64 {
        self.network_bytes + self.model_bytes / u64::from(machine.ranks)
    }
}
