//! What a window cost, as commits record it.

use serde::{Deserialize, Serialize};

use crate::Effort;

/// Times are by rank, in microseconds, and mean what they do in [`Effort`]. Counts are over all ranks.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the fields are those of `Effort`")]
pub struct Timing {
    /// When the window was committed, by the leader's wall clock.
    pub unix_ms: u64,
    /// Empty except in an epoch's first window.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub build_us: Vec<u64>,
    pub update_us: Vec<u64>,
    pub deliver_us: Vec<u64>,
    pub exchange_us: Vec<u64>,
    pub wait_us: Vec<u64>,
    pub commit_us: Vec<u64>,
    pub synaptic_events: u64,
    pub messages: u64,
    pub synapses: u64,
    /// Of the largest rank.
    pub peak_rss_bytes: u64,
}

impl Timing {
    /// Reads a commit's timing. What cannot be read counts as zero, since no result depends on it.
    pub fn of(commit: &ranvier_store::Commit) -> Self {
        Self::deserialize(&commit.timing).unwrap_or_default()
    }

    pub(crate) fn from_efforts(efforts: &[Effort]) -> Self {
        let times = |of: fn(&Effort) -> f64| efforts.iter().map(|e| (of(e) * 1e6).round() as u64).collect();
        let built = efforts.iter().any(|effort| effort.build_s > 0.0);
        Self {
            unix_ms: 0,
            build_us: if built { times(|effort| effort.build_s) } else { Vec::new() },
            update_us: times(|effort| effort.update_s),
            deliver_us: times(|effort| effort.deliver_s),
            exchange_us: times(|effort| effort.exchange_s),
            wait_us: times(|effort| effort.wait_s),
            commit_us: times(|effort| effort.commit_s),
            synaptic_events: efforts.iter().map(|effort| effort.synaptic_events).sum(),
            messages: efforts.iter().map(|effort| effort.messages).sum(),
            synapses: efforts.iter().map(|effort| effort.synapses).sum(),
            peak_rss_bytes: efforts.iter().map(|effort| effort.peak_rss_bytes).max().unwrap_or(0),
        }
    }

    /// Adds the ranks of the next machine.
    pub(crate) fn extended(mut self, next: &Self) -> Self {
        self.build_us.extend(&next.build_us);
        self.update_us.extend(&next.update_us);
        self.deliver_us.extend(&next.deliver_us);
        self.exchange_us.extend(&next.exchange_us);
        self.wait_us.extend(&next.wait_us);
        self.commit_us.extend(&next.commit_us);
        self.synaptic_events += next.synaptic_events;
        self.messages += next.messages;
        self.synapses += next.synapses;
        self.peak_rss_bytes = self.peak_rss_bytes.max(next.peak_rss_bytes);
        self
    }

    /// How long the slowest rank took to build.
    pub fn build_s(&self) -> f64 {
        self.build_us.iter().max().map_or(0.0, |&us| us as f64 / 1e6)
    }

    /// How long each rank computed.
    pub fn busy_s(&self) -> Vec<f64> {
        self.update_us.iter().zip(&self.deliver_us).map(|(a, b)| (a + b) as f64 / 1e6).collect()
    }

    /// How long the window took a rank, on average.
    pub fn wall_s(&self) -> f64 {
        let phases = [&self.update_us, &self.deliver_us, &self.exchange_us, &self.wait_us, &self.commit_us];
        phases.into_iter().map(|phase| mean_s(phase)).sum()
    }
}

pub(crate) fn mean_s(times_us: &[u64]) -> f64 {
    times_us.iter().sum::<u64>() as f64 / 1e6 / times_us.len().max(1) as f64
}
