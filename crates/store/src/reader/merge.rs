//! The sections of one window, merged step by step.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use ranvier_model::Step;

use super::Batch;
use crate::Result;
use crate::part::{Event, Events, Section, Selection, malformed};

pub struct Merge<E> {
    /// The last step that is wanted.
    pub end: Step,
    keys: Vec<String>,
    cursors: Vec<Cursor<E>>,
    /// Each unfinished cursor's next step, and its index.
    due: BinaryHeap<Reverse<(Step, usize)>>,
}

struct Cursor<E> {
    part: usize,
    next: E,
    rest: Events<E>,
}

impl<E: Event> Merge<E> {
    pub fn new(parts: Vec<(String, Vec<Section>)>, end: Step) -> Result<Self> {
        let (mut keys, mut cursors) = (Vec::new(), Vec::new());
        for (part, (key, sections)) in parts.into_iter().enumerate() {
            for section in sections {
                let mut rest = section.into_events::<E>();
                cursors.push(Cursor { part, next: rest.next().ok_or_else(|| malformed(&key))?, rest });
            }
            keys.push(key);
        }
        cursors.sort_by_key(|cursor| cursor.next.place().1);
        let due = cursors.iter().enumerate().map(|(index, cursor)| Reverse((cursor.next.place().0, index)));
        Ok(Self { end, keys, due: due.collect(), cursors })
    }

    /// Takes whole steps later than `after`, until there are `enough` events or no more.
    pub fn take(&mut self, after: Step, enough: usize, selection: &Selection) -> Result<Batch<E>> {
        let mut events = Vec::new();
        while let Some(step) = self.due.peek().map(|first| first.0.0).filter(|&step| step <= self.end) {
            if events.len() >= enough {
                return Ok(Batch { events, through: step - 1 });
            }
            let earlier = events.len();
            self.drain(step, |event| {
                if step > after && selection.contains(event.place().1) {
                    events.push(event);
                }
            })?;
            // Sections seldom interleave, so this is mostly one pass.
            events[earlier..].sort_by_key(E::place);
        }
        Ok(Batch { events, through: self.end })
    }

    fn drain(&mut self, step: Step, mut emit: impl FnMut(E)) -> Result<()> {
        while let Some(mut first) = self.due.peek_mut().filter(|first| first.0.0 == step) {
            let cursor = &mut self.cursors[first.0.1];
            loop {
                emit(cursor.next);
                match cursor.rest.next() {
                    Some(next) => cursor.next = next,
                    None if cursor.rest.is_complete() => {
                        PeekMut::pop(first);
                        break;
                    }
                    None => return Err(malformed(&self.keys[cursor.part])),
                }
                if cursor.next.place().0 != step {
                    first.0.0 = cursor.next.place().0;
                    break;
                }
            }
        }
        Ok(())
    }
}
