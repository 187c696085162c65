//! The engine's own plan: blocks and their threads, ring or buckets, stored or drawn.

mod cut;
mod memory;

use std::cmp::Reverse;
use std::ops::Range;

use ranvier_model::{Dynamics, Network, NeuronId, Rule};

pub use memory::{Footprint, footprint};

use crate::Config;
use crate::inbox::{Gate, Quantum};
use crate::wiring::{self, Tiling};

/// The share of a core's cache that a thread's rings may take. Its twin hyperthread needs as much.
const SHARE_OF_CACHE: f64 = 0.25;
/// Beyond the cache, a ring still wins when each of its lines takes this many events in a step.
const DENSE_EVENTS_PER_LINE: f64 = 2.0;

pub struct BlockLayout {
    pub thread: usize,
    pub population: usize,
    pub neurons: Range<NeuronId>,
    pub channels: u32,
    pub quantum: Quantum,
    pub gates: Vec<Gate>,
    pub inputs: Vec<Input>,
}

/// One projection onto a block.
pub struct Input {
    pub projection: usize,
    /// An index into the block's gates. A list has none.
    pub port: usize,
    pub stored: bool,
    /// Those that end on the block, and those of all the tiles that it touches.
    synapses: f64,
    synapses_drawn: f64,
    events_per_step: f64,
}

/// Lays out the `owned` neurons.
pub fn blocks(network: &Network, owned: &[Range<NeuronId>], config: &Config) -> Vec<BlockLayout> {
    let mut blocks = all_drawn(network, owned, config);
    memory::choose_stored(network, &mut blocks, config, config.synapses);
    // A thread's small blocks come last, where others can take them and so even out the round.
    blocks.sort_by_key(|block| (block.thread, Reverse(block.neurons.len())));
    blocks
}

fn all_drawn(network: &Network, owned: &[Range<NeuronId>], config: &Config) -> Vec<BlockLayout> {
    let incoming = crate::config::incoming(network);
    let cuts = cut::blocks(network, &incoming, owned, config);
    let (mut blocks, cache_bytes) = (Vec::new(), crate::hints::cache_bytes());
    for cuts in cuts.chunk_by(|a, b| a.thread == b.thread) {
        let neurons: usize = cuts.iter().map(|cut| cut.neurons.len()).sum();
        let cache_each = SHARE_OF_CACHE * cache_bytes / neurons as f64;
        blocks.extend(
            cuts.iter()
                .map(|cut| BlockLayout::new(network, &incoming[cut.population], cut, cache_each, config)),
        );
    }
    blocks
}

impl BlockLayout {
    /// `cache_each` is the bytes of cache that each of the thread's neurons can have.
    fn new(network: &Network, incoming: &[usize], cut: &cut::Cut, cache_each: f64, config: &Config) -> Self {
        let population = &network.populations[cut.population];
        let channels = match &population.dynamics {
            Dynamics::Iaf(iaf) => crate::neurons::channels(iaf) as u32,
            _ => 1,
        };
        let first = population.neurons.start;
        let (mut gates, mut inputs) = (Vec::<Gate>::new(), Vec::new());
        for &index in incoming {
            let (projection, tiling) = (&network.projections[index], Tiling::new(network, 0, index));
            let tiles = tiling.covering(&(cut.neurons.start - first..cut.neurons.end - first));
            let synapses = tiling.mean_indegree * cut.neurons.len() as f64;
            let synapses_drawn = tiling.mean_indegree
                * f64::from(tiling.targets_before(tiles.end) - tiling.targets_before(tiles.start));
            let events_per_step = synapses * config.spikes_per_step(network, projection.source);

            let reach = wiring::longest_delay(network, projection) + population.input_lag_steps();
            let slots = f64::from(reach.next_power_of_two());
            let slots_in_use = projection.delay_ms.quantile(0.99) / network.dt_ms + 2.0;
            let in_cache = slots * 8.0 * f64::from(channels) <= cache_each;
            let lines_in_use = slots_in_use * cut.neurons.len() as f64 / 8.0;
            let dense = events_per_step >= DENSE_EVENTS_PER_LINE * lines_in_use && slots < 8.0 * slots_in_use;
            let through_ring = in_cache || dense;
            let gate = Gate { weight: projection.weight, through_ring, reach };
            let port = if matches!(projection.rule, Rule::List(_)) {
                usize::MAX
            } else {
                port_for(gate, &mut gates)
            };
            let stored = !wiring::can_be_drawn(projection);
            inputs.push(Input { projection: index, port, stored, synapses, synapses_drawn, events_per_step });
        }
        let quantum = Quantum::new(network, incoming);
        Self {
            thread: cut.thread,
            population: cut.population,
            neurons: cut.neurons.clone(),
            channels,
            quantum,
            gates,
            inputs,
        }
    }
}

fn port_for(wanted: Gate, gates: &mut Vec<Gate>) -> usize {
    let alike = gates.iter().position(|gate| Gate { reach: wanted.reach, ..*gate } == wanted);
    let port = alike.unwrap_or_else(|| {
        gates.push(wanted);
        gates.len() - 1
    });
    gates[port].reach = gates[port].reach.max(wanted.reach);
    port
}
