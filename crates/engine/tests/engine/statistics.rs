//! Tests of distributions. A true distribution fails one comparison in about ten million.

use statrs::distribution::DiscreteCDF;

const SIGMAS: f64 = 5.3;

/// `seen` is the number of successes in `trials`, each of this `probability`.
#[track_caller]
pub fn assert_count(what: &str, seen: usize, trials: usize, probability: f64) {
    let expected = trials as f64 * probability;
    let variance = expected * (1.0 - probability);
    // The constant covers the skew of rare events. What cannot happen gets no allowance.
    let allowed = if variance < 1e-9 { 0.5 } else { SIGMAS * variance.sqrt() + 4.0 };
    assert!((seen as f64 - expected).abs() <= allowed, "{what}: {seen} of {trials}, not about {expected:.1}");
}

/// Compares the samples with `cdf` at every 2.5%, and at every half decade of both tails.
#[track_caller]
pub fn assert_follows(what: &str, samples: impl IntoIterator<Item = f64>, cdf: impl Fn(f64) -> f64) {
    let mut samples: Vec<f64> = samples.into_iter().collect();
    assert!(samples.len() >= 1000, "{what}: too few samples");
    samples.sort_by(f64::total_cmp);
    let tails = (4..18).map(|halves| 0.1f64.powf(f64::from(halves) / 2.0)).flat_map(|p| [p, 1.0 - p]);
    for p in (1..40).map(|part| f64::from(part) / 40.0).chain(tails) {
        let bisect = |[low, high]: [f64; 2], _| match low.midpoint(high) {
            middle if cdf(middle) < p => [middle, high],
            middle => [low, middle],
        };
        // Where the distribution jumps, these lie on either side.
        for edge in (0..80).fold([-1e9, 1e9], bisect) {
            let seen = samples.partition_point(|&sample| sample <= edge);
            assert_count(&format!("{what} up to {edge}"), seen, samples.len(), cdf(edge));
        }
    }
}

#[track_caller]
pub fn assert_counts_follow(
    what: &str,
    counts: impl IntoIterator<Item = u64>,
    law: impl DiscreteCDF<u64, f64>,
) {
    let cdf = |x: f64| if x < 0.0 { 0.0 } else { law.cdf(x as u64) };
    assert_follows(what, counts.into_iter().map(|count| count as f64), cdf);
}

/// Cuts both variables into classes, narrow ones in the tails, and compares each pair's count with the margins.
#[track_caller]
pub fn assert_independent(what: &str, pairs: impl IntoIterator<Item = (f64, f64)>) {
    let (xs, ys): (Vec<f64>, Vec<f64>) = pairs.into_iter().unzip();
    let mut table = [[0; CUTS.len() + 1]; CUTS.len() + 1];
    classes(&xs).zip(classes(&ys)).for_each(|(x, y)| table[x][y] += 1);
    for (x, row) in table.iter().enumerate() {
        for (y, &seen) in row.iter().enumerate() {
            let share = table.iter().map(|row| row[y]).sum::<usize>() as f64 / xs.len() as f64;
            assert_count(&format!("{what}, classes {x} and {y}"), seen, row.iter().sum(), share);
        }
    }
}

const CUTS: [f64; 9] = [0.001, 0.02, 0.15, 0.3, 0.5, 0.7, 0.85, 0.98, 0.999];

fn classes(values: &[f64]) -> impl Iterator<Item = usize> {
    let mut sorted = values.to_vec();
    sorted.sort_unstable_by(f64::total_cmp);
    let edges = CUTS.map(|share| sorted[(share * sorted.len() as f64) as usize]);
    values.iter().map(move |value| edges.partition_point(|edge| edge < value))
}

#[test]
#[should_panic(expected = "not about")]
fn a_missing_thousandth_is_noticed() {
    let even = (0..100_000).map(|at| f64::from(at) / 100_100.0);
    assert_follows("cut short", even, |x| x.clamp(0.0, 1.0));
}
