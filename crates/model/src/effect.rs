//! How many synapses projections have, and which of them excite or inhibit. Only pictures and summaries ask.

use std::collections::BTreeMap;

use ranvier_equations::Slot;

use crate::error::Result;
use crate::{Dynamics, EquationModel, Network, NeuronValue, Projection, Receptor, Symmetry};

/// A projection between two populations, in a few numbers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Connectivity {
    /// How many it has, or is expected to draw.
    pub synapses: f64,
    /// In the unit of the target's model.
    pub mean_weight: f64,
    /// The size of that: positive if it excites, negative if it inhibits, and 0 if it does neither. At a named receptor,
    /// that is not the weight's own sign.
    pub excitation: f64,
}

impl Network {
    /// That of each projection. It reads the lists whose summaries do not tell.
    pub fn connectivity(&self) -> Result<Vec<Connectivity>> {
        let mut known = BTreeMap::new();
        let mut excitation = |projection: &Projection, weight: f64| match (
            &self.populations[projection.target].dynamics,
            projection.receptor,
        ) {
            (Dynamics::Equations(model), Receptor::Index(receptor))
                if weight != 0.0 && model.compiled.receptors != EquationModel::SIGNED_RECEPTORS =>
            {
                let sign = known.entry((projection.target, receptor, weight > 0.0));
                weight.abs() * *sign.or_insert_with(|| model.sign_of_response(receptor, weight))
            }
            _ => weight,
        };
        let mut all = Vec::new();
        for pairs in self.projections.chunk_by(|a, b| a.number == b.number) {
            let wired = &pairs[..pairs.partition_point(|it| !it.is_modulator())];
            let tallies = match pairs[0].rule.list() {
                Some(list)
                    if (wired.len() > 1 || list.has_weights) && pairs[0].symmetry == Symmetry::None =>
                {
                    Some(list.tally(self, wired)?)
                }
                _ => None,
            };
            for (at, projection) in pairs.iter().enumerate() {
                let (synapses, listed_weight) = match &tallies {
                    Some(tallies) if at < wired.len() => tallies[at],
                    _ => (self.expected_synapses(projection), None),
                };
                let mean_weight = listed_weight.unwrap_or_else(|| projection.estimated_weight().mean());
                all.push(Connectivity {
                    synapses,
                    mean_weight,
                    excitation: excitation(projection, mean_weight),
                });
            }
        }
        Ok(all)
    }
}

impl EquationModel {
    /// For the average neuron. Its potential is the first variable that the threshold names.
    fn sign_of_response(&self, receptor: usize, weight: f64) -> f64 {
        let variables = &self.compiled.variables;
        let mut words =
            self.definition.threshold.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
        let potential = words.find_map(|word| variables.iter().position(|name| name == word));
        let Some(potential) = potential.or((!variables.is_empty()).then_some(0)) else {
            return weight.signum();
        };
        let response = self.compiled.response(potential, receptor, weight, |slot| match slot {
            Slot::Parameter(item) => self.params[item].1.mean(),
            Slot::Initial(variable) => self.initial[variable].as_ref().map_or(0.0, NeuronValue::mean),
            _ => 0.0,
        });
        f64::from(i8::from(response > 0.0) - i8::from(response < 0.0))
    }
}
