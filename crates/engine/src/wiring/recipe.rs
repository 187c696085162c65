//! The kernel that makes a tile's synapses from their numbers.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{Rule, Step};

use super::Tiling;
use crate::inbox::{Events, Weights};
use crate::random::{self, Delays, Key, Purpose, Shuffle};
use crate::simd::{self, Aligned, LANES, WIDE, wide};

/// Everything that a tile's synapses are a function of, besides the distributions.
pub struct Recipe {
    key: Key,
    aim: Aim,
    width: u32,
    /// The tile's first target, counted from the block's and so perhaps wrapped below zero.
    offset: u32,
    /// Whether some of its targets lie outside the block.
    pub overhangs: bool,
}

/// How a synapse finds its target in the tile.
enum Aim {
    Anywhere,
    /// Each target has as many slots as its indegree, and the tile's synapses take them in shuffled order.
    Slots {
        shuffle: Shuffle,
        key: [u32; 2],
        per_target: Divisor,
    },
    /// A row takes the targets in an order of its own, so none twice.
    Distinct {
        shuffle: Shuffle,
        key: Key,
    },
    PlaceInRow,
    PlaceInTile,
}

/// Synapses waiting to be made. Their place in [`Events`] holds the step that their delay counts from.
pub struct Wanted {
    numbers: Aligned<[u32; Events::ROOM]>,
    row_starts: Aligned<[u32; Events::ROOM]>,
}

impl Default for Wanted {
    fn default() -> Self {
        Self { numbers: Aligned([0; Events::ROOM]), row_starts: Aligned([0; Events::ROOM]) }
    }
}

impl Wanted {
    /// Asks for as many of a row's synapses as fit, from the one numbered `from` on, and says how many.
    #[inline(always)]
    pub fn add<S: Simd>(
        &mut self,
        simd: S,
        row: &Range<u32>,
        from: u32,
        step: Step,
        events: &mut Events,
    ) -> u32 {
        let count = ((row.end - from) as usize).min(Events::CAPACITY - events.len);
        for done in (0..count).step_by(LANES) {
            simd::store(
                simd::lane_numbers(simd) + (from + done as u32),
                &mut self.numbers[..],
                events.len + done,
            );
            simd::store(u32x16::splat(simd, row.start), &mut self.row_starts[..], events.len + done);
            simd::store(u32x16::splat(simd, step), &mut events.steps[..], events.len + done);
        }
        events.len += count;
        count as u32
    }
}

impl Recipe {
    pub fn new(rule: &Rule, tiling: &Tiling, tile: u32, block: &Range<u32>) -> Self {
        let targets = tiling.targets_of(tile);
        let (width, key) = (targets.len() as u32, tiling.key_of(tile, Purpose::Shuffle));
        let aim = match *rule {
            Rule::FixedIndegree(indegree) => Aim::Slots {
                shuffle: Shuffle::new(width * indegree),
                key: key.words([0, 0]),
                per_target: Divisor::new(indegree),
            },
            Rule::PairwiseBernoulli(_) => Aim::Distinct { shuffle: Shuffle::new(width), key },
            Rule::AllToAll => Aim::PlaceInRow,
            Rule::OneToOne => Aim::PlaceInTile,
            _ => Aim::Anywhere,
        };
        let overhangs = targets.start < block.start || block.end < targets.end;
        let offset = targets.start.wrapping_sub(block.start);
        Self { key: tiling.key_of(tile, Purpose::Synapses), aim, width, offset, overhangs }
    }

    /// Whether a synapse depends on where its row starts, and not only on its own number.
    pub fn needs_rows(&self) -> bool {
        matches!(self.aim, Aim::Distinct { .. } | Aim::PlaceInRow)
    }

    /// Gives each wanted synapse its target and weight, and adds its delay to its step.
    /// A target outside the block comes out as [`Events::NOWHERE`] or beyond the block's size.
    #[inline(always)]
    pub fn draw<S: Simd>(&self, simd: S, delays: &Delays, wanted: &mut Wanted, events: &mut Events) {
        self.aim(&wanted.numbers[..events.len], &mut wanted.row_starts[..]);
        for at in (0..events.len).step_by(WIDE) {
            let numbers = simd::load_wide(simd, &wanted.numbers[..], at);
            let [first, second] = self.key.words([numbers, [u32x16::splat(simd, 0); 4]]);
            // The first word times the width, in halves. The top of the product is a target. The rest is
            // still random, and picks the weight along with bits that are too low to move a delay.
            let (high, low) =
                (wide!(|i| (first[i] >> 16) * self.width), wide!(|i| (first[i] & 0xffff) * self.width));
            let targets = match self.aim {
                Aim::Anywhere => wide!(|i| (high[i] + (low[i] >> 16)) >> 16),
                _ => simd::load_wide(simd, &wanted.row_starts[..], at),
            };
            let targets = wide!(|i| (targets[i] + self.offset).min(Events::NOWHERE));
            let entries =
                wide!(|i| Weights::entry(targets[i], ((high[i] << 16) + low[i]) ^ (second[i] & 0x3fff)));
            simd::store_wide(entries, &mut events.entries[..], at);

            let delays = delays.at(wide!(|i| random::position(second[i])));
            let steps = simd::load_wide(simd, &events.steps[..], at);
            simd::store_wide(wide!(|i| steps[i] + delays[i].cast_unsigned()), &mut events.steps[..], at);
        }
    }

    /// Replaces the start of each synapse's row by its target, unless that is left to chance.
    #[inline(always)]
    fn aim(&self, numbers: &[u32], starts: &mut [u32]) {
        match self.aim {
            Aim::Anywhere => {}
            Aim::PlaceInTile => starts[..numbers.len()].copy_from_slice(numbers),
            Aim::PlaceInRow => {
                for (start, number) in starts.iter_mut().zip(numbers) {
                    *start = number - *start;
                }
            }
            Aim::Slots { shuffle, key, per_target } => {
                let slots = &mut starts[..numbers.len()];
                for (slot, number) in slots.iter_mut().zip(numbers) {
                    *slot = shuffle.once(key, *number);
                }
                for slots in slots.chunks_mut(LANES).filter(|slots| shuffle.strays(slots)) {
                    slots.iter_mut().for_each(|slot| *slot = shuffle.settle(key, *slot));
                }
                for slot in slots {
                    *slot = per_target.divide(*slot);
                }
            }
            Aim::Distinct { shuffle, key } => {
                let mut targets = [0; Events::ROOM];
                let targets = &mut targets[..numbers.len()];
                for ((target, start), number) in targets.iter_mut().zip(&*starts).zip(numbers) {
                    *target = shuffle.once(key.words([*start, 0]), number - start);
                }
                for (target, start) in targets.iter().zip(starts) {
                    *start = if *target < self.width {
                        *target
                    } else {
                        shuffle.settle(key.words([*start, 0]), *target)
                    };
                }
            }
        }
    }
}

/// Division of numbers below 2³¹ by one multiplication (Granlund and Montgomery 1994).
#[derive(Clone, Copy)]
struct Divisor {
    factor: u32,
    shift: u32,
}

impl Divisor {
    fn new(divisor: u32) -> Self {
        let shift = 31 + divisor.next_power_of_two().ilog2();
        Self { factor: (1u64 << shift).div_ceil(divisor.into()) as u32, shift }
    }

    #[inline(always)]
    fn divide(self, number: u32) -> u32 {
        ((u64::from(number) * u64::from(self.factor)) >> self.shift) as u32
    }
}
