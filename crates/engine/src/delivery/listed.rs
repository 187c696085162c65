//! The weights of a list onto one block, once they are read or assigned. Until then only their counts are in memory.

use std::ops::Range;

use ranvier_model::{MiscountedWeights, NeuronId, Step, Synapse, View, WeightAssignment};
use ranvier_wiring::FixedPointScale;

use super::weights::Weights;

/// Its synapses are by source, target, delay and initial weight, and each has the line of its number in [`Weights::Listed`].
pub struct ListedWeights {
    synapses: Vec<ListedSynapse>,
    weights: Vec<f64>,
    /// So many of the projection's assignments are in the weights.
    applied: usize,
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
    initial_weight: f64,
}

impl ListedWeights {
    pub const BYTES_EACH: usize = size_of::<ListedSynapse>() + size_of::<f64>();

    /// With the initial weights of these `synapses` onto a `block`, which are in order.
    pub fn new(synapses: &[Synapse], block: &Range<NeuronId>, firsts: [NeuronId; 2]) -> Self {
        let own = |it: &Synapse| ListedSynapse {
            source: it.source - firsts[0],
            place: (it.target - block.start) as u16,
            delay_steps: it.delay_steps as u16,
            initial_weight: it.weight,
        };
        Self {
            synapses: synapses.iter().map(own).collect(),
            weights: synapses.iter().map(|it| it.weight).collect(),
            applied: 0,
            block: block.start - firsts[1]..block.end - firsts[1],
            firsts,
        }
    }

    /// Whether the weights follow from another number of assignments than those that are `due`.
    pub fn lags(&self, due: &[WeightAssignment]) -> bool {
        self.applied != due.len()
    }

    /// Says that only so many of the first assignments are still those that it has applied.
    pub fn keep_assignments(&mut self, unchanged: usize) {
        if self.applied > unchanged {
            self.applied = usize::MAX;
        }
    }

    /// Makes the weights those that the assignments that are `due` leave. Says whether any may have changed.
    pub fn follow(&mut self, due: &[WeightAssignment]) -> Result<bool, (Step, MiscountedWeights)> {
        let starts_again = self.applied > due.len();
        if starts_again {
            self.weights.iter_mut().zip(&self.synapses).for_each(|(weight, it)| *weight = it.initial_weight);
        }
        let new = &due[if starts_again { 0 } else { self.applied }..];
        self.applied = due.len();
        let mut has_changed = starts_again;
        for assignment in new.iter().filter(|it| !it.targets.positions(&self.block).is_empty()) {
            let outcome = assignment.apply(&self.block, |visit| {
                for at in chosen(&self.synapses, self.block.start, &assignment.sources, &assignment.targets) {
                    visit(self.block.start + u32::from(self.synapses[at].place), &mut self.weights[at]);
                    has_changed = true;
                }
            });
            outcome.map_err(|counts| (assignment.step, counts))?;
        }
        Ok(has_changed)
    }

    pub fn lines(&self, scale: FixedPointScale) -> Weights {
        let lines = self.synapses.iter().zip(&self.weights);
        Weights::Listed(
            lines.map(|(it, &weight)| Weights::line(it.place.into(), scale.count(weight))).collect(),
        )
    }

    /// Those from some `sources` onto some `targets`.
    pub fn list(&self, sources: &View, targets: &View) -> Vec<Synapse> {
        let synapse = |at: usize| Synapse {
            source: self.firsts[0] + self.synapses[at].source,
            target: self.firsts[1] + self.block.start + u32::from(self.synapses[at].place),
            weight: self.weights[at],
            delay_steps: self.synapses[at].delay_steps.into(),
        };
        chosen(&self.synapses, self.block.start, sources, targets).map(synapse).collect()
    }
}

/// The numbers of the `synapses` from some `sources` onto some `targets`, in order. The block begins at the index `first`.
fn chosen<'a>(
    synapses: &'a [ListedSynapse],
    first: u32,
    sources: &'a View,
    targets: &'a View,
) -> impl Iterator<Item = usize> {
    let from = |source: u32| synapses.partition_point(|it| it.source < source);
    let runs: Vec<_> = match sources.is_contiguous() {
        true => Vec::from_iter(Some(from(sources.span().start)..from(sources.span().end))),
        false => sources.indices().map(|source| from(source)..from(source + 1)).collect(),
    };
    runs.into_iter()
        .flatten()
        .filter(move |&at| targets.position(first + u32::from(synapses[at].place)).is_some())
}
