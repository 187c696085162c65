//! Connections that have been accepted, but have proved nothing yet.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::net::IpAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry};
use ranvier_crypto::{Answer, SharedKeyHello};
use ranvier_plan::Rank;

use super::Pollable;
use super::handshake::{Challenge, Credentials, PartialMessage};

/// How many connections may be pending, beyond one for each peer that has yet to call.
const SPARE_CONNECTIONS: usize = 128;

#[derive(Default)]
pub struct PendingHandshakes {
    /// By order of arrival.
    connections: BTreeMap<usize, PendingConnection>,
    arrivals: usize,
}

struct PendingConnection {
    stream: TcpStream,
    host: IpAddr,
    challenge: Challenge,
    hello: PartialMessage<{ size_of::<SharedKeyHello>() }>,
}

impl PendingHandshakes {
    /// Challenges a new connection, while `awaited` peers have yet to call.
    pub fn admit(
        &mut self,
        mut stream: TcpStream,
        host: IpAddr,
        awaited: usize,
        credentials: &Credentials,
        registry: &Registry,
    ) -> io::Result<()> {
        let challenge = credentials.challenge()?;
        stream.write_all(&challenge)?;
        self.arrivals += 1;
        registry.register(&mut stream, Pollable::Pending(self.arrivals).into(), Interest::READABLE)?;
        self.connections.insert(
            self.arrivals,
            PendingConnection { stream, host, challenge, hello: PartialMessage::new() },
        );
        if self.connections.len() > awaited + SPARE_CONNECTIONS {
            self.evict();
        }
        Ok(())
    }

    /// Reads from a connection. One that has proved itself is no longer pending, and is returned with its rank and its handshake.
    pub fn listen(&mut self, arrival: usize, credentials: &Credentials) -> Option<(Rank, Answer, TcpStream)> {
        let connection = self.connections.get_mut(&arrival)?;
        let hello = connection.hello.read(&mut connection.stream).transpose()?;
        let connection = self.connections.remove(&arrival)?;
        let (answer, rank) = credentials.answer(&connection.challenge, &hello.ok()?)?;
        Some((rank, answer, connection.stream))
    }

    /// Drops the oldest connection of the host that has most, so that a flood crowds out only itself.
    /// A true peer that is dropped calls again.
    pub fn evict(&mut self) {
        let mut crowds = HashMap::<IpAddr, usize>::new();
        self.connections.values().for_each(|connection| *crowds.entry(connection.host).or_default() += 1);
        let newest_first = self.connections.iter().rev();
        if let Some((&arrival, _)) = newest_first.max_by_key(|(_, connection)| crowds[&connection.host]) {
            self.connections.remove(&arrival);
        }
    }

    pub fn clear(&mut self) {
        self.connections.clear();
    }
}
