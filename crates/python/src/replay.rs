//! What some neurons of a run show when they are computed again, as arrays that NumPy takes over without a copy.

use numpy::IntoPyArray;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use ranvier_model::{NeuronId, Step};
use ranvier_run::{PartialReplay, ReplayRequest, ReplaySubject, Replayed};

use crate::error::Result;
use crate::log::Log;
use crate::ranges::{NeuronRanges, ranges};
use crate::waiting::wait;

/// Some neurons of a run, in the steps `(after, through]`.
#[pyclass(frozen, module = "ranvier._native")]
pub struct Replay {
    log: Py<Log>,
    neurons: NeuronRanges,
    after: Step,
    through: Step,
    interval_ms: Option<f64>,
}

#[pymethods]
impl Replay {
    #[new]
    fn new(
        log: Py<Log>,
        neurons: NeuronRanges,
        after: Step,
        through: Step,
        interval_ms: Option<f64>,
    ) -> Self {
        Self { log, neurons, after, through, interval_ms }
    }

    /// The steps, the neurons and the values of a variable's samples, and its unit.
    fn samples<'py>(&self, py: Python<'py>, variable: String) -> Result<Bound<'py, PyTuple>> {
        let mut columns: (Vec<Step>, Vec<NeuronId>, Vec<f64>) = Default::default();
        let unit = self.run(py, ReplaySubject::Variable(variable), |replayed| {
            columns.extend(replayed.samples.iter().map(|it| (it.step, it.neuron, it.value)));
        })?;
        let (steps, neurons, values) = columns;
        Ok((steps.into_pyarray(py), neurons.into_pyarray(py), values.into_pyarray(py), unit)
            .into_pyobject(py)?)
    }

    /// The sampled steps, the synapses' sources and targets, and all weights at each step.
    fn weights<'py>(
        &self,
        py: Python<'py>,
        sources: NeuronRanges,
        projection: Option<usize>,
        variable: Option<String>,
    ) -> Result<Bound<'py, PyTuple>> {
        let (mut steps, mut ends, mut weights) = (Vec::new(), (Vec::new(), Vec::new()), Vec::new());
        self.run(
            py,
            ReplaySubject::Weights { sources: Some(ranges(sources)), projection, variable },
            |replayed| {
                let Some(synapses) = replayed.weights else { return };
                if steps.is_empty() {
                    ends.extend(synapses.iter().map(|it| (it.source, it.target)));
                }
                steps.push(replayed.step);
                weights.extend(synapses.iter().map(|it| it.weight));
            },
        )?;
        let [source, target] = [ends.0, ends.1].map(|neurons| neurons.into_pyarray(py));
        Ok((steps.into_pyarray(py), source, target, weights.into_pyarray(py)).into_pyobject(py)?)
    }
}

impl Replay {
    /// Gives the unit.
    fn run(
        &self,
        py: Python,
        subject: ReplaySubject,
        mut keep: impl FnMut(Replayed) + Send,
    ) -> Result<String> {
        let (log, neurons) = (self.log.get(), ranges(self.neurons.clone()));
        let request = ReplayRequest {
            neurons,
            subject,
            steps: self.after..self.through,
            interval_ms: self.interval_ms,
        };
        let summary = log.summary(py);
        wait(py, async || {
            let store = log.store()?;
            let mut replay =
                PartialReplay::open(&store, &store.model_history(&summary).await?, request).await?;
            while let Some(replayed) = replay.next().await? {
                keep(replayed);
            }
            Ok(replay.unit)
        })
    }
}
