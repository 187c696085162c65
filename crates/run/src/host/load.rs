//! Keeps a machine's cores busy while its delays are measured.
//!
//! Ranks keep their cores busy too, so the pings then meet the delays that the spikes will. See `journal/planning-by-the-tail.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// Threads that spin until a deadline, and yield to any other thread that wants their core.
pub struct ArtificialLoad {
    cores: usize,
    origin: Instant,
    /// In microseconds after the `origin`.
    deadline_us: Arc<AtomicU64>,
    threads: Vec<JoinHandle<()>>,
}

impl ArtificialLoad {
    pub fn new(cores: u32) -> Self {
        Self {
            cores: cores as usize,
            origin: Instant::now(),
            deadline_us: Arc::default(),
            threads: Vec::new(),
        }
    }

    /// Has it last for this `time` from now, in place of any earlier deadline. It does without threads that cannot be had.
    pub fn last_for(&mut self, time: Duration) {
        self.deadline_us.store((self.origin.elapsed() + time).as_micros() as u64, Ordering::Relaxed);
        self.threads.retain(|thread| !thread.is_finished());
        for _ in self.threads.len()..if time.is_zero() { 0 } else { self.cores } {
            let (origin, deadline_us) = (self.origin, self.deadline_us.clone());
            let spin = move || {
                while (origin.elapsed().as_micros() as u64) < deadline_us.load(Ordering::Relaxed) {
                    thread::yield_now();
                }
            };
            self.threads.extend(thread::Builder::new().name("load".to_owned()).spawn(spin));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_one_thread_for_each_core_however_often_it_is_renewed_and_they_end_when_told() {
        let mut load = ArtificialLoad::new(2);
        (0..3).for_each(|_| load.last_for(Duration::from_secs(3600)));
        assert_eq!(load.threads.len(), 2);
        load.last_for(Duration::ZERO);
        assert!(load.threads.into_iter().all(|thread| thread.join().is_ok()));
    }
}
