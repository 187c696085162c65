//! Fits the costs and speeds that a plan assumes to what it took.
//!
//! Afterwards the forecast of that plan is right, and the forecast of a similar plan nearly so.

use std::iter::zip;

use super::evidence::Observation;
use super::profile::{StepProfile, midmean, ratio};
use crate::cost::MeasuredWait;
use crate::graph::PopulationGraph;
use crate::{Carrier, Costs, MeasuredWaits, Plan};

/// A link is poor if its round trip is this many times the usual one.
const POOR_LINK: f64 = 4.0;
/// Quicker round trips than this are mostly the time that threads take to wake, which varies a lot.
const QUICK_ROUND_TRIP_S: f64 = 200e-6;

impl Plan {
    /// The same placement, with costs and speeds that explain the `profile` and what was observed `earlier`.
    pub(super) fn calibrated(
        mut self,
        graph: &PopulationGraph,
        profile: &StepProfile,
        earlier: &[Observation],
    ) -> Self {
        self.costs.rates_hz.clone_from(&profile.rates_hz);
        self.fit_links(profile);
        self.fit_computing(graph, profile, earlier);
        self.fit_waiting(graph, profile);
        self
    }

    /// Assumes the best of the machines that stand by, and of a network that is not in use.
    pub(super) fn forget_idle_machines(&mut self, carrier: Carrier) {
        for (_, machine) in zip(self.working_machines(), &mut self.machines).filter(|(works, _)| !works) {
            *machine = machine.without_handicap();
        }
        if self.working_machine_count() == 1 && self.costs.latency_s > 2.0 * carrier.usual_latency_s() {
            (self.costs.latency_s, self.costs.waits) = (carrier.usual_latency_s(), MeasuredWaits::default());
        }
    }

    fn fit_links(&mut self, profile: &StepProfile) {
        let links =
            || zip(0.., profile.round_trips_s.iter().copied()).filter(|(_, time_s)| time_s.is_finite());
        let usual_s = midmean(links().map(|(_, round_trip_s)| round_trip_s));
        // Pings vary with the load, and the measured waits already hold that. Only another state of the network counts.
        if usual_s > 0.0 && ratio(usual_s / 2.0, self.costs.latency_s) > 2.0 {
            (self.costs.latency_s, self.costs.waits) = (usual_s / 2.0, MeasuredWaits::default());
        }
        for (machine, round_trip_s) in links() {
            let is_poor = round_trip_s > POOR_LINK * usual_s.max(QUICK_ROUND_TRIP_S);
            self.machines[machine].extra_latency_s = if is_poor { round_trip_s - usual_s } else { 0.0 };
        }
    }

    /// What a step took beyond computing was the wait of one coupling: that which explains it with the least factor. The
    /// others waited no longer than the step leaves room for.
    fn fit_waiting(&mut self, graph: &PopulationGraph, profile: &StepProfile) {
        let (forecaster, mut waits) = (self.forecaster(graph), Vec::new());
        let Costs { latency_s, work_factor, .. } = self.costs;
        let machines_s = forecaster.machines_s(&profile.busy_s);
        for coupling in forecaster.couplings(&forecaster.bins(self.layout.segments())) {
            let (lock_step, work_s) = (coupling.lock_step, coupling.busiest_s(&machines_s));
            let links_s = forecaster.poor_link_s(&coupling) + coupling.values_s;
            let room_s = (profile.step_s - work_s - links_s).max(0.0);
            let wait_factor = room_s / lock_step.exposure_s(latency_s, work_s).max(f64::MIN_POSITIVE);
            let is_overrated = forecaster.wait_s(lock_step, work_s) > room_s;
            waits.push((MeasuredWait { lock_step, wait_factor, work_factor }, is_overrated));
        }
        waits.sort_by(|a, b| b.0.wait_factor.total_cmp(&a.0.wait_factor));
        let least = waits.pop();
        for (wait, _) in waits.into_iter().filter(|&(_, is_overrated)| is_overrated).chain(least) {
            self.costs.waits.record(wait);
        }
    }
}
