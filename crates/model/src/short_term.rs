//! Synapses whose strength depends on the recent spikes of their source.
//!
//! Where all synapses of a projection have the same parameters, they all scale a given spike by the same factor. That
//! is then worked out once, at the source, and travels with the spike as a [`Payload`](crate::Payload).

use serde::{Deserialize, Serialize};

use crate::Value;

/// Depression and facilitation after Tsodyks and Markram, with parameters that are numbers or distributions.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tsodyks<T> {
    /// If so this is NEST's `tsodyks_synapse`, in which released resources are active for a while before they begin to
    /// recover. Otherwise it is `tsodyks2_synapse`, and `tau_psc_ms` and `y` have no effect.
    pub has_active_pool: bool,
    /// NEST's `U`: how much of the way to 1 a spike raises `u`.
    pub u_increment: T,
    /// The time constant with which resources recover.
    pub tau_rec_ms: T,
    /// That with which `u` decays. 0 means no facilitation.
    pub tau_fac_ms: T,
    /// That with which the active resources decay.
    pub tau_psc_ms: T,
    /// The share of the resources that is available at first.
    pub x: T,
    /// The share that is active at first.
    pub y: T,
    /// The first value of the share of the available resources that a spike releases.
    pub u: T,
}

/// The gating variable of NMDA receptors in NEST's `iaf_bw_2001`, which jumps by less the higher it already is.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NmdaGating {
    /// The jump from 0.
    pub first_jump: f64,
    /// What each unit of the variable adds to the jump. It lies between -1 and 0.
    pub jump_slope: f64,
    /// The time constant with which the variable decays.
    pub tau_decay_ms: f64,
}

/// How the factor in one slot of a population's payloads comes about.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SpikeFactor {
    /// It is the share of all resources that the spike releases.
    Tsodyks(Tsodyks<f64>),
    /// It is the jump of the gating variable.
    Nmda(NmdaGating),
    /// It is a variable of the neuron at the end of the spike's step, for the `on_pre` of synapses that follow equations.
    /// It can be any finite number, and does not follow from the spikes.
    Variable {
        /// An index into the neuron's [`recordables`](crate::Dynamics::recordables).
        recordable: usize,
    },
}

impl SpikeFactor {
    /// No factor of a weight has a greater magnitude, and only that of NMDA can lie outside 0 to 1.
    pub const GREATEST: f64 = 2.0;
    /// The most that one population can have.
    pub const MOST_SLOTS: usize = 1000;
}

impl<T> Tsodyks<T> {
    /// Applies `f` to each parameter with its name in NEST, in the order of the fields.
    pub fn map<'a, U>(&'a self, mut f: impl FnMut(&'static str, &'a T) -> U) -> Tsodyks<U> {
        Tsodyks {
            has_active_pool: self.has_active_pool,
            u_increment: f("U", &self.u_increment),
            tau_rec_ms: f("tau_rec", &self.tau_rec_ms),
            tau_fac_ms: f("tau_fac", &self.tau_fac_ms),
            tau_psc_ms: f("tau_psc", &self.tau_psc_ms),
            x: f("x", &self.x),
            y: f("y", &self.y),
            u: f("u", &self.u),
        }
    }

    /// NEST's name for the synapse model.
    pub fn name(&self) -> &'static str {
        if self.has_active_pool { "tsodyks_synapse" } else { "tsodyks2_synapse" }
    }
}

impl Tsodyks<Value> {
    /// The parameters, if they are the same for all synapses.
    pub fn shared(&self) -> Option<Tsodyks<f64>> {
        let mut are_constant = true;
        self.map(|_, value| are_constant &= matches!(value, Value::Constant(_)));
        are_constant.then(|| self.map(|_, value| value.quantile(0.5)))
    }
}

impl NmdaGating {
    /// Replaces the rise of the variable in Brunel and Wang (2001) by a jump, as NEST does. `tau_rise_ms` has to be the
    /// shorter time.
    pub(crate) fn new(alpha_per_ms: f64, tau_rise_ms: f64, tau_decay_ms: f64) -> Self {
        // The first jump is x^(1 - a) times the lower incomplete gamma function of a and x, here as a series.
        let (a, x) = (1.0 - tau_rise_ms / tau_decay_ms, alpha_per_ms * tau_rise_ms);
        let terms = (0..2000).scan(libm::exp(-x), |term, k| {
            *term *= x / (a + f64::from(k));
            Some(*term)
        });
        Self { first_jump: terms.sum(), jump_slope: libm::expm1(-x), tau_decay_ms }
    }
}
