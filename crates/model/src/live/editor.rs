//! A model and its network, which are edited together.

use std::collections::BTreeMap;

use serde_json::Value as Json;

use super::change::put;
use super::tree::list_at;
use super::values::Setting;
use super::{Change, Edit, StimulusKind};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Continuation, Dynamics, Model, Network, Population, SpikeTrains, Step, TimeGrid, check, syntax};

/// Checks and makes [`Edit`]s, mostly at a cost in proportion to what they change.
#[derive(Clone, Debug)]
pub struct Editor {
    model: Model,
    network: Network,
    /// The spikes that edits have added to the model, each as its step, its population and its neuron.
    added_spikes: Vec<(Step, usize, u32)>,
}

/// What has come of an edit that is valid.
#[derive(Debug)]
pub enum Edited {
    /// The editor has made it, and engines can make it in place.
    InPlace(Change),
    /// Engines have to be restarted for it, with the model of this editor. The one that was asked is as it was.
    Anew(Box<Editor>),
}

/// Writes an edit into a tree, which the network was made of.
type Write<'a> = Box<dyn FnOnce(&mut Json, &Network) -> Result<()> + 'a>;

impl Editor {
    /// The `network` must be that of the `model`.
    pub fn new(model: Model, network: Network) -> Self {
        Self { model, network, added_spikes: Vec::new() }
    }

    /// With all edits so far.
    pub fn model(&self) -> &Model {
        &self.model
    }

    /// What a check of that model gives.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// Makes an edit for the steps after `now`. After an error nothing has changed.
    pub fn apply(&mut self, edit: &Edit, now: Step) -> Result<Edited> {
        let (change, write) = self.read(edit, now)?;
        if let Some(change) = change {
            write(&mut self.model.tree, &self.network).expect("what can be made in place can be written");
            self.network.apply(&change);
            self.note_spikes(edit);
            return Ok(Edited::InPlace(change));
        }
        let mut model = self.model.clone();
        write(&mut model.tree, &self.network)?;
        let network = model.check()?;
        if now > 0 {
            // No edit gives a projection another list.
            let _ = model.may_continue(&self.model, Continuation::Change)?;
        }
        network.check_missed_input(&self.network, now)?;
        let mut editor = Self { model, network, added_spikes: self.added_spikes.clone() };
        editor.note_spikes(edit);
        Ok(Edited::Anew(Box::new(editor)))
    }

    fn note_spikes(&mut self, edit: &Edit) {
        if let Edit::Spikes { population, neurons, steps } = edit {
            self.added_spikes
                .extend(steps.iter().zip(neurons).map(|(&step, &neuron)| (step, *population, neuron)));
        }
    }

    /// Drops the assignments and the spikes that edits have added, as far as a state that is saved at this `step` holds
    /// all of their effect. So a model does not grow with the length of a loop.
    pub fn forget_before(&mut self, step: Step) {
        self.forget_spikes_through(step);
        let time_ms = self.network.time_ms(step);
        let forget = |table: &mut Json| {
            let Some(Json::Array(entries)) = table.get_mut("assignments") else { return };
            entries.retain(|it| {
                it["this_run_only"] != true || it["time"].as_f64().is_none_or(|ms| ms >= time_ms)
            });
            if entries.is_empty() {
                table.as_object_mut().map(|table| table.shift_remove("assignments"));
            }
        };
        for (index, population) in self.network.populations.iter_mut().enumerate() {
            forget(&mut self.model.tree["populations"][index]);
            population.assignments.retain(|it| it.step >= step);
        }
        for projection in self.network.projections.iter_mut().filter(|it| it.stdp().is_some()) {
            forget(&mut self.model.tree["projections"][projection.number]);
            projection.assignments.retain(|it| it.step >= step);
        }
    }

    fn forget_spikes_through(&mut self, step: Step) {
        let grid = TimeGrid::new(self.network.dt_ms);
        let mut past = Vec::from_iter(self.added_spikes.extract_if(.., |spike| spike.0 <= step));
        past.sort_unstable_by_key(|&(step, population, neuron)| (population, neuron, step));
        for of_source in past.chunk_by(|a, b| a.1 == b.1) {
            let (population, dynamics) =
                (of_source[0].1, &mut self.network.populations[of_source[0].1].dynamics);
            // The scale of its targets' sums would follow a bound that is higher than usual.
            let Dynamics::SpikeSource(trains) = dynamics else { continue };
            if trains.most_in_a_step > SpikeTrains::ROOM_IN_A_STEP {
                continue;
            }
            for of_neuron in of_source.chunk_by(|a, b| a.2 == b.2) {
                let (neuron, steps) = (of_neuron[0].2 as usize, || of_neuron.iter().map(|spike| spike.0));
                remove_each(&mut trains.steps[neuron], steps(), |&step| Some(step));
                let times =
                    self.model.tree["populations"][population]["params"]["times"][neuron].as_array_mut();
                let bits = steps().map(|step| grid.ms(step).to_bits());
                remove_each(times.expect("the model was checked"), bits, |time| {
                    time.as_f64().map(f64::to_bits)
                });
            }
            *trains = SpikeTrains::new(std::mem::take(&mut trains.steps));
        }
    }

    /// What an edit changes, unless only a check of the whole model can tell, and how it is written.
    fn read<'a>(&self, edit: &'a Edit, now: Step) -> Result<(Option<Change>, Write<'a>)> {
        let network = &self.network;
        Ok(match edit {
            Edit::Set { population: index, neurons, values } => {
                let population = network.population_with(*index, neurons.as_deref().unwrap_or(&[]))?;
                if neurons.as_ref().is_some_and(Vec::is_empty) {
                    return Ok((Some(Change::Weights(Vec::new())), Box::new(|_, _| Ok(()))));
                }
                let setting = Setting::new(population, *index, neurons.as_deref(), values, now)?;
                (
                    setting.change(&self.model.tree, network),
                    Box::new(|tree, network| setting.write(tree, network)),
                )
            }
            &Edit::Stimulus { population, kind, index, ref entry } => {
                let entry = syntax::parse_json(entry)?;
                let change = self.stimulus(population, kind, index, &entry, now)?;
                let write = move |tree: &mut Json, _: &Network| {
                    put(list_at(&mut tree["populations"][population], kind.key()), index, entry);
                    Ok(())
                };
                (change, Box::new(write))
            }
            Edit::Spikes { population, neurons, steps } => {
                let has_room =
                    self.check_spikes(network.population_with(*population, neurons)?, neurons, steps, now)?;
                let spikes = steps.iter().copied().zip(neurons.iter().copied());
                let change = has_room
                    .then(|| Change::Spikes { population: *population, spikes: spikes.clone().collect() });
                let write = move |tree: &mut Json, network: &Network| {
                    let trains = &mut tree["populations"][*population]["params"]["times"];
                    for (step, neuron) in spikes {
                        let train = trains[neuron as usize].as_array_mut().expect("the model was checked");
                        train.push(network.time_ms(step).into());
                    }
                    Ok(())
                };
                (change, Box::new(write))
            }
            Edit::SetWeights { .. } | Edit::ScaleWeights { .. } | Edit::ListWeights { .. } => {
                let assignments = network.weight_assignments(edit, now)?;
                let is_in_place = assignments.iter().all(|(index, new)| network.takes_in_place(*index, new));
                let change = is_in_place.then(|| Change::Weights(assignments.clone()));
                let write = move |tree: &mut Json, network: &Network| {
                    assignments.iter().for_each(|(index, new)| network.write_assignment(tree, *index, new));
                    Ok(())
                };
                (change, Box::new(write))
            }
        })
    }

    fn stimulus(
        &self,
        population: usize,
        kind: StimulusKind,
        index: usize,
        entry: &Json,
        now: Step,
    ) -> Result<Option<Change>> {
        let (network, target) = (&self.network, self.network.population_with(population, &[])?);
        let (drives, currents) = target.dynamics.stimulus();
        let count = if kind == StimulusKind::Drive { drives.len() } else { currents.len() };
        if index > count {
            let problem = format!("populations.{}.{} has no entry {index}", target.name, kind.key());
            return Err(ModelError::invalid(problem, format!("give {count} for a new one")));
        }
        let entry = Node::root(entry).with_unit_of(kind.key());
        Ok(match kind {
            StimulusKind::Drive => check::lone_drive(entry, target, network)
                .filter(|drive| !drive.is_missed(drives.get(index), now))
                .map(|drive| Change::Drive { population, index, drive }),
            StimulusKind::Current => check::lone_current(entry, target, network)
                .filter(|current| !current.is_missed(currents.get(index), now))
                .map(|current| Change::Current { population, index, current }),
        })
    }

    /// Refuses spikes that a `source` cannot fire. Says whether the sums of its targets have room for them.
    fn check_spikes(&self, source: &Population, neurons: &[u32], steps: &[Step], now: Step) -> Result<bool> {
        let Dynamics::SpikeSource(trains) = &source.dynamics else {
            let problem = format!("{} cannot be told when to fire", source.name);
            return Err(ModelError::invalid(problem, "give the spikes to a spike_source"));
        };
        if neurons.len() != steps.len() {
            let problem = format!("there are {} times for {} neurons", steps.len(), neurons.len());
            return Err(ModelError::invalid(problem, "give one neuron for each spike"));
        }
        if let Some(&step) = steps.iter().find(|&&step| step <= now || step > Network::LAST_STEP) {
            let [given, first, last] =
                [step, now + 1, Network::LAST_STEP].map(|step| self.network.time_ms(step));
            let problem = format!("{} cannot be given a new spike at {given} ms", source.name);
            return Err(ModelError::invalid(problem, format!("give a time from {first} to {last} ms")));
        }
        let mut spikes = Vec::from_iter(neurons.iter().zip(steps));
        spikes.sort_unstable();
        Ok(spikes.chunk_by(PartialEq::eq).all(|same| {
            let (train, step) = (&trains.steps[*same[0].0 as usize], *same[0].1);
            let known = train.partition_point(|&it| it <= step) - train.partition_point(|&it| it < step);
            known + same.len() <= SpikeTrains::ROOM_IN_A_STEP as usize
        }))
    }
}

/// Removes one of the `items` for each of some `keys`.
fn remove_each<T, K: Ord>(
    items: &mut Vec<T>,
    keys: impl Iterator<Item = K>,
    key_of: impl Fn(&T) -> Option<K>,
) {
    let mut counts = BTreeMap::<K, usize>::new();
    keys.for_each(|key| *counts.entry(key).or_default() += 1);
    items.retain(|item| {
        let left = key_of(item).and_then(|key| counts.get_mut(&key)).filter(|left| **left > 0);
        left.map(|left| *left -= 1).is_none()
    });
}
