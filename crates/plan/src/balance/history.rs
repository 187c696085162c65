//! The windows that have run under the present plan, and how other plans would have done in them.

use std::ops::Range;

use ranvier_model::Step;

use super::backoff::Cause;
use super::charges::Ledger;
use super::evidence::Observation;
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
/// Calibration draws on so many observations of earlier plans and rates.
const MOST_OBSERVATIONS: usize = 5;

pub(super) struct PlanHistory {
    pub plan: Plan,
    /// What calibration starts from.
    pub prior: Plan,
    /// One for each plan of these machines, and for each abrupt change under it.
    observations: Vec<Observation>,
    /// One for each of the [grounds](super::laggards::Grounds) for relieving a machine.
    pub ledgers: [Ledger; 2],
    first: StepProfile,
    /// Those since the last abrupt change, and how many of them are recent.
    windows: Vec<StepProfile>,
    recent: usize,
    /// The best layout for the recent windows, which the next window puts to the test.
    pub challenger: Option<Layout>,
    /// The time that challengers would have saved since they were last behind.
    lead_s: f64,
    /// That of the first proposal, which is the one that will be taken up.
    pub proposed: Option<Cause>,
    /// The first few layouts that it has proposed, for any cause.
    pub proposals: Vec<Layout>,
    /// The layout before this one and its typical step, until a window shows that the move did no harm.
    fallback: Option<(Layout, StepProfile)>,
}

impl PlanHistory {
    /// `earlier` is the history of the plan before.
    pub fn new(plan: &Plan, first: &StepProfile, mut earlier: Option<Self>) -> Self {
        // Any other plan may be for other machines.
        let proposer = earlier.as_mut().filter(|it| it.proposals.contains(&plan.layout));
        let observations = proposer.map(|it| std::mem::take(&mut it.observations)).unwrap_or_default();
        let is_way_back = |it: &Self| {
            it.proposed == Some(Cause::Times) && it.fallback.is_none() && it.plan.ranks() == plan.ranks()
        };
        Self {
            plan: plan.clone(),
            prior: plan.clone(),
            observations,
            proposals: Vec::new(),
            ledgers: Default::default(),
            first: first.clone(),
            windows: Vec::new(),
            recent: 0,
            challenger: None,
            lead_s: 0.0,
            proposed: None,
            fallback: earlier.filter(is_way_back).map(|it| (it.plan.layout.clone(), it.typical())),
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
        let last = self.windows.last().filter(|_| self.windows.len() >= FEW_WINDOWS).unwrap_or(&profile);
        let has_other_rates = profile.has_other_rates(last);
        if has_other_rates || ratio(profile.step_s, last.step_s) > ABRUPT {
            (self.windows, saved_s) = (Vec::new(), saved_s.min(0.0));
        }
        if has_other_rates {
            self.observations.iter_mut().for_each(|it| it.has_present_rates = false);
        }
        // The first window had no challenger, and has lost as much as the second shows.
        let weight = if self.windows.len() == 1 { 2.0 } else { 1.0 };
        self.lead_s = (self.lead_s + weight * saved_s).max(0.0);
        self.windows.push(profile);
        let has_settled = self.windows.len() == FEW_WINDOWS;
        self.windows.drain(..self.windows.len().saturating_sub(MOST_WINDOWS));
        let while_ahead = if self.lead_s > 0.0 { self.recent + 1 } else { 0 };
        self.recent = while_ahead.max(FEW_WINDOWS).min(self.windows.len());

        let typical = self.typical();
        let present = self.calibrated(graph, &typical);
        if has_settled {
            self.observations.push(Observation::new(graph, &self.plan, &typical, &self.observations));
            self.observations.drain(..self.observations.len().saturating_sub(MOST_OBSERVATIONS));
        }
        present
    }

    /// How many it has of the present conditions.
    pub fn windows(&self) -> usize {
        self.windows.len()
    }

    /// The steps of those.
    pub fn steps(&self) -> Range<Step> {
        self.windows[0].steps.start..self.windows[self.windows.len() - 1].steps.end
    }

    fn typical(&self) -> StepProfile {
        StepProfile::typical(&self.windows[self.windows.len() - self.recent..])
    }

    /// The plan as a `profile` shows it to be.
    pub fn calibrated(&self, graph: &PopulationGraph, profile: &StepProfile) -> Plan {
        self.prior.clone().calibrated(graph, profile, &self.observations)
    }

    /// The plan with all that is known for sure. A single window may be an accident.
    pub fn learnt(&self, graph: &PopulationGraph) -> Plan {
        if self.windows.len() > 1 {
            self.calibrated(graph, &StepProfile::typical(&self.windows))
        } else {
            self.prior.clone()
        }
    }

    /// Whether challengers have saved so much. The window of an abrupt change has yet to be confirmed.
    pub fn has_lost(&self, time_s: f64) -> bool {
        self.lead_s >= time_s && self.windows.len() > 1
    }

    pub fn cause(&self) -> Cause {
        if self.typical().has_other_rates(&self.first) { Cause::Rates } else { Cause::Times }
    }

    /// The layout before this one, if the move has done harm.
    pub fn way_back(&self) -> Option<&Layout> {
        let is_judged = self.windows.len() >= FEW_WINDOWS && self.cause() == Cause::Times;
        self.fallback.as_ref().filter(|_| is_judged).map(|(layout, _)| layout)
    }
}
