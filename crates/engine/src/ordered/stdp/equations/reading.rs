//! The variables of synapses between their events.

use ranvier_equations::LANES;
use ranvier_model::{Step, SynapseVariable};

use crate::ordered::stdp::program::Lanes;
use crate::ordered::stdp::projection::PlasticProjection;
use crate::ordered::stdp::synapses::WEIGHT;

impl PlasticProjection {
    /// A `variable` of the synapses with some `numbers`, after the block's step `now`. They must have caught up with that.
    ///
    /// A lazy synapse may have events yet to take, so its variable is as its last one left it.
    pub fn values(
        &self,
        variable: SynapseVariable,
        now: Step,
        numbers: impl Iterator<Item = usize>,
    ) -> Vec<f64> {
        let (records, mut numbers) = (&self.synapses.table.records, numbers.peekable());
        let (SynapseVariable::Other(nth), Some(rule)) = (variable, self.rule.equations()) else {
            return numbers.map(|synapse| records.value(synapse, WEIGHT)).collect();
        };
        // CPUs differ in the bits that they give a NaN.
        let shown = |value: f64| if value.is_nan() { f64::NAN } else { value };
        let wanted = rule.variables[nth];
        let Some(&(result, _)) = rule.idle.changed.iter().find(|it| it.1 == wanted && !rule.is_lazy) else {
            return numbers.map(|synapse| shown(records.value(synapse, wanted))).collect();
        };
        let (mut values, mut registers, mut some) = (Vec::new(), Vec::new(), Vec::new());
        rule.idle.make_room(&mut registers);
        while numbers.peek().is_some() {
            some.splice(.., numbers.by_ref().take(LANES).map(|synapse| synapse as u32));
            rule.idle.read(records, &Lanes::new(some.iter().copied()), &mut registers);
            registers[rule.idle.event_step.expect("an event sets the clock")]
                .0
                .fill(self.synapses.clock_after(now).into());
            rule.idle.run(&mut registers, some.len());
            values.extend(registers[result].0[..some.len()].iter().copied().map(shown));
        }
        values
    }
}
