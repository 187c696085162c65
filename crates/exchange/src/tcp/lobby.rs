//! Connections that have been accepted, but have proved nothing yet.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::net::IpAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry};
use ranvier_plan::Rank;

use super::Slot;
use super::handshake::{self, Awaited, Credentials, Hello, Nonce, Proof};

/// Seats beyond one for each peer that has yet to call.
const SPARE_SEATS: usize = 128;

#[derive(Default)]
pub struct Lobby {
    /// By order of arrival.
    visitors: BTreeMap<usize, Visitor>,
    arrivals: usize,
}

struct Visitor {
    stream: TcpStream,
    host: IpAddr,
    challenge: Nonce,
    hello: Awaited<{ size_of::<Hello>() }>,
}

impl Lobby {
    /// Challenges a new connection, while `awaited` peers have yet to call.
    pub fn admit(
        &mut self,
        mut stream: TcpStream,
        host: IpAddr,
        awaited: usize,
        registry: &Registry,
    ) -> io::Result<()> {
        let challenge = handshake::nonce()?;
        stream.write_all(&challenge)?;
        self.arrivals += 1;
        registry.register(&mut stream, Slot::Visitor(self.arrivals).into(), Interest::READABLE)?;
        self.visitors.insert(self.arrivals, Visitor { stream, host, challenge, hello: Awaited::new() });
        if self.visitors.len() > awaited + SPARE_SEATS {
            self.evict();
        }
        Ok(())
    }

    /// Reads from a visitor. One that has proved itself leaves the lobby, with its rank and its welcome.
    pub fn listen(&mut self, arrival: usize, credentials: &Credentials) -> Option<(Rank, Proof, TcpStream)> {
        let visitor = self.visitors.get_mut(&arrival)?;
        let hello = visitor.hello.read(&mut visitor.stream).transpose()?;
        let visitor = self.visitors.remove(&arrival)?;
        let (rank, welcome) = credentials.welcome(&visitor.challenge, &hello.ok()?)?;
        Some((rank, welcome, visitor.stream))
    }

    /// Drops the oldest visitor of the host that has most, so that a flood crowds out only itself.
    /// A true peer that is dropped calls again.
    pub fn evict(&mut self) {
        let mut crowds = HashMap::<IpAddr, usize>::new();
        self.visitors.values().for_each(|visitor| *crowds.entry(visitor.host).or_default() += 1);
        let newest_first = self.visitors.iter().rev();
        if let Some((&arrival, _)) = newest_first.max_by_key(|(_, visitor)| crowds[&visitor.host]) {
            self.visitors.remove(&arrival);
        }
    }

    pub fn clear(&mut self) {
        self.visitors.clear();
    }
}
