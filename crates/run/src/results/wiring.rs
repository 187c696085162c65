//! A model's synapses without a run, built in the shares that its ranks would own.

use std::ops::Range;

use ranvier_engine::{BuildError, synapse_digest, synapses};
use ranvier_model::{Digest, Network, NeuronId, Synapse};
use ranvier_plan::{Costs, Machine, Options, Plan};

use crate::host;

/// Shares are cut into pieces of this many targets, so that all cores have work and a reader can stop early.
const PIECE_NEURONS: u32 = 1 << 14;

/// The synapses of a network and a seed.
pub struct Connectivity<'a> {
    network: &'a Network,
    seed: u64,
    /// The ranges of targets, in the order of the ranks that would own them.
    pieces: Vec<Range<NeuronId>>,
}

impl<'a> Connectivity<'a> {
    /// Refuses a network whose synapses would not be those that it asks for. One that `was_run` had them all the same.
    pub fn check(network: &Network, was_run: bool) -> Result<(), BuildError> {
        if was_run { Ok(network.check_partners()?) } else { ranvier_engine::check(network) }
    }

    /// Only the order of the synapses depends on `ranks`.
    pub fn new(network: &'a Network, seed: u64, ranks: u32) -> Self {
        let machine = Machine::new(ranks, 1, ranks, u64::MAX);
        let plan = Plan::new(network, &[machine], &Costs::estimate(network), &Options::default());
        let owned = (0..ranks).flat_map(|rank| plan.owned(network, rank));
        let pieces = owned.flat_map(|range| network.pieces(range)).flat_map(|(_, neurons)| {
            let firsts = neurons.clone().step_by(PIECE_NEURONS as usize);
            firsts.map(move |first| first..first.saturating_add(PIECE_NEURONS).min(neurons.end))
        });
        Self { network, seed, pieces: pieces.collect() }
    }

    /// Their digest, computed on all cores.
    pub fn digest(&self) -> Result<Digest, BuildError> {
        let digests = host::map_in_parallel(self.pieces.len(), |piece| {
            let mut digest = Digest::default();
            synapses(self.network, self.seed, self.pieces[piece].clone(), |synapse| {
                digest = digest + synapse_digest(&synapse)
            })?;
            Ok(digest)
        });
        digests.into_iter().sum()
    }

    /// Gives `emit` each of them, always in the same order, until it fails.
    pub fn try_for_each<E: From<BuildError>>(
        &self,
        mut emit: impl FnMut(Synapse) -> Result<(), E>,
    ) -> Result<(), E> {
        self.pieces.iter().try_for_each(|targets| {
            let mut outcome = Ok(());
            synapses(self.network, self.seed, targets.clone(), |synapse| {
                if outcome.is_ok() {
                    outcome = emit(synapse);
                }
            })
            .map_err(BuildError::from)?;
            outcome
        })
    }
}
