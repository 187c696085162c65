//! Charges each machine the waiting that it has caused.
//!
//! Each rank measures how long it waits for each other machine. That alone would blame the wrong ones: equals wait for each
//! other, one with little to do waits for anybody, and one that passes spikes on is late whenever its source is. So a wait
//! counts only with further evidence:
//!
//! - The awaited machine has computed for longer than the waiting one, or is known to have paused or to have a poor link.
//! - Or most of the machines that it exchanges spikes with wait longer for it than it does for them.

use std::collections::{BTreeMap, VecDeque};
use std::iter::zip;

use super::{LEAST_GAIN, Measured};
use crate::forecast::greatest;
use crate::machine::hosts;
use crate::{Pattern, Plan};

/// Windows take a second or more, so these cover at least ten minutes.
const MOST_WINDOWS: usize = 600;
/// Some neurons take up to this many times what the forecast says, on any machine.
const FORECAST_ERROR: f64 = 1.3;

/// The charges of the latest windows of one plan.
#[derive(Default)]
pub(super) struct Ledger(VecDeque<Charges>);

/// Those of one window. The lists are by machine.
pub(super) struct Charges {
    pub steps: f64,
    pub wall_s: f64,
    /// The waiting that a machine caused, for any reason.
    pub caused_s: Vec<f64>,
    /// The part of that which another machine in its place would not have caused. A hot spot is nobody's fault.
    pub fault_s: Vec<f64>,
    /// The part of that in turn which came from its computing slowly, while it had a full share of the work.
    pub slowness_s: Vec<f64>,
}

/// What a remedy would have saved, had it been taken at the best moment in the past.
#[derive(Clone, Copy, Default)]
pub(super) struct Saving {
    pub total_s: f64,
    pub each_step_s: f64,
    /// How long ago that moment was.
    pub since_s: f64,
}

/// What one machine did in a window.
#[derive(Clone, Default)]
struct Conduct {
    /// How long it waited for each other machine.
    waits_s: BTreeMap<usize, f64>,
    /// How long it computed, and how long a usual machine would have for the same neurons. Both are zero if it stood by.
    busy_s: f64,
    usual_s: f64,
    /// It has paused, or its link is poor.
    is_known_late: bool,
}

impl Charges {
    /// `usual_s` has, by machine, how long a usual machine would compute in a step of this `window`.
    pub fn new(plan: &Plan, window: &Measured, usual_s: &[f64]) -> Self {
        let (hosts, steps) = (hosts(&plan.machines), window.steps.len() as f64);
        let conduct = |place: usize| Conduct {
            usual_s: steps * usual_s[place],
            is_known_late: window.quiet_s(place) < window.wall_s
                || plan.machines[place].extra_latency_s > 0.0,
            ..Conduct::default()
        };
        let mut machines = Vec::from_iter((0..usual_s.len()).map(conduct));
        for (&host, busy_s) in zip(&hosts, &window.busy_s).filter(|(host, _)| usual_s[**host] > 0.0) {
            machines[host].busy_s = busy_s.min(window.wall_s).max(machines[host].busy_s);
        }
        for (&(rank, awaited), wait_s) in window.held_up_s.iter().filter(|it| it.0.1 < usual_s.len()) {
            if let Some(&waiter) = hosts.get(rank as usize) {
                let longest_s = machines[waiter].waits_s.entry(awaited).or_default();
                *longest_s = wait_s.min(window.wall_s).max(*longest_s);
            }
        }
        Self::of(&machines, plan.pattern() == Some(Pattern::Hub), steps, window.wall_s)
    }

    /// If there `are_hubs`, those seem as late as any machine could, since all spikes come through them.
    fn of(machines: &[Conduct], are_hubs: bool, steps: f64, wall_s: f64) -> Self {
        let working = || machines.iter().enumerate().filter(|(_, it)| it.busy_s > 0.0);
        let median_busy_s = median(working().map(|(_, it)| it.busy_s));
        // Of a wait that counts, the whole and the part which is the fault of the awaited machine.
        let parts_s = |waiter: &Conduct, awaited: &Conduct, wait_s: f64| {
            let fair_s = excused_s(awaited.busy_s, awaited.usual_s.max(median_busy_s));
            let excused = (fair_s - waiter.busy_s).max(0.0) / wait_s.max(awaited.busy_s - waiter.busy_s);
            if wait_s > 0.0 { [wait_s, wait_s * (1.0 - excused)] } else { [0.0; 2] }
        };
        let mut charged_s = [vec![0.0; machines.len()], vec![0.0; machines.len()]];
        let mut charge = |place: usize, times_s: [f64; 2]| {
            zip(&mut charged_s, times_s).for_each(|(all_s, time_s)| all_s[place] = time_s.max(all_s[place]));
        };
        for (place, machine) in working() {
            for (&other, &wait_s) in &machine.waits_s {
                let awaited = &machines[other];
                let most_s = if awaited.is_known_late { wait_s } else { awaited.busy_s - machine.busy_s };
                charge(other, parts_s(machine, awaited, wait_s.min(most_s)));
            }
            let partners = machine.waits_s.keys().map(|&it| &machines[it]).filter(|_| !are_hubs);
            let views_s =
                Vec::from_iter(partners.map(|it| parts_s(it, machine, it.lateness_s(place, machine))));
            charge(place, [0, 1].map(|part| median(views_s.iter().map(|it| it[part]))));
        }
        let [caused_s, mut fault_s] = charged_s;
        // On a noisy network every machine is late now and then, and so would be any that replaced it.
        let median_fault_s = median(working().map(|(place, _)| fault_s[place]));
        fault_s.iter_mut().for_each(|it| *it = (*it - median_fault_s).max(0.0));
        let slowness_s = zip(machines, &fault_s).map(|(it, &fault_s)| {
            let has_full_share = FORECAST_ERROR * it.usual_s > median_busy_s;
            if has_full_share { (it.busy_s - median_busy_s).clamp(0.0, fault_s) } else { 0.0 }
        });
        Self { steps, wall_s, slowness_s: slowness_s.collect(), caused_s, fault_s }
    }
}

impl Conduct {
    /// How much longer it waited for the `other` machine, at some `place`, than for most. That counts only as far as the other
    /// did not wait itself, for this one or for a third.
    fn lateness_s(&self, place: usize, other: &Self) -> f64 {
        let wait_s = |place| self.waits_s.get(place).copied().unwrap_or(0.0);
        let usual_s = median(self.waits_s.iter().filter(|it| *it.0 != place).map(|it| *it.1));
        // If a third machine is as late as the other, this one has divided its waiting between the two.
        let unshared_s = greatest(other.waits_s.iter().map(|(third, other_s)| other_s - 2.0 * wait_s(third)));
        // A late machine waits for each of several partners too, but for less than half as long as they do for it.
        let weight = other.waits_s.len().min(2) as f64;
        (wait_s(&place) - usual_s).min(weight * (wait_s(&place) - unshared_s))
    }
}

/// The part of the time for which a machine was `busy_s` that is not its fault, if a usual one would have taken `usual_s`. That
/// is all of it within the error of the forecast, and only the usual time far beyond.
fn excused_s(busy_s: f64, usual_s: f64) -> f64 {
    (2.0 * FORECAST_ERROR * usual_s - busy_s).max(usual_s).min(busy_s)
}

/// Of two in the middle it is the lesser, and of none it is zero.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / 2).copied().unwrap_or(0.0)
}

impl Ledger {
    pub fn push(&mut self, charges: Charges) {
        self.0.push_back(charges);
        self.0.drain(..self.0.len().saturating_sub(MOST_WINDOWS));
    }

    /// The places of at `most` so many machines, the one that is most at fault first. Each has this `share` of that one's charge.
    pub fn worst(&self, most: usize, share: f64) -> Vec<usize> {
        let places = 0..self.0.back().map_or(0, |it| it.fault_s.len());
        let mut faults =
            Vec::from_iter(places.map(|place| (place, self.charge(|it| it.fault_s[place]).total_s)));
        faults.sort_by(|a, b| b.1.total_cmp(&a.1));
        faults.iter().take(most).filter(|it| it.1 > share * faults[0].1).map(|it| it.0).collect()
    }

    /// The sum of what has been `charged_s` in each window, beyond what may be noise. No remedy would have saved more.
    pub fn charge(&self, charged_s: impl Fn(&Charges) -> f64) -> Saving {
        self.saving(|it| charged_s(it) - LEAST_GAIN * it.wall_s)
    }

    /// For a remedy that would have `saved_s` so much in each window, which may be negative. The window in which it would have
    /// saved most does not count, since a single pause says nothing about the future.
    pub fn saving(&self, saved_s: impl Fn(&Charges) -> f64) -> Saving {
        let (mut best, mut sum_s, mut steps, mut since_s) = (Saving::default(), 0.0, 0.0, 0.0);
        let (mut accident_s, mut accident_steps) = (0.0, 0.0);
        for window in self.0.iter().rev() {
            let saved_s = saved_s(window);
            (sum_s, steps, since_s) = (sum_s + saved_s, steps + window.steps, since_s + window.wall_s);
            if saved_s > accident_s {
                (accident_s, accident_steps) = (saved_s, window.steps);
            }
            let total_s = sum_s - accident_s;
            if total_s > best.total_s {
                best = Saving { total_s, each_step_s: total_s / (steps - accident_steps), since_s };
            }
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each machine comes with the percent of a window for which it computed, where 20 is usual, and waited for each other.
    fn faults(are_hubs: bool, machines: &[(u8, &[u8])]) -> Vec<u8> {
        let conduct = |&(busy, waits): &(u8, &[u8])| Conduct {
            waits_s: waits.iter().map(|&it| f64::from(it)).enumerate().filter(|it| it.1 > 0.0).collect(),
            busy_s: busy.into(),
            usual_s: f64::from(busy.min(20)),
            is_known_late: false,
        };
        let charges = Charges::of(&Vec::from_iter(machines.iter().map(conduct)), are_hubs, 1.0, 100.0);
        charges.fault_s.iter().map(|it| it.round() as u8).collect()
    }

    #[test]
    fn a_machine_whose_messages_are_late_is_charged_although_it_waits_as_long_as_the_others() {
        let late =
            [(20, &[0, 26, 27, 27][..]), (20, &[70, 0, 5, 5]), (20, &[70, 5, 0, 5]), (20, &[70, 5, 5, 0])];
        assert_eq!(faults(false, &late), [65, 0, 0, 0]);
    }

    #[test]
    fn one_that_passes_on_the_lateness_of_another_is_not() {
        let chain =
            [(95, &[0, 5, 0, 0][..]), (20, &[75, 0, 5, 0]), (20, &[0, 75, 0, 5]), (20, &[0, 0, 80, 0])];
        assert_eq!(faults(false, &chain), [75, 0, 0, 0]);
    }

    #[test]
    fn nor_is_a_hub_on_a_slow_network_but_a_slow_machine_behind_it_is() {
        let hub =
            [(20, &[0, 20, 20, 40][..]), (20, &[80, 0, 0, 0]), (20, &[80, 0, 0, 0]), (45, &[55, 0, 0, 0])];
        assert_eq!(faults(true, &hub), [0, 0, 0, 25]);
    }

    #[test]
    fn nor_is_one_of_several_in_lock_step_whom_a_machine_with_few_ties_follows() {
        let pool =
            [(20, &[0, 40, 40, 0][..]), (20, &[40, 0, 40, 0]), (20, &[40, 40, 0, 0]), (10, &[90, 0, 0, 0])];
        assert_eq!(faults(false, &pool), [0; 4]);
    }
}
