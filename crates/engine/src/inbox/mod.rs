//! Where a block's input waits for its step.
//!
//! An event is either added at once to a ring of sums, one slot for each coming step, or put in a
//! bucket and added when its step comes. The ring is quicker while it stays in cache. Sums are
//! integers, so both give the same bits.

mod buckets;
mod events;
mod spill;
mod weights;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::{Step, Value};

pub use buckets::Buckets;
pub use events::Events;
use spill::Spill;
pub use weights::{Quantum, Weights, coarsest_quantum};

use crate::simd::{self, WIDE, Wide, wide};

/// A bucket that takes this many times the room of its sums is turned into them, which bounds a burst's memory.
pub const MOST_ENTRIES_PER_SUM: usize = 8;

/// The way in for all projections with one distribution of weights and one route.
#[derive(Clone, Copy, PartialEq)]
pub struct Gate {
    pub weight: Value,
    pub through_ring: bool,
    /// How many steps ahead its events can be due.
    pub reach: Step,
}

pub struct Inbox {
    ports: Vec<Port>,
    layout: Layout,
    /// A power of two of slots, or none.
    ring: Vec<i64>,
    slots: u32,
    spill: Spill,
}

struct Port {
    weights: Weights,
    buckets: Option<Buckets>,
}

/// A slot has a sum for each neuron, and then as many for inhibition if that has a channel of its own.
#[derive(Clone, Copy)]
struct Layout {
    size: u32,
    inhibitory_offset: u32,
}

impl Layout {
    fn sums(self) -> u32 {
        self.size + self.inhibitory_offset
    }
}

impl Inbox {
    /// The ports are numbered like `gates`. No event is due more than `reach` steps ahead.
    pub fn new(size: u32, channels: u32, quantum: Quantum, gates: &[Gate], reach: Step) -> Self {
        let layout = Layout { size, inhibitory_offset: size * (channels - 1) };
        let port = |gate: &Gate| Port {
            weights: Weights::new(&gate.weight, quantum),
            buckets: (!gate.through_ring)
                .then(|| Buckets::new(gate.reach, MOST_ENTRIES_PER_SUM * layout.sums() as usize)),
        };
        let slots = Self::ring_slots(gates);
        let ring = vec![0; slots as usize * layout.sums() as usize];
        Self {
            ports: gates.iter().map(port).collect(),
            layout,
            ring,
            slots,
            spill: Spill::new(reach, layout.sums() as usize),
        }
    }

    pub fn ring_slots(gates: &[Gate]) -> u32 {
        let reach = gates.iter().filter(|gate| gate.through_ring).map(|gate| gate.reach).max();
        reach.map_or(0, u32::next_power_of_two)
    }

    /// The number of neurons.
    pub fn size(&self) -> u32 {
        self.layout.size
    }

    /// A port's buckets, if it has any. The next [`Self::post`] there sees to those that get overfull.
    pub fn buckets(&mut self, port: usize) -> Option<&mut Buckets> {
        self.ports[port].buckets.as_mut()
    }

    #[inline(always)]
    pub fn post<S: Simd>(&mut self, simd: S, port: usize, events: &mut Events) {
        let Port { weights, buckets } = &mut self.ports[port];
        let Some(buckets) = buckets else {
            let (last_slot, slot_len) = (self.slots - 1, self.layout.sums());
            for at in (0..events.len).step_by(WIDE) {
                let sums = unpack(
                    weights,
                    self.layout,
                    simd::load_wide(simd, &events.entries[..], at),
                    &mut events.counts[at..],
                );
                let steps = simd::load_wide(simd, &events.steps[..], at);
                simd::store_wide(
                    wide!(|i| (steps[i] & last_slot) * slot_len + sums[i]),
                    &mut events.steps[..],
                    at,
                );
            }
            return accumulate(&mut self.ring, &events.steps[..events.len], &events.counts[..]);
        };
        buckets.append(&events.entries[..events.len], &events.steps[..]);
        while let Some(step) = buckets.overfull.pop() {
            drain(simd, weights, self.layout, buckets, step, self.spill.sums(step), events);
        }
    }

    /// Posts one event of any weight.
    #[inline]
    pub fn add(&mut self, step: Step, target: u16, amount: i64) {
        let channel = if amount < 0 { self.layout.inhibitory_offset } else { 0 };
        self.spill.sums(step)[usize::from(target) + channel as usize] += amount;
    }

    /// All the input for `step`. The caller leaves zeros in its place.
    /// Without a ring it is summed in `spare`, which the thread's other blocks keep in its cache.
    #[inline(always)]
    pub fn collect<'a, S: Simd>(
        &'a mut self,
        simd: S,
        step: Step,
        room: &mut Events,
        spare: &'a mut Vec<i64>,
    ) -> &'a mut [i64] {
        let len = self.layout.sums() as usize;
        let sums = if self.slots == 0 {
            spare.resize(spare.len().max(len), 0);
            &mut spare[..len]
        } else {
            &mut self.ring[(step & (self.slots - 1)) as usize * len..][..len]
        };
        self.spill.move_into(step, sums);
        for port in &mut self.ports {
            if let Some(buckets) = &mut port.buckets {
                drain(simd, &port.weights, self.layout, buckets, step, sums, room);
            }
        }
        sums
    }
}

/// Empties a step's bucket into its sums.
#[inline(always)]
fn drain<S: Simd>(
    simd: S,
    weights: &Weights,
    layout: Layout,
    buckets: &mut Buckets,
    step: Step,
    sums: &mut [i64],
    room: &mut Events,
) {
    while let Some((entries, len)) = buckets.pop(step) {
        for at in (0..len).step_by(WIDE) {
            let places = unpack(weights, layout, simd::load_wide(simd, entries, at), &mut room.counts[at..]);
            simd::store_wide(places, &mut room.steps[..], at);
        }
        accumulate(sums, &room.steps[..len], &room.counts[..]);
    }
}

/// Each entry's sum within a slot. Its count of quanta goes to `counts`.
#[inline(always)]
fn unpack<S: Simd>(
    weights: &Weights,
    layout: Layout,
    entries: Wide<u32x16<S>>,
    counts: &mut [i64],
) -> Wide<u32x16<S>> {
    weights.counts(entries, counts);
    let signs = wide!(|i| u32x16::from_fn(entries[0].simd, |lane| (counts[16 * i + lane] >> 63) as u32));
    wide!(|i| (entries[i] & Events::NOWHERE) + (signs[i] & layout.inhibitory_offset))
}

/// Kept out of line: scalar code is quickest here, and inside a kernel it might be vectorised.
#[inline(never)]
fn accumulate(sums: &mut [i64], places: &[u32], counts: &[i64]) {
    places.iter().zip(counts).for_each(|(&place, count)| sums[place as usize] += count);
}
