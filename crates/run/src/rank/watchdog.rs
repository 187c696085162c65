//! Finds the threads of a rank that have stopped going round their loops.
//!
//! It only measures. Whether a stall is long enough to be a hang is for the machine to say, which remembers
//! what happened before the last restart.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, OnceLock, Weak, mpsc};
use std::time::Duration;

use nix::unistd::{Pid, gettid};

use super::lock::lock;
use crate::control::{HEARTBEAT_INTERVAL, StalledThread};

/// A watched thread that has nothing to do still checks in this often.
pub const LONGEST_WAIT: Duration = Duration::from_millis(500);
/// A shorter silence may be only an idle thread between two check-ins.
const SHORTEST_STALL: Duration = LONGEST_WAIT.saturating_add(HEARTBEAT_INTERVAL);

/// Watches the threads that have a loop. Those of the engine need no watching: when one of them holds on to its
/// work, the simulating thread waits for it and so stalls.
#[derive(Clone, Default)]
pub struct Watchdog(Arc<Mutex<Vec<Watched>>>);

/// A thread is watched for as long as it keeps this.
#[derive(Clone)]
pub struct WatchHandle(Arc<WatchFlags>);

#[derive(Default)]
struct WatchFlags {
    has_checked_in: AtomicBool,
    is_building: AtomicBool,
    /// The id of a thread that never waits for another one.
    independent_thread: OnceLock<Pid>,
}

struct Watched {
    name: &'static str,
    flags: Weak<WatchFlags>,
    stalled: Duration,
    blocked: Duration,
}

impl Watchdog {
    /// `name` says what the thread does, for messages.
    pub fn watch(&self, name: &'static str) -> WatchHandle {
        let handle = WatchHandle(Arc::default());
        let flags = Arc::downgrade(&handle.0);
        lock(&self.0).push(Watched { name, flags, stalled: Duration::ZERO, blocked: Duration::ZERO });
        handle
    }

    /// Gives the longest stall. Call it once a [`HEARTBEAT_INTERVAL`]: time is counted in calls, so a pause of the
    /// whole process is no stall. `is_working` says whether the given thread, or else any thread of the rank,
    /// computes or waits for a disk.
    pub fn tick(&self, is_working: impl Fn(Option<Pid>) -> bool) -> Option<StalledThread> {
        let mut threads = lock(&self.0);
        threads.retain(|thread| thread.flags.strong_count() > 0);
        let stalls = threads.iter_mut().filter_map(|thread| thread.tick(&is_working));
        stalls.max_by_key(|stall| stall.duration)
    }
}

impl Watched {
    fn tick(&mut self, is_working: impl Fn(Option<Pid>) -> bool) -> Option<StalledThread> {
        let flags = self.flags.upgrade()?;
        if flags.has_checked_in.swap(false, Relaxed) {
            (self.stalled, self.blocked) = (Duration::ZERO, Duration::ZERO);
            return None;
        }
        self.stalled += HEARTBEAT_INTERVAL;
        if self.stalled < SHORTEST_STALL {
            return None;
        }
        // Healthy threads wake now and then beside a blocked one, so one sighting of work does not clear the count.
        self.blocked = if is_working(flags.independent_thread.get().copied()) {
            self.blocked.saturating_sub(HEARTBEAT_INTERVAL)
        } else {
            self.blocked + HEARTBEAT_INTERVAL
        };
        Some(StalledThread {
            pid: std::process::id(),
            thread: self.name.to_owned(),
            is_building: flags.is_building.load(Relaxed),
            is_independent: flags.independent_thread.get().is_some(),
            duration: self.stalled,
            blocked: self.blocked,
        })
    }
}

impl WatchHandle {
    /// Shows that the thread has come round its loop. It is cheap enough for every round.
    pub fn check_in(&self) {
        self.0.has_checked_in.store(true, Relaxed);
    }

    /// Says that the calling thread is the watched one, and that it never waits for another thread. So if it stalls
    /// and does not work itself, it is blocked, however busy the rest of the rank is.
    pub fn set_independent(&self) {
        self.0.independent_thread.set(gettid()).ok();
    }

    /// A build is a single long call, and is given more time than steps are.
    pub fn set_building(&self, is_building: bool) {
        self.check_in();
        self.0.is_building.store(is_building, Relaxed);
    }

    /// Waits for the next item of a queue, and checks in meanwhile. Gives `None` once the queue is closed.
    pub fn receive<T>(&self, queue: &mpsc::Receiver<T>) -> Option<T> {
        loop {
            let received = queue.recv_timeout(LONGEST_WAIT);
            self.check_in();
            if !matches!(received, Err(mpsc::RecvTimeoutError::Timeout)) {
                return received.ok();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The last stall of so many ticks, in each of which the rank is seen to work or not.
    fn stall_after(watchdog: &Watchdog, ticks: u32, is_working: bool) -> Option<StalledThread> {
        (0..ticks).fold(None, |_, _| watchdog.tick(|_| is_working))
    }

    #[test]
    fn a_stall_lasts_until_its_thread_checks_in_or_ends() {
        let watchdog = Watchdog::default();
        let (first, second) = (watchdog.watch("first"), watchdog.watch("second"));
        assert!(stall_after(&watchdog, 2, true).is_none());
        first.check_in();
        let stall = stall_after(&watchdog, 8, true).unwrap();
        assert_eq!((&*stall.thread, stall.duration), ("second", 10 * HEARTBEAT_INTERVAL));
        drop(second);
        assert_eq!(stall_after(&watchdog, 1, true).unwrap().thread, "first");
        first.check_in();
        assert!(stall_after(&watchdog, 1, true).is_none());
    }

    #[test]
    fn a_rank_counts_as_blocked_as_far_as_it_sleeps_more_than_it_works() {
        let watchdog = Watchdog::default();
        let _handle = watchdog.watch("thread");
        let blocked = |ticks, is_working| stall_after(&watchdog, ticks, is_working).unwrap().blocked;
        assert_eq!(blocked(100, true), Duration::ZERO);
        assert_eq!(blocked(10, false), 10 * HEARTBEAT_INTERVAL);
        assert_eq!(blocked(1, true), 9 * HEARTBEAT_INTERVAL);
    }
}
