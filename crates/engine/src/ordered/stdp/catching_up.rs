//! When synapses that follow equations catch up with their targets without a spike of their sources.

use ranvier_model::Step;

use super::StdpInput;
use super::batch::Targets;
use super::equations::Event;
use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, Rule, StdpScratch};
use super::row_groups::{Row, all_rows, in_groups};

/// They catch up at one sweep in so many, so that their targets can forget.
pub const SWEEPS_A_CATCH_UP: Step = 4;
/// Unless they are lazy, they do so only if their targets have kept more than so many events each. In a quiet network the pass would
/// cost more than all spikes.
pub const FEW_EVENTS: usize = 16;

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
            None if event.0 == Event::CatchUp => {
                // A row whose source has fired since then has nothing to take.
                for mut rows in in_groups(all_rows(&self.synapses.table)) {
                    self.last_spikes(&rows, &mut scratch.common.spikes, &mut scratch.common.notes);
                    let mut last = scratch
                        .common
                        .spikes
                        .iter()
                        .map(|it| it.previous_arrival(self.synapses.axonal_steps));
                    rows.retain(|_| last.next() < Some(event.1));
                    self.visit_rows(event, &rows, targets, scratch);
                }
            }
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
        let mut synapses = Vec::new();
        rows.iter().for_each(|row| synapses.extend(row.1.start as u32..row.1.end as u32));
        let mut before =
            vec![vec![0.0; synapses.len()]; self.rule.equations().map_or(1, |rule| rule.values())];
        for (nth, values) in before.iter_mut().enumerate().filter(|it| !it.1.is_empty()) {
            self.synapses.table.records.gather(nth, &synapses, values);
        }
        let result = work(self);
        for (nth, values) in before.iter().enumerate().filter(|it| !it.1.is_empty()) {
            self.synapses.table.records.scatter(nth, &synapses, values);
        }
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
        self.behind.take().into_iter().for_each(|now| self.catch_up_with(Event::Read, now));
    }

    /// Keeps the archives short. Call after each `step`, before anything is sampled or read, so that all see the same.
    pub(super) fn catch_up_to_forget(&mut self, step: Step) {
        let interval = SWEEPS_A_CATCH_UP * self.sweep_steps;
        let is_due = step > 0 && step.is_multiple_of(interval) && self.pairing_steps.is_none();
        let Some(rule) = self.projections[0].rule.equations().filter(|_| is_due) else { return };
        let archives = &self.targets.archives.all;
        // It shows in the weights of lazy synapses, so those do it at times that no layout changes.
        if rule.is_lazy || archives.iter().map(|it| it.len() - 1).sum::<usize>() > FEW_EVENTS * archives.len()
        {
            // Only a synapse whose source has been silent for so long takes any event early.
            self.catch_up_with(Event::CatchUp, step - interval);
        }
    }

    /// Takes all synapses through an `event` after the step `now`, and has their targets forget the events that all have seen.
    ///
    /// Its working space would make the stack frame of each step large.
    #[inline(never)]
    fn catch_up_with(&mut self, event: Event, now: Step) {
        let (projections, targets) = (&mut self.projections, &mut *self.targets);
        let scratch = &mut Box::default();
        for projection in projections.iter_mut() {
            projection.visit(event, now, None, &targets.before(now + 1), scratch);
        }
        let reach = projections.iter().map(|it| it.synapses.reach()).max().unwrap_or(0);
        // The variables that a target holds go on from its last event, so that stays.
        let kept = usize::from(targets.variables.shared.iter().any(|it| it.is_used));
        for place in 0..targets.archives.all.len() {
            let seen = targets.archives.last_through(place, now.saturating_sub(reach)).saturating_sub(kept);
            if seen > 0 {
                targets.archives.forget(place, seen);
                targets.variables.forget(place, seen);
            }
        }
    }
}
