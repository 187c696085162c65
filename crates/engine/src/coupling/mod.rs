//! The variables that synapses read from their sources in every step, as gap junctions, graded synapses and rate units do.
//!
//! An engine has one [`ValueHistory`] for each population whose variables are read. The engine's own blocks write their
//! neurons' values there after each step, and its caller adds those of other engines. The values of its own neurons that
//! synapses with a delay have yet to read are saved with those neurons.

mod history;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, NeuronStates, SourceValues, StateColumn, Step};

pub use self::history::{ValueHistory, ValueWriter, WriterProgress};
use crate::StateError;

/// All of an engine's [`ValueHistory`]s.
#[derive(Default)]
pub struct ValueHistories {
    /// By population. There is one if the engine has neurons of it, or reads any.
    of_populations: BTreeMap<usize, Arc<ValueHistory>>,
    /// For each of [`Network::source_variables`].
    variables: Vec<VariablePlace>,
}

struct VariablePlace {
    population: usize,
    /// Its number among the variables of that population's history.
    nth: usize,
    /// Whether any synapses of this engine read it.
    is_read: bool,
}

impl ValueHistories {
    /// For an engine that has these `own` neurons, in order. `read` has the sources of its synapses by the index of their
    /// projection. The values that its neurons have in flight after the step `now` are copied from the `earlier` histories.
    pub fn new(
        network: &Network,
        own: &[Range<NeuronId>],
        read: BTreeMap<usize, Vec<NeuronId>>,
        now: Step,
        earlier: &Self,
    ) -> Self {
        let mut histories = Self::default();
        for variables in network.source_variables().chunk_by(|a, b| a.population == b.population) {
            let population = variables[0].population;
            let all = &network.populations[population].neurons;
            let readers = || read.iter().filter(|it| network.projections[*it.0].source == population);
            histories.variables.extend(variables.iter().enumerate().map(|(nth, variable)| VariablePlace {
                population,
                nth,
                is_read:
                    readers().any(|it| network.projections[*it.0].source_variables.contains(&variable.name)),
            }));
            let own = Vec::from_iter(own.iter().filter(|it| all.contains(&it.start)).cloned());
            let sources = Vec::from_iter(readers().flat_map(|it| it.1).copied());
            if !(own.is_empty() && sources.is_empty()) {
                let history = ValueHistory::new(network, variables, &own, sources);
                earlier.of_populations.get(&population).inspect(|it| history.copy_in_flight(it, now));
                histories.of_populations.insert(population, history.into());
            }
        }
        histories
    }

    pub fn is_empty(&self) -> bool {
        self.of_populations.is_empty()
    }

    pub fn of(&self, population: usize) -> Option<&Arc<ValueHistory>> {
        self.of_populations.get(&population)
    }

    /// See [`Engine::value_sources`](crate::Engine::value_sources).
    pub fn remote_sources(&self) -> Vec<Vec<NeuronId>> {
        let sources = |variable: &VariablePlace| {
            let history = self.of(variable.population).filter(|_| variable.is_read);
            history.map_or_else(Vec::new, |it| it.remote_sources().to_vec())
        };
        self.variables.iter().map(sources).collect()
    }

    /// See [`Engine::read_values`](crate::Engine::read_values).
    pub fn read(&self, variable: usize, stamp: Step, neurons: &[NeuronId], values: &mut Vec<f64>) {
        let VariablePlace { population, nth, .. } = self.variables[variable];
        self.of(population).inspect(|history| history.read(nth, stamp, neurons, values));
    }

    pub fn receive(&self, SourceValues { variable, step, first, values }: &SourceValues) {
        let VariablePlace { population, nth, .. } = self.variables[*variable];
        self.of_populations[&population].write_remote(nth, *step, *first, values);
    }

    /// The columns with the values that some own `neurons` of a `population` have in flight after the step `now`.
    pub fn save(&self, population: usize, neurons: &Range<NeuronId>, now: Step) -> Vec<StateColumn> {
        self.of(population).map_or_else(Vec::new, |history| history.save(neurons, now))
    }

    /// At most what those take for one neuron.
    pub fn saved_bytes_each(&self, population: usize) -> usize {
        self.of(population).map_or(0, |history| history.saved_bytes_each())
    }

    /// Takes over such columns. The `states` must be of own neurons of one `population`.
    pub fn load(&self, population: usize, states: &NeuronStates, now: Step) -> Result<(), StateError> {
        self.of(population).map_or(Ok(()), |history| history.load(states, now))
    }
}
