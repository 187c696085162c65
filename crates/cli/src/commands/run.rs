//! `ranvier run`

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{Stream, stream};
use ranvier_epoch::{Ending, Event, Interrupt};
use ranvier_model::Seeds;
use ranvier_run::{Launch, Launcher, MpiJob, MpiNode, ProvenanceWriter, RunSummary};
use ranvier_store::Store;
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use super::new_store::NewStore;
use crate::args::{ClusterArgs, ProgressStyle, RunArgs, TransportChoice};
use crate::exit::Exit;
use crate::output::{count, machines_in_use, note, print_json, print_table, results_table, size, too_few};
use crate::progress::RunProgress;

pub async fn run(
    args: RunArgs,
    command: Vec<OsString>,
    typed: &[OsString],
    launched: Instant,
) -> Result<Exit> {
    // From here on, signals are caught and no longer end the process. That also holds for MPI ranks, which ignore them.
    let interrupts = interrupts()?;
    let launcher = Launcher::detect();
    let is_mpirun = launcher.is_some_and(|launcher| !launcher.is_srun);
    if args.transport.map_or(!is_mpirun, |transport| transport == TransportChoice::Tcp) {
        return machine(args, StartedBy::Tcp(launcher), interrupts, command, typed, launched).await;
    }
    let purpose = format!("{:?}", (&args.model, args.trial, &args.from, &args.out, args.duration));
    let (job, node) = MpiJob::join(launcher.and_then(|launcher| launcher.tasks), &purpose)?;
    let exit = match node {
        Some(node) => machine(args, StartedBy::Mpi(node), interrupts, command, typed, launched).await?,
        None => Exit::Done,
    };
    job.leave()?;
    Ok(exit)
}

/// How this machine was started: by itself or by a launcher over TCP, or as a node of an MPI job.
enum StartedBy {
    Tcp(Option<Launcher>),
    Mpi(MpiNode),
}

/// What `--json` prints.
#[derive(Serialize)]
struct JsonSummary<'a> {
    #[serde(flatten)]
    summary: &'a RunSummary,
    store: &'a str,
}

async fn machine(
    args: RunArgs,
    started_by: StartedBy,
    interrupts: impl Stream<Item = Interrupt>,
    command: Vec<OsString>,
    typed: &[OsString],
    launched: Instant,
) -> Result<Exit> {
    let mut layout: ranvier_run::LayoutRequest = args.layout.into();
    // A launcher merges the output of all its tasks, so only the first one reports on the run.
    let (is_reporter, node) = match started_by {
        StartedBy::Tcp(None) => (true, None),
        StartedBy::Tcp(Some(launcher)) => {
            launcher.spread(&mut layout).map(|()| (launcher.task == 0, None))?
        }
        StartedBy::Mpi(node) => (node.is_first, Some(node)),
    };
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
    let stores: Vec<_> = args.out.iter().chain(&args.from).map(String::as_str).collect();
    let source = args.model.load(&stores).await?;
    let (network, _downloads) = source.network().await?;
    let network = Arc::new(network);
    if let Some(store) = source.lists_in.as_ref().filter(|_| is_reporter && args.model.path.is_file()) {
        note(format_args!("a connection list of the model is gone, so the copy in {store} is used"));
    }
    if let Some(difference) = source.other_numerics.as_ref().filter(|_| is_reporter) {
        note(format_args!("warning: {difference}"));
    }
    if let Some(ms) = source
        .changed_at_ms
        .filter(|_| is_reporter && !stores.iter().any(|it| args.model.path == Path::new(it)))
    {
        note(format_args!(
            "warning: that run's model was last changed at {ms} ms, and this one takes only the latest"
        ));
    }
    let ClusterArgs { min_machines, spare, timeout, interface, address, ports } = args.cluster;
    let trial = args.trial.or(source.seeds.map(|seeds| seeds.trial)).unwrap_or(0);
    if is_reporter && trial != 0 && !network.has_noise() {
        note(format_args!(
            "warning: the model has no drive, random source or noise, so all its trials are the same; \
             add one of those, or change --seed for another network"
        ));
    }
    let (store, new_store) = match args.out {
        Some(store) => (store, None),
        None => NewStore::for_model(&args.model.path).map(|new| (new.name.clone(), Some(new)))?,
    };
    let how_to_resume = match (new_store.is_some(), args.overwrite) {
        (true, _) => format!("the same command with --out {store} resumes"),
        (_, true) => "the same command without --overwrite resumes".to_owned(),
        _ => "the same command resumes".to_owned(),
    };
    let launch = Launch {
        seeds: Seeds { seed: args.model.seed(&source), trial },
        store: store.clone(),
        overwrite: args.overwrite,
        parent: args.from,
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

    let mut progress = RunProgress::new(
        if is_reporter { args.progress } else { ProgressStyle::None },
        &network,
        args.duration,
    );
    // If the store cannot be opened, the launch will report that.
    let invocation = args.provenance.invocation(typed, &args.model.path);
    let mut provenance =
        Store::open(&store).ok().filter(|_| is_reporter).map(|it| ProvenanceWriter::new(it, invocation));
    let on_event = |event| {
        provenance.iter_mut().for_each(|writer| writer.see(&event));
        progress.show(event);
    };
    let outcome = launch.run(node, source.model, network, interrupts, on_event).await;
    if let Some(writer) = provenance
        && let Err(warning) = writer.finish(outcome.as_ref().ok()).await
    {
        progress.show(Event::Warning(warning));
    }
    if let Err(ranvier_run::Error::Run(error @ ranvier_epoch::Error::Interrupted(ending))) = &outcome {
        drop(progress);
        if is_reporter {
            note(format_args!("{error}; {how_to_resume}"));
        }
        return Ok(exit_after(*ending));
    }
    let outcome = outcome.inspect_err(|error| progress.fail(error))?;
    drop(progress);

    let summary = RunSummary::of(&outcome);
    let exit = exit_after(outcome.ending);
    if !is_reporter {
        return Ok(exit);
    }
    if let Some(few) = too_few(summary.fewest_machines_used, summary.machines_wanted) {
        let (used, wanted) = (summary.machines_used, summary.machines_wanted);
        note(format_args!("warning: some windows were computed {few}, and the last on {used} of {wanted}"));
    }
    if !summary.finished {
        note(format_args!("stopped with {} ms committed; {how_to_resume}", summary.results.committed_ms));
    }
    let printed = if args.json {
        print_json(&JsonSummary { summary: &summary, store: &store })
    } else {
        print_table([table(&summary), vec![("store", store)]].concat())
    };
    // For an unfinished run, the exit code that says so matters more than an error in printing.
    if summary.finished { Ok(printed.map(|()| exit)?) } else { Ok(exit) }
}

fn exit_after(ending: Ending) -> Exit {
    match ending {
        Ending::Finished => Exit::Done,
        Ending::Stopped => Exit::Unfinished,
        Ending::Aborted => Exit::Interrupted,
    }
}

pub(super) fn interrupts() -> io::Result<impl Stream<Item = Interrupt>> {
    let mut signals = [
        (signal(SignalKind::interrupt())?, Interrupt::Abort),
        (signal(SignalKind::terminate())?, Interrupt::Stop),
        (signal(SignalKind::user_defined1())?, Interrupt::Stop),
    ];
    Ok(stream::poll_fn(move |context| {
        let mut raised =
            signals.iter_mut().filter_map(|(signal, it)| signal.poll_recv(context).is_ready().then_some(*it));
        raised.next().map_or(Poll::Pending, |interrupt| Poll::Ready(Some(interrupt)))
    }))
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
