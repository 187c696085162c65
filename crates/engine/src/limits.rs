//! The few valid models that exceed the engine's number formats.

use std::collections::HashMap;
use std::sync::{Mutex, PoisonError};

use ranvier_model::{Distribution, DrawEnds, Family, Network, Projection, Value};
use ranvier_wiring::{self as wiring, ComputedWeights, HARMLESS_QUANTUM, MOST_SYNAPSES};

use crate::BuildError;

/// Drawn weights may lose this share of their mean with the ends of their tails.
const MOST_LOST_IN_TAILS: f64 = 0.02;
/// Those of a formula may lose less, since nothing makes up for it there.
const MOST_LOST_BY_FORMULA: f64 = 0.001;
/// A neuron's heaviest listed weight must be this many quanta, and so is right to 1%.
const FEWEST_QUANTA: f64 = 50.0;
/// About so many rows of a list are in memory at a time.
const ROWS_AT_ONCE: f64 = 1e7;

/// The listed projections of the last network that has passed, each with its quantum. Its trials need not read them again.
static UNDISTORTED: Mutex<Vec<(Projection, f64)>> = Mutex::new(Vec::new());

/// Refuses a network that the engine could not simulate faithfully.
pub fn check(network: &Network) -> Result<(), BuildError> {
    network.check_partners()?;
    let undistorted = || UNDISTORTED.lock().unwrap_or_else(PoisonError::into_inner);
    let (mut lists, of_formulas) = (Vec::new(), coarsest_quanta_of_formulas(network));
    for (target, incoming) in network.populations.iter().zip(wiring::incoming(network)) {
        // The true quantum is never coarser, and takes a pass over the lists.
        let mut quantum = wiring::rough_scale(network, &incoming).quantum();
        let coarsest = incoming.iter().map(|&index| wiring::coarsest_quantum(&network.projections[index]));
        if quantum > coarsest.fold(HARMLESS_QUANTUM, f64::min) {
            quantum = wiring::fixed_point_scale(network, &incoming)?.quantum();
        }
        for index in incoming {
            let projection = &network.projections[index];
            let (index, weight) = (projection.number, projection.weight);
            let indegree =
                network.synapses_of_rule(projection) / f64::from(network.ends(projection).targets.size);
            if indegree > MOST_SYNAPSES {
                return Err(BuildError::Indegree { projection: index, indegree, limit: MOST_SYNAPSES });
            }
            check_formula(projection)?;
            if network.past.has_old_lists {
                // Such a run is only computed again, with the sums that it had, and its log confirms the outcome.
                continue;
            }
            let listed = projection.rule.list().map(|_| (projection.clone(), quantum));
            let is_known = listed.as_ref().is_some_and(|listed| undistorted().contains(listed));
            lists.extend(listed);
            let coarsest =
                of_formulas.get(&index).copied().unwrap_or_else(|| wiring::coarsest_quantum(projection));
            if quantum > coarsest || (!is_known && distorts_list(network, projection, quantum)?) {
                return Err(BuildError::TinyWeight {
                    projection: index,
                    target: target.name.clone(),
                    weight,
                    quantum,
                });
            }
            check_tails(projection)?;
        }
    }
    *undistorted() = lists;
    Ok(())
}

/// By the number of each projection whose weights follow a formula. Populations that lie far apart have only its light tail,
/// so it is judged by its heaviest pair.
fn coarsest_quanta_of_formulas(network: &Network) -> HashMap<usize, f64> {
    let magnitude = |pair: &&Projection| pair.weight.extremes().1.max(-pair.weight.extremes().0);
    let has_formula = |it: &&Projection| it.rule.spatial().is_some_and(|rule| rule.weight.is_some());
    let heaviest = network.projections.chunk_by(|a, b| a.number == b.number).filter_map(|pairs| {
        pairs.iter().filter(has_formula).max_by(|a, b| magnitude(a).total_cmp(&magnitude(b)))
    });
    heaviest.map(|pair| (pair.number, wiring::coarsest_quantum(pair))).collect()
}

fn check_formula(projection: &Projection) -> Result<(), BuildError> {
    let (Some(rule), Some(weights)) = (projection.rule.spatial(), ComputedWeights::of(projection)) else {
        return Ok(());
    };
    let (least, greatest) = projection.weight.extremes();
    let (projection, heaviest, resolution) = (projection.number, greatest.max(-least), weights.resolution());
    if let Some(DrawEnds { light_weight, share_lost_in_tails }) = rule.draw_ends {
        if share_lost_in_tails > MOST_LOST_BY_FORMULA {
            return Err(BuildError::LongTailOfDraw { projection, percent: 100.0 * share_lost_in_tails });
        }
        if light_weight.is_some_and(|light| light <= resolution) {
            return Err(BuildError::WideDraw { projection, heaviest, resolution });
        }
    }
    if rule.lightest_weight.is_some_and(|lightest| lightest <= resolution) {
        return Err(BuildError::SteepFormula { projection, heaviest, resolution });
    }
    Ok(())
}

/// No other family has so much of its mean so far out.
fn check_tails(Projection { number, weight, rule, .. }: &Projection) -> Result<(), BuildError> {
    if matches!(weight, Value::Drawn(Distribution { family: Family::Lognormal { .. }, .. }))
        && rule.list().is_none_or(|list| !list.has_weights)
    {
        let share = wiring::share_lost_in_tails(weight);
        if share > MOST_LOST_IN_TAILS {
            return Err(BuildError::LongTail {
                projection: *number,
                weight: *weight,
                percent: 100.0 * share,
            });
        }
    }
    Ok(())
}

/// Whether some neuron gets only weights from a list that are too light for the `quantum`. Beside a neuron's heavier
/// ones, light weights do not matter. This reads the list if any of its weights is that light.
fn distorts_list(network: &Network, projection: &Projection, quantum: f64) -> Result<bool, BuildError> {
    let Some(list) = projection.rule.list().filter(|list| list.has_weights && quantum > HARMLESS_QUANTUM)
    else {
        return Ok(false);
    };
    if projection.ends_on_ordered_receptor()
        || list.contents()?.lightest_weight.is_none_or(|lightest| lightest >= FEWEST_QUANTA * quantum)
    {
        return Ok(false);
    }
    let neurons = network.populations[projection.target].neurons.clone();
    let at_once =
        (ROWS_AT_ONCE * neurons.len() as f64 / network.expected_synapses(projection)).max(1.0) as u32;
    for first in neurons.step_by(at_once as usize) {
        let mut heaviest = HashMap::new();
        for synapse in list.read(network, projection, first..first.saturating_add(at_once))? {
            let known = heaviest.entry(synapse.target).or_insert(0.0);
            *known = synapse.weight.abs().max(*known);
        }
        if heaviest.values().any(|weight| (HARMLESS_QUANTUM..FEWEST_QUANTA * quantum).contains(weight)) {
            return Ok(true);
        }
    }
    Ok(false)
}
