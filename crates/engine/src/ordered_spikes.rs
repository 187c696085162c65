//! The spikes that bring one [ordered receptor](ranvier_equations::Definition::ordered_receptors) of a block their weights in one step.
//!
//! All synapses of a source with one delay have the same place in the order. So only such runs are sorted, and mostly they
//! come in order already.

use std::cmp::Ordering;
use std::ops::Range;

use ranvier_model::{NeuronId, Step};
use ranvier_wiring::PlacedWeight;

/// What decides the order of the spikes that reach a neuron in one step.
#[derive(Clone, Copy)]
pub struct Origin {
    /// The spike with the longest was fired first.
    pub delay: Step,
    /// The source's value of [`ordered_by`](ranvier_equations::SynapseDefinition::ordered_by), or 0.
    pub turn: f64,
    pub source: NeuronId,
}

impl Origin {
    #[inline(always)]
    fn order(&self, other: &Self) -> Ordering {
        (other.delay.cmp(&self.delay))
            .then_with(|| self.turn.total_cmp(&other.turn))
            .then(self.source.cmp(&other.source))
    }
}

#[derive(Default)]
pub struct OrderedSpikes {
    arrivals: Vec<PlacedWeight>,
    /// The origin of each run of those, and where it begins.
    runs: Vec<(Origin, usize)>,
    /// Whether any run belongs before the one that it follows.
    is_mixed: bool,
}

impl OrderedSpikes {
    pub fn len(&self) -> usize {
        self.arrivals.len()
    }

    pub fn is_empty(&self) -> bool {
        self.arrivals.is_empty()
    }

    pub fn clear(&mut self) {
        self.arrivals.clear();
        self.runs.clear();
        self.is_mixed = false;
    }

    /// The list to which arrivals from this `origin` are to be appended.
    #[inline(always)]
    pub fn of(&mut self, origin: Origin) -> &mut Vec<PlacedWeight> {
        let order = self.runs.last().map_or(Ordering::Less, |last| last.0.order(&origin));
        if order.is_ne() {
            self.runs.push((origin, self.arrivals.len()));
            self.is_mixed |= order.is_gt();
        }
        self.last_run()
    }

    /// The same for the origin that was given last.
    #[inline(always)]
    pub fn last_run(&mut self) -> &mut Vec<PlacedWeight> {
        &mut self.arrivals
    }

    /// Takes over those of an `other` projection, and leaves none there.
    pub fn append(&mut self, other: &mut Self) {
        if self.is_empty() {
            std::mem::swap(self, other);
        } else {
            for (origin, run) in other.runs() {
                self.of(origin).extend_from_slice(&other.arrivals[run]);
            }
        }
        other.clear();
    }

    /// Each run in its order. Those that tie stay in the order of their projections, which no layout changes.
    pub fn sorted_runs(&self) -> impl Iterator<Item = (Origin, &[PlacedWeight])> {
        let mut runs = Vec::from_iter(self.runs());
        runs.sort_by(|a, b| a.0.order(&b.0));
        runs.into_iter().map(|(origin, run)| (origin, &self.arrivals[run]))
    }

    /// Shows `visit` all arrivals in their order, some at a time.
    #[inline(always)]
    pub fn visit(&self, mut visit: impl FnMut(&[PlacedWeight])) {
        if self.is_mixed { self.sorted_runs().for_each(|run| visit(run.1)) } else { visit(&self.arrivals) }
    }

    fn runs(&self) -> impl Iterator<Item = (Origin, Range<usize>)> {
        let ends = self.runs.iter().skip(1).map(|run| run.1).chain([self.arrivals.len()]);
        self.runs.iter().zip(ends).map(|(&(origin, start), end)| (origin, start..end))
    }
}
