//! The kernel that makes a tile's synapses from their numbers.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::Rule;

use super::Tiling;
use crate::inbox::{Events, Weights};
use crate::random::{self, Curve, Key, Purpose, Shuffle, below};
use crate::simd::{self, LANES};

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
    pub numbers: Box<[u32; Events::ROOM]>,
    pub row_starts: Box<[u32; Events::ROOM]>,
}

impl Default for Wanted {
    fn default() -> Self {
        Self { numbers: Box::new([0; Events::ROOM]), row_starts: Box::new([0; Events::ROOM]) }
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
    pub fn draw<S: Simd>(&self, simd: S, delays: &Curve, wanted: &mut Wanted, events: &mut Events) {
        let len = events.len.next_multiple_of(LANES);
        let (numbers, starts) = (&mut wanted.numbers[..len], &mut wanted.row_starts[..len]);
        self.aim(&numbers[..events.len], starts);
        let (targets, delay_words) = (starts, numbers);
        let anywhere = matches!(self.aim, Aim::Anywhere);
        for ((target, number), weight_word) in
            targets.iter_mut().zip(&mut *delay_words).zip(&mut events.entries[..len])
        {
            let [first, second] = self.key.words([*number, 0]);
            *target = if anywhere { below(first, self.width) } else { *target };
            // What picking the target left of the first word, filled up with bits too low to move a delay.
            *weight_word = first.wrapping_mul(self.width) ^ second & 0x3fff;
            *number = second;
        }
        for at in (0..len).step_by(LANES) {
            let target = (simd::load(simd, targets, at) + self.offset).min(Events::NOWHERE);
            let entry = Weights::entry(target, simd::load(simd, &events.entries[..], at));
            let delay = delays.at(random::position(simd::load(simd, delay_words, at))).cast_unsigned();
            simd::store(entry, &mut events.entries[..], at);
            simd::store(simd::load(simd, &events.steps[..], at) + delay, &mut events.steps[..], at);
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
