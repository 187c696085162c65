//! The parameters of a neuron model that is made of equations: their defaults, their units, and a population's values.

use ranvier_equations::{
    Declaration, Definition, Dimension, Dimensions, KnownUnits, NumberKind, SampledFunction, Unit, Usage,
};
use serde_json::Value as Json;

use super::value::{neuron_value, value, with_exceptions};
use crate::error::Result;
use crate::node::Node;
use crate::{LARGEST, NeuronValue, schema};

/// What a definition says of its parameters.
pub(super) struct Defaults<'a> {
    /// In the order of their names, which keys their random numbers.
    parameters: Vec<DefaultValue<'a>>,
    declarations: Vec<Declaration>,
    /// Whether any of them has a unit, which asks for the strict check of dimensions.
    has_units: bool,
    pub dimensions: Dimensions,
}

struct DefaultValue<'a> {
    /// With its index, if it is a list.
    declared: String,
    /// `None` for a `(constant)` of the equations that the `params` leave out, and which is 0.
    node: Option<Node<'a>>,
    unit: Option<Unit>,
}

/// A parameter as one population has it.
pub(super) struct GivenParameter<'a> {
    /// With its index, if it is a list.
    pub declared: String,
    pub items: Vec<NeuronValue>,
    /// Where the population sets it, if it does.
    pub node: Option<Node<'a>>,
    pub default: Option<Node<'a>>,
}

impl GivenParameter<'_> {
    pub fn name(&self) -> &str {
        without_index(&self.declared)
    }

    pub fn is_list(&self) -> bool {
        self.name() != self.declared
    }

    /// Those of a list are `tau_syn.0`, `tau_syn.1` and so on.
    pub fn item_names(&self) -> impl Iterator<Item = String> {
        (0..self.items.len())
            .map(|at| if self.is_list() { format!("{}.{at}", self.name()) } else { self.name().to_owned() })
    }
}

/// All parameters as one population has them.
#[derive(Default)]
pub(super) struct GivenParameters<'a> {
    pub numbers: Vec<GivenParameter<'a>>,
    pub functions: Vec<SampledFunction>,
}

pub(super) fn without_index(declared: &str) -> &str {
    declared.split('[').next().unwrap_or(declared)
}

impl<'a> Defaults<'a> {
    /// From the `params` of a definition with these `texts`, and the `declarations` in those.
    pub fn new(params: Vec<(&str, Node<'a>)>, texts: &Definition, declarations: Vec<Declaration>) -> Self {
        let constants = declarations
            .iter()
            .filter(|it| it.is_parameter && params.iter().all(|(name, _)| *name != it.name));
        let constants =
            constants.map(|it| DefaultValue { declared: it.name.clone(), node: None, unit: None });
        let written = params.iter().map(|&(name, node)| DefaultValue {
            declared: name.into(),
            node: Some(node),
            unit: node.written_unit(),
        });
        let mut parameters = Vec::from_iter(written.chain(constants));
        parameters.sort_by(|a, b| without_index(&a.declared).cmp(without_index(&b.declared)));

        let known = known_dimensions(&parameters, None);
        // The strict rules tell more, so they are tried also for a definition that is not held to them.
        let dimensions = [true, false]
            .into_iter()
            .find_map(|is_strict| texts.dimensions(KnownUnits { parameters: &known, is_strict }));
        let dimensions = dimensions.unwrap_or_else(|| Dimensions {
            parameters: known.iter().map(|&(_, dimension)| dimension).collect(),
            weights: vec![None; texts.receptors.len()],
        });
        Self {
            has_units: parameters.iter().any(|it| it.unit.is_some()),
            parameters,
            declarations,
            dimensions,
        }
    }

    pub fn names(&self) -> Vec<&str> {
        self.parameters.iter().map(|it| without_index(&it.declared)).collect()
    }

    /// Checks the dimensions in the `texts`, with the units of the defaults and those of a population's `params`.
    pub fn check_dimensions(
        &self,
        texts: &Definition,
        params: Option<Node>,
    ) -> std::result::Result<(), ranvier_equations::DefinitionError> {
        self.with_known_units(params, |known| texts.check_dimensions(known))
    }

    /// Shows `read` those units.
    pub fn with_known_units<T>(&self, params: Option<Node>, read: impl FnOnce(KnownUnits) -> T) -> T {
        read(KnownUnits {
            parameters: &known_dimensions(&self.parameters, params),
            is_strict: self.has_units,
        })
    }

    /// The defaults, except where the `params` of a population of this `size` say otherwise.
    pub fn given(&self, params: Option<Node<'a>>, size: u32) -> Result<GivenParameters<'a>> {
        let mut given = GivenParameters::default();
        for (DefaultValue { declared, node: default, unit }, &dimension) in
            self.parameters.iter().zip(&self.dimensions.parameters)
        {
            let name = without_index(declared);
            let node = params.and_then(|params| params.get(name));
            let chosen = node
                .or(*default)
                .map(|it| self.with_unit(it, name, dimension, unit.is_none_or(Unit::is_held)));
            // A default is for populations of any size, so it cannot have a number for each neuron.
            let item = |item| {
                if node.is_some() { neuron_value(item, size) } else { value(item).map(NeuronValue::Common) }
            };
            let items = match (chosen, default.map(|default| default.json)) {
                (None, _) => vec![NeuronValue::constant(0.0)],
                (Some(chosen), Some(default)) if default.get("values").is_some() => {
                    given.functions.push(sampled_function(name, chosen)?);
                    continue;
                }
                (Some(chosen), _) if name != declared => chosen.each(item)?,
                (Some(chosen), Some(Json::Bool(_))) => vec![NeuronValue::constant(chosen.flag()?.into())],
                (Some(chosen), _) => vec![item(chosen)?],
            };
            if let Some(chosen) = chosen {
                items.iter().try_for_each(|item| self.check_shared(chosen, name, item))?;
            }
            given.numbers.push(GivenParameter { declared: declared.clone(), items, node, default: *default });
        }
        Ok(given)
    }

    /// Those of the `given` parameters and of the `variables` that may be any plain number, and differ between neurons.
    pub fn plain_names(&self, given: &[GivenParameter], variables: &[String]) -> Vec<String> {
        let is_plain =
            |it: &Declaration| it.fits_plain_numbers && !it.is_shared && it.kind == NumberKind::Real;
        let parameters = given.iter().filter(|it| {
            let is_plain_default =
                |node: Node| !node.json.is_boolean() && node.written_unit().is_none_or(Unit::is_held);
            it.default.is_none_or(is_plain_default) && self.declaration(it.name()).is_none_or(is_plain)
        });
        let variables =
            variables.iter().filter(|name| self.declaration_of_variable(name).is_none_or(is_plain));
        parameters.flat_map(GivenParameter::item_names).chain(variables.cloned()).collect()
    }

    /// The value that `node` gives a `variable` of `size` neurons, at time 0 or later.
    pub fn value_of_variable(&self, variable: &str, node: Node, size: u32) -> Result<NeuronValue> {
        let name = self.declared_name(variable);
        let value = neuron_value(self.with_unit(node, name, None, true), size)?;
        self.check_shared(node, name, &value).map(|()| value)
    }

    /// The same at time 0, where an `except` without `all` leaves the other neurons to the definition.
    pub fn initial_value(&self, variable: &str, node: Node, size: u32) -> Result<NeuronValue> {
        if node.get("all").is_some() || node.get("except").is_none() {
            return self.value_of_variable(variable, node, size);
        }
        let others = NeuronValue::constant(Usage::NOT_GIVEN);
        let value =
            with_exceptions(others, node, size, &|node, size| self.value_of_variable(variable, node, size))?;
        self.check_shared(node, self.declared_name(variable), &value).map(|()| value)
    }

    /// Whether a plain number would be misread as a weight of the receptor at this place in the `texts`. That is so
    /// if the weight measures the same as a variable that the receptor changes, and that takes no plain numbers.
    pub fn weight_needs_unit(&self, texts: &Definition, receptor: usize) -> bool {
        let changed = texts.changed_by_receptor(receptor).unwrap_or_default();
        let mut declarations = changed.into_iter().filter_map(|name| self.declaration(name));
        declarations
            .any(|it| !it.fits_plain_numbers && Some(it.dimension) == self.dimensions.weights[receptor])
    }

    /// What the equations say of a `variable`, which may be an item of a list.
    pub fn declaration_of_variable(&self, variable: &str) -> Option<&Declaration> {
        self.declaration(self.declared_name(variable))
    }

    /// The name under which a `variable` is declared. That of `g_2` may be the list `g`.
    fn declared_name<'b>(&self, variable: &'b str) -> &'b str {
        let list = variable.rsplit_once('_').map(|(list, _)| list);
        list.filter(|_| self.declaration(variable).is_none()).unwrap_or(variable)
    }

    fn declaration(&self, name: &str) -> Option<&Declaration> {
        self.declarations.iter().find(|declaration| declaration.name == name)
    }

    /// The `node` that gives `name` its value, with the dimension that is declared for it, or else the `implied` one, or
    /// else its own.
    fn with_unit<'b>(
        &self,
        node: Node<'b>,
        name: &str,
        implied: Option<Dimension>,
        takes_plain_numbers: bool,
    ) -> Node<'b> {
        let declared = self.declaration(name);
        let own = || node.written_unit().map_or(Dimension::PURE, |unit| unit.dimension);
        let dimension = declared.map(|it| it.dimension).or(implied).unwrap_or_else(own);
        node.with_dimension(dimension, takes_plain_numbers && declared.is_none_or(|it| it.fits_plain_numbers))
    }

    fn check_shared(&self, node: Node, name: &str, value: &NeuronValue) -> Result<()> {
        if self.declaration(name).is_some_and(|it| it.is_shared) && value.as_constant().is_none() {
            return node
                .refuse(format!("{name} is shared, but this differs between neurons"), "give one number");
        }
        Ok(())
    }
}

/// Each parameter's name, with the dimension of its default, or else of its value in a population's `params`.
fn known_dimensions<'a>(
    parameters: &'a [DefaultValue],
    params: Option<Node>,
) -> Vec<(&'a str, Option<Dimension>)> {
    let known = |parameter: &'a DefaultValue| {
        let name = without_index(&parameter.declared);
        (name, parameter.unit.or_else(|| params?.get(name)?.written_unit()).map(|unit| unit.dimension))
    };
    parameters.iter().map(known).collect()
}

fn sampled_function(name: &str, node: Node) -> Result<SampledFunction> {
    let (interval, samples) =
        (node.table(schema::SAMPLED_FUNCTION)?.require("interval")?, node.require("values")?);
    let number = |node: Node| node.number_that(|x| x.abs() <= LARGEST, "a number");
    let columns = samples.json[0].as_array().map(Vec::len);
    let row = |row: Node| match columns {
        None => Ok(vec![number(row)?]),
        Some(columns) if row.json.as_array().is_some_and(|row| row.len() == columns) => row.each(number),
        Some(columns) => row.expected(&format!("a list of the length {columns}, like the first")),
    };
    let values = samples.each(row)?.concat();
    if values.is_empty() {
        return samples.refuse("there are no samples", "give at least one");
    }
    let interval_ms = interval.number_that(|ms| ms >= 1.0 / LARGEST, "a time in ms above 0")?;
    Ok(SampledFunction { name: name.to_owned(), interval_ms, columns, values })
}
