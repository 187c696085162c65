//! The weights that ordered synapses have passed on, and that have yet to reach their targets.
//!
//! A spike is taken through all of a source's synapses at once, no later than the step in which the quickest of them
//! delivers it. What they pass on waits here. It cannot be made again from the spike, so it is part of the state.

use std::ops::Range;

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_model::{ElementType, NeuronStates, Receptor, StateColumn, Step};
use ranvier_simd::dispatch;

use crate::StateError;
use crate::columns::{list_column, missing, read_lists};
use crate::delivery::{DelayBuffer, Weights};
use crate::sums::{Destination, SEGMENT, Sums};

/// The buffer's chunks are sized for sources that fire so often in a step.
const TYPICAL_SPIKES_EACH: f64 = 2e-4;

/// The events for one receptor of a block. Each is a [line](Weights::line).
pub struct PendingEvents {
    pub receptor: Receptor,
    /// Whether its events have a delay of 0. Its owner then delivers them to the early sums.
    pub is_early: bool,
    /// Of its two columns: the steps and the weights.
    names: [String; 2],
    pub buckets: Buckets,
    buffer: DelayBuffer,
    /// The number by which the buffer knows the first bucket of the coming step.
    coming: Step,
    len: usize,
    quantum: f64,
    /// Loaded events whose weights are no whole number of quanta. They are rounded only when a step is taken, so a network
    /// that takes none hands the state on as it got it.
    unrounded: Vec<SavedEvent>,
}

/// Numbers the buckets in which the events of a block wait. A line has bits only for a place within a [segment](SEGMENT), so each
/// step has a bucket for each segment.
#[derive(Clone, Copy)]
pub struct Buckets {
    segments: u32,
}

impl Buckets {
    /// For a block of so many `neurons`.
    pub fn new(neurons: usize) -> Self {
        Self { segments: neurons.div_ceil(SEGMENT).max(1) as u32 }
    }

    /// The line and the bucket of an event with a `count` for the target at a `place`, which is due so many steps `later` than the coming one.
    #[inline(always)]
    pub fn file(self, place: u32, count: i64, later: Step) -> (i64, u32) {
        (Weights::line(place % SEGMENT as u32, count), self.number(place, later))
    }

    /// Only the bucket.
    #[inline(always)]
    pub fn number(self, place: u32, later: Step) -> u32 {
        later.wrapping_mul(self.segments).wrapping_add(place / SEGMENT as u32)
    }
}

#[derive(Clone, Copy)]
struct SavedEvent {
    place: u32,
    /// It is due so many steps after the coming one.
    later: Step,
    weight: f64,
}

impl PendingEvents {
    /// What an event takes in a checkpoint.
    pub const SAVED_BYTES: usize = size_of::<Step>() + size_of::<f64>();

    /// How many columns they are saved in.
    pub const COLUMNS: usize = 2;

    /// What their names have in common.
    pub const STEM: &str = "pending_";

    /// The names of the columns for the steps and the weights, which begin with a `prefix`.
    pub fn names(prefix: &str) -> [String; Self::COLUMNS] {
        ["steps", "weights"].map(|quantity| format!("{prefix}{}{quantity}", Self::STEM))
    }

    /// An empty queue for the events of so many `synapses` onto so many `neurons`, which wait for at most so many `steps`. The names
    /// of its columns begin with the `prefix`.
    pub fn new(
        prefix: &str,
        receptor: Receptor,
        quantum: f64,
        [synapses, neurons]: [usize; 2],
        steps: Step,
    ) -> Self {
        let buckets = Buckets::new(neurons);
        let events = 2.0 * TYPICAL_SPIKES_EACH * synapses as f64 / f64::from(buckets.segments);
        let buffer = DelayBuffer::with_buckets_a_step(synapses, steps + 1, events, buckets.segments);
        Self {
            receptor,
            is_early: false,
            names: Self::names(prefix),
            buckets,
            buffer,
            coming: 0,
            len: 0,
            quantum,
            unrounded: Vec::new(),
        }
    }

    /// Adds events to their [`buckets`](Buckets::file), which it overwrites.
    #[inline(always)]
    pub fn push(&mut self, lines: &[i64], buckets: &mut [u32]) {
        buckets.iter_mut().for_each(|bucket| *bucket = bucket.wrapping_add(self.coming));
        self.buffer.push_each(lines, buckets);
        // They are saved one by one, so none is added up ahead of its time.
        self.buffer.overfull.clear();
        self.len += lines.len();
    }

    /// The same for events that are in the order of their steps, and many of which share one.
    pub fn push_sorted(&mut self, level: Level, mut lines: &[i64], mut buckets: &[u32]) {
        let segments = self.buckets.segments;
        self.len += lines.len();
        while let Some(&first) = buckets.first() {
            let of_step = first - first % segments..first - first % segments + segments;
            let len = buckets.partition_point(|bucket| of_step.contains(bucket));
            for bucket in of_step {
                let mut push = |lines: &[i64]| self.buffer.push_all(lines, bucket.wrapping_add(self.coming));
                match segments {
                    1 => push(&lines[..len]),
                    _ => {
                        dispatch!(level, simd => pick(simd, &lines[..len], &buckets[..len], bucket, &mut push))
                    }
                }
            }
            (lines, buckets) = (&lines[len..], &buckets[len..]);
        }
        self.buffer.overfull.clear();
    }

    /// Adds the events of the coming step to the `sums`, and moves on to the next.
    #[inline]
    pub fn deliver(&mut self, sums: &mut Sums) {
        for event in std::mem::take(&mut self.unrounded) {
            let (line, bucket) = self.file(event);
            self.push(&[line], &mut [bucket]);
        }
        let before = sums.events;
        for segment in 0..self.buckets.segments {
            let to = self.destination(segment);
            self.buffer.drain(self.buffer.bucket_of(self.coming), |entries| {
                sums.events += entries.len as u64 / 2;
                Weights::add_explicit(entries, to, sums);
            });
            self.coming = self.coming.wrapping_add(1);
        }
        self.len -= (sums.events - before) as usize;
    }

    /// Adds the same, and keeps them.
    pub fn preview(&self, sums: &mut Sums) {
        for segment in 0..self.buckets.segments {
            self.lines_in(segment).for_each(|lines| add(self.destination(segment), lines, sums));
        }
        self.add_due(self.unrounded.iter().map(|&event| self.file(event)), sums);
    }

    /// Adds those of some other `events`, each a line and a bucket, that are due in the coming step.
    pub fn add_due(&self, events: impl Iterator<Item = (i64, u32)>, sums: &mut Sums) {
        let due = events.filter(|&(_, bucket)| bucket < self.buckets.segments);
        due.for_each(|(line, segment)| add(self.destination(segment), &[line], sums));
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0 && self.unrounded.is_empty()
    }

    pub fn clear(&mut self) {
        (0..self.buffer.buckets()).for_each(|bucket| self.buffer.drain(bucket, |_| ()));
        self.unrounded.clear();
        self.len = 0;
    }

    /// About what those onto this `share` of the targets take in a checkpoint.
    pub fn saved_bytes(&self, share: f64) -> usize {
        ((self.len + self.unrounded.len()) as f64 * share) as usize * Self::SAVED_BYTES
    }

    pub fn save(&self, places: &Range<usize>) -> [StateColumn; Self::COLUMNS] {
        let mut lists = vec![Vec::<(Step, f64)>::new(); places.len()];
        let queued = (0..self.buffer.buckets() as Step)
            .flat_map(|bucket| self.lines_in(bucket).flatten().map(move |&line| self.event(line, bucket)));
        for event in queued.chain(self.unrounded.iter().copied()) {
            let list = lists.get_mut((event.place as usize).wrapping_sub(places.start));
            list.into_iter().for_each(|list| list.push((event.later, event.weight)));
        }
        // Spikes come in no order, and equal states should have equal bytes.
        lists
            .iter_mut()
            .for_each(|list| list.sort_unstable_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1))));
        let lists = || lists.iter().map(Vec::as_slice);
        [
            list_column(&self.names[0], ElementType::U32, lists(), |event| event.0.to_le_bytes()),
            list_column(&self.names[1], ElementType::F64, lists(), |event| event.1.to_le_bytes()),
        ]
    }

    /// Adds the events that were saved in `states`, whose first neuron has the place `first` in the block.
    pub fn load(&mut self, first: usize, states: &NeuronStates) -> Result<(), StateError> {
        let steps = read_lists(states, &self.names[0], u32::from_le_bytes)?;
        let weights = read_lists(states, &self.names[1], f64::from_le_bytes)?;
        for (place, (later, weights)) in (first as u32..).zip(steps.into_iter().zip(weights)) {
            let steps = self.buffer.buckets() as Step / self.buckets.segments;
            if later.len() != weights.len() || later.iter().any(|&it| it >= steps) {
                return Err(missing(states, &self.names[0]));
            }
            let (mut lines, mut buckets) = (Vec::new(), Vec::new());
            for (later, weight) in later.into_iter().zip(weights) {
                let event = SavedEvent { place, later, weight };
                let (line, bucket) = self.file(event);
                if self.event(line, bucket).weight == weight {
                    lines.push(line);
                    buckets.push(bucket);
                } else {
                    self.unrounded.push(event);
                }
            }
            self.push(&lines, &mut buckets);
        }
        Ok(())
    }

    fn file(&self, SavedEvent { place, later, weight }: SavedEvent) -> (i64, u32) {
        self.buckets.file(place, (weight / self.quantum).round_ties_even() as i64, later)
    }

    fn event(&self, line: i64, bucket: u32) -> SavedEvent {
        let ((place, count), segments) = (Weights::of_line(line), self.buckets.segments);
        let place = place + bucket % segments * SEGMENT as u32;
        SavedEvent { place, later: bucket / segments, weight: count as f64 * self.quantum }
    }

    fn lines_in(&self, bucket: u32) -> impl Iterator<Item = &[i64]> {
        self.buffer.entries(self.buffer.bucket_of(self.coming.wrapping_add(bucket))).map(bytemuck::cast_slice)
    }

    fn destination(&self, segment: u32) -> Destination {
        Destination { receptor: self.receptor, first_place: segment as usize * SEGMENT }
    }
}

/// Hands those of some `lines` to `take` whose `buckets` are the `wanted` one.
#[inline(always)]
fn pick<S: Simd>(simd: S, lines: &[i64], buckets: &[u32], wanted: u32, take: &mut dyn FnMut(&[i64])) {
    const TOGETHER: usize = 256;
    let (mut picked, width) = ([0; TOGETHER], S::i64s::LEN);
    for (lines, buckets) in lines.chunks(TOGETHER).zip(buckets.chunks(TOGETHER)) {
        let (vectors, mut len) = (lines.chunks_exact(2 * width).zip(buckets.chunks_exact(2 * width)), 0);
        let done = 2 * width * vectors.len();
        for (lines, buckets) in vectors {
            let (low, high) = S::u32s::from_slice(simd, buckets).widen();
            for (lines, buckets) in [(&lines[..width], low), (&lines[width..], high)] {
                let is_wanted = buckets.simd_eq(u64::from(wanted));
                S::i64s::from_slice(simd, lines)
                    .compress(is_wanted)
                    .store_slice(&mut picked[len..len + width]);
                len += is_wanted.to_bitmask().count_ones() as usize;
            }
        }
        for (&line, &bucket) in lines[done..].iter().zip(&buckets[done..]) {
            picked[len] = line;
            len += usize::from(bucket == wanted);
        }
        take(&picked[..len]);
    }
}

fn add(to: Destination, lines: &[i64], sums: &mut Sums) {
    Weights::add_lines(lines.iter().copied(), to, sums);
    sums.events += lines.len() as u64;
}
