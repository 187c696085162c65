//! Consecutive neurons of one population with all their input, and what a thread can do to them.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use crossbeam_utils::CachePadded;
use ranvier_model::{NeuronStates, Step};

use crate::delivery::{self, Inputs, PartialInput, Role, STEPS_AHEAD, SpikeHistory};
use crate::hints::Prefetcher;
use crate::lock::lock;
use crate::neurons::{self, Neurons};
use crate::sums::FixedPointScale;

/// Reading the clock would cost a tiny network much of its time, so a small block times only one step in so many.
/// A prime is out of step with the batches of any input.
const TIMED_EVERY: Step = 17;
/// A step with the work of this many events takes far longer than it takes to move a block between cores.
const LARGE_STEP_EVENTS: u64 = 8000;

pub struct Block {
    pub inputs: Inputs,
    scale: FixedPointScale,
    /// Where its spikes go if any block of this engine needs them, and its number among the blocks there.
    output: Option<(Arc<SpikeHistory>, usize)>,
    /// How many steps it usually takes at once.
    stride: Step,
    progress: CachePadded<Progress>,
    neurons: CachePadded<Mutex<Neurons>>,
    /// The input of step `s` is gathered at `s % STEPS_AHEAD`.
    coming: [CachePadded<ComingStep>; STEPS_AHEAD as usize],
    saved: Mutex<Option<NeuronStates>>,
    pub counters: CachePadded<Counters>,
}

/// What threads look at to choose their work.
#[derive(Default)]
struct Progress {
    step: AtomicU32,
    is_advancing: AtomicBool,
    is_large: AtomicBool,
}

struct ComingStep {
    input: Mutex<PartialInput>,
    /// The block's horizon when this step was last prepared, or 0 if it never was.
    prepared_at: AtomicU32,
}

#[derive(Default)]
pub struct Counters {
    pub synaptic_events: AtomicU64,
    pub deliver_ns: AtomicU64,
    pub update_ns: AtomicU64,
}

/// A thread's working space.
#[derive(Default)]
pub struct Scratch {
    delivery: delivery::Scratch,
    neurons: neurons::Scratch,
    /// Whether a block's state has left the cache by the time that the thread comes back to it. If so, it is
    /// fetched while the block's input is added up.
    state_exceeds_cache: bool,
}

impl Scratch {
    pub fn new(state_exceeds_cache: bool) -> Self {
        Self { state_exceeds_cache, ..Self::default() }
    }
}

/// What came of advancing a block.
pub struct Advanced {
    pub step: Step,
    /// Whether its spikes were the last that some step of its population lacked.
    pub completed_a_step: bool,
}

impl Block {
    pub fn new(
        neurons: Neurons,
        inputs: Inputs,
        scale: FixedPointScale,
        output: Option<(Arc<SpikeHistory>, usize)>,
        start: Step,
    ) -> Self {
        let coming = std::array::from_fn(|place| {
            let step = start + 1 + (place as Step).wrapping_sub(start + 1) % STEPS_AHEAD;
            ComingStep { input: Mutex::new(inputs.nothing_yet(step)), prepared_at: 0.into() }.into()
        });
        Self {
            stride: inputs.lookahead().map_or(0, |steps| steps.min(STEPS_AHEAD)),
            inputs,
            scale,
            output,
            progress: Progress { step: start.into(), ..Progress::default() }.into(),
            neurons: Mutex::new(neurons).into(),
            coming,
            saved: Mutex::default(),
            counters: CachePadded::default(),
        }
    }

    pub fn neurons(&self) -> MutexGuard<'_, Neurons> {
        lock(&self.neurons)
    }

    /// Copies the state of its neurons, for [`Self::take_saved`].
    pub fn save(&self) {
        *lock(&self.saved) = Some(self.neurons().save());
    }

    pub fn take_saved(&self) -> Option<NeuronStates> {
        lock(&self.saved).take()
    }

    /// The last step that it has taken.
    pub fn step(&self) -> Step {
        self.progress.step.load(Acquire)
    }

    /// Whether its last step was so much work that it pays for other threads to take it over or to join in.
    pub fn is_large(&self) -> bool {
        self.progress.is_large.load(Relaxed)
    }

    /// Whether it can take a step, at most `until`, and nobody is doing so.
    pub fn is_ready(&self, until: Step) -> bool {
        self.step() < until
            && !self.progress.is_advancing.load(Relaxed)
            && self.step() < self.inputs.horizon()
    }

    /// Takes all steps through `until` that the known spikes allow. `None` if there are none, or if another
    /// thread is taking them.
    pub fn advance(&self, until: Step, scratch: &mut Scratch) -> Option<Advanced> {
        if !self.is_ready(until) || self.progress.is_advancing.swap(true, Acquire) {
            return None;
        }
        let steps = self.step() + 1..=until.min(self.inputs.horizon());
        let advanced = (!steps.is_empty()).then(|| {
            let (mut neurons, last) = (self.neurons(), *steps.end());
            let before = neurons.spikes.len();
            scratch.delivery.weights.prefetcher =
                if scratch.state_exceeds_cache { neurons.prefetcher() } else { Prefetcher::default() };
            let events: u64 = steps.clone().map(|step| self.take_step(step, &mut neurons, scratch)).sum();
            let write = |(history, writer): &(Arc<SpikeHistory>, usize)| {
                history.write_block(*writer, &neurons.spikes[before..], last)
            };
            let completed_a_step = self.output.as_ref().is_some_and(write);

            self.counters.synaptic_events.fetch_add(events, Relaxed);
            let work = events / steps.count() as u64 + neurons.len() as u64 / 2;
            self.progress.is_large.store(work >= LARGE_STEP_EVENTS, Relaxed);
            Advanced { step: last, completed_a_step }
        });
        self.progress.is_advancing.store(false, Release);
        advanced
    }

    /// Gives the number of synaptic events that arrived.
    fn take_step(&self, step: Step, neurons: &mut Neurons, scratch: &mut Scratch) -> u64 {
        let coming = &self.coming[(step % STEPS_AHEAD) as usize];
        let mut partial = lock(&coming.input);
        let mut sums = self.timed(step, &self.counters.deliver_ns, || {
            self.inputs.finish(&mut partial, &mut scratch.delivery)
        });
        coming.prepared_at.store(0, Relaxed);
        drop(partial);
        self.timed(step, &self.counters.update_ns, || {
            neurons.step(
                step,
                &mut sums,
                self.scale,
                &mut scratch.neurons,
                &mut scratch.delivery.weights.prefetcher,
            )
        });
        self.progress.step.store(step, Release);
        let events = sums.events;
        scratch.delivery.sums.give_back(sums);
        events
    }

    /// Gathers what is known of the input of one coming step. Says whether there was such work.
    ///
    /// While the block waits, that is one of the steps that it will take next, whenever more spikes are known.
    /// While another thread advances it, any later step will do, once: that is how threads share a busy block.
    pub fn prepare(&self, role: Role, scratch: &mut Scratch) -> bool {
        if role == Role::Guest && !self.inputs.can_be_shared() {
            return false;
        }
        let (now, horizon) = (self.step(), self.inputs.horizon());
        let is_advancing = self.progress.is_advancing.load(Relaxed);
        let steps = if is_advancing && self.stride > 0 {
            now + 2..=now + STEPS_AHEAD
        } else {
            now + 1..=now + self.stride
        };
        for step in steps {
            let coming = &self.coming[(step % STEPS_AHEAD) as usize];
            let prepared_at = coming.prepared_at.load(Relaxed);
            let has_news = prepared_at < horizon.min(step) && step <= now + self.stride;
            if (prepared_at == 0 || has_news)
                && let Ok(mut partial) = coming.input.try_lock()
            {
                coming.prepared_at.store(horizon, Relaxed);
                self.timed(partial.step, &self.counters.deliver_ns, || {
                    self.inputs.prepare(role, &mut partial, &mut scratch.delivery)
                });
                return true;
            }
        }
        false
    }

    /// Does some `work` of `step`, and adds its time to `total_ns`, or else its share of a sample's.
    #[inline]
    fn timed<T>(&self, step: Step, total_ns: &AtomicU64, work: impl FnOnce() -> T) -> T {
        let weight = if self.is_large() { 1 } else { TIMED_EVERY * Step::from(step % TIMED_EVERY == 1) };
        let began = (weight > 0).then(Instant::now);
        let result = work();
        if let Some(began) = began {
            total_ns.fetch_add((began.elapsed() * weight).as_nanos() as u64, Relaxed);
        }
        result
    }
}
