//! How many synapses each source has in each tile. These alone make the rules' totals exact.

use std::ops::Range;

use fearless_simd::{Level, dispatch};
use ranvier_model::Rule;

use super::{Rows, Tiling};
use crate::random::{Alias, Key, Pmf, Purpose, Urn, below};

/// Sources are dealt their synapses in strips of this many, whose counts stay in cache.
const STRIP: u32 = 1 << 15;

/// The rows of each of `tiles`.
pub fn draw(level: Level, rule: &Rule, tiling: &Tiling, tiles: Range<u32>) -> Vec<Rows> {
    let width = |tile| tiling.targets_of(tile).len() as u32;
    let empty = |tile| Rows::new(tiling.sources, tiling.mean_indegree * f64::from(width(tile)));
    let mut rows: Vec<Rows> = tiles.clone().map(empty).collect();
    let among_tiles = Urn { places_before: |tile| tiling.targets_before(tile).into(), replace: true };
    let mut lengths = Lengths { level, tiling, room: Vec::new() };
    match *rule {
        Rule::FixedTotalNumber(total) => {
            among_tiles.deal(
                tiling.key.child(Purpose::Counts, 0),
                total,
                tiling.all(),
                &tiles,
                &mut |tile, count| {
                    lengths.sharing(count, tile, &mut rows[(tile - tiles.start) as usize]);
                },
            );
        }
        Rule::FixedOutdegree(outdegree) => {
            for source in 0..tiling.sources {
                let key = tiling.key.child(Purpose::Source, source);
                among_tiles.deal(key, outdegree.into(), tiling.all(), &tiles, &mut |tile, count| {
                    rows[(tile - tiles.start) as usize].extend(source, &[count as u32]);
                });
            }
        }
        Rule::FixedIndegree(indegree) => tiles.zip(&mut rows).for_each(|(tile, rows)| {
            lengths.sharing(u64::from(indegree) * u64::from(width(tile)), tile, rows);
        }),
        Rule::PairwiseBernoulli(p) => tiles.zip(&mut rows).for_each(|(tile, rows)| {
            lengths.independent(&Pmf::binomial(width(tile).into(), p), tile, rows);
        }),
        Rule::AllToAll => tiles.zip(&mut rows).for_each(|(tile, rows)| {
            rows.extend(0, &vec![width(tile); tiling.sources as usize]);
        }),
        Rule::OneToOne => tiles.zip(&mut rows).for_each(|(tile, rows)| {
            rows.extend(tiling.targets_before(tile), &vec![1; width(tile) as usize]);
        }),
        Rule::List(_) => unreachable!("lists are read, not drawn"),
    }
    rows
}

struct Lengths<'a> {
    level: Level,
    tiling: &'a Tiling,
    room: Vec<u32>,
}

impl Lengths<'_> {
    /// Each source's length is its own draw from `pmf`.
    fn independent(&mut self, pmf: &Pmf, tile: u32, rows: &mut Rows) {
        let (alias, key) = (Alias::new(pmf), self.tiling.key_of(tile, Purpose::Counts));
        for first in (0..self.tiling.sources).step_by(STRIP as usize) {
            let sources = STRIP.min(self.tiling.sources - first);
            rows.extend(first, self.counts(&alias, key.child(Purpose::Strip, first / STRIP), sources));
        }
    }

    /// Each of exactly `total` synapses has a source drawn uniformly.
    fn sharing(&mut self, total: u64, tile: u32, rows: &mut Rows) {
        let (sources, key) = (self.tiling.sources, self.tiling.key_of(tile, Purpose::Counts));
        let strips = 0..sources.div_ceil(STRIP);
        let urn = Urn {
            places_before: |strip: u32| strip.saturating_mul(STRIP).min(sources).into(),
            replace: true,
        };
        urn.deal(key, total, strips.clone(), &strips, &mut |strip, count| {
            let first = strip * STRIP;
            self.multinomial(key.child(Purpose::Strip, strip), count as u32, STRIP.min(sources - first));
            rows.extend(first, &self.room);
        });
    }

    /// Poisson counts are multinomial once their sum is known. So draw them with a sum that falls a
    /// little short, one table lookup a source, and place only the remainder one by one.
    fn multinomial(&mut self, key: Key, total: u32, sources: u32) {
        let mean = (f64::from(total) - 3.0 * f64::from(total).sqrt()).max(0.0) / f64::from(sources);
        let alias = Alias::new(&Pmf::poisson(mean));
        let remainder = (0..).find_map(|attempt| {
            total.checked_sub(self.counts(&alias, key.child(Purpose::Attempt, attempt), sources).iter().sum())
        });
        for synapse in 0..remainder.expect("some attempt falls short") {
            self.room[below(key.words([synapse, 0])[0], sources) as usize] += 1;
        }
    }

    fn counts(&mut self, alias: &Alias, key: Key, sources: u32) -> &[u32] {
        self.room.resize((sources as usize).next_multiple_of(Key::FILL), 0);
        dispatch!(self.level, simd => {
            key.fill(simd, 0, 0, &mut self.room);
            alias.draw(simd, &mut self.room);
        });
        self.room.truncate(sources as usize);
        &self.room
    }
}
