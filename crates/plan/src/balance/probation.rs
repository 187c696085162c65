//! A machine that has been relieved of all its neurons gets none until it has been quiet for some time.
//!
//! While it stands by, only its pauses can be seen, and not whether it is still slow. So the time doubles whenever it has to be
//! relieved again soon after its return.

use std::iter::zip;

use super::{Balancer, Measured, REPAYMENT};
use crate::forecast::Forecaster;
use crate::machine::hosts;
use crate::placement::{Segment, Subset};
use crate::{Machine, MeasuredWaits, Memory, Placement, Plan};

/// A virtual machine's bad spells mostly last 20 to 40 s.
pub(super) const LEAST_PROBATION_S: f64 = 30.0;

/// Puts a `machine` on probation, which has cost the run `cost_s` by its waiting and by its move.
pub(super) fn begin(machine: &mut Machine, cost_s: f64) {
    let least_s = if machine.is_remembered() { 2.0 * machine.probation_s } else { 0.0 };
    machine.probation_s = least_s.max((REPAYMENT * cost_s).max(LEAST_PROBATION_S) as f32);
    machine.quiet_s = 0.0;
}

/// Puts those machines on probation that have lately paused and lose all their neurons with the `next` plan, whatever its reason.
pub(super) fn begin_for_pauses(next: &mut Plan, present: &Plan, window: &Measured) {
    let is_emptied = zip(present.working_machines(), next.working_machines()).map(|(now, then)| now && !then);
    for (place, (machine, is_emptied)) in zip(&mut next.machines, is_emptied).enumerate() {
        if is_emptied && !machine.is_on_probation() && window.quiet_s(place) < LEAST_PROBATION_S {
            begin(machine, 0.0);
        }
    }
}

/// Counts a `window` towards each probation. Says whether a machine that stands by has come to the end of one, or has stood by
/// for as long once more.
pub(super) fn serve(plan: &mut Plan, window: &Measured) -> bool {
    let (working, mut has_ended) = (plan.working_machines(), false);
    for (place, (machine, works)) in zip(&mut plan.machines, working).enumerate() {
        if machine.probation_s > 0.0 {
            let terms = |machine: &Machine| (machine.quiet_s / machine.probation_s) as u32;
            let (before, is_watched) = (terms(machine), machine.is_on_probation() || !works);
            let most_s = if is_watched { window.quiet_s(place) as f32 } else { f32::MAX };
            machine.quiet_s = (machine.quiet_s + window.wall_s as f32).min(most_s);
            if terms(machine) > before && !works {
                (*machine, has_ended) = (machine.without_handicap(), true);
            }
        }
    }
    if has_ended {
        // The waits of the wider plan were measured with that machine's fault in them.
        plan.costs.waits = MeasuredWaits::default();
    }
    has_ended
}

impl Balancer<'_> {
    /// The plan that a `search` finds for the `machines`, whose ranks have `held` some segments. Those on probation get no
    /// neurons, unless the others lack the `memory`.
    pub(super) fn among_trusted(
        &self,
        machines: &[Machine],
        held: &[Segment],
        memory: &dyn Memory,
        search: impl Fn(&[Machine], &[Segment]) -> Plan,
    ) -> Plan {
        let places = Vec::from_iter((0..machines.len()).filter(|&it| !machines[it].is_on_probation()));
        let hosts = hosts(machines);
        // One that works on probation is there for its memory.
        let is_needed = held.iter().any(|it| machines[hosts[it.rank as usize]].is_on_probation());
        if [0, machines.len()].contains(&places.len())
            || is_needed
            || self.options.placement != Placement::Auto
        {
            return search(machines, held);
        }
        let trusted = Subset::new(machines, &places);
        let Plan { layout, costs, .. } = search(&trusted.machines, &trusted.narrowed(held));
        let forecaster = Forecaster::new(&self.graph, &layout.groups, machines, &costs);
        let plan = Plan::of(&forecaster, trusted.widened(&layout), &self.options);
        if memory.fits(&plan) { plan } else { search(machines, held) }
    }
}
