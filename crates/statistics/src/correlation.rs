//! Pearson's correlation between the binned spike counts of every pair in a sample of neurons.

use std::ops::Range;

use ranvier_model::NeuronId;
use ranvier_store::Workers;

use crate::NeuronGroup;
use crate::bins::{TimeBins, scaled_covariance};

/// A square matrix of correlation coefficients. Those of a neuron whose count never varies are NaN.
pub struct Correlations {
    /// The neuron of each row and column.
    pub neurons: Vec<NeuronId>,
    /// Row after row.
    pub coefficients: Vec<f64>,
    /// For each group, the rows of its neurons.
    groups: Vec<Range<usize>>,
}

impl Correlations {
    /// The coefficient of each pair of different neurons in the group at this place.
    pub fn within(&self, group: usize) -> impl Iterator<Item = f64> {
        let (Range { start, end }, size) = (self.groups[group].clone(), self.neurons.len());
        (start..end).flat_map(move |row| &self.coefficients[row * size..][start..row]).copied()
    }
}

/// The sums of products of counts. A bin costs the square of the sampled neurons that fired in it.
pub(crate) struct Coincidences {
    pub bins: TimeBins,
    neurons: Vec<NeuronId>,
    samples: Vec<GroupSample>,
    current_bin: u32,
    /// By row, in the current bin.
    counts: Vec<u64>,
    /// The rows whose count is not 0.
    active: Vec<usize>,
    /// By row, over the bins before.
    totals: Vec<u64>,
    /// A square matrix, of which only the diagonal and what is below it are filled.
    products: Vec<u64>,
}

/// A neuron for each of the `rows`, spread evenly over the whole of a group. Neighbours are often alike, as on a
/// sheet, so a sample that ended early would be biased.
struct GroupSample {
    /// The positions of those neurons in the group. It is cut into as many equal stretches as there are rows, and the first
    /// neuron of each is taken.
    positions: Vec<u32>,
    /// The same, as a bit for each position.
    is_sampled: Vec<u64>,
    rows: Range<usize>,
}

impl Coincidences {
    pub fn new(groups: &[NeuronGroup], most_neurons: u32, bins: TimeBins) -> Self {
        let (mut neurons, mut samples) = (Vec::new(), Vec::new());
        for (group, share) in groups.iter().zip(fair_shares(groups, most_neurons)) {
            let rows = neurons.len()..neurons.len() + share as usize;
            let (size, count) = (u64::from(group.size()), u64::from(share));
            let positions = Vec::from_iter((0..count).map(|row| (row * size).div_ceil(count) as u32));
            neurons.extend(group.at(&positions));
            let mut is_sampled = vec![0; group.size().div_ceil(64) as usize];
            positions.iter().for_each(|&position| is_sampled[position as usize / 64] |= 1 << (position % 64));
            samples.push(GroupSample { positions, is_sampled, rows });
        }
        let zeros = |length| vec![0; length];
        let (counts, totals, products) =
            (zeros(neurons.len()), zeros(neurons.len()), zeros(neurons.len().pow(2)));
        Self { bins, neurons, samples, current_bin: 0, counts, active: Vec::new(), totals, products }
    }

    pub fn sample_size(&self) -> u32 {
        self.neurons.len() as u32
    }

    /// The rows of those of some `positions` in a `group` that are sampled.
    pub fn rows_of(&self, group: usize, positions: impl Iterator<Item = u32>) -> impl Iterator<Item = usize> {
        let GroupSample { positions: sampled, is_sampled, rows } = &self.samples[group];
        let hits =
            positions.filter(|&position| is_sampled[position as usize / 64] >> (position % 64) & 1 == 1);
        hits.map(|position| rows.start + sampled.partition_point(|&it| it < position))
    }

    pub fn add(&mut self, row: usize) {
        if self.counts[row] == 0 {
            self.active.push(row);
        }
        self.counts[row] += 1;
    }

    /// Adds up the current bin, if `bin` is a later one. Those in between are empty, and add nothing.
    pub fn advance_to(&mut self, bin: u32) {
        if bin == self.current_bin {
            return;
        }
        self.current_bin = bin;
        self.active.sort_unstable();
        for (place, &row) in self.active.iter().enumerate() {
            self.totals[row] += self.counts[row];
            for &column in &self.active[..=place] {
                self.products[row * self.neurons.len() + column] += self.counts[row] * self.counts[column];
            }
        }
        self.active.drain(..).for_each(|row| self.counts[row] = 0);
    }

    pub fn finish(mut self, workers: &Workers) -> Correlations {
        self.advance_to(self.bins.count);
        let Self { bins, neurons, samples, totals, products, .. } = self;
        let size = neurons.len();
        let covariance = |a: usize, b: usize| {
            scaled_covariance(bins.count.into(), [totals[a], totals[b]], products[a.max(b) * size + a.min(b)])
        };
        let variances = Vec::from_iter((0..size).map(|row| covariance(row, row)));
        let coefficient = |a: usize, b: usize| covariance(a, b) / (variances[a] * variances[b]).sqrt();
        let mut coefficients = vec![0.0; size * size];
        workers.map(coefficients.chunks_mut(size.max(1)).enumerate(), |(row, own)| {
            own.iter_mut().enumerate().for_each(|(column, it)| *it = coefficient(row, column))
        });
        Correlations {
            neurons,
            coefficients,
            groups: samples.into_iter().map(|sample| sample.rows).collect(),
        }
    }
}

/// Shares out at most `total` neurons equally. What a small group cannot use goes to the larger ones.
fn fair_shares(groups: &[NeuronGroup], mut total: u32) -> Vec<u32> {
    let mut shares: Vec<_> = groups.iter().map(NeuronGroup::size).collect();
    let mut smallest_first: Vec<_> = (0..groups.len()).collect();
    smallest_first.sort_by_key(|&group| shares[group]);
    for (served, group) in smallest_first.into_iter().enumerate() {
        shares[group] = shares[group].min(total / (groups.len() - served) as u32);
        total -= shares[group];
    }
    shares
}
