//! What delivery costs, in nanoseconds of one thread. Every constant of the engine's cost model is in this file.

use std::ops::Range;

use ranvier_model::{Network, NeuronId};

use crate::Config;
use crate::delivery::InputSpec;
use crate::wiring::{Bands, TargetRule, Tiling};

/// One neuron for one step.
pub const NEURON_NS: f64 = 1.3;
/// Finding an event's weight and adding it to a sum, however it came.
const ADD_NS: f64 = 1.2;
/// Putting an event in a delay buffer, and taking it out.
const BUFFER_NS: f64 = 2.0;
/// Finding a procedural row's length, and listing its synapses.
const DRAW_ROW_NS: f64 = 3.0;
/// The random words of a synapse whose delay is that of its band, and those of one with a delay of its own.
const DRAW_SINGLE_NS: f64 = 0.6;
const DRAW_REST_NS: f64 = 1.6;
/// Reading a random permutation for a synapse's target.
const PERMUTE_NS: f64 = 2.0;
/// Finding out that a synapse of a group belongs to another of its sources.
const MEMBER_NS: f64 = 0.9;
/// The wait for memory when a source that has just fired is looked up, in an index and then among its synapses.
const MISS_NS: f64 = 30.0;
/// Reading a stored row whose source was looked up before, and reading one of its synapses.
const READ_ROW_NS: f64 = 3.0;
const READ_NS: f64 = 0.4;
/// Sorting a synapse into fresh memory at build.
const STORE_NS: f64 = 8.0;

/// The time that `spec` takes in a step on `block`, as it is laid out.
pub fn step_ns(network: &Network, spec: &InputSpec, block: &Range<NeuronId>, config: &Config) -> f64 {
    let spike_ns = match &spec.tiling {
        Some(tiling) if !spec.stored => procedural_spike_ns(network, spec, tiling, block),
        _ => stored_spike_ns(network, spec, block.len()),
    };
    spikes_per_step(network, spec, config) * spike_ns
}

/// The time that a cut at the neuron `offset` of the population adds to a step, on both sides of it together.
pub fn cut_ns(network: &Network, spec: &InputSpec, offset: u32, block_len: usize, config: &Config) -> f64 {
    let spike_ns = match &spec.tiling {
        Some(tiling) if !spec.stored && offset.is_multiple_of(tiling.width) => 0.0,
        // Both sides have to draw the whole tile.
        Some(tiling) if !spec.stored => draw_ns(tiling, 1, tiling.targets_of(offset / tiling.width).len()),
        _ => MISS_NS + READ_ROW_NS * spec.stored_bands(network, block_len).shares.len() as f64,
    };
    spikes_per_step(network, spec, config) * spike_ns
}

/// How much sooner the run ends, build included, if the synapses of `spec` onto `block` are stored.
pub fn saved_by_storing_ns(
    network: &Network,
    spec: &InputSpec,
    block: &Range<NeuronId>,
    config: &Config,
) -> f64 {
    let Some(tiling) = &spec.tiling else { return 0.0 };
    let spikes = spikes_per_step(network, spec, config) * f64::from(config.steps_left);
    let saved_ns =
        procedural_spike_ns(network, spec, tiling, block) - stored_spike_ns(network, spec, block.len());
    let (tiles, targets) = covered(network, spec, tiling, block);
    let build_ns = draw_ns(tiling, tiles, targets) + STORE_NS * tiling.mean_row(block.len());
    spikes * saved_ns - f64::from(tiling.sources) * build_ns
}

pub fn spikes_per_step(network: &Network, spec: &InputSpec, config: &Config) -> f64 {
    config.spikes_per_step(network, network.projections[spec.projection].source)
}

/// The mean number of synapses that a source has on so many `targets`.
pub fn mean_row(network: &Network, spec: &InputSpec, targets: usize) -> f64 {
    let projection = &network.projections[spec.projection];
    let [all_sources, all_targets] =
        [projection.source, projection.target].map(|at| network.populations[at].neurons.len() as f64);
    network.expected_synapses(projection) / all_sources / all_targets * targets as f64
}

/// How many tiles hold any of `block`, and how many targets they have.
pub fn covered(
    network: &Network,
    spec: &InputSpec,
    tiling: &Tiling,
    block: &Range<NeuronId>,
) -> (usize, usize) {
    let first = network.populations[network.projections[spec.projection].target].neurons.start;
    let tiles = tiling.covering(&(block.start - first..block.end - first));
    (tiles.len(), (tiling.targets_before(tiles.end) - tiling.targets_before(tiles.start)) as usize)
}

fn procedural_spike_ns(network: &Network, spec: &InputSpec, tiling: &Tiling, block: &Range<NeuronId>) -> f64 {
    let (tiles, targets) = covered(network, spec, tiling, block);
    draw_ns(tiling, tiles, targets) + add_ns(&tiling.bands, tiling.mean_row(block.len()))
}

/// Drawing all of one source's synapses in some tiles, which have so many `targets`.
fn draw_ns(tiling: &Tiling, tiles: usize, targets: usize) -> f64 {
    let (rest, group) = (tiling.bands.rest_share(), f64::from(1 << tiling.group_bits()));
    let (lookup_ns, target_ns) = match tiling.rule.targets {
        TargetRule::Slots(_) if group > 1.0 => (MISS_NS / 2.0, PERMUTE_NS + MEMBER_NS * group),
        TargetRule::Slots(_) => (MISS_NS / 2.0, PERMUTE_NS),
        TargetRule::Distinct => (0.0, PERMUTE_NS + DRAW_REST_NS),
        TargetRule::Uniform | TargetRule::InOrder | TargetRule::Diagonal => (0.0, 0.0),
    };
    let rows_ns = tiles as f64 * (lookup_ns + DRAW_ROW_NS * tiling.bands.shares.len() as f64);
    rows_ns + tiling.mean_row(targets) * (target_ns + DRAW_SINGLE_NS * (1.0 - rest) + DRAW_REST_NS * rest)
}

fn stored_spike_ns(network: &Network, spec: &InputSpec, neurons: usize) -> f64 {
    let (bands, mean_row) = (spec.stored_bands(network, neurons), mean_row(network, spec, neurons));
    let misses = f64::from(bands.singles > 0) + f64::from(bands.rest().is_some());
    MISS_NS * misses * mean_row.clamp(0.5, 1.0)
        + READ_ROW_NS * bands.shares.len() as f64
        + READ_NS * mean_row
        + add_ns(&bands, mean_row)
}

fn add_ns(bands: &Bands, events: f64) -> f64 {
    events * (ADD_NS + BUFFER_NS * bands.rest_share())
}
