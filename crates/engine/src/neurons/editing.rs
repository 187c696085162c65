//! Changes of a population, as its blocks take them in place. The network has taken each of them already.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Change, Network, Population, Spike, Step};

use super::stimulus::Stimulus;
use super::varying::VaryingInput;
use super::{Neurons, initial_state, models};

impl Neurons {
    /// Makes a `change` to some `blocks` of its `population`, after the step `now`. They must be all that it concerns.
    pub fn edit(
        blocks: &mut [&mut Self],
        network: &Network,
        population: &Population,
        change: &Change,
        now: Step,
    ) {
        match change {
            Change::Values { neurons, parameters, compiled, assignments, .. } => {
                if let (Some(first), Some(_)) = (blocks.first(), compiled) {
                    let indices = Vec::from_iter(blocks.iter().map(|block| block.indices.clone()));
                    let new = models(first.level, network, first.keys, population, &indices);
                    blocks.iter_mut().zip(new).for_each(|(block, model)| block.model = model);
                }
                for block in blocks {
                    let positions = neurons.positions(&block.indices);
                    if !positions.is_empty() {
                        assignments.iter().for_each(|assignment| block.assignments.add(assignment));
                    }
                    if !parameters.is_empty() && compiled.is_none() && !positions.is_empty() {
                        let Range { start, end } = block.indices;
                        let index = |place: usize| end.min(start + place as u32);
                        let has_changed = |places: Range<usize>| {
                            !neurons.positions(&(index(places.start)..index(places.end))).is_empty()
                        };
                        block.model.update(network, &population.dynamics, &has_changed);
                    }
                    for signal in block.signals.iter_mut().filter(|_| !parameters.is_empty()) {
                        signal.update(population, block.keys, &block.indices);
                    }
                    // Initial values may follow from parameters.
                    if !parameters.is_empty() && now == 0 {
                        block.state = initial_state(&*block.model, &population.dynamics, block.ids.len());
                    }
                }
            }
            Change::Drive { index, drive, .. } => {
                Self::renew_stimulus(blocks, population, Some(*index), now);
                VaryingInput::set_drive(blocks.iter_mut().map(|block| &mut block.varying), *index, drive);
            }
            Change::Current { index, current, .. } => {
                Self::renew_stimulus(blocks, population, None, now);
                VaryingInput::set_current(blocks.iter_mut().map(|block| &mut block.varying), *index, current);
            }
            Change::Spikes { removed, added, .. } => {
                let mut by_neuron = [removed.clone(), added.clone()];
                by_neuron.iter_mut().for_each(|spikes| spikes.sort_unstable_by_key(|&(_, neuron)| neuron));
                for Self { indices, model, .. } in blocks.iter_mut().map(|block| &mut **block) {
                    let [removed, added] = by_neuron.each_ref().map(|spikes| {
                        let [first, end] =
                            [indices.start, indices.end].map(|end| spikes.partition_point(|it| it.1 < end));
                        let own = spikes[first..end].iter();
                        Vec::from_iter(
                            own.map(|&(step, index)| Spike { step, neuron: index - indices.start }),
                        )
                    });
                    model.change_spikes(removed, &added, now);
                }
            }
            Change::Weights(_) => unreachable!("weights are no part of the neurons"),
        }
    }

    /// Gives the `blocks` what all neurons now have in common. Of the drives, at most the one with this index has `changed`.
    fn renew_stimulus(blocks: &mut [&mut Self], population: &Population, changed: Option<usize>, now: Step) {
        let (drives, currents) = population.dynamics.stimulus();
        let stimulus = Arc::new(Stimulus::new(drives, currents, now));
        for block in blocks {
            block.drive.iter_mut().for_each(|sampler| sampler.replace(Arc::clone(&stimulus), changed));
            block.varying.forget_through(now);
        }
    }
}
