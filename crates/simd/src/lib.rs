//! The few operations that portable vectors lack. Each gives the bits of its plain twin.

mod dispatch;
pub mod hints;
mod paged_heap;
pub mod records;
mod spreader;
mod transpose;
#[cfg(target_arch = "x86_64")]
mod x86;

use std::ops::{Deref, DerefMut};
use std::str::FromStr;
use std::sync::atomic::{AtomicU64, Ordering};

#[doc(hidden)]
pub use fearless_simd::Level;
use fearless_simd::prelude::*;
use fearless_simd::{f32x16, i16x32, mask32x16, u32x16};
use serde::{Deserialize, Serialize};

#[doc(hidden)]
pub use self::dispatch::once;
pub use self::paged_heap::PagedHeap;
pub use self::spreader::Spreader;
pub use self::transpose::transposed;

/// Kernels work on this many items at a time.
pub const LANES: usize = 16;

/// A few vectors, worked side by side. The long kernels are chains of dependent operations, and one
/// chain alone would leave part of a core idle.
pub type Wide<V> = [V; VECTORS];
/// The vectors in a [`Wide`].
pub const VECTORS: usize = 2;
/// The lanes in a [`Wide`].
pub const WIDE: usize = VECTORS * LANES;

/// An array of `make` for each of some indices. Unlike `array::from_fn`, it is sure to be inlined.
#[macro_export]
macro_rules! unrolled {
    (for $i:ident in [$($index:literal),*] $make:expr) => {
        [$({
            let $i = $index;
            $make
        }),*]
    };
}

/// `make` for each vector of a [`Wide`].
#[macro_export]
macro_rules! wide {
    (|$i:ident| $make:expr) => {
        $crate::unrolled!(for $i in [0, 1] $make)
    };
}

/// A buffer in which no vector straddles two cache lines.
#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Aligned<T>(pub T);

impl<T: Copy + Default, const N: usize> Default for Aligned<[T; N]> {
    fn default() -> Self {
        Self([T::default(); N])
    }
}

impl<T> Deref for Aligned<T> {
    type Target = T;

    #[inline(always)]
    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Aligned<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

/// The widest instructions that kernels may use. All give the same results.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Instructions {
    /// The best that the CPU has, up to AVX-512.
    #[default]
    Best,
    /// At most AVX2.
    Avx2,
    /// Those that every CPU of its family has.
    Portable,
}

impl Instructions {
    /// The level at which to dispatch kernels on this CPU.
    pub fn level(self) -> Level {
        match self {
            #[cfg(target_arch = "x86_64")]
            Self::Best => x86::avx512().map_or(Level::new(), Level::Avx512),
            #[cfg(not(target_arch = "x86_64"))]
            Self::Best => Level::new(),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2 => Level::new().as_avx2().map_or(Level::baseline(), Level::Avx2),
            _ => Level::baseline(),
        }
    }
}

impl FromStr for Instructions {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "best" => Ok(Self::Best),
            "avx2" => Ok(Self::Avx2),
            "portable" => Ok(Self::Portable),
            _ => Err("choose best, avx2 or portable"),
        }
    }
}

/// `table[index % 32]` in each lane. With AVX-512 the table fits in two registers.
#[inline(always)]
pub fn lookup<S: Simd>(table: &[u32; 32], index: u32x16<S>) -> u32x16<S> {
    let simd = index.simd;
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = simd.level().as_avx512() {
        return u32x16::load_array(simd, x86::lookup(avx512, table, index.to_array()));
    } else if let Some(avx2) = simd.level().as_avx2() {
        return u32x16::load_array(simd, x86::lookup_in_quarters(avx2, table, index.to_array()));
    }
    let index = (index & 31).to_array();
    u32x16::from_fn(simd, |lane| table[index[lane] as usize % 32])
}

/// Replaces each index by that item of `table`, or by the table's last item if it is beyond it.
#[inline(always)]
pub fn gather<S: Simd>(_simd: S, table: &[u32], indices: &mut [[u32; LANES]]) {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = _simd.level().as_avx512() {
        for indices in indices {
            *indices = x86::gather(avx512, table, *indices);
        }
        return;
    }
    gather_each(table, indices);
}

/// Gives the `values` the items at some `indices` of a `table` that other threads write, which has the bits of doubles.
/// An index beyond the table gives its last item.
#[inline(always)]
pub fn gather_shared<S: Simd>(_simd: S, table: &[AtomicU64], indices: &[u32], values: &mut [f64]) {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = _simd.level().as_avx512() {
        let ((indices, last_indices), (values, last_values)) =
            (indices.as_chunks(), values[..indices.len()].as_chunks_mut());
        for (indices, values) in indices.iter().zip(values) {
            *values = x86::gather_shared(avx512, table, *indices);
        }
        return gather_each_shared(table, last_indices, last_values);
    }
    gather_each_shared(table, indices, values);
}

#[inline(never)]
fn gather_each_shared(table: &[AtomicU64], indices: &[u32], values: &mut [f64]) {
    let last = table.last().expect("a table has some items");
    for (value, &index) in values.iter_mut().zip(indices) {
        *value = f64::from_bits(table.get(index as usize).unwrap_or(last).load(Ordering::Relaxed));
    }
}

/// Kept out of line: inside a kernel the compiler would move the items into vectors, lane by lane.
#[inline(never)]
fn gather_each(table: &[u32], indices: &mut [[u32; LANES]]) {
    let last = table.last().expect("a table has some items");
    for indices in indices {
        for index in indices {
            *index = match table.get(*index as usize) {
                Some(&item) => item,
                None => {
                    std::hint::cold_path();
                    *last
                }
            };
        }
    }
}

/// Ascending numbers, among which values are to be ranked.
pub struct Edges {
    /// Padded with the greatest number, so that a search can read whole vectors.
    padded: Vec<i16>,
    len: usize,
}

impl Edges {
    /// The `edges` must ascend.
    pub fn new(mut edges: Vec<i16>) -> Self {
        let len = edges.len();
        edges.resize(len.max(3 * LANES), i16::MAX);
        Self { padded: edges, len }
    }

    /// How many edges are below each lane of some vectors.
    #[inline(always)]
    pub fn count_below<S: Simd>(&self, values: [i16x32<S>; 4]) -> [i16x32<S>; 4] {
        let simd = values[0].simd;
        let mut counts = [i16x32::splat(simd, 0); 4];
        // With AVX-512 a few edges fit in one register, and all lanes make a binary search of it at once.
        #[cfg(target_arch = "x86_64")]
        if let Some(avx512) = simd.level().as_avx512().filter(|_| self.len < 2 * LANES) {
            let mut half = (self.len + 1).next_power_of_two() / 2;
            let middle = self.padded[half.saturating_sub(1)];
            counts = unrolled!(for nth in [0, 1, 2, 3] values[nth].simd_gt(middle).select(i16x32::splat(simd, half as i16), counts[nth]));
            while half > 1 {
                half /= 2;
                let step = i16x32::splat(simd, half as i16);
                counts = unrolled!(for nth in [0, 1, 2, 3] {
                    let edges = x86::lookup_halves(avx512, &self.padded[half - 1..], counts[nth].to_array());
                    let edges = i16x32::load_array(simd, edges);
                    values[nth].simd_gt(edges).select(counts[nth] + step, counts[nth])
                });
            }
            return counts;
        }
        for &edge in &**self {
            // A mask has -1 in its chosen lanes.
            counts = unrolled!(for nth in [0, 1, 2, 3] counts[nth] - simd.to_vector_mask16x32(values[nth].simd_gt(edge)));
        }
        counts
    }
}

impl Deref for Edges {
    type Target = [i16];

    #[inline(always)]
    fn deref(&self) -> &[i16] {
        &self.padded[..self.len]
    }
}

/// 32 rows of four numbers, held both ways round since CPUs differ in which they read faster.
pub struct Table {
    /// Padded, so that any byte is a valid start.
    rows: Aligned<[f32; 260]>,
    columns: Aligned<[[u32; 32]; 4]>,
}

impl Table {
    /// A table of these rows.
    pub fn new(rows: [[f32; 4]; 32]) -> Self {
        let columns = std::array::from_fn(|column| rows.map(|row| row[column].to_bits()));
        Self { rows: Aligned(std::array::from_fn(|at| rows[at / 4 % 32][at % 4])), columns: Aligned(columns) }
    }

    /// One row, without vectors.
    pub fn row(&self, index: u32) -> [f32; 4] {
        std::array::from_fn(|column| self.rows[index as usize * 4 + column])
    }

    /// Where the rows with these indices, which are below 32, are found. They go through memory, since taking
    /// lanes out of a register one by one is slower.
    #[inline(always)]
    pub fn places<S: Simd>(index: u32x16<S>) -> [u32; LANES] {
        #[cfg(target_arch = "x86_64")]
        if index.simd.level().as_avx512().is_some() {
            return index.to_array();
        }
        (index << 2).to_array()
    }

    /// The four numbers of the row at each of some [places](Self::places).
    #[inline(always)]
    pub fn rows<S: Simd>(&self, simd: S, places: &[u32; LANES]) -> [f32x16<S>; 4] {
        #[cfg(target_arch = "x86_64")]
        if simd.level().as_avx512().is_some() {
            let index = load(simd, places, 0);
            return unrolled!(for column in [0, 1, 2, 3] lookup(&self.columns[column], index).bitcast::<f32x16<S>>());
        } else if let Some(avx2) = simd.level().as_avx2() {
            let (low, high) =
                (x86::rows(avx2, &self.rows, &places[..8]), x86::rows(avx2, &self.rows, &places[8..]));
            return unrolled!(for column in [0, 1, 2, 3] simd.combine_f32x8(low[column].simd_into(simd), high[column].simd_into(simd))
            );
        }
        unrolled!(for column in [0, 1, 2, 3] f32x16::from_fn(simd, |lane| self.rows[usize::from(places[lane] as u8) + column]))
    }
}

/// `0, 1, .. 15`.
#[inline(always)]
pub fn lane_numbers<S: Simd>(simd: S) -> u32x16<S> {
    u32x16::load_array(simd, [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15])
}

/// A mask of the first so many lanes, which may be more than a vector has.
#[inline(always)]
pub fn first_lanes<S: Simd>(simd: S, count: usize) -> mask32x16<S> {
    lane_numbers(simd).cast_signed().simd_lt(count as i32)
}

/// Each lane plus all before it.
#[inline(always)]
pub fn running_sums<S: Simd>(mut vector: u32x16<S>) -> u32x16<S> {
    vector += vector.shift_elements_right::<1>(0);
    vector += vector.shift_elements_right::<2>(0);
    vector += vector.shift_elements_right::<4>(0);
    vector + vector.shift_elements_right::<8>(0)
}

/// The vector that starts at `items[at]`.
#[inline(always)]
pub fn load<S: Simd>(simd: S, items: &[u32], at: usize) -> u32x16<S> {
    u32x16::from_slice(simd, &items[at..at + LANES])
}

/// Writes a vector from `items[at]` on.
#[inline(always)]
pub fn store<S: Simd>(vector: u32x16<S>, items: &mut [u32], at: usize) {
    vector.store_slice(&mut items[at..at + LANES]);
}

/// Writes the lanes that `keep` picks from `items[at]` on, and says how many. It may overwrite a vector's worth.
#[inline(always)]
pub fn store_kept<S: Simd>(vector: u32x16<S>, keep: mask32x16<S>, items: &mut [u32], at: usize) -> usize {
    #[cfg(target_arch = "x86_64")]
    if vector.simd.level().as_avx512().is_none() {
        // A vector is two registers here, which are quicker to join in memory.
        let ((low, high), (keep_low, keep_high)) = (vector.split(), vector.simd.split_mask32x16(keep));
        let (room, low_len) =
            (&mut items[at..at + LANES], (keep_low.to_bitmask() as u8).count_ones() as usize);
        low.compress(keep_low).store_slice(&mut room[..LANES / 2]);
        high.compress(keep_high).store_slice(&mut room[low_len..][..LANES / 2]);
        return low_len + keep_high.to_bitmask().count_ones() as usize;
    }
    store(vector.compress(keep), items, at);
    keep.to_bitmask().count_ones() as usize
}

/// Writes `lane.round_ties_even() as i64 + offset` for each lane, which must be below 2⁵¹ in magnitude.
#[inline(always)]
pub fn store_rounded<S: Simd>(vector: f32x16<S>, offset: i64, items: &mut [i64; LANES]) {
    #[cfg(target_arch = "x86_64")]
    if let Some(avx512) = vector.simd.level().as_avx512() {
        return *items = x86::round(avx512, vector.to_array(), offset);
    }
    // Adding this rounds a number, and leaves it in the low bits of the sum.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    for (item, lane) in items.iter_mut().zip(vector.to_array()) {
        *item = ((f64::from(lane) + ROUNDER).to_bits() as i64)
            .wrapping_add(offset.wrapping_sub(ROUNDER.to_bits() as i64));
    }
}

/// The high and the low 32 bits of each product. The `factors` are below 2¹⁶.
#[inline(always)]
pub fn multiply_wide<S: Simd>(words: u32x16<S>, factors: u32x16<S>) -> (u32x16<S>, u32x16<S>) {
    let (high, low) = ((words >> 16) * factors, (words & 0xffff) * factors);
    ((high + (low >> 16)) >> 16, (high << 16) + low)
}

/// The places of the bits that are set, in order.
#[inline(always)]
pub fn set_bits(mut left: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (left != 0).then(|| left.trailing_zeros() as usize)?;
        left &= left - 1;
        Some(lane)
    })
}

/// The vectors that start at `items[at]`.
#[inline(always)]
pub fn load_wide<S: Simd>(simd: S, items: &[u32], at: usize) -> Wide<u32x16<S>> {
    let items = &items[at..at + WIDE];
    wide!(|i| load(simd, items, i * LANES))
}

/// Writes vectors from `items[at]` on.
#[inline(always)]
pub fn store_wide<S: Simd>(vectors: Wide<u32x16<S>>, items: &mut [u32], at: usize) {
    let items = &mut items[at..at + WIDE];
    wide!(|i| store(vectors[i], items, i * LANES));
}
