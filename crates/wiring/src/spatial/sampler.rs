//! A spatial rule, made ready for drawing: its neurons, the size of its cells, and its random process.

use fearless_simd::Level;
use ranvier_model::{Degree, Network, Positions, Projection, SpatialRule, View};
use ranvier_random::{FeistelPermutation, Key, Purpose};

use crate::constants::{CELLS_IN_REACH, LARGEST_CELL, LEAST_NEAREST_ROW, SMALLEST_PERMUTATION};
use crate::old::Numerics;

/// All that decides which pairs of two populations a spatial rule joins.
pub struct Sampler {
    pub level: Level,
    pub rule: SpatialRule,
    pub sources: Positions,
    pub targets: Positions,
    pub source_view: View,
    pub target_view: View,
    pub bars_autapses: bool,
    /// The most neurons in a cell, and a power of two.
    pub cell_size: u32,
    pub process: CandidateProcess,
    pub key: Key,
    pub numerics: &'static Numerics,
    /// For each bin of the profile, the bits of its envelope...
    pub bounds: Vec<u32>,
    /// ...and of `-1 / ln(1 - envelope)`, which turns an exponential number into a geometric one.
    pub gap_scales: Vec<u32>,
}

/// How a row draws its candidates.
#[derive(Clone, Copy)]
pub enum CandidateProcess {
    /// It skips along the cell's targets by geometric gaps, so each is a candidate with the bound as its probability.
    Bernoulli,
    /// Heights rise by exponential steps, and each candidate has any target.
    Poisson,
    /// The same, but the row takes so many `places` in a random `order`. Those beyond the cell's end are empty.
    Distinct { order: FeistelPermutation, places: u32 },
}

/// When a candidate arrives. The bits of a positive float rise with it, and a random word settles ties.
#[inline(always)]
pub fn arrival(height: u32, probability: f64, word: u32) -> u64 {
    u64::from(((f64::from(f32::from_bits(height)) / probability) as f32).to_bits()) << 32 | u64::from(word)
}

/// The bits of the float in an [`arrival`].
pub fn time_of(arrival: u64) -> u32 {
    (arrival >> 32) as u32
}

/// From a `key` of a whole projection of the model, that of one of its pairs of populations.
fn of_populations(key: Key, pair: &Projection) -> Key {
    key.child(Purpose::SourcePopulation, pair.source as u32)
        .child(Purpose::TargetPopulation, pair.target as u32)
}

impl Sampler {
    pub fn new(level: Level, network: &Network, seed: u64, projection: &Projection) -> Self {
        let (rule, ends) =
            (projection.rule.spatial().expect("the rule is spatial"), network.ends(projection));
        let envelope = rule.profile.envelope();
        let all_targets = network.populations[projection.target].neurons.len() as f64;
        let mean_row = rule.sampled_synapses / f64::from(ends.sources.view.size()) * all_targets
            / f64::from(ends.targets.view.size());
        // As many targets as would give a source its synapses if they all had the highest probability.
        let in_reach = rule.partners / f64::from(envelope[0]);
        let size = (in_reach / CELLS_IN_REACH).max(LEAST_NEAREST_ROW * in_reach / mean_row);
        let size = (size as u32).clamp(1, LARGEST_CELL).next_power_of_two();
        let (cell_size, process) = match rule.degree {
            Degree::Free => (size, CandidateProcess::Bernoulli),
            _ if projection.allow_multapses => (size, CandidateProcess::Poisson),
            _ => {
                let size = size.max(SMALLEST_PERMUTATION);
                (size, CandidateProcess::Distinct { order: FeistelPermutation::new(size), places: size })
            }
        };
        Self {
            level,
            rule: rule.clone(),
            sources: network.positions(projection.source).clone(),
            targets: network.positions(projection.target).clone(),
            source_view: ends.sources.view,
            target_view: ends.targets.view,
            bars_autapses: projection.source == projection.target && !projection.allow_autapses,
            cell_size,
            process,
            numerics: Numerics::of(projection),
            key: of_populations(projection.key(seed), projection),
            bounds: envelope.iter().map(|bound| bound.to_bits()).collect(),
            gap_scales: envelope
                .iter()
                .map(|&bound| ((-1.0 / libm::log1p(-f64::from(bound))) as f32).to_bits())
                .collect(),
        }
    }

    #[inline]
    pub fn has_source(&self, source: u32) -> bool {
        self.source_view.position(source).is_some()
    }
}
