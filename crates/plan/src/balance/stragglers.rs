//! Finds the few of many machines that have been far slower than the rest for some time.
//!
//! Such a machine mostly stalls, because its host takes its cores away. A smaller share of the work does not shorten a
//! stall, so it has to give up all of its neurons.

use std::collections::VecDeque;
use std::iter::zip;

use super::Measured;
use super::profile::midmean;
use crate::forecast::greatest;
use crate::{Machine, Plan};

/// A machine straggles if it has had less than the first share of the usual speed for the second share of the time.
pub(super) const STRAGGLING: [f64; 2] = [0.64, 0.75];
/// That time is at least the first, and at most about the second.
const EVIDENCE_S: [f64; 2] = [16.0, 40.0];
/// A machine that computes for this share of that time is what the others wait for.
const BOTTLENECK: f64 = 0.9;
/// At most one machine in this many stands by for it.
const ONE_IN: usize = 8;
/// This share of the time that it loses is lost to the whole run. In the rest some other machine stalls too.
const SPILL: f64 = 0.2;

/// A machine is taken to straggle from the start if its host has been taking so much more of its time than is usual.
const STOLEN_BEYOND_USUAL: f64 = 0.1;

/// The places of those of the `machines` whose hosts have stalled them before the run, the worst first.
pub(super) fn known_stragglers(machines: &[Machine]) -> Vec<usize> {
    let stolen = |place: &usize| f64::from(machines[*place].stolen_share);
    let mut places = Vec::from_iter(0..machines.len());
    let usual = midmean(places.iter().map(stolen));
    places.retain(|place| stolen(place) > (usual + STOLEN_BEYOND_USUAL).max(2.0 * usual));
    places.sort_by(|a, b| stolen(b).total_cmp(&stolen(a)));
    places.truncate(machines.len() / ONE_IN);
    places
}

/// The latest windows of one plan.
#[derive(Default)]
pub(super) struct StragglerWatch {
    windows: VecDeque<WatchedWindow>,
    /// Whether it would have paid to do without the stragglers after the last of them.
    pub would_have_paid: bool,
}

struct WatchedWindow {
    wall_s: f64,
    /// By machine: its speed, and how long it computed.
    machines: Vec<(f64, f64)>,
}

pub(super) struct Straggler {
    pub machine: usize,
    pub speed: f64,
    /// The share of the run's time that it costs.
    pub harm: f64,
}

impl StragglerWatch {
    /// The `present` plan has been fitted to the `window`.
    pub fn push(&mut self, present: &Plan, window: &Measured) {
        let busy_s = |machine| greatest(present.ranks_of(machine).map(|rank| window.busy_s[rank as usize]));
        let machines =
            zip(&present.machines, 0..).map(|(it, place)| (it.speed, busy_s(place).min(window.wall_s)));
        self.windows.push_back(WatchedWindow { wall_s: window.wall_s, machines: machines.collect() });
        while self.wall_s() - self.windows[0].wall_s > EVIDENCE_S[1] {
            self.windows.pop_front();
        }
    }

    /// The worst first, and no more than the `plan` can do without.
    pub fn stragglers(&self, plan: &Plan) -> Vec<Straggler> {
        let wall_s = self.wall_s();
        let judged = (0..plan.machines.len()).filter(|_| wall_s >= EVIDENCE_S[0]).filter_map(|machine| {
            let mean = |of: &dyn Fn(f64, f64) -> f64| {
                self.windows
                    .iter()
                    .map(|it| it.wall_s * of(it.machines[machine].0, it.machines[machine].1 / it.wall_s))
                    .sum::<f64>()
                    / wall_s
            };
            let is_slow =
                mean(&|speed, busy| f64::from(speed < STRAGGLING[0] && busy > 0.0)) >= STRAGGLING[1];
            is_slow.then(|| Straggler {
                machine,
                speed: mean(&|speed, _| speed).min(STRAGGLING[0]),
                harm: SPILL * mean(&|speed, busy| busy * (1.0 - speed)),
            })
        });
        let mut stragglers = Vec::from_iter(judged);
        stragglers.sort_by(|a, b| b.harm.total_cmp(&a.harm));
        let idle = plan.machines.len() - plan.working_machine_count();
        stragglers.truncate((plan.machines.len() / ONE_IN).saturating_sub(idle));
        stragglers
    }

    /// Whether one machine has hardly had to wait. Otherwise the time goes on stalls and latency, which no forecast knows well
    /// enough to risk a dear move.
    pub fn has_bottleneck(&self) -> bool {
        let busy_s = |machine: usize| self.windows.iter().map(|it| it.machines[machine].1).sum::<f64>();
        let wall_s = self.wall_s();
        wall_s >= EVIDENCE_S[0]
            && (0..self.windows[0].machines.len()).any(|it| busy_s(it) > BOTTLENECK * wall_s)
    }

    fn wall_s(&self) -> f64 {
        self.windows.iter().map(|it| it.wall_s).sum()
    }
}
