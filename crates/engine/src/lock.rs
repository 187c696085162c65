//! Taking a lock that is held only briefly.

use std::sync::{Mutex, MutexGuard};

/// Falling asleep and being woken takes as long as several steps of a small network. This many tries take about
/// as long, some tens of microseconds.
const TRIES: u32 = 256;

/// Tries for a while before it sleeps.
#[inline]
pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    for _ in 0..TRIES {
        if let Ok(guard) = mutex.try_lock() {
            return guard;
        }
        (0..4).for_each(|_| std::hint::spin_loop());
    }
    mutex.lock().expect("no thread of the engine has panicked")
}
