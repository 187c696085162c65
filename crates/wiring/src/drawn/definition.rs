//! What a tile's synapses are, in plain scalar code. The vector kernels are tested against this, and an engine
//! for other hardware has to give the same bits.

use ranvier_random::below;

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

    /// Whether a synapse of the source's group is the source's own.
    fn belongs_to(&self, source: u32, number: u32) -> bool {
        let group = 1 << self.lengths.group_bits();
        let first = source / group * group;
        let members = group.min(self.tiling().sources - first);
        source == first + below(self.member_key().words([number, 0])[0], members)
    }

    fn defined_synapse(&self, source: u32, band: u32, number: u32) -> TileSynapse {
        let rest_delays = self.shared.rest_delays.as_ref().filter(|_| band == self.bands().singles);
        // A counter gives two words. Unless a synapse needs the second for its delay, two synapses share a counter.
        let [word, delay_word] = match rest_delays.is_some() && self.value_keys.delay.is_none() {
            true => self.key.words([source, number]),
            false => [self.key.words([source, number | 1])[number as usize % 2], 0],
        };
        // The word times the width: the high half is a target, and the low half is still random.
        let product = u64::from(word) * u64::from(self.width());
        let (target, weight_bits) = match self.sampler.target(source, number) {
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
