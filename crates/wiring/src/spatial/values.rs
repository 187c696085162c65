//! The weights and the delays of candidates.

use fearless_simd::Level;
use fearless_simd::prelude::*;
use ranvier_model::{ByDistance, Distribution, Network, Projection, Step, Value};
use ranvier_random::{Draws, InverseCdf, Key, Purpose};
use ranvier_simd::{self as simd, LANES, dispatch};
use ranvier_space::{Formula, Offsets};

use super::sampler::Sampler;
use super::thinning::Candidates;
use crate::bands::{Bands, DelaySampler};
use crate::batch::SynapseBatch;
use crate::entry::{ComputedWeights, TARGET_MASK};
use crate::old::Numerics;
use crate::value_keys::ValueKeys;

/// How the synapses of a spatial projection get their weights and delays.
pub struct SynapseValues {
    level: Level,
    key: Key,
    own_keys: ValueKeys,
    numerics: &'static Numerics,
    /// With what brings its results between -1 and 1. Without it, the weight is in the entry's random bits.
    pub weight: Option<(Computed, f64)>,
    pub delay: Delay,
}

pub enum Delay {
    Constant(Step),
    Drawn(Box<DelaySampler>),
    Computed { in_ms: Box<Computed>, steps_a_ms: f64 },
}

/// A formula, and what its random number is drawn from.
pub struct Computed {
    pub formula: Formula,
    draw: Draw,
    /// Its results are held within these, which they pass only by rounding.
    extremes: [f64; 2],
}

enum Draw {
    Constant(f64),
    /// In multiples of the unit.
    Drawn {
        inverse_cdf: Box<InverseCdf>,
        unit: f64,
    },
}

#[derive(Default)]
pub struct ValuesScratch {
    draws: Draws,
    results: Vec<f64>,
}

impl SynapseValues {
    pub fn new(network: &Network, seed: u64, projection: &Projection, sampler: &Sampler) -> Self {
        let steps = Bands::whole(network, projection).delays;
        let delay = match &sampler.rule.delay_ms {
            _ if steps.start() == steps.end() => Delay::Constant(*steps.start()),
            Some(formula) => Delay::Computed {
                in_ms: Computed::new(formula, &projection.delay_ms, sampler.numerics).into(),
                steps_a_ms: 1.0 / network.dt_ms,
            },
            None => Delay::Drawn(DelaySampler::new(network, projection, steps).into()),
        };
        let weight = sampler.rule.weight.as_ref().zip(ComputedWeights::of(projection));
        let weight = weight.map(|(formula, weights)| {
            (Computed::new(formula, &projection.weight, sampler.numerics), weights.to_unit())
        });
        let own_keys = ValueKeys::of(projection, seed);
        Self {
            level: sampler.level,
            key: sampler.key.child(Purpose::Synapses, 0),
            own_keys,
            numerics: sampler.numerics,
            weight,
            delay,
        }
    }

    /// The two random words of a synapse's `counter`: one for its weight, and one for its delay.
    #[inline(always)]
    pub fn words(&self, counter: [u32; 2]) -> [u32; 2] {
        self.own_keys.words((self.numerics.words)(self.key, counter))
    }

    /// Fills a `batch` with the delay of each candidate as its step, and its weight.
    pub fn draw(&self, candidates: &mut Candidates, scratch: &mut ValuesScratch, batch: &mut SynapseBatch) {
        let (ValuesScratch { draws, results }, level) = (scratch, self.level);
        let (len, Candidates { columns, offsets, .. }) = (candidates.columns.len, candidates);
        batch.len = len;
        (self.numerics.words_of_each)(
            level,
            self.key,
            columns.counters.each_ref(),
            batch.words.each_mut(),
            len,
        );
        dispatch!(level, simd => {
            for at in (0..len).step_by(LANES) {
                let words = [simd::load(simd, &batch.words[0][..], at), simd::load(simd, &batch.words[1][..], at)];
                let [weights, delays] = self.own_keys.words(words);
                simd::store(weights & !TARGET_MASK, &mut batch.entries[..], at);
                simd::store(weights, &mut batch.words[0][..], at);
                simd::store(delays, &mut batch.words[1][..], at);
            }
            match &self.delay {
                Delay::Constant(steps) => batch.steps[..len].fill(*steps),
                Delay::Drawn(sampler) => {
                    batch.steps[..len.next_multiple_of(LANES)].fill(0);
                    sampler.add_each(simd, draws, batch);
                }
                Delay::Computed { in_ms, steps_a_ms } => {
                    in_ms.evaluate(simd, &batch.words[1][..len.next_multiple_of(LANES)], draws, offsets, results);
                    batch.steps.iter_mut().zip(&*results).for_each(|(step, &ms)| *step = nearest_step(in_ms.held(ms), *steps_a_ms));
                }
            }
            if let Some((weight, to_unit)) = &self.weight {
                weight.evaluate(simd, &batch.words[0][..len.next_multiple_of(LANES)], draws, offsets, results);
                for (entry, &result) in batch.entries.iter_mut().zip(&*results) {
                    *entry = ComputedWeights::entry(weight.held(result) * to_unit);
                }
            }
        });
    }
}

/// Halves go up, also those that rounding left a hair short.
#[inline(always)]
pub fn nearest_step(ms: f64, steps_a_ms: f64) -> Step {
    /// Adding this rounds a number, and leaves it in the low bits of the sum.
    const ROUNDER: f64 = (3u64 << 51) as f64;
    (ms * steps_a_ms + 2e-9 + ROUNDER).to_bits() as Step
}

impl Computed {
    /// `bounds` is uniform between bounds on the formula.
    fn new(ByDistance { formula, draw, .. }: &ByDistance, bounds: &Value, numerics: &Numerics) -> Self {
        let draw = match *draw {
            Value::Constant(constant) => Draw::Constant(constant),
            Value::Drawn(_) => {
                let unit =
                    (draw.quantile(0.999) - draw.quantile(0.001)).max(draw.quantile(0.5).abs()).max(1e-30)
                        / 2f64.powi(32);
                Draw::Drawn { inverse_cdf: (numerics.inverse_cdf)(draw, unit, None).into(), unit }
            }
        };
        let extremes = match *bounds {
            Value::Constant(constant) => [constant; 2],
            Value::Drawn(Distribution { bounds, .. }) => bounds,
        };
        Self { formula: formula.clone(), draw, extremes }
    }

    /// The random number that a word stands for.
    pub fn draw(&self, word: u32) -> f64 {
        match &self.draw {
            Draw::Constant(constant) => *constant,
            Draw::Drawn { inverse_cdf, unit } => {
                (inverse_cdf.origin as f64 + f64::from(inverse_cdf.draw(word))) * unit
            }
        }
    }

    /// A result within its extremes. The lower stands for NaN, which only a rejected candidate can have.
    #[inline(always)]
    pub fn held(&self, result: f64) -> f64 {
        let raised = if result > self.extremes[0] { result } else { self.extremes[0] };
        if raised < self.extremes[1] { raised } else { self.extremes[1] }
    }

    #[inline(always)]
    fn evaluate<S: Simd>(
        &self,
        simd: S,
        words: &[u32],
        draws: &mut Draws,
        offsets: &mut Offsets,
        results: &mut Vec<f64>,
    ) {
        offsets.draws.resize(words.len(), 0.0);
        match &self.draw {
            Draw::Constant(constant) => offsets.draws.fill(*constant),
            Draw::Drawn { inverse_cdf, unit } => {
                let (words, origin, unit) =
                    ((words.as_chunks().0, std::convert::identity), inverse_cdf.origin as f64, *unit);
                inverse_cdf.draw_each(
                    simd,
                    draws,
                    words,
                    offsets.draws.as_chunks_mut::<LANES>().0,
                    #[inline(always)]
                    |draws, numbers| {
                        for (draw, number) in draws.iter_mut().zip(numbers.to_array()) {
                            *draw = (origin + f64::from(number)) * unit;
                        }
                    },
                );
            }
        }
        offsets.evaluate(simd.level(), &self.formula, results);
    }
}
