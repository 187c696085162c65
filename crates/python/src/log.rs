//! A run's log, and readers of what it makes visible.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use numpy::{IntoPyArray, PyArray1};
use pyo3::prelude::*;
use pyo3::types::PyDict;
use pythonize::{depythonize, pythonize};
use ranvier_model::{Digest, NeuronId, Population, Sample, Spike, Step, Trace};
use ranvier_run::{Results, StatusReport};
use ranvier_statistics::{LfpProxy, NeuronGroup, SignalQuery, Statistics};
use ranvier_store::{
    Alike, ExpectedRun, LogSummary, PopulationInfo, Query, Reader, RecordedEvent, RunId, Store, WindowOutput,
};
use serde::Serialize;
use tokio::sync::Mutex;

use crate::error::{PythonError, Result};
use crate::ranges::{NeuronRanges, ranges};
use crate::records::{HeaderInfo, History, PhaseTotals, WindowInfo};
use crate::waiting::wait;
use crate::weights::ChosenWeights;

/// A NumPy array of one dimension. It takes over a vector without a copy.
type Array<'py, T> = Bound<'py, PyArray1<T>>;

type SignalRow<'py> = (usize, String, Array<'py, f64>);
type TraceInfo = (String, String, Vec<NeuronId>);

/// The log as far as it has been read. Threads may share it.
#[pyclass(frozen, module = "ranvier._native")]
pub struct Log {
    location: String,
    /// A directory remembers where it was, and so tells a file system that is away from a run that is gone.
    directory: Option<Store>,
    pub(crate) identity: RunId,
    summary: Mutex<LogSummary>,
    /// The windows that the last call of `windows` returned. Their spikes are often read next, one window at a time.
    windows: Mutex<Arc<[WindowOutput]>>,
    /// The models and the epochs, once a question about the whole run has needed them.
    history: Mutex<Option<History>>,
}

#[pymethods]
impl Log {
    /// Opens the current run, or else the `run` that another's `name` has named.
    #[new]
    #[pyo3(signature = (location, run=None))]
    fn open(py: Python, location: String, run: Option<&str>) -> Result<Self> {
        let run = run.map(str::parse).transpose().map_err(|why: String| PythonError::usage(&why))?;
        let (summary, directory) = wait(py, async || {
            let store = Store::open(&location)?.expecting(run);
            Ok((store.existing_summary().await?, store.is_directory().then_some(store)))
        })?;
        Ok(Self {
            location,
            directory,
            identity: summary.header().id,
            summary: Mutex::new(summary),
            windows: Mutex::default(),
            history: Mutex::default(),
        })
    }

    /// Tells the run from every other that has been in the same place.
    #[getter]
    fn identity(&self) -> String {
        self.identity.into()
    }

    /// Names this run, and tells its log from that of a copy which is older or has gone another way.
    #[getter]
    fn name(&self, py: Python) -> String {
        ExpectedRun::of(&self.summary(py)).to_string()
    }

    /// Takes in new records. Gives the committed step.
    fn refresh(&self, py: Python) -> Result<Step> {
        wait(py, async || {
            let (mut log, store) = (self.summary.lock().await, self.store()?);
            store.refresh(&mut *log).await?;
            Ok(log.committed())
        })
    }

    /// Takes in new records, and says whether `status` would call the run finished.
    fn is_finished(&self, py: Python) -> Result<bool> {
        self.refresh(py)?;
        wait(py, async || {
            let log = self.summary.lock().await;
            Ok(ranvier_run::is_finished(&self.store()?, &log).await?)
        })
    }

    /// Takes in new records, and says whether no more are to come: the run is finished, and no longer launch is alive.
    fn is_over(&self, py: Python) -> Result<bool> {
        wait(py, async || {
            let (mut log, store) = (self.summary.lock().await, self.store()?);
            store.refresh(&mut *log).await?;
            Ok(ranvier_run::is_over(&store, &log).await?)
        })
    }

    /// What a reader says if the log, as far as it has been read, ends short of what was asked for and of the `wanted` step.
    fn shortfall(&self, py: Python, wanted: Step) -> Option<String> {
        let log = self.summary(py);
        (wanted > log.committed()).then(|| ranvier_epoch::shortfall(&log))?
    }

    /// What a follower says at its end, if an earlier launch asked for a later one.
    fn earlier_end(&self, py: Python) -> Result<Option<String>> {
        let log = self.summary(py);
        let end = wait(py, async || Ok(ranvier_epoch::earlier_end(&self.store()?, &log).await?))?;
        Ok(end.map(|end| ranvier_epoch::earlier_end_text(log.header().time_grid().ms(end))))
    }

    /// Copies the run into an empty folder. Says whether the copy is whole, which it is not if the run went on meanwhile.
    fn copy_to(&self, py: Python, folder: PathBuf) -> Result<bool> {
        let is_whole = wait(py, async || Ok(self.store()?.copy_run(self.identity, &folder).await?))?;
        self.confirm(py).map(|()| is_whole)
    }

    fn origin<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        plain(py, &HeaderInfo::of(self.summary(py).header()))
    }

    /// The model that a new run takes from this one, as far as it comes before the step `end`.
    fn model(&self, py: Python, end: Step) -> Result<String> {
        let summary = self.summary(py);
        wait(py, async || Ok(self.store()?.model_for_new_runs(&summary, end).await?.0.to_string()))
    }

    /// Why this release cannot tell which synapses the run had, if it cannot.
    fn other_wiring(&self, py: Python) -> Option<String> {
        ranvier_run::other_wiring(self.summary(py).header())
    }

    /// The digest of all spikes through a committed step.
    fn digest(&self, py: Python, through: Step) -> Result<String> {
        let log = self.summary(py);
        if through >= log.committed() {
            return Ok(log.totals().digest.to_string());
        }
        // The window that ends with this step, or else the one that it cuts and the one before.
        let commit_through = |step: Step| {
            wait(py, async || Ok(self.store()?.commits(&log, step.saturating_sub(1)..step).await?.pop()))
        };
        let Some(window) = commit_through(through)? else { return Ok(Digest::default().to_string()) };
        if window.end() == through {
            return Ok(window.totals.digest.to_string());
        }
        let recorded = self.as_recorded(py, window.start..through, Alike::Nothing)?;
        if !recorded.header().populations.iter().all(PopulationInfo::is_wholly_recorded) {
            return Err(PythonError::usage(
                "this run ends within a window of a longer one, and not all spikes were recorded, so its digest is \
                 not known; run it in a store of its own",
            ));
        }
        let mut digest = commit_through(window.start)?.map(|it| it.totals.digest).unwrap_or_default();
        let all = log.header().populations.iter().map(|it| (it.neurons.start, it.neurons.end)).collect();
        let add = |spike: Spike| digest = digest + Digest::of_spikes([&spike]);
        self.read(py, window.start, through, all, |all| all, add)?;
        Ok(digest.to_string())
    }

    /// Each model of the run, with the step after which it holds. Of those that a controller's edits have made, it
    /// gives only the last before each whole model, the end of each stage, and the step `end`.
    fn models(&self, py: Python, end: Step) -> Result<Vec<(Step, String)>> {
        let mut models: BTreeMap<Step, String> = self.ask_history(py, |history| {
            let changes = history.models.changes().iter().map(|change| (change.step, &change.model));
            let first = (history.models.header().start(), &history.models.header().model);
            [first].into_iter().chain(changes).map(|(step, model)| (step, model.to_string())).collect()
        })?;
        models.retain(|&step, _| step < end);
        let log = self.summary(py);
        let mut ends: BTreeSet<Step> =
            self.ask_history(py, |history| history.stage_ends.iter().map(|&until| until.min(end)).collect())?;
        ends.extend(models.keys().copied().skip(1).chain([end]));
        for end in ends.into_iter().filter(|_| log.edits().is_some()) {
            let edited = wait(py, async || Ok(self.store()?.model_in_force(&log, end).await?))?;
            models.extend(edited.map(|edited| (edited.step, edited.model.to_string())));
        }
        Ok(models.into_iter().collect())
    }

    /// For each population, its name, size and positions as JSON, or `None` if it has no positions.
    fn layouts(&self, py: Python) -> Vec<Option<String>> {
        let summary = self.summary(py);
        let layout = |index: usize| {
            let entry = &summary.header().model["populations"][index];
            let positions = entry.get("positions")?;
            Some(
                serde_json::json!({"name": entry["name"], "size": entry["size"], "positions": positions})
                    .to_string(),
            )
        };
        (0..summary.header().populations.len()).map(layout).collect()
    }

    /// `None` if the run has always recorded the same. Otherwise it changes whenever what has been recorded may have.
    #[getter]
    fn recording(&self, py: Python) -> Option<(Step, bool)> {
        let log = self.summary(py);
        log.recorded_since().map(|step| (step, step < log.committed()))
    }

    /// Each stretch that records the same, by the step after which it begins, with its populations.
    fn recordings<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let log = self.summary(py);
        let stretches = wait(py, async || Ok(self.store()?.recordings(&log).await?))?;
        plain(py, &Vec::from_iter(stretches.iter().map(|it| (it.steps.start, &it.populations))))
    }

    /// The populations, with all whose spikes were recorded at any time in `(after, through]`.
    fn recorded_spikes<'py>(&self, py: Python<'py>, after: Step, through: Step) -> Result<Bound<'py, PyAny>> {
        plain(py, &self.as_recorded(py, after..through, Alike::Nothing)?.header().populations)
    }

    /// The variable, the unit and the neurons of each trace in some steps, and those of a membrane potential among them, and
    /// the names of the variables in the order of their numbers.
    fn traces(
        &self,
        py: Python,
        after: Step,
        through: Step,
    ) -> Result<(Vec<TraceInfo>, Vec<TraceInfo>, Vec<String>)> {
        let network = self.as_recorded(py, after..through, Alike::Nothing)?.header().checked_populations()?;
        let info = |trace: &Trace| (trace.variable.clone(), trace.unit.clone(), trace.neurons.clone());
        let all = network.populations.iter().flat_map(|population| &population.traces);
        let voltages = network.populations.iter().filter_map(Population::voltage_trace);
        Ok((all.map(info).collect(), voltages.map(info).collect(), network.sample_names().collect()))
    }

    fn results<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        plain(py, &Results::of(&self.summary(py)))
    }

    /// The same as far as a committed `step`, if a window ends there.
    fn results_through<'py>(&self, py: Python<'py>, step: Step) -> Result<Bound<'py, PyAny>> {
        let (log, steps) = (self.summary(py), step.saturating_sub(1)..step);
        let commit = wait(py, async || Ok(self.store()?.commits(&log, steps).await?.pop()))?;
        plain(py, &commit.filter(|it| it.end() == step).map(|it| Results::through(&log, Some(&it))))
    }

    fn status<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let status = wait(py, async || Ok(StatusReport::of(&self.store()?).await?))?;
        self.confirm(py)?;
        plain(py, &status)
    }

    fn epochs<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let epochs = |history: &History| history.epochs.iter().cloned().collect();
        plain(py, &self.ask_history::<std::result::Result<Vec<_>, _>>(py, epochs)??)
    }

    /// The windows that overlap the steps `(after, through]`.
    fn windows<'py>(&self, py: Python<'py>, after: Step, through: Step) -> Result<Bound<'py, PyAny>> {
        let log = self.summary(py);
        let commits = wait(py, async || Ok(self.store()?.commits(&log, after..through).await?))?;
        let infos = plain(py, &commits.iter().map(WindowInfo::of).collect::<Vec<_>>());
        let windows = commits.into_iter().map(WindowOutput::from).collect();
        py.detach(|| *self.windows.blocking_lock() = windows);
        infos
    }

    fn phases<'py>(&self, py: Python<'py>, epoch: u64) -> Result<Bound<'py, PyAny>> {
        let log = self.summary(py);
        plain(py, &wait(py, async || Ok(PhaseTotals::of(&self.store()?, &log, epoch).await?))?)
    }

    /// The statistics of some groups of neurons in the steps `(after, through]`.
    fn statistics<'py>(
        &self,
        py: Python<'py>,
        after: Step,
        through: Step,
        groups: Vec<NeuronRanges>,
        binning: &Bound<'py, PyAny>,
    ) -> Result<Bound<'py, PyDict>> {
        let groups: Vec<_> =
            groups.into_iter().map(|neurons| NeuronGroup { neurons: ranges(neurons) }).collect();
        let (log, binning) = (self.summary(py), depythonize(binning).map_err(PyErr::from)?);
        let statistics = wait(py, async || {
            Ok(Statistics::of(&self.store()?, &log, after..through, &groups, binning).await?)
        })?;
        Ok(crate::statistics::to_dict(py, statistics)?)
    }

    /// A signal of some groups of `populations` in a `span` of steps: the edges of its bins, and the index, the unit and the
    /// values of each population. With the delay and the weight of a `proxy`, it is the LFP.
    fn signal<'py>(
        &self,
        py: Python<'py>,
        span: (Step, Step),
        last_step: Step,
        name: &str,
        proxy: Option<(f64, f64)>,
        populations: Vec<Vec<usize>>,
    ) -> Result<(Array<'py, f64>, Vec<SignalRow<'py>>)> {
        let log = self.summary(py);
        let all = wait(py, async || {
            let query = SignalQuery {
                store: &self.store()?,
                log: &log,
                span: span.0..span.1,
                last_step,
                chosen: &populations,
            };
            Ok(match proxy {
                Some((delay_ms, weight)) => query.lfp(LfpProxy { delay_ms, weight }).await?,
                None => query.table(name).await?,
            })
        })?;
        let all = all.map_err(ranvier_run::Error::Refused)?;
        let edges = Vec::from_iter(all[0].edges().map(|step| log.header().time_grid().ms(step)));
        let rows = all.into_iter().map(|it| (it.population, it.signal.unit, it.values.into_pyarray(py)));
        Ok((edges.into_pyarray(py), rows.collect()))
    }

    /// The plastic synapses between some neurons, as far as the log has been read.
    fn weights(
        &self,
        py: Python,
        sources: NeuronRanges,
        targets: NeuronRanges,
        projection: Option<usize>,
        variable: Option<String>,
    ) -> ChosenWeights {
        ChosenWeights::new(self.location.clone(), self.summary(py), sources, targets, projection, variable)
    }

    /// The steps and neurons of the spikes in `(after, through]`.
    fn spikes<'py>(
        &self,
        py: Python<'py>,
        after: Step,
        through: Step,
        neurons: NeuronRanges,
    ) -> Result<(Array<'py, Step>, Array<'py, NeuronId>)> {
        let mut columns = (Vec::new(), Vec::new());
        self.read(
            py,
            after,
            through,
            neurons,
            |all| all,
            |it: Spike| columns.extend([(it.step, it.neuron)]),
        )?;
        Ok((column(py, columns.0), column(py, columns.1)))
    }

    /// The same for the samples of the recorded variable with this name and number, with their values.
    fn samples<'py>(
        &self,
        py: Python<'py>,
        after: Step,
        through: Step,
        neurons: NeuronRanges,
        variable: (String, usize),
    ) -> Result<(Array<'py, Step>, Array<'py, NeuronId>, Array<'py, f64>)> {
        let mut columns = (Vec::new(), Vec::new(), Vec::new());
        self.read(
            py,
            after,
            through,
            neurons,
            |all| all.of_variable(&variable.0, variable.1),
            |it: Sample| columns.extend([(it.step, it.neuron, it.value)]),
        )?;
        Ok((column(py, columns.0), column(py, columns.1), column(py, columns.2)))
    }
}

impl Log {
    /// The connections to S3 belong to the runtime of one call, so that store is opened anew.
    pub fn store(&self) -> Result<Store> {
        Ok(self.directory.clone().map_or_else(|| Store::open(&self.location), Ok)?.of_run(self.identity))
    }

    /// Fails if the run is gone, or a copy that has gone another way has taken its place.
    fn confirm(&self, py: Python) -> Result<()> {
        let bookmark = self.summary(py).bookmark();
        wait(py, async || Ok(self.store()?.confirm_bookmark(self.identity, bookmark).await?))
    }

    fn as_recorded(&self, py: Python, span: Range<Step>, alike: Alike) -> Result<LogSummary> {
        let log = self.summary(py);
        if log.recorded_since().is_none() {
            return Ok(log);
        }
        wait(py, async || Ok(self.store()?.as_recorded(&log, span.clone(), alike).await?))
    }

    pub fn summary(&self, py: Python) -> LogSummary {
        // Release the GIL while waiting, since the thread that holds the lock may need it.
        py.detach(|| self.summary.blocking_lock().clone())
    }

    /// Answers a question about the whole run. The first one reads all of the log.
    fn ask_history<T: Send>(&self, py: Python, question: impl FnOnce(&History) -> T + Send) -> Result<T> {
        let summary = self.summary(py);
        wait(py, async || {
            let mut kept = self.history.lock().await;
            // It is put back only once its new records are known to be of this log.
            let mut history = kept.take().unwrap_or_else(|| History::new(summary.header().clone()));
            if history.models.records() < summary.records() {
                let store = self.store()?;
                store.read_through(&mut history, summary.records()).await?;
                store.confirm_bookmark(self.identity, summary.bookmark()).await?;
            }
            Ok(question(kept.insert(history)))
        })
    }

    fn read<E: RecordedEvent>(
        &self,
        py: Python,
        after: Step,
        through: Step,
        neurons: NeuronRanges,
        choose: impl FnOnce(Reader<E>) -> Reader<E> + Send,
        mut keep: impl FnMut(E) + Send,
    ) -> Result<()> {
        let neurons = Some(ranges(neurons));
        let query = Query { steps: after.saturating_add(1)..=through, neurons, follow: false };
        let log = self.summary(py);
        wait(py, async || {
            let windows = self.windows.lock().await.clone();
            let mut reader = choose(self.store()?.read(log, &query)).with_windows(&windows);
            while let Some(batch) = reader.next_batch().await? {
                batch.events.into_iter().for_each(&mut keep);
                // Decoding never yields by itself, so Ctrl-C would go unnoticed.
                tokio::task::yield_now().await;
            }
            Ok(())
        })
    }
}

fn column<T: numpy::Element>(py: Python, mut values: Vec<T>) -> Array<T> {
    values.shrink_to_fit();
    values.into_pyarray(py)
}

fn plain<'py>(py: Python<'py>, value: &impl Serialize) -> Result<Bound<'py, PyAny>> {
    Ok(pythonize(py, value).map_err(PyErr::from)?)
}
