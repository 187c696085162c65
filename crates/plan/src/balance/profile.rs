//! What windows took, for each of their steps.

use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::Range;

use ranvier_model::{Network, Step};

use crate::machine::hosts;
use crate::{Machine, Plan, Rank};

/// Rates count as changed if they change a rank's share of the work by this factor.
const CHANGE_OF_RATES: f64 = 1.25;

/// What one committed window took.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measured {
    /// The step at which it began, and that at which it ended.
    pub steps: Range<Step>,
    /// By population.
    pub spikes: Vec<u64>,
    /// By rank: computing, handling messages, and waiting for a core that another program had taken.
    pub busy_s: Vec<f64>,
    /// By rank: that waiting for a core.
    pub queued_s: Vec<f64>,
    /// How long a rank has waited for the spikes of the machine at some place. A wait for several is divided among them.
    pub held_up_s: BTreeMap<(Rank, usize), f64>,
    /// By rank: the spikes that reached its synapses.
    pub synaptic_events: Vec<u64>,
    /// The time that the ranks took for it, with their waiting for each other but not for the store.
    pub wall_s: f64,
    /// Pairs of ranks on different machines that exchanged spikes, each with its median round trip.
    pub round_trips_s: Vec<([Rank; 2], f64)>,
    /// All that one change of plan costs.
    pub move_s: f64,
    /// By the place of each machine that has ever stood still: how long ago it last did.
    pub last_pauses_s: BTreeMap<usize, f64>,
    /// By the place of a machine: for how long it has stood still in this window.
    pub paused_s: BTreeMap<usize, f64>,
    /// The machines outside the plan that could take the place of one in it.
    pub spares: Vec<Machine>,
}

impl Measured {
    /// For how long the machine at this `place` has run without a pause.
    pub(super) fn quiet_s(&self, place: usize) -> f64 {
        self.last_pauses_s.get(&place).copied().unwrap_or(f64::INFINITY)
    }
}

/// The mean step of a window, or the typical step of several.
#[derive(Clone)]
pub(super) struct StepProfile {
    pub steps: Range<Step>,
    pub step_s: f64,
    /// By population.
    pub rates_hz: Vec<f64>,
    /// By rank, as in [`Measured`].
    pub busy_s: Vec<f64>,
    /// By rank: its neurons' updates and its synaptic events. These are counted, so unlike times they have no noise.
    pub operations: Vec<f64>,
    /// By rank: the events alone.
    pub events: Vec<f64>,
    /// By what share a rank's time may be off for noise alone. One window does not tell.
    pub noise: f64,
    /// By machine: the round trip on its quickest link. Infinite if it has none.
    pub round_trips_s: Vec<f64>,
}

impl StepProfile {
    /// `None` if the window is empty, or is not one of this `plan`.
    pub fn new(network: &Network, plan: &Plan, window: &Measured) -> Option<Self> {
        let (steps, hosts) = (window.steps.len() as f64, hosts(plan.machines()));
        let is_whole = [window.busy_s.len(), window.synaptic_events.len()] == [hosts.len(); 2]
            && window.spikes.len() == network.populations.len();
        if !is_whole || window.steps.is_empty() || network.populations.is_empty() {
            return None;
        }
        let mut round_trips_s = vec![f64::INFINITY; plan.machines().len()];
        for (ends, round_trip_s) in &window.round_trips_s {
            for &host in ends.iter().filter_map(|&rank| hosts.get(rank as usize)) {
                round_trips_s[host] = round_trip_s.min(round_trips_s[host]);
            }
        }
        let events = Vec::from_iter(window.synaptic_events.iter().map(|&events| events as f64 / steps));
        let mut operations = events.clone();
        plan.layout.segments().for_each(|it| operations[it.rank as usize] += it.span.len() as f64);
        let rates_hz = zip(&window.spikes, &network.populations)
            .map(|(&spikes, it)| 1000.0 * spikes as f64 / it.neurons.len() as f64 / (steps * network.dt_ms));
        Some(Self {
            steps: window.steps.clone(),
            step_s: window.wall_s / steps,
            rates_hz: rates_hz.collect(),
            // Threads also wait for a core while they wait for their peers, so a sum can exceed the whole.
            busy_s: window.busy_s.iter().map(|busy_s| busy_s.min(window.wall_s) / steps).collect(),
            operations,
            events,
            noise: 0.0,
            round_trips_s,
        })
    }

    /// The [`midmean`] of each figure of the `profiles`, which are of one plan.
    pub fn typical(profiles: &[Self]) -> Self {
        let each = |list: fn(&Self) -> &Vec<f64>| {
            (0..list(&profiles[0]).len()).map(|at| midmean(profiles.iter().map(|it| list(it)[at]))).collect()
        };
        let jumps = profiles
            .windows(2)
            .flat_map(|pair| changes_of_shares(&pair[0].busy_s, &pair[1].busy_s))
            .map(f64::abs);
        Self {
            steps: profiles[0].steps.start..profiles[profiles.len() - 1].steps.end,
            step_s: midmean(profiles.iter().map(|it| it.step_s)),
            rates_hz: each(|it| &it.rates_hz),
            busy_s: each(|it| &it.busy_s),
            operations: each(|it| &it.operations),
            events: each(|it| &it.events),
            noise: midmean(jumps.filter(|jump| jump.is_finite())).max(0.0) / (profiles.len() as f64).sqrt(),
            round_trips_s: each(|it| &it.round_trips_s),
        }
    }

    /// The part of an `error` in the logarithm of a time that noise does not explain. Of a large one that is nearly all.
    pub fn beyond_noise(&self, error: f64) -> f64 {
        if error.is_finite() && error.abs() > self.noise { error - self.noise.powi(2) / error } else { 0.0 }
    }

    /// Whether the rates have moved work between the ranks since an `earlier` profile of the same plan: some rank's share of
    /// the operations has changed much, and so has its share of the time.
    pub fn has_other_rates(&self, earlier: &Self) -> bool {
        let operations = changes_of_shares(&earlier.operations, &self.operations);
        zip(operations, changes_of_shares(&earlier.busy_s, &self.busy_s))
            .any(|(work, time)| work * time > 0.0 && work.abs().min(time.abs()) > CHANGE_OF_RATES.ln())
    }
}

/// The logarithm of the factor by which each value's share of the sum has changed.
fn changes_of_shares(before: &[f64], after: &[f64]) -> impl Iterator<Item = f64> {
    let growth = after.iter().sum::<f64>() / before.iter().sum::<f64>();
    zip(before, after).map(move |(before, after)| (after / before / growth).ln())
}

/// The greater of two numbers over the lesser.
pub(super) fn ratio(a: f64, b: f64) -> f64 {
    a.max(b) / a.min(b)
}

/// The mean of the middle half, which a few wild values cannot spoil. Accidents only ever add time, so of two values it
/// is the lesser. Of none it is not a number.
pub(super) fn midmean(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    values.sort_unstable_by(f64::total_cmp);
    let middle = &values[(values.len() + 1) / 4..values.len() - (values.len() + 2) / 4];
    middle.iter().sum::<f64>() / middle.len() as f64
}
