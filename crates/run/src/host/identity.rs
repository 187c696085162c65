//! Who this launch is, and what has become of another that ran here.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io};

use nix::errno::Errno;
use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::time::ClockId;
use nix::unistd::{Pid, User, getppid, getuid};
use procfs::process::Process;
use ranvier_epoch::{Given, ProcessState};
use ranvier_store::Store;

use super::address;
use super::system::{name, number_in, unix_ms};

/// Linux fixes this for programs. Asking it through `procfs` crashes under Valgrind.
const TICKS_PER_SECOND: u64 = 100;

/// This launch, as other machines will know it.
pub fn this_process(id: u64, store: &Store) -> ranvier_epoch::Process {
    ranvier_epoch::Process {
        id,
        host: name(),
        pid_space: pid_space().unwrap_or_default(),
        pid: std::process::id(),
        start_ticks: Process::myself().and_then(|it| it.stat()).ok().map(|stat| stat.starttime),
        store: Some(store.to_string()),
        network: address::network_stack(),
        hint_address: None,
        knock_address: None,
    }
}

/// For a command of this process that was given at this `moment`.
pub fn given_at(moment: Instant) -> Given {
    // In this order, a pause between the two makes it seem later.
    let age = moment.elapsed();
    let since_boot = uptime().and_then(|now| now.checked_sub(age));
    Given {
        ticks: since_boot.map(|time| time.as_millis() as u64 * TICKS_PER_SECOND / 1000),
        unix_ms: unix_ms().saturating_sub(age.as_millis() as u64),
        requeued_job: number_in("SLURM_JOB_ID").filter(|_| number_in("SLURM_RESTART_COUNT") > Some(0)),
    }
}

/// How long ago `other` began, if that was on this host and since its boot. No setting of a clock changes that.
pub fn time_since_start_of(other: &ranvier_epoch::Process, store: &Store) -> Option<Duration> {
    let ticks = other.start_ticks.filter(|_| other.has_boot_of(&this_process(0, store)))?;
    uptime()?.checked_sub(Duration::from_millis(ticks.saturating_mul(1000) / TICKS_PER_SECOND))
}

fn uptime() -> Option<Duration> {
    ClockId::CLOCK_BOOTTIME.now().ok().map(Duration::from)
}

/// The name of the account that this process runs under, or its number if it has none, as in some containers.
pub fn user() -> String {
    User::from_uid(getuid()).ok().flatten().map_or_else(|| getuid().to_string(), |user| user.name)
}

/// Whether its process id means the same here. Machines that were cloned from one snapshot share a boot id, so the name
/// must match too.
pub(super) fn is_here(other: &ranvier_epoch::Process) -> bool {
    other.host == name() && pid_space().is_some_and(|ours| ours == other.pid_space)
}

/// What is certain of `other`, which is nothing unless it ran on this machine. A zombie process counts as ended.
fn state_of(other: &ranvier_epoch::Process) -> ProcessState {
    if !is_here(other) {
        return ProcessState::Unknown;
    }
    let pid = other.pid.cast_signed();
    if kill(Pid::from_raw(pid), None) == Err(Errno::ESRCH) {
        return ProcessState::Ended;
    }
    match Process::new(pid).and_then(|process| process.stat()) {
        Ok(stat) if stat.state == 'Z' => ProcessState::Ended,
        Ok(stat) if other.start_ticks == Some(stat.starttime) && !matches!(stat.state, 'T' | 't') => {
            ProcessState::Running
        }
        _ => ProcessState::Unknown,
    }
}

/// The same for an observer of `store`. A process that runs on another store may be that of the original, if this is a copy.
/// Or it may reach this very store by another way, so nothing is certain of it.
pub fn state_in(store: &Store) -> impl Fn(&ranvier_epoch::Process) -> ProcessState {
    let here = store.to_string();
    move |other| match state_of(other) {
        ProcessState::Running
            if other.store.as_ref().is_some_and(|its| real_place(its) != real_place(&here)) =>
        {
            ProcessState::Unknown
        }
        state => state,
    }
}

/// The location of a store, the same however it was named.
pub fn real_place(location: &str) -> PathBuf {
    Path::new(location).canonicalize().unwrap_or_else(|_| location.into())
}

/// Whether `other` certainly ran on this machine and has ended.
pub fn has_ended(other: &ranvier_epoch::Process) -> bool {
    state_of(other) == ProcessState::Ended
}

/// Has the kernel send SIGTERM when the thread that started this process ends. Says whether the process with this `pid`
/// is still the parent, since otherwise that has happened already.
pub fn stop_with_parent(pid: i32) -> io::Result<bool> {
    prctl::set_pdeathsig(Signal::SIGTERM)?;
    Ok(getppid().as_raw() == pid)
}

fn pid_space() -> Option<String> {
    let boot = procfs::sys::kernel::random::boot_id().ok()?;
    Some(format!("{}/{}", boot.trim(), fs::read_link("/proc/self/ns/pid").ok()?.display()))
}
