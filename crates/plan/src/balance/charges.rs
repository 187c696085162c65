//! Charges machines the time that they have cost the run. That has two parts.
//!
//! - **Slowness.** No step is over before the busiest machine is done. So some machines together are charged how much sooner that
//!   would have been, had sound machines computed their neurons.
//! - **Lateness.** Each rank measures how long it waits for each other machine, beyond the time for which that one computes
//!   longer. That alone would blame the wrong ones: equals wait for each other, and one that passes spikes on is late whenever its
//!   source is. So a wait counts only if the awaited machine is known to have paused or to have a poor link, or if most of its
//!   partners wait longer for it than it does for them.

use std::collections::{BTreeMap, VecDeque};
use std::iter::zip;

use super::{LEAST_GAIN, Measured};
use crate::forecast::greatest;
use crate::machine::hosts;
use crate::{Pattern, Plan};

/// Windows take a second or more, so these cover at least ten minutes.
const MOST_WINDOWS: usize = 600;
/// Some neurons take up to this many times what the forecast says, on any machine.
pub(super) const FORECAST_ERROR: f64 = 1.3;
/// A machine shares its cores with another program if it queues for them for this share of the time more than a sound one.
const CROWDED: f64 = 0.15;

/// The charges of the latest windows of one plan.
#[derive(Default)]
pub(super) struct Ledger {
    windows: VecDeque<Charges>,
    /// When remedies for them were last weighed.
    pub last_weighed_s: f64,
}

/// Those of one window. The lists are by machine.
pub(super) struct Charges {
    pub steps: f64,
    pub wall_s: f64,
    /// How long a machine computed.
    pub busy_s: Vec<f64>,
    /// The part of that which a sound machine in its place would not have taken. A hot spot is nobody's fault.
    excess_s: Vec<f64>,
    /// The waiting for it that its computing does not explain.
    late_s: Vec<f64>,
    /// Whether less work would shorten its excess. It has had a full share, and has neither paused nor queued for its cores.
    is_plainly_slow: Vec<bool>,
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
    /// How long it computed, and how long a sound machine would have for the same neurons. Both are zero if it stood by.
    busy_s: f64,
    sound_s: f64,
    /// How long it waited for a core that another program had taken, and how long it stood still.
    queued_s: f64,
    paused_s: f64,
    /// It has paused, or its link is poor.
    is_known_late: bool,
}

impl Charges {
    /// `sound_s` has, by machine, how long a sound one in its place would compute in a step of this `window`. Taking up to `doubt`
    /// times as long is put down to its neurons.
    pub fn new(plan: &Plan, window: &Measured, sound_s: &[f64], doubt: f64) -> Self {
        let (hosts, steps) = (hosts(&plan.machines), window.steps.len() as f64);
        let conduct = |place: usize| Conduct {
            sound_s: steps * sound_s[place],
            paused_s: window.paused_s.get(&place).copied().unwrap_or(0.0),
            is_known_late: window.quiet_s(place) < window.wall_s
                || plan.machines[place].extra_latency_s > 0.0,
            ..Conduct::default()
        };
        let mut machines = Vec::from_iter((0..sound_s.len()).map(conduct));
        for (&host, busy_s) in zip(&hosts, &window.busy_s).filter(|(host, _)| sound_s[**host] > 0.0) {
            machines[host].busy_s = busy_s.min(window.wall_s).max(machines[host].busy_s);
        }
        for (&host, queued_s) in zip(&hosts, &window.queued_s) {
            machines[host].queued_s = queued_s.max(machines[host].queued_s);
        }
        for (&(rank, awaited), wait_s) in window.held_up_s.iter().filter(|it| it.0.1 < sound_s.len()) {
            if let Some(&waiter) = hosts.get(rank as usize) {
                let longest_s = machines[waiter].waits_s.entry(awaited).or_default();
                *longest_s = wait_s.min(window.wall_s).max(*longest_s);
            }
        }
        Self::of(&machines, plan.pattern() == Some(Pattern::Hub), doubt, steps, window.wall_s)
    }

    /// If there `are_hubs`, those seem as late as any machine could, since all spikes come through them.
    fn of(machines: &[Conduct], are_hubs: bool, doubt: f64, steps: f64, wall_s: f64) -> Self {
        let working = || machines.iter().filter(|it| it.busy_s > 0.0);
        let crowded_s = lower_quartile(working().map(|it| it.queued_s)) + CROWDED * wall_s;
        let usual_s = median(working().map(|it| it.sound_s));
        let stalls = |it: &Conduct| it.queued_s > crowded_s || it.paused_s > 0.0;
        let excess_s = |it: &Conduct| {
            let excess_s = (it.busy_s - it.sound_s).max(0.0);
            // The forecast knows least of a hot spot.
            let doubt = (it.sound_s / usual_s).clamp(doubt, FORECAST_ERROR);
            // The benefit of the doubt fades out beyond that, and a machine that is seen to stall gets none.
            let beyond_doubt_s = 2.0 * (it.busy_s - doubt * it.sound_s).max(0.0);
            if stalls(it) { excess_s } else { excess_s.min(beyond_doubt_s) }
        };
        // A machine that computes alone has no peer to wait for it, or to show what a sound one takes. Its own clock has to tell.
        let (excess_s, late_s) = match working().count() {
            1 => machines.iter().map(|it| (0.0, it.paused_s.min(it.busy_s))).unzip(),
            _ => (machines.iter().map(excess_s).collect(), lateness_s(machines, are_hubs)),
        };
        Self {
            steps,
            wall_s,
            busy_s: machines.iter().map(|it| it.busy_s).collect(),
            excess_s,
            late_s,
            is_plainly_slow: machines
                .iter()
                .map(|it| FORECAST_ERROR * it.sound_s > usual_s && !stalls(it))
                .collect(),
        }
    }

    /// How much shorter the window would have been with sound machines in the place of the `laggards`.
    pub fn fault_s(&self, laggards: &[usize]) -> f64 {
        let mut busy_s = self.busy_s.clone();
        laggards.iter().for_each(|&it| busy_s[it] -= self.excess_s[it]);
        let late_s: f64 = laggards.iter().map(|&it| self.late_s[it]).sum();
        (self.longest_s() - greatest(busy_s.into_iter()) + late_s).min(self.wall_s)
    }

    /// What the machine at this `place` would cost if all others were sound, and just as busy.
    pub fn own_fault_s(&self, place: usize) -> f64 {
        self.excess_s[place] + self.late_s[place]
    }

    /// The part of that which a smaller share would cure.
    pub fn curable_s(&self, place: usize) -> f64 {
        if self.is_plainly_slow[place] { self.excess_s[place] } else { 0.0 }
    }

    /// How long the busiest machine computed.
    pub fn longest_s(&self) -> f64 {
        greatest(self.busy_s.iter().copied())
    }

    /// How much longer that is than the mean of those that work. No other shares for the same machines would have saved more.
    pub fn imbalance_s(&self) -> f64 {
        let working = self.busy_s.iter().filter(|&&it| it > 0.0);
        self.longest_s() - working.clone().sum::<f64>() / working.count().max(1) as f64
    }
}

/// By machine: how long the others have waited for it, beyond the time for which it computed longer than they did.
fn lateness_s(machines: &[Conduct], are_hubs: bool) -> Vec<f64> {
    let working = || machines.iter().enumerate().filter(|(_, it)| it.busy_s > 0.0);
    let unexplained_s = |waiter: &Conduct, awaited: &Conduct, wait_s: f64| {
        (wait_s - (awaited.busy_s - waiter.busy_s).max(0.0)).max(0.0)
    };
    let [mut known_s, mut suspected_s] = [(); 2].map(|()| vec![0.0; machines.len()]);
    for (place, machine) in working() {
        for (&other, &wait_s) in machine.waits_s.iter().filter(|it| machines[*it.0].is_known_late) {
            known_s[other] = unexplained_s(machine, &machines[other], wait_s).max(known_s[other]);
        }
        let partners = machine.waits_s.keys().map(|&it| &machines[it]).filter(|_| !are_hubs);
        suspected_s[place] =
            median(partners.map(|it| unexplained_s(it, machine, it.lateness_s(place, machine))));
    }
    // On a noisy network every machine is late now and then, and so would be any that replaced it.
    let sound_s = lower_quartile(working().map(|(place, _)| known_s[place]));
    let noise_s = median(working().map(|(place, _)| suspected_s[place]));
    zip(known_s, suspected_s).map(|(known_s, it)| (known_s - sound_s).max(it - noise_s).max(0.0)).collect()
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

/// Of two in the middle it is the lesser, and of none it is zero.
fn median(values: impl Iterator<Item = f64>) -> f64 {
    quantile(values, 2)
}

/// What a sound machine has of something bad. That holds even if three quarters of the machines are not sound.
pub(super) fn lower_quartile(values: impl Iterator<Item = f64>) -> f64 {
    quantile(values, 4)
}

/// The value at which the least of so many `parts` ends.
fn quantile(values: impl Iterator<Item = f64>, parts: usize) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len().saturating_sub(1) / parts).copied().unwrap_or(0.0)
}

impl Ledger {
    pub fn push(&mut self, charges: Charges) {
        self.windows.push_back(charges);
        self.windows.drain(..self.windows.len().saturating_sub(MOST_WINDOWS));
    }

    /// The places of the machines at fault, the worst first. Each has this `share` of that one's charge.
    pub fn worst(&self, share: f64) -> Vec<usize> {
        let places = 0..self.windows.back().map_or(0, |it| it.busy_s.len());
        let mut faults =
            Vec::from_iter(places.map(|place| (place, self.charge(|it| it.own_fault_s(place)).total_s)));
        faults.sort_by(|a, b| b.1.total_cmp(&a.1));
        faults.iter().filter(|it| it.1 > share * faults[0].1).map(|it| it.0).collect()
    }

    /// Whether the machine at this `place` has been at fault in most windows of both halves of the last `time_s`. Noise comes
    /// and goes.
    pub fn is_steady(&self, place: usize, time_s: f64) -> bool {
        let (mut halves, mut age_s) = ([Vec::new(), Vec::new()], 0.0);
        for window in self.windows.iter().rev() {
            let Some(half) = halves.get_mut((2.0 * age_s / time_s) as usize) else { break };
            half.push(window.own_fault_s(place) / window.wall_s);
            age_s += window.wall_s;
        }
        halves.into_iter().all(|shares| lower_quartile(shares.into_iter()) > LEAST_GAIN)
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
        for window in self.windows.iter().rev() {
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
            sound_s: f64::from(busy.min(20)),
            ..Conduct::default()
        };
        let charges =
            Charges::of(&Vec::from_iter(machines.iter().map(conduct)), are_hubs, FORECAST_ERROR, 1.0, 100.0);
        (0..machines.len()).map(|it| charges.fault_s(&[it]).round() as u8).collect()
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
