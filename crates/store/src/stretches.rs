//! Spike counts by the stretches of time over which a model's `rate_limit` is judged. With them, a window may span any number
//! of stretches.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use ranvier_model::{Network, Spike, Step};
use serde::{Deserialize, Serialize};

/// So many stretches are counted in a run without a limit.
const LAST_STRETCHES: usize = 2;

/// The spikes of some neurons and steps, by stretch and population. Counts can be summed in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StretchCounts {
    /// The limit under which they were counted. Without one, only the last stretch that has any spikes is kept, and the one
    /// before that. A later launch that adds a limit needs no more.
    pub limit_hz: Option<f64>,
    /// By the last step of the stretch, and then by the index of the population. Counts of 0 are left out.
    pub counts: BTreeMap<Step, BTreeMap<usize, u64>>,
}

// A checked limit is never NaN.
impl Eq for StretchCounts {}

impl StretchCounts {
    pub(crate) fn new(network: &Network) -> Self {
        Self { limit_hz: network.rate_limit_hz, counts: BTreeMap::new() }
    }

    /// Whether the model had no limit.
    pub fn is_uncounted(&self) -> bool {
        self.limit_hz.is_none()
    }

    /// Whether it says nothing at all.
    pub fn is_empty(&self) -> bool {
        self.is_uncounted() && self.counts.is_empty()
    }

    /// From the stretch with this end on, it has all of a window's so many `spikes`. `None` if only some machines had a limit.
    pub fn first_whole_stretch(&self, spikes: u64) -> Option<Step> {
        if self.spikes() == spikes {
            return Some(0);
        }
        self.counts.keys().next().copied().filter(|_| self.is_uncounted())
    }

    fn forget_early_stretches(&mut self) {
        while self.is_uncounted() && self.counts.len() > LAST_STRETCHES {
            self.counts.pop_first();
        }
    }

    /// Adds some runs of one `population`'s spikes, each in the order of time.
    pub(crate) fn count(&mut self, network: &Network, population: usize, runs: &[&[Spike]]) {
        let stretch_steps = network.rate_limit_steps();
        for mut run in runs.iter().copied() {
            while let Some(first) = run.first() {
                let end = first.step.div_ceil(stretch_steps).saturating_mul(stretch_steps);
                let within = run.partition_point(|spike| spike.step <= end);
                *self.counts.entry(end).or_default().entry(population).or_default() += within as u64;
                run = &run[within..];
            }
        }
        self.forget_early_stretches();
    }

    /// The spikes of all stretches and populations.
    pub fn spikes(&self) -> u64 {
        self.counts.values().flat_map(BTreeMap::values).fold(0, |sum, &count| sum.saturating_add(count))
    }
}

impl AddAssign<&Self> for StretchCounts {
    fn add_assign(&mut self, other: &Self) {
        self.limit_hz = self.limit_hz.into_iter().chain(other.limit_hz).reduce(f64::max);
        for (&end, counts) in &other.counts {
            let sums = self.counts.entry(end).or_default();
            for (&population, &count) in counts {
                let sum = sums.entry(population).or_default();
                *sum = sum.saturating_add(count);
            }
        }
        self.forget_early_stretches();
    }
}
