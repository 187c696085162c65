//! The engine that runs on the threads of one process.

mod adapt;
mod basis;
mod block;
mod builder;
mod contention;
mod coupling;
mod foresight;
mod joining;
mod junctions;
mod live;
mod output;
mod parker;
mod pinning;
mod progress;
mod saving;
mod scheduler;
mod sources;
#[cfg(test)]
mod tests;

use std::any::Any;
use std::cell::LazyCell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use ranvier_model::{
    Answer, Change, Network, NeuronId, NeuronStates, Payload, Query, Sample, Seeds, SourceValues, Spike,
    Step, VALUE_STEPS_AHEAD,
};

use self::adapt::Measurements;
use self::block::{Block, Work};
use self::builder::{Builder, Keep};
use self::contention::CoreClock;
pub use self::contention::time_queued;
use self::output::collect;
use self::scheduler::{Scheduler, Worker};
use self::sources::{LONGEST_ADVANCE, SourcePopulations};
use crate::fault::first_fault;
use crate::layout::EngineLayout;
use crate::neurons::SignalSums;
use crate::short_term::SourceFactors;
use crate::{BuildError, Config, Engine, NeuronFault, StateError, SynapseMode, Tally};

/// Sorting the spikes of so many steps takes longer than moving the caller's blocks to other threads.
const LONG_BATCH_STEPS: Step = 32;
/// Sweeping the archived spikes of so many neurons takes longer than waking a thread.
const NEURONS_FOR_A_SWEEPING_THREAD: usize = 256;

/// The [`Engine`] for CPUs. The thread that calls it is one of those that work.
pub struct CpuEngine {
    network: Arc<Network>,
    layout: EngineLayout,
    builder: Builder,
    sources: SourcePopulations,
    scheduler: Arc<Scheduler>,
    own_worker: Worker,
    threads: Vec<JoinHandle<()>>,
    measured: Measurements,
    step: Step,
    /// The last step that its caller has allowed, and the one at which its threads next come to rest.
    allowed: Step,
    meeting: Step,
    /// The step and the time at which they last set out from rest.
    set_out: (Step, Instant),
    /// The step at which it was given its neurons.
    start: Step,
    /// The next step after which a list of its own is given new weights.
    next_assignment: Step,
    /// From this step on, an edit drops what is past from its network.
    next_forgetting: Step,
    /// What has been taken from the blocks: their work, with the times as means over the threads, and more.
    work: Work,
    samples: Vec<Vec<Sample>>,
    payloads: Vec<Payload>,
    /// The step after which its gap junctions or its neurons' capacitances may first differ from those that it has last checked.
    next_junction_check: Step,
    /// Whether its caller has shown that it has the memory for a copy of all state, by asking for it in one call.
    has_room_for_copy: bool,
}

impl CpuEngine {
    /// Wires the `owned` neurons, to go on after `step`. See [`build`](crate::build).
    pub fn build(
        network: Arc<Network>,
        seeds: impl Into<Seeds>,
        owned: &[Range<NeuronId>],
        config: &Config,
        step: Step,
    ) -> Result<Self, BuildError> {
        let (seeds, own_network) = (seeds.into(), Arc::clone(&network));
        let builder = Builder::new(config.instructions.level(), seeds);
        let (layout, sources, scheduler, own_worker, threads, work, samples, payloads) = Default::default();
        let measured = Measurements::new();
        let mut engine = Self {
            network: own_network,
            layout,
            builder,
            sources,
            scheduler,
            own_worker,
            threads,
            measured,
            step,
            allowed: step,
            meeting: step,
            set_out: (step, Instant::now()),
            start: step,
            next_assignment: Step::MAX,
            next_forgetting: step,
            work,
            samples,
            payloads,
            next_junction_check: step,
            has_room_for_copy: false,
        };
        engine.restart(network, seeds, owned, config, step, false)?;
        Ok(engine)
    }

    /// Stores at once what [`SynapseMode::Auto`] would come to store if the rates were as expected.
    pub fn store_ahead(&mut self) -> Result<(), BuildError> {
        if self.layout.config.synapses == SynapseMode::Auto {
            self.layout.store_best(&self.network, self.layout.config.steps_left, f64::INFINITY, false);
        }
        self.rebuild(Keep::EventsInFlight)
    }

    /// Makes the blocks match the layout.
    fn rebuild(&mut self, keep: Keep) -> Result<(), BuildError> {
        self.take_work();
        self.gather_samples();
        let mut shared = self.scheduler.write();
        if keep < Keep::EventsInFlight {
            (self.sources, shared.histories) = SourcePopulations::new(&self.network, &self.layout, self.step);
        }
        self.builder.build(&self.network, &mut shared, &self.layout, &self.sources, self.step, keep)?;
        drop(shared);
        self.show_values(&(0..NeuronId::MAX));
        self.next_assignment = self.find_next_assignment();
        self.measured.restart_timing();
        self.reshare();
        Ok(())
    }

    /// Evens out the threads' shares, and tells them.
    fn reshare(&mut self) {
        self.layout.rebalance(self.measured.threads());
        for (block, planned) in self.scheduler.read().blocks.iter().zip(&self.layout.blocks) {
            block.owner.store(planned.thread, Relaxed);
        }
        self.scheduler.reshare(self.measured.threads());
    }

    fn start_threads(&mut self) -> std::io::Result<()> {
        for number in self.threads.len() + 1..self.measured.threads() {
            let scheduler = Arc::clone(&self.scheduler);
            self.threads
                .push(thread::Builder::new().name("engine".into()).spawn(move || scheduler.serve(number))?);
        }
        Ok(())
    }

    /// Adds the blocks' work to its own, and gives the time of each.
    fn take_work(&mut self) -> Vec<Duration> {
        let shared = self.scheduler.read();
        let works: Vec<Work> =
            shared.blocks.iter().map(|block| std::mem::take(&mut block.state().work)).collect();
        self.work += Work::mean(works.iter().copied(), self.layout.config.threads);
        works.iter().map(Work::busy).collect()
    }

    /// Joins the blocks' sums of signals. Apart they would take many times the memory that a plan counts for them.
    fn gather_signals(&mut self) {
        if self.network.populations.iter().any(|population| !population.signals.is_empty()) {
            let (kinds, mut sums) = (self.network.signal_kinds(), SignalSums::default());
            self.scheduler
                .read()
                .blocks
                .iter()
                .for_each(|block| sums.take(&mut block.state().neurons, &kinds));
            sums.into_samples(&kinds, &mut self.samples);
        }
    }

    fn gather_samples(&mut self) {
        self.gather_signals();
        let variables = LazyCell::new(|| self.network.recorded_variables());
        for block in &self.scheduler.read().blocks {
            let mut state = block.state();
            state.ordered.iter_mut().for_each(|input| input.take_samples(&mut self.samples));
            for probe in state.neurons.probes.iter_mut().filter(|probe| !probe.samples.is_empty()) {
                let number = variables.iter().position(|name| *name == probe.variable);
                self.samples[number.expect("each trace's variable is listed")].append(&mut probe.samples);
            }
        }
    }

    /// Takes the steps through `until` or the next meeting, whichever is first.
    fn take_steps(&mut self, until: Step, fired: &mut Vec<Spike>) -> Result<(), NeuronFault> {
        self.choose_writers();
        let (now, last_meeting, shared) = (self.step, self.meeting, self.scheduler.read());
        let next_duty =
            self.next_assignment.min(self.next_junction_check).min(self.builder.traces.next_sweep(now));
        let next_duty = next_duty.min(self.sources.foresight.limit());
        let longest = if self.builder.values.is_empty() { LONGEST_ADVANCE } else { VALUE_STEPS_AHEAD };
        self.meeting = until
            .max(self.allowed)
            .min(next_duty)
            .min(self.set_out.0.saturating_add(self.measured.steps_to_count().min(longest)));
        self.step = until.min(self.meeting);
        self.sources.permit(&shared.histories, now, self.meeting);
        self.sources.write_foreseen(&self.network, &shared.histories, last_meeting, self.meeting);
        self.scheduler.advance(&shared, self.step, self.meeting, &mut self.own_worker);
        if self.step - now >= LONG_BATCH_STEPS {
            self.scheduler.lend_blocks();
        }
        collect(
            &self.network,
            shared.blocks.iter().map(Block::fired),
            now..self.step,
            fired,
            &mut self.payloads,
        )
        .inspect_err(|_| self.scheduler.advance(&shared, self.meeting, self.meeting, &mut self.own_worker))
    }

    /// Has the targets of plastic synapses forget old spikes, if that is due at this meeting.
    fn sweep(&self) {
        let (until, traces, shared) = (self.step, &self.builder.traces, self.scheduler.read());
        if until == traces.next_sweep(self.set_out.0) {
            let forget = |block: &Block| {
                block.state().ordered.iter_mut().for_each(|input| input.forget(until, traces))
            };
            let neurons: usize = shared.blocks.iter().map(|block| block.ids.len()).sum();
            self.builder.pool.map(
                self.measured.threads().min(neurons / NEURONS_FOR_A_SWEEPING_THREAD),
                shared.blocks.iter().collect(),
                forget,
            );
        }
    }
}

impl Engine for CpuEngine {
    fn restart(
        &mut self,
        network: Arc<Network>,
        seeds: Seeds,
        owned: &[Range<NeuronId>],
        config: &Config,
        step: Step,
        keeps_state: bool,
    ) -> Result<(), BuildError> {
        if keeps_state {
            assert_eq!(step, self.step, "a state is good for one step only");
            self.check_loaded()?;
        }
        self.set_cores_stay_awake(config.cores_stay_awake);
        let is_same =
            seeds == self.builder.seeds && (Arc::ptr_eq(&network, &self.network) || network == self.network);
        let keeps_blocks = is_same || self.builder.suits([&self.network, &network], seeds);
        if keeps_state && !keeps_blocks {
            let states = if step > 0 { self.save(owned) } else { Vec::new() };
            self.restart(network, seeds, owned, config, step, false)?;
            return Ok(self.load(&states)?);
        }
        self.gather_samples();
        self.samples = vec![Vec::new(); network.sample_names().count() + network.signal_kinds().len()];
        self.payloads.clear();
        (self.has_room_for_copy, self.next_junction_check) = (false, step);
        [self.step, self.allowed, self.meeting, self.start, self.next_forgetting] = [step; 5];
        self.take_work();

        let old = std::mem::replace(&mut self.network, network);
        if !keeps_blocks {
            self.scheduler.write().blocks.clear();
            (self.builder, self.layout) = (Builder::new(self.builder.level, seeds), EngineLayout::default());
        } else if !is_same {
            self.layout.targets.clear();
            self.builder.change_network([&old, &self.network], seeds);
        }
        drop(old);
        self.layout.assign(&self.network, owned, config);
        self.measured.useful_threads = self.layout.useful_threads().max(self.layout.threads());
        self.measured.count_soon();
        // Where threads are scarce, these come before those of the pool, which it can do without.
        self.start_threads()?;
        self.rebuild(match (keeps_state, is_same) {
            (false, _) => Keep::Synapses,
            (true, false) => Keep::SavedState,
            (true, true) => Keep::State,
        })
    }

    fn absorb(&mut self, other: Box<dyn Engine>, config: &Config, steps: Step) -> Result<(), BuildError> {
        self.join(*(other as Box<dyn Any>).downcast().expect("a rank has one kind of engine"), config, steps)
    }

    fn edit(&mut self, change: &Change) -> Result<(), BuildError> {
        self.make(change)
    }

    fn read(&mut self, query: &Query) -> Result<Answer, BuildError> {
        self.answer(query)
    }

    fn network(&self) -> Arc<Network> {
        Arc::clone(&self.network)
    }

    fn step(&self) -> Step {
        self.step
    }

    fn receive(&mut self, spikes: &[Spike]) {
        self.sources.receive(&self.network, &self.scheduler.read().histories, spikes);
    }

    fn receive_payloads(&mut self, payloads: &[Payload]) {
        self.sources.receive_payloads(&self.network, &self.scheduler.read().histories, payloads);
    }

    fn take_payloads(&mut self, payloads: &mut Vec<Payload>) {
        payloads.append(&mut self.payloads);
    }

    fn payloads_in_flight(&self) -> Vec<Payload> {
        let mut payloads = Vec::new();
        for block in &self.scheduler.read().blocks {
            payloads.extend(block.state().factors.iter().flat_map(SourceFactors::in_flight));
        }
        payloads
    }

    fn value_sources(&self) -> Vec<Vec<NeuronId>> {
        self.builder.values.remote_sources()
    }

    fn read_values(&self, variable: usize, step: Step, neurons: &[NeuronId], values: &mut Vec<f64>) {
        self.builder.values.read(variable, step, neurons, values);
    }

    fn receive_values(&mut self, values: &SourceValues) {
        self.builder.values.receive(values);
    }

    fn received_through(&mut self, population: usize, step: Step) {
        self.sources.received_through(&self.scheduler.read().histories, population, step);
    }

    fn prepare(&mut self) -> bool {
        self.scheduler.prepare(&mut self.own_worker)
    }

    fn set_cores_stay_awake(&mut self, stay_awake: bool) {
        self.scheduler.cores_stay_awake.store(stay_awake, Relaxed);
    }

    fn allow(&mut self, step: Step) {
        self.allowed = self.allowed.max(step);
    }

    fn foresee(&mut self, through: Step, spikes: &[Spike], payloads: &[Payload]) {
        self.receive_payloads(payloads);
        self.sources.foresight.add(through, spikes);
    }

    fn advance(&mut self, until: Step, fired: &mut Vec<Spike>) -> Result<(), NeuronFault> {
        if self.step == self.start && self.step < until {
            self.check_loaded().expect("the caller has loaded every neuron");
        }
        self.scheduler.is_called.store(true, Relaxed);
        while self.step < until {
            if self.step == self.meeting {
                if self.step >= self.next_junction_check {
                    self.next_junction_check = self.next_pass_over_junctions();
                    self.check_junctions()?;
                }
                self.set_out = (self.step, Instant::now());
            }
            // A thread that is left alone has to find out by itself when the machine is free again.
            let clock = self.measured.is_held_to_one_thread().then(CoreClock::start);
            // An event that was put off may have failed still earlier.
            self.take_steps(until, fired).or_else(|fault| self.settle().and(Err(fault)))?;
            clock.into_iter().for_each(|clock| self.scheduler.contention.add(clock));
            if self.step < self.meeting {
                return Ok(());
            }
            let (began, steps) = (self.set_out.1, self.step - self.set_out.0);
            self.builder.traces.settle(self.step);
            self.sweep();
            if self.step % (2 * LONGEST_ADVANCE) < steps {
                self.gather_signals();
            }
            self.adapt(steps, began.elapsed());
            if self.step == self.next_assignment {
                self.next_junction_check = self.step;
                self.rebuild(Keep::EventsInFlight).expect("a list with assignments has been read already");
            }
        }
        self.scheduler.is_called.store(!self.measured.is_waiting, Relaxed);
        Ok(())
    }

    fn settle(&mut self) -> Result<(), NeuronFault> {
        if self.network.projections.iter().all(|projection| projection.synapse_equations().is_none()) {
            return Ok(());
        }
        let threads = self.threads_for(self.measure_state(std::slice::from_ref(&(0..NeuronId::MAX))));
        let shared = self.scheduler.read();
        let faults = self
            .builder
            .pool
            .map(threads, Vec::from_iter(&shared.blocks), |block| block.state().settle(block.step()));
        first_fault(faults.into_iter().flatten())
            .map_or(Ok(()), |first| Err(NeuronFault::new(&self.network, first)))
    }

    fn save(&mut self, neurons: &[Range<NeuronId>]) -> Vec<NeuronStates> {
        self.copy_state(neurons, neurons)
    }

    fn save_from(&mut self, first: NeuronId, most_bytes: usize) -> (Vec<NeuronStates>, Option<NeuronId>) {
        self.copy_state_from(first, most_bytes)
    }

    fn state_bytes(&self, neurons: &[Range<NeuronId>]) -> usize {
        self.measure_state(neurons)
    }

    fn load(&mut self, states: &[NeuronStates]) -> Result<(), StateError> {
        assert_eq!(self.step, self.start, "state is loaded before the first step");
        self.take_state(states)?;
        for piece in states.iter().filter(|it| !it.is_supplement()) {
            self.show_values(&piece.neurons);
        }
        let lags = |block: &Block| {
            let is_loaded = block.state().neurons.check_loaded().is_ok();
            is_loaded && self.builder.is_outdated(&self.network, block, self.step)
        };
        if self.scheduler.read().blocks.iter().any(lags) {
            self.rebuild(Keep::EventsInFlight).expect("a list that is set has been read already");
        }
        Ok(())
    }

    fn check_loaded(&self) -> Result<(), StateError> {
        self.scheduler.read().blocks.iter().try_for_each(|block| {
            let state = block.state();
            state.neurons.check_loaded().and_then(|()| state.lists.check_loaded())
        })
    }

    fn take_samples(&mut self) -> Vec<Vec<Sample>> {
        self.gather_samples();
        let mut samples: Vec<_> = self.samples.iter_mut().map(std::mem::take).collect();
        samples.iter_mut().for_each(|samples| samples.sort_by_key(|sample| sample.step));
        samples
    }

    fn tally(&self) -> Tally {
        let (shared, mut work) = (self.scheduler.read(), self.work);
        work += Work::mean(shared.blocks.iter().map(|block| block.state().work), self.layout.config.threads);
        let projections = || shared.blocks.iter().flat_map(|block| &block.projections);
        let ordered = |block: &Block| block.state().ordered.iter().map(|input| input.synapses()).sum::<u64>();
        let ordered: u64 = shared.blocks.iter().map(ordered).sum();
        Tally {
            synapses: ordered + projections().map(|projection| projection.synapses).sum::<u64>(),
            stored_synapses: ordered
                + projections().map(|projection| projection.stored_synapses()).sum::<u64>(),
            synaptic_events: work.synaptic_events,
            update: work.update,
            deliver: work.deliver,
            storing: self.measured.storing,
        }
    }
}

impl Drop for CpuEngine {
    fn drop(&mut self) {
        self.scheduler.stop();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

/// The `blocks` that have some of these `neurons`.
fn holding<'a>(blocks: &'a [Block], neurons: &Range<NeuronId>) -> &'a [Block] {
    let later = &blocks[blocks.partition_point(|block| block.ids.end <= neurons.start)..];
    &later[..later.partition_point(|block| block.ids.start < neurons.end)]
}
