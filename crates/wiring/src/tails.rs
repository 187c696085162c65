//! The far end of a distribution of weights.
//!
//! The random bits of an entry choose one of 2¹⁹ equal shares of the distribution, whose middle is the weight. In a wide
//! lognormal, the outermost shares have their means well beyond their middles. So there the means are the weights.

use ranvier_model::Projection;
use ranvier_random::{Distribution, Family, InverseCdf, Value};

use crate::constants::MOST_NEURONS;
use crate::fixed_point::FixedPointScale;
use crate::old::Numerics;

/// The least probability that the random bits of an entry can tell apart.
const SHARE: f64 = MOST_NEURONS as f64 / (1u64 << 32) as f64;
const _: () = assert!(SHARE == InverseCdf::QUARTER);

/// No lognormal with a smaller `std` loses that much.
const WIDEST_SHORT_TAIL: f64 = 1.5;
const NEGLIGIBLE_LOSS: f64 = 1e-4;

/// Turns the middles of shares into counts on a `scale`.
pub fn weight_inverse_cdf(projection: &Projection, scale: FixedPointScale) -> InverseCdf {
    let tail = has_long_tail(projection).then(|| outermost_means(&projection.weight));
    (Numerics::of(projection).inverse_cdf)(&projection.weight, scale.quantum(), tail)
}

fn outermost_means(weight: &Value) -> [f64; 4] {
    let is_negative = matches!(weight, Value::Drawn(Distribution { negative: true, .. }));
    let from_far_end = |p: f64| weight.quantile(if is_negative { p } else { 1.0 - p });
    [0.0, 1.0, 2.0, 3.0].map(|nth| integral(from_far_end, nth * SHARE, (nth + 1.0) * SHARE) / SHARE)
}

/// Whether the middles of its shares would give too low a mean.
pub fn has_long_tail(projection @ Projection { weight, .. }: &Projection) -> bool {
    Numerics::of(projection).has_long_tails
        && matches!(weight, Value::Drawn(Distribution { family: Family::Lognormal { std, .. }, .. }) if *std > WIDEST_SHORT_TAIL)
        && share_lost_in_tails(weight) > NEGLIGIBLE_LOSS
}

/// The share of the mean magnitude of drawn weights that lies beyond the middles of the two outermost shares.
pub fn share_lost_in_tails(weight: &Value) -> f64 {
    let both = |p: f64| weight.quantile(p).abs() + weight.quantile(1.0 - p).abs();
    let (outermost, rest) = (integral(both, 0.0, SHARE), integral(both, SHARE, 0.5));
    (outermost - SHARE * both(SHARE / 2.0)) / (outermost + rest)
}

/// Of a function that is steep towards 0, so the range is cut into ever narrower parts there.
fn integral(of: impl Fn(f64) -> f64, from: f64, mut to: f64) -> f64 {
    const POINTS: u32 = 8;
    let mut sum = 0.0;
    while to > from {
        let edge = if to > 2.0 * Value::RAREST { from.max(to / 2.0) } else { from };
        let width = (to - edge) / f64::from(POINTS);
        sum += width * (0..POINTS).map(|nth| of(edge + (f64::from(nth) + 0.5) * width)).sum::<f64>();
        to = edge;
    }
    sum
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::middle_of_share;

    #[test]
    fn all_weights_that_an_entry_can_have_average_to_the_mean_of_a_lognormal() {
        for (std, negative, offset) in
            [(1.0, false, 0.0), (2.0, true, 0.0), (2.5, false, 3.0), (3.0, false, 0.0), (3.0, true, -1.0)]
        {
            let family = Family::Lognormal { mean: 0.0, std };
            let weight = Value::Drawn(Distribution { negative, offset, ..Distribution::of(family) });
            let (least, most) = weight.extremes();
            let scale = FixedPointScale::new([(1.0, most.max(-least))].into_iter());
            let inverse_cdf = InverseCdf::with_tail(
                &weight,
                scale.quantum(),
                Some(outermost_means(&weight)).filter(|_| std > WIDEST_SHORT_TAIL),
            );
            let entries = (0..=u32::MAX).step_by(MOST_NEURONS as usize);
            let counts: f64 =
                entries.map(|entry| inverse_cdf.draw_whole(middle_of_share(entry)) as f64).sum();
            let share = (counts * scale.quantum() * SHARE - offset).abs() / libm::exp(std * std / 2.0);
            assert!((share - 1.0).abs() < 1e-3, "{weight} has {share} of its mean");
        }
    }
}
