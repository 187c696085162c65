//! Row lengths that come from a hash of the row, and so take no memory.
//!
//! Independent Poisson lengths are multinomial once their sum is known. To make that sum exactly a tile's
//! total, the lengths are drawn with a mean that falls a little short, and then *topped up*: each row has a
//! Poisson process of its own, all run side by side, and they are stopped at the moment when as many
//! synapses have arrived as were missing. Every arrival falls on a row with the right probability, so the
//! lengths stay exactly multinomial. All that a tile has to remember is that moment.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, u32x16};
use ranvier_random::{Alias, Key, Pmf, Purpose};
use ranvier_simd::hints::CacheLines;
use ranvier_simd::{self as simd, LANES, dispatch};

use crate::batch::{BATCH, BatchColumn, RowBatch};
use crate::constants::{BAND_SHIFT, TILE_SHORTFALL};
use crate::drawn::Tiling;
use crate::old::Numerics;

/// Far more than rounding can change a probability by.
const ROUNDING: f64 = 1e-9;
const MOST_PREFETCHED_ENTRIES: usize = 1024;

/// The distribution of the lengths in each band, which all tiles of one width share.
pub struct LengthTables {
    alias: Alias,
    shares: Vec<f64>,
    /// The mean of a tile's total, before it is topped up.
    mean_total: f64,
    numerics: &'static Numerics,
}

impl LengthTables {
    /// For tiles with about `expected` synapses, of which each band has its share.
    pub fn poisson(expected: f64, tiling: &Tiling) -> Self {
        let (&Tiling { sources, numerics, .. }, shares) = (tiling, &tiling.bands.shares);
        let mean_total = (expected - TILE_SHORTFALL * expected.sqrt()).max(0.0);
        let pmfs: Vec<_> =
            shares.iter().map(|share| Pmf::poisson(mean_total * share / f64::from(sources))).collect();
        Self { alias: Alias::new(&pmfs), shares: shares.to_vec(), mean_total, numerics }
    }

    pub fn binomial(targets: u32, p: f64, &Tiling { sources, numerics, .. }: &Tiling) -> Self {
        let mean_total = p * f64::from(targets) * f64::from(sources);
        Self {
            alias: Alias::new(&[Pmf::binomial(targets.into(), p)]),
            shares: vec![1.0],
            mean_total,
            numerics,
        }
    }
}

/// A row's first random word picks its length from the tables. Its second, the *mark*, is the first arrival
/// of its top-up: the smaller, the sooner.
pub struct HashedLengths {
    key: Key,
    tables: Arc<LengthTables>,
    /// The moment at which the top-up stopped. The processes of one source together have the rate 1.
    stop: f64,
    /// No row with a mark above this has an arrival before `stop`.
    last_mark: u32,
}

impl HashedLengths {
    /// Lengths as the tables give them, and their total.
    pub fn independent(level: Level, key: Key, tables: Arc<LengthTables>, sources: u32) -> (Self, u64) {
        let lengths = Self { key, tables, stop: 0.0, last_mark: 0 };
        let total = lengths.scan_rows(level, sources, 0.0).0;
        (lengths, total)
    }

    /// Lengths that add up to `total`.
    pub fn with_total(level: Level, key: Key, tables: Arc<LengthTables>, sources: u32, total: u64) -> Self {
        // By this moment `count` synapses have all but surely arrived. If not, another attempt is made.
        let enough_for = |count: f64| (count + 5.0 * count.sqrt() + 10.0) / f64::from(sources);
        let most_missing = (total as f64 - tables.mean_total).max(0.0) + 4.0 * tables.mean_total.sqrt();
        let attempt = |attempt| {
            let key = key.child(Purpose::Attempt, attempt);
            let lengths = Self { key, tables: Arc::clone(&tables), stop: 0.0, last_mark: 0 };
            let (drawn, early_rows) = lengths.scan_rows(level, sources, enough_for(most_missing));
            let Some(last) = (total.checked_sub(drawn)? as usize).checked_sub(1) else {
                return Some(lengths);
            };

            let until = enough_for(last as f64).min(enough_for(most_missing));
            let last_marks: Vec<_> = tables.shares.iter().map(|share| last_mark(share * until)).collect();
            let rows = early_rows.iter().filter(|[_, band, mark]| *mark <= last_marks[*band as usize]);
            let mut times: Vec<f64> = rows.flat_map(|&row| lengths.arrivals(row, until)).collect();
            if times.len() <= last {
                return None;
            }
            let (_, &mut stop, later) = times.select_nth_unstable_by(last, f64::total_cmp);
            let last_mark = last_mark(stop * tables.shares.iter().copied().fold(0.0, f64::max));
            // Two arrivals at that very moment would make one synapse too many.
            (!later.contains(&stop)).then_some(Self { stop, last_mark, ..lengths })
        };
        (0..).find_map(attempt).expect("nearly every attempt succeeds")
    }

    /// Notes the memory that [`Self::find`] reads. Of large tables it reads too little for that.
    pub fn note_memory(&self, lines: &mut CacheLines) {
        lines.add(&*self.tables);
        lines.add(&*self.tables.shares);
        if self.tables.alias.entries().len() <= MOST_PREFETCHED_ENTRIES {
            lines.add(self.tables.alias.entries());
        }
    }

    /// The length of one row.
    pub fn of(&self, source: u32, band: u32) -> u32 {
        let [word, mark] = (self.tables.numerics.words)(self.key, [source, band]);
        self.tables.alias.count(band, word) + self.count_arrivals([source, band, mark])
    }

    /// [`Self::of`] for each of `rows`.
    #[inline(always)]
    pub fn find<S: Simd>(&self, simd: S, rows: &mut RowBatch) {
        let (len, alias) = (rows.len.next_multiple_of(LANES).min(BATCH), &self.tables.alias);
        // The rows that may be topped up.
        let ([early_places, all_marks], mut early) = (&mut rows.spare, 0);
        for at in (0..len).step_by(LANES) {
            let bands = simd::load(simd, &rows.bands[..], at);
            let [words, marks] = self.key.mixed([simd::load(simd, &rows.sources[..], at), bands]);
            simd::store(words, &mut rows.lengths[..], at);
            simd::store(bands, &mut rows.firsts[..], at);
            let places = simd::lane_numbers(simd) + at as u32;
            let is_early = marks.simd_le(self.last_mark) & places.simd_lt(rows.len as u32);
            simd::store(marks, &mut all_marks[..], at);
            early += simd::store_kept(places, is_early, &mut early_places[..], early);
        }
        match self.tables.shares.len() {
            1 => alias.draw(simd, 0, &mut rows.lengths[..len]),
            _ => alias.draw_in(simd, &mut rows.firsts[..len], &mut rows.lengths[..len]),
        }
        for at in (0..len).step_by(LANES) {
            simd::store(simd::load(simd, &rows.bands[..], at) << BAND_SHIFT, &mut rows.firsts[..], at);
        }
        for &at in &early_places[..early] {
            let at = at as usize;
            rows.lengths[at] += self.top_up([rows.sources[at], rows.bands[at], all_marks[at]]);
        }
    }

    /// How many [arrivals](Self::arrivals) a row has before the stop, nearly always found without a logarithm.
    ///
    /// A wait is the logarithm of a uniform number. So waits add up to less than a time just if the product of
    /// their numbers exceeds the chance of no arrival in it, which lies between two partial sums of its series.
    #[inline(always)]
    fn top_up(&self, row @ [source, band, mark]: [u32; 3]) -> u32 {
        let mean = self.tables.shares[band as usize] * self.stop;
        let below = 1.0 - mean * (1.0 - mean * (0.5 - mean * (1.0 / 6.0))) - ROUNDING;
        let above = below + mean.powi(4) * (1.0 / 24.0) + 2.0 * ROUNDING;
        let (mut product, mut count) = (uniform(mark), 0);
        while product > above {
            product *= uniform(self.later_word(source, band, count));
            count += 1;
        }
        if product < below { count } else { self.count_arrivals(row) }
    }

    #[cold]
    fn count_arrivals(&self, row: [u32; 3]) -> u32 {
        self.arrivals(row, self.stop).count() as u32
    }

    /// The word of a row's wait after so many arrivals, less one.
    #[inline(always)]
    fn later_word(&self, source: u32, band: u32, index: u32) -> u32 {
        // The counter of a row's first two words has no bit set beyond those of a band.
        (self.tables.numerics.words)(self.key, [source, 1 << 31 | band << BAND_SHIFT | index])[0]
    }

    /// The moments, through `until`, at which the top-up adds to the row with this source, band and mark.
    fn arrivals(&self, [source, band, mark]: [u32; 3], until: f64) -> impl Iterator<Item = f64> {
        let rate = self.tables.shares[band as usize];
        let wait = move |word: u32| -libm::log(uniform(word)) / rate;
        let later = (0..).map(move |index: u32| self.later_word(source, band, index));
        let times = std::iter::once(mark).chain(later).scan(0.0, move |time, word| {
            *time += wait(word);
            Some(*time)
        });
        times.take_while(move |&time| time <= until)
    }

    /// Goes through all rows. Gives the sum of their lengths before the top-up, and the source, band and mark
    /// of each row that may have an arrival by `until`.
    fn scan_rows(&self, level: Level, sources: u32, until: f64) -> (u64, Vec<[u32; 3]>) {
        let (mut total, mut early_rows, mut lengths) = (0, Vec::new(), BatchColumn::default());
        if !self.tables.numerics.has_kernels {
            return self.scan_defined_rows(sources, until);
        }
        dispatch!(level, simd => for (band, share) in (0..).zip(&self.tables.shares) {
            let (last_mark, bands) = (last_mark(share * until), u32x16::splat(simd, band));
            for first in (0..sources).step_by(BATCH) {
                let len = BATCH.min((sources - first) as usize);
                for at in (0..len).step_by(LANES) {
                    let first = first + at as u32;
                    let [words, marks] = self.key.mixed([simd::lane_numbers(simd) + first, bands]);
                    simd::store(words, &mut lengths[..], at);
                    for lane in simd::set_bits(marks.simd_le(last_mark).to_bitmask()).take_while(|lane| at + lane < len) {
                        early_rows.push([first + lane as u32, band, marks[lane]]);
                    }
                }
                self.tables.alias.draw(simd, band, &mut lengths[..len.next_multiple_of(LANES)]);
                total += u64::from(lengths[..len].iter().sum::<u32>());
            }
        });
        (total, early_rows)
    }

    /// The same, one row at a time.
    fn scan_defined_rows(&self, sources: u32, until: f64) -> (u64, Vec<[u32; 3]>) {
        let (mut total, mut early_rows) = (0, Vec::new());
        for (band, last_mark) in (0..).zip(self.tables.shares.iter().map(|share| last_mark(share * until))) {
            for source in 0..sources {
                let [word, mark] = (self.tables.numerics.words)(self.key, [source, band]);
                total += u64::from(self.tables.alias.count(band, word));
                early_rows.extend((mark <= last_mark).then_some([source, band, mark]));
            }
        }
        (total, early_rows)
    }
}

/// A number between 0 and 1 that falls as the word rises.
#[inline(always)]
fn uniform(word: u32) -> f64 {
    (f64::from(!word) + 0.5) / 2f64.powi(32)
}

/// An upper bound on the marks of rows that have an arrival within the time in which `mean` are expected.
fn last_mark(mean: f64) -> u32 {
    (-libm::expm1(-mean) * 2f64.powi(32) + 1.0) as u32
}
