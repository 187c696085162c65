//! A variable of chosen synapses just after each spike of their source, as NEST's `weight_recorder` has it.
//!
//! Each synapse gives two samples of its target, in the step in which it takes the spike: its source's number, and its value.
//! Those of one target are in the order in which its synapses are saved, so they do not depend on the blocks. Several spikes
//! of one source and step count as one.

use ranvier_model::{Network, NeuronId, Projection, Sample, Step, SynapseVariable, View, WeightRecord};
use ranvier_wiring::SynapseTable;

use super::presynaptic::PresynapticSpike;
use super::row_groups::{Row, as_rows};

pub struct SpikeProbe {
    /// The number by which the store knows its samples.
    pub number: usize,
    /// In order, until the engine takes them.
    pub samples: Vec<Sample>,
    pub variable: SynapseVariable,
    /// The chosen neurons at each end, with the first neuron of their population.
    sources: (View, NeuronId),
    targets: (View, NeuronId),
    /// The chosen sources whose spikes the synapses take in the present step.
    due: Vec<NeuronId>,
}

impl SpikeProbe {
    pub fn new(network: &Network, projection: &Projection, record: &WeightRecord, number: usize) -> Self {
        let first = |population: usize| network.populations[population].neurons.start;
        Self {
            number,
            samples: Vec::new(),
            variable: record.variable,
            sources: (record.sources.clone(), first(projection.source)),
            targets: (record.targets.clone(), first(projection.target)),
            due: Vec::new(),
        }
    }

    /// Takes note of the `spikes` that the synapses take in the present step.
    pub fn note(&mut self, spikes: &[PresynapticSpike]) {
        self.due.extend(spikes.iter().map(|it| it.source).filter(|&it| has(&self.sources, it)));
    }

    /// The chosen synapses of a `table` that those spikes have passed.
    pub fn take_rows(&mut self, table: &SynapseTable) -> Vec<Row> {
        self.due.sort_unstable();
        self.due.dedup();
        let synapses = self.due.drain(..).flat_map(|source| table.row(source).map(move |it| (source, it)));
        as_rows(synapses.filter(|it| has(&self.targets, target_of(table, it.1))))
    }

    /// Keeps the `values` that the synapses of those `rows` have after this `step`.
    pub fn keep(&mut self, step: Step, table: &SynapseTable, rows: &[Row], values: &[f64]) {
        let first = self.samples.len();
        let synapses = rows.iter().flat_map(|(source, row)| row.clone().map(|it| (*source, it)));
        for ((source, synapse), &value) in synapses.zip(values) {
            let neuron = target_of(table, synapse);
            self.samples.extend([source.into(), value].map(|value| Sample { step, neuron, value }));
        }
        self.samples[first..].sort_by_key(|it| it.neuron);
    }
}

fn has((chosen, first): &(View, NeuronId), neuron: NeuronId) -> bool {
    chosen.position(neuron - first).is_some()
}

fn target_of(table: &SynapseTable, synapse: usize) -> NeuronId {
    table.neurons.start + table.place(synapse) as NeuronId
}
