//! How many synapses a choice has, and where. That is all that it takes to set their weights from an array, or to read them in pieces.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{ChosenPair, Query, SynapseChoice};
use crate::error::Result;
use crate::{Digest, Network, NeuronId, Synapse};

/// A query for more synapses than about this many is asked in pieces. A rank takes some 100 bytes for each while it answers.
const SYNAPSES_A_PIECE: f64 = (1 << 17) as f64;

/// How many chosen synapses of one projection lead from one population to one neuron.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SynapseCount {
    /// The projection's place in the model file.
    pub projection: u32,
    /// The neuron's network-wide number.
    pub target: NeuronId,
    /// The index of the population.
    pub sources: u32,
    /// It is above 0.
    pub synapses: u32,
}

impl Network {
    /// The counts of some `synapses` that a query has listed, in their order.
    pub fn count_synapses(&self, synapses: &[(u32, Synapse)]) -> Vec<SynapseCount> {
        let mut counts = Vec::new();
        for mut onto in synapses.chunk_by(|a, b| (a.0, a.1.target) == (b.0, b.1.target)) {
            while let Some(&(projection, Synapse { source, target, .. })) = onto.first() {
                let sources = self.population_of(source);
                let end = self.populations.get(sources).map_or(NeuronId::MAX, |it| it.neurons.end);
                let len = onto.partition_point(|it| it.1.source < end).max(1);
                counts.push(SynapseCount {
                    projection,
                    target,
                    sources: sources as u32,
                    synapses: len as u32,
                });
                onto = &onto[len..];
            }
        }
        counts
    }

    /// A digest of all that decides those counts for a `choice`, beside the seed. `None` if they depend on positions.
    pub fn wiring_digest(&self, choice: &SynapseChoice) -> Result<Option<Digest>> {
        let mut bytes = Vec::new();
        for ChosenPair { projection, sources, targets, .. } in self.chosen_with_own_weights(choice)? {
            let it = &self.projections[projection];
            if it.rule.spatial().is_some() {
                return Ok(None);
            }
            let rule = it.rule.list().map_or(Err(&it.rule), |list| Ok(list.id.digest));
            let ends = [it.source, it.target].map(|at| (at, &self.populations[at].neurons));
            let drawing = (it.stream, it.own_seed, &it.value_streams, it.allow_autapses, it.allow_multapses);
            let all =
                (it.number, rule, ends, &it.parts, drawing, (it.delay_ms, self.dt_ms), sources, targets);
            bytes = postcard::to_extend(&all, bytes).expect("it has only lists, numbers and texts");
        }
        Ok(Some(
            bytes.into_iter().zip(0..).map(|(byte, position)| Digest::of(&[position, byte.into()])).sum(),
        ))
    }

    /// Queries with short answers that make up the answer to a long `query` when they are laid end to end. `None` if it is short itself.
    pub fn pieces_of(&self, query: &Query) -> Result<Option<Vec<Query>>> {
        let Query::Weights(choice) = query else { return Ok(None) };
        let mut chosen = self.chosen_with_own_weights(choice)?;
        let indegree = |it: &ChosenPair| {
            let (projection, ends) =
                (&self.projections[it.projection], self.ends(&self.projections[it.projection]));
            let share = (f64::from(it.sources.size()) / f64::from(ends.sources.view.size())).min(1.0);
            share * self.expected_synapses(projection) / f64::from(ends.targets.view.size())
        };
        let targets = |it: &ChosenPair| {
            it.targets.size().min(self.ends(&self.projections[it.projection]).targets.view.size())
        };
        if chosen.iter().map(|it| indegree(it) * f64::from(targets(it))).sum::<f64>() <= SYNAPSES_A_PIECE {
            return Ok(None);
        }
        let place = |it: &ChosenPair| {
            (self.projections[it.projection].number, self.projections[it.projection].target)
        };
        chosen.sort_by_key(place);
        let mut pieces = Vec::new();
        for pairs in chosen.chunk_by(|a, b| place(a) == place(b)) {
            let ((number, population), own) =
                (place(&pairs[0]), self.ends(&self.projections[pairs[0].projection]).targets.view);
            let indices = pairs[0].targets.indices().filter(|&index| own.position(index).is_some());
            let neurons =
                Vec::from_iter(indices.map(|index| self.populations[population].neurons.start + index));
            let at_once = (SYNAPSES_A_PIECE / pairs.iter().map(indegree).sum::<f64>()).max(1.0) as usize;
            pieces.extend(neurons.chunks(at_once).map(|neurons| {
                let runs = neurons.chunk_by(|a, b| a + 1 == *b);
                let targets =
                    runs.map(|run| Range { start: run[0], end: run[0] + run.len() as NeuronId }).collect();
                Query::Weights(SynapseChoice {
                    projections: Some(vec![number]),
                    targets: Some(targets),
                    ..choice.clone()
                })
            }));
        }
        Ok(Some(pieces))
    }

    fn chosen_with_own_weights(&self, choice: &SynapseChoice) -> Result<Vec<ChosenPair>> {
        let mut chosen = self.chosen_synapses(choice)?;
        chosen.retain(|it| self.projections[it.projection].has_own_weights());
        Ok(chosen)
    }
}
