//! Which neurons a replay computes, and whose committed spikes it needs for that.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;

use ranvier_model::{ModelError, Network, NeuronId, Population, Projection, Step, Trace, View};
use ranvier_plan::neurons_without;
use ranvier_store::Recording;

use crate::Error;

/// Each range of neurons draws the rows of its tiles for itself, so it is cheaper to compute the neurons in a gap of up
/// to this size.
const LARGEST_GAP: u32 = 512;

#[derive(Clone)]
pub struct Focus {
    /// The chosen neurons, the gaps between them, and the populations of which they need more than the store has. They ascend.
    pub computed: Vec<Range<NeuronId>>,
    /// The populations whose spikes are read.
    pub sources: Vec<Range<NeuronId>>,
    /// What is sampled, each after the index of its population.
    traces: Vec<(usize, Trace)>,
}

impl Focus {
    /// For the `chosen` neurons, which ascend, in a run that has made these `recordings` on the way.
    pub fn new(network: &Network, chosen: &[NeuronId], recordings: &[Recording]) -> Result<Self, Error> {
        // The neurons in the gaps may have sources that the chosen ones lack.
        Self::bridging(LARGEST_GAP, network, chosen, recordings)
            .or_else(|_| Self::bridging(0, network, chosen, recordings))
    }

    fn bridging(
        gap: u32,
        network: &Network,
        chosen: &[NeuronId],
        recordings: &[Recording],
    ) -> Result<Self, Error> {
        let are_close = |a: &NeuronId, b: &NeuronId| {
            b - a <= gap + 1 && network.population_of(*a) == network.population_of(*b)
        };
        Self::computing(
            chosen.chunk_by(are_close).map(|run| run[0]..run[run.len() - 1] + 1).collect(),
            network,
            recordings,
        )
    }

    fn computing(
        mut computed: Vec<Range<NeuronId>>,
        network: &Network,
        recordings: &[Recording],
    ) -> Result<Self, Error> {
        let (mut read, mut whole, is_input) = (BTreeSet::new(), BTreeSet::new(), inputs(network));
        for projection in &network.projections {
            let (ends, all) = (network.ends(projection), &network.populations[projection.target].neurons);
            let mut own = computed.iter().filter(|range| all.contains(&range.start));
            if !own.any(|it| {
                !ends.targets.view.positions(&(it.start - all.start..it.end - all.start)).is_empty()
            }) {
                continue;
            }
            let source = &network.populations[projection.source];
            // A store has no values of variables, so whoever's are read is computed too.
            if projection.reads_source_variables() {
                if !neurons_without(slice::from_ref(&source.neurons), &computed).is_empty() {
                    whole.insert(projection.source);
                }
                continue;
            }
            match recordings.iter().find(|it| lacks(it, projection.source, &ends.sources.view, &computed)) {
                None => read.insert(projection.source),
                Some(_) if is_input[projection.source] => whole.insert(projection.source),
                Some(recording) => {
                    return Err(not_recorded(
                        network,
                        source,
                        &network.populations[projection.target],
                        recording,
                    ));
                }
            };
        }
        let neurons = |population: &usize| network.populations[*population].neurons.clone();
        if whole.is_empty() {
            return Ok(Self { computed, sources: read.iter().map(neurons).collect(), traces: Vec::new() });
        }
        computed.retain(|range| !whole.contains(&network.population_of(range.start)));
        computed.extend(whole.iter().map(neurons));
        computed.sort_by_key(|range| range.start);
        Self::computing(computed, network, recordings)
    }

    /// Samples a `variable` of the `chosen` neurons, and gives its unit.
    pub fn sample(
        &mut self,
        network: &Network,
        chosen: &[NeuronId],
        variable: &str,
        interval_steps: Step,
    ) -> Result<String, Error> {
        self.traces.clear();
        for neurons in chosen.chunk_by(|a, b| network.population_of(*a) == network.population_of(*b)) {
            let index = network.population_of(neurons[0]);
            let Population { name, dynamics, .. } = &network.populations[index];
            let known = dynamics.recordables();
            let Some(&(_, unit)) = known.iter().find(|(own, _)| *own == variable) else {
                let fix = match &Vec::from_iter(known.iter().map(|(own, _)| *own))[..] {
                    [] => "a source has only its spikes".into(),
                    names => ModelError::unknown("variable", variable, names).fix,
                };
                return Err(Error::Refused(format!("{name:?} has no variable {variable:?}; {fix}")));
            };
            let trace = Trace {
                variable: variable.into(),
                unit: unit.into(),
                neurons: neurons.into(),
                interval_steps,
            };
            if let Some((other, first)) = self.traces.first().filter(|(_, first)| !first.has_unit_of(&trace))
            {
                return Err(Error::Refused(format!(
                    "{:?} holds {variable} in {}, and {name:?} in {unit}; replay them one at a time",
                    network.populations[*other].name, first.unit
                )));
            }
            self.traces.push((index, trace));
        }
        Ok(self.traces.first().map_or_else(String::new, |(_, trace)| trace.unit.clone()))
    }

    /// The same network, which records only what is sampled here. A model on the way there may lack the variable.
    pub fn applied_to(&self, mut network: Network) -> Network {
        network.populations.iter_mut().for_each(|population| population.traces.clear());
        for (index, trace) in &self.traces {
            let Population { dynamics, traces, .. } = &mut network.populations[*index];
            traces.extend(
                dynamics.recordables().iter().any(|it| it.0 == trace.variable).then(|| trace.clone()),
            );
        }
        network
    }
}

/// For each population, whether it is a source or is fed only by sources, as their parrots are. If its spikes were not
/// recorded, it is computed again, since that draws in none of the network proper.
pub fn inputs(network: &Network) -> Vec<bool> {
    let mut is_input = vec![true; network.populations.len()];
    // A rate unit has no receptors either.
    let targets = BTreeSet::from_iter(network.projections.iter().map(|projection| projection.target));
    for &Projection { source, target, .. } in &network.projections {
        is_input[target] &= network.populations[source].receptors() == 0 && !targets.contains(&source);
    }
    is_input
}

/// Whether one of the ascending `ranges` has this `neuron`.
pub fn holds(ranges: &[Range<NeuronId>], neuron: NeuronId) -> bool {
    ranges.get(ranges.partition_point(|range| range.end <= neuron)).is_some_and(|range| range.start <= neuron)
}

/// Whether the spikes of some `wanted` neurons of a `population` are neither in the `recording` nor `computed`.
fn lacks(recording: &Recording, population: usize, wanted: &View, computed: &[Range<NeuronId>]) -> bool {
    let population = &recording.populations[population];
    let mut neurons = wanted.indices().map(|index| population.neurons.start + index);
    !population.is_wholly_recorded()
        && neurons.any(|neuron| !population.records(neuron) && !holds(computed, neuron))
}

fn not_recorded(network: &Network, source: &Population, target: &Population, recording: &Recording) -> Error {
    let when = match recording.steps {
        Range { start: 0, end: Step::MAX } => String::new(),
        Range { start: 0, end } => format!(" before {} ms", network.time_ms(end)),
        Range { start, .. } => format!(" after {} ms", network.time_ms(start)),
    };
    Error::Refused(format!(
        "{:?} gets input from {1:?}, whose spikes were not all recorded{when}; choose all of {1:?} too, so that it is \
         computed again, or record it in a new run",
        target.name, source.name
    ))
}
