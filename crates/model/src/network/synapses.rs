//! What a network's synapse models say of its projections.

use std::collections::BTreeSet;

use ranvier_equations::Ticks;
use ranvier_random::{Key, Purpose};

use super::{Network, Projection};
use crate::error::{ModelError, Result};
use crate::{
    Stdp, StdpRule, SynapseEquations, SynapseModel, SynapseVariable, TraceRule, Tsodyks, Value, WeightRecord,
};

impl Projection {
    /// The key of its pairs, and of all values that have no stream of their own.
    pub fn key(&self, seed: u64) -> Key {
        Key::root(self.own_seed.unwrap_or(seed)).child(Purpose::Projection, self.stream)
    }

    /// The key of the value with this `name`, if it has a stream of its own.
    ///
    /// It descends from the key of the pairs, so projections with other pairs never share their values.
    pub fn value_key(&self, seed: u64, name: &str) -> Option<Key> {
        self.value_streams.get(name).map(|&stream| self.key(seed).child(Purpose::Value, stream))
    }

    /// Whether it has the very synapses of `other`, with their delays and with the random bits of their weights.
    pub fn is_wired_like(&self, other: &Self) -> bool {
        let has_same_rule = match (self.rule.list(), other.rule.list()) {
            (Some(ours), Some(theirs)) => ours.id.digest == theirs.id.digest,
            _ => self.rule == other.rule,
        };
        let [ours, theirs] = [self, other].map(|it| {
            let ends = (it.source, it.target, &it.parts, it.allow_autapses, it.allow_multapses, it.symmetry);
            (it.stream, it.own_seed, &it.value_streams, ends, it.delay_ms)
        });
        has_same_rule && ours == theirs
    }

    /// Its learning rule, if it has one.
    pub fn stdp(&self) -> Option<&Stdp> {
        match &self.synapse {
            SynapseModel::Stdp(stdp) => Some(stdp),
            _ => None,
        }
    }

    /// That rule, if it is a built-in one.
    pub fn trace_rule(&self) -> Option<&TraceRule> {
        if let StdpRule::Traces(rule) = &self.stdp()?.rule { Some(rule) } else { None }
    }

    /// That rule, if it is made of equations.
    pub fn synapse_equations(&self) -> Option<&SynapseEquations> {
        if let StdpRule::Equations(equations) = &self.stdp()?.rule { Some(equations) } else { None }
    }

    /// The names of its synapses' variables.
    pub fn variable_names(&self) -> Vec<&str> {
        self.stdp().map_or(vec![SynapseVariable::WEIGHT], |stdp| stdp.rule.variable_names())
    }

    /// The variable of its synapses that has this `name`.
    pub fn variable(&self, name: &str) -> Result<SynapseVariable> {
        SynapseVariable::among(&self.variable_names(), name)
    }

    /// The name of one of those.
    pub fn variable_name(&self, variable: SynapseVariable) -> &str {
        match variable {
            SynapseVariable::Weight => SynapseVariable::WEIGHT,
            SynapseVariable::Other(nth) => self.variable_names()[nth],
        }
    }

    /// The column of its list that has the values of the parameter or the variable with this `name`, if there is one.
    pub fn column(&self, name: &str) -> Option<&crate::ValueColumn> {
        self.rule.list()?.columns.get(name)
    }

    /// Whether it only brings a [modulator](SynapseModel::Modulator)'s spikes to its targets.
    pub fn is_modulator(&self) -> bool {
        matches!(self.synapse, SynapseModel::Modulator { .. })
    }

    /// By how many steps its spikes may be needed before the end of their delay. Only those of a modulator can be.
    pub fn foresight(&self) -> crate::Step {
        if let SynapseModel::Modulator { foresight, .. } = self.synapse { foresight } else { 0 }
    }

    /// Its short-term plasticity, if each of its synapses has parameters and a state of its own.
    pub fn tsodyks_by_synapse(&self) -> Option<&Tsodyks<Value>> {
        match &self.synapse {
            SynapseModel::Tsodyks(tsodyks) if tsodyks.shared().is_none() => Some(tsodyks),
            _ => None,
        }
    }

    /// The probability with which a synapse passes a spike on, if it can fail.
    pub fn p_transmit(&self) -> Option<f64> {
        if let SynapseModel::Bernoulli { p_transmit, .. } = self.synapse { Some(p_transmit) } else { None }
    }

    /// The moments at which its synapses draw anew whether they fail.
    pub fn ticks_of_failures(&self) -> Ticks {
        if let SynapseModel::Bernoulli { ticks, .. } = self.synapse { ticks } else { Ticks::default() }
    }

    /// Whether each of its synapses has a state of its own, or it modulates such synapses.
    pub fn has_state(&self) -> bool {
        self.stdp().is_some() || self.tsodyks_by_synapse().is_some() || self.is_modulator()
    }
}

impl Network {
    /// Whether the targets of a `projection` need any spikes of its sources.
    pub fn carries_spikes(&self, projection: &Projection) -> bool {
        !projection.ignores_spikes() && self.has_effect(projection)
    }

    /// Whether a `projection` may have any synapses, or modulates those of another.
    pub fn has_effect(&self, projection: &Projection) -> bool {
        projection.is_modulator() || self.expected_synapses(projection) > 0.0
    }

    /// Those of the projections with these `indices` whose synapses have a variable of this `name`, each with that variable.
    /// It is an error if they all lack it.
    pub fn with_variable(&self, indices: &[usize], name: &str) -> Result<Vec<(usize, SynapseVariable)>> {
        let shows = |index: usize, name: &str| {
            name != SynapseVariable::WEIGHT
                || self.projections[index].synapse_equations().is_none_or(|it| it.has_weight)
        };
        let with = |&index: &usize| Some((index, self.projections[index].variable(name).ok()?));
        let found = Vec::from_iter(indices.iter().filter(|&&it| shows(it, name)).filter_map(with));
        if found.is_empty() && !indices.is_empty() {
            let shown = |&index: &usize| {
                self.projections[index].variable_names().into_iter().filter(move |it| shows(index, it))
            };
            let known = BTreeSet::from_iter(indices.iter().flat_map(shown));
            if name == SynapseVariable::WEIGHT {
                let fix = match known.is_empty() {
                    true => "read them in the script that has made the model".to_owned(),
                    false => format!("choose a variable from {}", Vec::from_iter(known).join(", ")),
                };
                return Err(ModelError::invalid("the w of these synapses is not their weight", fix));
            }
            return Err(ModelError::unknown("variable of these synapses", name, &Vec::from_iter(known)));
        }
        Ok(found)
    }

    /// Each record of weights, with the index of its projection and the number by which engines and stores know its
    /// samples. Those numbers follow the ones of the [`Network::recorded_variables`].
    pub fn weight_records(&self) -> impl Iterator<Item = (usize, &WeightRecord, usize)> {
        let records = self.projections.iter().enumerate().flat_map(|(index, projection)| {
            projection.stdp().into_iter().flat_map(|stdp| &stdp.records).map(move |record| (index, record))
        });
        records
            .zip(self.recorded_variables().len()..)
            .map(|((index, record), number)| (index, record, number))
    }

    /// A name for the samples with each number. Unlike the number, it does not depend on what else is recorded.
    pub fn sample_names(&self) -> impl Iterator<Item = String> {
        let of_weights = self.weight_records().map(|(index, record, _)| {
            if record.is_at_spikes {
                let Projection { number, source, .. } = self.projections[index];
                return format!("projections.{number}.at_spikes.{}", self.populations[source].name);
            }
            let kind = if record.histogram.is_some() { "histogram" } else { "weights" };
            match self.projections[index].variable_name(record.variable) {
                SynapseVariable::WEIGHT => format!("projections.{index}.{kind}"),
                name => format!("projections.{index}.{kind}.{name}"),
            }
        });
        self.recorded_variables().into_iter().map(str::to_owned).chain(of_weights)
    }
}
