//! Threads may be scarce, as under `ulimit -u` on a login node. Libraries panic when they cannot start one.

use std::sync::RwLock;
use std::thread;

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;

use super::cores;
use crate::Error;

/// A command needs so many beside its own, for its calls to the store.
const LEAST_THREADS: usize = 4;

/// Refuses a command that could not start the threads without which it would panic or hang.
pub fn check_room_for_threads() -> Result<(), Error> {
    let gate = RwLock::new(());
    let started = thread::scope(|scope| {
        let _closed = gate.write();
        (0..LEAST_THREADS)
            .try_for_each(|_| thread::Builder::new().spawn_scoped(scope, || drop(gate.read())).map(drop))
    });
    started.map_err(|error| {
        Error::Refused(format!("cannot start a thread: {error}; end other processes, or raise `ulimit -u`"))
    })
}

/// Calls `each` with the numbers below `count`: on all cores, or in turn if their threads cannot be had.
pub fn map_in_parallel<T: Send>(count: usize, each: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    let threads = count.min(cores() as usize);
    match (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build()) {
        Some(Ok(pool)) => pool.install(|| (0..count).into_par_iter().map(each).collect()),
        _ => (0..count).map(each).collect(),
    }
}
