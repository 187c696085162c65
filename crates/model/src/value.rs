//! Numbers that may be drawn from a distribution.

use std::f64::consts::{FRAC_1_SQRT_2, TAU};
use std::fmt;

use serde::{Deserialize, Serialize};

/// A constant or a distribution. Bounds truncate, and are infinite where the model gives none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are named as in the model file")]
pub enum Value {
    /// The same every time.
    Constant(f64),
    /// Even between the bounds.
    Uniform { min: f64, max: f64 },
    /// Gaussian, with `std > 0`.
    Normal { mean: f64, std: f64, min: f64, max: f64 },
    /// `±exp` of a Gaussian with this `mean` and `std > 0`. The bounds apply to the signed result.
    Lognormal { mean: f64, std: f64, min: f64, max: f64, negative: bool },
}

impl Value {
    /// No draw lies further into either tail than this probability.
    pub const RAREST: f64 = 1.0 / (1u64 << 33) as f64;

    /// The number that a share `p` of all draws lies below. Gives the same bits on every platform.
    pub fn quantile(&self, p: f64) -> f64 {
        let p = p.clamp(Self::RAREST, 1.0 - Self::RAREST);
        match *self {
            Self::Constant(x) => x,
            Self::Uniform { min, max } => (min + (max - min) * p).min(max),
            Self::Normal { mean, std, min, max } => {
                (mean + std * truncated_z((min - mean) / std, (max - mean) / std, p)).clamp(min, max)
            }
            Self::Lognormal { mean, std, min, max, negative: true } => {
                -Self::Lognormal { mean, std, min: -max, max: -min, negative: false }.quantile(1.0 - p)
            }
            Self::Lognormal { mean, std, min, max, negative: false } => {
                let z = |x: f64| (libm::log(x.max(0.0)) - mean) / std;
                libm::exp(mean + std * truncated_z(z(min), z(max), p)).clamp(min, max)
            }
        }
    }

    /// The share of all draws that lie below `x`. Gives the same bits on every platform.
    pub fn cdf(&self, x: f64) -> f64 {
        match *self {
            Self::Constant(constant) => f64::from(constant < x),
            Self::Uniform { min, max } => ((x - min) / (max - min)).clamp(0.0, 1.0),
            Self::Normal { mean, std, min, max } => truncated_cdf([min, x, max].map(|x| (x - mean) / std)),
            Self::Lognormal { mean, std, min, max, negative: true } => {
                1.0 - Self::Lognormal { mean, std, min: -max, max: -min, negative: false }.cdf(-x)
            }
            Self::Lognormal { mean, std, min, max, negative: false } => {
                truncated_cdf([min, x, max].map(|x| (libm::log(x.max(0.0)) - mean) / std))
            }
        }
    }

    /// The distribution of those draws that are at least `floor`. If there are none, it is the upper bound.
    pub fn above(mut self, floor: f64) -> Self {
        if let Self::Uniform { min, max } | Self::Normal { min, max, .. } | Self::Lognormal { min, max, .. } =
            &mut self
        {
            *min = floor.clamp(*min, *max);
        }
        self
    }

    /// The least and the greatest number that can be drawn.
    pub fn extremes(&self) -> (f64, f64) {
        (self.quantile(0.0), self.quantile(1.0))
    }

    /// The mean of `f` over the distribution, good to about a percent: for estimates, never for results.
    pub fn expectation(&self, f: impl Fn(f64) -> f64) -> f64 {
        if let Self::Constant(x) = *self {
            return f(x);
        }
        const POINTS: u32 = 32;
        let points = (0..POINTS).map(|i| f(self.quantile((f64::from(i) + 0.5) / f64::from(POINTS))));
        points.sum::<f64>() / f64::from(POINTS)
    }
}

/// Exact: values that read the same are the same.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, mean, std, min, max) = match *self {
            Self::Constant(x) => return x.fmt(f),
            Self::Uniform { min, max } => return write!(f, "uniform(min {min}, max {max})"),
            Self::Normal { mean, std, min, max } => ("normal", mean, std, min, max),
            Self::Lognormal { mean, std, min, max, negative } => {
                (if negative { "-lognormal" } else { "lognormal" }, mean, std, min, max)
            }
        };
        write!(f, "{name}(mean {mean}, std {std}")?;
        for (key, bound) in [("min", min), ("max", max)].iter().filter(|(_, bound)| bound.is_finite()) {
            write!(f, ", {key} {bound}")?;
        }
        f.write_str(")")
    }
}

fn normal_cdf(z: f64) -> f64 {
    0.5 * libm::erfc(-z * FRAC_1_SQRT_2)
}

/// The share of a standard normal cut to `low..high` that lies below `z`, computed from the nearer tail.
fn truncated_cdf([low, z, high]: [f64; 3]) -> f64 {
    let side = if low > 0.0 { -1.0 } else { 1.0 };
    let [low, z, high] = [low, z.clamp(low, high), high].map(|z| normal_cdf(side * z));
    (z - low) / (high - low)
}

/// The quantile of a standard normal cut to `low..high`, computed from the nearer tail to keep its digits.
fn truncated_z(low: f64, high: f64, p: f64) -> f64 {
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
