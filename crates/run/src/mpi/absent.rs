//! What a build without MPI says when it is asked for it.

use std::time::Duration;

use crate::Error;
use crate::local_ranks::MpiNode;

/// This build has no MPI, so there is no such job.
pub enum MpiJob {}

impl MpiJob {
    /// Says how to get a build that can.
    pub fn join(
        _tasks: Option<u32>,
        _purpose: &str,
        _timeout: Option<Duration>,
    ) -> Result<(Self, Option<MpiNode>), Error> {
        Err(Error::Refused(
            "this build has no MPI; with `mpicc` on the PATH, `cargo install --path crates/cli --features mpi` \
             makes one that has. Or start one copy on each node, with --transport tcp"
                .to_owned(),
        ))
    }

    /// Cannot be reached.
    pub fn leave(self) -> Result<(), Error> {
        match self {}
    }
}
