//! Where a rank stands, written by its loop and read by the thread that beats for it.

use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use ranvier_epoch::Assignment;
use ranvier_model::Step;
use ranvier_plan::Rank;

use super::progress::lock;
use crate::pulse::Pulse;

#[derive(Default)]
pub struct Gauge(Mutex<Reading>);

#[derive(Default)]
struct Reading {
    /// The epoch, and this rank's number in it. `None` until the rank is built.
    role: Option<(u64, Rank)>,
    step: Step,
    /// Since the last pulse.
    waited: Duration,
    /// For which peer, if not for a commit, and since when.
    waiting: Option<(Option<Rank>, Instant)>,
}

impl Gauge {
    pub fn start(&self, assignment: &Assignment) {
        let role = Some((assignment.epoch, assignment.ranks.start));
        *self.reading() = Reading { role, step: assignment.start, ..Reading::default() };
    }

    pub fn clear(&self) {
        *self.reading() = Reading::default();
    }

    pub fn reach(&self, step: Step) {
        self.reading().step = step;
    }

    pub fn begin_wait(&self, peer: Option<Rank>, now: Instant) {
        self.reading().waiting = Some((peer, now));
    }

    pub fn end_wait(&self, now: Instant) {
        let mut reading = self.reading();
        if let Some((_, since)) = reading.waiting.take() {
            reading.waited += now - since;
        }
    }

    fn reading(&self) -> MutexGuard<'_, Reading> {
        lock(&self.0)
    }
}

/// Turns readings into pulses, each about the time since the one before.
pub struct PulseTaker {
    gauge: Arc<Gauge>,
    last: Instant,
}

impl PulseTaker {
    pub fn new(gauge: Arc<Gauge>) -> Self {
        Self { gauge, last: Instant::now() }
    }

    pub fn take(&mut self) -> Option<Pulse> {
        let now = Instant::now();
        let interval = now - mem::replace(&mut self.last, now);
        let Reading { role, step, waited, waiting } = &mut *self.gauge.reading();
        let ongoing = waiting.as_mut().map_or(Duration::ZERO, |(_, since)| now - mem::replace(since, now));
        let wait = (mem::take(waited) + ongoing).div_duration_f64(interval).min(1.0);
        role.map(|(epoch, rank)| Pulse {
            epoch,
            step: *step,
            silent: None,
            awaited: waiting.and_then(|(peer, _)| Some((*step, peer?))),
            busiest: rank,
            least_wait: wait,
            most_wait: wait,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The pulse of a rank that has spent a whole beat computing, or in the wait that is given.
    fn pulse(rank: Rank, wait: Option<Option<Rank>>) -> Pulse {
        let (gauge, last) = (Arc::new(Gauge::default()), Instant::now() - crate::pulse::BEAT);
        gauge.reading().role = Some((1, rank));
        wait.into_iter().for_each(|peer| gauge.begin_wait(peer, last));
        PulseTaker { gauge, last }.take().unwrap()
    }

    #[test]
    fn a_rank_that_waits_for_a_commit_is_not_taken_for_the_busy_one() {
        let culprit =
            |other| Pulse::merge([pulse(0, Some(None)), pulse(1, other)], &(0..2)).unwrap().culprit();
        assert_eq!(culprit(None), Some(1));
        assert_eq!(culprit(Some(Some(7))), Some(7));
        assert_eq!(culprit(Some(None)), None);
    }
}
