//! What a host may deny a machine for a while: a reader for its stderr, or another process.

use std::fs;
use std::io::{self, PipeReader, Read, Write};
use std::process::Stdio;

use nix::fcntl::{FcntlArg, fcntl};
use nix::sys::signal::{Signal, kill};
use serde_json::Value;

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};

/// Starts a run whose stderr is a full pipe, and sees it commit.
fn blocked_run(lab: &Lab) -> (Job, PipeReader) {
    let (reader, mut writer) = io::pipe().unwrap();
    let room = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![b' '; room as usize]).unwrap();
    let line =
        format!("run model --out store --duration {FOR_EVER_MS} --threads 1 --window 2 --progress json");
    let job = Job::of(lab.command(&line).stdout(Stdio::null()).stderr(writer));
    lab.await_commit("store");
    lab.await_commit("store");
    (job, reader)
}

#[test]
fn a_run_commits_and_obeys_ctrl_c_while_nobody_reads_its_stderr() {
    let lab = Lab::new();
    let (mut job, _unread) = blocked_run(&lab);
    job.signal(Signal::SIGINT);
    assert_eq!(job.exit_code(), Some(130));
    lab.finish_and_compare("store", "");
}

#[test]
fn a_reader_that_comes_late_gets_the_events_and_the_last_commit() {
    let lab = Lab::new();
    let (mut job, mut reader) = blocked_run(&lab);
    job.signal(Signal::SIGTERM);
    let mut said = String::new();
    reader.read_to_string(&mut said).unwrap();
    assert_eq!(job.exit_code(), Some(75));
    let events: Vec<Value> = said.lines().filter_map(|line| serde_json::from_str(line).ok()).collect();
    assert!(events.iter().any(|it| it["event"] == "epoch"), "{said}");
    assert_eq!(events.last().unwrap()["committed_ms"], lab.committed_ms("store"), "{said}");
    assert!(said.lines().last().unwrap().starts_with("stopped with"), "{said}");
}

/// The start of a process fails once whenever there is a file `no-process`.
const FAILING_SPAWN: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>
int posix_spawnp(void *pid, void *file, void *actions, void *attributes, char **words, void *variables) {
    int (*real)(void *, void *, void *, void *, char **, void *) = dlsym(RTLD_NEXT, "posix_spawnp");
    if (words[1] && !strcmp(words[1], "worker") && !unlink("no-process")) return EAGAIN;
    return real(pid, file, actions, attributes, words, variables);
}"#;

#[test]
fn a_lost_rank_is_replaced_although_its_host_has_no_process_at_first() {
    let lab = Lab::new();
    let preloaded = lab.with_library(FAILING_SPAWN);
    let job = preloaded.start_run("store", "--window 2");
    lab.await_commit("store");
    fs::write(lab.path("no-process"), "").unwrap();
    // One of them may be a `git` that has just ended.
    job.workers().into_iter().for_each(|rank| _ = kill(rank, Signal::SIGKILL));
    eventually("a start to fail", || !lab.path("no-process").exists());
    lab.await_commit("store");
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_finished_run_fails_if_ctrl_c_gives_up_its_summary() {
    let lab = Lab::new();
    let (_unread, mut writer) = io::pipe().unwrap();
    let room = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![b' '; room as usize]).unwrap();
    let line = "run model --out store --duration 10 --threads 1 --progress json --json";
    let mut job = Job::of(lab.command(line).stdout(Stdio::null()).stderr(writer));
    lab.await_commit("store");
    eventually("the end", || lab.status("store")["state"] == "finished");
    job.signal(Signal::SIGINT);
    assert_ne!(job.exit_code(), Some(0));
}

#[test]
fn a_command_that_fails_ends_although_nobody_reads_its_stderr() {
    let (lab, (_unread, mut writer)) = (Lab::new(), io::pipe().unwrap());
    let room = fcntl(&writer, FcntlArg::F_GETPIPE_SZ).unwrap();
    writer.write_all(&vec![b' '; room as usize]).unwrap();
    assert_eq!(Job::of(lab.command("run missing --duration 1").stderr(writer)).exit_code(), Some(1));
}

/// The start of a rank's thread fails once whenever there is a file `no-thread`.
const FAILING_THREAD: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <unistd.h>
static int is_rank;
__attribute__((constructor)) static void look(int count, char **words) { is_rank = count > 1 && !strcmp(words[1], "worker"); }
int pthread_create(void *thread, void *attributes, void *start, void *argument) {
    int (*real)(void *, void *, void *, void *) = dlsym(RTLD_NEXT, "pthread_create");
    return is_rank && !unlink("no-thread") ? EAGAIN : real(thread, attributes, start, argument);
}"#;

#[test]
fn a_machine_outlasts_a_passing_shortage_of_threads() {
    let lab = Lab::new();
    fs::write(lab.path("no-thread"), "").unwrap();
    lab.with_library(FAILING_THREAD).run("store", 10.0, "");
    assert!(!lab.path("no-thread").exists());
}
