//! How long machines in lock step wait for each other, beyond the work of the busiest.
//!
//! No formula gets this right: it depends on the tails of a network's latencies, on bursts, and on how much of the
//! wait the engine can fill. So a formula gives only the first guess, and each width of lock step that a run has
//! tried is known by its measured wait from then on.

use ranvier_model::Step;
use serde::{Deserialize, Serialize};

/// The deviation of a machine's work in one step, over its mean. Spikes come in clumps, and so do interrupts.
pub(crate) const JITTER: f64 = 0.15;

/// So many machines, which can run only so many steps ahead of each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LockStep {
    pub machines: usize,
    pub lookahead: Step,
}

impl LockStep {
    /// So many `machines` with different groups, between which the shortest lookahead is this one. Most of their links
    /// have far more time than that, so they wait about as long as the root of their number would in lock step.
    pub fn between_groups(machines: usize, lookahead: Step) -> Self {
        Self { machines: (machines as f64).sqrt().ceil().max(1.0) as usize, lookahead }
    }

    /// The share of their work that they lose because each step waits for the slowest. The greatest of n normal
    /// deviates is about √(2 ln n), and over the lookahead a machine's steps average out.
    pub fn jitter(self) -> f64 {
        JITTER * (2.0 * (self.machines as f64).ln() / f64::from(self.lookahead)).sqrt()
    }

    /// How many latencies a round of messages takes. All wait for the slowest message, and among 2 to 32 real machines its
    /// time grew about as the root of their number.
    fn latencies(self) -> f64 {
        (self.machines as f64).sqrt()
    }

    /// A step's part of the time that messages take.
    fn messages_s(self, latency_s: f64) -> f64 {
        if self.machines > 1 { latency_s * self.latencies() / f64::from(self.lookahead) } else { 0.0 }
    }

    /// The first guess, for a step that takes `work_s` to compute.
    fn guessed_wait_s(self, latency_s: f64, work_s: f64) -> f64 {
        // If two batches fit into the lookahead, one travels while the next is computed.
        let hidden_s = if self.lookahead >= 4 { work_s / 2.0 } else { 0.0 };
        self.jitter() * work_s + (self.messages_s(latency_s) - hidden_s).max(0.0)
    }

    /// The guess if nothing were hidden. Unlike that, it tells how a measured wait grows with the machines.
    pub fn exposure_s(self, latency_s: f64, work_s: f64) -> f64 {
        // The ranks of a single machine wait for each other too.
        Self { machines: self.machines.max(2), ..self }.jitter() * work_s + self.messages_s(latency_s)
    }
}

/// The widths of lock step that a run has tried, and what they took.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MeasuredWaits(Vec<MeasuredWait>);

/// What a step took in one width of lock step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeasuredWait {
    pub lock_step: LockStep,
    /// The wait over the [exposure](LockStep::exposure_s).
    pub wait_factor: f64,
    /// That of [`Costs`](super::Costs) at the time. Some of the cost of width shows up as work.
    pub work_factor: f64,
}

impl MeasuredWaits {
    /// The wait of a step that takes `work_s` to compute.
    pub(crate) fn wait_s(&self, lock_step: LockStep, latency_s: f64, work_s: f64) -> f64 {
        match self.estimate(lock_step) {
            Some(it) => it.wait_factor * lock_step.exposure_s(latency_s, work_s),
            None => lock_step.guessed_wait_s(latency_s, work_s),
        }
    }

    pub(crate) fn record(&mut self, new: MeasuredWait) {
        self.0.retain(|old| old.lock_step != new.lock_step);
        self.0.push(new);
    }

    /// What the nearest measurements on either side say about `lock_step`, if there are any of its kind.
    pub(crate) fn estimate(&self, lock_step: LockStep) -> Option<MeasuredWait> {
        let kind = |it: LockStep| (it.lookahead, it.machines > 1);
        let alike = self.0.iter().copied().filter(|it| kind(it.lock_step) == kind(lock_step));
        let width = |it: &MeasuredWait| it.lock_step.machines;
        let narrower = alike.clone().filter(|it| width(it) <= lock_step.machines).max_by_key(width);
        let wider = alike.filter(|it| width(it) > lock_step.machines).min_by_key(width);
        let doublings = |it: &MeasuredWait| (width(it) as f64 / lock_step.machines as f64).log2().abs();
        let (a, b) = match (narrower, wider) {
            (Some(a), Some(b)) => (a, b),
            (Some(narrower), None) => return Some(narrower),
            (None, wider) => {
                // Only more machines than this have been measured. Assume the best case, that the wait shrinks with the
                // number of peers, so that a run which mostly waits tries fewer machines.
                let it = wider?;
                let share = (lock_step.machines - 1) as f64 / (width(&it) - 1) as f64;
                let hope = share * it.lock_step.latencies() / lock_step.latencies();
                return Some(MeasuredWait { wait_factor: hope * it.wait_factor, ..it });
            }
        };
        let between =
            |of_a: f64, of_b: f64| of_a + (of_b - of_a) * doublings(&a) / (doublings(&a) + doublings(&b));
        let (wait_factor, work_factor) =
            (between(a.wait_factor, b.wait_factor), between(a.work_factor, b.work_factor));
        Some(MeasuredWait { lock_step, wait_factor, work_factor })
    }
}
