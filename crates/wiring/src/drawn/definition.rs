//! What a tile's synapses are, in plain scalar code. The vector kernels are tested against this, and an engine
//! for other hardware has to give the same bits.

use ranvier_random::{Key, below};

use super::rule::TargetRule;
use super::tile::Tile;
use crate::batch::TileSynapse;
use crate::entry::TARGET_MASK;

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
        (self.tiling().numerics.words)(key, counter)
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
        Some((self.tiling().numerics.shuffled_target)([self.width(), times], key, number))
    }

    /// A counter gives two words. This says whether two synapses share one, in the rows that are or are not of the rest.
    pub(super) fn is_paired(&self, is_rest: bool) -> bool {
        let needs_both = is_rest && self.value_keys.delay.is_none();
        !needs_both
            && (self.tiling().rule.targets == TargetRule::Uniform || self.tiling().numerics.always_pairs)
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
        let [word, delay_word] = match self.is_paired(rest_delays.is_some()) {
            true => [self.words(self.key, [source, number | 1])[number as usize % 2], 0],
            false => self.words(self.key, [source, number]),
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
