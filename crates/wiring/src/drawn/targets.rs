//! How a synapse finds its target in the tile, where that is not left to its own random word.

use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i32x16, u32x16};
use ranvier_simd as simd;

use super::expansion::Expansion;
use super::rule::TargetRule;
use super::tile::{TargetOrder, Tile};
use crate::batch::{BatchColumn, SynapseBatch, vectors};

/// A thread's working space.
#[derive(Default)]
pub struct OrderScratch([BatchColumn; 8]);

impl Tile {
    /// Where each row has an order of its own, finds the keys that pick those.
    #[inline(always)]
    pub(super) fn find_orders<S: Simd>(
        &self,
        simd: S,
        rows: &Expansion,
        OrderScratch([firsts, seconds, ..]): &mut OrderScratch,
    ) {
        let key = self.order.key;
        for at in vectors(if self.tiling().rule.targets == TargetRule::Distinct { rows.len } else { 0 }) {
            let [first, second] =
                key.mixed([simd::load(simd, &rows.sources[..], at), u32x16::splat(simd, 0)]);
            simd::store(first, &mut firsts[..], at);
            simd::store(second, &mut seconds[..], at);
        }
    }

    /// Writes [`Self::defined_target`] of each synapse in place of its entry.
    #[inline(always)]
    pub(super) fn find_targets<S: Simd>(
        &self,
        simd: S,
        rows: &Expansion,
        batch: &mut SynapseBatch,
        scratch: &mut OrderScratch,
    ) {
        let (TargetOrder { shuffle, tile_key, .. }, width) = (self.order, self.width());
        let (
            SynapseBatch { sources, numbers, entries, len, .. },
            [rows_firsts, rows_seconds, firsts, seconds, a, b, c, d],
        ) = (batch, &mut scratch.0);
        let spare = [&mut a[..], &mut b[..], &mut c[..], &mut d[..]];
        let (numbers, targets) = (&numbers[..], &mut entries[..]);
        match self.tiling().rule.targets {
            TargetRule::Uniform => {}
            TargetRule::Distinct => {
                rows.spread(simd, 0, [rows_firsts, rows_seconds], [firsts, seconds]);
                shuffle.at_each(
                    simd,
                    (numbers, *len),
                    targets,
                    spare,
                    #[inline(always)]
                    |at| [simd::load(simd, &firsts[..], at), simd::load(simd, &seconds[..], at)],
                );
            }
            TargetRule::Slots(_) => {
                let key = [u32x16::splat(simd, tile_key[0]), u32x16::splat(simd, tile_key[1])];
                shuffle.at_each(
                    simd,
                    (numbers, *len),
                    targets,
                    spare,
                    #[inline(always)]
                    |_| key,
                );
                for at in vectors(*len) {
                    simd::store(remainder(simd::load(simd, targets, at), width), targets, at);
                }
            }
            TargetRule::InOrder => targets[..*len].copy_from_slice(&numbers[..*len]),
            TargetRule::Diagonal => {
                for at in vectors(*len) {
                    simd::store(simd::load(simd, &sources[..], at) - self.targets.start, targets, at);
                }
            }
        }
    }
}

/// `numbers % divisor`, for numbers below 2³¹.
#[inline(always)]
fn remainder<S: Simd>(mut numbers: u32x16<S>, divisor: u32) -> u32x16<S> {
    if divisor.is_power_of_two() {
        return numbers & (divisor - 1);
    }
    // This is low enough that no quotient comes out too high. One below 2²⁰ comes out too low by at most 1.
    let reciprocal = (1.0 - 4.0 * f32::EPSILON) / divisor as f32;
    loop {
        let quotients: i32x16<S> = (numbers.cast_signed().to_float::<f32x16<S>>() * reciprocal).to_int();
        numbers -= quotients.cast_unsigned() * divisor;
        numbers = numbers.min(numbers - divisor);
        if numbers.cast_signed().simd_lt(divisor as i32).all_true() {
            return numbers;
        }
    }
}

#[cfg(test)]
mod tests {
    use ranvier_simd::{Instructions, dispatch};

    use super::*;

    #[test]
    fn remainders_are_exact_for_all_sizes_of_quotients() {
        dispatch!(Instructions::Best.level(), simd => for divisor in [1, 3, 7, 64, 100, 4097, 8191] {
            for first in (0..1 << 30).step_by(9973).chain([(1 << 31) - 16]) {
                let numbers = simd::lane_numbers(simd) + first;
                assert_eq!(remainder(numbers, divisor).to_array(), numbers.to_array().map(|it| it % divisor));
            }
        });
    }
}
