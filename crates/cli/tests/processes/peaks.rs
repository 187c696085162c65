//! The most memory that a process has taken, without the pages of the program.
//!
//! How many of those pages are resident depends on how the program's file lies in the page cache: 17 to 26 MiB in a rank.
//! So no test may measure them. Where a limit includes them, they count as a constant.

use std::fs;

use nix::unistd::Pid;
use procfs::process::Process;

use crate::lab::{Job, Lab};

/// What the program's pages usually take in the process of a rank...
pub const RANK_PROGRAM_MIB: f64 = 19.0;
/// ...in that of a machine...
pub const MACHINE_PROGRAM_MIB: f64 = 27.0;
/// ...and at least and at most in that of a dry run.
const BUILDER_PROGRAM_MIB: [f64; 2] = [15.0, 20.0];

/// The same `lab`, whose runs count what they allocate. See `count_allocations.c`.
pub fn counting(lab: &Lab) -> Lab {
    lab.with_library(include_str!("count_allocations.c"))
}

/// The most that a process of a [`counting`] lab has had allocated at once.
pub fn allocated_mib(lab: &Lab, pid: Pid) -> f64 {
    let bytes = fs::read(lab.path(&format!("allocated-{pid}"))).unwrap();
    i64::from_ne_bytes(bytes[..8].try_into().unwrap()) as f64 / f64::from(1 << 20)
}

/// The most that `plan` with these options allocates to build a rank for `--dry-run`, with the least and with the most
/// room for the program. A test takes whichever makes it stricter.
pub fn built_mib(lab: &Lab, options: &str) -> [f64; 2] {
    let mut plan = lab.wrapped(counting(lab).launcher(), &format!("plan model {options}"));
    let mut plan = plan.stdout(std::process::Stdio::null()).spawn().unwrap();
    assert!(plan.wait().unwrap().success());
    let counts = fs::read_dir(lab.path("")).unwrap().map(|entry| entry.unwrap().file_name());
    let pids = counts.filter_map(|name| name.to_str()?.strip_prefix("allocated-")?.parse().ok());
    let [builder] = Vec::from_iter(pids.filter(|&pid| pid != plan.id().cast_signed()))[..] else {
        panic!("a dry run is one further process, and a lab has one dry run");
    };
    BUILDER_PROGRAM_MIB.map(|program_mib| allocated_mib(lab, Pid::from_raw(builder)) + program_mib)
}

/// The peak of its resident size. Unlike [`allocated_mib`] it has what the allocator keeps, and lacks what was never written.
pub fn resident_mib(pid: Pid) -> f64 {
    let status = Process::new(pid.as_raw()).unwrap().status().unwrap();
    (status.vmhwm.unwrap() - status.rssfile.unwrap()) as f64 / 1024.0
}

/// The sum of [`resident_mib`] over the processes of a machine.
pub fn machine_mib(job: &Job) -> f64 {
    job.workers().into_iter().chain([job.pid()]).map(resident_mib).sum()
}
