//! One rank's links for one epoch.
//!
//! Within a node most frames go through our own shared memory, at a fraction of what MPI takes to buffer and match a
//! message. The first frame to each peer on the node is the offer of a ring, or is empty if there is none.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::time::{Duration, Instant};

use bytes::Bytes;
use ranvier_plan::Rank;

use super::backoff::Backoff;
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
}

#[derive(PartialEq)]
enum MpiLinkState {
    AwaitingOffer,
    Open,
    /// It wrote garbage to its ring.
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
            let mut link = MpiLink { peer, process, state: MpiLinkState::Open, rings: None };
            if send_queue.is_on_this_node(process) {
                link.state = MpiLinkState::AwaitingOffer;
                link.rings = segment.as_ref().and_then(|segment| Rings::new(segment, shared_links.len()));
                shared_links.extend(link.rings.is_some().then_some(index));
                let offer = link.rings.as_ref().map(|rings| rings.offer.clone());
                send_queue.send(world, process, epoch, offer.unwrap_or_default().into());
            }
            links.push(link);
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

    /// Hands over this epoch's frames, keeps those of later ones and drops the rest. Says if there were any.
    fn poll_mpi(&mut self, each: &mut dyn FnMut(Rank, &[u8])) -> bool {
        let (mut has_frames, mut later) = (false, Vec::new());
        let mut sort = |epoch: u64, from, frame: &[u8]| {
            if epoch == self.epoch {
                has_frames = true;
                let link = &mut self.links[self.link_of[&from]];
                self.unreported.extend(link.receive(frame, &mut self.scratch, each).err());
            } else if epoch > self.epoch {
                later.push((epoch, from, frame.to_vec()));
            }
        };
        for (epoch, from, frame) in self.endpoint.early.extract_if(.., |(epoch, ..)| *epoch <= self.epoch) {
            sort(epoch, from, &frame);
        }
        self.endpoint.poll(&mut sort);
        self.endpoint.early.append(&mut later);
        has_frames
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

    /// Takes a frame that came through MPI.
    fn receive(
        &mut self,
        frame: &[u8],
        scratch: &mut [u8],
        each: &mut dyn FnMut(Rank, &[u8]),
    ) -> Result<(), LinkError> {
        let each = &mut |frame: &[u8]| each(self.peer, frame);
        match (&self.state, &mut self.rings) {
            (MpiLinkState::AwaitingOffer, rings) => {
                rings.iter_mut().for_each(|rings| rings.accept(frame));
                self.state = MpiLinkState::Open;
            }
            (MpiLinkState::Open, None) => each(frame),
            (MpiLinkState::Open, Some(rings)) => {
                rings.reader.merge_fallback(frame, scratch, each).map_err(|cause| self.lose(cause))?;
            }
            (MpiLinkState::Lost, _) => {}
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
