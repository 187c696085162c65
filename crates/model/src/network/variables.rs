//! The names of the variables that make up a neuron's state.

use super::{Dynamics, Population, PscShape, Trace};
use crate::IntervalDistribution;

impl PscShape {
    /// The name and the unit of each variable of such a neuron, in the order in which the engine holds them.
    pub fn variables(self) -> &'static [(&'static str, &'static str)] {
        match self {
            Self::Exp => &[("V_m", "mV"), ("I_syn_ex", "pA"), ("I_syn_in", "pA")],
            Self::Alpha => &[
                ("V_m", "mV"),
                ("dI_syn_ex", "pA/ms"),
                ("I_syn_ex", "pA"),
                ("dI_syn_in", "pA/ms"),
                ("I_syn_in", "pA"),
            ],
            Self::Delta { .. } => &[("V_m", "mV"), ("V_held", "mV")],
        }
    }

    /// The receptor whose spikes make this `variable` jump, if the engine adds them only at the start of the next step.
    pub fn late_receptor(self, variable: usize) -> Option<usize> {
        match (self, variable) {
            (Self::Exp | Self::Alpha, 1) => Some(0),
            (Self::Exp, 2) | (Self::Alpha, 3) => Some(1),
            _ => None,
        }
    }
}

impl Population {
    /// What is recorded of its membrane potential, if anything.
    pub fn voltage_trace(&self) -> Option<&Trace> {
        self.trace(self.dynamics.membrane_potential()?)
    }
}

impl Dynamics {
    /// Whether the variable with this `name` has a [`PscShape::late_receptor`]. To show it takes the input of the next step.
    pub fn takes_input_late(&self, name: &str) -> bool {
        let Self::Iaf(iaf) = self else { return false };
        let variable = iaf.shape.variables().iter().position(|(known, _)| *known == name);
        variable.and_then(|variable| iaf.shape.late_receptor(variable)).is_some()
    }

    /// Which of all that can be recorded is the membrane potential, if that is clear.
    fn membrane_potential(&self) -> Option<&str> {
        let recordables = self.recordables();
        let usual = ["V_m", "v", "V", "vm", "Vm", "v_m"];
        let usual = usual.into_iter().find(|usual| recordables.iter().any(|(name, _)| name == usual));
        let (None, Self::Equations(model)) = (usual, self) else { return usual };
        // Any other name in mV will do that begins with a v, if it has no rival, or none in the threshold.
        let others =
            recordables.into_iter().filter(|(name, unit)| *unit == "mV" && name.starts_with(['v', 'V']));
        let mut others = Vec::from_iter(others.map(|(name, _)| name));
        if others.len() > 1 {
            let words = || model.definition.threshold.split(|it: char| !it.is_alphanumeric() && it != '_');
            others.retain(|name| words().any(|word| word == *name));
        }
        if let [only] = others[..] { Some(only) } else { None }
    }

    /// The names of the `f64`s that make up a neuron's state, in the order in which the engine holds them.
    pub fn state_variables(&self) -> Vec<&str> {
        match self {
            Self::Iaf(iaf) => iaf.shape.variables().iter().map(|&(name, _)| name).collect(),
            Self::Equations(model) => {
                model.compiled.variables.iter().chain(&model.compiled.hidden).map(String::as_str).collect()
            }
            Self::RenewalSource(process) => match process.intervals {
                IntervalDistribution::Gamma { .. } => vec!["age", "interval", "trial"],
                IntervalDistribution::Refractory { .. } => {
                    vec!["dead_through"]
                }
            },
            Self::PoissonSource(_) | Self::SpikeSource(_) => Vec::new(),
        }
    }
}
