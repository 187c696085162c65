//! The `ranvier` command, as a library so that the Python package can carry the same one.
//!
//! Results go to stdout, and progress and errors to stderr. `docs/command-line.md` describes both.

mod args;
mod commands;
mod exit;
mod output;
mod progress;

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::time::Instant;

use anyhow::Result;
use clap::Parser;

use crate::args::{Cli, CliCommand};
use crate::exit::Exit;
use crate::output::last_note;

/// Carries out a command line, whose first word is ignored, and gives the exit code.
/// Ranks are started by running the current program again.
pub fn main(args: impl IntoIterator<Item = OsString>) -> u8 {
    let program = std::env::current_exe().map_or_else(|_| "ranvier".into(), OsString::from);
    main_as(vec![program], args)
}

/// As [`main`], where `command` is what starts this same command again, such as `python -m ranvier`.
/// The process should end soon after this returns.
pub fn main_as(command: Vec<OsString>, args: impl IntoIterator<Item = OsString>) -> u8 {
    let launched = Instant::now();
    let args = Vec::from_iter(args);
    let outcome = match Cli::try_parse_from(&args) {
        Ok(cli) => dispatch(cli.command, command, &args[1..], launched),
        Err(usage) => {
            // A shell's `*` may have put a stranger's name among the words, which the message quotes.
            if args.iter().any(|it| it.to_string_lossy().contains(char::is_control)) && usage.use_stderr() {
                last_note(usage.render().to_string().trim_end().into());
            } else {
                usage.print().ok();
            }
            return usage.exit_code() as u8;
        }
    };
    let exit = outcome.unwrap_or_else(|error| match error.downcast_ref().map(io::Error::kind) {
        // The reader has closed the pipe, as `head` does. That is no error.
        Some(ErrorKind::BrokenPipe) => Exit::Done,
        _ => {
            last_note(format!("error: {error}"));
            Exit::Failed
        }
    });
    exit as u8
}

/// `typed` are the words from which `subcommand` was parsed.
fn dispatch(
    subcommand: CliCommand,
    command: Vec<OsString>,
    typed: &[OsString],
    launched: Instant,
) -> Result<Exit> {
    match subcommand {
        CliCommand::Run(args) => {
            let (request, how) = args.into_request(typed);
            block_on(commands::run(request, how, command, launched))
        }
        CliCommand::RunRequest(args) => block_on(commands::run(args.request, args.how, command, launched)),
        CliCommand::Sweep(args) => {
            let (request, how) = args.into_request(typed);
            block_on(commands::sweep(request, how, command))
        }
        CliCommand::SweepRequest(args) => block_on(commands::sweep(args.request, args.how, command)),
        CliCommand::Serve { invitation, controller } => {
            block_on(commands::serve(&invitation, controller, command))
        }
        CliCommand::Join(args) => block_on(commands::join(args, command)),
        CliCommand::List(args) => block_on(commands::list(args)),
        CliCommand::Diff(args) => block_on(commands::diff(args)),
        CliCommand::Note(args) => block_on(commands::set_note(args)),
        CliCommand::Prune(args) => block_on(commands::prune(args)),
        CliCommand::Status(args) => block_on(commands::status(args)),
        CliCommand::Spikes(args) => block_on(commands::spikes(args)),
        CliCommand::Voltages(args) => block_on(commands::voltages(args)),
        CliCommand::Samples(args) => block_on(commands::samples(args)),
        CliCommand::Replay(args) => block_on(commands::replay(args)),
        CliCommand::Signal(args) => block_on(commands::signal(args)),
        CliCommand::Statistics(args) => block_on(commands::statistics(args)),
        CliCommand::Synapses(args) => block_on(commands::synapses(args)),
        CliCommand::Positions(args) => block_on(commands::positions(args)),
        CliCommand::Weights(args) => block_on(commands::weights(args)),
        CliCommand::Plan(args) => block_on(commands::plan(args, command)),
        CliCommand::Verify(args) => block_on(commands::verify(args)),
        CliCommand::Restore(args) => block_on(commands::restore(args)),
        CliCommand::Remove(args) => block_on(commands::remove(args)),
        CliCommand::Export(args) => block_on(commands::export(args)),
        CliCommand::Report(args) => block_on(commands::report(args)),
        CliCommand::Schema => commands::schema(),
        CliCommand::DryRunWorker => Ok(ranvier_run::serve_dry_run().map(|()| Exit::Done)?),
        CliCommand::Worker => Ok(ranvier_run::work().map(|()| Exit::Done)?),
    }
}

fn block_on(command: impl Future<Output = Result<Exit>>) -> Result<Exit> {
    let runtime = ranvier_run::command_runtime()?;
    let outcome = runtime.block_on(command);
    // Work that was left on other threads panics at its next timer, now that nobody waits for it.
    std::panic::set_hook(Box::new(|_| ()));
    // A call into a file system that hangs must not keep Ctrl-C waiting.
    runtime.shutdown_background();
    outcome
}
