//! The retired runs of a store: listing them, and bringing one back.

use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;
use ranvier_store::{Kept, LogSummary, RetiredRun, RunId, Store, StoreError};
use serde::Serialize;

use super::commands::command_on;
use super::removal::check_may_retire;
use super::trimmed::make_whole;
use crate::Error;

const RUNS_AT_ONCE: usize = 16;

/// What `ranvier status` shows of a retired run. Scripts rely on these fields' names.
#[derive(Clone, Debug, Serialize)]
pub struct RetiredReport {
    /// Its name for `ranvier restore`.
    pub run: String,
    /// What it takes in the store.
    pub bytes: u64,
    /// False if `restore` has to check its results, and may have to compute them again.
    pub whole: bool,
    /// True if it was removed, and not just replaced. No launch then brings it back.
    pub removed: bool,
    /// Its model's name. This and the next two are `None` if its log cannot be read.
    pub model: Option<String>,
    /// The seed from which its random numbers derive.
    pub seed: Option<u64>,
    /// The time through which it was saved.
    pub committed_ms: Option<f64>,
    /// When it was first launched.
    pub launched_unix_ms: Option<u64>,
    /// Who launched it.
    pub user: Option<String>,
    /// The command line of that launch.
    pub command: Option<String>,
    /// What a person has written about it.
    pub note: Option<String>,
}

/// Describes the retired runs in a store, the latest first.
pub async fn retired_runs(store: &Store) -> Result<Vec<RetiredReport>, StoreError> {
    let retired = store.runs().await?.retired;
    if retired.is_empty() {
        return Ok(Vec::new());
    }
    let bytes = store.bytes_by_run().await?;
    let describe = async |RetiredRun { id, kept, is_removed, .. }| {
        let log = match store.of_run(id).existing_summary().await {
            Err(error) if error.is_transient() => return Err(error),
            log => log.ok(),
        };
        let provenance = store.provenance(id).await?;
        let (header, launch) = (log.as_ref().map(LogSummary::header), provenance.launches.first());
        Ok(RetiredReport {
            run: id.to_string(),
            bytes: bytes.get(&id).copied().unwrap_or_default(),
            whole: kept == Kept::Whole,
            removed: is_removed,
            model: header.map(|header| header.model["name"].as_str().unwrap_or("model").to_owned()),
            seed: header.map(|header| header.seed),
            committed_ms: log.as_ref().map(|log| log.header().time_grid().ms(log.committed())),
            launched_unix_ms: launch.map(|launch| launch.unix_ms),
            user: launch.map(|launch| launch.user.clone()),
            command: launch.map(|launch| launch.command.clone()),
            note: provenance.note,
        })
    };
    stream::iter(retired).map(describe).buffered(RUNS_AT_ONCE).try_collect().await
}

/// Deletes what launches have left that never began their runs. If any runs are retired, it gives a sentence for the user
/// that says what they take.
pub async fn tidy(store: &Store) -> Result<Option<String>, Error> {
    store.collect_runs().await?;
    let retired = store.runs().await?.retired;
    if retired.is_empty() {
        return Ok(None);
    }
    let bytes = store.bytes_by_run().await?;
    let size = ByteSize(retired.iter().filter_map(|run| bytes.get(&run.id)).sum());
    let runs = match retired.len() {
        1 => "the retired run takes".to_owned(),
        count => format!("{count} retired runs take"),
    };
    let remove = command_on("remove", store);
    Ok(Some(format!("{runs} {size}, which `{remove} --retired` lists and offers to free")))
}

/// The run in `store` whose identity begins with `name`, or else the latest retired one.
pub async fn run_to_restore(store: &Store, name: Option<&str>) -> Result<RunId, Error> {
    let runs = store.runs().await?;
    let Some(name) = name else {
        let none = || Error::Refused(format!("there is no retired run in {store}"));
        return runs.retired.first().map(|run| run.id).ok_or_else(none);
    };
    match Vec::from_iter(runs.all().filter(|run| run.to_string().starts_with(name)))[..] {
        [run] => Ok(run),
        [] => Err(Error::Refused(format!("there is no run {name} in {store}; `ranvier status` lists them"))),
        _ => {
            Err(Error::Refused(format!("several runs in {store} begin with `{name}`; give more of the name")))
        }
    }
}

/// Makes `run` the current one, and gives the run that it has retired. What the store has not kept is computed first, so
/// nothing changes if that fails. Meanwhile `on_window` is told the step that has been reached, and the last.
pub async fn restore(
    store: &Store,
    run: RunId,
    on_window: impl FnMut(Step, Step),
) -> Result<Option<RunId>, Error> {
    if store.runs().await?.kept_of(run).is_some_and(|kept| kept != Kept::Whole) {
        make_whole(&store.of_run(run), run, on_window).await?;
    }
    let replaced = store.runs().await?.current;
    if replaced != Some(run) {
        check_may_retire(store).await?;
    }
    if store.restore(run, replaced).await? != Some(run) {
        return Err(Error::Refused(format!("another run has begun in {store} meanwhile; restore again")));
    }
    Ok(replaced.filter(|&it| it != run))
}
