//! Neurons that follow equations, from the library or from the model itself.

use ranvier_equations::{
    Compiled, Definition, DefinitionError, Dimension, OF_TARGET, Parameter, SampledFunction,
    SynapseDefinition, Usage,
};
use serde::{Deserialize, Serialize};

use crate::{Current, Drive, NeuronValue, SynapseEquations};

/// One population's neuron model, with its parameters and its input from outside the network.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EquationModel {
    /// What the population calls it.
    pub name: String,
    /// Its texts.
    pub definition: Definition,
    /// What the engine runs.
    pub compiled: Compiled,
    /// The parameters in the order of their names, with an entry for each item of a list, such as `tau_syn.0`.
    /// Every combination that can be drawn is valid.
    pub params: Vec<(String, NeuronValue)>,
    /// The same parameters as they are declared, such as `tau_syn[k]`, each with the number of its items.
    pub(crate) declared_params: Vec<(String, usize)>,
    /// The parameters and the variables that may be given any plain number for any neuron, as far as their declarations go.
    pub(crate) plain_names: Vec<String>,
    /// The parameters that are functions of time.
    pub functions: Vec<SampledFunction>,
    /// For each variable, its value at time 0, unless that is left to the definition.
    pub initial: Vec<Option<NeuronValue>>,
    /// The least and the greatest weight that it takes.
    pub weight_bounds: [f64; 2],
    /// What the weights at each receptor measure, where the equations tell.
    pub weight_dimensions: Vec<Option<Dimension>>,
    /// For each receptor, whether a plain number would be misread as its weight, as 5 would be for 5 kHz.
    pub(crate) weights_need_unit: Vec<bool>,
    /// For each receptor that takes its spikes one by one, the weight that they all have. `None` for the others, and
    /// where no spikes arrive.
    pub spike_weights: Vec<Option<f64>>,
    /// The receptor, if any, whose weights are multiplied by the jump of their source's [`NmdaGating`](crate::NmdaGating).
    pub nmda_receptor: Option<usize>,
    /// The receptors' numbers in `compiled`, which are in the order of their names, in the order of the model file.
    pub(crate) receptors_as_written: Vec<usize>,
    /// Background events, independent for each neuron.
    pub drives: Vec<Drive>,
    /// Their sum is `I_stim` in the equations.
    pub currents: Vec<Current>,
}

impl EquationModel {
    /// Receptors with these names, in this order, are chosen by the sign of each weight.
    pub const SIGNED_RECEPTORS: [&str; 2] = ["positive", "negative"];

    /// Its programs for `size` neurons, if its [`params`](Self::params) were these `constants` or differed between neurons.
    pub(crate) fn compile(
        &self,
        mut constants: impl Iterator<Item = Option<f64>>,
        size: u32,
        dt_ms: f64,
    ) -> Result<Compiled, DefinitionError> {
        let declared = self.declared_params.iter();
        let parameters = &Vec::from_iter(declared.map(|(name, items)| Parameter {
            name: name.clone(),
            items: constants.by_ref().take(*items).collect(),
        }));
        let variables = self.compiled.variables.iter().zip(&self.initial);
        let initialised =
            &Vec::from_iter(variables.filter(|(_, given)| given.is_some()).map(|(name, _)| &**name));
        self.definition.compile(Usage { dt_ms, size, parameters, functions: &self.functions, initialised })
    }

    /// Whether only its `initial` statements read this `parameter`, which is then an initial value by another name.
    pub(crate) fn only_initializes(&self, parameter: &str) -> bool {
        let Definition {
            equations,
            tolerance,
            slope_tolerance,
            receptors,
            update,
            threshold,
            reset,
            refractory,
            ..
        } = &self.definition;
        let others = [tolerance, slope_tolerance, update, threshold, reset, refractory]
            .into_iter()
            .chain(receptors.iter().map(|(_, text)| text));
        only_initializes(parameter, &self.definition.initial, equations, others)
    }

    /// Whether its receptors ask nothing of a plain weight but that it lies within its bounds.
    pub(crate) fn takes_any_plain_weights(&self) -> bool {
        self.compiled.per_spike_receptors.is_empty() && !self.weights_need_unit.contains(&true)
    }
}

impl SynapseEquations {
    /// Whether its `post_update` or `post_event` reads a value that may be its projection's own, and may change in the course of a run.
    pub fn can_change_target_statements(&self) -> bool {
        let is_of_target = |name: &str| {
            name.strip_suffix(ranvier_equations::OF_TARGET)
                .is_some_and(|name| self.params_of_target.iter().any(|it| it == name))
        };
        !self.compiled.target_statements.other_parameters.iter().all(|it| is_of_target(it))
    }

    /// As [`EquationModel::only_initializes`]. A parameter of the target is that population's to judge.
    pub(crate) fn only_initializes(&self, parameter: &str) -> bool {
        let SynapseDefinition {
            equations,
            method: _,
            update,
            periodic,
            on_pre,
            on_post,
            on_modulator,
            post_update,
            post_event,
            post_delays,
            ordered_by: _,
            initial,
            bounds: [min, max],
            is_lazy: _,
            requires: _,
        } = &self.definition;
        let others = [update, on_pre, on_post, on_modulator, post_update, post_event, post_delays, min, max];
        self.params_of_target.iter().all(|name| parameter.strip_suffix(OF_TARGET) != Some(name))
            && only_initializes(parameter, initial, equations, others.into_iter().chain(periodic))
    }
}

fn only_initializes<'a>(
    parameter: &str,
    initial: &str,
    equations: &str,
    mut others: impl Iterator<Item = &'a String>,
) -> bool {
    mentions(initial, parameter)
        && !mentions(&without_declarations(equations), parameter)
        && !others.any(|text| mentions(text, parameter))
}

/// The `equations` but for comments, and for statements that only give a name its unit, as `tau : ms (constant)` does.
fn without_declarations(equations: &str) -> String {
    let code = equations.lines().filter_map(|line| line.split('#').next());
    let (mut kept, mut is_new_statement) = (String::new(), true);
    for piece in code.flat_map(|line| line.split(';')).filter(|piece| !piece.trim().is_empty()) {
        let before_unit = piece.split_once(':').map(|(before, _)| before.trim());
        let is_name = before_unit.is_some_and(|it| it.chars().all(|it| it.is_alphanumeric() || it == '_'));
        if !(is_new_statement && is_name) {
            kept.extend([piece, "\n"]);
        }
        is_new_statement = before_unit.is_some();
    }
    kept
}

/// Whether a text of a model has this parameter, or the list of which it is an item, other than in a comment.
fn mentions(text: &str, parameter: &str) -> bool {
    let name = parameter.split('.').next().unwrap_or(parameter);
    let code = text.lines().filter_map(|line| line.split('#').next());
    code.flat_map(|line| line.split(|it: char| !it.is_alphanumeric() && it != '_')).any(|word| word == name)
}
