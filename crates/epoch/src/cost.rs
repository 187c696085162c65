//! Adding up what the windows of a launch have cost.

use ranvier_model::Step;
use ranvier_store::{Commit, LogSummary, RunId, Store};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::{Cost, Epoch, Timeouts, Timing};

/// What a launch had cost when its machine left a run. The launch may join again as a new machine.
#[derive(Clone, Copy, Debug)]
pub struct CostSoFar {
    /// The run in which the machine took part.
    pub run: RunId,
    /// The end of the last commit that is counted.
    pub(crate) through: Step,
    pub(crate) cost: Cost,
}

impl CostSoFar {
    /// Adds what has been committed since, as far as the store tells in time. `None` if `log` is that of another run.
    pub(crate) async fn catch_up(self, store: &Store, log: &LogSummary, launched: Instant) -> Option<Cost> {
        if log.run() != self.run {
            return None;
        }
        let missed =
            timeout(Timeouts::default().store, store.commits(log, self.through..log.committed())).await;
        let mut meter = CostMeter { cost: self.cost, ..CostMeter::new(log) };
        for commit in missed.into_iter().flatten().flatten() {
            let cost = meter.measure(commit.epoch, &Timing::of(&commit));
            meter.add(&commit, commit.spikes.shares.len(), &cost, launched);
        }
        Some(meter.cost)
    }
}

/// A [`Timing`] without all that is by rank, as the [outline](ranvier_store::Outline) of a commit has it. The fields are those of
/// a [`Cost`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct WindowCost {
    build_s: f64,
    synapses: u64,
    synaptic_events: u64,
    messages: u64,
    peak_rss_bytes: u64,
    update_s: f64,
    deliver_s: f64,
    exchange_s: f64,
    wait_s: f64,
    commit_s: f64,
    /// Over all windows of its epoch so far.
    busiest_over_mean: f64,
}

pub(crate) struct CostMeter {
    pub cost: Cost,
    /// How many members stand by in the epoch that commits next.
    pub standing_by: usize,
    /// Whether the windows that are committed now are this launch's work. A machine among several counts all from its first
    /// epoch on, and one that runs alone only those of its own epochs.
    pub is_counting: bool,
    /// Whether the launch's own ranks have begun to take steps.
    pub has_begun: bool,
    /// When the epoch was seen in which they did, or else the last one with members.
    epoch_began: Instant,
    /// How long each rank has computed in the epoch of the last commit, and that epoch's number.
    busy_s: (Vec<f64>, u64),
}

impl CostMeter {
    pub fn new(log: &LogSummary) -> Self {
        let last = log.last_commit().map(Timing::of).unwrap_or_default();
        let busiest_over_mean = largest_over_mean(&last.busy_s());
        Self {
            cost: Cost { synapses: last.synapses, busiest_over_mean, ..Cost::default() },
            standing_by: log.epoch().and_then(|it| Epoch::of(it).ok()).map_or(0, |it| it.standing_by()),
            is_counting: false,
            has_begun: false,
            epoch_began: Instant::now(),
            busy_s: (Vec::new(), 0),
        }
    }

    pub fn begin_epoch(&mut self, epoch: &Epoch) {
        self.cost.machines_wanted = epoch.metadata.machines_wanted;
        if !self.has_begun {
            self.epoch_began = Instant::now();
        }
    }

    /// Sums up the `timing` of the next window, which this `epoch` commits.
    pub fn summary_of(&self, epoch: u64, timing: &Timing) -> WindowCost {
        WindowCost {
            build_s: timing.build_s(),
            synapses: timing.synapses,
            synaptic_events: timing.synaptic_events,
            messages: timing.messages,
            peak_rss_bytes: timing.peak_rss_bytes,
            update_s: timing.mean_s(&timing.update_us),
            deliver_s: timing.mean_s(&timing.deliver_us),
            exchange_s: timing.mean_s(&timing.exchange_us),
            wait_s: timing.mean_s(&timing.wait_us),
            commit_s: timing.mean_s(&timing.commit_us),
            busiest_over_mean: largest_over_mean(&self.busy_s_with(epoch, timing)),
        }
    }

    /// The same for a window that is committed, and so counts towards the later ones of its epoch.
    pub fn measure(&mut self, epoch: u64, timing: &Timing) -> WindowCost {
        let summary = self.summary_of(epoch, timing);
        self.busy_s = (self.busy_s_with(epoch, timing), epoch);
        summary
    }

    fn busy_s_with(&self, epoch: u64, timing: &Timing) -> Vec<f64> {
        let (mut busy_s, (earlier_s, earlier_epoch)) = (timing.busy_s(), &self.busy_s);
        if *earlier_epoch == epoch {
            busy_s.iter_mut().zip(earlier_s).for_each(|(sum, earlier)| *sum += earlier);
        }
        busy_s
    }

    /// Counts a `commit` of so many `shares`.
    pub fn add(&mut self, commit: &Commit, shares: usize, window: &WindowCost, launched: Instant) {
        let (cost, since_launch_s) = (&mut self.cost, launched.elapsed().as_secs_f64());
        cost.machines = shares + self.standing_by;
        cost.fewest_machines =
            if cost.steps == 0 { cost.machines } else { cost.fewest_machines.min(cost.machines) };
        if cost.steps == 0 {
            cost.build_s = ((self.epoch_began - launched).as_secs_f64() + window.build_s).min(since_launch_s);
        }
        cost.steps += commit.end() - commit.start;
        cost.wall_s = since_launch_s - cost.build_s;
        (cost.synapses, cost.busiest_over_mean) = (window.synapses, window.busiest_over_mean);
        cost.synaptic_events += window.synaptic_events;
        cost.messages += window.messages;
        cost.peak_rss_bytes = cost.peak_rss_bytes.max(window.peak_rss_bytes);
        cost.update_s += window.update_s;
        cost.deliver_s += window.deliver_s;
        cost.exchange_s += window.exchange_s;
        cost.wait_s += window.wait_s;
        cost.commit_s += window.commit_s;
    }
}

fn largest_over_mean(times_s: &[f64]) -> f64 {
    let (total_s, working) =
        (times_s.iter().sum::<f64>(), times_s.iter().filter(|&&time_s| time_s > 0.0).count());
    if total_s > 0.0 { times_s.iter().copied().fold(0.0, f64::max) * working as f64 / total_s } else { 0.0 }
}
