//! `ranvier serve` and `ranvier join`, with which a script keeps its ranks from one stage to the next.

use std::ffi::OsString;
use std::path::Path;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use futures::{Stream, StreamExt, stream};
use ranvier_epoch::Interrupt;
use ranvier_request::{Caller, RunName, RunRequest};
use ranvier_run::{Invitation, Served, Server};
use ranvier_store::{RunId, Store};

use super::interrupts::{exit_after, interrupts};
use super::run::{Ended, launch};
use crate::args::{Cli, CliCommand, JoinArgs, LaunchArgs, Requested};
use crate::exit::Exit;
use crate::output::{note, redirect};

/// For a machine that a script has started, with its `invitation` in this file.
pub async fn serve(invitation: &Path, controller: u64, command: Vec<OsString>) -> Result<Exit> {
    let signals = interrupts()?;
    let text = std::fs::read(invitation).with_context(|| {
        format!(
            "cannot read {}; all machines must see the store, or for S3 the script's directory",
            invitation.display()
        )
    })?;
    let mut found: Invitation = serde_json::from_slice(&text)?;
    ensure!(found.controller_id() == controller, "{} has been replaced", invitation.display());
    found
        .sign_in_beside(invitation)
        .with_context(|| format!("cannot write beside {}", invitation.display()))?;
    serve_launches(Server::new(found), None, command, signals).await
}

/// For one that was started by hand.
pub async fn join(args: JoinArgs, command: Vec<OsString>) -> Result<Exit> {
    let (mut signals, store) = (pin!(interrupts()?), Store::open(&args.store)?);
    note(format_args!("waiting for a script that simulates in {store} with `machines` above 1"));
    let server = tokio::select! {
        Some(interrupt) = signals.next() => return Ok(exit_after(interrupt)),
        server = Server::find(&store) => server?,
    };
    note("serving that script until it ends");
    serve_launches(server, Some(args), command, signals).await
}

/// Carries out a script's launches until it ends or a signal comes. A `guest` has options of its own.
async fn serve_launches(
    mut server: Server,
    guest: Option<JoinArgs>,
    command: Vec<OsString>,
    signals: impl Stream<Item = Interrupt>,
) -> Result<Exit> {
    let (mut signals, mut signal) = (pin!(signals), None);
    while signal.is_none() {
        let served = tokio::select! {
            biased;
            Some(interrupt) = signals.next() => {
                signal = Some(interrupt);
                break;
            }
            served = server.next_launch() => served?,
        };
        let Some(Served { words, run, printer, interrupts, resident }) = served else { break };
        redirect(Some(printer.clone()));
        let interrupts = interrupts.into_stream();
        let mut interrupts =
            pin!(stream::select(signals.as_mut().inspect(|&it| signal = Some(it)), interrupts));
        let launching = async {
            let parsed = Cli::try_parse_from([String::new()].into_iter().chain(words))?;
            let CliCommand::RunRequest(args) = parsed.command else { bail!("a script can only launch runs") };
            let Requested { mut request, mut how } = *args;
            if let Some(guest) = &guest {
                let store = Store::open(&guest.store)?;
                ensure!(store.run_id().await? == run, "the script's run is not the one in {store}");
                guest.shape(&mut request, &mut how, run);
            }
            launch(request, how, command.clone(), Instant::now(), &mut interrupts, Some(resident)).await
        };
        let ended = launching.await.unwrap_or_else(|error| match error.downcast::<clap::Error>() {
            Ok(usage) => {
                note(usage.render());
                Ended::with(Exit::Usage)
            }
            Err(error) => {
                note(format_args!("error: {error}"));
                if guest.is_some() {
                    redirect(None);
                    note(format_args!("left out of one stage: {error}"));
                }
                Ended::with(Exit::Failed)
            }
        });
        redirect(None);
        if let Some(exit) = ended.exit {
            printer.end(exit as u8, ended.run);
        }
    }
    if signal.is_some() {
        server.announce_stop();
    }
    server.leave().await;
    Ok(signal.map_or(Exit::Done, exit_after))
}

impl JoinArgs {
    /// Puts what it says of this machine in the place of what the script says of its own.
    ///
    /// Whoever can write to the store can pose as its script. So a guest only ever goes on with a `run` of that store, and
    /// takes no other path from the script.
    fn shape(&self, request: &mut RunRequest, how: &mut LaunchArgs, run: Option<RunId>) {
        let model = RunName {
            location: self.store.clone().into(),
            run_id: run.map(|run| run.to_string()),
            ..RunName::default()
        };
        let caller = Caller { command: format!("ranvier join {}", self.store), ..Caller::default() };
        *request = RunRequest {
            model,
            out: self.store.clone(),
            duration_ms: request.duration_ms,
            caller,
            is_of_script: true,
            calmed_at: request.calmed_at,
            ..RunRequest::default()
        };
        let LaunchArgs { layout, cluster, trace, .. } = how;
        layout.ranks = self.ranks.unwrap_or(layout.ranks);
        layout.threads = self.threads.or(layout.threads);
        layout.memory = self.memory.or(layout.memory);
        cluster.interface =
            self.interface.clone().or(cluster.interface.take()).filter(|_| self.address.is_none());
        cluster.ports = self.ports.clone().or(cluster.ports.take());
        (cluster.address, cluster.spare, *trace) = (self.address, self.spare, None);
    }
}
