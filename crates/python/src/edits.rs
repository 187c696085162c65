//! What a script changes in a living simulation, what it asks of it, and the answers.

use numpy::{IntoPyArray, PyArray1, PyReadonlyArray1};
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use ranvier_model::{self as model, GivenValue, Step, StimulusKind, Synapse, SynapseChoice, TimeGrid};

use crate::error::Result;
use crate::model::value_error;
use crate::ranges::{NeuronRanges, ranges};

/// Indices within a population, or `None` for all of its neurons.
type Neurons<'py> = Option<PyReadonlyArray1<'py, u32>>;

/// The numbers of projections, the sources and the targets. What is `None` leaves out none.
pub type Synapses = (Option<Vec<usize>>, Option<NeuronRanges>, Option<NeuronRanges>, Option<String>);

/// The value of a parameter or a variable.
#[derive(FromPyObject)]
enum Value<'py> {
    Json(String),
    Numbers(PyReadonlyArray1<'py, f64>),
}

/// What weights are multiplied by.
#[derive(FromPyObject)]
enum Factors<'py> {
    ByTarget(PyReadonlyArray1<'py, f64>),
    Common(f64),
}

#[pyclass(frozen, module = "ranvier._native")]
pub struct Edit(pub model::Edit);

#[pymethods]
impl Edit {
    #[staticmethod]
    fn set(population: usize, neurons: Neurons, values: Vec<(String, Value)>) -> Self {
        let values = values.into_iter().map(|(name, value)| match value {
            Value::Json(text) => (name, GivenValue::Json(text)),
            Value::Numbers(numbers) => (name, GivenValue::Numbers(copied(numbers))),
        });
        Self(model::Edit::Set { population, neurons: neurons.map(copied), values: values.collect() })
    }

    #[staticmethod]
    fn stimulus(population: usize, is_drive: bool, index: usize, entry: String) -> Self {
        let kind = if is_drive { StimulusKind::Drive } else { StimulusKind::Current };
        Self(model::Edit::Stimulus { population, kind, index, entry })
    }

    #[staticmethod]
    fn spikes(population: usize, neurons: PyReadonlyArray1<u32>, steps: PyReadonlyArray1<Step>) -> Self {
        Self(model::Edit::Spikes { population, neurons: copied(neurons), steps: copied(steps) })
    }

    #[staticmethod]
    fn set_weights(synapses: Synapses, weight: f64) -> Self {
        Self(model::Edit::SetWeights { synapses: choice(synapses), weight })
    }

    #[staticmethod]
    fn scale_weights(synapses: Synapses, factors: Factors) -> Self {
        let synapses = choice(synapses);
        Self(match factors {
            Factors::ByTarget(factors) => model::Edit::ScaleWeights { synapses, factors: copied(factors) },
            Factors::Common(factor) => model::Edit::ScaleAllWeights { synapses, factor },
        })
    }

    /// Gives synapses that have these `counts` some `weights`, in the order in which a query lists them.
    #[staticmethod]
    fn list_weights(
        synapses: Synapses,
        counts: &SynapseCounts,
        weights: PyReadonlyArray1<f64>,
    ) -> PyResult<Self> {
        if counts.total() != weights.as_array().len() {
            return Err(value_error("there must be a weight for each synapse"));
        }
        let (synapses, counts, weights) = (choice(synapses), counts.0.clone(), copied(weights));
        Ok(Self(model::Edit::ArrayWeights { synapses, counts, weights }))
    }

    /// Gives each of these `weights` to the synapse at its one of the `places` of its one of the `targets`.
    #[staticmethod]
    fn single_weights(
        synapses: Synapses,
        targets: PyReadonlyArray1<u32>,
        places: PyReadonlyArray1<u32>,
        weights: PyReadonlyArray1<f64>,
    ) -> Self {
        let each = copied(targets).into_iter().zip(copied(places)).zip(copied(weights));
        let weights = each.map(|((target, place), weight)| model::SingleWeight { target, place, weight });
        Self(model::Edit::SingleWeights { synapses: choice(synapses), weights: weights.collect() })
    }
}

/// How many synapses of a choice each of its targets has.
#[pyclass(frozen, module = "ranvier._native")]
pub struct SynapseCounts(pub Vec<model::SynapseCount>);

#[pymethods]
impl SynapseCounts {
    #[getter]
    fn total(&self) -> usize {
        self.0.iter().map(|it| it.synapses as usize).sum()
    }
}

#[pyclass(frozen, module = "ranvier._native")]
pub struct Query(pub model::Query);

#[pymethods]
impl Query {
    #[staticmethod]
    fn values(population: usize, neurons: Neurons, name: String) -> Self {
        Self(model::Query::Values { population, name, neurons: neurons.map(copied) })
    }

    #[staticmethod]
    fn weights(synapses: Synapses) -> Self {
        Self(model::Query::Weights(choice(synapses)))
    }
}

#[pyclass(frozen, module = "ranvier._native")]
pub struct Answer(pub model::Answer);

impl Answer {
    pub fn listed(&self) -> &[(u32, Synapse)] {
        match &self.0 {
            model::Answer::Weights(synapses) => synapses,
            model::Answer::Values(_) | model::Answer::Ranges(_) => &[],
        }
    }
}

#[pymethods]
impl Answer {
    /// The value of each neuron, or the weight of each synapse.
    fn values<'py>(&self, py: Python<'py>) -> Bound<'py, PyArray1<f64>> {
        match &self.0 {
            model::Answer::Values(values) => PyArray1::from_iter(py, values.iter().map(|it| it.1)),
            _ => PyArray1::from_iter(py, self.listed().iter().map(|it| it.1.weight)),
        }
    }

    /// The columns source, target, weight and delay.
    fn synapses<'py>(&self, py: Python<'py>, dt_ms: f64) -> PyResult<Bound<'py, PyTuple>> {
        let (grid, synapses) = (TimeGrid::new(dt_ms), self.listed().iter());
        let (source, target, delay_ms): (Vec<_>, Vec<_>, Vec<_>) =
            synapses.map(|(_, it)| (it.source, it.target, grid.ms(it.delay_steps))).collect();
        (source.into_pyarray(py), target.into_pyarray(py), self.values(py), delay_ms.into_pyarray(py))
            .into_pyobject(py)
    }
}

/// What each neuron of a population of the `model` begins a run with, of a variable or a parameter.
#[pyfunction]
pub fn values_at_start<'py>(
    py: Python<'py>,
    model: &str,
    seeds: (u64, u32),
    population: usize,
    name: &str,
) -> Result<Bound<'py, PyArray1<f64>>> {
    let values = py.detach(|| -> Result<_> {
        let (network, (seed, trial)) = (model::Model::from_json(model)?.check_populations()?, seeds);
        network.check_query(&model::Query::Values { population, name: name.to_owned(), neurons: None })?;
        Ok(ranvier_engine::values_at_start(&network, model::Seeds { seed, trial }, population, name))
    })?;
    Ok(values.into_pyarray(py))
}

fn copied<T: numpy::Element + Copy>(array: PyReadonlyArray1<T>) -> Vec<T> {
    array.as_array().to_vec()
}

pub fn choice((projections, sources, targets, variable): Synapses) -> SynapseChoice {
    SynapseChoice { projections, sources: sources.map(ranges), targets: targets.map(ranges), variable }
}
