//! One rank of a run, built by itself and measured.
//!
//! It is built in a process of its own, which is handed the network and the plan, as a rank is. The process that
//! has read the model file and made the plan holds far more than any rank, and cannot give all of it back.

use std::ffi::OsString;
use std::io::{self, Read, Write};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Instant;

use nix::sys::prctl;
use nix::sys::signal::Signal;
use ranvier_engine::{BuildError, Config, CpuEngine, Engine};
use ranvier_model::Network;
use ranvier_plan::{Plan, Rank};
use serde::{Deserialize, Serialize};

use crate::results::mib;
use crate::{Error, host};

/// The subcommand that has to call [`serve_dry_run`].
pub const DRY_RUN_COMMAND: &str = "dry-run-worker";

/// What one rank took when it was really built.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DryRun {
    /// The rank that was built.
    pub rank: Rank,
    /// The number of neurons that it owns.
    pub neurons: usize,
    /// The number of synapses onto them.
    pub synapses: u64,
    /// How many of those synapses it keeps in memory.
    pub stored_synapses: u64,
    /// How many ranks it would send to or receive from.
    pub peers: usize,
    /// The time to build its neurons, synapses and routes.
    pub build_s: f64,
    /// The peak resident memory of the process that built it. The rank has taken no step, so this leaves out spikes and input on
    /// their way, what is recorded, and the copy of its state for a save.
    pub peak_rss_mib: f64,
    /// The most that the rank may take with all of those. It is an estimate, and never less than the peak.
    pub running_mib: f64,
}

#[derive(Serialize, Deserialize)]
pub struct DryRunTask {
    pub network: Arc<Network>,
    pub plan: Plan,
    pub seed: u64,
    pub rank: Rank,
    pub config: Config,
    /// The estimate of its memory in a run.
    pub expected_bytes: u64,
}

impl DryRunTask {
    /// `command` is the program, with its first arguments.
    pub fn run_in_child(&self, command: &[OsString]) -> Result<DryRun, Error> {
        self.network.index_lists()?;
        let task = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let mut child = crate::host::own_command(command)?
            .arg(DRY_RUN_COMMAND)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        // Ignore a failure to write: the child's exit status says more than a broken pipe does.
        child.stdin.take().map(|mut input| input.write_all(&task));
        let output = child.wait_with_output()?;
        let outcome: Result<DryRun, String> = postcard::from_bytes(&output.stdout).map_err(|_| {
            io::Error::other(format!("the process that was building the rank ended ({})", output.status))
        })?;
        outcome.map_err(Error::Refused)
    }

    fn run(&self) -> Result<DryRun, BuildError> {
        let Self { network, plan, seed, rank, config, expected_bytes } = self;
        let began = Instant::now();
        let owned = plan.owned(network, *rank);
        let mut engine = CpuEngine::build(Arc::clone(network), *seed, &owned, config, 0)?;
        engine.store_ahead()?;
        let peers = plan.routes(network, *rank).peers().len();
        let peak_rss_bytes = host::peak_rss_bytes();
        Ok(DryRun {
            rank: *rank,
            neurons: owned.iter().map(ExactSizeIterator::len).sum(),
            synapses: engine.tally().synapses,
            stored_synapses: engine.tally().stored_synapses,
            peers,
            build_s: began.elapsed().as_secs_f64(),
            peak_rss_mib: mib(peak_rss_bytes),
            running_mib: mib(peak_rss_bytes.max(*expected_bytes)),
        })
    }
}

/// The main function of the process that a dry run starts. It reads its task from stdin, and writes the outcome to
/// stdout.
pub fn serve_dry_run() -> io::Result<()> {
    prctl::set_pdeathsig(Signal::SIGKILL)?;
    let mut message = Vec::new();
    io::stdin().read_to_end(&mut message)?;
    let task: DryRunTask = postcard::from_bytes(&message).map_err(io::Error::other)?;
    drop(message);
    let outcome = task.run().map_err(|error| error.to_string());
    io::stdout().write_all(&postcard::to_stdvec(&outcome).map_err(io::Error::other)?)?;
    io::stdout().flush()
}
