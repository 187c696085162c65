//! `ranvier run`

use std::ffi::OsString;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt};
use ranvier_epoch::{Ending, Event, Interrupt, Outcome};
use ranvier_model::Step;
use ranvier_request::RunRequest;
use ranvier_run::{
    CheckedLaunch, Launch, Launcher, LayoutRequest, MpiJob, MpiNode, ProvenanceWriter, Resident, Results,
    RunSummary,
};
use ranvier_store::{ExpectedRun, RunId, Store};
use serde::Serialize;

use super::interrupts::{aside, exit_after, interrupts, last_words};
use super::new_store::NewStore;
use crate::args::{ClusterArgs, LaunchArgs, ProgressStyle, TransportChoice};
use crate::exit::Exit;
use crate::output::{
    count, machines_in_use, note, peak_memory, print_json, print_table, results_table, too_few,
};
use crate::progress::RunProgress;

pub async fn run(
    request: RunRequest,
    args: LaunchArgs,
    command: Vec<OsString>,
    launched: Instant,
) -> Result<Exit> {
    // MPI ranks catch signals too, and ignore them.
    let interrupts = interrupts()?;
    Ok(launch(request, args, command, launched, interrupts, None).await?.exit.unwrap_or(Exit::Done))
}

/// How a process's part in a launch has ended.
pub struct Ended {
    /// `None` for a rank of an MPI job that is not also its node's machine.
    pub exit: Option<Exit>,
    pub run: Option<ExpectedRun>,
}

impl Ended {
    /// Before it has come to a run.
    pub fn with(exit: Exit) -> Self {
        Self { exit: Some(exit), run: None }
    }
}

/// Whether the launch is an MPI job.
fn uses_mpi(args: &LaunchArgs) -> bool {
    let is_mpirun = || Launcher::detect().is_some_and(|launcher| !launcher.is_srun);
    args.transport.map_or_else(is_mpirun, |transport| transport == TransportChoice::Mpi)
}

/// Carries out a request, with the ranks of a `resident` machine if it is for a script that keeps them.
pub async fn launch(
    request: RunRequest,
    args: LaunchArgs,
    command: Vec<OsString>,
    launched: Instant,
    interrupts: impl Stream<Item = Interrupt>,
    resident: Option<Resident<'_>>,
) -> Result<Ended> {
    let mut interrupts = pin!(interrupts);
    let launcher = Launcher::detect();
    let (job, started_by) = if !uses_mpi(&args) {
        (None, Some(StartedBy::Tcp(launcher)))
    } else {
        let purpose =
            format!("{:?}", RunRequest { note: None, caller: Default::default(), ..request.clone() });
        let tasks = launcher.and_then(|launcher| launcher.tasks);
        let (job, node) = MpiJob::join(tasks, &purpose, args.cluster.timeout)?;
        crate::output::IS_WATCHED.store(true, std::sync::atomic::Ordering::Relaxed);
        (Some(job), node.map(StartedBy::Mpi))
    };
    let mut ended = Ended { exit: None, run: None };
    if let Some(started_by) = started_by {
        let machine = tokio::select! {
            biased;
            // An MPI job cannot end cleanly while its ranks wait for their machine, so its launcher is left to end it.
            Some(interrupt) = interrupts.next() => {
                let print = || note("stopped before the run began; the same command starts it");
                last_words(print, vec![(interrupt, tokio::time::Instant::now())], interrupts).await;
                return Ok(Ended::with(exit_after(interrupt)));
            }
            machine = prepare(request, args, started_by, command, launched, resident.as_ref()) => machine?,
        };
        let (exit, run) = take_part(machine, resident, interrupts).await?;
        (ended.exit, ended.run) = (Some(exit), run);
    }
    if let Some(job) = job {
        aside(async || job.leave()).await?;
    }
    Ok(ended)
}

/// How this machine was started: by itself or by a launcher over TCP, or as a node of an MPI job.
enum StartedBy {
    Tcp(Option<Launcher>),
    Mpi(MpiNode),
}

/// A launch that is ready to begin, and how to report on it.
struct Machine {
    launch: CheckedLaunch,
    store: String,
    /// A launcher merges the output of all its tasks, so only the first one reports on the run.
    is_reporter: bool,
    /// An MPI job ends if its main thread hangs. So that thread prints the last words, or a blocked stderr would hold the job for ever.
    is_watched: bool,
    progress: RunProgress,
    how_to_resume: String,
    /// The last step that is asked for.
    until: Step,
    json: bool,
    _new_store: Option<NewStore>,
}

/// What `--json` prints.
#[derive(Serialize)]
struct JsonSummary<'a> {
    #[serde(flatten)]
    summary: &'a RunSummary,
    store: &'a str,
    run_id: RunId,
}

/// Reads the model and checks the launch. It may be dropped at any time.
async fn prepare(
    mut request: RunRequest,
    args: LaunchArgs,
    started_by: StartedBy,
    command: Vec<OsString>,
    launched: Instant,
    resident: Option<&Resident<'_>>,
) -> Result<Machine> {
    let mut layout: LayoutRequest = args.layout.into();
    resident.into_iter().for_each(|resident| resident.shape(&mut layout));
    let (is_reporter, node) = match started_by {
        StartedBy::Tcp(None) => (true, None),
        StartedBy::Tcp(Some(launcher)) => {
            launcher.spread(&mut layout).map(|()| (launcher.task == 0, None))?
        }
        StartedBy::Mpi(node) => (node.is_first, Some(node)),
    };
    let is_watched = node.is_some();
    if let Some((node, threads)) =
        node.as_ref().zip(layout.threads).filter(|(node, threads)| *threads > node.cores_a_rank)
    {
        note(format_args!(
            "warning: a rank has {threads} threads on {} cores; use `mpirun --map-by slot:PE={threads}` or \
             `srun --cpus-per-task={threads}`",
            node.cores_a_rank
        ));
    }
    let is_alone = node.is_none() && layout.machines == 1 && !args.cluster.spare;
    let (mut _new_store, mut how_to_resume) = (None, "the same command resumes".to_owned());
    if request.out.is_empty() {
        ensure!(is_alone, "several machines meet through their store; name one with --out");
        request.out = _new_store.insert(NewStore::for_model(&request.model.location)?).name.clone();
        how_to_resume = format!("the same command with --out {} resumes", request.out);
    }
    let (store, duration_ms) = (request.out.clone(), request.duration_ms.unwrap_or(f64::INFINITY));
    let ClusterArgs { min_machines, spare, timeout, interface, address, ports } = args.cluster;
    let launch = Launch {
        request,
        window_ms: args.window,
        keep: args.keep.into(),
        layout,
        replan: !args.no_replan,
        shared_memory: !args.no_shared_memory,
        trace: args.trace,
        cluster: ranvier_run::ClusterOptions { min_machines, spare, timeout, interface, address, ports },
        command,
        launched,
    };
    // A script hears each machine apart, and has to hear of the run even if the first is lost.
    let style = if is_reporter || resident.is_some() { args.progress } else { ProgressStyle::None };
    let on_wait = move |error| RunProgress::wait_early(style, &format!("for the store: {error}"));
    let watch = RunProgress::watch(style);
    let checking = watch.wait("for its model and its store to be read");
    let launch = aside(async move || launch.check(node, on_wait).await).await;
    drop(checking);
    let launch = launch.inspect_err(|error| RunProgress::fail_early(style, error))?;
    let progress = RunProgress::new(style, launch.network(), duration_ms, watch);
    let (until, json) = (launch.network().ceil_to_steps(duration_ms), args.json);
    Ok(Machine { launch, store, is_reporter, is_watched, progress, how_to_resume, until, json, _new_store })
}

async fn take_part(
    machine: Machine,
    resident: Option<Resident<'_>>,
    interrupts: impl Stream<Item = Interrupt>,
) -> Result<(Exit, Option<ExpectedRun>)> {
    let Machine { launch, store, is_reporter, is_watched, mut progress, how_to_resume, until, json, .. } =
        machine;
    let mut provenance = is_reporter.then(|| ProvenanceWriter::new(&launch));
    let mut was_unfinished = false;
    let on_event = |event| {
        was_unfinished |= matches!(event, Event::Opened(_));
        provenance.iter_mut().for_each(|writer| writer.see(&event));
        progress.show(event);
    };
    let (mut interrupts, mut signals) = (pin!(interrupts), Vec::new());
    let noted = interrupts.as_mut().inspect(|&it| signals.push((it, tokio::time::Instant::now())));
    let is_reporter = is_reporter || resident.is_some();
    let outcome = launch.run(resident, noted, on_event).await;
    let run = outcome.as_ref().ok().map(|outcome| ExpectedRun::of(&outcome.log));
    let stopped = signals.first().map(|&(_, at)| at);
    if let Some(writer) = provenance
        && let Err(warning) = writer.finish(outcome.as_ref().ok(), stopped).await
    {
        progress.show(Event::Warning(warning));
    }
    let outcome = match outcome {
        Ok(outcome) => summarise(&store, &outcome, until).await.map(|summary| (outcome, summary)),
        Err(error) => Err(error),
    };
    if let Ok((Outcome { log, .. }, summary)) = &outcome
        && let (shown_ms, asked_ms) = (summary.results.committed_ms, log.header().time_grid().ms(until))
        && shown_ms > asked_ms
        && was_unfinished
    {
        progress.show(Event::Warning(format!(
            "the store already holds {shown_ms} ms of this run, and this is the summary of all of it; its first \
             {asked_ms} ms are what was asked for here"
        )));
    }
    let exit = match &outcome {
        Ok((Outcome { ending, .. }, _))
        | Err(ranvier_run::Error::Run(ranvier_epoch::Error::Interrupted(ending))) => exit_at(*ending),
        Err(_) => Exit::Failed,
    };
    let print = move || report(outcome, progress, is_reporter, &how_to_resume, json, store);
    let printed = if is_watched { Some(print()) } else { last_words(print, signals, interrupts).await };
    // Exit code 0 promises a summary.
    Ok((if printed.transpose()?.is_none() && exit == Exit::Done { Exit::Failed } else { exit }, run))
}

/// A stage of a script that is run again shows the results of that stage, however far the store has come since.
async fn summarise(store: &str, outcome: &Outcome, until: Step) -> Result<RunSummary, ranvier_run::Error> {
    let (mut summary, log) = (RunSummary::of(outcome), &outcome.log);
    if outcome.ending == Ending::Finished && log.committed() > until {
        let last = Store::open(store)?.commits(log, until - 1..until).await?.pop();
        if let Some(last) = last.filter(|commit| commit.end() == until) {
            summary.results = Results::through(log, Some(&last));
        }
    }
    Ok(summary)
}

/// Says how the run has ended.
fn report(
    outcome: Result<(Outcome, RunSummary), ranvier_run::Error>,
    mut progress: RunProgress,
    is_reporter: bool,
    how_to_resume: &str,
    json: bool,
    store: String,
) -> Result<()> {
    if let Err(ranvier_run::Error::Run(error @ ranvier_epoch::Error::Interrupted(_))) = &outcome {
        drop(progress);
        if is_reporter {
            note(format_args!("{error}; {how_to_resume}"));
        }
        return Ok(());
    }
    let (outcome, summary) = outcome.inspect_err(|error| progress.fail(error))?;
    drop(progress);

    if !is_reporter {
        return Ok(());
    }
    if let Some(few) = too_few(summary.fewest_machines_used, summary.machines_wanted) {
        let (used, wanted) = (summary.machines_used, summary.machines_wanted);
        note(format_args!("warning: some windows were computed {few}, and the last on {used} of {wanted}"));
    }
    if !summary.finished {
        note(format_args!("stopped with {} ms committed; {how_to_resume}", summary.results.committed_ms));
    }
    let printed = if json {
        print_json(&JsonSummary { summary: &summary, store: &store, run_id: outcome.log.run() })
    } else {
        print_table([table(&summary), vec![("store", store)]].concat())
    };
    // For an unfinished run, the exit code that says so matters more than an error in printing.
    if summary.finished { Ok(printed?) } else { Ok(()) }
}

fn exit_at(ending: Ending) -> Exit {
    match ending {
        Ending::Finished => Exit::Done,
        Ending::Stopped => Exit::Unfinished,
        Ending::Aborted => Exit::Interrupted,
    }
}

fn table(summary: &RunSummary) -> Vec<(&'static str, String)> {
    let RunSummary {
        build_s,
        wall_s,
        wall_s_per_bio_s,
        update_s,
        deliver_s,
        exchange_s,
        wait_s,
        commit_s,
        ..
    } = summary;
    let mut rows = results_table(&summary.results);
    if summary.simulated_ms > 0.0 && summary.machines_wanted > 1 {
        let RunSummary { machines_used, machines_wanted, fewest_machines_used, .. } = *summary;
        let dip = if fewest_machines_used < machines_used {
            format!(", and at times {fewest_machines_used}")
        } else {
            String::new()
        };
        rows.push(("machines", format!("{machines_used} of {machines_wanted} at the end{dip}")));
    }
    if summary.simulated_ms > 0.0 {
        rows.extend([
            ("time", format!("{build_s:.2} s to build, {wall_s:.2} s to run: {wall_s_per_bio_s:.2} s a biological second")),
            ("of which", format!("update {update_s:.2}, deliver {deliver_s:.2}, exchange {exchange_s:.2}, wait {wait_s:.2}, commit {commit_s:.2} s")),
            ("work", format!("{} synaptic events, {:.1} messages a step", count(summary.synaptic_events), summary.messages_per_step)),
            ("memory", format!("{} in the largest process", peak_memory(summary.peak_rss_mib))),
        ]);
        if summary.machines_used > 1 {
            rows.push(("working", machines_in_use(summary.working_machines, summary.machines_used)));
        }
    }
    rows
}
