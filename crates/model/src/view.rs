//! Parts of populations.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Digest;

/// Some neurons of one population, in ascending order, and at least one.
///
/// A neuron's *index* counts within the population, and its *position* within the view. Views of the same
/// neurons are equal, however they were written. Stores hold one where spikes were recorded of a part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View(Indices);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Indices {
    Slice { start: u32, step: u32, len: u32 },
    Listed(Arc<[u32]>),
}

impl View {
    /// Every `step`th of `indices`, which must not be empty.
    pub fn slice(indices: Range<u32>, step: u32) -> Self {
        let len = (indices.end - indices.start).div_ceil(step);
        Self(Indices::Slice { start: indices.start, step: if len == 1 { 1 } else { step }, len })
    }

    /// The `indices` must be ascending, and not empty.
    pub fn listed(indices: Vec<u32>) -> Self {
        let step = indices.get(1).map_or(1, |second| second - indices[0]);
        if indices.windows(2).all(|pair| pair[1] - pair[0] == step) {
            return Self::slice(indices[0]..indices[indices.len() - 1] + 1, step);
        }
        Self(Indices::Listed(indices.into()))
    }

    /// The `indices` may be in any order and repeat, but not be empty.
    pub fn of_any(mut indices: Vec<u32>) -> Self {
        indices.sort_unstable();
        indices.dedup();
        Self::listed(indices)
    }

    /// How many neurons it has.
    pub fn size(&self) -> u32 {
        match &self.0 {
            Indices::Slice { len, .. } => *len,
            Indices::Listed(indices) => indices.len() as u32,
        }
    }

    /// The index of the neuron at a `position`.
    pub fn index(&self, position: u32) -> u32 {
        match &self.0 {
            Indices::Slice { start, step, .. } => start + position * step,
            Indices::Listed(indices) => indices[position as usize],
        }
    }

    /// The indices of all its neurons.
    pub fn indices(&self) -> impl Iterator<Item = u32> {
        (0..self.size()).map(|position| self.index(position))
    }

    /// The positions of those of its neurons whose indices lie in a range.
    #[inline]
    pub fn positions(&self, indices: &Range<u32>) -> Range<u32> {
        let count_below = |index: u32| match &self.0 {
            Indices::Slice { start, step: 1, len } => index.saturating_sub(*start).min(*len),
            Indices::Slice { start, step, len } => index.saturating_sub(*start).div_ceil(*step).min(*len),
            Indices::Listed(indices) => indices.partition_point(|&other| other < index) as u32,
        };
        count_below(indices.start)..count_below(indices.end)
    }

    /// The position of the neuron with this `index`, if it is in the view.
    #[inline]
    pub fn position(&self, index: u32) -> Option<u32> {
        self.positions(&(index..index + 1)).next()
    }

    /// The indices from its first neuron through its last.
    pub fn span(&self) -> Range<u32> {
        self.index(0)..self.index(self.size() - 1) + 1
    }

    /// Whether no neuron is left out between its first and its last.
    pub fn is_contiguous(&self) -> bool {
        matches!(self.0, Indices::Slice { step: 1, .. })
    }
}

/// Exact, and a slice is spelt as in Python.
impl fmt::Display for View {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.span();
        match &self.0 {
            Indices::Slice { step: 1, .. } => write!(f, "[{start}:{end}]"),
            Indices::Slice { step, .. } => write!(f, "[{start}:{end}:{step}]"),
            Indices::Listed(indices) => {
                let digest: Digest = indices.iter().map(|&index| Digest::of(&[index.into()])).sum();
                write!(f, "[{} neurons, digest {digest}]", indices.len())
            }
        }
    }
}
