//! Keeps room in the backlog of a rank's port.
//!
//! A rank accepts nothing while it builds, or waits for its epoch. If strangers filled its backlog meanwhile, the calls and
//! probes of its peers would time out, as if its host were gone. So a thread hangs up on the oldest callers when there are
//! too many. A peer takes that for a sign of life, and calls again.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use mio::net::TcpListener;
use mio::{Events, Interest, Poll, Token, Waker};

use super::handshake::put_off;
use super::socket_state::is_crowded;

const CALL: Token = Token(0);
const DISMISSAL: Token = Token(1);
/// After a failure to accept, as for lack of descriptors, no further call may come to wake the thread.
const RETRY: Duration = Duration::from_millis(100);

/// The thread ends when this is dropped.
pub struct Doorkeeper {
    dismissal: Waker,
    thread: Option<JoinHandle<()>>,
}

impl Doorkeeper {
    /// For a `port` that does not block, and that is served only now and then.
    pub fn beside(port: &std::net::TcpListener) -> io::Result<Self> {
        Self::start(TcpListener::from_std(port.try_clone()?))
    }

    pub(super) fn start(mut port: TcpListener) -> io::Result<Self> {
        let mut poll = Poll::new()?;
        poll.registry().register(&mut port, CALL, Interest::READABLE)?;
        let dismissal = Waker::new(poll.registry(), DISMISSAL)?;
        let thread = thread::Builder::new().name("doorkeeper".to_owned()).spawn(move || {
            let mut events = Events::with_capacity(2);
            while !events.iter().any(|event| event.token() == DISMISSAL) {
                let has_failed =
                    is_crowded(&port) && port.accept().map(|(stream, _)| put_off(stream)).is_err();
                let wait = is_crowded(&port).then_some(if has_failed { RETRY } else { Duration::ZERO });
                // This only fails if a signal interrupts it.
                _ = poll.poll(&mut events, wait);
            }
        })?;
        Ok(Self { dismissal, thread: Some(thread) })
    }
}

impl Drop for Doorkeeper {
    /// Waits for the thread, since the port is not free before that has closed it.
    fn drop(&mut self) {
        if self.dismissal.wake().is_ok() {
            _ = self.thread.take().map(JoinHandle::join);
        }
    }
}
