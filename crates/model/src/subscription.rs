//! Which spikes one owner of neurons needs from another, and how soon.

use std::cell::OnceCell;
use std::ops::Range;

use ranvier_space::{Bounds, Cell};

use crate::{Network, NeuronId, PopulationRange, Projection, Step};

/// A piece is covered with about this many boxes as a sender, and this many as a receiver.
const SENDING_BOXES: u32 = 32;
const RECEIVING_BOXES: u32 = 8;

/// The neurons of one owner, with boxes around those that have positions.
pub struct Territory {
    /// In the order of their neurons.
    pieces: Vec<OwnedRange>,
}

/// Consecutive neurons of one population.
struct OwnedRange {
    population: usize,
    neurons: Range<NeuronId>,
    /// `None` if they have no positions.
    hull: Option<Bounds>,
    /// A rank looks at the hulls of all others, but keeps the boxes only of those that are within reach.
    sending: OnceCell<Vec<Cell>>,
    receiving: OnceCell<Vec<Cell>>,
}

/// Which neurons of an [`OwnedRange`] a receiver needs.
enum Heard {
    All,
    /// Those of the marked boxes. It is empty while none is within reach.
    Boxes(Vec<bool>),
}

/// What a receiver needs of a sender.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Subscription {
    /// Those of the sender that may have synapses on the receiver. They ascend, and each range is in one population.
    pub neurons: Vec<Range<NeuronId>>,
    /// For their distance, the delays of all those synapses are this much longer than the shortest of their projections.
    pub slack: Step,
    /// The slack, and the least lookahead from the populations of those neurons to the receiver's populations.
    pub lookahead: Step,
}

impl Territory {
    /// That of the owner of some neurons.
    pub fn new(network: &Network, owned: impl IntoIterator<Item = Range<NeuronId>>) -> Self {
        let piece = |(population, neurons): PopulationRange| {
            let (sending, receiving) = Default::default();
            let piece = OwnedRange { population, neurons, hull: None, sending, receiving };
            let boxes = piece.boxes(network, SENDING_BOXES);
            OwnedRange { hull: boxes.iter().map(|cell| cell.bounds).reduce(Bounds::hull), ..piece }
        };
        let mut pieces: Vec<_> =
            owned.into_iter().flat_map(|range| network.pieces(range)).map(piece).collect();
        pieces.sort_by_key(|piece| piece.neurons.start);
        pieces.shrink_to_fit();
        Self { pieces }
    }

    /// What it needs of a `sender` for some `projections`, if anything. Both ends come to the same answer.
    pub fn subscription_to<'a>(
        &self,
        network: &Network,
        sender: &Self,
        projections: impl Iterator<Item = &'a Projection> + Clone,
    ) -> Option<Subscription> {
        let (mut neurons, mut slack, mut lookahead) = (Vec::new(), Step::MAX, Step::MAX);
        for from in &sender.pieces {
            let (mut heard, mut least) = (Heard::Boxes(Vec::new()), Step::MAX);
            for projection in projections.clone().filter(|projection| projection.source == from.population) {
                for to in self.pieces.iter().filter(|to| to.population == projection.target) {
                    least = least.min(network.lookahead_steps(projection));
                    slack = slack.min(from.reach(network, projection, to, &mut heard).unwrap_or(Step::MAX));
                }
            }
            let ranges = from.ranges(network, &heard);
            if !ranges.is_empty() {
                lookahead = lookahead.min(least);
                neurons.extend(ranges);
            }
        }
        (!neurons.is_empty()).then(|| Subscription { neurons, slack, lookahead: lookahead + slack })
    }
}

impl OwnedRange {
    /// About `count` boxes around its neurons, if they have positions.
    fn boxes(&self, network: &Network, count: u32) -> Vec<Cell> {
        let whole = &network.populations[self.population];
        let indices = self.neurons.start - whole.neurons.start..self.neurons.end - whole.neurons.start;
        let most_neurons = (indices.len() as u32).div_ceil(count);
        whole.positions.as_ref().map_or_else(Vec::new, |it| it.cells(&indices, most_neurons))
    }

    fn sending(&self, network: &Network) -> &[Cell] {
        self.sending.get_or_init(|| self.boxes(network, SENDING_BOXES))
    }

    /// Marks its boxes from which a projection can reach another piece. If there are any, it gives their slack.
    fn reach(
        &self,
        network: &Network,
        projection: &Projection,
        to: &Self,
        heard: &mut Heard,
    ) -> Option<Step> {
        let Some(rule) = projection.rule.spatial() else {
            *heard = Heard::All;
            return Some(0);
        };
        if !rule.profile.reaches(&self.hull?, &to.hull?) {
            return None;
        }
        let mut nearest = u32::MAX;
        let sending = self.sending(network);
        let receiving = to.receiving.get_or_init(|| to.boxes(network, RECEIVING_BOXES));
        for (at, from) in sending.iter().enumerate() {
            let bins = receiving.iter().map(|to| rule.profile.bin(&from.bounds, &to.bounds));
            let bin = bins.fold(u32::MAX, u32::min);
            if let Heard::Boxes(is_marked) = heard {
                is_marked.resize(sending.len(), false);
                is_marked[at] |= (bin as usize) < rule.profile.envelope().len();
            }
            nearest = nearest.min(bin);
        }
        let slack = network.lookahead_steps_at(projection, nearest)? - network.lookahead_steps(projection);
        // Synapses with a state of their own follow a spike from the step in which it was fired.
        Some(if projection.has_state() { 0 } else { slack })
    }

    /// Its neurons that are `heard`.
    fn ranges(&self, network: &Network, heard: &Heard) -> Vec<Range<NeuronId>> {
        let is_marked = match heard {
            Heard::Boxes(is_marked) if !is_marked.contains(&true) => return Vec::new(),
            Heard::Boxes(is_marked) if is_marked.contains(&false) => is_marked,
            _ => return vec![self.neurons.clone()],
        };
        let (first, mut ranges) =
            (network.populations[self.population].neurons.start, Vec::<Range<NeuronId>>::new());
        for (cell, _) in self.sending(network).iter().zip(is_marked).filter(|(_, is_marked)| **is_marked) {
            let own = self.neurons.start.max(first + cell.neurons.start)
                ..self.neurons.end.min(first + cell.neurons.end);
            match ranges.last_mut() {
                Some(last) if last.end == own.start => last.end = own.end,
                _ => ranges.push(own),
            }
        }
        ranges
    }
}
