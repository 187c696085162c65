//! Has the kernel send lost packets again sooner.
//!
//! Linux repairs most losses in a round trip or two. But when the second copy is lost as well, it waits for its
//! retransmission timeout, which is at least 200 ms however fast the network, and so does the whole run.

use mio::net::TcpStream;
use nix::sys::socket::setsockopt;
use nix::{libc, setsockopt_impl, sockopt_impl};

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
