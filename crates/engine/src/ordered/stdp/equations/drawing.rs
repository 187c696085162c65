//! The random numbers of `on_pre`. Each is keyed by its synapse and by the spike that has reached that.

use ranvier_random::{Key, Purpose};

use super::EquationRule;
use super::columns::SpacedColumn;
use crate::ordered::stdp::presynaptic::PresynapticSpike;
use crate::ordered::stdp::rows::Slots;
use crate::ordered::stdp::synapses::PlasticSynapses;

/// Among the keys of a projection's passes, `on_pre` has those of a pass with this number.
const ON_PRE: usize = u32::MAX as usize;

impl PlasticSynapses {
    /// Fills those `columns` that are for random numbers, for some `slots` whose synapses take these `spikes`.
    pub(super) fn draw_for_spikes(
        &self,
        rule: &EquationRule,
        spikes: &[PresynapticSpike],
        slots: &Slots,
        columns: &mut [SpacedColumn],
    ) {
        for (&stream, column) in rule.numbers.streams.iter().zip(&mut columns[rule.numbers.draws()]) {
            let mut of_step = None::<(_, Key)>;
            for (part, slots) in slots.by_part() {
                let (before, spike) = (&spikes[..part.spike as usize], &spikes[part.spike as usize]);
                let known = of_step.filter(|it| it.0 == spike.step);
                let (_, mut key) = *of_step
                    .insert(known.unwrap_or_else(|| (spike.step, rule.keys.of(ON_PRE, spike.step, stream))));
                if spike.previous.step == spike.step {
                    let in_step = before.iter().rev().take_while(|it| it.step == spike.step);
                    key = key.child(
                        Purpose::Source,
                        in_step.filter(|it| it.source == spike.source).count() as u32,
                    );
                }
                rule.keys.draw_in_row(key, &self.table, (spike.source, part.synapses()), &mut column[slots]);
            }
        }
    }
}
