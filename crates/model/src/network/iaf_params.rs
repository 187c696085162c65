//! The parameters of the `iaf_psc` models. Their order keys their random numbers.

use serde::{Deserialize, Serialize};

/// A neuron's parameters, as distributions or as drawn.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "these are NEST's names, with their units")]
pub struct IafParams<T> {
    pub c_m_pf: T,
    pub tau_m_ms: T,
    pub tau_syn_ex_ms: T,
    pub tau_syn_in_ms: T,
    pub t_ref_ms: T,
    pub e_l_mv: T,
    pub v_reset_mv: T,
    pub v_th_mv: T,
    /// Minus infinity where there is no floor.
    pub v_min_mv: T,
    pub i_e_pa: T,
}

/// Their names in a model file, in the order of the fields.
const NAMES: [&str; 10] =
    ["C_m", "tau_m", "tau_syn_ex", "tau_syn_in", "t_ref", "E_L", "V_reset", "V_th", "V_min", "I_e"];

impl<T> IafParams<T> {
    /// Applies `f` to each parameter, in the order of the fields.
    pub fn map<'a, U>(&'a self, mut f: impl FnMut(&'a T) -> U) -> IafParams<U> {
        IafParams {
            c_m_pf: f(&self.c_m_pf),
            tau_m_ms: f(&self.tau_m_ms),
            tau_syn_ex_ms: f(&self.tau_syn_ex_ms),
            tau_syn_in_ms: f(&self.tau_syn_in_ms),
            t_ref_ms: f(&self.t_ref_ms),
            e_l_mv: f(&self.e_l_mv),
            v_reset_mv: f(&self.v_reset_mv),
            v_th_mv: f(&self.v_th_mv),
            v_min_mv: f(&self.v_min_mv),
            i_e_pa: f(&self.i_e_pa),
        }
    }

    /// The parameter with this `name` in a model file, and its place among the fields.
    pub(crate) fn named(&self, name: &str) -> Option<(usize, &T)> {
        let (place, mut all) = (NAMES.iter().position(|known| *known == name)?, Vec::new());
        self.map(|value| all.push(value));
        Some((place, all[place]))
    }

    pub(crate) fn each_mut(&mut self) -> [&mut T; 10] {
        [
            &mut self.c_m_pf,
            &mut self.tau_m_ms,
            &mut self.tau_syn_ex_ms,
            &mut self.tau_syn_in_ms,
            &mut self.t_ref_ms,
            &mut self.e_l_mv,
            &mut self.v_reset_mv,
            &mut self.v_th_mv,
            &mut self.v_min_mv,
            &mut self.i_e_pa,
        ]
    }
}
