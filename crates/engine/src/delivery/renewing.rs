//! Keeping what is still right of a block's synapses, when the network or the weights of a list have changed.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{Network, NeuronId, Projection, Seeds, Step, Value, WeightAssignment};
use ranvier_wiring::FixedPointScale;

use super::list_rows::ListRows;
use super::list_state::{ListState, ListStates, WeightsByTarget, Written};
use super::listed::ListedSynapses;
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
            keeps_rows(old, new, keeps_scale(new.target)).then_some((index, common))
        });
        self.inherited = inherited.collect();
        self.tiles.retain(|(projection, _), _| self.inherited.contains_key(projection));
    }

    /// Has the blocks of a list keep its weights from now on, for which they read it again.
    pub(super) fn open_list(&mut self, spec: &InputSpec) {
        if spec.is_list() && !spec.is_ordered && self.open_lists.insert(spec.projection) {
            self.commons.remove(&spec.projection);
            self.inherited.remove(&spec.projection);
        }
    }

    /// Whether [`renew`](Self::renew) has anything to do.
    pub fn is_outdated(
        &self,
        network: &Network,
        wired: &BlockProjection,
        states: &ListStates,
        now: Step,
    ) -> bool {
        let index = wired.common.spec.projection;
        let due = || network.projections[index].assignments_within(now..now + 1).len();
        !Arc::ptr_eq(&wired.common, &self.commons[&index])
            || wired.listed.is_some() && states.lists[&index].applied != Some(due())
    }

    /// Makes the `wired` synapses those of the `network`. Says whether they may have changed.
    pub fn renew(
        &self,
        network: &Network,
        scale: FixedPointScale,
        wired: &mut BlockProjection,
        states: &mut ListStates,
    ) -> Result<bool, BuildError> {
        let (common, block) = (&self.commons[&wired.common.spec.projection], &wired.segment.clone());
        if Arc::ptr_eq(&wired.common, common) {
            return Ok(false);
        }
        if Arc::ptr_eq(&wired.common.rows, &common.rows) {
            wired.common = Arc::clone(common);
            if !matches!(*wired.weights, Weights::Listed(_) | Weights::Explicit) {
                wired.weights = Arc::clone(&common.weights);
            }
            self.scale(network, block, wired);
        } else {
            *wired = self.wire(network, &common.spec, block, scale, false)?;
        }
        states.lists.get_mut(&common.spec.projection).into_iter().for_each(|state| state.applied = None);
        Ok(true)
    }

    /// Gives an open list the weights that it has after the step `now`. Says whether they may have changed,
    /// or gives the fault if an assignment does not fit.
    pub fn follow_assignments(
        &self,
        network: &Network,
        scale: FixedPointScale,
        wired: &mut BlockProjection,
        states: &mut ListStates,
        now: Step,
    ) -> Result<bool, (Step, NeuronId, FaultKind)> {
        let (index, heaviest) = (wired.common.spec.projection, wired.common.heaviest_weight);
        let Some((listed, state)) = wired.listed.as_ref().zip(states.lists.get_mut(&index)) else {
            return Ok(false);
        };
        let list = &network.projections[index];
        let (first, projection) = (network.populations[list.target].neurons.start, list.number);
        let due = list.assignments_within(now..now + 1);
        let mut has_changed = state.applied.is_none();
        let mut written = if has_changed { Written::default() } else { Written::none() };
        // Until all assignments have been made, any weight may differ from the saved one.
        let mut since_step = std::mem::take(&mut state.written);
        let (unsaved, new) = match state.applied {
            Some(applied) => (Vec::new(), &due[applied..]),
            None => {
                let unsaved = start_from_saved(listed, list, state, now, network.past.has_old_lists);
                state.is_incomplete = unsaved.is_none();
                let Some(unsaved) = unsaved else { return Ok(false) };
                (unsaved, due)
            }
        };
        (state.applied, states.are_ahead) = (Some(due.len()), true);
        for (assignment, count) in unsaved.iter().copied().chain(new).zip(1..) {
            let weights = state.present.get_or_insert_with(|| listed.initial.clone().into());
            if listed.are_reached_by(assignment) {
                has_changed = true;
                listed.write(assignment, Arc::make_mut(weights), &mut written).map_err(|counts| {
                    (now + 1, first + counts.target, FaultKind::MiscountedWeights { projection, counts })
                })?;
            }
            // A state of an earlier release now has its column, so a model without those assignments can take it over.
            if count == unsaved.len() {
                state.saved = state.present.clone();
            }
        }
        since_step.join(&written, listed.initial.weights.len());
        state.written = since_step;
        if has_changed {
            let weights = state.present.as_deref().unwrap_or(&listed.initial);
            // A drawn weight is a whole number of quanta, which may be a hair heavier on another scale.
            if let Some((target, weight)) = listed.first_beyond(heaviest * (1.0 + 1e-6), weights, &written) {
                return Err((now + 1, first + target, FaultKind::UnforeseenWeight { projection, weight }));
            }
            listed.renew_lines(&wired.weights, (weights, &written), scale);
        }
        Ok(has_changed)
    }
}

/// Makes the present weights of a `list` those that its `state` has saved after the step `now`, and gives the earlier
/// assignments that those lack. `None` if the state is not all there.
fn start_from_saved<'a>(
    listed: &ListedSynapses,
    list: &'a Projection,
    state: &mut ListState,
    now: Step,
    is_of_old_run: bool,
) -> Option<Vec<&'a WeightAssignment>> {
    let past = Vec::from_iter(list.acting_assignments().take_while(|it| it.step < now));
    // New initial weights have no past, and replace any that are saved.
    // So does each model that an old run has stored, with all its assignments. A script's own model has a history.
    let replaces_saved = past.is_empty() || is_of_old_run && list.history.is_none();
    state.present = state.saved.clone().filter(|_| !replaces_saved);
    match &state.present {
        Some(saved) => (saved.lengths == listed.initial.lengths).then(Vec::new),
        // Numerics 8 and earlier saved no weights of lists, but kept all their assignments.
        None => (!past.iter().any(|it| it.is_range())).then_some(past),
    }
}

impl SynapseBuilder {
    /// Shows `read` the synapses of the list that is `wired`, with their weights. Those include the assignments that have come since the
    /// last step if they `are_assigned`. It is shown at least the synapses onto the `wanted` neurons.
    ///
    /// A list that is not open is read from its file for this. To keep it would take memory that no plan has counted.
    pub fn with_list<T>(
        &self,
        network: &Network,
        scale: FixedPointScale,
        (wired, states): (&BlockProjection, &ListStates),
        (wanted, are_assigned): (&Range<NeuronId>, bool),
        read: impl FnOnce(&ListedSynapses, &WeightsByTarget) -> T,
    ) -> Result<T, BuildError> {
        let index = wired.common.spec.projection;
        if let Some(listed) = &wired.listed {
            let weights =
                if are_assigned { &states.lists[&index].present } else { &states.lists[&index].saved };
            return Ok(read(listed, weights.as_deref().unwrap_or(&listed.initial)));
        }
        let (projection, segment) = (&network.projections[index], &wired.segment);
        let [first, end] = [wanted.start, wanted.end].map(|it| it.clamp(segment.start, segment.end));
        let mut synapses = ListRows::read((network, self.seeds.seed), index, &(first..end), scale)?;
        synapses.put_in_order();
        let firsts = [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        let listed = ListedSynapses::new(&synapses, &(first..end), firsts);
        drop(synapses);
        Ok(read(&listed, &listed.initial))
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
