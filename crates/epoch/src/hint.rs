//! The one message of the protocol that machines send straight to each other: a UDP datagram between the leader and a follower.
//!
//! A hint shows that its sender lives, and says when there is something new to read in the store. It never carries
//! the news itself, so a hint that is lost, late or false can only make a machine read too late or too often.

use std::net::SocketAddr;
use std::time::Duration;

/// Five numbers of 8 bytes, and a flag.
const BODY_BYTES: usize = 41;

/// The size of every hint: its body, then a keyed hash of that.
pub const HINT_BYTES: usize = BODY_BYTES + blake3::OUT_LEN;

/// Sent several times a second, and at once when it changes. Each says all that there is to say, so the next one
/// makes up for one that was lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint {
    /// The sender's [`Process::id`](crate::Process::id).
    pub from: u64,
    /// The receiver's.
    pub to: u64,
    /// Grows with each hint that the sender sends. Only a hint with a new number shows that its sender still lives.
    pub number: u64,
    /// How many records the sender has seen in the log, if it leads, and otherwise 0.
    pub log_records: u64,
    /// The number of the sender's last heartbeat in the store that had news, such as a saved window.
    pub heartbeat: u64,
    /// Whether the receiver's own hints are arriving. Without this, a link that works one way would look sound.
    pub hears_you: bool,
}

/// What hints are signed with. Only a machine that can read the run's secret has it.
#[derive(Clone, Copy)]
pub struct HintKey([u8; 32]);

impl HintKey {
    /// Derives it from the run's secret.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(blake3::derive_key("ranvier hints, wire version 2", secret))
    }

    /// A key for another kind of datagram.
    pub(crate) fn derived(&self, kind: &str) -> Self {
        Self(blake3::derive_key(kind, &self.0))
    }

    /// The datagram with this `body`.
    pub(crate) fn sign(&self, mut body: Vec<u8>) -> Vec<u8> {
        body.extend(blake3::keyed_hash(&self.0, &body).as_bytes());
        body
    }

    /// The body of a `datagram`, if that was signed with this key.
    pub(crate) fn verify<'a>(&self, datagram: &'a [u8]) -> Option<&'a [u8]> {
        let (body, signature) = datagram.split_last_chunk::<{ blake3::OUT_LEN }>()?;
        // A hash compares in constant time.
        (blake3::keyed_hash(&self.0, body) == *signature).then_some(body)
    }
}

impl Hint {
    /// The datagram.
    pub fn encode(&self, key: &HintKey) -> Vec<u8> {
        let numbers = [self.from, self.to, self.number, self.log_records, self.heartbeat];
        let mut bytes = numbers.map(u64::to_le_bytes).concat();
        bytes.push(self.hears_you.into());
        key.sign(bytes)
    }

    /// `None` for anything but a hint that was signed with `key`.
    pub fn decode(datagram: &[u8], key: &HintKey) -> Option<Self> {
        let body = key.verify(datagram)?;
        let (&[from, to, number, log_records, heartbeat], &[hears_you]) = body.as_chunks() else {
            return None;
        };
        let [from, to, number, log_records, heartbeat] =
            [from, to, number, log_records, heartbeat].map(u64::from_le_bytes);
        Some(Self { from, to, number, log_records, heartbeat, hears_you: hears_you != 0 })
    }
}

/// A socket for datagrams, bound to this machine's [`Process::hint_address`](crate::Process::hint_address).
pub trait HintSocket {
    /// Gives the hint the next [`number`](Hint::number), signs it and sends it. Never blocks, and may lose it.
    fn send(&self, to: SocketAddr, hint: Hint, key: &HintKey);

    /// Says how many times as long as usual the time between two hints is now, for a socket that repeats overdue ones.
    fn set_slowdown(&self, _factor: u32) {}

    /// Sends any other datagram. Never blocks, and may lose it.
    fn send_once(&self, to: SocketAddr, datagram: &[u8]);

    /// Keeps the cores of the machine's ranks busy for this `time` from now and no longer, so that pings meet the delays that
    /// spikes will.
    fn keep_cores_busy(&self, _time: Duration) {}

    /// Takes a datagram that has arrived, if there is one, and gives the number of bytes that it filled.
    fn try_receive(&self, buffer: &mut [u8]) -> Option<usize>;

    /// Waits until a datagram may have arrived. Dropping the future must lose nothing.
    fn readable(&self) -> impl Future<Output = ()>;
}

/// A machine that runs alone has no socket.
impl<S: HintSocket> HintSocket for Option<S> {
    fn send(&self, to: SocketAddr, hint: Hint, key: &HintKey) {
        self.iter().for_each(|socket| socket.send(to, hint, key));
    }

    fn set_slowdown(&self, factor: u32) {
        self.iter().for_each(|socket| socket.set_slowdown(factor));
    }

    fn send_once(&self, to: SocketAddr, datagram: &[u8]) {
        self.iter().for_each(|socket| socket.send_once(to, datagram));
    }

    fn keep_cores_busy(&self, time: Duration) {
        self.iter().for_each(|socket| socket.keep_cores_busy(time));
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<usize> {
        self.as_ref()?.try_receive(buffer)
    }

    async fn readable(&self) {
        match self {
            Some(socket) => socket.readable().await,
            None => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn hints() -> impl Strategy<Value = Hint> {
        any::<([u64; 5], bool)>().prop_map(|([from, to, number, log_records, heartbeat], hears_you)| Hint {
            from,
            to,
            number,
            log_records,
            heartbeat,
            hears_you,
        })
    }

    proptest! {
        #[test]
        fn only_the_same_secret_reads_a_hint(hint in hints(), secret: [u8; 32], other: [u8; 32]) {
            let datagram = hint.encode(&HintKey::new(&secret));
            prop_assert_eq!(datagram.len(), HINT_BYTES);
            prop_assert_eq!(Hint::decode(&datagram, &HintKey::new(&secret)), Some(hint));
            prop_assert_eq!(Hint::decode(&datagram, &HintKey::new(&other)), None);
        }

        #[test]
        fn a_changed_cut_or_lengthened_hint_is_refused(
            hint in hints(),
            bit in 0..8 * HINT_BYTES,
            length in 0..2 * HINT_BYTES,
        ) {
            let key = HintKey::new(&[7; 32]);
            let (mut changed, mut resized) = (hint.encode(&key), hint.encode(&key));
            changed[bit / 8] ^= 1 << (bit % 8);
            resized.resize(length, 0);
            prop_assert_eq!(Hint::decode(&changed, &key), None);
            prop_assert_eq!(Hint::decode(&resized, &key).is_some(), length == HINT_BYTES);
        }

        #[test]
        fn noise_is_refused(noise in prop::collection::vec(any::<u8>(), 0..2 * HINT_BYTES)) {
            prop_assert_eq!(Hint::decode(&noise, &HintKey::new(&[7; 32])), None);
        }
    }
}
