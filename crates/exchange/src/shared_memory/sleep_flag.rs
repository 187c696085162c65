//! How a rank that sleeps is woken by the ranks that write to its rings.

use std::sync::atomic::{AtomicU32, Ordering, fence};
use std::time::Duration;

use rustix::thread::futex;
use vm_memory::{MmapRegion, VolatileMemory};

const AWAKE: u32 = 0;

/// What a rank sleeps on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sleep {
    /// It has sockets to watch, and so has to be woken through one.
    InPoller = 1,
    /// All its frames come through shared memory. The flag itself is then the futex, which is far cheaper to wake.
    OnFutex = 2,
}

/// Tells writers that the owner of a segment sleeps, and how.
///
/// The owner raises it and then looks at its rings. A writer fills a ring and then looks at the flag. Each has a
/// fence in between, so at least one of them sees what the other did, and no wake-up is lost.
#[derive(Debug)]
pub struct SleepFlag(MmapRegion);

impl SleepFlag {
    pub(super) fn new(page: MmapRegion) -> Self {
        Self(page)
    }

    pub fn raise(&self, sleep: Sleep) {
        self.word().store(sleep as u32, Ordering::Relaxed);
        fence(Ordering::SeqCst);
    }

    pub fn lower(&self) {
        self.word().store(AWAKE, Ordering::Relaxed);
    }

    /// Sleeps for at most so long, unless the flag has been lowered since it was raised for [`Sleep::OnFutex`].
    pub fn sleep(&self, longest: Duration) {
        // Whatever ends the sleep, be it a signal or the time, the caller looks at its rings next.
        _ = futex::wait(
            self.word(),
            futex::Flags::empty(),
            Sleep::OnFutex as u32,
            longest.try_into().ok().as_ref(),
        );
    }

    /// Lowers the flag, so that only the first of many writers wakes the owner, and says how the owner slept.
    /// If that was [`Sleep::InPoller`], the waking is left to the caller.
    pub fn wake(&self, _: &Flushed) -> Option<Sleep> {
        if self.word().load(Ordering::Relaxed) == AWAKE {
            return None;
        }
        match self.word().swap(AWAKE, Ordering::Relaxed) {
            AWAKE => None,
            raised if raised == Sleep::OnFutex as u32 => {
                // Only a bad address could be refused.
                _ = futex::wake(self.word(), futex::Flags::empty(), 1);
                Some(Sleep::OnFutex)
            }
            _ => Some(Sleep::InPoller),
        }
    }

    fn word(&self) -> &AtomicU32 {
        self.0.get_atomic_ref(0).expect("a page holds a word")
    }
}

/// Shows that a writer has passed its fence, which it needs only once for any number of rings.
pub struct Flushed(());

impl Flushed {
    /// Waits until all that this thread has written can be seen from other cores.
    pub fn wait() -> Self {
        fence(Ordering::SeqCst);
        Self(())
    }
}
