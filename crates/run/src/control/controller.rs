//! What a controller and a machine say to each other, and how they find and know each other.
//!
//! The controller listens, and a machine calls it twice: once for launches, and once for its ranks. Instructions and
//! replies take the second connection, so they never wait for the thread that serves the store. A third only shows
//! whether the controller's host can be reached.

use std::future::pending;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, HostUnreachable, NetworkUnreachable, UnexpectedEof};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::select_ok;
use nix::sys::socket::{setsockopt, sockopt};
use ranvier_epoch::{Command, Interrupt, Joined, Reply};
use ranvier_model::Step;
use ranvier_store::{ExpectedRun, RunId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, sink};
use tokio::net::TcpStream;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use super::stream::{MessageReader, MessageWriter, StreamMessage};

/// An address that gives no answer in this time is taken to be out of reach.
const LONGEST_CALL: Duration = Duration::from_secs(20);
/// Each further address is tried so much later, so that the likeliest is used if it works.
const HEAD_START: Duration = Duration::from_millis(250);
const PAUSE_BETWEEN_CALLS: Duration = Duration::from_secs(1);
/// What hangs up so often is not the controller.
const MOST_CALLS: u32 = 200;

/// A connection ends when the other host has not answered three probes, which are so many seconds apart.
const KEEPALIVE_S: u32 = 10;

/// What a machine needs to serve a controller. Whoever has the key can have that machine launch runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// Where the controller listens, the likeliest first.
    pub(crate) addresses: Vec<SocketAddr>,
    pub(crate) key: [u8; 32],
}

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
    Joined(u64, Joined),
    Committed(u64, Step),
    Reply(Reply),
    /// The ranks' connection had broken, and this one replaces it.
    Back,
    /// The answer to [`FromController::Ping`].
    Pong,
}

impl StreamMessage for FromController {}
impl StreamMessage for ToController {}

impl Invitation {
    /// A number that tells this controller from all others, and gives nothing away.
    pub fn controller_id(&self) -> u64 {
        u64::from_le_bytes(
            *blake3::derive_key("ranvier controller id", &self.key).first_chunk().expect("it is longer"),
        )
    }

    /// Connects to the controller, at whichever of its addresses answers first.
    async fn call(&self) -> io::Result<TcpStream> {
        let calls = (0..).zip(&self.addresses).map(|(place, &address)| {
            let call = async move {
                if place > 0 {
                    sleep(place * HEAD_START).await;
                }
                let mut stream = timeout(LONGEST_CALL, TcpStream::connect(address)).await??;
                // A script answers only while it waits for its machines, so this may take any time.
                self.shake_hands(&mut stream, Side::Machine).await.map(|()| stream)
            };
            call.boxed()
        });
        select_ok(calls).await.map(|(stream, _)| stream).map_err(|error| {
            let addresses = Vec::from_iter(self.addresses.iter().map(SocketAddr::to_string)).join(" or ");
            io::Error::new(error.kind(), format!("cannot reach the script at {addresses}: {error}"))
        })
    }

    /// The same, and again if the controller hangs up, as it does when too many call at once.
    async fn call_through_crowd(&self) -> io::Result<TcpStream> {
        for _ in 1..MOST_CALLS {
            match self.call().await {
                Err(error) if matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe) => {
                    sleep(HEAD_START).await
                }
                answer => return answer,
            }
        }
        self.call().await
    }

    /// Whether the controller is there.
    pub(crate) async fn is_answered(&self) -> bool {
        self.call().await.is_ok()
    }

    /// Returns once the controller's host cannot be reached at this `address` any more.
    ///
    /// The kernel probes only a connection without data on its way, so this keeps one that carries none. A time limit on
    /// the data itself would also end the connection to a script that merely does not read for a while.
    async fn await_loss_of_host(self, address: SocketAddr) {
        let reach = async || loop {
            match TcpStream::connect(address).await {
                Err(error) if matches!(error.kind(), HostUnreachable | NetworkUnreachable) => {
                    sleep(PAUSE_BETWEEN_CALLS).await
                }
                answer => return answer.ok(),
            }
        };
        while let Ok(answer) = timeout(LONGEST_CALL, reach()).await {
            // The link may be cut before the handshake is acknowledged, and that is data too.
            if let Some(mut idle) = answer
                && setsockopt(&idle, sockopt::TcpUserTimeout, &(4 * KEEPALIVE_S * 1000)).is_ok()
                && self.shake_hands(&mut idle, Side::Machine).await.is_ok()
            {
                copy(&mut idle, &mut sink()).await.ok();
            }
            sleep(PAUSE_BETWEEN_CALLS).await;
        }
    }

    /// Checks that a machine which has called was invited.
    pub(crate) async fn answer(&self, mut stream: TcpStream) -> io::Result<TcpStream> {
        self.shake_hands(&mut stream, Side::Controller).await.map(|()| stream)
    }

    /// Each side sends a nonce, and then signs both nonces with the key.
    async fn shake_hands(&self, stream: &mut TcpStream, side: Side) -> io::Result<()> {
        stream.set_nodelay(true)?;
        setsockopt(stream, sockopt::KeepAlive, &true)?;
        setsockopt(stream, sockopt::TcpKeepIdle, &KEEPALIVE_S)?;
        setsockopt(stream, sockopt::TcpKeepInterval, &KEEPALIVE_S)?;
        setsockopt(stream, sockopt::TcpKeepCount, &3)?;
        let (ours, theirs) = (side as usize, 1 - side as usize);
        let (mut nonces, mut proof) = ([[0; 16]; 2], [0; blake3::OUT_LEN]);
        getrandom::fill(&mut nonces[ours])?;
        stream.write_all(&nonces[ours]).await?;
        stream.read_exact(&mut nonces[theirs]).await?;
        let sign = |side: usize| {
            let mut hasher = blake3::Hasher::new_keyed(&self.key);
            // Messages are not meant to be understood by another release.
            hasher
                .update(&[side as u8])
                .update(nonces.as_flattened())
                .update(env!("CARGO_PKG_VERSION").as_bytes())
                .finalize()
        };
        // The controller has the last word, so it drops no machine as a stranger that takes itself for admitted.
        if let Side::Machine = side {
            stream.write_all(sign(ours).as_bytes()).await?;
        }
        stream.read_exact(&mut proof).await?;
        if let Side::Controller = side {
            stream.write_all(sign(ours).as_bytes()).await?;
        }
        // A hash compares in constant time.
        match sign(theirs) == proof {
            true => Ok(()),
            false => Err(io::Error::new(
                ErrorKind::PermissionDenied,
                "it belongs to another simulation or release",
            )),
        }
    }

    /// For a controller that listens on this `port` of these addresses, or else of the loopback interface.
    pub(crate) fn new(ips: Vec<IpAddr>, port: u16) -> io::Result<Self> {
        let mut key = [0; 32];
        getrandom::fill(&mut key)?;
        let ips = if ips.is_empty() { vec![Ipv4Addr::LOCALHOST.into()] } else { ips };
        Ok(Self { addresses: ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect(), key })
    }
}

#[derive(Clone, Copy)]
enum Side {
    Controller,
    Machine,
}

/// Sends what comes from the `queue` and hands on what arrives, until either ends.
pub async fn converse<S: Serialize + StreamMessage, R: DeserializeOwned + StreamMessage>(
    mut stream: TcpStream,
    mut queue: UnboundedReceiver<S>,
    mut on_message: impl FnMut(R),
) {
    let (reader, writer) = stream.split();
    let (mut reader, mut writer) = (MessageReader::new(reader), MessageWriter::new(writer));
    let sending = async {
        while let Some(message) = queue.recv().await {
            if writer.send(message).await.is_err() {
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
    /// Gives an error if the call fails, and ends when the controller is gone.
    pub messages: UnboundedReceiver<io::Result<FromController>>,
    /// It ends once all senders are dropped and their messages sent.
    pub task: JoinHandle<()>,
}

impl ControllerLink {
    /// For a machine's launches. It also ends if the controller's host stays out of reach.
    pub fn for_launches(invitation: Invitation) -> Self {
        let watched = invitation.clone();
        Self::over(async move { invitation.call_through_crowd().await }, |peer| {
            watched.await_loss_of_host(peer)
        })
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
        call: impl Future<Output = io::Result<TcpStream>> + Send + 'static,
        loss: impl FnOnce(SocketAddr) -> L + Send + 'static,
    ) -> Self {
        let ((sender, queue), (inbox, messages)) = (unbounded_channel(), unbounded_channel());
        let answers = sender.downgrade();
        let task = tokio::spawn(async move {
            let on_message = |message| match message {
                FromController::Ping => drop(answers.upgrade().map(|it| it.send(ToController::Pong))),
                other => drop(inbox.send(Ok(other))),
            };
            match call.await.and_then(|stream| Ok((stream.peer_addr()?, stream))) {
                Ok((peer, stream)) => tokio::select! {
                    () = converse(stream, queue, on_message) => {}
                    () = loss(peer) => {}
                },
                Err(error) => drop(inbox.send(Err(error))),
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
