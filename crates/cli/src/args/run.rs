//! The options of `ranvier run` and `ranvier plan`.

use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use clap::builder::NonEmptyStringValueParser;
use clap::{Args, ValueEnum, value_parser};
use ranvier_engine::SynapseMode;
use ranvier_plan::{ExchangeMode, Pattern, Placement};

use super::ModelArgs;
use super::keep::KeepArgs;
use super::values::{bytes, ports, positive, seconds};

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
    /// Whether the ranks of a group share their spikes through one of them, or each with each
    #[arg(long, value_name = "auto|hub|mesh", default_value = "auto")]
    pub pattern: Pattern,
}

#[derive(Debug, Args)]
pub struct RunArgs {
    #[command(flatten)]
    pub model: ModelArgs,
    /// Where to save the run: a directory or an s3:// URL [default: a new directory, named after the model file]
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
    /// Repeat the same network with other drives, sources and noise [default: that of a store given as --from or MODEL, or 0]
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
    /// Never move neurons between ranks to balance the load
    // Spares the run every change of plan. It is off because new plans usually pay: in the simulated cluster
    // 17.2 s became 14.3, although the worst seed lost a tenth (journal/refining-plans.md). Turn it on to
    // compare timings, or if the plan keeps changing (journal/checking-from-outside.md).
    #[arg(long)]
    pub no_replan: bool,
    /// Write a timeline of every rank's work and waits into this directory, for https://ui.perfetto.dev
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
    /// Go on without a machine or a process that has been silent for this long [default: 2 for a machine, 8 for a process]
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
    /// Plan by the delays between machines that the run in this store has measured
    #[arg(long, value_name = "STORE", conflicts_with = "round_trip")]
    pub delays_from: Option<String>,
    /// Where the run would save. Only whether that is an s3:// URL counts [default: a directory]
    #[arg(long, value_name = "STORE")]
    pub out: Option<String>,
    /// What the store takes in a second from all machines together, such as 400MB [default: by its kind]
    #[arg(long, value_name = "SIZE", value_parser = bytes)]
    pub store_rate: Option<u64>,
    /// Count the memory that connection lists take once a script has set their weights
    // It is off because most runs never do, and would seem not to fit: a list then takes 44 bytes more for each
    // synapse. Turn it on for a script that calls `set_weights` or `scale_weights` (journal/quick-lists.md).
    #[arg(long)]
    pub sets_weights: bool,
    /// Really build this one rank, by itself, and report its build time and peak memory
    // Measures what the plan only estimates, to within -9% and +5% for the examples. It is off because it
    // takes the time and memory of a real rank. Turn it on before you ask for a large allocation
    // (journal/dry-run-memory.md, journal/measurements/many-processes.md).
    #[arg(long, value_name = "RANK")]
    pub dry_run: Option<u32>,
    /// Print one JSON object
    // Off unless a program reads the output, for the reasons at `LaunchArgs::json`.
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub layout: LayoutArgs,
}
