//! Rules that treat all pairs alike.
//!
//! A projection's targets are cut into *tiles*, and its delays into *bands*. A *row* is the synapses of one
//! source in one tile and band. A row has a length, and each of its synapses a number, from which counter-based
//! random words give its target, weight and delay. So any row can be made at any time, by anyone.
//!
//! Sources and targets are known here by their *positions* at the ends of the projection. For a whole population
//! that is a neuron's index in it. Nothing here changes if the ends are parts or unions.

mod autapses;
mod definition;
mod expansion;
mod generator;
mod lengths;
mod replacements;
mod rule;
mod targets;
mod tile;
mod tiling;

use std::ops::Range;
use std::sync::Arc;

use fearless_simd::Level;
use fixedbitset::FixedBitSet;
use ranvier_model::Network;
use ranvier_random::Purpose;

use self::autapses::OwnSources;
pub use self::generator::{Request, TileScratch};
pub use self::lengths::RowLengths;
pub use self::rule::{RuleDescriptor, TargetRule, beyond_chance};
pub use self::tile::Tile;
use self::tile::{TargetOrder, TileCommon};
pub use self::tiling::Tiling;
use crate::bands::DelaySampler;
use crate::value_keys::ValueKeys;

/// Work that does not depend on the other tasks that come with it.
pub type Task<'a> = Box<dyn FnOnce() + Send + 'a>;
/// Does all of some tasks before it returns, perhaps on several threads.
pub type Executor<'a> = &'a dyn Fn(Vec<Task>);

/// The [`Executor`] that does one task after the other.
pub fn in_turn(tasks: Vec<Task>) {
    tasks.into_iter().for_each(|task| task());
}

/// The tiles of the projection with this `index` that hold any of `targets`, which are positions. The `executor` gets
/// the work of a rule whose tiles are [drawn together](Tiling::draws_tiles_together).
pub fn tiles(
    level: Level,
    network: &Network,
    seed: u64,
    index: usize,
    tiling: Tiling,
    targets: &Range<u32>,
    executor: Executor,
) -> Vec<Tile> {
    let projection = &network.projections[index];
    let (key, value_keys) = (projection.key(seed), ValueKeys::of(projection, seed));
    let numbers = tiling.covering(targets);
    let lengths = RowLengths::draw(level, key, projection, &tiling, numbers.clone(), executor);
    let rest_delays = tiling.bands.rest().map(|steps| DelaySampler::new(network, projection, steps));
    let shared = Arc::new(TileCommon { tiling, rest_delays });
    let tile = |(number, (lengths, synapses))| {
        let (key, targets) = (key.child(Purpose::Tile, number), shared.tiling.targets_of(number));
        Tile {
            level,
            shared: Arc::clone(&shared),
            key: key.child(Purpose::Synapses, 0),
            value_keys,
            lengths,
            order: TargetOrder::new(
                shared.tiling.rule.targets,
                key.child(Purpose::Permutation, 0),
                targets.len() as u32,
            ),
            own_sources: OwnSources::new(&shared.tiling.overlap, &targets),
            targets,
            rejects_autapses: false,
            repeats: FixedBitSet::new(),
            replacements: Vec::new(),
            synapses,
        }
    };
    let mut tiles: Vec<Tile> = numbers.zip(lengths).map(tile).collect();
    let reject = tiles.iter_mut().map(|tile| -> Task {
        Box::new(move || tile.reject_forbidden(network, projection, &mut TileScratch::default()))
    });
    executor(reject.collect());
    tiles
}
