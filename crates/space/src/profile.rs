//! How likely two neurons are to connect, by the offset between them.

use fearless_simd::prelude::*;
use fearless_simd::{Level, f64x8, u32x16};
use ranvier_equations::{Formula, Interval};
use ranvier_simd::{LANES, unrolled};
use serde::{Deserialize, Serialize};

use crate::domain::{BINS, Domain, Fault, OffsetRegion};
use crate::geometry::{Bounds, Metric, ROUNDER};
use crate::mask::Mask;
use crate::offsets::{Offsets, load};

/// A probability below this counts as 0, which gives a profile with no mask an end.
pub const NEGLIGIBLE: f64 = 1e-15;
/// A probability may pass 0 or 1 by this much, as by rounding.
const ROUNDING: f64 = 1e-7;
/// The reach is longer than need be by this factor, which is far more than any distance is rounded by.
const MARGIN: f64 = 1.0 + 1e-6;
const NO_DRAW: Interval = Interval::point(0.0);

/// A mask and a probability, between a neuron at the mask's *center* and a *partner*.
///
/// Its *envelope* is a table of the highest probability at each distance and beyond. The distance between two boxes
/// thus bounds the probability of all pairs in them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Profile {
    /// How offsets are measured.
    pub metric: Metric,
    probability: Formula,
    domain: Domain,
    envelope: Vec<f32>,
    bins_a_unit: f64,
}

impl Profile {
    /// For centers and partners within these boxes. `None` if no pair of them can connect.
    ///
    /// # Errors
    /// If the probability is not between 0 and 1 somewhere.
    pub fn new(
        metric: Metric,
        ends: [Bounds; 2],
        mask: Option<Mask>,
        probability: Formula,
    ) -> Result<Option<Self>, Fault> {
        let depends_on_z = probability.uses(0)
            || probability.uses(3)
            || mask.as_ref().is_some_and(|mask| mask.dimensions() == 3);
        let is_deep = ends.iter().any(|end| end.half[2] > 0.0) || ends[0].center[2] != ends[1].center[2];
        let Some(mut domain) = Domain::new(&metric, ends, mask, if depends_on_z && is_deep { 3 } else { 2 })
        else {
            return Ok(None);
        };
        let mut cover = domain.cover(&probability, NO_DRAW);
        let allowed = Interval::new(-ROUNDING, 1.0 + ROUNDING);
        domain.find_fault(&probability, NO_DRAW, &cover, allowed).map_or(Ok(()), Err)?;
        loop {
            let likely = cover.iter().filter(|(_, bounds)| bounds.high >= NEGLIGIBLE);
            let Some(reach) = likely.map(|(piece, _)| piece.radii.high).reduce(f64::max) else {
                return Ok(None);
            };
            let is_close = reach >= 0.75 * domain.whole.radii.high || reach < f64::from(f32::MIN_POSITIVE);
            domain.shrink(reach);
            if is_close {
                break;
            }
            cover = domain.cover(&probability, NO_DRAW);
        }
        let bins_a_unit = BINS as f64 / (domain.whole.radii.high * MARGIN).max(f32::MIN_POSITIVE.into());
        let mut profile = Self { metric, probability, domain, envelope: Vec::new(), bins_a_unit };
        let bounds = profile.by_bin(&cover).into_iter();
        profile.envelope =
            bounds.map(|bounds| (bounds.high as f32).next_up().clamp(NEGLIGIBLE as f32, 1.0)).collect();
        Ok(Some(profile))
    }

    /// The probability inside the mask.
    pub fn probability(&self) -> &Formula {
        &self.probability
    }

    /// Its mask, if it has one.
    pub fn mask(&self) -> Option<&Mask> {
        self.domain.mask.as_ref()
    }

    /// For each of the [`BINS`], a bound on the probability at that distance and beyond. It is above 0.
    pub fn envelope(&self) -> &[f32] {
        &self.envelope
    }

    /// No pair can connect that is further apart.
    pub fn reach(&self) -> f64 {
        self.domain.whole.radii.high
    }

    /// The bin of the shortest distance between two boxes. It is [`BINS`] if no pair in them can connect.
    pub fn bin(&self, from: &Bounds, to: &Bounds) -> u32 {
        let gap = |axis: usize| {
            let apart = self.metric.wrap(axis, to.center[axis] - from.center[axis]).abs();
            (apart - (to.half[axis] + from.half[axis])).max(0.0)
        };
        let square = (0..self.domain.axes).fold(0.0, |sum, axis| sum + gap(axis) * gap(axis));
        ((square.sqrt() * self.bins_a_unit).min(BINS as f64) - 0.5 + ROUNDER).to_bits() as u32
    }

    /// The same for a vector of boxes, whose centers and half sides are given by axis.
    #[inline(always)]
    pub fn bins<S: Simd>(
        &self,
        simd: S,
        from: &Bounds,
        [centers, halves]: &[[[f64; LANES]; 3]; 2],
    ) -> u32x16<S> {
        let [low, high] = unrolled!(for at in [0, 8] {
            let mut square = f64x8::splat(simd, 0.0);
            for axis in 0..self.domain.axes.min(3) {
                let apart = self.metric.wrap(axis, load(simd, &centers[axis], at) - from.center[axis]).abs();
                let gap = (apart - (load(simd, &halves[axis], at) + from.half[axis])).max(0.0);
                square += gap * gap;
            }
            ((square.sqrt() * self.bins_a_unit).min(BINS as f64) - 0.5 + ROUNDER).bitcast::<u32x16<S>>()
        });
        low.deinterleave(high).0
    }

    /// Whether any pair of a neuron in the one box and a neuron in the other may connect.
    pub fn reaches(&self, a: &Bounds, b: &Bounds) -> bool {
        (self.bin(a, b) as usize) < BINS
    }

    /// Whether each pair of a center in the one box and a partner in the other has at least a `floor` as its probability.
    pub(crate) fn is_at_least(&self, floor: f64, centers: &Bounds, partners: &Bounds) -> bool {
        let offsets = self.metric.offsets(centers, partners);
        let piece = OffsetRegion { radii: offsets.radii(self.domain.axes), offsets };
        self.metric.is_unbroken(&offsets)
            && self.mask().is_none_or(|mask| mask.contains_all(&offsets))
            && self.probability.bounds(&self.domain.variables(&piece, NO_DRAW)).low >= floor
    }

    /// Sets `results` to the probability of each of some `offsets`.
    pub fn probabilities(&self, level: Level, offsets: &mut Offsets, results: &mut Vec<f64>) {
        offsets.evaluate(level, &self.probability, results);
        offsets.cut_off(level, self.mask(), NEGLIGIBLE, results);
    }

    /// For each of the [`BINS`], bounds on another formula for the pairs that may connect at that distance and beyond.
    /// Its random number lies within `draw`.
    ///
    /// # Errors
    /// If the formula leaves what is `allowed`.
    pub fn bounds_of(
        &self,
        formula: &Formula,
        draw: Interval,
        allowed: Interval,
    ) -> Result<Vec<Interval>, Fault> {
        let cover = self.domain.cover(formula, draw);
        self.domain.find_fault(formula, draw, &cover, allowed).map_or_else(|| Ok(self.by_bin(&cover)), Err)
    }

    fn by_bin(&self, cover: &[(OffsetRegion, Interval)]) -> Vec<Interval> {
        let mut bins: Vec<Option<Interval>> = vec![None; BINS];
        for &(piece, bounds) in cover {
            let last = &mut bins[((piece.radii.high * self.bins_a_unit) as usize).min(BINS - 1)];
            *last = Some(last.map_or(bounds, |others| others.hull(bounds)));
        }
        let mut beyond = bins.iter().rev().find_map(|bin| *bin).unwrap_or(Interval::point(0.0));
        let mut hulls = Vec::from_iter(bins.into_iter().rev().map(|bin| {
            beyond = bin.map_or(beyond, |bounds| bounds.hull(beyond));
            beyond
        }));
        hulls.reverse();
        hulls
    }
}
