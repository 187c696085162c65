//! The fixed-point scale of a population's sums, and whether it is fine enough for a projection's weights.

use ranvier_model::{Distribution, Family, Network, Projection, SpatialRule, SpikeFactor, Value};
use ranvier_random::InverseCdf;

use crate::Wiring;

/// In mV, pA or nS. Sums that count in finer steps lose nothing of a list that a neuron could feel.
pub const HARMLESS_QUANTUM: f64 = 1e-9;
/// What a list's heaviest weight is raised by, for its bound.
const LIST_MARGIN: f64 = 1.0 + 1e-9;

/// The weight that one count of a population's sums stands for, its quantum: a power of two.
#[derive(Clone, Copy)]
pub struct FixedPointScale(f64);

impl FixedPointScale {
    /// The finest scale on which no sum overflows, for inputs with these greatest numbers of events and weights.
    ///
    /// The events that one neuron gets in a step are at most its in-degree times the spikes of a source in a step.
    /// A sum is at most the events times the weights, and the quantum makes that less than 2⁶². The spare bit
    /// covers the rounding. A single weight comes to at most 2⁵⁰, so that floats convert to counts quickly.
    pub fn new(inputs: impl Iterator<Item = (f64, f64)>) -> Self {
        let bound: f64 = inputs.map(|(events, weight)| events.max(4096.0) * weight).sum();
        Self(libm::scalbn(1.0, libm::frexp(bound.max(1e-100)).1 - 62))
    }

    /// The weight of one count.
    #[inline(always)]
    pub fn quantum(self) -> f64 {
        self.0
    }

    /// The count that is nearest to `weight`.
    pub fn count(self, weight: f64) -> i64 {
        (weight / self.0).round() as i64
    }
}

/// For each population, the indices of the projections that bring it spikes.
pub fn incoming(network: &Network) -> Vec<Vec<usize>> {
    let mut incoming = vec![Vec::new(); network.populations.len()];
    for (index, projection) in network.projections.iter().enumerate() {
        if network.carries_spikes(projection) {
            incoming[projection.target].push(index);
        }
    }
    incoming
}

/// The scale for the target of these projections.
pub fn fixed_point_scale(network: &Network, incoming: &[usize]) -> FixedPointScale {
    FixedPointScale::new(incoming.iter().map(|&index| {
        let projection = &network.projections[index];
        let indegree = Wiring::greatest_indegree(network, projection);
        let most_spikes = network.populations[projection.source].most_spikes_a_step();
        let heaviest = projection.stdp().map_or_else(|| heaviest(projection), |stdp| stdp.w_max().abs());
        let greatest_factor = if projection.slots.is_empty() { 1.0 } else { SpikeFactor::GREATEST };
        (indegree * f64::from(most_spikes), heaviest * greatest_factor)
    }))
}

/// The largest quantum with which a projection's weights still follow their distribution.
pub fn coarsest_quantum(projection: &Projection) -> f64 {
    let weight = &projection.weight;
    // Half a quantum is then one part in 10⁷ of a constant, or of a list's heaviest weight. Those that it begins
    // with must keep their digits too, however heavy its assignments make them.
    let for_initial = match heaviest_at_start(projection) {
        0.0 => f64::INFINITY,
        weight => (weight / 5e6).max(HARMLESS_QUANTUM),
    };
    let for_constant = for_initial.min(heaviest(projection) / 5e6);
    let for_spread = (weight.quantile(0.75) - weight.quantile(0.25)) / 1e3;
    match weight {
        // Weights that are learnt from 0 are taken to come to 1 (mV, pA or nS), unless their bound is lower.
        _ if heaviest(projection) == 0.0 => {
            projection.stdp().map_or(f64::INFINITY, |stdp| stdp.w_max().abs().min(1.0) / 5e6)
        }
        _ if projection.rule.list().is_some_and(|list| list.has_weights) => for_constant,
        _ if has_weight_formula(projection) => {
            let light =
                |rule: &SpatialRule| [rule.lightest_weight, rule.draw_ends.and_then(|it| it.light_weight)];
            let light = projection.rule.spatial().into_iter().flat_map(light).flatten();
            light.fold(for_constant, |coarsest, light| coarsest.min(light / 10.0))
        }
        // Its lightest weights lie far below its spread. All but 2% of them are kept to within 1%.
        Value::Drawn(Distribution { family: Family::Lognormal { .. }, offset: 0.0, .. }) => {
            let light = weight.quantile(0.02).abs().min(weight.quantile(0.98).abs());
            (light / 50.0).min(for_spread.max(light / 5e6))
        }
        _ => for_spread.max(for_constant),
    }
}

/// The greatest magnitude that a weight can have.
fn heaviest(projection: &Projection) -> f64 {
    projection
        .heaviest_assigned()
        .map_or_else(|| heaviest_at_start(projection), |assigned| LIST_MARGIN * assigned)
}

fn heaviest_at_start(projection: &Projection) -> f64 {
    // A list has its very extremes, which lie a hair beyond the last quantiles, and its counts have no bit to spare.
    // The same goes for a formula, whose results are rounded to short floats.
    let (rarest, margin) = match projection.rule.list() {
        Some(_) => (0.0, LIST_MARGIN),
        None if has_weight_formula(projection) => (0.0, 1.0 + 1e-6),
        None => (InverseCdf::RAREST, 1.0),
    };
    margin * projection.weight.quantile(rarest).abs().max(projection.weight.quantile(1.0 - rarest).abs())
}

fn has_weight_formula(projection: &Projection) -> bool {
    projection.rule.spatial().is_some_and(|rule| rule.weight.is_some())
}
