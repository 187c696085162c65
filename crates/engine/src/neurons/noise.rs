//! Gaussian noise for some neurons of a block, as a pure function of the step. Nothing of it is saved.
//!
//! An Ornstein-Uhlenbeck process is usually stepped from its last value, which would make it state. Here it is built
//! by halving instead (Lévy's construction). Steps that are many time constants apart get independent values. The
//! step halfway between two that have values is drawn given those two, which is exact, since the process is Markov:
//!
//! ```text
//! step     0   1   2   3   4   5   6   7   8
//! level 3  x                               x     independent
//! level 2                  x                     given 0 and 8
//! level 1          x               x             given 0 and 4, and 4 and 8
//! level 0      x       x       x       x         given the steps on either side
//! ```
//!
//! So any step can be reached in a dozen draws, and going from step to step takes one draw each.

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_model::{Distribution, Family, Noise, NoiseProcess, Step, Value};
use ranvier_random::{Draws, InverseCdf, Key};
use ranvier_simd::{LANES, dispatch};

use super::values::Members;
use super::words::Words;

/// Values that are this many time constants apart have a correlation of 2 × 10⁻⁹, which single precision cannot hold.
const FORGOTTEN_AFTER_TAUS: f64 = 20.0;

/// Gives noise with a standard deviation of 1.
pub struct NoiseSampler {
    normals: Normals,
    process: NoiseProcess,
    first_step: Step,
    /// For each level but the top: the weight of a step's two neighbours, and that of its own random number.
    bridges: Vec<[f32; 2]>,
    /// The last that was drawn on each level, and the last two on the top one.
    points: Vec<NoisePoint>,
}

/// Independent standard normal numbers, for each neuron and time.
struct Normals {
    level: Level,
    inverse_cdf: InverseCdf,
    key: Key,
    first_index: u32,
}

#[derive(Clone, Default)]
struct NoisePoint {
    time: Option<u64>,
    values: Vec<f32>,
}

impl NoiseSampler {
    /// `key` is the noise key of the current.
    pub fn new(level: Level, noise: &Noise, members: &Members, key: Key, dt_ms: f64) -> Self {
        let standard = Value::Drawn(Distribution::of(Family::Normal { mean: 0.0, std: 1.0 }));
        let bridges = bridges(noise.process, dt_ms);
        let point =
            NoisePoint { time: None, values: vec![0.0; members.places.len().next_multiple_of(LANES)] };
        Self {
            normals: Normals {
                level,
                inverse_cdf: InverseCdf::new(&standard, 1.0),
                key,
                first_index: members.first_index,
            },
            process: noise.process,
            first_step: noise.steps.start,
            points: vec![point; bridges.len() + 2],
            bridges,
        }
    }

    /// The memory that one neuron takes.
    pub fn bytes_each(noise: &Noise, dt_ms: f64) -> usize {
        size_of::<f32>() * (bridges(noise.process, dt_ms).len() + 2)
    }

    /// The noise in `step`, for each place of the members, and more to fill the last vector.
    pub fn at(&mut self, step: Step) -> &[f32] {
        let time = match self.process {
            // The time at which the interval begins, so that no other start or length brings a number back.
            NoiseProcess::Held { interval_steps } => step - 1 - (step - self.first_step) % interval_steps,
            NoiseProcess::OrnsteinUhlenbeck { .. } => step,
        };
        let slot = self.draw(time.into());
        &self.points[slot].values
    }

    /// Makes sure that the point at `time` is in `points`, and says where.
    fn draw(&mut self, time: u64) -> usize {
        let (level, top) = (time.trailing_zeros() as usize, self.bridges.len());
        let slot = if level < top { level } else { top + (time >> top) as usize % 2 };
        if self.points[slot].time == Some(time) {
            return slot;
        }
        let mut values = std::mem::take(&mut self.points[slot].values);
        self.normals.fill(time as u32, &mut values);
        if let Some(&[of_neighbours, of_own]) = self.bridges.get(level) {
            // The neighbours are on higher levels, and all that either needs are in different slots.
            let [before, after] = [time - (1 << level), time + (1 << level)].map(|time| self.draw(time));
            let neighbours = self.points[before].values.iter().zip(&self.points[after].values);
            dispatch!(self.normals.level, _simd => for (value, (before, after)) in values.iter_mut().zip(neighbours) {
                *value = of_neighbours * (before + after) + of_own * *value;
            });
        }
        self.points[slot] = NoisePoint { time: Some(time), values };
        slot
    }
}

/// Held noise has none: all of its values are independent.
fn bridges(process: NoiseProcess, dt_ms: f64) -> Vec<[f32; 2]> {
    let NoiseProcess::OrnsteinUhlenbeck { tau_ms } = process else { return Vec::new() };
    let distances = std::iter::successors(Some(dt_ms / tau_ms), |taus| Some(2.0 * taus));
    let bridge = |taus: f64| [0.5 / libm::cosh(taus), libm::tanh(taus).sqrt()].map(|weight| weight as f32);
    distances.take_while(|&taus| taus < FORGOTTEN_AFTER_TAUS).map(bridge).collect()
}

impl Normals {
    /// `values` is a whole number of vectors long.
    fn fill(&self, time: u32, values: &mut [f32]) {
        let (mut words, mut draws) = (Words::<{ Draws::ROOM }>::default(), Draws::default());
        dispatch!(self.level, simd => for (nth, values) in (0..).zip(values.chunks_mut(Draws::ROOM)) {
            let words = words.draw(simd, self.key, self.first_index + nth * Draws::ROOM as u32, values.len(), time);
            let words = (words[..values.len()].as_chunks().0, std::convert::identity);
            self.inverse_cdf.draw_each(simd, &mut draws, words, values.as_chunks_mut().0, #[inline(always)] |values, normals| {
                *values = normals.to_array();
            });
        });
    }
}
