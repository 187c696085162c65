//! One rank's links for one epoch.
//!
//! Within a node most frames go through our own shared memory, at a fraction of what MPI takes to buffer and match a
//! message. The first frame to each peer is the offer of a ring, or is empty if there is none.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ranvier_plan::Rank;

use super::backoff::Backoff;
use super::piece::{Joiner, Piece, damaged};
use super::{Endpoint, WorldRank};
use crate::shared_memory::{LARGEST_RING_BYTES, Rings, SharedSegment};
use crate::{LinkError, Transport};

/// While all frames come through shared memory, MPI is only called this often, to answer the peers' marks.
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// One rank's links for one epoch.
pub struct Mpi<'a> {
    endpoint: &'a mut Endpoint,
    epoch: u64,
    /// Ascending by peer.
    links: Vec<MpiLink>,
    link_of: HashMap<WorldRank, usize>,
    /// The indices of the links that have rings.
    shared_links: Vec<usize>,
    /// Peers can only map it while it is open.
    _segment: Option<SharedSegment>,
    scratch: Box<[u8]>,
    backoff: Backoff,
    next_poll: Instant,
    unreported: VecDeque<LinkError>,
}

struct MpiLink {
    peer: Rank,
    process: WorldRank,
    state: MpiLinkState,
    rings: Option<Rings>,
    joiner: Joiner,
}

#[derive(PartialEq)]
enum MpiLinkState {
    AwaitingOffer,
    Open,
    /// It wrote garbage to its ring, or one of its messages was damaged.
    Lost,
}

impl<'a> Mpi<'a> {
    pub(super) fn new(
        endpoint: &'a mut Endpoint,
        epoch: u64,
        peers: &[(Rank, WorldRank)],
        spin: bool,
    ) -> Self {
        let Endpoint { send_queue, world, shares_memory, .. } = endpoint;
        let mut peers = peers.to_vec();
        peers.sort_unstable();
        let local = peers.iter().filter(|&&(_, process)| send_queue.is_on_this_node(process)).count();
        let segment = shares_memory.then(|| SharedSegment::if_possible(local, peers.len())).flatten();
        let (mut links, mut shared_links) = (Vec::new(), Vec::new());
        for (index, &(peer, process)) in peers.iter().enumerate() {
            let segment = segment.as_ref().filter(|_| send_queue.is_on_this_node(process));
            let rings = segment.and_then(|segment| Rings::new(segment, shared_links.len()));
            shared_links.extend(rings.is_some().then_some(index));
            let offer = rings.as_ref().map(|rings| rings.offer.clone());
            send_queue.send(world, process, epoch, offer.unwrap_or_default().into());
            let state = MpiLinkState::AwaitingOffer;
            links.push(MpiLink { peer, process, state, rings, joiner: Joiner::default() });
        }
        Self {
            endpoint,
            epoch,
            links,
            link_of: peers.iter().map(|&(_, process)| process).zip(0..).collect(),
            shared_links,
            _segment: segment,
            scratch: vec![0; LARGEST_RING_BYTES].into(),
            backoff: Backoff::new(spin),
            next_poll: Instant::now(),
            unreported: VecDeque::new(),
        }
    }

    /// Hands over the frames that have arrived by either way, and says if there were any.
    fn poll(&mut self, now: Instant, each: &mut dyn FnMut(Rank, &[u8])) -> Result<bool, LinkError> {
        let mut has_frames = false;
        let each = &mut |peer, frame: &[u8]| {
            has_frames = true;
            each(peer, frame);
        };
        let mut needs_mpi =
            self.shared_links.len() < self.links.len() || !self.endpoint.send_queue.is_settled();
        // Counting has no branch, so the cache lines that peers have written are all fetched at once.
        if self.shared_links.iter().filter(|&&index| !self.links[index].is_idle()).count() > 0 {
            for &index in &self.shared_links {
                needs_mpi |= self.links[index].read_ring(&mut self.scratch, each)?;
            }
        }
        if needs_mpi || now >= self.next_poll {
            self.next_poll = now + POLL_INTERVAL;
            // Open MPI looks at its queues only when a probe finds nothing, so it takes a second probe to see what came.
            _ = self.poll_mpi(each) || self.poll_mpi(each);
        }
        self.unreported.pop_front().map_or(Ok(has_frames), Err)
    }

    /// Hands over this epoch's frames, keeps those of later ones and drops the rest. Says if any piece came.
    fn poll_mpi(&mut self, each: &mut dyn FnMut(Rank, &[u8])) -> bool {
        let (mut has_pieces, mut later, mut opened) = (false, Vec::new(), Vec::new());
        let mut sort = |from, piece: Option<Piece>| match piece {
            Some(piece) if piece.epoch > self.epoch => later.push((from, piece.into_owned())),
            Some(piece) if piece.epoch < self.epoch => {}
            piece => {
                // A damaged message may be of another epoch, and so from a process that is no peer in this one.
                let Some(&index) = self.link_of.get(&from) else { return };
                let link = &mut self.links[index];
                let was_open = link.state == MpiLinkState::Open;
                if let Err(cause) = link.receive(piece, &mut self.scratch, each) {
                    self.unreported.push_back(link.lose(cause));
                }
                opened.extend((!was_open && link.state == MpiLinkState::Open).then_some(from));
                has_pieces = true;
            }
        };
        for (from, piece) in self.endpoint.early.extract_if(.., |(_, piece)| piece.epoch <= self.epoch) {
            sort(from, Some(piece));
        }
        self.endpoint.poll(&mut sort);
        let Endpoint { send_queue, world, early, .. } = self.endpoint;
        early.append(&mut later);
        opened.into_iter().for_each(|process| send_queue.echo(world, process, self.epoch));
        has_pieces
    }
}

impl MpiLink {
    /// Whether [`read_ring`](Self::read_ring) would find no frame, and no work for MPI.
    fn is_idle(&self) -> bool {
        self.rings.as_ref().is_some_and(|rings| rings.reader.is_idle()) & (self.state == MpiLinkState::Open)
    }

    /// Hands over the frames in shared memory, and says whether others are on their way through MPI, or may be.
    fn read_ring(
        &mut self,
        scratch: &mut [u8],
        each: &mut dyn FnMut(Rank, &[u8]),
    ) -> Result<bool, LinkError> {
        let (MpiLinkState::Open, Some(rings)) = (&self.state, &mut self.rings) else { return Ok(true) };
        let outcome = rings.reader.drain(scratch, &mut |frame| each(self.peer, frame));
        outcome.map_err(|cause| self.lose(cause))
    }

    /// Takes a piece that came through MPI, or `None` for a damaged one.
    fn receive(
        &mut self,
        piece: Option<Piece>,
        scratch: &mut [u8],
        each: &mut dyn FnMut(Rank, &[u8]),
    ) -> io::Result<()> {
        if self.state == MpiLinkState::Lost {
            return Ok(());
        }
        let Some(frame) = self.joiner.add(piece.ok_or_else(damaged)?)? else { return Ok(()) };
        let each = &mut |frame: &[u8]| each(self.peer, frame);
        match (&self.state, &mut self.rings) {
            (MpiLinkState::AwaitingOffer, rings) => {
                rings.iter_mut().for_each(|rings| rings.accept(&frame));
                self.state = MpiLinkState::Open;
            }
            (_, None) => each(&frame),
            (_, Some(rings)) => rings.reader.merge_fallback(&frame, scratch, each)?,
        }
        Ok(())
    }

    fn lose(&mut self, cause: io::Error) -> LinkError {
        self.state = MpiLinkState::Lost;
        LinkError { peer: self.peer, cause }
    }
}

impl Transport for Mpi<'_> {
    fn send(&mut self, to: Rank, frame: Bytes) -> Result<(), LinkError> {
        self.send_all(&[(to, frame)])
    }

    fn send_all(&mut self, frames: &[(Rank, Bytes)]) -> Result<(), LinkError> {
        for &(to, ref frame) in frames {
            let index =
                self.links.binary_search_by_key(&to, |link| link.peer).map_err(|_| LinkError::no_peer(to))?;
            let MpiLink { process, rings, state, .. } = &mut self.links[index];
            if *state != MpiLinkState::Lost && !rings.as_mut().is_some_and(|rings| rings.try_send(frame)) {
                self.endpoint.send_queue.send(&self.endpoint.world, *process, self.epoch, frame.clone());
            }
        }
        Ok(())
    }

    fn receive(&mut self, wait: Duration, each: &mut dyn FnMut(Rank, &[u8])) -> Result<(), LinkError> {
        let began = Instant::now();
        let mut now = began;
        while !self.poll(now, each)? && now - began < wait && !self.endpoint.waker.was_woken() {
            self.backoff.pause(began, now);
            now = Instant::now();
        }
        Ok(())
    }
}
