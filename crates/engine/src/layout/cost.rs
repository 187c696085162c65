//! A first estimate of what a step costs, in nanoseconds of one thread.
//!
//! It only has to be right within a factor of two. Measured times soon take its place in sharing out the blocks, and
//! where storing gains so little that the estimate could choose wrongly, the choice hardly matters.

use std::ops::Range;

use ranvier_model::{Dynamics, Population};
use ranvier_wiring::{TargetRule, Tiling};

use super::Prices;
use crate::delivery::{DelayFormat, Format, InputKind, InputSpec};

impl Prices {
    pub(super) fn update_ns(&self, population: &Population) -> f64 {
        let (drives, currents) = population.dynamics.stimulus();
        let own_inputs = drives.iter().filter(|it| !it.is_uniform()).count()
            + currents.iter().filter(|it| !it.is_uniform()).count();
        let model_ns = match &population.dynamics {
            Dynamics::Equations(model) => {
                let step = &model.compiled.step;
                // Most neurons need no substep. The others take several, in vectors that are far from full, and outside the
                // loop over the silent neurons.
                let substep = step.substep().map_or(0.0, |(program, _)| 0.75 * program.cost());
                self.instruction_ns * (step.begin().cost() + substep + step.end().cost())
            }
            Dynamics::Iaf(iaf) if !iaf.are_alike() => self.neuron_ns,
            Dynamics::RenewalSource(_) => self.neuron_ns,
            _ => 0.0,
        };
        self.neuron_ns * (1 + own_inputs.min(4)) as f64 + model_ns
    }

    /// A step in which so many `spikes` reach the synapses onto these `targets`, with as few of them stored as can be.
    pub(super) fn drawn_ns(&self, spec: &InputSpec, spikes: f64, targets: &Range<u32>) -> f64 {
        match &spec.kind {
            InputKind::Tiles(tiling) => self.tiles_ns(tiling, spikes, targets),
            InputKind::List => self.stored_ns(spec, spikes, targets.len()),
            InputKind::Patches(_) => {
                let add_ns =
                    spec.mean_row(targets.len()) * (self.add_ns + self.buffer_ns * spec.whole.rest_share());
                spikes * (self.patch_ns(spec, targets.len()) + add_ns)
            }
        }
    }

    /// Drawing all of one source's synapses onto so many `targets` near it.
    fn patch_ns(&self, spec: &InputSpec, targets: usize) -> f64 {
        self.near_source_ns + self.near_synapse_ns * spec.mean_row(targets)
    }

    /// A tile that holds any of the `targets` is drawn whole.
    fn tiles_ns(&self, tiling: &Tiling, spikes: f64, targets: &Range<u32>) -> f64 {
        // Rows of single delays are looked at in each step in which any arrives, and the rest only for new spikes.
        let visits = (spikes * f64::from(tiling.bands.singles.max(1))).min(1.0)
            * tiling.covering(targets).len() as f64;
        let add_ns =
            tiling.mean_row(targets.len()) * (self.add_ns + self.buffer_ns * tiling.bands.rest_share());
        self.input_ns * visits + spikes * (self.draw_ns(tiling, targets) + add_ns)
    }

    /// The same for stored synapses onto so many `targets`.
    pub(super) fn stored_ns(&self, spec: &InputSpec, spikes: f64, targets: usize) -> f64 {
        let mean_row = spec.mean_row(targets);
        if spec.is_ordered {
            // The spikes of a modulator in one step share a pass over the synapses.
            let modulated = -libm::expm1(-spikes) * spec.modulated_each * targets as f64;
            let event_ns = self.plastic_ns
                + spec.cost_of_equations.map_or(0.0, |cost| self.equations_ns + self.equation_cost_ns * cost);
            let row_ns = self.plastic_row_ns * mean_row.clamp(0.2, 1.0) + event_ns * mean_row;
            // Copying a variable of a neuron takes about half as long as the step of a simple one.
            let keeping_ns = spec.kept_variables * targets as f64 * self.neuron_ns / 2.0;
            let passes_ns = spec.cost_of_passes * spec.synapses(targets) * self.instruction_ns;
            return spikes * row_ns + modulated * event_ns + keeping_ns + passes_ns;
        }
        let buffered = match Format::new(spec, mean_row).delays {
            DelayFormat::Shared => 0.0,
            DelayFormat::Each => mean_row,
            DelayFormat::Runs => 2.0 * Format::mean_runs(spec, mean_row),
        };
        spikes
            * (self.miss_ns * mean_row.clamp(0.5, 1.0)
                + (self.read_ns + self.add_ns) * mean_row
                + self.buffer_ns * buffered)
    }

    /// Storing the synapses onto these `targets`, once.
    pub(super) fn storing_ns(&self, spec: &InputSpec, targets: &Range<u32>) -> f64 {
        if spec.is_ordered {
            return self.plastic_build_ns * spec.synapses(targets.len());
        }
        let draw_ns = match &spec.kind {
            InputKind::Tiles(tiling) => self.draw_ns(tiling, targets),
            InputKind::List => 0.0,
            InputKind::Patches(_) => self.patch_ns(spec, targets.len()),
        };
        spec.sources_near(targets.len()) * draw_ns + self.store_ns * spec.synapses(targets.len())
    }

    /// Drawing all of one source's synapses in the tiles that hold any of `targets`.
    fn draw_ns(&self, tiling: &Tiling, targets: &Range<u32>) -> f64 {
        let (lookup_ns, target_ns) = match tiling.rule.targets {
            // The synapses of a whole group of sources are looked at to find those of one.
            TargetRule::Slots(_) => (
                self.miss_ns / 2.0,
                self.permutation_ns + self.word_ns * f64::from((1 << tiling.group_bits()) - 1),
            ),
            TargetRule::Distinct => (0.0, self.permutation_ns + 2.0 * self.word_ns),
            TargetRule::Uniform | TargetRule::InOrder | TargetRule::Diagonal => (0.0, 0.0),
        };
        let tiles = tiling.covering(targets);
        let synapses =
            tiling.mean_row((tiling.targets_before(tiles.end) - tiling.targets_before(tiles.start)) as usize);
        let rows_ns = tiles.len() as f64 * (lookup_ns + self.row_ns * tiling.bands.shares.len() as f64);
        // A synapse of the last band takes a word and a quantile for its delay.
        rows_ns + synapses * (target_ns + self.word_ns * (1.0 + 2.0 * tiling.bands.rest_share()))
    }
}
