//! Whether a machine's ranks can keep their work when the next epoch is a recovery.

use std::ops::Range;

use ranvier_model::NeuronId;
use ranvier_plan::{neurons_among, neurons_without};

use crate::Epoch;

/// For each of a machine's ranks.
type Neurons = Vec<Vec<Range<NeuronId>>>;

/// What the ranks have done in an unbroken row of epochs, in which they have only gained neurons. A handover begins a new row.
pub(super) struct KeptWork {
    /// The numbers of those epochs.
    first: u64,
    latest: u64,
    /// In the latest.
    owned: Neurons,
    /// Those that the ranks are known to have built and loaded.
    held: Neurons,
    /// Whether the ranks page their memory in the latest. Only another such epoch can go on with that work.
    is_paged: bool,
}

impl KeptWork {
    /// For ranks that are to have the `owned` neurons in this `epoch`. They go on from `earlier` work if they can.
    pub fn new(earlier: Option<Self>, epoch: &Epoch, owned: Neurons) -> Self {
        let is_paged = epoch.is_paged();
        let goes_on = |earlier: &Self| {
            epoch.metadata.recovery.as_ref().is_some_and(|recovery| recovery.follows == earlier.latest)
                && (is_paged || !earlier.is_paged)
                && earlier.owned.iter().zip(&owned).all(|(had, has)| neurons_without(had, has).is_empty())
        };
        let latest = epoch.number;
        let held = match earlier {
            Some(earlier) if goes_on(&earlier) => return Self { latest, owned, is_paged, ..earlier },
            Some(earlier) if epoch.handover.is_some() && earlier.latest + 1 == latest => {
                earlier.held.iter().zip(&owned).map(|(had, has)| neurons_among(had, has)).collect()
            }
            _ => vec![Vec::new(); owned.len()],
        };
        Self { first: latest, latest, held, owned, is_paged }
    }

    pub fn holds_no_neurons(&self) -> bool {
        self.held.iter().all(Vec::is_empty)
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
