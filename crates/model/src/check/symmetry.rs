//! Projections that give each synapse a mirror image, as gap junctions need.

use super::Assembly;
use crate::error::Result;
use crate::node::Node;
use crate::{Degree, Ends, Network, Projection, Rule, Symmetry};

/// Whether the projection at a `node` is symmetric.
pub(super) fn is_asked_for(node: Node) -> Result<bool> {
    Ok(node.optional("symmetric", Node::flag)?.unwrap_or(false))
}

/// Makes the `pairs` of populations of the projection at a `node` symmetric. That adds the opposite pairs, unless it has those.
pub(super) fn mirror(
    node: Node,
    pairs: &mut Vec<Projection>,
    network: &Network,
    [sources, targets]: [&Assembly; 2],
) -> Result<()> {
    let key = node.require("symmetric")?;
    if pairs.iter().any(|pair| !pair.ignores_spikes()) {
        let fix =
            "remove this, or give a synapse_model with a summed variable and no on_pre, such as gap_junction";
        return key.refuse("synapses that take spikes cannot be symmetric", fix);
    }
    if pairs.iter().any(|pair| pair.rule.list().is_some_and(|list| !list.columns.is_empty())) {
        let problem = "a list with values for each synapse, besides weights and delays, cannot be symmetric";
        return key.refuse(problem, "list both directions, and remove this");
    }
    if sources.members == targets.members {
        return mirror_within(node, pairs, network);
    }
    if sources.members.keys().any(|population| targets.members.contains_key(population)) {
        let fix = "give the same neurons at both ends, or neurons of different populations";
        return key
            .refuse("the ends of this symmetric projection are different parts of one population", fix);
    }
    pairs.iter_mut().for_each(|pair| pair.symmetry = Symmetry::Mirrored);
    // The opposite pairs draw nothing, and so have only the mirror images.
    let opposite = |pair: &Projection| Projection {
        source: pair.target,
        target: pair.source,
        parts: pair.parts.as_deref().map(|Ends { sources, targets, overlap }| {
            Box::new(Ends { sources: targets.clone(), targets: sources.clone(), overlap: overlap.clone() })
        }),
        rule: Rule::FixedTotalNumber(0),
        allow_multapses: true,
        ..pair.clone()
    };
    pairs.extend(Vec::from_iter(pairs.iter().map(opposite)));
    Ok(())
}

/// The same for a projection that has the same neurons at both ends.
fn mirror_within(node: Node, pairs: &mut [Projection], network: &Network) -> Result<()> {
    let is_pairwise = |pair: &Projection| match &pair.rule {
        Rule::AllToAll | Rule::PairwiseBernoulli(_) => true,
        Rule::Spatial(rule) => rule.degree == Degree::Free,
        _ => false,
    };
    let symmetry = if pairs.iter().all(is_pairwise) { Symmetry::EachPairOnce } else { Symmetry::Mirrored };
    if let Some(key) = node.get("allow_multapses").filter(|_| pairs.iter().any(|it| !it.allow_multapses)) {
        let problem = "two neurons may each draw the other, and are then joined twice";
        return key.refuse(problem, "allow multapses, or choose pairwise_bernoulli");
    }
    let masks = pairs.iter().filter_map(|pair| pair.rule.spatial()?.profile.mask());
    if symmetry == Symmetry::EachPairOnce && masks.flat_map(|mask| mask.bounds().center).any(|it| it != 0.0) {
        let problem =
            "a mask that is off its center may hold a pair as seen from one neuron, and not from the other";
        return node.require("mask")?.refuse(problem, "center it, or remove \"symmetric\"");
    }
    for pair in &*pairs {
        let is_opposite = |it: &&Projection| (it.source, it.target) == (pair.target, pair.source);
        if pairs
            .iter()
            .find(is_opposite)
            .is_some_and(|it| network.delay_steps(it) != network.delay_steps(pair))
        {
            let problem = "the delays from one of these populations to another are not those of the way back";
            return node
                .require("delay")?
                .refuse(problem, "give one delay, or a projection for each pair of populations");
        }
    }
    pairs.iter_mut().for_each(|pair| pair.symmetry = symmetry);
    Ok(())
}
