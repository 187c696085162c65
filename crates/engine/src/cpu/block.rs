//! Consecutive neurons of one population with all their input, and what a thread can do to them.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range, RangeInclusive};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;
use ranvier_model::{NeuronId, NeuronStates, Payload, StateColumn, Step};
use ranvier_wiring::FixedPointScale;

use super::output::BlockOutput;
use super::progress::Progress;
use crate::columns::check_all_loaded;
use crate::coupling::{ValueWriter, WriterProgress};
use crate::delivery::{
    self, BlockProjection, Inputs, InputsContext, ListStates, PartialInput, Preparation, STEPS_AHEAD,
    SpikeHistory,
};
use crate::fault::first_fault;
use crate::lock::lock;
use crate::neurons::{self, Arrivals, Neurons, SignalScratch};
use crate::ordered::{OpenTasks, OrderedInput, OrderedScratch, RecentSpikes, SourceTraces, StepPass};
use crate::short_term::SourceFactors;
use crate::thread_pool::Threads;
use crate::{FaultKind, StateError};

/// Reading the clock within every step would cost a small block much of its time. So how its time divides between
/// the neurons and their input is taken from one advance in so many. A prime is out of step with any batches.
const DIVIDED_EVERY: u32 = 17;
/// A step with the work of this many events takes far longer than it takes to move a block between cores.
const LARGE_STEP_EVENTS: u64 = 8000;
/// A block publishes its spikes so many times in a lookahead. Others can then go on before it has finished, so a thread
/// that is slow for a while holds nobody up...
const PUBLICATIONS_A_LOOKAHEAD: Step = 3;
/// ...but only after the work of so many events, which takes far longer than publishing does.
const PUBLISHING_EVENTS: u64 = 2000;

pub struct Block {
    pub population: usize,
    pub ids: Range<NeuronId>,
    /// For each input of its population, one for each of its segments.
    pub projections: Vec<BlockProjection>,
    /// The history that its spikes go to if any block of this engine needs them, and its number among the writers.
    pub output: Option<(usize, usize)>,
    /// The thread that usually advances it.
    pub owner: AtomicUsize,
    /// Those of the whole engine.
    pub traces: Arc<SourceTraces>,
    /// Where its neurons' values go, if any synapses read those in every step.
    pub value_writer: Option<ValueWriter>,
    /// For each population of this engine whose values its synapses read: how far those are known, and their lookahead.
    pub value_lookaheads: Vec<(Arc<WriterProgress>, Step)>,
    scale: FixedPointScale,
    inputs: Inputs,
    /// The number of each source population's history, if it has ordered inputs.
    history_of: BTreeMap<usize, usize>,
    /// How many steps it usually takes at once.
    stride: Step,
    /// It publishes its spikes at the multiples of this, as the other blocks of its population do.
    publishing_steps: Step,
    progress: CachePadded<Progress>,
    state: CachePadded<Mutex<BlockState>>,
    fired: CachePadded<Mutex<BlockOutput>>,
    open_tasks: CachePadded<OpenTasks>,
    /// The input of step `s` is gathered at `s % STEPS_AHEAD`.
    coming: Vec<CachePadded<ComingStep>>,
}

/// What only the thread that advances a block may touch.
pub struct BlockState {
    pub neurons: Neurons,
    pub ordered: Vec<Box<dyn OrderedInput>>,
    pub lists: ListStates,
    pub factors: Option<SourceFactors>,
    /// What ends its next step: a value for other neurons' synapses that is not finite.
    pub invalid_value: Option<(Step, NeuronId, FaultKind)>,
    /// Those of its spikes, while it advances.
    payloads: Vec<Payload>,
    /// Since the engine last took it.
    pub work: Work,
    /// Whether the samples of its last step wait for the input of the next. They never do where the threads meet.
    owes_samples: bool,
    advances: u32,
    /// Of the advances that were divided, and the share of that which went to the neurons.
    sampled: Work,
    update_share: f64,
}

/// What has been done for a block, by any thread.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub synaptic_events: u64,
    /// Those of them that can be added up ahead of their step.
    pub static_events: u64,
    /// The time for the neurons, and that for their input.
    pub update: Duration,
    pub deliver: Duration,
}

struct ComingStep {
    /// With the time that has been spent on it.
    input: Mutex<(PartialInput, Duration)>,
    /// The block's horizon when this step was last prepared, or 0 if it never was.
    prepared_at: AtomicU32,
}

/// A thread's working space.
#[derive(Default)]
pub struct ThreadScratch {
    delivery: delivery::DeliveryScratch,
    pub neurons: neurons::NeuronScratch,
    ordered: OrderedScratch,
    signals: SignalScratch,
    /// Whether a block's state has left all caches by the time that the thread comes back to it. If so, it is
    /// fetched while the block's input is added up.
    pub state_exceeds_cache: bool,
}

impl Work {
    pub fn busy(&self) -> Duration {
        self.update + self.deliver
    }

    /// All of some `works`, with their times as means over so many `threads`.
    pub fn mean(works: impl Iterator<Item = Self>, threads: usize) -> Self {
        let mut all = Self::default();
        works.for_each(|work| all += work);
        Self { update: all.update / threads as u32, deliver: all.deliver / threads as u32, ..all }
    }
}

impl AddAssign for Work {
    fn add_assign(&mut self, other: Self) {
        self.synaptic_events += other.synaptic_events;
        self.static_events += other.static_events;
        self.deliver += other.deliver;
        self.update += other.update;
    }
}

impl BlockState {
    pub fn new(
        neurons: Neurons,
        ordered: Vec<Box<dyn OrderedInput>>,
        lists: ListStates,
        factors: Option<SourceFactors>,
    ) -> Self {
        let (payloads, work, owes_samples, advances, sampled, update_share) = Default::default();
        Self {
            neurons,
            ordered,
            lists,
            factors,
            invalid_value: None,
            payloads,
            work,
            owes_samples,
            advances,
            sampled,
            update_share,
        }
    }

    /// The state of those of its neurons that are `wanted`. Several `threads` may share the copying.
    pub fn save(&mut self, wanted: &Range<NeuronId>, threads: Threads) -> Option<NeuronStates> {
        let mut states = self.neurons.save(wanted)?;
        states.columns.extend(self.synaptic_columns(&states.neurons, threads));
        Some(states)
    }

    fn synaptic_columns(&mut self, neurons: &Range<NeuronId>, threads: Threads) -> Vec<StateColumn> {
        let mut columns =
            Vec::from_iter(self.ordered.iter_mut().flat_map(|input| input.save(neurons, threads)));
        columns.extend(self.lists.save(neurons));
        columns.extend(self.factors.iter().flat_map(|factors| factors.save(neurons)));
        columns
    }

    /// About how large that is.
    pub fn state_bytes(&self, wanted: &Range<NeuronId>) -> usize {
        self.neurons.state_bytes(wanted)
            + self.ordered.iter().map(|input| input.state_bytes(wanted)).sum::<usize>()
            + self.lists.state_bytes(wanted)
            + self.factors.as_ref().map_or(0, |factors| factors.state_bytes(wanted))
    }

    /// The first step of any of its neurons that had no valid result.
    fn fault(&self) -> Option<(Step, NeuronId, FaultKind)> {
        let of_inputs = self.ordered.iter().filter_map(|input| input.fault());
        // There is hardly ever one, and finding the first among none takes as long as the step of a few dozen neurons.
        let has_any = self.neurons.fault().is_some() || of_inputs.clone().next().is_some();
        has_any.then(|| first_fault(of_inputs.chain(self.neurons.fault())))?
    }

    /// The same, once its synapses have taken the events that they had put off until after the step `now`.
    pub fn settle(&mut self, now: Step) -> Option<(Step, NeuronId, FaultKind)> {
        self.ordered.iter_mut().for_each(|input| input.settle(now));
        self.fault()
    }

    /// Takes over the `states`. They must have no column but those that it would then save, and some `others` that the caller loads.
    pub fn load(
        &mut self,
        states: &NeuronStates,
        others: Vec<StateColumn>,
        threads: Threads,
    ) -> Result<(), StateError> {
        self.neurons.load(states)?;
        self.lists.load(states)?;
        self.factors.iter_mut().try_for_each(|factors| factors.load(states))?;
        self.ordered.iter_mut().try_for_each(|input| input.load(states))?;
        let first = self.neurons.ids().start;
        let columns = self.synaptic_columns(&(first..first), threads).into_iter().chain(others);
        check_all_loaded(states, &columns.map(|it| it.name).chain(self.neurons.column_names()).collect())
    }
}

impl Block {
    /// It has to be [`restart`](Self::restart)ed before it is advanced.
    pub fn new(
        population: usize,
        state: BlockState,
        projections: Vec<BlockProjection>,
        scale: FixedPointScale,
    ) -> Self {
        let (ids, state) = (state.neurons.ids().clone(), Mutex::new(state).into());
        let (output, owner, inputs, history_of, stride, progress, coming) = Default::default();
        Self {
            population,
            ids,
            projections,
            output,
            owner,
            traces: Arc::default(),
            value_writer: None,
            value_lookaheads: Vec::new(),
            scale,
            inputs,
            history_of,
            stride,
            publishing_steps: 1,
            progress,
            state,
            fired: CachePadded::default(),
            open_tasks: CachePadded::default(),
            coming,
        }
    }

    /// Forgets the events that are on their way. It will find them again in the histories.
    pub fn restart(&mut self, context: &InputsContext) {
        // The old buffers go first, so that the new ones can have their memory.
        self.inputs = Inputs::default();
        self.inputs = Inputs::new(context, self.population, &self.ids, &self.projections);
        if !self.state().ordered.is_empty() {
            self.history_of.clone_from(context.history_of);
        }
        self.stride = self.inputs.lookahead().map_or(0, |steps| steps.min(STEPS_AHEAD));
        self.publishing_steps =
            self.inputs.lookahead().unwrap_or(4 * STEPS_AHEAD).div_ceil(PUBLICATIONS_A_LOOKAHEAD);
        (self.progress, self.fired) = (Progress::at(context.step).into(), CachePadded::default());
        let coming = |place: Step| {
            let step = context.step + 1 + place.wrapping_sub(context.step + 1) % STEPS_AHEAD;
            ComingStep {
                input: Mutex::new((self.inputs.nothing_yet(step), Duration::ZERO)),
                prepared_at: 0.into(),
            }
            .into()
        };
        self.coming = (0..STEPS_AHEAD).map(coming).collect();
    }

    pub fn state(&self) -> MutexGuard<'_, BlockState> {
        lock(&self.state)
    }

    /// Its projections and its state, for a caller that has the block to itself.
    pub fn parts_mut(&mut self) -> (&mut [BlockProjection], MutexGuard<'_, BlockState>) {
        (&mut self.projections, lock(&self.state))
    }

    pub fn fired(&self) -> MutexGuard<'_, BlockOutput> {
        lock(&self.fired)
    }

    /// The last step whose spikes are among those that it has [`fired`](Self::fired).
    pub fn fired_through(&self) -> Step {
        self.progress.fired_through()
    }

    /// The last step that it has taken.
    pub fn step(&self) -> Step {
        self.progress.step()
    }

    /// Whether its last step was so much work that it pays for other threads to take it over or to join in.
    pub fn is_large(&self) -> bool {
        self.progress.is_large.load(Relaxed)
    }

    /// Whether it can take a step, at most `until`, and nobody is doing so.
    pub fn is_ready(&self, histories: &[SpikeHistory], until: Step) -> bool {
        self.ready_through(histories, until).is_some()
    }

    /// If so, the last step that it can take.
    fn ready_through(&self, histories: &[SpikeHistory], until: Step) -> Option<Step> {
        let step = self.step();
        let is_free = step < until && !self.progress.is_advancing();
        let last_step = || {
            let by_values =
                self.value_lookaheads.iter().map(|(known, lookahead)| known.complete() + lookahead);
            by_values.fold(self.inputs.last_step(histories, until), Step::min)
        };
        is_free.then(last_step).filter(|&last| step < last)
    }

    /// Takes all steps through `until` that the known spikes allow. `false` if there are none, or if another
    /// thread is taking them. Its inputs may work ahead as far as the next `meeting`.
    pub fn advance(
        &self,
        histories: &[SpikeHistory],
        until: Step,
        meeting: impl Fn() -> Step,
        scratch: &mut ThreadScratch,
    ) -> bool {
        let Some(last) = self.ready_through(histories, until).filter(|_| self.progress.try_begin()) else {
            return false;
        };
        let first = self.step() + 1;
        if first <= last {
            let meeting = meeting();
            let (began, mut state) = (Instant::now(), self.state());
            state.lists.take_step();
            if scratch.state_exceeds_cache {
                scratch.delivery.weights.prefetcher = state.neurons.prefetcher();
            }
            let is_divided = state.advances.is_multiple_of(DIVIDED_EVERY);
            let (mut work, mut unpublished, mut events_then) = (Work::default(), first, 0);
            let (size, may_be_helped) = (self.ids.len() as u64, self.is_large());
            for step in first..=last {
                work += self.take_step(histories, step, meeting, &mut state, is_divided, scratch);
                let events =
                    work.synaptic_events - events_then + u64::from(step + 1 - unpublished) * size / 2;
                if step == last || events >= PUBLISHING_EVENTS && step.is_multiple_of(self.publishing_steps) {
                    self.publish(histories, unpublished..=step, &mut state);
                    (unpublished, events_then) = (step + 1, work.synaptic_events);
                }
            }

            let BlockState { work: total, advances, sampled, update_share, .. } = &mut *state;
            if may_be_helped {
                work.deliver += self.open_tasks.take_time();
            }
            let busy = work.deliver + began.elapsed();
            if is_divided {
                *sampled += Work { deliver: busy.saturating_sub(work.update), ..work };
                *update_share = sampled.update.div_duration_f64(sampled.busy()).min(1.0);
            }
            let update = Duration::from_nanos((busy.as_nanos() as u64 as f64 * *update_share) as u64);
            *total += Work { update, deliver: busy.saturating_sub(update), ..work };
            *advances = advances.wrapping_add(1);
            let events = work.synaptic_events / u64::from(last + 1 - first);
            self.progress.is_large.store(events + size / 2 >= LARGE_STEP_EVENTS, Relaxed);
            self.progress
                .has_many_events
                .store(2 * work.static_events / u64::from(last + 1 - first) > size, Relaxed);
        }
        self.progress.end();
        first <= last
    }

    /// Passes on what it has fired in its last `steps`: to the blocks that it feeds, and to the engine's caller.
    fn publish(&self, histories: &[SpikeHistory], steps: RangeInclusive<Step>, state: &mut BlockState) {
        let (fault, BlockState { neurons, payloads, .. }) = (state.fault(), state);
        if let Some((history, writer)) = self.output {
            histories[history].payloads.insert(payloads);
            histories[history].write_block(writer, &neurons.spikes, steps);
        }
        if !neurons.spikes.is_empty() || fault.is_some() {
            let mut fired = self.fired();
            fired.spikes.append(&mut neurons.spikes);
            fired.payloads.append(payloads);
            fired.fault = fault;
        }
    }

    /// Gives the step's events, the time that went into preparing it, and that of the neurons if it `is_divided`.
    fn take_step(
        &self,
        histories: &[SpikeHistory],
        step: Step,
        until: Step,
        state: &mut BlockState,
        is_divided: bool,
        scratch: &mut ThreadScratch,
    ) -> Work {
        let BlockState { neurons, ordered, factors, invalid_value, payloads, owes_samples, .. } = state;
        if invalid_value.is_some() {
            invalid_value.take().into_iter().for_each(|fault| neurons.fail(fault));
        }
        let (coming, ThreadScratch { delivery, neurons: own_scratch, ordered: ordered_scratch, signals, .. }) =
            (&self.coming[(step % STEPS_AHEAD) as usize], &mut *scratch);
        let mut input = lock(&coming.input);
        let (mut sums, deliver) =
            (self.inputs.finish(histories, &mut input.0, delivery), std::mem::take(&mut input.1));
        coming.prepared_at.store(0, Relaxed);
        drop(input);
        let static_events = sums.events;
        let sources = self.recent_spikes(histories, until);
        if step == 1 {
            let read = |recordable, first, values: &mut [f64]| neurons.read_all(recordable, first, 0, values);
            ordered.iter_mut().for_each(|input| input.follow(0, &[], &read, &[], ordered_scratch));
        }
        let mut has_step_passes = false;
        for input in ordered.iter_mut() {
            let pass = input.step_pass();
            has_step_passes |= pass.is_some();
            if pass != Some(StepPass::BeforeSpikes) {
                input.add(step, &sources, &mut sums, ordered_scratch);
            }
        }
        if std::mem::take(owes_samples) {
            let arrivals = Arrivals { sums: &[&sums], quantum: self.scale.quantum() };
            take_samples(neurons, step - 1, arrivals, signals);
        }

        neurons.begin_step(step, &mut sums, self.scale, own_scratch);
        if has_step_passes {
            let read =
                |recordable, first, values: &mut [f64]| neurons.read_all(recordable, first, step - 1, values);
            for input in ordered.iter_mut().filter(|it| it.step_pass().is_some()) {
                input.take_step_pass(step, &read, ordered_scratch);
                if input.step_pass() == Some(StepPass::BeforeSpikes) {
                    input.add(step, &sources, &mut sums, ordered_scratch);
                }
            }
            neurons.take_summed(|visit| ordered.iter().for_each(|input| input.summed(visit)));
        }
        let (began, fired_before) = (is_divided.then(Instant::now), neurons.spikes.len());
        neurons.step(step, &mut sums, self.scale, own_scratch);
        let work = Work {
            synaptic_events: sums.events,
            static_events,
            deliver,
            update: began.map_or(Duration::ZERO, |it| it.elapsed()),
        };
        delivery.sums.give_back(sums);
        if let Some(writer) = &self.value_writer {
            *invalid_value = writer.write(step, neurons, own_scratch);
            writer.publish(step);
        }
        let read = |recordable, first, values: &mut [f64]| neurons.read_all(recordable, first, step, values);
        for input in ordered {
            let (fired, decays) = (&neurons.spikes[fired_before..], neurons.decays_in(step));
            input.follow(step, fired, &read, decays, ordered_scratch);
        }
        if let Some(factors) = factors {
            let read = |recordable, neuron| neurons.value_of(recordable, neuron, step);
            let fault = factors.follow(step, &neurons.spikes[fired_before..], read, payloads);
            fault.into_iter().for_each(|fault| neurons.fail(fault));
        }
        if !neurons.samples_arrivals(step) {
            take_samples(neurons, step, Arrivals::NONE, signals);
        } else if step < until {
            *owes_samples = true;
        } else {
            self.with_arrivals(histories, step, state, scratch, |neurons, arrivals| {
                take_samples(neurons, step, arrivals, &mut SignalScratch::default());
            });
        }
        self.progress.reach(step);
        work
    }

    /// Shows the neurons after `step` with the input that the next step will add to their currents. All spikes for that
    /// step must be known. It changes no later bit.
    #[inline(never)]
    pub fn with_arrivals<T>(
        &self,
        histories: &[SpikeHistory],
        step: Step,
        BlockState { neurons, ordered, .. }: &mut BlockState,
        ThreadScratch { delivery, ordered: scratch, .. }: &mut ThreadScratch,
        show: impl FnOnce(&mut Neurons, Arrivals) -> T,
    ) -> T {
        let mut input = lock(&self.coming[((step + 1) % STEPS_AHEAD) as usize].input);
        let unordered = self.inputs.preview(histories, &mut input.0, delivery);
        let sources = self.recent_spikes(histories, step);
        let mut others = self.inputs.no_sums(delivery);
        ordered.iter_mut().for_each(|input| input.preview(step + 1, &sources, &mut others, scratch));
        let shown = show(neurons, Arrivals { sums: &[unordered, &others], quantum: self.scale.quantum() });
        if !ordered.is_empty() {
            others.clear();
        }
        delivery.sums.give_back(others);
        shown
    }

    fn recent_spikes<'a>(&'a self, histories: &'a [SpikeHistory], until: Step) -> RecentSpikes<'a> {
        let Self { history_of, traces, open_tasks, .. } = self;
        RecentSpikes { histories, history_of, traces, open_tasks, until }
    }

    /// Takes the spikes of one plastic projection through its synapses, for the thread that is advancing the block. Says whether
    /// there was such work.
    pub fn help(&self, scratch: &mut ThreadScratch) -> bool {
        self.is_large() && self.open_tasks.has_any() && self.open_tasks.help(&mut scratch.ordered)
    }

    /// Gathers what is known of the input of one coming step. Says whether there was such work.
    ///
    /// While the block waits, that is one of the steps that it will take next, whenever more spikes are known.
    /// While another thread advances it, any later step will do, once: that is how threads share a busy block.
    ///
    /// Only its owner uses its buffers, which would take longer to move to another core than to work through.
    /// A thread that `has_time`, since the engine waits for other ranks, adds up even few events.
    pub fn prepare(
        &self,
        histories: &[SpikeHistory],
        is_owner: bool,
        has_time: bool,
        scratch: &mut ThreadScratch,
    ) -> bool {
        let has_direct = self.inputs.has_direct();
        let adds_to_sums = self.progress.has_many_events.load(Relaxed) || has_time && has_direct;
        if !(is_owner || adds_to_sums && has_direct) {
            return false;
        }
        let preparation = Preparation { adds_to_sums, uses_buffers: is_owner };
        let (now, horizon) = (self.step(), self.inputs.horizon(histories));
        let is_advancing = self.progress.is_advancing();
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
                && let Ok(mut input) = coming.input.try_lock()
            {
                let began = Instant::now();
                coming.prepared_at.store(horizon, Relaxed);
                self.inputs.prepare(histories, preparation, &mut input.0, &mut scratch.delivery);
                input.1 += began.elapsed();
                return true;
            }
        }
        false
    }
}

fn take_samples(neurons: &mut Neurons, step: Step, arrivals: Arrivals, scratch: &mut SignalScratch) {
    neurons.sample(step, arrivals);
    neurons.sample_signals(step, arrivals, scratch);
}
