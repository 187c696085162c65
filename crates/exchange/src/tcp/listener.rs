//! The port that a rank keeps from one epoch to the next.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use mio::net::TcpListener;
use mio::{Interest, Poll};
use socket2::{Domain, Socket, Type};

use super::Pollable;
use super::doorkeeper::Doorkeeper;
use crate::shared_memory::{Flushed, Sleep, SleepFlag};

/// Callers wait in the backlog for as long as this rank builds. The kernel cuts this to its own limit.
const BACKLOG: i32 = 65_535;

/// A listening socket, and the poller in which each epoch's [`Tcp`](super::Tcp) waits.
pub struct Listener {
    pub(super) socket: TcpListener,
    pub(super) poll: Poll,
    pub(super) waker: Waker,
    pub(super) shares_memory: bool,
    port: u16,
    _doorkeeper: Doorkeeper,
}

/// Interrupts a wait for frames from another thread.
#[derive(Clone, Debug)]
pub struct Waker {
    /// A wait that spins sees this. One that sleeps is ended through the flag of this epoch, or else the poller.
    is_woken: Arc<AtomicBool>,
    sleep_flag: Arc<Mutex<Weak<SleepFlag>>>,
    poller: Arc<mio::Waker>,
}

impl Listener {
    /// Listens on the first of `ports` that is free, or on any port.
    pub fn bind(ip: IpAddr, ports: Option<RangeInclusive<u16>>) -> io::Result<Self> {
        let ports = ports.unwrap_or(0..=0);
        let mut attempts = ports.clone().map(|port| listen(SocketAddr::new(ip, port)));
        let free = attempts.find(|result| !result.as_ref().is_err_and(|e| e.kind() == ErrorKind::AddrInUse));
        let socket = free.ok_or_else(|| {
            let message = format!("no port from {} to {} is free on {ip}", ports.start(), ports.end());
            io::Error::new(ErrorKind::AddrInUse, message)
        })??;
        let _doorkeeper = Doorkeeper::start(TcpListener::from_std(socket.try_clone()?.into()))?;
        let mut socket = TcpListener::from_std(socket.into());
        let poll = Poll::new()?;
        poll.registry().register(&mut socket, Pollable::Listener.into(), Interest::READABLE)?;
        let poller = Arc::new(mio::Waker::new(poll.registry(), Pollable::Waker.into())?);
        let waker = Waker { is_woken: Arc::default(), sleep_flag: Arc::default(), poller };
        Ok(Self { port: socket.local_addr()?.port(), socket, poll, waker, shares_memory: true, _doorkeeper })
    }

    /// Whether frames to and from the ranks of this machine go through shared memory where they can. By default they do.
    pub fn with_shared_memory(self, shares_memory: bool) -> Self {
        Self { shares_memory, ..self }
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
        self.is_woken.store(true, Ordering::Release);
        let sleep_flag = self.sleep_flag.lock().unwrap_or_else(PoisonError::into_inner).upgrade();
        if sleep_flag.is_none_or(|flag| flag.wake(&Flushed::wait()) == Some(Sleep::InPoller)) {
            // This fails only on a closed descriptor, and the waker keeps its own open.
            let _ = self.poller.wake();
        }
    }

    /// From now on, and for as long as it exists, every sleep raises this flag first.
    pub(super) fn watch(&self, sleep_flag: &Arc<SleepFlag>) {
        *self.sleep_flag.lock().unwrap_or_else(PoisonError::into_inner) = Arc::downgrade(sleep_flag);
    }

    pub(super) fn is_woken(&self) -> bool {
        self.is_woken.load(Ordering::Relaxed)
    }

    /// Whether it was woken since the last call.
    pub(super) fn take(&self) -> bool {
        self.is_woken() && self.is_woken.swap(false, Ordering::Acquire)
    }
}

fn listen(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    // A killed predecessor's connections linger on the port.
    socket.set_reuse_address(true)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket)
}
