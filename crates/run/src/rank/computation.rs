//! A rank's neurons in one epoch, with their windows. It knows nothing of links, and outlives them in a handover or a recovery.

use std::ops::Range;
use std::time::{Duration, Instant};

use ranvier_engine::{Config, Engine, Tally};
use ranvier_epoch::{Assignment, Effort, HoldUps, Origin, PhaseTimes, RankEvent, WindowTracker};
use ranvier_exchange::KeptSpikes;
use ranvier_model::{NeuronId, Spike, Step};
use ranvier_plan::{Rank, has_neuron, neurons_without};
use ranvier_store::RankOutput;

use super::context::RankContext;
use super::outbox::Unencoded;
use super::recorder::Recorder;
use super::stopwatch::Stopwatch;
use crate::control::{Message, Phase, RankTrace, Setup};
use crate::resources::{piece_bytes, streamed_bytes};

/// A keeper's copy may lack so many of a lost rank's last steps, and the heirs have to take those in step with each other.
const CHUNK_STEPS: Step = 128;

/// With a rate limit, the machine gets the spikes at least this often, so that the leader hears of a runaway within a long window.
const COUNT_EVERY: Duration = Duration::from_millis(500);

pub struct Computation {
    pub epoch: u64,
    pub rank: Rank,
    /// The step after which the epoch began.
    pub start: Step,
    pub engine: Box<dyn Engine>,
    /// Those of the engine.
    pub neurons: Vec<Range<NeuronId>>,
    /// The rank's other neurons, which it has kept from earlier epochs. They wait at a later step.
    pub waiting: Option<Box<Computation>>,
    /// For an engine with all of the rank's neurons.
    pub config: Config,
    /// What the engines had done that have been joined to this one.
    pub joined_tally: Tally,
    pub kept: KeptSpikes,
    pub recorder: Recorder,
    pub windows: WindowTracker,
    pub stopwatch: Stopwatch,
    /// How many steps the engine has taken, in all its epochs and runs.
    pub steps_so_far: Step,
    /// The recorded spikes that it has fired for the controller's present instruction.
    pub spikes_for_reply: Vec<Spike>,
    /// How much the outbox may hold before the rank waits.
    outbox_bytes: usize,
    /// When it took its last step.
    pub stepped_at: Instant,
    /// When it last handed over any output.
    handed_over_at: Instant,
    /// When it began to end the window, while it is at that.
    saving_since: Option<Instant>,
}

impl Computation {
    /// For an `engine` that has its neurons' state at the assignment's start. The rank `began` to get there earlier.
    /// The engine lacks the neurons that are `waiting`.
    pub fn new(
        context: &RankContext,
        assignment: &Assignment,
        (mut engine, config): (Box<dyn Engine>, Config),
        mut waiting: Option<Self>,
        mut in_flight: Vec<Spike>,
        windows: WindowTracker,
        began: Instant,
    ) -> Self {
        let Setup { network, resources, is_traced, .. } = &context.setup;
        let (plan, rank) = (&assignment.plan, assignment.ranks.start);
        let kept_neurons = waiting.as_ref().map(Self::all_neurons).unwrap_or_default();
        let neurons = neurons_without(&plan.owned(network, rank), &kept_neurons);
        // The machine may not have known yet that the rank has those.
        in_flight.retain(|spike| !has_neuron(&kept_neurons, spike.neuron));
        let tally = engine.tally() + waiting.as_ref().map(Self::tally).unwrap_or_default();
        let kept = waiting.as_mut().map(|waiting| std::mem::take(&mut waiting.kept));
        Self {
            epoch: assignment.epoch,
            rank,
            start: assignment.start,
            recorder: Recorder::start(
                network,
                &mut *engine,
                neurons.clone(),
                in_flight,
                piece_bytes(&resources.machine),
            ),
            outbox_bytes: resources.outbox_bytes(network, plan, rank),
            stopwatch: Stopwatch::start(
                began,
                tally,
                HoldUps::new(plan, rank),
                resources.own_cores,
                *is_traced,
            ),
            engine,
            neurons,
            waiting: waiting.map(Box::new),
            config,
            joined_tally: Tally::default(),
            kept: kept.unwrap_or_else(|| KeptSpikes::new(network.memory_steps(), CHUNK_STEPS).spilling()),
            windows,
            steps_so_far: 0,
            spikes_for_reply: Vec::new(),
            stepped_at: Instant::now(),
            handed_over_at: Instant::now(),
            saving_since: None,
        }
    }

    /// Tells the machine where the rank stands, if that is due.
    pub fn report_position(&mut self, context: &RankContext) {
        self.windows.is_short_of_room = self.kept.is_short_of_room();
        self.windows.has_spilled = self.kept.has_spilled();
        if let Some(position) = self.windows.poll_position(self.engine.step(), self.stopwatch.now().into()) {
            context.send(Message::Event(RankEvent::Position { epoch: self.epoch, position }));
        }
    }

    /// Tells the machine what the rank has spent, if that is due. It says nothing while neurons catch up.
    pub fn report_effort(
        &mut self,
        context: &RankContext,
        round_trips: impl FnOnce() -> Vec<(Rank, Duration)>,
    ) {
        let Self { epoch, rank, engine, joined_tally, stopwatch, recorder, waiting: None, .. } = self else {
            return;
        };
        // Until then it may have waited for its peers to be built.
        if engine.step() - self.start <= recorder.memory_steps {
            return;
        }
        let Some(effort) = stopwatch.poll_effort(|| engine.tally() + *joined_tally) else { return };
        let quickest = round_trips().into_iter().min_by_key(|&(_, time)| time);
        let effort = Effort {
            step: engine.step(),
            spikes: recorder.counter.counts(),
            quickest_link: quickest.map(|(peer, time)| (peer, time.as_secs_f64())),
            ..effort
        };
        context.send(Message::Event(RankEvent::Effort { epoch: *epoch, rank: *rank, effort }));
    }

    /// The step that it may not pass until the leader or the store lets it.
    pub fn stop(&self, context: &RankContext) -> Step {
        let (step, carried) = (self.engine.step(), self.windows.carried());
        if context.outbox.held_bytes() >= self.outbox_bytes {
            step
        } else if step < carried {
            self.windows.stop().min(carried)
        } else {
            self.windows.stop()
        }
    }

    /// If the `assignment` takes over from its epoch, it belongs to that one from now on, even if the neurons never get to move.
    /// The machine has dropped any state that it has begun to save.
    pub fn pass_to(&mut self, assignment: &Assignment) {
        let follows = (self.epoch + 1, self.engine.step()) == (assignment.epoch, assignment.start);
        if follows && matches!(assignment.origin, Origin::Handover { .. }) {
            (self.epoch, self.rank) = (assignment.epoch, assignment.ranks.start);
            (self.windows, self.saving_since) = (assignment.tracker(Some(&self.windows)), None);
        }
    }

    /// Hands over the spikes and samples so far if they fill a piece or are due to be counted, or drops them if the log has them.
    pub fn stream(&mut self, context: &RankContext) {
        if self.engine.step() <= self.windows.carried() {
            // No output may reach across the last carried step, since a signal's sums could not be divided there.
            self.windows.to_save(self.recorder.take_events(&mut *self.engine));
            self.stopwatch.skip_events(self.tally());
        } else if let Some(output) = self.recorder.take_if_full(&mut *self.engine) {
            self.hand_over(context, output, None);
            self.lap(Phase::Commit);
        } else if context.setup.network.rate_limit_hz.is_some()
            && self.stepped_at.saturating_duration_since(self.handed_over_at) >= COUNT_EVERY
        {
            self.flush(context, false);
            self.lap(Phase::Commit);
        }
    }

    /// Hands over the spikes and samples so far, and if it `is_last` of this computation's output, what they have cost.
    pub fn flush(&mut self, context: &RankContext, is_last: bool) {
        if self.windows.start() < self.engine.step() && !self.is_saving() {
            let output = self.recorder.take_events(&mut *self.engine);
            let phase_times = is_last.then(|| self.stopwatch.phase_times(self.tally(), 0, &[]));
            self.hand_over(context, output, phase_times);
            self.send_trace(context);
        }
    }

    /// Does the same once, if it stands still for a handover.
    pub fn flush_for_handover(&mut self, context: &RankContext, messages_sent: impl FnOnce() -> u64) {
        let step = self.engine.step();
        if self.waiting.is_none() && self.windows.pauses_at(step) {
            let output = self.recorder.take_events(&mut *self.engine);
            let phase_times = Some(self.stopwatch.phase_times(self.tally(), messages_sent(), &[]));
            let unencoded = self.unencoded(context, output);
            context.outbox.push(Unencoded { phase_times, awaits_handover_at: Some(step), ..unencoded });
            self.send_trace(context);
        }
    }

    /// Whether it has begun to end the window, and has more of that to hand over.
    pub fn is_saving(&self) -> bool {
        self.saving_since.is_some()
    }

    /// The time since its last lap was another computation's.
    pub fn skip_time(&mut self) {
        let skipped = self.stopwatch.skip();
        self.saving_since.iter_mut().for_each(|since| *since += skipped);
    }

    /// Hands over as much of the window's end as the outbox has room for, and says whether there was any room.
    /// `links` gives the frames sent so far and the round trips to peers.
    pub fn end_window(&mut self, context: &RankContext, links: impl FnOnce() -> LinkCounts) -> bool {
        let began = *self.saving_since.get_or_insert(self.stopwatch.now());
        let (step, mut most_bytes) = (self.engine.step(), self.outbox_bytes);
        self.windows.begin_saving(step);
        if self.windows.is_last_step(step) {
            // Nothing is left to compute, so a whole copy would gain nothing.
            most_bytes = streamed_bytes(most_bytes);
            if self.windows.may_be_joined() {
                context.outbox.drop_state_before(self.epoch, step);
            }
        }
        let room = most_bytes.saturating_sub(context.outbox.held_bytes());
        // The engine's threads share the copying, which is not worth waking them for a few neurons.
        // But the outbox may be full of the waiting neurons' state, and all ranks wait for those that catch up.
        let all_fit = || self.waiting.is_some() && self.engine.state_bytes(&self.neurons) <= room;
        if room < streamed_bytes(most_bytes) / 2 && !all_fit() {
            return false;
        }
        let (output, is_whole) = self.recorder.end_window(&mut *self.engine, room);
        let links = is_whole.then(links);
        self.lap(Phase::Commit);
        let phase_times = links.map(|LinkCounts { messages, round_trips }| PhaseTimes {
            checkpoint_s: (self.stopwatch.now() - began).as_secs_f64(),
            ..self.stopwatch.phase_times(self.tally(), messages, &round_trips)
        });
        self.hand_over(context, output, phase_times);
        if is_whole {
            self.windows.finish_window(self.engine.step());
            self.saving_since = None;
            self.send_trace(context);
        }
        true
    }

    pub fn lap(&mut self, phase: Phase) -> Duration {
        self.stopwatch.lap(phase, self.engine.step())
    }

    /// Sends the spans since the last time, if the rank is traced.
    fn send_trace(&mut self, context: &RankContext) {
        if let Some(spans) = self.stopwatch.take_spans() {
            context.send(Message::Trace(RankTrace { epoch: self.epoch, rank: self.rank, spans }));
        }
    }

    fn hand_over(&mut self, context: &RankContext, output: RankOutput, phase_times: Option<PhaseTimes>) {
        self.handed_over_at = self.stepped_at;
        context.outbox.push(Unencoded { phase_times, ..self.unencoded(context, output) });
    }

    fn unencoded(&mut self, context: &RankContext, output: RankOutput) -> Unencoded {
        let output = self.windows.to_save(output);
        let Self { epoch, rank, .. } = *self;
        Unencoded {
            network: context.setup.network.clone(),
            epoch,
            rank,
            start: self.windows.start(),
            output,
            phase_times: None,
            awaits_handover_at: None,
        }
    }
}

/// What a rank's links have counted.
#[derive(Default)]
pub struct LinkCounts {
    /// Frames sent in this epoch.
    pub messages: u64,
    pub round_trips: Vec<(Rank, Duration)>,
}
