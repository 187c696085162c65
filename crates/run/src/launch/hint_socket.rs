//! The UDP socket on which a machine exchanges hints with the leader, or with its followers.
//!
//! The protocol runs on one thread, which can be busy for seconds, as when a leader plans for a thousand ranks. A
//! second thread repeats the last hints meanwhile, so that other machines do not take this one for dead. That thread
//! stops if the whole process is paused, and it gives up after the store's timeout, in case the protocol hangs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};
use std::time::{Duration, Instant};
use std::{io, thread};

use nix::sys::socket::{setsockopt, sockopt::RcvBuf};
use ranvier_epoch::{Hint, HintKey, HintSocket, Timeouts};
use tokio::net::UdpSocket;

use crate::host::knock::Door;
use crate::host::load::ArtificialLoad;

/// Holds a round of hints from thousands of machines while the leader is busy. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

pub struct UdpHintSocket {
    sender: Arc<Sender>,
    receiver: UdpSocket,
    door: Door,
    load: RefCell<ArtificialLoad>,
}

struct Sender {
    /// A standard socket, since tokio's refuses to send until its runtime has seen that it is writable.
    socket: std::net::UdpSocket,
    /// The last hint to each address, and when the protocol sent it.
    sent: Mutex<BTreeMap<SocketAddr, (Instant, Hint, HintKey)>>,
    /// How many hints have gone out, repeats included. Taken only while `sent` is locked, so they leave in order.
    count: AtomicU64,
    /// See [`HintSocket::set_slowdown`].
    slowdown: AtomicU32,
}

impl UdpHintSocket {
    /// Takes the first of `ports` that is free, or else any. UDP's ports are apart from those of the ranks.
    pub fn bind(
        ip: IpAddr,
        ports: Option<RangeInclusive<u16>>,
        timeouts: Timeouts,
        door: Door,
        load: ArtificialLoad,
    ) -> io::Result<Self> {
        let choices: Vec<_> = ports.unwrap_or(0..=0).map(|port| SocketAddr::new(ip, port)).collect();
        let socket = std::net::UdpSocket::bind(&choices[..])?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, RcvBuf, &RECEIVE_BUFFER_BYTES).ok();
        let receiver = UdpSocket::from_std(socket.try_clone()?)?;
        let sender = Arc::new(Sender {
            socket,
            sent: Mutex::default(),
            count: AtomicU64::new(0),
            slowdown: AtomicU32::new(1),
        });
        let repeater = Arc::downgrade(&sender);
        thread::Builder::new()
            .name("hints".to_owned())
            .spawn(move || repeat_while_busy(&repeater, timeouts))?;
        Ok(Self { sender, receiver, door, load: load.into() })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.sender.socket.local_addr().ok()
    }
}

/// Ends when the socket is dropped.
fn repeat_while_busy(sender: &Weak<Sender>, timeouts: Timeouts) {
    let mut slowdown = 1;
    loop {
        thread::sleep(slowdown * timeouts.hint_interval());
        let Some(sender) = sender.upgrade() else { return };
        slowdown = sender.slowdown.load(Ordering::Relaxed);
        sender.repeat(Instant::now(), slowdown * timeouts.hint_interval(), slowdown * timeouts.store);
    }
}

impl Sender {
    fn send(&self, to: SocketAddr, hint: Hint, key: &HintKey) {
        let number = self.count.fetch_add(1, Ordering::Relaxed) + 1;
        self.socket.send_to(&Hint { number, ..hint }.encode(key), to).ok();
    }

    /// Sends the protocol's last hints again if the next ones are overdue, but not once they are older than `longest`.
    fn repeat(&self, now: Instant, interval: Duration, longest: Duration) {
        let mut sent = self.sent.lock().unwrap_or_else(PoisonError::into_inner);
        let Some(latest) = sent.values().map(|(at, ..)| *at).max() else { return };
        // Those that the protocol has stopped sending to are no longer its peers.
        sent.retain(|_, (at, ..)| latest - *at <= 2 * interval);
        if (3 * interval / 2..longest).contains(&(now - latest)) {
            sent.iter().for_each(|(&to, (_, hint, key))| self.send(to, *hint, key));
        }
    }
}

impl HintSocket for UdpHintSocket {
    fn send(&self, to: SocketAddr, hint: Hint, key: &HintKey) {
        let mut sent = self.sender.sent.lock().unwrap_or_else(PoisonError::into_inner);
        self.sender.send(to, hint, key);
        sent.insert(to, (Instant::now(), hint, *key));
    }

    fn set_slowdown(&self, factor: u32) {
        self.sender.slowdown.store(factor, Ordering::Relaxed);
    }

    fn send_once(&self, to: SocketAddr, datagram: &[u8]) {
        self.sender.socket.send_to(datagram, to).ok();
    }

    fn keep_cores_busy(&self, time: Duration) {
        self.load.borrow_mut().last_for(time);
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<usize> {
        let (length, from) = self.receiver.try_recv_from(buffer).ok()?;
        if let Some(answer) = self.door.answer(&buffer[..length]) {
            _ = self.sender.socket.send_to(&answer, from);
        }
        Some(length)
    }

    async fn readable(&self) {
        self.receiver.readable().await.ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: Duration = Duration::from_secs(3600);

    #[test]
    fn the_last_round_is_repeated_while_the_next_is_overdue_but_not_for_ever() {
        let bind = || std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let (peer, former_peer, began) = (bind(), bind(), Instant::now());
        let key = HintKey::new(&[7; 32]);
        let hint = Hint { from: 1, to: 2, number: 0, log_records: 0, heartbeat: 0, hears_you: true };
        let sent = [(&peer, began + 3 * HOUR), (&former_peer, began)]
            .map(|(to, at)| (to.local_addr().unwrap(), (at, hint, key)));
        let sender = Sender {
            socket: bind(),
            sent: Mutex::new(sent.into()),
            count: AtomicU64::new(0),
            slowdown: AtomicU32::new(1),
        };
        for hours_since_the_round in [1, 2, 7, 8] {
            sender.repeat(began + (3 + hours_since_the_round) * HOUR, HOUR, 8 * HOUR);
        }
        let numbers = |socket: &std::net::UdpSocket| -> Vec<u64> {
            sender.socket.send_to(b"", socket.local_addr().unwrap()).unwrap();
            let next = || {
                let mut buffer = [0; 256];
                let length = socket.recv(&mut buffer).unwrap();
                Some(Hint::decode(&buffer[..length], &key)?.number)
            };
            std::iter::from_fn(next).collect()
        };
        assert_eq!([numbers(&peer), numbers(&former_peer)], [vec![1, 2], vec![]]);
    }
}
