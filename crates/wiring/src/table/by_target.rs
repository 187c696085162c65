//! The values of synapses that are all visited in every step, in columns that a program can change where they lie.
//!
//! Eight targets make a *slice*, and each has one *lane* of it. A lane has its target's synapses one below the other, by source:
//!
//! ```text
//! target    7  2  9  4  0  5  3  8      1  6
//!           ■  ■  ■  ■  ■  ■  ■  ■      ■  ■  ·  ·  ·  ·  ·  ·
//!           ■  ■  ■  ■  ■  ■  ■  ■      ■  ·  ·  ·  ·  ·  ·  ·
//!           ■  ■  ■  ·  ·  ·  ·  ·
//! ```
//!
//! Adding up the rows as vectors thus gives each target its sum in its own order. The targets are sorted by their numbers of
//! synapses, so that few slots are left empty. This is the sliced ELLPACK format of sparse matrices.

use std::borrow::Cow;
use std::cmp::Reverse;

use bytemuck::{Pod, Zeroable};
use ranvier_model::NeuronId;
use ranvier_simd::hints;

use super::SynapseTable;

/// The lanes of a slice.
pub const SLICE_LANES: usize = 8;
/// A program may run on whole groups of so many slots.
const PADDED_TO: usize = 64;

/// Which synapse is in which slot. The slots are counted row by row through all slices.
pub struct TargetOrder {
    /// In order.
    pub slices: Vec<TargetSlice>,
    /// The number of slots.
    pub len: usize,
    /// By slot, the number of its synapse or else [`Self::EMPTY`]. This and the next two are empty unless the slots were to be named.
    pub synapses: Vec<u32>,
    /// By slot, its source. An empty one has some source of its slice.
    pub sources: Vec<NeuronId>,
    /// The slot of each synapse that is not the first between its two neurons, and how many come before it. They ascend.
    pub repeats: Vec<(u32, u32)>,
    /// By the number of a synapse.
    slots: Vec<u32>,
    /// By place, the first slot of its lane and the number of its synapses.
    lanes: Vec<[u32; 2]>,
}

/// Targets whose synapses lie side by side.
#[derive(Clone, Copy)]
pub struct TargetSlice {
    /// Their places. A lane without a target repeats the first.
    pub places: [u16; SLICE_LANES],
    /// The numbers of their synapses, which descend.
    pub lens: [u32; SLICE_LANES],
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct SliceRow([f64; SLICE_LANES]);

/// A column for each value of a synapse.
pub struct TargetColumns {
    pub(super) order: TargetOrder,
    rows: Vec<SliceRow>,
    /// The length of a column.
    stride: usize,
}

impl TargetOrder {
    /// Stands in the place of a synapse's number.
    pub const EMPTY: u32 = u32::MAX;

    /// The memory that it takes for a synapse, if its slots are `named` or are not.
    pub fn bytes_each(named: bool) -> usize {
        size_of::<u32>() * if named { 3 } else { 1 }
    }

    fn new(table: &SynapseTable) -> Self {
        let mut lanes = Vec::from_iter(table.indegrees(0..table.neurons.len()).map(|len| [0, len]));
        let mut places = Vec::from_iter((0..=u16::MAX).zip(&lanes).filter(|it| it.1[1] > 0).map(|it| it.0));
        places.sort_by_key(|&place| Reverse(lanes[usize::from(place)][1]));
        let (mut slices, mut len) = (Vec::new(), 0);
        for places in places.chunks(SLICE_LANES) {
            let mut slice = TargetSlice { places: [places[0]; _], lens: [0; _] };
            for (lane, &place) in places.iter().enumerate() {
                let [first, indegree] = &mut lanes[usize::from(place)];
                (*first, slice.places[lane], slice.lens[lane]) = ((len + lane) as u32, place, *indegree);
            }
            len += SLICE_LANES * slice.lens[0] as usize;
            slices.push(slice);
        }
        assert!(len < Self::EMPTY as usize, "no thread has the time for so many synapses in each step");
        let (mut synapses, mut sources) = (vec![Self::EMPTY; len], vec![0; len]);
        let (mut next, mut slots, mut repeats) =
            (lanes.clone(), Vec::with_capacity(table.records.len()), Vec::new());
        for (source, row) in table.rows() {
            let mut last = (usize::MAX, 0);
            for synapse in row {
                let place = table.place(synapse);
                let slot = next[place][0];
                next[place][0] = slot.wrapping_add(SLICE_LANES as u32);
                (synapses[slot as usize], sources[slot as usize]) = (synapse as u32, source);
                slots.push(slot);
                last = (place, if place == last.0 { last.1 + 1 } else { 0 });
                repeats.extend((last.1 > 0).then_some((slot, last.1)));
            }
        }
        repeats.sort_unstable();
        for slot in (0..len).filter(|&slot| synapses[slot] == Self::EMPTY) {
            sources[slot] = sources[slot - slot % SLICE_LANES];
        }
        Self { slices, len, synapses, sources, repeats, slots, lanes }
    }

    /// By slot, the number of its synapse or else [`Self::EMPTY`], whether or not the slots are named.
    pub fn synapses_by_slot(&self) -> Cow<'_, [u32]> {
        if !self.synapses.is_empty() {
            return Cow::Borrowed(&self.synapses);
        }
        let mut synapses = vec![Self::EMPTY; self.len];
        (0..).zip(&self.slots).for_each(|(synapse, &slot)| synapses[slot as usize] = synapse);
        Cow::Owned(synapses)
    }

    /// The source and the number of each synapse onto a `place`, in order.
    pub fn onto(&self, place: usize) -> impl Iterator<Item = (NeuronId, usize)> {
        let [first, len] = self.lanes[place].map(|it| it as usize);
        (0..len)
            .map(move |row| first + row * SLICE_LANES)
            .map(|slot| (self.sources[slot], self.synapses[slot] as usize))
    }
}

impl TargetColumns {
    /// With the so many `values` that the records of a `table` have. An empty slot gets those of the first in its row, so that a
    /// program finds ordinary numbers there.
    pub(super) fn new(table: &SynapseTable, values: usize) -> Self {
        let order = TargetOrder::new(table);
        // Columns that lay a multiple of 4 KiB apart would get in each other's way in the cache.
        let stride = order.synapses.len().next_multiple_of(PADDED_TO) + 5 * SLICE_LANES;
        let mut columns = Self { order, rows: hints::with_huge_pages(values * stride / SLICE_LANES), stride };
        columns.resize_values(values);
        let (order, all) = columns.parts_mut();
        for (nth, column) in all.enumerate() {
            for (row, synapses) in column.chunks_mut(SLICE_LANES).zip(order.synapses.chunks(SLICE_LANES)) {
                for (value, &synapse) in row.iter_mut().zip(synapses) {
                    let synapse = if synapse == TargetOrder::EMPTY { synapses[0] } else { synapse };
                    *value = table.records.value(synapse as usize, nth);
                }
            }
        }
        columns
    }

    /// Its order, and its columns. Each has spare slots up to the next multiple of 64.
    pub fn parts_mut(&mut self) -> (&TargetOrder, impl Iterator<Item = &mut [f64]>) {
        (&self.order, bytemuck::cast_slice_mut(&mut self.rows).chunks_mut(self.stride))
    }

    pub(super) fn resize_values(&mut self, values: usize) {
        self.rows.resize(values * self.stride / SLICE_LANES, SliceRow::zeroed());
    }

    #[inline(always)]
    pub(super) fn value(&self, synapse: usize, nth: usize) -> f64 {
        bytemuck::cast_slice(&self.rows)[nth * self.stride + self.order.slots[synapse] as usize]
    }

    #[inline(always)]
    pub(super) fn set_value(&mut self, synapse: usize, nth: usize, value: f64) {
        bytemuck::cast_slice_mut(&mut self.rows)[nth * self.stride + self.order.slots[synapse] as usize] =
            value;
    }

    #[inline(never)]
    pub(super) fn gather(&self, nth: usize, synapses: &[u32], column: &mut [f64]) {
        column
            .iter_mut()
            .zip(synapses)
            .for_each(|(value, &synapse)| *value = self.value(synapse as usize, nth));
    }

    #[inline(never)]
    pub(super) fn scatter(&mut self, nth: usize, synapses: &[u32], column: &[f64]) {
        column
            .iter()
            .zip(synapses)
            .for_each(|(&value, &synapse)| self.set_value(synapse as usize, nth, value));
    }
}
