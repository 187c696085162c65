//! A run's secret signs only its hints. Its ranks know each other by keys that no reader of the store learns.

use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use ranvier_epoch::Epoch;
use ranvier_exchange::Transport;
use ranvier_exchange::tcp::{Listener, Peer, Tcp};
use ranvier_store::Store;

use crate::lab::{Lab, eventually};

fn secret_of(lab: &Lab, store: &str) -> [u8; 32] {
    fs::read(lab.of_run(store, "secret")).unwrap().try_into().unwrap()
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
fn a_live_run_goes_on_when_its_secret_is_opened_to_readers_and_when_it_is_replaced() {
    let lab = Lab::new();
    let options = "--machines 2 --min-machines 2 --address 127.0.0.1 --placement interleaved --no-replan";
    let jobs = [(); 2].map(|()| lab.start_run("store", options));
    lab.await_commit("store");
    let ids = || {
        let mut epoch = None;
        eventually("an epoch of both", || {
            epoch =
                epoch_with_members(lab.path("store").to_str().unwrap()).filter(|it| it.members.len() == 2);
            epoch.is_some()
        });
        BTreeSet::from_iter(epoch.unwrap().members.iter().map(|it| it.process.id))
    };
    let (before, secret) = (ids(), lab.of_run("store", "secret"));
    fs::set_permissions(lab.path("store"), Permissions::from_mode(0o755)).unwrap();
    fs::set_permissions(&secret, Permissions::from_mode(0o644)).unwrap();
    lab.await_commit("store");
    fs::write(&secret, [7; 32]).unwrap();
    (0..3).for_each(|_| lab.await_commit("store"));
    assert_eq!(ids(), before);
    drop(jobs);
    lab.finish_and_compare("store", "");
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
    assert!(
        Command::new("cp").arg("-a").args([lab.path("store"), lab.path("copy")]).status().unwrap().success()
    );
    let [first, second] = ["store", "copy"].map(|store| {
        lab.run(store, 2.0, "");
        epoch_with_members(lab.path(store).to_str().unwrap()).unwrap()
    });
    assert_ne!(first.secret(&[0; 32]), second.secret(&[0; 32]));
}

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
    let (secret, timeout) = (epoch.secret(&secret_of(&lab, "store")), Duration::from_secs(2));
    let mut tcp =
        Tcp::connect(&mut listener, rank + 1, epoch.number, secret, &peers, timeout, Duration::ZERO);
    eventually("the rank to refuse every handshake", || {
        let outcome = tcp.receive(Duration::from_millis(10), &mut |_, _| panic!("it sends a frame"));
        outcome.is_err_and(|error| error.cause.to_string().contains("broken off"))
    });
}
