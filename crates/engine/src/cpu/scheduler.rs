//! Which thread works on which block, and when.
//!
//! There is no barrier between steps. A block can advance as soon as the spikes that it needs are known, so
//! parts of a network that are joined only by long delays drift apart by as much. Each thread has a share of the
//! blocks, which keeps them in its cache. It looks for work in this order:
//!
//! 1. advance a block of its own, first to the step that the caller waits for and then beyond;
//! 2. prepare the coming steps of its own blocks, from the older spikes;
//! 3. steal a block that its owner has not got round to, or help with a large block of another thread: with the plastic synapses
//!    of the step at hand, or by preparing later steps.
//!
//! So a thread that is slow, asleep or without a core is never waited for. A thief keeps the block, which is in its
//! cache by then, so the shares follow hot spots and slow cores within a few steps. A general thread pool would take
//! longer to hand out a task than a small network takes over a step.

use std::cell::Cell;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::time::Duration;

use crossbeam_utils::CachePadded;
use ranvier_model::Step;

use super::block::{Block, ThreadScratch};
use super::contention::{ContentionMeter, CoreClock};
use super::parker::Parker;
use super::pinning::Pinned;
use crate::delivery::SpikeHistory;
use crate::sync::{AtomicBool, AtomicU32, AtomicUsize, Instant};

/// How long a small block must have been ready before it is stolen. Its owner is most likely about to come.
const STEAL_AFTER: Duration = Duration::from_micros(10);
/// A thief chooses the block that is furthest behind among so many that are ready, since the most wait for that.
const MOST_COMPARED: usize = 16;
/// How long an idle thread spins before it offers its core to others: longer than most waits within a step.
const YIELD_AFTER: Duration = Duration::from_micros(50);
/// While it waits for the engine's other threads it goes on for this long, and only then sleeps.
const SLEEP_AFTER: Duration = Duration::from_millis(3);
/// While the engine's caller waits, the core is better left to whatever brings the spikes.
const SLEEP_SOON_AFTER: Duration = Duration::from_micros(200);
/// The state of more neurons than this, for each thread, comes from memory in each step. With fewer, prefetching it is a loss.
const MOST_CACHED_NEURONS: usize = 100_000;

const PANICKED: &str = "no thread of the engine has panicked";

/// What the threads work on.
#[derive(Default)]
pub struct Shared {
    /// In the order of their neurons.
    pub blocks: Vec<Block>,
    pub histories: Vec<SpikeHistory>,
}

#[derive(Default)]
pub struct Scheduler {
    shared: RwLock<Shared>,
    /// The step that the caller waits for, and the one at which the blocks next meet. That is no earlier.
    until: AtomicU32,
    meeting: AtomicU32,
    /// Whether the engine's caller is inside a call that takes steps, or is likely to be back at once.
    pub is_called: AtomicBool,
    /// See [`Config::cores_stay_awake`](crate::Config::cores_stay_awake).
    pub cores_stay_awake: AtomicBool,
    /// How many threads may work. The others wait in `surplus`.
    threads: AtomicUsize,
    /// Raised to have the threads let go of the blocks, and look anew which are theirs.
    generation: AtomicU32,
    is_being_changed: AtomicBool,
    /// Set when the engine is dropped, or when one of its threads has panicked.
    stopped: AtomicBool,
    parker: CachePadded<Parker>,
    surplus: Parker,
    pub contention: ContentionMeter,
}

/// One thread's place in the scheduler. The thread that calls the engine has the number 0.
#[derive(Default)]
pub struct Worker {
    number: usize,
    /// The numbers of its blocks. Some may have been stolen since it last looked.
    own: Vec<usize>,
    /// The place in `own` at which it last found a step to prepare.
    preparing: usize,
    generation: u32,
    pub scratch: Box<ThreadScratch>,
}

impl Scheduler {
    pub fn read(&self) -> RwLockReadGuard<'_, Shared> {
        self.shared.read().expect(PANICKED)
    }

    /// Has all threads let go of the blocks, which must be at rest.
    pub fn write(&self) -> RwLockWriteGuard<'_, Shared> {
        self.is_being_changed.store(true, Release);
        self.generation.fetch_add(1, Release);
        let shared = self.shared.write().expect(PANICKED);
        self.until.store(0, Release);
        self.meeting.store(0, Release);
        self.generation.fetch_add(1, Release);
        self.is_being_changed.store(false, Release);
        shared
    }

    /// Lets so many `threads` work, each on the blocks that name it as their owner.
    pub fn reshare(&self, threads: usize) {
        let before = self.threads.swap(threads, Release);
        self.generation.fetch_add(1, Release);
        if threads > before {
            self.surplus.wake_all();
        }
    }

    /// Has all blocks advance to `until`, with the calling thread as one of the workers. The other threads go on to the `meeting`.
    pub fn advance(&self, shared: &Shared, until: Step, meeting: Step, worker: &mut Worker) {
        let mut turn = self.turn(shared, worker);
        self.meeting.store(meeting, Release);
        self.until.store(until, Release);
        self.parker.wake_all();
        // Between the calls the caller starts other threads, which must not inherit its core.
        let _pinned = self.pinned_threads().and_then(|threads| Pinned::new(0, threads));
        let is_stopped = || self.stopped.load(Acquire);
        let behind = Cell::new(&shared.blocks[..]);
        let is_over = || {
            let done = behind.get().iter().take_while(|block| block.fired_through() >= until).count();
            behind.update(|blocks| &blocks[done..]);
            behind.get().is_empty() || is_stopped()
        };
        while !turn.work(is_over) {
            self.parker.park_unless(|| is_over() || self.has_work(shared));
        }
        assert!(!is_stopped(), "{PANICKED}");
    }

    /// Lets the other threads take the caller's blocks on to the meeting, until it is back.
    pub fn lend_blocks(&self) {
        self.until.store(self.meeting.load(Relaxed), Release);
    }

    /// Prepares one step of a block, best one of the worker's own, if there is any to prepare.
    pub fn prepare(&self, worker: &mut Worker) -> bool {
        self.turn(&self.read(), worker).prepare(true)
    }

    /// The life of any other thread. If it panics, all stop.
    pub fn serve(&self, number: usize) {
        let _stop_the_others = scopeguard::guard((), |()| self.stop());
        let (mut worker, is_stopped) =
            (Worker { number, ..Worker::default() }, || self.stopped.load(Acquire));
        let is_wanted = || number < self.threads.load(Acquire);
        let (mut pinned_threads, mut _pinned) = (None, None);
        while !is_stopped() {
            if pinned_threads != self.pinned_threads() {
                (pinned_threads, _pinned) = (self.pinned_threads(), None);
                _pinned = pinned_threads.and_then(|threads| Pinned::new(number, threads));
            }
            if !is_wanted() {
                self.surplus.park_unless(|| is_stopped() || is_wanted());
            } else if !self.take_turn(&mut worker) {
                let has_work = || self.shared.try_read().is_ok_and(|shared| self.has_work(&shared));
                self.parker.park_unless(|| is_stopped() || has_work());
            }
        }
    }

    /// How many threads work, if each should stay on a core of its own.
    fn pinned_threads(&self) -> Option<usize> {
        self.cores_stay_awake.load(Relaxed).then(|| self.threads.load(Relaxed))
    }

    /// Works until the generation changes. Returns `false` if it gave up sooner, after a long time without work.
    fn take_turn(&self, worker: &mut Worker) -> bool {
        let Ok(shared) = self.shared.read() else { return false };
        let (clock, mut turn) = (CoreClock::start(), self.turn(&shared, worker));
        let generation = turn.worker.generation;
        let is_over = || self.generation.load(Acquire) != generation || self.stopped.load(Acquire);
        let goes_on = !self.is_being_changed.load(Acquire) && turn.work(is_over);
        self.contention.add(clock);
        goes_on
    }

    pub fn stop(&self) {
        self.stopped.store(true, Release);
        self.parker.wake_all();
        self.surplus.wake_all();
    }

    fn has_work(&self, Shared { blocks, histories, .. }: &Shared) -> bool {
        blocks.iter().any(|block| block.is_ready(histories, self.until.load(Acquire)))
    }

    fn turn<'a>(&'a self, shared: &'a Shared, worker: &'a mut Worker) -> Turn<'a> {
        let (generation, Shared { blocks, histories, .. }) = (self.generation.load(Acquire), shared);
        if std::mem::replace(&mut worker.generation, generation) != generation {
            let neurons: usize = blocks.iter().map(|block| block.ids.len()).sum();
            worker.scratch.state_exceeds_cache = neurons > MOST_CACHED_NEURONS * self.threads.load(Relaxed);
            worker.own =
                (0..blocks.len()).filter(|&at| blocks[at].owner.load(Relaxed) == worker.number).collect();
        }
        Turn { scheduler: self, blocks, histories, worker }
    }
}

/// A worker while it holds on to the blocks.
struct Turn<'a> {
    scheduler: &'a Scheduler,
    blocks: &'a [Block],
    histories: &'a [SpikeHistory],
    worker: &'a mut Worker,
}

impl<'a> Turn<'a> {
    /// Works until it `is_over`. Returns `false` if it gave up sooner, after a long time without work.
    fn work(&mut self, is_over: impl Fn() -> bool) -> bool {
        while !is_over() {
            // Preparing moves sums in and out of the cache. Where blocks are large, taking a whole one is cheaper.
            let steals_first = self.worker.own.first().is_none_or(|&at| self.blocks[at].is_large());
            let has_worked = self.advance_own()
                || self.go_ahead()
                || steals_first && self.steal(None)
                || self.may_prepare() && self.prepare(false)
                || steals_first && self.help();
            if !has_worked && !self.idle(&is_over) {
                return false;
            }
        }
        true
    }

    fn until(&self) -> Step {
        self.scheduler.until.load(Acquire)
    }

    fn is_ready(&self, at: usize) -> bool {
        self.blocks[at].is_ready(self.histories, self.until())
    }

    fn advance_own(&mut self) -> bool {
        let (mut nth, mut has_worked) = (0, false);
        while let Some(&at) = self.worker.own.get(nth) {
            if self.is_own(at) {
                has_worked |= self.advance(at, self.until());
                nth += 1;
            } else {
                self.worker.own.remove(nth);
            }
        }
        if has_worked {
            // The next pass begins with the blocks that are still in the cache.
            self.worker.own.reverse();
        }
        has_worked
    }

    fn is_own(&self, at: usize) -> bool {
        self.blocks[at].owner.load(Relaxed) == self.worker.number
    }

    /// The blocks of other threads. Each thief goes through them from another place.
    fn others(&self) -> impl Iterator<Item = usize> + use<'a> {
        let (blocks, number) = (self.blocks, self.worker.number);
        let start = self.worker.own.first().copied().unwrap_or(0);
        (start..blocks.len())
            .chain(0..start)
            .rev()
            .filter(move |&at| blocks[at].owner.load(Relaxed) != number)
    }

    /// How far it may take its own blocks. The caller has to be back in time to send the spikes.
    fn furthest(&self) -> Step {
        if self.worker.number == 0 { self.until() } else { self.scheduler.meeting.load(Acquire) }
    }

    /// Takes one of its own blocks beyond the step that the caller waits for.
    fn go_ahead(&mut self) -> bool {
        let furthest = self.furthest();
        furthest > self.until()
            && (0..self.worker.own.len()).any(|nth| self.advance(self.worker.own[nth], furthest))
    }

    fn advance(&mut self, at: usize, until: Step) -> bool {
        let meeting = || self.scheduler.meeting.load(Acquire);
        let has_worked = self.blocks[at].advance(self.histories, until, meeting, &mut self.worker.scratch);
        if has_worked {
            self.scheduler.parker.wake_all();
        }
        has_worked
    }

    /// Advances one of the others' blocks, and keeps it. A small one is left to its owner unless it is `overdue`.
    fn steal(&mut self, overdue: Option<usize>) -> bool {
        let is_wanted = |&at: &usize| self.blocks[at].is_large() && self.is_ready(at);
        let Some(at) = overdue.or_else(|| self.others().find(is_wanted)) else { return false };
        let has_worked = self.advance(at, self.until());
        if has_worked {
            self.blocks[at].owner.store(self.worker.number, Relaxed);
            if !self.worker.own.contains(&at) {
                self.worker.own.push(at);
            }
        }
        has_worked
    }

    /// Does one task for a block that another thread is advancing. The caller helps only with the blocks that it waits for.
    fn help(&mut self) -> bool {
        let (blocks, furthest) = (self.blocks, self.furthest());
        self.others().any(|at| blocks[at].step() < furthest && blocks[at].help(&mut self.worker.scratch))
    }

    /// The caller is the thread that will send the spikes. Once its own blocks are done it only helps to finish
    /// the others, for preparing could keep it busy long after they have.
    fn may_prepare(&self) -> bool {
        self.worker.number > 0 || self.worker.own.iter().any(|&at| self.blocks[at].step() < self.until())
    }

    /// Prepares a step of one of its own blocks or else, if it `helps_others`, of another thread's large one.
    /// Between two calls it looks at all its blocks, so if those are many it prepares several.
    fn prepare(&mut self, helps_others: bool) -> bool {
        let mut others = self.others();
        let (Worker { own, preparing, scratch, .. }, blocks) = (&mut *self.worker, self.blocks);
        let has_time = !self.scheduler.is_called.load(Relaxed);
        let mut prepare =
            |at: usize, is_owner| blocks[at].prepare(self.histories, is_owner, has_time, scratch);
        let places = (*preparing..*preparing + own.len()).map(|place| place % own.len());
        let prepared = places.filter(|&place| prepare(own[place], true)).take(own.len().div_ceil(16)).last();
        prepared.inspect(|&place| *preparing = place).is_some()
            || helps_others && others.any(|at| blocks[at].is_large() && prepare(at, false))
    }

    /// Spins until it has work of its own again, or has done some for another thread. Returns `false` if it gives up.
    fn idle(&mut self, is_over: impl Fn() -> bool) -> bool {
        let (began, mut seen_ready) = (Instant::now(), None::<(usize, Step)>);
        let Scheduler { is_called, cores_stay_awake, .. } = self.scheduler;
        let sleep_after = || {
            if cores_stay_awake.load(Relaxed) {
                YIELD_AFTER
            } else if is_called.load(Relaxed) {
                SLEEP_AFTER
            } else {
                SLEEP_SOON_AFTER
            }
        };
        while began.elapsed() < sleep_after() {
            let last_look = Instant::now();
            while last_look.elapsed() < STEAL_AFTER {
                let furthest = self.furthest();
                if is_over()
                    || self.worker.own.iter().any(|&at| self.blocks[at].is_ready(self.histories, furthest))
                {
                    return true;
                }
                (0..4).for_each(|_| std::hint::spin_loop());
            }
            let overdue = seen_ready.filter(|&(at, step)| self.blocks[at].step() == step).map(|(at, _)| at);
            if self.steal(overdue) || self.help() || self.may_prepare() && self.prepare(true) {
                return true;
            }
            let ready = self.others().filter(|&at| self.is_ready(at)).map(|at| (at, self.blocks[at].step()));
            seen_ready = ready.take(MOST_COMPARED).min_by_key(|&(_, step)| step);
            if (YIELD_AFTER..sleep_after()).contains(&began.elapsed()) {
                std::thread::yield_now();
            }
        }
        false
    }
}
