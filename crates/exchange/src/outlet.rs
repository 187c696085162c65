//! The sending end of a channel, and the frames that it fills.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::{Bytes, BytesMut};
use ranvier_model::{NeuronId, Spike, Step};
use ranvier_plan::{Outbound, Rank};

use crate::source::BatchSource;
use crate::wire::{self, BatchHeader, FrameReader, Item, MAX_GROUP_SPIKES, MAX_NUMBER_BYTES, SpikeGroup};
use crate::{MAX_FRAME_BYTES, PaceReport};

/// A frame of this length is closed: the largest group and the numbers around it still just fit.
const FULL_FRAME_BYTES: usize = MAX_FRAME_BYTES - (MAX_GROUP_SPIKES + 16) * MAX_NUMBER_BYTES;
/// Short frames share an allocation of this size.
const ARENA_BYTES: usize = 4 << 10;

pub struct Outlet {
    pub route: Outbound,
    /// Indices of what it merges.
    pub sources: Vec<usize>,
    /// What its last batch promised.
    pub sent: Option<Step>,
    /// The next batch goes when all sources are complete through this step.
    due: Step,
    /// How many of them are not. Counting spares a hub from asking every source at every arrival.
    lagging: usize,
    sequence: u8,
    filter: NeuronFilter,
}

/// Working space for encoding a part of a group.
#[derive(Default)]
struct NeuronFilter {
    spikes: Vec<Spike>,
    gaps: Vec<u8>,
    payloads: Vec<u8>,
}

impl NeuronFilter {
    /// What is left of a group of a `population`, and of its `gaps` and payloads, in some ascending ranges.
    fn pass(
        &mut self,
        group: SpikeGroup,
        gaps: &[u8],
        population: &Range<NeuronId>,
        wanted: &[Range<NeuronId>],
    ) -> (SpikeGroup, &[u8]) {
        self.spikes.clear();
        self.gaps.clear();
        self.payloads.clear();
        let mut reader = FrameReader(gaps);
        reader.gaps(&group, population, &mut self.spikes).expect("its source has encoded them");
        let mut payloads = reader.0.chunks((reader.0.len() / self.spikes.len()).max(1));
        self.spikes.retain(|spike| {
            let next = wanted.get(wanted.partition_point(|it| it.end <= spike.neuron));
            let is_wanted = next.is_some_and(|it| it.start <= spike.neuron);
            self.payloads.extend_from_slice(payloads.next().filter(|_| is_wanted).unwrap_or_default());
            is_wanted
        });
        wire::write_gaps(&mut self.gaps, population.start, &self.spikes);
        self.gaps.extend_from_slice(&self.payloads);
        (SpikeGroup { spikes: self.spikes.len() as u32, ..group }, &self.gaps)
    }
}

impl Outlet {
    /// The rank's own spikes are the source numbered `own`.
    pub fn new(route: Outbound, own: usize, start: Step) -> Self {
        let sources: Vec<usize> = route.merges.iter().copied().chain(route.own.then_some(own)).collect();
        Self {
            route,
            sent: None,
            due: start,
            lagging: sources.len(),
            sources,
            sequence: 0,
            filter: NeuronFilter::default(),
        }
    }

    /// Notes that a source has moved on, and says whether that made a batch ready.
    pub fn source_advanced(&mut self, from: Option<Step>, to: Step) -> bool {
        let arrived = from < Some(self.due) && self.due <= to;
        self.lagging -= usize::from(arrived);
        arrived && self.is_ready()
    }

    /// Has its next batch go as soon as all sources are complete through `step`, and says whether they are.
    pub fn hurry(&mut self, step: Step, sources: &[BatchSource]) -> bool {
        if self.sent >= Some(step) || self.due <= step {
            return false;
        }
        self.due = step;
        self.lagging = self.sources.iter().filter(|&&index| sources[index].through < Some(step)).count();
        self.is_ready()
    }

    pub fn is_ready(&self) -> bool {
        self.lagging == 0 && self.sent < Some(self.due)
    }

    /// Writes all that is complete and unsent as one batch.
    pub fn write_batch(
        &mut self,
        sources: &[BatchSource],
        populations: &[Range<NeuronId>],
        frames: &mut Frames,
    ) {
        let merged = self.sources.iter().map(|&index| &sources[index]);
        let Some(through) = merged.clone().map(|source| source.through).min().flatten() else { return };
        let mut header = BatchHeader { channel: self.route.channel, sequence: self.sequence, through };
        if frames.is_full() {
            frames.close(self.route.to);
        }
        header.write(&mut frames.open);
        for source in merged.clone() {
            for (group, gaps) in source.groups(self.sent, through) {
                if !self.route.populations.contains(group.population as usize) {
                    continue;
                }
                let (group, gaps) = match &self.route.neurons {
                    Some(wanted) => {
                        self.filter.pass(group, gaps, &populations[group.population as usize], wanted)
                    }
                    None => (group, gaps),
                };
                if group.spikes == 0 {
                    continue;
                }
                if frames.is_full() {
                    Item::Continued.write(&header, &mut frames.open);
                    frames.close(self.route.to);
                    header.sequence = header.sequence.wrapping_add(1);
                    header.write(&mut frames.open);
                }
                Item::SpikeGroup(group).write(&header, &mut frames.open);
                frames.open.extend_from_slice(gaps);
            }
        }
        Item::Complete.write(&header, &mut frames.open);
        self.sequence = header.sequence.wrapping_add(1);
        self.sent = Some(through);
        self.due = multiple_after(through, self.route.period);
        self.lagging = merged.filter(|source| source.through < Some(self.due)).count();
    }
}

/// The first multiple of `period` after `step`.
pub fn multiple_after(step: Step, period: Step) -> Step {
    (step - step % period).saturating_add(period)
}

/// Closed frames are cut from one arena, whose memory comes back once they are dropped.
#[derive(Default)]
pub struct Frames {
    open: Vec<u8>,
    arena: BytesMut,
    pub closed: VecDeque<(Rank, Bytes)>,
}

impl Frames {
    pub fn push_report(&mut self, to: Rank, report: PaceReport) {
        report.write(&mut self.open);
        self.close(to);
    }

    pub fn close(&mut self, to: Rank) {
        if !self.open.is_empty() {
            if self.arena.capacity() < self.open.len() {
                self.arena.reserve(self.open.len().max(ARENA_BYTES));
            }
            self.arena.extend_from_slice(&self.open);
            self.open.clear();
            self.closed.push_back((to, self.arena.split().freeze()));
        }
    }

    fn is_full(&self) -> bool {
        self.open.len() >= FULL_FRAME_BYTES
    }
}
