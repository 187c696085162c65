//! The neurons whose statistics are taken together.

use std::ops::Range;

use ranvier_model::{NeuronId, Spike};
use ranvier_store::PopulationInfo;

/// One or more neurons, such as a population. A neuron's *position* is its place among them.
#[derive(Clone, Debug)]
pub struct NeuronGroup {
    /// In ascending order.
    pub neurons: Vec<Range<NeuronId>>,
}

impl NeuronGroup {
    /// Those neurons of some populations whose spikes were kept.
    pub fn recorded<'a>(populations: impl IntoIterator<Item = &'a PopulationInfo>) -> Self {
        let mut neurons = Vec::new();
        for population in populations.into_iter().filter(|population| population.recorded) {
            let (first, view) = (population.neurons.start, population.recorded_view());
            if view.is_contiguous() {
                neurons.push(first + view.span().start..first + view.span().end);
            } else {
                neurons.extend(view.indices().map(|index| first + index..first + index + 1));
            }
        }
        Self { neurons }
    }

    /// How many neurons it has.
    pub fn size(&self) -> u32 {
        self.neurons.iter().map(|range| range.end - range.start).sum()
    }

    /// Its neurons at these ascending `positions`.
    pub(crate) fn at(&self, positions: &[u32]) -> impl Iterator<Item = NeuronId> {
        let (mut range, mut before) = (0, 0);
        positions.iter().map(move |&position| {
            while position - before >= self.neurons[range].len() as u32 {
                (range, before) = (range + 1, before + self.neurons[range].len() as u32);
            }
            self.neurons[range].start + (position - before)
        })
    }

    /// All its neurons.
    pub fn iter(&self) -> impl Iterator<Item = NeuronId> {
        self.neurons.iter().cloned().flatten()
    }
}

/// Finds a neuron's group and its position there.
pub(crate) struct GroupIndex {
    /// For each group, where it is in a column of the neurons of all groups.
    pub groups: Vec<Range<usize>>,
    /// In the order of their neurons.
    ranges: Vec<GroupRange>,
}

struct GroupRange {
    neurons: Range<NeuronId>,
    group: usize,
    first_position: u32,
}

impl GroupIndex {
    pub fn new(groups: &[NeuronGroup]) -> Self {
        let (mut columns, mut ranges, mut before) = (Vec::new(), Vec::new(), 0);
        for (group, NeuronGroup { neurons }) in groups.iter().enumerate() {
            let mut size = 0;
            for neurons in neurons {
                ranges.push(GroupRange { neurons: neurons.clone(), group, first_position: size });
                size += neurons.end - neurons.start;
            }
            columns.push(before..before + size as usize);
            before += size as usize;
        }
        ranges.sort_by_key(|range| range.neurons.start);
        Self { groups: columns, ranges }
    }

    /// Cuts the `spikes` of one step, which are in order, into runs that each lie in one range of a group. Each comes with that
    /// group, and with a neuron's position there less its number, in wrapping arithmetic.
    pub fn runs<'a>(&'a self, mut spikes: &'a [Spike]) -> impl Iterator<Item = (usize, u32, &'a [Spike])> {
        let runs = std::iter::from_fn(move || {
            let first = spikes.first()?.neuron;
            let range = self.ranges.get(self.ranges.partition_point(|range| range.neurons.end <= first))?;
            let count_before = |end: NeuronId| spikes.iter().take_while(|spike| spike.neuron < end).count();
            let run = &spikes[count_before(range.neurons.start)..count_before(range.neurons.end)];
            spikes = &spikes[count_before(range.neurons.start) + run.len()..];
            Some((range.group, range.first_position.wrapping_sub(range.neurons.start), run))
        });
        runs.filter(|(.., run)| !run.is_empty())
    }
}
