//! The commands that are about many runs.

use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, value_parser};
use ranvier_store::ExpectedRun;
use serde_json::Value;

use super::values::{age, axis, bytes, not_negative, positive, whole_numbers};
use super::{ModelArgs, ProgressStyle};

#[derive(Debug, Args)]
#[command(mut_arg("seeds", |seeds| seeds.conflicts_with("seed")))]
pub struct SweepArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    /// A directory or an s3:// URL, below which each run gets a store
    #[arg(long, value_name = "FOLDER")]
    pub out: String,
    /// The end time of every run; a later one extends them
    #[arg(long, value_name = "MS", value_parser = positive, allow_negative_numbers = true)]
    pub duration: f64,
    /// Begin every run from this one, at its end or at a time; the trial, parameters, weights, stimulus and recording may differ
    #[arg(long, value_name = "STORE[@MS]")]
    pub from: Option<String>,
    /// Retire the runs in the way that have another model or parent. Those that are right stay
    // Off for the reasons at `RunArgs::overwrite`. Turn it on after editing the model or the warm-up.
    #[arg(long)]
    pub overwrite: bool,
    /// What the runs are for. It is kept in each store, with who made the run, the command and the git commit
    #[arg(long, value_name = "TEXT")]
    pub note: Option<String>,
    #[command(flatten)]
    pub design: DesignArgs,
}

// What varies in a sweep, where it is computed, and how it is reported.
#[derive(Debug, Args)]
pub struct DesignArgs {
    /// With --json, also name the run of each row, as a script needs it to read that very run
    #[arg(long, hide = true)]
    pub run_ids: bool,
    /// Run each value: 1,2,5 or FIRST:LAST:STEP or a JSON list. Repeat it for every combination
    #[arg(long, value_name = "PATH=VALUES", value_parser = axis)]
    pub vary: Vec<(String, Vec<Value>)>,
    /// Run each of the points in a JSON file: [{"PATH": VALUE, ...}, ...]
    #[arg(long, value_name = "FILE")]
    pub points: Option<PathBuf>,
    /// Run each of these seeds, such as 1-10 or 1,4,9
    #[arg(long, value_name = "LIST", value_parser = whole_numbers::<u64>)]
    pub seeds: Option<std::vec::Vec<u64>>,
    /// Run each of these trials
    #[arg(long, value_name = "LIST", value_parser = whole_numbers::<u32>)]
    pub trials: Option<std::vec::Vec<u32>>,
    /// Add each population's rate, CV, Fano factor, correlation and spectral peak, from this time on
    #[arg(long, value_name = "MS", value_parser = not_negative)]
    pub statistics_from: Option<f64>,
    /// Where to write the table as CSV [default: FOLDER/results.csv, if that is a directory]
    #[arg(long, value_name = "FILE")]
    pub table: Option<PathBuf>,
    /// Print the table as one JSON object
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
    /// How to show progress, on stderr
    #[arg(long, value_enum, default_value_t)]
    pub progress: ProgressStyle,
    #[command(flatten)]
    pub placement: SweepPlacementArgs,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Where the runs are computed (none of these changes a spike)")]
pub struct SweepPlacementArgs {
    /// Threads for each run [default: few, so that many run at once; 4 under Slurm]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Cores that the runs share [default: all that are available]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..), conflicts_with = "slurm")]
    pub cores: Option<u32>,
    /// Memory that they share, such as 48GiB [default: what is available]
    #[arg(long, value_name = "SIZE", value_parser = bytes, conflicts_with = "slurm")]
    pub memory: Option<u64>,
    /// Submit the unfinished runs as a Slurm array, and watch it
    // Spreads the runs over a cluster; that gain was not measured. It is off because it needs Slurm, and
    // spends an allocation. Turn it on when one machine would take too long (journal/packing-a-sweep.md).
    #[arg(long)]
    pub slurm: bool,
    /// An option for sbatch, as in --sbatch=--time=2:00:00. Can be repeated
    #[arg(long, value_name = "OPTION", allow_hyphen_values = true, requires = "slurm")]
    pub sbatch: Vec<String>,
    /// End once the array is submitted. The same command later gives the table
    // Frees the terminal while the tasks are queued; there is no gain to measure. It is off because the
    // command then gives no table, and tells of no failed run. Turn it on for a sweep that outlasts your
    // login. It has no entry of its own, and journal/packing-a-sweep.md says why a later call can take up the
    // sweep.
    #[arg(long, requires = "slurm")]
    pub detach: bool,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Which runs (all conditions must hold; patterns may have * and ?)")]
pub struct FilterArgs {
    /// The last part of the store's path
    #[arg(long, value_name = "PATTERN")]
    pub name: Option<String>,
    /// The model's name
    #[arg(long, value_name = "PATTERN")]
    pub model: Option<String>,
    /// Who made the run
    #[arg(long, value_name = "PATTERN")]
    pub user: Option<String>,
    /// The run's whole note
    #[arg(long, value_name = "PATTERN")]
    pub note: Option<String>,
    /// What the run is doing
    #[arg(long, value_parser = ["finished", "stopped", "running", "waiting", "retired"])]
    pub state: Option<String>,
    /// Last written longer ago than this, such as 90d, 12h or 2w
    #[arg(long, value_name = "AGE", value_parser = age)]
    pub older_than: Option<Duration>,
    /// Last written more recently than this
    #[arg(long, value_name = "AGE", value_parser = age)]
    pub newer_than: Option<Duration>,
}

#[derive(Debug, Args)]
pub struct ListArgs {
    /// A directory or an s3:// URL
    #[arg(default_value = ".")]
    pub folder: String,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub conditions: FilterArgs,
}

#[derive(Debug, Args)]
pub struct PruneArgs {
    /// A directory or an s3:// URL
    pub folder: String,
    /// Retire them, which `ranvier restore` undoes. With --retired, ask at the terminal whether to delete them for good
    // There is no gain to measure. It is off because a wrong condition would retire runs that are in use.
    // Turn it on once you have read the list (journal/removing-only-retires.md).
    #[arg(long)]
    pub delete: bool,
    /// Choose among the retired runs, whose room can be freed, and not among the current ones
    #[arg(long)]
    pub retired: bool,
    /// Delete the retired runs for good, if they are still the list that was shown with this code
    #[arg(long, value_name = "CODE", requires = "retired")]
    pub confirm: Option<String>,
    #[command(flatten)]
    pub conditions: FilterArgs,
}

#[derive(Debug, Args)]
pub struct DiffArgs {
    /// A directory or an s3:// URL
    #[arg(value_name = "STORE")]
    pub first: String,
    /// The store to compare it with
    #[arg(value_name = "OTHER")]
    pub second: String,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
    /// The run in STORE that is meant, which may be retired
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
    /// The same for OTHER
    #[arg(long, hide = true)]
    pub other_run_id: Option<ExpectedRun>,
}

#[derive(Debug, Args)]
pub struct NoteArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// It replaces the run's note. An empty one removes it
    pub text: String,
    /// The identity that the run has to have. Only a script gives this
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
}
