//! The results of a sweep, with a row for each run.

use std::collections::HashMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use ranvier_export::{AtomicFile, ExportError, csv_cell, csv_line};
use ranvier_model::Step;
use ranvier_request::read_plain_file;
use ranvier_run::{Error, Results};
use ranvier_statistics::{Binning, NeuronGroup, Statistics};
use ranvier_store::{ExpectedRun, LogSummary, Store, StoreError};
use serde::Serialize;
use serde_json::{Map, Value, json};

use crate::{RunState, Sweep, SweepRun};

const FINISHED: &str = "finished";

type TableRow = Map<String, Value>;

/// The results of a sweep, in the order of the points, then the seeds, then the trials. Only a finished run has
/// results.
#[derive(Debug, Serialize)]
pub struct ResultTable {
    /// The names of the parameters, which are the first columns.
    pub parameters: Vec<String>,
    /// A row lacks the columns that do not apply to it.
    pub runs: Vec<TableRow>,
    /// The [`ExpectedRun`] that has given each row its results. Its store may soon hold another.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub run_ids: Vec<Option<String>>,
}

impl Sweep {
    /// Reads the results from the stores. Spikes are read only for statistics, which begin at the given time.
    pub async fn table(&mut self, statistics_from_ms: Option<f64>) -> ResultTable {
        let (mut rows, mut run_ids) = (Vec::new(), Vec::new());
        for index in 0..self.runs.len() {
            let (mut results, mut run_id) = (TableRow::new(), None);
            if self.runs[index].state == RunState::Finished {
                match self.results_of(&self.runs[index], statistics_from_ms).await {
                    Ok((found, run)) => (results, run_id) = (found, Some(run.to_string())),
                    Err(error) => self.runs[index].state = RunState::Failed(error.to_string()),
                }
            }
            rows.push(row(&self.runs[index], results));
            run_ids.push(run_id);
        }
        ResultTable { parameters: keys_of(self.runs.iter().map(|run| &run.parameters)), runs: rows, run_ids }
    }

    /// The store is asked again whose run it holds, since days may have passed since that run finished.
    async fn results_of(
        &self,
        run: &SweepRun,
        statistics_from_ms: Option<f64>,
    ) -> Result<(TableRow, ExpectedRun), Error> {
        let store = Store::open(&run.request.out)?;
        let log = store.existing_summary().await?;
        let Some(last) = self.last_commit_of(run, &store, &log).await? else {
            return Err(Error::Refused(
                "its store no longer holds all of it; the same command runs it again".into(),
            ));
        };
        let Results { committed_ms, spike_digest, mean_rate_hz, rates_hz, .. } =
            Results::through(&log, Some(&last));
        let mut row = entries(json!({ "committed_ms": committed_ms, "mean_rate_hz": mean_rate_hz }));
        row.extend(rates_hz.into_iter().map(|(population, hz)| (format!("rate_hz.{population}"), hz.into())));
        if let Some(from_ms) = statistics_from_ms {
            row.extend(statistics(&store, &log, from_ms, last.end()).await?);
        }
        row.insert("spike_digest".into(), json!(spike_digest));
        Ok((row, ExpectedRun::of(&log)))
    }
}

impl ResultTable {
    /// The columns that the table adds, besides `seed`, `trial` and those that are named after populations.
    pub const OWN_COLUMNS: [&str; 6] =
        ["state", "committed_ms", "mean_rate_hz", "spike_digest", "store", "error"];

    /// Writes it as CSV, in the place of any older file.
    pub async fn save(&self, path: &Path) -> Result<(), ExportError> {
        self.draft(path)?.publish().await
    }

    /// The same, but an older file that has results which this table lacks is kept under another name, which is returned.
    /// It may be all that is left of those runs.
    pub async fn save_sparing_others(&self, path: &Path) -> Result<Option<PathBuf>, ExportError> {
        let draft = self.draft(path)?;
        let is_dear = path.is_file() && !read_plain_file(path).is_ok_and(|older| self.supersedes(&older));
        let kept = is_dear.then(|| set_aside(path)).transpose()?;
        draft.publish().await?;
        Ok(kept)
    }

    /// Whether this has all that the table `older` says of its finished runs. The folder may have been moved since.
    fn supersedes(&self, older: &str) -> bool {
        let name = |store: &str| store.rsplit('/').next().map(str::to_owned);
        let as_written = |row: &TableRow| -> HashMap<_, _> {
            row.keys().map(|column| (csv_cell(column), csv_cell(&Self::cell(row, column)))).collect()
        };
        let rows: HashMap<_, _> = self
            .runs
            .iter()
            .map(|row| (name(&csv_cell(&Self::cell(row, "store"))), as_written(row)))
            .collect();
        let is_repeated = |mut old: HashMap<String, String>| {
            let (Some(store), Some(state)) = (old.remove("store"), old.get("state")) else { return false };
            let is_in = |row: &HashMap<String, String>| {
                old.iter().all(|(column, cell)| cell.is_empty() || row.get(column) == Some(cell))
            };
            state != FINISHED || rows.get(&name(&store)).is_some_and(is_in)
        };
        let mut reader = csv::Reader::from_reader(older.as_bytes());
        let mut old_rows = reader.deserialize().peekable();
        (older.is_empty() || old_rows.peek().is_some()) && old_rows.all(|row| row.is_ok_and(is_repeated))
    }

    fn draft(&self, path: &Path) -> Result<AtomicFile, ExportError> {
        let mut columns = keys_of(&self.runs);
        // A stable sort, which brings forward the parameters that only later points have.
        columns.sort_by_key(|column| !self.parameters.contains(column));
        let mut text = csv_line(&columns);
        for row in &self.runs {
            text.extend(csv_line(columns.iter().map(|column| Self::cell(row, column))));
        }
        let output = AtomicFile::of(path)?;
        output.file().write_all(&text)?;
        Ok(output)
    }

    /// A value as text, which is empty if there is none.
    pub fn cell(row: &TableRow, column: &str) -> String {
        match row.get(column) {
            None | Some(Value::Null) => String::new(),
            Some(Value::String(text)) => text.clone(),
            Some(value) => value.to_string(),
        }
    }
}

/// Gives `results.csv` the first free name of `results.1.csv`, `results.2.csv` and so on.
fn set_aside(path: &Path) -> io::Result<PathBuf> {
    for name in (1..u32::MAX).map(|number| path.with_extension(format!("{number}.csv"))) {
        // Two sweeps must not take the same name.
        match fs::File::create_new(&name) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => continue,
            taken => taken?,
        };
        fs::rename(path, &name).inspect_err(|_| _ = fs::remove_file(&name))?;
        return Ok(name);
    }
    Err(io::ErrorKind::AlreadyExists.into())
}

fn row(SweepRun { parameters, seeds, state, request, .. }: &SweepRun, results: TableRow) -> TableRow {
    let (state, error) = match state {
        RunState::Unfinished | RunState::Running(_) => ("unfinished", None),
        RunState::Finished => (FINISHED, None),
        RunState::Failed(why) => ("failed", Some(why)),
    };
    let mut row = parameters.clone();
    row.extend(entries(json!({ "seed": seeds.seed, "trial": seeds.trial, "state": state })));
    row.extend(results);
    row.extend(entries(json!({ "store": request.out, "error": error })));
    row
}

/// Columns such as `statistics.cv.E`, for each recorded population.
async fn statistics(
    store: &Store,
    log: &LogSummary,
    from_ms: f64,
    end: Step,
) -> Result<TableRow, StoreError> {
    let span = log.header().time_grid().last_step_by(from_ms).clamp(log.header().start(), end)..end;
    let log = &store.as_recorded(log, span.clone(), ranvier_store::Alike::Spikes).await?;
    let header = log.header();
    let recorded = || header.populations.iter().filter(|population| population.recorded);
    let groups: Vec<_> = recorded().map(|population| NeuronGroup::recorded([population])).collect();
    let statistics = Statistics::of(store, log, span, &groups, Binning::default()).await?;
    let columns = recorded().enumerate().flat_map(|(group, population)| {
        let means = entries(json!(statistics.means(group))).into_iter().filter(|(name, _)| name != "neurons");
        means.map(|(name, value)| (format!("statistics.{name}.{}", population.name), value))
    });
    Ok(columns.collect())
}

fn entries(object: Value) -> TableRow {
    serde_json::from_value(object).unwrap_or_default()
}

/// In the order in which they first appear.
fn keys_of<'a>(rows: impl IntoIterator<Item = &'a TableRow>) -> Vec<String> {
    let all: TableRow =
        rows.into_iter().flat_map(TableRow::keys).map(|key| (key.clone(), Value::Null)).collect();
    all.into_iter().map(|(key, _)| key).collect()
}
