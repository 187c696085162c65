//! The state of a synapse, or of all that share it, and how a spike changes it. It only changes at spikes.

use ranvier_model::{NmdaGating, SpikeFactor, Step, Tsodyks};

/// The resources of some synapses or of some sources, in the columns in which they are saved.
pub struct ResourceColumns {
    /// One for each of the [`NAMES`](Self::NAMES).
    pub values: [Vec<f64>; 4],
}

/// The names are those of NEST. For NMDA, `x` is the gating variable, and `y` and `u` stay 0.
struct SynapticResources {
    x: f64,
    y: f64,
    u: f64,
    /// The step of the last spike, or 0 before the first.
    last_spike: f64,
}

impl ResourceColumns {
    pub const NAMES: [&str; 4] = ["x", "y", "u", "last_spike"];
    pub const BYTES_EACH: usize = size_of::<SynapticResources>();

    /// Empty columns with room for `len` items.
    pub fn with_capacity(len: usize) -> Self {
        Self { values: std::array::from_fn(|_| Vec::with_capacity(len)) }
    }

    /// Adds `count` items with the state that a `factor` has at time 0.
    pub fn add_initial(&mut self, factor: &SpikeFactor, count: usize) {
        let initial = match *factor {
            SpikeFactor::Tsodyks(Tsodyks { x, y, u, .. }) => [x, y, u, 0.0],
            SpikeFactor::Nmda(_) | SpikeFactor::Variable { .. } => [0.0; 4],
        };
        self.values
            .iter_mut()
            .zip(initial)
            .for_each(|(column, value)| column.resize(column.len() + count, value));
    }

    /// Takes a spike that is stamped `step` through the resources `at` one place, and gives its factor.
    pub fn spike(&mut self, at: usize, factor: &SpikeFactor, step: Step, dt_ms: f64) -> f64 {
        let [x, y, u, last_spike] = self.values.each_mut().map(|column| &mut column[at]);
        let mut own = SynapticResources { x: *x, y: *y, u: *u, last_spike: *last_spike };
        let interval_ms = (f64::from(step) - own.last_spike) * dt_ms;
        let value = match factor {
            // Rounding can leave a share a hair below 0.
            SpikeFactor::Tsodyks(params) if params.has_active_pool => {
                own.tsodyks(params, interval_ms).max(0.0)
            }
            SpikeFactor::Tsodyks(params) => own.tsodyks2(params, interval_ms).max(0.0),
            SpikeFactor::Nmda(gating) => own.nmda(gating, interval_ms),
            SpikeFactor::Variable { .. } => unreachable!("it is read from its neuron"),
        };
        (*x, *y, *u, *last_spike) = (own.x, own.y, own.u, step.into());
        value.min(SpikeFactor::GREATEST)
    }
}

impl SynapticResources {
    /// Tsodyks, Uziel and Markram (2000): resources go round from available (`x`) to active (`y`) to recovering.
    fn tsodyks(&mut self, params: &Tsodyks<f64>, interval_ms: f64) -> f64 {
        // A time constant may be so short that the ratio overflows, and infinity times 0 would give NaN below.
        let [deactivations, recoveries] =
            [params.tau_psc_ms, params.tau_rec_ms].map(|tau_ms| (interval_ms / tau_ms).min(f64::MAX));
        // The share of the active resources that is recovering at the end of the interval. Written like this, it
        // also holds where the two time constants are equal.
        let gap = (deactivations - recoveries).abs();
        let mean_decay = if gap > 0.0 { -libm::expm1(-gap) / gap } else { 1.0 };
        let deactivated = deactivations * libm::exp(-deactivations.min(recoveries)) * mean_decay;
        let recovering = (1.0 - self.x - self.y) * libm::exp(-recoveries) + self.y * deactivated;
        self.y *= libm::exp(-deactivations);
        self.x = 1.0 - self.y - recovering;

        self.u *= facilitation_left(params, interval_ms);
        self.u += params.u_increment * (1.0 - self.u);
        let released = self.u * self.x;
        (self.x, self.y) = (self.x - released, self.y + released);
        released
    }

    /// Maass and Markram (2002): `x` and `u` are those that the last spike found.
    fn tsodyks2(&mut self, params: &Tsodyks<f64>, interval_ms: f64) -> f64 {
        if self.last_spike > 0.0 {
            self.x = 1.0 + (self.x - self.x * self.u - 1.0) * libm::exp(-interval_ms / params.tau_rec_ms);
            let left = self.u * facilitation_left(params, interval_ms);
            self.u = params.u_increment + (1.0 - params.u_increment) * left;
        }
        self.x * self.u
    }

    fn nmda(&mut self, gating: &NmdaGating, interval_ms: f64) -> f64 {
        self.x *= libm::exp(-interval_ms / gating.tau_decay_ms);
        // It is negative if other parameters have left the variable higher than these would take it.
        let jump = (gating.first_jump + gating.jump_slope * self.x).max(-SpikeFactor::GREATEST);
        self.x += jump;
        jump
    }
}

/// The share of `u` that is left after an interval. A time constant of 0 leaves none, even of a spike in the same step.
fn facilitation_left(params: &Tsodyks<f64>, interval_ms: f64) -> f64 {
    if params.tau_fac_ms > 0.0 { libm::exp(-interval_ms / params.tau_fac_ms) } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_constant_whose_inverse_overflows_acts_like_a_very_short_one() {
        let second_factor = |tau_psc_ms| {
            let (tau_rec_ms, tau_fac_ms, x, y, u) = (100.0, 0.0, 1.0, 0.0, 0.0);
            let params = Tsodyks {
                has_active_pool: true,
                u_increment: 0.5,
                tau_rec_ms,
                tau_fac_ms,
                tau_psc_ms,
                x,
                y,
                u,
            };
            let mut resources = SynapticResources { x, y, u, last_spike: 0.0 };
            resources.tsodyks(&params, 10.0);
            resources.tsodyks(&params, 10.0)
        };
        assert!((second_factor(1e-320) - second_factor(1e-15)).abs() < 1e-12);
    }
}
