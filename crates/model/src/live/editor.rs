//! A model and its network, which are edited together.

use serde_json::Value as Json;

use super::change::put;
use super::tree::list_at;
use super::values::Setting;
use super::{Change, Edit, StimulusKind, respelling};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Continuation, Dynamics, Model, Network, Population, SpikeTrains, Step, TimeGrid, check, syntax};

/// Checks and makes [`Edit`]s, mostly at a cost in proportion to what they change.
#[derive(Clone, Debug)]
pub struct Editor {
    model: Model,
    network: Network,
    /// What edits have added that a saved state will make needless, each with its step.
    passing: Vec<(Step, Passing)>,
}

/// What has come of an edit that is valid.
#[derive(Debug)]
pub enum Edited {
    /// The editor has made it, and engines can make it in place.
    InPlace(Change),
    /// Engines have to be restarted for it, with the model of this editor. The one that was asked is as it was.
    Anew(Box<Editor>),
}

/// Something in a model whose effect becomes a part of the state.
#[derive(Clone, Copy, Debug)]
enum Passing {
    Variable { population: usize },
    PlasticWeights { projection: usize },
    Spike { population: usize, neuron: usize },
}

/// Writes an edit into a tree, which the network was made of.
type Write<'a> = Box<dyn FnOnce(&mut Json, &Network) -> Result<()> + 'a>;

/// What an [`Editor`] makes of an edit.
struct Reading<'a> {
    /// What it is as a change in place, if it can be read by itself.
    change: Option<Change>,
    /// Whether a check of the whole model is sure to find just that.
    fits: bool,
    write: Write<'a>,
}

impl Editor {
    /// The `network` must be that of the `model`.
    pub fn new(model: Model, network: Network) -> Self {
        Self { model, network, passing: Vec::new() }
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
        let mut passing = Vec::new();
        let Reading { change, fits, write } = self.read(edit, now, &mut passing)?;
        if let Some(change) = change.filter(|_| fits) {
            write(&mut self.model.tree, &self.network).expect("what can be made in place can be written");
            self.network.apply(&change);
            self.passing.append(&mut passing);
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
        Ok(Edited::Anew(Box::new(Self { model, network, passing: [&self.passing[..], &passing].concat() })))
    }

    /// Makes an edit that a store has kept. Engines have made it in place, so that is not decided again.
    pub fn apply_stored(&mut self, edit: &Edit, now: Step) -> Result<Change> {
        let mut passing = Vec::new();
        let Reading { change, fits, write } = self.read(edit, now, &mut passing)?;
        let change = change
            .ok_or_else(|| ModelError::invalid("it is for another model", "restore it from a backup"))?;
        let unfit =
            if let (Edit::Set { population, .. }, false) = (edit, fits) { Some(*population) } else { None };
        if let Some(population) = unfit {
            respelling::steady_rate(&mut self.model.tree, population, &self.network);
        }
        write(&mut self.model.tree, &self.network)?;
        if let Some(population) = unfit.filter(|_| self.model.check().is_err()) {
            respelling::plain_definition(&mut self.model.tree, population);
        }
        self.network.apply(&change);
        self.passing.append(&mut passing);
        Ok(change)
    }

    /// Drops the assignments and the spikes that edits have added, as far as a state that is saved at this `step` holds
    /// all of their effect. So a model does not grow with the length of a loop.
    pub fn forget_before(&mut self, step: Step) {
        let (grid, Self { model: Model { tree, .. }, network, passing }) =
            (TimeGrid::new(self.network.dt_ms), self);
        let is_past = |(own, it): &mut (Step, Passing)| {
            *own < step || *own == step && matches!(it, Passing::Spike { .. })
        };
        for (step, passing) in passing.extract_if(.., is_past) {
            let time = Json::from(grid.ms(step));
            let remove_assignment = |table: &mut Json| {
                remove_last(list_at(table, "assignments"), |entry| entry["time"] == time);
                if list_at(table, "assignments").is_empty() {
                    table.as_object_mut().map(|table| table.shift_remove("assignments"));
                }
            };
            match passing {
                Passing::Variable { population } => {
                    remove_assignment(&mut tree["populations"][population]);
                    remove_last(&mut network.populations[population].assignments, |it| it.step == step);
                }
                Passing::PlasticWeights { projection } => {
                    remove_assignment(&mut tree["projections"][network.projections[projection].number]);
                    remove_last(&mut network.projections[projection].assignments, |it| it.step == step);
                }
                Passing::Spike { population, neuron } => {
                    // A train that needs more than the usual room decides the scale of its targets' sums.
                    if let Dynamics::SpikeSource(trains) = &mut network.populations[population].dynamics
                        && trains.most_in_a_step == SpikeTrains::ROOM_IN_A_STEP
                        && let Json::Array(times) =
                            &mut tree["populations"][population]["params"]["times"][neuron]
                    {
                        remove_last(times, |it| *it == time);
                        remove_last(&mut trains.steps[neuron], |&it| it == step);
                    }
                }
            }
        }
    }

    /// It notes what of the edit is `passing`.
    fn read<'a>(&self, edit: &'a Edit, now: Step, passing: &mut Vec<(Step, Passing)>) -> Result<Reading<'a>> {
        let network = &self.network;
        Ok(match edit {
            Edit::Set { population: index, neurons, values } => {
                let population = network.population_with(*index, neurons.as_deref().unwrap_or(&[]))?;
                if neurons.as_ref().is_some_and(Vec::is_empty) {
                    let change = Some(Change::Weights(Vec::new()));
                    return Ok(Reading { change, fits: true, write: Box::new(|_, _| Ok(())) });
                }
                let variables = population.dynamics.assignable_variables();
                let of_variables = values.iter().filter(|(name, _)| variables.contains(&&**name));
                passing.extend(of_variables.map(|_| (now, Passing::Variable { population: *index })));
                let setting = Setting::new(population, *index, neurons.as_deref(), values, now)?;
                let change = setting.change(network);
                let fits = change.as_ref().is_some_and(|it| setting.fits(it, &self.model.tree, network));
                Reading { change, fits, write: Box::new(|tree, network| setting.write(tree, network)) }
            }
            &Edit::Stimulus { population, kind, index, ref entry } => {
                let entry = syntax::parse_json(entry)?;
                let (change, is_missed) = self.stimulus(population, kind, index, &entry, now)?.unzip();
                let write = move |tree: &mut Json, _: &Network| {
                    put(list_at(&mut tree["populations"][population], kind.key()), index, entry);
                    Ok(())
                };
                Reading { change, fits: is_missed == Some(false), write: Box::new(write) }
            }
            Edit::Spikes { population, neurons, steps } => {
                let has_room =
                    self.check_spikes(network.population_with(*population, neurons)?, neurons, steps, now)?;
                let spikes = steps.iter().copied().zip(neurons.iter().copied());
                let passing_spike = |(step, neuron): (Step, u32)| {
                    (step, Passing::Spike { population: *population, neuron: neuron as usize })
                };
                passing.extend(spikes.clone().map(passing_spike));
                let change =
                    Some(Change::Spikes { population: *population, spikes: spikes.clone().collect() });
                let write = move |tree: &mut Json, network: &Network| {
                    let trains = &mut tree["populations"][*population]["params"]["times"];
                    for (step, neuron) in spikes {
                        let train = trains[neuron as usize].as_array_mut().expect("the model was checked");
                        train.push(network.time_ms(step).into());
                    }
                    Ok(())
                };
                Reading { change, fits: has_room, write: Box::new(write) }
            }
            Edit::SetWeights { .. } | Edit::ScaleWeights { .. } | Edit::ListWeights { .. } => {
                let assignments = network.weight_assignments(edit, now)?;
                let plastic =
                    assignments.iter().filter(|(index, _)| network.projections[*index].stdp().is_some());
                passing.extend(plastic.map(|&(projection, _)| (now, Passing::PlasticWeights { projection })));
                let fits = assignments.iter().all(|(index, new)| network.takes_in_place(*index, new));
                let change = Some(Change::Weights(assignments.clone()));
                let write = move |tree: &mut Json, network: &Network| {
                    assignments.iter().for_each(|(index, new)| network.write_assignment(tree, *index, new));
                    Ok(())
                };
                Reading { change, fits, write: Box::new(write) }
            }
        })
    }

    /// With whether it is new only before `now`.
    fn stimulus(
        &self,
        population: usize,
        kind: StimulusKind,
        index: usize,
        entry: &Json,
        now: Step,
    ) -> Result<Option<(Change, bool)>> {
        let (network, target) = (&self.network, self.network.population_with(population, &[])?);
        let (drives, currents) = target.dynamics.stimulus();
        let count = if kind == StimulusKind::Drive { drives.len() } else { currents.len() };
        if index > count {
            let problem = format!("populations.{}.{} has no entry {index}", target.name, kind.key());
            return Err(ModelError::invalid(problem, format!("give {count} for a new one")));
        }
        let entry = Node::root(entry).with_unit_of(kind.key());
        Ok(match kind {
            StimulusKind::Drive => check::lone_drive(entry, target, network).map(|drive| {
                let is_missed = drive.is_missed(drives.get(index), now);
                (Change::Drive { population, index, drive }, is_missed)
            }),
            StimulusKind::Current => check::lone_current(entry, target, network).map(|current| {
                let is_missed = current.is_missed(currents.get(index), now);
                (Change::Current { population, index, current }, is_missed)
            }),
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

/// What an edit has added comes after all that the model had of its own at that time.
fn remove_last<T>(items: &mut Vec<T>, is_wanted: impl Fn(&T) -> bool) {
    items.remove(items.iter().rposition(is_wanted).expect("an edit has added it"));
}
