//! Who this launch is, and what has become of another that ran here.

use std::path::{Path, PathBuf};
use std::{fs, io};

use nix::errno::Errno;
use nix::sys::prctl;
use nix::sys::signal::{Signal, kill};
use nix::unistd::{Pid, User, getppid, getuid};
use procfs::process::Process;
use ranvier_epoch::ProcessState;
use ranvier_store::Store;

use super::address;
use super::system::name;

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
