//! What this machine offers: cores, memory, clocks and open files.

use std::path::Path;
use std::time::{Duration, SystemTime};
use std::{env, fs, thread};

use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::time::ClockId;
use nix::unistd::{Pid, gethostname, gettid};
use procfs::process::Process;
use procfs::{Current, Meminfo};

/// The number in an environment variable.
pub fn number_in(variable: &str) -> Option<u32> {
    env::var(variable).ok()?.parse().ok()
}

/// How long it is until Slurm ends this job. It says so from its release 23.02 on.
pub fn time_left_of_job() -> Option<Duration> {
    let end = std::time::UNIX_EPOCH + Duration::from_secs(number_in("SLURM_JOB_END_TIME")?.into());
    end.duration_since(std::time::SystemTime::now()).ok()
}

/// The processor time that the calling thread has had.
pub fn thread_cpu_time() -> Duration {
    ClockId::CLOCK_THREAD_CPUTIME_ID.now().map_or(Duration::ZERO, Duration::from)
}

/// The cores that this process may use, after its affinity mask, its cgroup's quota and its allocation.
pub fn cores() -> u32 {
    let usable = thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
    number_in("SLURM_CPUS_ON_NODE").map_or(usable, |allocated| allocated.clamp(1, usable))
}

/// What Slurm has allocated on this node. Not every site enforces it by a cgroup.
fn allocated_bytes() -> Option<u64> {
    let cpus = number_in("SLURM_CPUS_ON_NODE")?;
    let mib =
        number_in("SLURM_MEM_PER_NODE").or_else(|| number_in("SLURM_MEM_PER_CPU")?.checked_mul(cpus))?;
    // Zero asks for all of the node.
    (mib > 0).then_some(u64::from(mib) << 20)
}

/// The memory that a run may count on: what is free or reclaimable, within the limits of its cgroups and
/// its allocation.
pub fn memory_bytes() -> u64 {
    let available = Meminfo::current().map_or(u64::MAX, |info| info.mem_available.unwrap_or(info.mem_total));
    let groups =
        Process::myself().and_then(|process| process.cgroups()).map_or(Vec::new(), |groups| groups.0);
    let limits = groups.iter().filter_map(|group| {
        let path = group.pathname.trim_start_matches('/');
        if group.hierarchy == 0 {
            tightest_limit(Path::new("/sys/fs/cgroup"), path, "memory.max")
        } else if group.controllers.iter().any(|controller| controller == "memory") {
            tightest_limit(Path::new("/sys/fs/cgroup/memory"), path, "memory.limit_in_bytes")
        } else {
            None
        }
    });
    limits.chain(allocated_bytes()).fold(available, u64::min)
}

/// Slurm limits the job, a few levels above the cgroup of the task.
fn tightest_limit(root: &Path, group: &str, file: &str) -> Option<u64> {
    let limit = |level: &Path| fs::read_to_string(root.join(level).join(file)).ok()?.trim().parse().ok();
    Path::new(group).ancestors().filter_map(limit).min()
}

/// Whether `thread` is running, waiting for a core or waiting for a disk. With `None`, whether any thread of this
/// process but the caller is. The answer is yes if the kernel does not say.
pub fn is_thread_working(thread: Option<Pid>) -> bool {
    let is_meant = |id: Pid| thread.map_or(id != gettid(), |thread| thread == id);
    let Ok(threads) = Process::myself().and_then(|process| process.tasks()) else { return true };
    let mut meant =
        threads.filter(|thread| thread.as_ref().map_or(true, |it| is_meant(Pid::from_raw(it.tid))));
    meant.any(|thread| thread.and_then(|it| it.stat()).ok().is_none_or(|it| matches!(it.state, 'R' | 'D')))
}

/// The most memory that this process has held since it began to run this program.
pub fn peak_rss_bytes() -> u64 {
    Process::myself().and_then(|process| process.status()).ok().and_then(|status| status.vmhwm).unwrap_or(0)
        << 10
}

/// A rank that sends directly to a thousand others needs more than the usual soft limit.
pub fn raise_open_file_limit() {
    getrlimit(Resource::RLIMIT_NOFILE)
        .and_then(|(_, hard)| setrlimit(Resource::RLIMIT_NOFILE, hard, hard))
        .ok();
}

/// That of a rank, which has raised it.
pub fn open_file_limit() -> u64 {
    getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(_, hard)| hard)
}

/// The wall clock, for records and for `status`. No decision of a run depends on it.
pub fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub fn name() -> String {
    gethostname().unwrap_or_default().to_string_lossy().into_owned()
}

/// Whether this process ignores the signal with this number, as one that `nohup` has started ignores hangups.
pub fn ignores_signal(number: i32) -> bool {
    Process::myself()
        .and_then(|process| process.status())
        .is_ok_and(|status| status.sigign >> (number - 1) & 1 == 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_limit_above_the_task_binds_it() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("job/step/task")).unwrap();
        for (level, limit) in
            [("", "4000\n"), ("job", "1000\n"), ("job/step", "2000\n"), ("job/step/task", "max\n")]
        {
            fs::write(root.path().join(level).join("memory.max"), limit).unwrap();
        }
        assert_eq!(tightest_limit(root.path(), "job/step/task", "memory.max"), Some(1000));
    }
}
