//! What ranks have spent, as they tell it between commits. Those of a large state are minutes apart, and the balancer
//! cannot wait for them.

use std::collections::BTreeMap;
use std::iter::zip;

use ranvier_model::Step;
use ranvier_plan::{Measured, Plan, Rank};
use serde::{Deserialize, Serialize};

use crate::hold_ups::longest;

/// One rank's running totals in an epoch. Only the difference between two of them means anything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effort {
    /// The last step that it has taken.
    pub step: Step,
    /// See [`Measured::busy_s`].
    pub busy_s: f64,
    /// See [`Measured::queued_s`].
    #[serde(default)]
    pub queued_s: f64,
    /// By the place of each other machine: how long it has waited for that one's spikes.
    #[serde(default)]
    pub held_up_ms: BTreeMap<usize, u64>,
    /// With its waiting for other ranks, but not for the store.
    pub wall_s: f64,
    /// Building and storing synapses, which another plan would have to do again.
    pub building_s: f64,
    /// Spikes that have reached a synapse.
    pub synaptic_events: u64,
    /// About how often its neurons of each population have fired.
    pub spikes: BTreeMap<usize, u64>,
    /// The peer on another machine that has lately answered soonest, and that round trip.
    pub quickest_link: Option<(Rank, f64)>,
}

/// By rank.
pub(crate) type Efforts = BTreeMap<Rank, Effort>;

/// What the working ranks of a `plan` have spent between two of their efforts. Each must have taken a step.
/// They do not report at the same steps, so each one's figures are scaled to the stretch of the slowest.
pub(crate) fn measured_between(before: &Efforts, after: &Efforts, plan: &Plan) -> Option<Measured> {
    let steps = slowest_step(before)?..slowest_step(after)?;
    let mut measured = Measured {
        steps: steps.clone(),
        spikes: vec![0; plan.rates_hz().len()],
        busy_s: vec![0.0; plan.ranks() as usize],
        queued_s: vec![0.0; plan.ranks() as usize],
        synaptic_events: vec![0; plan.ranks() as usize],
        ..Measured::default()
    };
    for (old, (&rank, new)) in zip(before.values(), after) {
        let scale = steps.len() as f64 / f64::from(new.step - old.step);
        let scaled = |new: u64, old: u64| (scale * new.saturating_sub(old) as f64) as u64;
        *measured.busy_s.get_mut(rank as usize)? = scale * (new.busy_s - old.busy_s).max(0.0);
        measured.queued_s[rank as usize] = scale * (new.queued_s - old.queued_s);
        let held_up_s = new.held_up_ms.iter().map(|(machine, &ms)| {
            (*machine, scaled(ms, *old.held_up_ms.get(machine).unwrap_or(&0)) as f64 / 1e3)
        });
        measured.held_up_s.extend(longest(held_up_s).into_iter().map(|(machine, s)| ((rank, machine), s)));
        measured.synaptic_events[rank as usize] = scaled(new.synaptic_events, old.synaptic_events);
        for (population, &spikes) in &new.spikes {
            *measured.spikes.get_mut(*population)? +=
                scaled(spikes, *old.spikes.get(population).unwrap_or(&0));
        }
        measured.wall_s += scale * (new.wall_s - old.wall_s) / after.len() as f64;
        measured.round_trips_s.extend(new.quickest_link.map(|(peer, time_s)| ([rank, peer], time_s)));
        measured.move_s = measured.move_s.max(new.building_s);
    }
    Some(measured)
}

fn slowest_step(efforts: &Efforts) -> Option<Step> {
    efforts.values().map(|effort| effort.step).min()
}
