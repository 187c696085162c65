//! Weights that synapses are given in the course of a run.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::check::LARGEST;
use crate::error::{ModelError, Result};
use crate::{Digest, Network, NeuronValue, Projection, Step, SynapseVariable, View};

/// New weights for some synapses of one [`Projection`], which learns or is a list.
///
/// Those of plastic synapses are state, like a variable. Those of a list follow from all of its assignments so far.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WeightAssignment {
    /// It is made between this step and the next.
    pub step: Step,
    /// It is for the synapses from these neurons of the source population...
    pub sources: View,
    /// ...onto these of the target population.
    pub targets: View,
    /// Which of their variables it sets.
    pub variable: SynapseVariable,
    /// What they are given.
    pub weights: AssignedWeights,
}

/// What a [`WeightAssignment`] does to each weight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AssignedWeights {
    /// All get this one.
    Same(f64),
    /// Each is multiplied by the number of its target. A plastic one stops at its bound.
    Scaled(NeuronValue),
    /// A list for each target, with a weight for each of its synapses by source, delay and initial weight.
    Each(Arc<[Vec<f64>]>),
}

/// A target whose list of weights is not as long as its synapses are many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MiscountedWeights {
    /// Its index in its population.
    pub target: u32,
    /// The length of its list.
    pub weights: u32,
    /// How many of its synapses were chosen.
    pub synapses: u32,
}

impl WeightAssignment {
    /// Carries it out for the targets with these `indices`. `visit` has to show it each of their chosen synapses, as the
    /// index of its target and its weight. Those of one target come in the order of [`AssignedWeights::Each`].
    pub fn apply(
        &self,
        indices: &std::ops::Range<u32>,
        visit: impl FnOnce(&mut dyn FnMut(u32, &mut f64)),
    ) -> Result<(), MiscountedWeights> {
        let positions = self.targets.positions(indices);
        let mut counts = vec![0; positions.len()];
        visit(&mut |target, weight| {
            let position = self.targets.position(target).expect("only chosen synapses are shown");
            let count = &mut counts[(position - positions.start) as usize];
            *weight = match &self.weights {
                AssignedWeights::Same(same) => *same,
                AssignedWeights::Scaled(factors) => *weight * factors.of(position).quantile(0.5),
                AssignedWeights::Each(lists) => {
                    lists[position as usize].get(*count).map_or(*weight, |it| *it)
                }
            };
            *count += 1;
        });
        let AssignedWeights::Each(lists) = &self.weights else { return Ok(()) };
        let all = positions.zip(counts).map(|(position, synapses)| MiscountedWeights {
            target: self.targets.index(position),
            weights: lists[position as usize].len() as u32,
            synapses: synapses as u32,
        });
        all.into_iter().find(|it| it.weights != it.synapses).map_or(Ok(()), Err)
    }

    /// Exact: assignments of a `projection` that read the same are the same.
    pub(crate) fn text(&self, projection: &Projection, network: &Network) -> String {
        let weights = match &self.weights {
            AssignedWeights::Same(weight) => format!("the weight {weight}"),
            AssignedWeights::Scaled(factors) => format!("the factor {factors}"),
            AssignedWeights::Each(lists) => {
                let each = (0..).zip(&**lists).flat_map(|(target, list)| {
                    (0..).zip(list).map(move |(nth, weight)| Digest::of(&[target, nth, weight.to_bits()]))
                });
                format!("weights with the digest {}", each.sum::<Digest>())
            }
        };
        let weights = match projection.variable_name(self.variable) {
            SynapseVariable::WEIGHT => weights,
            name => format!("{weights} as {name}"),
        };
        let [source, target] = [projection.source, projection.target].map(|at| &network.populations[at].name);
        format!(
            "{weights} for {source}{}->{target}{} at {} ms",
            self.sources,
            self.targets,
            network.time_ms(self.step)
        )
    }

    /// Refuses what the synapses of a `projection` cannot be given.
    pub(crate) fn check(&self, projection: &Projection) -> Result<()> {
        if !projection.has_own_weights() {
            return Err(ModelError::invalid(
                format!("the synapses of projections.{} have no weights of their own", projection.number),
                "only those that learn and those of a list have, unless their short-term parameters are drawn; \
                 choose such a projection, or change the weight of this one as a whole",
            ));
        }
        let (min, max) = projection.bounds_of(self.variable);
        let stray = match &self.weights {
            AssignedWeights::Same(weight) => Some(*weight).filter(|it| !(min..=max).contains(it)),
            AssignedWeights::Each(lists) => {
                lists.iter().flatten().copied().find(|it| !(min..=max).contains(it))
            }
            AssignedWeights::Scaled(factors) => {
                let factors = (0..self.targets.size()).map(|position| factors.of(position).quantile(0.5));
                return match factors.into_iter().find(|it| !(0.0..=LARGEST).contains(it)) {
                    Some(factor) => Err(ModelError::invalid(
                        format!("weights cannot be multiplied by {factor}"),
                        "give a factor of 0 or more",
                    )),
                    None => Ok(()),
                };
            }
        };
        stray.map_or(Ok(()), |weight| {
            let (number, what) = (
                projection.number,
                if self.variable == SynapseVariable::Weight { "weight" } else { "value" },
            );
            let problem = format!("the synapses of projections.{number} cannot have the {what} {weight}");
            Err(ModelError::invalid(problem, format!("give {what}s from {min} to {max}")))
        })
    }
}

impl Projection {
    /// Whether each of its synapses has a weight that can be read and set in a running network.
    pub fn has_own_weights(&self) -> bool {
        self.stdp().is_some() || self.rule.list().is_some() && !self.has_state()
    }

    /// The least and the greatest that an assignment can make a `variable` of its synapses.
    fn bounds_of(&self, variable: SynapseVariable) -> (f64, f64) {
        let bounding = self.stdp().filter(|_| variable == SynapseVariable::Weight);
        bounding.map_or((-LARGEST, LARGEST), |stdp| stdp.weight_bounds())
    }

    /// Its assignments through those that come just after the step `now`.
    pub fn assignments_through(&self, now: Step) -> &[WeightAssignment] {
        &self.assignments[..self.assignments.partition_point(|it| it.step <= now)]
    }
}
