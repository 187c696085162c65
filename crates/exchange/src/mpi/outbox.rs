//! Sends that never block.
//!
//! MPI copies a buffered send and returns, so no frame has to outlive a request. But it ends the job if its buffer
//! overflows, and does not say how full that is. So we count, and learn what has arrived from *marks*: empty
//! synchronous sends, which complete once the peer has received all that went before.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use mpi::environment::Universe;
use mpi::request::{Request, StaticScope};
use mpi::topology::SimpleCommunicator;
use mpi::traits::{Communicator, Destination};

use super::{LAST, MARK, MORE, PIECE_BYTES, WorldRank};

/// With this much not known to have arrived, frames are held back.
const CREDIT_BYTES: usize = 8 << 20;
/// Leaves room for one frame too many, and for fragmentation. Pages that MPI never touches cost nothing.
const BUFFER_BYTES: usize = 8 * CREDIT_BYTES;
/// More than any library's `MPI_BSEND_OVERHEAD`.
const OVERHEAD_BYTES: usize = 256;

pub struct Outbox {
    held: VecDeque<(WorldRank, u64, Bytes)>,
    /// What each peer was sent since its last mark.
    unmarked: HashMap<WorldRank, usize>,
    unmarked_bytes: usize,
    /// Each with the bytes that it stands for.
    marks: Vec<(Request<'static, [u8]>, usize)>,
    scratch: Vec<u8>,
    frames_sent: i64,
}

impl Outbox {
    pub fn new(universe: &mut Universe) -> Self {
        universe.set_buffer_size(BUFFER_BYTES);
        Self {
            held: VecDeque::new(),
            unmarked: HashMap::new(),
            unmarked_bytes: 0,
            marks: Vec::new(),
            scratch: Vec::new(),
            frames_sent: 0,
        }
    }

    pub fn send(&mut self, world: &SimpleCommunicator, to: WorldRank, epoch: u64, frame: Bytes) {
        self.frames_sent += 1;
        self.held.push_back((to, epoch, frame));
        self.flush(world);
    }

    /// Sends as many of the held frames as there is credit for.
    pub fn flush(&mut self, world: &SimpleCommunicator) {
        let open = self.marks.drain(..).filter_map(|(mark, bytes)| Some((mark.test().err()?, bytes)));
        self.marks = open.collect();
        let marked_bytes: usize = self.marks.iter().map(|(_, bytes)| bytes).sum();
        while marked_bytes + self.unmarked_bytes < CREDIT_BYTES
            && let Some((to, epoch, frame)) = self.held.pop_front()
        {
            self.write(world, to, epoch, &frame);
        }
        if self.unmarked_bytes >= CREDIT_BYTES / 2 {
            self.unmarked_bytes = 0;
            self.marks.extend(self.unmarked.drain().map(|(to, bytes)| {
                let peer = world.process_at_rank(to);
                (peer.immediate_synchronous_send_with_tag(StaticScope, &[][..], MARK), bytes)
            }));
        }
    }

    /// Counts those that are held back too.
    pub fn frames_sent(&self) -> i64 {
        self.frames_sent
    }

    pub fn is_settled(&self) -> bool {
        self.held.is_empty() && self.marks.is_empty()
    }

    fn write(&mut self, world: &SimpleCommunicator, to: WorldRank, epoch: u64, frame: &[u8]) {
        self.scratch.clear();
        self.scratch.extend_from_slice(&epoch.to_le_bytes());
        self.scratch.extend_from_slice(frame);
        let pieces = self.scratch.chunks(PIECE_BYTES);
        let count = pieces.len();
        for (piece, number) in pieces.zip(1..) {
            world.process_at_rank(to).buffered_send_with_tag(piece, if number < count { MORE } else { LAST });
        }
        let bytes = self.scratch.len() + count * OVERHEAD_BYTES;
        *self.unmarked.entry(to).or_default() += bytes;
        self.unmarked_bytes += bytes;
    }
}
