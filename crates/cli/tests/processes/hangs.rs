//! Single threads of a rank that hang, while its process lives and sends heartbeats.

use std::fs::{self, File};
use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::{Pid, mkfifo};
use procfs::process::Process;

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};
use crate::lists::{first_file, lab_with_list};

/// Starts a run whose stderr goes to the file `complaints`.
fn start(lab: &Lab, options: &str) -> Job {
    let mut command = lab.command(&format!("run model --out store --duration 1e8 --timeout 2 {options}"));
    Job::of(command.stdout(Stdio::null()).stderr(File::create(lab.path("complaints")).unwrap()))
}

/// Waits until the run has said why it gave up the rank with this process id.
fn verdict_on(lab: &Lab, rank: Pid) -> String {
    let find = || {
        let complaints = fs::read_to_string(lab.path("complaints")).unwrap();
        let (_, rest) = complaints.split_once(&format!("(pid {rank}) "))?;
        Some(rest.split_once(';')?.0.to_owned())
    };
    await_some("a verdict", find)
}

fn await_some<T>(what: &str, mut find: impl FnMut() -> Option<T>) -> T {
    let mut found = None;
    eventually(what, || {
        found = find();
        found.is_some()
    });
    found.unwrap()
}

pub fn thread_named(process: Pid, name: &str) -> Option<Pid> {
    let mut threads = Process::new(process.as_raw()).ok()?.tasks().ok()?.flatten();
    threads.find(|it| it.stat().is_ok_and(|stat| stat.comm == name)).map(|it| Pid::from_raw(it.tid))
}

pub fn is_opening_a_pipe(pid: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    let mut waits = threads.filter_map(|thread| fs::read_to_string(thread.path().join("wchan")).ok());
    waits.any(|function| ["wait_for_partner", "fifo_open"].contains(&function.as_str()))
}

/// Stops one thread, as a debugger does.
fn stop(thread: Pid) {
    ptrace::seize(thread, ptrace::Options::empty()).and_then(|()| ptrace::interrupt(thread)).unwrap();
    waitpid(thread, Some(WaitPidFlag::__WALL)).unwrap();
}

/// Stops one thread, and waits for its death. Nobody can reap a process before its debugger has seen that.
pub fn stop_until_killed(thread: Pid) {
    stop(thread);
    let status = || waitpid(thread, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG)).unwrap();
    eventually("the thread's death", || status() != WaitStatus::StillAlive);
}

/// Sends one thread into an endless loop, which is written over the program's entry point, since that has had its turn.
#[cfg(target_arch = "x86_64")]
fn make_spin(thread: Pid) {
    const JUMP_TO_ITSELF: i64 = 0xfe_eb;
    stop(thread);
    let entry = Process::new(thread.as_raw()).unwrap().auxv().unwrap()[&nix::libc::AT_ENTRY];
    ptrace::write(thread, entry as ptrace::AddressType, JUMP_TO_ITSELF).unwrap();
    let mut registers = ptrace::getregs(thread).unwrap();
    // The second keeps the kernel from restarting a system call that the thread was in.
    (registers.rip, registers.orig_rax) = (entry, u64::MAX);
    ptrace::setregs(thread, registers).and_then(|()| ptrace::detach(thread, None)).unwrap();
}

/// Gives a run whose builds block on a pipe that nobody writes to, and a way to put the connection list back.
fn start_with_endless_builds(lab: &Lab) -> (Job, impl FnOnce()) {
    // The run checks its connection list, and then waits for its turn behind another launch.
    let earlier = lab.start_run("store", "");
    lab.await_commit("store");
    let job = start(lab, "--threads 1");
    eventually("the second launch", || lab.status("store")["machines"].as_array().unwrap().len() == 2);
    let (list, aside) = (first_file(lab, "store/connection-lists"), lab.path("aside"));
    fs::rename(&list, &aside).unwrap();
    mkfifo(&list, Mode::S_IRWXU).unwrap();
    drop(earlier);
    (job, move || fs::rename(aside, list).unwrap())
}

fn await_blocked_build(job: &Job) -> Pid {
    await_some("a build", || job.workers().into_iter().find(|&rank| is_opening_a_pipe(rank)))
}

/// Stops the thread with this `name` in one of the job's ranks, and sees that rank given up.
fn stop_thread_of(lab: &Lab, job: &Job, name: &str) {
    lab.await_commit("store");
    let find = || job.workers().into_iter().find_map(|rank| Some((rank, thread_named(rank, name)?)));
    let (rank, thread) = await_some(name, find);
    stop_until_killed(thread);
    // If the thread held a lock, the whole process may have fallen silent.
    let verdict = verdict_on(lab, rank);
    assert!(verdict.starts_with("was "), "with `{name}` stopped, the rank {verdict}");
}

#[test]
fn a_rank_is_replaced_whichever_of_its_threads_is_stopped() {
    let lab = Lab::new();
    let job = start(
        &lab,
        "--ranks 4 --threads 1 --exchange group --pattern hub --placement interleaved --no-replan",
    );
    // A hub forwards spikes, and so has a progress thread if each rank has a core of its own.
    let has_cores = std::thread::available_parallelism().unwrap().get() >= 4;
    for name in ["rank", "progress", "encode"].into_iter().filter(|&name| name != "progress" || has_cores) {
        stop_thread_of(&lab, &job, name);
    }
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_rank_is_replaced_after_an_upgrade_has_replaced_or_deleted_the_program() {
    let lab = Lab::new();
    // A file that this process had open for writing might be busy, in the child of another test.
    let install = |program: &str| {
        let line = ["--remove-destination", program, "ranvier"];
        assert!(Command::new("cp").args(line).current_dir(lab.path("")).status().unwrap().success());
    };
    install(env!("CARGO_BIN_EXE_ranvier"));
    let line =
        format!("run model --out store --duration {FOR_EVER_MS} --ranks 2 --threads 1 --progress none");
    let job = Job::of(Command::new(lab.path("ranvier")).args(line.split(' ')).current_dir(lab.path("")));
    lab.await_commit("store");
    for upgrade in
        [&(|| install("/bin/false")) as &dyn Fn(), &|| fs::remove_file(lab.path("ranvier")).unwrap()]
    {
        upgrade();
        let (epoch, ranks) = (lab.status("store")["epochs"].clone(), job.workers());
        kill(ranks[0], Signal::SIGKILL).unwrap();
        eventually("another epoch", || {
            assert!(!job.processes().is_empty(), "the machine has ended");
            lab.status("store")["epochs"] != epoch
        });
        lab.await_commit("store");
    }
    drop(job);
    lab.finish_and_compare("store", "");
}

/// Such a rank has a progress thread on any number of cores.
#[test]
fn a_rank_is_replaced_when_its_thread_for_the_links_to_another_machine_is_stopped() {
    let lab = Lab::new();
    let options =
        "--threads 1 --machines 2 --min-machines 2 --address 127.0.0.1 --placement interleaved --no-replan";
    let jobs = [start(&lab, options), lab.start_run("store", &format!("--timeout 2 {options}"))];
    stop_thread_of(&lab, &jobs[0], "progress");
    lab.await_commit("store");
    drop(jobs);
    lab.finish_and_compare("store", "");
}

/// If the thread is stopped while it is idle, the others take over its work, and nothing is lost.
#[test]
fn a_rank_is_replaced_when_a_thread_of_its_engine_is_stopped_at_work() {
    const RUN_AHEAD_MS: f64 = 17.0 * 2.0;
    let lab = Lab::with_model(include_str!("hot-spot.toml"));
    let job = start(&lab, "--threads 2 --window 2");
    lab.await_commit("store");
    let mut random = crate::seeded_random();
    // Sooner or later it is caught holding a block, and then nothing is committed until it has been killed.
    let caught = await_some("the thread to be missed", || {
        let find = || job.workers().into_iter().find_map(|rank| Some((rank, thread_named(rank, "engine")?)));
        let (rank, thread) = await_some("an engine", find);
        std::thread::sleep(Duration::from_millis(random.u64(..50)));
        stop(thread);
        let status = || waitpid(thread, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG)).unwrap();
        let (before, mut is_killed) = (lab.committed_ms("store"), false);
        eventually("its death, or more windows than were finished", || {
            is_killed = status() != WaitStatus::StillAlive;
            is_killed || lab.committed_ms("store") > before + RUN_AHEAD_MS
        });
        if !is_killed {
            // On a crowded machine an engine soon stops using its second thread, so each try gets a new rank.
            kill(rank, Signal::SIGKILL).unwrap();
            eventually("the thread's death", || status() != WaitStatus::StillAlive);
        }
        is_killed.then_some(rank)
    });
    let verdict = verdict_on(&lab, caught);
    assert!(verdict.starts_with("was blocked") || verdict.starts_with("was silent"), "{verdict}");
    lab.await_commit("store");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_rank_that_spins_in_a_step_is_replaced() {
    let lab = Lab::new();
    let job = start(&lab, "--ranks 2 --threads 1");
    lab.await_commit("store");
    let rank = job.workers()[1];
    make_spin(thread_named(rank, "rank").unwrap());
    let verdict = verdict_on(&lab, rank);
    assert!(verdict.starts_with("did not finish one piece of work") || verdict.starts_with("was silent"));
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
#[cfg(target_arch = "x86_64")]
fn a_rank_that_spins_in_its_build_is_replaced() {
    let lab = lab_with_list();
    let (job, restore_list) = start_with_endless_builds(&lab);
    let rank = await_blocked_build(&job);
    make_spin(thread_named(rank, "rank").unwrap());
    restore_list();
    assert!(verdict_on(&lab, rank).starts_with("did not finish its build"));
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}

/// The times in the verdicts are counted in heartbeats, so they do not depend on how fast this test runs.
#[test]
fn allowances_grow_with_each_restart_and_return_after_a_commit() {
    let lab = lab_with_list();
    let (job, restore_list) = start_with_endless_builds(&lab);
    assert_eq!(verdict_on(&lab, await_blocked_build(&job)), "was blocked for 2.2s");
    let second = await_blocked_build(&job);
    restore_list();
    assert_eq!(verdict_on(&lab, second), "was blocked for 8.2s");

    lab.await_commit("store");
    // By the second commit, the machine has certainly told its ranks of the first.
    lab.await_commit("store");
    let third = job.workers()[0];
    kill(third, Signal::SIGSTOP).unwrap();
    assert_eq!(verdict_on(&lab, third), "was silent for 2.0s");
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}
