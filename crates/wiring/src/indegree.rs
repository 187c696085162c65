//! Bounds on the number of synapses that one target has in a projection.

use std::ops::Range;

use ranvier_model::{Degree, ModelError, Network, Projection, Rule, SpatialRule};
use ranvier_space::{Chosen, Partners, neighbourhood};

use crate::constants::MOST_SYNAPSES;
use crate::drawn::{RuleDescriptor, beyond_chance};

/// The targets of a rule in space are looked at in about so many cells.
const TARGET_CELLS: u32 = 256;

/// One that follows from the sizes of the rule alone.
pub fn rough_bound(network: &Network, projection: &Projection) -> f64 {
    let sources = f64::from(network.ends(projection).sources.view.size());
    match (RuleDescriptor::of(network, projection), projection.rule.spatial().map(|rule| rule.degree)) {
        (Some(drawn), _) => drawn.greatest_indegree,
        (_, Some(Degree::In(degree))) => degree.into(),
        // A target may be the only one that its sources can reach. No engine could draw more than this many.
        (_, Some(Degree::Out(degree))) if projection.allow_multapses => {
            (sources * f64::from(degree)).min(MOST_SYNAPSES)
        }
        (_, Some(_)) => sources,
        (None, None) => network.synapses_of_rule(projection),
    }
}

/// One that takes a look at the rows of a list, or at where the neurons lie.
pub fn close_bound(network: &Network, projection: &Projection) -> Result<f64, ModelError> {
    let close = match &projection.rule {
        Rule::List(list) => list.contents()?.greatest_indegree as f64,
        Rule::Spatial(rule) => beyond_chance(greatest_mean(network, projection, rule)),
        _ => f64::INFINITY,
    };
    Ok(close.min(rough_bound(network, projection)))
}

/// No target of a `rule` in space expects more synapses.
fn greatest_mean(network: &Network, projection: &Projection, rule: &SpatialRule) -> f64 {
    let (ends, profile) = (network.ends(projection), &rule.profile);
    let [count_sources, count_targets] = [&ends.sources, &ends.targets]
        .map(|end| |indices: &Range<u32>| end.view.positions(indices).len() as u32);
    let sources = Chosen { positions: network.positions(projection.source), count: &count_sources };
    let targets = network.positions(projection.target);

    // The most sources within reach of a target, and the greatest sum of their probabilities.
    let (all, mut most_sources, mut greatest_sum) = (targets.root().neurons, 0.0, 0.0);
    for cell in targets.cells(&all, all.end.div_ceil(TARGET_CELLS)) {
        let (mut within_reach, mut sum) = (0.0, 0.0);
        for near in neighbourhood(profile, &cell.bounds, sources) {
            let count = f64::from(count_sources(&near.neurons));
            within_reach += count;
            sum += count * f64::from(profile.envelope()[profile.bin(&cell.bounds, &near.bounds) as usize]);
        }
        (most_sources, greatest_sum) = (within_reach.max(most_sources), sum.max(greatest_sum));
    }

    match rule.degree {
        Degree::In(degree) => degree.into(),
        Degree::Free => greatest_sum,
        Degree::Out(_) if !projection.allow_multapses => most_sources,
        Degree::Out(degree) => {
            // A source shares its synapses among its targets by their probabilities, whose sum is at least this.
            let (peak, bars_itself) = (
                f64::from(profile.envelope()[0]),
                projection.source == projection.target && !projection.allow_autapses,
            );
            let all_have = |&(needed, floor): &(u32, f64)| {
                let partners =
                    Partners { profile, positions: targets, count: &count_targets, bars_itself, floor };
                Partners::find_shortage(&[partners], sources.positions, &count_sources, needed).is_none()
            };
            let guesses = [(256, peak / 2.0), (256, peak / 16.0), (16, peak / 2.0), (32, peak / 16.0)];
            let least_sum =
                guesses.into_iter().find(all_have).map_or(0.0, |(count, floor)| f64::from(count) * floor);
            f64::from(degree) * most_sources.min(greatest_sum / least_sum)
        }
    }
}
