//! Asking a machine on another host whether it lives. One that is cut off from its store leaves that just as a dead one does.
//!
//! A knock and its answer are one datagram each, with the id of the launch. A machine answers only while it cannot write
//! its heartbeat. No answer proves nothing, and a false one can only keep a run from being removed.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::pin::pin;
use std::time::Duration;

use futures::{StreamExt, future, stream};
use ranvier_epoch::Process;
use ranvier_store::Store;
use tokio::net::UdpSocket;
use tokio::time::{sleep, timeout};

use super::identity::is_here;

const KNOCK: &[u8] = b"ranvier?";
const ANSWER: &[u8] = b"ranvier!";

/// So long an answer is waited for, and so long a heartbeat may take before its machine counts as cut off.
const PAUSE: Duration = Duration::from_millis(250);
const KNOCKS: usize = 4;
const MACHINES_AT_ONCE: usize = 32;

fn datagram(kind: &[u8], id: u64) -> Vec<u8> {
    [kind, &id.to_le_bytes()].concat()
}

/// The side of the machine with this `id`.
pub struct Door {
    pub id: u64,
    pub store: Store,
}

impl Door {
    fn is_open(&self) -> bool {
        self.store.heartbeat_delay() > PAUSE
    }

    /// What to send back for a datagram that was `received`.
    pub fn answer(&self, received: &[u8]) -> Option<Vec<u8>> {
        (received == datagram(KNOCK, self.id) && self.is_open()).then(|| datagram(ANSWER, self.id))
    }

    /// For a machine without a socket for hints. It has one at this `address` only while it would answer. This never ends.
    pub async fn attend<T>(&self, address: Option<SocketAddr>) -> T {
        let Some(address) = address else { return future::pending().await };
        let mut buffer = [0; 32];
        loop {
            sleep(PAUSE).await;
            let socket = if self.is_open() { UdpSocket::bind(address).await.ok() } else { None };
            while let Some(socket) = socket.as_ref().filter(|_| self.is_open()) {
                if let Ok(Ok((length, from))) = timeout(PAUSE, socket.recv_from(&mut buffer)).await
                    && let Some(answer) = self.answer(&buffer[..length])
                {
                    _ = socket.send_to(&answer, from).await;
                }
            }
        }
    }
}

/// One of these `machines` that says that it is alive, and cut off from its store.
pub async fn first_to_answer(machines: &[Process]) -> Option<&Process> {
    let knocks = Vec::from_iter(machines.iter().filter(|it| !is_here(it)).map(knock));
    pin!(stream::iter(knocks).buffer_unordered(MACHINES_AT_ONCE).filter_map(future::ready)).next().await
}

async fn knock(machine: &Process) -> Option<&Process> {
    let address = machine.hint_address.or(machine.knock_address)?;
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let (socket, mut buffer) = (UdpSocket::bind((any, 0)).await.ok()?, [0; 32]);
    // A host on which nobody listens then ends the wait at once.
    socket.connect(address).await.ok()?;
    for _ in 0..KNOCKS {
        socket.send(&datagram(KNOCK, machine.id)).await.ok()?;
        if let Ok(length) = timeout(PAUSE, socket.recv(&mut buffer)).await
            && buffer[..length.ok()?] == datagram(ANSWER, machine.id)
        {
            return Some(machine);
        }
    }
    None
}
