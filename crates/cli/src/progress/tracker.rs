//! Follows a run's events, to know how far it has come and how fast it goes.

use std::collections::VecDeque;
use std::fmt;
use std::time::{Duration, Instant};

use indicatif::HumanDuration;
use ranvier_model::{Network, Step, TimeGrid};
use ranvier_plan::Rank;
use serde::Serialize;

use crate::output::{loading_text, too_few};

/// The speed is averaged over about this long.
const RECENT: Duration = Duration::from_secs(15);

/// How far a run has come. These are also the fields of a `progress` event.
#[derive(Clone, Debug, Default, Serialize)]
pub struct ProgressReport {
    pub simulated_ms: f64,
    pub committed_ms: f64,
    pub until_ms: f64,
    pub wall_s_per_bio_s: Option<f64>,
    pub left_s: Option<f64>,
    /// The mean rate in the last committed window.
    pub mean_rate_hz: Option<f64>,
    /// In the latest epoch. This and the next are 0 until one begins.
    pub machines_used: usize,
    pub machines_wanted: usize,
    pub waiting_for_rank: Option<Rank>,
    /// How much of a large saved state this machine has read, until its ranks have begun.
    pub loaded_share: Option<f64>,
    /// Why the whole run is paused.
    pub waiting: Option<String>,
}

pub struct ProgressTracker {
    pub report: ProgressReport,
    grid: TimeGrid,
    neurons: u32,
    /// When each simulated time was reached, in this epoch.
    recent: VecDeque<(Instant, f64)>,
    /// The number of spikes up to the committed time, if that is known.
    spikes: Option<u64>,
}

impl ProgressTracker {
    pub fn new(network: &Network, duration_ms: f64) -> Self {
        let until_ms = network.time_ms(network.ceil_to_steps(duration_ms));
        let report = ProgressReport { until_ms, ..ProgressReport::default() };
        Self {
            report,
            grid: TimeGrid::new(network.dt_ms),
            neurons: network.neuron_count(),
            recent: VecDeque::new(),
            spikes: None,
        }
    }

    /// A new epoch throws away what lies beyond its `start`.
    pub fn restart(&mut self, start: Step, committed: Step) {
        let (start_ms, committed_ms) = (self.grid.ms(start), self.grid.ms(committed));
        let is_same_commit = committed_ms == self.report.committed_ms;
        self.spikes = self.spikes.filter(|_| is_same_commit).or((committed == 0).then_some(0));
        self.recent.clear();
        (self.report.simulated_ms, self.report.committed_ms) = (start_ms, committed_ms);
        (self.report.waiting_for_rank, self.report.loaded_share) = (None, None);
    }

    pub fn reach(&mut self, step: Step, now: Instant) {
        let report = &mut self.report;
        report.loaded_share = None;
        report.simulated_ms = report.simulated_ms.max(self.grid.ms(step));
        self.recent.push_back((now, report.simulated_ms));
        while self.recent.get(1).is_some_and(|&(then, _)| now - then > RECENT) {
            self.recent.pop_front();
        }
        let (then, then_ms) = self.recent[0];
        let simulated_s = (report.simulated_ms - then_ms) / 1e3;
        report.wall_s_per_bio_s = (simulated_s > 0.0).then(|| (now - then).as_secs_f64() / simulated_s);
        let to_go_s = (report.until_ms - report.simulated_ms).max(0.0) / 1e3;
        report.left_s = report.wall_s_per_bio_s.map(|pace| pace * to_go_s);
    }

    pub fn commit(&mut self, step: Step, spikes: u64, now: Instant) {
        let committed_ms = self.grid.ms(step);
        let window_s = (committed_ms - self.report.committed_ms) / 1e3;
        if let Some(before) = self.spikes.replace(spikes).filter(|_| window_s > 0.0) {
            self.report.mean_rate_hz =
                Some(spikes.saturating_sub(before) as f64 / f64::from(self.neurons) / window_s);
        }
        self.report.committed_ms = committed_ms;
        self.reach(step, now);
    }
}

impl fmt::Display for ProgressReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:.0} of {} ms, {} committed", self.simulated_ms, self.until_ms, self.committed_ms)?;
        if let Some(few) = too_few(self.machines_used, self.machines_wanted) {
            write!(f, ", {few}")?;
        }
        if let Some(reason) = &self.waiting {
            return write!(f, ", waiting {reason}");
        }
        if let Some(share) = self.loaded_share {
            return write!(f, ", {}", loading_text(share));
        }
        if let (Some(pace), Some(left_s)) = (self.wall_s_per_bio_s, self.left_s) {
            let left = HumanDuration(Duration::try_from_secs_f64(left_s).unwrap_or_default());
            write!(f, ", {pace:.2} s a biological second, {left:#} left")?;
        }
        if let Some(rate_hz) = self.mean_rate_hz {
            write!(f, ", {rate_hz:.1} Hz")?;
        }
        self.waiting_for_rank.map_or(Ok(()), |rank| write!(f, ", waiting for rank {rank}"))
    }
}
