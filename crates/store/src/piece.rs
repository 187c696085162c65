//! The output that a rank hands over for saving. A window is handed over in any number of pieces, so a long one needs
//! no more memory.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use ranvier_model::{Digest, Network, NeuronId, NeuronStates, Population, Sample, Spike, Step};
use serde::{Deserialize, Serialize};

use crate::part::{RecordedEvent, Section, SectionKind};
use crate::{Activity, Coverage, EditSummary, Input, StretchCounts};

/// The most state in one section. A resuming machine fetches whole sections, so this bounds what it reads beyond its
/// own neurons.
pub const STATE_SECTION_BYTES: usize = 256 << 10;

/// Some of what one rank produces in one window.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RankOutput {
    /// The neurons whose spikes and samples it has, ascending.
    pub neurons: Vec<Range<NeuronId>>,
    /// It has all of those after this step, and through [`step`](Self::step).
    pub start: Step,
    /// The last step that the rank had taken. With any state, that is the window's end.
    pub step: Step,
    /// The spikes of all its neurons since the last piece. All are counted and digested; only recorded ones are kept.
    pub spikes: Vec<Spike>,
    /// Its samples of each of [`Network::sample_names`], and then of [`Network::signal_kinds`].
    pub samples: Vec<Vec<Sample>>,
    /// The states of some of its neurons at the window's end.
    pub states: Vec<NeuronStates>,
    /// Its spikes that may still be on their way at the window's end.
    pub in_flight: Vec<Spike>,
    /// A controller's inputs since the last piece, in order. One rank of an epoch saves them for all.
    pub inputs: Vec<Input>,
    /// It has all inputs that were given at these steps.
    pub input_steps: Range<Step>,
}

/// The output of one or more ranks, compressed and checksummed. Cloning copies no data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub(crate) step: Step,
    /// What it stands for.
    pub coverage: Coverage,
    pub(crate) activity: Activity,
    pub(crate) stretches: StretchCounts,
    /// Each with the index of its population.
    pub(crate) spikes: Vec<(usize, Section)>,
    pub(crate) samples: Vec<Section>,
    pub(crate) state: Vec<Section>,
    /// See [`Share::lacks_state`](crate::Share::lacks_state).
    pub(crate) lacks_state: bool,
    pub(crate) inputs: Vec<Section>,
    pub(crate) edits: Option<EditSummary>,
}

impl RankOutput {
    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let sample_bytes: usize = self.samples.iter().map(|samples| size_of_val(&samples[..])).sum();
        let state_bytes: usize = self.states.iter().map(NeuronStates::bytes).sum();
        let input_bytes: usize = self.inputs.iter().map(Input::bytes).sum();
        size_of_val(&self.spikes[..])
            + sample_bytes
            + state_bytes
            + size_of_val(&self.in_flight[..])
            + input_bytes
    }

    /// Counts, digests and compresses the output. Each rank does this itself, so that the work is spread.
    pub fn encode(&self, network: &Network) -> Piece {
        let mut encoded = Piece { step: self.step, coverage: self.coverage(), ..Piece::default() };
        encoded.stretches = StretchCounts::new(network);
        let activity = &mut encoded.activity;
        for (index, runs) in by_population(network, &in_order(&self.spikes)).into_iter().enumerate() {
            let digest = Digest::of_spikes(runs.iter().copied().flatten());
            activity.counts.push(runs.iter().map(|run| run.len() as u64).sum());
            activity.digest = activity.digest + digest;
            encoded.stretches.count(network, index, &runs);
            let Population { record_spikes: true, recorded_part, neurons, .. } = &network.populations[index]
            else {
                continue;
            };
            let (kept, section) = if let Some(part) = recorded_part {
                let mut spikes = runs.concat();
                spikes.retain(|spike| part.position(spike.neuron - neurons.start).is_some());
                (Digest::of_spikes(&spikes), Section::of_runs(&[&spikes]))
            } else {
                (digest, Section::of_runs(&runs))
            };
            activity.kept_digest = activity.kept_digest + kept;
            encoded.spikes.extend(section.map(|section| (index, section)));
        }
        let of_signals =
            network.signal_kinds().into_iter().map(|(name, bin)| SectionKind::of_signal(name, bin));
        let kinds = network.sample_names().map(|name| SectionKind::samples_of(&name)).chain(of_signals);
        for (kind, samples) in kinds.zip(&self.samples) {
            activity.kept_digest =
                activity.kept_digest + samples.iter().map(|sample| kind.digest(sample)).sum();
            encoded.samples.extend(sections(network, samples).map(|section| section.of_kind(kind)));
        }
        encoded.state =
            state_sections(&self.states).into_iter().chain(sections(network, &self.in_flight)).collect();
        encoded.inputs.extend(Section::of_inputs(&self.inputs));
        encoded.edits = EditSummary::of_all(self.inputs.iter().map(Input::edit_summary));
        encoded
    }
}

impl Piece {
    /// What its neurons have done.
    pub fn activity(&self) -> &Activity {
        &self.activity
    }

    /// The memory that it takes.
    pub fn bytes(&self) -> usize {
        let spikes = self.spikes.iter().map(|(_, section)| section);
        spikes
            .chain(&self.samples)
            .chain(&self.state)
            .chain(&self.inputs)
            .map(Section::memory_bytes)
            .sum::<u64>() as usize
    }

    /// The chunks of its state, always in the same order. Whoever sends it to another process may send these
    /// beside it, and so spare them two copies.
    pub fn state_chunks(&mut self) -> impl Iterator<Item = &mut Bytes> {
        self.state.iter_mut().map(|section| &mut section.body)
    }

    /// The same without any state, as a window needs it that is not the last.
    pub fn without_state(self) -> Self {
        Self { state: Vec::new(), ..self }
    }

    /// The same for a window of which some state may have been saved already. It can then be committed only with the next.
    pub fn giving_up_state(self) -> Self {
        Self { lacks_state: true, ..self.without_state() }
    }

    /// The same without a controller's inputs.
    pub fn without_inputs(self) -> Self {
        Self { inputs: Vec::new(), edits: None, coverage: self.coverage.without_inputs(), ..self }
    }

    /// Only its state and what its neurons did, as a fork needs it.
    pub fn only_state(self) -> Self {
        Self { step: self.step, activity: self.activity, state: self.state, ..Self::default() }
    }

    /// Adds another piece of the same window.
    pub fn merge(&mut self, other: Self) {
        self.step = self.step.max(other.step);
        self.coverage = self.coverage + other.coverage;
        self.activity += &other.activity;
        self.stretches += &other.stretches;
        self.spikes.extend(other.spikes);
        self.samples.extend(other.samples);
        self.state.extend(other.state);
        self.lacks_state |= other.lacks_state;
        self.inputs.extend(other.inputs);
        self.edits = EditSummary::of_all([self.edits, other.edits]);
    }
}

impl FromIterator<Self> for Piece {
    fn from_iter<I: IntoIterator<Item = Self>>(pieces: I) -> Self {
        let mut all = Self::default();
        pieces.into_iter().for_each(|piece| all.merge(piece));
        all
    }
}

fn in_order<E: RecordedEvent>(events: &[E]) -> Cow<'_, [E]> {
    let mut events = Cow::from(events);
    if !events.is_sorted_by_key(|event| u64::from(event.place().0) << 32 | u64::from(event.place().1)) {
        events.to_mut().sort_by_key(E::place);
    }
    events
}

/// Each population's runs among some `events`. Fresh memory for copies would take as long as the encoding.
fn by_population<'a, E: RecordedEvent>(network: &Network, mut events: &'a [E]) -> Vec<Vec<&'a [E]>> {
    let mut runs = vec![Vec::new(); network.populations.len()];
    while let Some(first) = events.first() {
        let index = network.population_of(first.place().1);
        let neurons = &network.populations[index].neurons;
        let len = 1 + events[1..].iter().take_while(|event| neurons.contains(&event.place().1)).count();
        runs[index].extend(events.split_off(..len));
    }
    runs
}

fn sections<E: RecordedEvent>(network: &Network, events: &[E]) -> impl Iterator<Item = Section> {
    Vec::from_iter(by_population(network, &in_order(events)).iter().filter_map(|runs| Section::of_runs(runs)))
        .into_iter()
}

fn state_sections(states: &[NeuronStates]) -> Vec<Section> {
    Section::of_states(&Vec::from_iter(states.iter().flat_map(|it| it.split(STATE_SECTION_BYTES))))
}
