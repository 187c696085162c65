//! A machine whose ranks an MPI launcher started. It can neither add to them nor do without one.

use std::net::IpAddr;
use std::os::unix::net::UnixStream;

/// A node of an MPI job. The process of its first rank holds this, and acts as the machine for all ranks there.
#[derive(Debug)]
pub struct MpiNode {
    /// Whether it holds the job's first rank.
    pub is_first: bool,
    /// The fewest cores that the launcher has bound any of its ranks to.
    pub cores_a_rank: u32,
    /// The number of cores that its ranks may use between them.
    pub(crate) cores: u32,
    /// Tells its job from any other.
    pub(crate) job: u32,
    /// How many nodes the job has.
    pub(crate) count: u32,
    /// A made-up address that identifies the job and the node. Nothing listens there.
    pub(crate) ip: IpAddr,
    pub(crate) externals: Vec<ExternalRank>,
}

/// A rank that is running already, and waits for its setup.
#[derive(Debug)]
pub struct ExternalRank {
    pub socket: UnixStream,
    pub pid: u32,
}
