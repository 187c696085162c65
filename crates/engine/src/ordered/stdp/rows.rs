//! The rows that some spikes reach, on their way from memory into batches and back.
//!
//! Rows lie at random in far more memory than any cache holds. All cache lines of a batch are asked for in one burst, just
//! before they are read. To spread that over the batch before is slower, since each miss holds up the loads that follow it.

use std::ops::Range;

use fearless_simd::prelude::*;
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::hints::Burst;
use ranvier_simd::{self as simd, Aligned, LANES};
use ranvier_wiring::{SynapseRecords, SynapseTable};

use super::presynaptic::PresynapticSpike;

/// The most synapses in a batch. Kernels write whole vectors, so its columns have some slots to spare.
pub const BATCH: usize = SLOTS - 2 * LANES;
/// It has fewer if their records would take more than about this, and so not stay in the first cache.
const BATCH_BYTES: usize = 16 << 10;

/// An item for each slot of a batch.
pub type Column<T> = Aligned<[T; SLOTS]>;

pub fn column<T: Copy + Default>() -> Column<T> {
    Aligned([T::default(); _])
}

/// Consecutive synapses of one row, which are in one batch.
#[derive(Clone, Copy)]
pub struct RowPart {
    pub first: u32,
    pub len: u32,
    /// An index into the spikes.
    pub spike: u32,
}

/// The rows of some spikes, cut into batches.
#[derive(Default)]
pub struct Rows {
    /// Before they are cut.
    whole: Vec<RowPart>,
    parts: Vec<RowPart>,
    /// Where each batch begins in the `parts`, and where the last ends.
    cuts: Vec<usize>,
    /// The slots that the last batch has left.
    room: usize,
    /// Those that a new one has.
    batch_len: usize,
}

/// Which synapses are in the slots of a batch.
pub struct Slots {
    pub len: usize,
    pub parts: Vec<RowPart>,
    /// Their numbers.
    numbers: Column<u32>,
    burst: Burst,
}

impl Rows {
    /// Finds the rows of these `spikes`, which are in order of their steps.
    pub fn find(&mut self, table: &SynapseTable, spikes: &[PresynapticSpike]) {
        self.clear(table);
        spikes.iter().for_each(|spike| table.prefetch_row(spike.source));
        // No branch depends on what this loop reads, so its misses overlap.
        self.whole.resize(spikes.len() + 1, RowPart { first: 0, len: 0, spike: 0 });
        let mut count = 0;
        for (nth, spike) in (0..).zip(spikes) {
            let row = table.row(spike.source);
            self.whole[count] =
                RowPart { first: row.start as u32, len: (row.end - row.start) as u32, spike: nth };
            count += usize::from(row.start != row.end);
        }
        let mut first_step = Step::MAX;
        for nth in 0..count {
            let (row, batches) = (self.whole[nth], self.cuts.len());
            let spike = &spikes[row.spike as usize];
            // A synapse must not be in a batch twice.
            if spike.previous.step >= first_step {
                self.room = 0;
            }
            self.add(row);
            first_step = if self.cuts.len() > batches { spike.step } else { first_step };
        }
        self.cuts.push(self.parts.len());
    }

    /// Takes these `runs` of synapses for its rows.
    pub fn cover(&mut self, table: &SynapseTable, runs: &[Range<usize>]) {
        self.clear(table);
        runs.iter()
            .for_each(|run| self.add(RowPart { first: run.start as u32, len: run.len() as u32, spike: 0 }));
        self.cuts.push(self.parts.len());
    }

    /// The parts of each batch.
    pub fn batches(&self) -> impl Iterator<Item = &[RowPart]> {
        self.cuts.windows(2).map(|cuts| &self.parts[cuts[0]..cuts[1]])
    }

    fn clear(&mut self, table: &SynapseTable) {
        self.batch_len = (BATCH_BYTES / table.records.bytes_each() + 1)
            .next_multiple_of(ranvier_equations::LANES)
            .min(BATCH);
        self.parts.clear();
        self.cuts.clear();
        self.room = 0;
    }

    #[inline(always)]
    fn add(&mut self, mut row: RowPart) {
        while row.len > 0 {
            if self.room == 0 {
                self.cuts.push(self.parts.len());
                self.room = self.batch_len;
            }
            let len = row.len.min(self.room as u32);
            self.parts.push(RowPart { len, ..row });
            (row.first, row.len, self.room) = (row.first + len, row.len - len, self.room - len as usize);
        }
    }
}

impl Default for Slots {
    fn default() -> Self {
        Self { len: 0, parts: Vec::new(), numbers: column(), burst: Burst::default() }
    }
}

impl Slots {
    /// Gives the slots to the synapses of some `parts`, in order, and asks for their `records`. For each vector of slots, `fill` gets the first and the spike.
    /// The last vector of a part reaches into the next part, or into the spare slots.
    #[inline(always)]
    pub fn assign<S: Simd>(
        &mut self,
        simd: S,
        records: &SynapseRecords,
        parts: &[RowPart],
        mut fill: impl FnMut(usize, usize),
    ) {
        records.prefetch(
            parts.iter().map(|it| it.first as usize..it.first as usize + it.len as usize),
            &mut self.burst,
        );
        parts.clone_into(&mut self.parts);
        let mut len = 0;
        for part in parts {
            let (mut at, mut numbers) = (len, simd::lane_numbers(simd) + part.first);
            len = (len + part.len as usize).min(BATCH);
            while at < len {
                simd::store(numbers, &mut self.numbers[..], at);
                fill(at, part.spike as usize);
                (at, numbers) = (at + LANES, numbers + LANES as u32);
            }
        }
        // The spare slots of the last vector are read too.
        let first = self.numbers[0];
        self.numbers[len..len + LANES].fill(first);
        self.len = len;
    }

    /// Each part, with its slots.
    pub fn by_part(&self) -> impl Iterator<Item = (&RowPart, Range<usize>)> {
        self.parts.iter().scan(0, |end, part| {
            let start = std::mem::replace(end, *end + part.len as usize);
            Some((part, start..*end))
        })
    }

    /// The number of the synapse in each slot.
    #[inline(always)]
    pub fn numbers(&self) -> &[u32] {
        &self.numbers[..self.len]
    }

    #[inline(always)]
    pub fn number(&self, slot: usize) -> u32 {
        self.numbers[slot]
    }
}
