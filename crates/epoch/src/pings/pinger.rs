//! One machine's pings to its peers, and the one-way delays that follow from their pongs.

use std::time::Duration;

use ranvier_plan::DelayHistogram;
use tokio::time::Instant;

use super::Peer;

/// About as often as ranks in lock step send batches.
const PING_INTERVAL: Duration = Duration::from_millis(4);
/// It stops pinging when the leader's requests have been missing for so long. The leader renews them well within that.
pub(super) const LEASE: Duration = Duration::from_millis(400);
/// Bounds the memory, whatever requests come.
const MOST_PINGS: usize = 2000;
/// A ping counts as lost once it has had no answer for so long, or a later one has had one. That is taken for a delay of this
/// length, which is about what TCP loses with a packet.
const UNANSWERED: Duration = Duration::from_millis(50);

pub(super) struct Pinger {
    /// The id of the leader that has asked for it.
    pub leader: u64,
    began: Instant,
    next_ping: Instant,
    lease_end: Instant,
    links: Vec<Link>,
}

struct Link {
    peer: Peer,
    /// By their numbers.
    pings: Vec<Ping>,
}

struct Ping {
    sent: Instant,
    /// When it arrived by the peer's clock, and when the pong came back.
    answer: Option<(u64, Instant)>,
}

impl Pinger {
    pub fn new(leader: u64, peers: Vec<Peer>, now: Instant) -> Self {
        let links = peers.into_iter().map(|peer| Link { peer, pings: Vec::new() }).collect();
        Self { leader, began: now, next_ping: now, lease_end: now, links }
    }

    /// The leader still wants pings.
    pub fn renew(&mut self, now: Instant) {
        self.lease_end = now + LEASE;
    }

    pub fn next_due(&self) -> Option<Instant> {
        let has_room = self.links.first().is_some_and(|link| link.pings.len() < MOST_PINGS);
        Some(self.next_ping).filter(|&next| next < self.lease_end && has_room)
    }

    /// The pings to send now, each with its number.
    pub fn due_pings(&mut self, now: Instant) -> Vec<(Peer, u32)> {
        if self.next_due().is_none_or(|due| now < due) {
            return Vec::new();
        }
        self.next_ping = now + PING_INTERVAL;
        let ping = |link: &mut Link| {
            link.pings.push(Ping { sent: now, answer: None });
            (link.peer, link.pings.len() as u32 - 1)
        };
        self.links.iter_mut().map(ping).collect()
    }

    pub fn note_pong(&mut self, from: u64, number: u32, clock_us: u64, now: Instant) {
        let link = self.links.iter_mut().find(|link| link.peer.id == from);
        if let Some(ping) = link.and_then(|link| link.pings.get_mut(number as usize)) {
            ping.answer.get_or_insert((clock_us, now));
        }
    }

    /// The delays so far on each link. A link without any pong has none, since a firewall may stop datagrams and not spikes.
    pub fn histograms(&self, now: Instant) -> Vec<DelayHistogram> {
        self.links.iter().map(|link| self.histogram(link, now)).collect()
    }

    fn histogram(&self, link: &Link, now: Instant) -> DelayHistogram {
        // The two clocks differ by an unknown offset. As in NTP, the quickest round trip is taken to have had equal halves.
        let answered = link.pings.iter().filter_map(|ping| {
            let (clock_us, back) = ping.answer?;
            let way_there_s = clock_us as f64 / 1e6 - (ping.sent - self.began).as_secs_f64();
            Some((back - ping.sent, way_there_s))
        });
        let mut histogram = DelayHistogram::default();
        let Some((quickest, its_way_s)) = answered.clone().min_by_key(|it| it.0) else { return histogram };
        let offset_s = its_way_s - quickest.as_secs_f64() / 2.0;
        for (round_trip, way_there_s) in answered {
            let there =
                Duration::from_secs_f64((way_there_s - offset_s).clamp(0.0, round_trip.as_secs_f64()));
            histogram.add(there);
            histogram.add(round_trip.saturating_sub(there));
        }
        let last_answered = link.pings.iter().rfind(|ping| ping.answer.is_some()).map(|ping| ping.sent);
        let is_lost = |ping: &&Ping| {
            ping.answer.is_none()
                && (Some(ping.sent) < last_answered || now - ping.sent >= quickest + UNANSWERED)
        };
        link.pings.iter().filter(is_lost).for_each(|_| histogram.add(UNANSWERED));
        histogram
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_way_is_timed_although_the_clocks_differ_and_a_silent_peer_tells_nothing() {
        let [answering, silent] = [1, 2].map(|id| Peer { id, address: ([127, 0, 0, 1], 1).into() });
        let (began, ms) = (Instant::now(), Duration::from_millis);
        let mut pinger = Pinger::new(9, vec![answering, silent], began);
        let mut expected = DelayHistogram::default();
        for (nth, ways_ms) in (0..).zip([Some([1, 1]), Some([20, 1]), None, Some([3, 7])]) {
            let now = began + ms(100 * nth);
            pinger.renew(now);
            assert_eq!(pinger.due_pings(now), [(answering, nth as u32), (silent, nth as u32)]);
            assert_eq!(pinger.due_pings(now), []);
            let Some([there_ms, back_ms]) = ways_ms else {
                expected.add(UNANSWERED);
                continue;
            };
            let clock_us = 1000 * (777_000 + 100 * nth + there_ms);
            pinger.note_pong(1, nth as u32, clock_us, now + ms(there_ms + back_ms));
            pinger.note_pong(1, nth as u32, clock_us, now + ms(90));
            [there_ms, back_ms].into_iter().for_each(|way_ms| expected.add(ms(way_ms)));
        }
        assert_eq!(pinger.histograms(began + ms(500)), [expected, DelayHistogram::default()]);
    }

    #[test]
    fn it_stops_when_the_requests_do() {
        let began = Instant::now();
        let mut pinger = Pinger::new(9, vec![Peer { id: 1, address: ([127, 0, 0, 1], 1).into() }], began);
        pinger.renew(began);
        let pings = std::iter::from_fn(|| pinger.next_due().map(|due| pinger.due_pings(due))).take(10_000);
        assert_eq!(pings.count() as u128, LEASE.as_millis() / PING_INTERVAL.as_millis());
    }
}
