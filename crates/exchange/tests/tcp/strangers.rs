//! Whoever does not know the secret gets nothing in, gets nothing out, and keeps nobody out.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::thread;

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

/// Runs `end` while `stranger` does its work on another thread.
fn beside<T: Send>(end: &mut End, stranger: impl FnOnce() -> T + Send) -> T {
    thread::scope(|scope| {
        let stranger = scope.spawn(stranger);
        run_until(&mut [end], |_| stranger.is_finished());
        stranger.join().unwrap()
    })
}

/// All that comes until the other end hangs up.
fn rest_of(mut stream: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.set_read_timeout(Some(TIME_LIMIT)).unwrap();
    // A reset is as good an end as any.
    _ = stream.read_to_end(&mut bytes);
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn garbage_gets_only_a_challenge(garbage in vec(any::<u8>(), 0..200), claims_to_be_the_peer: bool) {
        let ([mut a, mut b], addresses) = listeners();
        let mut zero = End::new(&mut a, 0, &addresses);
        zero.send(1, b"private");
        let answer = beside(&mut zero, || {
            let mut stream = TcpStream::connect(addresses[0]).unwrap();
            let rank: &[u8] = if claims_to_be_the_peer { &[1, 0, 0, 0] } else { &[] };
            stream.write_all(&[rank, &garbage].concat()).unwrap();
            _ = stream.shutdown(std::net::Shutdown::Write);
            rest_of(stream)
        });
        prop_assert!(answer.len() <= 16);
        let mut one = End::new(&mut b, 1, &addresses);
        run_until(&mut [&mut one, &mut zero], |ends| !ends[0].frames.is_empty());
        prop_assert_eq!(std::mem::take(&mut one.frames), [(0, b"private".to_vec())]);
        assert_linked(&mut zero, &mut one);
    }
}

#[test]
fn a_rank_of_another_run_is_not_heard() {
    let ([mut a, mut b], addresses) = listeners();
    let mut zero = End::new(&mut a, 0, &addresses);
    let mut impostor = End::with(&mut b, 1, &addresses, 1, [8; 32]);
    impostor.send(0, b"forged");
    repeat_for(TIMEOUT / 2, || turn(&mut zero, &mut impostor));
    drop(impostor);
    assert_linked(&mut zero, &mut End::new(&mut b, 1, &addresses));
}

#[test]
fn a_stranger_on_a_peers_port_is_sent_no_frames() {
    let stranger = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ([mut port], [address]) = listeners();
    let mut one = End::new(&mut port, 1, &[stranger.local_addr().unwrap(), address]);
    one.send(0, b"private");
    let after_hello = beside(&mut one, || {
        let (mut stream, _) = stranger.accept().unwrap();
        stream.write_all(&[0; 16]).unwrap();
        let mut hello = [0; 52];
        stream.read_exact(&mut hello).unwrap();
        // The caller's own hello, and a frame behind it.
        stream.write_all(&[&hello[..48], b"\x01\0\0\0x"].concat()).unwrap();
        rest_of(stream)
    });
    assert!(after_hello.is_empty() && one.frames.is_empty());
    assert_eq!(one.accused(), [0]);
}

#[test]
fn a_flood_of_silent_callers_is_bounded_and_starves_no_peer() {
    let ([mut a, mut b], addresses) = listeners();
    let mut zero = End::new(&mut a, 0, &addresses);
    let call = |_| {
        let mut stream = TcpStream::connect(addresses[0]).unwrap();
        stream.read_exact(&mut [0; 16]).unwrap();
        stream
    };
    let mut flood: Vec<TcpStream> = beside(&mut zero, || (0..300).map(call).collect());
    beside(&mut zero, || flood.drain(..150).for_each(|oldest| assert!(rest_of(oldest).is_empty())));
    assert_linked(&mut zero, &mut End::new(&mut b, 1, &addresses));
    flood.into_iter().for_each(|stream| assert!(rest_of(stream).is_empty()));
}

/// The handshake as it looks on the wire.
struct Overheard {
    challenge: [u8; 16],
    hello: [u8; 52],
    welcome: [u8; 48],
}

fn read<const N: usize>(stream: &mut TcpStream) -> [u8; N] {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).unwrap();
    bytes
}

/// Passes a true handshake between ranks 1 and 0 on, and keeps a copy.
fn overhear_a_handshake() -> Overheard {
    let relay = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ([mut a, mut b], addresses) = listeners();
    let mut zero = End::new(&mut a, 0, &addresses);
    let mut one = End::new(&mut b, 1, &[relay.local_addr().unwrap(), addresses[1]]);
    let listener = thread::spawn(move || {
        let (mut caller, _) = relay.accept().unwrap();
        let mut answerer = TcpStream::connect(addresses[0]).unwrap();
        let challenge = read(&mut answerer);
        caller.write_all(&challenge).unwrap();
        let hello = read(&mut caller);
        answerer.write_all(&hello).unwrap();
        Overheard { challenge, hello, welcome: read(&mut answerer) }
    });
    run_until(&mut [&mut zero, &mut one], |_| listener.is_finished());
    listener.join().unwrap()
}

#[test]
fn an_overheard_hello_does_not_let_a_stranger_in() {
    let Overheard { hello, .. } = overhear_a_handshake();
    let ([mut port, _peer], addresses) = listeners();
    let mut zero = End::new(&mut port, 0, &addresses);
    let was_welcomed = beside(&mut zero, || {
        let mut stream = TcpStream::connect(addresses[0]).unwrap();
        read::<16>(&mut stream);
        stream.write_all(&hello).unwrap();
        stream.read_exact(&mut [0]).is_ok()
    });
    assert!(!was_welcomed);
}

#[test]
fn an_overheard_welcome_does_not_draw_frames_out() {
    let Overheard { challenge, welcome, .. } = overhear_a_handshake();
    let stranger = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ([mut port], [address]) = listeners();
    let mut one = End::new(&mut port, 1, &[stranger.local_addr().unwrap(), address]);
    one.send(0, b"private");
    let was_sent_a_frame = beside(&mut one, || {
        let (mut stream, _) = stranger.accept().unwrap();
        stream.write_all(&challenge).unwrap();
        read::<52>(&mut stream);
        stream.write_all(&welcome).unwrap();
        stream.read_exact(&mut [0]).is_ok()
    });
    assert!(!was_sent_a_frame);
    assert_eq!(one.accused(), [0]);
}

#[test]
fn no_two_callers_get_the_same_challenge() {
    let ([mut port, _peer], addresses) = listeners();
    let mut zero = End::new(&mut port, 0, &addresses);
    let challenge = |_| read::<16>(&mut TcpStream::connect(addresses[0]).unwrap());
    let challenges: HashSet<_> = beside(&mut zero, || (0..100).map(challenge).collect());
    assert_eq!(challenges.len(), 100);
}

#[test]
fn a_rank_that_has_all_its_peers_puts_a_caller_off_without_a_challenge() {
    let ([mut a, mut b], addresses) = listeners();
    let (mut zero, mut one) = (End::new(&mut a, 0, &addresses), End::new(&mut b, 1, &addresses));
    assert_linked(&mut zero, &mut one);
    let answer = beside(&mut zero, || rest_of(TcpStream::connect(addresses[0]).unwrap()));
    assert_eq!(answer, b"R\0\0\0 call again\n");
}

#[test]
fn a_stranger_that_answers_a_probe_is_sent_nothing() {
    let stranger = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ([mut port], [address]) = listeners();
    let mut zero = End::new(&mut port, 0, &[address, stranger.local_addr().unwrap()]);
    zero.send(1, b"private");
    let was_sent_something = beside(&mut zero, || {
        let (mut stream, _) = stranger.accept().unwrap();
        stream.write_all(&[0; 16]).unwrap();
        stream.read_exact(&mut [0]).is_ok()
    });
    assert!(!was_sent_something && zero.lost.is_empty());
}

#[test]
fn too_many_pending_handshakes_drop_the_oldest_caller_of_the_host_that_has_most() {
    let ([mut port, _peer], addresses) = listeners();
    let mut zero = End::new(&mut port, 0, &addresses);
    let call_from = |host: u8| {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, host], 0)).into()).unwrap();
        socket.connect(&addresses[0].into()).unwrap();
        let mut stream = TcpStream::from(socket);
        read::<16>(&mut stream);
        stream.set_nonblocking(true).unwrap();
        stream
    };
    // There are 128 seats, and one for the peer. The first caller is alone on its host.
    let hosts = [2].into_iter().chain([1; 129]);
    let callers: Vec<_> = beside(&mut zero, || hosts.map(call_from).collect());
    let dropped = || (0..callers.len()).filter(|&at| callers[at].peek(&mut [0]).is_ok()).collect::<Vec<_>>();
    until(|| !dropped().is_empty());
    assert_eq!(dropped(), [1]);
}

#[test]
fn a_peer_is_lost_if_something_resets_every_handshake_with_it() {
    let firewall = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let ([mut port], [address]) = listeners();
    let mut one = End::new(&mut port, 1, &[firewall.local_addr().unwrap(), address]);
    thread::spawn(move || {
        for mut stream in firewall.incoming().flatten() {
            // To close with the hello unread is to reset.
            _ = stream.write_all(&[0; 16]).and_then(|()| stream.peek(&mut [0]));
        }
    });
    run_until(&mut [&mut one], |ends| !ends[0].lost.is_empty());
    assert_eq!(one.accused(), [0]);
}

#[test]
fn so_is_one_behind_a_proxy_that_closes_every_handshake_in_good_order() {
    let proxies = [(); 3].map(|()| TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
    let ([mut port], [address]) = listeners();
    let addresses = Vec::from_iter(proxies.iter().map(|it| it.local_addr().unwrap()).chain([address]));
    let mut caller = End::new(&mut port, 3, &addresses);
    for (proxy, challenge) in
        proxies.into_iter().zip([None, Some([0; 16]), Some(overhear_a_handshake().challenge)])
    {
        thread::spawn(move || {
            // So many calls take less than four timeouts. Any further one would wait for ever.
            for mut stream in proxy.incoming().flatten().take(18) {
                if let Some(challenge) = challenge {
                    _ = stream.write_all(&challenge).and_then(|()| stream.read_exact(&mut [0; 52]));
                }
            }
            std::mem::forget(proxy);
        });
    }
    run_until(&mut [&mut caller], |ends| ends[0].lost.len() == 3);
}
