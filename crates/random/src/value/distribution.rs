//! Continuous distributions, moved, mirrored and bounded.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{gamma, normal};

/// A draw is `offset ± x`, with `x` from the family. It is drawn again until it lies within `bounds`, and
/// then moved into `clip`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Distribution {
    /// The distribution of `x`.
    pub family: Family,
    /// Whether `x` is subtracted.
    pub negative: bool,
    /// What `x` is added to.
    pub offset: f64,
    /// Infinite where the model gives none.
    pub bounds: [f64; 2],
    /// Likewise. Draws pile up on these.
    pub clip: [f64; 2],
    /// Each value of this gives a neuron another number. Synapses have only the draw 0.
    pub draw: u32,
}

/// The form of a distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are named as in the model file")]
pub enum Family {
    /// Even between the bounds.
    Uniform,
    /// Gaussian, with `std > 0`.
    Normal { mean: f64, std: f64 },
    /// `exp` of a Gaussian with this `mean` and `std > 0`.
    Lognormal { mean: f64, std: f64 },
    /// With the mean `shape * scale`. The exponential distribution has the shape 1.
    Gamma { shape: f64, scale: f64 },
}

impl Distribution {
    /// Bounds that every number lies within.
    pub const UNBOUNDED: [f64; 2] = [f64::NEG_INFINITY, f64::INFINITY];

    /// The family as it is.
    pub fn of(family: Family) -> Self {
        Self { family, negative: false, offset: 0.0, bounds: Self::UNBOUNDED, clip: Self::UNBOUNDED, draw: 0 }
    }

    pub(super) fn quantile(&self, p: f64) -> f64 {
        let x = self.distance_from_offset(p);
        let draw = if self.negative { self.offset - x } else { self.offset + x };
        draw.clamp(self.bounds[0], self.bounds[1]).clamp(self.clip[0], self.clip[1])
    }

    /// The `x` of the draw that a share `p` of all draws lies below, with the digits that the offset would hide.
    pub fn distance_from_offset(&self, p: f64) -> f64 {
        let ([low, high], p) = (self.standard_bounds(), if self.negative { 1.0 - p } else { p });
        match self.family {
            Family::Uniform => low + (high - low) * p,
            Family::Normal { mean, std } => mean + std * normal::truncated_z(low, high, p),
            Family::Lognormal { mean, std } => libm::exp(mean + std * normal::truncated_z(low, high, p)),
            Family::Gamma { shape, scale } => scale * gamma::truncated_quantile(shape, [low, high], p),
        }
    }

    pub(super) fn cdf(&self, draw: f64) -> f64 {
        if draw <= self.clip[0] || draw > self.clip[1] {
            return f64::from(draw > self.clip[1]);
        }
        let [low, high] = self.bounds_of_x();
        let points @ [low, x, high] = [low, self.x_of(draw), high].map(|x| self.family.standardize(x));
        let share = match self.family {
            Family::Uniform => ((x - low) / (high - low)).clamp(0.0, 1.0),
            Family::Normal { .. } | Family::Lognormal { .. } => normal::truncated_cdf(points),
            Family::Gamma { shape, .. } => gamma::truncated_cdf(shape, points),
        };
        if self.negative { 1.0 - share } else { share }
    }

    /// Whether the bounds leave only what drawing again would take 10¹⁵ tries to find: for a Gaussian, what lies
    /// more than 8 deviations out.
    pub fn is_out_of_reach(&self) -> bool {
        let [low, high] = self.bounds_of_x().map(|x| self.family.standardize(x));
        match self.family {
            Family::Uniform => false,
            Family::Normal { .. } | Family::Lognormal { .. } => low > 8.0 || high < -8.0,
            Family::Gamma { shape, .. } => {
                gamma::tails(shape, low)[1].min(gamma::tails(shape, high)[0]) < 1e-15
            }
        }
    }

    /// Where the bounds of `x` lie in the standard form of the family.
    pub(crate) fn standard_bounds(&self) -> [f64; 2] {
        self.bounds_of_x().map(|x| self.family.standardize(x))
    }

    fn x_of(&self, draw: f64) -> f64 {
        if self.negative { self.offset - draw } else { draw - self.offset }
    }

    fn bounds_of_x(&self) -> [f64; 2] {
        let [a, b] = self.bounds.map(|bound| self.x_of(bound));
        if self.negative { [b, a] } else { [a, b] }
    }
}

impl Family {
    /// Where `x` lies in the standard form of the family.
    fn standardize(self, x: f64) -> f64 {
        match self {
            Self::Uniform => x,
            Self::Normal { mean, std } => (x - mean) / std,
            Self::Lognormal { mean, std } => (libm::log(x.max(0.0)) - mean) / std,
            Self::Gamma { scale, .. } => x / scale,
        }
    }
}

/// Exact: distributions that read the same are the same.
impl fmt::Display for Distribution {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (name, mut keys) = match self.family {
            Family::Uniform => ("uniform", vec![]),
            Family::Normal { mean, std } => ("normal", vec![("mean", mean), ("std", std)]),
            Family::Lognormal { mean, std } => ("lognormal", vec![("mean", mean), ("std", std)]),
            Family::Gamma { shape, scale } => ("gamma", vec![("shape", shape), ("scale", scale)]),
        };
        keys.extend((self.offset != 0.0).then_some(("offset", self.offset)));
        keys.extend(["min", "max"].into_iter().zip(self.bounds));
        keys.extend(["clipped at min", "clipped at max"].into_iter().zip(self.clip));
        keys.extend((self.draw > 0).then_some(("draw", self.draw.into())));
        let keys: Vec<_> =
            keys.iter().filter(|(_, x)| x.is_finite()).map(|(key, x)| format!("{key} {x}")).collect();
        write!(f, "{}{name}({})", if self.negative { "-" } else { "" }, keys.join(", "))
    }
}
