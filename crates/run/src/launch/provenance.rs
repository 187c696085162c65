//! Records in the store who launched the run. This happens in the background, and neither delays the run nor makes it
//! fail.

use std::sync::{Mutex, OnceLock};
use std::time::Duration;

use ranvier_epoch::{Ending, Event, Outcome};
use ranvier_request::{Caller, RunRequest};
use ranvier_store::{BatchJob, LaunchRecord, RunId, Store, StoreError};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use super::CheckedLaunch;
use super::git::git_state;
use crate::host;

/// A short run waits this long at its end for the repository and the store. A stop has a deadline of its own, so there
/// the time counts from the signal.
const TIMEOUT: Duration = Duration::from_secs(10);

/// Writes the provenance once the store has accepted the launch, so that one which is refused leaves no trace.
pub struct ProvenanceWriter {
    store: Store,
    note: Option<String>,
    /// The repository is read at once, since it may change while the launch waits for other machines.
    record: Option<JoinHandle<LaunchRecord>>,
    /// It gives any warning about the note.
    writing: Option<JoinHandle<Result<Option<String>, StoreError>>>,
}

impl ProvenanceWriter {
    /// Writes nothing yet. It shares the launch's handle, which knows a directory that is away from one that is yet to be made.
    pub fn new(launch: &CheckedLaunch) -> Self {
        let RunRequest { caller, note, .. } = launch.request.request.clone();
        let record = Some(tokio::task::spawn_blocking(move || record_of(caller)));
        Self { store: launch.store.clone(), note, record, writing: None }
    }

    /// Call this with every event of the launch. The first epoch starts the writing.
    pub fn see(&mut self, event: &Event) {
        if let Event::Epoch { run, number, .. } = *event
            && let Some(record) = self.record.take()
        {
            // The run outlasts an outage of its store, so this must too.
            let (store, note) = (self.store.with_patience(|_| ()), self.note.take());
            self.writing = Some(tokio::spawn(async move {
                let warning = write_note(&store, run, note).await?;
                if let Ok(record) = record.await
                    && store.record_launch(run, number, &record).await?
                    && is_new_to_this_process(run)
                {
                    store.fence_run_log(run).await?;
                }
                Ok(warning)
            }));
        }
    }

    /// Waits for the writing to end. There is no `outcome` if the launch failed, and `stopped` is when it was told to
    /// stop. The error is a warning for the user.
    pub async fn finish(self, outcome: Option<&Outcome>, stopped: Option<Instant>) -> Result<(), String> {
        let written = async {
            match (self.writing, outcome.map(|it| (it.ending, it.log.run()))) {
                (_, Some((Ending::Aborted, _))) => Ok(None),
                (Some(writing), _) => writing.await.unwrap_or(Ok(None)),
                // There was no epoch, since the run was finished already.
                (None, Some((Ending::Finished, run))) => write_note(&self.store, run, self.note).await,
                (None, _) => Ok(None),
            }
        };
        let why = match timeout_at(stopped.unwrap_or_else(Instant::now) + TIMEOUT, written).await {
            Ok(Ok(warning)) => return warning.map_or(Ok(()), Err),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "the git repository or the store did not answer".to_owned(),
        };
        Err(format!("the store may lack the note and the record of who launched the run: {why}"))
    }
}

/// A process that serves a script launches a run once for each stage, and the run log is not to grow with those.
fn is_new_to_this_process(run: RunId) -> bool {
    static LAST: Mutex<Option<RunId>> = Mutex::new(None);
    LAST.lock().is_ok_and(|mut last| last.replace(run) != Some(run))
}

async fn write_note(store: &Store, run: RunId, note: Option<String>) -> Result<Option<String>, StoreError> {
    match note {
        Some(note) => store.offer_note(run, &note).await,
        None => Ok(None),
    }
}

/// The same caller with the job that this process is a part of, and with what its source's repository holds now, or else
/// the working directory's.
pub fn resolve_caller(caller: Caller) -> Caller {
    let directory = std::env::current_dir().unwrap_or_default();
    let git_of =
        |source| directory.join(source).parent().and_then(git_state).or_else(|| git_state(&directory));
    let job = caller.job.or_else(|| Some(BatchJob { id: host::number_in("SLURM_JOB_ID")?, restarts: None }));
    Caller { git: caller.source.map_or(caller.git, git_of), source: None, job, ..caller }
}

fn record_of(caller: Caller) -> LaunchRecord {
    // A process serves one script, whose code was read when it began. A large repository takes longer than a short stage.
    static FIRST: OnceLock<Caller> = OnceLock::new();
    let unix_ms = host::unix_ms();
    let Caller { git, job, .. } = FIRST.get_or_init(|| resolve_caller(caller.clone())).clone();
    LaunchRecord {
        user: host::user(),
        host: host::name(),
        unix_ms,
        git,
        command: caller.command,
        directory: std::env::current_dir().unwrap_or_default().display().to_string(),
        version: env!("CARGO_PKG_VERSION").into(),
        job,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_write_that_hangs_does_not_prolong_a_slow_stop() {
        for (stop_s, total_s) in [(1, 10), (24, 24)] {
            let writing = Some(tokio::spawn(std::future::pending()));
            let writer =
                ProvenanceWriter { store: Store::open("unused").unwrap(), note: None, record: None, writing };
            let stopped = Instant::now();
            tokio::time::sleep(Duration::from_secs(stop_s)).await;
            assert!(writer.finish(None, Some(stopped)).await.is_err());
            assert_eq!(stopped.elapsed().as_secs(), total_s);
        }
    }
}
