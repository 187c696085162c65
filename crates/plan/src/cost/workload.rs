//! What any range of neurons costs one core in a step: the engine's estimate, corrected by what was measured.

use std::array;
use std::ops::Range;

use ranvier_model::{NeuronId, PopulationRange};

use crate::graph::PopulationGraph;
use crate::placement::ALIGNMENT;
use crate::{Costs, Machine};

/// A rank with peers takes only a few steps at a time. Its batches of plastic events are short, and cost the first share more.
/// If its threads fall asleep between them, as they do at this latency, it is the second.
const SHORT_BATCHES: [f64; 2] = [0.25, 0.8];
const SLEEPY_LATENCY_S: f64 = 1e-3;

/// A neuron costs its update, its static events, the drawing or the reading of their rows, and its plastic events. A piece
/// costs the looking up of all spikes, and the drawing of the rest of a tile that it cuts.
pub(crate) const KINDS_OF_WORK: usize = 7;
pub(crate) const UPDATES: usize = 0;
/// The least that a static event can cost.
const EVENT_NS: f64 = 1.0;

pub(crate) struct Workload {
    populations: Vec<PopulationWork>,
    /// Ranges of neurons that cost alike, ascending.
    stretches: Vec<Stretch>,
    /// For each population, those from the one with its first neuron through the one with the neuron after its last.
    stretches_near: Vec<Range<usize>>,
}

#[derive(Clone)]
struct PopulationWork {
    neurons: Range<NeuronId>,
    /// The first five kinds of work, for one neuron.
    neuron_s: [f64; 5],
    /// For having any of it: every incoming spike is looked up, however few targets it has.
    piece_s: f64,
    /// Procedural synapses are drawn for whole tiles of this many neurons, so a cut inside one wastes some time.
    tile_neurons: u32,
    cut_tile_s: f64,
}

struct Stretch {
    first: NeuronId,
    neuron_s: f64,
    /// What all earlier neurons cost.
    before_s: f64,
}

impl Workload {
    pub fn new(graph: &PopulationGraph, costs: &Costs, machines: &[Machine]) -> Self {
        let (network, prices) = (graph.network, graph.cost_model().at_rates(graph.network, &costs.rates_hz));
        let prices = || prices.iter().zip(&network.populations);
        let stored_bytes: f64 =
            prices().map(|(cost, it)| cost.stored_bytes_each * it.neurons.len() as f64).sum();
        let may_store =
            2.0 * stored_bytes <= machines.iter().map(|machine| machine.memory_bytes as f64).sum();
        let ranks: u32 = machines.iter().map(|machine| machine.ranks).sum();
        let ([awake, asleep], sleep) = (SHORT_BATCHES, (costs.latency_s / SLEEPY_LATENCY_S).min(1.0));
        let surcharge = if ranks > 1 { awake + sleep * (asleep - awake) } else { 0.0 };
        let in_s =
            |kind: usize, ns: f64| 1e-9 * ns * costs.price_factors.get(kind).map_or(1.0, |&it| it.into());
        let populations =
            prices().zip(graph.events_each(&costs.rates_hz)).map(|((cost, population), events)| {
                let is_stored = may_store && cost.stored.neuron_ns < cost.procedural.neuron_ns;
                let (line, cut_tile_ns) =
                    if is_stored { (cost.stored, 0.0) } else { (cost.procedural, cost.cut_tile_ns) };
                let static_ns = (line.neuron_ns - cost.update_ns - cost.ordered_ns).max(0.0);
                let events_ns = static_ns.min(EVENT_NS * events);
                let mut neuron_ns =
                    [cost.update_ns, events_ns, 0.0, 0.0, (1.0 + surcharge) * cost.ordered_ns];
                neuron_ns[2 + usize::from(is_stored)] = static_ns - events_ns;
                PopulationWork {
                    neurons: population.neurons.clone(),
                    neuron_s: array::from_fn(|kind| in_s(kind, neuron_ns[kind])),
                    piece_s: in_s(5, line.fixed_ns.max(cost.stored.fixed_ns)),
                    tile_neurons: if is_stored { 1 } else { cost.tile_neurons },
                    cut_tile_s: in_s(6, cut_tile_ns),
                }
            });
        Self::of(populations.collect(), &costs.stretches(network))
    }

    /// A workload in which all neurons cost the same, and nothing else costs anything.
    pub fn uniform(&self) -> Self {
        let uniform = |it: &PopulationWork| PopulationWork {
            neuron_s: [1.0, 0.0, 0.0, 0.0, 0.0],
            piece_s: 0.0,
            tile_neurons: 1,
            cut_tile_s: 0.0,
            ..it.clone()
        };
        let stretches = Vec::from_iter(self.populations.iter().map(|it| (it.neurons.end, 1.0)));
        Self::of(self.populations.iter().map(uniform).collect(), &stretches)
    }

    /// `corrections` are as in [`Costs`].
    fn of(populations: Vec<PopulationWork>, corrections: &[(NeuronId, f32)]) -> Self {
        let stretches = corrections.iter().scan((0, 0.0), |(first, before_s), &(end, factor)| {
            let population = &populations[populations.partition_point(|it| it.neurons.end < end)];
            let stretch = Stretch {
                first: *first,
                neuron_s: f64::from(factor) * population.neuron_s.iter().sum::<f64>(),
                before_s: *before_s,
            };
            (*first, *before_s) = (end, stretch.before_s + stretch.neuron_s * f64::from(end - stretch.first));
            Some(stretch)
        });
        let stretches = Vec::from_iter(stretches);
        let begun = |neuron: NeuronId| stretches.partition_point(|stretch| stretch.first <= neuron);
        let near = |it: &PopulationWork| begun(it.neurons.start) - 1..begun(it.neurons.end);
        Self { stretches_near: populations.iter().map(near).collect(), stretches, populations }
    }

    /// The cost of a piece, for a rank that has none of its neighbours.
    pub fn work_s(&self, (population, neurons): &PopulationRange) -> f64 {
        self.before_s(*population, neurons.end) - self.before_s(*population, neurons.start)
            + self.overhead_s(*population, neurons.start, self.cuts_tile(*population, neurons.end))
    }

    /// The same by the kind of work and without corrections, if it gets `density` times the events of its population's mean.
    pub fn parts_s(&self, (population, neurons): &PopulationRange, density: f64) -> [f64; KINDS_OF_WORK] {
        let PopulationWork { neuron_s, piece_s, cut_tile_s, .. } = self.populations[*population];
        let (mut parts_s, count) = ([piece_s; KINDS_OF_WORK], neurons.len() as f64);
        parts_s[..5].copy_from_slice(&neuron_s.map(|it| it * count * density));
        parts_s[0] = neuron_s[0] * count;
        let cuts = [neurons.start, neurons.end].into_iter().filter(|&cut| self.cuts_tile(*population, cut));
        parts_s[6] = cut_tile_s * cuts.count() as f64;
        parts_s
    }

    /// How many times its usual work a neuron of the `population` takes at such a `density`.
    pub fn factor_at(&self, population: usize, density: f64) -> f64 {
        let neuron_s = self.populations[population].neuron_s;
        density + (1.0 - density) * neuron_s[0] / neuron_s.iter().sum::<f64>()
    }

    /// How many of a piece's first neurons can be computed in `room_s`, which is too little for all.
    pub fn neurons_within(&self, (population, neurons): &PopulationRange, room_s: f64) -> u32 {
        let PopulationWork { neurons: all, tile_neurons, cut_tile_s, .. } = &self.populations[*population];
        let reach = |ends_in_tile| {
            let end_s = self.before_s(*population, neurons.start) + room_s
                - self.overhead_s(*population, neurons.start, ends_in_tile);
            let stretch =
                &self.stretches[self.stretches.partition_point(|it| it.before_s <= end_s).max(1) - 1];
            stretch
                .first
                .saturating_add(((end_s - stretch.before_s) / stretch.neuron_s) as u32)
                .clamp(neurons.start, neurons.end - 1)
        };
        let border_before = |end: NeuronId, grain: u32| (end - (end - all.start) % grain).max(neurons.start);
        let (between_tiles, inside_tile) = (border_before(reach(false), *tile_neurons), reach(true));
        // A cut inside a tile wastes the next rank's time too, so it has to gain more than that.
        let gain_s = self.before_s(*population, inside_tile) - self.before_s(*population, between_tiles);
        let pays = between_tiles == neurons.start || gain_s > *cut_tile_s;
        let end = if pays { inside_tile } else { between_tiles };
        let is_long = end - neurons.start >= ALIGNMENT * ALIGNMENT;
        border_before(end, if is_long { ALIGNMENT } else { 1 }) - neurons.start
    }

    /// What all neurons before this `neuron` cost, which is in the `population` or just after it.
    fn before_s(&self, population: usize, neuron: NeuronId) -> f64 {
        let near = &self.stretches[self.stretches_near[population].clone()];
        let stretch = &near[near.partition_point(|stretch| stretch.first <= neuron) - 1];
        stretch.before_s + stretch.neuron_s * f64::from(neuron - stretch.first)
    }

    /// What a piece that begins with the `first` neuron costs beside its neurons.
    fn overhead_s(&self, population: usize, first: NeuronId, ends_in_tile: bool) -> f64 {
        let PopulationWork { piece_s, cut_tile_s, .. } = self.populations[population];
        let cut_tiles = u8::from(self.cuts_tile(population, first)) + u8::from(ends_in_tile);
        piece_s + cut_tile_s * f64::from(cut_tiles)
    }

    fn cuts_tile(&self, population: usize, cut: NeuronId) -> bool {
        let PopulationWork { neurons, tile_neurons, .. } = &self.populations[population];
        cut != neurons.end && !(cut - neurons.start).is_multiple_of(*tile_neurons)
    }
}
