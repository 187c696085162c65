//! How a machine finds and calls its controller.

use std::fs::File;
use std::io;
use std::io::ErrorKind::{
    BrokenPipe, ConnectionReset, HostUnreachable, InvalidData, NetworkUnreachable, UnexpectedEof,
};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures::FutureExt;
use futures::future::select_ok;
use nix::sys::socket::{setsockopt, sockopt};
use ranvier_crypto::{KeyPair, PublicKey};
use serde::{Deserialize, Serialize};
use tokio::io::{copy, sink};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::encrypted::{EncryptedStream, KEEPALIVE_S};

/// An address that gives no answer in this time is taken to be out of reach.
const LONGEST_CALL: Duration = Duration::from_secs(20);
/// Each further address is tried so much later, so that the likeliest is used if it works.
const HEAD_START: Duration = Duration::from_millis(250);
pub(super) const PAUSE_BETWEEN_CALLS: Duration = Duration::from_secs(1);
/// What hangs up so often is not the controller.
const MOST_CALLS: u32 = 200;

/// What a machine needs to serve a controller. Without its `machine_keys`, anybody may read it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Invitation {
    /// Where the controller listens, the likeliest first.
    addresses: Vec<SocketAddr>,
    /// Only the owner of this key can have the machine launch runs.
    controller: PublicKey,
    /// A pair that the controller admits. An invitation that lies in a store has none, and the machine makes its own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(crate) machine_keys: Option<KeyPair>,
}

impl Invitation {
    /// For a `controller` that listens on this `port` of these addresses, or else of the loopback interface.
    pub(crate) fn new(ips: Vec<IpAddr>, port: u16, controller: PublicKey) -> Self {
        let ips = if ips.is_empty() { vec![Ipv4Addr::LOCALHOST.into()] } else { ips };
        let addresses = ips.into_iter().map(|ip| SocketAddr::new(ip, port)).collect();
        Self { addresses, controller, machine_keys: None }
    }

    /// The same with only one of its addresses.
    pub(super) fn only_at(&self, address: SocketAddr) -> Self {
        Self { addresses: vec![address], ..self.clone() }
    }

    /// A number that tells this controller from all others.
    pub fn controller_id(&self) -> u64 {
        self.controller.id()
    }

    /// As JSON, without anything that readers of the store must not have.
    pub(crate) fn for_guests(&self) -> String {
        serde_json::to_string(&Self { machine_keys: None, ..self.clone() }).expect("it is plain data")
    }

    /// If the invitation in this `file` has no keys, makes a pair and leaves word of it beside the file. That shows the
    /// controller that this machine may write there.
    pub fn sign_in_beside(&mut self, file: &Path) -> io::Result<()> {
        if self.machine_keys.is_none() {
            self.machine_keys = Some(KeyPair::generate()?);
            self.sign_in(file.parent().unwrap_or(file))?;
        }
        Ok(())
    }

    /// Leaves word of this machine's keys in a `folder` of the script.
    pub(crate) fn sign_in(&self, folder: &Path) -> io::Result<()> {
        let keys = self.machine_keys.as_ref().expect("a machine has keys by then");
        match File::create_new(folder.join(Self::name_of_sign_in(&keys.public()))) {
            Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
            _ => Ok(()),
        }
    }

    /// The name of the empty file that [`sign_in_beside`](Self::sign_in_beside) makes.
    pub(crate) fn name_of_sign_in(machine: &PublicKey) -> PathBuf {
        format!("machine-{machine}").into()
    }

    /// Whether anything takes calls where the controller has listened.
    pub(crate) async fn is_listening(&self) -> bool {
        let calls = self.addresses.iter().map(|address| TcpStream::connect(address).boxed());
        !self.addresses.is_empty() && matches!(timeout(LONGEST_CALL, select_ok(calls)).await, Ok(Ok(_)))
    }

    async fn shake_hands(&self, stream: TcpStream) -> io::Result<EncryptedStream> {
        let keys = self.machine_keys.as_ref().expect("a machine signs in before it calls");
        EncryptedStream::call(stream, keys, &self.controller).await
    }

    /// A script answers only while it waits for its machines, so a handshake may take any time. It would take for ever if one
    /// of its messages was dropped. So one that is slow is begun again, with twice the patience.
    async fn call_at(&self, address: SocketAddr) -> io::Result<EncryptedStream> {
        let mut patience = LONGEST_CALL;
        loop {
            let stream = timeout(LONGEST_CALL, TcpStream::connect(address)).await??;
            if let Ok(answer) = timeout(patience, self.shake_hands(stream)).await {
                return answer;
            }
            patience *= 2;
        }
    }

    /// Connects to the controller, at whichever of its addresses answers first.
    pub(super) async fn call(&self) -> io::Result<EncryptedStream> {
        let calls = (0..).zip(&self.addresses).map(|(place, &address)| {
            let call = async move {
                if place > 0 {
                    sleep(place * HEAD_START).await;
                }
                self.call_at(address).await
            };
            call.boxed()
        });
        select_ok(calls).await.map(|(stream, _)| stream).map_err(|error| {
            let addresses = Vec::from_iter(self.addresses.iter().map(SocketAddr::to_string)).join(" or ");
            io::Error::new(error.kind(), format!("cannot reach the script at {addresses}: {error}"))
        })
    }

    /// The same, and again if the controller hangs up, as it does when too many call at once, or if the handshake is damaged.
    pub(super) async fn call_through_crowd(&self) -> io::Result<EncryptedStream> {
        for _ in 1..MOST_CALLS {
            match self.call().await {
                Err(error)
                    if matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe | InvalidData) =>
                {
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
    pub(super) async fn await_loss_of_host(self, address: SocketAddr) {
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
            if let Some(idle) = answer
                && setsockopt(&idle, sockopt::TcpUserTimeout, &(4 * KEEPALIVE_S * 1000)).is_ok()
                && let Ok(mut idle) = self.shake_hands(idle).await
            {
                copy(&mut idle.reader, &mut sink()).await.ok();
            }
            sleep(PAUSE_BETWEEN_CALLS).await;
        }
    }
}
