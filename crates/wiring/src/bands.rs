//! A projection's delays, cut into bands.
//!
//! A row that has a single delay can be added to the sums in the very step in which it arrives, and need
//! not wait in a buffer. That is worth a row's own cost only if the row has some synapses. So the first and
//! commonest delays of a dense projection each get a band, and all later ones share the last, the *rest*.
//!
//! ```text
//! synapses ^      ▄▆█▆▄
//!          |  ▂▄▆███████▆▄▂▁
//!          +--|||||||||||||-----------> delay
//!             single delays  the rest
//! ```

use std::convert::identity;
use std::ops::RangeInclusive;

use fearless_simd::i32x16;
use fearless_simd::prelude::*;
use ranvier_model::{Network, Projection, Step};
use ranvier_random::{Draws, InverseCdf};
use ranvier_simd::{self as simd, LANES};

use crate::batch::SynapseBatch;
use crate::constants::{BREAK_EVEN_ROW, LEAST_MEAN_BAND, MOST_SINGLE_DELAYS};
use crate::old::Numerics;

/// The bands of one projection.
#[derive(Clone)]
pub struct Bands {
    /// All delays, in steps.
    pub delays: RangeInclusive<Step>,
    /// How many of the shortest delays have a band each.
    pub singles: u32,
    /// Each band's share of the synapses. If there are more than `singles`, the last is the rest.
    pub shares: Vec<f64>,
}

impl Bands {
    /// One band for all delays.
    pub fn whole(network: &Network, projection: &Projection) -> Self {
        let (shortest, longest) = network.delay_steps(projection).into_inner();
        let longest_drawn = network.round_to_steps(projection.delay_ms.quantile(1.0 - InverseCdf::RAREST));
        let is_computed = projection.rule.spatial().is_some_and(|rule| rule.delay_ms.is_some());
        let longest = if projection.rule.list().is_some() || is_computed { longest } else { longest_drawn };
        Self { delays: shortest..=longest, singles: (shortest == longest).into(), shares: vec![1.0] }
    }

    /// The best bands for sources that have `mean_row` synapses each, of all delays together.
    pub fn split(network: &Network, projection: &Projection, mean_row: f64) -> Self {
        let whole = Self::whole(network, projection);
        if whole.singles == 1 || mean_row < LEAST_MEAN_BAND * Self::common_delays(network, projection) {
            return whole;
        }
        let share_through = |delay: Step| match delay < *whole.delays.end() {
            true => projection.delay_ms.cdf((f64::from(delay) + 0.5) * network.dt_ms),
            false => 1.0,
        };
        let mut cumulative = vec![0.0];
        cumulative.extend(whole.delays.clone().take(MOST_SINGLE_DELAYS).map(share_through));
        let gain = |&singles: &usize| cumulative[singles] * mean_row - singles as f64 * BREAK_EVEN_ROW;
        let singles = (0..cumulative.len()).rev().max_by(|a, b| gain(a).total_cmp(&gain(b))).unwrap_or(0);

        cumulative.truncate(singles + 1);
        if singles < whole.delays.clone().count() {
            cumulative.push(1.0);
        }
        let shares = cumulative.windows(2).map(|pair| (pair[1] - pair[0]).max(0.0)).collect();
        Self { singles: singles as u32, shares, ..whole }
    }

    /// How many different delays all but the rarest synapses have.
    pub fn common_delays(network: &Network, projection: &Projection) -> f64 {
        (projection.delay_ms.quantile(0.99) - projection.delay_ms.quantile(0.01)) / network.dt_ms + 1.0
    }

    /// The delays of the last band, if it has more than a single one.
    pub fn rest(&self) -> Option<RangeInclusive<Step>> {
        (self.shares.len() > self.singles as usize)
            .then(|| self.delays.start() + self.singles..=*self.delays.end())
    }

    /// The share of the synapses that are in [`Self::rest`].
    pub fn rest_share(&self) -> f64 {
        self.shares.get(self.singles as usize).copied().unwrap_or(0.0)
    }
}

/// Draws delays in steps, from those of a distribution that lie in some range.
pub struct DelaySampler(InverseCdf);

impl DelaySampler {
    /// Draws only those of a projection's delays that round to one of `steps`.
    pub fn new(network: &Network, projection: &Projection, steps: RangeInclusive<Step>) -> Self {
        let (delay_ms, dt_ms) = (projection.delay_ms, network.dt_ms);
        // A distribution may begin at a half step, and so steeply that even a rounding error would cut off much.
        let floor_ms = (f64::from(*steps.start()) - 0.5) * dt_ms;
        let begins_below = delay_ms.quantile(0.0) < floor_ms - 1e-9 * dt_ms;
        let delay_ms = if begins_below { delay_ms.above(floor_ms) } else { delay_ms };
        let inverse_cdf = (Numerics::of(projection).inverse_cdf)(&delay_ms, dt_ms, None);
        Self(inverse_cdf.within([*steps.start(), *steps.end()].map(i64::from)))
    }

    /// The delay that a random word stands for.
    pub fn draw(&self, word: u32) -> Step {
        (self.0.draw(word) + self.half_up()) as Step
    }

    /// Adds [`Self::draw`] of each synapse's second word to its step.
    #[inline(always)]
    pub(crate) fn add_each<S: Simd>(&self, simd: S, draws: &mut Draws, batch: &mut SynapseBatch) {
        let (half_up, words) = (self.half_up(), &batch.words[1].as_chunks().0[..batch.len.div_ceil(LANES)]);
        self.0.draw_each(
            simd,
            draws,
            (words, identity),
            batch.steps.as_chunks_mut::<LANES>().0,
            #[inline(always)]
            |steps, drawn| {
                simd::store(
                    simd::load(simd, steps, 0) + (drawn + half_up).to_int::<i32x16<S>>().cast_unsigned(),
                    steps,
                    0,
                );
            },
        );
    }

    /// Added before the fraction is cut off, this rounds to the nearest step.
    #[inline(always)]
    fn half_up(&self) -> f32 {
        self.0.origin as f32 + 0.5
    }
}
