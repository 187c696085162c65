//! Packs the pieces of a machine's ranks into the parts of its share of a window.

use std::mem;

use ranvier_model::{Spike, Step};

use crate::layout::{INPUTS, SPIKES, STATE, part_name};
use crate::part::Section;
use crate::{
    Activity, Author, Coverage, EditSummary, EnclosedOutput, EncodedPart, Part, Piece, Result, RunId, Share,
    Store, StretchCounts,
};

/// Large enough that a store's latency hardly counts, and small enough that several can be on their way at once.
pub const PART_BYTES: u64 = 16 << 20;

/// Sections with fewer spikes than this are merged by population, since their headers would take too much of the file.
const FEW_SPIKES: u64 = 128;

/// Populations with fewer spikes than this share one section. Its gaps are longer, but cost less than a header for
/// each.
const STRAY_SPIKES: usize = 12;

/// Packs pieces into parts. It returns each part as soon as that is full, and so holds at most one of each
/// kind. It does no I/O.
#[derive(Debug)]
pub struct ShareBuilder {
    run: RunId,
    share: Share,
    part_bytes: u64,
    /// Each with the index of its population.
    spikes: Vec<(usize, Section)>,
    /// The sections that go into a part as they are: samples, and whatever a reopened share had enclosed.
    final_sections: Vec<Section>,
    /// The size of `spikes` and `final_sections` together.
    event_bytes: u64,
    state: Vec<Section>,
    state_bytes: u64,
    inputs: Vec<Section>,
}

impl ShareBuilder {
    /// For a member's share of the window after `start`, in parts of about `part_bytes`.
    pub fn new(run: RunId, author: Author, member: usize, start: Step, part_bytes: u64) -> Self {
        let (spikes, state, activity) = (Vec::new(), Vec::new(), Activity::default());
        let share = Share {
            author,
            member,
            start,
            end: start,
            coverage: Coverage::default(),
            spikes,
            enclosed: EnclosedOutput::default(),
            state,
            lacks_state: false,
            activity,
            stretches: StretchCounts::default(),
            inputs: Vec::new(),
            edits: None,
        };
        Self::reopen(run, share, part_bytes)
    }

    /// Lets a finished `share` take more pieces.
    pub fn reopen(run: RunId, mut share: Share, part_bytes: u64) -> Self {
        let (spikes, state, inputs) = Default::default();
        let EnclosedOutput(final_sections) = mem::take(&mut share.enclosed);
        let event_bytes = final_sections.iter().map(Section::memory_bytes).sum();
        Self { run, share, part_bytes, spikes, final_sections, event_bytes, state, state_bytes: 0, inputs }
    }

    /// Makes it the share of this `member` of a later epoch, which must [inherit](crate::LogSummary::inheritance) from this
    /// machine. Its parts keep their keys, and the last of them is given here. The inputs are dropped, since each epoch saves
    /// all of those.
    #[must_use = "the part has to be written"]
    pub fn pass_to(&mut self, author: Author, member: usize) -> Option<EncodedPart> {
        // The log tells from a window's state how old the parts of later windows can be.
        let last = self.pack_state();
        let share = &mut self.share;
        if let Author::Epoch(earlier) = mem::replace(&mut share.author, author) {
            share
                .spikes
                .iter_mut()
                .chain(&mut share.state)
                .for_each(|part| _ = part.epoch.get_or_insert(earlier));
        }
        (share.member, share.inputs, share.edits, self.inputs) = (member, Vec::new(), None, Vec::new());
        share.coverage = share.coverage.without_inputs();
        last
    }

    /// Changes the size of the parts that are still to come.
    pub fn set_part_bytes(&mut self, part_bytes: u64) {
        self.part_bytes = part_bytes;
    }

    /// Takes in a piece, and gives the parts that it fills.
    pub fn push(&mut self, piece: Piece) -> Vec<EncodedPart> {
        let mut full = Vec::new();
        self.share.end = self.share.end.max(piece.step);
        self.share.coverage = self.share.coverage + piece.coverage;
        self.share.activity += &piece.activity;
        self.share.stretches += &piece.stretches;
        let events = piece.spikes.iter().map(|(_, section)| section).chain(&piece.samples);
        self.event_bytes += events.map(Section::memory_bytes).sum::<u64>();
        self.spikes.extend(piece.spikes);
        self.final_sections.extend(piece.samples);
        if self.event_bytes >= self.part_bytes {
            full.extend(self.pack_events());
        }
        self.share.lacks_state |= piece.lacks_state;
        for section in piece.state {
            self.state_bytes += section.memory_bytes();
            self.state.push(section);
            if self.state_bytes >= self.part_bytes {
                full.extend(self.pack_state());
            }
        }
        self.share.edits = EditSummary::of_all([self.share.edits, piece.edits]);
        self.inputs.extend(piece.inputs);
        if self.inputs.iter().map(Section::memory_bytes).sum::<u64>() >= self.part_bytes {
            full.extend(self.pack_inputs());
        }
        full
    }

    /// The counts of all pieces so far.
    pub fn stretches(&self) -> &StretchCounts {
        &self.share.stretches
    }

    /// The share as it is now, without its state, and the parts that have yet to be written for that. It encloses its last spikes
    /// and samples if they take no more than `most_bytes`. It keeps those too, and takes more pieces afterwards.
    pub fn so_far(&mut self, most_bytes: u64) -> (Share, Vec<EncodedPart>) {
        let (mut enclosed, mut last) = (EnclosedOutput(self.take_events()), Vec::new());
        if enclosed.bytes() > most_bytes {
            last.extend(self.pack(SPIKES, mem::take(&mut enclosed.0), |share| &mut share.spikes));
        }
        self.final_sections.clone_from(&enclosed.0);
        self.event_bytes = enclosed.0.iter().map(Section::memory_bytes).sum();
        last.extend(self.pack_inputs());
        (Share { enclosed, state: Vec::new(), lacks_state: true, ..self.share.clone() }, last)
    }

    /// Returns the share and its last parts. The share may be announced only once all its parts are written.
    pub fn finish(mut self) -> (Share, Vec<EncodedPart>) {
        let last =
            self.pack_events().into_iter().chain(self.pack_state()).chain(self.pack_inputs()).collect();
        (self.share, last)
    }

    /// The same, but the share encloses its last spikes and samples if they take no more than `most_bytes`.
    pub fn finish_enclosing(mut self, most_bytes: u64) -> (Share, Vec<EncodedPart>) {
        let events = EnclosedOutput(self.take_events());
        if events.bytes() <= most_bytes {
            self.share.enclosed = events;
        } else {
            self.final_sections = events.0;
        }
        self.finish()
    }

    fn take_events(&mut self) -> Vec<Section> {
        let mut sections = compact(mem::take(&mut self.spikes));
        sections.append(&mut self.final_sections);
        self.event_bytes = 0;
        sections
    }

    fn pack_events(&mut self) -> Option<EncodedPart> {
        let sections = self.take_events();
        self.pack(SPIKES, sections, |share| &mut share.spikes)
    }

    fn pack_state(&mut self) -> Option<EncodedPart> {
        let sections = mem::take(&mut self.state);
        self.state_bytes = 0;
        self.pack(STATE, sections, |share| &mut share.state)
    }

    fn pack_inputs(&mut self) -> Option<EncodedPart> {
        let sections = mem::take(&mut self.inputs);
        self.pack(INPUTS, sections, |share| &mut share.inputs)
    }

    /// Makes the next of the share's `parts` in a `folder`, unless there are no sections.
    fn pack(
        &mut self,
        folder: &str,
        sections: Vec<Section>,
        parts: fn(&mut Share) -> &mut Vec<Part>,
    ) -> Option<EncodedPart> {
        let Share { author, member, end, .. } = self.share;
        let parts = parts(&mut self.share);
        let part = EncodedPart::new(folder, author, part_name(self.run, end, member, parts.len()), sections)?;
        parts.push(part.description.clone());
        Some(part)
    }
}

impl Share {
    /// One share for this window and the `next`, with the state of the latter.
    pub fn followed_by(mut self, next: &Self) -> Self {
        self.spikes.extend_from_slice(&next.spikes);
        self.enclosed.0.extend_from_slice(&next.enclosed.0);
        self.inputs.extend_from_slice(&next.inputs);
        self.coverage = self.coverage + next.coverage;
        self.activity += &next.activity;
        self.stretches += &next.stretches;
        let edits = EditSummary::of_all([self.edits, next.edits]);
        Self { end: next.end, state: next.state.clone(), lacks_state: next.lacks_state, edits, ..self }
    }
}

impl Store {
    /// Writes a whole share, one part after the other.
    pub async fn save(
        &self,
        mut builder: ShareBuilder,
        pieces: impl IntoIterator<Item = Piece>,
    ) -> Result<Share> {
        for piece in pieces {
            for part in builder.push(piece) {
                self.write(&part).await?;
            }
        }
        let (share, last_parts) = builder.finish();
        for part in last_parts {
            self.write(&part).await?;
        }
        Ok(share)
    }
}

/// Recodes each population's tiny sections as one. That keeps the files of a thousand ranks as small as those of
/// one, for a bounded amount of work a section.
fn compact(spikes: Vec<(usize, Section)>) -> Vec<Section> {
    let (mut tiny, large): (Vec<_>, Vec<_>) =
        spikes.into_iter().partition(|(_, section)| section.header.events < FEW_SPIKES);
    tiny.sort_by_key(|(population, _)| *population);
    let mut sections: Vec<_> = large.into_iter().map(|(_, section)| section).collect();
    let mut strays = Vec::new();
    for population in tiny.chunk_by(|(a, _), (b, _)| a == b) {
        let mut spikes: Vec<Spike> =
            population.iter().flat_map(|(_, section)| section.clone().into_events()).collect();
        if spikes.len() < STRAY_SPIKES {
            strays.append(&mut spikes);
        }
        sections.extend(Section::of_events(&mut spikes));
    }
    sections.extend(Section::of_events(&mut strays));
    sections
}
