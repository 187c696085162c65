//! Frames over MPI, which brings a cluster's own fabric.
//!
//! MPI reports no lost links: it ends the job. Only damage loses one here. All calls are made by the thread that initialised it.

mod backoff;
mod links;
mod piece;
mod send_queue;

use std::time::Instant;

use mpi::environment::Universe;
use mpi::topology::SimpleCommunicator;
use mpi::traits::{Communicator, CommunicatorCollectives, Equivalence, Source};
use ranvier_plan::Rank;

use self::backoff::Backoff;
pub use self::backoff::Waker;
pub use self::links::Mpi;
use self::piece::{PIECE_BYTES, Piece};
use self::send_queue::SendQueue;
pub use self::send_queue::WorldRank;

/// A process's end of all its links. It outlives epochs.
pub struct Endpoint {
    world: SimpleCommunicator,
    send_queue: SendQueue,
    /// What has come from peers that are in a later epoch already.
    early: Vec<(WorldRank, Piece<'static>)>,
    message: Box<[u8]>,
    shares_memory: bool,
    waker: Waker,
    /// Last, because dropping it finalises MPI.
    _universe: Universe,
}

impl Endpoint {
    /// Takes over MPI, on the thread that initialised it. All processes must call this together.
    pub fn new(mut universe: Universe) -> Self {
        Self {
            world: universe.world(),
            send_queue: SendQueue::new(&mut universe),
            early: Vec::new(),
            message: vec![0; PIECE_BYTES].into(),
            shares_memory: true,
            waker: Waker::of_this_thread(),
            _universe: universe,
        }
    }

    /// Lets another thread end a wait for frames.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// Whether later epochs may bypass MPI within a node, through shared memory of their own. By default they do.
    pub fn set_shared_memory(&mut self, shares_memory: bool) {
        self.shares_memory = shares_memory;
    }

    /// The links of one epoch. Set `spin` if no other process wants this core.
    pub fn connect(&mut self, epoch: u64, peers: &[(Rank, WorldRank)], spin: bool) -> Mpi<'_> {
        Mpi::new(self, epoch, peers, spin)
    }

    /// Waits until every process has called this and no frame is under way, and finalises MPI.
    ///
    /// Each goes to the barrier once marks have shown that nothing of its own is still to arrive. Counting the pieces
    /// instead would wait for ever for one that was lost.
    pub fn close(mut self) {
        self.poll_until(|send_queue, world| {
            send_queue.mark_all(world);
            send_queue.is_settled()
        });
        let mut barrier = Some(self.world.immediate_barrier());
        self.poll_until(|_, _| {
            barrier = barrier.take().and_then(|open| open.test().err());
            barrier.is_none()
        });
    }

    /// Drops all that arrives meanwhile.
    fn poll_until(&mut self, mut is_done: impl FnMut(&mut SendQueue, &SimpleCommunicator) -> bool) {
        let (mut backoff, began) = (Backoff::new(false), Instant::now());
        while !is_done(&mut self.send_queue, &self.world) {
            self.poll(&mut |_, _| ());
            backoff.pause(began, Instant::now());
        }
    }

    /// Sends what was held back, and gives `each` the pieces that have arrived, or `None` for one that is damaged.
    fn poll(&mut self, each: &mut impl FnMut(WorldRank, Option<Piece>)) {
        self.send_queue.flush(&self.world);
        while let Some((matched, status)) = self.world.any_process().immediate_matched_probe() {
            let message = &mut self.message[..status.count(u8::equivalent_datatype()) as usize];
            matched.matched_receive_into(message);
            // Only a mark is empty.
            if !message.is_empty() {
                each(status.source_rank(), Piece::decode(message));
            }
        }
    }
}
