//! Sends that never block.
//!
//! MPI copies a buffered send and returns, so no frame has to outlive a request. But it ends the job if its buffer
//! overflows, and does not say how full that is. So we count, and learn what has arrived from *marks*: empty
//! synchronous sends, which complete once the peer has received all that went before.
//!
//! Each peer has its own queue, and some credit that no other peer can use up. So a peer that does not receive
//! holds up only the frames that are meant for it.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use mpi::environment::Universe;
use mpi::request::{Request, StaticScope};
use mpi::topology::SimpleCommunicator;
use mpi::traits::{Communicator, CommunicatorCollectives, Destination};

use super::piece::{BODY_BYTES, Piece, PieceKind};

/// A process's number in `MPI_COMM_WORLD`. Unlike its rank, no plan changes it.
pub type WorldRank = mpi::Rank;

/// The tag of a [`Piece`].
const PIECE: mpi::Tag = 0;
/// The tag of an empty message whose sender only wants to know when it is received.
const MARK: mpi::Tag = 1;

/// A peer may always be sent this much that is not known to have arrived.
const OWN_CREDIT_BYTES: usize = 16 << 10;
/// It may be sent more while all peers together have less than this in flight.
const SHARED_CREDIT_BYTES: usize = 8 << 20;
/// The most for one peer, so that a few slow ones leave shared credit for the rest.
const MOST_CREDIT_BYTES: usize = SHARED_CREDIT_BYTES / 8;
/// MPI's buffer is this many times all credit, for fragmentation. Pages that MPI never touches cost nothing.
const BUFFER_OVER_CREDIT: usize = 8;
/// More than any library's `MPI_BSEND_OVERHEAD`.
const OVERHEAD_BYTES: usize = 256;

/// Within a node, Open MPI passes messages through a ring of 4 KiB for each pair of processes, and even a buffered
/// send waits while that is full. So we count its bytes too, and leave a quarter for marks and their answers.
const RING_CREDIT_BYTES: usize = 3 << 10;
/// A message up to this long lies in the ring. A longer one lies elsewhere, and only its header counts.
const LONGEST_IN_RING_BYTES: usize = 1 << 10;
const RING_HEADER_BYTES: usize = 48;

pub struct SendQueue {
    peers: HashMap<WorldRank, PeerQueue>,
    /// The peers that have frames held back.
    backlog: Vec<WorldRank>,
    /// Over all peers, what is not known to have arrived.
    in_flight_bytes: usize,
    /// The part of that which no mark follows yet.
    unmarked_bytes: usize,
    /// Each with its peer, and what it stands for.
    marks: Vec<(Request<'static, [u8]>, WorldRank, BufferUse)>,
    scratch: Vec<u8>,
}

#[derive(Default)]
struct PeerQueue {
    /// Frames that are not sent to their end, each with its epoch and the kind of its last piece.
    held: VecDeque<(u64, PieceKind, Bytes)>,
    /// How much of the first of them is sent.
    offset: usize,
    /// The epoch of the last piece that was sent, and how many that epoch has had.
    numbering: (u64, u32),
    is_on_this_node: bool,
    in_flight: BufferUse,
    unmarked: BufferUse,
}

/// What some messages take up until they are received.
#[derive(Clone, Copy, Default)]
struct BufferUse {
    bytes: usize,
    ring_bytes: usize,
}

impl PeerQueue {
    fn has_credit(&self, has_shared_credit: bool) -> bool {
        let credit_bytes = if has_shared_credit { MOST_CREDIT_BYTES } else { OWN_CREDIT_BYTES };
        self.in_flight.bytes < credit_bytes
            && self.in_flight.ring_bytes < RING_CREDIT_BYTES - LONGEST_IN_RING_BYTES
    }

    /// Counts a message of this length, and gives the bytes that it takes in MPI's buffer.
    fn charge(&mut self, length: usize) -> usize {
        let in_ring = if length <= LONGEST_IN_RING_BYTES { length } else { 0 };
        let ring_bytes = if self.is_on_this_node { RING_HEADER_BYTES + in_ring } else { 0 };
        for load in [&mut self.in_flight, &mut self.unmarked] {
            load.bytes += length + OVERHEAD_BYTES;
            load.ring_bytes += ring_bytes;
        }
        length + OVERHEAD_BYTES
    }

    /// Marks go out well before the credit is used up, so that it is back in time.
    fn is_mark_due(&self) -> bool {
        self.unmarked.bytes >= MOST_CREDIT_BYTES / 4 || self.unmarked.ring_bytes >= RING_CREDIT_BYTES / 3
    }
}

impl SendQueue {
    /// All processes of the job must call this together.
    pub fn new(universe: &mut Universe) -> Self {
        let world = universe.world();
        let node = world.split_shared(world.rank());
        let mut neighbours = vec![0; node.size() as usize];
        node.all_gather_into(&world.rank(), &mut neighbours[..]);
        let neighbour = |process| (process, PeerQueue { is_on_this_node: true, ..PeerQueue::default() });

        let credit_bytes = SHARED_CREDIT_BYTES + world.size() as usize * OWN_CREDIT_BYTES;
        universe.set_buffer_size((BUFFER_OVER_CREDIT * credit_bytes).min(i32::MAX as usize));
        Self {
            peers: neighbours.into_iter().map(neighbour).collect(),
            backlog: Vec::new(),
            in_flight_bytes: 0,
            unmarked_bytes: 0,
            marks: Vec::new(),
            scratch: Vec::new(),
        }
    }

    pub fn send(&mut self, world: &SimpleCommunicator, to: WorldRank, epoch: u64, frame: Bytes) {
        self.hold(world, to, epoch, PieceKind::Last, frame);
    }

    pub fn echo(&mut self, world: &SimpleCommunicator, to: WorldRank, epoch: u64) {
        self.hold(world, to, epoch, PieceKind::Echo, Bytes::new());
    }

    fn hold(&mut self, world: &SimpleCommunicator, to: WorldRank, epoch: u64, end: PieceKind, frame: Bytes) {
        let held = &mut self.peers.entry(to).or_default().held;
        held.push_back((epoch, end, frame));
        if held.len() == 1 && !self.send_held(world, to) {
            self.backlog.push(to);
        }
    }

    /// Takes back the credit for what has arrived, and spends it on the frames that are held.
    pub fn flush(&mut self, world: &SimpleCommunicator) {
        for (mark, to, load) in std::mem::take(&mut self.marks) {
            match mark.test() {
                Err(open) => self.marks.push((open, to, load)),
                Ok(_) => {
                    let in_flight = &mut self.peers.entry(to).or_default().in_flight;
                    in_flight.bytes -= load.bytes;
                    in_flight.ring_bytes -= load.ring_bytes;
                    self.in_flight_bytes -= load.bytes;
                }
            }
        }
        let mut backlog = std::mem::take(&mut self.backlog);
        backlog.retain(|&to| !self.send_held(world, to));
        self.backlog = backlog;
        // Many peers that are each sent little must not sit on the shared credit.
        if self.unmarked_bytes >= SHARED_CREDIT_BYTES / 2 {
            self.mark_all(world);
        }
    }

    /// Asks when all that was sent so far has arrived.
    pub fn mark_all(&mut self, world: &SimpleCommunicator) {
        if self.unmarked_bytes > 0 {
            for to in self.peers.keys().copied().collect::<Vec<_>>() {
                self.mark(world, to);
            }
        }
    }

    pub fn is_on_this_node(&self, process: WorldRank) -> bool {
        self.peers.get(&process).is_some_and(|peer| peer.is_on_this_node)
    }

    pub fn is_settled(&self) -> bool {
        self.backlog.is_empty() && self.marks.is_empty()
    }

    /// Sends a peer as many pieces as it has credit for, and tells whether that was all.
    fn send_held(&mut self, world: &SimpleCommunicator, to: WorldRank) -> bool {
        let peer = self.peers.entry(to).or_default();
        while let Some(&(epoch, last_kind, ref frame)) = peer.held.front()
            && peer.has_credit(self.in_flight_bytes < SHARED_CREDIT_BYTES)
        {
            let end = frame.len().min(peer.offset + BODY_BYTES);
            let kind = if end < frame.len() { PieceKind::More } else { last_kind };
            let number = if peer.numbering.0 == epoch { peer.numbering.1 } else { 0 };
            Piece { epoch, number, kind, body: frame[peer.offset..end].into() }.encode(&mut self.scratch);
            world.process_at_rank(to).buffered_send_with_tag(&self.scratch[..], PIECE);

            peer.numbering = (epoch, number.wrapping_add(1));
            peer.offset = end;
            if kind != PieceKind::More {
                peer.held.pop_front();
                peer.offset = 0;
            }
            let bytes = peer.charge(self.scratch.len());
            self.in_flight_bytes += bytes;
            self.unmarked_bytes += bytes;
        }
        let is_all_sent = peer.held.is_empty();
        if !is_all_sent || peer.is_mark_due() {
            self.mark(world, to);
        }
        is_all_sent
    }

    /// Asks when all that a peer was sent so far has arrived.
    fn mark(&mut self, world: &SimpleCommunicator, to: WorldRank) {
        let load = std::mem::take(&mut self.peers.entry(to).or_default().unmarked);
        if load.bytes > 0 {
            self.unmarked_bytes -= load.bytes;
            let mark =
                world.process_at_rank(to).immediate_synchronous_send_with_tag(StaticScope, &[][..], MARK);
            self.marks.push((mark, to, load));
        }
    }
}
