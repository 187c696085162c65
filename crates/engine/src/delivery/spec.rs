//! What is known of a projection before any of its synapses is drawn.

use std::ops::Range;

use ranvier_model::{Dynamics, End, Network, NeuronId, Projection, Step, Symmetry, Value};
use ranvier_wiring::{Bands, Tiling, Wiring};

use super::near::Neighbourhood;
use super::positions::SourcePositions;
use super::scaling::Scaling;
use crate::sums::SEGMENT;

/// One copy of a target's decaying variable serves at most so many steps. More would save memory traffic, and cost each reader arithmetic.
pub const STEPS_A_COPY: u32 = 16;

/// One projection onto a population, with the numbers that its costs and formats follow from.
#[derive(Clone)]
pub struct InputSpec {
    pub projection: usize,
    pub kind: InputKind,
    /// The population of its sources, and how many of those it has.
    pub source: usize,
    pub sources: u32,
    /// The memory of their [`SourcePositions`].
    pub positions_bytes: f64,
    targets: End,
    /// The first neuron of its targets' population.
    first_target: NeuronId,
    /// The mean number of synapses from one source to one target.
    density: f64,
    /// All its delays as one band, which is how a stored row has them.
    pub whole: Bands,
    /// How many different delays all but the rarest synapses have.
    pub common_delays: f64,
    pub median_delay_steps: f64,
    /// The fewest and the most steps from a spike to the sums that it is added to.
    pub lookahead: Step,
    pub reach: Step,
    /// The fewest steps from a spike to one that cannot be taken without it. A sample may need it a step before the sums.
    pub needed_after: Step,
    /// Whether each of its synapses has a mirror image.
    pub is_symmetric: bool,
    /// If not, its sources' spikes need no history, and never hold its targets up.
    pub takes_spikes: bool,
    /// Whether some of its synapses may have a delay of 0.
    pub has_zero_delays: bool,
    /// If so, a stored entry needs no more than its target.
    pub has_one_weight: bool,
    /// Whether it is a list whose rows hold its weights. Those that are scaled, read or assigned are in a table instead.
    pub has_lines_in_rows: bool,
    /// Inputs that differ in this share no table of weights and no delay buffer.
    pub typical_weight: f64,
    /// Whether its synapses have a state of their own. They are then always stored, and not by this module.
    pub is_ordered: bool,
    /// Whether they learn.
    pub is_plastic: bool,
    /// If they follow equations, how much those have to do for a spike of the source.
    pub cost_of_equations: Option<f64>,
    /// How many variables each target copies in a step for them on average, unless it does so for an earlier projection.
    pub kept_variables: f64,
    /// What its passes take for a synapse in the average step, in units of one addition.
    pub cost_of_passes: f64,
    /// If it is a modulator, the synapses of each target that one of its spikes reaches.
    pub modulated_each: f64,
    /// Whether its weights differ from spike to spike.
    pub is_scaled: bool,
}

/// What matters of a kind of [`Wiring`].
#[derive(Clone)]
pub enum InputKind {
    Tiles(Tiling),
    List,
    Patches(Neighbourhood),
}

/// See [`InputSpec::kept_variables`].
fn kept_variables(network: &Network, index: usize) -> f64 {
    let (earlier, own) = (&network.projections[..index], &network.projections[index]);
    let Some(compiled) = own.synapse_equations().map(|it| &it.compiled) else { return 0.0 };
    let copies = copies_a_step(network, own);
    let mut others =
        earlier.iter().rev().filter(|it| it.target == own.target).filter_map(|it| it.synapse_equations());
    if copies > 0.0 && others.any(|it| it.compiled.target_variables == compiled.target_variables) {
        0.0
    } else {
        copies
    }
}

/// How many copies of its variables a target makes for the presynaptic statements of a `projection`, in the mean over the steps.
fn copies_a_step(network: &Network, projection: &Projection) -> f64 {
    let compiled = &projection.synapse_equations().expect("it reads variables").compiled;
    let decays = |name: &String| match &network.populations[projection.target].dynamics {
        Dynamics::Equations(model) if compiled.post_update.is_none() && compiled.post_event.is_none() => {
            let mut variables = model.compiled.variables.iter().zip(&model.compiled.decays);
            variables.any(|(own, decay)| own == name && decay.is_some())
        }
        _ => false,
    };
    let read = compiled.target_variables.iter().zip(&compiled.is_read_by_on_pre).filter(|it| *it.1);
    read.fold(0.0, |sum, (it, _)| sum + if decays(&it.name) { 1.0 / f64::from(STEPS_A_COPY) } else { 1.0 })
}

impl InputSpec {
    pub fn new(network: &Network, index: usize) -> Self {
        let projection = &network.projections[index];
        let (ends, target) = (network.ends(projection), &network.populations[projection.target]);
        let [sources, targets] = [&ends.sources, &ends.targets].map(|end| end.view.size());
        let same_number =
            network.projections[..index].iter().rev().take_while(|it| it.number == projection.number);
        let modulated = same_number.filter(|it| projection.is_modulator() && it.target == projection.target);
        Self {
            projection: index,
            kind: match Wiring::of(network, projection) {
                Wiring::Drawn(tiling) => InputKind::Tiles(tiling),
                Wiring::Listed(_) => InputKind::List,
                Wiring::Spatial(rule) => InputKind::Patches(Neighbourhood::new(network, projection, rule)),
            },
            source: projection.source,
            sources,
            positions_bytes: SourcePositions::bytes(&ends.sources),
            targets: ends.targets,
            first_target: target.neurons.start,
            density: network.expected_synapses(projection) / f64::from(sources) / f64::from(targets),
            whole: Bands::whole(network, projection),
            common_delays: Bands::common_delays(network, projection),
            median_delay_steps: projection.delay_ms.quantile(0.5) / network.dt_ms,
            lookahead: network.steps_to_sums(projection),
            needed_after: network.lookahead_steps(projection),
            reach: (network.delay_steps(projection).end() + target.input_lag_steps()).max(1),
            is_symmetric: projection.symmetry != Symmetry::None,
            takes_spikes: !projection.ignores_spikes(),
            has_zero_delays: network.has_zero_delays(projection) && !projection.ignores_spikes(),
            is_ordered: projection.has_state(),
            is_plastic: projection.stdp().is_some(),
            cost_of_equations: projection.synapse_equations().map(|it| it.compiled.relative_cost()),
            cost_of_passes: projection.cost_of_passes(network.dt_ms),
            kept_variables: kept_variables(network, index),
            modulated_each: modulated.map(|it| network.expected_synapses(it)).sum::<f64>()
                / f64::from(targets),
            // Synapses that fail are told apart by the rest of their entries.
            has_one_weight: matches!(projection.weight, Value::Constant(_))
                && projection.p_transmit().is_none(),
            has_lines_in_rows: projection.rule.list().is_some()
                && !matches!(projection.weight, Value::Constant(_))
                && !Scaling::applies_to(projection)
                && !projection.is_set_list(),
            typical_weight: projection.weight.quantile(0.75),
            is_scaled: Scaling::applies_to(projection),
        }
    }

    pub fn tiling(&self) -> Option<&Tiling> {
        if let InputKind::Tiles(tiling) = &self.kind { Some(tiling) } else { None }
    }

    pub fn is_list(&self) -> bool {
        matches!(self.kind, InputKind::List)
    }

    /// How many entries of a delay buffer one of its events takes.
    pub fn entries_an_event(&self) -> usize {
        if self.is_scaled || self.has_lines_in_rows { 2 } else { 1 }
    }

    /// How its rows are cut, if they are stored or if they are not.
    pub fn bands(&self, is_stored: bool) -> &Bands {
        self.tiling().filter(|_| !is_stored).map_or(&self.whole, |tiling| &tiling.bands)
    }

    /// The positions of its targets in a `block`.
    pub fn targets_in(&self, block: &Range<NeuronId>) -> Range<u32> {
        self.targets.positions(&(block.start - self.first_target..block.end - self.first_target))
    }

    /// The same for each part of the `block` on which a spike looks up a row of its own, if that has any targets.
    pub fn targets_by_row(&self, block: &Range<NeuronId>) -> impl Iterator<Item = Range<u32>> + use<'_> {
        let most = if self.is_ordered { block.len() } else { SEGMENT };
        segments(block, self.first_target, most).map(|it| self.targets_in(&it)).filter(|it| !it.is_empty())
    }

    /// The [segments](SEGMENT) of a `block` of its targets' population.
    pub fn segments(&self, block: &Range<NeuronId>) -> impl Iterator<Item = Range<NeuronId>> {
        segments(block, self.first_target, SEGMENT)
    }

    /// How many of its sources are near enough to have synapses on so many consecutive `targets`.
    pub fn sources_near(&self, targets: usize) -> f64 {
        f64::from(self.sources) * self.share_near(targets)
    }

    /// The mean number of synapses that one of those has on them.
    pub fn mean_row(&self, targets: usize) -> f64 {
        self.density * targets as f64 / self.share_near(targets)
    }

    /// The expected number of synapses onto so many `targets`.
    pub fn synapses(&self, targets: usize) -> f64 {
        self.density * targets as f64 * f64::from(self.sources)
    }

    /// The spikes in a step of the sources near so many `targets`, if each neuron of each population has so many.
    pub fn spikes(&self, spikes_each: &[f64], targets: usize) -> f64 {
        if self.takes_spikes { self.sources_near(targets) * spikes_each[self.source] } else { 0.0 }
    }

    fn share_near(&self, targets: usize) -> f64 {
        match &self.kind {
            InputKind::Patches(neighbourhood) => {
                neighbourhood.share(targets).max(1.0 / f64::from(self.sources))
            }
            InputKind::Tiles(_) | InputKind::List => 1.0,
        }
    }
}

/// A `block` that has more than the `most` neurons is cut where the widest tiles end, in a population that begins with the `first`.
fn segments(
    block: &Range<NeuronId>,
    first: NeuronId,
    most: usize,
) -> impl Iterator<Item = Range<NeuronId>> + use<> {
    let (end, is_cut) = (block.end, block.len() > most);
    let from = move |start: NeuronId| {
        let edge = start.saturating_add(SEGMENT as u32 - (start - first) % SEGMENT as u32);
        (start < end).then_some(start..if is_cut { edge.min(end) } else { end })
    };
    std::iter::successors(from(block.start), move |last| from(last.end))
}
