//! Loading saved state to resume from it.

use std::collections::VecDeque;
use std::ops::Range;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::{NeuronId, NeuronStates, Spike, Step};
use serde::{Deserialize, Serialize};

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::{STATE, window_glob};
use crate::part::{MOST_WIDENING, Section, SectionFilter, SectionHeader, SectionKind, damaged, malformed};
use crate::{EncodedPart, LogSummary, Part, Parts, Result, Store, StoreError};

/// The checkpoint of some neurons, or a piece of it: all that they need to go on from a step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedState {
    /// The steps through this one are done.
    pub step: Step,
    /// Ascending, each inside one population. Empty at step 0.
    pub states: Vec<NeuronStates>,
    /// Their spikes that may still be on their way, in order.
    pub in_flight: Vec<Spike>,
}

impl SavedState {
    /// Only those of the `in_flight` spikes that these `neurons` fired.
    pub fn of_in_flight(step: Step, in_flight: &[Spike], neurons: &[Range<NeuronId>]) -> Self {
        let filter = SectionFilter::new(&[], neurons);
        let in_flight = in_flight.iter().filter(|spike| filter.contains(spike.neuron));
        Self { step, states: Vec::new(), in_flight: in_flight.copied().collect() }
    }

    /// How many neurons' states it holds. A neuron counts again for each supplement.
    pub fn neuron_count(&self) -> u64 {
        self.states.iter().map(|states| states.neurons.len() as u64).sum()
    }

    /// The share of some of these neurons, such as one rank's. No state is copied.
    pub fn slice(&self, neurons: &[Range<NeuronId>]) -> Self {
        let filter = SectionFilter::new(&[], neurons);
        let states = self.states.iter().flat_map(|states| {
            filter.overlapping(&states.neurons).iter().filter_map(|wanted| states.slice(wanted))
        });
        Self { states: states.collect(), ..Self::of_in_flight(self.step, &self.in_flight, neurons) }
    }
}

/// Reads the state of some neurons a few parts at a time, whoever saved it, and fetches little else.
///
/// A call that fails or is dropped gives nothing and loses nothing, so it can be made again.
#[derive(Clone)]
pub struct StateReader {
    log: LogSummary,
    parts: Parts,
    filter: SectionFilter,
    /// The parts that may hold some of the neurons, with their keys.
    unread: VecDeque<(String, Part)>,
    /// How many of the wanted sections of the first of them have been given.
    given_sections: usize,
    /// The neurons that have been given.
    given: Vec<Range<NeuronId>>,
}

impl StateReader {
    /// For the state at the log's committed step. There is none at time 0.
    pub fn of_last_commit(log: &LogSummary, neurons: &[Range<NeuronId>]) -> Option<Self> {
        Some(Self::new(log, log.state()?, neurons))
    }

    /// For any `parts` with a state of the run that has this `log`.
    pub fn new(log: &LogSummary, parts: &Parts, neurons: &[Range<NeuronId>]) -> Self {
        let filter = SectionFilter::new(&[SectionKind::States, SectionKind::Spikes], neurons);
        let files = parts.files(STATE).filter(|(_, part)| !filter.overlapping(&part.neurons).is_empty());
        let unread = files.map(|(key, part)| (key, part.clone())).collect();
        Self { log: log.clone(), parts: parts.clone(), filter, unread, given_sections: 0, given: Vec::new() }
    }

    /// Whether its parts are no longer the state that `log` has committed.
    pub fn is_superseded_in(&self, log: &LogSummary) -> bool {
        log.state() != Some(&self.parts)
    }

    /// Whether all has been given.
    pub fn is_finished(&self) -> bool {
        self.unread.is_empty()
    }

    /// The length of the parts that are left.
    pub fn unread_bytes(&self) -> u64 {
        self.unread.iter().map(|(_, part)| part.bytes).sum()
    }

    /// Those that the next call reads from, each as its place among all parts of the state, and its length.
    pub fn next_places(&self, most_bytes: u64) -> Vec<(usize, u64)> {
        let is_next = |key: &String| self.next_parts(most_bytes).any(|(next, _)| next == key);
        let parts = self.parts.files(STATE).enumerate();
        parts.filter(|(_, (key, _))| is_next(key)).map(|(place, (_, part))| (place, part.bytes)).collect()
    }

    fn next_parts(&self, most_bytes: u64) -> impl Iterator<Item = &(String, Part)> {
        let mut bytes = 0;
        self.unread.iter().take(CALLS_IN_FLIGHT).take_while(move |(_, part)| {
            let is_first = bytes == 0;
            bytes += MOST_WIDENING as u64 * part.bytes;
            is_first || bytes <= most_bytes
        })
    }

    /// What the next parts hold: as many as stay within `most_bytes`, or else as many sections of one, and at least one
    /// section. Parts that are `in_memory` are not fetched. The last call fails unless each neuron has then been given once.
    pub async fn next(
        &mut self,
        store: &Store,
        most_bytes: u64,
        in_memory: &[EncodedPart],
    ) -> Result<Vec<SavedState>> {
        match self.read_next(store, most_bytes, in_memory).await {
            Err(error) => Err(store.unless_superseded(&self.log, &self.parts, error).await),
            pieces => pieces,
        }
    }

    /// All that is left, in memory.
    pub async fn to_end(mut self, store: &Store) -> Result<SavedState> {
        let mut all = SavedState { step: self.parts.end, ..SavedState::default() };
        loop {
            for piece in self.next(store, u64::MAX, &[]).await? {
                all.states.extend(piece.states);
                all.in_flight.extend(piece.in_flight);
            }
            if self.is_finished() {
                all.states.sort_by_key(|states| states.neurons.start);
                all.in_flight.sort_unstable();
                return Ok(all);
            }
        }
    }

    /// The neurons' spikes in flight, in order. Their states are not fetched.
    pub async fn only_in_flight(&self, store: &Store) -> Result<Vec<Spike>> {
        let filter = &SectionFilter::new(&[SectionKind::Spikes], self.filter.neurons());
        let reads = self.unread.iter().map(|(key, part)| async move {
            let found = self.decode(store.read_part(key, part, filter).await?);
            found.map(|found| found.in_flight).ok_or_else(|| malformed(key))
        });
        let mut spikes = stream::iter(Vec::from_iter(reads)).buffered(CALLS_IN_FLIGHT).try_concat().await?;
        spikes.sort_unstable();
        Ok(spikes)
    }

    async fn read_next(
        &mut self,
        store: &Store,
        most_bytes: u64,
        in_memory: &[EncodedPart],
    ) -> Result<Vec<SavedState>> {
        let this = &*self;
        let reads = self.next_parts(most_bytes).enumerate().map(|(nth, (key, part))| async move {
            let mut portion = Portion::new(if nth == 0 { this.given_sections } else { 0 }, most_bytes);
            let mut is_wanted = |header: &SectionHeader| this.filter.wants(header) && portion.takes(header);
            let sections = match in_memory.iter().find(|held| held.key == *key) {
                Some(held) => held.sections.iter().filter(|it| is_wanted(&it.header)).cloned().collect(),
                None => store.read_sections(key, part, is_wanted).await?,
            };
            this.decode(sections).map(|piece| (piece, portion.first_left)).ok_or_else(|| malformed(key))
        });
        let (pieces, first_left): (Vec<_>, Vec<_>) =
            try_join_all(reads.collect::<Vec<_>>()).await?.into_iter().unzip();
        // Only a part that is read alone can be too large.
        let first_left = first_left.into_iter().flatten().next();
        let finished = pieces.len() - usize::from(first_left.is_some());

        let mut given = self.given.clone();
        let states = pieces.iter().flat_map(|piece| &piece.states).filter(|states| !states.is_supplement());
        given.extend(states.map(|states| states.neurons.clone()));
        if finished == self.unread.len() && !self.is_each_neuron_once(&given) {
            let key = window_glob(self.log.run(), STATE, self.parts.author, self.parts.end);
            return Err(damaged(&key, "does not hold each neuron once"));
        }
        (self.given, self.given_sections) = (given, first_left.unwrap_or(0));
        self.unread.drain(..finished);
        Ok(pieces)
    }

    /// `None` if a section is malformed.
    fn decode(&self, sections: Vec<Section>) -> Option<SavedState> {
        let (states, spikes): (Vec<_>, _) =
            sections.into_iter().partition(|it| it.header.kind == SectionKind::States);
        let mut found = SavedState {
            step: self.parts.end,
            states: Section::states_of(&states)?,
            ..SavedState::default()
        };
        for mut in_flight in spikes.into_iter().map(Section::into_events::<Spike>) {
            found.in_flight.extend(&mut in_flight);
            in_flight.is_complete().then_some(())?;
        }
        found.in_flight.sort_unstable();
        Some(found.slice(self.filter.neurons()))
    }

    fn is_each_neuron_once(&self, given: &[Range<NeuronId>]) -> bool {
        let count = |ranges: &[Range<NeuronId>]| ranges.iter().map(|range| range.len()).sum::<usize>();
        let wanted = self.filter.neurons();
        count(given) == count(wanted) && SectionFilter::new(&[], given).neurons() == wanted
    }
}

/// Those of a part's wanted sections that one call gives. A machine with more memory may have saved larger parts than
/// this one can hold.
struct Portion {
    first: usize,
    seen: usize,
    bytes_left: u64,
    /// The place of the first section that has to wait for the next call.
    first_left: Option<usize>,
}

impl Portion {
    fn new(first: usize, most_bytes: u64) -> Self {
        Self { first, seen: 0, bytes_left: most_bytes / MOST_WIDENING as u64, first_left: None }
    }

    /// It is asked about each section in turn.
    fn takes(&mut self, header: &SectionHeader) -> bool {
        let place = self.seen;
        self.seen += 1;
        if place < self.first || self.first_left.is_some() {
            return false;
        }
        if place > self.first && header.bytes > self.bytes_left {
            self.first_left = Some(place);
            return false;
        }
        self.bytes_left = self.bytes_left.saturating_sub(header.bytes);
        true
    }
}

impl Store {
    /// The parts of the state at a `step` that [`Store::nearest_state`] has given. There is none at time 0.
    pub async fn state_at(&self, log: &LogSummary, step: Step) -> Result<Option<Parts>> {
        if step <= log.header().start() {
            return Ok(log.first_state().cloned());
        }
        Ok(self.commits(log, step - 1..step).await?.pop().map(|commit| commit.state))
    }

    /// The whole state of `neurons` at the log's committed step, in memory. It is empty at time 0.
    pub async fn load_state(&self, log: &LogSummary, neurons: &[Range<NeuronId>]) -> Result<SavedState> {
        match StateReader::of_last_commit(log, neurons) {
            Some(reader) => reader.to_end(self).await,
            None => Ok(SavedState::default()),
        }
    }

    /// Turns an error about a damaged `state` of `log` into [`StoreError::Superseded`] if a later commit or a repair has
    /// replaced that state.
    pub(crate) async fn unless_superseded(
        &self,
        log: &LogSummary,
        state: &Parts,
        error: StoreError,
    ) -> StoreError {
        if !matches!(error, StoreError::DamagedPart { .. }) {
            return error;
        }
        let is_still_named = async {
            let mut latest = log.clone();
            self.refresh(&mut latest).await?;
            let commit = self.commit_with_state(&latest, state.end).await?;
            Ok(commit.as_ref().map(|commit| &commit.state).or(latest.first_state()) == Some(state))
        };
        match is_still_named.await {
            Ok(true) => self.unless_gone(log.run(), error).await,
            Ok(false) => StoreError::Superseded(state.end),
            Err(error) => error,
        }
    }
}
