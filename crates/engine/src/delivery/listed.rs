//! The synapses of a list onto one block, once their weights are set. Until then only their counts are in memory, and
//! a query reads the list again.
//!
//! All that sets weights comes down to [`ListedSynapses::write`].

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use ranvier_model::{
    Extremes, MiscountedWeights, NeuronId, Synapse, View, WeightAssignment, chosen_rows, extremes, hull,
};
use ranvier_wiring::FixedPointScale;

use super::list_rows::{ListRow, ListRows};
use super::list_state::{WeightsByTarget, Written};
use super::weights::Weights;

/// They are by source, target, delay and initial weight, and each has the line of its number in [`Weights::Listed`].
pub struct ListedSynapses {
    synapses: Vec<ListedSynapse>,
    /// By the position of a weight, the number of its synapse.
    numbers: Vec<u32>,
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
    /// With its number, its initial weight, and with its weights before and after an assignment.
    pub const BYTES_EACH: usize = size_of::<ListedSynapse>() + size_of::<u32>() + 3 * size_of::<f64>();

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
        let mut numbers = vec![0; synapses.len()];
        (0..).zip(&synapses).for_each(|(number, it)| numbers[it.position as usize] = number);
        Self { synapses, numbers, initial, block: block.start - firsts[1]..block.end - firsts[1], firsts }
    }

    /// Whether an `assignment` may change any of their weights.
    pub fn are_reached_by(&self, assignment: &WeightAssignment) -> bool {
        !assignment.is_range() && !assignment.targets.positions(&self.block).is_empty()
    }

    /// Makes an `assignment` to their `weights`, and adds to those that have been `written`.
    pub fn write(
        &self,
        assignment: &WeightAssignment,
        weights: &mut WeightsByTarget,
        written: &mut Written,
    ) -> Result<(), MiscountedWeights> {
        assignment.apply(&self.block, |visit| {
            self.visit_chosen(assignment, |target, position| {
                visit(target, &mut weights.weights[position as usize]);
                written.add(position, self.synapses.len());
            })
        })
    }

    /// The least and the greatest of their `weights`, if an `assignment` were made to those.
    pub fn range_after(&self, assignment: &WeightAssignment, weights: &WeightsByTarget) -> Option<Extremes> {
        let span = weights.span(&self.places(&assignment.targets));
        let mut copy = weights.weights[span.clone()].to_vec();
        // A wrong number of weights is reported when the assignment is made.
        _ = assignment.apply(&self.block, |visit| {
            self.visit_chosen(assignment, |target, position| {
                visit(target, &mut copy[position as usize - span.start])
            })
        });
        let parts = [&weights.weights[..span.start], &copy, &weights.weights[span.end..]];
        parts.into_iter().filter_map(extremes).map(Extremes::from).reduce(hull)
    }

    /// The index of the first target with one of the `written` `weights` that has grown beyond a `bound`, and that weight.
    pub fn first_beyond(
        &self,
        bound: f64,
        weights: &WeightsByTarget,
        written: &Written,
    ) -> Option<(u32, f64)> {
        let is_beyond = |&at: &usize| weights.weights[at].abs() > bound.max(self.initial.weights[at].abs());
        let position = match &written.0 {
            Some(positions) => positions.iter().map(|&it| it as usize).filter(is_beyond).min(),
            None => (0..self.synapses.len()).find(is_beyond),
        }?;
        let place = self.synapses[self.numbers[position] as usize].place;
        Some((self.block.start + u32::from(place), weights.weights[position]))
    }

    /// Brings the `lines` that deliver their spikes up to date with the `written` `weights`.
    pub fn renew_lines(
        &self,
        lines: &Weights,
        (weights, written): (&WeightsByTarget, &Written),
        scale: FixedPointScale,
    ) {
        let Weights::Listed(lines) = lines else { unreachable!("a list that is set has a table of lines") };
        let renew = |number: usize| {
            let ListedSynapse { place, position, .. } = self.synapses[number];
            let count = scale.count(weights.weights[position as usize]);
            lines[number].store(Weights::line(place.into(), count), Relaxed);
        };
        match &written.0 {
            Some(positions) => positions.iter().for_each(|&it| renew(self.numbers[it as usize] as usize)),
            None => (0..self.synapses.len()).for_each(renew),
        }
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

    /// Shows `visit` the index of the target and the position of each synapse that an `assignment` is for.
    fn visit_chosen(&self, assignment: &WeightAssignment, mut visit: impl FnMut(u32, u32)) {
        let WeightAssignment { sources, targets, .. } = assignment;
        let ends = [self.synapses.first(), self.synapses.last()];
        if !sources.is_contiguous()
            || ends.into_iter().flatten().any(|it| sources.position(it.source).is_none())
        {
            let chosen = self.chosen(sources, targets);
            return chosen.for_each(|it| visit(self.block.start + u32::from(it.place), it.position));
        }
        // All synapses of the chosen targets are meant, so their weights are visited in the order in which they lie.
        let mut start = 0;
        for (target, &length) in self.block.clone().zip(&self.initial.lengths) {
            if targets.position(target).is_some() {
                (start..start + length).for_each(|position| visit(target, position));
            }
            start += length;
        }
    }

    /// The places in the block from the first to the last of some `targets`.
    fn places(&self, targets: &View) -> Range<usize> {
        let place = |index: u32| (index.clamp(self.block.start, self.block.end) - self.block.start) as usize;
        place(targets.span().start)..place(targets.span().end)
    }

    fn chosen<'a>(&'a self, sources: &'a View, targets: &'a View) -> impl Iterator<Item = &'a ListedSynapse> {
        let ends = |it: &ListedSynapse| [it.source, self.block.start + u32::from(it.place)];
        chosen_rows(&self.synapses, ends, sources, targets).map(|at| &self.synapses[at])
    }
}
