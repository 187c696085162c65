//! How a projection is cut into rows: its targets into tiles, and its delays into bands.
//!
//! The cuts follow from the model alone. A row is a pure function of (seed, projection, tile, source, band),
//! so the owner of any neurons can draw just the tiles that hold them.

use std::ops::Range;

use ranvier_model::{Network, Overlap, Projection};

use super::rule::{LengthRule, RuleDescriptor};
use crate::bands::Bands;
use crate::constants::{
    LARGEST_GROUP, LEAST_MEAN_ROW, MOST_MEAN_BAND, MOST_NEURONS, MOST_SYNAPSES, NARROWEST_TILE, SMALL_INDEX,
    WANTED_MEAN_ROW,
};
use crate::old::Numerics;

/// It is the same for all pairs of populations that one rule joins.
#[derive(Clone)]
pub struct Tiling {
    /// How the rows are drawn.
    pub rule: RuleDescriptor,
    /// How many sources the rule has.
    pub sources: u32,
    /// How many targets the rule has.
    pub targets: u32,
    /// The neurons that may not connect to themselves.
    pub overlap: Overlap,
    /// The mean number of synapses on a target.
    pub mean_indegree: f64,
    /// A power of two. The last tile may be narrower.
    pub width: u32,
    /// The bands of delays.
    pub bands: Bands,
    pub(crate) numerics: &'static Numerics,
}

impl Tiling {
    /// `None` unless its wiring is [drawn](crate::Wiring::Drawn).
    pub fn of(network: &Network, projection: &Projection) -> Option<Self> {
        let rule = RuleDescriptor::of(network, projection)?;
        let ends = network.ends(projection);
        let (sources, targets) = (ends.sources.size, ends.targets.size);
        // Each block that a tile lies on draws all of it. So where targets are scattered, tiles have fewer.
        let widest = f64::from(MOST_NEURONS) * f64::from(targets) / f64::from(ends.targets.spread);
        let mean_indegree = network.synapses_of_rule(projection) / f64::from(targets);
        let density = mean_indegree / f64::from(sources);
        let numerics = Numerics::of(projection);
        let narrowest = (WANTED_MEAN_ROW / density).clamp(NARROWEST_TILE, numerics.cheap_width);
        let width_for = |mean_row: f64| {
            let width = (mean_row / density).min(widest).max(narrowest).min(MOST_SYNAPSES / mean_indegree);
            (width as u32).min(MOST_NEURONS).next_power_of_two()
        };
        let whole = || (width_for(LEAST_MEAN_ROW), Bands::whole(network, projection));
        let banded = || {
            let delays = Bands::common_delays(network, projection);
            let width = width_for(LEAST_MEAN_ROW.max(numerics.wanted_mean_band * delays));
            let mean_row = density * f64::from(width.min(targets));
            let bands =
                (mean_row <= MOST_MEAN_BAND * delays).then(|| Bands::split(network, projection, mean_row))?;
            (bands.singles > 0).then_some((width, bands))
        };
        // Bands cut the rows by delay, so the pairs would follow the distribution of the delays.
        let may_split = rule.splits_by_delay() && !projection.value_streams.contains_key("delay");
        let (width, bands) = may_split.then(banded).flatten().unwrap_or_else(whole);
        Some(Self { rule, sources, targets, overlap: ends.overlap, mean_indegree, width, bands, numerics })
    }

    /// Whether drawing one tile takes nearly as long as drawing all, since each source deals its synapses out to them.
    pub fn draws_tiles_together(&self) -> bool {
        matches!(self.rule.lengths, LengthRule::PerSource(_))
    }

    /// The numbers of all tiles.
    pub fn all(&self) -> Range<u32> {
        self.covering(&(0..self.targets))
    }

    /// The tiles that hold any of `targets`.
    pub fn covering(&self, targets: &Range<u32>) -> Range<u32> {
        targets.start / self.width..targets.end.div_ceil(self.width)
    }

    /// How many targets the tiles before this one have.
    pub fn targets_before(&self, tile: u32) -> u32 {
        tile.saturating_mul(self.width).min(self.targets)
    }

    /// The positions of a tile's targets.
    pub fn targets_of(&self, tile: u32) -> Range<u32> {
        self.targets_before(tile)..self.targets_before(tile + 1)
    }

    /// How many pairs of a source and one of the targets before a tile may be joined.
    pub fn pairs_before(&self, tile: u32) -> u64 {
        let targets = self.targets_before(tile);
        u64::from(targets) * u64::from(self.sources) - u64::from(self.overlap.before_target(targets))
    }

    /// The mean number of synapses in a tile, if each pair that may be joined is as likely to have one.
    pub fn mean_synapses(&self, tile: u32) -> f64 {
        if !(1..self.targets).contains(&self.overlap.size()) {
            return self.mean_indegree * self.targets_of(tile).len() as f64;
        }
        let pairs = self.pairs_before(tile + 1) - self.pairs_before(tile);
        self.mean_indegree * f64::from(self.targets) * pairs as f64 / self.pairs_before(self.all().end) as f64
    }

    /// The mean number of synapses that a source has on this many targets.
    pub fn mean_row(&self, targets: usize) -> f64 {
        self.mean_indegree * targets as f64 / f64::from(self.sources)
    }

    /// Covers `sources` with ranges that cut no group, and whose synapses on this many targets fit in cache.
    pub fn source_chunks(
        &self,
        sources: Range<u32>,
        targets: usize,
    ) -> impl Iterator<Item = Range<u32>> + use<> {
        let group = 1 << self.group_bits();
        let len = ((8192.0 / self.mean_row(targets)) as u32).clamp(group, LARGEST_GROUP).next_power_of_two();
        let end =
            sources.end.checked_next_multiple_of(group).map_or(self.sources, |end| end.min(self.sources));
        (sources.start / group * group..end)
            .step_by(len as usize)
            .map(move |first| first..end.min(first.saturating_add(len)))
    }

    /// Where sources are too many to index one by one, 2 to this power share an entry of a tile's index.
    /// The index then grows with the tile's synapses, and not with the size of the network.
    pub fn group_bits(&self) -> u32 {
        let for_synapses = LEAST_MEAN_ROW / 2.0 / self.mean_row(self.width.min(self.targets) as usize);
        let for_sources = self.sources.div_ceil(SMALL_INDEX);
        (for_synapses.ceil() as u32).min(for_sources).min(LARGEST_GROUP).next_power_of_two().ilog2()
    }
}
