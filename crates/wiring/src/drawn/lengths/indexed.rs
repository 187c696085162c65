//! Row lengths that depend on each other, and so are drawn once and kept in an index.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::{Level, u32x16};
use ranvier_random::{Alias, Key, MultinomialSplitter, Pmf, Purpose, below};
use ranvier_simd::{self as simd, LANES, dispatch};

use crate::constants::{STRIP, STRIP_SHORTFALL};
use crate::drawn::{Executor, Task, Tiling};
use crate::row_index::RowIndex;

/// How the drawing of fixed out-degrees is cut up. That bounds its working memory, and changes no synapse.
const SOURCES_IN_A_TASK: u32 = 2048;
const TASKS_AT_ONCE: usize = 64;

/// Each of exactly `total` synapses has any source. The index has a row for each group of sources.
pub fn multinomial(level: Level, key: Key, tiling: &Tiling, total: u64) -> RowIndex {
    let (sources, group) = (tiling.sources, 1 << tiling.group_bits());
    let mut index = RowIndex::new(sources.div_ceil(group), total as f64);
    let strips = 0..sources.div_ceil(STRIP);
    let places_before = |strip: u32| strip.saturating_mul(STRIP).min(sources).into();
    let splitter = MultinomialSplitter { places_before, replace: true };
    splitter.split(key, total, strips.clone(), &strips, &mut |strip, count| {
        let first = strip * STRIP;
        let counts =
            strip_counts(level, key.child(Purpose::Strip, strip), count as u32, STRIP.min(sources - first));
        let lengths: Vec<u32> = counts.chunks(group as usize).map(|group| group.iter().sum()).collect();
        index.extend(first / group, &lengths);
    });
    index
}

/// Poisson counts are multinomial once their sum is known. So draw them with a sum that falls a
/// little short, one table lookup a source, and place only the remainder one by one.
fn strip_counts(level: Level, key: Key, total: u32, sources: u32) -> Vec<u32> {
    let mean = (f64::from(total) - STRIP_SHORTFALL * f64::from(total).sqrt()).max(0.0) / f64::from(sources);
    let alias = Alias::new(&[Pmf::poisson(mean)]);
    let attempt = |attempt| {
        let mut counts = vec![0; (sources as usize).next_multiple_of(Key::FILL)];
        dispatch!(level, simd => {
            key.child(Purpose::Attempt, attempt).fill(simd, 0, 0, &mut counts);
            alias.draw(simd, 0, &mut counts);
        });
        counts.truncate(sources as usize);
        Some((total.checked_sub(counts.iter().sum())?, counts))
    };
    let (remainder, mut counts) = (0..).find_map(attempt).expect("some attempt falls short");
    for synapse in 0..remainder {
        counts[below(key.words([synapse, 0])[0], sources) as usize] += 1;
    }
    counts
}

/// Exactly `total` different pairs of a source and one of `targets`.
pub fn hypergeometric(key: Key, tiling: &Tiling, targets: Range<u32>, total: u64) -> RowIndex {
    let mut index = RowIndex::new(tiling.sources, total as f64);
    let [earlier, through] = [targets.start, targets.end].map(|target| tiling.overlap.before_target(target));
    let places_before = |source: u32| {
        let autapses = tiling.overlap.before_source(source).clamp(earlier, through) - earlier;
        u64::from(source) * targets.len() as u64 - u64::from(autapses)
    };
    let (splitter, sources) = (MultinomialSplitter { places_before, replace: false }, 0..tiling.sources);
    splitter.split(key, total, sources.clone(), &sources, &mut |source, count| {
        index.extend(source, &[count as u32])
    });
    index
}

/// Each source has exactly `outdegree` synapses. Gives the index of each of `tiles`.
///
/// This goes through the sources once however many tiles are wanted, so ask for them all together. It hands the work
/// to the `executor` in parts.
pub fn per_source(
    level: Level,
    key: Key,
    tiling: &Tiling,
    tiles: Range<u32>,
    allow_multapses: bool,
    outdegree: u32,
    executor: Executor,
) -> Vec<RowIndex> {
    // For each tile, those of some sources that have synapses there, and how many.
    let rows_of = |sources: Range<u32>| {
        if allow_multapses && outdegree <= tiling.numerics.most_dealt_singly * tiling.all().end.ilog2() {
            return deal_singly(level, key.child(Purpose::Counts, 0), tiling, &tiles, outdegree, sources);
        }
        let mut rows = vec![Vec::new(); tiles.len()];
        for source in sources {
            let itself = tiling.overlap.as_target(source);
            let places_before = |tile| {
                let targets = tiling.targets_before(tile);
                u64::from(targets) - u64::from(itself.is_some_and(|itself| itself < targets))
            };
            let splitter = MultinomialSplitter { places_before, replace: allow_multapses };
            let mut note = |tile, count| rows[(tile - tiles.start) as usize].push((source, count as u32));
            splitter.split(
                key.child(Purpose::Source, source),
                outdegree.into(),
                tiling.all(),
                &tiles,
                &mut note,
            );
        }
        rows
    };
    let empty =
        |tile| RowIndex::new(tiling.sources, tiling.mean_indegree * tiling.targets_of(tile).len() as f64);
    let mut indices: Vec<RowIndex> = tiles.clone().map(empty).collect();
    let firsts: Vec<u32> = (0..tiling.sources).step_by(SOURCES_IN_A_TASK as usize).collect();
    for firsts in firsts.chunks(TASKS_AT_ONCE) {
        let mut parts = vec![Vec::new(); firsts.len()];
        let draw = parts.iter_mut().zip(firsts).map(|(part, &first)| -> Task {
            let sources = first..tiling.sources.min(first.saturating_add(SOURCES_IN_A_TASK));
            Box::new(|| *part = rows_of(sources))
        });
        executor(draw.collect());
        let parts = &parts;
        let append = indices.iter_mut().enumerate().map(|(tile, index)| -> Task {
            let rows = parts.iter().flat_map(move |part| &part[tile]);
            Box::new(|| rows.for_each(|&(source, count)| index.extend(source, &[count])))
        });
        executor(append.collect());
    }
    indices
}

/// For each of `tiles`, those of some `sources` that have synapses there, and how many. Each synapse goes to the tile of any target.
fn deal_singly(
    level: Level,
    key: Key,
    tiling: &Tiling,
    tiles: &Range<u32>,
    outdegree: u32,
    sources: Range<u32>,
) -> Vec<Vec<(u32, u32)>> {
    let (degree, width_bits, elsewhere) = (outdegree as usize, tiling.width.ilog2(), tiles.len() as u32);
    let (mut rows, mut counts) = (vec![Vec::new(); tiles.len()], vec![0; tiles.len() + 1]);
    let mut picks = vec![0; degree.next_multiple_of(LANES)];
    dispatch!(level, simd => for source in sources {
        let itself = tiling.overlap.as_target(source);
        let (targets, itself) = (tiling.targets - u32::from(itself.is_some()), itself.unwrap_or(u32::MAX));
        for (nth, picks) in picks.as_chunks_mut::<LANES>().0.iter_mut().enumerate() {
            let [words, _] = key.mixed([u32x16::splat(simd, source), simd::lane_numbers(simd) + (nth * LANES) as u32]);
            for (pick, word) in picks.iter_mut().zip(words.to_array()) {
                let target = below(word, targets);
                *pick = ((target + u32::from(target >= itself)) >> width_bits).wrapping_sub(tiles.start).min(elsewhere);
            }
        }
        // The first pick of each tile moves to the front.
        let mut different = 0;
        for at in 0..degree {
            let tile = picks[at];
            picks[different] = tile;
            different += usize::from(counts[tile as usize] == 0);
            counts[tile as usize] += 1;
        }
        for &tile in &picks[..different] {
            let count = std::mem::take(&mut counts[tile as usize]);
            if let Some(rows) = rows.get_mut(tile as usize) {
                rows.push((source, count));
            }
        }
    });
    rows
}
