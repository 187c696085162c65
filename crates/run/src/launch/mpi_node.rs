//! What is different for a machine that is a node of an MPI job.

use std::cell::Cell;
use std::time::{Duration, Instant};

use ranvier_epoch::Event;
use tokio::sync::watch;
use tokio::time::sleep;

use super::cluster::ClusterOptions;
use crate::Error;
use crate::local_ranks::MpiNode;
use crate::resources::LayoutRequest;

/// A machine that was only held up by the store has this many timeouts to come back before the job is ended.
const TIMEOUTS_TO_RETURN: u32 = 3;

/// Each node of a fork may have to compute a state again, and one may take so many times as long for that as another.
const SLOWEST_OPENING: u32 = 10;

/// Takes the numbers of machines and ranks from the job.
pub fn shape(node: &MpiNode, layout: &mut LayoutRequest, cluster: &mut ClusterOptions) -> Result<(), Error> {
    let ranks = node.externals.len() as u32;
    if ![1, ranks].contains(&layout.ranks) || ![1, node.count].contains(&layout.machines) || cluster.spare {
        return Err(Error::Refused(format!(
            "under MPI the launcher decides, and it started {ranks} ranks here on one of {} nodes; \
                 leave out --ranks, --machines and --spare, and use `mpirun -n` or `srun -n`",
            node.count
        )));
    }
    (layout.ranks, layout.cores) = (ranks, Some(node.cores));
    (layout.machines, cluster.min_machines) = (node.count, node.count);
    Ok(())
}

/// Watches for nodes that are missing. None can join an MPI job, so waiting for them only costs its hours.
pub struct Absence {
    lack: watch::Sender<Option<String>>,
    launched: Instant,
    /// How long this node took to open the run, until the job's first epoch.
    opening: Cell<Duration>,
}

impl Absence {
    pub fn new() -> Self {
        Self { lack: watch::Sender::default(), launched: Instant::now(), opening: Cell::default() }
    }

    pub fn see(&self, event: &Event) {
        match event {
            Event::Opened(_) => self.opening.set(self.launched.elapsed()),
            Event::Epoch { .. } => self.opening.set(Duration::ZERO),
            Event::Waiting(_) | Event::Resumed => {
                _ = self.lack.send_replace(event.lack_of_machines().map(str::to_owned))
            }
            _ => {}
        }
    }

    fn patience(&self, timeout: Duration) -> Duration {
        timeout * TIMEOUTS_TO_RETURN + self.opening.get() * SLOWEST_OPENING
    }

    /// Ends when the run has lacked machines for too long.
    pub async fn error(&self, timeout: Duration) -> Error {
        let mut lack = self.lack.subscribe();
        loop {
            lack.wait_for(Option::is_some).await.ok();
            tokio::select! {
                Ok(_) = lack.wait_for(Option::is_none) => continue,
                () = sleep(self.patience(timeout)) => {}
            }
            if let Some(lack) = &*lack.borrow() {
                return Error::Job(format!("waited in vain {lack}"));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_gets_longer_to_open_a_run_that_was_slow_to_open() {
        let second = Duration::from_secs(1);
        let absence = Absence { launched: Instant::now() - 5 * second, ..Absence::new() };
        assert_eq!(absence.patience(second), 3 * second);
        absence.see(&Event::Opened(Default::default()));
        assert!(absence.patience(second) >= 53 * second);
    }
}
