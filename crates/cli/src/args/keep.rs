//! The options that keep a run's state at earlier times.

use clap::Args;
use ranvier_run::KeepRequest;

use super::values::{not_negative, positive};

// A fork or a replay then begins at the nearest kept state, and not at the run's start. None is kept by default, because each
// takes as much room as the last commit's, which is gigabytes with plastic synapses. Turn it on for a long run that you will
// perturb or look into afterwards (journal/kept-states.md).
#[derive(Debug, Args)]
pub struct KeepArgs {
    /// Keep the state at each multiple of this time, so that forks and replays can begin there
    #[arg(long, value_name = "MS", value_parser = positive, allow_negative_numbers = true)]
    pub keep_state_every: Option<f64>,
    /// Keep the state at these times
    #[arg(long, value_name = "MS,...", value_parser = not_negative, value_delimiter = ',', allow_negative_numbers = true)]
    pub keep_state_at: Vec<f64>,
}

impl From<KeepArgs> for KeepRequest {
    fn from(args: KeepArgs) -> Self {
        Self { every_ms: args.keep_state_every, at_ms: args.keep_state_at }
    }
}
