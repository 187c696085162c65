//! Where events wait for their step: a ring buffer with a place for each coming step.

mod buckets;
mod count_ring;
mod line_store;
mod sorter;
mod streamed;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};
use ranvier_model::{Receptor, Step};

use self::buckets::Buckets;
use self::count_ring::CountRing;
use self::line_store::LineStore;
pub use self::sorter::Sorter;
use self::sorter::{LONG_RUN, MOST_BUCKETS};
use self::streamed::StreamedBuckets;
use crate::sums::Sums;
use crate::wiring::{BATCH, Counts, Weights};

/// What a buffer is expected to hold, by which its form is chosen.
#[derive(Clone, Copy)]
pub struct BufferSize {
    pub expected_bytes: f64,
    /// Whether all buffers of its thread together are too large for the cache.
    pub exceeds_cache: bool,
    /// The room in the cache for a ring of counts.
    pub cache_bytes: f64,
}

pub struct DelayBuffer {
    /// A power of two.
    places: usize,
    form: Form,
}

/// Each is the quickest somewhere. All give the same sums.
enum Form {
    /// Each event is written straight to the bucket of its step.
    Cached(Buckets),
    Streamed(StreamedBuckets),
    Counts(CountRing, i64),
}

/// What is needed to add a buffer's entries to sums.
pub struct Adder<'a> {
    pub level: Level,
    pub weights: &'a Weights,
    pub receptor: Receptor,
    pub counts: &'a mut Counts,
}

impl DelayBuffer {
    pub const CHUNK_BYTES: usize = BATCH * size_of::<u32>();

    /// A bucket with more entries than this is added up ahead of its time, which bounds the memory of a burst.
    pub fn most_entries(neurons: usize) -> usize {
        (8 * neurons).max(4 * BATCH)
    }

    /// For events onto so many `neurons` that are due at most `reach` steps ahead.
    pub fn new(neurons: usize, reach: Step, weights: &Weights, size: BufferSize) -> Self {
        let places = (reach as usize).next_power_of_two();
        let buckets =
            || Buckets::new(places, Self::most_entries(neurons), LineStore::new(size.expected_bytes));
        // Emptying a slot of counts takes time also where there are few events.
        let ring_bytes = CountRing::bytes(neurons, places) as f64;
        let form = match *weights {
            Weights::Constant(weight) if ring_bytes <= size.cache_bytes.min(16.0 * size.expected_bytes) => {
                Form::Counts(CountRing::new(neurons, places), weight)
            }
            _ if size.exceeds_cache && places <= MOST_BUCKETS => {
                Form::Streamed(StreamedBuckets::new(buckets()))
            }
            _ => Form::Cached(buckets()),
        };
        Self { places, form }
    }

    pub fn place_of(&self, step: Step) -> usize {
        step as usize & (self.places - 1)
    }

    /// Adds at most a batch of entries, each with its step.
    #[inline(always)]
    pub fn add_each<S: Simd>(
        &mut self,
        simd: S,
        entries: &[u32],
        steps: &[Step],
        sorter: &mut Option<Sorter>,
    ) {
        match &mut self.form {
            Form::Cached(buckets) => buckets.push_each(entries, steps),
            Form::Streamed(buckets) => {
                let sorter = sorter.get_or_insert_with(Sorter::default);
                sorter.add_each(self.places, entries, steps);
                buckets.take_sorted(simd, sorter, LONG_RUN);
            }
            Form::Counts(ring, _) => ring.add_each(entries, steps),
        }
    }

    /// Adds at most a batch of stored entries in runs: each is a vector, how many of its lanes are in use, and their step.
    #[inline(always)]
    pub fn add_runs<S: Simd>(
        &mut self,
        simd: S,
        runs: impl Iterator<Item = (u32x16<S>, usize, Step)>,
        sorter: &mut Option<Sorter>,
    ) {
        match &mut self.form {
            Form::Cached(buckets) => buckets.push_runs(runs),
            Form::Streamed(buckets) => {
                let sorter = sorter.get_or_insert_with(Sorter::default);
                sorter.add_runs(self.places, runs);
                buckets.take_sorted(simd, sorter, LONG_RUN);
            }
            Form::Counts(ring, _) => ring.add_runs(runs),
        }
    }

    /// Call after adding. It moves all events to their places, where other threads can see them.
    pub fn finish(&mut self, level: Level, sorter: &mut Option<Sorter>) {
        match (&mut self.form, sorter) {
            (Form::Streamed(streamed), Some(sorter)) => {
                dispatch!(level, simd => streamed.take_sorted(simd, sorter, 1));
                streamed.buckets.finish_streaming();
            }
            (Form::Counts(ring, _), _) => ring.count(1),
            _ => {}
        }
    }

    /// The place of a bucket that has grown too large, and should be drained ahead of its time.
    pub fn take_overfull(&mut self) -> Option<usize> {
        match &mut self.form {
            Form::Cached(buckets) | Form::Streamed(StreamedBuckets { buckets, .. }) => buckets.overfull.pop(),
            Form::Counts(..) => None,
        }
    }

    /// Adds the events at a `place` to `sums`, and empties it.
    pub fn drain(&mut self, place: usize, adder: &mut Adder, sums: &mut Sums) {
        let Adder { level, weights, receptor, ref mut counts } = *adder;
        match &mut self.form {
            Form::Cached(buckets) => {
                buckets.drain(place, false, |entries| weights.add(level, entries, receptor, sums, counts))
            }
            Form::Streamed(buckets) => {
                buckets.drain(place, |entries| weights.add(level, entries, receptor, sums, counts))
            }
            Form::Counts(ring, weight) => {
                sums.events += dispatch!(level, _simd => ring.drain(place, *weight, sums.of(receptor.index(*weight < 0))));
            }
        }
    }
}
