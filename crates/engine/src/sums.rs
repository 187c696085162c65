//! Synaptic input, summed in fixed point so that the order of arrival cannot change a bit.

use std::ops::Range;

use bytemuck::{Pod, Zeroable};
use ranvier_model::Receptor;
use ranvier_wiring::MOST_NEURONS;

use crate::ordered_spikes::OrderedSpikes;

/// With at most one event for so many neurons, going to their targets is quicker than going through all sums.
const NEURONS_FOR_AN_EVENT: usize = 8;

/// An event has bits for so many targets. A larger block is cut into *segments* of at most this size, each with its own events.
pub const SEGMENT: usize = MOST_NEURONS as usize;

/// Where some events are added.
#[derive(Clone, Copy, PartialEq)]
pub struct Destination {
    pub receptor: Receptor,
    /// The place in the block at which their segment begins.
    pub first_place: usize,
}

/// The input of one block in one step: a count of quanta for each receptor and neuron.
#[derive(Default)]
pub struct Sums {
    lines: Vec<CacheLine>,
    /// The room for one receptor.
    stride: usize,
    neurons: usize,
    receptors: usize,
    /// For each receptor, the places that were added to, and whether those are all. They are listed while they are few.
    added: Vec<(Vec<u32>, bool)>,
    /// For each receptor, the spikes that bring it a weight of their own because it is ordered.
    pub(crate) ordered: Vec<OrderedSpikes>,
    /// The synaptic events that were added, with the early ones.
    pub events: u64,
    /// The input with a delay of 0, which acts at the beginning of the step. It is all zeros unless it `has_early`.
    early: Option<Box<Sums>>,
    has_early: bool,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct CacheLine([i64; 8]);

impl Sums {
    /// A receptor's sums, by neuron.
    #[inline(always)]
    pub fn of(&mut self, receptor: usize) -> &mut [i64] {
        self.added[receptor].1 = false;
        self.column(receptor)
    }

    /// Those of the segment that begins at the `first` place. They are a power of two, so that a mask both finds a target and
    /// proves it in bounds.
    #[inline(always)]
    pub(crate) fn of_segment(&mut self, receptor: usize, first: usize) -> &mut [i64] {
        let len = self.stride.min(SEGMENT);
        &mut self.of(receptor)[first..][..len]
    }

    /// A receptor's sums, only to read.
    pub(crate) fn get(&self, receptor: usize) -> &[i64] {
        &bytemuck::cast_slice(&self.lines)[receptor * self.stride..][..self.stride]
    }

    /// [Those of a segment](Self::of_segment), for changing only those of the targets of some `entries`.
    #[inline(always)]
    pub(crate) fn at(&mut self, receptor: usize, first: usize, entries: &[u32]) -> &mut [i64] {
        let ((added, are_all), len) = (&mut self.added[receptor], self.stride.min(SEGMENT));
        *are_all &= (added.len() + entries.len()) * NEURONS_FOR_AN_EVENT <= self.neurons;
        if *are_all {
            added.extend(entries.iter().map(|entry| first as u32 + (entry & (len as u32 - 1))));
        }
        &mut self.column(receptor)[first..][..len]
    }

    /// The sums of these `neurons` for each of the first two receptors, unless its sums are sparse.
    #[inline(always)]
    pub(crate) fn dense_pair(&mut self, neurons: Range<usize>) -> [Option<&mut [i64]>; 2] {
        let (first, second) = bytemuck::cast_slice_mut(&mut self.lines).split_at_mut(self.stride);
        [
            (!self.added[0].1).then_some(&mut first[neurons.clone()]),
            (!self.added[1].1).then_some(&mut second[neurons]),
        ]
    }

    /// If a receptor's sums are sparse, hands those sums to `take`, each with its neuron, and leaves zeros.
    /// A neuron may come again, with 0.
    #[inline(always)]
    pub(crate) fn take_sparse(&mut self, receptor: usize, mut take: impl FnMut(usize, i64)) {
        let sums: &mut [i64] =
            &mut bytemuck::cast_slice_mut(&mut self.lines)[receptor * self.stride..][..self.stride];
        if let (added, true) = &self.added[receptor] {
            for at in added.iter().map(|&place| place as usize) {
                take(at, std::mem::take(&mut sums[at]));
            }
        }
    }

    /// A receptor's sums, for taking them. If they are sparse, also the only neurons whose sums may not be 0.
    #[inline(always)]
    pub(crate) fn with_sparse_targets(
        &mut self,
        receptor: usize,
    ) -> (&mut [i64], Option<impl ExactSizeIterator<Item = usize>>) {
        let (added, are_all) = &self.added[receptor];
        let sums = &mut bytemuck::cast_slice_mut(&mut self.lines)[receptor * self.stride..][..self.stride];
        (sums, are_all.then(|| added.iter().map(|&place| place as usize)))
    }

    /// Whether nothing was added to a receptor's sums.
    #[inline(always)]
    pub(crate) fn is_untouched(&self, receptor: usize) -> bool {
        matches!(&self.added[receptor], (added, true) if added.is_empty())
    }

    /// Call when a receptor's sums are all zero again, and its ordered spikes have acted.
    pub(crate) fn note_taken(&mut self, receptor: usize) {
        self.added[receptor].0.clear();
        self.added[receptor].1 = true;
        self.ordered[receptor].clear();
    }

    /// Lets `add` put events into the sums of the input with a delay of 0.
    pub(crate) fn add_early(&mut self, add: impl FnOnce(&mut Self)) {
        let early = self.early.get_or_insert_default();
        if !std::mem::replace(&mut self.has_early, true) {
            early.reshape(self.neurons, self.receptors);
        }
        add(early);
        self.events += std::mem::take(&mut early.events);
    }

    /// Those sums, if anything was added to them. The caller has to leave zeros there.
    #[inline(always)]
    pub(crate) fn take_early(&mut self) -> Option<&mut Self> {
        self.early.as_deref_mut().filter(|_| std::mem::take(&mut self.has_early))
    }

    /// Makes sums that are all zero fit a block of so many `neurons` and `receptors`.
    #[inline]
    fn reshape(&mut self, neurons: usize, receptors: usize) {
        (self.stride, self.neurons, self.receptors, self.events) =
            (SumsPool::stride(neurons), neurons, receptors, 0);
        self.lines.resize(self.lines.len().max(receptors * self.stride / 8), CacheLine([0; 8]));
        self.added.resize_with(self.added.len().max(receptors), Default::default);
        self.ordered.resize_with(self.added.len(), Default::default);
        for (added, are_all) in &mut self.added {
            added.clear();
            *are_all = true;
        }
    }

    pub(crate) fn clear(&mut self) {
        self.lines.fill(CacheLine([0; 8]));
        self.ordered.iter_mut().for_each(OrderedSpikes::clear);
        self.take_early().into_iter().for_each(Self::clear);
    }

    /// Adds `other` to these sums, and leaves zeros there.
    pub(crate) fn take_from(&mut self, other: &mut Self) {
        self.events += std::mem::take(&mut other.events);
        self.added.iter_mut().for_each(|(_, are_all)| *are_all = false);
        for (line, other) in self.lines.iter_mut().zip(&mut other.lines) {
            line.0.iter_mut().zip(std::mem::take(&mut other.0)).for_each(|(sum, count)| *sum += count);
        }
    }

    #[inline(always)]
    fn column(&mut self, receptor: usize) -> &mut [i64] {
        &mut bytemuck::cast_slice_mut(&mut self.lines)[receptor * self.stride..][..self.stride]
    }
}

/// A thread's spare sums, all zero. The last to come back is the first to go out, while it is still in cache.
#[derive(Default)]
pub struct SumsPool(Vec<Sums>);

impl SumsPool {
    /// More come back than go out when other threads prepare steps for this one.
    const MOST_SPARES: usize = 10;

    pub fn bytes_each(neurons: usize, receptors: usize) -> usize {
        Self::stride(neurons) * receptors * size_of::<i64>()
    }

    fn stride(neurons: usize) -> usize {
        // The last of several segments may begin anywhere.
        if neurons <= SEGMENT {
            neurons.next_power_of_two().max(64)
        } else {
            neurons.next_multiple_of(64) + SEGMENT
        }
    }

    #[inline]
    pub fn take(&mut self, neurons: usize, receptors: usize) -> Sums {
        let mut sums = self.0.pop().unwrap_or_default();
        sums.reshape(neurons, receptors);
        sums
    }

    /// Takes back sums that are all zero again.
    #[inline]
    pub fn give_back(&mut self, sums: Sums) {
        if self.0.len() == Self::MOST_SPARES {
            self.0.remove(0);
        }
        self.0.push(sums);
    }
}
