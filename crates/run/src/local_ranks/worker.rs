//! The main function of a child process.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::time::Duration;

use nix::sys::prctl;
use nix::sys::signal::{SigSet, Signal};
use ranvier_epoch::RankEvent;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::runtime::{Builder, Runtime};

use super::tree::ProcessTree;
use crate::control::{
    FromParent, HEARTBEAT_INTERVAL, Message, MessageReader, MessageWriter, PIECES_IN_FLIGHT, RankGroup,
    Setup, heartbeat_ticker, message_streams,
};
use crate::rank::RankThreads;
use crate::{Error, host};

/// Serves the parent on standard input, as a rank or as a relay, until the parent lets go.
/// The process must end when this returns: a rank's threads are not waited for.
pub fn work() -> Result<(), Error> {
    leave_signals_to_the_machine();
    host::raise_open_file_limit();
    host::keep_no_freed_output();
    // Unlike the closing of the socket, this also reaches a process that is stopped.
    prctl::set_pdeathsig(Signal::SIGKILL).map_err(io::Error::from)?;
    let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    socket.peer_addr().map_err(|_| Error::Refused("only `ranvier run` can start a worker".to_owned()))?;
    runtime()?.block_on(async {
        let mut parent = ParentProcess::new(socket)?;
        match parent.setup().await {
            Some(setup) if setup.slots.len() == 1 => {
                parent.serve(RankThreads::over_tcp(setup), Duration::MAX).await
            }
            Some(setup) => parent.serve(ProcessTree::spawn(&setup), Duration::MAX).await,
            None => None,
        };
        Ok(())
    })
}

pub struct ParentProcess {
    reader: MessageReader<OwnedReadHalf>,
    writer: MessageWriter<OwnedWriteHalf>,
}

impl ParentProcess {
    pub fn new(socket: UnixStream) -> io::Result<Self> {
        let (reader, writer) = message_streams(socket)?;
        Ok(Self { reader, writer })
    }

    pub async fn setup(&mut self) -> Option<Setup> {
        self.reader.receive().await
    }

    /// Ends when the parent is gone, or has been silent for longer than `timeout`.
    pub async fn serve(&mut self, worker: io::Result<impl RankGroup>, timeout: Duration) -> Option<Silent> {
        let mut worker = match worker {
            Ok(worker) => worker,
            Err(error) => {
                // A shortage of threads or ports may pass, and the machine tries only so often.
                let lost = RankEvent::Lost { reason: format!("cannot start a rank: {error}") };
                return self.writer.send(Message::Event(lost)).await.ok().and(None);
            }
        };
        let (mut ticks, mut silence, mut pieces_in_flight) = (heartbeat_ticker(), Duration::ZERO, 0);
        while silence <= timeout {
            // A parent that hangs also stops reading, so sending must not block the count of its silence.
            let is_sending = !self.writer.is_empty();
            tokio::select! {
                word = self.reader.receive() => match word? {
                    FromParent::Command(command) => worker.command(command),
                    FromParent::Setup(setup) => worker.prepare(*setup),
                    FromParent::PieceTaken => pieces_in_flight -= 1,
                    FromParent::Heartbeat => {}
                },
                message = worker.next_message(pieces_in_flight < PIECES_IN_FLIGHT), if !is_sending => {
                    pieces_in_flight += usize::from(matches!(message, Message::Event(RankEvent::Piece(_))));
                    self.writer.put(message).ok()?;
                }
                sent = self.writer.flush(), if is_sending => sent.ok()?,
                _ = ticks.tick(), if timeout < Duration::MAX => {
                    let is_heard = self.reader.sign_of_life.take();
                    silence = HEARTBEAT_INTERVAL + if is_heard { Duration::ZERO } else { silence };
                }
            }
        }
        Some(Silent)
    }
}

/// The parent process still exists, but has sent nothing within the timeout.
pub struct Silent;

pub fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().enable_all().build()
}

pub fn cannot_start(error: &io::Error) -> RankEvent {
    RankEvent::Fatal { reason: format!("cannot start a rank: {error}") }
}

/// Terminals and schedulers signal every process of a job, but only the machine can commit before it leaves.
/// Threads and children inherit the mask.
pub fn leave_signals_to_the_machine() {
    SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM, Signal::SIGUSR1]).thread_block().ok();
}
