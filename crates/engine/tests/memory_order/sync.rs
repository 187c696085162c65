//! What the included files get in place of the engine's `sync`.

use std::time::Duration;

use ranvier_loom::cell::Cell;
pub use ranvier_loom::sync::*;

/// A slot of a `SpikeRing`, as plain memory. Loom never lets a load return a value that is stored later, so with an
/// atomic it could not notice a slot that is reused too soon. With a cell that is a data race.
#[derive(Default)]
pub struct AtomicU64(Cell<u64>);

impl AtomicU64 {
    pub fn load(&self, _: Ordering) -> u64 {
        self.0.get()
    }

    pub fn store(&self, value: u64, _: Ordering) {
        self.0.set(value);
    }
}

/// Every wait on the clock is over at once, and lets another thread run.
pub struct Instant;

impl Instant {
    pub fn now() -> Self {
        ranvier_loom::thread::yield_now();
        Self
    }

    pub fn elapsed(&self) -> Duration {
        Duration::MAX
    }
}
