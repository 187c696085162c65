//! How long a launch's windows are to last, from the size of the model's state and the cost of saving it.

use std::iter::{once, zip};
use std::ops::Range;
use std::time::Duration;

use ranvier_epoch::WindowLength;
use ranvier_model::{Network, NeuronId};
use ranvier_plan::Machine;

use super::ModelSizes;
use super::buffers::StateSizes;

/// Saving a byte takes so much processor time in all, for its copies, its checksum and the kernel's work...
const SAVING_CORE_S: f64 = 2e-9;
/// ...and so much more of the run, since all threads wait for one that saving has pushed off its core.
const SAVING_DELAY_S: f64 = 0.1e-9;

/// Until it is measured, S3 is taken to give each machine the first rate, and a few machines the second together.
const S3_BYTES_PER_S: [f64; 2] = [5e7, 4e8];

/// A state of up to this size is saved in milliseconds, and its model can take many biological seconds within one window.
const SMALL_STATE_BYTES: f64 = 8e6;

/// Windows of `window_ms` if the user has chosen that, and otherwise by the clock.
///
/// With a rate limit, a small model also ends one with each of the limit's stretches. It would be far beyond a runaway before the
/// leader had heard of it. So does a run that `is_steered`, since its script waits for each verdict.
pub fn window_length(network: &Network, window_ms: Option<f64>, is_steered: bool) -> WindowLength {
    match window_ms {
        Some(ms) => WindowLength::fixed(network.round_to_steps(ms).max(1)),
        None => {
            let ends_stretches =
                network.rate_limit_hz.is_some() && (is_steered || state_bytes(network) <= SMALL_STATE_BYTES);
            WindowLength::by_clock(ends_stretches.then(|| network.rate_limit_steps()))
        }
    }
}

/// Lengthens a `window` by what a save will cost, if so many `machines` like this one share the state. A store has no
/// rate here if it is about as quick as a disk.
pub fn window_for_state(
    window: WindowLength,
    network: &Network,
    machine: &Machine,
    machines: u32,
    store_bytes_per_s: Option<f64>,
) -> WindowLength {
    let bytes = state_bytes(network);
    let cost_s = cost_of_saving_s(machine, bytes / f64::from(machines));
    let saving_s = store_bytes_per_s.map_or(0.0, |rate| bytes / rate);
    window
        .with_saves_that_cost(Duration::from_secs_f64(cost_s))
        .with_saves_that_take(Duration::from_secs_f64(saving_s))
}

/// What the steps of a `machine` lose while it saves so many `bytes` beside them.
pub fn cost_of_saving_s(machine: &Machine, bytes: f64) -> f64 {
    bytes * (SAVING_DELAY_S + SAVING_CORE_S / f64::from(machine.cores.max(1)))
}

/// The rate to expect of S3 for so many `machines` together.
pub fn s3_bytes_per_s(machines: u32) -> f64 {
    (S3_BYTES_PER_S[0] * f64::from(machines)).max(S3_BYTES_PER_S[1])
}

/// The size of one silent neuron's state with the synapses onto it, for each population.
pub fn state_bytes_each(network: &Network) -> Vec<f64> {
    let bytes = silent_bytes(network, network.populations.iter().map(|it| it.neurons.clone()));
    zip(bytes, &network.populations).map(|(bytes, it)| bytes / it.neurons.len().max(1) as f64).collect()
}

fn state_bytes(network: &Network) -> f64 {
    silent_bytes(network, once(0..network.neuron_count()))[0]
}

/// The size of the state of each of some `ranges` of neurons, if none of them fires.
fn silent_bytes(network: &Network, ranges: impl Iterator<Item = Range<NeuronId>>) -> Vec<f64> {
    let (model, silent) = (ModelSizes::of(network), vec![0.0; network.populations.len()]);
    let sizes = StateSizes::new(&model, &silent, &silent);
    ranges.map(|neurons| sizes.bytes(network, &[neurons])).collect()
}
