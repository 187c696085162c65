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

/// The positions of the weights that have been written. The default, `None`, stands for any.
#[derive(Default)]
pub struct Written(pub Option<Vec<u32>>);

/// The weights of one list. `None` stands for its initial ones.
#[derive(Default)]
pub struct ListState {
    /// As the block's last step left them.
    pub saved: Option<Arc<WeightsByTarget>>,
    /// With the assignments that have come since.
    pub present: Option<Arc<WeightsByTarget>>,
    /// Where the two may differ.
    pub written: Written,
    /// How many assignments have come, once the present weights have been worked out.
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
    pub fn span(&self, places: &Range<usize>) -> Range<usize> {
        let before = |place: usize| self.lengths[..place].iter().map(|&it| it as usize).sum();
        before(places.start)..before(places.end)
    }
}

impl Written {
    /// Once more than one in so many have been written, it is quicker to go through all.
    const SPARSE: usize = 16;

    pub fn none() -> Self {
        Self(Some(Vec::new()))
    }

    /// Adds a `position` among so many in `all`.
    #[inline]
    pub fn add(&mut self, position: u32, all: usize) {
        self.0.take_if(|it| it.len() > all / Self::SPARSE);
        self.0.iter_mut().for_each(|it| it.push(position));
    }

    /// Adds the `later` ones.
    pub fn join(&mut self, later: &Self, all: usize) {
        match &later.0 {
            Some(positions) => positions.iter().for_each(|&position| self.add(position, all)),
            None => self.0 = None,
        }
    }
}

impl ListState {
    /// Makes the present weights the saved ones. If few have been written, both keep their memory, so that neither is copied whole.
    fn take_step(&mut self) {
        let Written(written) = std::mem::replace(&mut self.written, Written::none());
        match (&mut self.saved, &self.present, written) {
            (Some(saved), Some(present), Some(positions)) => {
                for position in positions.into_iter().map(|it| it as usize) {
                    Arc::make_mut(saved).weights[position] = present.weights[position];
                }
            }
            _ => self.saved = self.present.clone(),
        }
        self.applied = self.applied.and(Some(0));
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
            self.lists.values_mut().for_each(ListState::take_step);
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
            (list.applied, list.written, self.are_ahead) = (None, Written::default(), true);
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
