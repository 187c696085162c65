//! Weights as whole numbers, so that their sum does not depend on the order of arrival.

use fearless_simd::prelude::*;
use fearless_simd::{i32x16, u32x16};
use ranvier_model::{Network, Projection, Rule, Value};

use crate::random::{self, Curve};
use crate::simd::{Wide, wide};
use crate::wiring::Tiling;

/// The weight that one count of a population's sums stands for: a power of two.
///
/// No sum can overflow. A synapse adds to a given sum at most once, since its source fires at most once
/// in a step. So a sum is at most the number of synapses that could end on one neuron times their
/// heaviest weights, and the quantum makes that less than 2⁶². The spare bit covers the rounding.
#[derive(Clone, Copy)]
pub struct Quantum(f64);

impl Quantum {
    /// For the target of these projections.
    pub fn new(network: &Network, incoming: &[usize]) -> Self {
        let bound = |&index: &usize| {
            let projection = &network.projections[index];
            let (least, most) = extremes(projection);
            greatest_indegree(network, index) * least.abs().max(most.abs())
        };
        Self(power_of_two_above(incoming.iter().map(bound).sum::<f64>().max(1e-100)) / (1u64 << 62) as f64)
    }

    pub fn count(self, weight: f64) -> i64 {
        (weight / self.0).round() as i64
    }

    #[inline(always)]
    pub fn weight(self, count: i64) -> f64 {
        count as f64 * self.0
    }
}

/// Holds for every seed, not only for likely ones.
fn greatest_indegree(network: &Network, index: usize) -> f64 {
    let projection = &network.projections[index];
    match projection.rule {
        Rule::FixedIndegree(indegree) => indegree.into(),
        Rule::PairwiseBernoulli(_) | Rule::AllToAll => Tiling::new(network, 0, index).sources.into(),
        Rule::OneToOne => 1.0,
        // A tile numbers its synapses in 32 bits.
        _ => network.expected_synapses(projection).min(u32::MAX.into()),
    }
}

fn extremes(projection: &Projection) -> (f64, f64) {
    match projection.rule {
        Rule::List(_) => projection.weight.extremes(),
        _ => drawn_extremes(&projection.weight),
    }
}

fn drawn_extremes(weight: &Value) -> (f64, f64) {
    (weight.quantile(Curve::RAREST), weight.quantile(1.0 - Curve::RAREST))
}

fn power_of_two_above(x: f64) -> f64 {
    libm::scalbn(1.0, libm::frexp(x).1)
}

/// A distribution of weights. A synapse holds a 16-bit place on its curve; the curve gives a level,
/// and the level times `quanta` is what the synapse adds to a sum.
pub struct Weights {
    levels: Curve,
    pub quanta: i64,
}

impl Weights {
    pub fn new(weight: &Value, quantum: Quantum) -> Self {
        let (least, most) = drawn_extremes(weight);
        let quanta =
            (power_of_two_above(least.abs().max(most.abs())) / quantum.0 / f64::from(1 << 30)).max(1.0);
        let level = quanta * quantum.0;
        let (lowest, highest) = ((least / level).ceil() as i32, (most / level).floor() as i32);
        if lowest >= highest {
            let sign = if least < 0.0 { -1 } else { 1 };
            return Self { levels: Curve::new(|_| 0.0, sign, sign), quanta: quantum.count(least.abs()) };
        }
        Self { levels: Curve::new(|p| weight.quantile(p) / level, lowest, highest), quanta: quanta as i64 }
    }

    /// Packs a target in the block with the weight that a random word stands for.
    #[inline(always)]
    pub fn entry<S: Simd>(target: u32x16<S>, word: u32x16<S>) -> u32x16<S> {
        ((random::position(word) << 4) & 0xffff_0000) | target
    }

    #[inline(always)]
    pub fn levels<S: Simd>(&self, entries: Wide<u32x16<S>>) -> Wide<i32x16<S>> {
        self.levels.at(wide!(|i| ((entries[i] >> 4) & 0x0fff_f000) | 0x800))
    }
}
