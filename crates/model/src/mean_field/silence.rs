//! How long ago the neurons of a source have last fired.

use std::iter::successors;
use std::ops::Range;

use super::Horizon;
use crate::{Dynamics, Network, Rule, Step};

/// The first range of ages ends here, and each further one at one and a half times its start.
const YOUNGEST_MS: f64 = 100.0;

/// For ranges of ages in ms, the share of a `population` whose last spike is that old at the step `end`. The neurons are
/// taken to fire by chance. It is empty unless the model gives their rates or their spikes, or those that they repeat.
pub fn last_spike_ages(network: &Network, population: usize, end: Step) -> Vec<(Range<f64>, f64)> {
    let population = repeated_by(network, population).unwrap_or(population);
    let horizon = Horizon { after: 0, last: end.clamp(1, Step::MAX - 1) };
    let end_ms = f64::from(horizon.last) * network.dt_ms;
    let mean = |f: &dyn Fn(f64) -> f64| match &network.populations[population].dynamics {
        Dynamics::PoissonSource(spans) => Some(horizon.mean(spans, f)),
        Dynamics::RenewalSource(process) => Some(horizon.mean(&process.rate_hz, f)),
        Dynamics::SpikeSource(trains) => {
            let counts = trains.steps.iter().map(|steps| steps.partition_point(|&step| step <= end));
            Some(counts.map(|count| f(1e3 * count as f64 / end_ms)).sum::<f64>() / trains.steps.len() as f64)
        }
        Dynamics::Iaf(_) | Dynamics::Equations(_) => None,
    };
    let next = |ages: &Range<f64>| (ages.end < end_ms).then(|| ages.end..end_ms.min(1.5 * ages.end));
    let with_share = |ages: Range<f64>| {
        let silent = |hz: f64, ms: f64| libm::exp(-hz.max(0.0) * ms / 1e3);
        mean(&|hz| silent(hz, ages.start) - silent(hz, ages.end)).map(|share| (ages, share))
    };
    successors(Some(0.0..end_ms.min(YOUNGEST_MS)), next).map_while(with_share).collect()
}

/// The population whose spikes some parrots repeat one to one, if they have no other input. Scripts for NEST put those
/// between a generator and plastic synapses.
fn repeated_by(network: &Network, parrots: usize) -> Option<usize> {
    let dynamics = &network.populations[parrots].dynamics;
    let (Dynamics::Equations(model), ([], _)) = (dynamics, dynamics.stimulus()) else { return None };
    let mut inputs = network.projections.iter().filter(|projection| projection.target == parrots);
    let only = inputs.next().filter(|only| only.rule == Rule::OneToOne && inputs.next().is_none())?;
    (model.name == "parrot_neuron").then_some(only.source)
}
