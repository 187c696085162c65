//! Asking a running network for its present values. Each engine answers for its own neurons.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::SynapseChoice;
use crate::error::{ModelError, Result};
use crate::{Extremes, Network, Population, Synapse, WeightAssignment, hull};

/// What a script wants to know between two steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants say it")]
pub enum Query {
    /// The variable or the parameter with this `name`. It is of all neurons of the `population` with this index, or of
    /// those with these indices in it, in any order.
    Values { population: usize, name: String, neurons: Option<Vec<u32>> },
    /// The weights of those of the chosen synapses that learn or are listed.
    Weights(SynapseChoice),
    /// The same weights as the last step has left them, without the assignments of the present time. A recording has these.
    SampledWeights(SynapseChoice),
    /// The range that the weights of each of these lists, by its index, would have after one more assignment.
    Ranges(Vec<(usize, WeightAssignment)>),
}

/// What one engine has to say to a [`Query`], or all of them together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    /// Each with the place of its neuron among those that were asked for.
    Values(Vec<(u32, f64)>),
    /// Each synapse with its projection's place in the model file. Merged, they are in the order of that place, the
    /// target, the source, the delay and the initial weight.
    Weights(Vec<(u32, Synapse)>),
    /// Each with the index of its list. A list without synapses has none.
    Ranges(Vec<(usize, Extremes)>),
}

impl Answer {
    /// Joins the `parts` that all engines have given to one `query`. Neither their order nor the plan shows in the result.
    pub fn merge(query: &Query, parts: Vec<Self>) -> Self {
        let (mut values, mut synapses, mut ranges) = (Vec::new(), Vec::new(), BTreeMap::new());
        for part in parts {
            match part {
                Self::Values(own) => values.extend(own),
                Self::Weights(own) => synapses.extend(own),
                Self::Ranges(own) => own.into_iter().for_each(|(index, range)| {
                    ranges.entry(index).and_modify(|all| *all = hull(*all, range)).or_insert(range);
                }),
            }
        }
        values.sort_by_key(|&(place, _)| place);
        // All synapses of a target come from one engine, which has those of one source in their order.
        synapses.sort_by_key(|(projection, synapse)| (*projection, synapse.target, synapse.source));
        match query {
            Query::Values { .. } => Self::Values(values),
            Query::Weights(_) | Query::SampledWeights(_) => Self::Weights(synapses),
            Query::Ranges(_) => Self::Ranges(ranges.into_iter().collect()),
        }
    }
}

impl Network {
    /// Refuses a query that engines could not answer.
    pub fn check_query(&self, query: &Query) -> Result<()> {
        match query {
            Query::Values { population, name, neurons } => {
                let dynamics =
                    &self.population_with(*population, neurons.as_deref().unwrap_or(&[]))?.dynamics;
                let variables = dynamics.recordables().into_iter().map(|(name, _)| name);
                let known = Vec::from_iter(variables.chain(dynamics.readable_parameters()));
                match known.contains(&&**name) {
                    true => Ok(()),
                    false if known.is_empty() => Err(ModelError::invalid(
                        format!("a spike_source has no {name:?} for each neuron"),
                        "read the spikes that it has fired",
                    )),
                    false => Err(ModelError::unknown("variable or parameter", name, &known)),
                }
            }
            Query::Ranges(_) => Ok(()),
            Query::Weights(choice) | Query::SampledWeights(choice) => {
                let chosen = self.chosen_synapses(choice)?;
                let has_weights = chosen.iter().any(|it| self.projections[it.projection].has_own_weights());
                if has_weights || chosen.is_empty() {
                    return Ok(());
                }
                Err(ModelError::invalid(
                    "none of these synapses has a weight of its own, as those that learn and those of a list have",
                    "list them from the model",
                ))
            }
        }
    }

    /// The population with this `index`, if it has all of these `neurons`.
    pub(super) fn population_with(&self, index: usize, neurons: &[u32]) -> Result<&Population> {
        let Some(population) = self.populations.get(index) else {
            let fix = format!("give an index below {}", self.populations.len());
            return Err(ModelError::invalid(format!("there is no population {index}"), fix));
        };
        match neurons.iter().find(|&&neuron| neuron as usize >= population.neurons.len()) {
            Some(neuron) => Err(ModelError::invalid(
                format!("{} has no neuron {neuron}", population.name),
                format!("give indices below {}", population.neurons.len()),
            )),
            None => Ok(population),
        }
    }
}
