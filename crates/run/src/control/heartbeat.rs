//! The progress of ranks, summed up in constant space, so that a tree of processes can name the rank that holds the
//! others up.

use std::ops::Range;
use std::time::Duration;

use ranvier_epoch::Standstill;
use ranvier_model::Step;
use ranvier_plan::Rank;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

/// The time between two heartbeats of a process.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);

/// Ticks once a [`HEARTBEAT_INTERVAL`] while this process runs. Silence is counted in ticks, so a parent that was itself
/// paused does not blame its children.
pub fn heartbeat_ticker() -> Interval {
    let mut ticks = interval_at(Instant::now() + HEARTBEAT_INTERVAL, HEARTBEAT_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    ticks
}

/// A thread of a rank that has made no progress for a while, though its process is alive.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StalledThread {
    pub pid: u32,
    /// What the thread does, for messages.
    pub thread: String,
    pub is_building: bool,
    /// Whether it never waits for another thread.
    pub is_independent: bool,
    pub duration: Duration,
    /// The time in which all the rank's threads slept or were stopped, minus the time in which any of them worked.
    pub blocked: Duration,
}

/// The latest heartbeat of one rank, or those of several merged into one.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankHeartbeat {
    pub epoch: u64,
    /// The last step that all of them have taken.
    pub step: Step,
    /// A rank that has missed its heartbeats.
    pub silent: Option<Rank>,
    /// A rank outside these that one of them waits for, and the step at which it waits.
    pub awaited: Option<(Step, Rank)>,
    /// The rank that spent the least of the last interval waiting for others.
    pub busiest: Rank,
    /// That rank's share of waiting.
    pub least_wait: f64,
    /// The greatest share of waiting.
    pub most_wait: f64,
    pub standstill: Standstill,
}

impl RankHeartbeat {
    /// A substitute for the heartbeats that `rank` has missed since it was known to be at `step`.
    pub fn of_silence(epoch: u64, step: Step, rank: Rank) -> Self {
        Self {
            epoch,
            step,
            silent: Some(rank),
            awaited: None,
            busiest: rank,
            least_wait: 0.0,
            most_wait: 0.0,
            standstill: Standstill::default(),
        }
    }

    /// Sums up the heartbeats of the branches that together hold `ranks`.
    pub fn merge(heartbeats: impl IntoIterator<Item = Self>, ranks: &Range<Rank>) -> Option<Self> {
        let outward = |heartbeat: Self| Self {
            awaited: heartbeat.awaited.filter(|(_, awaited)| !ranks.contains(awaited)),
            ..heartbeat
        };
        heartbeats.into_iter().map(outward).reduce(|a, b| Self {
            step: a.step.min(b.step),
            silent: a.silent.or(b.silent),
            awaited: a.awaited.into_iter().chain(b.awaited).min(),
            most_wait: a.most_wait.max(b.most_wait),
            standstill: a.standstill.with(b.standstill),
            ..if a.least_wait <= b.least_wait { a } else { b }
        })
    }

    /// The rank that holds these up. In a healthy run all wait a little for each other, and nobody is named.
    pub fn straggler(&self) -> Option<Rank> {
        let remote = self.awaited.filter(|_| self.least_wait > 0.9).map(|(_, rank)| rank);
        let local = (self.most_wait - self.least_wait > 0.5 && self.least_wait < 0.2).then_some(self.busiest);
        self.silent.or(remote).or(local)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The straggler among ranks 0 and up, each given as its step, its share of waiting and whom it awaits.
    fn straggler(ranks: &[(Step, f64, Option<Rank>)]) -> Option<Rank> {
        let heartbeats = (0..).zip(ranks).map(|(busiest, &(step, wait, awaited))| RankHeartbeat {
            epoch: 1,
            step,
            silent: None,
            awaited: awaited.map(|rank| (step, rank)),
            busiest,
            least_wait: wait,
            most_wait: wait,
            standstill: Standstill::default(),
        });
        RankHeartbeat::merge(heartbeats, &(0..ranks.len() as Rank)).unwrap().straggler()
    }

    #[test]
    fn an_even_run_has_no_culprit() {
        assert_eq!(straggler(&[(10, 0.2, Some(1)), (9, 0.3, Some(7)), (10, 0.1, None)]), None);
    }

    #[test]
    fn the_rank_that_computes_while_others_wait_is_named() {
        assert_eq!(straggler(&[(10, 0.8, Some(2)), (8, 0.0, None), (10, 0.7, Some(1))]), Some(1));
    }

    #[test]
    fn a_chain_of_waits_is_followed_out_of_the_machine() {
        assert_eq!(straggler(&[(8, 1.0, Some(1)), (9, 1.0, Some(7)), (30, 1.0, Some(5))]), Some(7));
    }
}
