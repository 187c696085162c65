//! The processes of a job find out who they are, and those of a node connect to its first.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::mem::ManuallyDrop;
use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener, UnixStream};

use mpi::Threading;
use mpi::collective::SystemOperation;
use mpi::environment::Universe;
use mpi::topology::SimpleCommunicator;
use mpi::traits::{Communicator, CommunicatorCollectives, Destination, Equivalence, Root, Source};
use nix::sched::{CpuSet, sched_getaffinity};
use nix::sys::socket::{getsockopt, sockopt::PeerCredentials};
use nix::unistd::{Pid, geteuid};
use ranvier_exchange::mpi::WorldRank;

use crate::local_ranks::{ExternalRank, MpiNode};
use crate::{Error, host};

/// The role of a process on its node.
pub struct NodeRole {
    /// The socket to the process that acts as the machine.
    pub socket: UnixStream,
    /// The node, if this process is the one to act as its machine.
    pub node: Option<MpiNode>,
}

/// Maps the addresses that machines publish to the processes of this job. The port is a rank's slot on its node.
pub struct AddressMap(HashMap<IpAddr, Vec<WorldRank>>);

impl AddressMap {
    pub fn find(&self, address: SocketAddr) -> Option<WorldRank> {
        self.0.get(&address.ip())?.get(usize::from(address.port())).copied()
    }
}

/// Initialises MPI.
pub fn initialise(tasks: Option<u32>, purpose: &str) -> Result<(Universe, AddressMap, NodeRole), Error> {
    host::raise_open_file_limit();
    let (universe, granted) = mpi::initialize_with_threading(Threading::Funneled)
        .ok_or_else(|| Error::Refused("MPI is already in use in this process".to_owned()))?;
    // Dropping the universe finalises MPI, which waits for all processes. One that fails here must not wait.
    let universe = ManuallyDrop::new(universe);
    if granted < Threading::Funneled {
        return Err(Error::Refused(format!(
            "this MPI library ({}) allows a process only one thread, and a rank has several; use one that \
             supports MPI_THREAD_FUNNELED, or start one copy on each node, with --transport tcp",
            library()
        )));
    }
    let world = universe.world();
    check(&world, tasks, purpose)?;

    let local = world.split_shared(world.rank());
    let job = from_first(&world, getrandom::u32().map_err(io::Error::from)?);
    let first = from_first(&local, world.rank());
    let mut nodes = HashMap::<_, Vec<_>>::new();
    for (first, process) in from_all(&world, first).into_iter().zip(0..) {
        nodes.entry(pseudo_address(job, first)).or_default().push(process);
    }

    let (socket, externals) = connect_to_first(&local, &format!("ranvier-{job:x}-{first}"))?;
    let (cores, cores_a_rank) = cores(&local)?;
    let (ip, count) = (pseudo_address(job, first), nodes.len() as u32);
    let node = (local.rank() == 0).then_some(MpiNode {
        is_first: first == 0,
        cores_a_rank,
        cores,
        job,
        count,
        ip,
        externals,
    });
    Ok((ManuallyDrop::into_inner(universe), AddressMap(nodes), NodeRole { socket, node }))
}

fn check(world: &SimpleCommunicator, tasks: Option<u32>, purpose: &str) -> Result<(), Error> {
    if let Some(tasks) = tasks.filter(|&tasks| tasks != world.size() as u32) {
        let library = library();
        return Err(Error::Refused(format!(
            "{tasks} copies were started, but MPI ({library}) joins {}; use the mpirun of that library, \
             or give srun the --mpi that suits it (see `srun --mpi=list`)",
            world.size()
        )));
    }
    let mut hasher = DefaultHasher::new();
    purpose.hash(&mut hasher);
    if from_all(world, hasher.finish()).iter().any(|&theirs| theirs != hasher.finish()) {
        return Err(Error::Refused(
            "the ranks of an MPI job make one run, but were given different ones; for a sweep use a job array"
                .to_owned(),
        ));
    }
    Ok(())
}

/// The name and version of the MPI library.
fn library() -> String {
    let description = mpi::environment::library_version().unwrap_or_default();
    description.split([',', '\n']).next().unwrap_or_default().to_owned()
}

/// An address that identifies a node of a job. It lies in the IPv6 block 100::/64, which is never routed.
fn pseudo_address(job: u32, first: WorldRank) -> IpAddr {
    Ipv6Addr::from_bits(0x100 << 112 | u128::from(job) << 32 | u128::from(first as u32)).into()
}

/// Gives each process a socket to the first, and the first the other ends, in the order of their slots.
fn connect_to_first(local: &SimpleCommunicator, name: &str) -> io::Result<(UnixStream, Vec<ExternalRank>)> {
    let address = net::SocketAddr::from_abstract_name(name)?;
    let listener = (local.rank() == 0).then(|| UnixListener::bind_addr(&address)).transpose()?;
    let (mut socket, mut externals) = (None, Vec::new());
    // One at a time, so that the order of connections tells who is who.
    for slot in 0..local.size() {
        if let Some(listener) = &listener {
            match slot {
                0 => socket = Some(UnixStream::connect_addr(&address)?),
                _ => local.process_at_rank(slot).send(&0u8),
            }
            externals.push(accept_own(listener)?);
        } else if slot == local.rank() {
            local.process_at_rank(0).receive::<u8>();
            socket = Some(UnixStream::connect_addr(&address)?);
        }
    }
    Ok((socket.expect("every process has a slot"), externals))
}

/// Accepts the next connection of this user's. Anybody on the node can connect to an abstract socket.
fn accept_own(listener: &UnixListener) -> io::Result<ExternalRank> {
    loop {
        let (socket, _) = listener.accept()?;
        let caller = getsockopt(&socket, PeerCredentials)?;
        if caller.uid() == geteuid().as_raw() {
            return Ok(ExternalRank { socket, pid: caller.pid() as u32 });
        }
    }
}

/// The cores that the node's processes may use between them, and the fewest that any one may.
fn cores(local: &SimpleCommunicator) -> io::Result<(u32, u32)> {
    let mask = sched_getaffinity(Pid::from_raw(0))?;
    let mine: Vec<u8> = (0..CpuSet::count()).map(|core| u8::from(mask.is_set(core) == Ok(true))).collect();
    let mut ours = vec![0u8; mine.len()];
    local.all_reduce_into(&mine[..], &mut ours[..], SystemOperation::max());
    let count = |cores: &[u8]| cores.iter().map(|&core| u32::from(core)).sum::<u32>();
    // If a process may use fewer cores than its affinity mask has, there is a CPU quota, which the processes share.
    let together = if host::cores() < count(&mine) { host::cores() } else { count(&ours) };
    Ok((together, from_all(local, host::cores()).into_iter().fold(together, u32::min)))
}

fn from_first<T: Equivalence>(among: &SimpleCommunicator, mut value: T) -> T {
    among.process_at_rank(0).broadcast_into(&mut value);
    value
}

fn from_all<T: Equivalence + Copy>(among: &SimpleCommunicator, value: T) -> Vec<T> {
    let mut all = vec![value; among.size() as usize];
    among.all_gather_into(&value, &mut all[..]);
    all
}
