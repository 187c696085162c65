//! Populations whose neuron model is made of equations.

use ranvier_equations::{Compiled, Requirement, Slot};

use super::definition::{DefinitionNode, with_definition};
use super::parameters::GivenParameter;
use crate::error::{ErrorKind, ModelError, Result};
use crate::node::Node;
use crate::{EquationModel, NeuronValue, Value, nest, schema};

/// With more drawn parameters than this, a requirement is tried for only some mixes of their extremes.
const MOST_CORNER_BITS: usize = 12;
/// It is also tried at so many points between those. The engine tries what each neuron then draws.
const INNER_POINTS: u32 = 128;

/// The population's model, so far without its input. `None` if it is not made of equations.
pub(super) fn equation_model(population: Node, size: u32, dt_ms: f64) -> Result<Option<EquationModel>> {
    with_definition(population, |definition| read(population, definition, size, dt_ms))
}

/// The keys that the tables of a population may hold, where they follow from its equations.
pub(crate) struct OwnKeys {
    pub params: Vec<String>,
    pub initial: Vec<String>,
    pub recordables: Vec<String>,
}

impl OwnKeys {
    /// `None` if the population's model is not made of equations, or cannot be compiled.
    pub fn of(population: Node) -> Option<Self> {
        let keys = with_definition(population, |definition| {
            let size = population.require("size")?.whole(1..=u32::MAX.into())? as u32;
            // No name depends on the step. Overrides may pass through a state in which the population is not valid.
            let compile =
                |params| definition.compile(&definition.defaults.given(params, size)?, &[], size, 1.0);
            let compiled = compile(population.get("params")).or_else(|_| compile(None))?;
            Ok(Self {
                params: [&definition.defaults.names()[..], schema::TRACE_PARAMS]
                    .concat()
                    .into_iter()
                    .map(str::to_owned)
                    .collect(),
                recordables: compiled.recordables.into_iter().map(|recordable| recordable.name).collect(),
                initial: compiled.variables,
            })
        });
        keys.ok().flatten()
    }
}

fn read(population: Node, definition: &DefinitionNode, size: u32, dt_ms: f64) -> Result<EquationModel> {
    let (params, of_run) = (population.entries_of("params")?, population.entries_of("initial_of_run")?);
    let mut initial = population.entries_of("initial")?;
    initial.retain(|(name, _)| of_run.iter().all(|(own, _)| own != name));
    initial.extend(of_run);
    let given = definition.defaults.given(population.get("params"), size)?;
    let initialised: Vec<_> = initial.iter().map(|(name, _)| *name).collect();
    let compiled = definition.compile(&given, &initialised, size, dt_ms)?;
    check_names(&params, &initial, &definition.defaults.names(), &compiled)?;
    if let Some(params) = population.get("params").filter(|params| params.written_unit().is_some()) {
        definition.check_dimensions(Some(params))?;
    }
    if let Some(method) = population.get("method").filter(|_| !compiled.has_differential_equations) {
        return method.refuse("this model has no differential equations to solve", "remove this");
    }

    let parameters = given.numbers;
    let items =
        Vec::from_iter(parameters.iter().flat_map(|it| it.item_names().zip(it.items.iter().cloned())));
    for requirement in &compiled.requirements {
        check_requirement(population, requirement, &parameters, size)?;
    }
    let initial_of = |name: &String| {
        let given = initial.iter().find(|(given, _)| given == name);
        given.map(|(_, node)| definition.defaults.initial_value(name, *node, size))
    };
    let plain_names = definition.defaults.plain_names(&parameters, &compiled.variables);
    Ok(EquationModel {
        declared_params: parameters.iter().map(|it| (it.declared.clone(), it.items.len())).collect(),
        plain_names,
        name: population.require("model")?.text()?.to_owned(),
        definition: definition.texts.clone(),
        initial: compiled.variables.iter().map(|name| initial_of(name).transpose()).collect::<Result<_>>()?,
        spike_weights: vec![None; compiled.receptors.len()],
        nmda_receptor: definition.nmda_receptor(&compiled)?,
        receptors_as_written: definition.receptors_as_written(&compiled)?,
        weight_dimensions: compiled
            .receptor_texts
            .iter()
            .map(|&text| definition.defaults.dimensions.weights[text])
            .collect(),
        weights_need_unit: compiled
            .receptor_texts
            .iter()
            .map(|&text| definition.defaults.weight_needs_unit(&definition.texts, text))
            .collect(),
        compiled,
        params: items,
        functions: given.functions,
        weight_bounds: definition.weight_bounds,
        drives: Vec::new(),
        currents: Vec::new(),
    })
}

fn check_names(
    params: &[(&str, Node)],
    initial: &[(&str, Node)],
    parameters: &[&str],
    compiled: &Compiled,
) -> Result<()> {
    let variables: Vec<_> = compiled.variables.iter().map(String::as_str).collect();
    let misplaced = |problem: String, fix: &str| ModelError::new(ErrorKind::UnknownName, problem, fix);
    if let Some(&(key, node)) =
        params.iter().find(|(key, _)| !parameters.contains(key) && !schema::TRACE_PARAMS.contains(key))
    {
        return Err(node.blame(match variables.contains(&key) {
            true => misplaced(format!("{key:?} is a state, not a parameter"), "move it into \"initial\""),
            false => nest::explain_common_parameter(key)
                .unwrap_or_else(|| ModelError::unknown("parameter", key, parameters)),
        }));
    }
    match initial.iter().find(|(key, _)| !variables.contains(key)) {
        Some(&(key, node)) => Err(node.blame(match parameters.contains(&key) {
            true => misplaced(format!("{key:?} is a parameter"), "move it into \"params\""),
            false => ModelError::unknown("variable", key, &variables),
        })),
        None => Ok(()),
    }
}

pub(super) fn check_requirement(
    population: Node,
    requirement: &Requirement,
    parameters: &[GivenParameter],
    size: u32,
) -> Result<()> {
    let items: Vec<_> = parameters.iter().flat_map(|parameter| &parameter.items).collect();
    // Older versions tried less, and their runs must stay readable.
    if population.was_run {
        return Ok(());
    }
    // A named expression brings in parameters that the text does not have.
    let owners = Vec::from_iter(parameters.iter().flat_map(|it| it.items.iter().map(|_| it.name())));
    let read = requirement.parameters().map(|item| owners[item]);
    let names = Vec::from_iter(requirement.names.iter().map(String::as_str).chain(read));
    let mentioned = || parameters.iter().filter(|parameter| names.contains(&parameter.name()));
    let mentioned_items = || mentioned().flat_map(|parameter| &parameter.items);
    let is_by_neuron = mentioned_items().any(NeuronValue::is_by_neuron);
    let mut neurons = 0..if is_by_neuron { size } else { 1 };
    let count = neurons.end;
    let Some(neuron) =
        neurons.find(|&neuron| !always_holds(requirement, count, |item| items[item].of(neuron)))
    else {
        return Ok(());
    };

    let describe = |parameter: &GivenParameter| {
        let items = Vec::from_iter(parameter.items.iter().map(|item| item.of(neuron).to_string())).join(", ");
        format!("{} is {}", parameter.name(), if parameter.is_list() { format!("[{items}]") } else { items })
    };
    let found = Vec::from_iter(mentioned().map(describe)).join(" and ");
    let whose = if is_by_neuron { format!(" for neuron {neuron}") } else { String::new() };
    let fix = match mentioned_items().any(|item| matches!(item.of(neuron), Value::Drawn(_))) {
        true => "give bounds within which that always holds",
        false => "choose values for which that holds",
    };
    let place = mentioned().find_map(|parameter| parameter.node).unwrap_or(population);
    place.refuse(format!("the model requires {}, but{whose} {found}", requirement.text), fix)
}

/// Whether a requirement holds for every mix of the least and the greatest numbers that can be drawn for its items, and
/// at some points between them. Those are fewer the more `neurons` have to be looked at one by one.
pub(crate) fn always_holds(
    requirement: &Requirement,
    neurons: u32,
    value_of: impl Fn(usize) -> Value,
) -> bool {
    let points = INNER_POINTS / neurons;
    let drawn =
        Vec::from_iter(requirement.parameters().filter(|&item| matches!(value_of(item), Value::Drawn(_))));
    let holds_at = |rank_of: &dyn Fn(usize) -> f64| {
        let value = |slot: Slot| {
            let Slot::Parameter(item) = slot else { unreachable!("a requirement reads only parameters") };
            value_of(item).quantile(rank_of(drawn.iter().position(|&it| it == item).unwrap_or(0)))
        };
        requirement.routine.evaluate(value) == 1.0
    };
    let mut corners = 0..1u32 << drawn.len().min(MOST_CORNER_BITS);
    // Each parameter goes through its ranks with a stride of its own, so that they are mixed.
    let rank = |point: u32, nth: usize| {
        (f64::from(point * (1 + 46 * nth as u32) % points) + 0.5) / f64::from(points)
    };
    corners.all(|corner| holds_at(&|nth| f64::from(corner >> (nth % MOST_CORNER_BITS) & 1)))
        && (drawn.is_empty() || (0..points).all(|point| holds_at(&|nth| rank(point, nth))))
}
