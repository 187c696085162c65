//! What is known of a projection before any of its synapses is drawn.

use std::ops::Range;

use ranvier_model::{End, Network, NeuronId, Step, Value};
use ranvier_wiring::{Bands, Tiling, Wiring};

use super::near::Neighbourhood;
use super::scaling::Scaling;
use crate::sums::SEGMENT;

/// One projection onto a population, with the numbers that its costs and formats follow from.
#[derive(Clone)]
pub struct InputSpec {
    pub projection: usize,
    pub kind: InputKind,
    /// The population of its sources, and how many of those it has.
    pub source: usize,
    pub sources: u32,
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
    /// How many variables each target copies after each step for them, unless it does so for an earlier projection.
    pub kept_variables: f64,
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
fn kept_variables(network: &Network, index: usize) -> usize {
    let (earlier, own) = (&network.projections[..index], &network.projections[index]);
    let Some(compiled) = own.synapse_equations().map(|it| &it.compiled) else { return 0 };
    let count = compiled.is_read_by_on_pre.iter().filter(|&&it| it).count();
    let mut others =
        earlier.iter().rev().filter(|it| it.target == own.target).filter_map(|it| it.synapse_equations());
    if count > 0 && others.any(|it| it.compiled.target_variables == compiled.target_variables) {
        0
    } else {
        count
    }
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
            targets: ends.targets,
            first_target: target.neurons.start,
            density: network.expected_synapses(projection) / f64::from(sources) / f64::from(targets),
            whole: Bands::whole(network, projection),
            common_delays: Bands::common_delays(network, projection),
            median_delay_steps: projection.delay_ms.quantile(0.5) / network.dt_ms,
            lookahead: network.steps_to_sums(projection),
            needed_after: network.lookahead_steps(projection),
            reach: (network.delay_steps(projection).end() + target.input_lag_steps()).max(1),
            has_zero_delays: network.has_zero_delays(projection),
            is_ordered: projection.has_state(),
            is_plastic: projection.stdp().is_some(),
            cost_of_equations: projection.synapse_equations().map(|it| it.compiled.relative_cost()),
            kept_variables: kept_variables(network, index) as f64,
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
        self.sources_near(targets) * spikes_each[self.source]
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
