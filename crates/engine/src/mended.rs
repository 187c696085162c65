//! The bugs of numerics 7 whose fixes change results. Any other network has the same bits in numerics 8.
//!
//! Each name completes "this release has mended ...", and the changelog says what was wrong.

use std::collections::HashSet;

use ranvier_equations::{Construct, OF_TARGET};
use ranvier_model::{Dynamics, Edit, Network, Projection, RUNAWAY_FACTOR, SynapseVariable, Value, View};
use ranvier_wiring as wiring;

use crate::ordered::unit_of_draws;

/// The version that had these bugs.
pub const NUMERICS: u32 = 7;

const PARTIAL_ASSIGNMENT: &str = "setting a variable of only some synapses";

/// A fix that may change the results of a `network`.
pub fn in_network(network: &Network) -> Option<&'static str> {
    let of_neurons = network.populations.iter().filter_map(|population| match &population.dynamics {
        Dynamics::Equations(model) => Some(&model.compiled.constructs),
        _ => None,
    });
    let of_synapses =
        network.projections.iter().filter_map(|it| Some(&it.synapse_equations()?.compiled.constructs));
    let mut feeds = HashSet::new();
    let has_several_feeds = network
        .projections
        .iter()
        .any(|it| it.is_modulator() && !feeds.insert((it.number, it.source, it.target)));
    (of_neurons.chain(of_synapses).flatten().next().map(in_equations))
        .or(has_several_feeds.then_some("the modulator of a union whose delays depend on distance"))
        .or_else(|| network.projections.iter().find_map(|projection| in_projection(network, projection)))
        .or_else(|| limits_pairs_apart(network).then_some("the default Wmax between unions in space"))
        .or_else(|| {
            outweighs_a_list(network)
                .then_some("assignments that leave a list's other weights too few digits")
        })
}

/// Whether a pair of populations has a limit on its weights that follows from the heavier ones of another pair.
fn limits_pairs_apart(network: &Network) -> bool {
    let magnitude = |(least, greatest): (f64, f64)| greatest.max(-least);
    network.projections.chunk_by(|a, b| a.number == b.number).any(|pairs| {
        let plastic = || {
            pairs
                .iter()
                .filter_map(|it| Some((it, it.stdp()?.weight_bounds(), magnitude(it.weight.extremes()))))
        };
        let heaviest = plastic().map(|it| it.2).fold(0.0, f64::max);
        plastic().any(|(pair, (least, greatest), own)| {
            own < heaviest
                && network.carries_spikes(pair)
                && [-least, greatest].contains(&(RUNAWAY_FACTOR * heaviest))
        })
    })
}

fn outweighs_a_list(network: &Network) -> bool {
    wiring::incoming(network).iter().any(|incoming| {
        let mut lists = incoming
            .iter()
            .map(|&index| &network.projections[index])
            .filter(|it| it.heaviest_assigned().is_some());
        lists.any(|list| wiring::rough_scale(network, incoming).quantum() > wiring::coarsest_quantum(list))
    })
}

/// A fix that may change what an `edit` does, which has just been made to the `network`.
pub fn in_edit(network: &Network, edit: &Edit) -> Option<&'static str> {
    let Edit::Set { population, values, .. } = edit else {
        return network
            .projections
            .iter()
            .any(|it| sets_some_synapses(network, it))
            .then_some(PARTIAL_ASSIGNMENT);
    };
    let onto = network.projections.iter().filter(|projection| projection.target == *population);
    let params = onto.filter_map(Projection::synapse_equations).flat_map(|equations| &equations.params);
    let mut read = params.filter_map(|(name, _)| name.strip_suffix(OF_TARGET));
    read.any(|read| values.iter().any(|(name, _)| name == read))
        .then_some("setting a neuron's parameter that its synapses read")
}

fn in_equations(construct: &Construct) -> &'static str {
    match construct {
        Construct::ChosenTime => "comparing or rounding a time that a condition chooses",
        Construct::ChangingRandomPeriod => "a random refractory period that reads a variable",
        Construct::SharedUpdateWithinStep => "a shared variable that is updated under input_within_step",
        Construct::DelayAtHalfStep => "post_delays that end half way through a step",
        Construct::FrozenRelaxingWeight => "a weight that decays, while its learning is off",
    }
}

fn in_projection(network: &Network, projection: &Projection) -> Option<&'static str> {
    let (stdp, equations) = (projection.stdp(), projection.synapse_equations());
    let axonal_ms = stdp.map_or(0.0, |stdp| network.time_ms(stdp.axonal_steps));
    let rule = projection.trace_rule().filter(|_| axonal_ms > 0.0);
    let has_initial_trace =
        |name| rule.and_then(|rule| rule.params.find(name)).is_some_and(|trace| trace != 0.0);
    let mut params: Vec<Value> =
        equations.iter().flat_map(|it| &it.params).map(|&(_, value)| value).collect();
    if let Some(tsodyks) = projection.tsodyks_by_synapse() {
        tsodyks.map(|_, &value| params.push(value));
    }
    let fixes = [
        (sets_some_synapses(network, projection), PARTIAL_ASSIGNMENT),
        // With a shorter delay, what was lost is below the rounding of one pairing.
        (
            rule.is_some_and(|rule| axonal_ms > rule.params.get(rule.kind().tau_plus)),
            "STDP behind an axonal delay above tau_plus",
        ),
        (["Kplus", "Kplus_triplet"].into_iter().any(has_initial_trace), "Kplus behind an axonal delay"),
        (
            equations.is_some_and(|it| it.definition.is_lazy)
                && stdp.is_some_and(|it| !it.records.is_empty()),
            "the recording of lazy synapses",
        ),
        (
            params.iter().any(|value| unit_of_draws(value) != 1.0),
            "drawn parameters of synapses with a tiny spread",
        ),
        (projection.is_bounded_by_source(network), "repeated factors for some sources of a list"),
    ];
    fixes.into_iter().find_map(|(touches, fix)| touches.then_some(fix))
}

/// Whether an assignment sets the clocks of some synapses, and not of all.
fn sets_some_synapses(network: &Network, projection: &Projection) -> bool {
    let Some(equations) = projection.synapse_equations().filter(|it| !it.definition.is_lazy) else {
        return false;
    };
    let covers = |chosen: &View, own: &View| own.indices().all(|index| chosen.position(index).is_some());
    projection.assignments.iter().any(|it| {
        let ends = network.ends(projection);
        (it.variable != SynapseVariable::Weight || equations.compiled.drifting.is_some())
            && !(covers(&it.sources, &ends.sources.view) && covers(&it.targets, &ends.targets.view))
    })
}
