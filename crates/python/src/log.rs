//! A run's log, and readers of what it makes visible.

use std::sync::Arc;

use numpy::{IntoPyArray, PyArray1};
use pyo3::prelude::*;
use pythonize::pythonize;
use ranvier_model::{Model, NeuronId, Sample, Spike, Step};
use ranvier_run::{Results, Status};
use ranvier_store::{Event, History, Query, Store};
use serde::Serialize;
use tokio::sync::Mutex;

use crate::error::Result;
use crate::records::{EpochRecord, Origin, Phases, WindowRecord};
use crate::waiting::wait;

/// NumPy takes over the vector, without a copy.
type Column<'py, T> = Bound<'py, PyArray1<T>>;

/// Ranges of neurons, each as its first and one past its last.
type Neurons = Vec<(NeuronId, NeuronId)>;

/// The log as far as it has been read. Threads may share it.
#[pyclass(frozen, module = "ranvier._native")]
pub struct Log {
    location: String,
    history: Mutex<Arc<History>>,
}

#[pymethods]
impl Log {
    #[new]
    fn open(py: Python, location: String) -> Result<Self> {
        let history = wait(py, async || Ok(Store::open(&location)?.existing_history().await?))?;
        Ok(Self { location, history: Mutex::new(history.into()) })
    }

    /// Takes in new records. Gives the committed step, and whether that is the end.
    fn refresh(&self, py: Python) -> Result<(Step, bool)> {
        wait(py, async || {
            let mut history = self.history.lock().await;
            Store::open(&self.location)?.refresh(Arc::make_mut(&mut history)).await?;
            Ok((history.committed(), history.is_finished()))
        })
    }

    fn origin<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        plain(py, &Origin::of(self.history(py).genesis()))
    }

    fn model(&self, py: Python) -> String {
        self.history(py).genesis().model.to_string()
    }

    fn traced(&self, py: Python) -> Result<Vec<NeuronId>> {
        Ok(Model::from_tree(self.history(py).genesis().model.clone())?.traced_neurons()?)
    }

    fn results<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        plain(py, &Results::of(&self.history(py).glance()))
    }

    fn status<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        plain(py, &wait(py, async || Ok(Status::of(&Store::open(&self.location)?).await?))?)
    }

    fn epochs<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let history = self.history(py);
        plain(py, &history.epochs().iter().map(|it| Ok(EpochRecord::of(it)?)).collect::<Result<Vec<_>>>()?)
    }

    /// Those that end later than `after`.
    fn windows<'py>(&self, py: Python<'py>, after: Step) -> Result<Bound<'py, PyAny>> {
        let history = self.history(py);
        let later = history.commits().iter().filter(|commit| commit.end() > after);
        plain(py, &later.map(WindowRecord::of).collect::<Vec<_>>())
    }

    fn phases<'py>(&self, py: Python<'py>, epoch: u64) -> Result<Bound<'py, PyAny>> {
        plain(py, &Phases::of(self.history(py).commits().iter().filter(|commit| commit.epoch == epoch)))
    }

    /// The steps and neurons of the spikes in `(after, through]`.
    fn spikes<'py>(
        &self,
        py: Python<'py>,
        after: Step,
        through: Step,
        neurons: Neurons,
    ) -> Result<(Column<'py, Step>, Column<'py, NeuronId>)> {
        let mut columns = (Vec::new(), Vec::new());
        self.read(py, after, through, neurons, |it: Spike| columns.extend([(it.step, it.neuron)]))?;
        Ok((column(py, columns.0), column(py, columns.1)))
    }

    /// The same for voltage samples, with their values.
    fn samples<'py>(
        &self,
        py: Python<'py>,
        after: Step,
        through: Step,
        neurons: Neurons,
    ) -> Result<(Column<'py, Step>, Column<'py, NeuronId>, Column<'py, f64>)> {
        let mut columns = (Vec::new(), Vec::new(), Vec::new());
        self.read(py, after, through, neurons, |it: Sample| {
            columns.extend([(it.step, it.neuron, it.v_m_mv)])
        })?;
        Ok((column(py, columns.0), column(py, columns.1), column(py, columns.2)))
    }
}

impl Log {
    fn history(&self, py: Python) -> Arc<History> {
        // Whoever holds the lock may need the interpreter before it lets go.
        py.detach(|| self.history.blocking_lock().clone())
    }

    fn read<E: Event>(
        &self,
        py: Python,
        after: Step,
        through: Step,
        neurons: Neurons,
        mut keep: impl FnMut(E) + Send,
    ) -> Result<()> {
        let neurons = Some(neurons.into_iter().map(|(start, end)| start..end).collect());
        let query = Query { steps: after.saturating_add(1)..=through, neurons, follow: false };
        let history = self.history(py);
        wait(py, async || {
            let mut reader = Store::open(&self.location)?.read(history, &query);
            while let Some(batch) = reader.next_batch().await? {
                batch.events.into_iter().for_each(&mut keep);
                // Decoding never waits, and so would never see a signal.
                tokio::task::yield_now().await;
            }
            Ok(())
        })
    }
}

fn column<T: numpy::Element>(py: Python, mut values: Vec<T>) -> Column<T> {
    values.shrink_to_fit();
    values.into_pyarray(py)
}

fn plain<'py>(py: Python<'py>, value: &impl Serialize) -> Result<Bound<'py, PyAny>> {
    Ok(pythonize(py, value).map_err(PyErr::from)?)
}
