//! Whether a machine's ranks can keep their work when the next epoch is a recovery.

use std::ops::Range;

use ranvier_model::{NeuronId, Step};
use ranvier_plan::neurons_without;

use crate::Epoch;

/// For each of a machine's ranks.
type Neurons = Vec<Vec<Range<NeuronId>>>;

/// What the ranks have done in an unbroken row of epochs, in which they have only gained neurons.
pub(super) struct KeptWork {
    /// The numbers of those epochs.
    first: u64,
    latest: u64,
    /// The start of the first. If that was a handover, other ranks have computed the steps before it.
    start: Step,
    /// In the latest.
    owned: Neurons,
    /// Those that the ranks are known to have built and loaded.
    held: Neurons,
}

impl KeptWork {
    /// For ranks that are to have the `owned` neurons in this `epoch`. They go on from `earlier` work if they can.
    pub fn new(earlier: Option<Self>, epoch: &Epoch, owned: Neurons) -> Self {
        let goes_on = |earlier: &Self| {
            epoch.metadata.recovery.as_ref().is_some_and(|recovery| recovery.follows == earlier.latest)
                && earlier.start <= epoch.start
                && earlier.owned.iter().zip(&owned).all(|(had, has)| neurons_without(had, has).is_empty())
        };
        let latest = epoch.number;
        match earlier.filter(goes_on) {
            Some(earlier) => Self { latest, owned, ..earlier },
            None => {
                Self { first: latest, latest, start: epoch.start, held: vec![Vec::new(); owned.len()], owned }
            }
        }
    }

    /// How many epochs before the latest the row began.
    pub fn earlier_epochs(&self) -> u64 {
        self.latest - self.first
    }

    /// The neurons whose state some rank may lack.
    pub fn to_load(&self) -> Vec<Range<NeuronId>> {
        self.owned.iter().zip(&self.held).flat_map(|(owned, held)| neurons_without(owned, held)).collect()
    }

    /// All ranks have begun the latest epoch.
    pub fn note_begun(&mut self) {
        self.held.clone_from(&self.owned);
    }
}
