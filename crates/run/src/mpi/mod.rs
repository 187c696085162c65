//! A rank in a process that `mpirun` or `srun` started.
//!
//! MPI carries only spikes and moving neurons. The first rank of each node also acts as the machine, and commands the
//! others through local sockets, as it would its children. So one thread makes all MPI calls, and a rank that builds,
//! computes or hangs inside MPI is still watched from outside.

mod bootstrap;
mod main_thread;

use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ranvier_epoch::{Assignment, Listeners, Timeouts};
use ranvier_exchange::mpi::{Endpoint, Waker};
use ranvier_plan::{Rank, Routes};

use self::bootstrap::{AddressMap, NodeRole};
use self::main_thread::watch_main_thread;
use crate::control::Setup;
use crate::local_ranks::{MpiNode, serve_as_external_rank};
use crate::rank::{Fabric, Links, RankContext, RankThreads, serve};
use crate::{Error, host};

/// How long a rank that is done waits for the others, whose machines may still be committing or collecting.
const FINALISE_TIMEOUT: Duration = Duration::from_secs(60);

/// For how many timeouts the processes of a job may try to meet. A large job may need minutes.
const TIMEOUTS_TO_MEET: u32 = 128;

/// How often a rank that is being built checks whether it is still wanted.
const DISMISSAL_POLL: Duration = Duration::from_millis(50);

/// This process's part in an MPI job. If it ends without [leaving](Self::leave), the launcher ends the job.
pub struct MpiJob {
    control: JoinHandle<Result<(), Error>>,
    finalised: mpsc::Receiver<()>,
}

impl MpiJob {
    /// Meets the other processes, which must be `tasks` in all and have the same `purpose`, and begins to serve as
    /// a rank. The one that is given its [`Node`] must launch the machine.
    ///
    /// From then on the process ends if the calling thread stays away from its runtime for many a `timeout`.
    pub fn join(
        tasks: Option<u32>,
        purpose: &str,
        timeout: Option<Duration>,
    ) -> Result<(Self, Option<MpiNode>), Error> {
        let (role_sender, role) = mpsc::channel();
        let (context_sender, context) = mpsc::channel();
        let (finalise, finalised) = mpsc::channel();
        let purpose = purpose.to_owned();
        thread::Builder::new().name("rank".to_owned()).spawn(move || {
            run_mpi_thread(tasks, &purpose, &role_sender, &context).and_then(|()| finalise.send(()).ok());
        })?;
        let timeout = timeout.unwrap_or(Timeouts::default().store);
        let (NodeRole { socket, node }, waker) = await_meeting(&role, timeout)??;
        watch_main_thread(timeout)?;
        let start = move |setup: Setup| {
            let listeners = Listeners { ip: setup.ip, ports: vec![setup.slots.start as u16] };
            let (rank, context) = RankThreads::new(setup, listeners, Box::new(move || waker.wake()))?;
            context_sender.send(context).ok();
            Ok(rank)
        };
        let control = thread::Builder::new()
            .name("control".to_owned())
            .spawn(|| serve_as_external_rank(socket, start))?;
        Ok((Self { control, finalised }, node))
    }

    /// Waits until the machine lets this rank go, and then for the whole job to end cleanly. This blocks, so
    /// it is not for the thread that has joined.
    pub fn leave(self) -> Result<(), Error> {
        self.control.join().map_err(|_| crashed())??;
        self.finalised
            .recv_timeout(FINALISE_TIMEOUT)
            .map_err(|_| Error::Job("some ranks did not finalise MPI".to_owned()))
    }
}

/// MPI waits for ever for a process that never comes. The timeouts are counted one by one, so that a job which was
/// suspended loses only one of them.
fn await_meeting<T>(outcome: &mpsc::Receiver<T>, timeout: Duration) -> Result<T, Error> {
    for _ in 0..TIMEOUTS_TO_MEET {
        match outcome.recv_timeout(timeout) {
            Err(RecvTimeoutError::Timeout) => {}
            outcome => return outcome.map_err(|_| crashed()),
        }
    }
    Err(Error::Job(format!(
        "on {}, MPI has not brought the ranks together in {:.0?}; check the nodes and the fabric, or give a longer \
         --timeout if MPI needs more time to start",
        host::name(),
        timeout * TIMEOUTS_TO_MEET
    )))
}

/// The main function of the one thread that calls MPI.
fn run_mpi_thread(
    tasks: Option<u32>,
    purpose: &str,
    role_sender: &mpsc::Sender<Result<(NodeRole, Waker), Error>>,
    context: &mpsc::Receiver<RankContext>,
) -> Option<()> {
    let (universe, directory, role) = match bootstrap::initialise(tasks, purpose) {
        Ok(joined) => joined,
        Err(error) => return role_sender.send(Err(error)).ok(),
    };
    let mut fabric = MpiFabric { endpoint: Endpoint::new(universe), directory };
    role_sender.send(Ok((role, fabric.endpoint.waker()))).ok();
    if let Ok(mut context) = context.recv() {
        serve(&mut context, &mut fabric);
    }
    fabric.endpoint.close();
    Some(())
}

fn crashed() -> Error {
    Error::Job("a rank crashed; please report this bug".to_owned())
}

struct MpiFabric {
    endpoint: Endpoint,
    directory: AddressMap,
}

impl Fabric for MpiFabric {
    const RESTARTS: bool = false;

    fn connect(
        &mut self,
        setup: &Setup,
        assignment: &Assignment,
        _routes: &Routes,
        peers: &[Rank],
    ) -> Result<Links<'_>, String> {
        self.endpoint.set_shared_memory(setup.shared_memory);
        let find = |&peer: &Rank| Some((peer, self.directory.find(assignment.addresses[peer as usize])?));
        let peers: Vec<_> = peers.iter().map(find).collect::<Option<_>>().ok_or(
            "machines from outside this MPI job take part in the same run; stop them, or use another store",
        )?;
        Ok(Links::Inline(Box::new(self.endpoint.connect(
            assignment.epoch,
            &peers,
            setup.resources.own_cores,
        ))))
    }

    /// No process of the job can end cleanly until this thread has finalised MPI. A build cannot be
    /// interrupted, so it gets a thread of its own, which a dismissed rank leaves behind.
    fn build<T: Send + 'static>(
        &self,
        build: impl FnOnce() -> T + Send + 'static,
        is_dismissed: impl Fn() -> bool,
    ) -> Option<T> {
        let (done, built) = mpsc::channel();
        thread::Builder::new().name("build".to_owned()).spawn(move || done.send(build()).ok()).ok()?;
        loop {
            match built.recv_timeout(DISMISSAL_POLL) {
                Err(RecvTimeoutError::Timeout) if !is_dismissed() => {}
                outcome => return outcome.ok(),
            }
        }
    }
}
