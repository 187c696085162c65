//! What the records of synapses hold before the model's statements for time 0 have run.

use ranvier_equations::Slot;
use ranvier_model::{ModelError, SynapseEquations};
use ranvier_wiring::{Listing, SynapseTable};

use super::EquationRule;
use super::programs::drawn_items;
use crate::ordered::parameters::SynapseValues;
use crate::ordered::stdp::program::{BoundProgram, in_lanes};
use crate::ordered::stdp::synapses::WEIGHT;

impl EquationRule {
    /// Gives the synapses in a new `table` their `w`, the parameters that differ between them, and the variables that their list has.
    pub(super) fn fill_records(
        &self,
        listing: &Listing,
        equations: &SynapseEquations,
        table: &mut SynapseTable,
    ) -> Result<(), ModelError> {
        for synapse in (0..table.records.len()).take_while(|_| self.numbers.w != WEIGHT) {
            table.records.set_value(synapse, self.numbers.w, table.records.value(synapse, WEIGHT));
        }
        let fill = |table: &mut SynapseTable, number: usize, column: Vec<f64>| {
            column
                .into_iter()
                .enumerate()
                .for_each(|(synapse, it)| table.records.set_value(synapse, number, it));
        };
        let mut values = SynapseValues::new(listing)?;
        for (number, item) in (WEIGHT + 1..).zip(drawn_items(equations)) {
            let (name, value) = &equations.params[item];
            let column = values.take_parameter(table, item as u32, name, value);
            fill(table, number, column);
        }
        for (number, name) in self.variables() {
            values.take_column(name).into_iter().for_each(|column| fill(table, number, column));
        }
        self.check_requirements(listing, equations, table, &values)
    }

    /// Checks each synapse against the requirements that read a column. The model knows only the extremes of a column.
    fn check_requirements(
        &self,
        listing: &Listing,
        equations: &SynapseEquations,
        table: &SynapseTable,
        values: &SynapseValues,
    ) -> Result<(), ModelError> {
        let projection = &listing.network.projections[listing.index];
        let is_listed = |item: usize| projection.column(&equations.params[item].0).is_some();
        for requirement in self.compiled.requirements.iter().filter(|it| it.parameters().any(is_listed)) {
            let program =
                BoundProgram::new(listing.level, &requirement.routine, |slot| self.numbers.of_slot(slot));
            let result = requirement.routine.register_of(Slot::Result).expect("a requirement has a result");
            let mut registers = Vec::new();
            for synapses in in_lanes(0..table.records.len() as u32) {
                program.try_at(0.0, &table.records, &synapses, &mut registers);
                if let Some((&synapse, _)) = synapses.iter().zip(registers[result].0).find(|it| it.1 != 1.0) {
                    let problem = format!("the model requires {}", requirement.text);
                    return Err(values.refusal(table, synapse as usize, &problem));
                }
            }
        }
        Ok(())
    }
}
