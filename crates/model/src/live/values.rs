//! Setting parameters and variables.

use ranvier_equations::{Compiled, DefinitionError};
use serde_json::{Value as Json, json};

use super::inputs::Given;
use super::{Change, GivenValue, RunInputs, tree};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{
    Dynamics, EquationModel, Iaf, IntervalDistribution, Network, NeuronValue, Population, SpikeTrains,
    StateAssignment, Step, View, schema, syntax,
};
use crate::{LARGEST, check};

/// An [`Edit::Set`](super::Edit::Set), with its neurons and their values in ascending order.
pub(super) struct Setting<'a> {
    index: usize,
    neurons: View,
    values: Vec<(&'a str, Json)>,
    /// The last step that has been taken.
    now: Step,
}

impl<'a> Setting<'a> {
    /// For the population with this `index`, which must have these `neurons`, and at least one.
    pub fn new(
        population: &Population,
        index: usize,
        neurons: Option<&[u32]>,
        values: &'a [(String, GivenValue)],
        now: Step,
    ) -> Result<Self> {
        let whole = View::slice(0..population.neurons.len() as u32, 1);
        let part = neurons.map_or(whole, |neurons| View::of_any(neurons.to_vec()));
        if neurons.is_some_and(|neurons| neurons.len() > part.size() as usize) {
            let problem = format!("a neuron of {} is to be set twice at once", population.name);
            return Err(ModelError::invalid(problem, "give each index once"));
        }
        let read = |(name, value): &'a (String, GivenValue)| {
            let mut value = written(name, value)?;
            match (&mut value, neurons) {
                (Json::Array(items), Some(neurons)) if items.len() == neurons.len() => {
                    let mut by_neuron = Vec::from_iter(neurons.iter().zip(items.drain(..)));
                    by_neuron.sort_by_key(|&(neuron, _)| neuron);
                    items.extend(by_neuron.into_iter().map(|(_, item)| item));
                }
                (Json::Array(items), Some(neurons)) => {
                    let problem =
                        format!("there are {} values of {name} for {} neurons", items.len(), neurons.len());
                    return Err(ModelError::invalid(
                        problem,
                        "give one for each neuron, or a single one for all",
                    ));
                }
                _ => {}
            }
            Ok((&**name, value))
        };
        Ok(Self { index, neurons: part, values: values.iter().map(read).collect::<Result<_>>()?, now })
    }

    /// What it does to the populations of a `model`'s `network`, whether or not it [fits](Self::fits).
    pub fn change(&self, model: &Json, network: &Network) -> Option<Change> {
        let population = &network.populations[self.index];
        if let (Dynamics::SpikeSource(_), [("times", new)]) = (&population.dynamics, &self.values[..]) {
            let old = &model["populations"][self.index]["params"]["times"];
            return network.other_trains(self.index, &self.neurons, old, new);
        }
        let (dynamics, size) = (&population.dynamics, population.neurons.len() as u32);
        let (variables, mut parameters, mut assignments) =
            (dynamics.assignable_variables(), Vec::new(), Vec::new());
        let is_parameter = |name| {
            if dynamics.is_source() {
                name == "rate" && dynamics.rate_hz().is_some()
            } else {
                dynamics.parameter(name).is_some()
            }
        };
        for (name, written) in &self.values {
            let value = check::neuron_value(Node::root(written), self.neurons.size()).ok()?;
            match variables.iter().position(|variable| variable == name) {
                Some(variable) => {
                    let neurons = Some(self.neurons.clone()).filter(|part| part.size() < size);
                    assignments.push(StateAssignment { step: self.now, variable, neurons, value });
                }
                None if is_parameter(name) => parameters.push((name.to_string(), value)),
                None => return None,
            }
        }
        let after = After { dynamics, size, neurons: &self.neurons, parameters: &parameters };
        let compiled = match dynamics {
            Dynamics::Equations(model) if !parameters.is_empty() => {
                after.compiled(model, network.dt_ms).ok()?
            }
            _ => None,
        };
        let neurons = self.neurons.clone();
        Some(Change::Values { population: self.index, neurons, parameters, compiled, assignments })
    }

    /// Whether a check of the edited `model` is sure to pass, and to give its `network` with nothing but this `change`.
    pub fn fits(&self, change: &Change, model: &Json, network: &Network) -> bool {
        let population @ Population { dynamics, neurons, params_in_synapses, .. } =
            &network.populations[self.index];
        let (parameters, compiled) = match change {
            Change::Values { parameters, compiled, .. } => (parameters, compiled),
            Change::Spikes { added, .. } => {
                return added.iter().all(|&(step, _)| step > self.now)
                    && network.has_room_for(self.index, added)
                    && population.most_spikes_a_step() == SpikeTrains::ROOM_IN_A_STEP;
            }
            _ => return false,
        };
        let is_plain = |name: &str| match dynamics {
            Dynamics::Equations(model) => model.plain_names.iter().any(|plain| plain == name),
            _ => true,
        };
        let are_plain = self.values.iter().enumerate().all(|(nth, (name, _))| {
            is_plain(name) && self.values[..nth].iter().all(|(earlier, _)| earlier != name)
        });
        let after = After { dynamics, size: neurons.len() as u32, neurons: &self.neurons, parameters };
        are_plain
            && parameters.iter().all(|(name, _)| !params_in_synapses.contains(name))
            && match dynamics {
                _ if parameters.is_empty() => true,
                Dynamics::Iaf(iaf) => after.fits_iaf(iaf),
                Dynamics::Equations(model) => after.fits_equations(model, compiled.as_deref()),
                _ => after.is_steady_rate(&model["populations"][self.index]["params"], network),
            }
    }

    /// Writes it into the `model` and the `inputs` that a `network` was made of. It cannot fail if it [fits](Self::fits).
    pub fn write(self, model: &mut Json, inputs: &mut RunInputs, network: &Network) -> Result<()> {
        let population = &network.populations[self.index];
        let (size, variables) = (population.neurons.len() as u32, population.dynamics.assignable_variables());
        for (name, value) in self.values {
            if variables.contains(&name) {
                let mut entry =
                    json!({"time": network.time_ms(self.now), "variable": name, "this_run_only": true});
                entry["value"] = value;
                if self.neurons.size() < size {
                    entry["neurons"] = tree::part(&self.neurons);
                }
                inputs.push(
                    network.time_ms(self.now),
                    Given::Variable { population: population.name.clone(), entry },
                );
                continue;
            }
            // An item of a list goes by a name such as `tau_syn.0`.
            let (key, item) = match name.split_once('.') {
                Some((list, item)) if population.dynamics.parameter(name).is_some() => {
                    (list, item.parse().ok())
                }
                _ => (name, None::<usize>),
            };
            let is_partial = item.is_some() || self.neurons.size() < size;
            let written = &model["populations"][self.index]["params"][key];
            if is_partial && changes_in_time(written) {
                let problem =
                    format!("the {key} of {} changes in time, and cannot be set for a part", population.name);
                return Err(ModelError::invalid(problem, "set it for the whole population"));
            }
            let default = (is_partial && written.is_null()).then(|| {
                let number = population.dynamics.parameter(name).and_then(|(_, value)| value.as_constant());
                // A bound that is left out is infinite.
                tree::default(model, self.index, key).unwrap_or(json!(number.unwrap_or(0.0).max(-LARGEST)))
            });
            let written = &mut model["populations"][self.index]["params"][key];
            default.into_iter().for_each(|default| *written = default);
            let written = if let Some(item) = item { &mut written[item] } else { written };
            tree::set(written, size, &self.neurons, value);
        }
        Ok(())
    }
}

/// A value as a model file has it.
fn written(name: &str, value: &GivenValue) -> Result<Json> {
    let numbers = match value {
        GivenValue::Json(text) => return syntax::parse_json(text),
        GivenValue::Numbers(numbers) => numbers,
    };
    if let Some(stray) = numbers.iter().find(|number| !number.is_finite()) {
        return Err(ModelError::invalid(format!("{name} cannot be {stray}"), "give finite numbers"));
    }
    // Adding 0 turns -0 into 0, which is equal to it and so has to have its bits.
    Ok(if let [number] = numbers[..] {
        json!(number + 0.0)
    } else {
        numbers.iter().map(|it| it + 0.0).collect()
    })
}

pub(super) fn changes_in_time(value: &Json) -> bool {
    schema::SCHEDULE.iter().chain(&["sine"]).any(|key| value.get(key).is_some())
}

/// A population as it would be with new `parameters` for some of its `neurons`.
struct After<'a> {
    dynamics: &'a Dynamics,
    size: u32,
    neurons: &'a View,
    parameters: &'a [(String, NeuronValue)],
}

/// One of its parameters.
struct Parameter<'a> {
    old: &'a NeuronValue,
    new: Option<&'a NeuronValue>,
    /// What all neurons would have, if that is the same.
    common: Option<crate::Value>,
}

impl<'a> After<'a> {
    fn parameter(&self, name: &str, old: &'a NeuronValue) -> Parameter<'a> {
        let new = self.parameters.iter().find(|(changed, _)| changed == name).map(|(_, new)| new);
        let common = match new {
            Some(new) => old.common_after(self.size, self.neurons, new),
            None => (!old.is_by_neuron()).then(|| old.of(0)),
        };
        Parameter { old, new, common }
    }

    fn value(&self, parameter: &Parameter, neuron: u32) -> crate::Value {
        match parameter.new {
            Some(new) => parameter.old.of_after(self.neurons, new, neuron),
            None => parameter.old.of(neuron),
        }
    }

    /// The neurons that stand for all that change, as far as some `parameters` go.
    fn to_check(&self, mut parameters: impl Iterator<Item = &'a Parameter<'a>>) -> impl Iterator<Item = u32> {
        self.neurons.indices().take(if parameters.all(|it| it.common.is_some()) { 1 } else { usize::MAX })
    }

    fn fits_iaf(&self, iaf: &'a Iaf) -> bool {
        let is_allowed = |(name, new): &(String, NeuronValue)| {
            // A model file cannot spell the infinite bound that the other neurons would keep.
            let is_spelt =
                |old: &NeuronValue| self.neurons.size() == self.size || old.of(0).extremes().0.is_finite();
            self.dynamics.parameter(name).is_some_and(|(_, old)| is_spelt(old))
                && new.extremes().0 >= check::least_of_iaf(name).0
        };
        let bounds =
            [self.parameter("V_reset", &iaf.params.v_reset_mv), self.parameter("V_th", &iaf.params.v_th_mv)];
        let resets_below = |neuron| {
            self.value(&bounds[0], neuron).quantile(1.0) < self.value(&bounds[1], neuron).quantile(0.0)
        };
        self.parameters.iter().all(is_allowed)
            && (bounds.iter().all(|it| it.new.is_none()) || self.to_check(bounds.iter()).all(resets_below))
    }

    /// The new programs of the equations, if they need any.
    fn compiled(
        &self,
        model: &'a EquationModel,
        dt_ms: f64,
    ) -> std::result::Result<Option<Box<Compiled>>, DefinitionError> {
        let all = Vec::from_iter(model.params.iter().map(|(name, old)| self.parameter(name, old)));
        let constant = |it: &Parameter| NeuronValue::Common(it.common?).as_constant();
        let is_built_in = all.iter().any(|it| constant(it) != it.old.as_constant());
        is_built_in
            .then(|| model.compile(all.iter().map(constant), self.size, dt_ms).map(Box::new))
            .transpose()
    }

    /// Whether the equations take these parameters, with any `new` programs.
    fn fits_equations(&self, model: &'a EquationModel, new: Option<&Compiled>) -> bool {
        let all = Vec::from_iter(model.params.iter().map(|(name, old)| self.parameter(name, old)));
        let (old, compiled) = (&model.compiled, new.unwrap_or(&model.compiled));
        // Which parts of the equations a constant leaves out can change what a neuron holds, takes or shows.
        let names = |it: &Compiled| Vec::from_iter(it.recordables.iter().map(|it| it.name.clone()));
        let keeps_form = new.is_none()
            || (&old.hidden, &old.per_spike_receptors) == (&compiled.hidden, &compiled.per_spike_receptors)
                && (old.takes_current(), names(old)) == (compiled.takes_current(), names(compiled));
        let holds = compiled.requirements.iter().all(|requirement| {
            let read = || requirement.parameters().map(|item| &all[item]);
            let neurons = if read().all(|it| it.common.is_some()) { 1 } else { self.size };
            new.is_none() && read().all(|it| it.new.is_none())
                || self.to_check(read()).all(|neuron| {
                    check::always_holds(requirement, neurons, |item| self.value(&all[item], neuron))
                })
        });
        keeps_form && holds && !self.parameters.iter().any(|(name, _)| model.only_initializes(name))
    }

    /// Whether only the rate is set, of a source with these `params`, and that rate is and stays the same at all times.
    fn is_steady_rate(&self, params: &Json, network: &Network) -> bool {
        let remembers_rates = match self.dynamics {
            Dynamics::PoissonSource(_) => false,
            Dynamics::RenewalSource(process) => {
                !matches!(process.intervals, IntervalDistribution::Gamma { .. })
            }
            _ => return false,
        };
        let [(name, rate_hz)] = self.parameters else { return false };
        let (least_hz, most_hz) = rate_hz.extremes();
        name == "rate"
            && !remembers_rates
            && !changes_in_time(&params["rate"])
            && params.get("start").or(params.get("stop")).is_none()
            && least_hz >= 0.0
            && most_hz <= 1000.0 / network.dt_ms
    }
}
