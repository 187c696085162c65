//! The controller of a simulation that stays alive. `python/ranvier/_session.py` starts its machines.

use std::ffi::OsString;
use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, TryLockError};
use std::time::Duration;

use numpy::{IntoPyArray, PyArray1};
use pyo3::prelude::*;
use ranvier_model::{Model, NeuronId, Step};
use ranvier_run::{self as run, ControlError, ControllerOptions, Invitation, Script, StallWatch};
use serde::de::DeserializeOwned;
use tokio::runtime::{Builder, Handle, Runtime};

use crate::edits::{Answer, Edit, Query, SynapseCounts, Synapses, choice};
use crate::error::{PythonError, Result};
use crate::waiting::interruption;

/// The steps and the neurons of some spikes.
type SpikeColumns<'py> = (Bound<'py, PyArray1<Step>>, Bound<'py, PyArray1<NeuronId>>);

/// How often the machines are attended to while the script is between two calls.
const ATTEND_EVERY: Duration = Duration::from_millis(100);

/// `None` once it has been dismissed.
type Inner = Mutex<Option<(run::Controller, Runtime)>>;

/// Each call that may need the machines takes the `script`: an object with the methods of [`Script`].
#[pyclass(frozen, module = "ranvier._native")]
pub struct Controller {
    /// It is shared with the thread that [attends](attend) to the machines.
    inner: Arc<Inner>,
    /// Held during each call.
    calling: Mutex<()>,
    /// A process that is forked from this one has a copy of the sockets, but must leave them alone.
    pid: u32,
    edits: AtomicU64,
    watch: StallWatch,
}

/// What a [`run::Controller`] is made from. Its paths are texts, since Ctrl-C in the conversion of a `Path` would come out
/// as a `TypeError`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct Options {
    request: String,
    flags: Vec<String>,
    folder: OsString,
    is_remote: bool,
    address: String,
    ports: Option<(u16, u16)>,
    inputs: Option<String>,
}

impl Options {
    fn read(self) -> Result<ControllerOptions> {
        let Self { request, flags, folder, is_remote, address, ports, inputs } = self;
        let (request, inputs) =
            (parsed(&request)?, inputs.as_deref().map(parsed).transpose()?.unwrap_or_default());
        // The machines say what is wrong with one.
        let address = address.parse().ok();
        let window_ms = flags.iter().find_map(|flag| flag.strip_prefix("--window=")?.parse().ok());
        let ports = ports.map(|(first, last)| first..=last);
        Ok(ControllerOptions {
            request,
            flags,
            window_ms,
            folder: folder.into(),
            is_remote,
            address,
            ports,
            inputs,
            warn,
        })
    }
}

pub fn parsed<T: DeserializeOwned>(json: &str) -> Result<T> {
    serde_json::from_str(json).map_err(|error| PythonError::usage(&error.to_string()))
}

#[pymethods]
impl Controller {
    #[new]
    fn new(py: Python, options: Options, model: OsString) -> Result<Self> {
        let options = options.read()?;
        py.detach(|| {
            let runtime = Builder::new_current_thread().enable_all().build().map_err(PyErr::from)?;
            let watch = StallWatch::new("this script", warn);
            let _wait = watch.wait("for its model and its store to be read");
            let controller =
                interruptibly(&runtime, run::Controller::new(options, model.as_ref(), watch.clone()))?;
            let inner = Arc::new(Mutex::new(Some((controller, runtime))));
            let attended = Arc::clone(&inner);
            let thread = std::thread::Builder::new().name("attendant".to_owned());
            thread.spawn(move || attend(&attended)).map_err(PyErr::from)?;
            Ok(Self { inner, calling: Mutex::default(), pid: std::process::id(), edits: 0.into(), watch })
        })
    }

    /// A `model` in JSON, with `inputs` that `latest_inputs` has given.
    #[staticmethod]
    fn with_inputs(model: &str, inputs: &str) -> Result<String> {
        Ok(Model::with_unread_lists(parsed(model)?).with_inputs(&parsed(inputs)?).to_json())
    }

    #[getter]
    fn step(&self, py: Python) -> Result<Step> {
        self.with(py, |controller, _| Ok(controller.step()))
    }

    #[getter]
    fn dt(&self, py: Python) -> Result<f64> {
        self.with(py, |controller, _| Ok(controller.dt_ms()))
    }

    /// How many calls of `edit` have succeeded. After Ctrl-C, this tells whether the last one has.
    #[getter]
    fn edits(&self) -> u64 {
        self.edits.load(Ordering::Relaxed)
    }

    /// The weights and the spikes that the store cannot pass on to a fork, if there are any.
    fn latest_inputs(&self, py: Python) -> Result<Option<String>> {
        let inputs = self.with(py, |controller, _| Ok(controller.latest_inputs()))?;
        Ok((!inputs.is_empty()).then(|| serde_json::to_string(&inputs).expect("they are plain data")))
    }

    fn restart(&self, py: Python, options: Options, model: OsString) -> Result<()> {
        let options = options.read()?;
        self.with(py, |controller, runtime| {
            interruptibly(runtime, controller.restart(options, model.as_ref()))
        })
    }

    fn use_model(&self, py: Python, model: OsString) -> Result<()> {
        self.with(py, |controller, runtime| interruptibly(runtime, controller.use_model(model.as_ref())))
    }

    fn use_last_model(&self, py: Python, model: OsString) -> Result<()> {
        self.with(py, |controller, runtime| interruptibly(runtime, controller.use_last_model(model.as_ref())))
    }

    fn confirm_runaway(&self, py: Python) -> Result<()> {
        self.with(py, |controller, _| {
            controller.confirm_runaway();
            Ok(())
        })
    }

    fn edit(&self, py: Python, edits: Vec<Bound<Edit>>) -> Result<()> {
        let edits = Vec::from_iter(edits.iter().map(|edit| edit.get().0.clone()));
        self.with(py, |controller, _| Ok(controller.edit(&edits)?))?;
        self.edits.fetch_add(1, Ordering::Relaxed);
        Ok(())
    }

    /// The counts of the synapses in an `answer` that it has just given.
    fn count_synapses(&self, py: Python, answer: &Answer) -> Result<SynapseCounts> {
        self.with(py, |controller, _| Ok(SynapseCounts(controller.network().count_synapses(answer.listed()))))
    }

    /// With the seed, this decides the counts of these `synapses`. `None` if more does.
    fn wiring_digest(&self, py: Python, synapses: Synapses) -> Result<Option<String>> {
        let synapses = choice(synapses);
        self.with(py, |controller, _| {
            controller.network().check_query(&ranvier_model::Query::Weights(synapses.clone()))?;
            Ok(controller.network().wiring_digest(&synapses)?.map(|it| it.to_string()))
        })
    }

    fn with_known_ranges(&self, py: Python, edit: &Edit) -> Result<Option<Edit>> {
        self.with(py, |controller, _| Ok(controller.with_known_ranges(&edit.0)?.map(Edit)))
    }

    fn with_asked_ranges(&self, py: Python, script: Py<PyAny>, edit: &Edit) -> Result<Edit> {
        self.call(py, script, async |controller, script| {
            controller.with_asked_ranges(edit.0.clone(), script).await
        })
        .map(Edit)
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

    fn begin_commit(&self, py: Python) -> Result<()> {
        self.with(py, |controller, runtime| {
            runtime.block_on(controller.begin_commit());
            Ok(())
        })
    }

    fn close(&self, py: Python, script: Py<PyAny>) -> Result<()> {
        self.call(py, script, async |controller, script| controller.close(script).await)
    }

    fn release(&self, py: Python) -> Result<()> {
        self.with(py, |controller, runtime| {
            runtime.block_on(controller.release());
            Ok(())
        })
    }

    fn finish(&self, py: Python, script: Py<PyAny>, end: &Bound<PyAny>) -> Result<()> {
        let end = pythonize::depythonize(end).map_err(PyErr::from)?;
        self.call(py, script, async |controller, script| controller.finish(end, script).await)
    }

    /// Hangs up, so that the machines leave.
    fn dismiss(&self) {
        if self.pid != std::process::id() {
            // The fork may have come while the lock was held.
            return std::mem::forget(Arc::clone(&self.inner));
        }
        let inner = self.inner.lock().unwrap_or_else(PoisonError::into_inner).take();
        if let Some((_, runtime)) = inner {
            runtime.shutdown_background();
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
            let _calling = self.calling.try_lock().map_err(|_| {
                PythonError::usage("the simulation is busy with another call; make one at a time")
            })?;
            let _wait = self.watch.wait("in a call on its simulation");
            let mut inner = self.inner.lock().unwrap_or_else(PoisonError::into_inner);
            let (controller, runtime) =
                inner.as_mut().ok_or_else(|| PythonError::usage("the simulation has been closed"))?;
            if Handle::try_current().is_err() {
                return work(controller, runtime);
            }
            // Python may collect one simulation in the middle of a call on another, and runtimes cannot be nested.
            let outcome = std::thread::scope(|scope| scope.spawn(|| work(controller, runtime)).join());
            outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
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
                if is_refused {
                    controller.take_back_call();
                } else if outcome.is_err() {
                    controller.abandon(&mut script).await?;
                }
                outcome
            })
        })
    }
}

/// Prints the report of a stall or a wait. It needs no GIL, since the thread that stalls may hold that.
fn warn(report: String) {
    let lines = report.lines().map(|line| line.replace(char::is_control, " ") + "\n");
    _ = std::io::stderr().write_all(format!("warning: {}", String::from_iter(lines)).as_bytes());
}

/// Attends to the machines between the script's calls, until the controller is dismissed.
fn attend(inner: &Inner) {
    loop {
        std::thread::sleep(ATTEND_EVERY);
        match inner.try_lock().as_deref_mut() {
            Ok(Some((controller, runtime))) => runtime.block_on(controller.attend()),
            Err(TryLockError::WouldBlock) => {}
            Ok(None) | Err(TryLockError::Poisoned(_)) => return,
        }
    }
}

/// For `work` that needs no machines, and changes nothing before its end.
fn interruptibly<T>(
    runtime: &Runtime,
    work: impl Future<Output = std::result::Result<T, ControlError>>,
) -> Result<T> {
    runtime.block_on(async {
        tokio::select! {
            biased;
            outcome = work => Ok(outcome?),
            outcome = interruption() => outcome,
        }
    })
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

    fn were_machines_killed(&mut self) -> std::result::Result<bool, ControlError> {
        self.ask(|script| script.call_method0("were_machines_killed")?.extract())
    }

    fn heed_stop(&mut self) -> std::result::Result<(), ControlError> {
        self.ask(|script| script.call_method0("heed_stop").map(drop))
    }

    fn show(&mut self, line: &str) -> std::result::Result<(), ControlError> {
        self.ask(|script| script.call_method1("show", (line,)).map(drop))
    }
}
