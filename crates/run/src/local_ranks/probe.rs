//! Finds out which hosts answer a TCP connection to one of their ranks.
//!
//! The kernel answers for a rank that is busy or paused, and a refusal is an answer too, so only a host that is down
//! or cut off stays silent. A rank has few peers, so its own links would show only a corner of a partition.

use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use ranvier_epoch::{Probe, RankEvent};
use tokio::net::TcpStream;
use tokio::time::timeout;

/// The kernel repeats a lost first packet only after a second, so a host is dialled this often within the timeout.
const ATTEMPTS: u32 = 8;
/// This many attempts go to the suspected host alone. Most probes end there, at the cost of one connection.
const FIRST_ATTEMPTS: u32 = 2;

pub async fn run(Probe { epoch, hosts, suspects_first, timeout }: Probe) -> RankEvent {
    let (spacing, mut attempts) = (timeout / ATTEMPTS, ATTEMPTS);
    if let Some(&(_, suspect)) = hosts.first().filter(|_| suspects_first) {
        if answers(suspect, FIRST_ATTEMPTS, spacing).await {
            return RankEvent::Probed { epoch, unanswered: Vec::new() };
        }
        attempts -= FIRST_ATTEMPTS;
    }
    let answered = join_all(hosts.iter().map(|&(_, address)| answers(address, attempts, spacing))).await;
    let silent = hosts.iter().zip(answered).filter(|(_, answered)| !answered);
    RankEvent::Probed { epoch, unanswered: silent.map(|(&(rank, _), _)| rank).collect() }
}

/// Whether the host says in time that nobody listens there.
pub async fn refuses(address: SocketAddr, limit: Duration) -> bool {
    let attempt = timeout(limit, TcpStream::connect(address)).await;
    matches!(attempt, Ok(Err(error)) if error.kind() == std::io::ErrorKind::ConnectionRefused)
}

/// Whether the host answers. This counts attempts and not time, so that a pause of this process does not make a host
/// look silent.
async fn answers(address: SocketAddr, attempts: u32, spacing: Duration) -> bool {
    // Earlier attempts stay open, since the answer may only be slow.
    let mut pending = FuturesUnordered::new();
    for _ in 0..attempts {
        pending.push(answer(address));
        if timeout(spacing, pending.next()).await.is_ok() {
            return true;
        }
    }
    false
}

/// Ends when the host has answered.
async fn answer(address: SocketAddr) {
    use std::io::ErrorKind::{HostUnreachable, NetworkUnreachable, PermissionDenied};
    match TcpStream::connect(address).await {
        // Treat this as silence, and wait as long, so that a route that is away only for a moment does not count as a
        // failure.
        Err(error) if matches!(error.kind(), HostUnreachable | NetworkUnreachable | PermissionDenied) => {
            std::future::pending().await
        }
        // A local failure, such as a lack of file descriptors, says nothing against the other host.
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[test]
    fn only_silence_counts_and_a_suspect_that_answers_ends_the_probe() {
        crate::local_ranks::worker::runtime().unwrap().block_on(async {
            let sockets = [(); 3].map(|()| TcpSocket::new_v4().unwrap());
            sockets.iter().for_each(|socket| socket.bind(([127, 0, 0, 1], 0).into()).unwrap());
            let mut hosts: Vec<_> = (0..).zip(sockets.iter().map(|it| it.local_addr().unwrap())).collect();
            let [silent, _refusing, busy] = sockets;
            let _listeners = [busy.listen(16).unwrap(), silent.listen(0).unwrap()];
            // Connections to a full backlog are dropped.
            let _filler = TcpStream::connect(hosts[0].1).await.unwrap();

            let refusals =
                join_all(hosts.iter().map(|&(_, address)| refuses(address, Duration::from_secs(1))));
            assert_eq!(refusals.await, [false, true, false]);

            for (suspects_first, expected) in [(true, &[0][..]), (true, &[]), (false, &[0])] {
                let probe =
                    Probe { epoch: 7, hosts: hosts.clone(), suspects_first, timeout: Duration::from_secs(1) };
                let event = run(probe).await;
                assert!(
                    matches!(event, RankEvent::Probed { epoch: 7, unanswered } if unanswered == expected)
                );
                hosts.rotate_left(1);
            }
        });
    }
}
