//! What a tile's synapses are, in plain scalar code. The vector kernels are tested against this, and an engine
//! for other hardware has to give the same bits.

use ranvier_random::{Key, below};

use super::rule::TargetRule;
use super::tile::Tile;
use crate::batch::TileSynapse;
use crate::entry::TARGET_MASK;
use crate::old;

impl Tile {
    /// All synapses of one source.
    pub fn defined_synapses(&self, source: u32) -> Vec<TileSynapse> {
        let mut synapses = Vec::new();
        for band in 0..self.bands().shares.len() as u32 {
            let numbers =
                self.lengths.numbers(source, band).filter(|&number| self.belongs_to(source, number));
            synapses.extend(numbers.map(|number| self.defined_synapse(source, band, number)));
        }
        synapses.retain(|synapse| {
            let is_autapse = self.own_sources.of(synapse.entry & TARGET_MASK) == Some(source);
            !(self.rejects_autapses && is_autapse || self.repeats.contains(synapse.number as usize))
        });
        synapses.extend(self.replacements.iter().filter(|synapse| synapse.source == source));
        synapses
    }

    fn words(&self, key: Key, counter: [u32; 2]) -> [u32; 2] {
        old::words(self.tiling().is_old, key, counter)
    }

    /// The target of one synapse, unless its random word decides.
    pub(super) fn defined_target(&self, source: u32, number: u32) -> Option<u32> {
        let (times, key) = match self.tiling().rule.targets {
            TargetRule::Uniform => return None,
            TargetRule::InOrder => return Some(number),
            TargetRule::Diagonal => return Some(source - self.targets.start),
            TargetRule::Distinct => (1, self.words(self.order.key, [source, 0])),
            TargetRule::Slots(slots) => (slots, self.order.tile_key),
        };
        Some(match self.tiling().is_old {
            true => old::shuffled_target(self.width(), times, key, number),
            false => self.order.shuffle.at(key, number) % self.width(),
        })
    }

    /// Whether a synapse of the source's group is the source's own.
    fn belongs_to(&self, source: u32, number: u32) -> bool {
        let group = 1 << self.lengths.group_bits();
        let first = source / group * group;
        let members = group.min(self.tiling().sources - first);
        source == first + below(self.words(self.member_key(), [number, 0])[0], members)
    }

    fn defined_synapse(&self, source: u32, band: u32, number: u32) -> TileSynapse {
        let rest_delays = self.shared.rest_delays.as_ref().filter(|_| band == self.bands().singles);
        // A counter gives two words. Unless a synapse needs the second for its delay, two synapses share a counter.
        let [word, delay_word] = match rest_delays.is_some() && self.value_keys.delay.is_none() {
            true => self.words(self.key, [source, number]),
            false => [self.words(self.key, [source, number | 1])[number as usize % 2], 0],
        };
        // The word times the width: the high half is a target, and the low half is still random.
        let product = u64::from(word) * u64::from(self.width());
        let (target, weight_bits) = match self.defined_target(source, number) {
            Some(target) => (target, word),
            None => ((product >> 32) as u32, product as u32),
        };
        let keys = &self.value_keys;
        let (weight_bits, delay_word) =
            (keys.weight_bits(word, weight_bits), keys.delay_word(word, delay_word));
        let delay = rest_delays.map_or(self.bands().delays.start() + band, |delays| delays.draw(delay_word));
        TileSynapse { source, number, delay, entry: weight_bits & !TARGET_MASK | target }
    }
}
