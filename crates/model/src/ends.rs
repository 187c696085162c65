//! The neurons that a projection joins, where they are not two whole populations.
//!
//! A rule knows nothing of populations. It joins so many sources to so many targets, and knows each by its
//! *position* among them. For a union of parts the positions run on from one population to the next:
//!
//! ```text
//!             population E             population I
//! index       0  1  2  3  4  5  6      0  1  2  3
//! position    -  -  0  1  2  -  3      4  5  6  7
//! ```
//!
//! Such a projection of a model file becomes one [`Projection`](crate::Projection) for each pair of populations.
//! They all stand for the same draw of the rule, and each has the synapses of its own positions.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::View;

/// Both ends of a projection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ends {
    /// Where its synapses begin.
    pub sources: End,
    /// Where they end.
    pub targets: End,
    /// The neurons that are at both ends, unless they may connect to themselves.
    pub overlap: Overlap,
}

/// The neurons at one end of a rule, as one of their populations sees them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct End {
    /// Those in this population.
    pub view: View,
    /// How many are in earlier populations.
    pub before: u32,
    /// How many there are in all.
    pub size: u32,
    /// How many neurons they are spread over: in each population, those from their first through their last.
    pub spread: u32,
}

impl Ends {
    /// How many synapses `one_to_one` makes from this population's sources onto the targets at these `positions`.
    pub fn one_to_one_synapses(&self, positions: &Range<u32>) -> u32 {
        let start = self.sources.before.max(positions.start);
        let both = start..self.sources.own().end.min(positions.end).max(start);
        both.len() as u32 - self.overlap.count_in_place(&both)
    }
}

impl End {
    /// All neurons of a population of this size.
    pub fn whole(size: u32) -> Self {
        Self { view: View::slice(0..size, 1), before: 0, size, spread: size }
    }

    /// The positions of the neurons in this population.
    pub fn own(&self) -> Range<u32> {
        self.before..self.before + self.view.size()
    }

    /// The share of the neurons that are in this population.
    pub fn own_share(&self) -> f64 {
        f64::from(self.view.size()) / f64::from(self.size)
    }

    /// The positions of those whose indices in this population lie in a range.
    #[inline]
    pub fn positions(&self, indices: &Range<u32>) -> Range<u32> {
        let positions = self.view.positions(indices);
        self.before + positions.start..self.before + positions.end
    }

    /// The position of one of its neurons, which has this index in this population.
    #[inline]
    pub fn position(&self, index: u32) -> u32 {
        self.positions(&(index..index)).start
    }

    /// The index in this population of the neuron at one of its [own](Self::own) positions.
    pub fn index(&self, position: u32) -> u32 {
        self.view.index(position - self.before)
    }
}

/// The neurons that are both a source and a target. They are in the same order at both ends.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Overlap(Arc<[SharedStretch]>);

/// Neurons that follow each other at both ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct SharedStretch {
    /// The positions of the first, as a source and as a target.
    firsts: [u32; 2],
    len: u32,
    /// How many neurons the earlier runs have.
    before: u32,
}

const SOURCE: usize = 0;
const TARGET: usize = 1;

impl Overlap {
    /// Of a population of this size with itself.
    pub(crate) fn whole(size: u32) -> Self {
        Self(Arc::new([SharedStretch { firsts: [0, 0], len: size, before: 0 }]))
    }

    /// Each item is one neuron's position as a source and as a target, in order.
    pub(crate) fn of(neurons: impl Iterator<Item = [u32; 2]>) -> Self {
        let mut runs = Vec::<SharedStretch>::new();
        for (before, firsts) in (0..).zip(neurons) {
            match runs.last_mut() {
                Some(run) if run.firsts.map(|first| first + run.len) == firsts => run.len += 1,
                _ => runs.push(SharedStretch { firsts, len: 1, before }),
            }
        }
        Self(runs.into())
    }

    /// How many neurons it has.
    pub fn size(&self) -> u32 {
        self.0.last().map_or(0, |run| run.before + run.len)
    }

    /// How many of them are among the sources before this position.
    pub fn before_source(&self, source: u32) -> u32 {
        self.before(SOURCE, source)
    }

    /// The same among the targets.
    pub fn before_target(&self, target: u32) -> u32 {
        self.before(TARGET, target)
    }

    /// The position that a source has as a target, if it is one.
    pub fn as_target(&self, source: u32) -> Option<u32> {
        self.at_other_end(SOURCE, source)
    }

    /// The position that a target has as a source, if it is one.
    pub fn as_source(&self, target: u32) -> Option<u32> {
        self.at_other_end(TARGET, target)
    }

    /// How many of them have the same position at both ends, and that among `positions`.
    pub(crate) fn count_in_place(&self, positions: &Range<u32>) -> u32 {
        let in_place = self.0.iter().filter(|run| run.firsts[SOURCE] == run.firsts[TARGET]);
        let within = |edge: u32| edge.clamp(positions.start, positions.end);
        in_place.map(|run| within(run.firsts[SOURCE] + run.len) - within(run.firsts[SOURCE])).sum()
    }

    /// The last run that begins at or before a position of one end, and how far behind its beginning that is.
    fn run_at(&self, end: usize, position: u32) -> Option<(&SharedStretch, u32)> {
        let run = self.0[..self.0.partition_point(|run| run.firsts[end] <= position)].last()?;
        Some((run, position - run.firsts[end]))
    }

    fn before(&self, end: usize, position: u32) -> u32 {
        self.run_at(end, position).map_or(0, |(run, offset)| run.before + offset.min(run.len))
    }

    fn at_other_end(&self, end: usize, position: u32) -> Option<u32> {
        let (run, offset) = self.run_at(end, position)?;
        (offset < run.len).then(|| run.firsts[1 - end] + offset)
    }
}
