//! Threads that work in rounds of a few microseconds.
//!
//! A general pool takes longer than that to wake. Here each thread watches one counter, and the caller
//! watches one counter for each thread.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::sync::{Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;

const DISMISSED: u64 = u64::MAX;
/// Longer than a round trip between machines, so that waiting for one does not end in sleep.
const LONGEST_SPIN: Duration = Duration::from_millis(3);

pub struct Team {
    signals: Arc<Signals>,
    threads: Vec<JoinHandle<()>>,
    round: u64,
    working: Vec<usize>,
}

struct Signals {
    begun: CachePadded<AtomicU64>,
    ended: Vec<CachePadded<AtomicU64>>,
    panicked: AtomicBool,
    /// Where the others sleep between rounds, and where the caller sleeps during one.
    beds: [CachePadded<Bed>; 2],
    spin: bool,
}

#[derive(Default)]
struct Bed {
    occupied: AtomicBool,
    lock: Mutex<()>,
    bell: Condvar,
}

impl Team {
    /// One thread for each job, which it does once a round.
    pub fn new(jobs: Vec<impl FnMut() + Send + 'static>, spin: bool) -> io::Result<Self> {
        let ended = jobs.iter().map(|_| CachePadded::default()).collect();
        let signals = Signals {
            begun: CachePadded::default(),
            ended,
            panicked: false.into(),
            beds: Default::default(),
            spin,
        };
        let mut team =
            Self { signals: Arc::new(signals), threads: Vec::new(), round: 0, working: Vec::new() };
        for (member, mut job) in jobs.into_iter().enumerate() {
            let signals = Arc::clone(&team.signals);
            team.threads.push(thread::Builder::new().name("engine".into()).spawn(move || {
                for round in 1.. {
                    signals.beds[0].wait(spin, || signals.begun.load(Acquire) >= round);
                    if signals.begun.load(Acquire) == DISMISSED {
                        return;
                    }
                    if catch_unwind(AssertUnwindSafe(&mut job)).is_err() {
                        signals.panicked.store(true, Release);
                    }
                    signals.ended[member].store(round, Release);
                    signals.beds[1].ring();
                }
            })?);
        }
        Ok(team)
    }

    /// Has every member do its job while the caller does its `own`. Names each member to `gather` once
    /// it is done, so that only the slowest's results are left for the end.
    pub fn round(&mut self, own: impl FnOnce(), mut gather: impl FnMut(usize)) {
        let signals = &*self.signals;
        self.round += 1;
        signals.begun.store(self.round, Release);
        signals.beds[0].ring();
        own();
        let ended = |member: &usize| signals.ended[*member].load(Acquire) == self.round;
        self.working.extend(0..self.threads.len());
        while !self.working.is_empty() {
            signals.beds[1].wait(signals.spin, || self.working.iter().any(ended));
            self.working.extract_if(.., |member| ended(member)).for_each(&mut gather);
        }
        assert!(!signals.panicked.load(Acquire), "a thread of the engine panicked");
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.signals.begun.store(DISMISSED, Release);
        self.signals.beds[0].ring();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Bed {
    fn wait(&self, spin: bool, ready: impl Fn() -> bool) {
        let spun_to_it = || {
            (0..200).any(|_| {
                std::hint::spin_loop();
                ready()
            })
        };
        if ready() || spun_to_it() {
            return;
        }
        let since = Instant::now();
        while spin && since.elapsed() < LONGEST_SPIN {
            // Free on a core of our own, and otherwise it lets through the thread that we wait for.
            thread::yield_now();
            if spun_to_it() {
                return;
            }
        }
        let mut guard = self.lock.lock().expect("nothing panics in bed");
        loop {
            self.occupied.store(true, SeqCst);
            fence(SeqCst);
            if ready() {
                return;
            }
            guard = self.bell.wait(guard).expect("nothing panics in bed");
        }
    }

    /// Call after making a sleeper ready. The fences ensure that it sees that, or that we see it.
    fn ring(&self) {
        fence(SeqCst);
        if self.occupied.load(SeqCst) {
            let _guard = self.lock.lock().expect("nothing panics in bed");
            self.occupied.store(false, SeqCst);
            self.bell.notify_all();
        }
    }
}
