//! Measures the speed of this machine's cores, relative to the engine's cost model.
//!
//! The answer varies from one call to the next, so it is only for the time that is shown to people. No plan may depend on it.

use std::sync::Arc;
use std::time::Duration;

use ranvier_engine::{Config, CostModel, CpuEngine, Engine, SynapseMode};
use ranvier_model::{Model, Network, Step};

use crate::{Error, host};

/// The processor time for which each core is timed.
const TIMED: Duration = Duration::from_millis(100);
/// The number of steps in one batch. The first batch is not timed, because few spikes are in flight yet.
const STEPS: Step = 100;

/// The time that a core takes to simulate a small network, divided by the engine's estimate of that time.
///
/// As many cores as a run has `threads` are timed at once, as far as there are any, because busy cores slow each other down.
pub fn measure_work_factor(threads: u32) -> Result<f64, Error> {
    let network = Arc::new(network()?);
    let busy = threads.clamp(1, host::cores()) as usize;
    let factors = host::map_in_parallel(busy, |_| time_one_core(&network));
    let factors = factors.into_iter().collect::<Result<Vec<_>, _>>()?;
    Ok(factors.iter().sum::<f64>() / factors.len() as f64)
}

fn network() -> Result<Network, Error> {
    Ok(Model::from_toml(include_str!("calibration.toml"))?.check()?)
}

/// Only the thread's own processor time counts, so other programs that run for the moment change little.
fn time_one_core(network: &Arc<Network>) -> Result<f64, Error> {
    // Storing the synapses would take longer than the whole measurement.
    let config = Config { synapses: SynapseMode::Drawn, ..Config::default() };
    let all = 0..network.neuron_count();
    let mut engine = CpuEngine::build(Arc::clone(network), 0, &[all], &config, 0)?;
    engine.advance(STEPS, &mut Vec::new())?;

    let (began, mut fired) = (host::thread_cpu_time(), Vec::new());
    while host::thread_cpu_time() - began < TIMED {
        engine.advance(engine.step() + STEPS, &mut fired)?;
    }
    let taken_s = (host::thread_cpu_time() - began).as_secs_f64();
    Ok(taken_s / estimate_s(network, engine.step() - STEPS, fired.len()))
}

/// The engine's estimate for so many `steps` of the network's one population, in which it fires so many `spikes`.
fn estimate_s(network: &Network, steps: Step, spikes: usize) -> f64 {
    let neurons = f64::from(network.neuron_count());
    let rate_hz = spikes as f64 / neurons / network.time_ms(steps) * 1e3;
    let cost = CostModel::new(network).at_rates(network, &[rate_hz])[0].procedural;
    f64::from(steps) * (cost.fixed_ns + cost.neuron_ns * neurons) * 1e-9
}
