//! Weights that synapses are given in the course of a run.

use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::error::{ModelError, Result};
use crate::list::batch::extremes;
use crate::{Digest, Extremes, LARGEST, Network, NeuronValue, Projection, Step, SynapseVariable, View};

/// New weights for some synapses of one [`Projection`], which learns or is a list.
///
/// It acts once, at its time. From then on the weights are a part of the state, like a variable.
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
    /// None changes. It says that all weights of a list lie in this range at this point of its run.
    Within(Extremes),
    /// These synapses get a weight each, and the others keep theirs. They are ordered by target and place.
    Single(Arc<[SingleWeight]>),
}

/// A new weight for one synapse of a [`WeightAssignment`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SingleWeight {
    /// The position of its target among the chosen ones.
    pub target: u32,
    /// Its place among that target's chosen synapses, in the order of [`AssignedWeights::Each`].
    pub place: u32,
    /// What it is given.
    pub weight: f64,
}

impl AssignedWeights {
    /// Orders some `weights` for [`Self::Single`]. Of several for one synapse, the first counts.
    pub(crate) fn single(weights: impl Iterator<Item = SingleWeight>) -> Self {
        let mut weights = Vec::from_iter(weights);
        weights.sort_by_key(|it| (it.target, it.place));
        weights.dedup_by_key(|it| (it.target, it.place));
        Self::Single(weights.into())
    }
}

/// Those of some ordered `weights` that are for the target at this `position`.
fn onto(weights: &[SingleWeight], position: u32) -> &[SingleWeight] {
    let from = &weights[weights.partition_point(|it| it.target < position)..];
    &from[..from.partition_point(|it| it.target == position)]
}

/// What a run has done to a list before some step. It stands in for the list's earlier assignments, which a changed
/// model may spell otherwise or leave out. It bounds the weights that are in the state.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ListHistory {
    /// The list's assignments count from this step on.
    pub step: Step,
    /// Those that have acted on its present initial weights, from the last [`AssignedWeights::Within`] on.
    pub acted: Vec<WeightAssignment>,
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
        indices: &Range<u32>,
        visit: impl FnOnce(&mut dyn FnMut(u32, &mut f64)),
    ) -> Result<(), MiscountedWeights> {
        let positions = self.targets.positions(indices);
        let mut counts = vec![0; positions.len()];
        // For each target, its single weights that have yet to be given.
        let mut left: Vec<_> = match &self.weights {
            AssignedWeights::Single(all) => positions.clone().map(|position| onto(all, position)).collect(),
            _ => Vec::new(),
        };
        visit(&mut |target, weight| {
            let position = self.targets.position(target).expect("only chosen synapses are shown");
            let count = &mut counts[(position - positions.start) as usize];
            *weight = match &self.weights {
                AssignedWeights::Same(same) => *same,
                AssignedWeights::Scaled(factors) => *weight * factors.of(position).quantile(0.5),
                AssignedWeights::Each(lists) => {
                    lists[position as usize].get(*count).map_or(*weight, |it| *it)
                }
                AssignedWeights::Within(_) => *weight,
                AssignedWeights::Single(_) => match &mut left[(position - positions.start) as usize] {
                    own if own.first().is_some_and(|next| next.place as usize == *count) => {
                        own.split_off_first().map_or(*weight, |next| next.weight)
                    }
                    _ => *weight,
                },
            };
            *count += 1;
        });
        if let Some(beyond) = left.iter().find_map(|own| own.last()) {
            let synapses = counts[(beyond.target - positions.start) as usize] as u32;
            let (target, weights) = (self.targets.index(beyond.target), beyond.place.saturating_add(1));
            return Err(MiscountedWeights { target, weights, synapses });
        }
        let AssignedWeights::Each(lists) = &self.weights else { return Ok(()) };
        let all = positions.zip(counts).map(|(position, synapses)| MiscountedWeights {
            target: self.targets.index(position),
            weights: lists[position as usize].len() as u32,
            synapses: synapses as u32,
        });
        all.into_iter().find(|it| it.weights != it.synapses).map_or(Ok(()), Err)
    }

    /// Whether it only says what range the weights have.
    pub fn is_range(&self) -> bool {
        matches!(self.weights, AssignedWeights::Within(_))
    }

    /// The factor of each of its targets, or the one for all.
    pub(crate) fn factors(&self) -> impl Iterator<Item = f64> {
        let factors = if let AssignedWeights::Scaled(factors) = &self.weights { Some(factors) } else { None };
        factors.into_iter().flat_map(|factors| {
            let count = if factors.as_constant().is_some() { 1 } else { self.targets.size() };
            (0..count).map(|position| factors.of(position).quantile(0.5))
        })
    }

    /// The weights that it gives as numbers. Of a list for a target, they are only the least and the greatest.
    pub(crate) fn named_weights(&self) -> impl Iterator<Item = f64> {
        let (few, lists) = match &self.weights {
            AssignedWeights::Same(weight) => (vec![*weight], &[][..]),
            AssignedWeights::Within((least, greatest)) => (vec![*least, *greatest], &[][..]),
            AssignedWeights::Each(lists) => (Vec::new(), &lists[..]),
            AssignedWeights::Scaled(_) => (Vec::new(), &[][..]),
            AssignedWeights::Single(all) => (all.iter().map(|it| it.weight).collect(), &[][..]),
        };
        few.into_iter().chain(lists.iter().filter_map(|list| extremes(list)).flatten())
    }

    /// Exact: assignments of a `projection` that read the same are the same.
    pub(crate) fn text(&self, projection: &Projection, network: &Network) -> String {
        let weights = match &self.weights {
            AssignedWeights::Same(weight) => format!("the weight {weight}"),
            AssignedWeights::Scaled(factors) => format!("the factor {factors}"),
            AssignedWeights::Within((least, greatest)) => format!("the range from {least} to {greatest}"),
            AssignedWeights::Each(lists) => {
                let each = (0..).zip(&**lists).flat_map(|(target, list)| {
                    (0..).zip(list).map(move |(nth, weight)| Digest::of(&[target, nth, weight.to_bits()]))
                });
                format!("weights with the digest {}", each.sum::<Digest>())
            }
            AssignedWeights::Single(all) => {
                let each = all
                    .iter()
                    .map(|it| Digest::of(&[it.target.into(), it.place.into(), it.weight.to_bits()]));
                format!("single weights with the digest {}", each.sum::<Digest>())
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
        if let Some(factor) = self.factors().find(|it| !(0.0..=LARGEST).contains(it)) {
            let problem = format!("weights cannot be multiplied by {factor}");
            return Err(ModelError::invalid(problem, "give a factor of 0 or more"));
        }
        let (min, max) = projection.bounds_of(self.variable);
        let stray = self.named_weights().find(|it| !(min..=max).contains(it));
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

    /// Whether it is a list whose weights change only when they are set.
    pub fn is_static_list(&self) -> bool {
        self.has_own_weights() && self.stdp().is_none()
    }

    /// Whether it is such a list, and has been given weights or will be. From the first of those on, they are state.
    pub fn is_set_list(&self) -> bool {
        self.is_static_list() && self.acting_assignments().next().is_some()
    }

    /// The assignments that have acted in its run or are still to come, in order.
    pub fn acting_assignments(&self) -> impl Iterator<Item = &WeightAssignment> + Clone {
        let (since, acted) = self.history.as_ref().map_or((0, &[][..]), |it| (it.step, &it.acted));
        acted.iter().chain(self.assignments_within(since..Step::MAX))
    }

    /// Those of its written assignments that come after one of these `steps`.
    pub fn assignments_within(&self, steps: Range<Step>) -> &[WeightAssignment] {
        let [first, end] =
            [steps.start, steps.end].map(|step| self.assignments.partition_point(|it| it.step < step));
        &self.assignments[first..end.max(first)]
    }
}

impl Network {
    /// Makes it the network of a script that sets the weights of all static lists, within their initial range. That takes more memory.
    pub fn suppose_lists_are_set(&mut self) {
        for index in 0..self.projections.len() {
            let list = &self.projections[index];
            if list.is_static_list() && !list.is_set_list() {
                let range = self.range_assignment(list, 0, list.initial_extremes());
                self.projections[index].assignments.push(range);
            }
        }
    }

    /// Moves the history of each list on to this `step`, so that its earlier assignments are no longer needed.
    pub(crate) fn extend_histories(&mut self, step: Step) {
        let new_steps = |pair: &Projection| pair.history.as_ref().map_or(0, |it| it.step)..step;
        for pairs in self.projections.chunk_by_mut(|a, b| a.number == b.number) {
            if pairs.iter().all(|it| !it.is_static_list() || it.assignments_within(new_steps(it)).is_empty())
            {
                continue;
            }
            for pair in pairs {
                let new = pair.assignments_within(new_steps(pair)).to_vec();
                let history = pair.history.get_or_insert_default();
                history.step = step;
                for assignment in new {
                    if assignment.is_range() {
                        history.acted.clear();
                    }
                    history.acted.push(assignment);
                }
            }
        }
    }
}

/// The places of those `rows` that go from some `sources` onto some `targets`, in order. `ends` gives the indices of a row's
/// source and target in their populations. The rows must be ordered by source.
pub fn chosen_rows<'a, T>(
    rows: &'a [T],
    ends: impl Fn(&T) -> [u32; 2] + 'a,
    sources: &View,
    targets: &'a View,
) -> impl Iterator<Item = usize> + 'a {
    let from = |source: u32| rows.partition_point(|it| ends(it)[0] < source);
    let runs: Vec<_> = match sources.is_contiguous() {
        true => Vec::from_iter(Some(from(sources.span().start)..from(sources.span().end))),
        false => sources.indices().map(|source| from(source)..from(source + 1)).collect(),
    };
    runs.into_iter().flatten().filter(move |&at| targets.position(ends(&rows[at])[1]).is_some())
}
