//! Finds the factors that best explain some measured times, and are least surprising themselves.
//!
//! This is a ridge regression on logarithms, by the method of Gauss and Newton.

use std::collections::BTreeMap;
use std::iter::zip;

const ROUNDS: usize = 5;
/// The equations are linear only so near to the last round's logarithms.
const LONGEST_STRIDE: f64 = 1.0;
const MOST_ITERATIONS: usize = 60;

/// An unknown factor, which is expected to be near 1.
pub(super) trait Factor: Copy + Ord {
    /// That of its logarithm, given its latest `estimate`. One that grows with the estimate makes for heavy tails.
    fn variance(self, estimate: f64) -> f64;
}

/// A time that is the sum of some terms, each of which is an estimate times some factors.
#[derive(Clone)]
pub(super) struct Sample<F> {
    pub time_s: f64,
    /// Of its logarithm.
    pub deviation: f64,
    pub terms: Vec<(f64, [F; 3])>,
    /// These multiply all terms. The first is the same in all samples, and may be far from 1.
    pub common: [F; 4],
}

/// Each factor that occurs in the `samples`.
pub(super) fn fit<'a, F: Factor + 'a>(samples: impl Iterator<Item = &'a Sample<F>>) -> BTreeMap<F, f64> {
    let (mut places, mut factors) = (BTreeMap::new(), Vec::new());
    let mut place = |factor| {
        *places.entry(factor).or_insert_with(|| {
            factors.push(factor);
            factors.len() - 1
        })
    };
    let samples = Vec::from_iter(samples.map(|&Sample { time_s, deviation, ref terms, common }| Sample {
        time_s,
        deviation,
        terms: terms.iter().map(|(estimate_s, factors)| (*estimate_s, factors.map(&mut place))).collect(),
        common: common.map(&mut place),
    }));
    let mut logarithms = vec![0.0; factors.len()];
    for sample in &samples {
        let estimate_s: f64 = sample.terms.iter().map(|(estimate_s, _)| estimate_s).sum();
        logarithms[sample.common[0]] += (sample.time_s / estimate_s).ln() / samples.len() as f64;
    }
    for _ in 0..ROUNDS {
        let scales =
            Vec::from_iter(zip(&factors, &logarithms).map(|(it, &estimate)| it.variance(estimate).sqrt()));
        let rows = Vec::from_iter(samples.iter().map(|sample| sample.linearised(&logarithms, &scales)));
        let unknowns = ridge(&rows, zip(&logarithms, &scales).map(|(it, scale)| it / scale).collect());
        for ((logarithm, unknown), scale) in zip(zip(&mut logarithms, unknowns), scales) {
            *logarithm += (unknown * scale - *logarithm).clamp(-LONGEST_STRIDE, LONGEST_STRIDE);
        }
    }
    zip(factors, logarithms.into_iter().map(f64::exp)).collect()
}

/// A linear equation: the coefficients that are not zero, and the right-hand side.
type Row = (Vec<(usize, f64)>, f64);

impl Sample<usize> {
    /// Near these `logarithms`, for unknowns in units of their `scales`.
    fn linearised(&self, logarithms: &[f64], scales: &[f64]) -> Row {
        let product = |factors: &[usize]| factors.iter().map(|&it| logarithms[it]).sum::<f64>().exp();
        let terms_s =
            Vec::from_iter(self.terms.iter().map(|(estimate_s, factors)| estimate_s * product(factors)));
        let sum_s: f64 = terms_s.iter().sum();
        let own = zip(&self.terms, terms_s)
            .flat_map(|((_, factors), term_s)| factors.map(|it| (it, term_s / sum_s)));
        let mut shares = Vec::from_iter(own.chain(self.common.map(|it| (it, 1.0))));
        shares.sort_unstable_by_key(|&(factor, _)| factor);
        shares.dedup_by(|next, kept| (next.0 == kept.0).then(|| kept.1 += next.1).is_some());
        let error = (self.time_s / sum_s / product(&self.common)).ln();
        let explained: f64 = shares.iter().map(|&(factor, share)| share * logarithms[factor]).sum();
        shares.iter_mut().for_each(|(factor, share)| *share *= scales[*factor] / self.deviation);
        (shares, (error + explained) / self.deviation)
    }
}

/// The unknowns with the least sum of their own squares and those of the errors in the `rows`, by conjugate gradients
/// from a first guess.
fn ridge(rows: &[Row], mut unknowns: Vec<f64>) -> Vec<f64> {
    let dot = |a: &[f64], b: &[f64]| zip(a, b).map(|(a, b)| a * b).sum::<f64>();
    let plus_rows = |mut sum: Vec<f64>, weight: &dyn Fn(&Row) -> f64| {
        for row in rows {
            let weight = weight(row);
            row.0.iter().for_each(|&(at, coefficient)| sum[at] += weight * coefficient);
        }
        sum
    };
    let left_side = |row: &Row, values: &[f64]| row.0.iter().map(|&(at, it)| it * values[at]).sum::<f64>();
    let mut residual =
        plus_rows(unknowns.iter().map(|it| -it).collect(), &|row| row.1 - left_side(row, &unknowns));
    let (mut direction, mut square) = (residual.clone(), dot(&residual, &residual));
    for _ in 0..MOST_ITERATIONS {
        if square < 0.1 {
            break;
        }
        let image = plus_rows(direction.clone(), &|row| left_side(row, &direction));
        let stride = square / dot(&direction, &image);
        zip(&mut unknowns, &direction).for_each(|(it, direction)| *it += stride * direction);
        zip(&mut residual, &image).for_each(|(it, image)| *it -= stride * image);
        let earlier = std::mem::replace(&mut square, dot(&residual, &residual));
        zip(&mut direction, &residual).for_each(|(it, residual)| *it = residual + square / earlier * *it);
    }
    unknowns
}
