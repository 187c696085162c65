//! What the kernel knows of a socket, from `TCP_INFO`.

use std::os::fd::AsFd;
use std::time::Duration;

use nix::sys::socket::getsockopt;
use nix::{getsockopt_impl, libc, sockopt_impl};

/// So many losses of one packet in a row are no accident.
const LEAST_RETRANSMISSIONS: u8 = 3;

/// The start of `struct tcp_info` in `linux/tcp.h`. Every kernel has this much of it.
#[derive(Clone, Copy, Debug)]
#[repr(C)]
pub struct SocketState {
    _states: [u8; 2],
    /// How often in a row the oldest unacknowledged packet has been sent again.
    retransmissions: u8,
    _flags: [u8; 5],
    retransmission_timeout_us: u32,
    _delays_and_sizes: [u32; 3],
    /// Of a listening socket: how many connections wait to be accepted, and how many may.
    backlog: [u32; 2],
}

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, SocketState);

/// Whether a packet has been sent again and again in vain, for at least about `limit`.
///
/// The timeout doubles with each try, so it is as long as all the tries before it took. A peer that is paused or does not
/// read is no such case: its kernel acknowledges what it has room for, and is sent no more.
pub fn is_stuck(stream: &impl AsFd, limit: Duration) -> bool {
    getsockopt(stream, TcpInfo).is_ok_and(|state| {
        state.retransmissions >= LEAST_RETRANSMISSIONS
            && Duration::from_micros(state.retransmission_timeout_us.into()) >= limit
    })
}

/// Whether more than half of a listening socket's backlog is taken.
pub fn is_crowded(listener: &impl AsFd) -> bool {
    getsockopt(listener, TcpInfo).is_ok_and(|SocketState { backlog: [taken, room], .. }| taken > room / 2)
}
