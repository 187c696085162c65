//! Weights as whole numbers, so that their sum does not depend on the order of arrival.

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{Network, Projection, Rule, Value};

use crate::random::{self, Curve};
use crate::simd::{WIDE, Wide, wide};
use crate::wiring::Tiling;

/// The weight that one count of a population's sums stands for: a power of two.
///
/// No sum can overflow. A synapse adds to a given sum at most once, since its source fires at most once
/// in a step. So a sum is at most the number of synapses that could end on one neuron times their
/// heaviest weights, and the quantum makes that less than 2⁶². The spare bit covers the rounding.
/// A single weight is less than 2⁵⁰ quanta, so that floats convert to counts quickly.
#[derive(Clone, Copy)]
pub struct Quantum(pub f64);

impl Quantum {
    /// For the target of these projections.
    pub fn new(network: &Network, incoming: &[usize]) -> Self {
        let bound = |&index: &usize| {
            let projection = &network.projections[index];
            let (least, most) = extremes(projection);
            greatest_indegree(network, index).max(4096.0) * least.abs().max(most.abs())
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

/// By Chernoff's bound, the chance that a free in-degree passes this is below e⁻³⁰⁰. That is too little
/// for any of 2⁶⁴ seeds to do it to any neuron.
fn greatest_indegree(network: &Network, index: usize) -> f64 {
    let projection = &network.projections[index];
    match projection.rule {
        Rule::FixedIndegree(indegree) => indegree.into(),
        Rule::PairwiseBernoulli(_) | Rule::AllToAll => Tiling::new(network, 0, index).sources.into(),
        Rule::OneToOne => 1.0,
        Rule::List(_) => network.expected_synapses(projection),
        Rule::FixedTotalNumber(_) | Rule::FixedOutdegree(_) => {
            let mean = Tiling::new(network, 0, index).mean_indegree;
            mean + 30.0 * mean.sqrt() + 300.0
        }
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

/// The largest quantum with which a projection's weights still follow their distribution.
pub fn coarsest_quantum(projection: &Projection) -> f64 {
    let weight = &projection.weight;
    let (least, most) = extremes(projection);
    // Half a quantum is then one part in 10⁷ of a constant, or of a list's heaviest weight.
    let for_constant = least.abs().max(most.abs()) / 5e6;
    let for_spread = (weight.quantile(0.75) - weight.quantile(0.25)) / 1e3;
    match (&projection.rule, weight) {
        (Rule::List(_), _) | (_, Value::Constant(_)) => for_constant,
        // Its lightest weights lie far below its spread. All but 2% of them are kept to within 1%.
        (_, Value::Lognormal { .. }) => {
            let light = weight.quantile(0.02).abs().min(weight.quantile(0.98).abs());
            (light / 50.0).min(for_spread.max(light / 5e6))
        }
        _ => for_spread.max(for_constant),
    }
}

/// A distribution of weights. A synapse holds a 16-bit place on its curve, which gives its count of quanta.
pub struct Weights(Curve);

impl Weights {
    pub fn new(weight: &Value, quantum: Quantum) -> Self {
        Self(Curve::new(weight, quantum.0))
    }

    /// Packs a target in the block with the weight that a random word stands for.
    #[inline(always)]
    pub fn entry<S: Simd>(target: u32x16<S>, word: u32x16<S>) -> u32x16<S> {
        ((random::position(word) << 4) & 0xffff_0000) | target
    }

    #[inline(always)]
    pub fn counts<S: Simd>(&self, entries: Wide<u32x16<S>>, counts: &mut [i64]) {
        // Adding this to a number below 2⁵¹ rounds it, and leaves it in the low bits of the sum.
        const ROUNDER: f64 = (3u64 << 51) as f64;
        let heights = self.0.at(wide!(|i| ((entries[i] >> 4) & 0x0fff_f000) | 0x800));
        let heights = wide!(|i| heights[i].to_array());
        for (count, &height) in counts[..WIDE].iter_mut().zip(heights.as_flattened()) {
            *count =
                (f64::from(height) + ROUNDER).to_bits() as i64 - ROUNDER.to_bits() as i64 + self.0.origin;
        }
    }
}
