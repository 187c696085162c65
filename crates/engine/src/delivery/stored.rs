//! Synapses that are kept in memory, row after row.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u8x64, u32x16};

use crate::hints;
use crate::simd::{self, LANES};
use crate::wiring::{BATCH, Bands, RowBatch, RowIndex, Scratch, SynapseBatch, TileSynapse};

/// The rows of single delays or those of the rest, of one projection onto one block.
pub struct StoredRows {
    level: Level,
    index: RowIndex,
    /// How many rows each source has.
    bands: u32,
    /// Whether each synapse has a delay of its own.
    has_delays: bool,
    /// Row after row: a row's entries, and then its delays, if it has any, in two bytes each. So a short row
    /// is one or two cache lines. The end is padded, so that any row can be read in whole vectors.
    bytes: Vec<u8>,
}

impl StoredRows {
    fn new(level: Level, sources: u32, bands: u32, expected: f64, has_delays: bool) -> Self {
        let room = (expected + 6.0 * expected.sqrt()) as usize + 2 * LANES;
        let bytes = hints::roomy(room * Self::bytes_each(has_delays));
        Self { level, index: RowIndex::new(sources * bands, expected), bands, has_delays, bytes }
    }

    const fn bytes_each(has_delays: bool) -> usize {
        size_of::<u32>() + if has_delays { size_of::<u16>() } else { 0 }
    }

    pub fn len(&self) -> u64 {
        self.index.synapses().into()
    }

    /// Hands the synapses of `scratch.rows` to `consume`, a batch at a time.
    pub fn read(&self, scratch: &mut Scratch, consume: &mut dyn FnMut(&mut SynapseBatch)) {
        let Scratch { rows, batch, .. } = scratch;
        self.find(rows);
        dispatch!(self.level, simd => match self.has_delays {
            true => self.copy::<_, true>(simd, rows, batch, consume),
            false => self.copy::<_, false>(simd, rows, batch, consume),
        });
    }

    /// Many lookups miss the cache. Made in passes of their own, they wait for memory together.
    fn find(&self, rows: &mut RowBatch) {
        let (len, bytes_each) = (rows.len.min(BATCH), Self::bytes_each(self.has_delays));
        let keys = &mut rows.firsts[..len];
        for ((key, source), band) in keys.iter_mut().zip(&*rows.sources).zip(&*rows.bands) {
            *key = source * self.bands + band;
        }
        self.index.find(keys, &mut rows.lengths[..len]);
        for (&first, &length) in rows.firsts[..len].iter().zip(&*rows.lengths) {
            // A source's row of the next single delay follows this one, and is wanted in the next step.
            let (start, end) = (first as usize * bytes_each, (first + length) as usize * bytes_each);
            hints::prefetch(&self.bytes, start);
            hints::prefetch(&self.bytes, if self.bands > 1 { end + 64 } else { end });
        }
    }

    #[inline(always)]
    fn copy<S: Simd, const HAS_DELAYS: bool>(
        &self,
        simd: S,
        rows: &RowBatch,
        batch: &mut SynapseBatch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let (bytes, mut filled) = (&self.bytes[..], 0);
        for at in 0..rows.len.min(BATCH) {
            let (start, length) =
                (rows.firsts[at] as usize * Self::bytes_each(HAS_DELAYS), rows.lengths[at] as usize);
            let mut done = 0;
            loop {
                let entries = u8x64::from_slice(simd, &bytes[start + 4 * done..][..4 * LANES]);
                simd::store::<S>(entries.bitcast(), &mut batch.entries[..], filled);
                if HAS_DELAYS {
                    let delays = bytes[start + 4 * length + 2 * done..][..2 * LANES].as_chunks().0;
                    let delays = u32x16::from_fn(simd, |lane| u16::from_ne_bytes(delays[lane]).into());
                    simd::store(delays + rows.steps[at], &mut batch.steps[..], filled);
                }
                filled += (length - done).min(LANES);
                done += LANES;
                if filled > BATCH - LANES {
                    batch.len = std::mem::take(&mut filled);
                    consume(batch);
                }
                if done >= length {
                    break;
                }
            }
        }
        batch.len = filled;
        consume(batch);
    }

    /// Adds the rows of `sources` with a counting sort. `band_of` is `None` for synapses that belong elsewhere.
    fn append(
        &mut self,
        sources: &Range<u32>,
        synapses: &[TileSynapse],
        band_of: impl Fn(u32) -> Option<u32>,
    ) {
        let (bands, bytes_each) = (self.bands, Self::bytes_each(self.has_delays));
        let row_of = |synapse: &TileSynapse| {
            Some(((synapse.source - sources.start) * bands + band_of(synapse.delay)?) as usize)
        };
        let mut lengths = vec![0; sources.len() * bands as usize];
        synapses.iter().filter_map(row_of).for_each(|row| lengths[row] += 1);
        self.index.extend(sources.start * bands, &lengths);

        // For each row, where its next entry and its next delay go.
        let mut end = self.bytes.len();
        let places_of = |&length: &u32| {
            let start = end;
            end += length as usize * bytes_each;
            [start, start + 4 * length as usize]
        };
        let mut places: Vec<_> = lengths.iter().map(places_of).collect();
        self.bytes.resize(end, 0);
        for synapse in synapses {
            let Some([entry, delay]) = row_of(synapse).map(|row| &mut places[row]) else { continue };
            self.bytes[*entry..][..4].copy_from_slice(&synapse.entry.to_ne_bytes());
            *entry += 4;
            if self.has_delays {
                self.bytes[*delay..][..2].copy_from_slice(&(synapse.delay as u16).to_ne_bytes());
                *delay += 2;
            }
        }
    }
}

/// Sorts one projection's synapses onto one block into rows.
pub struct StoredBuilder {
    bands: Bands,
    singles: Option<StoredRows>,
    rest: Option<StoredRows>,
}

impl StoredBuilder {
    /// For about the `expected` number of synapses.
    pub fn new(level: Level, sources: u32, expected: f64, bands: Bands) -> Self {
        let in_rest = expected * bands.rest_share();
        Self {
            singles: (bands.singles > 0)
                .then(|| StoredRows::new(level, sources, bands.singles, expected - in_rest, false)),
            rest: bands.rest().map(|_| StoredRows::new(level, sources, 1, in_rest, true)),
            bands,
        }
    }

    /// What [`Self::new`] grows to.
    pub fn expected_bytes(sources: u32, expected: f64, bands: &Bands) -> f64 {
        let in_rest = expected * bands.rest_share();
        let singles = if bands.singles > 0 {
            RowIndex::expected_bytes(sources * bands.singles, expected - in_rest)
        } else {
            0.0
        };
        let rest =
            if in_rest > 0.0 { RowIndex::expected_bytes(sources, in_rest) + 2.0 * in_rest } else { 0.0 };
        4.0 * expected + singles + rest
    }

    /// Takes all synapses of `sources`, in any order. These come after the sources that it has.
    pub fn append(&mut self, sources: Range<u32>, synapses: &[TileSynapse]) {
        let (shortest, singles) = (*self.bands.delays.start(), self.bands.singles);
        if let Some(rows) = &mut self.singles {
            rows.append(&sources, synapses, |delay| Some(delay - shortest).filter(|&band| band < singles));
        }
        if let Some(rows) = &mut self.rest {
            rows.append(&sources, synapses, |delay| (delay - shortest >= singles).then_some(0));
        }
    }

    /// The rows of single delays, and those of the rest, if they have any synapses.
    pub fn finish(self) -> [Option<StoredRows>; 2] {
        [self.singles, self.rest].map(|rows| {
            let mut rows = rows.filter(|rows| rows.len() > 0)?;
            rows.bytes.extend([0; 4 * LANES]);
            Some(rows)
        })
    }
}
