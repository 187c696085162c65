//! A block's incoming synapses, made from the seed without a word to anyone.

mod delivery;
mod lengths;
mod listed;
mod pairs;
mod recipe;
mod rows;
mod stored;
mod tiling;

use std::ops::Range;

use fearless_simd::{Level, Simd};
use ranvier_model::{Network, NeuronId, Projection, Rule, Step};

pub use delivery::{Scratch, deliver};
pub use listed::Listed;
pub use pairs::Pair;
use recipe::{Recipe, Wanted};
pub use rows::Rows;
pub use stored::Stored;
use stored::Writer;
pub use tiling::{MOST_SYNAPSES, Tiling, WIDEST};

use crate::inbox::Events;
use crate::random::{Curve, Delays};

/// One projection's synapses onto one block.
pub struct Bundle {
    pub source_population: usize,
    first_source: NeuronId,
    /// The inbox's port for its weights.
    port: usize,
    delays: Delays,
    sheaves: Vec<Sheaf>,
    /// Its share in the projection's count of synapses. Where a drawn tile lies on several blocks,
    /// nobody knows how it divides, so all of it counts for the block with its first target.
    pub counted: u64,
    /// How many synapses it holds in memory.
    pub stored: u64,
}

/// A drawn tile, or the stored synapses of any number of them.
struct Sheaf {
    rows: Rows,
    synapses: Synapses,
}

enum Synapses {
    Drawn(Recipe),
    Stored(Stored),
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
        let delays = Delays::new(
            &projection.delay_ms,
            network.dt_ms,
            *network.delay_steps(projection).start()..=longest_delay(network, projection),
        );
        let numbers = tiling.covering(&block);
        let mut stored = 0;
        let mut write = |expected: f64, fill: &dyn Fn(&mut Writer)| {
            let mut writer = Writer::new(network, projection, expected);
            fill(&mut writer);
            let (rows, synapses, count) = writer.finish();
            stored += count;
            Sheaf { rows, synapses: Synapses::Stored(synapses) }
        };
        let mut counted = 0;
        let sheaves = if can_be_drawn(projection) {
            let make = |(number, rows): (u32, Rows)| {
                if block.contains(&tiling.targets_before(number)) {
                    counted += u64::from(rows.synapses());
                }
                (rows, Recipe::new(&projection.rule, &tiling, number, &block))
            };
            let tiles: Vec<_> = numbers
                .clone()
                .zip(lengths::draw(level, &projection.rule, &tiling, numbers))
                .map(make)
                .collect();
            let expected = tiling.mean_indegree * block.len() as f64;
            if store {
                // Synapse numbers stay inside 32 bits. The quotient underflows to 0 for a tiny probability.
                let parts = (expected / MOST_SYNAPSES).ceil().max(1.0) as usize;
                let size = block.len() as u32;
                let part = |tiles| {
                    write(expected / parts as f64, &|writer| writer.write_tiles(level, tiles, &delays, size))
                };
                tiles.chunks(tiles.len().div_ceil(parts)).map(part).collect()
            } else {
                tiles
                    .into_iter()
                    .map(|(rows, recipe)| Sheaf { rows, synapses: Synapses::Drawn(recipe) })
                    .collect()
            }
        } else {
            let make = |number| {
                let pairs = pairs::draw(projection, &tiling, number, &block);
                counted += pairs.len() as u64;
                write(pairs.len() as f64, &|writer| writer.write_pairs(level, &pairs, &delays, block.start))
            };
            numbers.map(make).collect()
        };
        let first_source = network.populations[projection.source].neurons.start;
        Self { source_population: projection.source, first_source, port, delays, sheaves, counted, stored }
    }

    /// Shows the stored synapses a source at a time, as the events of a spike at step 0.
    #[inline(always)]
    pub fn each_row<S: Simd>(&self, simd: S, mut show: impl FnMut(NeuronId, &Events)) {
        let mut events = Events::default();
        for Sheaf { rows, synapses } in &self.sheaves {
            let Synapses::Stored(stored) = synapses else { continue };
            for (source, row) in rows.iter() {
                let mut from = row.start;
                while from < row.end {
                    events.len = 0;
                    from += stored.add(simd, &row, from, 0, &mut events);
                    show(self.first_source + source, &events);
                }
            }
        }
    }
}
