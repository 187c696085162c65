//! The offsets that a rule can meet, cut into pieces that are small enough for close bounds on a formula.

use std::array::from_fn;

use fearless_simd::Level;
use ranvier_equations::{Formula, Interval};
use serde::{Deserialize, Serialize};

use crate::geometry::{Bounds, Metric, norm};
use crate::mask::{EDGE, Mask};

/// What a formula may use: the length of an offset, its parts, and a random number.
pub const VARIABLES: [&str; 5] = ["distance", "dx", "dy", "dz", "draw"];

/// Bounds by distance are kept in tables with this many equal bins, from 0 to a profile's reach.
pub const BINS: usize = 256;
/// For a formula that depends on direction, the domain is halved this often.
const HALVINGS: u32 = 12;
/// The search for a fault gives up after so many pieces.
const MOST_SUSPECTS: usize = 20_000;

/// A result that a formula must not have, and a distance at which it has it.
#[derive(Clone, Copy, Debug, PartialEq)]
#[expect(missing_docs, reason = "the line above says it")]
pub struct Fault {
    pub value: f64,
    pub distance: f64,
}

/// The offsets between two populations that lie within a mask.
///
/// An offset's *radius* is its length, or that of its x and y if nothing limits how far a rule reaches along z.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Domain {
    pub mask: Option<Mask>,
    /// How many axes count for the radius.
    pub axes: usize,
    pub whole: OffsetRegion,
}

/// The offsets in a box that have some radii.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct OffsetRegion {
    pub radii: Interval,
    pub offsets: Bounds,
}

impl Domain {
    /// `None` if the mask around no point of the one box meets the other.
    pub fn new(metric: &Metric, [from, to]: [Bounds; 2], mask: Option<Mask>, axes: usize) -> Option<Self> {
        let between = metric.offsets(&from, &to).axes();
        let masked = mask.as_ref().map_or([Interval::ALL; 3], |mask| {
            let Bounds { center, half } = mask.bounds();
            Bounds { center, half: half.map(|half| half * EDGE) }.axes()
        });
        let sides: [Interval; 3] = from_fn(|axis| {
            let wrapped = metric.period(axis).filter(|length| between[axis].abs().high >= length / 2.0);
            let all = wrapped.map_or(between[axis], |length| Interval::new(-length / 2.0, length / 2.0));
            Interval::new(all.low.max(masked[axis].low), all.high.min(masked[axis].high))
        });
        let offsets = Bounds::spanning(sides);
        let mut radii = offsets.radii(axes);
        if let Some(mask) = &mask {
            let depth = if mask.dimensions() < axes { sides[2].abs().high } else { 0.0 };
            radii.low = radii.low.max(mask.radii().low / EDGE);
            radii.high = radii.high.min(norm(&[mask.radii().high * EDGE, depth]));
        }
        let is_empty = sides.iter().chain([&radii]).any(|side| side.low > side.high);
        (!is_empty).then_some(Self { mask, axes, whole: OffsetRegion { radii, offsets } })
    }

    /// Leaves out the offsets beyond a radius.
    pub fn shrink(&mut self, radius: f64) {
        let mut sides = self.whole.offsets.axes();
        for side in &mut sides[..self.axes] {
            *side = Interval::new(side.low.max(-radius), side.high.min(radius));
        }
        self.whole = OffsetRegion {
            radii: Interval { high: radius, ..self.whole.radii },
            offsets: Bounds::spanning(sides),
        };
    }

    /// Covers the domain with pieces, each with bounds on a formula whose random number lies within `draw`.
    pub fn cover(&self, formula: &Formula, draw: Interval) -> Vec<(OffsetRegion, Interval)> {
        let halvings = if has_direction(formula) { HALVINGS } else { BINS.ilog2() };
        let pieces = (0..halvings).fold(vec![self.whole], |pieces, _| {
            pieces.iter().flat_map(|piece| self.halves(piece, formula)).collect()
        });
        pieces.into_iter().map(|piece| (piece, formula.bounds(&self.variables(&piece, draw)))).collect()
    }

    /// Looks for an offset at which a formula is NaN or leaves what is `allowed`: in each piece of its `cover`, and
    /// ever more closely in those whose bounds are not allowed.
    pub fn find_fault(
        &self,
        formula: &Formula,
        draw: Interval,
        cover: &[(OffsetRegion, Interval)],
        allowed: Interval,
    ) -> Option<Fault> {
        let (mut suspects, mut seen) = (cover.to_vec(), 0);
        while !suspects.is_empty() && seen < MOST_SUSPECTS {
            let samples: Vec<_> =
                suspects.iter().flat_map(|(piece, _)| self.samples(piece, formula, draw)).collect();
            let columns: [Vec<f64>; 5] =
                from_fn(|variable| samples.iter().map(|sample| sample[variable]).collect());
            let mut values = vec![0.0; samples.len()];
            formula.evaluate(
                Level::new(),
                &from_fn::<_, 5, _>(|at| &columns[at][..]),
                &mut values,
                &mut Vec::new(),
            );
            let faults =
                values.into_iter().zip(&columns[0]).map(|(value, &distance)| Fault { value, distance });
            let excess = |fault: &Fault| (fault.value - allowed.high).max(allowed.low - fault.value);
            let faults = faults.filter(|fault| fault.value.is_nan() || excess(fault) > 0.0);
            if let Some(worst) = faults.max_by(|a, b| excess(a).total_cmp(&excess(b))) {
                return Some(worst);
            }
            seen += suspects.len() + MOST_SUSPECTS / 64;
            suspects.retain(|(_, bounds)| bounds.low < allowed.low || bounds.high > allowed.high);
            let halves = suspects.iter().flat_map(|(piece, _)| self.halves(piece, formula));
            suspects = halves.map(|piece| (piece, formula.bounds(&self.variables(&piece, draw)))).collect();
        }
        None
    }

    /// Bounds on each of the [`VARIABLES`] in a piece.
    pub fn variables(&self, piece: &OffsetRegion, draw: Interval) -> [Interval; 5] {
        let [dx, dy, dz] = piece.offsets.axes();
        let depth = if self.axes < 3 { dz.abs() } else { Interval::point(0.0) };
        let distance =
            Interval::new(norm(&[piece.radii.low, depth.low]), norm(&[piece.radii.high, depth.high]));
        [distance, dx, dy, dz, draw]
    }

    /// Halves the radii or, for a formula that depends on direction, the longest side. Leaves out an empty half.
    fn halves(&self, piece: &OffsetRegion, formula: &Formula) -> impl Iterator<Item = OffsetRegion> + use<> {
        let OffsetRegion { radii, offsets } = *piece;
        if !has_direction(formula) {
            return radii.halves().map(|radii| Some(OffsetRegion { radii, offsets })).into_iter().flatten();
        }
        let axes = if formula.uses(0) || formula.uses(3) { 3 } else { self.axes };
        let longest = (0..axes).max_by(|&a, &b| offsets.half[a].total_cmp(&offsets.half[b])).unwrap_or(0);
        let halves = offsets.axes()[longest].halves().map(|side| {
            let offsets =
                Bounds::spanning(from_fn(|axis| if axis == longest { side } else { offsets.axes()[axis] }));
            let own = offsets.radii(self.axes);
            let radii = Interval::new(own.low.max(radii.low), own.high.min(radii.high));
            let is_met =
                radii.low <= radii.high && self.mask.as_ref().is_none_or(|mask| mask.may_meet(&offsets));
            is_met.then_some(OffsetRegion { radii, offsets })
        });
        halves.into_iter().flatten()
    }

    /// The variables at a few points of a piece.
    fn samples(&self, piece: &OffsetRegion, formula: &Formula, draw: Interval) -> Vec<[f64; 5]> {
        let [distance, ..] = self.variables(piece, draw);
        let places: Vec<[f64; 4]> = if has_direction(formula) {
            let points = [piece.offsets.center, piece.offsets.corners()[0]].into_iter();
            let inside = points.filter(|&point| self.mask.as_ref().is_none_or(|mask| mask.contains(point)));
            inside.map(|point @ [dx, dy, dz]| [norm(&point), dx, dy, dz]).collect()
        } else {
            // Just inside the outer edge, which was moved out a little for rounding.
            [distance.low, distance.low.max(distance.high / EDGE.powi(4))]
                .map(|it| [it, 0.0, 0.0, 0.0])
                .into()
        };
        let draws = if formula.uses(4) { vec![draw.low, draw.middle(), draw.high] } else { vec![0.0] };
        places
            .into_iter()
            .flat_map(|[a, b, c, d]| draws.iter().map(move |&draw| [a, b, c, d, draw]))
            .collect()
    }
}

fn has_direction(formula: &Formula) -> bool {
    (1..=3).any(|variable| formula.uses(variable))
}
