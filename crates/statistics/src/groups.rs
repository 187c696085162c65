//! The neurons whose statistics are taken together.

use std::ops::Range;

use ranvier_model::NeuronId;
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

    /// `latest` is the place of the range that was found last. The spikes of a step are sorted, so it mostly holds the next too.
    pub fn of(&self, neuron: NeuronId, latest: &mut usize) -> Option<(usize, u32)> {
        let holds = |range: &&GroupRange| range.neurons.contains(&neuron);
        if self.ranges.get(*latest).filter(holds).is_none() {
            *latest = self.ranges.partition_point(|range| range.neurons.end <= neuron);
        }
        let range = self.ranges.get(*latest).filter(holds)?;
        Some((range.group, range.first_position + (neuron - range.neurons.start)))
    }
}
