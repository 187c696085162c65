//! Weights and other variables over time. They are samples of their targets, and so reach the store in the same way as a voltage.
//!
//! Chosen synapses give a sample each, in the order in which they are saved. A histogram gives a sample for each
//! target and bin that has any synapses. So neither depends on how the targets are cut into blocks.

use std::ops::Range;

use ranvier_model::{Network, NeuronId, Projection, Sample, Step, SynapseVariable, WeightBins, WeightRecord};
use ranvier_wiring::SynapseTable;

/// The values of at most so many synapses are worked out at a time, so that they stay in the cache.
const MOST_AT_ONCE: usize = 4096;

pub struct WeightProbe {
    /// The number by which the store knows its samples.
    pub number: usize,
    /// In order, until the engine takes them.
    pub samples: Vec<Sample>,
    variable: SynapseVariable,
    interval: Step,
    histogram: Option<WeightBins>,
    /// The numbers of its synapses, in groups of at most [`MOST_AT_ONCE`].
    pub groups: Vec<Vec<Range<usize>>>,
    /// Each target that has any of them, with the places of its values or of its bins among all of one step.
    targets: Vec<(NeuronId, Range<u32>)>,
    /// By the place of a target from the `first_place` on, the first of those.
    starts: Vec<u32>,
    first_place: usize,
}

impl WeightProbe {
    /// `None` if the `table` has none of the record's synapses.
    pub fn new(
        network: &Network,
        projection: &Projection,
        record: &WeightRecord,
        number: usize,
        table: &SynapseTable,
    ) -> Option<Self> {
        let [first_source, first_target] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.start);
        let has_target = Vec::from_iter(
            table.neurons.clone().map(|id| record.targets.position(id - first_target).is_some()),
        );
        // Rows are ordered by target, so only their parts between the first and the last chosen target are looked at.
        let first_place = has_target.iter().position(|&it| it)?;
        let end_place = has_target.iter().rposition(|&it| it)? + 1;
        let rows = table
            .rows_onto(first_place..end_place)
            .filter(|&(source, _)| record.sources.position(source - first_source).is_some());
        let synapses = rows.flat_map(|(_, synapses)| synapses).filter(|&it| has_target[table.place(it)]);
        let (mut groups, mut starts) = (Vec::<Vec<Range<usize>>>::new(), vec![0; end_place - first_place]);
        for (nth, synapse) in synapses.enumerate() {
            groups.resize_with(nth / MOST_AT_ONCE + 1, Vec::new);
            let runs = &mut groups[nth / MOST_AT_ONCE];
            match runs.last_mut() {
                Some(run) if run.end == synapse => run.end += 1,
                _ => runs.push(synapse..synapse + 1),
            }
            starts[table.place(synapse) - first_place] += 1;
        }
        let (mut targets, mut end) = (Vec::new(), 0);
        for (neuron, start) in
            (table.neurons.start + first_place as NeuronId..).zip(&mut starts).filter(|it| *it.1 > 0)
        {
            let len = record.histogram.map_or(*start, |bins| bins.count);
            (*start, end) = (end, end + len);
            targets.push((neuron, *start..end));
        }
        let &WeightRecord { variable, interval_steps: interval, histogram, .. } = record;
        let samples = Vec::new();
        (end > 0).then_some(Self {
            number,
            samples,
            variable,
            interval,
            histogram,
            groups,
            targets,
            starts,
            first_place,
        })
    }

    /// The first step from `step` on after which it takes samples.
    pub fn next(&self, step: Step) -> Step {
        step.checked_next_multiple_of(self.interval).unwrap_or(Step::MAX)
    }

    /// Shows `visit` the value of each of its synapses, with the index of its target in the `starts`.
    fn visit(
        &self,
        table: &SynapseTable,
        read: impl Fn(SynapseVariable, &[Range<usize>]) -> Vec<f64>,
        mut visit: impl FnMut(usize, f64),
    ) {
        for runs in &self.groups {
            let mut values = read(self.variable, runs).into_iter();
            for run in runs {
                for (synapse, value) in run.clone().zip(&mut values) {
                    visit(table.place(synapse) - self.first_place, value);
                }
            }
        }
    }

    /// Takes its samples after this `step`.
    pub fn sample(
        &mut self,
        step: Step,
        table: &SynapseTable,
        read: impl Fn(SynapseVariable, &[Range<usize>]) -> Vec<f64>,
    ) {
        let len = self.targets.last().map_or(0, |(_, places)| places.end as usize);
        let own = |places: &Range<u32>| places.start as usize..places.end as usize;
        if let Some(bins) = self.histogram {
            let (mut counts, bin_of) = (vec![0; len], bins.finder());
            self.visit(table, read, |nth, value| counts[(self.starts[nth] + bin_of(value)) as usize] += 1);
            for &(neuron, ref places) in &self.targets {
                let filled = (0..).zip(&counts[own(places)]).filter(|(_, count)| **count > 0);
                self.samples.extend(filled.map(|(bin, &count)| Sample {
                    step,
                    neuron,
                    value: bins.sample(bin, count),
                }));
            }
        } else {
            let (mut values, mut next) = (vec![0.0; len], self.starts.clone());
            self.visit(table, read, |nth, value| {
                values[next[nth] as usize] = value;
                next[nth] += 1;
            });
            for &(neuron, ref places) in &self.targets {
                self.samples.extend(values[own(places)].iter().map(|&value| Sample { step, neuron, value }));
            }
        }
    }
}
