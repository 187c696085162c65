//! A first estimate of what a step costs, in nanoseconds of one thread. Every price of the engine is in this file.
//!
//! It only has to be right within a factor of two. Measured times soon take its place in sharing out the blocks, and
//! where storing gains so little that the estimate could choose wrongly, the choice hardly matters.

use std::ops::Range;

use ranvier_model::{Dynamics, Population};
use ranvier_wiring::{TargetRule, Tiling};

use crate::delivery::{DelayFormat, Format, InputKind, InputSpec};

/// One neuron for one step. Each thing that differs from neuron to neuron costs as much again.
const NEURON_NS: f64 = 1.3;
/// One interpreted addition for one neuron.
const INSTRUCTION_NS: f64 = 0.06;
/// Taking up a block for a step, and looking at one of its inputs or tiles, whatever they bring.
pub const BLOCK_NS: f64 = 600.0;
pub const INPUT_NS: f64 = 150.0;
/// Finding an event's weight and adding it to a sum, however it came.
const ADD_NS: f64 = 1.2;
/// Putting an event, or half a run of stored ones, in a delay buffer.
const BUFFER_NS: f64 = 2.0;
/// Drawing one random word for a synapse, and reading a stored one.
const WORD_NS: f64 = 0.55;
const READ_NS: f64 = 0.55;
/// Finding a procedural row's length, and finding a target through a random permutation.
const ROW_NS: f64 = 3.0;
const PERMUTATION_NS: f64 = 0.9;
/// The wait for memory when a source that has just fired is looked up, in an index and then among its synapses.
pub const MISS_NS: f64 = 30.0;
/// Finding the cells that a source can reach, and drawing a synapse in them with its rejected candidates.
const NEAR_SOURCE_NS: f64 = 80.0;
const NEAR_SYNAPSE_NS: f64 = 25.0;
/// Sorting a synapse into fresh memory.
const STORE_NS: f64 = 18.0;
/// Changing a plastic weight and passing it on, and making such a synapse.
const PLASTIC_NS: f64 = 19.0;
const PLASTIC_BUILD_NS: f64 = 50.0;

pub fn neuron_ns(population: &Population) -> f64 {
    let (drives, currents) = population.dynamics.stimulus();
    let own_inputs = drives.iter().filter(|it| !it.is_uniform()).count()
        + currents.iter().filter(|it| !it.is_uniform()).count();
    let model_ns = match &population.dynamics {
        Dynamics::Equations(model) => {
            let step = &model.compiled.step;
            // Most neurons need no substep. The others take several, in vectors that are far from full.
            let substep = step.substep().map_or(0.0, |(program, _)| program.cost() / 4.0);
            INSTRUCTION_NS * (step.begin().cost() + substep + step.end().cost())
        }
        Dynamics::Iaf(iaf) if !iaf.are_alike() => NEURON_NS,
        Dynamics::RenewalSource(_) => NEURON_NS,
        _ => 0.0,
    };
    NEURON_NS * (1 + own_inputs.min(4)) as f64 + model_ns
}

/// A step in which so many `spikes` reach the synapses onto these `targets`, with as few of them stored as can be.
pub fn drawn_ns(spec: &InputSpec, spikes: f64, targets: &Range<u32>) -> f64 {
    match &spec.kind {
        InputKind::Tiles(tiling) => tiles_ns(tiling, spikes, targets),
        InputKind::List => stored_ns(spec, spikes, targets.len()),
        InputKind::Patches(_) => {
            let add_ns = spec.mean_row(targets.len()) * (ADD_NS + BUFFER_NS * spec.whole.rest_share());
            spikes * (patch_ns(spec, targets.len()) + add_ns)
        }
    }
}

/// Drawing all of one source's synapses onto so many `targets` near it.
fn patch_ns(spec: &InputSpec, targets: usize) -> f64 {
    NEAR_SOURCE_NS + NEAR_SYNAPSE_NS * spec.mean_row(targets)
}

/// A tile that holds any of the `targets` is drawn whole.
fn tiles_ns(tiling: &Tiling, spikes: f64, targets: &Range<u32>) -> f64 {
    // Rows of single delays are looked at in each step in which any arrives, and the rest only for new spikes.
    let visits =
        (spikes * f64::from(tiling.bands.singles.max(1))).min(1.0) * tiling.covering(targets).len() as f64;
    let add_ns = tiling.mean_row(targets.len()) * (ADD_NS + BUFFER_NS * tiling.bands.rest_share());
    INPUT_NS * visits + spikes * (draw_ns(tiling, targets) + add_ns)
}

/// The same for stored synapses onto so many `targets`.
pub fn stored_ns(spec: &InputSpec, spikes: f64, targets: usize) -> f64 {
    let mean_row = spec.mean_row(targets);
    if spec.is_ordered {
        // The spikes of a modulator in one step share a pass over the synapses.
        let modulated = -libm::expm1(-spikes) * spec.modulated_each * targets as f64;
        let row_ns = 3.0 * MISS_NS * mean_row.clamp(0.2, 1.0) + PLASTIC_NS * mean_row;
        return spikes * row_ns * spec.work_an_event + modulated * PLASTIC_NS;
    }
    let buffered = match Format::new(spec, mean_row).delays {
        DelayFormat::Shared => 0.0,
        DelayFormat::Each => mean_row,
        DelayFormat::Runs => 2.0 * Format::mean_runs(spec, mean_row),
    };
    spikes * (MISS_NS * mean_row.clamp(0.5, 1.0) + (READ_NS + ADD_NS) * mean_row + BUFFER_NS * buffered)
}

/// Storing the synapses onto these `targets`, once.
pub fn storing_ns(spec: &InputSpec, targets: &Range<u32>) -> f64 {
    if spec.is_ordered {
        return PLASTIC_BUILD_NS * spec.synapses(targets.len());
    }
    let draw_ns = match &spec.kind {
        InputKind::Tiles(tiling) => draw_ns(tiling, targets),
        InputKind::List => 0.0,
        InputKind::Patches(_) => patch_ns(spec, targets.len()),
    };
    spec.sources_near(targets.len()) * draw_ns + STORE_NS * spec.synapses(targets.len())
}

/// Drawing all of one source's synapses in the tiles that hold any of `targets`.
fn draw_ns(tiling: &Tiling, targets: &Range<u32>) -> f64 {
    let (lookup_ns, target_ns) = match tiling.rule.targets {
        // The synapses of a whole group of sources are looked at to find those of one.
        TargetRule::Slots(_) => {
            (MISS_NS / 2.0, PERMUTATION_NS + WORD_NS * f64::from((1 << tiling.group_bits()) - 1))
        }
        TargetRule::Distinct => (0.0, PERMUTATION_NS + 2.0 * WORD_NS),
        TargetRule::Uniform | TargetRule::InOrder | TargetRule::Diagonal => (0.0, 0.0),
    };
    let tiles = tiling.covering(targets);
    let synapses =
        tiling.mean_row((tiling.targets_before(tiles.end) - tiling.targets_before(tiles.start)) as usize);
    let rows_ns = tiles.len() as f64 * (lookup_ns + ROW_NS * tiling.bands.shares.len() as f64);
    // A synapse of the last band takes a word and a quantile for its delay.
    rows_ns + synapses * (target_ns + WORD_NS * (1.0 + 2.0 * tiling.bands.rest_share()))
}
