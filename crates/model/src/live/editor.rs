//! A model, the inputs of its run and their network, which are edited together.

use serde_json::Value as Json;

use super::change::put;
use super::inputs::Given;
use super::tree::list_at;
use super::values::Setting;
use super::weights::foreign;
use super::{Change, Edit, RunInputs, StimulusKind, respelling};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{Continuation, Model, Network, Step, check, syntax};

/// Checks and makes [`Edit`]s, mostly at a cost in proportion to what they change.
#[derive(Clone, Debug)]
pub struct Editor {
    model: Model,
    inputs: RunInputs,
    /// Those that the model does not take, and the histories of the lists, which the network has. They are kept until the next step, for a model that may follow at this one.
    unused: RunInputs,
    network: Network,
}

/// What has come of an edit that is valid.
#[derive(Debug)]
pub enum Edited {
    /// The editor has made it, and engines can make it in place.
    InPlace(Change),
    /// Engines have to be restarted for it, with the model of this editor. The one that was asked is as it was.
    Anew(Box<Editor>),
}

/// Writes an edit into the tree and the inputs that the network was made of.
type Write<'a> = Box<dyn FnOnce(&mut Json, &mut RunInputs, &Network) -> Result<()> + 'a>;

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
        Self { model, inputs: RunInputs::default(), unused: RunInputs::default(), network }
    }

    /// Checks a `model` for a run that has these `inputs`.
    pub fn with_inputs(model: Model, inputs: RunInputs) -> Result<Self> {
        let network = model.clone().with_inputs(&inputs).check()?;
        let (inputs, unused) = inputs.sorted_for(&model);
        Ok(Self { model, inputs, unused, network })
    }

    /// One for the same run, which goes on with another `model` after the step `now`.
    pub fn followed_by(&self, model: Model, now: Step) -> Result<Self> {
        let initial = self.model.clone().take_inputs_before(now)?.initial_values();
        let past = initial.followed_by(self.network.list_histories(&self.model.tree, now));
        Self::with_inputs(model, past.followed_by(self.unused.clone()).followed_by(self.inputs.clone()))
    }

    /// With all edits and inputs so far.
    pub fn model(&self) -> Model {
        let mut model = self.model.clone().with_inputs(&self.inputs);
        self.network.write_histories(&mut model.tree);
        model
    }

    /// What a check of that model gives.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The weights and the spikes that the run has been given since it came to the step `now`, and perhaps also the
    /// `earlier_spikes` that are still to be fired.
    pub fn weights_and_spikes_at(&self, now: Step, earlier_spikes: bool) -> RunInputs {
        self.inputs.weights_and_spikes_at(self.network.time_ms(now), earlier_spikes)
    }

    /// The variables, the weights and the spikes that the run has been given since it came to the step `now`.
    pub fn inputs_at(&self, now: Step) -> RunInputs {
        self.inputs.given_at(self.network.time_ms(now))
    }

    /// Whether an edit is valid, and can be made in place.
    pub fn takes_in_place(&self, edit: &Edit, now: Step) -> bool {
        self.network.check_reaches_all(edit).is_ok() && self.read(edit, now).is_ok_and(|reading| reading.fits)
    }

    /// Makes an edit for the steps after `now`. After an error nothing has changed.
    pub fn apply(&mut self, edit: &Edit, now: Step) -> Result<Edited> {
        self.network.check_reaches_all(edit)?;
        let Reading { change, fits, write } = self.read(edit, now)?;
        if let Some(change) = change.filter(|_| fits) {
            write(&mut self.model.tree, &mut self.inputs, &self.network)
                .expect("what can be made in place can be written");
            self.network.apply(&change);
            return Ok(Edited::InPlace(change));
        }
        let mut edited = self.clone();
        write(&mut edited.model.tree, &mut edited.inputs, &self.network)?;
        let model = edited.model();
        edited.network = model.check()?;
        if now > 0 {
            // No edit gives a projection another list.
            let _ = model.may_continue(&self.model(), Continuation::Change)?;
        }
        edited.network.check_missed_input(&self.network, now)?;
        Ok(Edited::Anew(Box::new(edited)))
    }

    /// Makes an edit that a store has kept. Engines have made it in place, so that is not decided again.
    pub fn apply_stored(&mut self, edit: &Edit, now: Step) -> Result<Change> {
        let Reading { change, fits, write } = self.read(edit, now)?;
        let change = change.ok_or_else(foreign)?;
        let unfit =
            if let (Edit::Set { population, .. }, false) = (edit, fits) { Some(*population) } else { None };
        if let Some(population) = unfit {
            respelling::steady_rate(&mut self.model.tree, population, &self.network);
        }
        write(&mut self.model.tree, &mut self.inputs, &self.network)?;
        if let Some(population) = unfit.filter(|_| self.model.check().is_err()) {
            respelling::plain_definition(&mut self.model.tree, population);
        }
        self.network.apply(&change);
        Ok(change)
    }

    /// Drops the inputs of which a state that is saved at this `step` holds the whole effect. So a model does not grow with
    /// the length of a loop.
    pub fn forget_before(&mut self, step: Step) {
        self.network.extend_histories(step);
        self.inputs.forget_before(step, &mut self.network);
        self.unused = RunInputs::default();
    }

    fn read<'a>(&self, edit: &'a Edit, now: Step) -> Result<Reading<'a>> {
        let network = &self.network;
        Ok(match edit {
            Edit::Set { population: index, neurons, values } => {
                let population = network.population_with(*index, neurons.as_deref().unwrap_or(&[]))?;
                if neurons.as_ref().is_some_and(Vec::is_empty) {
                    let change = Some(Change::Weights(Vec::new()));
                    return Ok(Reading { change, fits: true, write: Box::new(|_, _, _| Ok(())) });
                }
                let setting = Setting::new(population, *index, neurons.as_deref(), values, now)?;
                let change = setting.change(&self.model.tree, network);
                let fits = change.as_ref().is_some_and(|it| setting.fits(it, &self.model.tree, network));
                Reading {
                    change,
                    fits,
                    write: Box::new(|tree, inputs, network| setting.write(tree, inputs, network)),
                }
            }
            &Edit::Stimulus { population, kind, index, ref entry } => {
                let entry = syntax::parse_json(entry)?;
                let (change, is_missed) = self.stimulus(population, kind, index, &entry, now)?.unzip();
                let write = move |tree: &mut Json, _: &mut RunInputs, _: &Network| {
                    put(list_at(&mut tree["populations"][population], kind.key()), index, entry);
                    Ok(())
                };
                Reading { change, fits: is_missed == Some(false), write: Box::new(write) }
            }
            Edit::Spikes { population, neurons, steps } => {
                let added = network.spikes_to_fire(*population, neurons, steps, now)?;
                let spikes = added.iter().map(|&(step, neuron)| (neuron, network.time_ms(step))).collect();
                let given =
                    Given::Spikes { population: network.populations[*population].name.clone(), spikes };
                let write = move |_: &mut Json, inputs: &mut RunInputs, network: &Network| {
                    inputs.push(network.time_ms(now), given);
                    Ok(())
                };
                let fits = network.has_room_for(*population, &added);
                let change = Some(Change::Spikes { population: *population, removed: Vec::new(), added });
                Reading { change, fits, write: Box::new(write) }
            }
            _ => {
                let assignments = network.weight_assignments(edit, now)?;
                // A list without a range keeps the assignment in its history, and gets its scale from its rows.
                let fits = assignments.iter().all(|(index, _)| {
                    let projection = &network.projections[*index];
                    let range = assignments.iter().find(|(other, it)| other == index && it.is_range());
                    !projection.is_static_list()
                        || range.is_some_and(|it| network.takes_in_place(projection, &it.1))
                });
                let change = Some(Change::Weights(assignments.clone()));
                let write = move |tree: &mut Json, inputs: &mut RunInputs, network: &Network| {
                    for (index, new) in &assignments {
                        let (number, entry) =
                            (network.projections[*index].number, network.entry_of(*index, new));
                        inputs.push(network.time_ms(now), Given::weights(tree, number, entry));
                    }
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
}
