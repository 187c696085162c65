//! Times a few TCP handshakes, so that a run's first plan already suits its network.

use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

const MACHINES_TRIED: usize = 7;
/// The first call may have to find its route, and any may be held up, so the quickest counts.
const CALLS: usize = 2;
/// The timeout is short because the run waits for its plan meanwhile.
const TIMEOUT: Duration = Duration::from_millis(20);

/// Half of the median round trip to some of `addresses`. The kernel answers, so a busy rank adds nothing.
pub fn one_way(addresses: &[SocketAddr]) -> Option<Duration> {
    let tried = addresses.iter().step_by(addresses.len().div_ceil(MACHINES_TRIED).max(1));
    let mut round_trips: Vec<_> =
        tried.filter_map(|address| (0..CALLS).filter_map(|_| round_trip(address)).min()).collect();
    round_trips.sort_unstable();
    Some(*round_trips.get(round_trips.len() / 2)? / 2)
}

fn round_trip(address: &SocketAddr) -> Option<Duration> {
    let began = Instant::now();
    TcpStream::connect_timeout(address, TIMEOUT).ok().map(|_| began.elapsed())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn only_machines_that_answer_count() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (open, closed) = (listener.local_addr().unwrap(), ([127, 0, 0, 1], 0).into());
        assert!(one_way(&[closed, open, closed]).is_some());
        assert_eq!(one_way(&[closed]), None);
        assert_eq!(one_way(&[]), None);
    }
}
