//! What a simulated rank measures of its waiting, in a world in which ranks [measure it](crate::world::World::measures_waits).

use std::time::Duration;

use ranvier_epoch::{Effort, HoldUps, PhaseTimes};
use ranvier_exchange::Exchange;
use ranvier_model::Step;
use ranvier_plan::{Plan, Rank};

pub struct Stopwatch {
    hold_ups: HoldUps,
    /// In the whole epoch, and in the present window.
    wait_s: [f64; 2],
}

impl Stopwatch {
    pub fn new(plan: &Plan, rank: Rank) -> Self {
        Self { hold_ups: HoldUps::new(plan, rank), wait_s: [0.0; 2] }
    }

    /// The rank has taken no step in a `tick`. That counts if it lacks spikes.
    pub fn idle(&mut self, exchange: &Exchange, tick: Duration) {
        if exchange.waiting_for().is_some() {
            self.hold_ups.begin_wait(exchange.awaited());
            self.hold_ups.end_wait(tick);
            self.wait_s = self.wait_s.map(|it| it + tick.as_secs_f64());
        }
    }

    pub fn end_window(&mut self) -> PhaseTimes {
        let wait_s = std::mem::take(&mut self.wait_s[1]);
        PhaseTimes { wait_s, held_up_s: self.hold_ups.end_window(), ..PhaseTimes::default() }
    }

    /// For a rank that has computed for `busy_s` to get to a `step`.
    pub fn effort(&self, step: Step, busy_s: f64) -> Effort {
        let (wall_s, held_up_ms) = (busy_s + self.wait_s[0], self.hold_ups.totals_ms());
        Effort { step, busy_s, wall_s, held_up_ms, ..Effort::default() }
    }
}
