//! When synapses that follow equations catch up with their targets without a spike of their sources.

use std::ops::Range;

use ranvier_model::Step;

use super::StdpInput;
use super::batch::Targets;
use super::equations::Event;
use super::projection::{PlasticProjection, Rule, StdpScratch};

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
        let Rule::Equations(rule) = &self.rule else { return };
        scratch
            .common
            .rows
            .cover(&self.synapses.table, runs.unwrap_or(std::slice::from_ref(&(0..self.synapses.len()))));
        let at = self.synapses.clock_after(now);
        self.synapses.take_event(
            rule,
            (event, at),
            targets,
            (&mut scratch.common, &mut scratch.equations),
            &mut |_, _| (),
        );
    }

    /// Whether its synapses catch up before their weights are read or set.
    pub(super) fn is_up_to_date_when_read(&self) -> bool {
        self.rule.equations().is_some_and(|rule| !rule.is_lazy)
    }
}

impl StdpInput {
    /// Makes the weights ready to be read.
    pub(super) fn catch_up(&mut self) {
        self.behind.take().into_iter().for_each(|now| self.catch_up_with(now));
    }

    /// Keeps the archives short. Call after each `step`, before anything is sampled or read, so that all see the same.
    pub(super) fn catch_up_to_forget(&mut self, step: Step) {
        let interval = SWEEPS_A_CATCH_UP * self.sweep_steps;
        match self.projections[0].is_up_to_date_when_read() {
            _ if self.projections[0].rule.equations().is_none()
                || step == 0
                || !step.is_multiple_of(interval) => {}
            true => self.catch_up(),
            // Only a lazy synapse whose source has been silent for so long takes any event early.
            false => self.catch_up_with(step - interval),
        }
    }

    /// Has all synapses catch up with the step `now`, and their targets forget the events that all have seen.
    fn catch_up_with(&mut self, now: Step) {
        let Self { projections, targets, .. } = self;
        let scratch = &mut Box::default();
        for projection in projections.iter_mut() {
            projection.visit(Event::Read, now, None, &targets.before(now + 1), scratch);
        }
        let reach = projections.iter().map(|it| it.synapses.reach()).max().unwrap_or(0);
        for place in 0..targets.archives.all.len() {
            let seen = targets.archives.last_through(place, now.saturating_sub(reach));
            if seen > 0 {
                targets.archives.forget(place, seen);
                targets.variables.forget(place, seen);
            }
        }
    }
}
