//! The memory that output takes on its way to the store. None of it grows with the length of a window.
//!
//! ```text
//! engine ─► recorder ─► outbox ─► socket ─► machine ─► store
//!           a piece     a snapshot   two       a few
//!                       and pieces   pieces    parts
//! ```

use std::ops::Range;

use ranvier_engine::{ARCHIVED_SPIKE_BYTES, TracedSources};
use ranvier_epoch::PARTS_IN_FLIGHT;
use ranvier_model::{Network, NeuronId, Payload, Sample, Spike, Step};
use ranvier_plan::Machine;
use ranvier_store::PART_BYTES;

use super::{ModelSizes, kept_spike_bytes};

/// A machine's parts may take this share of its memory...
const PARTS_SHARE: f64 = 0.1;
/// ...and so may the saved state that it keeps for a rollback.
const KEPT_STATE_SHARE: f64 = 0.05;

/// One connection to S3 moves a small part of what a disk or a network can. So a machine may write up to so many parts side by side...
const MOST_PARTS_IN_FLIGHT: u64 = 16;
/// ...if those take at most this share of their memory.
const AMPLE_PARTS_SHARE: f64 = 0.01;

/// The pieces of all its ranks together make one part when each has handed over so many.
const PIECES_A_PART: u64 = 4;
/// A smaller piece is not worth a message.
const LEAST_PIECE_BYTES: u64 = 64 << 10;

/// How many pieces a rank's outbox holds, beside a snapshot of its state.
pub const PIECES_IN_OUTBOX: usize = 4;
/// One is being filled, and may grow to twice the size. Encoding copies one twice, and so does the socket.
const PIECES_IN_RANK: f64 = PIECES_IN_OUTBOX as f64 + 6.0;

/// The samples of one step stay in one piece, however many they are. A rank holds them as they are and encoded...
const SAMPLE_COPIES_IN_RANK: f64 = 1.5;
/// ...and its machine up to three such pieces, each of half their size.
const SAMPLE_COPIES_IN_MACHINE: f64 = 1.5;

/// A spike that is kept for a recovery is encoded, and takes this share of its size.
const KEPT_SPIKE_SHARE: f64 = 0.3;

/// The payloads of the steps that are taken at once lie in the blocks, the histories, the engine, the rank's loop and the exchange.
const PAYLOAD_COPIES: f64 = 6.0;

/// A store takes this share of the bytes of a state's doubles.
const NARROWED: f64 = 0.875;

/// The size of a machine's files.
pub fn part_bytes(machine: &Machine) -> u64 {
    PART_BYTES.min((machine.memory_bytes as f64 * PARTS_SHARE) as u64 / parts_held(PARTS_IN_FLIGHT))
}

/// How many of those it may write or read side by side.
pub fn parts_in_flight(machine: &Machine) -> u64 {
    let room = machine.memory_bytes as f64 * AMPLE_PARTS_SHARE;
    (room as u64 / PART_BYTES).clamp(PARTS_IN_FLIGHT, MOST_PARTS_IN_FLIGHT)
}

/// Beside the parts that are `in_flight`, a machine fills one with spikes and one with state. A directory also copies a
/// quarter of each on its way to the disk.
fn parts_held(in_flight: u64) -> u64 {
    in_flight + 2 + in_flight / 4
}

/// How much output a rank of this machine hands over at a time.
pub fn piece_bytes(machine: &Machine) -> usize {
    (part_bytes(machine) / PIECES_A_PART / u64::from(machine.ranks)).max(LEAST_PIECE_BYTES) as usize
}

/// How much state a rank with an outbox of this size holds while it does nothing but save or load. That keeps the store and
/// several threads busy. Fresh memory for all of it would take as long to get as a disk takes to fill it.
pub fn streamed_bytes(outbox_bytes: usize) -> usize {
    outbox_bytes.min((outbox_bytes / 16).max(256 << 20))
}

/// How much saved state a machine keeps, so that it need not fetch it again after another is lost.
pub fn kept_state_bytes(machine: &Machine) -> u64 {
    (machine.memory_bytes as f64 * KEPT_STATE_SHARE) as u64
}

/// About what a neuron of each population saves, with the synapses onto it.
pub struct StateSizes<'a> {
    model: &'a ModelSizes,
    rates_hz: &'a [f64],
    awaited_ms: &'a [f64],
    /// For each population, or empty.
    archive_bytes_each: Vec<f64>,
}

impl<'a> StateSizes<'a> {
    /// At these `rates_hz`, and with the spikes of `awaited_ms`. Both have an entry for each population.
    pub fn new(model: &'a ModelSizes, rates_hz: &'a [f64], awaited_ms: &'a [f64]) -> Self {
        Self { model, rates_hz, awaited_ms, archive_bytes_each: Vec::new() }
    }

    /// With room for the spikes that any plastic synapses may hold back.
    pub fn with_usual_archives(self, network: &Network) -> Self {
        Self { archive_bytes_each: ranvier_engine::usual_archive_bytes_each(network), ..self }
    }

    fn bytes_each(&self, network: &Network, population: usize) -> f64 {
        let (hz, flight_s) = (self.rates_hz[population], network.time_ms(self.model.memory_steps) / 1e3);
        ranvier_engine::state_bytes(&network.populations[population], hz * flight_s)
            + self.model.saved_bytes_each[population]
            + hz * self.awaited_ms[population] / 1e3 * ARCHIVED_SPIKE_BYTES as f64
            + self.archive_bytes_each.get(population).unwrap_or(&0.0)
    }

    /// In memory.
    pub fn bytes(&self, network: &Network, neurons: &[Range<NeuronId>]) -> f64 {
        self.with_traces_of(TracedSources::BYTES_EACH, network, neurons)
    }

    /// In the store.
    pub fn packed_bytes(&self, network: &Network, neurons: &[Range<NeuronId>]) -> f64 {
        NARROWED * self.with_traces_of(TracedSources::PACKED_BYTES_EACH / NARROWED, network, neurons)
    }

    fn with_traces_of(&self, trace_bytes: f64, network: &Network, neurons: &[Range<NeuronId>]) -> f64 {
        let pieces = neurons.iter().flat_map(|range| network.pieces(range.clone()));
        pieces.fold(0.0, |sum, (population, neurons)| {
            sum + neurons.len() as f64 * self.bytes_each(network, population)
                + trace_bytes * self.model.traced_sources.count(population, neurons.len())
        })
    }
}

/// What one rank's output takes at most, while its neurons fire at the expected rates.
#[derive(Clone, Copy, Debug)]
pub struct OutputMemory {
    /// In the rank's process.
    pub rank_bytes: u64,
    /// In the process of its machine.
    pub machine_bytes: u64,
    /// A copy of all its state. With room for that, the rank computes on while the state is saved.
    pub snapshot_bytes: u64,
    /// What that takes in the store.
    pub saved_bytes: u64,
    /// Its spikes since the last commit and a copy of another rank's, which it keeps while other machines work.
    kept_spike_bytes: u64,
}

impl OutputMemory {
    /// No window has more than `window_steps`, and no rank gets more than `uncommitted_steps` past the last commit.
    pub fn of(
        network: &Network,
        machine: &Machine,
        sizes: &StateSizes,
        owned: &[Range<NeuronId>],
        [window_steps, uncommitted_steps]: [Step; 2],
    ) -> Self {
        let (state_bytes, StateSizes { model, rates_hz, .. }) = (sizes.bytes(network, owned), sizes);
        let (mut spike_bytes_a_step, mut payload_bytes_a_step) = (0.0, 0.0);
        for (population, neurons) in owned.iter().flat_map(|range| network.pieces(range.clone())) {
            let spikes = neurons.len() as f64 * rates_hz[population] * network.dt_ms / 1e3;
            let slots = network.populations[population].spike_factors.len();
            spike_bytes_a_step += spikes * size_of::<Spike>() as f64;
            payload_bytes_a_step += spikes * (slots * size_of::<Payload>()) as f64;
        }
        // A rank takes as many steps at once as fill a piece, but at least two.
        let payload_bytes = (payload_bytes_a_step * f64::from(window_steps))
            .min(piece_bytes(machine) as f64)
            .max(2.0 * payload_bytes_a_step);
        // The spikes that are still on their way along a synapse are held, and copied at a window's end.
        let in_flight_bytes = spike_bytes_a_step * f64::from(model.memory_steps);
        let bytes_a_step =
            spike_bytes_a_step + sample_bytes(network, &model.recorded_projections, owned, f64::from);
        let window_bytes = state_bytes + bytes_a_step * f64::from(window_steps);
        let piece_bytes = window_bytes.min(piece_bytes(machine) as f64).max(spike_bytes_a_step);
        let sampled_at_once = sample_bytes(network, &model.recorded_projections, owned, |_| 1.0);
        let part_bytes = window_bytes.min(part_bytes(machine) as f64 / f64::from(machine.ranks));
        let uncommitted_steps = f64::from(uncommitted_steps);
        let kept_bytes =
            2.0 * (spike_bytes_a_step * KEPT_SPIKE_SHARE + payload_bytes_a_step) * uncommitted_steps;
        Self {
            kept_spike_bytes: kept_bytes.min(kept_spike_bytes(machine) as f64) as u64,
            rank_bytes: (PIECES_IN_RANK * piece_bytes
                + 2.0 * in_flight_bytes
                + SAMPLE_COPIES_IN_RANK * sampled_at_once
                + PAYLOAD_COPIES * payload_bytes) as u64,
            machine_bytes: (parts_held(parts_in_flight(machine)) as f64 * part_bytes
                + SAMPLE_COPIES_IN_MACHINE * sampled_at_once) as u64,
            snapshot_bytes: state_bytes as u64,
            saved_bytes: sizes.packed_bytes(network, owned) as u64,
        }
    }

    /// With what is kept while other machines work: its spikes, and its share of the state that its `machine` keeps.
    pub fn with_kept_state(self, machine: &Machine) -> Self {
        // The state of one commit is kept until that of the next is written.
        let kept_bytes =
            (kept_state_bytes(machine) / u64::from(machine.ranks)).min(self.snapshot_bytes.saturating_mul(2));
        Self {
            machine_bytes: self.machine_bytes + kept_bytes,
            rank_bytes: self.rank_bytes.saturating_add(self.kept_spike_bytes),
            ..self
        }
    }

    /// Without the snapshot, which a rank can do without.
    pub fn least_bytes(&self) -> u64 {
        self.rank_bytes.saturating_add(self.machine_bytes)
    }
}

/// The samples that the `owned` neurons give in a step, on average.
pub fn sample_bytes_a_step(network: &Network, owned: &[Range<NeuronId>]) -> f64 {
    sample_bytes(network, &recorded_projections(network), owned, f64::from)
}

/// The indices of the projections whose synapses are recorded.
pub fn recorded_projections(network: &Network) -> Vec<usize> {
    let mut indices = Vec::from_iter(network.weight_records().map(|(index, ..)| index));
    indices.dedup();
    indices
}

/// The samples of each record of the `owned` neurons at one time, over the `steps` that its interval counts for.
fn sample_bytes(
    network: &Network,
    recorded_projections: &[usize],
    owned: &[Range<NeuronId>],
    steps: fn(Step) -> f64,
) -> f64 {
    let pieces = owned.iter().flat_map(|range| network.pieces(range.clone()));
    let samples = pieces.flat_map(|(population, neurons)| {
        network.populations[population].traces.iter().map(move |trace| {
            let traced_before = |end| trace.neurons.partition_point(|&neuron| neuron < end);
            (traced_before(neurons.end) - traced_before(neurons.start)) as f64 / steps(trace.interval_steps)
        })
    });
    let weight_records =
        recorded_projections.iter().map(|&index| &network.projections[index]).flat_map(|projection| {
            projection
                .stdp()
                .into_iter()
                .flat_map(|stdp| &stdp.records)
                .map(move |record| (projection, record))
        });
    let of_weights = weight_records.flat_map(|(projection, record)| {
        owned
            .iter()
            .map(move |range| record.samples(network, projection, range) / steps(record.interval_steps))
    });
    // The sum of a bin mostly has two parts, and a count one.
    let pieces = owned.iter().flat_map(|range| network.pieces(range.clone()));
    let signals = pieces.flat_map(|(population, _)| &network.populations[population].signals);
    let of_signals = signals.map(|it| if it.sampled.is_some() { 2.0 } else { 1.0 } / steps(it.bin_steps));
    // `sum` gives -0 for no numbers, and whatever is divided by that comes out negative.
    samples.chain(of_weights).chain(of_signals).fold(0.0, |sum, samples| sum + samples)
        * size_of::<Sample>() as f64
}
