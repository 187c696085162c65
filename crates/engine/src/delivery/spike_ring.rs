//! A ring buffer of spikes, in order of their steps, which one thread writes while others read without a lock.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use ranvier_model::Step;
use ranvier_simd::hints;

use crate::sync::{AtomicU64, AtomicUsize};

const FIRST_LEN: usize = 64;

/// Its owner has to tell readers which steps they may ask for, and to order that after the writing.
#[repr(C)]
pub struct SpikeRing {
    /// A ring by step: the number of spikes through that step.
    counts: Box<[AtomicU64]>,
    /// Which of `rings` is in use.
    current: AtomicUsize,
    /// Rings of spikes, each twice as long as the one before. An outgrown ring is kept and never changed again,
    /// since a reader may still be in it.
    rings: [OnceLock<Box<[AtomicU64]>>; 32],
}

/// Some consecutive spikes of a ring. Each is its step in the high half of a word and its source in the low one.
#[derive(Clone)]
pub struct Spikes<'a> {
    ring: &'a [AtomicU64],
    places: Range<u64>,
}

impl SpikeRing {
    /// An empty ring that will hold at most so many `steps`.
    pub fn new(steps: Step) -> Self {
        let rings: [OnceLock<_>; 32] = Default::default();
        rings[0].get_or_init(|| zeros(FIRST_LEN));
        Self { counts: zeros((steps as usize + 1).next_power_of_two()), rings, current: 0.into() }
    }

    /// The spikes stamped later than `after` and at most `through`.
    #[inline]
    pub fn between(&self, after: Step, through: Step) -> Spikes<'_> {
        let places = self.count_through(after).load(Relaxed)..self.count_through(through).load(Relaxed);
        Spikes { ring: self.ring(), places }
    }

    /// How many spikes it has had through a step that it holds.
    pub fn count(&self, step: Step) -> u64 {
        self.count_through(step).load(Relaxed)
    }

    /// Asks for the memory of the spikes that are [`between`](Self::between) two steps.
    pub fn prefetch(&self, after: Step, through: Step) {
        let Spikes { ring, places } = self.between(after, through);
        (places.start & !7..places.end)
            .step_by(8)
            .for_each(|at| hints::prefetch(ring, at as usize & (ring.len() - 1)));
    }

    /// Begins to append to the steps after `last`. Spikes through `expired` may be overwritten.
    pub fn writer(&self, expired: Step, last: Step) -> RingWriter<'_> {
        RingWriter { owner: self, kept: self.between(expired, last), step: last + 1 }
    }

    #[inline]
    fn ring(&self) -> &[AtomicU64] {
        self.rings[self.current.load(Acquire)].get().expect("the current ring exists")
    }

    #[inline]
    fn count_through(&self, step: Step) -> &AtomicU64 {
        &self.counts[step as usize & (self.counts.len() - 1)]
    }
}

pub struct RingWriter<'a> {
    owner: &'a SpikeRing,
    kept: Spikes<'a>,
    /// The step that is being written.
    step: Step,
}

impl RingWriter<'_> {
    /// Adds the spikes of some `sources` to the step that is being written.
    #[inline]
    pub fn extend(&mut self, sources: impl ExactSizeIterator<Item = u32>) {
        if self.kept.len() + sources.len() > self.kept.ring.len() {
            self.grow(self.kept.len() + sources.len());
        }
        let (Spikes { ring, places }, stamp) = (&mut self.kept, u64::from(self.step) << 32);
        for source in sources {
            ring[places.end as usize & (ring.len() - 1)].store(stamp | u64::from(source), Relaxed);
            places.end += 1;
        }
    }

    /// Says whether the step has any spikes.
    pub fn end_step(&mut self) -> bool {
        self.owner.count_through(self.step).store(self.kept.places.end, Relaxed);
        self.step += 1;
        self.owner.count_through(self.step - 2).load(Relaxed) < self.kept.places.end
    }

    #[cold]
    fn grow(&mut self, needed: usize) {
        let (old, new) = (self.kept.ring, zeros(needed.next_power_of_two()));
        for place in self.kept.places.clone().map(|place| place as usize) {
            new[place % new.len()].store(old[place % old.len()].load(Relaxed), Relaxed);
        }
        let index = (new.len() / FIRST_LEN).ilog2() as usize;
        self.kept.ring = self.owner.rings[index].get_or_init(|| new);
        self.owner.current.store(index, Release);
    }
}

impl Spikes<'_> {
    pub const NONE: Self = Self { ring: &[], places: 0..0 };

    #[inline]
    pub fn len(&self) -> usize {
        (self.places.end - self.places.start) as usize
    }

    /// Asks for the memory that they begin in.
    pub fn prefetch(&self) {
        hints::prefetch(self.ring, self.places.start as usize & self.ring.len().wrapping_sub(1));
    }

    pub fn sources(self) -> impl ExactSizeIterator<Item = u32> {
        (self.places.start as usize..self.places.end as usize)
            .map(move |place| self.ring[place & (self.ring.len() - 1)].load(Relaxed) as u32)
    }

    /// Moves as many spikes as fit into the columns, and says how many.
    #[inline]
    pub fn read(&mut self, sources: &mut [u32], steps: &mut [Step]) -> usize {
        if self.len() == 0 {
            return 0;
        }
        let (len, first) =
            (self.len().min(sources.len()), self.places.start as usize & (self.ring.len() - 1));
        let before_wrap = len.min(self.ring.len() - first);
        for (done, spikes) in
            [(0, &self.ring[first..first + before_wrap]), (before_wrap, &self.ring[..len - before_wrap])]
        {
            for ((source, step), spike) in sources[done..].iter_mut().zip(&mut steps[done..]).zip(spikes) {
                let spike = spike.load(Relaxed);
                (*source, *step) = (spike as u32, (spike >> 32) as Step);
            }
        }
        self.places.start += len as u64;
        len
    }
}

fn zeros(len: usize) -> Box<[AtomicU64]> {
    std::iter::repeat_with(AtomicU64::default).take(len).collect()
}
