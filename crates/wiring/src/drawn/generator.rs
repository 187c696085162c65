//! The vector kernels that make a tile's synapses from its rows. `definition.rs` is their plain twin.
//!
//! A batch goes through several short loops, each of which has few constants and so keeps to the registers of AVX2.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{mask32x16, u32x16};
use ranvier_random::{Draws, Lanes};
use ranvier_simd::{self as simd, LANES, dispatch};

use super::expansion::Expansion;
use super::rule::TargetRule;
use super::targets::OrderScratch;
use super::tile::Tile;
use crate::batch::{BATCH, BatchColumn, Detail, RowBatch, SynapseBatch, TileSynapse, vectors};
use crate::entry::TARGET_MASK;

/// A thread's working space.
#[derive(Default)]
pub struct TileScratch {
    /// The rows whose synapses are wanted.
    pub rows: RowBatch,
    expansion: Expansion,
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
    /// Whether the rows are of the band that has the rest of the delays, which are then added to their steps.
    pub is_rest: bool,
    /// With [`Detail::Synapses`], a row stands for all sources of its group, and not only for its own.
    pub detail: Detail,
}

impl Tile {
    /// Makes the synapses of `scratch.rows`, and hands them to `consume` a batch at a time.
    pub fn generate(
        &self,
        request: Request,
        scratch: &mut TileScratch,
        consume: &mut dyn FnMut(&mut SynapseBatch),
    ) {
        let TileScratch { rows, expansion, batch, delays, order } = scratch;
        let (is_paired, has_steps) = (self.is_paired(request.is_rest), request.detail >= Detail::Events);
        let has_sources = request.detail == Detail::Synapses
            || self.rejects_autapses
            || self.lengths.group_bits() > 0
            || !self.repeats.is_empty()
            || self.tiling().rule.targets == TargetRule::Diagonal;
        self.lengths.find(self.level, rows);
        dispatch!(self.level, simd => {
            expansion.begin(simd, rows, is_paired);
            self.find_orders(simd, expansion, order);
            // Unless a synapse needs its source, it only gets the salt that its words are drawn with.
            self.find_salts(simd, &expansion.sources, &mut rows.spare[0], if has_sources { 0 } else { expansion.len });
            while let len @ 1.. = expansion.advance(BATCH >> u32::from(is_paired)) {
                let (SynapseBatch { sources, numbers, steps, words: [salts, _], .. }, stride) = (&mut *batch, 1 + u32::from(is_paired));
                let (from, to) = if has_sources { (&expansion.sources, sources) } else { (&rows.spare[0], salts) };
                match has_steps {
                    true => expansion.spread(simd, stride, [&expansion.bases, from, &expansion.steps], [numbers, to, steps]),
                    false => expansion.spread(simd, stride, [&expansion.bases, from], [numbers, to]),
                }
                batch.len = len;
                if has_sources {
                    self.drop_unowned(simd, request.detail, batch);
                    self.find_salts(simd, &batch.sources, &mut batch.words[0], batch.len);
                }
                self.find_targets(simd, expansion, batch, order);
                self.draw_words(simd, request, is_paired, batch);
                if is_paired {
                    self.add_seconds(simd, request.detail, expansion, batch);
                }
                self.sift(simd, request, batch);
                self.make_entries(simd, request, batch);
                if let Some(sampler) = self.shared.rest_delays.as_ref().filter(|_| request.is_rest) {
                    sampler.add_each(simd, delays, batch);
                }
                if batch.len > 0 {
                    consume(batch);
                }
            }
        });
    }

    /// Appends the synapses of `sources`, in no order. The range must not cut a group.
    pub(super) fn list(
        &self,
        sources: Range<u32>,
        scratch: &mut TileScratch,
        synapses: &mut Vec<TileSynapse>,
    ) {
        if !self.tiling().numerics.has_kernels {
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
            let request = Request { block, is_rest, detail: Detail::Synapses };
            scratch.rows.len = 0;
            for band in bands {
                let delay = if is_rest { 0 } else { all.delays.start() + band };
                for sources in sources.chunks(BATCH) {
                    if scratch.rows.len + sources.len() > BATCH {
                        self.generate(request, scratch, consume);
                        scratch.rows.len = 0;
                    }
                    scratch.rows.extend(sources, band, delay);
                }
            }
            self.generate(request, scratch, consume);
        }
    }

    /// The replacements of `sources` onto `block`.
    pub fn replacements_of(
        &self,
        sources: Range<u32>,
        block: &Range<u32>,
    ) -> impl Iterator<Item = TileSynapse> {
        let [first, end] =
            [sources.start, sources.end].map(|end| self.replacements.partition_point(|it| it.source < end));
        self.replacements[first..end].iter().filter_map(|&synapse| self.onto(block, synapse))
    }

    /// One of its synapses with its target counted from the first of a `block`, if it ends there.
    pub(crate) fn onto(&self, block: &Range<u32>, synapse: TileSynapse) -> Option<TileSynapse> {
        let target = self.targets.start + (synapse.entry & TARGET_MASK);
        let entry = || synapse.entry & !TARGET_MASK | (target - block.start);
        block.contains(&target).then(|| TileSynapse { entry: entry(), ..synapse })
    }

    /// Gives each synapse of a group to one of the group's sources. Drops those of other sources, and those that repeat a pair.
    #[inline(always)]
    fn drop_unowned<S: Simd>(&self, simd: S, detail: Detail, batch: &mut SynapseBatch) {
        if self.lengths.group_bits() > 0 {
            let (key, group, sources) =
                (self.member_key(), 1 << self.lengths.group_bits(), self.tiling().sources);
            for at in vectors(batch.len) {
                let [words, _] =
                    key.mixed([simd::load(simd, &batch.numbers[..], at), u32x16::splat(simd, 0)]);
                let first = simd::load(simd, &batch.sources[..], at) & !(group - 1);
                let members = simd::multiply_wide(words, (u32x16::splat(simd, sources) - first).min(group)).0;
                simd::store(first + members, &mut batch.entries[..], at);
            }
            if detail == Detail::Synapses {
                batch.sources = batch.entries;
            } else {
                batch.retain(
                    simd,
                    Detail::Synapses,
                    false,
                    #[inline(always)]
                    |batch, at| {
                        simd::load(simd, &batch.entries[..], at).simd_eq(simd::load(
                            simd,
                            &batch.sources[..],
                            at,
                        ))
                    },
                );
            }
        }
        if !self.repeats.is_empty() {
            batch.retain(
                simd,
                Detail::Synapses,
                false,
                #[inline(always)]
                |batch, at| {
                    let is_first = |lane: usize| {
                        u64::from(!self.repeats.contains(batch.numbers[at + lane] as usize)) << lane
                    };
                    mask32x16::from_bitmask(simd, (0..LANES).map(is_first).sum())
                },
            );
        }
    }

    #[inline(always)]
    fn find_salts<S: Simd>(&self, simd: S, sources: &BatchColumn, salts: &mut BatchColumn, len: usize) {
        let key = self.key;
        for at in vectors(len) {
            simd::store(key.salt(simd::load(simd, &sources[..], at)), &mut salts[..], at);
        }
    }

    /// Gives each lane those of its two random words that are of any use. The first takes the place of its salt.
    #[inline(always)]
    fn draw_words<S: Simd>(&self, simd: S, request: Request, is_paired: bool, batch: &mut SynapseBatch) {
        let (SynapseBatch { numbers, words: [firsts, seconds], len, .. }, key) = (batch, self.key);
        if is_paired || request.is_rest {
            for at in vectors(*len) {
                let counters = simd::load(simd, &numbers[..], at) | u32::from(is_paired);
                let [first, second] = key.mixed_with(simd::load(simd, &firsts[..], at), counters);
                simd::store(first, &mut firsts[..], at);
                simd::store(second, &mut seconds[..], at);
            }
        } else if request.detail > Detail::Targets {
            for at in vectors(*len) {
                let [first, _] =
                    key.mixed_with(simd::load(simd, &firsts[..], at), simd::load(simd, &numbers[..], at));
                simd::store(first, &mut firsts[..], at);
            }
        }
    }

    /// Appends the second synapse of each pair. All of a row's lanes have numbers as odd or even as its last synapse's, and
    /// if that is even, its last lane has no second.
    #[inline(always)]
    fn add_seconds<S: Simd>(&self, simd: S, detail: Detail, expansion: &Expansion, batch: &mut SynapseBatch) {
        let (pairs, SynapseBatch { sources, numbers, steps, words: [firsts, seconds], len, .. }) =
            (batch.len, batch);
        macro_rules! append {
            ($to:ident, |$at:ident| $seconds:expr) => {{
                let mut len = pairs;
                for ($at, marks) in vectors(pairs).zip(&*expansion.marks) {
                    let is_alone = u32x16::from_fn(simd, |lane| marks[lane].into())
                        & !simd::load(simd, &numbers[..], $at);
                    let keep = is_alone.simd_eq(0) & simd::first_lanes(simd, pairs - $at);
                    len += simd::store_kept($seconds, keep, &mut $to[..], len % BATCH);
                }
                len
            }};
        }
        *len = append!(firsts, |at| simd::load(simd, &seconds[..], at));
        if detail >= Detail::Events {
            *len = append!(steps, |at| simd::load(simd, &steps[..], at));
        }
        if detail == Detail::Synapses || self.rejects_autapses {
            *len = append!(sources, |at| simd::load(simd, &sources[..], at));
        }
        if detail == Detail::Synapses {
            *len = append!(numbers, |at| simd::load(simd, &numbers[..], at) | 1);
            numbers[..pairs].iter_mut().for_each(|number| *number &= !1);
        }
    }

    /// Drops the synapses that end outside the block, and forbidden autapses.
    #[inline(always)]
    fn sift<S: Simd>(&self, simd: S, Request { block, detail, .. }: Request, batch: &mut SynapseBatch) {
        let (width, is_uniform) = (self.width(), self.tiling().rule.targets == TargetRule::Uniform);
        let ends = [block.start, block.end].map(|end| end.saturating_sub(self.targets.start).min(width));
        if ends != [0, width] {
            // A uniform target rises with its word, so the words of a block are a range too.
            let first_word = |target: u32| (u64::from(target) << 32).div_ceil(width.into()) as u32;
            let [first, end] = if is_uniform { ends.map(first_word) } else { ends };
            batch.retain(
                simd,
                if self.rejects_autapses { Detail::Synapses } else { detail },
                !is_uniform,
                #[inline(always)]
                |batch, at| {
                    let column = if is_uniform { &batch.words[0] } else { &batch.entries };
                    (simd::load(simd, &column[..], at) - first).simd_lt(end.wrapping_sub(first))
                },
            );
        }
        if self.rejects_autapses {
            batch.retain(
                simd,
                detail,
                !is_uniform,
                #[inline(always)]
                |batch, at| {
                    let targets = match is_uniform {
                        true => {
                            simd::multiply_wide(
                                simd::load(simd, &batch.words[0][..], at),
                                u32x16::splat(simd, width),
                            )
                            .0
                        }
                        false => simd::load(simd, &batch.entries[..], at),
                    };
                    self.own_sources.of_each(targets).simd_ne(simd::load(simd, &batch.sources[..], at))
                },
            );
        }
    }

    /// Makes the entries from the targets and the first words.
    #[inline(always)]
    fn make_entries<S: Simd>(
        &self,
        simd: S,
        Request { block, is_rest, .. }: Request,
        batch: &mut SynapseBatch,
    ) {
        let (SynapseBatch { entries, words: [words, delay_words], len, .. }, keys) = (batch, self.value_keys);
        let (width, shift) = (self.width(), self.targets.start.wrapping_sub(block.start));
        if let Some(key) = keys.delay.filter(|_| is_rest) {
            for at in vectors(*len) {
                simd::store(simd::load(simd, &words[..], at).scramble(key), &mut delay_words[..], at);
            }
        }
        macro_rules! for_each {
            (|$word:ident, $at:ident| $target_and_weight:expr) => {
                for $at in vectors(*len) {
                    let $word = simd::load(simd, &words[..], $at);
                    let (target, weight) = $target_and_weight;
                    simd::store(
                        (keys.weight_bits($word, weight) & !TARGET_MASK) | (target + shift),
                        &mut entries[..],
                        $at,
                    );
                }
            };
        }
        match self.tiling().rule.targets {
            // Times a power of two, the halves of a word's product are its high and its low bits.
            TargetRule::Uniform if width.is_power_of_two() && width > 1 && keys.weight.is_none() => {
                for_each!(|word, at| (word >> (32 - width.ilog2()), word << width.ilog2()))
            }
            TargetRule::Uniform => {
                for_each!(|word, at| simd::multiply_wide(word, u32x16::splat(simd, width)))
            }
            _ => for_each!(|word, at| (simd::load(simd, &entries[..], at), word)),
        }
    }
}
