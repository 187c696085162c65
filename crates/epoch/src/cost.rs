//! Adding up what the windows of a launch have cost.

use ranvier_model::Step;
use ranvier_store::{Commit, LogSummary, RunId, Store};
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
            meter.add(&commit, &Timing::of(&commit), launched);
        }
        Some(meter.cost)
    }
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

    pub fn add(&mut self, commit: &Commit, timing: &Timing, launched: Instant) {
        let (cost, since_launch_s) = (&mut self.cost, launched.elapsed().as_secs_f64());
        cost.machines = commit.spikes.shares.len() + self.standing_by;
        cost.fewest_machines =
            if cost.steps == 0 { cost.machines } else { cost.fewest_machines.min(cost.machines) };
        if cost.steps == 0 {
            cost.build_s =
                ((self.epoch_began - launched).as_secs_f64() + timing.build_s()).min(since_launch_s);
        }
        cost.steps += commit.end() - commit.start;
        cost.wall_s = since_launch_s - cost.build_s;
        cost.synapses = timing.synapses;
        cost.synaptic_events += timing.synaptic_events;
        cost.messages += timing.messages;
        cost.peak_rss_bytes = cost.peak_rss_bytes.max(timing.peak_rss_bytes);
        cost.update_s += timing.mean_s(&timing.update_us);
        cost.deliver_s += timing.mean_s(&timing.deliver_us);
        cost.exchange_s += timing.mean_s(&timing.exchange_us);
        cost.wait_s += timing.mean_s(&timing.wait_us);
        cost.commit_s += timing.mean_s(&timing.commit_us);

        let (mut busy_s, (earlier_s, epoch)) = (timing.busy_s(), &self.busy_s);
        if *epoch == commit.epoch {
            busy_s.iter_mut().zip(earlier_s).for_each(|(sum, earlier)| *sum += earlier);
        }
        cost.busiest_over_mean = largest_over_mean(&busy_s);
        self.busy_s = (busy_s, commit.epoch);
    }
}

fn largest_over_mean(times_s: &[f64]) -> f64 {
    let (total_s, working) =
        (times_s.iter().sum::<f64>(), times_s.iter().filter(|&&time_s| time_s > 0.0).count());
    if total_s > 0.0 { times_s.iter().copied().fold(0.0, f64::max) * working as f64 / total_s } else { 0.0 }
}
