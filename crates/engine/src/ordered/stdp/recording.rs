//! Weights over time. They are samples of their targets, and so reach the store in the same way as a voltage.
//!
//! Chosen synapses give a sample each, in the order in which they are saved. A histogram gives a sample for each
//! target and bin that has any synapses. So neither depends on how the targets are cut into blocks.

use std::ops::Range;

use ranvier_model::{Network, NeuronId, Projection, Sample, Step, WeightBins, WeightRecord};
use ranvier_wiring::SynapseTable;

pub struct WeightProbe {
    /// The number by which the store knows its samples.
    pub variable: usize,
    /// In order, until the engine takes them.
    pub samples: Vec<Sample>,
    interval: Step,
    chosen: ChosenSynapses,
}

enum ChosenSynapses {
    /// Their numbers, in the order of their samples.
    OneByOne(Vec<usize>),
    Histogram {
        bins: WeightBins,
        /// Their numbers.
        runs: Vec<Range<u32>>,
        /// By place, which of the chosen targets that is.
        places: Vec<Option<u16>>,
    },
}

impl WeightProbe {
    /// `None` if the `table` has none of the record's synapses.
    pub fn new(
        network: &Network,
        projection: &Projection,
        record: &WeightRecord,
        variable: usize,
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
        let runs = table
            .rows_onto(first_place..end_place)
            .filter(|&(source, _)| record.sources.position(source - first_source).is_some())
            .map(|(_, synapses)| synapses);
        let mut synapses = runs.flatten().filter(|&it| has_target[table.place(it)]).peekable();
        synapses.peek()?;
        let chosen = match record.histogram {
            Some(bins) => {
                let (mut runs, mut numbers) = (Vec::<Range<u32>>::new(), 0..);
                for synapse in synapses.map(|it| it as u32) {
                    match runs.last_mut() {
                        Some(run) if run.end == synapse => run.end += 1,
                        _ => runs.push(synapse..synapse + 1),
                    }
                }
                let places = has_target.iter().map(|&is_chosen| is_chosen.then(|| numbers.next()).flatten());
                ChosenSynapses::Histogram { bins, runs, places: places.collect() }
            }
            None => {
                let mut synapses = Vec::from_iter(synapses);
                synapses.sort_by_key(|&synapse| table.place(synapse));
                ChosenSynapses::OneByOne(synapses)
            }
        };
        Some(Self { variable, samples: Vec::new(), interval: record.interval_steps, chosen })
    }

    /// The first step from `step` on after which it takes samples.
    pub fn next(&self, step: Step) -> Step {
        step.checked_next_multiple_of(self.interval).unwrap_or(Step::MAX)
    }

    /// The numbers of its synapses.
    pub fn runs(&self) -> Vec<Range<usize>> {
        match &self.chosen {
            ChosenSynapses::OneByOne(synapses) => synapses.iter().map(|&it| it..it + 1).collect(),
            ChosenSynapses::Histogram { runs, .. } => {
                runs.iter().map(|run| run.start as usize..run.end as usize).collect()
            }
        }
    }

    /// Takes its samples, if they are due after `step`.
    pub fn sample(&mut self, step: Step, table: &SynapseTable, weights: &[f64]) {
        if !step.is_multiple_of(self.interval) {
            return;
        }
        let sample =
            |place: usize, value| Sample { step, neuron: table.neurons.start + place as NeuronId, value };
        match &self.chosen {
            ChosenSynapses::OneByOne(synapses) => {
                self.samples.extend(synapses.iter().map(|&it| sample(table.place(it), weights[it])));
            }
            ChosenSynapses::Histogram { bins, runs, places } => {
                let (width, chosen) = (bins.count as usize, places.iter().flatten().count());
                let mut counts = vec![0; chosen * width];
                for synapse in runs.iter().flat_map(|run| run.start as usize..run.end as usize) {
                    if let Some(nth) = places[table.place(synapse)] {
                        counts[usize::from(nth) * width + bins.of(weights[synapse]) as usize] += 1;
                    }
                }
                let chosen = places.iter().enumerate().filter_map(|(place, nth)| nth.map(|_| place));
                for (place, counts) in chosen.zip(counts.chunks(width)) {
                    let filled = (0..).zip(counts).filter(|(_, count)| **count > 0);
                    self.samples.extend(filled.map(|(bin, &count)| sample(place, bins.sample(bin, count))));
                }
            }
        }
    }
}
