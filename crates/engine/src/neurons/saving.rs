//! Between the state in memory and the named columns of a checkpoint.

use std::borrow::Cow;
use std::ops::Range;

use ranvier_equations::refractory_step_of;
use ranvier_model::{Dynamics, ElementType, NeuronId, NeuronStates, Population, StateColumn, Step};

use super::Neurons;
use crate::StateError;
use crate::short_term::SourceFactors;

/// The last step of a neuron's refractory period.
const REFRACTORY_THROUGH: &str = "refractory_through";

/// The columns that the neurons of a population save.
pub struct StateSchema {
    /// A model may leave out the last of these, if its parameters keep them at 0.
    variables: Vec<String>,
    has_refractory_through: bool,
}

impl StateSchema {
    pub fn of(dynamics: &Dynamics) -> Self {
        Self {
            variables: dynamics.state_variables().into_iter().map(str::to_owned).collect(),
            has_refractory_through: matches!(dynamics, Dynamics::Iaf(_)),
        }
    }

    fn bytes_each(&self) -> usize {
        self.variables.len() * size_of::<f64>() + usize::from(self.has_refractory_through) * size_of::<Step>()
    }
}

/// The size of one neuron's state in a checkpoint, if it has so many spikes `in_flight`.
pub fn state_bytes(population: &Population, in_flight: f64) -> f64 {
    let slots = population.spike_factors.len();
    (StateSchema::of(&population.dynamics).bytes_each() + SourceFactors::bytes_each(slots)) as f64
        + in_flight * SourceFactors::saved_spike_bytes(slots) as f64
}

impl Neurons {
    /// The state of those of them that are `wanted`.
    pub fn save(&self, wanted: &Range<NeuronId>) -> Option<NeuronStates> {
        let (neurons, places) = self.among(wanted)?;
        let mut columns = Vec::new();
        for (variable, name) in self.schema.variables.iter().enumerate() {
            let values = if variable < self.model.variables() {
                self.state.read_variable(variable, places.clone())
            } else {
                vec![0; places.len() * size_of::<f64>()]
            };
            columns.push(StateColumn::of_values(name, ElementType::F64, values));
        }
        if self.schema.has_refractory_through {
            let steps = self.state.read_refractory_through(places);
            columns.push(StateColumn::of_values(REFRACTORY_THROUGH, ElementType::U32, steps));
        }
        Some(NeuronStates { neurons, columns })
    }

    /// The names of those columns.
    pub fn column_names(&self) -> impl Iterator<Item = String> {
        let refractory = self.schema.has_refractory_through.then(|| REFRACTORY_THROUGH.to_owned());
        self.schema.variables.iter().cloned().chain(refractory)
    }

    pub fn state_bytes(&self, wanted: &Range<NeuronId>) -> usize {
        self.among(wanted).map_or(0, |(neurons, _)| neurons.len() * self.schema.bytes_each())
    }

    /// Says that their initial state does not count, and that each must be [`load`](Self::load)ed.
    pub fn await_state(&mut self) {
        if !self.schema.variables.is_empty() {
            self.unloaded = vec![self.ids.clone()];
        }
    }

    /// Takes over the state of those of them that are in `states`.
    pub fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let Some((neurons, places)) =
            self.among(&states.neurons).filter(|_| !self.schema.variables.is_empty())
        else {
            return Ok(());
        };
        let first = (neurons.start - states.neurons.start) as usize;
        let values_of = |name: &str, element: ElementType| {
            let fits = |column: &&StateColumn| column.element == element && column.list_lengths().is_none();
            let bytes = first * element.bytes()..(first + neurons.len()) * element.bytes();
            let values = states.column(name).filter(fits).and_then(|column| column.values.get(bytes));
            values.ok_or_else(|| StateError::MissingColumn { neuron: neurons.start, column: name.to_owned() })
        };
        for (variable, name) in self.schema.variables.iter().enumerate() {
            let values = match values_of(name, ElementType::F64) {
                Err(_) if name == "refractory.step" => {
                    let left = values_of("refractory.steps_left", ElementType::F64)?.as_chunks().0.iter();
                    left.flat_map(|&it| refractory_step_of(f64::from_le_bytes(it)).to_le_bytes()).collect()
                }
                values => Cow::from(values?),
            };
            if variable < self.model.variables() {
                self.state.write_variable(variable, places.clone(), &values);
            }
        }
        if self.schema.has_refractory_through {
            self.state.write_refractory_through(places, values_of(REFRACTORY_THROUGH, ElementType::U32)?);
        }
        self.mark_loaded(neurons)
    }

    pub fn check_loaded(&self) -> Result<(), StateError> {
        self.unloaded.first().map_or(Ok(()), |neurons| Err(StateError::MissingNeuron(neurons.start)))
    }

    fn mark_loaded(&mut self, neurons: Range<NeuronId>) -> Result<(), StateError> {
        let at = self.unloaded.iter().position(|gap| gap.contains(&neurons.start));
        let at = at.ok_or(StateError::RepeatedNeuron(neurons.start))?;
        let gap = self.unloaded[at].clone();
        if neurons.end > gap.end {
            return Err(StateError::RepeatedNeuron(gap.end));
        }
        let rest = [gap.start..neurons.start, neurons.end..gap.end];
        self.unloaded.splice(at..=at, rest.into_iter().filter(|gap| !gap.is_empty()));
        Ok(())
    }

    /// Those of them that are `wanted`, and their places counted from the first of all.
    fn among(&self, wanted: &Range<NeuronId>) -> Option<(Range<NeuronId>, Range<usize>)> {
        let neurons = self.ids.start.max(wanted.start)..self.ids.end.min(wanted.end);
        let first = (neurons.start - self.ids.start) as usize;
        (!neurons.is_empty()).then(|| (neurons.clone(), first..first + neurons.len()))
    }
}
