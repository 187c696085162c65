//! The random numbers of passes and of `on_pre`. Each is keyed by its projection, its pass, its step and the two neurons of its synapse.

use std::ops::Range;

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_equations::Stream;
use ranvier_model::{NeuronId, Seeds, Step};
use ranvier_random::{Key, Purpose};
use ranvier_simd::{self as simd, LANES, dispatch};
use ranvier_wiring::{Listing, SynapseTable};

use super::rows::{Column, column};

/// The keys of one pair of populations.
pub struct PassKeys {
    /// The number of the projection in the model file, and the indices of the two populations.
    path: [u32; 3],
    key: Key,
    /// Where those populations begin.
    first_source: NeuronId,
    first_target: NeuronId,
}

/// What tells the synapses of a batch apart, whichever block has them.
pub struct SynapseNames {
    pub sources: Column<NeuronId>,
    pub targets: Column<NeuronId>,
    /// The slot of each synapse that is not the first between its two neurons, and how many come before it.
    pub repeats: Vec<(usize, u32)>,
}

impl PassKeys {
    /// They still have to be [seeded](Self::seed).
    pub fn new(listing: &Listing) -> Self {
        let (network, projection) = (listing.network, &listing.network.projections[listing.index]);
        Self {
            path: [projection.number, projection.source, projection.target].map(|it| it as u32),
            key: Key::root(listing.seed),
            first_source: network.populations[projection.source].neurons.start,
            first_target: network.populations[projection.target].neurons.start,
        }
    }

    pub fn seed(&mut self, Seeds { seed, trial }: Seeds) {
        let [number, source, target] = self.path;
        let key = Key::root(seed).child(Purpose::SynapsePass, number).child(Purpose::Trial, trial);
        self.key = key.child(Purpose::SourcePopulation, source).child(Purpose::TargetPopulation, target);
    }

    /// The key of one `stream` of numbers in the `nth` pass, in a `step`.
    pub fn of(&self, nth: usize, step: Step, stream: Stream) -> Key {
        let nth = if stream.is_named() { 0 } else { nth };
        let key =
            self.key.child(Purpose::SynapsePass, nth as u32).child(Purpose::EquationNoise, stream.number);
        key.child(Purpose::Interval, stream.ticks.count(step))
    }

    /// Fills some `values` with the numbers that [`SynapseNames::draw`] gives to these `synapses` of one `source`.
    pub fn draw_in_row(
        &self,
        key: Key,
        table: &SynapseTable,
        (source, synapses): (NeuronId, Range<usize>),
        values: &mut [f64],
    ) {
        let first = table.row(source).start;
        for (number, value) in synapses.zip(values) {
            let place = table.place(number);
            let key = match (first..number).rev().take_while(|&it| table.place(it) == place).count() {
                0 => key,
                earlier => key.child(Purpose::Attempt, earlier as u32),
            };
            let target = table.neurons.start + place as u32;
            *value = uniform(key.mixed([source - self.first_source, target - self.first_target]));
        }
    }
}

impl Default for SynapseNames {
    fn default() -> Self {
        Self { sources: column(), targets: column(), repeats: Vec::new() }
    }
}

impl SynapseNames {
    /// Gives each of the first `len` slots of some `values` a number strictly between 0 and 1, from a `key` of these `keys`.
    pub fn draw(&self, level: Level, (keys, key): (&PassKeys, Key), len: usize, values: &mut [f64]) {
        dispatch!(level, simd => for at in (0..len).step_by(LANES) {
            let sources = simd::load(simd, &self.sources[..], at) - keys.first_source;
            let targets = simd::load(simd, &self.targets[..], at) - keys.first_target;
            let [high, low] = key.mixed([sources, targets]);
            let (high, low) = (high.to_array(), low.to_array());
            for (lane, value) in values[at..at + LANES].iter_mut().enumerate() {
                *value = uniform([high[lane], low[lane]]);
            }
        });
        for &(slot, earlier) in &self.repeats {
            let pair = [self.sources[slot] - keys.first_source, self.targets[slot] - keys.first_target];
            values[slot] = uniform(key.child(Purpose::Attempt, earlier).mixed(pair));
        }
    }
}

/// A rule may prune with a probability far below 2⁻³² a step, so a number takes 52 bits of two words.
#[inline(always)]
fn uniform([high, low]: [u32; 2]) -> f64 {
    let fraction = u64::from(high) << 20 | u64::from(low >> 12);
    f64::from_bits(1f64.to_bits() | fraction) - (1.0 - f64::EPSILON / 2.0)
}
