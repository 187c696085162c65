//! All that is kept of one synapse, side by side. A short row then costs one or two cache lines.
//!
//! ```text
//! extra delay, unless all have the same    place    value 0, 1, ...
//! 2 bytes                                  2        8 each
//! ```

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use fearless_simd::Simd;
use ranvier_model::Step;
use ranvier_simd::hints::{self, Prefetcher};
use ranvier_simd::{records, transposed, unrolled};

use super::by_target::{TargetColumns, TargetOrder};

const VALUE: usize = size_of::<f64>();
/// A synapse's *word* has its place in the high half, and its extra delay or else the end of the record before in the low one.
const WORD: usize = size_of::<u32>();
/// The size of a record with one value, with and without an extra delay.
const LONG: usize = WORD + VALUE;
const SHORT: usize = WORD / 2 + VALUE;

/// A weight, with the place of its target. That is also the record of a synapse with one value and no extra delay.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct PlacedWeight([u8; WORD / 2], [u8; VALUE]);

impl PlacedWeight {
    /// Puts the two together.
    #[inline(always)]
    pub fn new(place: u16, weight: f64) -> Self {
        Self(place.to_le_bytes(), weight.to_ne_bytes())
    }

    /// The first of them.
    #[inline(always)]
    pub fn place(&self) -> usize {
        u16::from_le_bytes(self.0).into()
    }

    /// The second.
    #[inline(always)]
    pub fn weight(&self) -> f64 {
        f64::from_ne_bytes(self.1)
    }
}

/// A record for each synapse of a table. Its value 0 begins as its weight, and any others as 0.
pub struct SynapseRecords {
    /// They begin with the whole word of the first synapse.
    bytes: Vec<u8>,
    len: usize,
    /// It has no more bits than a synapse's number, so that their product is known not to overflow.
    bytes_each: u32,
    /// If there are such columns, they have the values, and a record is only a word.
    by_target: Option<Box<TargetColumns>>,
}

impl SynapseRecords {
    /// So many consecutive values are moved together.
    pub const GROUP: usize = 4;

    /// None yet, with `room` for so many that each have so many `values`.
    pub(super) fn new(values: usize, has_one_delay: bool, room: usize) -> Self {
        let bytes_each = values * VALUE + if has_one_delay { WORD / 2 } else { WORD };
        Self {
            bytes: hints::with_huge_pages(room * bytes_each + WORD),
            len: 0,
            bytes_each: bytes_each as u32,
            by_target: None,
        }
    }

    /// Adds synapses with these `words`, each a place and perhaps an extra delay, and these `weights`.
    pub(super) fn extend<const N: usize>(&mut self, words: &[[u16; N]], weights: impl Iterator<Item = f64>) {
        let start = self.start(self.len) + WORD - 2 * N;
        self.len += words.len();
        self.bytes.resize(self.start(self.len) + WORD, 0);
        let records = self.bytes[start..].chunks_exact_mut(self.bytes_each as usize);
        for ((record, words), weight) in records.zip(words).zip(weights) {
            let place_last: [_; N] = std::array::from_fn(|nth| words[N - 1 - nth].to_le_bytes());
            record[..2 * N].copy_from_slice(place_last.as_flattened());
            record[2 * N..2 * N + VALUE].copy_from_slice(&weight.to_ne_bytes());
        }
    }

    /// Gives up what it has grown by in vain, beyond `room` for so many.
    pub(super) fn shrink_to(&mut self, room: usize) {
        self.bytes.shrink_to(self.start(room) + WORD);
    }

    /// Gives each record so many `values`. It keeps those that it has room for, and any new ones are 0.
    pub fn resize_values(&mut self, values: usize) {
        if let Some(columns) = &mut self.by_target {
            return columns.resize_values(values);
        }
        let (old, head) = (self.bytes_each as usize, self.bytes_each as usize % VALUE);
        if old != head + values * VALUE {
            let mut resized = Self::new(values, head < WORD, self.len);
            let new = resized.bytes_each as usize;
            resized.bytes.resize(self.len * new + WORD, 0);
            // A table without synapses has no bytes yet.
            self.bytes.resize(self.len * old + WORD, 0);
            let records = resized.bytes[WORD - head..]
                .chunks_exact_mut(new)
                .zip(self.bytes[WORD - head..].chunks_exact(old));
            records.for_each(|(to, from)| to[..new.min(old)].copy_from_slice(&from[..new.min(old)]));
            *self = Self { len: self.len, ..resized };
        }
    }

    /// Leaves its values to some `columns` that have a copy of them.
    pub(super) fn move_values_to(&mut self, columns: TargetColumns) {
        self.resize_values(0);
        self.by_target = Some(columns.into());
    }

    /// The order of its values, if they lie in columns by target.
    #[inline(always)]
    pub fn by_target(&self) -> Option<&TargetOrder> {
        self.by_target.as_ref().map(|it| &it.order)
    }

    /// Those columns.
    pub fn by_target_mut(&mut self) -> Option<&mut TargetColumns> {
        self.by_target.as_deref_mut()
    }

    /// Whether each record has just one value.
    #[inline(always)]
    pub fn has_one_value(&self) -> bool {
        (SHORT..=LONG).contains(&self.bytes_each())
    }

    /// The number of synapses.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The size of one record.
    pub fn bytes_each(&self) -> usize {
        self.bytes_each as usize
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// The place of a synapse's target.
    #[inline(always)]
    pub fn place(&self, synapse: usize) -> usize {
        u16::from_le_bytes(read(&self.bytes, self.start(synapse) + WORD / 2)).into()
    }

    /// By how many steps a synapse's delay is longer than the shortest.
    #[inline(always)]
    pub fn extra_delay(&self, synapse: usize) -> Step {
        Step::from(u16::from_le_bytes(read(&self.bytes, self.start(synapse)))) & self.delay_mask()
    }

    /// The `nth` value of a synapse.
    #[inline(always)]
    pub fn value(&self, synapse: usize, nth: usize) -> f64 {
        match &self.by_target {
            Some(columns) => columns.value(synapse, nth),
            None => f64::from_ne_bytes(read(&self.bytes, self.start(synapse) + offset(nth))),
        }
    }

    /// Sets it.
    #[inline(always)]
    pub fn set_value(&mut self, synapse: usize, nth: usize, value: f64) {
        if let Some(columns) = &mut self.by_target {
            return columns.set_value(synapse, nth, value);
        }
        let at = self.start(synapse) + offset(nth);
        self.bytes[at..at + VALUE].copy_from_slice(&value.to_ne_bytes());
    }

    /// The bits of a synapse's *word* that are its extra delay. The high half is its place.
    #[inline(always)]
    pub fn delay_mask(&self) -> u32 {
        if self.bytes_each as usize % VALUE == WORD { 0xffff } else { 0 }
    }

    /// The [word](Self::delay_mask) of a synapse.
    #[inline(always)]
    pub fn word(&self, synapse: usize) -> u32 {
        u32::from_le_bytes(read(&self.bytes, self.start(synapse)))
    }

    /// Gives that and the synapse's `nth` value, which must lie in its record.
    #[inline(always)]
    pub fn words_with(&self, nth: usize) -> impl Fn(u32) -> (u32, f64) + Copy {
        let (bytes, bytes_each) = (&self.bytes[..], self.bytes_each as usize);
        #[inline(always)]
        move |synapse| {
            let (start, offset) = (synapse as usize * bytes_each, offset(usize::from(nth as u16)));
            let head = &bytes[start..start + offset + VALUE];
            (u32::from_le_bytes(read(head, 0)), f64::from_ne_bytes(read(head, offset)))
        }
    }

    /// Copies the `nth` value of each of some `synapses` to a `column`.
    #[inline(never)]
    pub fn gather(&self, nth: usize, synapses: &[u32], column: &mut [f64]) {
        if let Some(columns) = &self.by_target {
            return columns.gather(nth, synapses, column);
        }
        let (bytes, bytes_each) = (&self.bytes[offset(nth)..], self.bytes_each as usize);
        for (value, &synapse) in column.iter_mut().zip(synapses) {
            *value = f64::from_ne_bytes(read(bytes, synapse as usize * bytes_each));
        }
    }

    /// Copies them back.
    #[inline(never)]
    pub fn scatter(&mut self, nth: usize, synapses: &[u32], column: &[f64]) {
        if let Some(columns) = &mut self.by_target {
            return columns.scatter(nth, synapses, column);
        }
        let (bytes, bytes_each) = (&mut self.bytes[offset(nth)..], self.bytes_each as usize);
        for (value, &synapse) in column.iter().zip(synapses) {
            let at = synapse as usize * bytes_each;
            bytes[at..at + VALUE].copy_from_slice(&value.to_ne_bytes());
        }
    }

    /// As [`Self::gather`], for the values from the `nth` on. The `synapses` come four at a time, and may be repeated.
    #[inline(always)]
    pub fn gather_group<S: Simd>(
        &self,
        simd: S,
        nth: usize,
        synapses: &[[u32; 4]],
        columns: [&mut [f64]; Self::GROUP],
    ) {
        if let Some(own) = &self.by_target {
            return (nth..).zip(columns).for_each(|(nth, it)| own.gather(nth, synapses.as_flattened(), it));
        }
        let (bytes, bytes_each) = (&self.bytes[offset(nth)..], self.bytes_each as usize);
        let columns = columns.map(|column| &mut column.as_chunks_mut().0[..synapses.len()]);
        for (at, synapses) in synapses.iter().enumerate() {
            let group = |synapse: u32| {
                bytemuck::cast(read::<{ Self::GROUP * VALUE }>(bytes, synapse as usize * bytes_each))
            };
            let values = transposed(simd, unrolled!(for nth in [0, 1, 2, 3] group(synapses[nth])));
            unrolled!(for nth in [0, 1, 2, 3] columns[nth][at] = values[nth]);
        }
    }

    /// Copies them back.
    #[inline(always)]
    pub fn scatter_group<S: Simd>(
        &mut self,
        simd: S,
        nth: usize,
        synapses: &[[u32; 4]],
        columns: [&[f64]; Self::GROUP],
    ) {
        if let Some(own) = &mut self.by_target {
            return (nth..).zip(columns).for_each(|(nth, it)| own.scatter(nth, synapses.as_flattened(), it));
        }
        let (bytes, bytes_each) = (&mut self.bytes[offset(nth)..], self.bytes_each as usize);
        let columns = columns.map(|column| &column.as_chunks().0[..synapses.len()]);
        for (at, synapses) in synapses.iter().enumerate() {
            let groups = transposed(simd, unrolled!(for nth in [0, 1, 2, 3] columns[nth][at]));
            // Of a synapse that is repeated, the first values count.
            unrolled!(for nth in [3, 2, 1, 0] {
                let start = synapses[nth] as usize * bytes_each;
                bytes[start..start + Self::GROUP * VALUE].copy_from_slice(bytemuck::bytes_of(&groups[nth]));
            });
        }
    }

    /// Asks for the cache lines that hold some `runs` of synapses.
    #[inline(always)]
    pub fn prefetch(&self, runs: impl Iterator<Item = Range<usize>>) {
        let overlap = WORD - self.bytes_each as usize % VALUE;
        hints::prefetch_spans(
            &self.bytes,
            runs.map(|run| self.start(run.start)..self.start(run.end) + overlap),
        );
    }

    /// For a pass that has come to a `synapse`, and has so many other misses that the CPU does not fetch the records by itself.
    #[inline(always)]
    pub(super) fn prefetch_ahead(&self, synapse: usize) {
        const BYTES_AHEAD: usize = 2048;
        hints::prefetch(&self.bytes, self.start(synapse) + BYTES_AHEAD);
    }

    /// It will fetch the records of a `run` of synapses.
    pub fn prefetcher(&self, run: Range<usize>) -> Prefetcher {
        Prefetcher::new(&self.bytes[self.start(run.start)..self.start(run.end)])
    }

    /// The records of a `run` of synapses, if they have that form.
    #[inline(always)]
    pub fn placed_weights(&self, run: Range<usize>) -> Option<&[PlacedWeight]> {
        (self.bytes_each() == SHORT)
            .then(|| &bytemuck::cast_slice(&self.bytes[WORD / 2..][..self.start(run.end)])[run.start..])
    }

    /// Copies the [words](Self::delay_mask) and the first values of some `runs` of synapses to two columns, end to end.
    /// Each record must have only that value. This is quicker than to read synapses by their numbers, unless the runs are short.
    #[inline(always)]
    pub fn read_runs<S: Simd>(
        &self,
        simd: S,
        runs: impl Iterator<Item = Range<usize>>,
        words: &mut [u32],
        values: &mut [f64],
    ) {
        let (bytes_each, mut end) = (self.bytes_each(), 0);
        for run in runs {
            let slots = end..end + run.len();
            end = slots.end;
            let bytes = &self.bytes[self.start(run.start)..self.start(run.end - 1) + WORD + VALUE];
            match bytes_each {
                LONG => {
                    records::unpack::<S, LONG>(simd, bytes, &mut words[slots.clone()], &mut values[slots])
                }
                _ => records::unpack::<S, SHORT>(simd, bytes, &mut words[slots.clone()], &mut values[slots]),
            }
        }
    }

    /// Copies those `values` back.
    #[inline(never)]
    pub fn write_runs(&mut self, runs: impl Iterator<Item = Range<usize>>, mut values: &[f64]) {
        for run in runs {
            let own;
            (own, values) = values.split_at(run.len());
            let bytes = self.start(run.start)..self.start(run.end - 1) + WORD + VALUE;
            match self.bytes_each() {
                LONG => records::repack::<LONG>(&mut self.bytes[bytes], own),
                _ => records::repack::<SHORT>(&mut self.bytes[bytes], own),
            }
        }
    }

    /// Copies the [words](Self::delay_mask) of the synapses from the `first` on to a column.
    #[inline(never)]
    pub fn read_words(&self, first: usize, words: &mut [u32]) {
        let bytes = &self.bytes[self.start(first)..];
        self.for_each_start(words, |start, word| *word = u32::from_le_bytes(read(bytes, start)));
    }

    /// The same for their `nth` values, which must lie in the records.
    #[inline(never)]
    pub fn read_span(&self, nth: usize, first: usize, values: &mut [f64]) {
        let bytes = &self.bytes[self.start(first) + offset(nth)..];
        self.for_each_start(values, |start, value| *value = f64::from_ne_bytes(read(bytes, start)));
    }

    /// Copies those back.
    #[inline(never)]
    pub fn write_span(&mut self, nth: usize, first: usize, values: &mut [f64]) {
        let (mut all, start) = (std::mem::take(&mut self.bytes), self.start(first) + offset(nth));
        let bytes = &mut all[start..];
        self.for_each_start(values, |at, value| bytes[at..at + VALUE].copy_from_slice(&value.to_ne_bytes()));
        self.bytes = all;
    }

    /// Shows `visit` each of some `items` of consecutive synapses, with the distance of its record from the first.
    #[inline(always)]
    fn for_each_start<T>(&self, items: &mut [T], mut visit: impl FnMut(usize, &mut T)) {
        let (groups, rest) = items.as_chunks_mut::<4>();
        // With so few bits, no position can overflow.
        let (mut start, bytes_each) = (0u32, self.bytes_each as usize);
        for group in groups {
            unrolled!(for nth in [0, 1, 2, 3] visit(start as usize + nth * bytes_each, &mut group[nth]));
            start += 4 * self.bytes_each;
        }
        rest.iter_mut().enumerate().for_each(|(nth, item)| visit(start as usize + nth * bytes_each, item));
    }

    /// Those of a `row` that end on some `places`, among so many in `all`.
    #[inline]
    pub(super) fn onto(&self, row: Range<usize>, places: &Range<usize>, all: usize) -> Range<usize> {
        let first_from = |place: usize| {
            let Range { mut start, mut end } = row;
            while start < end {
                let middle = start.midpoint(end);
                (start, end) = if self.place(middle) < place { (middle + 1, end) } else { (start, middle) };
            }
            start
        };
        let start = if places.start == 0 { row.start } else { first_from(places.start) };
        start..if places.end == all { row.end } else { first_from(places.end) }
    }

    /// Where a synapse's word begins.
    #[inline(always)]
    fn start(&self, synapse: usize) -> usize {
        synapse * self.bytes_each as usize
    }
}

/// Where the `nth` value begins, counted from the word.
#[inline(always)]
fn offset(nth: usize) -> usize {
    WORD + nth * VALUE
}

#[inline(always)]
fn read<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    bytes[at..at + N].try_into().expect("the lengths are equal")
}
