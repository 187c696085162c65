//! Some rows of a list, in columns.

use std::iter::repeat_n;

use ranvier_simd::{Instructions, dispatch};

use crate::Digest;
use crate::digest::Digests;

/// Neurons count from 0 within their populations. All numbers are finite.
#[derive(Default)]
pub(super) struct RowBatch {
    pub sources: Vec<u32>,
    pub targets: Vec<u32>,
    /// These two are empty if the list lacks them.
    pub weights: Vec<f64>,
    pub delays_ms: Vec<f64>,
    /// The list's further columns, in the order of their names.
    pub values: Vec<Vec<f64>>,
}

impl RowBatch {
    pub fn len(&self) -> usize {
        self.sources.len()
    }

    /// The digest of each row without its further columns, if it had these `weights` and `delays_ms`. Those may be empty.
    pub fn digests(&self, weights: &[f64], delays_ms: &[f64]) -> Digests {
        let ends = [&self.sources, &self.targets].into_iter();
        let pairs = ends.fold(Digests::new(self.len()), |all, end| all.take(end.iter().map(|&it| it.into())));
        [weights, delays_ms].into_iter().fold(pairs, |all, column| match column {
            [] => all.take(repeat_n(u64::MAX, self.len())),
            _ => all.take(bits(column)),
        })
    }

    /// The digest of the whole rows, whose further columns have these `names`.
    pub fn digest<'a>(&self, names: impl Iterator<Item = &'a str>) -> Digest {
        let add = |so_far: Digests, (name, column): (&str, &Vec<f64>)| {
            let name = Digest::of(&Vec::from_iter(name.bytes().map(u64::from))).short();
            so_far.nested().take(repeat_n(name, self.len())).take(bits(column))
        };
        names.zip(&self.values).fold(self.digests(&self.weights, &self.delays_ms), add).sum()
    }
}

pub(super) fn bits(column: &[f64]) -> impl Iterator<Item = u64> {
    column.iter().map(|it| it.to_bits())
}

/// The least and the greatest of a `column`, unless it is empty.
pub fn extremes(column: &[f64]) -> Option<[f64; 2]> {
    // This turns doubles into integers of the same order and back, and integers are compared in vectors.
    let flipped = |bits: i64| bits ^ ((bits >> 63) as u64 >> 1) as i64;
    let keys = column.iter().map(|it| flipped(it.to_bits() as i64));
    let ends = dispatch!(Instructions::Best.level(), _ => {
        keys.fold([i64::MAX, i64::MIN], |[least, most], it| [least.min(it), most.max(it)])
    });
    (!column.is_empty()).then(|| ends.map(|key| f64::from_bits(flipped(key) as u64)))
}

/// The least magnitude above 0 in a `column`, or infinity.
pub(super) fn lightest(column: &[f64]) -> f64 {
    // Less 1, the bits of 0 are the greatest of all.
    let keys = column.iter().map(|it| it.abs().to_bits().wrapping_sub(1));
    let least = dispatch!(Instructions::Best.level(), _ => keys.fold(f64::INFINITY.to_bits() - 1, u64::min));
    f64::from_bits(least + 1)
}
