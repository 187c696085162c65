//! When synapses that follow equations catch up with their targets without a spike of their sources.

use ranvier_model::Step;

use super::StdpInput;
use super::batch::Targets;
use super::equations::{Event, Row, all_rows, in_groups};
use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, Rule, StdpScratch};

/// They catch up at one sweep in so many, so that their targets can forget.
pub const SWEEPS_A_CATCH_UP: Step = 4;

impl PlasticProjection {
    /// Takes the synapses of some `rows`, or else all, through an `event` that is not their sources' spike. They are then as far
    /// as they are after the block's step `now`. Those of the built-in rules have no such events.
    ///
    /// Synapses without a clock cannot remember that only some have caught up. The caller must then [undo](Self::undoing) it.
    pub(super) fn visit(
        &mut self,
        event: Event,
        now: Step,
        rows: Option<&[Row]>,
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) {
        let Some(rule) = self.rule.equations() else { return };
        let event = (event, self.synapses.clock_after(now));
        match rows {
            _ if rule.pass(event.0).is_none() || self.synapses.is_empty() => {}
            Some(rows) => self.visit_rows(event, rows, targets, scratch),
            None if !rule.is_shared => {
                self.visit_rows(event, &[(0, 0..self.synapses.len())], targets, scratch)
            }
            None => {
                for rows in in_groups(all_rows(&self.synapses.table)) {
                    self.visit_rows(event, &rows, targets, scratch);
                }
            }
        }
        if let (Rule::Equations(rule), None) = (&mut self.rule, rows) {
            rule.caught_up = rule.caught_up.max(event.1);
        }
    }

    fn visit_rows(
        &mut self,
        event: (Event, Step),
        rows: &[Row],
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) {
        let (Rule::Equations(rule), StdpScratch { common, equations, .. }) = (&self.rule, scratch) else {
            return;
        };
        if event.0 == Event::Start {
            // No source has fired, and the engine has no table of them yet.
            common.spikes.clear();
            common.spikes.extend(rows.iter().map(|&(source, _)| PresynapticSpike {
                source,
                step: 0,
                previous: Default::default(),
            }));
        } else if rule.is_shared {
            self.last_spikes(rows, &mut common.spikes, &mut common.notes);
        }
        common.rows.cover(&self.synapses.table, rows.iter().map(|it| it.1.clone()));
        self.synapses.take_event(rule, event, targets, (common, equations), &mut |_, _| ());
    }

    /// For each of some `rows`, gives the `spikes` one whose previous spike is the last that the row has taken, and its `notes`.
    pub(super) fn last_spikes(&self, rows: &[Row], spikes: &mut Vec<PresynapticSpike>, notes: &mut Vec<f64>) {
        spikes.clear();
        notes.clear();
        self.sources.of(self.index).spikes_after(
            self.taken_through,
            rows.iter().map(|it| it.0),
            spikes,
            notes,
        );
    }

    /// Does some `work` on the synapses of some `rows`, and then puts their values back as they were.
    pub(super) fn undoing<T>(&mut self, rows: &[Row], work: impl FnOnce(&mut Self) -> T) -> T {
        let count = self.rule.equations().map_or(1, |rule| rule.values());
        let values = || {
            rows.iter()
                .flat_map(|it| it.1.clone())
                .flat_map(|synapse| (0..count).map(move |nth| (synapse, nth)))
        };
        let before =
            Vec::from_iter(values().map(|(synapse, nth)| self.synapses.table.records.value(synapse, nth)));
        let result = work(self);
        values()
            .zip(before)
            .for_each(|((synapse, nth), value)| self.synapses.table.records.set_value(synapse, nth, value));
        result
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
        let (projections, targets) = (&mut self.projections, &mut *self.targets);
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
