//! One rank's side of the protocol, for one epoch.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{Network, NeuronId, Spike, Step};
use ranvier_plan::{ChannelId, Rank, Routes};

use crate::inlet::{Inlet, Parsed, Piece};
use crate::outlet::{Frames, Outlet};
use crate::source::Source;
use crate::wire::{Reader, Violation};

/// A frame was refused, and nothing in it was used.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("refused a frame from rank {peer}: {violation}")]
pub struct ProtocolError {
    /// Who sent it.
    pub peer: Rank,
    /// What was wrong with it.
    pub violation: Violation,
}

/// Follows a rank's [`Routes`]: merges, filters and forwards batches, and tracks what is complete.
///
/// Begin by [publishing](Self::publish) the tail, as complete through the start. Then, over and over:
/// 1. send what [`poll_transmit`](Self::poll_transmit) gives, and [`handle`](Self::handle) what arrives;
/// 2. give the engine what [was heard](Self::take_heard);
/// 3. advance it to the [`horizon`](Self::horizon) or the [`next_send`](Self::next_send), whichever is first;
/// 4. publish what it fired.
pub struct Exchange {
    populations: Vec<Range<NeuronId>>,
    start: Step,
    inlets: Vec<Inlet>,
    inlet_of: BTreeMap<(Rank, ChannelId), usize>,
    /// For each population whose spikes the engine takes, the inlets that bring them.
    inlets_taken: BTreeMap<usize, Vec<usize>>,
    /// One for each inlet, and last the rank's own.
    sources: Vec<Source>,
    /// Ascending by receiver and channel.
    outlets: Vec<Outlet>,
    /// Receivers for whom a batch has become ready.
    ready: VecDeque<Rank>,
    frames: Frames,
    messages_sent: u64,
    parsed: Parsed,
    /// The frame in hand, by inlet.
    pieces: Vec<(usize, Piece)>,
    heard: Vec<Spike>,
}

impl Exchange {
    /// For a rank that stands at step `start`, as all its peers do.
    pub fn new(network: &Network, routes: Routes, start: Step) -> Self {
        let Routes { inbound, mut outbound } = routes;
        outbound.sort_by_key(|route| (route.to, route.channel));
        let own = inbound.len();
        let outlets: Vec<Outlet> = outbound.into_iter().map(|route| Outlet::new(route, own, start)).collect();
        let mut sources: Vec<Source> = (0..=own).map(|_| Source::default()).collect();
        for (index, outlet) in outlets.iter().enumerate() {
            outlet.sources.iter().for_each(|&source| sources[source].outlets.push(index));
        }
        let mut inlets_taken = BTreeMap::<usize, Vec<usize>>::new();
        for (index, route) in inbound.iter().enumerate() {
            route.take.iter().for_each(|population| inlets_taken.entry(population).or_default().push(index));
        }
        Self {
            inlets_taken,
            populations: network.populations.iter().map(|population| population.neurons.clone()).collect(),
            start,
            inlet_of: inbound.iter().map(|route| (route.from, route.channel)).zip(0..).collect(),
            inlets: inbound.into_iter().map(Inlet::new).collect(),
            sources,
            outlets,
            ready: VecDeque::new(),
            frames: Frames::default(),
            messages_sent: 0,
            parsed: Parsed::default(),
            pieces: Vec::new(),
            heard: Vec::new(),
        }
    }

    /// Declares the rank's own spikes complete `through` a step. `own` are those not published before.
    pub fn publish(&mut self, through: Step, own: &[Spike]) {
        let index = self.inlets.len();
        let before = self.sources[index].through;
        assert!(before <= Some(through), "own progress went back from {before:?} to {through}");
        debug_assert!(own.iter().all(|spike| before < Some(spike.step) && spike.step <= through));
        self.sources[index].gather(own);
        self.complete(index, through);
    }

    /// Takes in a frame: all of it or, if any of it is wrong, none.
    pub fn handle(&mut self, from: Rank, frame: &[u8]) -> Result<(), ProtocolError> {
        self.parse(from, frame).map_err(|violation| ProtocolError { peer: from, violation })?;
        while let Some((index, piece)) = self.pieces.pop() {
            self.inlets[index].accept(&piece);
            for volley in &self.parsed.taken[piece.taken] {
                self.heard.extend_from_slice(&self.parsed.spikes[volley.clone()]);
            }
            self.sources[index].gather(&self.parsed.spikes[piece.spikes]);
            if piece.complete {
                self.complete(index, piece.through);
            }
        }
        Ok(())
    }

    /// The next frame to send. All batches that are ready for one peer share a frame, if they fit.
    pub fn poll_transmit(&mut self) -> Option<(Rank, Bytes)> {
        while self.frames.closed.is_empty() {
            let to = self.ready.pop_front()?;
            let first = self.outlets.partition_point(|outlet| outlet.route.to < to);
            for outlet in self.outlets[first..].iter_mut().take_while(|outlet| outlet.route.to == to) {
                if outlet.is_ready() {
                    outlet.write_batch(&self.sources, &mut self.frames);
                }
            }
            self.frames.close(to);
        }
        self.messages_sent += 1;
        self.frames.closed.pop_front()
    }

    /// Appends the other ranks' spikes that have arrived for the engine, each once and in no particular order.
    pub fn take_heard(&mut self, heard: &mut Vec<Spike>) {
        heard.append(&mut self.heard);
    }

    /// Populations, each with a step through which all other ranks' spikes of it have arrived.
    pub fn received_through(&self) -> impl Iterator<Item = (usize, Step)> {
        self.inlets_taken.iter().filter_map(|(&population, inlets)| {
            Some((population, inlets.iter().map(|&inlet| self.sources[inlet].through).min()??))
        })
    }

    /// The last step that may be taken on what has been heard. `Step::MAX` if nothing feeds this rank.
    pub fn horizon(&self) -> Step {
        self.tightest().map_or(Step::MAX, |(horizon, _)| horizon)
    }

    /// The next step at which others expect this rank to publish. `Step::MAX` if it feeds nobody.
    pub fn next_send(&self) -> Step {
        let outlets = self.sources[self.inlets.len()].outlets.iter();
        outlets.map(|&index| self.outlets[index].boundary_after(self.published())).min().unwrap_or(Step::MAX)
    }

    /// The peer that holds this rank up, if it has reached its horizon.
    pub fn waiting_for(&self) -> Option<Rank> {
        self.tightest().filter(|&(horizon, _)| horizon <= self.published()).map(|(_, peer)| peer)
    }

    /// How many frames [`poll_transmit`](Self::poll_transmit) has given.
    pub fn messages_sent(&self) -> u64 {
        self.messages_sent
    }

    fn published(&self) -> Step {
        self.sources[self.inlets.len()].through.unwrap_or(self.start)
    }

    /// The least horizon that any channel allows, and its sender.
    fn tightest(&self) -> Option<(Step, Rank)> {
        let horizons = self.inlets.iter().zip(&self.sources).filter_map(|(inlet, source)| {
            let lookahead = inlet.route.lookahead?;
            let horizon = source.through.map_or(self.start, |through| through.saturating_add(lookahead));
            Some((horizon, inlet.route.from))
        });
        horizons.min()
    }

    /// Fills `pieces` and `parsed`, and changes nothing else.
    fn parse(&mut self, from: Rank, frame: &[u8]) -> Result<(), Violation> {
        self.pieces.clear();
        self.parsed.spikes.clear();
        self.parsed.taken.clear();
        let mut reader = Reader(frame);
        let mut previous = None;
        while !reader.0.is_empty() {
            let header = reader.header()?;
            let index = self.inlet_of.get(&(from, header.channel));
            let index = *index.ok_or(Violation::UnknownChannel(header.channel))?;
            // With no channel twice in a frame, each piece can be checked against the state before the frame.
            if previous.replace(header.channel) >= Some(header.channel) {
                return Err(Violation::OutOfSequence(header.channel));
            }
            if header.through < self.start {
                return Err(Violation::NoProgress(header.through));
            }
            let (inlet, progress) = (&self.inlets[index], self.sources[index].through);
            let piece = inlet.parse(&header, progress, &mut reader, &self.populations, &mut self.parsed)?;
            self.pieces.push((index, piece));
        }
        Ok(())
    }

    fn complete(&mut self, index: usize, through: Step) {
        let source = &mut self.sources[index];
        let mut sent_by_all = source.through;
        for &outlet in &source.outlets {
            let outlet = &mut self.outlets[outlet];
            sent_by_all = sent_by_all.min(outlet.sent);
            if outlet.source_advanced(source.through, through) {
                self.ready.push_back(outlet.route.to);
            }
        }
        source.forget(sent_by_all);
        source.complete(through, &self.populations);
    }
}
