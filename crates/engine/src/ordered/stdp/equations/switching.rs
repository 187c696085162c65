//! Switching `learning` on or off, for synapses whose weight has a derivative.
//!
//! The switch is an event. It takes the synapses to its step under the old setting and sets their clocks, so the new setting holds
//! from then on, and not from each synapse's last event.
//!
//! A saved state says which setting it was computed with. If it is loaded into a network with the other, the switch waits for the
//! next step, as an assignment does. Until then the state is read and saved as it came, so a setting that is changed and
//! changed back without a step between leaves no trace.

use ranvier_model::{ElementType, NeuronStates, StateColumn, Step};

use super::{EquationRule, LearningSetting};
use crate::StateError;
use crate::columns::{ColumnNames, read_values};
use crate::ordered::stdp::program::{BoundProgram, in_lanes};
use crate::ordered::stdp::synapses::{PlasticSynapses, WEIGHT};

/// The column that has 1 for each target if its synapses were learning, and else 0.
const LEARNING: &str = "learning";

impl LearningSetting {
    /// The column of the projection with this `index`, for so many `targets`.
    pub fn setting_column(&self, index: usize, targets: usize) -> StateColumn {
        let values = u32::from(self.was_learning).to_le_bytes().repeat(targets);
        StateColumn::of_values(&ColumnNames(index).of(LEARNING), ElementType::U32, values)
    }

    /// Takes the setting over from some `states`, and says whether the synapses were learning. All states of one step agree in it.
    pub fn load_setting(&mut self, index: usize, states: &NeuronStates) -> Result<bool, StateError> {
        let name = ColumnNames(index).of(LEARNING);
        self.was_learning = match states.column(&name) {
            Some(_) => read_values(states, &name, u32::from_le_bytes)?.next() == Some(1),
            None => self.was_learning_of_old,
        };
        Ok(self.was_learning)
    }
}

impl EquationRule {
    fn waiting_switch(&self) -> Option<&LearningSetting> {
        self.learning.as_ref().filter(|it| it.was_learning != it.is_learning)
    }

    /// The event at which nothing happens, under the setting that has held since the synapses' last events.
    pub fn idle_since_last_event(&self) -> &BoundProgram {
        let before_switch = self.waiting_switch().and(self.programs.idle_before_switch.as_ref());
        before_switch.unwrap_or(&self.programs.plain_idle)
    }

    /// Call when all synapses have been [switched](PlasticSynapses::switch_learning).
    pub fn end_switch(&mut self) {
        self.learning.iter_mut().for_each(|it| it.was_learning = it.is_learning);
    }
}

impl PlasticSynapses {
    /// If a switch waits, takes the synapses with some `numbers` through it. They must be as they were loaded, after the step `now`.
    #[inline]
    pub(in crate::ordered::stdp) fn switch_learning(
        &mut self,
        rule: &EquationRule,
        now: Step,
        numbers: impl Iterator<Item = usize>,
    ) {
        let Some(LearningSetting { is_learning, .. }) = rule.waiting_switch() else { return };
        let (idle, new_idle) = (rule.idle_since_last_event(), &rule.programs.plain_idle);
        let (at, records) = (f64::from(self.clock_after(now)), &mut self.table.records);
        // Once the weight stands still, the clock matters only to the other variables. Unless they follow the weight, it can stay.
        let sets_clocks = *is_learning || rule.is_weight_followed();
        let mut registers = Vec::new();
        for synapses in in_lanes(numbers.map(|it| it as u32)) {
            let all = synapses.iter().map(|&it| it as usize);
            // The end of a `deliver_interval` may have taken a synapse beyond this step. Such a synapse comes back under the old
            // setting, and returns under the new one, since its clock also says which events of its target it has taken.
            let clocks = all.clone().map(|synapse| (synapse, records.value(synapse, rule.numbers.clock)));
            let ahead = Vec::from_iter(clocks.filter(|&(_, clock)| sets_clocks && clock > at));
            if sets_clocks {
                idle.try_at(at, records, &synapses, &mut registers);
                idle.write(records, &synapses, &registers);
            }
            all.for_each(|synapse| {
                records.set_value(synapse, rule.numbers.w, records.value(synapse, WEIGHT))
            });
            for (synapse, clock) in ahead {
                let lane = [synapse as u32];
                new_idle.try_at(clock, records, &lane, &mut registers);
                new_idle.write(records, &lane, &registers);
            }
        }
    }
}
