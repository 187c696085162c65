//! How each connection rule is drawn. This is the only place that names a rule.

use ranvier_model::{Network, Projection, Rule};

/// A rule as three independent choices. A row is one source's synapses onto one tile of targets.
#[derive(Clone, Copy)]
pub struct RuleDescriptor {
    pub lengths: LengthRule,
    pub targets: TargetRule,
    /// What becomes of an autapse or a multapse where the projection allows none.
    pub redraw: Redraw,
    /// No target has more synapses than this.
    pub greatest_indegree: f64,
}

/// How many synapses a row has.
#[derive(Clone, Copy)]
pub enum LengthRule {
    /// Each of this many synapses falls on any pair.
    Total(u64),
    /// The same, but never twice on one pair.
    DistinctTotal(u64),
    /// Each target has this many.
    PerTarget(u32),
    /// Each source has this many.
    PerSource(u32),
    /// Each target of the tile adds one with this probability.
    Binomial(f64),
    /// As many as the tile has targets.
    Full,
    /// One if the tile holds the target with the source's own number.
    Diagonal,
}

/// How a synapse finds its target in the tile.
#[derive(Clone, Copy, PartialEq)]
pub enum TargetRule {
    /// Any, whatever the others have.
    Uniform,
    /// A row takes the targets in a random order of its own, so none twice.
    Distinct,
    /// Each target has this many slots, and the tile's synapses take them in a random order.
    Slots(u32),
    /// A row takes the targets in order.
    InOrder,
    /// The target with the source's own number.
    Diagonal,
}

/// Which ends of a forbidden synapse are drawn again. The end whose degree the rule fixes is kept.
#[derive(Clone, Copy, PartialEq)]
pub enum Redraw {
    /// The synapse is left out.
    Nothing,
    Source,
    Target,
    Both,
}

/// By Chernoff's bound, the chance that a free in-degree with this `mean` passes the result is below e⁻³⁰⁰. That is too
/// little for any of 2⁶⁴ seeds to do it to any neuron.
pub fn beyond_chance(mean: f64) -> f64 {
    mean + 30.0 * mean.sqrt() + 300.0
}

impl RuleDescriptor {
    /// `None` for a rule that is not drawn in tiles.
    pub fn of(network: &Network, projection: &Projection) -> Option<Self> {
        let ends = network.ends(projection);
        let [sources, targets] = [ends.sources.size, ends.targets.size].map(f64::from);
        // Where only some targets may not connect to themselves, the others get more: at worst twice the mean.
        let unevenness = if (1..ends.targets.size).contains(&ends.overlap.size()) { 2.0 } else { 1.0 };
        let free = beyond_chance(unevenness * network.synapses_of_rule(projection) / targets);
        let multapses = projection.allow_multapses;

        let (lengths, targets, redraw, greatest_indegree) = match projection.rule {
            Rule::FixedTotalNumber(total) if multapses => {
                (LengthRule::Total(total), TargetRule::Uniform, Redraw::Both, free)
            }
            Rule::FixedTotalNumber(total) => {
                (LengthRule::DistinctTotal(total), TargetRule::Distinct, Redraw::Target, free)
            }
            Rule::FixedIndegree(degree) => {
                (LengthRule::PerTarget(degree), TargetRule::Slots(degree), Redraw::Source, degree.into())
            }
            Rule::FixedOutdegree(degree) if multapses => {
                (LengthRule::PerSource(degree), TargetRule::Uniform, Redraw::Target, free)
            }
            Rule::FixedOutdegree(degree) => {
                (LengthRule::PerSource(degree), TargetRule::Distinct, Redraw::Target, free)
            }
            Rule::PairwiseBernoulli(p) => {
                (LengthRule::Binomial(p), TargetRule::Distinct, Redraw::Nothing, free)
            }
            Rule::AllToAll => (LengthRule::Full, TargetRule::InOrder, Redraw::Nothing, sources),
            Rule::OneToOne => (LengthRule::Diagonal, TargetRule::Diagonal, Redraw::Nothing, 1.0),
            Rule::List(_) | Rule::Spatial(_) => return None,
        };
        Some(Self { lengths, targets, redraw, greatest_indegree })
    }

    /// Whether a source's synapses with different delays are independent of each other. Only then can those
    /// of one delay be drawn without the others.
    pub fn splits_by_delay(&self) -> bool {
        matches!(self.lengths, LengthRule::Total(_))
    }
}
