//! Packets that vanish. Each test runs again as a process in a network namespace of its own.

use std::io::ErrorKind;
use std::process::Command;
use std::{env, thread};

use super::*;

const INSIDE: &str = "RANVIER_TEST_IN_NAMESPACE";

fn in_namespace(test: impl FnOnce()) {
    if env::var_os(INSIDE).is_some() {
        return test();
    }
    let unshare = |then: &str| {
        let script = format!("PATH=$PATH:/usr/sbin; ip link set lo up && nft add table ip cut && {then}");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--net", "sh", "-c", &script]);
        command
    };
    let is_possible = unshare("true").status().is_ok_and(|status| status.success());
    assert!(is_possible, "this needs user namespaces, ip and nft; `-- --skip cuts::` goes without");
    let name = thread::current().name().unwrap().to_owned();
    let mut again = unshare(r#"exec "$0" --exact "$1""#);
    let output = again.arg(env::current_exe().unwrap()).arg(name).env(INSIDE, "1").output().unwrap();
    let report = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && report.contains("1 passed"), "{report}");
}

fn nft(script: &str) {
    assert!(Command::new("nft").arg(script).status().unwrap().success());
}

/// Drops on arrival all that one rank sends to the other, so that the sender is not told.
fn cut(from: SocketAddr, to: SocketAddr) {
    nft("add chain ip cut input { type filter hook input priority 0; }");
    nft(&format!("add rule ip cut input tcp sport {} drop", from.port()));
    nft(&format!("add rule ip cut input tcp dport {} drop", to.port()));
}

#[derive(PartialEq)]
enum When {
    Connecting,
    Idle,
    Sending,
}

/// For a cut in either direction, either rank names the other, though the other never looks at its sockets.
fn each_end_notices_alone(when: When) {
    let case = |from: usize, observer: usize, resets_pass: bool| {
        let ([mut a, mut b], addresses) = listeners();
        let (mut zero, mut one) = (End::new(&mut a, 0, &addresses), End::new(&mut b, 1, &addresses));
        if when != When::Connecting {
            assert_linked(&mut zero, &mut one);
        }
        if when == When::Idle {
            // Lets the last acknowledgements through, so that nothing is left to send.
            repeat_for(TIMEOUT / 8, || turn(&mut zero, &mut one));
        }
        cut(addresses[from], addresses[1 - from]);
        if !resets_pass {
            nft("add rule ip cut input tcp flags & rst == rst drop");
        }
        if when == When::Sending {
            zero.send(1, b"never acknowledged");
            one.send(0, b"never acknowledged");
        }
        let end: &mut End = if observer == 0 { &mut zero } else { &mut one };
        run_until(&mut [end], |ends| !ends[0].lost.is_empty());
        assert_eq!(end.accused(), [1 - observer as Rank]);
        // The other kernel may give up first, but its reset passes only in the direction that is not cut.
        match end.lost[0].cause.kind() {
            ErrorKind::ConnectionReset => assert!(resets_pass && observer == from),
            cause => assert_eq!(cause, ErrorKind::TimedOut),
        }
    };
    // One after another: a rule outlives its case, and the next may be given the same port.
    // Without resets, an end can only be told by its own timer.
    for (from, observer, resets_pass) in
        [(0, 0, false), (0, 1, true), (1, 0, true), (1, 1, false), (0, 0, true), (1, 1, true)]
    {
        case(from, observer, resets_pass);
        nft("flush table ip cut");
    }
}

#[test]
fn a_one_way_cut_is_found_while_connecting() {
    in_namespace(|| each_end_notices_alone(When::Connecting));
}

#[test]
fn a_one_way_cut_is_found_while_idle() {
    in_namespace(|| each_end_notices_alone(When::Idle));
}

#[test]
fn a_one_way_cut_is_found_while_sending() {
    in_namespace(|| each_end_notices_alone(When::Sending));
}

/// As behind a firewall that has forgotten a connection, or a switch that takes no jumbo frames. Probes get through.
#[test]
fn a_stream_that_loses_its_packets_is_found_though_the_host_answers() {
    in_namespace(|| {
        for only_large_ones in [true, false] {
            let ([mut a, mut b], addresses) = listeners();
            let (mut zero, mut one) = (End::new(&mut a, 0, &addresses), End::new(&mut b, 1, &addresses));
            assert_linked(&mut zero, &mut one);
            let port = port_that_called(addresses[0]);
            nft("add chain ip cut input { type filter hook input priority 0; }");
            for end in ["sport", "dport"] {
                let lost =
                    if only_large_ones { "meta length > 1000".into() } else { format!("tcp {end} {port}") };
                nft(&format!("add rule ip cut input {lost} drop"));
            }
            let began = Instant::now();
            zero.send(1, &[0; 2000]);
            one.send(0, &[1; 2000]);
            run_until(&mut [&mut zero, &mut one], |ends| ends.iter().any(|end| !end.lost.is_empty()));
            assert!(zero.lost.iter().chain(&one.lost).any(|error| error.cause.kind() == ErrorKind::TimedOut));
            assert!(began.elapsed() >= TIMEOUT / 2);
            nft("flush table ip cut");
        }
    });
}

#[test]
fn a_handshake_that_loses_its_packets_is_found_though_the_host_answers() {
    in_namespace(|| {
        nft("add chain ip cut input { type filter hook input priority 0; }");
        nft("add rule ip cut input tcp flags & psh == psh drop");
        let ([mut a, mut b], addresses) = listeners();
        let (mut zero, mut one) = (End::new(&mut a, 0, &addresses), End::new(&mut b, 1, &addresses));
        run_until(&mut [&mut zero, &mut one], |ends| !ends[1].lost.is_empty());
        assert_eq!(one.accused(), [0]);
    });
}

#[test]
fn a_cut_shorter_than_the_timeout_is_ridden_out() {
    in_namespace(|| {
        let ([mut a, mut b], addresses) = listeners();
        let patient = |port, me: Rank| {
            let peer = Peer { rank: 1 - me, address: addresses[1 - me as usize], is_local: false };
            End {
                tcp: Tcp::connect(port, me, 1, SECRET, &[peer], TIME_LIMIT, Duration::ZERO),
                frames: vec![],
                lost: vec![],
            }
        };
        let (mut zero, mut one) = (patient(&mut a, 0), patient(&mut b, 1));
        for _connecting_then_open in 0..2 {
            cut(addresses[1], addresses[0]);
            one.send(0, b"delayed");
            repeat_for(TIMEOUT, || turn(&mut zero, &mut one));
            assert!(zero.frames.is_empty());
            nft("flush table ip cut");
            run_until(&mut [&mut zero, &mut one], |ends| !ends[0].frames.is_empty());
            assert_eq!(std::mem::take(&mut zero.frames), [(1, b"delayed".to_vec())]);
            assert_linked(&mut zero, &mut one);
        }
    });
}

/// The other end of the connection to `address` that has carried data. A probe has carried none.
fn port_that_called(address: SocketAddr) -> u16 {
    let filter = ["--tcp", "--info", "--oneline", "state", "established", "dst", &address.to_string()];
    let sockets = String::from_utf8(Command::new("ss").args(filter).output().unwrap().stdout).unwrap();
    let stream = sockets.lines().find(|socket| socket.contains("bytes_sent")).unwrap();
    stream.split_whitespace().find_map(|word| word.parse::<SocketAddr>().ok()).unwrap().port()
}

/// The retransmission timeouts of the open connections, as the kernel has them now.
fn retransmission_timeouts_ms() -> Vec<f64> {
    let sockets = Command::new("ss").args(["--tcp", "--info", "state", "established"]).output().unwrap();
    let sockets = String::from_utf8(sockets.stdout).unwrap();
    sockets.split_whitespace().filter_map(|word| word.strip_prefix("rto:")?.parse().ok()).collect()
}

fn kernel_version() -> Vec<u32> {
    let release = std::fs::read_to_string("/proc/sys/kernel/osrelease").unwrap();
    release.split('.').map_while(|number| number.parse().ok()).collect()
}

/// Left to itself, Linux never waits less than 200 ms. Before 6.15 it cannot be told otherwise.
#[test]
fn lost_packets_lose_no_frame_and_are_not_waited_for_long() {
    in_namespace(|| {
        let ([mut a, mut b], addresses) = listeners();
        let (mut zero, mut one) = (End::new(&mut a, 0, &addresses), End::new(&mut b, 1, &addresses));
        assert_linked(&mut zero, &mut one);
        // Only packets with data, so that the probes of a quiet link get through.
        nft("add chain ip cut input { type filter hook input priority 0; }");
        nft("add rule ip cut input tcp flags & psh == psh numgen inc mod 20 == 0 drop");
        until(|| {
            (0..100).for_each(|_| assert_linked(&mut zero, &mut one));
            let are_short = matches!(retransmission_timeouts_ms()[..], [a, b] if a.max(b) < 200.0);
            are_short || kernel_version() < vec![6, 15]
        });
    });
}

/// The limit on a backlog can only be lowered in a namespace.
#[test]
fn strangers_do_not_fill_the_backlog_of_a_rank_that_builds() {
    in_namespace(|| {
        std::fs::write("/proc/sys/net/core/somaxconn", "16").unwrap();
        let ([mut a, mut b], addresses) = listeners();
        let call = |_| std::net::TcpStream::connect_timeout(&addresses[0], TIME_LIMIT).unwrap();
        let _idle: Vec<_> = (0..40).map(call).collect();
        let mut one = End::new(&mut b, 1, &addresses);
        repeat_for(2 * TIMEOUT, || one.turn());
        assert_linked(&mut End::new(&mut a, 0, &addresses), &mut one);
    });
}

/// Fixed ports are safe only in a namespace.
#[test]
fn a_small_range_of_ports_can_be_bound_again_at_once() {
    in_namespace(|| {
        let bind = || Listener::bind(Ipv4Addr::LOCALHOST.into(), Some(7000..=7001));
        let addresses = [7000, 7001].map(|port| SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
        for _ in 0..3 {
            let (mut a, mut b) = (bind().unwrap(), bind().unwrap());
            assert_eq!(bind().err().unwrap().to_string(), "no port from 7000 to 7001 is free on 127.0.0.1");
            let (mut one, mut zero) = (End::new(&mut b, 1, &addresses), End::new(&mut a, 0, &addresses));
            assert_linked(&mut zero, &mut one);
            // Whoever closes first keeps its port in TIME_WAIT.
            drop(zero);
        }
    });
}

/// The kernel refuses such a call at once, but a route may yet come back.
#[test]
fn a_peer_without_a_route_is_lost_only_after_the_timeout() {
    in_namespace(|| {
        let ([mut port], [address]) = listeners();
        let began = Instant::now();
        let mut one = End::new(&mut port, 1, &[SocketAddr::from(([192, 0, 2, 1], 7000)), address]);
        run_until(&mut [&mut one], |ends| !ends[0].lost.is_empty());
        assert_eq!((one.lost[0].peer, one.lost[0].cause.kind()), (0, ErrorKind::NetworkUnreachable));
        assert!(began.elapsed() >= TIMEOUT);
    });
}
