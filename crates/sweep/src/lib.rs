//! Many runs of one model, over parameters, seeds and trials. `docs/sweeps.md` describes them.
//!
//! Each run is an ordinary `ranvier run` in a store of its own. Those stores are all that a sweep remembers, so it
//! resumes by looking at them. A [`SweepRequest`] is [prepared](Sweep::prepare), the unfinished runs are run
//! [here](Sweep::run_here) or [by Slurm](Sweep::run_by_slurm), and the [table](Sweep::table) is read from the stores.

mod design;
mod folder;
mod local;
mod packing;
mod prepare;
mod slurm;
mod stores;
mod table;

use std::ffi::OsString;
use std::sync::Arc;

use ranvier_model::{Model, Network, Seeds};
use ranvier_request::RunRequest;
use serde::Serialize;

pub use self::design::{Design, PointParameters, SweepPoint};
use self::folder::WorkFolder;
use self::packing::Threads;
pub use self::slurm::SlurmOptions;
pub use self::table::ResultTable;

/// Everything that `ranvier sweep` is told.
pub struct SweepRequest {
    /// What all runs share. Its store is the folder below which theirs are, its model is for the points that name none of
    /// their own, and its overrides come before those of a point.
    pub runs: RunRequest,
    /// What varies.
    pub design: Design,
    /// The threads of each run. By default they are chosen.
    pub threads: Option<u32>,
    /// The cores that the runs share on this machine.
    pub cores: u32,
    /// The memory that they share.
    pub memory_bytes: u64,
    /// What starts the `ranvier` command.
    pub command: Vec<OsString>,
}

/// A sweep that has been prepared: its runs, and the state of each.
pub struct Sweep {
    request: SweepRequest,
    folder: WorkFolder,
    runs: Vec<SweepRun>,
}

/// The model at one point, which is known to be valid.
struct Variant {
    model: Model,
    network: Arc<Network>,
    threads: Threads,
}

/// One point, with one seed and one trial.
struct SweepRun {
    name: String,
    parameters: PointParameters,
    seeds: Seeds,
    /// What its launch asks for.
    request: RunRequest,
    /// `None` if its model is not valid.
    variant: Option<Arc<Variant>>,
    threads: Threads,
    state: RunState,
}

#[derive(Clone, Debug, PartialEq)]
enum RunState {
    Unfinished,
    /// With the share of its time that it has simulated, as far as that is known.
    Running(f64),
    Finished,
    Failed(String),
}

/// What a sweep reports while it is under way.
#[derive(Clone, Debug, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum SweepEvent {
    /// How many runs are in each state.
    Progress(RunCounts),
    /// A run has printed a warning, and goes on.
    Warning {
        /// The run's name.
        run: String,
        /// The warning.
        message: String,
    },
    /// A run has failed. The others go on.
    Failed {
        /// The run's name.
        run: String,
        /// The error.
        message: String,
    },
    /// Slurm has taken an array of runs.
    Submitted {
        /// The job's number, for `squeue` and `scancel`.
        job: String,
        /// The number of runs in the array.
        runs: usize,
    },
}

/// How many runs are in each state.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RunCounts {
    /// The number of all runs.
    pub runs: usize,
    /// The finished runs, including those that an earlier launch finished.
    pub finished: usize,
    /// The failed runs. The same command tries them again.
    pub failed: usize,
    /// The runs that are under way.
    pub running: usize,
    /// How much of the sweep is over, from 0 to 1.
    pub share: f64,
}

impl Sweep {
    /// How many runs are in each state.
    pub fn tally(&self) -> RunCounts {
        let mut tally = RunCounts { runs: self.runs.len(), ..RunCounts::default() };
        let mut partial = 0.0;
        for run in &self.runs {
            match run.state {
                RunState::Unfinished => {}
                RunState::Running(share) => (tally.running, partial) = (tally.running + 1, partial + share),
                RunState::Finished => tally.finished += 1,
                RunState::Failed(_) => tally.failed += 1,
            }
        }
        RunCounts { share: ((tally.finished + tally.failed) as f64 + partial) / tally.runs as f64, ..tally }
    }

    fn unfinished(&self) -> impl Iterator<Item = usize> {
        (0..self.runs.len()).filter(|&index| self.runs[index].state == RunState::Unfinished)
    }
}

impl SweepRun {
    /// Its command line, but for the program's name and how many threads it has.
    fn words(&self) -> [String; 2] {
        ["run-request".into(), serde_json::to_string(&self.request).expect("the paths of a sweep are text")]
    }

    fn warning(&self, message: String) -> SweepEvent {
        SweepEvent::Warning { run: self.name.clone(), message }
    }

    fn fail(&mut self, why: String) -> SweepEvent {
        self.state = RunState::Failed(why.clone());
        SweepEvent::Failed { run: self.name.clone(), message: why }
    }
}
