//! How long messages take between machines, as measured before a run.
//!
//! On shared hosts the median says little. Every round of messages waits for its latest, and most late messages come from
//! or go to the same few machines. So each machine gets a distribution of its own, and a message takes the longer of two
//! draws: one from its sender's distribution, and one from its receiver's. See `journal/planning-by-the-tail.md`.

use std::array;
use std::iter::zip;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Machine;

/// A histogram has this many buckets for each doubling of the delay, from [`SHORTEST_US`] to about a second.
const BUCKETS_A_DOUBLING: f64 = 4.0;
const BUCKETS: usize = 64;
const SHORTEST_US: f64 = 16.0;
const QUANTILES: usize = 8;
/// How far a machine's own delays are believed. Machines take turns at being late, so the rest comes from the mean of all.
const PERSISTENCE: f64 = 0.6;
/// In that mean no machine counts for more than this many times the median one, since it may only have been paused.
const MOST_OF_THE_MEDIAN: f64 = 10.0;
/// So many rounds of expectation maximisation share the late messages of each link between its two ends.
const ROUNDS: usize = 20;

/// A histogram of the one-way delays on a link, in both directions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DelayHistogram(Vec<u32>);

impl DelayHistogram {
    /// Counts a message that took so long.
    pub fn add(&mut self, delay: Duration) {
        let doublings = (delay.as_secs_f64() * 1e6 / SHORTEST_US).log2();
        self.add_to(((doublings * BUCKETS_A_DOUBLING) as usize).min(BUCKETS - 1), 1);
    }

    /// Counts the messages of an `other` histogram too.
    pub fn merge(&mut self, other: &Self) {
        zip(0..BUCKETS, &other.0).for_each(|(bucket, &count)| self.add_to(bucket, count));
    }

    /// Whether it has counted no message.
    pub fn is_empty(&self) -> bool {
        self.total() == 0.0
    }

    /// How many messages it has counted.
    pub fn total(&self) -> f64 {
        self.0.iter().take(BUCKETS).map(|&count| f64::from(count)).sum()
    }

    /// The mean delay, or zero if it is empty.
    pub fn mean(&self) -> Duration {
        let sum_us: f64 = zip(0..BUCKETS, &self.0).map(|(at, &count)| middle_us(at) * f64::from(count)).sum();
        Duration::from_secs_f64(sum_us / self.total().max(1.0) / 1e6)
    }

    /// The delay that only this `share` of the messages exceeds.
    pub fn exceeded_by(&self, share: f64) -> Duration {
        let bucket = self.shares_beyond().iter().position(|&beyond| beyond <= share).unwrap_or(BUCKETS - 1);
        Duration::from_secs_f64(middle_us(bucket) / 1e6)
    }

    fn add_to(&mut self, bucket: usize, count: u32) {
        self.0.resize(self.0.len().max(bucket + 1), 0);
        self.0[bucket] = self.0[bucket].saturating_add(count);
    }

    /// For each bucket, the share of the messages that are in later ones.
    fn shares_beyond(&self) -> [f64; BUCKETS] {
        let (total, mut counted) = (self.total(), 0.0);
        array::from_fn(|bucket| {
            counted += f64::from(self.0.get(bucket).copied().unwrap_or(0));
            (total - counted) / total.max(1.0)
        })
    }
}

fn middle_us(bucket: usize) -> f64 {
    SHORTEST_US * ((bucket as f64 + 0.5) / BUCKETS_A_DOUBLING).exp2()
}

/// The one-way delays that a machine is expected to cause in the messages that it sends or receives. These are the
/// microseconds that are exceeded in a half of them, in a quarter, and so on to one in 256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delays(pub [u32; QUANTILES]);

impl Delays {
    /// Those of each of so many `machines`, from what was measured on some `links` between them. A machine has none if
    /// nothing was measured on any of its links. The time is proportional to the links.
    pub fn of_machines(machines: usize, links: &[([usize; 2], DelayHistogram)]) -> Vec<Option<Self>> {
        let links = Vec::from_iter(links.iter().filter(|it| !it.1.is_empty()));
        let (ends, beyond): (Vec<_>, Vec<_>) = links.iter().map(|it| (it.0, it.1.shares_beyond())).unzip();
        let shares = Vec::from_iter((0..BUCKETS).map(|bucket| {
            shares_of_machines(machines, &ends, &Vec::from_iter(beyond.iter().map(|it| it[bucket])))
        }));
        let quantiles_us = |machine: usize| {
            shares[0][machine]?;
            let bucket = |share| shares.iter().position(|it| it[machine] <= Some(share));
            Some(array::from_fn(|nth| middle_us(bucket(0.5f64.powi(nth as i32 + 1)).unwrap_or(BUCKETS - 1))))
        };
        let measured_us: Vec<Option<[f64; QUANTILES]>> = (0..machines).map(quantiles_us).collect();
        let usual_us: [f64; QUANTILES] =
            array::from_fn(|nth| clipped_mean(measured_us.iter().flatten().map(|it| it[nth]).collect()));
        let expected = |own_us: [f64; QUANTILES]| {
            Self(array::from_fn(|nth| {
                (usual_us[nth] * (own_us[nth] / usual_us[nth]).powf(PERSISTENCE)) as u32
            }))
        };
        measured_us.iter().map(|it| it.map(expected)).collect()
    }

    /// The mean of those of the `machines` that have any. It stands for a machine that has joined since the measurement.
    pub fn usual(machines: &[Machine]) -> Option<Self> {
        let known = Vec::from_iter(machines.iter().filter_map(|machine| machine.delays));
        let mean = |nth: usize| clipped_mean(known.iter().map(|it| it.0[nth].into()).collect()) as u32;
        (!known.is_empty()).then(|| Self(array::from_fn(mean)))
    }

    /// One number by which to rank machines: about the longest delay that it causes among a dozen messages.
    pub fn lateness_s(&self) -> f64 {
        const DRAWS: u32 = 64;
        let longest_of_a_dozen = |nth| 1.0 - ((f64::from(nth) + 0.5) / f64::from(DRAWS)).powf(1.0 / 12.0);
        (0..DRAWS).map(|nth| self.exceeded_by_s(longest_of_a_dozen(nth) as f32)).sum::<f64>()
            / f64::from(DRAWS)
    }

    /// The delay that it exceeds in this `share` of the messages. A uniform share gives a random delay.
    pub fn exceeded_by_s(&self, share: f32) -> f64 {
        // The bits of a float are a piecewise linear logarithm, and this is the inner loop of the forecast.
        let halvings = (0.5f32.to_bits() as i32 - share.to_bits() as i32) as f32 / (1 << 23) as f32;
        let place = halvings.clamp(0.0, (QUANTILES - 1) as f32);
        let nth = (place as usize).min(QUANTILES - 2);
        let [below_us, above_us] = [self.0[nth], self.0[nth + 1]].map(|us| us as f32);
        f64::from(below_us + (above_us - below_us) * (place - nth as f32)) * 1e-6
    }
}

/// The share of its messages that each machine makes late, if the links with these `ends` have these shares of `late` ones.
/// A message is in time only if both ends let it be, so the logarithms of their chances add up.
fn shares_of_machines(machines: usize, ends: &[[usize; 2]], late: &[f64]) -> Vec<Option<f64>> {
    let hazards = Vec::from_iter(late.iter().map(|share| -(1.0 - share.min(0.999)).ln()));
    let mut degrees = vec![0.0; machines];
    ends.iter().flatten().for_each(|&machine| degrees[machine] += 1.0);
    let mut own = vec![1.0; machines];
    for _ in 0..ROUNDS {
        let mut next = vec![0.0; machines];
        for (&[a, b], hazard) in zip(ends, &hazards).filter(|(_, hazard)| **hazard > 0.0) {
            for end in [a, b] {
                next[end] += hazard * own[end] / (own[a] + own[b]) / degrees[end];
            }
        }
        own = next;
    }
    zip(own, degrees)
        .map(|(hazard, degree): (f64, f64)| (degree > 0.0).then(|| 1.0 - (-hazard).exp()))
        .collect()
}

fn clipped_mean(mut values: Vec<f64>) -> f64 {
    values.sort_by(f64::total_cmp);
    let most = MOST_OF_THE_MEDIAN * values.get(values.len().saturating_sub(1) / 2).unwrap_or(&0.0);
    values.iter().map(|value| value.min(most)).sum::<f64>() / values.len().max(1) as f64
}
