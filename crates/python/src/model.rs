//! The functions on models. Python passes a model as JSON, so the format has one definition and one set of checks.

use std::ops::Range;
use std::path::PathBuf;

use numpy::IntoPyArray;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use ranvier_model::{
    Connectivity, Dynamics, Model, ModelError, NeuronId, NeuronValue, Projection, Synapse, catalog,
};
use ranvier_run::ModelSource;

use crate::error::{Result, for_a_script};
use crate::waiting::{check_signals, wait};

/// Synapses are made for this many targets between two checks for Ctrl-C.
const TARGETS_AT_ONCE: NeuronId = 1 << 14;

/// Reads and checks a file.
#[pyfunction]
pub fn load(py: Python, path: PathBuf) -> Result<String> {
    py.detach(|| checked(Model::load(&path)?))
}

/// Checks a file as `ranvier run` will, which takes a list that is gone from one of `stores`. Gives its `dt`, and
/// the model as JSON, with the summary of each list.
#[pyfunction]
pub fn check_launch(py: Python, path: PathBuf, stores: Vec<String>) -> Result<(f64, String)> {
    let stores: Vec<_> = stores.iter().map(String::as_str).collect();
    wait(py, async || {
        let model = ModelSource::open(&path, &stores).await?.model;
        Ok((model.check()?.dt_ms, model.to_json()))
    })
}

/// A `quantity` such as `0.2*nF` in the unit in which such values are held, and that unit.
#[pyfunction]
pub fn held_unit(quantity: &str) -> Result<(f64, String)> {
    Ok(ranvier_model::in_held_unit(quantity)?)
}

/// Names, each with its numbers: one for all neurons, one for each, or none if they are drawn or computed.
type NamedNumbers = Vec<(String, Vec<f64>)>;

/// The parameters and the initial values of a model's first population, defaults included, and the variables that
/// can be set later.
#[pyfunction]
pub fn neuron_values(model: &str) -> Result<(NamedNumbers, NamedNumbers, Vec<String>)> {
    let network = Model::from_json(model)?.check_populations()?;
    let dynamics = &network.populations[0].dynamics;
    let numbers = |value: &NeuronValue| match value {
        NeuronValue::Each(numbers) => numbers.to_vec(),
        common => common.as_constant().into_iter().collect(),
    };
    let params = dynamics.named_params().into_iter().map(|(name, value)| (name.to_owned(), numbers(value)));
    let stated = |name| match dynamics {
        Dynamics::Equations(model) => Vec::from_iter(model.stated_initial_value(name)),
        _ => Vec::new(),
    };
    let initial = dynamics.initial_values().into_iter();
    let initial =
        initial.map(|(name, value)| (name.to_owned(), value.as_ref().map_or_else(|| stated(name), numbers)));
    let variables = dynamics.assignable_variables().into_iter().map(str::to_owned);
    Ok((params.collect(), initial.collect(), variables.collect()))
}

/// What can be recorded of a model's first population, and the names of its receptors if it has equations.
#[pyfunction]
pub fn recordables(model: &str) -> Result<(Vec<String>, Vec<String>)> {
    let network = Model::from_json(model)?.check_populations()?;
    let dynamics = &network.populations[0].dynamics;
    let receptors = match dynamics {
        Dynamics::Equations(model) => model.compiled.receptors.clone(),
        _ => Vec::new(),
    };
    Ok((dynamics.recordables().into_iter().map(|(name, _)| name.to_owned()).collect(), receptors))
}

/// [`catalog::neuron_models`] as JSON.
#[pyfunction]
pub fn neuron_models() -> String {
    serde_json::Value::from(catalog::neuron_models()).to_string()
}

/// [`catalog::neuron_definition`] as JSON.
#[pyfunction]
pub fn neuron_definition(name: &str) -> String {
    catalog::neuron_definition(name).unwrap_or_default().to_string()
}

/// [`catalog::synapse_models`] as JSON.
#[pyfunction]
pub fn synapse_models() -> String {
    serde_json::Value::from(catalog::synapse_models()).to_string()
}

/// Gives the model back, with a summary in the place of each new list.
#[pyfunction]
pub fn check(py: Python, model: &str) -> Result<String> {
    py.detach(|| checked(Model::from_json(model)?))
}

/// A message for each weight and delay that a list's column overrules.
#[pyfunction]
pub fn ignored_keys(model: &str) -> Result<Vec<String>> {
    Ok(Model::from_json(model)?.ignored_keys().iter().map(for_a_script).collect())
}

/// Applies `PATH=VALUE` overrides, and checks the outcome of all together.
#[pyfunction]
pub fn overridden(py: Python, model: &str, assignments: Vec<String>) -> Result<String> {
    py.detach(|| {
        let mut model = Model::from_json(model)?;
        model.set_all(assignments)?;
        checked(model)
    })
}

#[pyfunction]
pub fn scaled(model: &str, factor: f64) -> Result<String> {
    checked(Model::from_json(model)?.scaled(factor)?)
}

/// The contents of a model file. Lists stay as they are given, unread.
#[pyfunction]
pub fn text(model: &str, toml: bool) -> PyResult<String> {
    let model = Model::with_unread_lists(serde_json::from_str(model).map_err(value_error)?);
    if toml { toml::to_string(&model).map_err(value_error) } else { Ok(model.to_json()) }
}

/// Says that there is no `what` called `name`, and which of the `valid` ones is nearest.
#[pyfunction]
pub fn suggest(what: &str, name: &str, valid: Vec<String>) -> String {
    ModelError::unknown(what, name, &valid.iter().map(String::as_str).collect::<Vec<_>>()).to_string()
}

type ProjectionFacts = (usize, usize, f64, f64, f64);

/// For each projection: its source, its target, how many synapses to expect, their mean weight, and that with
/// the sign of their effect. It reads the lists.
#[pyfunction]
pub fn projections(py: Python, model: &str) -> Result<Vec<ProjectionFacts>> {
    py.detach(|| {
        let network = Model::from_json(model)?.check()?;
        let facts = |(projection, it): (&Projection, Connectivity)| {
            (projection.source, projection.target, it.synapses, it.mean_weight, it.excitation)
        };
        Ok(network.projections.iter().zip(network.connectivity()?).map(facts).collect())
    })
}

/// For each projection: its shortest and its longest possible delay, in steps.
#[pyfunction]
pub fn delay_steps(py: Python, model: &str) -> Result<Vec<(u32, u32)>> {
    py.detach(|| {
        let network = Model::from_json(model)?.check()?;
        Ok(network.projections.iter().map(|it| network.delay_steps(it).into_inner()).collect())
    })
}

/// The columns source, target, weight and delay of the synapses onto some ranges of neurons. The model of a run comes with
/// its `numerics`, and whether it has coarse sums.
#[pyfunction]
pub fn synapses<'py>(
    py: Python<'py>,
    model: &str,
    seed: u64,
    targets: Vec<(NeuronId, NeuronId)>,
    source: Option<NeuronId>,
    numerics: Option<(u32, bool)>,
) -> Result<Bound<'py, PyTuple>> {
    let (source, target, weight, delay_ms) = py.detach(|| -> Result<_> {
        let model = Model::from_json(model)?;
        let was_run = numerics.is_some();
        let mut network = if was_run { model.check_for_reading()? } else { model.check()? };
        numerics.into_iter().for_each(|numerics| ranvier_wiring::wire_as_in(numerics, &mut network));
        ranvier_run::Connectivity::check(&network, was_run).map_err(ranvier_run::Error::from)?;
        let delays_ms = network.delays_ms();
        let mut columns: (Vec<_>, Vec<_>, Vec<_>, Vec<_>) = Default::default();
        for piece in targets.into_iter().flat_map(pieces) {
            check_signals()?;
            let add = |it: Synapse| {
                columns.extend([(it.source, it.target, it.weight, delays_ms[it.delay_steps as usize])])
            };
            match source {
                Some(source) => ranvier_wiring::synapses_from(&network, seed, source, piece, add),
                None => ranvier_wiring::synapses(&network, seed, piece, add),
            }
            .map_err(ranvier_run::Error::from)?;
        }
        Ok(columns)
    })?;
    let (source, target) = (source.into_pyarray(py), target.into_pyarray(py));
    Ok((source, target, weight.into_pyarray(py), delay_ms.into_pyarray(py)).into_pyobject(py)?)
}

fn pieces((start, end): (NeuronId, NeuronId)) -> impl Iterator<Item = Range<NeuronId>> {
    let firsts = (start..end).step_by(TARGETS_AT_ONCE as usize);
    firsts.map(move |first| first..first.saturating_add(TARGETS_AT_ONCE).min(end))
}

fn checked(model: Model) -> Result<String> {
    model.check()?;
    Ok(model.to_json())
}

pub fn value_error(error: impl ToString) -> PyErr {
    PyValueError::new_err(ranvier_export::printable(error.to_string()))
}
