//! After a link breaks, tries every other machine.
//!
//! A rank has few peers, so its broken links show only a corner of a partition, and the leader would find the
//! rest one epoch at a time.

use std::net::SocketAddr;
use std::time::Duration;

use futures::future::{join_all, select_all};
use ranvier_epoch::{Assignment, RankEvent};
use ranvier_plan::Rank;
use tokio::net::TcpStream;
use tokio::time::timeout;

/// Made at once, so that a lost packet accuses nobody.
const CALLS: usize = 3;
/// Bounds the descriptors in use.
const MOST_MACHINES: usize = 128;

pub struct ReachabilityProbe {
    epoch: u64,
    /// One rank at each other address.
    ranks: Vec<(Rank, SocketAddr)>,
}

impl ReachabilityProbe {
    pub fn of(assignment: &Assignment) -> Self {
        let own_ip = assignment.addresses[assignment.ranks.start as usize].ip();
        let mut ranks: Vec<_> = (0..).zip(assignment.addresses.iter().copied()).collect();
        ranks.retain(|(_, address)| address.ip() != own_ip);
        ranks.dedup_by_key(|(_, address)| address.ip());
        ranks.truncate(MOST_MACHINES);
        Self { epoch: assignment.epoch, ranks }
    }

    pub fn is_called_for(&self, event: &RankEvent) -> bool {
        matches!(event, RankEvent::LinkBroken { epoch, .. } if *epoch == self.epoch)
    }

    /// Names those that give no answer. The kernel answers for a busy rank, and a refusal is an answer too.
    pub async fn run(self, patience: Duration) -> Vec<RankEvent> {
        let epoch = self.epoch;
        let try_one = |(peer, address): (Rank, SocketAddr)| async move {
            let calls = select_all((0..CALLS).map(|_| Box::pin(TcpStream::connect(address))));
            timeout(patience, calls).await.is_err().then_some(RankEvent::LinkBroken { epoch, peer })
        };
        join_all(self.ranks.into_iter().map(try_one)).await.into_iter().flatten().collect()
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpSocket;

    use super::*;

    #[test]
    fn only_silence_counts() {
        crate::local_ranks::worker::runtime().unwrap().block_on(async {
            let sockets = [(); 3].map(|()| TcpSocket::new_v4().unwrap());
            sockets.iter().for_each(|socket| socket.bind(([127, 0, 0, 1], 0).into()).unwrap());
            let ranks: Vec<_> = (0..).zip(sockets.iter().map(|it| it.local_addr().unwrap())).collect();
            let [busy, _refusing, silent] = sockets;
            let _listeners = [busy.listen(16).unwrap(), silent.listen(0).unwrap()];
            // Calls to a full backlog are dropped.
            let _filler = TcpStream::connect(ranks[2].1).await.unwrap();

            let events = ReachabilityProbe { epoch: 7, ranks }.run(Duration::from_secs(1)).await;
            assert!(matches!(events[..], [RankEvent::LinkBroken { epoch: 7, peer: 2 }]));
        });
    }
}
