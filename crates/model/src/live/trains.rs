//! More spikes for a `spike_source`, or other `times`.

use serde_json::Value as Json;

use super::Change;
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Dynamics, Network, SpikeTrains, Step, View, check};

impl Network {
    /// The step and the neuron of each spike, unless the `population` cannot fire one of them after the step `now`.
    pub(super) fn spikes_to_fire(
        &self,
        population: usize,
        neurons: &[u32],
        steps: &[Step],
        now: Step,
    ) -> Result<Vec<(Step, u32)>> {
        let source = self.population_with(population, neurons)?;
        if !matches!(source.dynamics, Dynamics::SpikeSource(_)) {
            let problem = format!("{} cannot be told when to fire", source.name);
            return Err(ModelError::invalid(problem, "give the spikes to a spike_source"));
        }
        if neurons.len() != steps.len() {
            let problem = format!("there are {} times for {} neurons", steps.len(), neurons.len());
            return Err(ModelError::invalid(problem, "give one neuron for each spike"));
        }
        if let Some(&step) = steps.iter().find(|&&step| step <= now || step > Self::LAST_STEP) {
            let [given, first, last] = [step, now + 1, Self::LAST_STEP].map(|step| self.time_ms(step));
            let problem = format!("{} cannot be given a new spike at {given} ms", source.name);
            return Err(ModelError::invalid(problem, format!("give a time from {first} to {last} ms")));
        }
        Ok(steps.iter().copied().zip(neurons.iter().copied()).collect())
    }

    /// Whether the sums of a `population`'s targets have room for these `added` spikes.
    pub(super) fn has_room_for(&self, population: usize, added: &[(Step, u32)]) -> bool {
        let mut spikes = added.to_vec();
        spikes.sort_unstable();
        spikes.chunk_by(PartialEq::eq).all(|same| {
            self.given_spikes(population, same[0].1 as usize, same[0].0) + same.len()
                <= SpikeTrains::ROOM_IN_A_STEP as usize
        })
    }

    /// What gives some `neurons` of a `population` the `new` trains in the place of theirs among the `old` ones.
    pub(super) fn other_trains(
        &self,
        population: usize,
        neurons: &View,
        old: &Json,
        new: &Json,
    ) -> Option<Change> {
        let steps = |train| check::spike_steps(Node::root(train).with_unit_of("times"), self).ok();
        let new = new.as_array().filter(|trains| trains.len() == neurons.size() as usize)?;
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        for (neuron, train) in neurons.indices().zip(new) {
            let mut old = steps(&old[neuron as usize])?.into_iter().peekable();
            for step in steps(train)? {
                removed.extend(std::iter::from_fn(|| old.next_if(|&it| it < step)).map(|it| (it, neuron)));
                added.extend(old.next_if_eq(&step).is_none().then_some((step, neuron)));
            }
            removed.extend(old.map(|it| (it, neuron)));
        }
        Some(Change::Spikes { population, removed, added })
    }
}
