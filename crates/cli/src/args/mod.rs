//! The command line. Scripts rely on it.

mod join;
mod keep;
mod many;
mod read;
mod replay;
mod request;
mod run;
mod store;
mod values;
mod weights;

use std::path::PathBuf;

use clap::{Args, Parser, Subcommand, value_parser};
use ranvier_request::RunRequest;

pub use self::join::JoinArgs;
pub use self::many::{
    DesignArgs, DiffArgs, FilterArgs, ListArgs, NoteArgs, PruneArgs, SweepArgs, SweepPlacementArgs,
};
pub use self::read::{
    ExportArgs, ReadArgs, SamplesArgs, SelectionArgs, SignalArgs, StatisticsArgs, WriteArgs,
};
pub use self::replay::ReplayArgs;
pub use self::run::{ClusterArgs, LaunchArgs, LayoutArgs, PlanArgs, ProgressStyle, RunArgs, TransportChoice};
pub use self::store::{RemoveArgs, RestoreArgs, StatusArgs, VerifyArgs};
use self::values::{positive, request};
pub use self::weights::WeightsArgs;

const TERMS: &str = "A STORE is the directory or s3:// URL that holds a run. About once a second the run \
    commits: it saves its results and a checkpoint there. A window is the simulated time between two commits, \
    and a rank is one process of a run.";

/// Simulates very large spiking networks on one machine or many. Times are in ms.
#[derive(Debug, Parser)]
#[command(name = "ranvier", bin_name = "ranvier", version, after_help = TERMS)]
pub struct Cli {
    #[command(subcommand)]
    pub command: CliCommand,
}

#[derive(Debug, Subcommand)]
pub enum CliCommand {
    /// Simulate a model and save its results; the same command again resumes
    Run(Box<RunArgs>),
    /// Run a model over parameters, seeds and trials, here or by Slurm; the same command again resumes
    Sweep(Box<SweepArgs>),
    /// Add this machine to a script's `Simulation`, until that ends
    Join(JoinArgs),
    /// Say how far a run has come, and whom it waits for
    Status(StatusArgs),
    /// Print committed spikes as CSV, ordered by step and neuron
    Spikes(ReadArgs),
    /// Print committed voltage traces as CSV, ordered by step and neuron
    Voltages(ReadArgs),
    /// Print the committed traces of any recorded variable, in the same way
    Samples(SamplesArgs),
    /// Compute some neurons again from the committed spikes, and print any variable or their weights
    Replay(ReplayArgs),
    /// Print a signal of whole populations as CSV, with a row for each bin
    Signal(SignalArgs),
    /// Print each population's rate, CV, Fano factor, correlation and spectral peak
    Statistics(StatisticsArgs),
    /// Print a model's synapses as CSV, or their digest
    Synapses(SynapsesArgs),
    /// Print where the neurons of a model lie, as CSV
    Positions(ModelArgs),
    /// Print the plastic synapses of a run as CSV, with their weights at the last commit
    Weights(WeightsArgs),
    /// Say what a run would need, before anything is allocated
    Plan(PlanArgs),
    /// Check every run of a store for damage, and with --repair mend it
    Verify(VerifyArgs),
    /// Bring back a run that --overwrite has retired
    Restore(RestoreArgs),
    /// Retire a store's run, which `restore` undoes, or with --retired delete retired runs for good
    Remove(RemoveArgs),
    /// List the runs below a folder
    List(ListArgs),
    /// Say how two runs differ
    Diff(DiffArgs),
    /// Write a note on a run
    Note(NoteArgs),
    /// Show which runs below a folder meet some conditions, and with --delete retire them. With --retired, free the room of retired runs
    Prune(PruneArgs),
    /// Write committed results as SONATA (.h5), NWB (.nwb) or Parquet (.parquet)
    Export(ExportArgs),
    /// Draw a run on one self-contained HTML page
    Report(WriteArgs),
    /// Print the JSON Schema of model files, with which editors complete and check them
    Schema,
    /// `run` for a script or a sweep, which give their request as JSON
    #[command(hide = true)]
    RunRequest(Box<Requested<LaunchArgs>>),
    /// `sweep` for a script, in the same way
    #[command(hide = true)]
    SweepRequest(Box<Requested<DesignArgs>>),
    /// Carry out a script's launches, and keep the ranks in between
    #[command(hide = true)]
    Serve {
        /// The file that says where the script listens
        invitation: PathBuf,
        /// Tells that file from one that somebody else has put in its place
        controller: u64,
    },
    /// Serve the `ranvier run` that started this process
    #[command(name = ranvier_run::WORKER_COMMAND, hide = true)]
    Worker,
    /// Serve the `ranvier plan --dry-run` that started this process
    #[command(name = ranvier_run::DRY_RUN_COMMAND, hide = true)]
    DryRunWorker,
}

/// A request, and the options that say how to meet it.
#[derive(Debug, Args)]
pub struct Requested<How: Args> {
    #[arg(value_parser = request)]
    pub request: RunRequest,
    #[command(flatten)]
    pub how: How,
}

#[derive(Debug, Args)]
pub struct ModelArgs {
    /// A model file in JSON or TOML, or STORE or STORE@MS for the model of a run
    #[arg(value_name = "MODEL")]
    pub path: PathBuf,
    /// With the model, this decides every synapse and every spike [default: that of a store given as MODEL or --from, or 1]
    #[arg(long, value_name = "S")]
    pub seed: Option<u64>,
    /// Override part of the model; names may hold wildcards. Can be repeated
    #[arg(long, value_name = "PATH=VALUE")]
    pub set: Vec<String>,
    /// Multiply the model's size by this, for a quick test
    #[arg(long, value_name = "FACTOR", value_parser = positive)]
    pub scale: Option<f64>,
}

#[derive(Debug, Args)]
pub struct SynapsesArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    /// Build them in the shares that this many ranks would own
    #[arg(long, value_name = "P", default_value_t = 1, value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub ranks: u32,
    /// Print only their digest, which does not depend on their order
    // Compares networks without printing them; the time saved was not measured. It is off because it hides
    // the synapses. Turn it on to check that two builds are the same, and not that they are right
    // (journal/checking-the-answers.md).
    #[arg(long)]
    pub digest: bool,
}
