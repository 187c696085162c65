//! Finding out how many cores the engine really has, on a machine that it shares with other programs.
//!
//! Threads that meet at every step are held up whenever one of them loses its core. So it is far quicker to work with
//! only as many threads as there are cores to be had.
//!
//! Time that a virtual machine's host takes from a core does not count, since fewer threads would lose as much of theirs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use nix::time::{ClockId, clock_gettime};

/// A judgement needs so much time awake of each thread: several of the kernel's time slices.
const EVIDENCE: Duration = Duration::from_millis(40);
/// Threads that ran for less than this share of that time are too many. Saving a window takes less from them.
const CROWDED: f64 = 0.7;
/// If they ran for more than this, there may be room for more.
const UNDISTURBED: f64 = 0.95;
/// The most judgements that it waits before it tries more threads again.
const LONGEST_BACKOFF: u32 = 32;

/// A thread's clocks at the beginning of a stretch in which it does not sleep.
pub struct CoreClock {
    queued: Duration,
    ran: Duration,
}

impl CoreClock {
    pub fn start() -> Self {
        Self { queued: time_queued(), ran: cpu_time() }
    }
}

/// How long the calling thread has been ready to run, but without a core. Zero where the kernel does not count it.
pub fn time_queued() -> Duration {
    let schedstat = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(schedstat.split(' ').nth(1).and_then(|ns| ns.parse().ok()).unwrap_or(0))
}

fn cpu_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map(Duration::from).unwrap_or_default()
}

/// For how long the threads have wanted a core, and for how long they have had one.
#[derive(Default)]
pub struct ContentionMeter {
    awake_ns: AtomicU64,
    running_ns: AtomicU64,
}

impl ContentionMeter {
    /// Adds the stretch of the calling thread that ends now.
    pub fn add(&self, before: CoreClock) {
        let (ran, queued) =
            (cpu_time().saturating_sub(before.ran), time_queued().saturating_sub(before.queued));
        self.running_ns.fetch_add(ran.as_nanos() as u64, Relaxed);
        self.awake_ns.fetch_add((ran + queued).as_nanos() as u64, Relaxed);
    }

    /// The share of their time awake in which so many `threads` have run, once that says enough. Then it begins anew.
    pub fn take_running_share(&self, threads: usize) -> Option<f64> {
        let is_enough = u128::from(self.awake_ns.load(Relaxed)) >= EVIDENCE.as_nanos() * threads as u128;
        is_enough.then(|| {
            let [awake, running] = [&self.awake_ns, &self.running_ns].map(|ns| ns.swap(0, Relaxed) as f64);
            running / awake
        })
    }
}

/// The number of threads that the machine has room for. It falls at once, and rises one try at a time.
pub struct ThreadLimit {
    pub threads: usize,
    /// The judgements to wait before the next try, and how many of them have passed.
    backoff: u32,
    waited: u32,
    /// The share that made it give up threads, until the rest run undisturbed.
    cut_at: f64,
}

impl ThreadLimit {
    pub const NONE: Self = Self { threads: usize::MAX, backoff: 1, waited: 0, cut_at: 1.0 };

    /// Takes note that so many `working` threads have had a core for this share of their time.
    pub fn judge(&mut self, working: usize, running_share: f64) {
        // If giving way has made no difference, other programs want all cores anyway, and giving up more would not help.
        let has_changed = !(0.75..1.33).contains(&(running_share / self.cut_at));
        if running_share < CROWDED && (has_changed || running_share < 0.5) {
            self.threads = ((working as f64 * running_share).round() as usize).max(1);
            (self.backoff, self.waited, self.cut_at) =
                ((2 * self.backoff).min(LONGEST_BACKOFF), 0, running_share);
        } else if running_share > UNDISTURBED {
            (self.waited, self.cut_at) = (self.waited + 1, 1.0);
            if self.waited >= self.backoff && self.threads <= working {
                (self.threads, self.backoff, self.waited) =
                    (working + working.div_ceil(2), self.backoff.div_ceil(2), 0);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads that an engine of 32 works with after each judgement, on a machine with so many free cores at each.
    fn working(free_cores: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let mut limit = ThreadLimit::NONE;
        let judge = |cores: usize| {
            let working = limit.threads.min(32);
            limit.judge(working, (cores as f64 / working as f64).min(1.0));
            limit.threads.min(32)
        };
        free_cores.into_iter().map(judge).collect()
    }

    #[test]
    fn threads_give_way_at_once_and_come_back_when_the_machine_is_free() {
        let threads = working([4; 100].into_iter().chain([32; 100]));
        assert_eq!(threads[0], 4);
        assert!(threads[..100].iter().filter(|&&threads| threads > 4).count() < 35, "{threads:?}");
        assert_eq!(threads[199], 32);
    }

    #[test]
    fn it_gives_way_only_once_to_programs_that_take_all_there_is() {
        let mut limit = ThreadLimit::NONE;
        (0..10).for_each(|_| limit.judge(limit.threads.min(32), 0.5));
        assert_eq!(limit.threads, 16);
    }

    #[test]
    fn a_few_busy_cores_take_no_thread_away() {
        assert_eq!(working([28; 10]), [32; 10]);
    }
}
