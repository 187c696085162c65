//! The port that a rank keeps from one epoch to the next.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;

use mio::net::TcpListener;
use mio::{Interest, Poll};
use socket2::{Domain, Socket, Type};

use super::Slot;

/// Callers wait in the backlog for as long as this rank builds. The kernel cuts this to its own limit.
const BACKLOG: i32 = 65_535;

/// A listening socket, and the poller in which each epoch's [`Tcp`](super::Tcp) waits.
pub struct Listener {
    pub(super) socket: TcpListener,
    pub(super) poll: Poll,
    waker: Waker,
    port: u16,
}

/// Interrupts a wait for frames from another thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<mio::Waker>);

impl Listener {
    /// Listens on the first of `ports` that is free, or on any port.
    pub fn bind(ip: IpAddr, ports: Option<RangeInclusive<u16>>) -> io::Result<Self> {
        let ports = ports.unwrap_or(0..=0);
        let mut attempts = ports.clone().map(|port| listen(SocketAddr::new(ip, port)));
        let free = attempts.find(|result| !result.as_ref().is_err_and(|e| e.kind() == ErrorKind::AddrInUse));
        let mut socket = free.ok_or_else(|| {
            let message = format!("no port from {} to {} is free on {ip}", ports.start(), ports.end());
            io::Error::new(ErrorKind::AddrInUse, message)
        })??;
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Slot::Listener.into(), Interest::READABLE)?;
        let waker = Waker(Arc::new(mio::Waker::new(poll.registry(), Slot::Waker.into())?));
        Ok(Self { port: socket.local_addr()?.port(), socket, poll, waker })
    }

    /// The port that was bound.
    pub fn port(&self) -> u16 {
        self.port
    }

    /// Works in every epoch.
    pub fn waker(&self) -> Waker {
        self.waker.clone()
    }
}

impl Waker {
    /// Ends the present wait, or else the next.
    pub fn wake(&self) {
        // Only a closed descriptor could refuse, and this one is owned.
        let _ = self.0.wake();
    }
}

fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A killed predecessor's connections linger on the port.
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(TcpListener::from_std(socket.into()))
}
