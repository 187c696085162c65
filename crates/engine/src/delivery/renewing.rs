//! Keeping what is still right of a block's synapses, when the network or the weights of a list have changed.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, Projection, Seeds, Step, Synapse, Value, View};
use ranvier_wiring::FixedPointScale;

use super::weights::Weights;
use super::{BlockProjection, InputSpec, SynapseBuilder};
use crate::{BuildError, FaultKind};

impl SynapseBuilder {
    /// Goes over from an `old` network to a `new` one with the same seed, the same populations and as many projections.
    /// `keeps_scale` says of a population whether its sums have the same scale in both.
    pub fn change_network(
        &mut self,
        [old, new]: [&Network; 2],
        seeds: Seeds,
        keeps_scale: impl Fn(usize) -> bool,
    ) {
        self.seeds = seeds;
        self.weights.retain(|_, weights| Arc::strong_count(weights) > 1);
        let inherited = std::mem::take(&mut self.commons).into_iter().filter_map(|(index, common)| {
            let [old, new] = [old, new].map(|network| &network.projections[index]);
            let alike = old.assignments.iter().zip(&new.assignments).take_while(|(old, new)| old == new);
            keeps_rows(old, new, keeps_scale(new.target)).then(|| (index, (common, alike.count())))
        });
        self.inherited = inherited.collect();
        self.tiles.retain(|(projection, _), _| self.inherited.contains_key(projection));
    }

    /// Has the blocks of a list keep its weights from now on, for which they read it again. Says whether that is new.
    pub fn open_list(&mut self, spec: &InputSpec) -> bool {
        let is_new = spec.is_list() && !spec.is_ordered && self.open_lists.insert(spec.projection);
        if is_new {
            self.commons.remove(&spec.projection);
            self.inherited.remove(&spec.projection);
        }
        is_new
    }

    /// Whether [`renew`](Self::renew) has anything to do.
    pub fn is_outdated(&self, network: &Network, wired: &BlockProjection, now: Step) -> bool {
        let index = wired.common.spec.projection;
        !Arc::ptr_eq(&wired.common, &self.commons[&index])
            || wired
                .listed
                .as_ref()
                .is_some_and(|it| it.lags(network.projections[index].assignments_through(now)))
    }

    /// Makes the synapses onto a `block` those of the `network` after the step `now`. Says whether they may have changed,
    /// and gives the fault if an assignment does not fit them.
    pub fn renew(
        &self,
        network: &Network,
        block: &Range<NeuronId>,
        scale: FixedPointScale,
        wired: &mut BlockProjection,
        now: Step,
    ) -> Result<Result<bool, (Step, NeuronId, FaultKind)>, BuildError> {
        let common = &self.commons[&wired.common.spec.projection];
        let (projection, mut has_changed) = (&network.projections[common.spec.projection], false);
        if !Arc::ptr_eq(&wired.common.rows, &common.rows) {
            (*wired, has_changed) = (self.wire(network, &common.spec, block, scale, false)?, true);
        } else if !Arc::ptr_eq(&wired.common, common) {
            (wired.common, has_changed) = (Arc::clone(common), true);
            if !matches!(*wired.weights, Weights::Listed(_) | Weights::Explicit) {
                wired.weights = Arc::clone(&common.weights);
            }
            wired.listed.iter_mut().for_each(|listed| listed.keep_assignments(common.inherited_assignments));
        }
        if let Some(listed) = &mut wired.listed {
            match listed.follow(projection.assignments_through(now)) {
                Ok(false) => {}
                Ok(true) => (wired.weights, has_changed) = (Arc::new(listed.lines(scale)), true),
                Err((step, counts)) => {
                    let neuron = network.populations[projection.target].neurons.start + counts.target;
                    let kind = FaultKind::MiscountedWeights { projection: projection.number, counts };
                    return Ok(Err((step + 1, neuron, kind)));
                }
            }
        }
        if has_changed {
            self.scale(network, block, wired);
        }
        Ok(Ok(has_changed))
    }
}

impl BlockProjection {
    /// The synapses from some `sources` onto some `targets`, if its projection has this `index` and is an open list.
    pub fn list(&self, index: usize, sources: &View, targets: &View) -> Vec<Synapse> {
        let listed = self.listed.as_ref().filter(|_| self.common.spec.projection == index);
        listed.map_or_else(Vec::new, |listed| listed.list(sources, targets))
    }
}

/// The rows of a rule hold only the random bits that stand for weights, and so outlast a change of those.
fn keeps_rows(old: &Projection, new: &Projection, keeps_scale: bool) -> bool {
    let form = |it: &Projection| (matches!(it.weight, Value::Constant(_)), it.p_transmit().is_some());
    let has_weights_in_rows = new.rule.list().is_some() || new.rule.spatial().is_some();
    old.is_wired_like(new)
        && form(old) == form(new)
        && (!has_weights_in_rows
            || keeps_scale && old.weight == new.weight && old.slots.is_empty() == new.slots.is_empty())
}
