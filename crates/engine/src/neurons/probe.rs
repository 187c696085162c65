//! The recording of one variable, for the neurons of one block.

use std::ops::Range;

use ranvier_model::{NeuronId, Population, Sample, Step};

pub struct VariableProbe {
    pub variable: String,
    /// Its place among the population's recordables.
    pub recordable: usize,
    neurons: Vec<NeuronId>,
    interval: Step,
    /// In order, until the engine takes them.
    pub samples: Vec<Sample>,
}

impl VariableProbe {
    /// One for each of a population's traces that has any neurons in `block`.
    pub fn all(population: &Population, block: &Range<NeuronId>) -> Vec<Self> {
        let recordables = population.dynamics.recordables();
        let probes = population.traces.iter().map(|trace| Self {
            variable: trace.variable.clone(),
            recordable: recordables
                .iter()
                .position(|(name, _)| *name == trace.variable)
                .expect("the model was checked"),
            neurons: trace.neurons.iter().copied().filter(|neuron| block.contains(neuron)).collect(),
            interval: trace.interval_steps,
            samples: Vec::new(),
        });
        probes.filter(|probe| !probe.neurons.is_empty()).collect()
    }

    pub fn is_due(&self, step: Step) -> bool {
        step.is_multiple_of(self.interval)
    }

    /// Takes its samples after `step`. `value_of` gives a recordable of a neuron.
    pub fn sample(&mut self, step: Step, value_of: impl Fn(usize, NeuronId) -> f64) {
        let sample = |&neuron| Sample { step, neuron, value: value_of(self.recordable, neuron) };
        self.samples.extend(self.neurons.iter().map(sample));
    }
}
