//! One child process, and the socket to it.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{self, Stdio};
use std::thread;
use std::time::Duration;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ranvier_epoch::Command;
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use super::node::ExternalRank;
use crate::control::{FromParent, Message, Setup, SignOfLife, WORKER_COMMAND, message_streams};
use crate::host::own_command;

/// The pauses between the tries to start a process.
const PAUSES_MS: [u64; 4] = [100, 300, 600, 1000];

/// A child process, which is a rank or a relay. Dropping this ends the process and its descendants, and waits for that.
pub struct Child {
    /// `None` for an external rank, which is its launcher's to reap.
    process: Option<process::Child>,
    pid: u32,
    socket: UnixStream,
    commands: UnboundedSender<FromParent>,
    is_relay: bool,
    pub sign_of_life: SignOfLife,
}

impl Child {
    /// Starts the process, with the socket as its standard input. `on_message` is called with each of its messages, and
    /// with `None` once it is gone.
    pub fn spawn(setup: Setup, on_message: impl Fn(Option<Message>) + Send + 'static) -> io::Result<Self> {
        let (socket, theirs) = UnixStream::pair()?;
        let process = spawn_patiently(
            own_command(&setup.command)?
                .arg(WORKER_COMMAND)
                .stdin(OwnedFd::from(theirs))
                .stdout(Stdio::null()),
        )?;
        let mut child = Self::adopt(ExternalRank { socket, pid: process.id() }, setup, on_message)?;
        child.process = Some(process);
        Ok(child)
    }

    /// Like [`Self::spawn`], for a process that is running already.
    pub fn adopt(
        ExternalRank { socket, pid }: ExternalRank,
        setup: Setup,
        on_message: impl Fn(Option<Message>) + Send + 'static,
    ) -> io::Result<Self> {
        let (mut reader, mut writer) = message_streams(socket.try_clone()?)?;
        let is_relay = setup.slots.len() > 1;
        let (commands, mut queue) = unbounded_channel();
        tokio::spawn(async move {
            writer.send(setup).await?;
            while let Some(command) = queue.recv().await {
                writer.send(command).await?;
            }
            io::Result::Ok(())
        });
        let sign_of_life = reader.sign_of_life.clone();
        tokio::spawn(async move {
            while let Some(message) = reader.receive().await {
                on_message(Some(message));
            }
            on_message(None);
        });
        Ok(Self { process: None, pid, socket, commands, is_relay, sign_of_life })
    }

    pub fn pid(&self) -> u32 {
        self.pid
    }

    /// Never blocks. A child that cannot take the command is about to be reported gone.
    pub fn command(&self, command: Command) {
        self.commands.send(FromParent::Command(command)).ok();
    }

    /// Gives it the setup of another launch.
    pub fn prepare(&self, setup: Setup) {
        self.commands.send(FromParent::Setup(Box::new(setup))).ok();
    }

    /// Lets it send another piece.
    pub fn acknowledge_piece(&self) {
        self.commands.send(FromParent::PieceTaken).ok();
    }

    /// Tells an external rank that this process is alive. Nobody else would end an MPI job whose machine hangs. Our own
    /// children need no heartbeats.
    pub fn send_heartbeat(&self) {
        if self.process.is_none() {
            self.commands.send(FromParent::Heartbeat).ok();
        }
    }

    /// Makes the child end, even if it is stopped. A rank is killed. A relay only has its socket closed, so that it can
    /// reap its own children, and so has an external rank, which must finalise MPI.
    pub fn dismiss(&mut self) {
        self.socket.shutdown(Shutdown::Both).ok();
        let signal = match self.process.as_mut().map(process::Child::try_wait) {
            Some(Ok(None)) if !self.is_relay => Signal::SIGKILL,
            Some(Ok(None)) | None => Signal::SIGCONT,
            // Once it has been reaped, its pid may be someone else's.
            Some(_) => return,
        };
        // An external rank in another namespace has the pid 0.
        if self.pid > 0 {
            kill(Pid::from_raw(self.pid.cast_signed()), signal).ok();
        }
    }

    /// Says how a child ended whose socket has closed.
    pub fn cause_of_death(&mut self) -> String {
        self.dismiss();
        let Some(process) = &mut self.process else { return "died".to_owned() };
        match process.wait().map(|status| (status.signal().map(Signal::try_from), status)) {
            Ok((Some(Ok(Signal::SIGKILL)), _)) => "was killed, by hand or for lack of memory".to_owned(),
            Ok((Some(Ok(signal)), _)) => format!("died of {signal}"),
            Ok((_, status)) => format!("ended with {status}"),
            Err(error) => format!("vanished: {error}"),
        }
    }
}

/// A busy host may lack processes or memory for a moment, above all when it has just killed a rank for that.
fn spawn_patiently(command: &mut process::Command) -> io::Result<process::Child> {
    for pause in PAUSES_MS.map(Duration::from_millis) {
        match command.spawn() {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::OutOfMemory) => {
                thread::sleep(pause)
            }
            outcome => return outcome,
        }
    }
    command.spawn()
}

impl Drop for Child {
    fn drop(&mut self) {
        self.dismiss();
        self.process.as_mut().map(process::Child::wait);
    }
}
