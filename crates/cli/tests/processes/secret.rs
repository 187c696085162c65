//! Ranks know each other by a secret that only the run's store holds.

use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill, killpg};
use ranvier_epoch::Epoch;
use ranvier_exchange::Transport;
use ranvier_exchange::tcp::{Listener, Peer, Tcp};
use ranvier_store::Store;
use serde_json::Value;

use crate::lab::{FOR_EVER_MS, Job, Lab, eventually};

fn secret_of(lab: &Lab, store: &str) -> [u8; 32] {
    fs::read(lab.of_run(store, "secret")).unwrap().try_into().unwrap()
}

/// The dates of files advance in steps, and a test may be quicker than one.
fn set_mode_noticeably(file: &Path, mode: u32) {
    eventually("a new date", || {
        fs::set_permissions(file, Permissions::from_mode(mode)).unwrap();
        let status = fs::metadata(file).unwrap();
        (status.ctime(), status.ctime_nsec()) != (status.mtime(), status.mtime_nsec())
    });
}

#[test]
fn each_run_has_a_random_secret_of_its_own() {
    let lab = Lab::new();
    let [first, second] = ["first", "second"].map(|store| {
        lab.run(store, 1.0, "");
        secret_of(&lab, store)
    });
    // Random secrets agree in half of their bytes once in 10³⁰ times.
    assert!(first.iter().zip(&second).filter(|(a, b)| a == b).count() < 16, "{first:?} {second:?}");
}

#[test]
fn a_secret_is_renewed_if_mere_readers_may_have_it_and_else_kept() {
    let lab = Lab::new();
    let set_mode = |path, mode| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    fs::create_dir(lab.path("store")).unwrap();
    set_mode(lab.path("store"), 0o755);
    lab.run("store", 1.0, "");
    let cases = [
        (0o755, &[][..], false),
        (0o755, &[0o644], true),
        (0o755, &[0o644, 0o600], true),
        (0o755, &[], false),
        (0o755, &[0o640], true),
        (0o775, &[0o664], true),
        (0o775, &[], false),
        (0o755, &[], true),
    ];
    for (duration_ms, (of_store, of_secret, is_open)) in (2..).zip(cases) {
        set_mode(lab.path("store"), of_store);
        of_secret.iter().for_each(|&mode| set_mode_noticeably(&lab.of_run("store", "secret"), mode));
        let before = secret_of(&lab, "store");
        lab.run("store", duration_ms.into(), "");
        assert_eq!(secret_of(&lab, "store") != before, is_open, "{of_secret:?} in {of_store:o}");
        let group_and_others = fs::metadata(lab.of_run("store", "secret")).unwrap().mode() & 0o077;
        assert_eq!(group_and_others, if of_store == 0o775 { 0o060 } else { 0 });
    }
}

/// As on CephFS, the `mtime` that a launch gives a file is not also its `ctime`.
#[test]
fn an_open_secret_is_renewed_where_its_stamp_does_not_hold() {
    let lab = Lab::new().under("strace -fqq -o /dev/null -e trace=utimensat -e inject=utimensat:retval=0");
    lab.run("store", 1.0, "");
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    let old = secret_of(&lab, "store");
    lab.run("store", 2.0, "");
    assert_ne!(secret_of(&lab, "store"), old);
}

#[test]
fn a_machine_that_slept_through_a_renewal_joins_again_and_holds_nobody_up() {
    let lab = Lab::new();
    let options =
        "--machines 2 --min-machines 1 --address 127.0.0.1 --timeout 2 --placement interleaved --no-replan";
    let [sleeper, other] = [(); 2].map(|()| lab.start_run("store", options));
    lab.await_commit("store");
    // One that is not yet a member may have a heartbeat, and still no secret to lose.
    await_commit_with(&lab, &[&sleeper, &other], "");
    sleeper.pause();
    drop(other);
    // Under a umask of 0 all may write the store, and nobody is a mere reader.
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    let (old, ids_before) = (secret_of(&lab, "store"), ids_of_machines(&lab));
    let next = lab.start_run("store", options);
    eventually("a new secret", || secret_of(&lab, "store") != old);
    sleeper.signal_group(Signal::SIGCONT);
    await_commit_with(&lab, &[&sleeper, &next], &ids_before);
}

#[test]
fn a_live_run_renews_a_secret_that_is_opened_to_readers() {
    let lab = Lab::new();
    let options = "--machines 2 --min-machines 2 --address 127.0.0.1 --placement interleaved --no-replan";
    let [first, second] = [(); 2].map(|()| lab.start_run("store", options));
    lab.await_commit("store");
    let (old, ids_before) = (secret_of(&lab, "store"), ids_of_machines(&lab));
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    eventually("a new secret", || secret_of(&lab, "store") != old);
    await_commit_with(&lab, &[&first, &second], &ids_before);
    drop([first, second]);
    lab.finish_and_compare("store", "");
}

#[test]
fn the_summary_covers_the_time_before_a_new_secret() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "--window 10");
    lab.await_commit("store");
    let first = epoch_with_members(lab.path("store").to_str().unwrap()).unwrap().members[0].process.id;
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    await_commit_with(&lab, &[&job], &format!("{first:016x}"));
    job.signal(Signal::SIGTERM);
    assert_eq!(job.exit_code(), Some(75));
    let summary: Value = serde_json::from_slice(&fs::read(lab.path("summary")).unwrap()).unwrap();
    assert_eq!(summary["simulated_ms"], summary["committed_ms"]);
}

/// The window that the stop waits for finds the secret open, so the machine joins again first.
#[test]
fn a_stop_is_not_forgotten_over_a_new_secret() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "");
    lab.await_commit("store");
    job.pause();
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    job.signal(Signal::SIGTERM);
    job.signal_group(Signal::SIGCONT);
    assert_eq!(job.exit_code(), Some(75));
    lab.finish_and_compare("store", "");
}

#[test]
fn nothing_is_committed_that_was_computed_after_the_secret_could_be_read() {
    for modes in [&[0o644][..], &[0o644, 0o600]] {
        let lab = Lab::new();
        fs::create_dir(lab.path("store")).unwrap();
        fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
        let job = lab.start_run("store", "--window 1");
        lab.await_commit("store");
        let epoch = || epoch_with_members(lab.path("store").to_str().unwrap());
        job.pause();
        let (old, committed) =
            (secret_of(&lab, "store"), lab.status("store")["committed_ms"].as_f64().unwrap());
        let first = epoch().unwrap();
        modes.iter().for_each(|&mode| set_mode_noticeably(&lab.of_run("store", "secret"), mode));
        job.signal_group(Signal::SIGCONT);

        let mut next = None;
        eventually("an epoch of a new machine", || {
            next = epoch().filter(|it| it.members[0].process.id != first.members[0].process.id);
            next.is_some()
        });
        assert_ne!(secret_of(&lab, "store"), old);
        // The ranks were no further ahead than this when they were paused.
        let (window, windows_ahead) = (first.window.unwrap(), f64::from(ranvier_epoch::WINDOWS_AHEAD));
        assert!(f64::from(next.unwrap().start / window) <= committed + windows_ahead + 1.0, "{modes:?}");
    }
}

#[test]
fn a_run_is_not_removed_while_it_joins_again_with_a_new_secret() {
    let lab = Lab::new();
    let mut job = lab.start_run("store", "");
    lab.await_commit("store");
    let machine =
        || epoch_with_members(lab.path("store").to_str().unwrap()).map(|epoch| epoch.members[0].process.id);
    let first = machine();
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    eventually("an epoch of the new machine", || {
        lab.refusal("remove store");
        machine().is_some_and(|id| Some(id) != first)
    });
    let old_name = format!("{:016x}", first.unwrap());
    job.signal(Signal::SIGTERM);
    assert_eq!(job.exit_code(), Some(75));
    assert!(!ids_of_machines(&lab).contains(&old_name));
}

#[test]
fn a_launch_that_joins_again_makes_no_new_run_if_its_own_is_gone() {
    let lab = Lab::new();
    // Each time that it joins, it begins by deleting its old timeline.
    let stopping = "strace -qq -o calls -e trace=/^unlink -e inject=/^unlink:signal=STOP:when=2";
    let line = format!(
        "run model --out store --duration {FOR_EVER_MS} --threads 1 --progress none --trace timeline"
    );
    let mut job = Job::of(lab.wrapped(stopping, &line).stderr(fs::File::create(lab.path("said")).unwrap()));
    lab.await_commit("store");
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(lab.of_run("store", "secret"), Permissions::from_mode(0o644)).unwrap();
    eventually("its return", || fs::read_to_string(lab.path("calls")).unwrap().contains("stopped by"));
    fs::create_dir(lab.path("bin")).unwrap();
    for entry in lab.path("store").read_dir().unwrap().map(Result::unwrap) {
        fs::rename(entry.path(), lab.path("bin").join(entry.file_name())).unwrap();
    }
    eventually("its end", || {
        _ = killpg(job.pid(), Signal::SIGCONT);
        assert!(lab.status("store").is_null(), "it has made a new run");
        job.processes().is_empty()
    });
    let said = fs::read_to_string(lab.path("said")).unwrap();
    assert!(job.exit_code() == Some(1) && said.contains("this run is gone"), "{said}");
}

/// A launch takes a new one whenever it joins.
fn ids_of_machines(lab: &Lab) -> String {
    let heartbeats = lab.path("store/notices").read_dir().unwrap();
    heartbeats.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

/// Waits for an epoch of these `launches`, none of which has one of the `old_ids`, and then for a commit.
fn await_commit_with(lab: &Lab, launches: &[&Job], old_ids: &str) {
    eventually("an epoch of these launches", || {
        let members =
            epoch_with_members(lab.path("store").to_str().unwrap()).map_or(Vec::new(), |it| it.members);
        let has = |launch: &&Job| {
            let mut its = members.iter().filter(|it| it.process.pid.cast_signed() == launch.pid().as_raw());
            its.any(|it| !old_ids.contains(&format!("{:016x}", it.process.id)))
        };
        launches.iter().all(has)
    });
    lab.await_commit("store");
}

/// The latest epoch in `store`, if it has members.
fn epoch_with_members(store: &str) -> Option<Epoch> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let history = runtime.block_on(async { Store::open(store).unwrap().history().await.unwrap() })?;
    Some(Epoch::of(history.epoch()?).unwrap()).filter(|epoch| !epoch.members.is_empty())
}

/// Copies have the same secret and count their epochs alike. Their ranks may meet on fixed ports.
#[test]
fn the_ranks_of_a_copy_are_strangers() {
    let lab = Lab::new();
    lab.run("store", 1.0, "");
    let secret = secret_of(&lab, "store");
    assert!(
        Command::new("cp").arg("-a").args([lab.path("store"), lab.path("copy")]).status().unwrap().success()
    );
    let [first, second] = ["store", "copy"].map(|store| {
        lab.run(store, 2.0, "");
        epoch_with_members(lab.path(store).to_str().unwrap()).unwrap()
    });
    assert_ne!(first.secret(&secret, &[0; 32]), second.secret(&secret, &[0; 32]));
}

/// So it does not matter to the spikes whether anybody has seen that the secret was readable.
#[test]
fn a_rank_does_not_talk_to_one_who_has_only_read_the_store_and_its_secret() {
    let lab = Lab::new();
    let options = "--machines 2 --min-machines 2 --ranks 2 --address 127.0.0.1 --timeout 1000 \
                   --exchange direct --placement interleaved";
    // The second rank of the first machine is stopped before the epoch begins, so that the test can take its place.
    let first = lab.start_run("store", options);
    eventually("the first machine's ranks to listen", || {
        let notices = fs::read_dir(lab.path("store/notices")).into_iter().flatten().flatten();
        notices
            .filter_map(|heartbeat| fs::read(heartbeat.path()).ok())
            .any(|heartbeat| String::from_utf8_lossy(&heartbeat).contains("\"ports\""))
    });
    kill(first.workers()[1], Signal::SIGSTOP).unwrap();
    let _second = lab.start_run("store", options);
    let mut epoch = None;
    eventually("an epoch", || {
        epoch = epoch_with_members(lab.path("store").to_str().unwrap());
        epoch.is_some()
    });
    let epoch = epoch.unwrap();

    let is_first = |member: &ranvier_epoch::Member| member.process.pid.cast_signed() == first.pid().as_raw();
    let place = epoch.members.iter().position(is_first).unwrap();
    let (rank, listeners) = (epoch.ranks_of(place).start, &epoch.members[place].listeners);
    let peers = [Peer { rank, address: SocketAddr::new(listeners.ip, listeners.ports[0]), is_local: false }];
    let mut listener = Listener::bind(Ipv4Addr::LOCALHOST.into(), None).unwrap();
    let (secret, timeout) = (epoch.secret(&secret_of(&lab, "store"), &[0; 32]), Duration::from_secs(2));
    let mut tcp =
        Tcp::connect(&mut listener, rank + 1, epoch.number, secret, &peers, timeout, Duration::ZERO);
    eventually("the rank to refuse every handshake", || {
        let outcome = tcp.receive(Duration::from_millis(10), &mut |_, _| panic!("it sends a frame"));
        outcome.is_err_and(|error| error.cause.to_string().contains("broken off"))
    });
}
