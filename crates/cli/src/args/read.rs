//! The options of the commands that read a run's results.

use std::path::PathBuf;

use clap::Args;
use ranvier_statistics::Binning;
use ranvier_store::ExpectedRun;

use super::values::{not_negative, positive};

#[derive(Debug, Args)]
pub struct SelectionArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Only what happened after this time
    #[arg(long, value_name = "MS", value_parser = not_negative, allow_negative_numbers = true)]
    pub from: Option<f64>,
    /// Only what happened at or before this time
    #[arg(long, value_name = "MS", value_parser = not_negative, allow_negative_numbers = true)]
    pub to: Option<f64>,
    /// Only this population; can be repeated. `spikes`, `voltages` and `samples` also take a part: E[10:50], E[3,17]
    #[arg(long, value_name = "NAME")]
    pub population: Vec<String>,
    /// The identity that the run has to have. Only a script gives this
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
    /// Signals are derived as if the run ended with this step. Only a script gives this
    #[arg(long, hide = true, default_value_t = ranvier_model::Step::MAX)]
    pub last_step: ranvier_model::Step,
}

#[derive(Debug, Args)]
pub struct WriteArgs {
    #[command(flatten)]
    pub selection: SelectionArgs,
    /// The file to make or replace
    pub file: PathBuf,
}

#[derive(Debug, Args)]
pub struct ReadArgs {
    #[command(flatten)]
    pub selection: SelectionArgs,
    /// Keep printing as windows are committed, until the run ends
    // Gives each window as soon as it is committed; no gain was measured. It is off because the command then
    // waits through crashes for as long as the run is unfinished. Turn it on to watch or process a live run
    // (journal/bugs/a-follower-ended-with-the-shortest-launch.md).
    #[arg(long)]
    pub follow: bool,
}

#[derive(Debug, Args)]
pub struct SamplesArgs {
    #[command(flatten)]
    pub read: ReadArgs,
    /// Its name in the model's `record`, such as g_ex
    pub variable: String,
}

#[derive(Debug, Args)]
pub struct SignalArgs {
    #[command(flatten)]
    pub selection: SelectionArgs,
    /// The signal's name in the populations' `record`, or LFP, or NAME.BOLD
    pub name: String,
}

#[derive(Debug, Args)]
pub struct StatisticsArgs {
    #[command(flatten)]
    pub selection: SelectionArgs,
    /// The Fano factor is that of a neuron's counts in bins of this length
    #[arg(long, value_name = "MS", default_value_t = Binning::default().fano_bin_ms, value_parser = positive)]
    pub fano_bin: f64,
    /// Correlations are those of counts in bins of this length
    #[arg(long, value_name = "MS", default_value_t = Binning::default().correlation_bin_ms, value_parser = positive)]
    pub correlation_bin: f64,
    /// Print the rate, CV and Fano factor of every neuron, as CSV
    // Shows what a population's means hide; there is no gain to measure. It is off because it prints a line
    // for every neuron. Turn it on for distributions, or to find single neurons
    // (journal/streaming-statistics.md).
    #[arg(long, conflicts_with = "json")]
    pub by_neuron: bool,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `LaunchArgs::json`.
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, Args)]
pub struct ExportArgs {
    #[command(flatten)]
    pub write: WriteArgs,
    /// Write the samples of this recorded variable in the place of the spikes; only as Parquet
    #[arg(long, value_name = "NAME")]
    pub variable: Option<String>,
    /// Write only this signal of the populations: a recorded one, LFP, or NAME.BOLD
    #[arg(long, value_name = "NAME", conflicts_with = "variable")]
    pub signal: Option<String>,
}
