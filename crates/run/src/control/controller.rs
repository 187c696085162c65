//! What a controller and a machine say to each other.
//!
//! The controller listens, and a machine calls it twice: once for launches, and once for its ranks. Instructions and
//! replies take the second connection, so they never wait for the thread that serves the store. A third only shows
//! whether the controller's host can be reached.

use std::ffi::OsString;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use ranvier_epoch::{Command, Interrupt, Joined, Reply, Standing};
use ranvier_model::Step;
use ranvier_store::{ExpectedRun, RunId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::encrypted::EncryptedStream;
use super::invitation::{Invitation, PAUSE_BETWEEN_CALLS};
use super::stream::{MessageReader, MessageWriter, StreamMessage};

/// The last message of a burst is followed by an empty frame after so long. A record that is taken out of the stream shows only
/// when the next arrives, so both ends could otherwise wait for ever.
const BEFORE_TRAILER: Duration = Duration::from_secs(1);

/// What a controller tells a machine.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromController {
    /// Carry this out, once the launch before has ended.
    Launch(LaunchOrder),
    /// For the launch with this number.
    Interrupt(u64, Interrupt),
    /// For the ranks.
    Command(Command),
    /// The answer to [`ToController::Back`].
    Welcome,
    /// The script has turned to another store. Sign in in this folder, and say again that you are ready.
    SignIn(OsString),
    /// Asks for a sign of life.
    Ping,
}

/// One of the launches that a machine serves.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaunchOrder {
    /// Counted from 1.
    pub number: u64,
    /// The command line, without the program's name.
    pub words: Vec<String>,
    /// The run, if one of the controller's own machines has opened it. A guest is not given a launch before that.
    pub run: Option<RunId>,
    /// How many machines have served earlier launches and are gone.
    pub lost_machines: usize,
}

/// What a machine tells its controller. Each number is that of a launch.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToController {
    /// It waits for a launch. A guest is a machine that was started by hand.
    Ready {
        is_guest: bool,
    },
    /// What the command would have printed.
    Line(u64, String),
    /// With the command's exit code, and the run if it has come to one.
    Ended(u64, u8, Option<ExpectedRun>),
    /// The store has the launch's model, as that of this run.
    Opened(u64, RunId),
    /// The launch is about to end, since another has committed.
    Overtaken(u64),
    /// It is about to end for this reason, since the model cannot take a step.
    DeadEnd(u64, String),
    Joined(u64, Joined),
    Committed(u64, Step),
    Reply(Reply),
    /// The ranks' connection had broken, and this one replaces it.
    Back,
    /// The answer to [`FromController::Ping`].
    Pong,
    Standing(Standing),
    /// It leaves because it has got a signal.
    Stopped,
}

impl StreamMessage for FromController {
    fn chunks(&mut self) -> Vec<&mut Bytes> {
        if let Self::Command(command) = self { super::chunks_of(command) } else { Vec::new() }
    }
}

impl StreamMessage for ToController {}

/// Sends what comes from the `queue` and hands on what arrives, until either ends.
pub async fn converse<S: Serialize + StreamMessage, R: DeserializeOwned + StreamMessage>(
    EncryptedStream { reader, writer, .. }: EncryptedStream,
    mut queue: UnboundedReceiver<S>,
    mut on_message: impl FnMut(R),
) {
    let (mut reader, mut writer) = (MessageReader::new(reader), MessageWriter::new(writer));
    let sending = async {
        let mut needs_trailer = false;
        loop {
            let next = if needs_trailer {
                timeout(BEFORE_TRAILER, queue.recv()).await.ok()
            } else {
                Some(queue.recv().await)
            };
            needs_trailer = next.is_some();
            let sent = match next {
                Some(Some(message)) => writer.send(message).await,
                Some(None) => return,
                None => writer.send_empty_frame().await,
            };
            if sent.is_err() {
                // The other side's last words may still be unread.
                pending().await
            }
        }
    };
    let receiving = async {
        while let Some(message) = reader.receive().await {
            on_message(message);
        }
    };
    tokio::select! {
        () = sending => {}
        () = receiving => {}
    }
}

/// A machine's end of a connection, which a task of the present runtime makes and serves.
pub struct ControllerLink {
    /// Sending never blocks.
    pub sender: UnboundedSender<ToController>,
    /// Gives an error if the call fails, and ends with the connection.
    pub messages: UnboundedReceiver<io::Result<FromController>>,
    /// It ends once all senders are dropped and their messages sent, or the connection has ended. It gives the controller's
    /// address, unless that is known to be out of reach.
    pub task: JoinHandle<Option<SocketAddr>>,
}

impl ControllerLink {
    /// For a machine's launches. It also ends if the controller's host stays out of reach.
    pub fn for_launches(invitation: Invitation) -> Self {
        let watched = invitation.clone();
        Self::over(async move { invitation.call_through_crowd().await }, |peer| {
            watched.await_loss_of_host(peer)
        })
    }

    /// Replaces a link for launches that has ended, and tells whether there was an address to call. A connection that was
    /// damaged ends just as that of a script which has ended does, so only another call can tell them apart.
    pub async fn call_again(&mut self, invitation: &Invitation) -> bool {
        let Ok(Some(address)) = (&mut self.task).await else { return false };
        *self = Self::for_launches(invitation.only_at(address));
        true
    }

    /// For its ranks.
    pub fn for_ranks(invitation: Invitation) -> Self {
        Self::over(async move { invitation.call_through_crowd().await }, |_| pending())
    }

    /// In place of one for the ranks that has broken. It calls for as long as it takes: whether the controller is gone
    /// is for the other link to say.
    pub fn again_for_ranks(invitation: Invitation) -> Self {
        let call = async move {
            loop {
                sleep(PAUSE_BETWEEN_CALLS).await;
                if let Ok(stream) = invitation.call().await {
                    return Ok(stream);
                }
            }
        };
        Self::over(call, |_| pending())
    }

    /// Serves the connection that a `call` gives, until it ends or the `loss` of its peer is known.
    fn over<L: Future<Output = ()> + Send + 'static>(
        call: impl Future<Output = io::Result<EncryptedStream>> + Send + 'static,
        loss: impl FnOnce(SocketAddr) -> L + Send + 'static,
    ) -> Self {
        let ((sender, queue), (inbox, messages)) = (unbounded_channel(), unbounded_channel());
        let answers = sender.downgrade();
        let task = tokio::spawn(async move {
            let on_message = |message| match message {
                FromController::Ping => drop(answers.upgrade().map(|it| it.send(ToController::Pong))),
                other => drop(inbox.send(Ok(other))),
            };
            match call.await {
                Ok(stream @ EncryptedStream { peer, .. }) => tokio::select! {
                    () = converse(stream, queue, on_message) => Some(peer),
                    () = loss(peer) => None,
                },
                Err(error) => {
                    inbox.send(Err(error)).ok();
                    None
                }
            }
        });
        Self { sender, messages, task }
    }
}

/// Encodes a change, a query, an answer or a network, which the steering carries without looking inside.
pub fn encode(content: &impl Serialize) -> Bytes {
    postcard::to_stdvec(content).expect("it is plain data").into()
}

/// The reverse, for what a process of this release has just encoded.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> T {
    postcard::from_bytes(bytes).expect("both sides are of one release")
}
