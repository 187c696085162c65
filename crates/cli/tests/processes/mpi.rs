//! Runs that Open MPI's `mpirun` starts, with more ranks than there may be cores.

use std::ffi::OsStr;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{self, Command, Output, Stdio};
use std::{env, thread};

use nix::sys::signal::{Signal, kill};
use nix::sys::stat::Mode;
use nix::unistd::{Pid, mkfifo};
use procfs::process::all_processes;

use crate::damaged_frames::outlives_flips;
use crate::hangs::{is_opening_a_pipe, stop_until_killed, thread_named};
use crate::lab::{ELSEWHERE, Job, Lab, eventually, results};
use crate::lists::{first_file, lab_with_list};

/// Runs the calling test again in a pid namespace of its own, and there does its `work`.
///
/// For two seconds after it has reaped a failed rank, `mpirun` sends SIGTERM and SIGKILL to the process group of whatever
/// thread has that rank's pid. On a busy host that can be another test. MPI names its shared memory after a pid, so
/// the test gets a `/dev/shm` of its own too.
fn with_own_pids(work: impl FnOnce()) {
    if process::id() == 1 {
        return work();
    }
    let line =
        format!(r#"exec {ELSEWHERE} --kill-child sh -c 'mount -t tmpfs none /dev/shm && exec "$@"' sh "$@""#);
    let mut test = Command::new("sh");
    test.args(["-c", &line, "sh"]).arg(env::current_exe().unwrap());
    let done = test
        .args(["--exact", thread::current().name().unwrap()])
        .stderr(process::Stdio::inherit())
        .output()
        .unwrap();
    let report = String::from_utf8_lossy(&done.stdout);
    assert!(done.status.success() && report.contains(" 1 passed;"), "{report}");
}

/// Each lab keeps MPI's files to itself, since launches race for the directory that they would share. So do nodes, and
/// they could not if it were given as an option, which `mpirun` passes on to them.
fn mpirun(lab: &Lab, options: &str) -> Lab {
    let files = format!("env TMPDIR={}", lab.path("").display());
    lab.under(&format!("{files} mpirun --allow-run-as-root --oversubscribe --bind-to none {options}"))
}

/// MPI is told that there are several nodes, and its way to reach one is a shell on this one.
fn on_nodes(lab: &Lab, hosts: &str) -> Lab {
    let shell = "#!/bin/sh\nmkdir -p $1 && export TMPDIR=$PWD/$1 && shift && exec sh -c \"$*\"\n";
    fs::write(lab.path("shell"), shell).unwrap();
    fs::set_permissions(lab.path("shell"), Permissions::from_mode(0o755)).unwrap();
    let reach = format!("--mca plm_rsh_agent {} --mca btl tcp,self", lab.path("shell").display());
    let loopback = "--mca btl_tcp_if_include lo --mca oob_tcp_if_include lo --mca rtc ^hwloc";
    mpirun(lab, &format!("--host {hosts} --map-by node {reach} {loopback}"))
}

/// The option that loads a library with this `source` into each rank.
fn preloading(lab: &Lab, source: &str) -> String {
    fs::write(lab.path("preloaded.c"), source).unwrap();
    let mut compile = Command::new("mpicc");
    compile.args(["-shared", "-fPIC", "preloaded.c", "-o", "preloaded.so", "-ldl"]).current_dir(lab.path(""));
    assert!(compile.status().unwrap().success());
    format!("-x LD_PRELOAD={}", lab.path("preloaded.so").display())
}

/// The living ranks in the lab, by their number in the world.
fn ranks(lab: &Lab) -> Vec<Pid> {
    let here = all_processes().unwrap().flatten().filter(|it| it.cwd().is_ok_and(|cwd| cwd == lab.path("")));
    let numbered = here.filter_map(|process| {
        let rank = process.environ().ok()?.remove(OsStr::new("OMPI_COMM_WORLD_RANK"))?;
        Some((rank, Pid::from_raw(process.pid)))
    });
    let mut numbered: Vec<_> = numbered.collect();
    numbered.sort();
    numbered.into_iter().map(|(_, pid)| pid).collect()
}

/// Gives a live run, whose stderr goes to the file `complaints`.
fn under_way(lab: &Lab, options: &str) -> Job {
    let mut command = lab.command(&format!("run model --out store --duration 1e8 --threads 1 {options}"));
    let job = Job::of(command.stdout(Stdio::null()).stderr(File::create(lab.path("complaints")).unwrap()));
    lab.await_commit("store");
    job
}

/// What a job says when `signal` to one of its ranks ends it. The store must be none the worse.
fn last_words(lab: &Lab, rank: usize, signal: Signal) -> (Pid, String) {
    let mut job = under_way(lab, "--timeout 4");
    let victim = ranks(lab)[rank];
    kill(victim, signal).unwrap();
    assert_ne!(job.exit_code(), Some(0));
    eventually("the end of all ranks", || ranks(lab).is_empty());
    lab.finish_and_compare("store", "");
    (victim, fs::read_to_string(lab.path("complaints")).unwrap())
}

fn refusal(lab: &Lab, options: &str) -> String {
    let line = format!("run model --out store --duration 10 {options}");
    let Output { status, stderr, .. } = lab.command(&line).output().unwrap();
    assert!(!status.success() && !lab.path("store").exists());
    String::from_utf8(stderr).unwrap()
}

#[test]
fn every_way_to_exchange_gives_the_digest_of_tcp() {
    with_own_pids(|| {
        let lab = Lab::new();
        let reference = lab.run("reference", 150.0, "--ranks 2");
        let ways = [
            ("-n 1", "--transport mpi"),
            ("-n 2", "--threads 2"),
            ("-n 5", "--exchange direct"),
            ("-n 7", "--exchange group --pattern hub"),
            ("-n 6", "--exchange group --pattern mesh --placement interleaved"),
        ];
        for (store, (ranks, options)) in ways.into_iter().enumerate() {
            let summary = mpirun(&lab, ranks).run(&store.to_string(), 150.0, options);
            assert_eq!(results(&summary), results(&reference), "{ranks} {options}");
            assert_eq!(summary["messages_per_step"].as_f64().unwrap() > 0.0, ranks != "-n 1");
        }
    });
}

#[test]
fn the_values_of_coupled_neurons_travel_too() {
    with_own_pids(|| {
        let lab = crate::coupling::lab();
        mpirun(&lab, "-n 3").run("store", 30.0, "--placement interleaved");
        on_nodes(&lab, "a:2,b:2 -n 4").run("store", 70.0, "--placement interleaved --exchange group");
        crate::coupling::finish_and_compare(&lab, "");
    });
}

#[test]
fn a_run_moves_between_transports_rank_counts_and_nodes() {
    with_own_pids(|| {
        let lab = Lab::new();
        lab.run("store", 30.0, "--ranks 3");
        mpirun(&lab, "-n 4").run("store", 70.0, "");
        on_nodes(&lab, "a:2,b:2,c:1 -n 5").run("store", 130.0, "--window 20");
        assert_eq!(lab.status("store")["machines"].as_array().unwrap().len(), 3);
        lab.finish_and_compare("store", "--ranks 2");
    });
}

#[test]
fn a_signal_commits_and_asks_to_be_launched_again() {
    with_own_pids(|| {
        let lab = mpirun(&Lab::new(), "-n 3");
        let mut job = under_way(&lab, "");
        job.signal(Signal::SIGUSR1);
        assert_eq!(job.exit_code(), Some(75));
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn a_signal_does_not_wait_for_a_build() {
    with_own_pids(|| {
        // The job checks its connection list, and then waits for its turn behind another launch.
        let lab = lab_with_list();
        let earlier = lab.start_run("store", "");
        lab.await_commit("store");
        let mut job = mpirun(&lab, "-n 3").start_run("store", "");
        eventually("the job's notice", || lab.status("store")["machines"].as_array().unwrap().len() == 2);

        // Nobody writes to this pipe, so a build that opens it never ends.
        let copy = first_file(&lab, "store/connection-lists");
        fs::rename(&copy, lab.path("copy")).unwrap();
        mkfifo(&copy, Mode::S_IRWXU).unwrap();
        drop(earlier);
        eventually("the job's epoch", || lab.status("store")["machines"][0]["ranks"] == 3);
        eventually("a build", || ranks(&lab).into_iter().any(is_opening_a_pipe));

        job.signal(Signal::SIGUSR1);
        assert_eq!(job.exit_code(), Some(75));
        fs::rename(lab.path("copy"), &copy).unwrap();
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn a_job_outlasts_a_list_that_is_away_for_a_moment() {
    with_own_pids(|| {
        let lab = lab_with_list();
        let earlier = lab.start_run("store", "");
        lab.await_commit("store");
        let mut job = under_way(&mpirun(&lab, "-n 3"), "");
        eventually("the job's notice", || lab.status("store")["machines"].as_array().unwrap().len() == 2);

        let files = [first_file(&lab, "store/connection-lists"), lab.path("list.parquet")];
        let hidden = ["copy", "original"].map(|name| lab.path(name));
        files.iter().zip(&hidden).for_each(|(file, hidden)| fs::rename(file, hidden).unwrap());
        drop(earlier);
        eventually("a failed build", || {
            fs::read_to_string(lab.path("complaints")).unwrap().contains("cannot be built")
        });
        files.iter().zip(&hidden).for_each(|(file, hidden)| fs::rename(hidden, file).unwrap());
        lab.await_commit("store");

        job.signal(Signal::SIGUSR1);
        assert_eq!(job.exit_code(), Some(75));
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn a_library_that_allows_no_threads_is_refused() {
    with_own_pids(|| {
        const NO_THREADS: &str = "#include <mpi.h>
            int MPI_Init_thread(int *argc, char ***argv, int required, int *provided) {
                return PMPI_Init_thread(argc, argv, MPI_THREAD_SINGLE, provided);
            }";
        let lab = Lab::new();
        let lab = mpirun(&lab, &format!("-n 2 {}", preloading(&lab, NO_THREADS)));
        assert!(refusal(&lab, "").contains("MPI_THREAD_FUNNELED"));
    });
}

#[test]
fn a_job_whose_ranks_never_meet_ends_with_a_message() {
    with_own_pids(|| {
        const ONE_NEVER_COMES: &str = r#"#include <mpi.h>
            #include <stdlib.h>
            #include <unistd.h>
            int MPI_Init_thread(int *argc, char ***argv, int required, int *provided) {
                while (atoi(getenv("OMPI_COMM_WORLD_RANK")) == 1) pause();
                return PMPI_Init_thread(argc, argv, required, provided);
            }"#;
        let lab = Lab::new();
        let lab = mpirun(&lab, &format!("-n 2 {}", preloading(&lab, ONE_NEVER_COMES)));
        let words = refusal(&lab, "--timeout 0.1");
        assert!(words.contains("MPI has not brought the ranks together"), "{words}");
    });
}

#[test]
fn a_bit_that_flips_in_the_fabric_costs_only_time() {
    with_own_pids(|| {
        // An epoch's first message, the epoch and the number of a later one, and spikes.
        let flips = [(0, 0), (12, 0), (12, 8), (30, -6), (50, -7)];
        for (hosts, options) in
            [("a:2", "--no-shared-memory"), ("a,b", "--placement interleaved --no-replan")]
        {
            let with = |lab: &Lab, variables: &[String]| {
                on_nodes(lab, &format!("{hosts} -n 2 -x {}", variables.join(" -x ")))
            };
            outlives_flips("mpicc -DUNDER_MPI", with, options, &flips);
        }
    });
}

#[test]
fn a_killed_rank_ends_the_job() {
    with_own_pids(|| {
        for rank in [0, 2] {
            last_words(&mpirun(&Lab::new(), "-n 3"), rank, Signal::SIGKILL);
        }
    });
}

#[test]
fn a_rank_that_hangs_is_named_and_ends_the_job() {
    with_own_pids(|| {
        for (rank, name) in [(0, "the first rank"), (2, "rank 2")] {
            let (pid, words) = last_words(&mpirun(&Lab::new(), "-n 3"), rank, Signal::SIGSTOP);
            assert!(words.contains(&format!("{name} (pid {pid}) was silent")), "{words}");
        }
    });
}

#[test]
fn a_thread_that_stays_blocked_is_named_and_ends_the_job() {
    with_own_pids(|| {
        let lab = mpirun(&Lab::new(), "-n 3");
        let mut job = under_way(&lab, "--timeout 2");
        let victim = ranks(&lab)[2];
        stop_until_killed(thread_named(victim, "encode").unwrap());
        assert_ne!(job.exit_code(), Some(0));
        let words = fs::read_to_string(lab.path("complaints")).unwrap();
        assert!(words.contains(&format!("(pid {victim}) was blocked for 32.2s")), "{words}");
    });
}

#[test]
fn a_main_thread_that_stays_blocked_is_named_and_ends_a_job_on_one_node() {
    with_own_pids(|| {
        let lab = mpirun(&Lab::new(), "-n 2");
        let mut job = under_way(&lab, "--timeout 2");
        let first = ranks(&lab)[0];
        stop_until_killed(first);
        assert_ne!(job.exit_code(), Some(0));
        let words = fs::read_to_string(lab.path("complaints")).unwrap();
        assert!(words.contains(&format!("the main thread of a rank (pid {first}) was blocked")), "{words}");
    });
}

#[test]
fn so_is_one_that_is_stuck_in_its_last_message_and_until_then_the_job_commits() {
    with_own_pids(|| {
        let lab = Lab::new();
        let lab = mpirun(&lab, &format!("-n 2 {}", preloading(&lab, include_str!("faulty_mpi.c"))));
        let mut job = under_way(&lab, "--timeout 2 --progress json");
        fs::write(lab.path("stick"), "").unwrap();
        (0..5).for_each(|_| lab.await_commit("store"));
        kill(ranks(&lab)[0], Signal::SIGUSR1).unwrap();
        assert_ne!(job.exit_code(), Some(0));
        let words = fs::read_to_string(lab.path("complaints")).unwrap();
        assert!(words.contains("the main thread of a rank"), "{words}");
    });
}

#[test]
fn so_is_one_that_is_stuck_in_its_refusal_of_a_launch() {
    with_own_pids(|| {
        let lab = Lab::new();
        let lab = mpirun(&lab, &format!("-n 2 {}", preloading(&lab, include_str!("faulty_mpi.c"))));
        fs::write(lab.path("stick"), "").unwrap();
        let words = refusal(&lab, "--ranks 3 --timeout 1");
        assert!(words.contains("the main thread of a rank"), "{words}");
    });
}

#[test]
fn a_job_that_has_outlived_a_lost_message_ends_well() {
    with_own_pids(|| {
        // The first spikes follow an epoch's first message at once, and show the gap.
        const LOSES_ITS_FIRST: &str = "#include <mpi.h>
            int MPI_Bsend(const void *bytes, int length, MPI_Datatype type, int to, int tag, MPI_Comm world) {
                static int sent;
                return to == 1 && !sent++ ? MPI_SUCCESS : PMPI_Bsend(bytes, length, type, to, tag, world);
            }";
        let lab = Lab::new();
        let job_lab = mpirun(&lab, &format!("-n 2 {}", preloading(&lab, LOSES_ITS_FIRST)));
        let summary = job_lab.run("store", 50.0, "--no-shared-memory --placement interleaved --no-replan");
        assert!(lab.status("store")["epochs"].as_u64() > Some(1));
        assert_eq!(results(&summary), results(&lab.run("reference", 50.0, "")));
    });
}

#[test]
fn a_fabric_that_loses_messages_ends_the_job() {
    with_own_pids(|| {
        let lab = Lab::new();
        let job_lab =
            on_nodes(&lab, &format!("a:2,b -n 3 {}", preloading(&lab, include_str!("faulty_mpi.c"))));
        let mut job = under_way(&job_lab, "--timeout 3 --placement interleaved --no-replan");
        fs::write(lab.path("lose"), "").unwrap();
        assert_ne!(job.exit_code(), Some(0));
        let words = fs::read_to_string(lab.path("complaints")).unwrap();
        assert!(words.contains("MPI has lost messages"), "{words}");
        eventually("the end of all ranks", || ranks(&lab).is_empty());
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn a_node_that_hangs_is_named_and_ends_the_job() {
    with_own_pids(|| {
        let (pid, words) = last_words(&on_nodes(&Lab::new(), "a,b -n 2"), 1, Signal::SIGSTOP);
        let error = words.lines().find(|line| line.starts_with("error: waited in vain"));
        assert!(error.is_some_and(|error| error.contains(&pid.to_string())), "{words}");
    });
}

#[test]
fn ranks_outlive_an_epoch_that_a_pause_has_ended() {
    with_own_pids(|| {
        let lab = on_nodes(&Lab::new(), "a,b,c -n 3");
        let mut job = under_way(&lab, "--timeout 6 --placement interleaved --exchange direct --no-replan");
        let (epochs, paused) = (lab.status("store")["epochs"].as_u64(), ranks(&lab)[2]);
        kill(paused, Signal::SIGSTOP).unwrap();
        eventually("a lack of machines", || lab.status("store")["waiting"].to_string().contains("needed"));
        kill(paused, Signal::SIGCONT).unwrap();
        eventually("a new epoch", || lab.status("store")["epochs"].as_u64() > epochs);
        lab.await_commit("store");
        job.signal(Signal::SIGUSR1);
        assert_eq!(job.exit_code(), Some(75));
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn a_hot_spot_that_moves_is_followed_by_a_new_plan() {
    with_own_pids(|| {
        let lab = mpirun(&Lab::with_model(include_str!("hot-spot.toml")), "-n 4");
        let mut job = under_way(&lab, "--placement area --window 50");
        eventually("a new plan", || lab.status("store")["epochs"].as_u64() > Some(1));
        lab.await_commit("store");
        job.signal(Signal::SIGUSR1);
        assert_eq!(job.exit_code(), Some(75));
        lab.finish_and_compare("store", "");
    });
}

#[test]
fn copies_that_would_not_make_one_run_are_refused() {
    with_own_pids(|| {
        let lab = Lab::new();
        assert!(refusal(&mpirun(&lab, "-n 2"), "--transport tcp").contains("--transport mpi"));
        assert!(refusal(&mpirun(&lab, "-n 2"), "--ranks 3").contains("the launcher decides"));
        let other =
            format!("-n 1 {} run model --out other --duration 10 : -n 1", env!("CARGO_BIN_EXE_ranvier"));
        assert!(refusal(&mpirun(&lab, &other), "").contains("job array"));
        lab.run("warm", 5.0, "");
        let forked = other.replace("--out other", "--out store --from warm");
        assert!(refusal(&mpirun(&lab, &forked), "").contains("job array"));
        lab.run("warmer", 5.0, "");
        assert!(refusal(&mpirun(&lab, &forked), "--from warmer").contains("job array"));
        let foreign = lab.under("env PMI_RANK=0 PMI_SIZE=4 MPI_LOCALNRANKS=4");
        assert!(refusal(&foreign, "").contains("4 copies were started"));
    });
}
