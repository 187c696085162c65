//! The synapses of a list onto one segment of a block, on their way from the file into rows.
//!
//! A file is ordered by target, and rows go by source. So each synapse goes straight into the bucket of its source, and any sorting
//! is done within a bucket, which fits a cache.

use std::ops::Range;

use ranvier_model::{ModelError, Network, NeuronId, Synapse};
use ranvier_wiring::{FixedPointScale, fold_listed};

/// Synapses that follow no rule are stored for so many sources at a time.
pub const GROUP: u32 = 256;
/// A core can keep the ends of about so many buckets in its first caches.
const MOST_BUCKETS: u32 = 1 << 9;

#[derive(Clone, Copy)]
pub struct ListRow {
    /// Its index in its population.
    pub source: u32,
    /// That of its target in the segment.
    pub place: u16,
    pub delay_steps: u16,
    pub weight: f64,
}

/// Each bucket has later sources than the one before.
pub struct ListRows(Vec<Vec<ListRow>>);

impl ListRows {
    /// Those of the list with this `index` onto some `targets`.
    pub fn read(
        (network, seed): (&Network, u64),
        index: usize,
        targets: &Range<NeuronId>,
        scale: FixedPointScale,
    ) -> Result<Self, ModelError> {
        let projection = &network.projections[index];
        let (first, span) = (
            network.populations[projection.source].neurons.start,
            network.ends(projection).sources.view.span(),
        );
        let shift = (span.len() as u32).div_ceil(MOST_BUCKETS).next_power_of_two().ilog2();
        let buckets = vec![Vec::new(); (span.len() >> shift) + 2];
        let add = |buckets: &mut Vec<Vec<ListRow>>, Synapse { source, target, weight, delay_steps }| {
            let (source, place) = (source - first, (target - targets.start) as u16);
            let row = ListRow { source, place, delay_steps: delay_steps as u16, weight };
            buckets[((source >> shift) - (span.start >> shift)) as usize].push(row);
        };
        fold_listed((network, seed), index, targets.clone(), scale, buckets, add).map(Self)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    pub fn iter(&self) -> impl Iterator<Item = &ListRow> {
        self.0.iter().flatten()
    }

    /// Orders them by source, target, delay and weight.
    pub fn put_in_order(&mut self) {
        let key = |it: &ListRow| {
            (
                u64::from(it.source) << 32 | u64::from(it.place) << 16 | u64::from(it.delay_steps),
                it.weight.to_bits(),
            )
        };
        self.0.iter_mut().for_each(|bucket| bucket.sort_unstable_by_key(key));
    }

    /// For each synapse, how many earlier ones join the same neurons. They must be in order.
    pub fn repeats(&self) -> impl Iterator<Item = u32> {
        let pairs =
            self.0.iter().flat_map(|it| it.chunk_by(|a, b| (a.source, a.place) == (b.source, b.place)));
        pairs.flat_map(|pair| 0..pair.len() as u32)
    }

    /// Makes them ready to be cut into [`groups`](Self::groups). Those that are in order stay so.
    pub fn group(&mut self) {
        self.0.iter_mut().for_each(|bucket| bucket.sort_by_key(|it| it.source / GROUP));
    }

    /// Each has all synapses of at most [`GROUP`] consecutive sources.
    pub fn groups(&self) -> impl Iterator<Item = &[ListRow]> {
        self.0.iter().flat_map(|it| it.chunk_by(|a, b| a.source / GROUP == b.source / GROUP))
    }
}
