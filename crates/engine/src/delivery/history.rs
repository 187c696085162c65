//! The recent spikes of one population, in order of their steps, for all threads to read without a lock.
//!
//! Spikes come from each of the engine's blocks of the population, and from other ranks. The blocks tend to
//! finish a step at the same moment, and would queue for a common lock. So each writes to a ring of its own,
//! and the last to finish a step merges them.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crossbeam_utils::CachePadded;
use ranvier_model::{NeuronId, Spike, Step};

use super::payloads::Payloads;
use super::spike_ring::{SpikeRing, Spikes};
use crate::lock::lock;
use crate::sync::{AtomicU32, Mutex};

/// Its fields are in this order so that a reader needs few cache lines.
#[repr(C)]
pub struct SpikeHistory {
    head: CachePadded<Head>,
    /// Sources are counted from the start of the population.
    merged: SpikeRing,
    first_neuron: NeuronId,
    /// Each block's spikes, and the last step that it has written.
    of_blocks: Vec<SpikeRing>,
    progress: Box<[AtomicU32]>,
    /// The step after which those rings begin.
    start: Step,
    remote: CachePadded<Mutex<Remote>>,
    pub payloads: Payloads,
}

/// What readers look at first, in one cache line. For a small population that is mostly all that they need.
struct Head {
    /// The last step that has been merged.
    complete: AtomicU32,
    /// The last of those that has any spikes.
    last_active: AtomicU32,
}

/// What the engine's caller has said. Its lock is also held for merging.
struct Remote {
    /// The last step that has been merged.
    merged_through: Step,
    /// The spikes of other ranks in each step after the last complete one.
    pending: VecDeque<Vec<u32>>,
    /// The last step for which they are all there.
    through: Step,
    /// Readers may ask for the spikes after the first of these steps. No step after the last is merged.
    window: Range<Step>,
}

impl Remote {
    fn pending_of(&mut self, step: Step) -> &mut Vec<u32> {
        let place = (step - self.merged_through - 1) as usize;
        if self.pending.len() <= place {
            self.pending.resize(place + 1, Vec::new());
        }
        &mut self.pending[place]
    }
}

impl SpikeHistory {
    /// A history of the spikes after the step `origin`, which holds at most so many `steps` at a time.
    pub fn new(first_neuron: NeuronId, origin: Step, steps: Step) -> Self {
        let remote = Remote {
            merged_through: origin,
            pending: VecDeque::new(),
            through: origin,
            window: origin..origin,
        };
        Self {
            first_neuron,
            merged: SpikeRing::new(steps),
            head: Head { complete: origin.into(), last_active: origin.into() }.into(),
            of_blocks: Vec::new(),
            progress: Box::default(),
            start: origin,
            remote: Mutex::new(remote).into(),
            payloads: Payloads::default(),
        }
    }

    /// From now on so many `blocks` write to it, all of which are at `step`. Each will be at most `lead` steps ahead
    /// of the last complete one. What earlier blocks have written is kept.
    pub fn set_writers(&mut self, blocks: usize, step: Step, lead: Step) {
        let remote = self.remote.get_mut().expect("no thread of the engine has panicked");
        for ring in &self.of_blocks {
            for unmerged in remote.merged_through.max(self.start) + 1..=step {
                remote.pending_of(unmerged).extend(ring.between(unmerged - 1, unmerged).sources());
            }
        }
        self.of_blocks = (0..blocks).map(|_| SpikeRing::new(lead)).collect();
        self.progress = (0..blocks).map(|_| AtomicU32::new(step)).collect();
        self.start = step;
    }

    /// The last step whose spikes are all here.
    #[inline]
    pub fn complete(&self) -> Step {
        self.head.complete.load(Acquire)
    }

    /// The last complete step, and how many spikes it has had through that.
    pub fn count(&self) -> (Step, u64) {
        let step = self.complete();
        (step, self.merged.count(step))
    }

    /// The spikes stamped later than `after` and at most `through`, which must be complete.
    #[inline]
    pub fn between(&self, after: Step, through: Step) -> Spikes<'_> {
        if self.has_spikes_after(after) { self.merged.between(after, through) } else { Spikes::NONE }
    }

    /// Whether any spike is stamped later than `step`. That holds for the steps that the caller has seen to be complete.
    #[inline]
    pub fn has_spikes_after(&self, step: Step) -> bool {
        self.head.last_active.load(Relaxed) > step
    }

    /// The spikes of one complete step.
    pub fn spikes_of(&self, step: Step) -> impl Iterator<Item = Spike> {
        let sources = self.between(step.saturating_sub(1), step).sources();
        sources.map(move |source| Spike { step, neuron: self.first_neuron + source })
    }

    /// Adds the spikes of a block's next `steps`, in order.
    pub fn write_block(&self, block: usize, mut spikes: &[Spike], steps: RangeInclusive<Step>) {
        let (last, through) = (steps.start() - 1, *steps.end());
        let mut writer = self.of_blocks[block].writer(self.complete().max(self.start), last);
        for step in steps {
            let these;
            (these, spikes) = spikes.split_at(spikes.partition_point(|spike| spike.step <= step));
            writer.extend(these.iter().map(|spike| spike.neuron - self.first_neuron));
            writer.end_step();
        }
        // Of blocks that finish at the same moment, at least one sees that all have.
        self.progress[block].store(through, SeqCst);
        if self.least_progress() > last {
            self.merge(&mut lock(&self.remote));
        }
    }

    /// Adds other ranks' spikes of one step.
    ///
    /// # Panics
    /// If that step was complete already.
    pub fn write_remote(&self, step: Step, spikes: &[Spike]) {
        let mut remote = lock(&self.remote);
        assert!(step > remote.through, "a spike of step {step} came late: a step was taken on partial input");
        remote.pending_of(step).extend(spikes.iter().map(|spike| spike.neuron - self.first_neuron));
    }

    /// Declares that other ranks have no more spikes `through` a step, and perhaps moves the window.
    pub fn declare(&self, through: Step, window: Option<Range<Step>>) {
        let mut remote = lock(&self.remote);
        remote.through = through.max(remote.through);
        remote.window = window.unwrap_or(remote.window.clone());
        self.merge(&mut remote);
    }

    fn least_progress(&self) -> Step {
        self.progress.iter().map(|progress| progress.load(SeqCst)).min().unwrap_or(Step::MAX)
    }

    /// Makes the steps readable whose spikes are all there.
    fn merge(&self, remote: &mut Remote) {
        let (last, through) =
            (remote.merged_through, self.least_progress().min(remote.through).min(remote.window.end));
        if through <= last {
            return;
        }
        // The rings are in other cores' caches. Asked for together, they come together.
        self.of_blocks.iter().for_each(|ring| ring.prefetch(last.max(self.start), through.max(self.start)));
        let mut writer = self.merged.writer(remote.window.start, last);
        for step in last + 1..=through {
            for ring in self.of_blocks.iter().filter(|_| step > self.start) {
                writer.extend(ring.between(step - 1, step).sources());
            }
            if let Some(mut sources) = remote.pending.pop_front() {
                writer.extend(sources.drain(..));
                remote.pending.push_back(sources);
            }
            if writer.end_step() {
                self.head.last_active.store(step, Relaxed);
            }
        }
        remote.merged_through = through;
        self.head.complete.store(through, Release);
    }
}
