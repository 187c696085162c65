//! Threads may be scarce, as under `ulimit -u` on a login node. Libraries panic when they cannot start one.

use std::panic::{self, AssertUnwindSafe};
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;
use std::{iter, thread};

use rayon::ThreadPoolBuilder;
use rayon::prelude::*;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::cores;
use crate::Error;

/// A command needs so many beside its own, for its calls to the store.
const LEAST_THREADS: usize = 4;

/// What to say when one that is needed cannot be had.
pub const NO_THREAD: &str = "cannot start a thread; end other processes, or raise `ulimit -u`";

/// How long a thread without work is kept. It might not be had again.
const KEEP_ALIVE: Duration = Duration::from_secs(365 * 24 * 3600);

/// The runtime of a command. It starts the threads for blocking calls at once and keeps them, since tokio panics or
/// hangs if it needs one later and others have used up the limit. Call this before any other thread is started.
pub fn command_runtime() -> Result<Runtime, Error> {
    let runtime = Builder::new_current_thread().enable_all().thread_keep_alive(KEEP_ALIVE).build()?;
    let gate = Arc::new(RwLock::new(()));
    let closed = gate.write();
    let start = || {
        for gate in iter::repeat_n(gate.clone(), LEAST_THREADS) {
            runtime.spawn_blocking(move || drop(gate.read()));
        }
    };
    let hook = panic::take_hook();
    panic::set_hook(Box::new(|_| ()));
    let has_first = panic::catch_unwind(AssertUnwindSafe(start)).is_ok();
    panic::set_hook(hook);
    // Tokio is silent about the others. If there is room for one more, it has got them all.
    let has_all = has_first && thread::Builder::new().spawn(|| ()).is_ok();
    drop(closed);
    if has_all {
        return Ok(runtime);
    }
    runtime.shutdown_background();
    Err(Error::Refused(NO_THREAD.to_owned()))
}

/// Does `work` on a thread of its own, or here and now if none can be had.
pub fn in_background<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> oneshot::Receiver<T> {
    let ((done, result), (hand_over, handed)) = (oneshot::channel(), mpsc::channel());
    let work: Box<dyn FnOnce() + Send> = Box::new(move || drop(done.send(work())));
    match thread::Builder::new().spawn(move || handed.recv().map(|work: Box<dyn FnOnce() + Send>| work())) {
        Ok(_) => drop(hand_over.send(work)),
        Err(_) => work(),
    }
    result
}

/// Calls `each` with the numbers below `count`: on all cores, or in turn if their threads cannot be had.
pub fn map_in_parallel<T: Send>(count: usize, each: impl Fn(usize) -> T + Send + Sync) -> Vec<T> {
    let threads = count.min(cores() as usize);
    match (threads > 1).then(|| ThreadPoolBuilder::new().num_threads(threads).build()) {
        Some(Ok(pool)) => pool.install(|| (0..count).into_par_iter().map(each).collect()),
        _ => (0..count).map(each).collect(),
    }
}
