//! `ranvier run`

use std::ffi::OsString;
use std::io;
use std::sync::Arc;
use std::task::Poll;
use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{Stream, stream};
use ranvier_epoch::{Ending, Interrupt};
use ranvier_run::{Launch, Summary};
use tokio::signal::unix::{SignalKind, signal};

use crate::Exit;
use crate::args::{Cluster, Run, Transport};
use crate::output::{count, note, print_json, print_table, results_table, size};
use crate::progress::Progress;

pub async fn run(args: Run, command: Vec<OsString>, launched: Instant) -> Result<Exit> {
    ensure!(args.transport == Transport::Tcp, "this build has no MPI; use --transport tcp");
    let model = args.model.load()?;
    let network = Arc::new(model.check()?);
    let Cluster { min_machines, spare, timeout, interface, address, ports } = args.cluster;
    let launch = Launch {
        seed: args.model.seed,
        store: args.out,
        parent: args.from,
        duration_ms: args.duration,
        window_ms: args.window,
        layout: args.layout.into(),
        replan: !args.no_replan,
        cluster: ranvier_run::Cluster { min_machines, spare, timeout, interface, address, ports },
        command,
        launched,
    };

    let mut progress = Progress::new(args.progress, &network, args.duration);
    let outcome = launch.run(model, network, interrupts()?, |event| progress.show(event)).await;
    let outcome = outcome.inspect_err(|error| progress.fail(error))?;
    drop(progress);

    let summary = Summary::of(&outcome);
    let exit = match outcome.ending {
        Ending::Finished => Exit::Done,
        Ending::Stopped => Exit::Unfinished,
        Ending::Aborted => Exit::Interrupted,
    };
    if !summary.finished {
        note(format_args!(
            "stopped with {} ms committed; the same command resumes",
            summary.results.committed_ms
        ));
    }
    let printed = if args.json { print_json(&summary) } else { print_table(table(&summary)) };
    // Whether the run is finished matters more than whether anybody read so.
    if summary.finished { Ok(printed.map(|()| exit)?) } else { Ok(exit) }
}

fn interrupts() -> io::Result<impl Stream<Item = Interrupt>> {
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

fn table(summary: &Summary) -> Vec<(&'static str, String)> {
    let Summary {
        build_s, wall_s, wall_s_per_bio_s, update_s, deliver_s, exchange_s, wait_s, commit_s, ..
    } = summary;
    let mut rows = results_table(&summary.results);
    if summary.simulated_ms > 0.0 {
        rows.extend([
            ("time", format!("{build_s:.2} s to build, {wall_s:.2} s to run: {wall_s_per_bio_s:.2} s a biological second")),
            ("of which", format!("update {update_s:.2}, deliver {deliver_s:.2}, exchange {exchange_s:.2}, wait {wait_s:.2}, commit {commit_s:.2} s")),
            ("work", format!("{} synaptic events, {:.1} messages a step", count(summary.synaptic_events), summary.messages_per_step)),
            ("memory", format!("{} in the largest process", size(summary.peak_rss_mib))),
        ]);
    }
    rows
}
