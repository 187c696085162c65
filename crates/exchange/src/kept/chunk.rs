//! Spikes as they are kept: compressed, a stretch of steps at a time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::iter::zip;
use std::ops::Range;
use std::sync::Arc;

use ranvier_model::{NeuronId, Payload, Spike, Step};
use ranvier_plan::neurons_among;
use serde::{Deserialize, Serialize};

use super::encoded::Encoded;

/// Some spikes with their payloads.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Fired {
    /// The spikes.
    pub spikes: Vec<Spike>,
    /// What they carry, in no order.
    pub payloads: Vec<Payload>,
}

impl Fired {
    /// Adds those of some `spikes` and their `payloads` that it `wants`.
    pub(super) fn add(&mut self, spikes: &[Spike], payloads: &[Payload], wants: impl Fn(&Spike) -> bool) {
        self.spikes.extend(spikes.iter().filter(|spike| wants(spike)));
        self.payloads.extend(payloads.iter().filter(|payload| wants(&payload.spike)));
    }

    /// Removes and gives those that it `picks`.
    pub(super) fn extract(&mut self, picks: impl Fn(&Spike) -> bool) -> Self {
        Self {
            spikes: self.spikes.extract_if(.., |spike| picks(spike)).collect(),
            payloads: self.payloads.extract_if(.., |payload| picks(&payload.spike)).collect(),
        }
    }
}

/// All that some neurons fired in the steps `(after, through]`. If those are none, it has the spikes that were then in flight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub(super) neurons: Arc<[Range<NeuronId>]>,
    pub(super) after: Step,
    pub(super) through: Step,
    /// For each step with spikes its number, their count and the gaps between their neurons. Then the payloads.
    pub(super) encoded: Encoded,
}

impl Chunk {
    pub(super) fn new(
        neurons: Arc<[Range<NeuronId>]>,
        (after, through): (Step, Step),
        fired: &Fired,
    ) -> Self {
        let mut numbers = Vec::with_capacity(fired.spikes.len());
        for spikes in fired.spikes.chunk_by(|a, b| a.step == b.step) {
            numbers.extend([spikes[0].step, spikes.len() as u32, spikes[0].neuron]);
            numbers.extend(spikes.windows(2).map(|pair| pair[1].neuron.wrapping_sub(pair[0].neuron)));
        }
        let encoded = postcard::to_stdvec(&(numbers, &fired.payloads)).expect("spikes are plain data");
        Self { neurons, after, through, encoded: Encoded::InMemory(encoded.into_boxed_slice().into()) }
    }

    fn fired(&self) -> Fired {
        let (numbers, payloads): (Vec<u32>, _) =
            postcard::from_bytes(&self.encoded.read()).expect("a rank of this run has encoded it");
        let (mut spikes, mut numbers) = (Vec::with_capacity(numbers.len()), numbers.into_iter());
        while let Some((step, count)) = numbers.next().zip(numbers.next()) {
            spikes.extend(numbers.by_ref().take(count as usize).scan(0, |neuron: &mut NeuronId, gap| {
                *neuron = neuron.wrapping_add(gap);
                Some(Spike { step, neuron: *neuron })
            }));
        }
        Fired { spikes, payloads }
    }

    /// The memory that it takes.
    pub(super) fn bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.neurons) + self.encoded.lengths().0
    }

    /// What it takes in a temporary file.
    pub(super) fn spilled_bytes(&self) -> usize {
        self.encoded.lengths().1
    }

    /// For each of some sets of neurons, what it has of them in the steps `(after, through]`, if it has any of those.
    pub(super) fn parts<'a>(
        &'a self,
        sets: impl Iterator<Item = &'a [Range<NeuronId>]>,
        (after, through): (Step, Step),
    ) -> impl Iterator<Item = Option<Self>> {
        let (after, through) = (after.max(self.after), through.min(self.through));
        let sets = sets.map(move |set| if after < through { set } else { &[] });
        self.split(sets, (after, through), after)
    }

    /// For each of some sets of neurons, all that it has of them through a `step`, with any spikes that were in flight.
    pub(super) fn parts_through<'a>(
        &'a self,
        sets: impl Iterator<Item = &'a [Range<NeuronId>]>,
        step: Step,
    ) -> impl Iterator<Item = Option<Self>> {
        let sets = sets.map(move |set| if self.after <= step { set } else { &[] });
        self.split(sets, (self.after, self.through.min(step)), 0)
    }

    /// Chunks for the steps `(after, through]`, without the spikes up to the step `skipped`. No two `sets` overlap.
    fn split<'a>(
        &'a self,
        sets: impl Iterator<Item = &'a [Range<NeuronId>]>,
        (after, through): (Step, Step),
        skipped: Step,
    ) -> impl Iterator<Item = Option<Self>> {
        let own = Vec::from_iter(sets.map(|set| neurons_among(&self.neurons, set)));
        let whole = (self.after, self.through, count(&self.neurons));
        let is_whole = move |neurons: &[Range<NeuronId>]| (after, through, count(neurons)) == whole;
        // There may be dozens of sets, so the spikes are sorted out in one pass.
        let cut = own.iter().enumerate().filter(|(_, neurons)| !is_whole(neurons));
        let mut owners =
            Vec::from_iter(cut.flat_map(|(nth, own)| own.iter().map(move |it| (it.clone(), nth))));
        owners.sort_unstable_by_key(|(neurons, _)| neurons.start);
        assert!(owners.is_sorted_by(|a, b| a.0.end <= b.0.start), "a neuron has one owner");
        let owner = |spike: &Spike| {
            let (neurons, nth) = owners.get(owners.partition_point(|(it, _)| it.end <= spike.neuron))?;
            (neurons.start <= spike.neuron && skipped < spike.step && spike.step <= through).then_some(*nth)
        };
        let mut parts = vec![Fired::default(); own.len()];
        let all = if owners.is_empty() { Fired::default() } else { self.fired() };
        for spike in all.spikes {
            owner(&spike).into_iter().for_each(|nth| parts[nth].spikes.push(spike));
        }
        for payload in all.payloads {
            owner(&payload.spike).into_iter().for_each(|nth| parts[nth].payloads.push(payload));
        }
        zip(own, parts).map(move |(neurons, part)| match &neurons[..] {
            [] => None,
            all if is_whole(all) => Some(self.clone()),
            _ => Some(Self::new(neurons.into(), (after, through), &part)),
        })
    }

    /// The same for one set.
    pub(super) fn part(&self, neurons: &[Range<NeuronId>], steps: (Step, Step)) -> Option<Self> {
        self.parts([neurons].into_iter(), steps).next().flatten()
    }
}

pub(super) fn count(neurons: &[Range<NeuronId>]) -> i64 {
    neurons.iter().map(|range| range.len() as i64).sum()
}

/// The step through which some `chunks`, of which no two overlap, have all steps after `start` of so many `neurons`.
pub(super) fn whole_through(chunks: &[Chunk], neurons: i64, start: Step) -> Step {
    let mut changes = BTreeMap::from([(start, 0)]);
    for chunk in chunks {
        *changes.entry(chunk.after.max(start)).or_default() += count(&chunk.neurons);
        *changes.entry(chunk.through.max(start)).or_default() -= count(&chunk.neurons);
    }
    let mut covered = 0;
    let first_gap = changes.into_iter().find(|(_, change)| {
        covered += change;
        covered < neurons
    });
    first_gap.map_or(start, |(step, _)| step)
}

/// About the most that some `chunks` have of any stretch of so many `steps`, wherever they are kept.
pub(super) fn most_bytes_within(chunks: &[Chunk], steps: Step) -> usize {
    let mut sums = BTreeMap::<Step, usize>::new();
    for chunk in chunks {
        let (in_memory, spilled) = chunk.encoded.lengths();
        *sums.entry(chunk.through / steps).or_default() += in_memory + spilled;
    }
    sums.into_values().max().unwrap_or(0)
}

/// Reads chunks in the order of time, and decodes only those that it has reached.
#[derive(Clone, Default)]
pub(super) struct Playback {
    /// The latest first.
    unread: Vec<Chunk>,
    decoded: Fired,
}

impl Playback {
    pub fn new(mut unread: Vec<Chunk>) -> Self {
        unread.sort_by_key(|chunk| Reverse(chunk.after));
        Self { unread, decoded: Fired::default() }
    }

    /// What it has not given yet of the spikes through `step`, in order.
    pub fn take_through(&mut self, step: Step) -> Fired {
        while let Some(chunk) = self.unread.pop_if(|chunk| chunk.after <= step) {
            let Fired { spikes, payloads } = chunk.fired();
            self.decoded.add(&spikes, &payloads, |_| true);
        }
        let mut taken = self.decoded.extract(|spike| spike.step <= step);
        // This kind of sort merges the runs that are in order already.
        taken.spikes.sort();
        taken
    }
}
