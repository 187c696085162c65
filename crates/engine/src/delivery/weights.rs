//! From a synapse's entry to the count that it adds to its target's sum.
//!
//! An *entry* is a synapse without its delay, in the 32 bits that it has in buffers and in memory:
//!
//! ```text
//! [ 19 random bits, which stand for the weight ][ the target in its segment : 13 ]
//! ```
//!
//! The weights of a list come from no distribution, and nor does one that has been scaled for its spike. Such a weight and
//! its target are a *line*, which takes two entries. A list whose weights are read or changed has a table of lines, and their numbers as entries.

use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;

use fearless_simd::Level;
use ranvier_model::{Projection, Receptor, Value};
use ranvier_random::{Draws, InverseCdf};
use ranvier_simd::{Aligned, LANES, dispatch, hints, unrolled};
use ranvier_wiring::{
    BATCH, ComputedWeights, FixedPointScale, MOST_NEURONS, SynapseBatch, TARGET_MASK, weight_inverse_cdf,
};

use crate::sums::{Destination, Sums};

pub enum Weights {
    Constant(i64),
    Drawn(InverseCdf),
    /// With what [`ComputedWeights::count`] needs.
    Computed(f64),
    /// Each line has a count in its high bits and a target in its low ones. They are set only while the blocks are at rest.
    Listed(Vec<AtomicI64>),
    /// Each pair of entries is such a line. Delay buffers keep pairs together, since all their parts have even lengths.
    Explicit,
}

/// At most a batch of entries.
#[derive(Clone, Copy)]
pub struct Entries<'a> {
    /// Long enough to be read in whole `Wide`s.
    pub room: &'a [u32],
    /// How many are in use.
    pub len: usize,
    /// The entries that will be added after these, if they have to be fetched from memory meanwhile.
    pub next: &'a [u32],
}

impl<'a> Entries<'a> {
    pub fn of(batch: &'a SynapseBatch) -> Self {
        Self { room: &batch.entries[..], len: batch.len, next: &[] }
    }

    /// Asks for the next entries, from this place on.
    #[inline(always)]
    pub fn prefetch_next(&self, from: usize) {
        (from..self.next.len()).step_by(LANES).for_each(|at| hints::prefetch(self.next, at));
    }
}

/// A thread's working space.
#[derive(Default)]
pub struct WeightScratch {
    draws: Draws,
    /// Those of a batch of entries.
    counts: Aligned<[i64; BATCH]>,
    /// What to fetch on the side.
    pub prefetcher: hints::Prefetcher,
}

impl Weights {
    /// A weight just below a power of two can be rounded up to one count more than this, which is all that a line has bits for.
    pub const MOST_COUNT: i64 = i64::MAX / MOST_NEURONS as i64;

    pub fn new(projection: &Projection, scale: FixedPointScale) -> Self {
        match (&projection.weight, ComputedWeights::of(projection)) {
            (_, Some(computed)) => Self::Computed(computed.counts_a_unit(scale)),
            (Value::Constant(weight), _) => Self::Constant(scale.count(*weight)),
            _ => Self::Drawn(weight_inverse_cdf(projection, scale)),
        }
    }

    /// One line for [`Self::Listed`].
    #[inline(always)]
    pub fn line(target: u32, count: i64) -> i64 {
        count.clamp(-Self::MOST_COUNT, Self::MOST_COUNT) * i64::from(MOST_NEURONS) + i64::from(target)
    }

    /// The target and the count of a line.
    #[inline]
    pub fn of_line(line: i64) -> (u32, i64) {
        (line as u32 & TARGET_MASK, line >> MOST_NEURONS.ilog2())
    }

    /// The target and the count of each of a `batch` of entries, as a line.
    pub fn lines<'a>(&self, level: Level, batch: Entries, scratch: &'a mut WeightScratch) -> &'a [i64] {
        let entries = &batch.room[..batch.len];
        let line = |entry: u32, count| Self::line(entry & TARGET_MASK, count);
        if let Self::Drawn(inverse_cdf) = self {
            draw_counts(level, inverse_cdf, batch, scratch);
        }
        let events = scratch.counts.iter_mut().zip(entries);
        match self {
            Self::Constant(count) => dispatch!(level, _simd => for (out, &entry) in events {
                *out = line(entry, *count);
            }),
            Self::Drawn(_) => dispatch!(level, _simd => for (out, &entry) in events {
                *out = line(entry, *out);
            }),
            Self::Computed(unit) => {
                events.for_each(|(out, &entry)| *out = line(entry, ComputedWeights::count(entry, *unit)))
            }
            Self::Listed(lines) => {
                events.for_each(|(out, &entry)| *out = lines[entry as usize].load(Relaxed))
            }
            Self::Explicit => unreachable!("such entries come in pairs"),
        }
        &scratch.counts[..batch.len]
    }

    /// Adds the count of each line to its target's sum.
    #[inline(always)]
    pub fn add_lines(lines: impl Iterator<Item = i64>, to: Destination, sums: &mut Sums) {
        let Destination { receptor, first_place } = to;
        match receptor {
            Receptor::Index(receptor) => {
                let sums = sums.of_segment(receptor, first_place);
                let Some(mask) = sums.len().checked_sub(1) else { return };
                lines.for_each(|line| sums[line as usize & mask] += Self::of_line(line).1);
            }
            Receptor::BySign => lines.map(Self::of_line).for_each(|(target, count)| {
                sums.of(receptor.index(count < 0))[first_place + target as usize] += count
            }),
        }
    }

    /// The same for a `batch` whose pairs of entries are lines. It fetches the next entries on the side.
    #[inline(never)]
    pub fn add_explicit(batch: Entries, to: Destination, sums: &mut Sums) {
        let line = |&pair: &[u32; 2]| bytemuck::cast(pair);
        let (mut pairs, mut fetched) = (batch.room[..batch.len].as_chunks::<2>().0, 0);
        if let Receptor::Index(receptor) = to.receptor {
            let (sums, eights) = (sums.of_segment(receptor, to.first_place), pairs.as_chunks::<8>());
            let Some(mask) = sums.len().checked_sub(1) else { return };
            for pairs in eights.0 {
                if fetched < batch.next.len() {
                    hints::prefetch(batch.next, fetched);
                }
                fetched += LANES;
                let lines: [i64; 8] = unrolled!(for nth in [0, 1, 2, 3, 4, 5, 6, 7] line(&pairs[nth]));
                lines.into_iter().for_each(|line| sums[line as usize & mask] += Self::of_line(line).1);
            }
            pairs = eights.1;
        }
        batch.prefetch_next(fetched);
        Self::add_lines(pairs.iter().map(line), to, sums);
    }

    /// Adds the weight of each entry to its target's sum.
    pub fn add(
        &self,
        level: Level,
        batch: Entries,
        to: Destination,
        sums: &mut Sums,
        scratch: &mut WeightScratch,
    ) {
        let (entries, len) = (&batch.room[..batch.len], batch.len);
        sums.events += if matches!(self, Self::Explicit) { len / 2 } else { len } as u64;
        match (self, to.receptor) {
            (&Self::Constant(count), _) => add_each(
                sums.at(to.receptor.index(count < 0), to.first_place, entries),
                batch,
                move |_| count,
                &mut scratch.prefetcher,
            ),
            (Self::Drawn(inverse_cdf), Receptor::Index(receptor)) => {
                draw_counts(level, inverse_cdf, batch, scratch);
                let counts = &*scratch.counts;
                add_each(
                    sums.at(receptor, to.first_place, entries),
                    batch,
                    move |at| counts[at],
                    &mut scratch.prefetcher,
                );
            }
            (Self::Explicit, _) => Self::add_explicit(batch, to, sums),
            (Self::Drawn(_) | Self::Computed(_) | Self::Listed(_), _) => {
                batch.prefetch_next(0);
                Self::add_lines(self.lines(level, batch, scratch).iter().copied(), to, sums)
            }
        }
    }
}

fn draw_counts(level: Level, inverse_cdf: &InverseCdf, batch: Entries, scratch: &mut WeightScratch) {
    let entries = &batch.room.as_chunks().0[..batch.len.div_ceil(LANES)];
    ranvier_wiring::draw_counts(level, inverse_cdf, entries, &mut scratch.draws, &mut scratch.counts);
}

/// Adds the count at each entry's place. Kept out of line: scalar code is quickest here, and inside a kernel it might be
/// vectorised. It fetches the next entries on the side, evenly, since a burst of requests would stall the core.
#[inline(never)]
fn add_each(
    sums: &mut [i64],
    batch: Entries,
    count_at: impl Fn(usize) -> i64,
    prefetcher: &mut hints::Prefetcher,
) {
    let Some(mask) = sums.len().checked_sub(1) else { return };
    let mut ahead = prefetcher.clone();
    let (vectors, rest) = batch.room[..batch.len.min(BATCH)].as_chunks::<LANES>();
    for (nth, entries) in vectors.iter().enumerate() {
        if nth * LANES < batch.next.len() {
            hints::prefetch(batch.next, nth * LANES);
        }
        for (lane, &entry) in entries.iter().enumerate() {
            if lane % (LANES / 2) == 0 {
                ahead.fetch_one();
            }
            sums[entry as usize & mask] += count_at(nth * LANES % BATCH + lane);
        }
    }
    for (at, &entry) in (vectors.len() * LANES..).zip(rest) {
        sums[entry as usize & mask] += count_at(at);
    }
    *prefetcher = ahead;
    batch.prefetch_next(vectors.len() * LANES);
}
