//! Where a controller listens for its machines. Anybody may call there, so those who prove nothing get little room.

use std::collections::HashMap;
use std::io;
use std::net::{self, IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use nix::sys::socket::{Shutdown, shutdown};
use ranvier_crypto::{KeyPair, PublicKey};
use ranvier_exchange::tcp::Doorkeeper;
use tokio::net::TcpListener;
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::admission::Admission;
use super::asking::AskedRun;
use crate::control::{EncryptedStream, FromController, Invitation, ToController, converse};
use crate::host::address;

/// How many callers may have yet to prove themselves.
const MOST_PENDING: usize = 128;
/// The pause after a failure to accept.
const RETRY: Duration = Duration::from_millis(10);

pub enum ConnectionEvent {
    /// By the owner of this key.
    Opened(UnboundedSender<FromController>, PublicKey),
    Message(ToController),
    Closed,
}

/// It is closed when this is dropped.
pub struct Port {
    pub invitation: Invitation,
    /// Each event comes after the number of its connection.
    pub inbox: UnboundedReceiver<(usize, ConnectionEvent)>,
    pub admission: Admission,
    /// Where machines sign in for the present run.
    pub folder: PathBuf,
    /// For the machines whose invitation no reader of a store can get at.
    machine_keys: KeyPair,
    listener: net::TcpListener,
    accepting: JoinHandle<()>,
    /// Little or nothing is accepted between two calls of a script.
    _doorkeeper: Doorkeeper,
}

impl Port {
    /// For machines on this host.
    pub async fn local() -> io::Result<Self> {
        Self::open(&[(Ipv4Addr::LOCALHOST, 0).into()], Vec::new()).await
    }

    /// For machines on any host. It listens on their `address` if this host has that, and else on all interfaces. It takes
    /// the last of the `ports` that is free, since ranks take the first.
    pub async fn remote(address: Option<IpAddr>, ports: Option<RangeInclusive<u16>>) -> io::Result<Self> {
        let own = address.filter(|&ip| !ip.is_unspecified() && net::TcpListener::bind((ip, 0)).is_ok());
        let ips = own.map_or_else(address::candidates, |ip| vec![ip]);
        let any = if ips.iter().any(IpAddr::is_ipv6) {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        let ports = ports.into_iter().flatten().rev().chain([0]);
        Self::open(&Vec::from_iter(ports.map(|port| (own.unwrap_or(any), port).into())), ips).await
    }

    async fn open(places: &[SocketAddr], ips: Vec<IpAddr>) -> io::Result<Self> {
        let listener = TcpListener::bind(places).await?.into_std()?;
        let _doorkeeper = Doorkeeper::beside(&listener)?;
        let (keys, machine_keys) = (KeyPair::generate()?, KeyPair::generate()?);
        let mut invitation = Invitation::new(ips, listener.local_addr()?.port(), keys.public());
        invitation.machine_keys = Some(machine_keys.clone());
        let admission = Admission::new(machine_keys.public());
        let (events, inbox) = unbounded_channel();
        let accepting = tokio::spawn(accept(
            TcpListener::from_std(listener.try_clone()?)?,
            keys,
            admission.clone(),
            events,
        ));
        Ok(Self {
            invitation,
            inbox,
            admission,
            folder: PathBuf::new(),
            machine_keys,
            listener,
            accepting,
            _doorkeeper,
        })
    }

    /// Trusts only whoever may write the store of this run. If the folder for the invitation lies in that store,
    /// the invitation gets no keys, since a `chmod` could open it to readers.
    pub fn turn_to(&mut self, AskedRun { store, options, .. }: &AskedRun) -> io::Result<()> {
        let (location, folder) = (Path::new(&options.request.out), &options.folder);
        self.admission.turn_to(store.clone(), std::fs::File::open(folder)?);
        self.folder.clone_from(folder);
        let is_inside = |folder: &Path| location.canonicalize().is_ok_and(|store| folder.starts_with(store));
        let inside = folder.canonicalize().ok().filter(|folder| is_inside(folder));
        self.invitation.machine_keys = inside.is_none().then(|| self.machine_keys.clone());
        Ok(())
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.accepting.abort();
        // A process that the script has forked would keep the port open, and machines that call again would wait there.
        _ = shutdown(self.listener.as_raw_fd(), Shutdown::Both);
    }
}

/// Serves each caller that is admitted.
async fn accept(
    listener: TcpListener,
    keys: KeyPair,
    admission: Admission,
    events: UnboundedSender<(usize, ConnectionEvent)>,
) {
    let mut pending = PendingCallers::default();
    for id in 0.. {
        let Ok((stream, caller)) = listener.accept().await else {
            // Most likely there are no descriptors left.
            pending.evict();
            sleep(RETRY).await;
            continue;
        };
        let (keys, admission, events) = (keys.clone(), admission.clone(), events.clone());
        let eviction = pending.admit(caller.ip());
        tokio::spawn(async move {
            let mut caller = None;
            let admits = |machine| admission.admits(*caller.insert(machine));
            let answered = tokio::select! {
                answered = EncryptedStream::answer(stream, &keys, admits) => answered,
                _ = eviction => return,
            };
            let (Ok(stream), Some(machine)) = (answered, caller) else { return };
            let (sender, queue) = unbounded_channel();
            events.send((id, ConnectionEvent::Opened(sender, machine))).ok();
            converse(stream, queue, |message| drop(events.send((id, ConnectionEvent::Message(message)))))
                .await;
            events.send((id, ConnectionEvent::Closed)).ok();
        });
        // One that was evicted gives its descriptor back.
        tokio::task::yield_now().await;
    }
}

/// The hosts of those who have proved nothing yet, by order of arrival. Dropping a sender hangs up.
#[derive(Default)]
struct PendingCallers(Vec<(IpAddr, oneshot::Sender<()>)>);

impl PendingCallers {
    fn admit(&mut self, host: IpAddr) -> oneshot::Receiver<()> {
        let (sender, eviction) = oneshot::channel();
        self.0.retain(|(_, sender)| !sender.is_closed());
        self.0.push((host, sender));
        if self.0.len() > MOST_PENDING {
            self.evict();
        }
        eviction
    }

    /// Drops the oldest of the host that has most, so that a flood crowds out only itself. A machine calls again.
    fn evict(&mut self) {
        let mut crowds = HashMap::<IpAddr, usize>::new();
        self.0.iter().for_each(|(host, _)| *crowds.entry(*host).or_default() += 1);
        if let Some(place) = (0..self.0.len()).rev().max_by_key(|&place| crowds[&self.0[place].0]) {
            self.0.remove(place);
        }
    }
}
