//! What ordered inputs will take in memory and in a checkpoint.

use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_equations::SharedForm;
use ranvier_model::{
    Network, NeuronId, Projection, Step, SynapseEquations, SynapseVariable, last_spike_ages,
};
use ranvier_wiring::{SLICE_LANES, SynapseTable, TargetOrder};

use super::stdp::{
    EventValues, FEW_EVENTS, Numbering, SWEEP_INTERVAL_MS, SWEEPS_A_CATCH_UP, SourceTraces, StdpInput,
    TargetVariables, awaited_ms, lifetime_ms,
};
use super::tsodyks::TsodyksInput;

/// A condition on a target is taken to hold for so long for each of its spikes.
const EVENT_MS_A_SPIKE: f64 = 1.0;
/// The programs of a projection that follows equations, on one block.
const PROGRAM_BYTES: f64 = 32e3;

/// The shared form of a `projection` with these `equations`, if it is expected to keep that throughout.
fn lasting_form<'a>(
    network: &Network,
    projection: &Projection,
    equations: &'a SynapseEquations,
) -> Option<&'a SharedForm> {
    // The state of an earlier release has the full form.
    let form =
        equations.compiled.shared_at_start().filter(|_| network.past.frozen_in_old_parent.is_none())?;
    let mut shared =
        form.source.variables.iter().chain(&form.target.variables).map(|&nth| SynapseVariable::Other(nth));
    shared.all(|variable| projection.assignments.iter().all(|it| it.variable != variable)).then_some(form)
}

/// How many variables each source of a `projection` holds.
fn source_variables(projection: &Projection) -> f64 {
    let form = projection.synapse_equations().and_then(|it| it.compiled.shared.as_ref());
    form.map_or(0.0, |it| it.source.variables.len() as f64)
}

/// The memory of so many `synapses` of a `projection` onto one block, among so many sources and targets at their `ends`.
pub fn bytes(
    network: &Network,
    projection: &Projection,
    synapses: f64,
    ends: [f64; 2],
    has_one_delay: bool,
) -> f64 {
    let bytes_each = match projection.synapse_equations() {
        Some(it) => {
            (Numbering::new(it).values(lasting_form(network, projection, it).is_some()) * size_of::<f64>())
                as f64
        }
        None if projection.stdp().is_some() => StdpInput::SYNAPSE_BYTES,
        None => TsodyksInput::BYTES as f64,
    };
    let programs = projection.synapse_equations().map_or(0.0, |_| PROGRAM_BYTES);
    // A pass that reads the sources has the entry of each synapse's, and perhaps its delay.
    let reading = match (projection.source_variables.is_empty(), has_one_delay) {
        (true, _) => 0.0,
        (false, true) => 4.0,
        (false, false) => 6.0,
    };
    SynapseTable::bytes(synapses, ends, has_one_delay)
        + synapses * (bytes_each + reading)
        + programs
        + pass_bytes(network, projection, synapses, ends[1], bytes_each)
}

/// What the passes of a `projection` add, for so many `synapses` with values of so many `bytes_each` onto so many `targets`.
fn pass_bytes(
    network: &Network,
    projection: &Projection,
    synapses: f64,
    targets: f64,
    bytes_each: f64,
) -> f64 {
    let passes =
        projection.stdp().map(|it| it.passes()).into_iter().flat_map(|it| it.step.iter().chain(&it.periodic));
    let sweeps = passes.flat_map(|it| it.at_start.iter().chain(&it.sweeps)).count() as f64;
    // Most sweeps add up one sum for each target.
    let of_sweeps = sweeps * (PROGRAM_BYTES / 2.0 + targets * size_of::<f64>() as f64);
    if !projection.has_frequent_passes(network.dt_ms) {
        return of_sweeps;
    }
    // The empty slots of all slices add up to at most those of one slice.
    let (order_bytes, empty) = (
        TargetOrder::bytes_each(projection.synapse_equations().is_some()) as f64,
        SLICE_LANES as f64 * synapses / targets.max(1.0),
    );
    of_sweeps + (synapses + targets) * order_bytes + empty * (order_bytes + bytes_each)
}

/// What the probes of a `projection` onto a `block` take to find their synapses, if those lie apart.
pub fn probe_bytes(network: &Network, projection: &Projection, block: &Range<NeuronId>) -> f64 {
    let records = projection.stdp().into_iter().flat_map(|stdp| &stdp.records);
    let scattered = records.filter(|record| !record.is_at_spikes && !record.targets.is_contiguous());
    scattered.fold(0.0, |sum, it| sum + it.synapses(network, projection, block))
        * size_of::<Range<usize>>() as f64
}

/// What an engine takes beyond that for the sources of so many `synapses` of a `projection`.
pub fn source_bytes(projection: &Projection, synapses: f64, sources: f64) -> f64 {
    let bytes_each = SourceTraces::BYTES_EACH as f64 + source_variables(projection) * size_of::<f64>() as f64;
    projection.stdp().map_or(0.0, |_| rows(synapses, sources).max(0.0) * bytes_each)
}

/// What a neuron takes beyond that, if it fires so many `spikes_a_step` and the projections `onto_it` await those of `awaited_ms`.
pub fn archive_bytes<'a>(
    network: &Network,
    onto_it: impl Iterator<Item = &'a Projection>,
    awaited_ms: f64,
    spikes_a_step: f64,
) -> f64 {
    let bytes = |projection: &Projection| {
        let Some(compiled) = projection.synapse_equations().map(|it| &it.compiled) else {
            return spikes_a_step * (awaited_ms + SWEEP_INTERVAL_MS) / network.dt_ms
                * StdpInput::FURTHER_SPIKE_BYTES;
        };
        let events_a_spike =
            if compiled.post_event.is_some() { EVENT_MS_A_SPIKE / network.dt_ms } else { 1.0 };
        let interval_ms = f64::from(SWEEPS_A_CATCH_UP) * SWEEP_INTERVAL_MS;
        let kept_ms = interval_ms + lifetime_ms(projection).map_or(interval_ms, |it| it + awaited_ms);
        let events = (spikes_a_step * events_a_spike).min(1.0) * kept_ms / network.dt_ms;
        let noted = compiled.shared.as_ref().map_or(0, |it| 1 + 2 * it.target.variables.len());
        let numbers = (compiled.target_variables.len() + noted) as f64;
        events * (StdpInput::FURTHER_SPIKE_BYTES + 12.0 * numbers)
            + numbers * (EventValues::COLUMN_BYTES + FEW_EVENTS * size_of::<f64>()) as f64
            + recent_bytes(network, projection)
    };
    let most = onto_it.filter(|projection| projection.stdp().is_some()).map(bytes).reduce(f64::max);
    most.map_or(0.0, |bytes| StdpInput::TARGET_BYTES + bytes)
}

/// What a target keeps of the recent values of the variables that a `projection` reads.
fn recent_bytes(network: &Network, projection: &Projection) -> f64 {
    let variables = projection.synapse_equations().into_iter().flat_map(|it| &it.compiled.target_variables);
    let kept = variables.enumerate().filter(|it| TargetVariables::keeps_steps(network, projection, it.0));
    kept.map(|(_, it)| {
        f64::from(TargetVariables::reach(network, projection) + it.delay_steps) * size_of::<f64>() as f64
    })
    .sum()
}

/// For each population, how much of a neuron's past its plastic synapses are expected to await at the step `end`, summed
/// over the projections. Only sources and their parrots count, since nothing tells how rarely the slowest of other neurons will fire.
pub fn awaited_ms_each(network: &Network, end: Step) -> Vec<f64> {
    let (mut awaited, mut ages) = (vec![0.0; network.populations.len()], BTreeMap::new());
    for projection in &network.projections {
        let (Some(lifetime_ms), source) = (lifetime_ms(projection), projection.source) else { continue };
        let ages = ages.entry(source).or_insert_with(|| last_spike_ages(network, source, end));
        let sources =
            rows(indegree(network, projection), network.ends(projection).sources.view.size().into());
        awaited[projection.target] += awaited_ms(lifetime_ms, sources.max(0.0), ages);
    }
    awaited
}

/// About how much the ordered inputs and the values in flight add to a checkpoint, for each neuron of each population, beside the [`TracedSources`].
pub fn saved_bytes_each(network: &Network) -> Vec<f64> {
    let mut bytes = plastic_indegrees(network, |_| StdpInput::SAVED_TARGET_BYTES as f64);
    for variable in network.source_variables().into_iter().filter(|it| it.memory_steps > 0) {
        // The values in flight, and the place and the length of each neuron's list.
        bytes[variable.population] += f64::from(variable.memory_steps + 1) * size_of::<f64>() as f64;
    }
    for list in network.projections.iter().filter(|projection| projection.is_set_list()) {
        // A weight for each synapse, and the place and the length of each target's list.
        bytes[list.target] += (indegree(network, list) + 1.0) * size_of::<f64>() as f64;
    }
    for projection in network.projections.iter().filter(|projection| projection.has_state()) {
        let synapses = indegree(network, projection);
        bytes[projection.target] += match projection.stdp() {
            _ if let Some(it) = projection.synapse_equations() => {
                let form = lasting_form(network, projection, it);
                // A target has the clock with which its synapses have caught up, and a list with the notes of its last two events.
                let of_target =
                    form.map_or(0, |it| 12 + (2 + 4 * it.target.variables.len()) * size_of::<f64>());
                StdpInput::saved_bytes(synapses, 1.0) * Numbering::new(it).saved_values(form.is_some()) as f64
                    + of_target as f64
                    + recent_bytes(network, projection)
            }
            Some(_) => StdpInput::saved_bytes(synapses, 1.0),
            None => TsodyksInput::saved_bytes(synapses, 1.0),
        };
    }
    bytes
}

/// Counts the sources whose last spikes are saved with some neurons. Small ranges of neurons save the most for their size.
pub struct TracedSources(Vec<Vec<(f64, f64, f64)>>);

impl TracedSources {
    /// The most that one takes in a copy of the state.
    pub const BYTES_EACH: f64 = SourceTraces::SAVED_BYTES_EACH as f64;
    /// About what it takes once a store has packed it.
    pub const PACKED_BYTES_EACH: f64 = 8.0;

    /// By its target, it notes each such projection's in-degree, its sources, and how many times one of those counts.
    pub fn new(network: &Network) -> Self {
        let mut onto = vec![Vec::new(); network.populations.len()];
        for projection in network.projections.iter().filter(|it| it.stdp().is_some()) {
            let sources = network.ends(projection).sources.view.size();
            // A variable hardly packs, so it takes as much as all else of a packed source.
            onto[projection.target].push((
                indegree(network, projection),
                sources.into(),
                1.0 + source_variables(projection),
            ));
        }
        Self(onto)
    }

    /// For so many consecutive `neurons` of a `population`.
    pub fn count(&self, population: usize, neurons: usize) -> f64 {
        self.0[population].iter().fold(0.0, |sum, &(indegree, sources, times)| {
            sum + times * rows(indegree * neurons as f64, sources).max(0.0)
        })
    }
}

/// What the archived spikes of a neuron of each population may add to that, if none of its sources fires rarely.
pub fn usual_archive_bytes_each(network: &Network) -> Vec<f64> {
    plastic_indegrees(network, StdpInput::usual_archive_bytes)
}

/// For each population, the `bytes` for its mean number of plastic synapses a neuron, or 0 if it has no plastic projection.
fn plastic_indegrees(network: &Network, bytes: impl Fn(f64) -> f64) -> Vec<f64> {
    let mut indegrees = vec![None; network.populations.len()];
    for projection in network.projections.iter().filter(|projection| projection.stdp().is_some()) {
        *indegrees[projection.target].get_or_insert(0.0) += indegree(network, projection);
    }
    indegrees.into_iter().map(|indegree| indegree.map_or(0.0, &bytes)).collect()
}

/// The mean over all neurons of the target population.
fn indegree(network: &Network, projection: &Projection) -> f64 {
    network.expected_synapses(projection) / network.populations[projection.target].neurons.len() as f64
}

/// How many of the `sources` are expected to have any of the `synapses`.
fn rows(synapses: f64, sources: f64) -> f64 {
    -sources * libm::expm1(-synapses / sources)
}
