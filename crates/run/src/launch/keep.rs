//! The times at which a launch is asked to keep the run's state.

use std::collections::BTreeSet;

use ranvier_model::Network;
use ranvier_store::{KeepSchedule, LogSummary};

use crate::Error;

/// When to keep the state, so that forks and replays can begin there.
#[derive(Clone, Debug, Default)]
pub struct KeepRequest {
    /// At each multiple of this time.
    pub every_ms: Option<f64>,
    /// At these times, in any order.
    pub at_ms: Vec<f64>,
}

impl KeepRequest {
    /// Fails unless all times are on the grid.
    pub fn schedule(&self, network: &Network) -> Result<KeepSchedule, Error> {
        let every = self.every_ms.map(|ms| network.whole_steps("--keep-state-every", ms)).transpose()?;
        if every == Some(0) {
            let least = format!("give --keep-state-every at least one step, {} ms", network.dt_ms);
            return Err(Error::Refused(least));
        }
        let at = self.at_ms.iter().map(|&ms| network.whole_steps("--keep-state-at", ms));
        Ok(KeepSchedule { every, at: at.collect::<Result<BTreeSet<_>, _>>()?.into_iter().collect() })
    }
}

/// A warning if the run of `log` has passed a step of the `schedule` without keeping its state, as under an earlier launch.
pub(super) fn missed_states(schedule: &KeepSchedule, log: &LogSummary) -> Option<String> {
    let passed = schedule.within(log.header().start()..log.committed());
    let mut missed = passed.filter(|&step| !log.kept_states().contains(step));
    let first_ms = log.header().time_grid().ms(missed.next()?);
    let others = match missed.count() {
        0 => String::new(),
        count => format!(" and at {count} more of the times that are asked for"),
    };
    Some(format!(
        "an earlier launch has not kept the state at {first_ms} ms{others}, so a fork or a replay from there computes it again"
    ))
}
