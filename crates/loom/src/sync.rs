//! Loom's replacements for `std::sync`, with atomics whose orderings [`check`](crate::check) can weaken.

use std::cell::{Cell, RefCell};
use std::sync::LockResult;
pub use std::sync::atomic::Ordering;

pub use loom::sync::{Mutex, MutexGuard};
use loom::thread::{self, Thread};

use crate::ordering;

/// As in the standard library.
#[track_caller]
pub fn fence(asked: Ordering) {
    let ordering = ordering(asked, Ordering::AcqRel);
    unless_failed(|| loom::sync::atomic::fence(ordering));
}

/// Destructors run after a scenario has failed. If one of them called loom then, the process would abort.
fn unless_failed<T: Default>(operation: impl FnOnce() -> T) -> T {
    if std::thread::panicking() { T::default() } else { operation() }
}

/// Loom's own holds on to the guard while it waits, and so aborts the process when a deadlock unwinds it.
#[derive(Debug, Default)]
pub struct Condvar(RefCell<Vec<Thread>>);

impl Condvar {
    /// Unlike the standard library's, it does not take the lock again.
    pub fn wait<T>(&self, guard: MutexGuard<T>) -> LockResult<()> {
        self.0.borrow_mut().push(thread::current());
        drop(guard);
        thread::park();
        Ok(())
    }

    /// As in the standard library.
    pub fn notify_all(&self) {
        self.0.take().iter().for_each(Thread::unpark);
    }
}

macro_rules! atomics {
    ($($name:ident($value:ty)),*) => {$(
        /// As in the standard library. It also knows whether it was ever swapped.
        #[derive(Debug)]
        pub struct $name(loom::sync::atomic::$name, Cell<bool>);

        #[expect(missing_docs, reason = "they are the standard library's")]
        impl $name {
            pub fn new(value: $value) -> Self {
                let atomic = loom::sync::atomic::$name::new(value);
                // Or loom would let a `SeqCst` load return the first value after a `SeqCst` store, which Rust does not.
                atomic.store(value, Ordering::SeqCst);
                Self(atomic, Cell::new(false))
            }

            #[track_caller]
            pub fn load(&self, asked: Ordering) -> $value {
                let ordering = ordering(asked, Ordering::Acquire);
                unless_failed(|| self.0.load(ordering))
            }

            #[track_caller]
            pub fn store(&self, value: $value, asked: Ordering) {
                let ordering = ordering(asked, Ordering::Release);
                // Loom may order a store before a swap that came earlier, so a flag that another thread has just failed to
                // take would stay set for ever. Rust does not allow that, and loom keeps two swaps in order.
                unless_failed(|| if self.1.get() { _ = self.0.swap(value, ordering) } else { self.0.store(value, ordering) });
            }

            #[track_caller]
            pub fn swap(&self, value: $value, asked: Ordering) -> $value {
                self.1.set(true);
                self.0.swap(value, ordering(asked, Ordering::AcqRel))
            }
        }

        impl From<$value> for $name {
            fn from(value: $value) -> Self {
                Self::new(value)
            }
        }

        impl Default for $name {
            fn default() -> Self {
                Self::new(Default::default())
            }
        }
    )*};
}

atomics!(AtomicBool(bool), AtomicU32(u32), AtomicU64(u64), AtomicUsize(usize));

macro_rules! counters {
    ($($name:ident($value:ty)),*) => {$(
        #[expect(missing_docs, reason = "they are the standard library's")]
        impl $name {
            #[track_caller]
            pub fn fetch_add(&self, value: $value, asked: Ordering) -> $value {
                self.0.fetch_add(value, ordering(asked, Ordering::AcqRel))
            }

            #[track_caller]
            pub fn fetch_sub(&self, value: $value, asked: Ordering) -> $value {
                self.0.fetch_sub(value, ordering(asked, Ordering::AcqRel))
            }
        }
    )*};
}

counters!(AtomicU32(u32), AtomicUsize(usize));
