//! A population's parameters and initial values under the names that a model file gives them, defaults included.

use crate::{Dynamics, EquationModel, IntervalDistribution, NeuronValue, PscShape, in_held_unit};

impl Dynamics {
    /// The parameters of neurons. The items of a list are `tau_syn.0`, `tau_syn.1` and so on. Sources have none here.
    pub fn named_params(&self) -> Vec<(&str, &NeuronValue)> {
        match self {
            Self::Iaf(iaf) => {
                let params = &iaf.params;
                let mut named = vec![
                    ("C_m", &params.c_m_pf),
                    ("tau_m", &params.tau_m_ms),
                    ("t_ref", &params.t_ref_ms),
                    ("E_L", &params.e_l_mv),
                    ("V_reset", &params.v_reset_mv),
                    ("V_th", &params.v_th_mv),
                    ("I_e", &params.i_e_pa),
                ];
                if !matches!(iaf.shape, PscShape::Delta { .. }) {
                    named.extend([
                        ("tau_syn_ex", &params.tau_syn_ex_ms),
                        ("tau_syn_in", &params.tau_syn_in_ms),
                    ]);
                }
                if iaf.shape != PscShape::Exp {
                    named.push(("V_min", &params.v_min_mv));
                }
                named
            }
            Self::Equations(model) => model.params.iter().map(|(name, value)| (&**name, value)).collect(),
            _ => Vec::new(),
        }
    }

    /// The parameter with this `name`, and the number that keys its draws. The rate of a source is none of these.
    pub fn parameter(&self, name: &str) -> Option<(usize, &NeuronValue)> {
        match self {
            Self::Iaf(iaf) => {
                iaf.params.named(name).filter(|_| self.named_params().iter().any(|it| it.0 == name))
            }
            Self::Equations(model) => model
                .params
                .iter()
                .enumerate()
                .find_map(|(place, it)| (it.0 == name).then_some((place, &it.1))),
            Self::RenewalSource(process) => match (&process.intervals, name) {
                (IntervalDistribution::Gamma { order: value }, "order")
                | (IntervalDistribution::Refractory { dead_time_ms: value }, "dead_time") => Some((0, value)),
                _ => None,
            },
            Self::PoissonSource(_) | Self::SpikeSource(_) => None,
        }
    }

    /// The names of the parameters that have a number for each neuron, also of sources.
    pub fn readable_parameters(&self) -> Vec<&str> {
        let of_sources = ["order", "dead_time"]
            .into_iter()
            .filter(|name| self.is_source() && self.parameter(name).is_some());
        let named = self.named_params().into_iter().map(|(name, _)| name);
        named.chain(self.rate_hz().map(|_| "rate")).chain(of_sources).collect()
    }

    /// The variables that can be given a value at time 0, each with that value unless the model's `initial`
    /// statements may work it out.
    pub fn initial_values(&self) -> Vec<(&str, Option<NeuronValue>)> {
        match self {
            Self::Iaf(iaf) => vec![("V_m", Some(iaf.initial_v_m_mv.clone()))],
            Self::Equations(model) => {
                let variables = model.compiled.variables.iter().zip(&model.initial);
                // The items of a list, such as `g_1`, are set under the name of the list.
                let is_mentioned = |name: &str| {
                    model
                        .definition
                        .initial
                        .contains(name.trim_end_matches(|it: char| it.is_ascii_digit() || it == '_'))
                };
                let default = |name| (!is_mentioned(name)).then(|| NeuronValue::constant(0.0));
                let is_whole = |value: &NeuronValue| value.mean().is_finite();
                variables
                    .map(|(name, value)| (&**name, value.clone().or_else(|| default(name)).filter(is_whole)))
                    .collect()
            }
            _ => Vec::new(),
        }
    }
}

impl EquationModel {
    /// The number that its `initial` statements give a variable, if they do so once and plainly, as in `V_m = -70`.
    pub fn stated_initial_value(&self, variable: &str) -> Option<f64> {
        let lines = self.definition.initial.lines().filter_map(|line| line.split('#').next());
        let statements = lines.flat_map(|line| line.split(';')).filter_map(|it| it.split_once('='));
        let is_own = |target: &str| target.trim().trim_end_matches(['+', '-', '*', '/', ' ']) == variable;
        let [(target, value)] = Vec::from_iter(statements.filter(|(target, _)| is_own(target)))[..] else {
            return None;
        };
        let number = value.trim().parse().ok().or_else(|| Some(in_held_unit(value.trim()).ok()?.0));
        number.filter(|_| target.trim() == variable)
    }
}
