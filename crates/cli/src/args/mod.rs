//! The command line. Scripts rely on it.

mod join;
mod keep;
mod many;
mod replay;
mod request;
mod values;
mod weights;

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::NonEmptyStringValueParser;
use clap::{Args, Parser, Subcommand, ValueEnum, value_parser};
use ranvier_engine::SynapseMode;
use ranvier_plan::{ExchangeMode, Pattern, Placement};
use ranvier_request::RunRequest;
use ranvier_statistics::Binning;
use ranvier_store::ExpectedRun;

pub use self::join::JoinArgs;
use self::keep::KeepArgs;
pub use self::many::{
    DesignArgs, DiffArgs, FilterArgs, ListArgs, NoteArgs, PruneArgs, SweepArgs, SweepPlacementArgs,
};
pub use self::replay::ReplayArgs;
use self::values::{bytes, not_negative, ports, positive, request, seconds};
pub use self::weights::WeightsArgs;

/// Simulates very large spiking networks on one machine or many. Times are in ms.
#[derive(Debug, Parser)]
#[command(name = "ranvier", bin_name = "ranvier", version)]
pub struct Cli {
    #[command(subcommand)]
    pub command: CliCommand,
}

#[derive(Debug, Subcommand)]
pub enum CliCommand {
    /// Simulate a model and commit its spikes; the same command again resumes
    Run(Box<RunArgs>),
    /// Run a model over parameters, seeds and trials, here or by Slurm; the same command again resumes
    Sweep(Box<SweepArgs>),
    /// Be one of the machines of a script's `Simulation`, until that ends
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
    /// Check every committed part of a store
    Verify(VerifyArgs),
    /// Bring back a run that --overwrite has retired
    Restore(RestoreArgs),
    /// Delete the runs in a store for good, unless one is live. Other files there stay
    Remove(RemoveArgs),
    /// List the runs below a folder
    List(ListArgs),
    /// Say how two runs differ
    Diff(DiffArgs),
    /// Write a note on a run
    Note(NoteArgs),
    /// Show which runs below a folder meet some conditions, and with --delete delete them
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
    /// With the model, this decides every synapse and every spike [default: that of the run that is named, or 1]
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
#[command(next_help_heading = "Who computes what (none of these changes a spike)")]
pub struct LayoutArgs {
    /// Processes on this machine
    #[arg(long, value_name = "P", default_value_t = 1, value_parser = value_parser!(u32).range(1..=1 << 20))]
    pub ranks: u32,
    /// Threads in each process [default: the available cores divided by the ranks]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// Machines that run this same command, and meet through the store
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=1 << 16))]
    pub machines: u32,
    /// Memory to use on this machine, such as 48GiB [default: what is available]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub memory: Option<u64>,
    /// Keep synapses in memory, or draw them again at each spike where their rule allows it
    #[arg(long, value_name = "auto|stored|drawn", default_value = "auto")]
    pub synapses: SynapseMode,
    /// Send spikes from rank to rank, or within groups and through forwarders
    #[arg(long, value_name = "auto|direct|group", default_value = "auto")]
    pub exchange: ExchangeMode,
    /// Keep densely wired populations together, or give each rank a slice of all. Only auto lets machines stand by
    #[arg(long, value_name = "auto|area|interleaved", default_value = "auto")]
    pub placement: Placement,
    /// How the ranks of a group share their spikes
    #[arg(long, value_name = "auto|hub|mesh", default_value = "auto")]
    pub pattern: Pattern,
}

#[derive(Debug, Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    /// A directory or an s3:// URL [default: a new directory, named after the model file]
    #[arg(long, value_name = "STORE", value_parser = NonEmptyStringValueParser::new())]
    pub out: Option<String>,
    /// If the store holds another run, retire it; `ranvier restore` brings it back
    // Lets a changed model take the same name; there is no gain to measure. It is off because a mistyped store
    // or option would then put a finished run aside. Turn it on in scripts that you edit and run again
    // (journal/a-launch-names-its-inputs.md).
    #[arg(long, requires = "out")]
    pub overwrite: bool,
    /// The end time; a later one extends a finished run
    #[arg(long, value_name = "MS", value_parser = positive, allow_negative_numbers = true)]
    pub duration: f64,
    /// Repeat the same network with other drives, sources and noise [default: that of the run that is named, or 0]
    #[arg(long, value_name = "N")]
    pub trial: Option<u32>,
    /// Begin from another run, at its end or at a time; the trial, parameters, weights, stimulus and recording may differ
    #[arg(long, value_name = "STORE[@MS]")]
    pub from: Option<String>,
    /// Go on from this time of the store's run, with other parameters, weights, stimulus or assignments
    #[arg(long, value_name = "MS", requires = "out", value_parser = positive)]
    pub change_at: Option<f64>,
    /// What the run is for. It is kept in the store, with who made the run, the command and the git commit
    #[arg(long, value_name = "TEXT")]
    pub note: Option<String>,
    #[command(flatten)]
    pub how: LaunchArgs,
}

// How a run is computed and reported. None of it changes a spike.
#[derive(Debug, Args)]
pub struct LaunchArgs {
    /// Simulated time between commits [default: about a second of wall time, or longer for a large state or a slow store]
    #[arg(long, value_name = "MS", value_parser = positive, allow_negative_numbers = true)]
    pub window: Option<f64>,
    #[command(flatten)]
    pub keep: KeepArgs,
    /// Print the summary as one JSON object, last on stdout
    // Gives scripts fields that stay the same, and no gain in speed was measured. It is off because people
    // read the text more easily. Turn it on when a program reads the output, as Python does
    // (journal/python-starts-the-command.md).
    #[arg(long)]
    pub json: bool,
    /// How to show progress, on stderr
    #[arg(long, value_enum, default_value_t)]
    pub progress: ProgressStyle,
    #[command(flatten)]
    pub layout: LayoutArgs,
    /// Keep the first plan, however uneven the load turns out
    // Spares the run every change of plan. It is off because new plans usually pay: in the simulated cluster
    // 17.2 s became 14.3, although the worst seed lost a tenth (journal/refining-plans.md). Turn it on to
    // compare timings, or if the plan keeps changing (journal/checking-from-outside.md).
    #[arg(long)]
    pub no_replan: bool,
    /// Write a timeline of every rank's rounds into this directory, for https://ui.perfetto.dev
    // Shows whose frame ended each wait. It is off because it writes a few hundred bytes for each round of
    // each rank; its cost in time was not measured. Turn it on for about 100 ms of a run that is slower than
    // you expect (journal/progress-thread.md).
    #[arg(long, value_name = "DIRECTORY")]
    pub trace: Option<PathBuf>,
    /// What carries the spikes [default: mpi under mpirun, otherwise tcp]
    #[arg(long, value_enum)]
    pub transport: Option<TransportChoice>,
    /// Use the transport even between the ranks of one machine
    // Saves 512 KiB a rank, and two descriptors a link. No gain in speed was measured: 1,000 ranks on 8 cores
    // were as quick either way. It is off because 8 ranks took 0.365 s a biological second over sockets, and
    // 0.214 over rings. Turn it on to test or time a transport on one machine (journal/shared-memory.md).
    #[arg(long)]
    pub no_shared_memory: bool,
    #[command(flatten)]
    pub cluster: ClusterArgs,
}

#[derive(Debug, Args)]
#[command(next_help_heading = "Several machines")]
pub struct ClusterArgs {
    /// Wait rather than go on with fewer machines than this
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..))]
    pub min_machines: u32,
    /// Stand by, and take the place of a machine that fails
    // Keeps the run at its size when a machine fails; that gain in time was not measured. It is off because a
    // spare computes nothing until then. Turn it on for an extra machine if the others could not hold or
    // carry a lost one's share (journal/rollback.md,
    // journal/bugs/a-relieved-spare-went-through-the-store.md).
    #[arg(long)]
    pub spare: bool,
    /// Go on without a machine or a process that has been silent for this long [default: 2 and 8]
    #[arg(long, value_name = "SECONDS", value_parser = seconds)]
    pub timeout: Option<Duration>,
    /// Listen on this network interface [default: that of this machine's name, or else of the default route]
    #[arg(long, value_name = "NAME", conflicts_with = "address")]
    pub interface: Option<String>,
    /// Listen on this address
    #[arg(long, value_name = "IP")]
    pub address: Option<IpAddr>,
    /// Listen on these ports, one for each rank [default: any]
    #[arg(long, value_name = "LOW-HIGH", value_parser = ports)]
    pub ports: Option<RangeInclusive<u16>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum TransportChoice {
    Tcp,
    Mpi,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum)]
pub enum ProgressStyle {
    /// A bar on a terminal, and lines elsewhere
    #[default]
    Auto,
    /// A plain line now and then
    Lines,
    /// One JSON event a line
    Json,
    /// Only warnings
    None,
}

#[derive(Debug, Args)]
pub struct StatusArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
}

#[derive(Debug, Args)]
pub struct SelectionArgs {
    /// A directory or an s3:// URL
    pub store: String,
    /// Only what is stamped later than this
    #[arg(long, value_name = "MS", value_parser = not_negative, allow_negative_numbers = true)]
    pub from: Option<f64>,
    /// Only what is stamped at or before this
    #[arg(long, value_name = "MS", value_parser = not_negative, allow_negative_numbers = true)]
    pub to: Option<f64>,
    /// Only this population; can be repeated. `spikes`, `voltages` and `samples` also take a part: E[10:50], E[3,17]
    #[arg(long, value_name = "NAME")]
    pub population: Vec<String>,
    /// The identity that the run has to have. Only a script gives this
    #[arg(long, hide = true)]
    pub run_id: Option<ExpectedRun>,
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
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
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

#[derive(Debug, Args)]
pub struct PlanArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    /// The run's length, which decides whether storing synapses pays
    #[arg(long, value_name = "MS", default_value_t = 10_000.0, value_parser = positive)]
    pub duration: f64,
    /// Simulated time between commits [default: as for `run`]
    #[arg(long, value_name = "MS", value_parser = positive, allow_negative_numbers = true)]
    pub window: Option<f64>,
    #[command(flatten)]
    pub keep: KeepArgs,
    /// The round trip between machines, as `ping` gives it [default: 0.2]
    #[arg(long, value_name = "MS", value_parser = positive)]
    pub round_trip: Option<f64>,
    /// Where the run would save. Only whether that is an s3:// URL counts [default: a directory]
    #[arg(long, value_name = "STORE")]
    pub out: Option<String>,
    /// What the store takes in a second from all machines together, such as 400MB [default: by its kind]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub store_rate: Option<u64>,
    /// Really build this one rank, by itself, and report its build time and peak memory
    // Measures what the plan only estimates, to within -9% and +5% for the examples. It is off because it
    // takes the time and memory of a real rank. Turn it on before you ask for a large allocation
    // (journal/dry-run-memory.md, journal/measurements/many-processes.md).
    #[arg(long, value_name = "RANK")]
    pub dry_run: Option<u32>,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub layout: LayoutArgs,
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
    /// Delete only the retired runs, and keep the current one
    #[arg(long, conflicts_with = "force")]
    pub retired: bool,
    /// Take machines that fell silent without signing off to have ended, and not to be paused
    // Frees a store whose machines died on other hosts; there is no gain to measure. It is off because a
    // paused machine looks the same. Turn it on once the scheduler says that the job has ended
    // (journal/running-again.md).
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
    // Off unless a program reads the output, for the reasons at `RunArgs::json`.
    #[arg(long)]
    pub json: bool,
}
