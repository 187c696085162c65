//! Rules that depend on where the neurons lie.

use std::fmt;

use ranvier_space::{Formula, Profile};
use serde::{Deserialize, Serialize};

use crate::{Step, Value};

/// A rule between two populations that have positions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpatialRule {
    /// Which numbers of synapses are fixed.
    pub degree: Degree,
    /// Its center is the target under [`Degree::In`], and else the source.
    pub profile: Profile,
    /// If it is set, the projection's own `weight` is uniform between bounds on this.
    pub weight: Option<ByDistance>,
    /// Likewise.
    pub delay_ms: Option<ByDistance>,
    /// For a `weight` that is set, an estimate of the lightest that matters. All lighter ones together are negligible.
    pub lightest_weight: Option<f64>,
    /// For a `weight` that draws a number.
    pub draw_ends: Option<DrawEnds>,
    /// An estimate of the sum of the probabilities of all targets, for a source in their midst.
    pub partners: f64,
    /// An estimate of the synapses between these two populations. It is above 0.
    pub synapses: f64,
    /// The same from a sample of the sources alone. It sizes the cells in which synapses are drawn, so results depend on it.
    pub sampled_synapses: f64,
    /// For each bin of the profile, the shortest delay at that distance and beyond. Empty if the delay is the same
    /// at all.
    pub(crate) shortest_delays: Vec<Step>,
}

/// The kinds of [`SpatialRule`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Degree {
    /// Each pair has a synapse with the profile's probability.
    Free,
    /// Each target has this many, from sources that are chosen in proportion to it.
    In(u32),
    /// Each source has this many, likewise.
    Out(u32),
}

/// A weight or a delay that is a formula of the offset between the two neurons.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ByDistance {
    /// It may use all of [`ranvier_space::VARIABLES`].
    pub formula: Formula,
    /// What its random number is drawn from, once for each synapse.
    pub draw: Value,
    /// An estimate of its mean over the synapses.
    pub(crate) mean: f64,
}

/// Estimates of how far the random number of a formula spreads its weights, at the distances that give most of the input.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DrawEnds {
    /// All but a few of the weights are at least this heavy, or else as good as 0 beside the others at their distance.
    pub light_weight: Option<f64>,
    /// The share of the mean magnitude that is lost because the tails of the draw end.
    pub share_lost_in_tails: f64,
}

impl SpatialRule {
    /// Whether it is `all_to_all`, and only its weights or delays depend on distance.
    pub(crate) fn joins_all_pairs(&self) -> bool {
        self.degree == Degree::Free
            && self.profile.mask().is_none()
            && self.profile.probability().text() == "1.0"
    }
}

/// Exact, but for the weight and the delay.
impl fmt::Display for SpatialRule {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.degree {
            Degree::Free => f.write_str("pairwise_bernoulli")?,
            Degree::In(degree) => write!(f, "fixed_indegree {degree} by")?,
            Degree::Out(degree) => write!(f, "fixed_outdegree {degree} by")?,
        }
        write!(f, " {:?}", self.profile.probability().text())?;
        self.profile.mask().map_or(Ok(()), |mask| write!(f, " within {mask}"))
    }
}

/// Exact: values that read the same are the same.
impl fmt::Display for ByDistance {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.formula.text())?;
        if self.draw == Value::Constant(0.0) { Ok(()) } else { write!(f, " with the draw {}", self.draw) }
    }
}
