//! What the synapses are: a pure function of the model and the seed, made without a word to anyone.
//!
//! Each projection has one kind of [`Wiring`], and each kind can make the synapses onto any range of targets.
//!
//! ```text
//! table                    those that have a state of their own, kept by source
//! listing                  the synapses of all kinds, one by one, with the mirrored ones of a symmetric projection
//! drawn, listed, spatial   the kinds
//! scale, entry, bands      weights and delays, with their value_keys and the bounds of indegree
//! batch, fixed_point, row_index, constants
//! ```

mod bands;
mod batch;
mod constants;
mod drawn;
mod entry;
mod fixed_point;
mod indegree;
mod listed;
mod listing;
mod mirrored;
mod old;
mod row_index;
mod scale;
mod spatial;
mod table;
mod tails;
mod value_keys;

pub use bands::{Bands, DelaySampler};
pub use batch::{BATCH, Detail, RowBatch, SynapseBatch, TileSynapse};
pub use constants::{MOST_NEURONS, MOST_SYNAPSES};
pub use drawn::{Executor, Request, RowLengths, TargetRule, Task, Tile, TileScratch, Tiling, in_turn, tiles};
pub use entry::{ComputedWeights, TARGET_MASK, draw_counts};
pub use fixed_point::FixedPointScale;
pub use listed::fold_listed;
pub use listing::{Listing, Method, synapse_digest, synapses, synapses_by, synapses_from};
pub use old::{KNOWN_WIRINGS, wire_as_in};
use ranvier_model::{ConnectionList, Network, Projection, Rule, SpatialRule};
pub use row_index::RowIndex;
pub use scale::{
    HARMLESS_QUANTUM, coarsest_quantum, fixed_point_scale, heaviest_weight, incoming, rough_scale,
};
pub use spatial::{Patch, SpatialScratch, SpatialWiring};
pub use table::{
    PlacedWeight, SLICE_LANES, SynapseRecords, SynapseTable, TargetColumns, TargetOrder, TargetSlice,
};
pub use tails::{share_lost_in_tails, weight_inverse_cdf};

/// Where the synapses of a projection come from.
pub enum Wiring<'a> {
    /// They are drawn in [`tiles`], whose rows can be made again at any time.
    Drawn(Tiling),
    /// They are read by [`fold_listed`], and have to be kept.
    Listed(&'a ConnectionList),
    /// They depend on distance, and are drawn for each [`Patch`] of a [`SpatialWiring`], again at any time.
    Spatial(&'a SpatialRule),
}

impl<'a> Wiring<'a> {
    /// That of one projection.
    pub fn of(network: &Network, projection: &'a Projection) -> Self {
        match &projection.rule {
            Rule::List(list) => Self::Listed(list),
            Rule::Spatial(rule) => Self::Spatial(rule),
            _ => Self::Drawn(Tiling::of(network, projection).expect("all other rules are drawn in tiles")),
        }
    }
}
