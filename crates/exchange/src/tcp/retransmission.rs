//! Has the kernel send lost packets again sooner.
//!
//! Linux repairs most losses in a round trip or two. But when the second copy is lost as well, it waits for its
//! retransmission timeout, which is at least 200 ms however fast the network, and so does the whole run.

use std::time::{Duration, Instant};

use mio::net::TcpStream;
use nix::sys::socket::{getsockopt, setsockopt};
use nix::{getsockopt_impl, libc, setsockopt_impl, sockopt_impl};

/// From `linux/tcp.h`, since Linux 6.15.
const TCP_RTO_MIN_US: libc::c_int = 45;
/// The kernel refuses less than two ticks of its clock. The second is for kernels that tick 100 times a second.
const LEAST_TIMEOUTS_US: [usize; 2] = [5_000, 20_000];

sockopt_impl!(RtoMinUs, SetOnly, libc::IPPROTO_TCP, TCP_RTO_MIN_US, usize);

/// Lowers the floor under the timeout, if the kernel lets us. The timeout still follows the measured round trips,
/// and still doubles when nothing gets through.
pub fn shorten_timeout(stream: &TcpStream) {
    _ = LEAST_TIMEOUTS_US.iter().any(|least_us| setsockopt(stream, RtoMinUs, least_us).is_ok());
}

sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; 38]);
/// The places of two fields in the kernel's `tcp_info`.
const UNACKNOWLEDGED: usize = 6;
const LEAST_ROUND_TRIP_US: usize = 37;
const MOST_PROBES: u32 = 9;
/// A probe is so many empty messages, each in a packet of its own.
pub const PACKETS_A_PROBE: usize = 3;

/// When to follow an unacknowledged frame with more packets, whose acknowledgements show the kernel a gap.
#[derive(Default)]
pub struct TailProbes {
    pub due: Option<Instant>,
    sent: u32,
    round_trip: Duration,
}

impl TailProbes {
    pub fn note_frame(&mut self, now: Instant) {
        (self.due, self.sent) = (Some(now + self.round_trip * 3 / 2), 0);
    }

    /// Says whether a probe is to be sent now, and if so counts it as sent.
    pub fn start(&mut self, stream: &TcpStream, now: Instant) -> bool {
        let info = self.due.take_if(|due| *due <= now).and_then(|_| getsockopt(stream, TcpInfo).ok());
        let Some(info) = info else { return false };
        self.round_trip = Duration::from_micros(info[LEAST_ROUND_TRIP_US].clamp(500, 100_000).into());
        if info[UNACKNOWLEDGED] == 0 || self.sent == MOST_PROBES {
            return false;
        }
        self.sent += 1;
        self.due = Some(now + self.round_trip * 3 / 2 * (1 << self.sent));
        true
    }
}
