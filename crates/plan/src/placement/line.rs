//! From places on a group's line to neurons.

use std::ops::Range;

use ranvier_model::{Network, PopulationRange};

use super::Group;

/// Vector kernels like ranges that start at a multiple of this within their population.
pub(crate) const ALIGNMENT: u32 = 64;

/// A group's neurons, in a row.
pub(crate) struct Line {
    /// Each population with its neurons, and with the place on the line at which it ends.
    populations: Vec<(PopulationRange, u32)>,
    pub is_interleaved: bool,
}

impl Line {
    pub fn new(network: &Network, group: &Group) -> Self {
        let populations = group.populations.iter().scan(0, |end, &population| {
            let neurons = network.populations[population].neurons.clone();
            *end += neurons.len() as u32;
            Some(((population, neurons), *end))
        });
        Self { populations: populations.collect(), is_interleaved: group.is_interleaved }
    }

    pub fn whole(&self) -> Range<u32> {
        0..self.populations.last().map_or(0, |&(_, end)| end)
    }

    /// The neurons that `span` stands for. No piece is empty.
    pub fn pieces(&self, span: Range<u32>) -> impl Iterator<Item = PopulationRange> {
        let nearby = if self.is_interleaved {
            &self.populations[..]
        } else {
            let first = self.populations.partition_point(|&(_, end)| end <= span.start);
            let last = self.populations.partition_point(|&(_, end)| end < span.end);
            &self.populations[first..(last + 1).clamp(first, self.populations.len())]
        };
        let pieces = nearby.iter().map(move |((population, neurons), end)| {
            let neuron_at = |place| neurons.start + self.offset(place, neurons.len() as u32, *end);
            (*population, neuron_at(span.start)..neuron_at(span.end))
        });
        pieces.filter(|(_, neurons)| !neurons.is_empty())
    }

    /// How many neurons lie before `place`, of a population of this `size` that ends at `end`.
    fn offset(&self, place: u32, size: u32, end: u32) -> u32 {
        if !self.is_interleaved {
            return place.clamp(end - size, end) - (end - size);
        }
        let exact = (u64::from(size) * u64::from(place) / u64::from(self.whole().end)) as u32;
        // Only in a large population does aligning leave many ranks their even shares.
        let is_large = size > ALIGNMENT.pow(3);
        if is_large && exact < size { exact - exact % ALIGNMENT } else { exact }
    }
}
