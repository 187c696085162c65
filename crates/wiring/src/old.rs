//! The synapses that earlier numerics drew, for reading their runs.
//!
//! Numerics 6 drew its synapses with Threefry, permuted a tile's targets with Feistel networks, and cut dense projections into
//! narrower tiles. All that differs is here, in scalar code.
//!
//! Numerics 5 differs from that only in wide lognormal weights, whose outermost shares had their middles as weights, as all others have.
//! The numerics before it had another generator, and no synapses that learn.

use std::ops::RangeInclusive;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{Network, Projection};
use ranvier_random::{FeistelPermutation, InverseCdf, Key};
use ranvier_simd::LANES;

use crate::scale::FixedPointScale;
use crate::tails::weight_inverse_cdf;

/// The numerics versions whose synapses [`wire_as_in`] can give.
pub const KNOWN_WIRINGS: RangeInclusive<u32> = 5..=7;

/// Makes the listings of a network give the synapses that it had in a run of these `numerics`. No engine may run it then.
pub fn wire_as_in(numerics: u32, network: &mut Network) {
    let old = Some(numerics).filter(|numerics| numerics < KNOWN_WIRINGS.end());
    network.projections.iter_mut().for_each(|projection| projection.old_numerics = old);
}

pub(crate) fn has_short_tails(projection: &Projection) -> bool {
    projection.old_numerics == Some(5)
}

/// The two words of a counter, in a projection that may be old.
#[inline(always)]
pub(crate) fn words(is_old: bool, key: Key, counter: [u32; 2]) -> [u32; 2] {
    if is_old { key.words(counter) } else { key.mixed(counter) }
}

/// The same for a vector of counters. The thresholds of a spatial rule have no scalar definition, so its kernels call this.
#[inline(always)]
pub(crate) fn words_of_each<S: Simd>(
    is_old: bool,
    key: Key,
    [rows, places]: [u32x16<S>; 2],
) -> [u32x16<S>; 2] {
    #[cold]
    #[inline(never)]
    fn one_by_one(key: Key, rows: [u32; LANES], places: [u32; LANES]) -> [[u32; LANES]; 2] {
        [0, 1].map(|nth| std::array::from_fn(|lane| key.words([rows[lane], places[lane]])[nth]))
    }
    if is_old {
        let [first, second] = one_by_one(key, rows.to_array(), places.to_array());
        return [u32x16::load_array(rows.simd, first), u32x16::load_array(rows.simd, second)];
    }
    key.mixed([rows, places])
}

/// The target that comes at a `place`, if each of so many `targets` comes so many `times` in the order that `key` picks.
pub(crate) fn shuffled_target(targets: u32, times: u32, key: [u32; 2], place: u32) -> u32 {
    FeistelPermutation::new(targets * times).at(key, place) / times
}

/// As [`weight_inverse_cdf`], for a projection that may be wired as in an old run.
pub(crate) fn inverse_cdf_of(projection: &Projection, scale: FixedPointScale) -> InverseCdf {
    match has_short_tails(projection) {
        true => InverseCdf::new(&projection.weight, scale.quantum()),
        false => weight_inverse_cdf(&projection.weight, scale),
    }
}
