//! What a script gives to one run and its forks, and not to its model: variables, weights and spikes.
//!
//! They are kept in one list, beside the model. A launch needs a whole model, so they are written into that with marks, by
//! which they can be taken out again: `this_run_only` on an assignment, a population's `fired` and `initial_of_run`, and a
//! list's `history_of_run`.

use serde::{Deserialize, Serialize};
use serde_json::{Value as Json, json};

use super::histories::{ActedOnList, HISTORY};
use super::initial_weights::InitialWeights;
use super::tree::list_at;
use crate::error::Result;
use crate::node::Node;
use crate::{Digest, Dynamics, Model, Network, SpikeTrains, Step, check, packed_weights};

/// A run's own inputs, in the order in which they were given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RunInputs(Vec<RunInput>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct RunInput {
    /// When it was given.
    time_ms: f64,
    /// Whether it comes from a stored model. Another that was taken from that store may have it already.
    is_inherited: bool,
    given: Given,
}

/// Populations go by their names, since a model may be another until the run's first step.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Given {
    /// Some that take the place of the model's.
    InitialValues { population: String, values: Json },
    /// An `entry` of the population's `assignments`.
    Variable { population: String, entry: Json },
    /// The same for a projection. It holds for as long as that keeps its `initial` weights. A range also needs the
    /// projection's own assignments to stay, since some may come before it, and `rests_on` has their digest.
    Weights {
        projection: usize,
        #[serde(flatten)]
        initial: InitialWeights,
        rests_on: Option<Digest>,
        entry: Json,
    },
    /// What has acted on the run's `lists` before a `step`. Nothing has acted on the others.
    Histories { step: Step, lists: Vec<ActedOnList> },
    /// Each is the index of a neuron, and a time in ms.
    Spikes { population: String, spikes: Vec<(u32, f64)> },
}

impl Given {
    /// An `entry` for the `projection` at this place in a `model`.
    pub fn weights(model: &Json, projection: usize, entry: Json) -> Self {
        let rests_on = entry.get("range").map(|_| digest_of_assignments(&model["projections"][projection]));
        Self::Weights { projection, initial: InitialWeights::of(model, projection), rests_on, entry }
    }
}

impl RunInput {
    /// Where its population or its projection is in a `model`, if that takes it.
    fn place_in(&self, model: &Json) -> Option<(&'static str, usize)> {
        match &self.given {
            Given::Weights { projection, initial, rests_on, .. } => {
                let table = model["projections"].get(*projection)?;
                (initial.are_kept_in(&InitialWeights::of(model, *projection), self.time_ms > 0.0)
                    && rests_on.is_none_or(|it| it == digest_of_assignments(table)))
                .then_some(("projections", *projection))
            }
            Given::Histories { .. } => None,
            Given::InitialValues { population, .. }
            | Given::Variable { population, .. }
            | Given::Spikes { population, .. } => {
                let place =
                    model["populations"].as_array()?.iter().position(|it| it["name"] == *population)?;
                Some(("populations", place))
            }
        }
    }
}

/// Of the assignments that the `table` of a projection has for all of its runs.
fn digest_of_assignments(table: &Json) -> Digest {
    let entries =
        table["assignments"].as_array().into_iter().flatten().filter(|it| it["this_run_only"] != true);
    let bytes = entries.flat_map(|entry| entry.to_string().into_bytes());
    bytes.zip(0..).map(|(byte, position)| Digest::of(&[position, byte.into()])).sum()
}

impl RunInputs {
    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether these begin with the `first` ones.
    pub fn starts_with(&self, first: &Self) -> bool {
        self.0.starts_with(&first.0)
    }

    /// Whether these give the same weights and spikes as the `others`, whichever releases have written them down.
    pub fn give_the_same_as(&self, others: &Self) -> bool {
        let meaning = |input: &RunInput| match &input.given {
            Given::Weights { projection, entry, .. } if entry.get("range").is_none() => {
                let (mut entry, lists) =
                    (entry.clone(), Node::root(entry).get("weights").map(packed_weights::unpack));
                if let Some(Ok(lists)) = lists {
                    entry["weights"] = packed_weights::pack(&lists);
                }
                Some(json!([projection, entry]))
            }
            Given::Spikes { population, spikes } => Some(json!([population, spikes])),
            _ => None,
        };
        self.0.iter().filter_map(meaning).eq(others.0.iter().filter_map(meaning))
    }

    /// These, as a store passes them on.
    pub fn inherited(mut self) -> Self {
        self.0.iter_mut().for_each(|it| it.is_inherited = true);
        self
    }

    /// These, and then the `later` ones.
    pub fn followed_by(mut self, later: Self) -> Self {
        self.0.extend(later.0);
        self
    }

    /// Only what has acted on these `lists` before a `step`.
    pub(super) fn of_histories(step: Step, lists: Vec<ActedOnList>) -> Self {
        // No model has a place for it, so nothing reads its time.
        let input = RunInput { time_ms: 0.0, is_inherited: true, given: Given::Histories { step, lists } };
        Self(Vec::from_iter((step > 0).then_some(input)))
    }

    pub(super) fn push(&mut self, time_ms: f64, given: Given) {
        self.0.push(RunInput { time_ms, is_inherited: false, given });
    }

    /// The weights and the spikes that were given at this time, and perhaps also the `earlier_spikes`.
    pub(super) fn weights_and_spikes_at(&self, time_ms: f64, earlier_spikes: bool) -> Self {
        let is_wanted = |it: &&RunInput| match it.given {
            Given::Weights { .. } => it.time_ms == time_ms,
            Given::Spikes { .. } => it.time_ms == time_ms || earlier_spikes,
            Given::InitialValues { .. } | Given::Variable { .. } | Given::Histories { .. } => false,
        };
        Self(self.0.iter().filter(is_wanted).cloned().collect())
    }

    /// All that were given at this time, but for initial values.
    pub(super) fn given_at(&self, time_ms: f64) -> Self {
        let is_wanted =
            |it: &&RunInput| it.time_ms == time_ms && !matches!(it.given, Given::InitialValues { .. });
        Self(self.0.iter().filter(is_wanted).cloned().collect())
    }

    /// Only the weights and the spikes.
    pub fn without_variables(mut self) -> Self {
        self.0.retain(|it| !matches!(it.given, Given::Variable { .. }));
        self
    }

    /// Without the variables of a time for which a `model` sets its run's own. A script's model carries all that the script
    /// has set, also after its simulation has ended, and so knows at least as much as the store.
    pub fn without_variables_that_come_with(mut self, model: &Model) -> Self {
        let entries = || {
            let populations = model.tree["populations"].as_array().into_iter().flatten();
            populations.filter_map(|it| it["assignments"].as_array()).flatten()
        };
        let has_own = |ms: f64| entries().any(|it| it["this_run_only"] == true && it["time"] == ms);
        self.0.retain(|it| !(matches!(it.given, Given::Variable { .. }) && has_own(it.time_ms)));
        self
    }

    pub(super) fn initial_values(mut self) -> Self {
        self.0.retain(|it| matches!(it.given, Given::InitialValues { .. }));
        self
    }

    /// Those that a `model` takes, and the others.
    pub(super) fn sorted_for(self, model: &Model) -> (Self, Self) {
        let (taken, others) = self.0.into_iter().partition(|it| it.place_in(&model.tree).is_some());
        (Self(taken), Self(others))
    }

    /// Drops what has had all its effect in a state that is saved at this `step`, also from the `network` that has it.
    pub(super) fn forget_before(&mut self, step: Step, network: &mut Network) {
        self.0.retain_mut(|RunInput { time_ms, given, .. }| {
            let given_at = network.ceil_to_steps(*time_ms);
            let place = |name: &str| {
                network.populations.iter().position(|it| it.name == name).expect("it has taken them")
            };
            match given {
                _ if given_at >= step => true,
                Given::InitialValues { .. } | Given::Histories { .. } => true,
                Given::Variable { population, .. } => {
                    let place = place(population);
                    remove_last(&mut network.populations[place].assignments, |it| it.step == given_at);
                    false
                }
                Given::Weights { projection, entry, .. } => {
                    let [source, target] = ["sources", "targets"].map(|end| {
                        entry[end].get("population").unwrap_or(&entry[end]).as_str().map(str::to_owned)
                    });
                    let Network { populations, projections, .. } = network;
                    let is_named =
                        |at: usize, name: &Option<String>| name.as_ref() == Some(&populations[at].name);
                    for pair in projections.iter_mut().filter(|it| it.number == *projection) {
                        if is_named(pair.source, &source) && is_named(pair.target, &target) {
                            remove_last(&mut pair.assignments, |it| it.step == given_at);
                        }
                    }
                    false
                }
                Given::Spikes { population, spikes } => {
                    let place = place(population);
                    spikes.retain(|&(neuron, ms)| {
                        let fired_at = network.ceil_to_steps(ms);
                        // A burst that needs more than the usual room decides the scale of its targets' sums for good.
                        let stays = fired_at > step
                            || network.given_spikes(place, neuron as usize, fired_at)
                                > SpikeTrains::ROOM_IN_A_STEP as usize;
                        if !stays
                            && let Dynamics::SpikeSource(trains) = &mut network.populations[place].dynamics
                        {
                            remove_last(&mut trains.steps[neuron as usize], |&it| it == fired_at);
                        }
                        stays
                    });
                    !spikes.is_empty()
                }
            }
        });
    }

    /// Only the variables and the weights.
    pub fn without_spikes(mut self) -> Self {
        self.0.retain(|it| !matches!(it.given, Given::Spikes { .. }));
        self
    }
}

/// What a run is given comes after all that its model has at that time.
pub(super) fn remove_last<T>(items: &mut Vec<T>, is_wanted: impl Fn(&T) -> bool) {
    if let Some(place) = items.iter().rposition(is_wanted) {
        items.remove(place);
    }
}

impl Model {
    /// With those of the `inputs` that it takes.
    pub fn with_inputs(mut self, inputs: &RunInputs) -> Self {
        let placed = Vec::from_iter(inputs.0.iter().filter_map(|it| Some((it, it.place_in(&self.tree)?))));
        for &(RunInput { time_ms, given, .. }, (list, place)) in placed.iter().filter(|it| it.0.is_inherited)
        {
            let key = match given {
                Given::InitialValues { .. } | Given::Histories { .. } => continue,
                Given::Variable { .. } | Given::Weights { .. } => "assignments",
                Given::Spikes { .. } => "fired",
            };
            take_own(&mut self.tree[list][place], key, |ms| ms == *time_ms);
        }
        for (RunInput { time_ms, given, .. }, (list, place)) in placed {
            let table = &mut self.tree[list][place];
            match given {
                Given::InitialValues { values, .. } => table["initial_of_run"] = values.clone(),
                Given::Variable { entry, .. } | Given::Weights { entry, .. } => {
                    list_at(table, "assignments").push(entry.clone())
                }
                Given::Spikes { spikes, .. } => {
                    let (neurons, times): (Vec<u32>, Vec<f64>) = spikes.iter().copied().unzip();
                    list_at(table, "fired")
                        .push(json!({"time": time_ms, "neurons": neurons, "times": times}));
                }
                Given::Histories { .. } => unreachable!("they have no one place"),
            }
        }
        for input in &inputs.0 {
            if let Given::Histories { step, lists } = &input.given {
                self.take_on_histories(*step, lists);
            }
        }
        self
    }

    /// Takes out the inputs that its run was given before this `step`, and gives those that still act after it.
    pub fn take_inputs_before(&mut self, step: Step) -> Result<RunInputs> {
        let mut inputs = self.list_histories(step)?;
        if step == 0 || !tables(&self.tree).any(has_inputs) {
            return Ok(inputs);
        }
        let mut network = self.check_populations()?;
        let is_before = |ms| network.ceil_to_steps(ms) < step;
        let mut add = |time_ms, given| inputs.0.push(RunInput { time_ms, is_inherited: true, given });
        for (place, population) in network.populations.iter().map(|it| &it.name).enumerate() {
            let table = &mut self.tree["populations"][place];
            if let Some(values) = table.as_object_mut().and_then(|it| it.shift_remove("initial_of_run")) {
                add(0.0, Given::InitialValues { population: population.clone(), values });
            }
            for (ms, entry) in take_own(table, "assignments", is_before) {
                add(ms, Given::Variable { population: population.clone(), entry });
            }
            for (ms, entry) in take_own(table, "fired", is_before) {
                let spikes = check::fired_spikes(Node::root(&entry), u32::MAX)?;
                add(ms, Given::Spikes { population: population.clone(), spikes });
            }
        }
        for place in 0..self.tree["projections"].as_array().map_or(0, Vec::len) {
            take_own(&mut self.tree["projections"][place], "assignments", is_before);
        }
        inputs.forget_before(step, &mut network);
        Ok(inputs)
    }

    /// Without its run's own inputs that have had all their effect by this `step`.
    pub fn as_of(mut self, step: Step) -> Result<Self> {
        let inputs = self.take_inputs_before(step)?;
        Ok(self.with_inputs(&inputs))
    }

    /// Makes the spikes that a run was given a part of the `times` in the `tree` of its model.
    pub fn keep_fired_spikes(tree: &mut Json) {
        for table in tree.get_mut("populations").and_then(Json::as_array_mut).into_iter().flatten() {
            for (_, entry) in take_own(table, "fired", |_| true) {
                for (neuron, ms) in check::fired_spikes(Node::root(&entry), u32::MAX).unwrap_or_default() {
                    if let Some(Json::Array(train)) = table.pointer_mut(&format!("/params/times/{neuron}")) {
                        train.push(ms.into());
                    }
                }
            }
        }
    }

    /// Removes all of a run's own inputs from the `tree` of its model.
    pub fn remove_inputs(tree: &mut Json) {
        for list in ["populations", "projections"] {
            for table in tree.get_mut(list).and_then(Json::as_array_mut).into_iter().flatten() {
                take_own(table, "assignments", |_| true);
                table
                    .as_object_mut()
                    .into_iter()
                    .for_each(|it| it.retain(|key, _| !OWN_KEYS.contains(&&**key)));
            }
        }
    }
}

const OWN_KEYS: [&str; 3] = ["fired", "initial_of_run", HISTORY];

fn tables(model: &Json) -> impl Iterator<Item = &Json> {
    ["populations", "projections"].into_iter().filter_map(|list| model[list].as_array()).flatten()
}

fn has_inputs(table: &Json) -> bool {
    OWN_KEYS.iter().any(|key| table.get(key).is_some())
        || table["assignments"].as_array().into_iter().flatten().any(|it| it["this_run_only"] == true)
}

/// Takes a run's own entries out of the list at this `key` of a `table`, if their time `is_wanted`. Each comes with that.
fn take_own(table: &mut Json, key: &str, is_wanted: impl Fn(f64) -> bool) -> Vec<(f64, Json)> {
    let Some(Json::Array(entries)) = table.get_mut(key) else { return Vec::new() };
    let time_ms = |entry: &Json| Node::root(entry).get("time")?.number().ok();
    let is_own = |it: &mut Json| {
        (key == "fired" || it.get("this_run_only") == Some(&json!(true)))
            && time_ms(it).is_some_and(&is_wanted)
    };
    let taken = entries.extract_if(.., is_own).filter_map(|entry| Some((time_ms(&entry)?, entry))).collect();
    if entries.is_empty() {
        table.as_object_mut().map(|it| it.shift_remove(key));
    }
    taken
}
