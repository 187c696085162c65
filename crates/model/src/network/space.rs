//! What follows for a network from its rules in space: lookaheads by distance, and whether each neuron has partners.

use std::ops::Range;

use ranvier_space::{NEGLIGIBLE, Partners, Positions};

use super::{Network, Projection};
use crate::error::{ErrorPlace, ModelError, PathKey, Result};
use crate::{Degree, SpatialRule, Step, Value, View};

/// Where a pair may be drawn twice, a neuron needs a partner with at least this share of the highest probability.
/// Otherwise nearly all draws would be rejected.
const LEAST_RELATIVE_PROBABILITY: f64 = 1e-6;
/// Each of its synapses takes that many draws, so the share rises with the degree above this...
const FEW_SYNAPSES: f64 = 10.0;
/// ...and up to this.
const MANY_SYNAPSES: f64 = 1e4;

impl Projection {
    /// A weight with about the right mean: for estimates, never for results.
    pub fn estimated_weight(&self) -> Value {
        let by_distance = self.rule.spatial().and_then(|rule| rule.weight.as_ref());
        by_distance.map_or(self.weight, |weight| Value::Constant(weight.mean))
    }
}

impl Network {
    /// The positions of the population at one end of a spatial rule.
    ///
    /// # Panics
    /// If it has none.
    pub fn positions(&self, population: usize) -> &Positions {
        self.populations[population].positions.as_ref().expect("both ends of a spatial rule have positions")
    }

    /// As [`Self::lookahead_steps`], for the pairs whose distance lies in this `bin` of a spatial rule's profile or
    /// beyond. `None` if they are out of its reach.
    pub(crate) fn lookahead_steps_at(&self, projection: &Projection, bin: u32) -> Option<Step> {
        let rule = projection.rule.spatial()?;
        rule.profile.envelope().get(bin as usize)?;
        let shortest = *self.delay_steps(projection).start();
        let delay = rule.shortest_delays.get(bin as usize).map_or(shortest, |&delay| delay.max(shortest));
        Some(self.lookahead_steps(projection) + (delay - shortest))
    }

    /// The pairs of populations among which a fixed degree is shared with this spatial `projection`, itself included.
    pub fn sharing_degree<'a>(
        &'a self,
        projection: &'a Projection,
    ) -> impl Iterator<Item = (&'a Projection, &'a SpatialRule)> {
        let same = &self.projections[self.projections.partition_point(|it| it.number < projection.number)..];
        let same = same.iter().take_while(|it| it.number == projection.number);
        same.filter_map(|it| Some((it, it.rule.spatial()?))).filter(|(it, rule)| match rule.degree {
            Degree::Free => (it.source, it.target) == (projection.source, projection.target),
            Degree::In(_) => it.target == projection.target,
            Degree::Out(_) => it.source == projection.source,
        })
    }

    /// Refuses a fixed degree for which some neuron has too few partners within its mask, and a mask that leaves open
    /// who the partners are. This may have to look at every neuron, and so is no part of
    /// [`Model::check`](crate::Model::check).
    pub fn check_partners(&self) -> Result<()> {
        for projection in &self.projections {
            self.check_halfway(projection)?;
            let Some((first, rule)) = self.sharing_degree(projection).next() else { continue };
            if let (true, Degree::In(degree) | Degree::Out(degree)) =
                (std::ptr::eq(first, projection), rule.degree)
            {
                self.check_partners_of(projection, degree, matches!(rule.degree, Degree::In(_)))?;
            }
        }
        Ok(())
    }

    /// A neuron that is exactly halfway round an axis lies on both sides. A mask that ends there on one side only would
    /// hold it or not as the rounding falls.
    fn check_halfway(&self, projection: &Projection) -> Result<()> {
        let Some(mask) = projection.rule.spatial().and_then(|rule| rule.profile.mask()) else {
            return Ok(());
        };
        let [sources, targets] = [projection.source, projection.target].map(|end| self.positions(end));
        let is_open = |&axis: &usize| {
            let bounds = mask.bounds();
            let ends_halfway = |period: f64| bounds.axes()[axis].abs().high >= period / 2.0 * (1.0 - 1e-9);
            bounds.center[axis] != 0.0
                && sources.metric.period(axis).is_some_and(ends_halfway)
                && sources.has_opposite(targets, axis)
        };
        let Some(axis) = (0..mask.dimensions()).find(is_open) else { return Ok(()) };
        let problem = format!(
            "the mask ends exactly halfway round along {}, where neurons lie on both sides at once",
            ["x", "y", "z"][axis]
        );
        Err(ModelError::invalid(problem, "make it a little shorter, or center it")
            .at(place(projection, "mask")))
    }

    fn check_partners_of(&self, projection: &Projection, degree: u32, is_indegree: bool) -> Result<()> {
        // The population and the neurons at the center of the mask, and then those of the partners.
        let ends = |it: &Projection| {
            let ends = self.ends(it);
            let [sources, targets] = [(it.source, ends.sources.view), (it.target, ends.targets.view)];
            if is_indegree { [targets, sources] } else { [sources, targets] }
        };
        let counter = |view: View| move |indices: &Range<u32>| view.positions(indices).len() as u32;
        let counters: Vec<_> =
            self.sharing_degree(projection).map(|(it, _)| counter(ends(it)[1].1.clone())).collect();
        let least_share =
            LEAST_RELATIVE_PROBABILITY * f64::from(degree).clamp(FEW_SYNAPSES, MANY_SYNAPSES) / FEW_SYNAPSES;
        // Candidates are drawn by the highest probability that the two populations allow.
        let peaks = self.sharing_degree(projection).filter_map(|(it, rule)| {
            let [sources, targets] = [it.source, it.target].map(|end| self.positions(end).root().bounds);
            rule.profile.envelope().get(rule.profile.bin(&sources, &targets) as usize).copied()
        });
        let floor = match projection.allow_multapses {
            true => NEGLIGIBLE.max(least_share * f64::from(peaks.fold(0.0, f32::max))),
            false => NEGLIGIBLE,
        };
        let partners = self.sharing_degree(projection).zip(&counters).map(|((it, rule), count)| Partners {
            profile: &rule.profile,
            positions: self.positions(ends(it)[1].0),
            count,
            bars_itself: it.source == it.target && !it.allow_autapses,
            floor,
        });
        let [(population, centers), _] = ends(projection);
        let (positions, needed) =
            (self.positions(population), if projection.allow_multapses { 1 } else { degree });
        let Some((index, found)) =
            Partners::find_shortage(&Vec::from_iter(partners), positions, &counter(centers), needed)
        else {
            return Ok(());
        };

        let (kind, name) =
            (if is_indegree { "sources" } else { "targets" }, &self.populations[population].name);
        let point = positions.at(index)[..positions.dimensions]
            .iter()
            .map(|x| (x * 1e4).round() / 1e4)
            .collect::<Vec<_>>();
        let mut problem = format!(
            "neuron {index} of {name}, at {point:?}, needs {degree} {kind} but has {found} within reach"
        );
        let has_profile = |(_, rule): (_, &SpatialRule)| (0..4).any(|it| rule.profile.probability().uses(it));
        if floor > NEGLIGIBLE && self.sharing_degree(projection).any(has_profile) {
            problem += &format!(", since any with a p below {floor:.0e} would take too long to draw");
        }
        let fix = match found {
            0 => "widen the mask or the profile, or leave such neurons out",
            _ => "widen the mask, allow multapses, or ask for fewer",
        };
        Err(ModelError::invalid(problem, fix).at(place(projection, "rule")))
    }
}

fn place(projection: &Projection, key: &str) -> ErrorPlace {
    let path = vec![
        PathKey::Name("projections".into()),
        PathKey::Index(projection.number),
        PathKey::Name(key.into()),
    ];
    ErrorPlace { path, ..ErrorPlace::default() }
}
