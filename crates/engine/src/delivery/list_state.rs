//! The weights of the lists onto one block, as a part of its state.
//!
//! A list that nothing has set has none. Otherwise each target has a list of weights by source, delay and initial weight, in
//! the column that plastic synapses use. As for those, what is saved at the time of an assignment is still without it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{ElementType, NeuronId, NeuronStates, StateColumn};

use crate::StateError;
use crate::columns::{ColumnNames, read_lists};

/// A weight for each synapse onto a block.
#[derive(Clone)]
pub struct WeightsByTarget {
    /// How many each neuron has.
    pub lengths: Vec<u32>,
    /// Neuron after neuron.
    pub weights: Vec<f64>,
}

/// The weights of one list. `None` stands for its initial ones.
#[derive(Default)]
pub struct ListState {
    /// As the block's last step left them.
    pub saved: Option<Arc<WeightsByTarget>>,
    /// With the assignments that have come since.
    pub present: Option<Arc<WeightsByTarget>>,
    /// How many those are, once the present weights have been worked out.
    pub applied: Option<usize>,
    /// Whether it needs saved weights that have not been loaded.
    pub is_incomplete: bool,
}

/// Those of all static lists onto a block.
pub struct ListStates {
    neurons: Range<NeuronId>,
    /// By the index of their projection.
    pub lists: BTreeMap<usize, ListState>,
    /// Whether any list has other present weights than saved ones, or may have.
    pub are_ahead: bool,
}

impl WeightsByTarget {
    /// Where the weights of the neurons at these `places` in the block are.
    fn span(&self, places: &Range<usize>) -> Range<usize> {
        let before = |place: usize| self.lengths[..place].iter().map(|&it| it as usize).sum();
        before(places.start)..before(places.end)
    }
}

impl ListStates {
    /// For the lists with these `indices`, onto a block of `neurons`.
    pub fn new(indices: impl Iterator<Item = usize>, neurons: Range<NeuronId>) -> Self {
        Self {
            neurons,
            lists: indices.map(|index| (index, ListState::default())).collect(),
            are_ahead: false,
        }
    }

    /// The block takes a step, so the present weights are those to save from now on.
    #[inline]
    pub fn take_step(&mut self) {
        if std::mem::take(&mut self.are_ahead) {
            for list in self.lists.values_mut() {
                (list.saved, list.applied) = (list.present.clone(), list.applied.and(Some(0)));
            }
        }
    }

    /// The columns of some of the block's `neurons`.
    pub fn save(&self, neurons: &Range<NeuronId>) -> Vec<StateColumn> {
        let places = self.places(neurons);
        let column = |(index, saved): (usize, &WeightsByTarget)| {
            let bytes = Vec::from_iter(saved.weights[saved.span(&places)].iter().map(|it| it.to_le_bytes()))
                .into_flattened();
            let lengths = saved.lengths[places.clone()].iter().copied();
            StateColumn::of_lists(&column_name(index), ElementType::F64, lengths, bytes)
        };
        self.saved().map(column).collect()
    }

    /// About how large those of the `wanted` neurons are.
    pub fn state_bytes(&self, wanted: &Range<NeuronId>) -> usize {
        let places = self.places(wanted);
        self.saved().map(|(_, saved)| (saved.span(&places).len() + places.len()) * size_of::<f64>()).sum()
    }

    /// Takes over the weights of those of the block's neurons that are in `states`.
    pub fn load(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let is_saved = |index: &usize| states.column(&column_name(*index)).is_some();
        for index in Vec::from_iter(self.lists.keys().copied().filter(is_saved)) {
            let Some(own) = states.slice(&self.neurons) else { break };
            let (lists, places) =
                (read_lists(&own, &column_name(index), f64::from_le_bytes)?, self.places(&own.neurons));
            let list = self.lists.entry(index).or_default();
            let empty =
                || WeightsByTarget { lengths: vec![0; self.neurons.len()], weights: Vec::new() }.into();
            let saved = Arc::make_mut(list.saved.get_or_insert_with(empty));
            saved.weights.splice(saved.span(&places), lists.iter().flatten().copied());
            saved.lengths.splice(places, lists.iter().map(|it| it.len() as u32));
            (list.applied, self.are_ahead) = (None, true);
        }
        Ok(())
    }

    /// An error if a list lacks its saved weights.
    pub fn check_loaded(&self) -> Result<(), StateError> {
        self.lists.iter().find(|(_, list)| list.is_incomplete).map_or(Ok(()), |(&index, _)| {
            Err(StateError::MissingColumn { neuron: self.neurons.start, column: column_name(index) })
        })
    }

    fn saved(&self) -> impl Iterator<Item = (usize, &WeightsByTarget)> {
        self.lists.iter().filter_map(|(&index, list)| Some((index, list.saved.as_deref()?)))
    }

    /// Those of these `neurons` in the block.
    fn places(&self, neurons: &Range<NeuronId>) -> Range<usize> {
        let place =
            |id: NeuronId| (id.clamp(self.neurons.start, self.neurons.end) - self.neurons.start) as usize;
        place(neurons.start)..place(neurons.end)
    }
}

fn column_name(projection: usize) -> String {
    ColumnNames(projection).of("weights")
}
