//! Which models can go on from the saved state of another.

use std::ops::Range;

use crate::compare::{Aspect, differences};
use crate::error::{ModelError, Result};
use crate::{Dynamics, Model, Network, Step, moved_input};

/// Where a model goes on from another's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Continuation {
    /// In a store of its own, which may record other things.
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
    /// parameters, stimulus, assignments and weights. A fork may also differ in `record`, and in `initial`, which the
    /// saved state replaces.
    pub fn may_continue(&self, earlier: &Self, continuation: Continuation) -> Result<Relisted> {
        let mut relisted = Vec::new();
        for (aspect, difference) in differences(self, earlier)? {
            let fix = match (aspect, continuation) {
                (Aspect::Circuit, _) => {
                    "change only weights, and the params, poisson, currents and assignments of populations, or start from time 0"
                }
                (Aspect::Initial, Continuation::Change) => {
                    "to set a variable now, add to the population's assignments"
                }
                (Aspect::InitialWeight, _) => {
                    "leave it, since these synapses go on with the weights that they have learnt"
                }
                (Aspect::Recording, Continuation::Change) => {
                    "start a new store from this one, which may record other things"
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
        moved_input::check(&network, &earlier)?;
        relisted.dedup();
        Ok(Relisted(relisted))
    }

    /// How its initial values differ from those of `earlier`. That has no effect on a fork.
    pub fn other_initial_values(&self, earlier: &Self) -> Result<Vec<String>> {
        let initial =
            differences(self, earlier)?.into_iter().filter(|(aspect, _)| *aspect == Aspect::Initial);
        Ok(initial.map(|(_, difference)| difference).collect())
    }
}

impl Network {
    /// Describes an assignment or a spike that is new in this network, and comes too late for a run that goes on from
    /// the state of `earlier`. That network computed the steps `(start, end]` of the given `steps`.
    pub fn missed_event(&self, earlier: &Self, steps: Range<Step>) -> Option<String> {
        self.missed_assignment(earlier, steps.end).or_else(|| self.missed_spike(earlier, steps))
    }

    /// A spike before those `steps` is let pass, since a still earlier network may have fired it.
    fn missed_spike(&self, earlier: &Self, steps: Range<Step>) -> Option<String> {
        let count = |train: &[Step], step| {
            train.partition_point(|&it| it <= step) - train.partition_point(|&it| it < step)
        };
        self.populations.iter().zip(&earlier.populations).find_map(|(population, theirs)| {
            let (Dynamics::SpikeSource(ours), Dynamics::SpikeSource(theirs)) = (&population.dynamics, &theirs.dynamics) else {
                return None;
            };
            let (neuron, missed) = ours.steps.iter().zip(&theirs.steps).enumerate().find_map(|(neuron, (ours, theirs))| {
                let mut past = ours.iter().filter(|&&step| steps.start < step && step <= steps.end);
                Some((neuron, *past.find(|&&step| count(ours, step) > count(theirs, step))?))
            })?;
            Some(format!(
                "populations.{}.params.times gives neuron {neuron} a new spike at {} ms, but that step is done; \
                 give it a time of {} ms or later, or start from time 0",
                population.name,
                self.time_ms(missed),
                self.time_ms(steps.end + 1)
            ))
        })
    }

    fn missed_assignment(&self, earlier: &Self, step: Step) -> Option<String> {
        self.populations.iter().zip(&earlier.populations).find_map(|(ours, theirs)| {
            let missed = ours.assignments.iter().find(|it| it.step < step && !theirs.assignments.contains(it))?;
            Some(format!(
                "populations.{}.assignments sets {} at {} ms, which is past; give it a time of {} ms or later, \
                 or start from time 0",
                ours.name,
                ours.dynamics.state_variables()[missed.variable],
                self.time_ms(missed.step),
                self.time_ms(step)
            ))
        })
    }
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
