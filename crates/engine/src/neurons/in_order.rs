//! Handing the [ordered receptors](ranvier_equations::Definition::ordered_receptors) within a step their weights, one after the other.

use ranvier_equations::Register;

use crate::sums::Sums;

/// The spikes of one step. Those of a neuron at a receptor are a linked list.
#[derive(Default)]
pub struct OrderedArrivals {
    links: Vec<Link>,
    /// By receptor and place.
    lists: Vec<List>,
    neurons: usize,
    /// Those of the `lists` that have any.
    used: Vec<usize>,
    waiting: Vec<Waiting>,
}

#[derive(Clone, Copy)]
struct Link {
    weight: f64,
    next: u32,
}

/// The ends of a list among the links.
#[derive(Clone, Copy, Default)]
struct List {
    first: u32,
    last: u32,
    len: u32,
}

/// The spikes that the neuron in a `lane` has yet to be shown at one receptor.
struct Waiting {
    lane: usize,
    registers: ReceptorRegisters,
    rest: List,
}

/// Where a routine has the number of a receptor's spikes that are still to be taken, and the weight of the next.
#[derive(Clone, Copy)]
pub struct ReceptorRegisters {
    pub left: usize,
    pub weight: usize,
}

impl OrderedArrivals {
    /// Takes the ordered spikes from the `sums` of so many `neurons`, and adds the `count` of the weight 1 there for each.
    pub fn begin(&mut self, sums: &mut Sums, neurons: usize, count: i64) {
        self.neurons = neurons;
        for receptor in 0..sums.ordered.len() {
            if sums.ordered[receptor].is_empty() {
                continue;
            }
            let mut spikes = std::mem::take(&mut sums.ordered[receptor]);
            self.lists.resize(self.lists.len().max(sums.ordered.len() * neurons), List::default());
            let counts = sums.of(receptor);
            spikes.visit(|arrivals| {
                for arrival in arrivals {
                    counts[arrival.place()] += count;
                    self.link(receptor * neurons + arrival.place(), arrival.weight());
                }
            });
            spikes.clear();
            sums.ordered[receptor] = spikes;
        }
    }

    #[inline(always)]
    fn link(&mut self, nth: usize, weight: f64) {
        let (list, at) = (&mut self.lists[nth], self.links.len() as u32);
        self.links.push(Link { weight, next: at });
        if list.len == 0 {
            list.first = at;
            self.used.push(nth);
        } else {
            self.links[list.last as usize].next = at;
        }
        (list.last, list.len) = (at, list.len + 1);
    }

    /// Forgets them.
    pub fn end(&mut self) {
        self.links.clear();
        self.used.drain(..).for_each(|nth| self.lists[nth].len = 0);
    }

    /// Lines up the spikes of some `neurons`, each a lane and a place. A receptor that never reads its weight has no `registers`.
    pub fn line_up(
        &mut self,
        neurons: impl Iterator<Item = (usize, u32)>,
        registers: &[Option<ReceptorRegisters>],
    ) {
        self.waiting.clear();
        for (lane, place) in neurons.take_while(|_| !self.links.is_empty()) {
            for (receptor, &registers) in registers.iter().enumerate() {
                if let Some(registers) = registers
                    && let Some(&rest @ List { len: 1.., .. }) =
                        self.lists.get(receptor * self.neurons + place as usize)
                {
                    self.waiting.push(Waiting { lane, registers, rest });
                }
            }
        }
    }

    /// Gives each receptor of those neurons the weight of its next spike. Spikes that were only counted come first.
    #[inline]
    pub fn show_next(&mut self, registers: &mut [Register]) {
        self.waiting.retain_mut(|Waiting { lane, registers: own, rest }| {
            if registers[own.left].0[*lane] as u32 == rest.len {
                let Link { weight, next } = self.links[rest.first as usize];
                registers[own.weight].0[*lane] = weight;
                (rest.first, rest.len) = (next, rest.len - 1);
            }
            rest.len > 0
        });
    }
}
