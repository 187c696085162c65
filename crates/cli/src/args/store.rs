//! The options of the commands that inspect and maintain one store.

use clap::{Args, value_parser};
use ranvier_store::{ExpectedRun, RunId};

#[derive(Debug, Args)]
pub struct StatusArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `LaunchArgs::json`.
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, Args)]
pub struct RestoreArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// The run's name as `ranvier status` lists it, or the start of that [default: the latest retired run]
    pub run: Option<String>,
}

#[derive(Debug, Args)]
pub struct RemoveArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// With --retired: the retired runs to delete, by their whole names
    #[arg(value_name = "RUN", requires = "retired")]
    pub runs: Vec<RunId>,
    /// Delete the retired runs that are named, for good. Without names, list them all and ask at the terminal
    #[arg(long)]
    pub retired: bool,
    /// Delete the current run for good, if it has this name. This is for a store that is too full to retire it
    #[arg(long, value_name = "RUN", conflicts_with_all = ["retired", "runs"])]
    pub current: Option<RunId>,
    /// Go ahead even if a process seems to be at work on the run. That process then stops
    // There is no gain to measure. It is off so that a slip does not interrupt a job. Turn it on if you mean
    // to stop the run, or if a dead process still looks alive (journal/removing-only-retires.md).
    #[arg(long)]
    pub force: bool,
}

#[derive(Debug, Args)]
pub struct VerifyArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Compute damaged or missing parts again
    // Saves a damaged run; the time that it takes was not measured. It is off because it writes to the store,
    // and may simulate the whole run again. Turn it on once `verify` has found damage
    // (journal/commit-log.md).
    #[arg(long)]
    pub repair: bool,
    /// Also compute so many neurons again, chosen at random, and compare their spikes
    // Finds a machine that computed wrongly, which no checksum shows. It is off because it reads every spike again and
    // draws the rows of each chosen neuron. Turn it on before publishing a run (journal/replaying-neurons.md).
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub sample: Option<u32>,
    /// The identity that the run has to have. Only a script gives this
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `LaunchArgs::json`.
    #[arg(long)]
    pub json: bool,
}
