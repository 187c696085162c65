//! The controller of a simulation that stays alive. `python/ranvier/_session.py` starts its machines.

use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};

use numpy::{IntoPyArray, PyArray1};
use pyo3::prelude::*;
use ranvier_model::{NeuronId, Step};
use ranvier_run::{self as run, ControlError, ControllerOptions, Invitation, Script};
use tempfile::TempPath;
use tokio::runtime::{Builder, Runtime};

use crate::edits::{Answer, Edit, Query};
use crate::error::{PythonError, Result};
use crate::waiting::interruption;

/// The steps and the neurons of some spikes.
type SpikeColumns<'py> = (Bound<'py, PyArray1<Step>>, Bound<'py, PyArray1<NeuronId>>);

/// Each call that may need the machines takes the `script`: an object with the methods of [`Script`].
#[pyclass(frozen, module = "ranvier._native")]
pub struct Controller {
    /// `None` once it has been dismissed.
    inner: Mutex<Option<(run::Controller, Runtime)>>,
    /// A process that is forked from this one has a copy of the sockets, but must leave them alone.
    pid: u32,
}

/// What a [`run::Controller`] is made from.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Options {
    request: String,
    flags: Vec<String>,
    model: PathBuf,
    folder: PathBuf,
    is_remote: bool,
    ports: Option<(u16, u16)>,
    start: Step,
    dt: f64,
}

impl Options {
    fn split(self) -> Result<(ControllerOptions, TempPath)> {
        let Self { request, flags, model, folder, is_remote, ports, start, dt } = self;
        let request =
            serde_json::from_str(&request).map_err(|error| PythonError::usage(&error.to_string()))?;
        let ports = ports.map(|(first, last)| first..=last);
        Ok((ControllerOptions { request, flags, folder, is_remote, ports, start, dt_ms: dt }, owned(model)?))
    }
}

/// The controller deletes a model's file when it has no more use for it.
fn owned(model: PathBuf) -> Result<TempPath> {
    Ok(TempPath::try_from_path(model).map_err(PyErr::from)?)
}

#[pymethods]
impl Controller {
    #[new]
    fn new(options: Options) -> Result<Self> {
        let (options, model) = options.split()?;
        let runtime = Builder::new_current_thread().enable_all().build().map_err(PyErr::from)?;
        let controller = runtime.block_on(run::Controller::new(options, model))?;
        Ok(Self { inner: Mutex::new(Some((controller, runtime))), pid: std::process::id() })
    }

    #[getter]
    fn step(&self, py: Python) -> Result<Step> {
        self.with(py, |controller, _| Ok(controller.step()))
    }

    fn restart(&self, py: Python, options: Options) -> Result<()> {
        let (options, model) = options.split()?;
        self.with(py, |controller, _| Ok(controller.restart(options, model)?))
    }

    fn use_model(&self, py: Python, model: PathBuf) -> Result<()> {
        self.with(py, |controller, _| {
            controller.use_model(owned(model)?);
            Ok(())
        })
    }

    fn edit(&self, py: Python, script: Py<PyAny>, edit: &Edit) -> Result<()> {
        self.call(py, script, async |controller, script| controller.edit(&edit.0, script).await)
    }

    fn get(&self, py: Python, script: Py<PyAny>, query: &Query) -> Result<Answer> {
        self.call(py, script, async |controller, script| controller.get(&query.0, script).await).map(Answer)
    }

    fn advance<'py>(&self, py: Python<'py>, script: Py<PyAny>, until: Step) -> Result<SpikeColumns<'py>> {
        let spikes =
            self.call(py, script, async |controller, script| controller.advance(until, script).await)?;
        let (steps, neurons): (Vec<_>, Vec<_>) =
            spikes.iter().map(|spike| (spike.step, spike.neuron)).unzip();
        Ok((steps.into_pyarray(py), neurons.into_pyarray(py)))
    }

    fn run(&self, py: Python, script: Py<PyAny>, until: Step) -> Result<()> {
        self.call(py, script, async |controller, script| controller.run(until, script).await)
    }

    /// Gives the run's identity, if there is a run.
    fn commit(&self, py: Python, script: Py<PyAny>) -> Result<Option<String>> {
        let run = self.call(py, script, async |controller, script| controller.commit(script).await)?;
        Ok(run.map(|run| run.to_string()))
    }

    fn close(&self, py: Python, script: Py<PyAny>) -> Result<()> {
        self.call(py, script, async |controller, script| controller.close(script).await)
    }

    /// Hangs up, so that the machines leave.
    fn dismiss(&self) {
        let inner = self.inner.lock().unwrap_or_else(PoisonError::into_inner).take();
        match inner {
            Some((_, runtime)) if self.pid == std::process::id() => runtime.shutdown_background(),
            inner => std::mem::forget(inner),
        }
    }
}

impl Controller {
    /// Does `work` with the GIL released.
    fn with<T: Send>(
        &self,
        py: Python,
        work: impl FnOnce(&mut run::Controller, &Runtime) -> Result<T> + Send,
    ) -> Result<T> {
        if self.pid != std::process::id() {
            return Err(PythonError::usage(
                "a simulation belongs to the process that made it; make another in this one",
            ));
        }
        py.detach(|| {
            let mut inner = self.inner.try_lock().map_err(|_| {
                PythonError::usage("the simulation is busy with another call; make one at a time")
            })?;
            let (controller, runtime) =
                inner.as_mut().ok_or_else(|| PythonError::usage("the simulation has been closed"))?;
            work(controller, runtime)
        })
    }

    /// The same for work that waits for the machines. Ctrl-C ends it, and any failure but a refusal ends their launch.
    fn call<T: Send>(
        &self,
        py: Python,
        script: Py<PyAny>,
        work: impl AsyncFnOnce(&mut run::Controller, &mut dyn Script) -> std::result::Result<T, ControlError>
        + Send,
    ) -> Result<T> {
        let mut script = PythonScript(script);
        self.with(py, |controller, runtime| {
            runtime.block_on(async {
                let (is_refused, outcome) = tokio::select! {
                    biased;
                    outcome = work(controller, &mut script) => {
                        (outcome.as_ref().is_err_and(ControlError::is_refusal), outcome.map_err(PythonError::from))
                    }
                    outcome = interruption() => (false, outcome),
                };
                if outcome.is_err() && !is_refused {
                    controller.abandon(&mut script).await?;
                }
                outcome
            })
        })
    }
}

impl Drop for Controller {
    fn drop(&mut self) {
        self.dismiss();
    }
}

struct PythonScript(Py<PyAny>);

impl PythonScript {
    fn ask<T>(
        &self,
        call: impl FnOnce(&Bound<PyAny>) -> PyResult<T>,
    ) -> std::result::Result<T, ControlError> {
        Python::attach(|py| call(self.0.bind(py))).map_err(|error| ControlError::Script(error.into()))
    }
}

impl Script for PythonScript {
    fn start_machines(&mut self, invitation: &Invitation) -> std::result::Result<(), ControlError> {
        let id = invitation.controller_id();
        let invitation = serde_json::to_string(invitation).expect("it is plain data");
        self.ask(|script| script.call_method1("start_machines", (invitation, id)).map(drop))
    }

    fn are_machines_running(&mut self) -> std::result::Result<bool, ControlError> {
        self.ask(|script| script.call_method0("are_machines_running")?.extract())
    }

    fn show(&mut self, line: &str) -> std::result::Result<(), ControlError> {
        self.ask(|script| script.call_method1("show", (line,)).map(drop))
    }
}
