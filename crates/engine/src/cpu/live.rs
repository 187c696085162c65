//! Editing and reading the blocks between two steps.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{
    Answer, Change, ChosenPair, Network, NeuronId, Query, Step, Synapse, SynapseChoice, View,
    WeightAssignment, hull,
};

use super::block::{Block, BlockState};
use super::builder::Keep;
use super::{CpuEngine, holding};
use crate::BuildError;
use crate::delivery::{ListedSynapses, WeightsByTarget};
use crate::neurons::{Arrivals, Neurons};

/// Working out the parameters of so many neurons takes longer than waking a thread.
const NEURONS_FOR_A_THREAD: u32 = 16_384;
/// What edits have added and is past is dropped at most once in so many steps, since that looks at the whole network.
const FORGETTING_STEPS: Step = 1024;

impl CpuEngine {
    pub(super) fn make(&mut self, change: &Change) -> Result<(), BuildError> {
        // Only the first edit copies the network, if the engine's caller has kept it.
        let network = Arc::make_mut(&mut self.network);
        network.apply(change);
        if self.step >= self.next_forgetting {
            network.forget_before(self.step);
            self.next_forgetting = self.step.saturating_add(FORGETTING_STEPS);
        }
        let moves_junctions = match change {
            Change::Weights(assignments) => {
                assignments.iter().any(|it| network.projections[it.0].is_gap_junction())
            }
            Change::Values { parameters, .. } => parameters.iter().any(|it| it.0 == "C_m"),
            _ => false,
        };
        if moves_junctions {
            self.next_junction_check = self.step;
        }
        let (population, part) = match change {
            Change::Weights(assignments) => return self.assign_weights(assignments),
            // New programs are for all neurons.
            Change::Values { population, neurons, compiled, .. } => {
                (*population, compiled.is_none().then_some(neurons))
            }
            Change::Drive { population, .. }
            | Change::Current { population, .. }
            | Change::Spikes { population, .. } => (*population, None),
        };

        let (shared, population) = (self.scheduler.read(), &self.network.populations[population]);
        let (first, size) = (population.neurons.start, population.neurons.len() as u32);
        let span = part.map_or(0..size, View::span);
        let mut states = Vec::from_iter(
            holding(&shared.blocks, &(first + span.start..first + span.end)).iter().map(Block::state),
        );
        let mut blocks = Vec::from_iter(states.iter_mut().map(|state| &mut state.neurons));
        let differ =
            || population.dynamics.named_params().iter().any(|(_, value)| value.as_constant().is_none());
        let neurons = match change {
            Change::Values { parameters, .. } if !parameters.is_empty() && differ() => {
                part.map_or(size, View::size)
            }
            _ => 0,
        };
        let threads = self.measured.threads().min((neurons / NEURONS_FOR_A_THREAD) as usize).max(1);
        let together = blocks.len().div_ceil(threads).max(1);
        let (network, now) = (&*self.network, self.step);
        self.builder.pool.map(threads, blocks.chunks_mut(together).collect(), |blocks| {
            Neurons::edit(blocks, network, population, change, now)
        });
        drop(states);
        drop(shared);
        if let Change::Values { .. } = change {
            self.show_values(&(first + span.start..first + span.end));
        }
        Ok(())
    }

    fn assign_weights(&mut self, assignments: &[(usize, WeightAssignment)]) -> Result<(), BuildError> {
        let mut has_lists = false;
        for (index, assignment) in assignments {
            let projection = &self.network.projections[*index];
            if projection.stdp().is_none() {
                has_lists = true;
                continue;
            }
            let targets = &self.network.populations[projection.target].neurons;
            for block in holding(&self.scheduler.read().blocks, targets) {
                block.state().ordered.iter_mut().for_each(|input| input.assign(*index, assignment));
            }
        }
        if has_lists { self.rebuild(Keep::EventsInFlight) } else { Ok(()) }
    }

    /// The threads meet at each assignment to weights. A list is built anew there, and a current is sampled before it.
    pub(super) fn find_next_assignment(&self) -> Step {
        let inputs = self.layout.targets.values().flat_map(|target| target.inputs.iter());
        let assignments = inputs.flat_map(|spec| &self.network.projections[spec.projection].assignments);
        assignments.map(|it| it.step).filter(|&step| step > self.step).min().unwrap_or(Step::MAX)
    }

    pub(super) fn answer(&mut self, query: &Query) -> Result<Answer, BuildError> {
        self.check_blocks_loaded()?;
        match query {
            Query::Values { population, name, neurons } => {
                Ok(self.values(*population, name, neurons.as_deref()))
            }
            Query::Weights(choice) => self.weights(choice, true),
            Query::SampledWeights(choice) => self.weights(choice, false),
            Query::Ranges(assignments) => self.ranges(assignments),
        }
    }

    fn check_blocks_loaded(&self) -> Result<(), BuildError> {
        if self.step == self.start { Ok(crate::Engine::check_loaded(self)?) } else { Ok(()) }
    }

    fn values(&mut self, population: usize, name: &str, neurons: Option<&[u32]>) -> Answer {
        let (shared, network, now) = (self.scheduler.read(), &*self.network, self.step);
        let population = &network.populations[population];
        // The index of each neuron that is asked for, with its place in the query.
        let mut asked = Vec::from_iter(neurons.into_iter().flatten().copied().zip(0..));
        asked.sort_unstable();
        let needs_arrivals = population.dynamics.takes_input_late(name);
        if needs_arrivals {
            self.sources.permit(&shared.histories, now, now + 1);
        }
        let mut answer = Vec::new();
        for block in holding(&shared.blocks, &population.neurons) {
            let [first, end] =
                [block.ids.start, block.ids.end].map(|neuron| neuron - population.neurons.start);
            let (indices, places): (Vec<u32>, Vec<u32>) = match neurons {
                None => (first..end).zip(first..end).unzip(),
                Some(_) => {
                    let [first, end] = [first, end].map(|index| asked.partition_point(|it| it.0 < index));
                    asked[first..end].iter().copied().unzip()
                }
            };
            if indices.is_empty() {
                continue;
            }
            let read = |neurons: &mut Neurons, arrivals: Arrivals| {
                neurons.values(network, population, name, &indices, now, arrivals)
            };
            let state: &mut BlockState = &mut block.state();
            let values = match needs_arrivals {
                true => {
                    block.with_arrivals(&shared.histories, now, state, &mut self.own_worker.scratch, read)
                }
                false => read(&mut state.neurons, Arrivals::NONE),
            };
            answer.extend(places.into_iter().zip(values));
        }
        if needs_arrivals {
            self.builder.traces.settle(now);
        }
        Answer::Values(answer)
    }

    /// Shows `read` the synapses that a `block` has of the static list with this `index`, segment by segment. See
    /// [`with_list`](crate::delivery::SynapseBuilder::with_list).
    fn read_list(
        &self,
        (block, index): (&Block, usize),
        (targets, are_assigned): (&View, bool),
        mut read: impl FnMut(&ListedSynapses, &WeightsByTarget),
    ) -> Result<(), BuildError> {
        let (population, state) = (self.network.projections[index].target, block.state());
        let wanted = span_of(&self.network, population, targets);
        for wired in block.projections.iter().filter(|it| it.projection() == index) {
            let scale = self.builder.scales[&population];
            self.builder.synapses.with_list(
                &self.network,
                scale,
                (wired, &state.lists),
                (&wanted, are_assigned),
                &mut read,
            )?;
        }
        Ok(())
    }

    fn ranges(&self, assignments: &[(usize, WeightAssignment)]) -> Result<Answer, BuildError> {
        let (shared, mut ranges) = (self.scheduler.read(), Vec::new());
        for (index, new) in assignments {
            let (targets, mut range) =
                (&self.network.populations[self.network.projections[*index].target].neurons, None);
            let all = View::slice(0..targets.len() as u32, 1);
            for block in holding(&shared.blocks, targets) {
                self.read_list((block, *index), (&all, true), |listed, weights| {
                    range = listed.range_after(new, weights).into_iter().chain(range).reduce(hull);
                })?;
            }
            ranges.extend(range.map(|range| (*index, range)));
        }
        Ok(Answer::Ranges(ranges))
    }

    /// The weights of a `choice`. If they `are_assigned`, they include the assignments of the present time.
    fn weights(&self, choice: &SynapseChoice, are_assigned: bool) -> Result<Answer, BuildError> {
        let (shared, mut answer) = (self.scheduler.read(), Vec::new());
        for pair @ ChosenPair { projection: index, sources, targets, .. } in
            &self.network.chosen_synapses(choice)?
        {
            let projection = &self.network.projections[*index];
            let mut add = |found: Vec<Synapse>| {
                answer.extend(found.into_iter().map(|it| (projection.number as u32, it)))
            };
            for block in holding(&shared.blocks, &span_of(&self.network, projection.target, targets)) {
                if projection.is_static_list() {
                    self.read_list((block, *index), (targets, are_assigned), |listed, weights| {
                        add(listed.list(weights, sources, targets));
                    })?;
                } else {
                    block
                        .state()
                        .ordered
                        .iter_mut()
                        .for_each(|it| add(it.list(pair, self.step, are_assigned)));
                }
            }
        }
        Ok(Answer::Weights(answer))
    }
}

/// From the first to the last neuron of a `part` of a `population`, by their network-wide numbers.
fn span_of(network: &Network, population: usize, part: &View) -> Range<NeuronId> {
    let (first, span) = (network.populations[population].neurons.start, part.span());
    first + span.start..first + span.end
}
