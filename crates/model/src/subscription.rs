//! Which spikes one owner of neurons needs from another, and how soon.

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
    /// The rest is empty unless a rule needs it.
    hull: Option<Bounds>,
    sending: Vec<Cell>,
    receiving: Vec<Cell>,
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
            let (whole, len) = (&network.populations[population], neurons.len() as u32);
            let indices = neurons.start - whole.neurons.start..neurons.end - whole.neurons.start;
            let [sending, receiving] = [SENDING_BOXES, RECEIVING_BOXES].map(|boxes| {
                whole.positions.as_ref().map_or_else(Vec::new, |it| it.cells(&indices, len.div_ceil(boxes)))
            });
            let hull = sending.iter().map(|cell| cell.bounds).reduce(Bounds::hull);
            OwnedRange { population, neurons, hull, sending, receiving }
        };
        let mut pieces: Vec<_> =
            owned.into_iter().flat_map(|range| network.pieces(range)).map(piece).collect();
        pieces.sort_by_key(|piece| piece.neurons.start);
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
            let (mut is_heard, mut least) = (vec![false; from.sending.len().max(1)], Step::MAX);
            for projection in projections.clone().filter(|projection| projection.source == from.population) {
                for to in self.pieces.iter().filter(|to| to.population == projection.target) {
                    least = least.min(network.lookahead_steps(projection));
                    slack =
                        slack.min(from.reach(network, projection, to, &mut is_heard).unwrap_or(Step::MAX));
                }
            }
            if is_heard.contains(&true) {
                lookahead = lookahead.min(least);
                neurons.extend(from.ranges(network, &is_heard));
            }
        }
        (!neurons.is_empty()).then(|| Subscription { neurons, slack, lookahead: lookahead + slack })
    }
}

impl OwnedRange {
    /// Marks its boxes from which a projection can reach another piece. If there are any, it gives their slack.
    fn reach(
        &self,
        network: &Network,
        projection: &Projection,
        to: &Self,
        is_heard: &mut [bool],
    ) -> Option<Step> {
        let Some(rule) = projection.rule.spatial() else {
            is_heard.fill(true);
            return Some(0);
        };
        if !rule.profile.reaches(&self.hull?, &to.hull?) {
            return None;
        }
        let mut nearest = u32::MAX;
        for (from, is_heard) in self.sending.iter().zip(is_heard) {
            let bins = to.receiving.iter().map(|to| rule.profile.bin(&from.bounds, &to.bounds));
            let bin = bins.fold(u32::MAX, u32::min);
            *is_heard |= (bin as usize) < rule.profile.envelope().len();
            nearest = nearest.min(bin);
        }
        let slack = network.lookahead_steps_at(projection, nearest)? - network.lookahead_steps(projection);
        // Synapses with a state of their own follow a spike from the step in which it was fired.
        Some(if projection.has_state() { 0 } else { slack })
    }

    /// Its neurons in the marked boxes.
    fn ranges(&self, network: &Network, is_marked: &[bool]) -> Vec<Range<NeuronId>> {
        if !is_marked.contains(&false) {
            return vec![self.neurons.clone()];
        }
        let (first, mut ranges) =
            (network.populations[self.population].neurons.start, Vec::<Range<NeuronId>>::new());
        for (cell, _) in self.sending.iter().zip(is_marked).filter(|(_, is_marked)| **is_marked) {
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
