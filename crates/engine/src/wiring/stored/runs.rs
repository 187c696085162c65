//! Long rows, sorted by delay. A run is a word with a delay and a count, then up to a vector of entries:
//! it goes into its bucket in one move. Rows are measured in words.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{Network, Projection, Step};

use crate::hints;
use crate::inbox::{Buckets, Events};
use crate::simd::{self, LANES};

pub struct Runs {
    words: Vec<u32>,
    /// Room for the counting sort.
    places: Vec<usize>,
}

impl Runs {
    /// An estimate that takes the delays as even over most of their range.
    pub fn bytes_each(network: &Network, projection: &Projection, mean_row: f64) -> f64 {
        let delays =
            (projection.delay_ms.quantile(0.98) - projection.delay_ms.quantile(0.02)) / network.dt_ms + 1.0;
        let delays_in_row = -delays * libm::expm1(-mean_row / delays);
        let runs = delays_in_row.max(mean_row / LANES as f64 + delays_in_row / 2.0);
        4.0 * (1.0 + runs / mean_row)
    }

    pub fn with_capacity(synapses: usize) -> Self {
        Self { words: hints::roomy(synapses * 8 / 5 + 2 * LANES), places: Vec::new() }
    }

    /// Adds a row, and gives its length.
    #[inline(always)]
    pub fn push(&mut self, entries: &[u32], delays: &[u32]) -> usize {
        let (least, most) =
            delays.iter().fold((u32::MAX, 0), |(least, most), &delay| (least.min(delay), most.max(delay)));
        self.places.clear();
        self.places.resize((most + 1).saturating_sub(least) as usize, 0);
        delays.iter().for_each(|delay| self.places[(delay - least) as usize] += 1);

        // A place is where the next entry of its delay goes, times 16, plus the entries before it in its run.
        let start = self.words.len();
        let words = |count: &usize| count + count.div_ceil(LANES);
        self.words.resize(start + self.places.iter().map(words).sum::<usize>(), 0);
        let (row, mut end) = (&mut self.words[start..], 0);
        for (delay, place) in (least..=most).zip(&mut self.places) {
            let count = std::mem::replace(place, (end + 1) << 4);
            for before in (0..count).step_by(LANES) {
                let len = LANES.min(count - before);
                row[end] = delay << 16 | len as u32;
                end += 1 + len;
            }
        }
        for (entry, delay) in entries.iter().zip(delays) {
            let place = &mut self.places[(delay - least) as usize];
            row[*place >> 4] = *entry;
            // The carry out of a full run skips the next one's first word.
            *place += 16 + 1;
        }
        end
    }

    /// Each run's delay, its length, and a vector's worth of words that starts with its entries.
    #[inline(always)]
    fn each(&self, row: Range<u32>) -> impl Iterator<Item = (Step, usize, &[u32; LANES])> {
        let mut rest = &self.words[row.start as usize..row.end as usize + LANES];
        std::iter::from_fn(move || {
            let (header, entries) = rest.split_first()?;
            let (len, vector) = (*header as usize & 0xffff, entries.first_chunk()?);
            rest = &entries[len.min(LANES)..];
            Some((header >> 16, len, vector))
        })
    }

    #[inline(always)]
    pub fn add<S: Simd>(&self, simd: S, rest: Range<u32>, step: Step, events: &mut Events) -> u32 {
        let (mut words, mut end) = (0, events.len);
        for (delay, len, entries) in self.each(rest) {
            if end + len > Events::CAPACITY {
                break;
            }
            simd::store(simd::load(simd, entries, 0), &mut events.entries[..], end);
            simd::store(u32x16::splat(simd, step + delay), &mut events.steps[..], end);
            end += len;
            words += 1 + len as u32;
        }
        events.len = end;
        words
    }

    /// Puts a whole row straight into buckets, and counts its events.
    #[inline(always)]
    pub fn post(&self, row: Range<u32>, step: Step, buckets: &mut Buckets) -> usize {
        let mut events = 0;
        for (delay, len, entries) in self.each(row) {
            buckets.append_run(entries, len, step + delay);
            events += len;
        }
        events
    }

    #[inline(always)]
    pub fn prefetch(&self, row: Range<usize>) {
        (row.start..row.end + LANES).step_by(LANES).for_each(|at| hints::prefetch(&self.words, at));
    }
}
