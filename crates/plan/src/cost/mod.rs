//! What computing and waiting cost: first estimated, later measured.

mod burden;
mod values;
mod waiting;
mod workload;

use ranvier_model::{Network, NeuronId, stationary_rates_hz};
use serde::{Deserialize, Serialize};

pub(crate) use self::burden::{Burden, Burdens, moving_s, sending_s, transfer_s};
pub(crate) use self::values::{foreign_values, receiving_s};
pub use self::waiting::MeasuredWaits;
pub(crate) use self::waiting::{JITTER, LockStep, MeasuredWait};
pub(crate) use self::workload::{KINDS_OF_WORK, UPDATES, Workload};

/// What carries the messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Carrier {
    /// The kernel's sockets, and shared memory inside a machine.
    #[default]
    Tcp,
    /// Shared memory and a cluster's own fabric.
    Mpi,
}

impl Carrier {
    /// One way between machines, until it is measured: a data centre's Ethernet, or a cluster's fabric.
    pub(crate) fn usual_latency_s(self) -> f64 {
        match self {
            Self::Tcp => 100e-6,
            Self::Mpi => 5e-6,
        }
    }
}

/// What a plan is made for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Costs {
    /// The mean rate of each population.
    pub rates_hz: Vec<f64>,
    /// The time that a usual machine of this run takes to compute, over the engine's own estimate.
    pub work_factor: f64,
    /// The same for each kind of work, on top of that. There are none until something is measured.
    #[serde(default)]
    pub price_factors: Vec<f32>,
    /// The same for single stretches of neurons, on top of both: where each ends, and its factor. They cover all neurons
    /// in order, each inside one population. There are none until something is measured.
    pub corrections: Vec<(NeuronId, f32)>,
    /// One way, between machines.
    pub latency_s: f64,
    /// How long machines have really waited for each other.
    pub waits: MeasuredWaits,
}

impl Costs {
    /// Rates from mean-field theory, and an ordinary network.
    pub fn estimate(network: &Network) -> Self {
        Self::at_rates(stationary_rates_hz(network))
    }

    /// These rates, and an ordinary network.
    pub fn at_rates(rates_hz: Vec<f64>) -> Self {
        Self {
            rates_hz,
            work_factor: 1.0,
            price_factors: Vec::new(),
            corrections: Vec::new(),
            latency_s: Carrier::Tcp.usual_latency_s(),
            waits: MeasuredWaits::default(),
        }
    }

    /// Its corrections, or else a factor of 1 for each population.
    pub(crate) fn stretches(&self, network: &Network) -> Vec<(NeuronId, f32)> {
        let uncorrected = network.populations.iter().map(|it| (it.neurons.end, 1.0));
        if self.corrections.is_empty() { uncorrected.collect() } else { self.corrections.clone() }
    }
}
