//! How long a rank has waited for each other machine. The balancer charges the machines by that.

use std::collections::BTreeMap;
use std::time::Duration;

use ranvier_plan::{Plan, Rank};

/// The leader is told of so many of the machines that a rank has waited for in a window.
const MOST_NAMED: usize = 4;

/// The account of one rank in one epoch. Machines are known by their places in the plan.
pub struct HoldUps {
    /// The machine of each rank. Empty if there is only one machine.
    hosts: Vec<usize>,
    own_host: usize,
    /// The machines that the present wait is for.
    awaited: Vec<usize>,
    /// By machine: all waiting so far, and that before the present window.
    totals_s: Vec<f64>,
    earlier_s: Vec<f64>,
}

impl HoldUps {
    /// For this `rank` of a `plan`.
    pub fn new(plan: &Plan, rank: Rank) -> Self {
        let machines = plan.machines();
        let hosts = machines.iter().enumerate().flat_map(|(place, it)| (0..it.ranks).map(move |_| place));
        Self {
            hosts: hosts.filter(|_| machines.len() > 1).collect(),
            own_host: plan.machine_of(rank),
            awaited: Vec::new(),
            totals_s: vec![0.0; machines.len()],
            earlier_s: vec![0.0; machines.len()],
        }
    }

    /// The rank is about to wait for these `peers`.
    pub fn begin_wait(&mut self, peers: impl Iterator<Item = Rank>) {
        self.awaited.clear();
        if !self.hosts.is_empty() {
            self.awaited.extend(peers.map(|it| self.hosts[it as usize]).filter(|&it| it != self.own_host));
            self.awaited.sort_unstable();
            self.awaited.dedup();
        }
    }

    /// Divides the `time` of that wait among their machines.
    pub fn end_wait(&mut self, time: Duration) {
        let share_s = time.as_secs_f64() / self.awaited.len() as f64;
        self.awaited.drain(..).for_each(|machine| self.totals_s[machine] += share_s);
    }

    /// See [`Effort::held_up_ms`](crate::Effort::held_up_ms).
    pub fn totals_ms(&self) -> BTreeMap<usize, u64> {
        self.totals_s.iter().map(|it| (1e3 * it) as u64).enumerate().filter(|&(_, ms)| ms > 0).collect()
    }

    /// See [`PhaseTimes::held_up_s`](crate::PhaseTimes::held_up_s).
    pub fn end_window(&mut self) -> Vec<(usize, f64)> {
        let earlier_s = std::mem::replace(&mut self.earlier_s, self.totals_s.clone());
        longest(self.totals_s.iter().zip(earlier_s).map(|(now_s, then_s)| now_s - then_s).enumerate())
    }
}

/// The few longest of some `waits_s`, each less the longest of the rest. So the machines that are named do not seem worse
/// than they are beside those that are not.
pub(crate) fn longest(waits_s: impl Iterator<Item = (usize, f64)>) -> Vec<(usize, f64)> {
    let mut waits_s = Vec::from_iter(waits_s);
    waits_s.sort_by(|a, b| b.1.total_cmp(&a.1));
    let usual_s = waits_s.get(MOST_NAMED).map_or(0.0, |&(_, wait_s)| wait_s);
    waits_s.into_iter().map(|(machine, wait_s)| (machine, wait_s - usual_s)).filter(|it| it.1 > 0.0).collect()
}
