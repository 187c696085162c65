//! Between neurons and their positions at the ends of a projection.
//!
//! The wiring knows sources and targets only by their positions. For whole populations those are their indices, and
//! all of this does nothing. For parts, spikes are translated on their way in, and events on their way out.

use std::ops::Range;
use std::sync::Arc;

use ranvier_model::End;
use ranvier_wiring::{RowIndex, TARGET_MASK};

use super::near::{NearSources, keep};

/// Finds the position of a neuron that has fired, if it is one of the projection's sources.
#[derive(Clone)]
pub enum SourcePositions {
    Same,
    /// These `indices` have the positions from `first` on.
    Slice {
        indices: Range<u32>,
        first: u32,
    },
    /// Each source has a row of length 1, so the row's start counts the sources before it.
    Indexed {
        index: Arc<RowIndex>,
        first: u32,
    },
    /// Those of a rule that depends on distance.
    Near(NearSources),
}

impl SourcePositions {
    pub fn new(sources: &End, population_size: usize) -> Self {
        let (indices, first) = (sources.view.span(), sources.before);
        if sources.view.is_contiguous() {
            return if first == 0 && indices.len() == population_size {
                Self::Same
            } else {
                Self::Slice { indices, first }
            };
        }
        let mut index = RowIndex::new(indices.end, sources.view.size().into());
        sources.view.indices().for_each(|source| index.extend(source, &[1]));
        Self::Indexed { index: Arc::new(index), first }
    }

    /// The memory that it takes.
    pub fn bytes(sources: &End) -> f64 {
        match sources.view.is_contiguous() {
            true => 0.0,
            false => RowIndex::expected_bytes(sources.view.span().end, sources.view.size().into()),
        }
    }

    /// Replaces the indices of some spikes' `neurons` by positions. Those that have one move to the front, with their
    /// `steps`. Says how many they are.
    #[inline]
    pub fn translate(&self, neurons: &mut [u32], steps: &mut [u32]) -> usize {
        match self {
            Self::Same => neurons.len(),
            Self::Near(near) => near.translate(neurons, steps),
            Self::Slice { indices, first } => keep(neurons, steps, |index| {
                (indices.contains(&index), first.wrapping_add(index).wrapping_sub(indices.start))
            }),
            Self::Indexed { index, first } => keep(neurons, steps, |neuron| {
                let row = index.of(neuron);
                (!row.is_empty(), first + row.start)
            }),
        }
    }
}

/// Finds the place in a block of a target that is counted from the first target in that block.
#[derive(Clone)]
pub enum TargetPlaces {
    Shifted(u32),
    Listed(Arc<[u16]>),
}

impl TargetPlaces {
    /// The `block` is counted from the start of its population, and has at least one of the `targets`.
    pub fn new(targets: &End, block: &Range<u32>) -> Self {
        let mut places = targets.positions(block).map(|position| targets.index(position) - block.start);
        match targets.view.is_contiguous() {
            true => Self::Shifted(places.next().unwrap_or(0)),
            false => Self::Listed(places.map(|place| place as u16).collect()),
        }
    }

    /// Changes the targets in some `entries` to their places.
    #[inline]
    pub fn translate(&self, entries: &mut [u32]) {
        match self {
            Self::Shifted(0) => {}
            Self::Shifted(first) => entries.iter_mut().for_each(|entry| *entry += first),
            Self::Listed(places) => {
                for entry in entries {
                    *entry = *entry & !TARGET_MASK | u32::from(places[(*entry & TARGET_MASK) as usize]);
                }
            }
        }
    }
}
