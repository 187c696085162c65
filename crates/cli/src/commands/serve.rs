//! `ranvier serve`, with which a script keeps its ranks from one stage to the next.

use std::ffi::OsString;
use std::path::Path;
use std::pin::pin;
use std::time::Instant;

use anyhow::{Context, Result, bail};
use clap::Parser;
use futures::{StreamExt, stream};
use ranvier_run::{Served, Server};

use super::interrupts::{exit_after, interrupts};
use super::run::{Ended, launch};
use crate::args::{Cli, CliCommand};
use crate::exit::Exit;
use crate::output::{note, redirect};

/// Carries out the launches of the script whose `invitation` is in this file, until that script ends or a signal comes.
pub async fn serve(invitation: &Path, command: Vec<OsString>) -> Result<Exit> {
    let mut signals = pin!(interrupts()?);
    let text = std::fs::read(invitation).with_context(|| {
        format!(
            "cannot read {}; all machines must see the store, or for S3 the script's directory",
            invitation.display()
        )
    })?;
    let mut server = Server::new(serde_json::from_slice(&text)?);
    let mut signal = None;
    while signal.is_none() {
        let Served { words, printer, interrupts, resident } = tokio::select! {
            biased;
            Some(interrupt) = signals.next() => {
                signal = Some(interrupt);
                break;
            }
            served = server.next_launch() => match served? {
                Some(served) => served,
                None => break,
            },
        };
        redirect(Some(printer.clone()));
        let interrupts =
            stream::select(signals.as_mut().inspect(|&it| signal = Some(it)), interrupts.into_stream());
        let launching = async {
            let CliCommand::RunRequest(args) =
                Cli::try_parse_from([String::new()].into_iter().chain(words))?.command
            else {
                bail!("a script can only launch runs");
            };
            launch(args.request, args.how, command.clone(), Instant::now(), interrupts, Some(resident)).await
        };
        let ended = launching.await.unwrap_or_else(|error| match error.downcast::<clap::Error>() {
            Ok(usage) => {
                note(usage.render());
                Ended { exit: Some(Exit::Usage), ..Ended::default() }
            }
            Err(error) => {
                note(format_args!("error: {error}"));
                Ended { exit: Some(Exit::Failed), ..Ended::default() }
            }
        });
        redirect(None);
        if let Some(exit) = ended.exit {
            printer.end(exit as u8, ended.run);
        }
        // A process can be part of only one MPI job. The script starts others for its next launch.
        if ended.was_mpi {
            break;
        }
    }
    server.leave().await;
    Ok(signal.map_or(Exit::Done, exit_after))
}
