//! The rows that some spikes reach, on their way from memory into batches and back.

use std::ops::Range;

use fearless_simd::prelude::*;
use fearless_simd::u32x16;
use ranvier_model::Step;
use ranvier_plasticity::SLOTS;
use ranvier_simd::{Aligned, LANES};
use ranvier_wiring::SynapseTable;

use super::presynaptic::PresynapticSpike;

/// The most synapses in a batch. Kernels write whole vectors, so its columns have some slots to spare.
pub const BATCH: usize = SLOTS - 2 * LANES;
/// It has fewer if their records would take more than about this, and so not stay in the first cache.
const BATCH_BYTES: usize = 16 << 10;

/// Parts that have fewer synapses than this on average end after an unforeseeable number of vectors, which costs more than it saves.
const LONG_PART: usize = 16;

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

impl RowPart {
    /// The numbers of its synapses.
    #[inline(always)]
    pub fn synapses(&self) -> Range<usize> {
        self.first as usize..self.first as usize + self.len as usize
    }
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
}

/// The [word](ranvier_wiring::SynapseRecords::delay_mask) of the synapse in each slot, which has its target's place and its delay.
pub struct Words {
    pub all: Column<u32>,
    least_delay: Step,
    delay_mask: u32,
}

impl Rows {
    /// Finds the rows of these `spikes`, which are in order of their steps.
    pub fn find(&mut self, table: &SynapseTable, spikes: &[PresynapticSpike]) {
        table.prefetch_index(spikes.iter().map(|spike| spike.source));
        // No branch depends on what this loop reads, so its misses overlap.
        self.whole.resize(self.whole.len().max(spikes.len()), RowPart { first: 0, len: 0, spike: 0 });
        let (mut count, mut synapses) = (0, 0);
        for (nth, spike) in (0..).zip(spikes) {
            let row = table.row(spike.source);
            self.whole[count] =
                RowPart { first: row.start as u32, len: (row.end - row.start) as u32, spike: nth };
            count += usize::from(row.start != row.end);
            synapses += row.end - row.start;
        }
        self.clear(table);
        // A small batch takes more than its share of the time, so all are about equally long.
        self.batch_len = synapses
            .div_ceil(synapses.div_ceil(self.batch_len).max(1))
            .next_multiple_of(ranvier_equations::LANES)
            .min(self.batch_len);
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

    /// Takes these `runs` of synapses for its rows. Each belongs to the spike with its own index.
    pub fn cover(&mut self, table: &SynapseTable, runs: impl IntoIterator<Item = Range<usize>>) {
        self.clear(table);
        for (spike, run) in (0..).zip(runs) {
            self.add(RowPart { first: run.start as u32, len: run.len() as u32, spike });
        }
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

impl Default for Words {
    fn default() -> Self {
        Self { all: column(), least_delay: 0, delay_mask: 0 }
    }
}

impl Words {
    /// Call when the first `len` have been read from a `table`.
    pub fn finish(&mut self, table: &SynapseTable, len: usize) {
        (self.least_delay, self.delay_mask) = (table.least_delay, table.records.delay_mask());
        self.all[len..][..LANES].fill(0);
    }

    /// The place of the target of the synapse in a `slot`.
    #[inline(always)]
    pub fn place(&self, slot: usize) -> usize {
        self.all[slot] as usize >> 16
    }

    /// The delay of that synapse.
    #[inline(always)]
    pub fn delay(&self, slot: usize) -> Step {
        (self.all[slot] & self.delay_mask) + self.least_delay
    }

    /// The delays in a vector of `words`.
    #[inline(always)]
    pub fn delays<S: Simd, V: SimdInt<S, Element = u32>>(&self, words: V) -> V {
        (words & self.delay_mask) + self.least_delay
    }
}

impl Default for Slots {
    fn default() -> Self {
        Self { len: 0, parts: Vec::new(), numbers: column() }
    }
}

impl Slots {
    /// Gives the slots to the synapses of some `parts`, in order. For each vector of slots, `fill` gets the first and the spike.
    /// The last vector of a part reaches into the next part, or into the spare slots.
    #[inline(always)]
    pub fn assign<S: Simd>(&mut self, simd: S, parts: &[RowPart], fill: impl FnMut(usize, usize)) {
        self.take(parts);
        self.fill::<S, u32x16<S>, true, _>(simd, |spike| spike, fill);
    }

    /// The first half of that.
    #[inline(always)]
    pub fn take(&mut self, parts: &[RowPart]) {
        parts.clone_into(&mut self.parts);
        self.len = parts.iter().map(|part| part.len as usize).sum();
    }

    /// The second half, for vectors of the type `V`. `fill` gets what is needed `of_spike`. Unless they are `NUMBERED`, nobody may ask
    /// for the numbers of the slots' synapses.
    #[inline(always)]
    pub fn fill<S: Simd, V: SimdInt<S, Element = u32>, const NUMBERED: bool, T: Copy>(
        &mut self,
        simd: S,
        of_spike: impl Fn(usize) -> T,
        mut fill: impl FnMut(usize, T),
    ) {
        let (mut len, lanes) = (0, V::from_fn(simd, |lane| lane as u32));
        for part in &self.parts {
            let (mut at, mut numbers, values) = (len, lanes + part.first, of_spike(part.spike as usize));
            len = (len + part.len as usize).min(BATCH);
            while at < len {
                if NUMBERED {
                    numbers.store_slice(&mut self.numbers[at..at + V::LEN]);
                }
                fill(at, values);
                (at, numbers) = (at + V::LEN, numbers + V::LEN as u32);
            }
        }
        // The spare slots of the last vector are read too.
        let first = self.numbers[0];
        self.numbers[len..len + LANES].fill(first);
    }

    /// Whether its parts are so long that they are quicker to copy whole than synapse by synapse.
    pub fn has_long_parts(&self) -> bool {
        self.len >= LONG_PART * self.parts.len()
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

    /// The same, four at a time. The first slot's number fills up the last four.
    #[inline(always)]
    pub fn in_fours(&self) -> &[[u32; 4]] {
        self.numbers[..self.len + 3].as_chunks().0
    }

    #[inline(always)]
    pub fn number(&self, slot: usize) -> u32 {
        self.numbers[slot]
    }
}
