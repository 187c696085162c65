//! The order in which NEST's volume transmitter gives synapses their events.
//!
//! At the end of each `deliver_interval` it brings them up to the present, although they have yet to see their sources'
//! spikes within the latency. Such a *late* spike takes its synapses back in time. They then get the targets' later spikes
//! again, and not the modulator's.

use ranvier_model::Step;

use super::batch::Targets;
use super::decay::TracedSpike;
use super::equations::Event;
use super::presynaptic::PresynapticSpike;
use super::projection::{PlasticProjection, Rule, StdpScratch};
use crate::ordered::RecentSpikes;

impl PlasticProjection {
    /// How many spikes of the modulator the synapses take in their own time, before the block's `coming` step.
    pub(super) fn due_modulations(&self, sources: &RecentSpikes, coming: Step) -> usize {
        let rule =
            self.rule.equations().filter(|_| self.end_passed(self.synapses.clock_after(coming)).is_none());
        rule.map_or(0, |rule| rule.modulations(sources, coming))
    }

    /// If an interval ends with the coming step, takes all synapses there. They run `on_pre`, and pass nothing on.
    pub(super) fn end_interval(
        &mut self,
        sources: &RecentSpikes,
        targets: &Targets,
        scratch: &mut StdpScratch,
    ) {
        let (end, latency) = (targets.coming, self.synapses.lookahead);
        if !self.deliver_steps.is_some_and(|steps| end.is_multiple_of(steps)) {
            return;
        }
        for now in end + 1..=end.saturating_add(latency) {
            if let Some(spikes @ 1..) = self.rule.equations().map(|rule| rule.modulations(sources, now)) {
                self.visit(Event::Modulator(spikes), now, None, targets, scratch);
            }
        }
        scratch.common.spikes.clear();
        scratch.common.spikes.push(PresynapticSpike {
            source: 0,
            step: end,
            previous: TracedSpike::default(),
        });
        scratch.common.rows.cover(&self.synapses.table, std::iter::once(0..self.synapses.len()));
        self.take_in_silence(&[(Event::Pre, end)], targets, scratch);
    }

    /// If the spikes in the `scratch` are late, shows their synapses which of the targets' spikes they have had too soon.
    /// They run `on_pre`, and then go once more from just before that step to the end of the interval.
    pub(super) fn probe_late_spikes(&mut self, targets: &Targets, scratch: &mut StdpScratch) {
        let Some(step) = scratch.common.spikes.first().map(|it| it.step) else { return };
        let Some(end) = self.end_passed(step) else { return };
        let all = scratch.common.spikes.clone();
        scratch.common.spikes.retain(|it| it.previous.step != step);
        scratch.common.rows.find(&self.synapses.table, &scratch.common.spikes);
        self.take_in_silence(
            &[(Event::Pre, step), (Event::Idle, step - 1), (Event::Idle, end)],
            targets,
            scratch,
        );
        scratch.common.spikes = all;
        scratch.common.rows.find(&self.synapses.table, &scratch.common.spikes);
    }

    /// The end of the interval to which the synapses have been taken before the spikes of this `step` reach them, if any.
    fn end_passed(&self, step: Step) -> Option<Step> {
        step.checked_next_multiple_of(self.deliver_steps?).filter(|end| end - step < self.synapses.lookahead)
    }

    fn take_in_silence(&mut self, events: &[(Event, Step)], targets: &Targets, scratch: &mut StdpScratch) {
        let Rule::Equations(rule) = &self.rule else { return };
        for &event in events {
            let room = (&mut scratch.common, &mut scratch.equations);
            self.synapses.take_event(rule, event, targets, room, &mut |_, _| ());
        }
    }
}
