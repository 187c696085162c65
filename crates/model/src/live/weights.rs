//! From a choice of synapses in the whole network to assignments for each of its projections.

use std::collections::HashMap;
use std::ops::Range;

use serde_json::{Value as Json, json};

use super::{Edit, SynapseChoice, SynapseCount, tree};
use crate::error::{ModelError, Result};
use crate::{
    AssignedWeights, Network, NeuronId, NeuronValue, Step, SynapseVariable, View, WeightAssignment,
    packed_weights,
};

/// The share of one pair of populations in a [`SynapseChoice`].
pub struct ChosenPair {
    /// An index into [`Network::projections`].
    pub projection: usize,
    /// Of the source population.
    pub sources: View,
    /// Of the target population.
    pub targets: View,
    /// What is read or set.
    pub variable: SynapseVariable,
}

/// What an edit gives to the chosen synapses of one projection, unless it passes over those.
type WeightsOf<'a> = dyn Fn(&ChosenPair) -> Option<AssignedWeights> + 'a;

impl Network {
    /// Each projection that may have some of the chosen synapses, with the chosen neurons of its two populations.
    pub fn chosen_synapses(&self, choice: &SynapseChoice) -> Result<Vec<ChosenPair>> {
        let count = self.projections.last().map_or(0, |last| last.number + 1);
        if let Some(number) = choice.projections.iter().flatten().find(|&&number| number >= count) {
            let problem = format!("there is no projection {number}");
            return Err(ModelError::invalid(problem, format!("choose among the model's {count}")));
        }
        let [sources, targets] =
            [&choice.sources, &choice.targets].map(|ranges| self.parts(ranges.as_deref()));
        let is_chosen = |&index: &usize| {
            let projection = &self.projections[index];
            let meets = |part: &View, own: &View| part.indices().any(|index| own.position(index).is_some());
            let parts = sources.get(&projection.source).zip(targets.get(&projection.target));
            !projection.is_modulator()
                && choice.projections.as_ref().is_none_or(|all| all.contains(&projection.number))
                && parts.is_some_and(|(sources, targets)| {
                    let ends = self.ends(projection);
                    meets(sources, &ends.sources.view) && meets(targets, &ends.targets.view)
                })
        };
        let indices = Vec::from_iter((0..self.projections.len()).filter(is_chosen));
        let pair = |(projection, variable): (usize, _)| ChosenPair {
            projection,
            sources: sources[&self.projections[projection].source].clone(),
            targets: targets[&self.projections[projection].target].clone(),
            variable,
        };
        let name = choice.variable.as_deref().unwrap_or(SynapseVariable::WEIGHT);
        Ok(self.with_variable(&indices, name)?.into_iter().map(pair).collect())
    }

    /// By population, its neurons that lie in some `ranges`, or else all of them.
    fn parts(&self, ranges: Option<&[Range<NeuronId>]>) -> HashMap<usize, View> {
        let Some(ranges) = ranges else {
            return self
                .populations
                .iter()
                .map(|it| View::slice(0..it.neurons.len() as u32, 1))
                .enumerate()
                .collect();
        };
        let mut indices = HashMap::<usize, Vec<u32>>::new();
        for (population, neurons) in ranges.iter().flat_map(|range| self.pieces(range.clone())) {
            let first = self.populations[population].neurons.start;
            indices.entry(population).or_default().extend(neurons.map(|neuron| neuron - first));
        }
        indices.into_iter().map(|(population, indices)| (population, View::of_any(indices))).collect()
    }

    /// Refuses one weight or one factor for a choice that includes synapses which cannot be set. Such an edit is mostly a
    /// lesion, and must not pass over any synapse in silence.
    pub(super) fn check_reaches_all(&self, edit: &Edit) -> Result<()> {
        let synapses = match edit {
            Edit::SetWeights { synapses, .. } | Edit::ScaleAllWeights { synapses, .. } => synapses,
            Edit::WithRanges { edit, .. } => return self.check_reaches_all(edit),
            _ => return Ok(()),
        };
        let chosen = self.chosen_synapses(synapses)?;
        let mut pairs = chosen.iter().map(|it| &self.projections[it.projection]);
        let Some(fixed) = pairs.find(|it| !it.has_own_weights() && self.has_effect(it)) else {
            return Ok(());
        };
        let [source, target] = [fixed.source, fixed.target].map(|at| &self.populations[at].name);
        Err(ModelError::invalid(
            format!(
                "this choice includes synapses of projections.{} ({source}->{target}), which have no weights of their own",
                fixed.number
            ),
            "only those that learn and those of a list have, unless their short-term parameters are drawn; choose such \
             a projection with projection=, make this one a list, or change its weight as a whole",
        ))
    }

    /// What an `edit` of weights after this `step` means for each projection, by its index.
    pub(super) fn weight_assignments(
        &self,
        edit: &Edit,
        step: Step,
    ) -> Result<Vec<(usize, WeightAssignment)>> {
        let (choice, weights): (_, Box<WeightsOf>) = match edit {
            Edit::SetWeights { synapses, weight } => {
                (synapses, Box::new(|_| Some(AssignedWeights::Same(*weight))))
            }
            Edit::ScaleWeights { synapses, factors } => {
                (synapses, Box::new(self.scaling(synapses, factors)?))
            }
            Edit::ScaleAllWeights { synapses, factor } => {
                (synapses, Box::new(self.scaling(synapses, std::slice::from_ref(factor))?))
            }
            Edit::ListWeights { synapses, list } => {
                let (counts, weights) =
                    (self.count_synapses(list), list.iter().map(|it| it.1.weight).collect());
                return self.weight_assignments(
                    &Edit::ArrayWeights { synapses: synapses.clone(), counts, weights },
                    step,
                );
            }
            Edit::ArrayWeights { synapses, counts, weights } => {
                (synapses, Box::new(self.listing(counts, weights)))
            }
            Edit::SingleWeights { synapses, weights } => {
                let chosen = self.chosen_synapses(synapses)?;
                if !matches!(&chosen[..], [pair] if weights.iter().all(|it| it.target < pair.targets.size()))
                {
                    return Err(foreign());
                }
                (synapses, Box::new(|_| Some(AssignedWeights::single(weights.iter().copied()))))
            }
            Edit::WithRanges { edit, ranges } => {
                let mut assignments = self.weight_assignments(edit, step)?;
                for &(index, range) in ranges {
                    let list =
                        self.projections.get(index).filter(|it| it.is_static_list()).ok_or_else(foreign)?;
                    assignments.push((index, self.range_assignment(list, step, range)));
                    assignments[assignments.len() - 1].1.check(list)?;
                }
                return Ok(assignments);
            }
            _ => return Err(foreign()),
        };
        let (mut assignments, mut all) = (Vec::new(), self.chosen_synapses(choice)?);
        // Those that a query lists are meant. If it lists none, the others say why.
        let is_listed = |it: &ChosenPair| self.projections[it.projection].has_own_weights();
        if all.iter().any(is_listed) {
            all.retain(is_listed);
        }
        for chosen in all {
            let Some(weights) = weights(&chosen) else { continue };
            let ChosenPair { projection, sources, targets, variable } = chosen;
            let new = WeightAssignment { step, sources, targets, variable, weights };
            new.check(&self.projections[projection])?;
            assignments.push((projection, new));
        }
        Ok(assignments)
    }

    fn scaling<'a>(
        &'a self,
        choice: &SynapseChoice,
        factors: &'a [f64],
    ) -> Result<impl Fn(&ChosenPair) -> Option<AssignedWeights> + use<'a>> {
        let targets = self.parts(choice.targets.as_deref());
        let before = move |population: usize| -> usize {
            targets
                .iter()
                .filter(|(other, _)| **other < population)
                .map(|(_, part)| part.size() as usize)
                .sum()
        };
        let count = before(usize::MAX);
        if factors.len() != 1 && factors.len() != count {
            let problem = format!("there are {} factors for {count} targets", factors.len());
            return Err(ModelError::invalid(problem, "give one for each, or a single one for all"));
        }
        Ok(move |chosen: &ChosenPair| {
            let own = match factors {
                [_] => factors,
                _ => {
                    &factors[before(self.projections[chosen.projection].target)..]
                        [..chosen.targets.size() as usize]
                }
            };
            Some(AssignedWeights::Scaled(NeuronValue::of_numbers(own.to_vec())))
        })
    }

    /// What `weights` in the order of a query give to one pair of populations, if that query has found these `counts`.
    fn listing<'a>(
        &'a self,
        counts: &'a [SynapseCount],
        weights: &'a [f64],
    ) -> impl Fn(&ChosenPair) -> Option<AssignedWeights> {
        let starts =
            counts.iter().scan(0, |end, it| Some(std::mem::replace(end, *end + it.synapses as usize)));
        let starts = Vec::from_iter(starts);
        move |chosen: &ChosenPair| {
            let projection = Some(&self.projections[chosen.projection]).filter(|it| it.has_own_weights())?;
            let targets = &self.populations[projection.target].neurons;
            let [first, end] = [targets.start, targets.end].map(|target| {
                counts.partition_point(|it| (it.projection as usize, it.target) < (projection.number, target))
            });
            let mut lists = vec![Vec::new(); chosen.targets.size() as usize];
            for at in (first..end).filter(|&at| counts[at].sources as usize == projection.source) {
                if let Some(position) = chosen.targets.position(counts[at].target.wrapping_sub(targets.start))
                {
                    lists[position as usize] =
                        weights.get(starts[at]..)?.get(..counts[at].synapses as usize)?.to_vec();
                }
            }
            Some(AssignedWeights::Each(lists.into()))
        }
    }

    /// An assignment of the projection with this `index`, as a model has it.
    pub(super) fn entry_of(&self, index: usize, assignment: &WeightAssignment) -> Json {
        let (projection, WeightAssignment { step, sources, targets, variable, weights }) =
            (&self.projections[index], assignment);
        let end = |population: usize, part: &View| match &self.populations[population] {
            whole if whole.neurons.len() == part.size() as usize => json!(whole.name),
            whole => json!({"population": whole.name, "neurons": tree::part(part)}),
        };
        let mut entry = json!({
            "time": self.time_ms(*step),
            "sources": end(projection.source, sources),
            "targets": end(projection.target, targets),
            "this_run_only": true,
        });
        if *variable != SynapseVariable::Weight {
            entry["variable"] = json!(projection.variable_name(*variable));
        }
        match weights {
            AssignedWeights::Same(weight) => entry["weight"] = json!(weight),
            AssignedWeights::Scaled(NeuronValue::Each(factors)) => entry["factor"] = json!(factors[..]),
            AssignedWeights::Scaled(factor) => entry["factor"] = json!(factor.as_constant()),
            AssignedWeights::Each(lists) => entry["weights"] = packed_weights::pack(lists),
            AssignedWeights::Single(all) => {
                entry["single_weights"] =
                    all.iter().map(|it| json!([it.target, it.place, it.weight])).collect()
            }
            AssignedWeights::Within(range) => entry["range"] = json!(range),
        }
        entry
    }
}

/// The error for a stored edit that does not fit its network.
pub(super) fn foreign() -> ModelError {
    ModelError::invalid("it is for another model", "restore it from a backup")
}
