//! An edit that has passed its checks, as a network takes it.

use ranvier_equations::Compiled;
use serde::{Deserialize, Serialize};

use super::inputs::remove_last;
use crate::{
    Current, Drive, Dynamics, Network, NeuronValue, Span, StateAssignment, Step, View, Waveform,
    WeightAssignment,
};

/// What an [`Edit`](super::Edit) does to a [`Network`]. It leaves the synapses, their lookaheads and the scales of the
/// sums as they are, so that an engine can take it in place.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants say it")]
pub enum Change {
    /// Some `neurons` of a population get new `parameters`, by their positions, and `assignments` to their variables.
    /// Equations are `compiled` again if a parameter that all neurons share has changed, or is no longer shared.
    Values {
        population: usize,
        neurons: View,
        parameters: Vec<(String, NeuronValue)>,
        compiled: Option<Box<Compiled>>,
        assignments: Vec<StateAssignment>,
    },
    /// It replaces the one at this `index`, or follows the last.
    Drive { population: usize, index: usize, drive: Drive },
    /// Likewise.
    Current { population: usize, index: usize, current: Current },
    /// Spikes of a `spike_source`, each as its step and the index of its neuron.
    Spikes { population: usize, removed: Vec<(Step, u32)>, added: Vec<(Step, u32)> },
    /// Each assignment, with the index of its projection.
    Weights(Vec<(usize, WeightAssignment)>),
}

impl Network {
    /// Makes a change that an [`Editor`](super::Editor) has made to an equal network.
    pub fn apply(&mut self, change: &Change) {
        match change {
            Change::Values { population, neurons, parameters, compiled, assignments } => {
                let population = &mut self.populations[*population];
                for (name, value) in parameters {
                    population.dynamics.set_parameter(name, population.neurons.len() as u32, neurons, value);
                }
                if let (Dynamics::Equations(model), Some(compiled)) = (&mut population.dynamics, compiled) {
                    model.compiled = Compiled::clone(compiled);
                }
                for new in assignments {
                    let place = population.assignments.partition_point(|it| it.step <= new.step);
                    population.assignments.insert(place, new.clone());
                }
            }
            Change::Drive { population, index, drive } => {
                put(self.populations[*population].dynamics.stimulus_mut().0, *index, drive.clone());
            }
            Change::Current { population, index, current } => {
                put(self.populations[*population].dynamics.stimulus_mut().1, *index, current.clone());
            }
            Change::Spikes { population, removed, added } => {
                let Dynamics::SpikeSource(trains) = &mut self.populations[*population].dynamics else {
                    unreachable!("only a spike_source is given spikes")
                };
                for &(step, neuron) in removed {
                    remove_last(&mut trains.steps[neuron as usize], |&it| it == step);
                }
                for &(step, neuron) in added {
                    let train = &mut trains.steps[neuron as usize];
                    let [first, end] = [step - 1, step].map(|last| train.partition_point(|&it| it <= last));
                    train.insert(end, step);
                    trains.most_in_a_step = trains.most_in_a_step.max((end + 1 - first) as u32);
                }
            }
            Change::Weights(assignments) => {
                for (index, new) in assignments {
                    let all = &mut self.projections[*index].assignments;
                    all.insert(all.partition_point(|it| it.step <= new.step), new.clone());
                }
            }
        }
    }

    /// Drops all given spikes and assignments whose whole effect is in a state that is saved at this `step`. It is then
    /// good only for going on from there or later.
    pub fn forget_before(&mut self, step: Step) {
        for population in &mut self.populations {
            population.assignments.retain(|it| it.step >= step);
            if let Dynamics::SpikeSource(trains) = &mut population.dynamics {
                trains.steps.iter_mut().for_each(|train| train.retain(|&it| it > step));
            }
        }
        self.extend_histories(step);
        for projection in &mut self.projections {
            projection.assignments.retain(|it| it.step >= step);
        }
    }
}

/// Replaces the item at an `index`, or adds one after the last.
pub(super) fn put<T>(items: &mut Vec<T>, index: usize, item: T) {
    if index < items.len() { items[index] = item } else { items.push(item) }
}

impl Dynamics {
    fn stimulus_mut(&mut self) -> (&mut Vec<Drive>, &mut Vec<Current>) {
        match self {
            Self::Iaf(iaf) => (&mut iaf.drives, &mut iaf.currents),
            Self::Equations(model) => (&mut model.drives, &mut model.currents),
            _ => unreachable!("a source takes no stimulus"),
        }
    }

    fn set_parameter(&mut self, name: &str, size: u32, part: &View, new: &NeuronValue) {
        let place = self.parameter(name).map(|(place, _)| place);
        match (self, place) {
            (Self::Iaf(iaf), Some(place)) => iaf.params.each_mut()[place].set(size, part, new),
            (Self::Equations(model), Some(place)) => model.params[place].1.set(size, part, new),
            (Self::PoissonSource(rate_hz), _) => set_steady_rate(rate_hz, size, part, new),
            (Self::RenewalSource(process), _) => set_steady_rate(&mut process.rate_hz, size, part, new),
            _ => unreachable!("the editor has found this parameter"),
        }
    }
}

/// For a rate that never changes by itself. It has no span if it is 0.
fn set_steady_rate(spans: &mut Vec<Span>, size: u32, part: &View, new: &NeuronValue) {
    let mut rate_hz = match spans.pop() {
        Some(Span { waveform: Waveform::Steady(rate_hz), .. }) => rate_hz,
        _ => NeuronValue::constant(0.0),
    };
    rate_hz.set(size, part, new);
    if rate_hz.as_constant() != Some(0.0) {
        spans.push(Span { waveform: Waveform::Steady(rate_hz), steps: 1..Step::MAX });
    }
}
