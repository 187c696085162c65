//! Rules without autapses or multapses.
//!
//! As in NEST, a forbidden synapse is rejected and another is drawn in its place. The generator rejects
//! synapses as it goes. The replacements are few, so they are found once, at build, and kept in a list.

use std::ops::Range;

use ranvier_model::{Network, Projection};
use ranvier_random::{FeistelPermutation, Purpose, below};

use super::autapses::OwnSources;
use super::generator::TileScratch;
use super::rule::{Redraw, TargetRule};
use super::tile::Tile;
use crate::bands::DelaySampler;
use crate::batch::TileSynapse;
use crate::entry::TARGET_MASK;

impl Tile {
    /// Makes the tile obey the projection's `allow_autapses` and `allow_multapses`.
    pub(super) fn reject_forbidden(
        &mut self,
        network: &Network,
        projection: &Projection,
        scratch: &mut TileScratch,
    ) {
        // The other rules that can forbid multapses take distinct targets, and so never make one.
        let pairs = match self.tiling().rule.targets {
            TargetRule::Slots(indegree) if !projection.allow_multapses => {
                self.replace_repeats(indegree, scratch)
            }
            _ if !matches!(self.own_sources, OwnSources::None) => self.replace_autapses(scratch),
            _ => return,
        };
        let delays = DelaySampler::new(network, projection, self.bands().delays.clone());
        let key = self.key.child(Purpose::Replacement, 0);
        let synapse = |(number, (source, target))| {
            let [weight_bits, delay_word] = self.value_keys.words(key.words([number, 0]));
            TileSynapse {
                source,
                number,
                delay: delays.draw(delay_word),
                entry: weight_bits & !TARGET_MASK | target,
            }
        };
        self.replacements = (0..).zip(pairs).map(synapse).collect();
        self.replacements.sort_unstable();
    }

    /// Shows the synapses of `sources`, and perhaps of their neighbours, in order.
    fn scan(&self, sources: Range<u32>, scratch: &mut TileScratch, mut show: impl FnMut(&TileSynapse, u32)) {
        let mut synapses = Vec::new();
        for sources in self.tiling().source_chunks(sources, self.targets.len()) {
            self.list(sources, scratch, &mut synapses);
            synapses.sort_unstable();
            synapses.drain(..).for_each(|synapse| show(&synapse, synapse.entry & TARGET_MASK));
        }
    }

    /// Gives a source and a target for each autapse that the rule replaces.
    fn replace_autapses(&mut self, scratch: &mut TileScratch) -> Vec<(u32, u32)> {
        let own_sources = || (0..self.width()).filter_map(|target| self.own_sources.of(target));
        let (first, last, mut autapses) = (own_sources().next(), own_sources().next_back(), Vec::new());
        self.scan(first.unwrap_or(0)..last.map_or(0, |last| last + 1), scratch, |synapse, target| {
            autapses.extend(
                (self.own_sources.of(target) == Some(synapse.source)).then_some((synapse.source, target)),
            )
        });
        self.rejects_autapses = true;

        let key = self.key.child(Purpose::Replacement, 1);
        let any_but = |word: u32, count: u32, barred: u32| {
            let choice = below(word, count - 1);
            choice + u32::from(choice >= barred)
        };
        let replace = |(index, &(source, target)): (u32, &(u32, u32))| {
            let ([source_word, target_word], sources) = (key.words([index, 0]), self.tiling().sources);
            match (self.tiling().rule.redraw, &self.own_sources) {
                (Redraw::Nothing, _) => None,
                (Redraw::Source, _) => Some((any_but(source_word, sources, source), target)),
                // A row of distinct targets goes on to the next in its order.
                (Redraw::Target, _) => {
                    let next = self.defined_target(source, self.lengths.numbers(source, 0).end);
                    Some((source, next.unwrap_or_else(|| any_but(target_word, self.width(), target))))
                }
                (Redraw::Both, OwnSources::From(first)) => {
                    let target = below(target_word, self.width());
                    Some((any_but(source_word, sources, first + target), target))
                }
                // Targets that are no sources have one more to choose from, so the pair is drawn as a whole.
                (Redraw::Both, own_sources) => (0..)
                    .map(|attempt| key.words([index, attempt]))
                    .map(|[source_word, target_word]| {
                        (below(source_word, sources), below(target_word, self.width()))
                    })
                    .find(|&(source, target)| own_sources.of(target) != Some(source)),
            }
        };
        let pairs: Vec<_> = (0..).zip(&autapses).filter_map(replace).collect();
        self.synapses -= (autapses.len() - pairs.len()) as u64;
        pairs
    }

    /// For a fixed in-degree without multapses: rejects every synapse that repeats a pair, and gives each
    /// target as many other sources instead.
    fn replace_repeats(&mut self, indegree: u32, scratch: &mut TileScratch) -> Vec<(u32, u32)> {
        let sources = self.tiling().sources;
        let mut repeats = fixedbitset::FixedBitSet::with_capacity(self.synapses as usize);
        let (mut last_sources, mut missing) = (vec![None; self.targets.len()], vec![0; self.targets.len()]);
        self.scan(0..sources, scratch, |synapse, target| {
            let is_repeat = last_sources[target as usize].replace(synapse.source) == Some(synapse.source);
            if is_repeat || self.own_sources.of(target) == Some(synapse.source) {
                repeats.insert(synapse.number as usize);
                missing[target as usize] += 1;
            }
        });
        self.repeats = repeats;

        // Each target picks its new sources by their rank among those that it does not have yet.
        let candidates = |target| sources - u32::from(self.own_sources.of(target).is_some());
        let pick = |(target, &missing): (u32, &u32)| {
            let order = FeistelPermutation::new(candidates(target) - (indegree - missing));
            let key = self.key.child(Purpose::Replacement, 1).words([target, 0]);
            let mut ranks: Vec<u32> = (0..missing).map(|index| order.at(key, index)).collect();
            ranks.sort_unstable_by(|a, b| b.cmp(a));
            NewSources { ranks, passed: 0, found: Vec::new() }
        };
        let mut picks: Vec<NewSources> = (0..).zip(&missing).map(pick).collect();
        // Without autapses the candidates are numbered as if the target itself were not there.
        let is_past_itself = |candidate: u32, target: u32| {
            u32::from(self.own_sources.of(target).is_some_and(|own| candidate >= own))
        };
        self.scan(0..sources, scratch, |synapse, target| {
            picks[target as usize].pass(synapse.source - is_past_itself(synapse.source, target));
        });
        let mut pairs = Vec::new();
        for (target, mut pick) in (0..).zip(picks) {
            pick.pass(candidates(target));
            pairs.extend(
                pick.found
                    .into_iter()
                    .map(|candidate| (candidate + is_past_itself(candidate, target), target)),
            );
        }
        pairs
    }
}

/// Turns ranks among the free candidates into candidates, as the taken ones go by in ascending order.
struct NewSources {
    /// Descending.
    ranks: Vec<u32>,
    passed: u32,
    found: Vec<u32>,
}

impl NewSources {
    fn pass(&mut self, taken: u32) {
        while let Some(rank) = self.ranks.pop_if(|rank| *rank + self.passed < taken) {
            self.found.push(rank + self.passed);
        }
        self.passed += 1;
    }
}
