//! Row lengths that come from a hash of the row, and so take no memory.
//!
//! Independent Poisson lengths are multinomial once their sum is known. To make that sum exactly a tile's
//! total, the lengths are drawn with a mean that falls a little short, and then *topped up*: each row has a
//! Poisson process of its own, all run side by side, and they are stopped at the moment when as many
//! synapses have arrived as were missing. Every arrival falls on a row with the right probability, so the
//! lengths stay exactly multinomial. All that a tile has to remember is that moment.

use std::sync::Arc;

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};

use crate::random::{Alias, Key, Pmf, Purpose};
use crate::simd::{self, LANES, WIDE, Wide, wide};
use crate::wiring::batch::RowBatch;

/// The synapses of a row are numbered from its band times 2 to this power.
pub const BAND_SHIFT: u32 = 22;
/// How far the first lengths fall short, in standard deviations of the total. With less, more tiles overshoot
/// and have to be drawn again. With more, more rows take the slow path of a top-up.
const SHORTFALL: f64 = 2.5;

/// The distribution of the lengths in each band, which all tiles of one width share.
pub struct LengthTables {
    alias: Alias,
    shares: Vec<f64>,
    /// The mean of a tile's total, before it is topped up.
    mean_total: f64,
}

impl LengthTables {
    /// For tiles with about `expected` synapses, of which each band has its share.
    pub fn poisson(expected: f64, sources: u32, shares: &[f64]) -> Self {
        let mean_total = (expected - SHORTFALL * expected.sqrt()).max(0.0);
        let pmfs: Vec<_> =
            shares.iter().map(|share| Pmf::poisson(mean_total * share / f64::from(sources))).collect();
        Self { alias: Alias::new(&pmfs), shares: shares.to_vec(), mean_total }
    }

    pub fn binomial(targets: u32, p: f64, sources: u32) -> Self {
        let mean_total = p * f64::from(targets) * f64::from(sources);
        Self { alias: Alias::new(&[Pmf::binomial(targets.into(), p)]), shares: vec![1.0], mean_total }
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
        let total = lengths.survey(level, sources, 0.0).0;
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
            let (drawn, early_rows) = lengths.survey(level, sources, enough_for(most_missing));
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

    /// The length of one row.
    pub fn of(&self, source: u32, band: u32) -> u32 {
        let [word, mark] = self.key.words([source, band]);
        self.tables.alias.count(band, word) + self.arrivals([source, band, mark], self.stop).count() as u32
    }

    /// [`Self::of`] for each of `rows`.
    #[inline(always)]
    pub fn find<S: Simd>(&self, simd: S, rows: &mut RowBatch) {
        for at in (0..rows.len).step_by(WIDE) {
            let bands = simd::load_wide(simd, &rows.bands[..], at);
            let (lengths, marks) = self.before_top_up(simd::load_wide(simd, &rows.sources[..], at), bands);
            simd::store_wide(lengths, &mut rows.lengths[..], at);
            simd::store_wide(wide!(|i| bands[i] << BAND_SHIFT), &mut rows.firsts[..], at);
            for lane in simd::lanes_at_most(marks, self.last_mark).take_while(|lane| at + lane < rows.len) {
                let mark = marks[lane / LANES][lane % LANES];
                rows.lengths[at + lane] +=
                    self.top_up([rows.sources[at + lane], rows.bands[at + lane], mark]);
            }
        }
    }

    #[inline(always)]
    fn before_top_up<S: Simd>(
        &self,
        sources: Wide<u32x16<S>>,
        bands: Wide<u32x16<S>>,
    ) -> (Wide<u32x16<S>>, Wide<u32x16<S>>) {
        let [words, marks] = self.key.words([sources, bands]);
        (wide!(|i| self.tables.alias.counts(bands[i], words[i])), marks)
    }

    #[cold]
    fn top_up(&self, row: [u32; 3]) -> u32 {
        self.arrivals(row, self.stop).count() as u32
    }

    /// The moments, through `until`, at which the top-up adds to the row with this source, band and mark.
    fn arrivals(&self, [source, band, mark]: [u32; 3], until: f64) -> impl Iterator<Item = f64> {
        let rate = self.tables.shares[band as usize];
        let wait = move |word: u32| -libm::log((f64::from(!word) + 0.5) / 2f64.powi(32)) / rate;
        // The counters of `before_top_up` have no bit set beyond those of a band.
        let later =
            (0..).map(move |index: u32| self.key.words([source, 1 << 31 | band << BAND_SHIFT | index])[0]);
        let times = std::iter::once(mark).chain(later).scan(0.0, move |time, word| {
            *time += wait(word);
            Some(*time)
        });
        times.take_while(move |&time| time <= until)
    }

    /// Goes through all rows. Gives the sum of their lengths before the top-up, and the source, band and mark
    /// of each row that may have an arrival by `until`.
    fn survey(&self, level: Level, sources: u32, until: f64) -> (u64, Vec<[u32; 3]>) {
        let (mut total, mut early_rows) = (0, Vec::new());
        dispatch!(level, simd => for (band, share) in (0..).zip(&self.tables.shares) {
            let (last_mark, mut sums) = (last_mark(share * until), u32x16::splat(simd, 0));
            for first in (0..sources).step_by(WIDE) {
                let lanes = wide!(|i| simd::lane_numbers(simd) + (i * LANES) as u32);
                let (lengths, marks) = self.before_top_up(wide!(|i| lanes[i] + first), [u32x16::splat(simd, band); simd::VECTORS]);
                wide!(|i| sums += lanes[i].simd_lt(sources - first).select(lengths[i], u32x16::splat(simd, 0)));
                for lane in simd::lanes_at_most(marks, last_mark).take_while(|&lane| (lane as u32) < sources - first) {
                    early_rows.push([first + lane as u32, band, marks[lane / LANES][lane % LANES]]);
                }
            }
            total += sums.to_array().into_iter().map(u64::from).sum::<u64>();
        });
        (total, early_rows)
    }
}

/// An upper bound on the marks of rows that have an arrival within the time in which `mean` are expected.
fn last_mark(mean: f64) -> u32 {
    (-libm::expm1(-mean) * 2f64.powi(32) + 1.0) as u32
}
