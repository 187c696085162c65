//! Threads that work through the same items in rounds of a few microseconds.
//!
//! A general pool takes longer than that to wake. Here each thread starts on a share of its own, which
//! keeps an item in one core's cache, and then takes what is left of the others'. A round ends when its
//! items are done, so a thread that is slow, asleep or without a core is not waited for.

use std::io;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, fence};
use std::sync::{Arc, Condvar, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_utils::CachePadded;

const DISMISSED: u64 = u64::MAX;
/// How long a thread spins before it offers its core to others: longer than most waits within a round.
const BRIEF_SPIN: Duration = Duration::from_micros(50);
/// With a core to itself it goes on for longer than a round trip between machines, and only then sleeps.
const LONGEST_SPIN: Duration = Duration::from_millis(3);

pub struct Team {
    board: Arc<Board>,
    threads: Vec<JoinHandle<()>>,
    round: u64,
    unfinished: Vec<usize>,
}

struct Board {
    begun: CachePadded<AtomicU64>,
    shares: Vec<CachePadded<Share>>,
    /// The last round in which each item was done.
    done: Vec<CachePadded<AtomicU64>>,
    panicked: AtomicBool,
    /// Where the others sleep between rounds, and where the caller sleeps during one.
    between_rounds: CachePadded<Bed>,
    during_round: CachePadded<Bed>,
    spin: bool,
}

struct Share {
    items: Range<usize>,
    /// In all rounds so far.
    claimed: AtomicU64,
}

impl Team {
    /// The caller has the first of the `shares`, and a new thread with a job from `hire` each of the others.
    pub fn new<J>(shares: Vec<Range<usize>>, spin: bool, hire: impl Fn() -> J) -> io::Result<Self>
    where
        J: FnMut(usize) + Send + 'static,
    {
        let board = Arc::new(Board {
            begun: CachePadded::default(),
            done: shares.iter().cloned().flatten().map(|_| CachePadded::default()).collect(),
            shares: shares.into_iter().map(|items| Share { items, claimed: 0.into() }.into()).collect(),
            panicked: false.into(),
            between_rounds: CachePadded::default(),
            during_round: CachePadded::default(),
            spin,
        });
        let mut team = Self { board, threads: Vec::new(), round: 0, unfinished: Vec::new() };
        for member in 1..team.board.shares.len() {
            let (board, job) = (Arc::clone(&team.board), hire());
            team.threads
                .push(thread::Builder::new().name("engine".into()).spawn(move || board.serve(member, job))?);
        }
        Ok(team)
    }

    pub fn size(&self) -> usize {
        self.threads.len() + 1
    }

    /// Has each item done once, some by the caller's `job`. Names each to `gather` once it is done, so
    /// that only the slowest's results are left for the end.
    pub fn round(&mut self, mut job: impl FnMut(usize), mut gather: impl FnMut(usize)) {
        let board = &*self.board;
        self.round += 1;
        board.begun.store(self.round, Release);
        board.between_rounds.ring();
        board.work(0, self.round, &mut job);
        let done = |item: &usize| board.done[*item].load(Acquire) == self.round;
        self.unfinished.extend(0..board.done.len());
        while !self.unfinished.is_empty() {
            board.during_round.wait(board.spin, || self.unfinished.iter().any(done));
            self.unfinished.extract_if(.., |item| done(item)).for_each(&mut gather);
        }
        assert!(!board.panicked.load(Acquire), "a thread of the engine panicked");
    }
}

impl Drop for Team {
    fn drop(&mut self) {
        self.board.begun.store(DISMISSED, Release);
        self.board.between_rounds.ring();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

impl Board {
    fn serve(&self, member: usize, mut job: impl FnMut(usize)) {
        let mut round = 0;
        loop {
            self.between_rounds.wait(self.spin, || self.begun.load(Acquire) > round);
            round = self.begun.load(Acquire);
            if round == DISMISSED {
                return;
            }
            self.work(member, round, &mut job);
        }
    }

    /// Does what is unclaimed of `round`. If that is long over, nothing is.
    fn work(&self, member: usize, round: u64, job: &mut impl FnMut(usize)) {
        for share in self.shares[member..].iter().chain(&self.shares[..member]) {
            let len = share.items.len() as u64;
            let next = |claimed| (claimed < round * len).then_some(claimed + 1);
            while let Ok(claimed) = share.claimed.fetch_update(Relaxed, Relaxed, next) {
                let item = share.items.start + (claimed % len) as usize;
                if catch_unwind(AssertUnwindSafe(|| job(item))).is_err() {
                    self.panicked.store(true, Release);
                }
                self.done[item].store(round, Release);
                self.during_round.ring();
            }
        }
    }
}

#[derive(Default)]
struct Bed {
    occupied: AtomicBool,
    lock: Mutex<()>,
    bell: Condvar,
}

impl Bed {
    fn wait(&self, spin: bool, ready: impl Fn() -> bool) {
        let glance = || {
            std::hint::spin_loop();
            ready()
        };
        if ready() {
            return;
        }
        let since = Instant::now();
        while spin && since.elapsed() < LONGEST_SPIN {
            if (0..32).any(|_| glance()) {
                return;
            }
            if since.elapsed() > BRIEF_SPIN {
                thread::yield_now();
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
