//! The rules without autapses or without multapses. Those tie a row to the others, so a tile's pairs are
//! drawn all at once and must be stored.

use std::ops::Range;

use ranvier_model::{Projection, Rule};

use super::Tiling;
use crate::random::{Key, Purpose, Shuffle, Urn, below, binomial};

/// Neurons are counted from the start of their population.
pub struct Pair {
    pub source: u32,
    pub target: u32,
    /// For the weight and the delay.
    pub words: [u32; 2],
}

/// The pairs whose targets are both in `tile` and `wanted`, ordered by source.
pub fn draw(projection: &Projection, tiling: &Tiling, tile: u32, wanted: &Range<u32>) -> Vec<Pair> {
    let (all, replace) = (tiling.targets_of(tile), projection.allow_multapses);
    let targets = all.start.max(wanted.start)..all.end.min(wanted.end);
    let barred = |neuron: u32| (!projection.allow_autapses).then_some(neuron);
    let mut pairs = Vec::new();

    if let Rule::FixedOutdegree(outdegree) = projection.rule {
        for source in 0..tiling.sources {
            let key = tiling.key.child(Purpose::Source, source);
            let places_before = |tile| choices(&(0..tiling.targets_before(tile)), barred(source)).into();
            Urn { places_before, replace }.deal(
                key,
                outdegree.into(),
                tiling.all(),
                &(tile..tile + 1),
                &mut |_, count| {
                    let partners = partners(
                        key.child(Purpose::Tile, tile),
                        count as u32,
                        all.clone(),
                        barred(source),
                        replace,
                    );
                    let kept = partners.filter(|(target, _)| targets.contains(target));
                    pairs.extend(kept.map(|(target, words)| Pair { source, target, words }));
                },
            );
        }
        return pairs;
    }

    let sources = choices(&(0..tiling.sources), barred(0));
    let key_of = |target| tiling.key.child(Purpose::Target, target);
    let mut connect = |target: u32, indegree: u64, replace: bool| {
        let partners = partners(key_of(target), indegree as u32, 0..tiling.sources, barred(target), replace);
        pairs.extend(partners.map(|(source, words)| Pair { source, target, words }));
    };
    match projection.rule {
        Rule::FixedTotalNumber(total) => {
            let urn = Urn { places_before: |target| u64::from(target) * u64::from(sources), replace };
            let key = tiling.key.child(Purpose::Counts, 0);
            urn.deal(key, total, 0..tiling.targets, &targets, &mut |target, indegree| {
                connect(target, indegree, replace)
            });
        }
        Rule::FixedIndegree(indegree) => targets.for_each(|target| connect(target, indegree.into(), replace)),
        Rule::PairwiseBernoulli(p) => targets.for_each(|target| {
            connect(
                target,
                binomial(sources.into(), p, &mut key_of(target).child(Purpose::Counts, 0).stream()),
                false,
            );
        }),
        Rule::AllToAll => targets.for_each(|target| connect(target, sources.into(), false)),
        Rule::OneToOne | Rule::FixedOutdegree(_) | Rule::List(_) => {}
    }
    pairs.sort_by_key(|pair| pair.source);
    pairs
}

fn choices(among: &Range<u32>, barred: Option<u32>) -> u32 {
    among.len() as u32 - u32::from(barred.is_some_and(|neuron| among.contains(&neuron)))
}

/// `count` neurons from `among`, never the `barred` one, each with two random words.
fn partners(
    key: Key,
    count: u32,
    among: Range<u32>,
    barred: Option<u32>,
    replace: bool,
) -> impl Iterator<Item = (u32, [u32; 2])> {
    let (choices, barred) = (choices(&among, barred), barred.filter(|neuron| among.contains(neuron)));
    let (shuffle, order) = (Shuffle::new(choices), key.words([0, 2]));
    (0..count).map(move |index| {
        let choice =
            if replace { below(key.words([index, 1])[0], choices) } else { shuffle.at(order, index) };
        let partner = among.start + choice;
        (partner + u32::from(barred.is_some_and(|barred| partner >= barred)), key.words([index, 0]))
    })
}
