//! Signals to live runs. Whatever is done to them, no spike is lost, repeated or changed.

use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{fs, thread};

use nix::errno::Errno;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use procfs::process::{FDTarget, Process};
use serde_json::Value;

use crate::lab::{Job, Lab, eventually};

/// Windows this short keep the store busy, so that many signals land in a commit.
const BUSY: &str = "--window 2 --placement area";

fn live_run(lab: &Lab, options: &str) -> Job {
    let job = lab.start_run("store", &format!("{BUSY} {options}"));
    lab.await_commit("store");
    job
}

#[test]
fn kill_9_at_random_moments_loses_and_repeats_nothing() {
    kill_at_random_moments(&Lab::new());
}

#[test]
fn nor_does_it_with_neurons_that_follow_equations() {
    let lab = crate::equations::lab();
    kill_at_random_moments(&lab);
    assert!(lab.stdout("samples store w") == lab.stdout("samples reference w"));
}

#[test]
fn nor_does_it_with_synapses_that_learn() {
    let lab = crate::plasticity::lab();
    kill_at_random_moments(&lab);
    assert!(crate::plasticity::weights(&lab, "store") == crate::plasticity::weights(&lab, "reference"));
}

fn kill_at_random_moments(lab: &Lab) {
    let mut random = crate::seeded_random();
    let mut follower = lab.start("spikes store --follow", "followed");
    for round in 0..18 {
        let mut job = lab.start_run("store", &format!("{BUSY} --ranks {}", random.u32(1..6)));
        if round % 3 != 0 {
            lab.await_commit("store");
        }
        thread::sleep(Duration::from_micros(random.u64(..30_000)));
        if random.bool()
            && let Some(rank) = random.choice(job.workers())
        {
            // Right after the launch this may be the `git` that it asks for the provenance, which ends by itself.
            assert!(matches!(kill(rank, Signal::SIGKILL), Ok(()) | Err(Errno::ESRCH)));
            thread::sleep(Duration::from_micros(random.u64(..60_000)));
        }
        if random.bool() {
            job.signal(Signal::SIGKILL)
        } else {
            job.signal_group(Signal::SIGKILL)
        }
        assert_eq!(job.exit_code(), None);
        eventually("the ranks to die", || job.processes().is_empty());
    }
    lab.finish_and_compare("store", "--ranks 2");
    assert_eq!(follower.exit_code(), Some(0));
    assert!(fs::read_to_string(lab.path("followed")).unwrap() == lab.stdout("spikes reference"));
}

#[test]
fn a_run_replaces_a_dead_rank_or_relay_by_itself() {
    let lab = Lab::new();
    let job = live_run(&lab, "--ranks 33");
    for victim in [0, 20] {
        let before = job.workers();
        kill(before[victim], Signal::SIGKILL).unwrap();
        eventually("a new crew", || job.workers().iter().all(|worker| !before.contains(worker)));
        lab.await_commit("store");
        eventually("a whole crew", || job.workers().len() == before.len());
    }
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_stopped_rank_stops_its_dependants_and_the_commits() {
    let lab = Lab::new();
    let job = live_run(&lab, "--ranks 3 --timeout 1000 --no-replan");
    let [first, stopped, last] = job.workers()[..] else { panic!("there are three ranks") };
    kill(stopped, Signal::SIGSTOP).unwrap();
    eventually("status to name the rank", || lab.status("store")["waiting_for_rank"] == 1);

    // What was finished before the signal may still be committed, but nothing that the rank has not computed.
    let is_asleep = |pid: Pid| {
        let mut threads = Process::new(pid.as_raw()).unwrap().tasks().unwrap();
        threads.all(|thread| thread.unwrap().stat().unwrap().state == 'S')
    };
    let standing = || {
        let status = lab.status("store");
        [&status["committed_ms"], &status["machines"][0]["simulated_ms"]].map(|ms| ms.as_f64().unwrap())
    };
    eventually("a standstill", || {
        let before = standing();
        thread::sleep(Duration::from_secs(2));
        standing() == before && is_asleep(first) && is_asleep(last)
    });
    assert_eq!(lab.status("store")["waiting_for_rank"], 1);

    kill(stopped, Signal::SIGCONT).unwrap();
    lab.await_commit("store");
    assert_eq!(lab.status("store")["epochs"], 1);
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn a_rank_that_stays_stopped_is_replaced() {
    let lab = Lab::new();
    let job = live_run(&lab, "--ranks 2 --timeout 2");
    let stopped = job.workers()[0];
    kill(stopped, Signal::SIGSTOP).unwrap();
    eventually("the rank to be killed", || !job.workers().contains(&stopped));
    lab.await_commit("store");
    drop(job);
    lab.finish_and_compare("store", "");
}

#[test]
fn ctrl_c_leaves_no_process_and_a_store_that_resumes() {
    let lab = Lab::new();
    for ranks in [3, 40] {
        let mut job = live_run(&lab, &format!("--ranks {ranks}"));
        kill(job.workers()[0], Signal::SIGSTOP).unwrap();
        job.signal_group(Signal::SIGINT);
        assert_eq!(job.exit_code(), Some(130));
        assert!(job.processes().is_empty());
        assert_eq!(lab.status("store")["state"], "stopped");
    }
    lab.finish_and_compare("store", "");
}

/// The check is left behind on its thread, and raced with the end of the process to print a panic.
#[test]
fn a_stop_while_a_launch_checks_its_store_on_s3_is_orderly() {
    let lab = Lab::new();
    for _ in 0..40 {
        let gateway = TcpListener::bind("127.0.0.1:0").unwrap();
        gateway.set_nonblocking(true).unwrap();
        let mut command = lab.command("run s3://bucket/run --out store --duration 1");
        command.env_clear().envs([("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b")]);
        command.env("AWS_ENDPOINT_URL", format!("http://{}", gateway.local_addr().unwrap()));
        let mut job = Job::of(command.stderr(fs::File::create(lab.path("said")).unwrap()));
        let mut call = None;
        eventually("a call", || {
            call = gateway.accept().ok();
            call.is_some()
        });
        job.signal(Signal::SIGTERM);
        job.exit_code();
        let said = fs::read_to_string(lab.path("said")).unwrap();
        assert!(!said.contains("panicked"), "{said}");
    }
}

#[test]
fn even_stopped_ranks_die_with_their_machine() {
    let lab = Lab::new();
    let job = live_run(&lab, "--ranks 40");
    // Without another member, the group would be orphaned, and the kernel would end it for us with SIGHUP.
    let mut anchor =
        Command::new("cat").stdin(Stdio::piped()).process_group(job.pid().as_raw()).spawn().unwrap();
    job.pause();
    job.signal(Signal::SIGKILL);
    eventually("the ranks to die", || job.processes().iter().all(|stat| stat.comm == "cat"));
    anchor.kill().and_then(|()| anchor.wait()).unwrap();
}

#[test]
fn a_scheduler_s_signal_commits_and_exits() {
    let lab = Lab::new();
    for signal in [Signal::SIGTERM, Signal::SIGUSR1] {
        let mut job = live_run(&lab, "--ranks 3 --no-replan");
        let before = lab.status("store");
        job.signal_group(signal);
        assert_eq!(job.exit_code(), Some(75));
        assert!(job.processes().is_empty());
        let summary: Value = serde_json::from_slice(&fs::read(lab.path("summary")).unwrap()).unwrap();
        assert!(summary["committed_ms"].as_f64() > before["committed_ms"].as_f64());
        assert_eq!(summary["committed_ms"], lab.committed_ms("store"));
        assert_eq!(summary["epochs"], before["epochs"], "a rank died of the signal");
    }
    lab.finish_and_compare("store", "");
}

#[test]
fn one_machine_listens_only_on_loopback() {
    let lab = Lab::new();
    let job = live_run(&lab, "--ranks 2");
    let files = job.processes().into_iter().flat_map(|stat| Process::new(stat.pid).unwrap().fd().unwrap());
    let targets: Vec<_> = files.filter_map(|file| Some(file.ok()?.target)).collect();
    let sockets = procfs::net::tcp().unwrap().into_iter().chain(procfs::net::tcp6().unwrap_or_default());
    let ours: Vec<_> = sockets.filter(|socket| targets.contains(&FDTarget::Socket(socket.inode))).collect();
    assert!(
        !ours.is_empty() && ours.iter().all(|socket| socket.local_address.ip().is_loopback()),
        "{ours:?}"
    );
}

#[test]
fn ranks_that_do_not_depend_on_a_stopped_one_run_16_windows_ahead_and_no_further() {
    let island = |name| {
        format!(
            "[[populations]]\nname = '{name}'\nsize = 100\nmodel = 'iaf_psc_exp'\nparams.I_e = 400\n\
             [[projections]]\nsource = '{name}'\ntarget = '{name}'\nrule = 'all_to_all'\nweight = -1\ndelay = 0.1\n"
        )
    };
    let lab = Lab::with_model(&(island("A") + &island("B")));
    // Windows of one step, so that 16 of them are less than any lead.
    let options = "--window 0.1 --placement area --machines 2 --min-machines 2 --address 127.0.0.1 --timeout 1000 \
                   --no-replan";
    let jobs = [lab.start_run("store", options), lab.start_run("store", options)];
    lab.await_commit("store");
    let (stopped, epochs) = (jobs[0].workers()[0], lab.status("store")["epochs"].clone());
    kill(stopped, Signal::SIGSTOP).unwrap();

    eventually("the other island to be 16 windows ahead of the rank that status names", || {
        let status = lab.status("store");
        let (mut its, mut other) = (&status["machines"][0], &status["machines"][1]);
        if other["pid"] == jobs[0].pid().as_raw() {
            (its, other) = (other, its);
        }
        let [ahead_ms, committed_ms] =
            [&other["simulated_ms"], &status["committed_ms"]].map(|ms| ms.as_f64());
        let [ahead, committed] = [ahead_ms, committed_ms].map(|ms| ms.map(|ms| (ms * 10.0).round()));
        let limit = committed.map(|step| step + 16.0);
        let is_named = status["waiting_for_rank"] == its["first_rank"];
        // Heartbeats are read after the log, so they can be newer than it while commits still land.
        let is_settled = is_named && committed_ms == Some(lab.committed_ms("store"));
        assert!(!is_settled || ahead <= limit, "{status}");
        is_settled && ahead == limit
    });
    kill(stopped, Signal::SIGCONT).unwrap();
    lab.await_commit("store");
    assert_eq!(lab.status("store")["epochs"], epochs);
    drop(jobs);
    lab.finish_and_compare("store", "");
}

/// One rank only sends, so no spikes hold it back, and its run would never end. It stops a lead ahead of the other.
#[test]
fn with_default_windows_a_rank_that_does_not_depend_on_a_stopped_one_stops_too() {
    let population = |name| {
        format!("[[populations]]\nname = '{name}'\nsize = 100\nmodel = 'iaf_psc_exp'\nparams.I_e = 400\n")
    };
    let feed = "[[projections]]\nsource = 'A'\ntarget = 'B'\nrule = 'one_to_one'\nweight = 1\ndelay = 5\n";
    let lab = Lab::with_model(&(population("A") + &population("B") + feed));
    for victim in 0..2 {
        let job = lab.start_run("store", "--ranks 2 --placement area --timeout 1000 --no-replan");
        lab.await_commit("store");
        let (stopped, other) = (job.workers()[victim], job.workers()[1 - victim]);
        kill(stopped, Signal::SIGSTOP).unwrap();
        let work = || Process::new(other.as_raw()).unwrap().stat().unwrap().utime;
        eventually("the other rank to stand still", || {
            let before = work();
            thread::sleep(Duration::from_secs(1));
            work() <= before + 1
        });
        kill(stopped, Signal::SIGCONT).unwrap();
        lab.await_commit("store");
    }
}
