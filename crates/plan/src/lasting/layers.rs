//! Layouts that are even in every phase of a run.
//!
//! Groups whose work rises and falls together form a layer, and each layer is cut among all ranks of its pool by itself:
//!
//! ```text
//! hot first    | rank 0 | rank 1 | rank 2 | rank 3 |
//! hot later    | rank 1 | rank 2 | rank 3 | rank 0 |
//! steady       |     rank 2     |     rank 3     |     rank 0     |     rank 1     |
//! ```
//!
//! That evens out the memory too. The price is that those machines are in lock step.

use std::collections::{BTreeMap, BTreeSet};

use super::RunForecaster;
use crate::forecast::Bin;
use crate::placement::Layout;
use crate::search::Cutter;

/// A group counts as hot if its work rises by the first factor, and as warm if by the second.
const RISES: [f64; 2] = [2.2, 1.25];
/// A rise by less than this share of all work is not worth a layer.
const LEAST_SHARE: f64 = 0.01;
/// A plan has a segment for each layer and rank.
const MOST_LAYERS: usize = 24;
/// Each of those saves the traces of its sources again. That may make a commit so many times as large.
const MOST_GROWTH: f64 = 1.1;

impl RunForecaster<'_> {
    /// One for each way of pooling the machines and of layering a pool's groups. The ranks keep what they hold, as far as
    /// that is even.
    pub(super) fn layered(&self) -> Vec<Layout> {
        let layout = |pools: &[Bin], layers: &[Vec<usize>]| {
            let segments = pools.iter().flat_map(|pool| {
                let own = |layer: &Vec<usize>| {
                    Vec::from_iter(pool.groups.iter().copied().filter(|it| layer.binary_search(it).is_ok()))
                };
                let layers = Vec::from_iter(layers.iter().map(own).filter(|groups| !groups.is_empty()));
                let count = layers.len();
                layers.into_iter().enumerate().flat_map(move |(nth, groups)| {
                    let mut bin = Bin { machines: pool.machines.clone(), groups };
                    if self.held.is_empty() {
                        // The ends of lines often have no plastic synapses, and should not all fall to one machine.
                        bin.machines.rotate_left(nth * pool.machines.len() / count);
                    }
                    Cutter(&self.mean).refine(&bin, self.held, 0.0)
                })
            });
            self.layout(segments.collect())
        };
        let lines = self.mean.lines.iter().flat_map(|line| line.pieces(line.whole()));
        let least_bytes = lines.map(|piece| self.burdens.of(piece).state_bytes).sum::<f64>();
        let bytes = |layout: &Layout| {
            self.burdens_by_rank(&Vec::from_iter(layout.segments()))
                .iter()
                .map(|it| it.state_bytes)
                .sum::<f64>()
        };
        let (poolings, layerings) = (self.poolings(), self.layerings());
        let ways = Vec::from_iter(
            poolings.iter().flat_map(|pools| layerings.iter().map(move |layers| (pools, layers))),
        );
        let layouts = self.map(&ways, |(pools, layers)| {
            Some(layout(pools, layers)).filter(|it| bytes(it) <= MOST_GROWTH * least_bytes)
        });
        layouts.into_iter().flatten().collect()
    }

    /// The groups of each layer: with one layer, with more for the hot groups and for the warm ones, and with one for each.
    pub(super) fn layerings(&self) -> BTreeSet<Vec<Vec<usize>>> {
        let groups = self.mean.groups.len();
        let each = (groups <= MOST_LAYERS).then(|| (0..groups).map(|group| vec![group]).collect());
        (0..=RISES.len()).map(|kinds| self.layers(kinds)).chain(each).collect()
    }

    /// The groups of each layer, if so many `kinds` of rise are told apart.
    fn layers(&self, kinds: usize) -> Vec<Vec<usize>> {
        let (mean, mut layers) = (&self.mean, BTreeMap::<_, Vec<usize>>::new());
        let all_s: f64 =
            mean.lines.iter().enumerate().map(|(group, line)| mean.work_s(group, &line.whole())).sum();
        for (group, line) in mean.lines.iter().enumerate() {
            let works_s = || self.phases.iter().map(|(_, phase)| phase.work_s(group, &line.whole()));
            let least_s = works_s().fold(f64::INFINITY, f64::min);
            let peak = works_s().enumerate().max_by(|a, b| a.1.total_cmp(&b.1));
            let layer = peak.filter(|(_, most_s)| most_s - least_s > LEAST_SHARE * all_s).and_then(
                |(phase, most_s)| {
                    Some((phase, RISES[..kinds].iter().position(|rise| most_s > rise * least_s)?))
                },
            );
            layers.entry(layer).or_default().push(group);
        }
        layers.into_values().collect()
    }
}
