//! The sections of one window, merged step by step. A long window has many parts, and each is held only while the
//! merge is at its steps.

use std::cmp::Reverse;
use std::collections::binary_heap::PeekMut;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::SPIKES;
use crate::part::{Events, RecordedEvent, SectionFilter, malformed};
use crate::{Part, Parts, Result, Store};

/// Parts are fetched before they are needed, to hide the store's latency, up to so many bytes.
pub const BYTES_AHEAD: u64 = 16 << 20;

/// The events of some whole steps of one window.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch<E> {
    /// In order, and perhaps none.
    pub events: Vec<E>,
    /// All events up to and including this step have now been given.
    pub through: Step,
}

pub struct Merge<E> {
    pub parts: Parts,
    /// The last step that is wanted.
    pub end: Step,
    /// The wanted parts that have not been fetched, with their keys, by their first steps.
    unfetched: VecDeque<(String, Part)>,
    cursors: Vec<Cursor<E>>,
    /// Each unfinished cursor's next step, and its index.
    due: BinaryHeap<Reverse<(Step, usize)>>,
}

struct Cursor<E> {
    key: Arc<str>,
    /// `None` once all its events have been given.
    next: Option<E>,
    rest: Events<E>,
}

impl<E: RecordedEvent> Merge<E> {
    /// For the selected events that are later than `after`, through the step `last`.
    pub fn new(parts: &Parts, after: Step, last: Step, filter: &SectionFilter) -> Self {
        let is_wanted = |(_, part): &(String, &Part)| {
            let last_step = part.last_step().unwrap_or(parts.end);
            after < last_step && part.first_step <= last && !filter.overlapping(&part.neurons).is_empty()
        };
        let mut unfetched: Vec<_> =
            parts.files(SPIKES).filter(is_wanted).map(|(key, part)| (key, part.clone())).collect();
        unfetched.sort_by_key(|(_, part)| part.first_step);
        let (cursors, due) = Default::default();
        Self { parts: parts.clone(), end: parts.end.min(last), unfetched: unfetched.into(), cursors, due }
    }

    /// Whether more parts must be fetched before any step later than `after` can be given.
    pub fn needs_parts(&self, after: Step) -> bool {
        self.complete_through() <= after
    }

    /// Fetches the parts that the step after `after` needs, and some more. If it fails, nothing has changed.
    pub async fn fetch(&mut self, store: &Store, after: Step, filter: &SectionFilter) -> Result<()> {
        let mut bytes = 0;
        let next = self.unfetched.iter().take_while(|(_, part)| {
            let is_wanted = bytes < BYTES_AHEAD || part.first_step <= after + 1;
            bytes += part.bytes;
            is_wanted
        });
        let reads = next.map(|(key, part)| async move {
            let (sections, key) = (store.read_part(key, part, filter).await?, Arc::<str>::from(&**key));
            let cursors = sections.into_iter().map(|section| {
                let mut rest = section.into_events::<E>();
                Ok(Cursor { next: Some(rest.next().ok_or_else(|| malformed(&key))?), rest, key: key.clone() })
            });
            cursors.collect::<Result<Vec<_>>>()
        });
        let fetched: Vec<_> =
            stream::iter(reads.collect::<Vec<_>>()).buffered(CALLS_IN_FLIGHT).try_collect().await?;

        self.unfetched.drain(..fetched.len());
        self.cursors.retain(|cursor| cursor.next.is_some());
        self.cursors.extend(fetched.into_iter().flatten());
        self.cursors.sort_by_key(|cursor| cursor.rest.first_neuron());
        let steps = self.cursors.iter().filter_map(|cursor| Some(cursor.next?.place().0));
        self.due = steps.zip(0..).map(Reverse).collect();
        Ok(())
    }

    /// Takes whole steps later than `after`, until there are `enough` events or more parts are needed.
    pub fn take(&mut self, after: Step, enough: usize, filter: &SectionFilter) -> Result<Batch<E>> {
        let (mut events, through) = (Vec::new(), self.complete_through());
        while let Some(step) = self.due.peek().map(|first| first.0.0).filter(|&step| step <= through) {
            if events.len() >= enough {
                return Ok(Batch { events, through: step - 1 });
            }
            let earlier = events.len();
            self.drain(step, |event| {
                if step > after && filter.contains(event.place().1) {
                    events.push(event);
                }
            })?;
            // Sections seldom interleave, so this is mostly one pass.
            events[earlier..].sort_by_key(E::place);
        }
        Ok(Batch { events, through })
    }

    /// The last step of which no event lies in a part that has yet to be fetched.
    fn complete_through(&self) -> Step {
        self.unfetched.front().map_or(self.end, |(_, part)| part.first_step.saturating_sub(1))
    }

    fn drain(&mut self, step: Step, mut emit: impl FnMut(E)) -> Result<()> {
        while let Some(mut first) = self.due.peek_mut().filter(|first| first.0.0 == step) {
            let cursor = &mut self.cursors[first.0.1];
            while let Some(event) = cursor.next.filter(|event| event.place().0 == step) {
                emit(event);
                cursor.next = cursor.rest.next();
            }
            match cursor.next {
                Some(next) => first.0.0 = next.place().0,
                None if cursor.rest.is_complete() => _ = PeekMut::pop(first),
                None => return Err(malformed(&cursor.key)),
            }
        }
        Ok(())
    }
}
