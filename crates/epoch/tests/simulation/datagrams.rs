//! The network that carries hints and pings. It loses, delays and repeats them, and a liar who has the secret can change them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use ranvier_epoch::{Hint, HintKey, HintSocket, MOST_DATAGRAM_BYTES};
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::local_ranks::machine_at;
use crate::machines::Machine;
use crate::world::{Bug, World};

/// A socket holds no more, as while its process is paused.
const QUEUE_LENGTH: usize = 256;

/// The share of hints that each mishap befalls.
#[derive(Clone, Copy, Debug, Default)]
pub struct HintFaults {
    pub lost: f64,
    /// By up to several timeouts, and so often from an epoch that is over.
    pub late: f64,
    /// It is sent again for a while, also when its sender is dead.
    pub replayed: f64,
    /// It says something else, is well signed, and may seem to come from another machine.
    pub falsified: f64,
}

#[derive(Default)]
pub struct DatagramQueue {
    datagrams: RefCell<VecDeque<Vec<u8>>>,
    arrival: Notify,
    pub sent: Cell<u64>,
    /// The datagrams other than hints.
    pub sent_once: Cell<u64>,
}

pub fn address_of(index: usize) -> SocketAddr {
    (Ipv4Addr::from(index as u32), 1).into()
}

pub struct Socket {
    pub world: Rc<World>,
    pub machine: Rc<Machine>,
}

impl HintSocket for Socket {
    fn send(&self, to: SocketAddr, hint: Hint, key: &HintKey) {
        self.machine.datagrams.sent.update(|sent| sent + 1);
        let hint = Hint { number: self.machine.datagrams.sent.get(), ..hint };
        self.transmit(to, hint.encode(key), Duration::ZERO);
    }

    fn send_once(&self, to: SocketAddr, datagram: &[u8]) {
        assert!(datagram.len() <= MOST_DATAGRAM_BYTES);
        self.machine.datagrams.sent_once.update(|sent| sent + 1);
        let ends = [self.machine.index, machine_at(&self.world, to).index];
        let lateness = ends.map(|end| self.world.lateness.borrow().iter().copied().cycle().nth(end));
        let usual = lateness.into_iter().flatten().max().unwrap_or_default();
        let luck = Rng::with_seed(self.machine.process.id ^ self.machine.datagrams.sent_once.get()).f64();
        self.transmit(to, datagram.to_vec(), usual.mul_f64(0.5 + luck));
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<usize> {
        let datagram = self.machine.datagrams.datagrams.borrow_mut().pop_front()?;
        if self.world.bug == Some(Bug::BelieveHint) {
            self.believe(&datagram);
        }
        buffer[..datagram.len()].copy_from_slice(&datagram);
        Some(datagram.len())
    }

    async fn readable(&self) {
        self.machine.datagrams.arrival.notified().await;
    }
}

impl Socket {
    /// Unless a mishap befalls it, the `datagram` arrives after the time of its `way`.
    fn transmit(&self, to: SocketAddr, mut datagram: Vec<u8>, way: Duration) {
        let (world, faults) = (&self.world, self.world.hint_faults.get());
        let receiver = machine_at(world, to);
        let rng = &mut *world.rng.borrow_mut();
        if world.is_cut(self.machine.index, receiver.index) || rng.f64() < faults.lost {
            return;
        }
        if rng.f64() < faults.falsified {
            datagram = falsify(world, rng, &datagram).unwrap_or(datagram);
        }
        let longest = 4 * self.machine.settings.timeouts.store;
        let copies = if rng.f64() < faults.replayed { 8 } else { 0 };
        let is_late = rng.f64() < faults.late;
        for _ in 0..copies + u32::from(is_late) {
            let (delay, receiver, datagram) =
                (longest.mul_f64(rng.f64()), receiver.clone(), datagram.clone());
            world.spawn(deliver_after(delay, receiver, datagram));
        }
        if !is_late && way.is_zero() {
            deliver(&receiver, datagram);
        } else if !is_late {
            world.spawn(deliver_after(way, receiver, datagram));
        }
    }

    /// Takes the leader's word that the log has grown for a commit of the window that this machine finished last.
    fn believe(&self, datagram: &[u8]) {
        let hint = key(&self.world).and_then(|key| Hint::decode(datagram, &key));
        if hint.is_some_and(|hint| hint.log_records > self.world.medium.log_records()) {
            self.world.auditor.told(self.machine.finished.get());
        }
    }
}

fn deliver(receiver: &Machine, datagram: Vec<u8>) {
    let DatagramQueue { datagrams, arrival, .. } = &receiver.datagrams;
    if datagrams.borrow().len() < QUEUE_LENGTH {
        datagrams.borrow_mut().push_back(datagram);
        arrival.notify_one();
    }
}

async fn deliver_after(delay: Duration, receiver: Rc<Machine>, datagram: Vec<u8>) {
    sleep(delay).await;
    deliver(&receiver, datagram);
}

fn key(world: &World) -> Option<HintKey> {
    let disk = world.medium.disk();
    let (_, secret) = disk.visible.iter().find(|(key, _)| key.ends_with("-secret"))?;
    Some(HintKey::new(secret[..].try_into().ok()?))
}

fn falsify(world: &World, rng: &mut Rng, datagram: &[u8]) -> Option<Vec<u8>> {
    let key = key(world)?;
    let mut hint = Hint::decode(datagram, &key)?;
    let mut wrong =
        |number: u64| [0, number.saturating_sub(1), number.saturating_add(1), u64::MAX][rng.usize(..4)];
    (hint.log_records, hint.heartbeat) = (wrong(hint.log_records), wrong(hint.heartbeat));
    hint.number = wrong(hint.number);
    hint.hears_you = rng.bool();
    hint.from = match rng.u8(..4) {
        0 => rng.choice(world.machines.borrow().iter())?.process.id,
        1 => rng.u64(..),
        _ => hint.from,
    };
    Some(hint.encode(&key))
}
