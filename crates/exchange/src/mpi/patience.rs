//! How to wait. MPI has nothing to sleep on, and its own waits spin for ever, so we poll with pauses between.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

/// How long a rank with a core of its own polls before its first nap.
const SPIN: Duration = Duration::from_millis(2);
/// The same where cores are shared.
const SHARED_SPIN: Duration = Duration::from_micros(50);
/// A nap is this many times shorter than the wait so far, which bounds the share that oversleeping adds.
const WAIT_OVER_NAP: u32 = 8;
const LONGEST_NAP: Duration = Duration::from_millis(2);

/// One wait.
pub struct Patience {
    began: Instant,
    limit: Duration,
    spin: Duration,
}

impl Patience {
    pub fn new(limit: Duration, own_core: bool) -> Self {
        Self { began: Instant::now(), limit, spin: if own_core { SPIN } else { SHARED_SPIN } }
    }

    /// Lets others run, unless the limit has passed.
    pub fn pause(&self) -> bool {
        let waited = self.began.elapsed();
        if waited >= self.limit {
            return false;
        }
        if waited < self.spin {
            thread::yield_now();
        } else {
            thread::park_timeout((waited / WAIT_OVER_NAP).min(LONGEST_NAP));
        }
        true
    }
}

/// Makes the current or the next wait for frames return.
#[derive(Clone)]
pub struct Waker {
    woken: Arc<AtomicBool>,
    thread: Thread,
}

impl Waker {
    pub(super) fn of_this_thread() -> Self {
        Self { woken: Arc::default(), thread: thread::current() }
    }

    /// May be called from any thread.
    pub fn wake(&self) {
        self.woken.store(true, Ordering::Release);
        self.thread.unpark();
    }

    pub(super) fn was_woken(&self) -> bool {
        self.woken.swap(false, Ordering::Acquire)
    }
}
