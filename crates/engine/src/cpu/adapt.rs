//! Fitting the layout to the run as it goes. This happens where the threads meet, and never changes a bit.

use std::time::{Duration, Instant};

use ranvier_model::Step;
use ranvier_random::Key;

use super::CpuEngine;
use super::builder::Keep;
use super::contention::ThreadLimit;
use crate::SynapseMode;

/// The blocks' times are taken over at least this long, and over enough steps to hold a batch of each input.
const TIMED_FOR: Duration = Duration::from_millis(16);
const TIMED_STEPS: Step = 32;
/// The rates are measured over half of the steps so far, but at most so many.
const MOST_COUNTED_STEPS: Step = 1024;
/// Rates are trusted to last this many times as long as the engine has run. So a projection is drawn until that has
/// cost an eighth of what storing it does, and a wrong guess costs at most eight times what had been lost until then.
const FORESIGHT: Step = 8;
/// Each thread stores for about this long at a time, so that the caller is never kept waiting.
const LONGEST_STORING_NS: f64 = 3e8;

/// With a [seed for the costs](crate::Config::cost_seed), a neuron's step takes from the first to the second of these times.
const DRAWN_NS: [f64; 2] = [1e3, 3e4];

/// What has been measured, and when to look again.
pub struct Measurements {
    /// The steps taken since the engine was built, and after how many it next looks at the rates.
    age: Step,
    next_count: Step,
    /// When the blocks' times were last taken, and the steps and the time in calls since.
    timed_at: Instant,
    steps: Step,
    advancing: Duration,
    /// What a step of each block took in the stretch before, unless the blocks have changed since.
    earlier_ns: Option<Vec<f64>>,
    /// What has been lost for want of a split.
    lost_ns: f64,
    /// Whether it spends most of its time waiting for other engines.
    pub is_waiting: bool,
    /// How long it has stood still to change its blocks.
    pub storing: Duration,
    pub useful_threads: usize,
    limit: ThreadLimit,
}

impl Measurements {
    pub fn new() -> Self {
        Self {
            age: 0,
            next_count: 4 * TIMED_STEPS,
            timed_at: Instant::now(),
            steps: 0,
            advancing: Duration::ZERO,
            earlier_ns: None,
            lost_ns: 0.0,
            is_waiting: false,
            storing: Duration::ZERO,
            useful_threads: 1,
            limit: ThreadLimit::NONE,
        }
    }

    pub fn threads(&self) -> usize {
        self.useful_threads.min(self.limit.threads)
    }

    pub fn is_held_to_one_thread(&self) -> bool {
        self.limit.threads == 1
    }

    /// How many steps after the last meeting it wants to look at the rates.
    pub fn steps_to_count(&self) -> Step {
        self.next_count.saturating_sub(self.age).max(TIMED_STEPS)
    }

    /// Call when it has new neurons, whose synapses may be worth storing. It needs some steps to learn the rates anew.
    pub fn count_soon(&mut self) {
        self.next_count = self.age.saturating_add(2 * TIMED_STEPS);
    }

    /// Call when the blocks have changed.
    pub fn restart_timing(&mut self) {
        (self.timed_at, self.steps, self.advancing) = (Instant::now(), 0, Duration::ZERO);
        (self.earlier_ns, self.lost_ns) = (None, 0.0);
    }
}

impl CpuEngine {
    /// Call after each meeting of the threads, with the `steps` since the last and the time that they `took`.
    pub(super) fn adapt(&mut self, steps: Step, took: Duration) {
        let (measured, steps_left) = (&mut self.measured, &mut self.layout.config.steps_left);
        *steps_left = steps_left.saturating_sub(steps);
        (measured.age, measured.steps) = (measured.age.saturating_add(steps), measured.steps + steps);
        measured.advancing += took;
        let is_measured = self.layout.config.cost_seed.is_none();
        let is_timed =
            measured.steps >= TIMED_STEPS && (!is_measured || measured.timed_at.elapsed() >= TIMED_FOR);
        let has_split = is_timed && self.balance();
        let is_counted = has_split || self.measured.age >= self.measured.next_count;
        let expected_ns = if is_counted { self.choose_stored() } else { 0.0 };
        if expected_ns > 0.0 || has_split {
            let began = Instant::now();
            self.rebuild(Keep::EventsInFlight).expect("only reading a list can fail, and none is read again");
            self.measured.storing += began.elapsed();
            // On some machines fresh memory is many times as dear as on others. A short pause says little about that.
            let taken_ns = began.elapsed().as_nanos() as f64 * self.measured.threads() as f64;
            if is_measured
                && !has_split
                && expected_ns > LONGEST_STORING_NS * self.measured.threads() as f64 / 4.0
            {
                self.layout.storing_factor *= (taken_ns / expected_ns).clamp(1.0, 4.0);
            }
        }
        if self.start_threads().is_err() {
            self.measured.limit.threads = self.threads.len() + 1;
        }
    }

    /// Measures the rates, and has the layout store more if that is worth it. Gives the time that this should take.
    fn choose_stored(&mut self) -> f64 {
        let Self { network, layout, measured, .. } = self;
        self.sources.measure_rates(network, &self.scheduler.read().histories, &mut layout.spikes_each);
        if measured.useful_threads < layout.config.threads {
            measured.useful_threads = layout.useful_threads().max(measured.useful_threads);
        }
        let steps = layout.config.steps_left.min(measured.age.saturating_mul(FORESIGHT));
        let most_ns = LONGEST_STORING_NS * measured.threads() as f64;
        let stored_ns = match layout.config.synapses {
            SynapseMode::Auto => layout.store_best(network, steps, most_ns, measured.is_waiting),
            SynapseMode::Stored | SynapseMode::Drawn => 0.0,
        };
        // Engines that share a network look at the same steps, so that they mostly stand still together.
        let wait = if stored_ns < most_ns { measured.age / 2 } else { 0 };
        let interval = wait.clamp(TIMED_STEPS, MOST_COUNTED_STEPS).next_power_of_two();
        measured.next_count = measured.age.saturating_add(interval - self.step % interval);
        stored_ns
    }

    /// What a step of each block has taken in the last so many `steps`. It notes whether the engine has waited or lacked cores.
    fn take_times_ns(&mut self, steps: f64) -> Vec<f64> {
        let busy = self.take_work();
        let Self { layout, measured, .. } = self;
        if let Some(key) = layout.config.cost_seed.map(Key::root) {
            let each_ns = |neuron| DRAWN_NS[0] + (DRAWN_NS[1] - DRAWN_NS[0]) * key.uniform(neuron);
            return layout
                .blocks
                .iter()
                .map(|it| it.neurons.len() as f64 * each_ns(it.neurons.start))
                .collect();
        }
        let advancing = std::mem::take(&mut measured.advancing);
        measured.is_waiting =
            2 * advancing < std::mem::replace(&mut measured.timed_at, Instant::now()).elapsed();
        let working = measured.threads();
        if let Some(running_share) = self.scheduler.contention.take_running_share(working) {
            measured.limit.judge(working, running_share);
        }
        busy.iter().map(|busy| busy.as_nanos() as f64 / steps).collect()
    }

    /// Takes the blocks' times, and splits those that the threads wait for. Says whether it has split any.
    fn balance(&mut self) -> bool {
        let (steps, working) = (f64::from(std::mem::take(&mut self.measured.steps)), self.measured.threads());
        let times_ns = self.take_times_ns(steps);
        let Self { layout, measured, .. } = self;

        // A thread that loses its core makes some block look slow, but hardly the same one twice.
        let earlier_ns = measured.earlier_ns.replace(times_ns.clone());
        for ((block, now_ns), earlier_ns) in
            layout.blocks.iter_mut().zip(times_ns).zip(earlier_ns.iter().flatten())
        {
            block.step_ns = now_ns.min(*earlier_ns);
        }
        if self.measured.threads() == working {
            // The threads even out their shares by stealing. This only has them report how long they had a core.
            self.scheduler.reshare(working);
        } else {
            self.reshare();
        }

        let Self { network, layout, measured, .. } = self;
        let may_split = earlier_ns.is_some() && !measured.is_waiting;
        let split = may_split.then(|| layout.split(measured.threads())).flatten();
        measured.lost_ns = split.as_ref().map_or(0.0, |split| measured.lost_ns + split.gain_ns * steps);
        let steps_ahead = f64::from(layout.config.steps_left);
        let is_paid = |stall_ns: f64, gain_ns: f64| {
            stall_ns <= (f64::from(FORESIGHT) * measured.lost_ns).min(gain_ns * steps_ahead)
        };
        let split = split.filter(|split| {
            is_paid(split.stall_ns, split.gain_ns) && layout.has_room_to_split(network, &split.blocks)
        });
        split.map(|split| layout.blocks = split.blocks).is_some()
    }
}
