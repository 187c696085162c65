//! The spikes that a rank keeps since the last commit, so that a loss costs only the lost neurons' work.
//!
//! After a loss the exchange begins again at the last commit, as after any failure. But a rank that has survived does
//! not compute its neurons again. They *wait* at the step that they have reached, and it publishes their kept spikes.
//! The neurons that it inherits *catch up* in an engine of their own, and then join the others:
//!
//! ```text
//!               last commit                      known      here they join
//!  waiting          |------------ kept -----------------------|
//!  inherited        |------ the keeper's copy -----|
//!  the rank         | publishes ahead of its steps | in step  | as usual ...
//! ```
//!
//! Each rank has a *keeper* on another machine, which gets a copy of its spikes and passes that on to the heirs. As far
//! as a rank knows the spikes of all its neurons, nobody has to wait for its steps. Without a copy the heirs only take
//! longer, so no rank needs to know what any other has.
//!
//! In a handover the kept spikes move with their neurons, so a later loss is no different from any other.

mod chunk;
mod encoded;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::mem;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{NeuronId, Payload, Spike, Step};
use ranvier_plan::{has_neuron, neurons_among, neurons_without};
use serde::{Deserialize, Serialize};

pub use self::chunk::{Chunk, Fired};
use self::chunk::{Playback, count, most_bytes_within, whole_through};
use self::encoded::Encoded;
use crate::{Exchange, LONGEST_LEAD};

/// A chunk ends early if it has so many spikes.
const CHUNK_SPIKES: usize = 1 << 15;

/// Temporary files take at most so many times the room in memory. They only have to last until the next commit.
const MOST_SPILLED: usize = 16;

/// A replay goes on by a lead for each round of messages, so on a slow network it would mostly wait. If its spikes are few, they
/// are therefore published up to so many steps further ahead...
const MOST_FURTHER_STEPS: Step = 7 * LONGEST_LEAD;
/// ...as long as they take, encoded, at most one part in this many of what a rank may send within a lead.
const FURTHER_BYTES_DIVISOR: usize = 32;

/// Neurons have fired other spikes than the first time that these steps were taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the steps {} to {} were computed twice, and gave different spikes", after + 1, through)]
pub struct Divergence {
    after: Step,
    through: Step,
}

/// The kept spikes of some neurons, as they go into the epoch after a handover.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct PastSpikes {
    chunks: Vec<Chunk>,
    /// Beside the past of the neurons that stay with a rank: what it has of any others.
    copies: Vec<Chunk>,
    /// They have all that an epoch needs which starts at this step or later.
    whole_from: Step,
}

/// Stands between a rank's engine and its [`Exchange`], and outlives both. It does no I/O, unless it is [`spilling`](Self::spilling).
///
/// [`begin`](Self::begin) each epoch. Then, over and over:
/// 1. [`publish_ahead`](Self::publish_ahead), and [note](Self::note_received) all that the engine receives;
/// 2. give the engine the [spikes of the waiting neurons](Self::of_waiting), and advance it, at most to the
///    [`limit`](Self::limit);
/// 3. [`publish`](Self::publish) what it fired, and [`join`](Self::join) any neurons that wait at that step.
#[derive(Default)]
pub struct KeptSpikes {
    /// For its own chunks and the copies together. Nothing is kept if this is 0.
    most_bytes: usize,
    bytes: usize,
    may_spill: bool,
    /// Of its own chunks.
    spilled_bytes: usize,
    memory_steps: Step,
    chunk_steps: Step,
    /// No two of them overlap.
    own: Vec<Chunk>,
    /// They have all that an epoch needs which starts at this step or later.
    whole_from: Step,
    /// Of the ranks whose keeper it is.
    copies: Vec<Chunk>,
    /// Those from before a handover, and the spikes of the neurons that left. If a loss cuts that short, nobody else may have them.
    earlier_copies: Vec<Chunk>,
    /// Their part of `bytes`.
    earlier_bytes: usize,
    /// The neurons of the engine that takes steps, and its last step.
    neurons: Arc<[Range<NeuronId>]>,
    step: Step,
    /// What they have fired after the step `open_after`, and no chunk has yet.
    open: Fired,
    open_after: Step,
    /// The steps at which other neurons wait, the earliest last.
    waiting: Vec<Step>,
    /// The chunks have the spikes of all of the rank's neurons through this step.
    known: Step,
    published: Step,
    /// Known spikes are published so many steps beyond the lead.
    further_steps: Step,
    to_publish: Playback,
    to_feed: Playback,
    /// Of the steps that are being taken: the known spikes of the engine's neurons.
    expected: Fired,
    /// What the engine has received, as far as it can still be on its way where the next neurons wait.
    received: Fired,
}

impl KeptSpikes {
    /// For a network whose spikes are on their way for `memory_steps` at most. The keeper gets a copy after each
    /// `chunk_steps`.
    pub fn new(memory_steps: Step, chunk_steps: Step) -> Self {
        Self { memory_steps, chunk_steps, ..Self::default() }
    }

    /// The same, but spikes for which it has no room go to temporary files.
    pub fn spilling(self) -> Self {
        Self { may_spill: true, ..self }
    }

    /// One with its settings and no spikes.
    fn emptied(&self) -> Self {
        Self { may_spill: self.may_spill, ..Self::new(self.memory_steps, self.chunk_steps) }
    }

    /// Whether some of its spikes are in temporary files.
    pub fn has_spilled(&self) -> bool {
        self.spilled_bytes > 0
    }

    /// Whether it has all that the rank has fired since a commit, with the spikes that were then in flight.
    pub fn reaches_back_to(&self, committed: Step) -> bool {
        self.most_bytes > 0 && self.whole_from <= committed
    }

    /// Whether half of its room is taken. The rest has to last until the next window is committed.
    pub fn is_short_of_room(&self) -> bool {
        self.has_spilled() || self.bytes - self.earlier_bytes > self.most_bytes / 2
    }

    /// What its copies have of the neurons of each of some `heirs`, since the `committed` step.
    pub fn copies_for(&self, heirs: &[Vec<Range<NeuronId>>], committed: Step) -> Vec<Vec<Chunk>> {
        let (mut all, mut lacking) = (vec![Vec::new(); heirs.len()], heirs.to_vec());
        for copies in [&self.copies, &self.earlier_copies] {
            for copy in copies {
                let parts = copy.parts(lacking.iter().map(Vec::as_slice), (committed, Step::MAX));
                all.iter_mut().zip(parts).for_each(|(chunks, part)| chunks.extend(part));
            }
            lacking =
                lacking.into_iter().zip(&all).map(|(neurons, chunks)| not_in(neurons, chunks)).collect();
        }
        all
    }

    /// What each of some `sets` of its neurons has fired. All must have taken the same step. The last set is the one that stays.
    pub fn past_of(&mut self, sets: &[&[Range<NeuronId>]]) -> Vec<PastSpikes> {
        let last = self.close_chunk();
        self.own.extend(last);
        // The parts are made in memory, where the spilled chunks have no room.
        let spilled = self.own.iter().filter(|chunk| chunk.spilled_bytes() > 0);
        if let Some(through) = spilled.map(|chunk| chunk.through).max() {
            self.forget_before(through.saturating_add(self.memory_steps));
        }
        let empty = |_| PastSpikes { whole_from: self.whole_from, ..PastSpikes::default() };
        let mut all = Vec::from_iter(sets.iter().map(empty));
        for chunk in &self.own {
            let parts = chunk.parts_through(sets.iter().copied(), self.step);
            all.iter_mut().zip(parts).for_each(|(past, part)| past.chunks.extend(part));
        }
        if let [leaving @ .., staying] = &mut all[..] {
            staying.copies =
                leaving.iter().flat_map(|past| &past.chunks).chain(&self.copies).cloned().collect();
        }
        all
    }

    /// Forgets all but these `neurons`, before the next epoch begins.
    pub fn retain(&mut self, neurons: &[Range<NeuronId>]) {
        let staying = self.past_of(&[&neurons_without(&self.neurons, neurons), neurons]).remove(1);
        (self.own, self.copies) = (staying.chunks, staying.copies);
    }

    /// Like [`begin`](Self::begin), for the epoch after a handover. The `neurons` have come with these `pasts`.
    pub fn take_over(
        &mut self,
        exchange: &mut Exchange,
        (neurons, in_flight): (&[Range<NeuronId>], &Fired),
        mut pasts: Vec<PastSpikes>,
        most_bytes: usize,
    ) {
        let (start, earlier_copies) =
            (exchange.start(), Vec::from_iter(pasts.iter_mut().flat_map(|past| past.copies.drain(..))));
        let earlier_bytes = earlier_copies.iter().map(Chunk::bytes).sum();
        *self = Self {
            bytes: earlier_bytes,
            earlier_copies,
            earlier_bytes,
            most_bytes,
            whole_from: pasts.iter().map(|past| past.whole_from).fold(0, Step::max),
            neurons: neurons.into(),
            step: start,
            open_after: start,
            known: start,
            published: start,
            ..self.emptied()
        };
        let in_flight = in_flight.clone().extract(|it| start - it.step < self.memory_steps);
        exchange.attach(&in_flight.payloads);
        exchange.publish(start, &in_flight.spikes);
        pasts.into_iter().flat_map(|past| past.chunks).for_each(|chunk| self.keep(chunk, exchange));
    }

    /// Begins the epoch of a new `exchange`, and publishes all of the rank's spikes that are in flight at its start.
    ///
    /// The engine has these `neurons`, which have fired the spikes `in_flight`, and of which each keeper has sent its `copies`.
    /// The rank's other neurons are `waiting` at some steps, the earliest last. From now on it keeps `most_bytes`.
    pub fn begin(
        &mut self,
        exchange: &mut Exchange,
        (neurons, in_flight): (&[Range<NeuronId>], &Fired),
        copies: &[Vec<Chunk>],
        waiting: &[(Step, &[Range<NeuronId>])],
        most_bytes: usize,
    ) {
        let last = self.close_chunk();
        self.own.extend(last);
        let start = exchange.start();
        // Keepers of different epochs may have the same neurons. The copy that reaches furthest counts.
        let (mut lacking, mut copies) = (neurons.to_vec(), Vec::from_iter(copies));
        copies.sort_by_cached_key(|of_keeper| Reverse(of_keeper.iter().map(|copy| copy.through).max()));
        for of_keeper in copies {
            self.own.extend(of_keeper.iter().filter_map(|copy| copy.part(&lacking, (start, Step::MAX))));
            lacking = not_in(lacking, of_keeper);
        }
        let all = count(neurons) + waiting.iter().map(|(_, neurons)| count(neurons)).sum::<i64>();
        let known = whole_through(&self.own, all, start);
        // Beyond that step, whatever is computed is also kept, so no chunk may have it already.
        let trimmed = |chunk: Chunk| {
            let owner =
                waiting.iter().find(|(_, neurons)| !neurons_among(&chunk.neurons, neurons).is_empty());
            let end = owner.map_or(known, |&(step, _)| step.max(known));
            if chunk.through <= end { Some(chunk) } else { chunk.part(&chunk.neurons, (0, end)) }
        };
        let mut own = Vec::from_iter(mem::take(&mut self.own).into_iter().filter_map(trimmed));
        own.push(Chunk::new(neurons.into(), (start, start), in_flight));
        let playback = Playback::new(own.clone());
        let further_bytes = exchange.pace().most_bytes() / FURTHER_BYTES_DIVISOR;
        let further_leads = further_bytes / most_bytes_within(&own, LONGEST_LEAD).max(1);
        *self = Self {
            most_bytes,
            whole_from: start,
            neurons: neurons.into(),
            step: start,
            open_after: known,
            waiting: waiting.iter().map(|&(step, _)| step).collect(),
            known,
            published: start,
            further_steps: LONGEST_LEAD
                * further_leads.min((MOST_FURTHER_STEPS / LONGEST_LEAD) as usize) as Step,
            to_publish: playback.clone(),
            to_feed: playback,
            ..self.emptied()
        };
        let in_flight = self.to_publish.take_through(start).extract(|it| start - it.step < self.memory_steps);
        exchange.attach(&in_flight.payloads);
        exchange.publish(start, &in_flight.spikes);
        own.into_iter().for_each(|chunk| self.keep(chunk, exchange));
    }

    /// Publishes known spikes ahead of the engine, as far as they may wait in slower ranks. Says whether there were any steps to publish.
    pub fn publish_ahead(&mut self, exchange: &mut Exchange) -> bool {
        let pace = exchange.pace();
        let within_lead = self.step.saturating_add(pace.shortest_lead()).min(pace.limit());
        let through = within_lead.saturating_add(self.further_steps).min(self.known);
        if through <= self.published {
            return false;
        }
        let known = self.to_publish.take_through(through);
        exchange.attach(&known.payloads);
        exchange.publish(through, &known.spikes);
        self.published = through;
        true
    }

    /// Whether the engine's next steps are ones whose spikes are known.
    pub fn is_replaying(&self) -> bool {
        self.step < self.known
    }

    /// The step that the engine may not pass for now.
    pub fn limit(&self) -> Step {
        let next_join = self.waiting.last().copied().unwrap_or(Step::MAX);
        if self.is_replaying() { next_join.min(self.published) } else { next_join }
    }

    /// Takes note of what the engine is given of other ranks' spikes.
    pub fn note_received(&mut self, spikes: &[Spike], payloads: &[Payload]) {
        if let Some(join) = self.waiting.last() {
            let arrived = join.saturating_sub(self.memory_steps);
            self.received.add(spikes, payloads, |spike| spike.step > arrived);
        }
    }

    /// What the engine has yet to receive from the waiting neurons, before it takes just the steps through `until`.
    pub fn of_waiting(&mut self, until: Step) -> Fired {
        if self.waiting.is_empty() && !self.is_replaying() {
            return Fired::default();
        }
        let mut fired = self.to_feed.take_through(until);
        let mut own = fired.extract(|spike| has_neuron(&self.neurons, spike.neuron));
        self.expected = own.extract(|spike| spike.step > self.step);
        self.note_received(&fired.spikes, &fired.payloads);
        fired
    }

    /// What the engine's own neurons have to fire in those steps, if that is known.
    pub fn expected(&self) -> Option<&Fired> {
        self.is_replaying().then_some(&self.expected)
    }

    /// Keeps and publishes what the engine has `fired` in the steps through `until`, or checks it if it was known.
    pub fn publish(
        &mut self,
        exchange: &mut Exchange,
        until: Step,
        fired: &[Spike],
        payloads: &[Payload],
    ) -> Result<(), Divergence> {
        let after = mem::replace(&mut self.step, until);
        if until <= self.known {
            return if fired == self.expected.spikes {
                Ok(())
            } else {
                Err(Divergence { after, through: until })
            };
        }
        exchange.attach(payloads);
        if self.waiting.is_empty() {
            exchange.publish(until, fired);
        } else {
            let kept = self.to_publish.take_through(until);
            exchange.attach(&kept.payloads);
            exchange.publish(until, &[&kept.spikes, fired].concat());
        }
        self.published = until;
        if self.most_bytes > 0 {
            self.open.add(fired, payloads, |_| true);
            if until - self.open_after >= self.chunk_steps || self.open.spikes.len() >= CHUNK_SPIKES {
                self.close_chunk().into_iter().for_each(|chunk| self.keep(chunk, exchange));
                self.take_copies(exchange);
            }
        }
        Ok(())
    }

    /// The neurons that waited at the engine's step have joined it, so that it now has these `neurons`. Gives all that
    /// it has to receive again, apart from its own spikes.
    pub fn join(&mut self, exchange: &mut Exchange, neurons: &[Range<NeuronId>]) -> Fired {
        assert_eq!(self.waiting.pop(), Some(self.step), "neurons join where they wait");
        self.close_chunk().into_iter().for_each(|chunk| self.keep(chunk, exchange));
        self.neurons = neurons.into();
        let again = mem::take(&mut self.received).extract(|spike| !has_neuron(neurons, spike.neuron));
        self.note_received(&again.spikes, &again.payloads);
        again
    }

    /// Takes in the copies that have arrived. Call it before the `exchange` is dropped.
    pub fn take_copies(&mut self, exchange: &mut Exchange) {
        for copy in exchange.take_copies() {
            if self.bytes + copy.bytes() <= self.most_bytes {
                self.bytes += copy.bytes();
                self.copies.push(copy);
            }
        }
    }

    /// Drops what no epoch needs that starts at the `committed` step or later.
    pub fn forget_before(&mut self, committed: Step) {
        if committed > self.whole_from {
            self.whole_from = committed;
            self.drop_earlier_copies();
            for chunks in [&mut self.own, &mut self.copies] {
                chunks.retain(|chunk| chunk.through.saturating_add(self.memory_steps) > committed);
            }
            self.count_bytes();
        }
    }

    fn count_bytes(&mut self) {
        self.bytes =
            self.earlier_bytes + self.own.iter().chain(&self.copies).map(Chunk::bytes).sum::<usize>();
        self.spilled_bytes = self.own.iter().map(Chunk::spilled_bytes).sum();
    }

    /// Moves its own spikes out of memory, if that frees a fair part of it.
    fn spill(&mut self) {
        let in_memory = self.own.iter_mut().filter(|chunk| chunk.spilled_bytes() == 0);
        let in_memory = Vec::from_iter(in_memory.map(|chunk| &mut chunk.encoded));
        let freed: usize = in_memory.iter().map(|encoded| encoded.lengths().0).sum();
        let has_room = self.spilled_bytes / MOST_SPILLED < self.most_bytes;
        if has_room && freed > self.most_bytes / MOST_SPILLED && Encoded::spill(in_memory).is_ok() {
            self.count_bytes();
        }
    }

    fn drop_earlier_copies(&mut self) {
        self.earlier_copies = Vec::new();
        self.bytes -= mem::take(&mut self.earlier_bytes);
    }

    fn close_chunk(&mut self) -> Option<Chunk> {
        (self.open_after < self.step).then(|| {
            let steps = (mem::replace(&mut self.open_after, self.step), self.step);
            Chunk::new(Arc::clone(&self.neurons), steps, &mem::take(&mut self.open))
        })
    }

    /// If there is no room, the copies go first, since they only save time. Then its own spikes are spilled. If that
    /// fails, the older half of the steps goes, and the rank can keep its work again once those are committed.
    fn keep(&mut self, chunk: Chunk, exchange: &mut Exchange) {
        if chunk.spilled_bytes() == 0 {
            exchange.send_copy(&chunk);
        }
        self.spilled_bytes += chunk.spilled_bytes();
        self.bytes += chunk.bytes();
        self.own.push(chunk);
        // A rank that is two leads beyond a handover knows that all have begun, and have long sent their copies anew.
        if self.bytes > self.most_bytes || self.step - exchange.start() > 2 * LONGEST_LEAD {
            self.drop_earlier_copies();
        }
        while self.bytes > self.most_bytes
            && let Some(copy) = self.copies.pop()
        {
            self.bytes -= copy.bytes();
        }
        if self.bytes > self.most_bytes && self.may_spill {
            self.spill();
        }
        while self.bytes > self.most_bytes {
            let last = self.own.iter().map(|chunk| chunk.through).fold(self.whole_from, Step::max);
            self.forget_before(self.whole_from.midpoint(last.saturating_add(self.memory_steps)) + 1);
        }
    }
}

/// Those of some `neurons` that none of the `chunks` is about.
fn not_in(neurons: Vec<Range<NeuronId>>, chunks: &[Chunk]) -> Vec<Range<NeuronId>> {
    chunks.iter().fold(neurons, |rest, chunk| neurons_without(&rest, &chunk.neurons))
}
