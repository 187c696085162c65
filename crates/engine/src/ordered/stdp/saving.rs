//! The state of plastic synapses in a checkpoint.
//!
//! The weights and the archived spikes are lists of their target. The last spike of each source is needed by all of
//! its targets, and would triple the size if each had a copy. So a block saves it once, in common columns.

use std::ops::Range;

use ranvier_model::{ElementType, NeuronId, NeuronStates, StateColumn, Synapse};
use ranvier_wiring::{Listing, SynapseTable};

use super::archive::Archive;
use super::decay::TracedSpike;
use super::forgetting::{SYNAPSES_A_SPIKE, USUALLY_AWAITED};
use super::{StdpInput, initial_synapses};
use crate::ordered::columns::{ColumnNames, list_column, read_lists, read_values};
use crate::ordered::pending::PendingEvents;
use crate::{BuildError, StateError};

const WEIGHTS: &str = "weights";
const SOURCES: &str = "sources";
/// The columns for the fields of a [`TracedSpike`], of sources and of targets.
const LAST_SPIKES: [&str; 3] = ["source_steps", "source_traces", "source_slow_traces"];
const ARCHIVES: [&str; 3] = ["spike_steps", "spike_traces", "spike_slow_traces"];
/// What a checkpoint takes for a spike with its traces.
pub const SPIKE_BYTES: usize = 20;
/// The offsets of a target's six lists.
const TARGET_BYTES: usize = 48;

impl StdpInput {
    /// About what a checkpoint takes for so many `synapses` in so many `rows` onto so many `targets`.
    pub fn saved_bytes(synapses: f64, rows: f64, targets: f64) -> f64 {
        synapses * size_of::<f64>() as f64
            + rows * (size_of::<NeuronId>() + SPIKE_BYTES) as f64
            + targets * TARGET_BYTES as f64
    }

    /// The room for the spikes that a sweep usually leaves to a target with so many `synapses`.
    pub fn usual_archive_bytes(synapses: f64) -> f64 {
        (USUALLY_AWAITED as f64 + synapses / SYNAPSES_A_SPIKE as f64) * SPIKE_BYTES as f64
    }

    pub(super) fn column_bytes(&self, places: Range<usize>) -> usize {
        let synapses = self.table.count_onto(&places);
        let pending = self.pending.len() * places.len() / self.archives.len();
        Self::saved_bytes(synapses as f64, synapses.min(self.last_spikes.len()) as f64, places.len() as f64)
            as usize
            + self.archived(places) * SPIKE_BYTES
            + pending * PendingEvents::SAVED_BYTES
    }

    pub(super) fn columns(&mut self, places: Range<usize>) -> Vec<StateColumn> {
        let weights = self.table.save(&self.names.of(WEIGHTS), &self.weights, places.clone());
        let name = |quantity| self.names.of(quantity);
        let archives = || self.archives[places.clone()].iter().map(|archive| &archive.spikes[1..]);
        let rows = self.table.rows_onto(places.clone()).map(|(row, _)| row);
        let rows: Vec<_> = rows.filter(|&row| self.last_spikes[row].step > 0).collect();
        let of_sources = |quantity, element: ElementType, bits: &dyn Fn(usize) -> u64| {
            let bytes =
                rows.iter().flat_map(|&row| bits(row).to_le_bytes().into_iter().take(element.bytes()));
            StateColumn::of_common(&name(quantity), element, Vec::from_iter(bytes))
        };
        let mut columns = vec![
            weights,
            list_column(&name(ARCHIVES[0]), ElementType::U32, archives(), |it| it.step.to_le_bytes()),
            list_column(&name(ARCHIVES[1]), ElementType::F64, archives(), |it| it.trace.to_le_bytes()),
            list_column(&name(ARCHIVES[2]), ElementType::F64, archives(), |it| it.slow.to_le_bytes()),
            of_sources(SOURCES, ElementType::U32, &|row| self.table.sources[row].into()),
            of_sources(LAST_SPIKES[0], ElementType::U32, &|row| self.last_spikes[row].step.into()),
            of_sources(LAST_SPIKES[1], ElementType::F64, &|row| self.last_spikes[row].trace.to_bits()),
            of_sources(LAST_SPIKES[2], ElementType::F64, &|row| self.last_spikes[row].slow.to_bits()),
        ];
        columns.extend(self.pending.save(&self.names, &places));
        columns
    }

    /// Takes over the saved `states`, all of whose neurons must be targets in its table.
    pub(super) fn load_columns(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        if states.has_common_columns() {
            self.load_last_spikes(states)?;
        }
        if states.is_supplement() {
            return Ok(());
        }
        let (names, first) = (self.names, self.table.places_of(&states.neurons).start);
        load_weights(names, &self.table, &mut self.weights, states)?;

        let steps = read_lists(states, &names.of(ARCHIVES[0]), u32::from_le_bytes)?;
        let traces = read_lists(states, &names.of(ARCHIVES[1]), f64::from_le_bytes)?;
        let slow = read_lists(states, &names.of(ARCHIVES[2]), f64::from_le_bytes)?;
        for (archive, ((steps, traces), slow)) in
            self.archives[first..].iter_mut().zip(steps.into_iter().zip(traces).zip(slow))
        {
            *archive = Archive::new(spikes(steps, traces, slow));
        }
        self.pending.load(&names, first, states)
    }

    fn load_last_spikes(&mut self, states: &NeuronStates) -> Result<(), StateError> {
        let names = self.names;
        let last_spikes = spikes(
            read_values(states, &names.of(LAST_SPIKES[0]), u32::from_le_bytes)?,
            read_values(states, &names.of(LAST_SPIKES[1]), f64::from_le_bytes)?,
            read_values(states, &names.of(LAST_SPIKES[2]), f64::from_le_bytes)?,
        );
        for (source, spike) in read_values(states, &names.of(SOURCES), u32::from_le_bytes)?.zip(last_spikes) {
            self.table.row_of(source).into_iter().for_each(|row| self.last_spikes[row] = spike);
        }
        Ok(())
    }
}

/// The synapses of a plastic `listing` by target, source and delay, with the weights that its targets' `states` have.
/// Targets that are not among those have their initial weights.
pub fn saved_synapses(listing: &Listing, states: &[NeuronStates]) -> Result<Vec<Synapse>, BuildError> {
    let stdp = listing.network.projections[listing.index].stdp().expect("the projection is plastic");
    let (table, mut weights) = initial_synapses(listing, stdp)?;
    let own = states.iter().filter_map(|states| states.slice(&table.neurons));
    for states in own.filter(|states| !states.is_supplement()) {
        load_weights(ColumnNames(listing.index), &table, &mut weights, &states)?;
    }
    let mut synapses = vec![Synapse { source: 0, target: 0, weight: 0.0, delay_steps: 0 }; weights.len()];
    table.visit_saved(0..table.neurons.len(), |row, synapse, position| {
        synapses[position] = Synapse {
            source: table.sources[row],
            target: table.neurons.start + NeuronId::from(table.places[synapse]),
            weight: weights[synapse],
            delay_steps: table.delay_steps(synapse),
        };
    });
    Ok(synapses)
}

/// The name of the only column that [`saved_synapses`] needs, for the projection with this `index`.
pub fn weights_column(index: usize) -> String {
    ColumnNames(index).of(WEIGHTS)
}

fn load_weights(
    names: ColumnNames,
    table: &SynapseTable,
    weights: &mut [f64],
    states: &NeuronStates,
) -> Result<(), StateError> {
    table.load(&names.of(WEIGHTS), weights, states).ok_or_else(|| names.missing(WEIGHTS, states))
}

fn spikes(
    steps: impl IntoIterator<Item = u32>,
    traces: impl IntoIterator<Item = f64>,
    slow: impl IntoIterator<Item = f64>,
) -> impl Iterator<Item = TracedSpike> {
    steps.into_iter().zip(traces).zip(slow).map(|((step, trace), slow)| TracedSpike { step, trace, slow })
}
