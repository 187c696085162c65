//! The windows that have run under the present plan, and how other plans would have done in them.

use super::backoff::Cause;
use super::calibration::Unknown;
use super::profile::{StepProfile, ratio};
use crate::Plan;
use crate::graph::PopulationGraph;
use crate::placement::Layout;

/// Costs are fitted to so many windows, and to more of them while the challengers stay ahead.
const FEW_WINDOWS: usize = 3;
const MOST_WINDOWS: usize = 24;
/// A window whose steps differ from the last one's by this factor marks an abrupt change.
const ABRUPT: f64 = 1.5;
/// A move has done harm if each of the first few windows after it is this many times as slow as those before it.
const HARM: f64 = 1.1;

pub(super) struct PlanHistory {
    pub plan: Plan,
    /// What calibration starts from, and what it has yet to find out.
    pub prior: Plan,
    unknown: Unknown,
    first: StepProfile,
    recent: Vec<StepProfile>,
    /// The best layout for the recent windows, which the next window puts to the test.
    pub challenger: Option<Layout>,
    /// The time that challengers would have saved since they were last behind.
    pub lead_s: f64,
    /// That of the first proposal, which is the one that will be taken up.
    pub proposed: Option<Cause>,
    /// The layout before this one and its typical step, until a window shows that the move did no harm.
    fallback: Option<(Layout, StepProfile)>,
}

impl PlanHistory {
    /// `earlier` is the history of the plan before.
    pub fn new(plan: &Plan, first: &StepProfile, earlier: Option<Self>) -> Self {
        let is_way_back = |it: &Self| {
            it.proposed == Some(Cause::Times) && it.fallback.is_none() && it.plan.ranks() == plan.ranks()
        };
        Self {
            plan: plan.clone(),
            prior: plan.clone(),
            unknown: Unknown::CostsAndSpeeds,
            first: first.clone(),
            recent: Vec::new(),
            challenger: None,
            lead_s: 0.0,
            proposed: None,
            fallback: earlier
                .filter(is_way_back)
                .map(|it| (it.plan.layout, StepProfile::typical(&it.recent))),
        }
    }

    /// Adds a window in which the challenger would have saved `saved_s`, which may be negative. Gives the plan as the
    /// recent windows show it to be.
    pub fn push(&mut self, graph: &PopulationGraph, profile: StepProfile, mut saved_s: f64) -> Plan {
        let work = |it: &StepProfile| it.operations.iter().sum::<f64>();
        self.fallback.take_if(|(_, before)| {
            profile.step_s < HARM * before.step_s || work(&profile) > HARM * work(before)
        });
        // After calm, an abrupt change makes the earlier windows useless. It also favours a challenger only by chance.
        let last = self.recent.last().filter(|_| self.recent.len() >= FEW_WINDOWS).unwrap_or(&profile);
        let has_other_rates = profile.has_other_rates(last);
        if has_other_rates || ratio(profile.step_s, last.step_s) > ABRUPT {
            (self.recent, saved_s) = (Vec::new(), saved_s.min(0.0));
        }
        if has_other_rates {
            (self.prior.costs.corrections, self.unknown) = (Vec::new(), Unknown::Costs);
        }
        self.lead_s = (self.lead_s + saved_s).max(0.0);
        self.recent.push(profile);
        let kept = if self.lead_s > 0.0 { MOST_WINDOWS } else { FEW_WINDOWS };
        self.recent.drain(..self.recent.len().saturating_sub(kept));

        let present = self.calibrated(graph, &StepProfile::typical(&self.recent));
        if self.unknown == Unknown::CostsAndSpeeds && self.recent.len() == FEW_WINDOWS {
            (self.prior, self.unknown) = (present.clone(), Unknown::Speeds);
        }
        present
    }

    /// The plan as a `profile` shows it to be.
    pub fn calibrated(&self, graph: &PopulationGraph, profile: &StepProfile) -> Plan {
        self.prior.clone().calibrated(graph, profile, self.unknown)
    }

    /// The plan with all that is known for sure. A single window may be an accident.
    pub fn learnt(&self, graph: &PopulationGraph) -> Plan {
        if self.recent.len() > 1 {
            self.calibrated(graph, &StepProfile::typical(&self.recent))
        } else {
            self.prior.clone()
        }
    }

    pub fn cause(&self) -> Cause {
        if StepProfile::typical(&self.recent).has_other_rates(&self.first) {
            Cause::Rates
        } else {
            Cause::Times
        }
    }

    /// The layout before this one, if the move has done harm.
    pub fn way_back(&self) -> Option<&Layout> {
        let is_judged = self.recent.len() >= FEW_WINDOWS && self.cause() == Cause::Times;
        self.fallback.as_ref().filter(|_| is_judged).map(|(layout, _)| layout)
    }
}
