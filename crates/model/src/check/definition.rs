//! The definition of a neuron model: an entry of `neuron_models`, or a file of the library.

use ranvier_equations::{
    Compiled, Definition, DefinitionError, DefinitionPart, Parameter, SolverMethod, Usage,
};

use super::parameters::{Defaults, GivenParameter, GivenParameters, without_index};
use super::{compile_cache, short_term};
use crate::error::{ModelError, Result};
use crate::node::Node;
use crate::{EquationModel, NeuronValue, library, schema};

/// Checks each of a model's own definitions with its defaults, so that one that is not used yet is not wrong either.
pub(super) fn check_own(model: Node, dt_ms: f64) -> Result<()> {
    for (name, node) in model.entries_of("neuron_models")? {
        if schema::POPULATION_MODELS.contains(&name) {
            return node.refuse(format!("there is a model {name} already"), "choose another name");
        }
        let definition = DefinitionNode::read(node)?;
        definition.compile(&definition.defaults.given(None, 1)?, &[], 1, dt_ms)?;
    }
    Ok(())
}

/// Checks the dimensions in a model's own definitions.
pub(super) fn check_own_dimensions(model: Node) -> Result<()> {
    model
        .entries_of("neuron_models")?
        .into_iter()
        .try_for_each(|(_, node)| DefinitionNode::read(node)?.check_dimensions(None))
}

/// Lets `read` see the definition of a `population`'s model. `None` if that is not made of equations. A model's own
/// definition hides one of the library, so that the library can grow without breaking a model.
pub(super) fn with_definition<T>(
    population: Node,
    read: impl FnOnce(&DefinitionNode) -> Result<T>,
) -> Result<Option<T>> {
    let name = population.require("model")?.text()?;
    let own = population.top().get("neuron_models").and_then(|all| all.get(name));
    let of_library = library::definition(name).filter(|_| own.is_none());
    let Some(node) = own.or(of_library.as_ref().map(Node::root)) else { return Ok(None) };
    let mut definition = DefinitionNode::read(node)?;
    if let Some(chosen) = population.get("method") {
        definition.texts.method = method(chosen)?;
        // Other methods have no substeps, so they test the threshold once in a step.
        definition.texts.reset_within_step &= definition.texts.method == SolverMethod::Rkf45;
        definition.texts.input_within_step &= definition.texts.method == SolverMethod::Rkf45;
        definition.blamed = own.is_none().then_some(chosen);
    }
    read(&definition).map(Some)
}

pub(super) fn method(node: Node) -> Result<SolverMethod> {
    let name = node.text()?;
    SolverMethod::named(name).ok_or_else(|| {
        node.blame(match name {
            "milstein" => ModelError::invalid(
                "there is no method milstein",
                "choose heun, which gives noise the same meaning",
            ),
            _ => ModelError::unknown("method", name, &SolverMethod::NAMED.map(|(name, _)| name)),
        })
    })
}

/// A definition, with its place for errors.
pub(super) struct DefinitionNode<'a> {
    node: Node<'a>,
    pub texts: Definition,
    pub weight_bounds: [f64; 2],
    pub defaults: Defaults<'a>,
    /// The place of errors in the texts, if it is not there: a model of the library is right but for a chosen method.
    blamed: Option<Node<'a>>,
}

impl<'a> DefinitionNode<'a> {
    fn read(node: Node<'a>) -> Result<Self> {
        node.table(schema::NEURON_MODEL)?.require("equations")?;
        let text = |key| Ok(node.optional(key, text_or_number)?.unwrap_or_default());
        let texts = Definition {
            equations: text("equations")?,
            method: node.optional("method", method)?.unwrap_or_default(),
            tolerance: text("tolerance")?,
            slope_tolerance: text("slope_tolerance")?,
            receptors: receptors(node)?,
            ordered_receptors: ordered_receptors(node)?,
            keeps_tiny_values: node.optional("keeps_tiny_values", Node::flag)?.unwrap_or(false),
            update: text("update")?,
            threshold: text("threshold")?,
            reset: text("reset")?,
            spike_count: text("spike_count")?,
            fires_while_refractory: node.optional("fires_while_refractory", Node::flag)?.unwrap_or(false),
            reset_within_step: node.optional("reset_within_step", Node::flag)?.unwrap_or(false),
            input_within_step: node.optional("input_within_step", Node::flag)?.unwrap_or(false),
            refractory: text("refractory")?,
            initial: text("initial")?,
            requires: text("requires")?,
        };
        let weights = node.optional("weights", |weights| weights.table(schema::WEIGHTS))?;
        let bound =
            |key, default| weights.and_then(|weights| weights.get(key)).map_or(Ok(default), Node::number);
        let weight_bounds = [bound("min", f64::NEG_INFINITY)?, bound("max", f64::INFINITY)?];
        let declarations = texts.declarations().map_err(|error| blame_text(node, &texts, error))?;
        let defaults = Defaults::new(node.entries_of("params")?, &texts, declarations);
        Ok(Self { node, texts, weight_bounds, defaults, blamed: None })
    }

    /// With the units of the defaults, and those of a population's `params`.
    pub fn check_dimensions(&self, params: Option<Node>) -> Result<()> {
        self.defaults
            .check_dimensions(&self.texts, params)
            .map_err(|error| blame_text(self.node, &self.texts, error))
    }

    /// The numbers of the `compiled` receptors, in the order in which the model file has them.
    pub fn receptors_as_written(&self, compiled: &Compiled) -> Result<Vec<usize>> {
        let written = self.node.entries_of("receptors")?;
        let mut numbers = Vec::from_iter(0..compiled.receptors.len());
        numbers.sort_by_key(|&number| {
            let key = &self.texts.receptors[compiled.receptor_texts[number]].0;
            written.iter().position(|(other, _)| other == key)
        });
        Ok(numbers)
    }

    /// The number of the `compiled` receptor that saturates, if there is one.
    pub fn nmda_receptor(&self, compiled: &Compiled) -> Result<Option<usize>> {
        self.node.optional("nmda_receptor", |name| short_term::nmda_receptor(name, compiled))
    }

    pub fn compile(
        &self,
        given: &GivenParameters,
        initialised: &[&str],
        size: u32,
        dt_ms: f64,
    ) -> Result<Compiled> {
        let GivenParameters { numbers, functions } = given;
        let parameter = |given: &GivenParameter| Parameter {
            name: given.declared.clone(),
            items: given.items.iter().map(NeuronValue::as_constant).collect(),
        };
        let parameters = &Vec::from_iter(numbers.iter().map(parameter));
        let compiled =
            compile_cache::compile(&self.texts, Usage { dt_ms, size, parameters, functions, initialised })
                .map_err(|error| {
                    let place = match error.part {
                        // If a list keeps its default and so has the wrong length, it is the others that were changed.
                        DefinitionPart::Parameter(at) => {
                            let other_list = numbers.iter().filter(|it| it.is_list()).find_map(|it| it.node);
                            numbers[at].node.or(other_list).or(numbers[at].default)
                        }
                        _ => self.blamed,
                    };
                    match place {
                        Some(place) => place.blame(ModelError::invalid(error.problem_with_line(), error.fix)),
                        None => blame_text(self.node, &self.texts, error),
                    }
                })?;
        match self.node.get("spike_count") {
            Some(node) if !compiled.variables.contains(&self.texts.spike_count) => {
                node.expected("the name of a variable")
            }
            _ => Ok(compiled),
        }
    }
}

/// An `error` in one of the `texts` of a `definition`, with its place.
pub(super) fn blame_text(definition: Node, texts: &Definition, error: DefinitionError) -> ModelError {
    let node = match error.part {
        DefinitionPart::Field(key) => definition.get(key),
        DefinitionPart::Receptor(at) => {
            // The events of a synapse are checked as receptors, and stand in the definition itself.
            definition.get("receptors").unwrap_or(definition).get(&texts.receptors[at].0)
        }
        DefinitionPart::Parameter(_) => None,
    };
    node.unwrap_or(definition).blame(ModelError::invalid(error.problem_with_line(), error.fix))
}

pub(super) fn text_or_number(node: Node) -> Result<String> {
    if node.json.is_number() { Ok(node.json.to_string()) } else { node.text().map(str::to_owned) }
}

/// In the order of the receptors, each once.
fn ordered_receptors(definition: Node) -> Result<Vec<String>> {
    let known = Vec::from_iter(receptors(definition)?.into_iter().map(|(name, _)| name));
    let named = definition.each_of("ordered_receptors", |node| match node.text()? {
        name if !known.iter().any(|it| it == name) => {
            let known = Vec::from_iter(known.iter().map(String::as_str));
            Err(node.blame(ModelError::unknown("receptor", name, &known)))
        }
        name if EquationModel::SIGNED_RECEPTORS.contains(&name) => {
            node.refuse("the sign of a weight cannot choose an ordered receptor", "give it another name")
        }
        name => Ok(name),
    })?;
    Ok(known.iter().filter(|it| named.contains(&it.as_str())).cloned().collect())
}

fn receptors(definition: Node) -> Result<Vec<(String, String)>> {
    let mut entries = definition.entries_of("receptors")?;
    let place_by_sign =
        |name: &str| EquationModel::SIGNED_RECEPTORS.iter().position(|signed| *signed == name);
    if let Some((_, signed)) = entries.iter().find(|(name, _)| place_by_sign(name).is_some())
        && (entries.len() != 2 || entries.iter().any(|(name, _)| place_by_sign(name).is_none()))
    {
        return signed.refuse(
            "the sign of a weight can only choose between \"positive\" and \"negative\"",
            "give just those two receptors, or other names to all",
        );
    }
    // The order of a table's keys must mean nothing, since many programs that write JSON do not keep it.
    entries.sort_by_key(|&(name, _)| (place_by_sign(name), without_index(name)));
    entries.into_iter().map(|(name, node)| Ok((name.to_owned(), node.text()?.to_owned()))).collect()
}
