//! Handing the [ordered receptors](ranvier_equations::Definition::ordered_receptors) of a block their weights, one after the other.

use std::ops::Range;

use ranvier_equations::Register;

use crate::sums::OrderedSpike;

/// Ends a list.
const NONE: u32 = u32::MAX;

/// The spikes of one step.
#[derive(Default)]
pub struct OrderedArrivals {
    spikes: Vec<OrderedSpike>,
    /// The spikes of a neuron are a linked list. These have its first by its place, and the one after each.
    first: Vec<u32>,
    next: Vec<u32>,
    /// Those of the neurons in the registers, each neuron's in their order.
    sorted: Vec<OrderedSpike>,
    waiting: Vec<Waiting>,
}

/// The spikes at one receptor of the neuron in a `lane`.
struct Waiting {
    lane: usize,
    registers: ReceptorRegisters,
    spikes: Range<usize>,
}

/// Where a routine has the number of a receptor's spikes that are still to be taken, and the weight of the next.
#[derive(Clone, Copy)]
pub struct ReceptorRegisters {
    pub left: usize,
    pub weight: usize,
}

impl OrderedArrivals {
    /// Takes the `spikes` for a block of so many `neurons`, and leaves none there.
    pub fn begin(&mut self, spikes: &mut Vec<OrderedSpike>, neurons: usize) {
        std::mem::swap(&mut self.spikes, spikes);
        self.first.resize(self.first.len().max(neurons), NONE);
        self.next.resize(self.spikes.len(), NONE);
        for (at, spike) in self.spikes.iter().enumerate().rev() {
            self.next[at] = std::mem::replace(&mut self.first[spike.place as usize], at as u32);
        }
    }

    /// Forgets them.
    pub fn end(&mut self) {
        self.spikes.drain(..).for_each(|spike| self.first[spike.place as usize] = NONE);
    }

    /// Lines up the spikes of some `neurons`, each a lane and a place. A receptor that never reads its weight has no `registers`.
    pub fn line_up(
        &mut self,
        neurons: impl Iterator<Item = (usize, u32)>,
        registers: &[Option<ReceptorRegisters>],
    ) {
        self.sorted.clear();
        self.waiting.clear();
        for (lane, place) in neurons.take_while(|_| !self.spikes.is_empty()) {
            let (mut start, mut at) = (self.sorted.len(), self.first[place as usize]);
            while at != NONE {
                self.sorted.push(self.spikes[at as usize]);
                at = self.next[at as usize];
            }
            // Those that tie stay in the order of their projections and of their rows, which no layout changes.
            self.sorted[start..].sort_by_key(OrderedSpike::turn);
            for own in self.sorted[start..].chunk_by(|a, b| a.receptor == b.receptor) {
                let spikes = start..start + own.len();
                start = spikes.end;
                let registers = registers[own[0].receptor as usize];
                self.waiting.extend(registers.map(|registers| Waiting { lane, registers, spikes }));
            }
        }
    }

    /// Gives each receptor of those neurons the weight of its next spike. Spikes that were only counted come first.
    #[inline]
    pub fn show_next(&mut self, registers: &mut [Register]) {
        self.waiting.retain(|Waiting { lane, registers: own, spikes }| {
            let left = registers[own.left].0[*lane] as usize;
            if (1..=spikes.len()).contains(&left) {
                registers[own.weight].0[*lane] = self.sorted[spikes.end - left].weight;
            }
            left > 1
        });
    }
}
