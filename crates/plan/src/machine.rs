//! What a plan may use.

use std::iter::repeat_n;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Delays, Rank};

/// An earlier probation is forgotten once so many times its length have passed since it began.
const TERMS_TO_FORGET: f32 = 4.0;

/// A host, with the ranks that it runs.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    /// How many processes.
    pub ranks: u32,
    /// The threads of each.
    pub threads: u32,
    /// The cores that all of those threads share.
    pub cores: u32,
    /// For all of its ranks together.
    pub memory_bytes: u64,
    /// Of one core, where 1 is usual.
    pub speed: f64,
    /// How much longer than usual a message to or from it takes, because its link is poor.
    #[serde(default)]
    pub extra_latency_s: f64,
    /// What it does to messages, if that was measured before the run and the network was not quiet.
    #[serde(default)]
    pub delays: Option<Delays>,
    /// If it has ever been relieved for holding the others up: how long it then has to be quiet before it gets neurons again.
    #[serde(default)]
    pub probation_s: f32,
    /// How long it has been quiet since.
    #[serde(default)]
    pub quiet_s: f32,
}

impl Machine {
    /// One of which nothing has been measured yet.
    pub fn new(ranks: u32, threads: u32, cores: u32, memory_bytes: u64) -> Self {
        Self {
            ranks,
            threads,
            cores,
            memory_bytes,
            speed: 1.0,
            extra_latency_s: 0.0,
            delays: None,
            probation_s: 0.0,
            quiet_s: 0.0,
        }
    }

    /// Whether it has held the others up of late. It then gets no neurons, unless they lack the memory.
    pub fn is_on_probation(&self) -> bool {
        self.quiet_s < self.probation_s
    }

    /// Whether it is on probation, or has been not long ago.
    pub(crate) fn is_remembered(&self) -> bool {
        self.quiet_s < TERMS_TO_FORGET * self.probation_s
    }

    /// The same if it were neither slower nor later than is usual.
    pub(crate) fn without_handicap(self) -> Self {
        Self { speed: self.speed.max(1.0), extra_latency_s: 0.0, ..self }
    }

    /// How many of its threads take turns on a core.
    pub(crate) fn turns(&self) -> f64 {
        f64::from(self.ranks * self.threads.max(1)) / f64::from(self.cores_used())
    }

    /// How many of its ranks can run at the same time.
    pub(crate) fn ranks_at_once(&self) -> u32 {
        (self.cores / self.threads.max(1)).max(1).min(self.ranks)
    }

    /// How many cores its ranks keep busy.
    pub fn cores_used(&self) -> u32 {
        (self.ranks * self.threads.max(1)).min(self.cores).max(1)
    }

    /// How many usual cores its ranks are worth together.
    pub(crate) fn power(&self) -> f64 {
        self.speed * f64::from(self.cores_used())
    }
}

/// The ranks of each machine.
pub(crate) fn rank_ranges(machines: &[Machine]) -> Vec<Range<Rank>> {
    let ranges = machines.iter().scan(0, |end, machine| {
        *end += machine.ranks;
        Some(*end - machine.ranks..*end)
    });
    ranges.collect()
}

/// The index of each rank's machine.
pub(crate) fn hosts(machines: &[Machine]) -> Vec<usize> {
    machines.iter().enumerate().flat_map(|(index, machine)| repeat_n(index, machine.ranks as usize)).collect()
}
