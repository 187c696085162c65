//! Weights and other variables over time. They are samples of their targets, and so reach the store in the same way as a voltage.
//!
//! Chosen synapses give a sample each, in the order in which they are saved. A histogram gives a sample for each
//! target and bin that has any synapses. So neither depends on how the targets are cut into blocks.

use std::ops::Range;

use ranvier_model::{Network, NeuronId, Projection, Sample, Step, SynapseVariable, WeightBins, WeightRecord};
use ranvier_wiring::SynapseTable;

use super::row_groups::{Row, as_rows, in_groups};

pub struct WeightProbe {
    /// The number by which the store knows its samples.
    pub number: usize,
    /// In order, until the engine takes them.
    pub samples: Vec<Sample>,
    pub variable: SynapseVariable,
    interval: Step,
    histogram: Option<WeightBins>,
    /// Its synapses, [in groups](in_groups), and how many they are.
    pub groups: Vec<Vec<Row>>,
    pub len: usize,
    /// Each target that has any of them, with the places of its values or of its bins among all of one step.
    targets: Vec<(NeuronId, Range<u32>)>,
    /// By the place of a target from the `first_place` on, the first of those.
    starts: Vec<u32>,
    first_place: usize,
}

/// What a probe has gathered of one step: the count of each bin, or else each value and where each target's next one goes.
pub struct PartialSample {
    counts: Vec<u32>,
    values: Vec<f64>,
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
        let synapses = rows
            .flat_map(|(source, row)| row.map(move |it| (source, it)))
            .filter(|it| has_target[table.place(it.1)]);
        let (rows, mut starts) = (as_rows(synapses), vec![0; end_place - first_place]);
        rows.iter()
            .flat_map(|it| it.1.clone())
            .for_each(|synapse| starts[table.place(synapse) - first_place] += 1);
        let (len, groups) = (starts.iter().sum::<u32>() as usize, in_groups(rows.into_iter()).collect());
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
            len,
            targets,
            starts,
            first_place,
        })
    }

    /// The first step from `step` on after which it takes samples.
    pub fn next(&self, step: Step) -> Step {
        step.checked_next_multiple_of(self.interval).unwrap_or(Step::MAX)
    }

    /// A sample to which all its groups are yet to be [added](Self::add).
    pub fn begin_sample(&self) -> PartialSample {
        let len = self.targets.last().map_or(0, |(_, places)| places.end as usize);
        match self.histogram {
            Some(_) => PartialSample { counts: vec![0; len], values: Vec::new() },
            None => PartialSample { counts: self.starts.clone(), values: vec![0.0; len] },
        }
    }

    /// Adds the `values` of the synapses of some `rows` to a `sample`.
    pub fn add(&self, sample: &mut PartialSample, table: &SynapseTable, rows: &[Row], values: &[f64]) {
        let targets =
            rows.iter().flat_map(|it| it.1.clone()).map(|synapse| table.place(synapse) - self.first_place);
        let mut values = values.iter();
        let mut next = move || *values.next().expect("each synapse has a value");
        match self.histogram.as_ref().map(WeightBins::finder) {
            Some(bin_of) => {
                targets.for_each(|nth| sample.counts[(self.starts[nth] + bin_of(next())) as usize] += 1)
            }
            None => targets.for_each(|nth| {
                sample.values[sample.counts[nth] as usize] = next();
                sample.counts[nth] += 1;
            }),
        }
    }

    /// Keeps that sample as the one after this `step`.
    pub fn end_sample(&mut self, step: Step, PartialSample { counts, values }: PartialSample) {
        for &(neuron, ref places) in &self.targets {
            let own = places.start as usize..places.end as usize;
            if let Some(bins) = self.histogram {
                let filled = (0..).zip(&counts[own]).filter(|(_, count)| **count > 0);
                self.samples.extend(filled.map(|(bin, &count)| Sample {
                    step,
                    neuron,
                    value: bins.sample(bin, count),
                }));
            } else {
                self.samples.extend(values[own].iter().map(|&value| Sample { step, neuron, value }));
            }
        }
    }
}
