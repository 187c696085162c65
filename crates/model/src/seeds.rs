//! The two numbers that key a run's random numbers.

use serde::{Deserialize, Serialize};

/// With the model, these decide every spike.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seeds {
    /// Keys every random number.
    pub seed: u64,
    /// Also keys those that are drawn as time passes: drives, sources and noise. Synapses, parameters and
    /// initial values are the same in every trial.
    pub trial: u32,
}

/// Trial 0 of a seed.
impl From<u64> for Seeds {
    fn from(seed: u64) -> Self {
        Self { seed, trial: 0 }
    }
}
