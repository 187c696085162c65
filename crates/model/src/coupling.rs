//! Variables of neurons that synapses read from their sources, as gap junctions, graded synapses and rate units do.
//!
//! A value is *stamped* with a step. It is what the variable holds when the next step begins, after any assignment.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::{Network, NeuronId, Projection, SpikeFactor, Step};

/// An engine is given values, and asked for them, at most this many steps away from the last step that it has taken.
pub const VALUE_STEPS_AHEAD: Step = 32;

/// A variable of one population that some synapses read from their sources.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SourceVariable {
    /// An index into [`Network::populations`].
    pub population: usize,
    /// Such as `V_m`.
    pub name: String,
    /// The steps after `t` read no value that is stamped earlier than `t - memory_steps`.
    pub memory_steps: Step,
}

/// One step's values of a [`SourceVariable`], for some of the sources that an engine reads.
#[derive(Clone, Debug, PartialEq)]
pub struct SourceValues {
    /// An index into [`Network::source_variables`].
    pub variable: usize,
    /// Their stamp.
    pub step: Step,
    /// The neuron of the first value. The others are those of the next sources that the engine reads.
    pub first: NeuronId,
    /// All are finite.
    pub values: Vec<f64>,
}

/// Whether each synapse of a projection has a mirror image, which goes the other way with the same weight and delay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Symmetry {
    /// It has only the synapses that its rule gives.
    None,
    /// It has those, and the mirror images of those of the [opposite](Network::opposite) pair of populations.
    Mirrored,
    /// The same, for a rule that would try each pair of neurons in both directions. Only its synapses from the neuron with the
    /// lower number count.
    EachPairOnce,
}

impl Projection {
    /// Whether its synapses read any variable of their sources, in every step or when a spike brings it. Its targets then do not
    /// follow from the spikes of the others.
    pub fn reads_source_variables(&self) -> bool {
        !self.source_variables.is_empty() || !self.carried_slots.is_empty()
    }

    /// Whether its synapses are the library's gap junctions, whose strength is held to the step.
    pub fn is_gap_junction(&self) -> bool {
        self.synapse_equations().is_some_and(|it| it.name == "gap_junction" && it.is_of_library)
    }

    /// The capacitance that such junctions have been given for a target without a `C_m`, if any.
    pub fn given_capacitance_pf(&self) -> Option<f64> {
        let given = self.synapse_equations()?.params.iter().find(|it| it.0 == "C_m")?;
        Some(given.1.extremes().0).filter(|&it| it > 0.0)
    }

    /// Whether no spike of its sources has any effect on its synapses or its targets.
    pub fn ignores_spikes(&self) -> bool {
        self.synapse_equations().is_some_and(|it| it.compiled.ignores_spikes)
    }
}

impl Network {
    /// The index of the projection that is written in the same place as this one, and goes the other way.
    pub fn opposite(&self, projection: &Projection) -> Option<usize> {
        let first = self.projections.partition_point(|it| it.number < projection.number);
        let mut same = self.projections[first..].iter().take_while(|it| it.number == projection.number);
        let is_opposite = |it: &Projection| (it.source, it.target) == (projection.target, projection.source);
        same.position(is_opposite).map(|nth| first + nth)
    }

    /// Whether any neuron's variable reaches another neuron without a spike.
    pub fn is_coupled(&self) -> bool {
        self.projections.iter().any(|projection| self.carries_values(projection))
    }

    /// The same, or by riding on a spike. A neuron's state then does not follow from the spikes of the others.
    pub fn reads_source_variables(&self) -> bool {
        let mut factors = self.populations.iter().flat_map(|population| &population.spike_factors);
        self.is_coupled() || factors.any(|factor| matches!(factor, SpikeFactor::Variable { .. }))
    }

    /// Whether a projection has synapses that read variables of their sources in every step.
    pub fn carries_values(&self, projection: &Projection) -> bool {
        !projection.source_variables.is_empty() && self.expected_synapses(projection) > 0.0
    }

    /// All variables that synapses read from their sources, ordered by population and name.
    pub fn source_variables(&self) -> Vec<SourceVariable> {
        let mut memories = BTreeMap::<(usize, &String), Step>::new();
        for projection in &self.projections {
            for name in &projection.source_variables {
                let memory = memories.entry((projection.source, name)).or_default();
                *memory = (*memory).max(*self.value_delay_steps(projection).end());
            }
        }
        let variable = |((population, name), memory_steps): ((usize, &String), Step)| SourceVariable {
            population,
            name: name.clone(),
            memory_steps,
        };
        memories.into_iter().map(variable).collect()
    }

    /// A value stamped `s` is not read by this projection before step `s + lookahead`. It is at least 1.
    pub fn value_lookahead_steps(&self, projection: &Projection) -> Step {
        self.value_delay_steps(projection).start() + 1
    }

    /// The fewest and the most steps by which its synapses see their sources' variables late.
    pub fn value_delay_steps(&self, projection: &Projection) -> RangeInclusive<Step> {
        projection.value_delay_steps.map_or_else(|| self.delay_steps(projection), |steps| steps..=steps)
    }
}
