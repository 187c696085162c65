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
mod generator;
mod lengths;
mod pairs;
mod replacements;
mod rule;
mod targets;
mod tile;
mod tiling;

use std::ops::Range;

use fearless_simd::Level;
use ranvier_model::Network;

pub use self::generator::{Request, TileScratch};
pub use self::lengths::RowLengths;
pub use self::rule::{RuleDescriptor, TargetRule};
pub use self::tile::Tile;
pub use self::tiling::Tiling;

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
    let mut tiles = Tile::draw(level, network, seed, index, tiling, targets, executor);
    let reject = tiles.iter_mut().map(|tile| -> Task {
        Box::new(move || {
            tile.reject_forbidden(network, &network.projections[index], &mut TileScratch::default())
        })
    });
    executor(reject.collect());
    tiles
}
