//! The atomics, locks and clock of the lock-free code. `tests/memory_order` replaces this file with those of a model checker.

pub use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, fence};
pub use std::sync::{Condvar, Mutex};
pub use std::time::Instant;
