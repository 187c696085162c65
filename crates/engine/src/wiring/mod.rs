//! A block's incoming synapses, made from the seed without a word to anyone.

mod delivery;
mod lengths;
mod listed;
mod pairs;
mod recipe;
mod rows;
mod tile;
mod tiling;

use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::{Network, NeuronId, Projection, Rule, Step};

pub use delivery::{Scratch, deliver};
pub use listed::Listed;
use recipe::{Recipe, Wanted};
pub use rows::Rows;
pub use tile::Stored;
use tile::{Synapses, Tile};
pub use tiling::{MOST_SYNAPSES, Tiling, WIDEST};

use crate::random::Curve;

/// One projection's synapses onto one block.
pub struct Bundle {
    pub source_population: usize,
    first_source: NeuronId,
    /// The inbox's port for its weights.
    port: usize,
    delays: Curve,
    tiles: Vec<Tile>,
    /// Its share in the projection's count of synapses. Where a drawn tile lies on several blocks,
    /// nobody knows how it divides, so all of it counts for the block with its first target.
    pub counted: u64,
}

/// Whether a projection's synapses can be drawn again at each spike, rather than stored.
pub fn can_be_drawn(projection: &Projection) -> bool {
    projection.allow_autapses && projection.allow_multapses && !matches!(projection.rule, Rule::List(_))
}

/// The longest delay that the engine gives a projection's synapses.
pub fn longest_delay(network: &Network, projection: &Projection) -> Step {
    match projection.rule {
        Rule::List(_) => *network.delay_steps(projection).end(),
        _ => network.round_to_steps(projection.delay_ms.quantile(1.0 - Curve::RAREST)),
    }
}

impl Bundle {
    /// Wires the projection with this `index`, which is no list, onto some `neurons` of its target.
    pub fn new(
        level: Level,
        network: &Network,
        seed: u64,
        index: usize,
        neurons: &Range<NeuronId>,
        store: bool,
        port: usize,
    ) -> Self {
        let (projection, tiling) = (&network.projections[index], Tiling::new(network, seed, index));
        let first = network.populations[projection.target].neurons.start;
        let block = neurons.start - first..neurons.end - first;
        let delays = Curve::new(
            |p| projection.delay_ms.quantile(p) / network.dt_ms + 0.5,
            *network.delay_steps(projection).start() as i32,
            longest_delay(network, projection) as i32,
        );
        let numbers = tiling.covering(&block);
        let mut counted = 0;
        let tiles = if can_be_drawn(projection) {
            let make = |(number, rows): (u32, Rows)| {
                if block.contains(&tiling.targets_before(number)) {
                    counted += u64::from(rows.synapses());
                }
                let tile = Tile {
                    rows,
                    synapses: Synapses::Drawn(Recipe::new(&projection.rule, &tiling, number, &block)),
                };
                let targets = tiling.targets_of(number);
                let kept = (targets.start.max(block.start)..targets.end.min(block.end)).len() as f64
                    / targets.len() as f64;
                if store {
                    tile.store(level, &delays, tiling.sources, block.len() as u32, kept)
                } else {
                    tile
                }
            };
            numbers.clone().zip(lengths::draw(level, &projection.rule, &tiling, numbers)).map(make).collect()
        } else {
            let make = |number| {
                let pairs = pairs::draw(projection, &tiling, number, &block);
                counted += pairs.len() as u64;
                Tile::from_pairs(level, &pairs, &delays, tiling.sources, block.start)
            };
            numbers.map(make).collect()
        };
        let first_source = network.populations[projection.source].neurons.start;
        Self { source_population: projection.source, first_source, port, delays, tiles, counted }
    }

    /// How many synapses are stored.
    pub fn stored(&self) -> u64 {
        let stored = self.tiles.iter().filter(|tile| matches!(tile.synapses, Synapses::Stored(_)));
        stored.map(|tile| u64::from(tile.rows.synapses())).sum()
    }

    /// Shows each stored row's source, entries and delays.
    pub fn each_row(&self, mut show: impl FnMut(NeuronId, &[u32], &[u16])) {
        for tile in &self.tiles {
            let Synapses::Stored(stored) = &tile.synapses else { continue };
            for (source, row) in tile.rows.iter() {
                let row = row.start as usize..row.end as usize;
                show(self.first_source + source, &stored.entries[row.clone()], &stored.delays[row]);
            }
        }
    }
}
