//! Before a pass, all synapses take the events of their targets that have reached them. Mostly few targets have had any.

use ranvier_model::Step;

use super::batch::Targets;
use super::equations::Event;
use super::projection::{PlasticProjection, StdpScratch};

impl PlasticProjection {
    /// Has all synapses catch up, as far as they have when their targets have taken the step `now`.
    pub(super) fn catch_up_for_pass(&mut self, now: Step, targets: &Targets, scratch: &mut StdpScratch) {
        let (synapses, clock) = (&self.synapses, self.synapses.clock_after(now));
        let last = self.passes.as_mut().expect("it has passes").caught_up.replace(clock);
        let Some(rule) = self.rule.equations() else { return };
        let Some(last) = last.filter(|_| rule.programs.on_post.is_some()) else {
            return self.visit(Event::CatchUp, now, None, targets, scratch);
        };
        // The events of these steps may have reached a synapse since the last pass.
        let after = synapses.found_through(last, synapses.longest_delay);
        let through = synapses.found_through(clock, synapses.table.least_delay);
        let (table, places) = (&synapses.table, targets.archives.places_with_spikes(after, through));
        // Picking the synapses of those targets out of their rows would take as long as visiting all (journal/passes.md).
        if table.records.by_target().is_none() && !places.is_empty() {
            return self.visit(Event::CatchUp, now, None, targets, scratch);
        }
        let (caught_up, mut rows) = (rule.caught_up.max(clock), Vec::new());
        for place in places {
            let order = self.synapses.table.records.by_target().expect("it has columns");
            rows.clear();
            rows.extend(order.onto(place).map(|(source, synapse)| (source, synapse..synapse + 1)));
            if !rows.is_empty() {
                self.visit(Event::CatchUp, now, Some(&rows), targets, scratch);
            }
        }
        self.rule.set_caught_up(caught_up);
    }
}
