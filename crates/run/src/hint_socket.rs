//! The UDP socket on which a machine exchanges hints with the leader, or with its followers.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;

use nix::sys::socket::{setsockopt, sockopt::RcvBuf};
use ranvier_epoch::HintSocket;
use tokio::net::UdpSocket;

/// Holds a round of hints from thousands of machines while the leader is busy. The kernel may grant less.
const RECEIVE_BUFFER_BYTES: usize = 8 << 20;

#[derive(Debug)]
pub struct UdpHintSocket {
    /// Sends at once, which tokio's does not until its runtime has seen it writable.
    sender: std::net::UdpSocket,
    receiver: UdpSocket,
}

impl UdpHintSocket {
    /// Takes the first of `ports` that is free, or else any. UDP's ports are apart from those of the ranks.
    pub fn bind(ip: IpAddr, ports: Option<RangeInclusive<u16>>) -> io::Result<Self> {
        let choices: Vec<_> = ports.unwrap_or(0..=0).map(|port| SocketAddr::new(ip, port)).collect();
        let sender = std::net::UdpSocket::bind(&choices[..])?;
        sender.set_nonblocking(true)?;
        setsockopt(&sender, RcvBuf, &RECEIVE_BUFFER_BYTES).ok();
        Ok(Self { receiver: UdpSocket::from_std(sender.try_clone()?)?, sender })
    }

    pub fn address(&self) -> Option<SocketAddr> {
        self.sender.local_addr().ok()
    }
}

impl HintSocket for UdpHintSocket {
    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        self.sender.send_to(datagram, to).ok();
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<usize> {
        self.receiver.try_recv(buffer).ok()
    }

    async fn readable(&self) {
        self.receiver.readable().await.ok();
    }
}
