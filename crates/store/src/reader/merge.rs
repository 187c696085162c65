//! The sections of one window, decoded side by side and merged into batches of whole steps. A long window has many parts, and each is held only while the
//! merge is at its steps.

use std::collections::VecDeque;
use std::mem;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use ranvier_model::Step;

use crate::backend::CALLS_IN_FLIGHT;
use crate::layout::SPIKES;
use crate::part::{Events, RecordedEvent, Section, SectionFilter, malformed};
use crate::{Part, Parts, Result, Store, Workers};

/// Parts are fetched before they are needed, to hide the store's latency, up to so many bytes.
pub const BYTES_AHEAD: u64 = 16 << 20;

/// Towards one batch, a section may decode at least so many events, however small its share is.
const LEAST_QUOTA: u64 = 32;

/// The events of some whole steps of one window.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch<E> {
    /// In order, and perhaps none.
    pub events: Vec<E>,
    /// All events up to and including this step have now been given.
    pub through: Step,
}

/// A [`Batch`] as the threads of a reader have made it: its events are in pieces of whole steps, about one for each thread.
pub type Pieces<E> = Batch<Vec<E>>;

pub struct Merge<E> {
    pub parts: Parts,
    /// The last step that is wanted.
    pub end: Step,
    /// The wanted parts that have not been fetched, with their keys, by their first steps.
    unfetched: VecDeque<(String, Part)>,
    /// By their first neurons.
    cursors: Vec<Cursor<E>>,
    /// How many steps the next batch should cover, to judge by the last.
    stride: Option<Step>,
}

/// A section that is being read.
struct Cursor<E> {
    key: Arc<str>,
    /// How many events the whole section has.
    events: u64,
    /// Whether the filter takes all of its neurons.
    is_wholly_wanted: bool,
    /// The wanted events of some whole steps, which no batch has taken yet.
    decoded: Vec<E>,
    /// The event after those. `None` at the end of the section.
    next: Option<E>,
    rest: Events<E>,
}

impl<E: RecordedEvent> Cursor<E> {
    fn new(key: &Arc<str>, section: Section, filter: &SectionFilter) -> Result<Self> {
        let (events, neurons) = (section.header.events, section.header.neurons());
        let covers = |range: &std::ops::Range<_>| range.start <= neurons.start && neurons.end <= range.end;
        let is_wholly_wanted = filter.overlapping(&neurons).first().is_some_and(covers);
        let mut rest = section.into_events::<E>();
        let next = Some(rest.next().ok_or_else(|| malformed(key))?);
        Ok(Self { key: key.clone(), events, is_wholly_wanted, decoded: Vec::new(), next, rest })
    }

    /// That of the first event which no batch has taken.
    fn first_step(&self) -> Option<Step> {
        self.decoded.first().or(self.next.as_ref()).map(step_of)
    }

    /// Decodes through the end of some `steps`, or through the step in which it comes to hold its `quota` of events. Gives the
    /// last step of which it has nothing left to decode.
    fn decode(&mut self, steps: &RangeInclusive<Step>, quota: usize, filter: &SectionFilter) -> Result<Step> {
        let (mut decoded, (first, last)) = (mem::take(&mut self.decoded), steps.clone().into_inner());
        let is_wholly_wanted = self.is_wholly_wanted;
        let mut take = |event: E| {
            let (step, neuron) = event.place();
            let is_taken =
                step <= last && (decoded.len() < quota || decoded.last().map(step_of) == Some(step));
            if is_taken && step >= first && (is_wholly_wanted || filter.contains(neuron)) {
                decoded.push(event);
            }
            is_taken
        };
        if self.next.is_some_and(&mut take) {
            self.next = self.rest.give_while(take);
        }
        self.decoded = decoded;
        match &self.next {
            Some(next) => Ok(step_of(next) - 1),
            None if self.rest.is_complete() => Ok(Step::MAX),
            None => Err(malformed(&self.key)),
        }
    }

    fn decoded_in(&self, steps: &RangeInclusive<Step>) -> &[E] {
        let rest = &self.decoded[self.decoded.partition_point(|it| step_of(it) < *steps.start())..];
        &rest[..rest.partition_point(|it| step_of(it) <= *steps.end())]
    }
}

fn step_of<E: RecordedEvent>(event: &E) -> Step {
    event.place().0
}

/// All events of the `runs`, which lie in these `steps`, by step and neuron. It is a counting sort by step, which moves the events
/// that a run has in one step together.
fn merged<E: RecordedEvent>(runs: &[&[E]], steps: &RangeInclusive<Step>) -> Vec<E> {
    let count = runs.iter().map(|run| run.len()).sum::<usize>();
    let Some(&any) = runs.iter().copied().flatten().next() else { return Vec::new() };
    // Where events are rare, several steps share a bucket.
    let (first, length) = (*steps.start(), (steps.end() - steps.start()) as usize);
    let shift = (length / count + 1).ilog2();
    let bucket = move |event: &E| (step_of(event) - first) as usize >> shift;
    let chunks = || runs.iter().flat_map(|run| run.chunk_by(move |a, b| bucket(a) == bucket(b)));
    let (mut starts, mut before) = (vec![0; (length >> shift) + 1], 0);
    chunks().for_each(|chunk| starts[bucket(&chunk[0])] += chunk.len());
    starts.iter_mut().for_each(|start| before += mem::replace(start, before));
    let (mut sorted, mut ends, mut is_unsorted) =
        (vec![any; count], starts.clone(), vec![false; starts.len()]);
    chunks().for_each(|chunk| {
        let (nth, end) = (bucket(&chunk[0]), ends[bucket(&chunk[0])]);
        // The runs come by their first neurons and seldom interleave, so most buckets are in order.
        is_unsorted[nth] |= end > starts[nth] && sorted[end - 1].place() > chunk[0].place();
        sorted[end..end + chunk.len()].copy_from_slice(chunk);
        ends[nth] += chunk.len();
    });
    for nth in (0..starts.len()).filter(|&nth| is_unsorted[nth]) {
        sorted[starts[nth]..ends[nth]].sort_by_key(E::place);
    }
    sorted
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
        let (cursors, stride) = Default::default();
        Self { parts: parts.clone(), end: parts.end.min(last), unfetched: unfetched.into(), cursors, stride }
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
            sections.into_iter().map(|section| Cursor::new(&key, section, filter)).collect::<Result<Vec<_>>>()
        });
        let fetched: Vec<_> =
            stream::iter(reads.collect::<Vec<_>>()).buffered(CALLS_IN_FLIGHT).try_collect().await?;

        self.unfetched.drain(..fetched.len());
        self.cursors.retain(|cursor| cursor.first_step().is_some());
        self.cursors.extend(fetched.into_iter().flatten());
        self.cursors.sort_by_key(|cursor| cursor.rest.first_neuron());
        Ok(())
    }

    /// Takes whole steps later than `after`. It aims at half of `enough` events. Its sections share that many as quotas, so that a
    /// sudden burst ends the batch early, and does not fill the memory.
    pub fn take(
        &mut self,
        after: Step,
        enough: usize,
        filter: &SectionFilter,
        workers: &Workers,
    ) -> Result<Pieces<E>> {
        let (fetched, enough) = (self.complete_through(), enough as u64);
        let first = self.cursors.iter().filter_map(Cursor::first_step).min().map(|it| it.max(after + 1));
        let Some(first) = first.filter(|&first| first <= fetched) else {
            return Ok(Batch { events: Vec::new(), through: fetched });
        };
        let steps_for = |steps: Step, events: u64| {
            (u64::from(steps) * enough / (2 * events).max(1)).clamp(1, Step::MAX.into()) as Step
        };
        let all_events = self.cursors.iter().map(|it| it.events);
        let stride = self.stride.unwrap_or_else(|| steps_for(fetched - first + 1, all_events.sum()));
        let steps = first..=fetched.min(first.saturating_add(stride - 1));

        let is_due = |cursor: &&mut Cursor<E>| cursor.first_step().is_some_and(|it| it <= *steps.end());
        let mut due = Vec::from_iter(self.cursors.iter_mut().filter(is_due));
        let due_events = due.iter().fold(1, |sum: u64, it| sum.saturating_add(it.events));
        let quota =
            |cursor: &Cursor<E>| (enough.saturating_mul(cursor.events) / due_events + LEAST_QUOTA) as usize;
        let reached = workers.map(&mut due, |cursor| cursor.decode(&steps, quota(cursor), filter));
        let through = reached.into_iter().try_fold(*steps.end(), |least, it| it.map(|it| it.min(least)))?;

        let length = (through - first + 1).div_ceil(workers.count() as Step);
        let pieces = (first..=through)
            .step_by(length as usize)
            .map(|it| it..=through.min(it.saturating_add(length - 1)));
        let pieces = workers
            .map(pieces, |steps| merged(&Vec::from_iter(due.iter().map(|it| it.decoded_in(&steps))), &steps));
        for cursor in due {
            let held = cursor.decoded.len();
            cursor.decoded.drain(..cursor.decoded_in(&(first..=through)).len());
            // Otherwise a burst that moves from section to section would leave each of them large.
            cursor.decoded.shrink_to(if cursor.next.is_some() { 2 * held } else { 0 });
        }
        let events = pieces.iter().map(Vec::len).sum::<usize>() as u64;
        self.stride = Some(steps_for(through - first + 1, events.max(enough / 16)));
        Ok(Batch { events: pieces, through })
    }

    /// The last step of which no event lies in a part that has yet to be fetched.
    fn complete_through(&self) -> Step {
        self.unfetched.front().map_or(self.end, |(_, part)| part.first_step.saturating_sub(1))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use ranvier_model::Spike;

    use super::*;
    use crate::Author;
    use crate::part::SectionKind;

    const END: Step = 100_000;

    /// Sparse spikes of one of four interleaved sets of neurons, and a burst in which all of them fire in each of some steps.
    fn section(set: u32) -> impl Strategy<Value = Vec<Spike>> {
        let sparse = prop::collection::vec((prop_oneof![1..50u32, 1..=END], 0..40u32), 1..200);
        (sparse, 1..END - 100, 0..100u32).prop_map(move |(mut places, first, steps)| {
            places.extend((first..first + steps).flat_map(|step| (0..40).map(move |nth| (step, nth))));
            places.sort_unstable();
            places.dedup();
            places.into_iter().map(|(step, nth)| Spike { step, neuron: 4 * nth + set }).collect()
        })
    }

    proptest! {
        #[test]
        fn batches_are_bounded_and_give_each_wanted_spike_in_order(
            sections in [section(0), section(1), section(2), section(3)],
            (after, neurons) in (prop_oneof![Just(0), 0..END], 0..20u32),
            (enough, threads) in (1..500usize, 1..5usize),
        ) {
            let (filter, workers) = (SectionFilter::new(&[SectionKind::Spikes], &[neurons..100, 110..160]), Workers::new(threads));
            let parts = Parts { author: Author::Epoch(1), end: END, shares: Vec::new() };
            let mut merge = Merge::<Spike>::new(&parts, after, END, &filter);
            let cursor = |spikes: &Vec<Spike>| Cursor::new(&"part".into(), Section::of_runs(&[spikes]).unwrap(), &filter).unwrap();
            merge.cursors = sections.iter().map(cursor).collect();
            let (mut all, mut through) = (Vec::new(), after);
            while through < END {
                let batch = merge.take(through, enough, &filter, &workers).unwrap();
                let batch = Batch { events: batch.events.concat(), through: batch.through };
                prop_assert!(batch.through > through && batch.events.iter().all(|it| it.step <= batch.through));
                // A section may hold what is left of an earlier, larger quota, and finishes the step that fills it.
                prop_assert!(batch.events.len() <= sections.len() * (enough + LEAST_QUOTA as usize + 40));
                all.extend(batch.events);
                through = batch.through;
            }
            let mut wanted = sections.concat();
            wanted.retain(|spike| spike.step > after && filter.contains(spike.neuron));
            wanted.sort_by_key(RecordedEvent::place);
            prop_assert_eq!(all, wanted);
        }
    }
}
