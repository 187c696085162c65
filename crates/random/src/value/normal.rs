//! The standard normal distribution, cut to a range.

use std::f64::consts::{FRAC_1_SQRT_2, TAU};

pub fn normal_cdf(z: f64) -> f64 {
    0.5 * libm::erfc(-z * FRAC_1_SQRT_2)
}

/// The share of a standard normal cut to `low..high` that lies below `z`, computed from the nearer tail.
pub fn truncated_cdf([low, z, high]: [f64; 3]) -> f64 {
    let side = if low > 0.0 { -1.0 } else { 1.0 };
    let [low, z, high] = [low, z.clamp(low, high), high].map(|z| normal_cdf(side * z));
    (z - low) / (high - low)
}

/// The quantile of a standard normal cut to `low..high`, computed from the nearer tail to keep its digits.
pub fn truncated_z(low: f64, high: f64, p: f64) -> f64 {
    let below = normal_cdf(low) * (1.0 - p) + normal_cdf(high) * p;
    if below <= 0.5 {
        return lower_z(below);
    }
    -lower_z(normal_cdf(-low) * (1.0 - p) + normal_cdf(-high) * p)
}

/// Inverts the normal distribution for `p <= 0.5`: Abramowitz and Stegun 26.2.22, then Halley's method.
fn lower_z(p: f64) -> f64 {
    let p = p.max(1e-300);
    let t = (-2.0 * libm::log(p)).sqrt();
    let guess = (2.30753 + 0.27061 * t) / (1.0 + t * (0.99229 + 0.04481 * t)) - t;
    (0..2).fold(guess, |z, _| {
        let newton = (normal_cdf(z) - p) * TAU.sqrt() * libm::exp(0.5 * z * z);
        z - newton / (1.0 + 0.5 * z * newton)
    })
}
