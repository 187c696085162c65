//! Every price of the engine, in nanoseconds of one thread on a machine whose cores are all busy.

use serde::{Deserialize, Serialize};

/// Each estimate of the engine is a sum of these, each times a count.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Prices {
    /// One neuron for one step. Each thing that differs from neuron to neuron costs as much again.
    pub neuron_ns: f64,
    /// One addition in the compiled step of one neuron.
    pub instruction_ns: f64,
    /// Taking up a block for a step.
    pub block_ns: f64,
    /// Looking at one of its inputs or tiles, whatever that brings.
    pub input_ns: f64,
    /// Finding an event's weight and adding it to a sum, however it came.
    pub add_ns: f64,
    /// Putting an event, or half a run of stored ones, in a delay buffer.
    pub buffer_ns: f64,
    /// Drawing one random word for a synapse.
    pub word_ns: f64,
    /// Reading a stored synapse.
    pub read_ns: f64,
    /// Finding a procedural row's length.
    pub row_ns: f64,
    /// Finding a target through a random permutation.
    pub permutation_ns: f64,
    /// The wait for memory when a source that has just fired is looked up, in an index and then among its synapses.
    pub miss_ns: f64,
    /// Finding the cells that a source can reach.
    pub near_source_ns: f64,
    /// Drawing a synapse in those, with its rejected candidates.
    pub near_synapse_ns: f64,
    /// Sorting a synapse into fresh memory.
    pub store_ns: f64,
    /// Finding a source's row of plastic synapses in one block.
    pub plastic_row_ns: f64,
    /// Changing a plastic weight and passing it on.
    pub plastic_ns: f64,
    /// What an event takes more if the synapse has equations, however simple they are.
    pub equations_ns: f64,
    /// The same for each unit of their cost.
    pub equation_cost_ns: f64,
    /// Making a plastic synapse.
    pub plastic_build_ns: f64,
}

/// `python -m tools.benchmarks.prices --write` fits these anew.
pub const PRICES: Prices = Prices {
    neuron_ns: 1.3,
    instruction_ns: 0.04,
    block_ns: 600.0,
    input_ns: 150.0,
    add_ns: 1.2,
    buffer_ns: 2.0,
    word_ns: 0.55,
    read_ns: 0.55,
    row_ns: 3.0,
    permutation_ns: 0.9,
    miss_ns: 30.0,
    near_source_ns: 80.0,
    near_synapse_ns: 25.0,
    store_ns: 18.0,
    plastic_row_ns: 24.0,
    plastic_ns: 18.0,
    equations_ns: 3.4,
    equation_cost_ns: 4.5,
    plastic_build_ns: 22.0,
};
