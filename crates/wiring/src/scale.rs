//! The fixed-point scale of a population's sums, and whether it is fine enough for a projection's weights.

use ranvier_model::{Distribution, Family, ModelError, Network, Projection, SpatialRule, SpikeFactor, Value};
use ranvier_random::InverseCdf;

use crate::fixed_point::{FEWEST_EVENTS, FixedPointScale};
use crate::indegree;

/// In mV, pA or nS. Sums that count in finer steps lose nothing of a list that a neuron could feel.
pub const HARMLESS_QUANTUM: f64 = 1e-9;
/// What a list's heaviest weight is raised by, for its bound.
const LIST_MARGIN: f64 = 1.0 + 1e-9;
/// A weight of so many quanta is right to one part in 10⁷.
const QUANTA_FOR_SEVEN_DIGITS: f64 = 5e6;

/// For each population, the indices of the projections that bring it any input.
pub fn incoming(network: &Network) -> Vec<Vec<usize>> {
    let mut incoming = vec![Vec::new(); network.populations.len()];
    for (index, projection) in network.projections.iter().enumerate() {
        if network.has_effect(projection) {
            incoming[projection.target].push(index);
        }
    }
    incoming
}

/// The scale for the target of these projections. It is the [rough](rough_scale) one, unless that would cost a weight
/// its digits, or a list is set, and so can be given any light weight. Then it follows from the synapses that a neuron really has.
pub fn fixed_point_scale(network: &Network, incoming: &[usize]) -> Result<FixedPointScale, ModelError> {
    let (rough, mut wanted) = (rough_scale(network, incoming), f64::INFINITY);
    let projections = || incoming.iter().map(|&index| &network.projections[index]);
    for projection in projections() {
        wanted = wanted.min(match network.past.has_old_lists {
            true => coarsest_quantum_for(projection, projection.heaviest_in_old_run(network)),
            false => coarsest_quantum(projection),
        });
        if !projection.ends_on_ordered_receptor()
            && let Some(list) =
                projection.rule.list().filter(|it| it.has_weights && !network.past.has_coarse_sums)
            && let Some(lightest) = list.contents()?.lightest_weight
        {
            wanted = wanted.min(lightest / QUANTA_FOR_SEVEN_DIGITS);
        }
    }
    let may_get_light_weights = !network.past.has_old_lists && projections().any(Projection::is_set_list);
    if rough.quantum() <= wanted && !may_get_light_weights {
        return Ok(rough);
    }
    let (mut sum, mut heaviest) = (0.0, 0.0);
    for projection in projections() {
        let (events, weight) = input(
            network,
            projection,
            indegree::close_bound(network, projection)?,
            heaviest_weight(network, projection)?,
        );
        (sum, heaviest) = (sum + events * weight, weight.max(heaviest));
    }
    Ok(FixedPointScale::for_sums_up_to(f64::max(sum, FEWEST_EVENTS * heaviest)))
}

/// The scale that follows from the sizes of the projections alone, as if one neuron might have a whole list.
pub fn rough_scale(network: &Network, incoming: &[usize]) -> FixedPointScale {
    let projections = incoming.iter().map(|&index| &network.projections[index]);
    FixedPointScale::new(projections.map(|it| {
        let assigned = match network.past.has_old_lists {
            true => it.heaviest_in_old_run(network),
            false => it.heaviest_possible(),
        };
        input(network, it, indegree::rough_bound(network, it), heaviest(it, assigned))
    }))
}

/// The most events that a target with this `indegree` gets in a step, and the greatest weight of each, if `heaviest` is
/// that of the synapses unless they learn.
fn input(network: &Network, projection: &Projection, indegree: f64, heaviest: f64) -> (f64, f64) {
    if projection.ignores_spikes() {
        return (1.0, heaviest);
    }
    let most_spikes = network.populations[projection.source].most_spikes_a_step();
    let heaviest = match projection.stdp() {
        _ if is_only_counted(projection) => 1.0,
        Some(stdp) if stdp.ends_on_ordered_receptor => heaviest_at_start(projection).max(1.0),
        Some(stdp) => stdp.w_max().abs(),
        None => heaviest,
    };
    let greatest_factor = if projection.slots.is_empty() { 1.0 } else { SpikeFactor::GREATEST };
    (indegree * f64::from(most_spikes), heaviest * greatest_factor)
}

/// The largest quantum with which a projection's weights still follow their distribution.
pub fn coarsest_quantum(projection: &Projection) -> f64 {
    coarsest_quantum_for(projection, projection.heaviest_named())
}

/// The same with this bound on the weights that are `assigned`.
fn coarsest_quantum_for(projection: &Projection, assigned: Option<f64>) -> f64 {
    if is_only_counted(projection) {
        return 1.0;
    }
    let weight = &projection.weight;
    // Half a quantum is then one part in 10⁷ of a constant, or of a list's heaviest weight. Those that it begins
    // with must keep their digits too, however heavy its assignments make them.
    let for_initial = match heaviest_at_start(projection) {
        0.0 => f64::INFINITY,
        weight => (weight / QUANTA_FOR_SEVEN_DIGITS).max(HARMLESS_QUANTUM),
    };
    let heaviest = heaviest(projection, assigned);
    let for_constant = for_initial.min(heaviest / QUANTA_FOR_SEVEN_DIGITS);
    let for_spread = (weight.quantile(0.75) - weight.quantile(0.25)) / 1e3;
    let coarsest = match weight {
        // Weights that are learnt from 0 are taken to come to 1 (mV, pA or nS), unless their bound is lower.
        _ if heaviest == 0.0 => projection
            .stdp()
            .map_or(f64::INFINITY, |stdp| stdp.w_max().abs().min(1.0) / QUANTA_FOR_SEVEN_DIGITS),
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
            (light / 50.0).min(for_spread.max(light / QUANTA_FOR_SEVEN_DIGITS))
        }
        _ => for_spread.max(for_constant),
    };
    if projection.ends_on_ordered_receptor() { coarsest.min(1.0) } else { coarsest }
}

/// The greatest magnitude of a weight for which the sums of a static projection's targets have room.
pub fn heaviest_weight(network: &Network, projection: &Projection) -> Result<f64, ModelError> {
    let assigned = match network.past.has_old_lists {
        true => projection.heaviest_in_old_run(network),
        false => projection.heaviest_assigned(network)?,
    };
    Ok(heaviest(projection, assigned))
}

/// The greatest magnitude of its weights, with this bound on those that are `assigned`.
fn heaviest(projection: &Projection, assigned: Option<f64>) -> f64 {
    assigned.map_or_else(|| heaviest_at_start(projection), |assigned| LIST_MARGIN * assigned)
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

/// Whether the scale concerns only the number of its spikes. Initial weights that are not listed are multiples of the quantum.
fn is_only_counted(projection: &Projection) -> bool {
    projection.ends_on_ordered_receptor() && projection.rule.list().is_some_and(|list| list.has_weights)
}

fn has_weight_formula(projection: &Projection) -> bool {
    projection.rule.spatial().is_some_and(|rule| rule.weight.is_some())
}
