//! A batch of offsets between neurons, in columns, for formulas to be worked out on.

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8};
use ranvier_equations::{Formula, Register};
use ranvier_simd::dispatch;

use crate::geometry::{Metric, Point};
use crate::mask::Mask;

/// The variables of a formula for each of some pairs of neurons.
#[derive(Default)]
pub struct Offsets {
    len: usize,
    /// These have whole vectors.
    distances: Vec<f64>,
    axes: [Vec<f64>; 3],
    /// The random number of each pair, if a formula has one.
    pub draws: Vec<f64>,
    registers: Vec<Register>,
}

impl Offsets {
    /// Takes the offset from the first point to the second, of so many pairs. `pair` gives each.
    #[inline(always)]
    pub fn measure(
        &mut self,
        level: Level,
        metric: &Metric,
        len: usize,
        mut pair: impl FnMut(usize) -> [Point; 2],
    ) {
        let Self { distances, axes: [dx, dy, dz], .. } = self;
        if distances.len() < len {
            [distances, dx, dy, dz]
                .into_iter()
                .for_each(|column| column.resize(len.next_multiple_of(8), 0.0));
        }
        let (dx, dy, dz) = (&mut dx[..len], &mut dy[..len], &mut dz[..len]);
        for at in 0..len {
            let [from, to] = pair(at);
            (dx[at], dy[at], dz[at]) = (to[0] - from[0], to[1] - from[1], to[2] - from[2]);
        }
        self.len = len;
        self.wrap(level, metric);
    }

    /// Sets `results` to a formula's for each pair. It was compiled with [`VARIABLES`](crate::VARIABLES).
    pub fn evaluate(&mut self, level: Level, formula: &Formula, results: &mut Vec<f64>) {
        let Self { len, distances, axes: [dx, dy, dz], draws, registers } = self;
        results.resize(*len, 0.0);
        formula.evaluate(level, &[distances, dx, dy, dz, draws], results, registers);
    }

    /// A formula's results with each of some `draws`, for the pair `at` one place or else for no offset.
    pub(crate) fn evaluate_one(&mut self, at: Option<usize>, formula: &Formula, draws: &[f64]) -> Vec<f64> {
        let Self { distances, axes: [dx, dy, dz], registers, .. } = self;
        let [distances, dx, dy, dz] =
            [distances, dx, dy, dz].map(|column| vec![at.map_or(0.0, |at| column[at]); draws.len()]);
        let mut results = vec![0.0; draws.len()];
        formula.evaluate(Level::new(), &[&distances, &dx, &dy, &dz, draws], &mut results, registers);
        results
    }

    /// That of each pair.
    pub(crate) fn distances(&self) -> &[f64] {
        &self.distances[..self.len]
    }

    /// Sets to 0 the `results` that are below a `floor`, and those of the pairs outside a mask.
    pub(crate) fn cut_off(&self, level: Level, mask: Option<&Mask>, floor: f64, results: &mut Vec<f64>) {
        let ([dx, dy, dz], mask) = (&self.axes, mask.copied());
        results.resize(self.len.next_multiple_of(8), 0.0);
        dispatch!(level, simd => for at in (0..self.len).step_by(8) {
            let result = load(simd, results, at);
            let mut is_kept = result.simd_ge(floor);
            if let Some(mask) = &mask {
                is_kept &= mask.contains_each([load(simd, dx, at), load(simd, dy, at), load(simd, dz, at)]);
            }
            is_kept.select(result, f64x8::splat(simd, 0.0)).store_slice(&mut results[at..at + 8]);
        });
        results.truncate(self.len);
    }

    /// Turns differences into offsets, and finds their lengths.
    fn wrap(&mut self, level: Level, metric: &Metric) {
        let (Self { len, distances, axes: [dx, dy, dz], .. }, metric) = (self, *metric);
        dispatch!(level, simd => for at in (0..*len).step_by(8) {
            let x = metric.wrap(0, load(simd, dx, at));
            let y = metric.wrap(1, load(simd, dy, at));
            let z = metric.wrap(2, load(simd, dz, at));
            x.store_slice(&mut dx[at..at + 8]);
            y.store_slice(&mut dy[at..at + 8]);
            z.store_slice(&mut dz[at..at + 8]);
            (x * x + y * y + z * z).sqrt().store_slice(&mut distances[at..at + 8]);
        });
    }
}

#[inline(always)]
pub(crate) fn load<S: Simd>(simd: S, column: &[f64], at: usize) -> f64x8<S> {
    f64x8::from_slice(simd, &column[at..at + 8])
}
