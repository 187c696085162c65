//! Giving each of the engine's threads a core of its own.
//!
//! Threads that sleep and wake together in every round are often put on one core, while another has nothing to do. All then
//! wait for the block of the thread that is not running. See `journal/a-core-for-each-thread.md`.

use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

const THIS_THREAD: Pid = Pid::from_raw(0);

/// Holds the calling thread to one core until it is dropped. That thread must start no other meanwhile, which would inherit the core.
pub struct Pinned {
    allowed: CpuSet,
}

impl Pinned {
    /// Pins the thread with this `number` if there are just as many `threads` as cores. Fewer threads make room for
    /// other programs, and only the kernel knows which cores those leave free.
    pub fn new(number: usize, threads: usize) -> Option<Self> {
        let allowed = sched_getaffinity(THIS_THREAD).ok()?;
        let cores = cores_of(&allowed);
        let mut own = CpuSet::new();
        own.set(*cores.get(number).filter(|_| cores.len() == threads)?).ok()?;
        sched_setaffinity(THIS_THREAD, &own).ok().map(|()| Self { allowed })
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        // It fails only if all those cores have been taken away, and the kernel has then given the thread others.
        _ = sched_setaffinity(THIS_THREAD, &self.allowed);
    }
}

pub fn cores_of(mask: &CpuSet) -> Vec<usize> {
    (0..CpuSet::count()).filter(|&core| mask.is_set(core) == Ok(true)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn own_cores() -> Vec<usize> {
        cores_of(&sched_getaffinity(THIS_THREAD).unwrap())
    }

    #[test]
    fn each_thread_gets_another_core_and_has_all_again_afterwards() {
        let all = own_cores();
        for (number, &core) in all.iter().enumerate() {
            let pinned = Pinned::new(number, all.len());
            assert_eq!(own_cores(), [core]);
            drop(pinned);
            assert_eq!(own_cores(), all);
        }
    }

    #[test]
    fn fewer_or_more_threads_than_cores_are_left_to_the_kernel() {
        let all = own_cores();
        for threads in [all.len() - 1, all.len() + 1] {
            assert!(Pinned::new(0, threads).is_none());
            assert_eq!(own_cores(), all);
        }
    }
}
