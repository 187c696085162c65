//! When synapses that follow equations catch up with their targets without a spike of their sources.

use std::ops::Range;

use ranvier_model::Step;

use super::StdpInput;
use super::batch::{StdpScratch, Targets};
use super::equations::Event;
use super::projection::{PlasticProjection, Rule};

/// They catch up at one sweep in so many, so that their targets can forget.
pub const SWEEPS_A_CATCH_UP: Step = 4;

impl PlasticProjection {
    /// Takes some `runs` of its synapses, or else all, through an `event` that is not their sources' spike. They are then as far
    /// as they are after the block's step `now`. Those of the built-in rules have no such events.
    pub(super) fn visit(
        &mut self,
        event: Event,
        now: Step,
        runs: Option<&[Range<usize>]>,
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) {
        let Rule::Equations(rule) = self.rule.clone() else { return };
        scratch.rows.cover(runs.unwrap_or(std::slice::from_ref(&(0..self.weights.len()))));
        let at = (now + self.axonal_steps).saturating_sub(self.lookahead);
        self.take_event(&rule, (event, at), targets, scratch, &mut |_, _| ());
    }

    /// Gives it the weights that are assigned after the step `now`.
    pub(super) fn make_assignments(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) {
        if self.assignments.next(now) != now {
            return;
        }
        self.visit(Event::Idle, now, None, targets, scratch);
        let drifting = self.rule.equations().filter(|rule| rule.drifts()).map(|rule| rule.weight);
        let weights = drifting.map_or(&mut self.weights, |number| &mut self.values[number]);
        if let Err((neuron, counts)) = self.assignments.apply(now, &self.table, weights) {
            let kind = crate::FaultKind::MiscountedWeights { projection: self.number, counts };
            self.fault.get_or_insert((now + 1, neuron, kind));
        }
    }
}

impl StdpInput {
    /// Has all synapses catch up, and their targets forget the events that all have seen.
    pub(super) fn catch_up(&mut self) {
        let Some(now) = self.behind.take() else { return };
        let Self { projections, targets, .. } = self;
        let scratch = &mut Box::default();
        for projection in projections.iter_mut() {
            if let Some((number, spare)) = projection.as_if_learning.take() {
                projection.visit(Event::ReadAsIfLearning, now, None, &targets.before(now + 1), scratch);
                projection.as_if_learning = Some((number, std::mem::replace(&mut projection.weights, spare)));
            }
            projection.visit(Event::Read, now, None, &targets.before(now + 1), scratch);
        }
        let reach = projections.iter().map(|it| it.lookahead + it.longest_delay).max().unwrap_or(0);
        for place in 0..targets.archives.all.len() {
            let seen = targets.archives.last_through(place, now.saturating_sub(reach));
            if seen > 0 {
                targets.archives.forget(place, seen);
                targets.variables.forget(place, seen);
            }
        }
    }
}
