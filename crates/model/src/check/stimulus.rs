//! Drives, currents, and the parameters of sources.

use super::value::{GAMMA_SHAPES, neuron_value, neuron_value_within};
use super::view::{self, Whole};
use super::{signal, time};
use crate::error::Result;
use crate::node::Node;
use crate::{
    Current, Drive, Dynamics, IntervalDistribution, Network, NeuronValue, Noise, NoiseProcess, Receptor,
    RenewalProcess, Span, SpikeTrains, View, schema,
};

/// More than this is a current in all but name.
const MOST_DRIVE_EVENTS_A_STEP: f64 = 1e6;
/// Where rates vary, a count is found by adding up probabilities from that of no event, which must not underflow.
const MOST_VARYING_EVENTS_A_STEP: f64 = 500.0;
/// The engine's Ornstein-Uhlenbeck process has to forget its past within 2³¹ steps.
const LONGEST_TAU_STEPS: f64 = 1e7;

/// An entry of `poisson`. `receptor_for` says where its weights go.
pub(super) fn drive(
    node: Node,
    whole: Whole,
    network: &Network,
    receptor_for: impl FnOnce(&NeuronValue) -> Result<Receptor>,
) -> Result<Drive> {
    let neurons = view::chosen(node.table(schema::DRIVE)?, whole)?;
    let size = neurons.as_ref().map_or(whole.size, View::size);
    let rate_hz = signal::rate(node, size, network, MOST_DRIVE_EVENTS_A_STEP)?;
    let weight = neuron_value(node.require("weight")?, size)?;
    let drive = Drive { neurons, rate_hz, receptor: receptor_for(&weight)?, weight };
    let highest_hz = MOST_VARYING_EVENTS_A_STEP * 1000.0 / network.dt_ms;
    if !drive.is_uniform() && peak_hz(&drive.rate_hz) > highest_hz {
        return node.require("rate")?.refuse(
            format!("a rate that oscillates or is not that of all neurons can be at most {highest_hz} Hz"),
            "divide it among several drives, or give a current with noise",
        );
    }
    Ok(drive)
}

/// An entry of `currents`.
pub(super) fn current(node: Node, whole: Whole, network: &Network) -> Result<Current> {
    let neurons = view::chosen(node.table(schema::CURRENT)?, whole)?;
    let size = neurons.as_ref().map_or(whole.size, View::size);
    let noise = node.optional("noise", |choice| noise(choice, node, size, network))?;
    let is_only_noise = noise.is_some() && node.get("amplitude").is_none();
    let amplitude_pa = if is_only_noise { Vec::new() } else { signal::amplitude(node, size, network)? };
    Ok(Current { neurons, amplitude_pa, noise })
}

fn noise(choice: Node, current: Node, size: u32, network: &Network) -> Result<Noise> {
    let (process, table) = match choice.choice("kind of noise", schema::NOISES)? {
        ("gaussian", table) => {
            let interval = table.table(schema::GAUSSIAN)?.require("interval")?;
            (NoiseProcess::Held { interval_steps: time::interval_steps(interval, network)? }, table)
        }
        (_, table) => {
            let longest_ms = LONGEST_TAU_STEPS * network.dt_ms;
            let (tau, wanted) = (
                table.table(schema::ORNSTEIN_UHLENBECK)?.require("tau")?,
                format!("a time above 0 and up to {longest_ms} ms"),
            );
            (
                NoiseProcess::OrnsteinUhlenbeck {
                    tau_ms: tau.number_that(|ms| ms > 0.0 && ms <= longest_ms, &wanted)?,
                },
                table,
            )
        }
    };
    let std_pa = neuron_value_within(table.require("std")?, size, "std", 0.0..=f64::INFINITY, "0 or more")?;
    Ok(Noise { std_pa, process, steps: time::span(current, network)? })
}

/// A population of this `size` whose `model` is one of the sources.
pub(super) fn source(population: Node, model: &str, size: u32, network: &Network) -> Result<Dynamics> {
    let params = population.require("params")?;
    if model == "spike_source" {
        return spike_trains(population, params.require("times")?, size, network).map(Dynamics::SpikeSource);
    }
    let rate_hz = signal::rate(params, size, network, 1.0)?;
    let intervals = match model {
        "poisson_source" => return Ok(Dynamics::PoissonSource(rate_hz)),
        "gamma_source" => IntervalDistribution::Gamma {
            order: neuron_value_within(
                params.require("order")?,
                size,
                "order",
                GAMMA_SHAPES,
                "from 0.05 to 10000",
            )?,
        },
        _ => IntervalDistribution::Refractory {
            dead_time_ms: dead_time(params.require("dead_time")?, &rate_hz, size, network)?,
        },
    };
    Ok(Dynamics::RenewalSource(Box::new(RenewalProcess { rate_hz, intervals })))
}

fn dead_time(node: Node, rate_hz: &[Span], size: u32, network: &Network) -> Result<NeuronValue> {
    let dead_time_ms = neuron_value_within(node, size, "dead_time", 0.0..=f64::INFINITY, "0 or more")?;
    let longest_ms = network.time_ms(network.ceil_to_steps(dead_time_ms.extremes().1));
    let (peak_hz, highest_hz) = (peak_hz(rate_hz), 1000.0 / (longest_ms + network.dt_ms));
    if peak_hz > highest_hz * (1.0 + 1e-12) {
        return node.refuse(
            format!("a neuron that is dead for {longest_ms} ms after each spike cannot fire at {peak_hz} Hz"),
            format!("shorten the dead time, or give at most {} Hz", (highest_hz * 100.0).floor() / 100.0),
        );
    }
    Ok(dead_time_ms)
}

fn peak_hz(rate_hz: &[Span]) -> f64 {
    rate_hz.iter().map(|span| span.waveform.extremes().1).fold(0.0, f64::max)
}

fn spike_trains(population: Node, times: Node, size: u32, network: &Network) -> Result<SpikeTrains> {
    let mut trains = times.each(|train| time::spike_steps(train, network))?;
    if trains.len() != size as usize {
        let problem = format!("there are {} lists of times for {size} neurons", trains.len());
        return times.refuse(problem, "give one list for each neuron, empty if it is silent");
    }
    for entry in population.each_of("fired", Ok)? {
        // This refuses the times at which no step ends.
        time::spike_steps(entry.require("times")?, network)?;
        for (neuron, ms) in fired_spikes(entry, size)? {
            trains[neuron as usize].push(network.ceil_to_steps(ms));
        }
    }
    trains.iter_mut().for_each(|train| train.sort());
    Ok(SpikeTrains::new(trains))
}

/// The neuron and the time of each spike in an `entry` of `fired`, for a population of this `size`.
pub(crate) fn fired_spikes(entry: Node, size: u32) -> Result<Vec<(u32, f64)>> {
    entry.table(schema::FIRED)?.require("time")?.number()?;
    let neurons = entry.require("neurons")?.each(|it| Ok(it.whole(0..=u64::from(size) - 1)? as u32))?;
    let times = entry.require("times")?.each(Node::number)?;
    if neurons.len() != times.len() {
        let problem = format!("there are {} times for {} neurons", times.len(), neurons.len());
        return entry.refuse(problem, "give one neuron for each spike");
    }
    Ok(neurons.into_iter().zip(times).collect())
}
