//! The synapses of a list onto one block, once their weights are set. Until then only their counts are in memory, and
//! a query reads the list again.
//!
//! All that sets weights comes down to [`ListedSynapses::write`].

use std::ops::Range;

use ranvier_model::{MiscountedWeights, NeuronId, Synapse, View, WeightAssignment, chosen_rows};
use ranvier_wiring::FixedPointScale;

use super::list_rows::{ListRow, ListRows};
use super::list_state::WeightsByTarget;
use super::weights::Weights;

/// They are by source, target, delay and initial weight, and each has the line of its number in [`Weights::Listed`].
pub struct ListedSynapses {
    synapses: Vec<ListedSynapse>,
    /// The initial weights, by target.
    pub initial: WeightsByTarget,
    /// The block's neurons, counted from the start of their population.
    block: Range<u32>,
    /// The first neurons of the populations of the sources and of the targets.
    firsts: [NeuronId; 2],
}

struct ListedSynapse {
    /// Its index in its population.
    source: u32,
    place: u16,
    delay_steps: u16,
    /// Where its weight is in a [`WeightsByTarget`].
    position: u32,
}

impl ListedSynapses {
    /// With its initial weight, and with its weights before and after an assignment.
    pub const BYTES_EACH: usize = size_of::<ListedSynapse>() + 3 * size_of::<f64>();

    /// For these `synapses` onto a `block`, which are in order.
    pub fn new(synapses: &ListRows, block: &Range<NeuronId>, firsts: [NeuronId; 2]) -> Self {
        let mut initial =
            WeightsByTarget { lengths: vec![0; block.len()], weights: vec![0.0; synapses.len()] };
        synapses.iter().for_each(|it| initial.lengths[usize::from(it.place)] += 1);
        let starts =
            initial.lengths.iter().scan(0, |end, length| Some(std::mem::replace(end, *end + length)));
        let mut next = Vec::from_iter(starts);
        let own = |&ListRow { source, place, delay_steps, weight }: &ListRow| {
            let position = next[usize::from(place)];
            next[usize::from(place)] += 1;
            initial.weights[position as usize] = weight;
            ListedSynapse { source, place, delay_steps, position }
        };
        let (rows, mut synapses) = (synapses, Vec::with_capacity(synapses.len()));
        synapses.extend(rows.iter().map(own));
        Self { synapses, initial, block: block.start - firsts[1]..block.end - firsts[1], firsts }
    }

    /// Whether an `assignment` may change any of their weights.
    pub fn are_reached_by(&self, assignment: &WeightAssignment) -> bool {
        !assignment.is_range() && !assignment.targets.positions(&self.block).is_empty()
    }

    /// Makes an `assignment` to their `weights`.
    pub fn write(
        &self,
        assignment: &WeightAssignment,
        weights: &mut WeightsByTarget,
    ) -> Result<(), MiscountedWeights> {
        let (ends, sources) = ([self.synapses.first(), self.synapses.last()], &assignment.sources);
        if sources.is_contiguous()
            && ends.into_iter().flatten().all(|it| sources.position(it.source).is_some())
        {
            // All synapses of the chosen targets are meant, so their weights are visited in the order in which they lie.
            return assignment.apply(&self.block, |visit| {
                let mut rest = &mut weights.weights[..];
                for (target, &length) in self.block.clone().zip(&weights.lengths) {
                    let own = rest.split_off_mut(..length as usize).expect("the lengths add up");
                    if assignment.targets.position(target).is_some() {
                        own.iter_mut().for_each(|weight| visit(target, weight));
                    }
                }
            });
        }
        assignment.apply(&self.block, |visit| {
            for it in self.chosen(&assignment.sources, &assignment.targets) {
                visit(self.block.start + u32::from(it.place), &mut weights.weights[it.position as usize]);
            }
        })
    }

    /// The index of the first target with one of these `weights` that has grown beyond a `bound`, and that weight.
    pub fn first_beyond(&self, bound: f64, weights: &WeightsByTarget) -> Option<(u32, f64)> {
        let both = self
            .block
            .clone()
            .zip(&weights.lengths)
            .flat_map(|(target, &length)| std::iter::repeat_n(target, length as usize));
        let mut both = both.zip(weights.weights.iter().zip(&self.initial.weights));
        both.find(|(_, (weight, initial))| weight.abs() > bound.max(initial.abs()))
            .map(|(target, it)| (target, *it.0))
    }

    /// What delivers their spikes with these `weights`.
    pub fn lines(&self, weights: &WeightsByTarget, scale: FixedPointScale) -> Weights {
        let line = |it: &ListedSynapse| {
            Weights::line(it.place.into(), scale.count(weights.weights[it.position as usize]))
        };
        Weights::Listed(self.synapses.iter().map(line).collect())
    }

    /// Those from some `sources` onto some `targets`, with these `weights`.
    pub fn list(&self, weights: &WeightsByTarget, sources: &View, targets: &View) -> Vec<Synapse> {
        let synapse = |it: &ListedSynapse| Synapse {
            source: self.firsts[0] + it.source,
            target: self.firsts[1] + self.block.start + u32::from(it.place),
            weight: weights.weights[it.position as usize],
            delay_steps: it.delay_steps.into(),
        };
        self.chosen(sources, targets).map(synapse).collect()
    }

    fn chosen<'a>(&'a self, sources: &'a View, targets: &'a View) -> impl Iterator<Item = &'a ListedSynapse> {
        let ends = |it: &ListedSynapse| [it.source, self.block.start + u32::from(it.place)];
        chosen_rows(&self.synapses, ends, sources, targets).map(|at| &self.synapses[at])
    }
}
