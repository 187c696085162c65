//! Which models can go on from the saved state of another.

use std::collections::HashMap;

use serde_json::Value as Json;

use crate::compare::{Aspect, differences};
use crate::error::{ModelError, Result};
use crate::{Dynamics, Edit, Model, Network, Step, moved_input};

/// Where a model goes on from another's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    /// In a store of its own.
    Fork,
    /// In the same store.
    Change,
}

/// The numbers of the projections that have become other lists. A list may bring other weights, but only listing
/// the synapses tells whether it joins the same neurons with the same delays. That is left to the caller.
#[derive(Debug, Default, PartialEq, Eq)]
#[must_use]
pub struct Relisted(pub Vec<usize>);

impl Model {
    /// Whether a run of this model can start from the saved state of a run of `earlier`. They may differ in
    /// parameters, stimulus, assignments, weights and `record`. A fork may also differ in `initial`, which the
    /// saved state replaces.
    pub fn may_continue(&self, earlier: &Self, continuation: Continuation) -> Result<Relisted> {
        let mut relisted = Vec::new();
        for (aspect, difference) in differences(self, earlier)? {
            let fix = match (aspect, continuation) {
                (Aspect::Circuit, _) => "leave that as it was, or start from time 0",
                (Aspect::Initial, Continuation::Change) => {
                    "to set a variable now, add to the assignments of its population or projection"
                }
                (Aspect::InitialWeight, _) => {
                    "leave it, since these synapses go on with the weights that they have learnt; to give them others, \
                     add to the projection's assignments (set_weights in Python)"
                }
                (Aspect::PlasticList, _) => {
                    "keep the list, since these synapses go on with the weights that they have learnt; to give them \
                     others, add to the projection's assignments (set_weights in Python)"
                }
                (Aspect::ListedValues, _) => {
                    "keep the list's columns, or give both lists the same column \"repeat\" that numbers the synapses of each pair"
                }
                (Aspect::ListedWiring(number), _) => {
                    relisted.push(number);
                    continue;
                }
                _ => continue,
            };
            return Err(ModelError::invalid(
                format!("this model cannot continue the run: {difference}"),
                fix,
            ));
        }
        let (network, earlier) = (self.check()?, earlier.check()?);
        has_room_for_spikes_in_flight(&network, &earlier)?;
        has_same_state(&network, &earlier)?;
        moved_input::check(&network, &earlier)?;
        relisted.dedup();
        Ok(Relisted(relisted))
    }

    /// Without its initial values, and without the spikes that it gives to the steps through `step`.
    pub fn without_past(mut self, step: Step) -> Result<Self> {
        let network = self.check_populations()?;
        for place in 0..network.populations.len() {
            let table = &mut self.tree["populations"][place];
            let later = |train: &Vec<Step>| {
                Json::from_iter(train.iter().filter(|&&it| it > step).map(|&it| network.time_ms(it)))
            };
            if !network.trains(place).is_empty() {
                table["params"]["times"] = network.trains(place).iter().map(later).collect();
            }
            if let Some(table) = table.as_object_mut() {
                table.retain(|key, _| !["initial", "initial_of_run", "fired"].contains(&&**key));
            }
        }
        Ok(self)
    }

    /// How its initial values differ from those of `earlier`. That has no effect on a fork.
    pub fn other_initial_values(&self, earlier: &Self) -> Result<Vec<String>> {
        let initial =
            differences(self, earlier)?.into_iter().filter(|(aspect, _)| *aspect == Aspect::Initial);
        Ok(initial.map(|(_, difference)| difference).collect())
    }
}

/// The spikes that one neuron of a `spike_source` is given in one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GivenSpike {
    /// The step that fires them.
    pub step: Step,
    population: usize,
    neuron: usize,
    count: usize,
    /// How many of them the earlier network lacks.
    missing: usize,
}

impl GivenSpike {
    /// Those of the `spikes` that these `edits` have not fired.
    pub fn without_fired(mut spikes: Vec<Self>, edits: impl Iterator<Item = Edit>) -> Vec<Self> {
        let mut fired = HashMap::<_, usize>::new();
        for edit in edits {
            if let Edit::Spikes { population, neurons, steps } = edit {
                for (neuron, step) in neurons.into_iter().zip(steps) {
                    *fired.entry((population, neuron as usize, step)).or_default() += 1;
                }
            }
        }
        spikes.retain(|it| fired.get(&(it.population, it.neuron, it.step)) < Some(&it.missing));
        spikes
    }
}

impl Network {
    /// The spikes through the step `end` that this network is given, and `earlier` is not.
    pub fn spikes_not_in(&self, earlier: &Self, end: Step) -> Vec<GivenSpike> {
        let trains = (0..self.populations.len())
            .flat_map(|population| (0..).zip(self.trains(population)).map(move |train| (population, train)));
        let spikes = trains.flat_map(|(population, (neuron, train))| {
            train.chunk_by(Step::eq).map(move |same| GivenSpike {
                step: same[0],
                population,
                neuron,
                count: same.len(),
                missing: same.len().saturating_sub(earlier.given_spikes(population, neuron, same[0])),
            })
        });
        spikes.filter(|spike| spike.step <= end && spike.missing > 0).collect()
    }

    /// Whether it is given at least these spikes.
    pub fn fires(&self, &GivenSpike { step, population, neuron, count, .. }: &GivenSpike) -> bool {
        self.given_spikes(population, neuron, step) >= count
    }

    pub(crate) fn given_spikes(&self, population: usize, neuron: usize, step: Step) -> usize {
        self.trains(population).get(neuron).map_or(0, |train| {
            train.partition_point(|&it| it <= step) - train.partition_point(|&it| it < step)
        })
    }

    /// Says that a spike comes too late for a run that goes on from the step `committed`.
    pub fn missed_spike(&self, spike: &GivenSpike, committed: Step) -> String {
        format!(
            "populations.{}.params.times gives neuron {} a new spike at {} ms, but that step is done; \
             give it a time of {} ms or later, or start from time 0",
            self.populations[spike.population].name,
            spike.neuron,
            self.time_ms(spike.step),
            self.time_ms(committed + 1)
        )
    }

    fn trains(&self, population: usize) -> &[Vec<Step>] {
        match self.populations.get(population).map(|it| &it.dynamics) {
            Some(Dynamics::SpikeSource(trains)) => &trains.steps,
            _ => &[],
        }
    }
}

/// A parameter of 0 can leave a part of the equations out, and with it what a neuron has to remember.
fn has_same_state(network: &Network, parent: &Network) -> Result<()> {
    for (ours, theirs) in network.populations.iter().zip(&parent.populations) {
        let saved = theirs.dynamics.state_variables();
        if let Some(lacking) = ours.dynamics.state_variables().into_iter().find(|it| !saved.contains(it)) {
            return Err(ModelError::invalid(
                format!(
                    "this model cannot continue the run: with these parameters {} needs {lacking}, which its state lacks",
                    ours.name
                ),
                "give a parameter that switches a term on or off a tiny value in the place of 0, or start from time 0",
            ));
        }
    }
    Ok(())
}

/// The sums of a run are scaled for its own sources, but the spikes that it finds in flight are its parent's.
fn has_room_for_spikes_in_flight(network: &Network, parent: &Network) -> Result<()> {
    for (ours, theirs) in network.populations.iter().zip(&parent.populations) {
        let most = theirs.most_spikes_a_step();
        if ours.most_spikes_a_step() < most {
            return Err(ModelError::invalid(
                format!(
                    "this model cannot continue the run, in which {} fires {most} spikes from one neuron \
                     in one step: they may still be in flight, and could overflow this model's sums",
                    ours.name
                ),
                "keep those times in its trains; times before the start of a run are not fired again",
            ));
        }
    }
    Ok(())
}
