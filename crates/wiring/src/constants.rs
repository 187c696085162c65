//! The numbers that decide which synapses a seed gives.
//!
//! Many of them read like sizes of caches, and were chosen as such. But they say how a projection is cut up, and the
//! pieces key the random numbers. **To change any of them is to change every user's networks**, and takes a new
//! `NUMERICS_VERSION`. No distribution depends on them. `tests/pinned.rs` fails if one moves.
//!
//! The generators of `ranvier_random` and the cells of `ranvier_space` are part of the numerics as a whole.

/// The most targets in a tile. An engine's blocks are no larger, so that their sums fit in a core's cache.
pub const MOST_NEURONS: u32 = 1 << 13;
/// The fewest, but for the last tile and for [`MOST_SYNAPSES`].
pub const NARROWEST_TILE: f64 = 64.0;
/// A tile is narrow enough to have about this many synapses at most, which keeps their numbers well inside 32 bits.
pub const MOST_SYNAPSES: f64 = (1 << 29) as f64;
/// Narrow tiles waste little at the edge of an owner's range, but each row has a cost of its own. A tile is wide enough
/// for a source to have this many synapses in it...
pub const LEAST_MEAN_ROW: f64 = 32.0;
/// ...or this many, if that takes no more targets than this...
pub const WANTED_MEAN_ROW: f64 = 256.0;
pub const CHEAP_WIDTH: f64 = 256.0;
/// ...and, if the delays are cut into bands, this many in the average band.
pub const WANTED_MEAN_BAND: f64 = 8.0;

/// With fewer synapses in its average band, a projection gains too little from bands.
pub const LEAST_MEAN_BAND: f64 = 2.0;
/// With more, the tables of row lengths would be too large for the cache.
pub const MOST_MEAN_BAND: f64 = 100.0;
/// A band of its own costs a delay about as much as the buffering of this many events.
pub const BREAK_EVEN_ROW: f64 = 1.0;
/// At most this many delays have a band each.
pub const MOST_SINGLE_DELAYS: usize = 255;
/// The synapses of a row are numbered from its band times 2 to this power.
pub const BAND_SHIFT: u32 = 22;

/// Under a fixed in-degree, sources share the entries of an index only if it would have more than this many...
pub const SMALL_INDEX: u32 = 1 << 18;
/// ...and at most this many share one.
pub const LARGEST_GROUP: u32 = 1 << 12;
/// Those sources get their synapses in strips of this many, whose counts stay in cache.
pub const STRIP: u32 = 1 << 15;

/// Under a fixed out-degree, a source's synapses pick their tiles one by one if that takes at most this many draws for each
/// halving of the tiles. Else they are split between the halves by binomial draws.
pub const MOST_DEALT_SINGLY: u32 = 256;

/// How far the first lengths of a tile's rows fall short of its total, in standard deviations. With less, more tiles
/// overshoot and have to be drawn again. With more, more rows take the slow path of a top-up.
pub const TILE_SHORTFALL: f64 = 2.5;
/// The same for a strip.
pub const STRIP_SHORTFALL: f64 = 3.0;

/// Under a spatial rule, the targets that a source chiefly connects to fill about this many cells. With more, fewer
/// candidates are rejected, but each row has a cost of its own...
pub const CELLS_IN_REACH: f64 = 12.0;
/// ...so a cell is also large enough for a source in it to have about this many synapses there.
pub const LEAST_NEAREST_ROW: f64 = 8.0;
/// The most neurons in a cell.
pub const LARGEST_CELL: u32 = 1 << 11;
/// Where no pair may be drawn twice, cells may always have this many. Permutations of fewer are slow.
pub const SMALLEST_PERMUTATION: u32 = 64;
