//! What plastic synapses have learnt, as arrays that NumPy takes over without a copy.

use numpy::IntoPyArray;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use ranvier_model::{NeuronId, RunInputs, Step, Synapse, TimeGrid};
use ranvier_run::{ModelSource, is_finished};
use ranvier_store::{LogSummary, Store};
use ranvier_weights::{Histograms, SynapseFilter, WeightReader};

use crate::error::{PythonError, Result};
use crate::ranges::{NeuronRanges, ranges};
use crate::waiting::wait;

/// Sources, targets, weights and delays in ms.
type SynapseColumns = (Vec<NeuronId>, Vec<NeuronId>, Vec<f64>, Vec<f64>);

/// Some of the plastic synapses of a run, at one commit.
#[pyclass(frozen, module = "ranvier._native")]
#[derive(Clone)]
pub struct ChosenWeights {
    location: String,
    log: LogSummary,
    filter: SynapseFilter,
    /// What a script has given the run after the log's last step.
    inputs: RunInputs,
}

impl ChosenWeights {
    pub fn new(
        location: String,
        log: LogSummary,
        sources: NeuronRanges,
        targets: NeuronRanges,
        projection: Option<usize>,
        variable: Option<String>,
    ) -> Self {
        Self {
            location,
            log,
            inputs: RunInputs::default(),
            filter: SynapseFilter {
                projection,
                variable,
                sources: Some(ranges(sources)),
                targets: Some(ranges(targets)),
            },
        }
    }

    fn ask<T: Send>(
        &self,
        py: Python,
        question: impl AsyncFnOnce(WeightReader) -> Result<T> + Send,
    ) -> Result<T> {
        wait(py, async || {
            let (store, log) = (Store::open(&self.location)?, &self.log);
            let (network, _downloads) = ModelSource::of_run(&store, log.header(), log.change())?
                .with_weights(&self.inputs)
                .network_for_reading()
                .await?;
            question(WeightReader::new(&store, log, &network, self.filter.clone())?.after(&self.inputs)).await
        })
    }

    fn grid(&self) -> TimeGrid {
        self.log.header().time_grid()
    }

    fn append(&self, columns: &mut SynapseColumns, synapses: Vec<Synapse>) {
        let grid = self.grid();
        columns.extend(
            synapses.into_iter().map(|it| (it.source, it.target, it.weight, grid.ms(it.delay_steps))),
        );
    }
}

#[pymethods]
impl ChosenWeights {
    /// The same before the run's first commit.
    fn at_start(&self) -> Self {
        Self { log: LogSummary::new(self.log.header().clone()), ..self.clone() }
    }

    /// The same after `inputs` that a controller has spelt, or else after those that the store has for its end.
    fn after(&self, py: Python, inputs: Option<&str>) -> Result<Self> {
        let stored =
            async || Ok(Store::open(&self.location)?.last_inputs(&self.log, self.log.committed()).await?);
        Ok(Self {
            inputs: inputs.map_or_else(|| wait(py, stored), crate::controller::parsed)?,
            ..self.clone()
        })
    }

    /// The columns of the synapses.
    fn synapses<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyTuple>> {
        let mut columns = SynapseColumns::default();
        let keep = |_, synapses| {
            self.append(&mut columns, synapses);
            Ok::<_, PythonError>(crate::waiting::check_signals()?)
        };
        self.ask(py, async |weights| {
            let is_finished = is_finished(&Store::open(&self.location)?, &self.log).await?;
            weights.for_each(is_finished, keep).await
        })?;
        arrays(py, columns)
    }

    /// The columns of the recorded synapses, the steps in `(after, through]` with a sample, and all weights at each.
    fn traces<'py>(&self, py: Python<'py>, after: Step, through: Step) -> Result<Bound<'py, PyTuple>> {
        let (synapses, traces) = self.ask(py, async |weights| Ok(weights.traces(after..through).await?))?;
        let (steps, weights): (Vec<_>, Vec<_>) = traces.into_iter().unzip();
        let mut columns = SynapseColumns::default();
        self.append(&mut columns, synapses);
        Ok((arrays(py, columns)?, steps.into_pyarray(py), weights.concat().into_pyarray(py))
            .into_pyobject(py)?)
    }

    /// The edges of the bins, the steps with a histogram, and all counts at each.
    fn histograms<'py>(&self, py: Python<'py>, after: Step, through: Step) -> Result<Bound<'py, PyTuple>> {
        let Histograms { bins, counts } =
            self.ask(py, async |weights| Ok(weights.histograms(after..through).await?))?;
        let (steps, counts): (Vec<_>, Vec<_>) = counts.into_iter().unzip();
        Ok((bins.edges().into_pyarray(py), steps.into_pyarray(py), counts.concat().into_pyarray(py))
            .into_pyobject(py)?)
    }
}

fn arrays(py: Python<'_>, (source, target, weight, delay_ms): SynapseColumns) -> Result<Bound<'_, PyTuple>> {
    let (source, target) = (source.into_pyarray(py), target.into_pyarray(py));
    Ok((source, target, weight.into_pyarray(py), delay_ms.into_pyarray(py)).into_pyobject(py)?)
}
