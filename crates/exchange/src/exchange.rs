//! One rank's side of the protocol, for one epoch.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use ranvier_model::{Network, NeuronId, Payload, SourceValues, Spike, Step};
use ranvier_plan::{ChannelId, Inbound, Rank, Routes};

use crate::Chunk;
use crate::copies::Copies;
use crate::inlet::{BatchPiece, Inlet, ParsedFrame};
use crate::outlet::{Frames, Outlet, multiple_after};
use crate::pace::{Pace, PaceReport};
use crate::slowest::Slowest;
use crate::source::BatchSource;
use crate::values::ValueChannels;
use crate::wire::{FrameReader, Violation};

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
/// Begin by [publishing](Self::publish) the in-flight spikes, as complete through the start. Then, over and over:
/// 1. send what [`poll_transmit`](Self::poll_transmit) gives, and [`handle`](Self::handle) what arrives;
/// 2. give the engine what [was received](Self::take_received);
/// 3. advance it to the [`horizon`](Self::horizon), the [`next_send`](Self::next_send), or the limit or the next
///    report of its [`pace`](Self::pace), whichever is first;
/// 4. publish what it fired.
///
/// If it [carries values](Self::carries_values), also [`subscribe`](Self::subscribe) at the beginning, and
/// [`publish_values`](Self::publish_values) and [`take_values`](Self::take_values) before each advance.
pub struct Exchange {
    populations: Vec<Range<NeuronId>>,
    /// For each of them, how many payloads a spike has.
    slots: Vec<usize>,
    start: Step,
    /// No batch that reaches this step waits for its period.
    flushed: Step,
    inlets: Vec<Inlet>,
    /// Each channel's [`key`], ascending, with its inlet.
    inlet_of: Vec<(u64, usize)>,
    /// One for each distinct set of inlets that the next two fields speak of.
    slowest: Vec<Slowest>,
    /// Each population whose spikes the engine takes and each slack with which they come, ascending, with the place in
    /// `slowest` of the inlets that bring those.
    taken: Vec<((usize, Step), usize)>,
    /// Each lookahead, with the place in `slowest` of the inlets that have it.
    lookaheads: Vec<(Step, usize)>,
    /// The distinct periods of the outlets that send the rank's own spikes or values.
    periods: Vec<Step>,
    /// One for each inlet, and last the rank's own.
    sources: Vec<BatchSource>,
    /// Ascending by receiver and channel.
    outlets: Vec<Outlet>,
    /// Outlets whose batch has become ready.
    ready: VecDeque<usize>,
    frames: Frames,
    messages_sent: u64,
    parsed: ParsedFrame,
    /// The frame in hand, by inlet.
    pieces: Vec<(usize, BatchPiece)>,
    received: Vec<Spike>,
    received_payloads: Vec<Payload>,
    pace: Pace,
    copies: Copies,
    values: ValueChannels,
}

impl Exchange {
    /// For a rank that stands at step `start`, as all its peers do.
    pub fn new(network: &Network, routes: Routes, start: Step) -> Self {
        let Routes { inbound, mut outbound, inbound_values, outbound_values } = routes;
        outbound.sort_by_key(|route| (route.to, route.channel));
        let own = inbound.len();
        let outlets: Vec<Outlet> = outbound.into_iter().map(|route| Outlet::new(route, own, start)).collect();
        let mut sources: Vec<BatchSource> = (0..=own).map(|_| BatchSource::default()).collect();
        for (index, outlet) in outlets.iter().enumerate() {
            outlet.sources.iter().for_each(|&source| sources[source].outlets.push(index));
        }
        let own_routes = outlets.iter().map(|outlet| &outlet.route).filter(|route| route.own);
        let values = ValueChannels::new(network, inbound_values, outbound_values, start);
        let periods: BTreeSet<Step> = own_routes.map(|route| route.period).chain(values.periods()).collect();

        let channels: BTreeMap<_, usize> =
            inbound.iter().map(|route| (route.from, route.channel)).zip(0..).collect();
        let (mut by_population, mut by_lookahead) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for &index in channels.values() {
            let Inbound { take, lookahead, slack, .. } = &inbound[index];
            take.iter()
                .for_each(|population| by_population.entry((population, *slack)).or_default().push(index));
            lookahead.iter().for_each(|&steps| by_lookahead.entry(steps).or_default().push(index));
        }
        // Most populations come through the same inlets as others do, and those share a `Slowest`.
        let (mut slowest, mut places) = (Vec::new(), BTreeMap::new());
        let mut place_of = |members: Vec<usize>| {
            *places.entry(members).or_insert_with_key(|members| {
                members.iter().for_each(|&member| sources[member].member_of.push(slowest.len()));
                slowest.push(Slowest::among(members.clone()));
                slowest.len() - 1
            })
        };
        Self {
            taken: by_population
                .into_iter()
                .map(|(population, inlets)| (population, place_of(inlets)))
                .collect(),
            lookaheads: by_lookahead.into_iter().map(|(steps, inlets)| (steps, place_of(inlets))).collect(),
            slowest,
            periods: periods.into_iter().collect(),
            populations: network.populations.iter().map(|population| population.neurons.clone()).collect(),
            slots: network.populations.iter().map(|population| population.spike_factors.len()).collect(),
            start,
            flushed: start,
            inlet_of: channels
                .into_iter()
                .map(|((from, channel), index)| (key(from, channel), index))
                .collect(),
            inlets: inbound.into_iter().map(Inlet::new).collect(),
            sources,
            outlets,
            ready: VecDeque::new(),
            frames: Frames::default(),
            messages_sent: 0,
            parsed: ParsedFrame::default(),
            pieces: Vec::new(),
            received: Vec::new(),
            received_payloads: Vec::new(),
            pace: Pace::new(&[], start, usize::MAX),
            copies: Copies::default(),
            values,
        }
    }

    /// Has it keep pace with all other ranks, by way of its [neighbours](crate::pace_neighbours). Within its lead it
    /// may send `most_bytes` of spikes.
    pub fn keeping_pace(self, neighbours: &[Rank], most_bytes: usize) -> Self {
        Self { pace: Pace::new(neighbours, self.start, most_bytes), ..self }
    }

    /// Has it send copies of the rank's [kept spikes](crate::KeptSpikes) to a `keeper`, and take those of its `wards`.
    pub fn keeping_copies(self, keeper: Option<Rank>, wards: &[Rank]) -> Self {
        Self { copies: Copies::new(keeper, wards), ..self }
    }

    pub(crate) fn send_copy(&mut self, chunk: &Chunk) {
        self.frames.closed.extend(self.copies.frames(chunk));
    }

    pub(crate) fn take_copies(&mut self) -> Vec<Chunk> {
        std::mem::take(&mut self.copies.arrived)
    }

    pub(crate) fn start(&self) -> Step {
        self.start
    }

    /// What holds it back when it is far ahead of another rank.
    pub fn pace(&self) -> &Pace {
        &self.pace
    }

    /// The rank has spent this `time` on the steps that it will publish next, or on waiting for their input.
    pub fn spend(&mut self, time: Duration) {
        self.pace.spend(time, 0);
    }

    /// Takes in the payloads of the spikes that it will [`publish`](Self::publish) next.
    pub fn attach(&mut self, payloads: &[Payload]) {
        self.sources[self.inlets.len()].gather_payloads(payloads);
        self.count_sent(size_of_val(payloads));
    }

    /// Declares the rank's own spikes complete `through` a step. `own` are those not published before.
    pub fn publish(&mut self, through: Step, own: &[Spike]) {
        let index = self.inlets.len();
        let before = self.sources[index].through;
        assert!(before <= Some(through), "own progress went back from {before:?} to {through}");
        debug_assert!(own.iter().all(|spike| before < Some(spike.step) && spike.step <= through));
        self.sources[index].gather(own);
        self.complete(index, through);
        self.count_sent(size_of_val(own));
        self.pace.reach(through);
    }

    /// Whether it has channels for the values that synapses read from their sources.
    pub fn carries_values(&self) -> bool {
        !self.values.is_empty()
    }

    /// Asks the owners of the engine's [value sources](ranvier_model::SourceValues) for them: for each source variable, the
    /// ascending neurons of other ranks.
    pub fn subscribe(&mut self, sources: &[Vec<NeuronId>]) {
        self.values.subscribe(sources, &mut self.frames.closed);
    }

    /// How often other ranks have asked for values. Whenever that grows, [publish](Self::publish_values) them.
    pub fn requests_for_values(&self) -> u64 {
        self.values.requests()
    }

    /// Declares the rank's values final `through` a step. `read` is asked to append those of a variable, a step and some neurons
    /// that a subscriber has not had yet. Says whether there were any.
    pub fn publish_values(
        &mut self,
        through: Step,
        read: impl FnMut(usize, Step, &[NeuronId], &mut Vec<f64>),
    ) -> bool {
        let bytes = self.values.publish(through, read, &mut self.frames.closed);
        self.count_sent(bytes);
        bytes > 0
    }

    /// Hands over the values that have arrived for an engine that has taken `step`, each once. It keeps any that are stamped
    /// [`VALUE_STEPS_AHEAD`](ranvier_model::VALUE_STEPS_AHEAD) steps later or more, so the engine may not go further than that.
    pub fn take_values(&mut self, step: Step, receive: impl FnMut(&SourceValues)) {
        self.values.take(step, receive);
    }

    /// Sends and forwards all spikes through `step` without waiting for the channels' periods. If every rank does this once
    /// it has published that step, all come to [lack](Self::lacking) none of them. Says whether `step` is new.
    pub fn flush(&mut self, step: Step) -> bool {
        if std::mem::replace(&mut self.flushed, step) == step {
            return false;
        }
        for (place, outlet) in self.outlets.iter_mut().enumerate() {
            if outlet.hurry(step, &self.sources) {
                self.ready.push_back(place);
            }
        }
        true
    }

    /// A peer from whom the engine's spikes through the step of the last [`flush`](Self::flush) have yet to come.
    pub fn lacking(&self) -> Option<Rank> {
        let mut slowest = self.taken.iter().map(|&(_, place)| &self.slowest[place]);
        let late = slowest.find(|slowest| slowest.through < Some(self.flushed))?;
        Some(self.inlets[late.source()].route.from)
    }

    /// Takes in a frame: all of it or, if any of it is wrong, none.
    pub fn handle(&mut self, from: Rank, frame: &[u8]) -> Result<(), ProtocolError> {
        let refused = |violation| ProtocolError { peer: from, violation };
        if let Some(report) = PaceReport::read(frame).map_err(refused)? {
            return self.pace.hear(from, report).map_err(refused);
        }
        if self.copies.handle(from, frame).map_err(refused)?
            || self.values.handle(from, frame, &mut self.frames.closed).map_err(refused)?
        {
            return Ok(());
        }
        self.parse(from, frame).map_err(refused)?;
        self.received_payloads.extend_from_slice(&self.parsed.taken_payloads);
        while let Some((index, piece)) = self.pieces.pop() {
            self.inlets[index].accept(&piece);
            for group in &self.parsed.taken[piece.taken] {
                self.received.extend_from_slice(&self.parsed.spikes[group.clone()]);
            }
            self.sources[index].gather(&self.parsed.spikes[piece.spikes]);
            self.sources[index].gather_payloads(&self.parsed.payloads[piece.payloads]);
            if piece.complete {
                self.complete(index, piece.through);
            }
        }
        Ok(())
    }

    /// The next frame to send. All batches that are ready for one peer share a frame, if they fit.
    pub fn poll_transmit(&mut self) -> Option<(Rank, Bytes)> {
        while self.frames.closed.is_empty() {
            let Some(ready) = self.ready.pop_front() else {
                let (to, report) = self.pace.poll_report()?;
                self.frames.push_report(to, report);
                break;
            };
            let to = self.outlets[ready].route.to;
            let first = ready - self.outlets[..ready].iter().rev().take_while(|it| it.route.to == to).count();
            for outlet in self.outlets[first..].iter_mut().take_while(|outlet| outlet.route.to == to) {
                if outlet.is_ready() {
                    outlet.write_batch(&self.sources, &self.populations, &mut self.frames);
                    // A forwarder's sources may not all have come that far.
                    outlet.hurry(self.flushed, &self.sources);
                }
            }
            self.frames.close(to);
        }
        self.messages_sent += 1;
        self.frames.closed.pop_front()
    }

    /// Appends the other ranks' spikes that have arrived for the engine, each once and in no particular order.
    pub fn take_received(&mut self, received: &mut Vec<Spike>) {
        received.append(&mut self.received);
    }

    /// Appends the payloads of those spikes. A spike's payloads arrive together with it.
    pub fn take_payloads(&mut self, payloads: &mut Vec<Payload>) {
        payloads.append(&mut self.received_payloads);
    }

    /// Populations, each with a step through which all other ranks' spikes of it have arrived. The spikes of a channel
    /// count as later by its slack.
    pub fn received_through(&self) -> impl Iterator<Item = (usize, Step)> {
        self.taken.chunk_by(|a, b| a.0.0 == b.0.0).filter_map(|ways| {
            let through = ways
                .iter()
                .map(|&((_, slack), place)| Some(self.slowest[place].through?.saturating_add(slack)));
            Some((ways[0].0.0, through.min()??))
        })
    }

    /// The last step that may be taken on what has been received. `Step::MAX` if nothing feeds this rank.
    pub fn horizon(&self) -> Step {
        self.tightest().map_or(Step::MAX, |(horizon, _)| horizon)
    }

    /// The next step at which others expect this rank to publish. `Step::MAX` if it feeds nobody.
    pub fn next_send(&self) -> Step {
        self.periods.iter().map(|&period| multiple_after(self.published(), period)).min().unwrap_or(Step::MAX)
    }

    /// The peer that holds this rank up, if it has reached its horizon or the limit of its pace, or has flushed.
    pub fn waiting_for(&self) -> Option<Rank> {
        let sender = self.tightest().filter(|&(horizon, _)| horizon <= self.published());
        sender.map(|(_, peer)| peer).or_else(|| self.pace.waiting_for()).or_else(|| self.lacking())
    }

    /// All peers whose spikes or values this rank needs before its next step, some of them more than once. If there are none, it is the one
    /// that it is [waiting for](Self::waiting_for).
    pub fn awaited(&self) -> impl Iterator<Item = Rank> {
        let published = self.published();
        let late = self.inlets.iter().zip(&self.sources).filter(move |(inlet, source)| {
            let horizon = |lookahead| source.through.map_or(self.start, |it| it.saturating_add(lookahead));
            inlet.route.lookahead.is_some_and(|lookahead| horizon(lookahead) <= published)
        });
        let late_values = self.values.horizons().filter(move |&(horizon, _)| horizon <= published);
        let late = late.map(|(inlet, _)| inlet.route.from).chain(late_values.map(|(_, peer)| peer));
        late.chain(self.waiting_for())
    }

    /// Whether it sends to this rank or receives from it.
    pub fn has_peer(&self, rank: Rank) -> bool {
        self.inlets.iter().any(|it| it.route.from == rank)
            || self.outlets.iter().any(|it| it.route.to == rank)
            || self.pace.has_neighbour(rank)
            || self.copies.has_peer(rank)
            || self.values.has_peer(rank)
    }

    /// How many frames [`poll_transmit`](Self::poll_transmit) has given.
    pub fn messages_sent(&self) -> u64 {
        self.messages_sent
    }

    /// Spikes that nobody is sent wait nowhere.
    fn count_sent(&mut self, bytes: usize) {
        if !self.periods.is_empty() {
            self.pace.spend(Duration::ZERO, bytes);
        }
    }

    fn published(&self) -> Step {
        self.sources[self.inlets.len()].through.unwrap_or(self.start)
    }

    /// The least horizon that any channel allows, and its sender.
    fn tightest(&self) -> Option<(Step, Rank)> {
        let horizons = self.lookaheads.iter().map(|&(lookahead, place)| {
            let slowest = &self.slowest[place];
            let horizon = slowest.through.map_or(self.start, |through| through.saturating_add(lookahead));
            (horizon, self.inlets[slowest.source()].route.from)
        });
        horizons.chain(self.values.horizons()).min()
    }

    /// Fills `pieces` and `parsed`, and changes nothing else.
    fn parse(&mut self, from: Rank, frame: &[u8]) -> Result<(), Violation> {
        self.pieces.clear();
        self.parsed.spikes.clear();
        self.parsed.taken.clear();
        self.parsed.payloads.clear();
        self.parsed.taken_payloads.clear();
        let mut reader = FrameReader(frame);
        let mut previous = None;
        while !reader.0.is_empty() {
            let header = reader.header()?;
            let found = self.inlet_of.binary_search_by_key(&key(from, header.channel), |&(key, _)| key);
            let (_, index) = self.inlet_of[found.map_err(|_| Violation::UnknownChannel(header.channel))?];
            // With no channel twice in a frame, each piece can be checked against the state before the frame.
            if previous.replace(header.channel) >= Some(header.channel) {
                return Err(Violation::OutOfSequence(header.channel));
            }
            if header.through < self.start {
                return Err(Violation::NoProgress(header.through));
            }
            let (inlet, progress) = (&self.inlets[index], self.sources[index].through);
            let piece = inlet.parse(
                &header,
                progress,
                &mut reader,
                &self.populations,
                &self.slots,
                &mut self.parsed,
            )?;
            self.pieces.push((index, piece));
        }
        Ok(())
    }

    fn complete(&mut self, index: usize, through: Step) {
        let source = &mut self.sources[index];
        let mut sent_by_all = source.through;
        for &place in &source.outlets {
            let outlet = &mut self.outlets[place];
            sent_by_all = sent_by_all.min(outlet.sent);
            if outlet.source_advanced(source.through, through) {
                self.ready.push_back(place);
            }
        }
        source.forget(sent_by_all);
        source.complete(through, &self.populations, &self.slots);
        for &place in &self.sources[index].member_of {
            self.slowest[place].update(&self.sources);
        }
    }
}

/// Orders channels by sender and then by number, in one comparison.
fn key(from: Rank, channel: ChannelId) -> u64 {
    u64::from(from) << 32 | u64::from(channel)
}
