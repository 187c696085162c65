//! Runs a sweep as Slurm arrays, with a task for each unfinished run, and watches them.
//!
//! The tasks need nothing of this process. A later sweep finds them in the work folder, and does not submit them again.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::pin::pin;
use std::time::{Duration, Instant};

use futures::{Stream, StreamExt};
use ranvier_epoch::Interrupt;
use ranvier_request::RunRequest;
use ranvier_run::Error;
use serde::{Deserialize, Serialize};
use tokio::process::Command;

use crate::folder::replace;
use crate::{RunState, Sweep, SweepEvent};

/// Slurm's default `MaxArraySize` allows no more.
const MOST_TASKS: usize = 1000;

/// The queue is asked often at first, and rarely in a long sweep, since many people share its server.
const POLL: std::ops::Range<Duration> = Duration::from_secs(1)..Duration::from_secs(30);

/// The last lines of a task's log may take a while to reach this machine, so they are looked for so many times.
const LOOKS_AT_A_LOG: u32 = 5;

const SUBMISSIONS: &str = "slurm-tasks.json";

/// What only a sweep under Slurm is told.
#[derive(Clone, Debug, Default)]
pub struct SlurmOptions {
    /// More options for `sbatch`, such as `--time=2:00:00`.
    pub sbatch: Vec<String>,
    /// Whether to return as soon as all is submitted.
    pub detach: bool,
}

impl SlurmOptions {
    /// The cores of a task, unless the user says. Time limits are short on clusters, so one would often be too few.
    pub const DEFAULT_THREADS: u32 = 4;
}

/// The task that was last submitted for a store.
#[derive(Serialize, Deserialize)]
struct Submission {
    /// As Slurm spells it: `JOB_INDEX`.
    task: String,
    /// The cluster that has it, if `sbatch` has named one.
    cluster: Option<String>,
    /// What decides its results.
    request: RunRequest,
}

/// A task, and its cluster.
type Task = (String, Option<String>);

impl Sweep {
    /// Returns once no task is left, or with the interrupt that ended the watching. The tasks then go on.
    pub async fn run_by_slurm(
        &mut self,
        options: &SlurmOptions,
        interrupts: impl Stream<Item = Interrupt>,
        mut on_event: impl FnMut(SweepEvent),
    ) -> Result<Option<Interrupt>, Error> {
        let mut tasks = self.submit(options, &mut on_event).await?;
        let (began, mut interrupts, mut looks) =
            (Instant::now(), pin!(interrupts), HashMap::<usize, u32>::new());
        while !tasks.is_empty() && !options.detach {
            on_event(SweepEvent::Progress(self.tally()));
            tokio::select! {
                Some(interrupt) = interrupts.next() => return Ok(Some(interrupt)),
                () = tokio::time::sleep((began.elapsed() / 20).clamp(POLL.start, POLL.end)) => {}
            }
            // A busy server often fails to answer. That says nothing of the tasks.
            let Ok(queue) = queue(tasks.values().map(|(_, cluster)| cluster)).await else { continue };
            for (&index, task) in &tasks {
                let state = match queue.get(task) {
                    Some(state) => Ok(state.as_str()),
                    None => Err(self.outcome_of(index, &task.0).await),
                };
                let run = &mut self.runs[index];
                match state {
                    Ok("RUNNING") => run.state = RunState::Running(0.0),
                    Ok(_) => run.state = RunState::Unfinished,
                    Err(TaskOutcome::Finished) => run.state = RunState::Finished,
                    Err(TaskOutcome::Unclear(_))
                        if *looks.entry(index).and_modify(|it| *it += 1).or_default() < LOOKS_AT_A_LOG => {}
                    Err(TaskOutcome::Failed(why) | TaskOutcome::Unclear(why)) => on_event(run.fail(why)),
                }
            }
            tasks.retain(|&index, _| {
                matches!(self.runs[index].state, RunState::Unfinished | RunState::Running(_))
            });
        }
        on_event(SweepEvent::Progress(self.tally()));
        Ok(None)
    }

    /// A task may be ended between its last commit and the last line of its log, or have no log. Then the store tells.
    async fn outcome_of(&self, index: usize, task: &str) -> TaskOutcome {
        match outcome(&self.folder.read(&format!("{task}.log")).unwrap_or_default()) {
            TaskOutcome::Unclear(_) if self.is_in_its_store(&self.runs[index]).await => TaskOutcome::Finished,
            outcome => outcome,
        }
    }

    /// Gives the task of each unfinished run, by the run's index.
    async fn submit(
        &mut self,
        options: &SlurmOptions,
        on_event: &mut impl FnMut(SweepEvent),
    ) -> Result<BTreeMap<usize, Task>, Error> {
        let record = self.folder.path(SUBMISSIONS);
        let mut submissions: BTreeMap<String, Submission> = self
            .folder
            .read(SUBMISSIONS)
            .and_then(|text| serde_json::from_str(&text).ok())
            .unwrap_or_default();
        let queue = queue(submissions.values().map(|it| &it.cluster)).await?;
        submissions.retain(|_, it| queue.contains_key(&(it.task.clone(), it.cluster.clone())));

        let (mut tasks, mut missing) = (BTreeMap::new(), Vec::new());
        for index in self.unfinished().collect::<Vec<_>>() {
            let run = &mut self.runs[index];
            match submissions.get(&run.request.out) {
                Some(Submission { task, cluster, request }) if *request == results_asked_by(&run.request) => {
                    _ = tasks.insert(index, (task.clone(), cluster.clone()))
                }
                Some(Submission { task, .. }) => {
                    on_event(run.fail(format!(
                        "task {task} is queued for the same store with other settings; wait for it, or cancel it"
                    )));
                }
                None => missing.push(index),
            }
        }
        for array in missing.chunks(MOST_TASKS) {
            let (job, cluster) = self.submit_array(array, options).await?;
            for (number, &index) in array.iter().enumerate() {
                let (run, task) = (&self.runs[index], format!("{job}_{number}"));
                let request = results_asked_by(&run.request);
                submissions.insert(
                    request.out.clone(),
                    Submission { task: task.clone(), cluster: cluster.clone(), request },
                );
                tasks.insert(index, (task, cluster.clone()));
            }
            replace(&record, &serde_json::to_vec(&submissions).map_err(std::io::Error::from)?)?;
            on_event(SweepEvent::Submitted { job, runs: array.len() });
        }
        Ok(tasks)
    }

    /// Gives the job's number, and its cluster if `sbatch` names one.
    async fn submit_array(
        &self,
        array: &[usize],
        options: &SlurmOptions,
    ) -> Result<(String, Option<String>), Error> {
        let case = |(number, &index): (usize, &usize)| {
            let words = self.request.command.iter().cloned().chain(self.runs[index].words().map(Into::into));
            format!("  {number}) run=({}) ;;\n", quoted(&Vec::from_iter(words)))
        };
        let cases: String = array.iter().enumerate().map(case).collect();
        let logs = format!("logs={}\n", quoted(&[self.folder.path("").into()]));
        let text =
            include_str!("task.sbatch").replacen("  # CASES\n", &cases, 1).replacen("# LOGS\n", &logs, 1);
        // Only this user can write to the script, and Slurm keeps a copy of its own.
        let mut script = tempfile::NamedTempFile::with_suffix(".sbatch")?;
        script.write_all(text.as_bytes())?;
        let mut sbatch = Command::new("sbatch");
        sbatch.arg(format!(
            "--cpus-per-task={}",
            self.request.threads.unwrap_or(SlurmOptions::DEFAULT_THREADS)
        ));
        // The last occurrence of an option counts, so those that the sweep relies on come after the user's.
        sbatch.args(&options.sbatch).args([
            "--parsable",
            "--ntasks=1",
            "--output=/dev/null",
            "--error=/dev/null",
        ]);
        sbatch.arg(format!("--array=0-{}", array.len() - 1));
        let answer = output_of(sbatch.arg(script.path())).await?;
        let mut words = answer.trim().split(';').map(str::to_owned);
        Ok((words.next().unwrap_or_default(), words.next()))
    }
}

/// A request without all that may differ between two launches of one run.
fn results_asked_by(request: &RunRequest) -> RunRequest {
    RunRequest {
        sibling: None,
        overwrite: false,
        in_the_way: None,
        note: None,
        caller: Default::default(),
        ..request.clone()
    }
}

/// Words as a shell takes them.
fn quoted(words: &[OsString]) -> String {
    let line = shlex::bytes::try_join(words.iter().map(|word| word.as_bytes())).unwrap_or_default();
    String::from_utf8_lossy(&line).into_owned()
}

/// What the log of a task says, once the task has left the queue.
#[derive(Debug, PartialEq)]
enum TaskOutcome {
    Finished,
    Failed(String),
    /// Its script did not reach the end, or the log is not all here yet.
    Unclear(String),
}

fn outcome(log: &str) -> TaskOutcome {
    let last_with = |prefix| log.lines().rev().find_map(|line| line.strip_prefix(prefix));
    let why = last_with("error: ").or(last_with("slurmstepd")).or(last_with("srun: error: "));
    match last_with("exit code ") {
        Some("0") => TaskOutcome::Finished,
        Some(code) if code != "75" => {
            TaskOutcome::Failed(why.map_or(format!("it ended with code {code}"), str::to_owned))
        }
        _ => TaskOutcome::Unclear(
            "Slurm ended its task, which was cancelled or ran out of time or memory".to_owned(),
        ),
    }
}

/// The state of each of this user's tasks that has not ended, on these `clusters`. `None` is the default one.
async fn queue(clusters: impl Iterator<Item = &Option<String>>) -> Result<HashMap<Task, String>, Error> {
    let mut states = HashMap::new();
    for cluster in BTreeSet::from_iter(clusters) {
        let mut squeue = Command::new("squeue");
        squeue.args(["--me", "--all", "--array", "--noheader", "--format=%i %T"]);
        squeue.args(cluster.iter().map(|name| format!("--clusters={name}")));
        // A user's defaults, such as SQUEUE_PARTITION or SQUEUE_STATES, would hide tasks that are still there.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_bytes().starts_with(b"SQUEUE_")) {
            squeue.env_remove(name);
        }
        let listing = output_of(&mut squeue).await?;
        let tasks = listing.lines().filter_map(|line| line.split_once(' '));
        states.extend(tasks.map(|(task, state)| ((task.to_owned(), cluster.clone()), state.to_owned())));
    }
    Ok(states)
}

async fn output_of(command: &mut Command) -> Result<String, Error> {
    let program = command.as_std().get_program().display().to_string();
    let output = command.output().await;
    let output =
        output.map_err(|error| Error::Refused(format!("cannot start {program}: {error}; is Slurm here?")))?;
    match output.status.success() {
        true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
        false => Err(Error::Refused(format!(
            "{program} failed: {}",
            String::from_utf8_lossy(&output.stderr).trim()
        ))),
    }
}
