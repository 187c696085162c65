//! The synapses that earlier numerics drew, for reading their runs. All that differs is here, in scalar code.
//!
//! Numerics 6 drew its synapses with Threefry, permuted a tile's targets with Feistel networks, took all quantiles from
//! tables, and cut dense projections into narrower tiles.
//!
//! Numerics 5 differs from that only in wide lognormal weights, whose outermost shares had their middles as weights, as all others have.
//! The numerics before it had another generator, and no synapses that learn.

use std::ops::RangeInclusive;

use fearless_simd::Level;
use ranvier_model::{Network, Projection, Value};
use ranvier_random::{FeistelPermutation, InverseCdf, Key, Shuffle};

use crate::batch::{BatchColumn, mix_words};
use crate::constants::{CHEAP_WIDTH, MOST_DEALT_SINGLY, NARROWEST_TILE, WANTED_MEAN_BAND};

/// The numerics versions whose synapses [`wire_as_in`] can give.
pub const KNOWN_WIRINGS: RangeInclusive<u32> = 5..=10;

/// The first whose synapses are those of today.
const OLDEST_CURRENT: u32 = 7;

/// Makes the listings of a network give the synapses that it had in a run of these `numerics`. No engine may run it then.
/// A fork of a later version has the coarse sums of numerics 7 if it `inherits_coarse_sums`.
pub fn wire_as_in((numerics, inherits_coarse_sums): (u32, bool), network: &mut Network) {
    let old = Some(numerics).filter(|&numerics| numerics < OLDEST_CURRENT);
    network.projections.iter_mut().for_each(|projection| projection.old_numerics = old);
    network.past.has_coarse_sums = numerics <= OLDEST_CURRENT || inherits_coarse_sums;
    network.past.has_old_lists = numerics <= 8;
    network.past.has_one_source_group = numerics <= 7;
}

/// The parts of the definition of synapses in which the versions differ.
pub struct Numerics {
    /// Whether the vector kernels of tiles make its synapses. Else their scalar definition does.
    pub has_kernels: bool,
    /// The two random words of a counter.
    pub words: fn(Key, [u32; 2]) -> [u32; 2],
    /// The same for so many counters in columns.
    pub words_of_each: fn(Level, Key, [&BatchColumn; 2], [&mut BatchColumn; 2], usize),
    /// The target at a place, if each of so many targets comes so many times in the order that a key picks.
    pub shuffled_target: fn([u32; 2], [u32; 2], u32) -> u32,
    /// Whether two synapses share a counter under all rules, and not only where their words are their targets too.
    pub always_pairs: bool,
    pub inverse_cdf: fn(&Value, f64, Option<[f64; 4]>) -> InverseCdf,
    /// Whether the outermost shares of a wide lognormal have their means as weights.
    pub has_long_tails: bool,
    // These are as in `constants.rs`.
    pub cheap_width: f64,
    pub wanted_mean_band: f64,
    pub most_dealt_singly: u32,
}

const CURRENT: Numerics = Numerics {
    has_kernels: true,
    words: Key::mixed,
    words_of_each: mix_words,
    shuffled_target: |[targets, times], key, place| Shuffle::new(targets, times).at(key, place) % targets,
    always_pairs: false,
    inverse_cdf: InverseCdf::with_tail,
    has_long_tails: true,
    cheap_width: CHEAP_WIDTH,
    wanted_mean_band: WANTED_MEAN_BAND,
    most_dealt_singly: MOST_DEALT_SINGLY,
};

const SIXTH: Numerics = Numerics {
    has_kernels: false,
    words: Key::words,
    words_of_each: |_, key, [rows, places], [firsts, seconds], len| {
        (0..len).for_each(|at| [firsts[at], seconds[at]] = key.words([rows[at], places[at]]))
    },
    shuffled_target: |[targets, times], key, place| {
        FeistelPermutation::new(targets * times).at(key, place) / times
    },
    always_pairs: true,
    inverse_cdf: |value, unit, tail| InverseCdf::by_table(value, unit, tail, false),
    has_long_tails: true,
    cheap_width: NARROWEST_TILE,
    wanted_mean_band: 4.0,
    most_dealt_singly: 0,
};

const FIFTH: Numerics = Numerics { has_long_tails: false, ..SIXTH };

impl Numerics {
    /// Those that a projection is wired by.
    pub fn of(projection: &Projection) -> &'static Self {
        match projection.old_numerics {
            None => &CURRENT,
            Some(5) => &FIFTH,
            Some(_) => &SIXTH,
        }
    }
}
