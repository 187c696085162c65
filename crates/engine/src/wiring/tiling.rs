//! A projection's targets are cut into tiles, by the model alone. A row of a tile is a pure function of
//! (seed, projection, tile, source), so the owner of any neurons can draw just the tiles that hold them.

use std::ops::Range;

use ranvier_model::{Network, Projection};

use crate::random::{Key, Purpose};

/// Narrow tiles waste little at the edge of an owner's range; long rows are cheap to look up.
const LEAST_MEAN_ROW: f64 = 32.0;
const NARROWEST: f64 = 64.0;
pub const WIDEST: u32 = 16_384;
/// Keeps a tile's synapse numbers well inside 32 bits.
pub const MOST_SYNAPSES: f64 = (1 << 29) as f64;

/// Neurons are counted from the start of their population here.
#[derive(Clone, Copy)]
pub struct Tiling {
    pub key: Key,
    pub sources: u32,
    pub targets: u32,
    pub mean_indegree: f64,
    width: u32,
}

impl Tiling {
    pub fn new(network: &Network, seed: u64, index: usize) -> Self {
        let projection: &Projection = &network.projections[index];
        let [sources, targets] =
            [projection.source, projection.target].map(|at| network.populations[at].neurons.len() as u32);
        let mean_indegree = network.expected_synapses(projection) / f64::from(targets);
        let wanted = (LEAST_MEAN_ROW * f64::from(sources) / mean_indegree).max(NARROWEST);
        let width = (wanted.min(MOST_SYNAPSES / mean_indegree) as u32).min(WIDEST).next_power_of_two();
        Self {
            key: Key::root(seed).child(Purpose::Projection, index as u32),
            sources,
            targets,
            mean_indegree,
            width,
        }
    }

    pub fn all(&self) -> Range<u32> {
        self.covering(&(0..self.targets))
    }

    /// The tiles that hold any of `targets`.
    pub fn covering(&self, targets: &Range<u32>) -> Range<u32> {
        targets.start / self.width..targets.end.div_ceil(self.width)
    }

    pub fn targets_before(&self, tile: u32) -> u32 {
        tile.saturating_mul(self.width).min(self.targets)
    }

    pub fn targets_of(&self, tile: u32) -> Range<u32> {
        self.targets_before(tile)..self.targets_before(tile + 1)
    }

    pub fn key_of(&self, tile: u32, purpose: Purpose) -> Key {
        self.key.child(Purpose::Tile, tile).child(purpose, 0)
    }
}
