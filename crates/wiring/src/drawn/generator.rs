//! The vector kernels that make a tile's synapses from its rows. `definition.rs` is their plain twin.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};
use ranvier_random::{Draws, Lanes};
use ranvier_simd::{self as simd, LANES, WIDE, Wide, dispatch, wide};

use super::pairs::PairBatch;
use super::rule::TargetRule;
use super::targets::OrderScratch;
use super::tile::Tile;
use crate::batch::{BATCH, RowBatch, RowCursor, SynapseBatch, TileSynapse};
use crate::constants::BAND_SHIFT;
use crate::entry::TARGET_MASK;

/// Where rows are typically shorter than this, nearly all fit in one vector.
const SHORT_ROW: u32 = 12;

/// A thread's working space.
#[derive(Default)]
pub struct TileScratch {
    /// The rows whose synapses are wanted.
    pub rows: RowBatch,
    pairs: PairBatch,
    /// The synapses that were made last.
    pub batch: SynapseBatch,
    delays: Draws,
    order: OrderScratch,
}

/// Which synapses of some rows are wanted.
#[derive(Clone, Copy)]
pub struct Request<'a> {
    /// Only those onto these targets, which are then counted from the first of them.
    pub block: &'a Range<u32>,
    /// Whether the rows are of the band that has the rest of the delays. If not, all have single delays.
    pub is_rest: bool,
    /// Whether a row stands for all sources of its group, and not only for its own.
    pub whole_groups: bool,
    /// If not, an entry may have only its target.
    pub has_weights: bool,
}

impl Tile {
    /// Makes the synapses of `scratch.rows`, and hands them to `consume` a batch at a time.
    pub fn generate(
        &self,
        request: Request,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let (TileScratch { rows, batch, delays, order, .. }, mut cursor) = (scratch, RowCursor::default());
        self.lengths.find(self.level, rows);
        let are_short = rows.typical_length() < SHORT_ROW;
        while cursor.row < rows.len {
            dispatch!(self.level, simd => {
                match are_short {
                    true => batch.expand::<_, 1>(simd, rows, &mut cursor),
                    false => batch.expand::<_, 2>(simd, rows, &mut cursor),
                }
                self.draw_batch(simd, request, batch, delays, order);
            });
            if batch.len > 0 {
                consume(batch);
            }
        }
    }

    /// The same for rows with single delays, when only the entries are wanted.
    pub fn generate_entries(
        &self,
        block: &Range<u32>,
        has_weights: bool,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        match self.has_quick_way() {
            true => self.generate_pairs::<false>(block, scratch, consume),
            false => self.generate(
                Request { block, is_rest: false, whole_groups: false, has_weights },
                scratch,
                consume,
            ),
        }
    }

    /// Whether one random word gives both the target and the weight, as [`Self::generate_pairs`] needs.
    fn has_quick_way(&self) -> bool {
        self.tiling().rule.targets == TargetRule::Uniform
    }

    /// The quick way through rows with single delays and uniform targets. It gives each synapse's entry, and if
    /// it is to be `IDENTIFIED` also its source and number.
    fn generate_pairs<const IDENTIFIED: bool>(
        &self,
        block: &Range<u32>,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let TileScratch { rows, pairs, batch, .. } = scratch;
        self.lengths.find(self.level, rows);
        dispatch!(self.level, simd => {
            pairs.take_rows(simd, rows, self.bands().shares.len());
            batch.len = 0;
            // While there are many rows, each vector takes one pair of synapses from each of 16 rows.
            while pairs.len >= WIDE {
                let (whole, mut kept) = (pairs.len / WIDE * WIDE, 0);
                for at in (0..whole).step_by(WIDE) {
                    let (sources, lasts) = pairs.load(simd, at);
                    kept = pairs.store_earlier(sources, lasts, kept);
                    self.draw_pairs::<_, IDENTIFIED>(block, sources, lasts, WIDE, batch);
                    if batch.len > BATCH - 2 * WIDE {
                        consume(batch);
                        batch.len = 0;
                    }
                }
                pairs.move_down(simd, whole, kept);
            }
            // The last few rows are taken one after the other.
            while pairs.len > 0 {
                let (sources, lasts, count) = pairs.pop_rows(simd);
                self.draw_pairs::<_, IDENTIFIED>(block, sources, lasts, count, batch);
                if batch.len > BATCH - 2 * WIDE {
                    consume(batch);
                    batch.len = 0;
                }
            }
        });
        consume(batch);
    }

    /// Appends the synapses of `sources`, in no order. The range must not cut a group.
    pub fn list(&self, sources: Range<u32>, scratch: &mut TileScratch, synapses: &mut Vec<TileSynapse>) {
        if self.tiling().is_old {
            return synapses.extend(sources.flat_map(|source| self.defined_synapses(source)));
        }
        let block = &self.targets;
        self.generate_all(sources.clone(), block, scratch, &mut |batch| {
            synapses.extend((0..batch.len.min(BATCH)).map(|at| batch.synapse(at)));
        });
        synapses.extend(self.replacements_of(sources, block));
    }

    /// Hands those onto `block` to `consume`, with their delays as their steps, and without the replacements.
    pub fn generate_all(
        &self,
        sources: Range<u32>,
        block: &Range<u32>,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let (sources, all) = (self.lengths.sources_among(sources), self.bands());
        for (bands, is_rest) in [(0..all.singles, false), (all.singles..all.shares.len() as u32, true)] {
            let request = Request { block, is_rest, whole_groups: true, has_weights: true };
            scratch.rows.len = 0;
            for band in bands {
                let delay = if is_rest { 0 } else { all.delays.start() + band };
                for sources in sources.chunks(BATCH) {
                    if scratch.rows.len + sources.len() > BATCH {
                        self.generate_with_delays(request, scratch, consume);
                        scratch.rows.len = 0;
                    }
                    scratch.rows.extend(sources, band, delay);
                }
            }
            self.generate_with_delays(request, scratch, consume);
        }
    }

    /// As [`Self::generate`], for rows whose steps are their delays.
    fn generate_with_delays(
        &self,
        request: Request,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let bands = self.bands();
        if request.is_rest || bands.shares.len() == 1 || !self.has_quick_way() {
            return self.generate(request, scratch, consume);
        }
        // Where there are several bands, a synapse's number begins with its own.
        let shortest = *bands.delays.start();
        self.generate_pairs::<true>(request.block, scratch, &mut |batch| {
            dispatch!(self.level, simd => for at in (0..batch.len).step_by(LANES) {
                let bands = simd::load(simd, &batch.numbers[..], at) >> BAND_SHIFT;
                simd::store(bands + shortest, &mut batch.steps[..], at);
            });
            consume(batch);
        });
    }

    /// The replacements of `sources` onto `block`.
    pub fn replacements_of(
        &self,
        sources: Range<u32>,
        block: &Range<u32>,
    ) -> impl Iterator<Item = TileSynapse> {
        let [first, end] =
            [sources.start, sources.end].map(|end| self.replacements.partition_point(|it| it.source < end));
        self.replacements[first..end].iter().filter_map(|synapse| {
            let target = self.targets.start + (synapse.entry & TARGET_MASK);
            block.contains(&target).then(|| TileSynapse {
                entry: synapse.entry & !TARGET_MASK | (target - block.start),
                ..*synapse
            })
        })
    }

    #[inline(always)]
    fn draw_batch<S: Simd>(
        &self,
        simd: S,
        request: Request,
        batch: &mut SynapseBatch,
        delays: &mut Draws,
        order: &mut OrderScratch,
    ) {
        if self.lengths.group_bits() > 0 {
            self.assign_members(simd, request.whole_groups, batch);
        }
        if !self.repeats.is_empty() {
            batch.retain(
                simd,
                #[inline(always)]
                |batch, at| {
                    let is_first = |lane: usize| {
                        u64::from(!self.repeats.contains(batch.numbers[at + lane] as usize)) << lane
                    };
                    mask32x16::from_bitmask(simd, (0..LANES).map(is_first).sum())
                },
            );
        }
        self.find_targets(simd, batch, order);
        let is_sifted = self.is_sifted(request.block);
        let mut rejected = [0; BATCH / LANES];
        let (key, keys, is_uniform) = (self.key, self.value_keys, self.has_quick_way());
        let second_is_delay = request.is_rest && keys.delay.is_none();
        let needs_words = is_uniform || request.has_weights || request.is_rest;
        let shift = self.targets.start.wrapping_sub(request.block.start);
        for at in (0..batch.len.min(BATCH)).step_by(LANES) {
            let sources = simd::load(simd, &batch.sources[..], at);
            let (mut targets, mut weight_bits) =
                (simd::load(simd, &batch.entries[..], at), u32x16::splat(simd, 0));
            if needs_words {
                let numbers = simd::load(simd, &batch.numbers[..], at);
                let counters = numbers | u32::from(!second_is_delay);
                let [mut words, second] = key.mixed([sources, counters]);
                if second_is_delay {
                    delays.set(at, second);
                } else {
                    words = numbers.simd_eq(counters).select(second, words);
                    if let Some(key) = keys.delay {
                        delays.set(at, words.scramble(key));
                    }
                }
                (targets, weight_bits) = if is_uniform { self.split_words(words) } else { (targets, words) };
                weight_bits = keys.weight_bits(words, weight_bits);
            }
            if is_sifted {
                rejected[at / LANES] = (!self.wanted(request.block, sources, targets)).to_bitmask();
            }
            simd::store((weight_bits & !TARGET_MASK) | (targets + shift), &mut batch.entries[..], at);
        }
        if let Some(sampler) = self.shared.rest_delays.as_ref().filter(|_| request.is_rest) {
            sampler.add_each(simd, delays, batch.len, &mut batch.steps[..]);
        }
        if is_sifted {
            batch.retain(
                simd,
                #[inline(always)]
                |_, at| mask32x16::from_bitmask(simd, !rejected[at / LANES]),
            );
        }
    }

    /// Appends the entries of the first `count` of these pairs to `batch`.
    #[inline(always)]
    fn draw_pairs<S: Simd, const IDENTIFIED: bool>(
        &self,
        block: &Range<u32>,
        sources: Wide<u32x16<S>>,
        lasts: Wide<u32x16<S>>,
        count: usize,
        batch: &mut SynapseBatch,
    ) {
        let (simd, counters, mut len) = (sources[0].simd, wide!(|i| lasts[i] | 1), batch.len);
        let words = wide!(|i| self.key.mixed([sources[i], counters[i]]));
        let [(first_targets, first_bits), (second_targets, second_bits)] =
            simd::unrolled!(for nth in [0, 1] {
                let halves = wide!(|i| self.split_words(words[i][nth]));
                (wide!(|i| halves[i].0), wide!(|i| self.value_keys.weight_bits(words[i][nth], halves[i].1)))
            });
        let firsts = wide!(|i| self.entry(block, first_targets[i], first_bits[i]));
        let seconds = wide!(|i| self.entry(block, second_targets[i], second_bits[i]));
        let mut has_second = wide!(|i| lasts[i].simd_eq(counters[i]));
        macro_rules! append {
            ($i:expr, $keep:expr, $numbers:expr, $entries:expr) => {{
                if IDENTIFIED {
                    simd::store_kept(sources[$i], $keep, &mut batch.sources[..], len);
                    simd::store_kept($numbers, $keep, &mut batch.numbers[..], len);
                }
                len += simd::store_kept($entries, $keep, &mut batch.entries[..], len);
            }};
        }
        if !IDENTIFIED && count == WIDE && !self.is_sifted(block) {
            simd::store_wide(firsts, &mut batch.entries[..], len);
            len += WIDE;
        } else {
            wide!(|i| {
                let present = (simd::lane_numbers(simd) + (i * LANES) as u32).simd_lt(count as u32);
                let keep = present & self.wanted(block, sources[i], first_targets[i]);
                append!(i, keep, counters[i] - 1, firsts[i]);
                has_second[i] &= present & self.wanted(block, sources[i], second_targets[i]);
            });
        }
        wide!(|i| append!(i, has_second[i], counters[i], seconds[i]));
        batch.len = len;
    }

    /// Gives each synapse of a group to one of the group's sources.
    #[inline(always)]
    fn assign_members<S: Simd>(&self, simd: S, whole_groups: bool, batch: &mut SynapseBatch) {
        let (key, group, sources) =
            (self.member_key(), 1 << self.lengths.group_bits(), self.tiling().sources);
        for at in (0..batch.len).step_by(LANES) {
            let [words, _] = key.mixed([simd::load(simd, &batch.numbers[..], at), u32x16::splat(simd, 0)]);
            let first = simd::load(simd, &batch.sources[..], at) & !(group - 1);
            let members = simd::multiply_wide(words, (u32x16::splat(simd, sources) - first).min(group)).0;
            simd::store(first + members, &mut batch.entries[..], at);
        }
        if whole_groups {
            batch.sources = batch.entries;
        } else {
            batch.retain(
                simd,
                #[inline(always)]
                |batch, at| {
                    simd::load(simd, &batch.entries[..], at).simd_eq(simd::load(simd, &batch.sources[..], at))
                },
            );
        }
    }

    /// The high and the low half of each word times the tile's width.
    #[inline(always)]
    fn split_words<S: Simd>(&self, words: u32x16<S>) -> (u32x16<S>, u32x16<S>) {
        let width = self.width();
        if width.is_power_of_two() && width > 1 {
            return (words >> (32 - width.ilog2()), words << width.ilog2());
        }
        simd::multiply_wide(words, u32x16::splat(words.simd, width))
    }

    /// Whether some of the tile's synapses are not wanted on `block`.
    fn is_sifted(&self, block: &Range<u32>) -> bool {
        self.rejects_autapses || self.targets.start < block.start || block.end < self.targets.end
    }

    /// Which synapses end on `block`, and are no forbidden autapses.
    #[inline(always)]
    fn wanted<S: Simd>(&self, block: &Range<u32>, sources: u32x16<S>, targets: u32x16<S>) -> mask32x16<S> {
        let inside =
            (targets + self.targets.start.wrapping_sub(block.start)).simd_lt(block.end - block.start);
        if self.rejects_autapses {
            inside & self.own_sources.of_each(targets).simd_ne(sources)
        } else {
            inside
        }
    }

    #[inline(always)]
    fn entry<S: Simd>(&self, block: &Range<u32>, targets: u32x16<S>, weight_bits: u32x16<S>) -> u32x16<S> {
        (weight_bits & !TARGET_MASK) | (targets + self.targets.start.wrapping_sub(block.start))
    }
}
