//! Where a rank's time goes. Every moment belongs to one phase, so the phases add up to the wall time.

use std::mem;
use std::time::{Duration, Instant};

use nix::time::ClockId;
use ranvier_engine::Tally;
use ranvier_epoch::Effort;

use crate::host;

#[derive(Clone, Copy)]
pub enum Phase {
    Compute,
    Exchange,
    Wait,
    Commit,
}

pub struct Stopwatch {
    build: Duration,
    last_lap: Instant,
    /// By phase, since the last effort was taken.
    laps: [Duration; 4],
    /// Where cores are shared, the thread's processor time at the last effort.
    processor_time: Option<Duration>,
    tally: Tally,
    messages: u64,
}

impl Stopwatch {
    /// Starts at the first step of a rank whose build `began` earlier.
    pub fn start(began: Instant, own_cores: bool) -> Self {
        let now = Instant::now();
        Self {
            build: now - began,
            last_lap: now,
            laps: Default::default(),
            processor_time: (!own_cores).then(processor_time),
            tally: Tally::default(),
            messages: 0,
        }
    }

    /// The time of the last lap, which saves a look at the clock.
    pub fn now(&self) -> Instant {
        self.last_lap
    }

    /// Books the time since the last lap.
    pub fn lap(&mut self, phase: Phase) -> Duration {
        let began = mem::replace(&mut self.last_lap, Instant::now());
        self.laps[phase as usize] += self.last_lap - began;
        self.last_lap - began
    }

    /// What was spent since the last call, given the totals of the engine and the exchange.
    pub fn effort(&mut self, tally: Tally, messages: u64) -> Effort {
        let [compute, exchange, wait, commit] = mem::take(&mut self.laps).map(|time| time.as_secs_f64());
        // Time in the queue for a shared core is not work, and would make the balancer chase noise.
        let running = self.processor_time.as_mut().map_or(1.0, |before| {
            let before = mem::replace(before, processor_time());
            (processor_time().saturating_sub(before).as_secs_f64() / (compute + exchange)).min(1.0)
        });
        let (update, deliver) = (tally.update - self.tally.update, tally.deliver - self.tally.deliver);
        let updating = update.div_duration_f64(update + deliver).min(1.0);
        let effort = Effort {
            build_s: mem::take(&mut self.build).as_secs_f64(),
            update_s: compute * running * updating,
            deliver_s: compute * running * (1.0 - updating),
            exchange_s: exchange * running,
            wait_s: wait + (compute + exchange) * (1.0 - running),
            commit_s: commit,
            synaptic_events: tally.synaptic_events - self.tally.synaptic_events,
            messages: messages - self.messages,
            synapses: tally.synapses,
            peak_rss_bytes: host::peak_rss_bytes(),
        };
        (self.tally, self.messages) = (tally, messages);
        effort
    }
}

fn processor_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}
