//! A machine whose ranks an MPI launcher started. It can neither add to them nor do without one.

use std::net::IpAddr;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;

use crate::{Error, Launch};

/// A machine that was only held up by the store has this many timeouts to come back before the job is ended.
const TIMEOUTS_TO_RETURN: u32 = 3;

/// What the first rank of a node has, to play the machine for all ranks there.
#[derive(Debug)]
pub struct Node {
    /// Whether it holds the job's first rank.
    pub is_first: bool,
    /// The fewest cores that the launcher has bound any of its ranks to.
    pub cores_a_rank: u32,
    /// What its ranks may use between them.
    pub(crate) cores: u32,
    /// How many nodes the job has.
    pub(crate) count: u32,
    /// Stands for the job and the node. Nothing listens there.
    pub(crate) ip: IpAddr,
    pub(crate) externals: Vec<ExternalRank>,
}

/// A rank that is running already, and waits for its setup.
#[derive(Debug)]
pub struct ExternalRank {
    pub socket: UnixStream,
    pub pid: u32,
}

impl Node {
    /// Takes the numbers of machines and ranks from the job.
    pub(crate) fn shape(&self, Launch { layout, cluster, .. }: &mut Launch) -> Result<(), Error> {
        let ranks = self.externals.len() as u32;
        if ![1, ranks].contains(&layout.ranks) || ![1, self.count].contains(&layout.machines) || cluster.spare
        {
            return Err(Error::Refused(format!(
                "under MPI the launcher decides, and it started {ranks} ranks here on one of {} nodes; \
                 leave out --ranks, --machines and --spare, and use `mpirun -n` or `srun -n`",
                self.count
            )));
        }
        (layout.ranks, layout.cores) = (ranks, Some(self.cores));
        (layout.machines, cluster.min_machines) = (self.count, self.count);
        Ok(())
    }
}

/// Ends when the run has lacked machines for too long. None can join an MPI job, so waiting only costs its hours.
pub async fn missing_nodes_error(mut lack: watch::Receiver<Option<String>>, timeout: Duration) -> Error {
    loop {
        lack.wait_for(Option::is_some).await.ok();
        tokio::select! {
            Ok(_) = lack.wait_for(Option::is_none) => continue,
            () = sleep(timeout * TIMEOUTS_TO_RETURN) => {}
        }
        if let Some(lack) = &*lack.borrow() {
            return Error::Job(format!("waited in vain {lack}"));
        }
    }
}
