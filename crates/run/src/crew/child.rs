//! One child process, and the socket that is its standard input.

use std::io;
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{self, Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ranvier_epoch::Order;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::WORKER_COMMAND;
use crate::control::{Inbox, News, Outbox, Setup};

/// A rank or a relay. Dropping it ends it, with all below it, and waits for that.
pub struct Child {
    process: process::Child,
    socket: UnixStream,
    orders: UnboundedSender<Order>,
    is_relay: bool,
}

impl Child {
    /// Starts the process. `hear` is given all its news, and `None` when it is gone.
    pub fn spawn(setup: Setup, hear: impl Fn(Option<News>) + Send + 'static) -> io::Result<Self> {
        let (program, arguments) = setup.command.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let (socket, theirs) = UnixStream::pair()?;
        socket.set_nonblocking(true)?;
        let (reader, writer) = tokio::net::UnixStream::from_std(socket.try_clone()?)?.into_split();
        let process = Command::new(program)
            .args(arguments)
            .arg(WORKER_COMMAND)
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null())
            .spawn()?;

        let is_relay = setup.slots.len() > 1;
        let (orders, mut queue) = unbounded_channel();
        tokio::spawn(async move {
            let mut outbox = Outbox::new(writer);
            outbox.send(setup).await?;
            while let Some(order) = queue.recv().await {
                outbox.send(order).await?;
            }
            io::Result::Ok(())
        });
        tokio::spawn(async move {
            let mut inbox = Inbox::new(reader);
            while let Some(news) = inbox.receive().await {
                hear(Some(news));
            }
            hear(None);
        });
        Ok(Self { process, socket, orders, is_relay })
    }

    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    /// Never blocks. A child that cannot take the order is about to be reported gone.
    pub fn order(&self, order: Order) {
        self.orders.send(order).ok();
    }

    /// Makes the child end, even if it is stopped. A relay is let go gently, so that it reaps its own children.
    pub fn dismiss(&mut self) {
        self.socket.shutdown(Shutdown::Both).ok();
        // Once it has been reaped, its pid may be someone else's.
        if let Ok(None) = self.process.try_wait() {
            let signal = if self.is_relay { Signal::SIGCONT } else { Signal::SIGKILL };
            kill(Pid::from_raw(self.pid().cast_signed()), signal).ok();
        }
    }

    /// Says how a child ended whose socket has closed.
    pub fn cause_of_death(&mut self) -> String {
        self.dismiss();
        match self.process.wait().map(|status| (status.signal().map(Signal::try_from), status)) {
            Ok((Some(Ok(Signal::SIGKILL)), _)) => "was killed, by hand or for lack of memory".to_owned(),
            Ok((Some(Ok(signal)), _)) => format!("died of {signal}"),
            Ok((_, status)) => format!("ended with {status}"),
            Err(error) => format!("vanished: {error}"),
        }
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        self.dismiss();
        self.process.wait().ok();
    }
}
