//! An *entry* is a synapse without its delay, in 32 bits:
//!
//! ```text
//! [ 19 random bits, which stand for the weight ][ the target in the tile : 13 ]
//! ```
//!
//! A weight that comes from a formula is in the same 19 bits, as a short float: see [`ComputedWeights`].

use fearless_simd::Level;
use ranvier_model::Projection;
use ranvier_random::{Draws, InverseCdf, Lanes, Value};
use ranvier_simd::{self as simd, LANES, dispatch};

use crate::constants::MOST_NEURONS;
use crate::fixed_point::FixedPointScale;
use crate::tails::weight_inverse_cdf;

/// The bits of an entry that are its target.
pub const TARGET_MASK: u32 = MOST_NEURONS - 1;

/// The target's bits are replaced by a half, so that each weight stands for the middle of its share.
#[inline(always)]
pub(crate) fn middle_of_share<W: Lanes>(entry: W) -> W {
    (entry & entry.each(!TARGET_MASK)) | entry.each(MOST_NEURONS / 2)
}

/// The weights of a formula, as floats of a sign, 5 bits of exponent and 13 of fraction.
///
/// So they wait in buffers and lie in memory as drawn weights do. Each is right to one part in 16,000, down to
/// 10⁻⁹ of the heaviest that the formula can give. Lighter ones are 0, and the engine refuses a formula in which they matter.
#[derive(Clone, Copy, Debug)]
pub struct ComputedWeights {
    /// No weight is heavier than 2 to this power.
    exponent: i32,
}

impl ComputedWeights {
    const SIGN: u32 = 1 << 31;
    /// The bits of an `f32`'s fraction that are rounded away.
    const DROPPED: u32 = 10;
    /// What is left of the bits of 2⁻³¹ then.
    const ZERO: u32 = (127 - 31) << 13;

    /// `None` unless the projection's weights come from a formula, and differ.
    pub fn of(projection: &Projection) -> Option<Self> {
        projection.rule.spatial()?.weight.as_ref()?;
        let Value::Drawn(bounded) = projection.weight else { return None };
        Some(Self { exponent: libm::frexp(bounded.bounds[0].abs().max(bounded.bounds[1].abs())).1 })
    }

    /// Weights up to this become 0.
    pub fn resolution(self) -> f64 {
        libm::scalbn(1.0, self.exponent - 31)
    }

    /// What turns a weight into the argument of [`Self::entry`].
    pub(crate) fn to_unit(self) -> f64 {
        libm::scalbn(1.0, -self.exponent.max(-1000))
    }

    /// The entry of the first target, for a weight between -1 and 1.
    #[inline(always)]
    pub(crate) fn entry(weight: f64) -> u32 {
        let bits = (weight as f32).to_bits();
        let rounded = ((bits & !Self::SIGN) + (1 << (Self::DROPPED - 1))) >> Self::DROPPED;
        bits & Self::SIGN | rounded.saturating_sub(Self::ZERO) << MOST_NEURONS.ilog2()
    }

    /// What [`Self::count`] needs to know of these weights and a `scale`.
    pub fn counts_a_unit(self, scale: FixedPointScale) -> f64 {
        1.0 / (self.to_unit() * scale.quantum())
    }

    /// The weight of an entry, as a count.
    #[inline(always)]
    pub fn count(entry: u32, counts_a_unit: f64) -> i64 {
        let short = (entry & !Self::SIGN) >> MOST_NEURONS.ilog2();
        let magnitude = if short == 0 { 0 } else { (short + Self::ZERO) << Self::DROPPED };
        (f64::from(f32::from_bits(entry & Self::SIGN | magnitude)) * counts_a_unit) as i64
    }
}

/// Gives the weight of an entry, as a count on a `scale`. An engine's kernels have to give the same.
pub fn weight_counts(projection: &Projection, scale: FixedPointScale) -> impl Fn(u32) -> i64 + use<> {
    let (weight, inverse_cdf) = (projection.weight, weight_inverse_cdf(projection, scale));
    let counts_a_unit = ComputedWeights::of(projection).map(|weights| weights.counts_a_unit(scale));
    move |entry| match (weight, counts_a_unit) {
        (_, Some(counts_a_unit)) => ComputedWeights::count(entry, counts_a_unit),
        (Value::Constant(weight), _) => scale.count(weight),
        (Value::Drawn(_), _) => inverse_cdf.draw_whole(middle_of_share(entry)),
    }
}

/// Gives the weights of many entries, in vectors if they are drawn and there is a `level`.
/// It may lengthen the entries to whole vectors.
pub(crate) fn weights_of_entries(
    level: Option<Level>,
    projection: &Projection,
    scale: FixedPointScale,
) -> impl FnMut(&mut Vec<u32>, &mut Vec<f64>) + use<> {
    let is_drawn = matches!(projection.weight, Value::Drawn(_)) && ComputedWeights::of(projection).is_none();
    let is_constant =
        matches!(projection.weight, Value::Constant(_)) && ComputedWeights::of(projection).is_none();
    let (inverse_cdf, count_of) = (weight_inverse_cdf(projection, scale), weight_counts(projection, scale));
    let (mut draws, mut counts) = (Draws::default(), [0; Draws::ROOM]);
    move |entries, weights| {
        weights.clear();
        if is_constant {
            return weights.resize(entries.len(), count_of(0) as f64 * scale.quantum());
        }
        let Some(level) = level.filter(|_| is_drawn) else {
            return weights.extend(entries.iter().map(|&entry| count_of(entry) as f64 * scale.quantum()));
        };
        entries.resize(entries.len().next_multiple_of(LANES), 0);
        for entries in entries.chunks(Draws::ROOM) {
            draw_counts(level, &inverse_cdf, entries.as_chunks().0, &mut draws, &mut counts);
            weights.extend(counts[..entries.len()].iter().map(|&count| count as f64 * scale.quantum()));
        }
    }
}

/// Writes the drawn weights of some vectors of `entries` to `counts`.
pub fn draw_counts(
    level: Level,
    inverse_cdf: &InverseCdf,
    entries: &[[u32; LANES]],
    draws: &mut Draws,
    counts: &mut [i64; Draws::ROOM],
) {
    let (origin, counts) = (inverse_cdf.origin, counts.as_chunks_mut().0);
    dispatch!(level, simd => inverse_cdf.draw_each(simd, draws, (entries, middle_of_share), counts, #[inline(always)] move |counts, drawn| {
        simd::store_rounded(drawn, origin, counts);
    }));
}
