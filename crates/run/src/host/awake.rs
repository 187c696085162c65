//! Keeps a virtual machine's cores from going to sleep while a rank takes steps.
//!
//! A virtual core that has nothing to do is handed back to its host, and a busy host can take milliseconds to return it.
//! Ranks on several machines wait in every round, so they would pay that in every round. See `journal/cores-that-stay-awake.md`.

use std::sync::Arc;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};
use std::{fs, io};

use nix::libc;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;

/// How long the cores stay awake after a call of [`AwakeCores::renew`], at least. At most it is twice as long.
const AWAKE_FOR: Duration = Duration::from_millis(100);
/// A host is busy if it has withheld the cores for this share of the time in which they worked. With awake cores that is about 3%.
const STOLEN_SHARE: f64 = 0.01;
const THIS_THREAD: Pid = Pid::from_raw(0);

/// Whether it pays to keep the cores awake for a process with so many `threads`: its machine's host must have been busy since the
/// machine started, and it must use every core that it may run on. Otherwise the spinning could take a quota or a core from
/// real work.
pub fn should_keep_cores_awake(threads: u32) -> bool {
    allowed_cores().len() == threads as usize
        && is_host_busy(&fs::read_to_string("/proc/stat").unwrap_or_default())
}

/// Judges by the text of `/proc/stat`. The reader of that file in `procfs` crashes under Valgrind.
fn is_host_busy(stat: &str) -> bool {
    let ticks = Vec::from_iter(stat.split_whitespace().skip(1).map_while(|it| it.parse::<f64>().ok()));
    matches!(ticks[..], [user, _, system, _, _, _, _, stolen, ..] if stolen > STOLEN_SHARE * (user + system))
}

/// Spinning threads, each on a core of its own. They are of the kernel's idle class, and keep offering their core to any other thread.
pub struct AwakeCores {
    spinners: Vec<Thread>,
    /// The spinners end when this is dropped. They are not joined, since a busy core may not run them for a long time.
    alive: Option<Arc<()>>,
}

impl AwakeCores {
    /// It does without threads that cannot be had.
    pub fn start() -> Self {
        let alive = Arc::new(());
        let spinners = cores_to_keep_awake(allowed_cores()).into_iter().filter_map(|core| {
            let owner = Arc::downgrade(&alive);
            let spin = move || {
                if become_idle_thread_of(core).is_err() {
                    return;
                }
                while owner.strong_count() > 0 {
                    thread::park();
                    let began = Instant::now();
                    while owner.strong_count() > 0 && began.elapsed() < AWAKE_FOR {
                        // The kernel now and then prefers even an idle thread to one with work, and would let it run for milliseconds.
                        thread::yield_now();
                    }
                }
            };
            Some(thread::Builder::new().name("awake".to_owned()).spawn(spin).ok()?.thread().clone())
        });
        Self { spinners: spinners.collect(), alive: Some(alive) }
    }

    /// Has the cores stay awake for a moment longer. A run that stands still thus uses no processor time.
    pub fn renew(&self) {
        self.spinners.iter().for_each(Thread::unpark);
    }
}

impl Drop for AwakeCores {
    fn drop(&mut self) {
        self.alive = None;
        self.renew();
    }
}

/// Those of the calling thread, ascending.
pub fn allowed_cores() -> Vec<usize> {
    let mask = sched_getaffinity(THIS_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|&core| mask.is_set(core) == Ok(true)).collect()
}

/// All but one of several `cores`. With all of them busy, a virtual machine loses time to the work that its host does for its network.
fn cores_to_keep_awake(mut cores: Vec<usize>) -> Vec<usize> {
    cores.truncate(cores.len().saturating_sub(1).max(1));
    cores
}

fn become_idle_thread_of(core: usize) -> io::Result<()> {
    let mut mask = CpuSet::new();
    mask.set(core)?;
    sched_setaffinity(THIS_THREAD, &mask)?;
    #[expect(unsafe_code, reason = "neither the standard library nor nix sets a thread's scheduling class")]
    // SAFETY: the call only reads the parameters, which outlive it.
    let code =
        unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &libc::sched_param { sched_priority: 0 }) };
    Ok(nix::errno::Errno::result(code).map(drop)?)
}

#[cfg(test)]
mod tests {
    use procfs::process::{Process, Stat};

    use super::*;

    fn await_spinners(are_right: impl Fn(&[Stat]) -> bool) {
        let spinners = || {
            let tasks = Process::myself().unwrap().tasks().unwrap();
            Vec::from_iter(tasks.filter_map(|task| task.ok()?.stat().ok()).filter(|it| it.comm == "awake"))
        };
        let deadline = Instant::now() + Duration::from_secs(300);
        while !are_right(&spinners()) {
            assert!(Instant::now() < deadline, "{:?}", spinners());
            thread::sleep(Duration::from_millis(10));
        }
    }

    #[test]
    fn a_host_is_busy_if_it_has_withheld_the_cores_for_over_a_hundredth_of_their_work() {
        let stat = |stolen| format!("cpu  900 0 100 50000 7 0 3 {stolen} 0 0\ncpu0 1 0 1 1 0 0 0 999 0 0\n");
        assert!(is_host_busy(&stat(11)) && !is_host_busy(&stat(9)) && !is_host_busy(""));
    }

    #[test]
    fn the_last_of_several_cores_may_sleep() {
        assert_eq!([vec![2, 3, 5], vec![4]].map(cores_to_keep_awake), [vec![2, 3], vec![4]]);
    }

    #[test]
    fn a_core_gets_one_idle_thread_which_spins_only_when_renewed_and_ends_with_its_owner() {
        let (core, mut mask) = (allowed_cores()[0], CpuSet::new());
        mask.set(core).unwrap();
        sched_setaffinity(THIS_THREAD, &mask).unwrap();
        assert!(!should_keep_cores_awake(2));

        let cores = AwakeCores::start();
        let is_one = |all: &[Stat], state| matches!(all, [it] if it.state == state && it.policy == Some(libc::SCHED_IDLE.cast_unsigned()));
        await_spinners(|all| is_one(all, 'S'));
        await_spinners(|all| {
            cores.renew();
            is_one(all, 'R')
        });
        await_spinners(|all| is_one(all, 'S'));
        drop(cores);
        await_spinners(<[Stat]>::is_empty);
    }
}
