//! Frames over MPI, which brings a cluster's own fabric and shared memory.
//!
//! MPI reports no lost links: it ends the job. All calls are made by the thread that initialised it.

mod outbox;
mod patience;

use std::collections::HashMap;
use std::time::Duration;

use bytes::Bytes;
use mpi::collective::SystemOperation;
use mpi::environment::Universe;
use mpi::topology::SimpleCommunicator;
use mpi::traits::{Communicator, CommunicatorCollectives, Equivalence, Source};
use ranvier_plan::Rank;

use self::outbox::Outbox;
use self::patience::Patience;
pub use self::patience::Waker;
use crate::{LinkError, Transport};

/// A process's number in `MPI_COMM_WORLD`. Unlike its [`Rank`], no plan changes it.
pub type WorldRank = mpi::Rank;

/// Frames go in pieces that MPI libraries send eagerly, so that taking one never waits for its sender.
const PIECE_BYTES: usize = 4000;
/// The tag of a piece that more of its frame follows.
const MORE: mpi::Tag = 0;
/// The tag of a frame's last piece.
const LAST: mpi::Tag = 1;
/// The tag of an empty message whose sender only wants to know when it is received.
const MARK: mpi::Tag = 2;

/// A process's end of all its links. It outlives epochs.
pub struct Endpoint {
    world: SimpleCommunicator,
    outbox: Outbox,
    /// The pieces so far of frames that are still coming.
    partial: HashMap<WorldRank, Vec<u8>>,
    /// Frames from peers that are in a later epoch already.
    early: Vec<(u64, WorldRank, Vec<u8>)>,
    piece: Box<[u8]>,
    frames_received: i64,
    waker: Waker,
    /// Last, because dropping it finalises MPI.
    _universe: Universe,
}

impl Endpoint {
    /// Takes over MPI, on the thread that initialised it. All processes must call this together.
    pub fn new(mut universe: Universe) -> Self {
        Self {
            world: universe.world(),
            outbox: Outbox::new(&mut universe),
            partial: HashMap::new(),
            early: Vec::new(),
            piece: vec![0; PIECE_BYTES].into(),
            frames_received: 0,
            waker: Waker::of_this_thread(),
            _universe: universe,
        }
    }

    /// Lets another thread end a wait for frames.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }

    /// The links of one epoch. Set `spin` if no other process wants this core.
    pub fn connect(&mut self, epoch: u64, peers: &[(Rank, WorldRank)], spin: bool) -> Mpi<'_> {
        let processes = peers.iter().copied().collect();
        let ranks = peers.iter().map(|&(rank, process)| (process, rank)).collect();
        Mpi { endpoint: self, epoch, processes, ranks, spin }
    }

    /// Waits until every process has called this and no frame is under way, and finalises MPI.
    pub fn close(mut self) {
        let mut under_way = 1i64;
        while under_way != 0 {
            let mine = self.outbox.frames_sent() - self.frames_received;
            mpi::request::scope(|scope| {
                let sum = SystemOperation::sum();
                let mut sum = self.world.immediate_all_reduce_into(scope, &mine, &mut under_way, sum);
                let patience = Patience::new(Duration::MAX, false);
                while let Err(unfinished) = sum.test() {
                    sum = unfinished;
                    self.poll(&mut |_, _, _| ());
                    patience.pause();
                }
            });
        }
        // A mark follows the frames that it stands for, so the last ones may still have to be received.
        while !self.outbox.is_settled() {
            self.poll(&mut |_, _, _| ());
        }
        let mut barrier = self.world.immediate_barrier();
        while let Err(unfinished) = barrier.test() {
            barrier = unfinished;
            self.poll(&mut |_, _, _| ());
        }
    }

    /// Sends what was held back, and gives `each` the frames that have arrived, with their epochs.
    fn poll(&mut self, each: &mut impl FnMut(u64, WorldRank, &[u8])) {
        self.outbox.flush(&self.world);
        while let Some((message, status)) = self.world.any_process().immediate_matched_probe() {
            let (from, length) = (status.source_rank(), status.count(u8::equivalent_datatype()));
            let piece = &mut self.piece[..length as usize];
            message.matched_receive_into(piece);
            match status.tag() {
                MORE => self.partial.entry(from).or_default().extend_from_slice(piece),
                LAST => {
                    let mut joined = self.partial.remove(&from);
                    joined.iter_mut().for_each(|joined| joined.extend_from_slice(piece));
                    let whole = joined.as_deref().unwrap_or(piece);
                    let (epoch, frame) = whole.split_first_chunk().expect("the outbox writes an epoch first");
                    self.frames_received += 1;
                    each(u64::from_le_bytes(*epoch), from, frame);
                }
                _ => {}
            }
        }
    }
}

/// One rank's links for one epoch.
pub struct Mpi<'a> {
    endpoint: &'a mut Endpoint,
    epoch: u64,
    processes: HashMap<Rank, WorldRank>,
    ranks: HashMap<WorldRank, Rank>,
    spin: bool,
}

impl Mpi<'_> {
    /// Hands over this epoch's frames, keeps those of later ones and drops the rest. Says if there were any.
    fn poll(&mut self, each: &mut dyn FnMut(Rank, &[u8])) -> bool {
        let (mut heard, mut later) = (false, Vec::new());
        let mut sort = |epoch: u64, from, frame: &[u8]| {
            if epoch == self.epoch {
                heard = true;
                each(self.ranks[&from], frame);
            } else if epoch > self.epoch {
                later.push((epoch, from, frame.to_vec()));
            }
        };
        for (epoch, from, frame) in self.endpoint.early.extract_if(.., |(epoch, ..)| *epoch <= self.epoch) {
            sort(epoch, from, &frame);
        }
        self.endpoint.poll(&mut sort);
        self.endpoint.early.append(&mut later);
        heard
    }
}

impl Transport for Mpi<'_> {
    fn send(&mut self, to: Rank, frame: Bytes) -> Result<(), LinkError> {
        let Endpoint { outbox, world, .. } = self.endpoint;
        outbox.send(world, self.processes[&to], self.epoch, frame);
        Ok(())
    }

    fn receive(&mut self, wait: Duration, each: &mut dyn FnMut(Rank, &[u8])) -> Result<(), LinkError> {
        // A probe that finds nothing is what makes Open MPI look at its queues, and only the next one tells.
        if self.poll(each) || self.poll(each) || wait.is_zero() {
            return Ok(());
        }
        let patience = Patience::new(wait, self.spin);
        while !self.endpoint.waker.was_woken() && patience.pause() && !self.poll(each) && !self.poll(each) {}
        Ok(())
    }
}
