//! Numbers that may be drawn from a distribution.

mod distribution;
mod gamma;
mod normal;

use std::fmt;
use std::iter::successors;

use serde::{Deserialize, Serialize};

pub use self::distribution::{Distribution, Family};
pub(crate) use self::normal::normal_cdf;
use crate::{Key, Purpose};

/// A constant or a distribution.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Value {
    /// The same every time.
    Constant(f64),
    /// Drawn for each neuron or synapse.
    Drawn(Distribution),
}

impl Value {
    /// No draw lies further into either tail than this probability.
    pub const RAREST: f64 = 1.0 / (1u64 << 33) as f64;

    /// Even from `min` to `max`, which may be equal.
    pub fn uniform(min: f64, max: f64) -> Self {
        if min == max {
            return Self::Constant(min);
        }
        Self::Drawn(Distribution { bounds: [min, max], ..Distribution::of(Family::Uniform) })
    }

    /// The number that a share `p` of all draws lies below. Gives the same bits on every platform.
    pub fn quantile(&self, p: f64) -> f64 {
        match self {
            Self::Constant(x) => *x,
            Self::Drawn(distribution) => distribution.quantile(p.clamp(Self::RAREST, 1.0 - Self::RAREST)),
        }
    }

    /// The number of the neuron with this `index`. `key` is that of the value.
    pub fn draw(&self, key: Key, index: u32) -> f64 {
        match self {
            Self::Constant(x) => *x,
            Self::Drawn(Distribution { draw: 0, .. }) => self.quantile(key.uniform(index)),
            Self::Drawn(again) => self.quantile(key.child(Purpose::Attempt, again.draw).uniform(index)),
        }
    }

    /// The share of all draws that lie below `x`. Gives the same bits on every platform.
    pub fn cdf(&self, x: f64) -> f64 {
        match self {
            Self::Constant(constant) => f64::from(*constant < x),
            Self::Drawn(distribution) => distribution.cdf(x),
        }
    }

    /// The distribution of those draws that are at least `floor`. If there are none, it is the upper bound.
    pub fn above(mut self, floor: f64) -> Self {
        if let Self::Drawn(Distribution { bounds: [min, max], clip, .. }) = &mut self
            && floor > clip[0]
        {
            *min = floor.clamp(*min, *max);
        }
        self
    }

    /// The distribution of the draws before they are clipped.
    pub fn unclipped(self) -> Self {
        match self {
            Self::Constant(_) => self,
            Self::Drawn(distribution) => {
                Self::Drawn(Distribution { clip: Distribution::UNBOUNDED, ..distribution })
            }
        }
    }

    /// The least and the greatest number that can be drawn.
    pub fn extremes(&self) -> (f64, f64) {
        (self.quantile(0.0), self.quantile(1.0))
    }

    /// The middles and the widths of shares that cover a distribution, ever narrower towards its ends.
    pub fn shares() -> impl Iterator<Item = (f64, f64)> {
        const WIDEST: f64 = 1.0 / 256.0;
        let next = |edge: f64| (edge + WIDEST.min(edge / 4.0)).min(0.5);
        let edges =
            successors(Some(Self::RAREST), move |&edge| Some(next(edge))).take_while(|&edge| edge < 0.5);
        edges.flat_map(move |edge| {
            let (middle, width) = (edge.midpoint(next(edge)), next(edge) - edge);
            [(middle, width), (1.0 - middle, width)]
        })
    }

    /// The mean of the draws, good to a few parts in a thousand however long their tail is.
    pub fn mean(&self) -> f64 {
        match *self {
            Self::Constant(x) => x,
            Self::Drawn(_) => {
                let median = self.quantile(0.5);
                median + Self::shares().map(|(p, width)| (self.quantile(p) - median) * width).sum::<f64>()
            }
        }
    }

    /// A quick estimate of the mean of `f` over the distribution. It misses a long tail, and is never for results.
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
        match self {
            Self::Constant(x) => x.fmt(f),
            Self::Drawn(distribution) => distribution.fmt(f),
        }
    }
}
