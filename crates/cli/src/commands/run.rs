//! `ranvier run`

use std::ffi::OsString;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{Stream, StreamExt};
use ranvier_epoch::{Ending, Event, Interrupt, Outcome};
use ranvier_model::{Network, Seeds, Step};
use ranvier_run::{
    CheckedLaunch, Invocation, Launch, Launcher, LayoutRequest, ModelSource, MpiJob, MpiNode, Overwrite,
    ProvenanceWriter, RunSummary, has_begun_with, is_same_place, models_meant, note_stage, put_model_back,
    time_meant,
};
use ranvier_store::{Downloads, RunId, Store, StoreError};
use serde::Serialize;
use serde_json::json;

use super::interrupts::{aside, exit_after, interrupts, last_words};
use super::new_store::NewStore;
use crate::args::{CallerArgs, ClusterArgs, ProgressStyle, RunArgs, TransportChoice};
use crate::exit::Exit;
use crate::output::{count, machines_in_use, note, print_json, print_table, results_table, size, too_few};
use crate::progress::RunProgress;

pub async fn run(
    args: RunArgs,
    command: Vec<OsString>,
    typed: &[OsString],
    launched: Instant,
) -> Result<Exit> {
    // MPI ranks catch signals too, and ignore them.
    let mut interrupts = pin!(interrupts()?);
    if let Some(pid) = args.caller.stop_with
        && !ranvier_run::stop_with_parent(pid)?
    {
        return Ok(Exit::Unfinished);
    }
    // That is done by one process, whatever the launcher and the transport of the run are.
    let only_clears = args.caller.only_clear;
    let launcher = Launcher::detect().filter(|_| !only_clears);
    let is_mpirun = launcher.is_some_and(|launcher| !launcher.is_srun);
    let (job, started_by) =
        if only_clears || args.transport.map_or(!is_mpirun, |transport| transport == TransportChoice::Tcp) {
            (None, Some(StartedBy::Tcp(launcher)))
        } else {
            let purpose = format!("{:?}", (&args.model, args.trial, &args.from, &args.out, args.duration));
            let tasks = launcher.and_then(|launcher| launcher.tasks);
            let (job, node) = MpiJob::join(tasks, &purpose, args.cluster.timeout)?;
            (Some(job), node.map(StartedBy::Mpi))
        };
    let mut exit = Exit::Done;
    if let Some(started_by) = started_by {
        let machine = tokio::select! {
            biased;
            // An MPI job cannot end cleanly while its ranks wait for their machine, so its launcher is left to end it.
            Some(interrupt) = interrupts.next() => {
                let print = || note("stopped before the run began; the same command starts it");
                last_words(print, vec![(interrupt, tokio::time::Instant::now())], interrupts).await;
                return Ok(exit_after(interrupt));
            }
            machine = prepare(args, started_by, command, typed, launched) => machine?,
        };
        match machine {
            Some(machine) => exit = take_part(machine, interrupts).await?,
            // Not every launcher passes on the exit codes of its tasks.
            None => note(json!({ "event": "checked" })),
        }
    }
    if let Some(job) = job {
        aside(async || job.leave()).await?;
    }
    Ok(exit)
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
    /// An MPI job ends if its main thread hangs. So that thread prints, or a blocked stderr would hold the job for ever.
    is_watched: bool,
    progress: RunProgress,
    invocation: Invocation,
    how_to_resume: String,
    /// Its last step, unless it is one of a sweep's many runs, of which a job keeps no notes.
    stage: Option<Step>,
    json: bool,
    _downloads: Downloads,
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

/// Reads the model, checks the launch, and only then removes what it overwrites. It may be dropped at any time.
/// `None` if no more than that was asked for.
async fn prepare(
    args: RunArgs,
    started_by: StartedBy,
    command: Vec<OsString>,
    typed: &[OsString],
    launched: Instant,
) -> Result<Option<Machine>> {
    let invocation = args.provenance.clone().invocation(typed, &args.model.path);
    let (args, invocation, loaded) = aside(async move || {
        let loaded = load(&args, &invocation).await;
        (args, invocation, loaded)
    })
    .await;
    let (source, network, _downloads) = loaded?;
    let wording = wording(&args);
    let mut layout: LayoutRequest = args.layout.into();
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
    ensure!(is_alone || args.out.is_some(), "several machines meet through their store; name one with --out");
    let overwrite = match &args.caller {
        _ if args.overwrite => Overwrite::Always,
        &CallerArgs { overwrite_only: Some(run), overwrite_through: committed, .. } => {
            Overwrite::Only { run, committed }
        }
        caller if caller.check_overwrite => Overwrite::ByCaller,
        _ => Overwrite::Never,
    };
    let trial = args.trial.or(source.seeds.map(|seeds| seeds.trial)).unwrap_or(0);
    if is_reporter && !args.caller.only_clear {
        let is_users_file = args.caller.copy_with_lists_in.is_none() && args.model.path.is_file();
        if let Some(store) = source.lists_in.as_ref().filter(|_| is_users_file) {
            note(format_args!("a connection list of the model is gone, so the copy in {store} is used"));
        }
        let mut continued = args.out.iter().filter(|_| overwrite == Overwrite::Never).chain(&args.from);
        if !continued.any(|it| Store::open(it).is_ok_and(|store| source.is_run_in(&store))) {
            source.caveats().for_each(|caveat| note(format_args!("warning: {caveat}")));
        }
        if trial != 0 && !network.has_noise() {
            note(format_args!(
                "warning: the model has no drive, random source or noise, so all its trials are the same; \
                 add one of those, or change --seed for another network"
            ));
        }
    }
    let (store, _new_store) = match args.out {
        Some(store) => (store, None),
        None => NewStore::for_model(&args.model.path).map(|new| (new.name.clone(), Some(new)))?,
    };
    let how_to_resume = match (_new_store.is_some(), args.overwrite) {
        (true, _) => format!("the same command with --out {store} resumes"),
        // Once the new run exists, its model would be changed a second time. Until then the store has the old one.
        (_, true) if Store::open(&store).is_ok_and(|it| source.is_run_in(&it)) => {
            "the same command without --overwrite resumes; if that is refused, leave out --set and --scale too".to_owned()
        }
        (_, true) => "the same command without --overwrite resumes".to_owned(),
        _ => "the same command resumes".to_owned(),
    };
    let parent_time_ms = match (&args.from, args.caller.from_time, overwrite) {
        (Some(parent), None, Overwrite::Always | Overwrite::ByCaller) => {
            time_meant(&Store::open(parent)?).await?
        }
        (_, given, _) => given,
    };
    let stage = args.caller.copy_with_lists_in.is_none().then(|| network.ceil_to_steps(args.duration).max(1));
    let ClusterArgs { min_machines, spare, timeout, interface, address, ports } = args.cluster;
    let launch = Launch {
        seeds: Seeds { seed: args.model.seed(&source), trial },
        store: store.clone(),
        overwrite,
        wording,
        parent: args.from,
        run_id: args.caller.run_id,
        parent_id: args.caller.from_id,
        parent_time_ms,
        parent_fingerprint: args.caller.from_fingerprint,
        change_at_ms: args.change_at,
        duration_ms: args.duration,
        window_ms: args.window,
        layout,
        replan: !args.no_replan,
        shared_memory: !args.no_shared_memory,
        trace: args.trace,
        cluster: ranvier_run::ClusterOptions { min_machines, spare, timeout, interface, address, ports },
        command,
        launched,
    };

    let style = if is_reporter { args.progress } else { ProgressStyle::None };
    let mut progress = RunProgress::new(style, &network, args.duration, is_watched);
    if args.caller.only_clear {
        let warnings = launch.clear_store(source, network).await.inspect_err(|error| progress.fail(error))?;
        warnings.into_iter().for_each(|warning| progress.show(Event::Warning(warning)));
        return Ok(None);
    }
    let cleared = async {
        let mut launch = aside(async move || launch.check(node, source, network).await).await?;
        launch.clear_store().await.map(|()| launch)
    };
    let launch = cleared.await.inspect_err(|error| progress.fail(error))?;
    Ok((!args.caller.check_overwrite).then_some(Machine {
        launch,
        store,
        is_reporter,
        is_watched,
        progress,
        invocation,
        how_to_resume,
        stage,
        json: args.json,
        _downloads,
        _new_store,
    }))
}

async fn load(args: &RunArgs, invocation: &Invocation) -> Result<(ModelSource, Arc<Network>, Downloads)> {
    let source = match &args.caller.copy_with_lists_in {
        Some(store) => {
            let model = ranvier_sweep::read_copy(&args.model.path)?;
            args.model.apply_to(ModelSource::of_file(model, Some(Store::open(store)?)))?
        }
        None => {
            let stores = Vec::from_iter(args.out.iter().chain(&args.from).map(String::as_str));
            match &args.out {
                Some(out) if args.overwrite || args.caller.check_overwrite => {
                    let (store, open) = (Store::open(out)?, || ModelSource::open(&args.model.path, &stores));
                    let source = match open().await {
                        Err(ranvier_run::Error::Store(StoreError::NoRun(place)))
                            if is_same_place(&Store::open(&place)?, &store)
                                && put_model_back(&store, &wording(args)).await? =>
                        {
                            open().await?
                        }
                        source => source?,
                    };
                    model_to_overwrite_with(args, source, &store, &invocation.command).await?
                }
                Some(out) => args.model.apply_to(
                    ModelSource::open_to_resume(&args.model.path, out, &stores, args.duration).await?,
                )?,
                None => args.model.load(&stores).await?,
            }
        }
    };
    let (network, downloads) = source.network().await?;
    Ok((source, Arc::new(network), downloads))
}

/// A requeued job finds its own new run in the place of the one whose model it took, and must not scale that again.
async fn model_to_overwrite_with(
    args: &RunArgs,
    source: ModelSource,
    store: &Store,
    command: &str,
) -> Result<ModelSource> {
    if !source.is_run_in(store) {
        return args.model.apply_to(source);
    }
    let meant = models_meant(store, &wording(args)).await?;
    let meant: Vec<_> = meant.into_iter().map(|it| args.model.apply_to(it)).collect::<Result<_>>()?;
    let run_of =
        |it: &ModelSource| json!([it.model, args.model.seed(it), args.trial.or(it.seeds.map(|it| it.trial))]);
    if meant.windows(2).any(|pair| run_of(&pair[0]) != run_of(&pair[1])) {
        let refusal = format!(
            "this requeued job has replaced the run in {store} by one of its own model before, and nothing tells which \
             model this launch means; give each step a store of its own, or submit the remaining steps as a new job"
        );
        return Err(ranvier_run::Error::Refused(refusal).into());
    }
    // All launches of a script have the command of that script.
    let is_typed = args.provenance.called_as.is_none();
    match meant.into_iter().next() {
        Some(source) => Ok(source),
        None if is_typed && has_begun_with(store, command).await? => Ok(source.before_changes(store).await?),
        None => args.model.apply_to(source),
    }
}

/// The options that decide the results. Others, such as a note with the date, may differ from one start to the next.
fn wording(RunArgs { model, trial, duration, .. }: &RunArgs) -> String {
    json!([model.set, model.scale, model.seed, trial, duration]).to_string()
}

async fn take_part(machine: Machine, interrupts: impl Stream<Item = Interrupt>) -> Result<Exit> {
    let Machine {
        launch,
        store,
        is_reporter,
        is_watched,
        mut progress,
        invocation,
        how_to_resume,
        stage,
        json,
        ..
    } = machine;
    let mut provenance = is_reporter.then(|| ProvenanceWriter::new(&launch, invocation));
    let on_event = |event| {
        provenance.iter_mut().for_each(|writer| writer.see(&event));
        progress.show(event);
    };
    let (mut interrupts, mut signals) = (pin!(interrupts), Vec::new());
    let noted = interrupts.as_mut().inspect(|&it| signals.push((it, tokio::time::Instant::now())));
    let outcome = launch.run(noted, on_event).await;
    let stopped = signals.first().map(|&(_, at)| at);
    if let Some(writer) = provenance
        && let Err(warning) = writer.finish(outcome.as_ref().ok(), stopped).await
    {
        progress.show(Event::Warning(warning));
    }
    if let Ok(outcome) = &outcome
        && let Some(until) = stage.filter(|_| is_reporter && RunSummary::of(outcome).finished)
        && let Err(error) = note_stage(&Store::open(&store)?, outcome, until).await
    {
        progress.show(Event::Warning(format!(
            "this requeued job cannot note how far its script has come: {error}"
        )));
    }
    let exit = match &outcome {
        Ok(Outcome { ending, .. })
        | Err(ranvier_run::Error::Run(ranvier_epoch::Error::Interrupted(ending))) => exit_at(*ending),
        Err(_) => Exit::Failed,
    };
    let print = move || report(outcome, progress, is_reporter, &how_to_resume, json, store);
    let printed = if is_watched { Some(print()) } else { last_words(print, signals, interrupts).await };
    // Exit code 0 promises a summary.
    Ok(if printed.transpose()?.is_none() && exit == Exit::Done { Exit::Failed } else { exit })
}

/// Says how the run has ended.
fn report(
    outcome: Result<Outcome, ranvier_run::Error>,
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
    let outcome = outcome.inspect_err(|error| progress.fail(error))?;
    drop(progress);

    let summary = RunSummary::of(&outcome);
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
            ("memory", format!("{} in the largest process", size(summary.peak_rss_mib))),
        ]);
        if summary.machines_used > 1 {
            rows.push(("working", machines_in_use(summary.working_machines, summary.machines_used)));
        }
    }
    rows
}
