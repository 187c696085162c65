//! The leader's side of a measurement: who pings whom, and for how long.

use std::collections::BTreeMap;
use std::iter::zip;
use std::time::Duration;

use ranvier_model::Step;
use ranvier_plan::{DelayHistogram, Delays};
use tokio::time::Instant;

use super::pinger::LEASE;
use super::{MeasuredDelays, Peer};

/// Each machine pings so many others, and is pinged by as many.
const PEERS: usize = 4;
/// The time between two rounds of requests. In a large run it is the second for each machine, but stays within the lease.
const ROUND: [Duration; 2] = [Duration::from_millis(25), Duration::from_micros(200)];
/// The first round starts the pings and the second fetches the first reports, so no measurement has fewer than this.
const LEAST_ROUNDS: u32 = 2;
/// A network on which a message takes less than this in the mean is quiet, and plans for it need no measured delays.
const QUIET_MEAN: Duration = Duration::from_micros(250);
/// It counts as quiet only once each machine has had a part in so many pings, or its time is up. A machine that loses one datagram
/// in seven is then missed by about one launch in a million.
const LEAST_QUIET_PINGS: f64 = 88.0;
/// The least and the most time for which a network is measured while it seems quiet, and the same for any other. Machines take
/// turns at being late every 20 s or so, and a longer look would tell little more.
const QUIET: [Duration; 2] = [Duration::ZERO, Duration::from_millis(500)];
const NOISY: [Duration; 2] = [Duration::from_millis(200), Duration::from_secs(1)];
/// Between those bounds it gets this share of the time that the run may lose to late messages. That is reckoned as the delay
/// of one message in a hundred, once in a usual lookahead between areas. Late messages may have yet to show, so that delay is
/// taken to be no less than [`LEAST_TAIL`].
const SHARE_OF_WAITING: f64 = 0.005;
const USUAL_LOOKAHEAD: f64 = 20.0;
const LEAST_TAIL: Duration = Duration::from_millis(2);
/// It also gets this share of the time of a save, since the plan for a large state is dear to correct.
const SHARE_OF_A_SAVE: f64 = 0.025;

/// What depends on the plan.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stakes {
    /// How many steps are to be taken.
    pub steps: Step,
    /// How long a save is expected to take.
    pub save: Duration,
}

pub(crate) struct Measurement {
    pub(super) machines: Vec<Peer>,
    stakes: Stakes,
    began: Instant,
    rounds: u32,
    next_round: Instant,
    /// The latest of each machine, by its id.
    reports: BTreeMap<u64, Vec<DelayHistogram>>,
}

impl Measurement {
    pub fn new(machines: Vec<Peer>, stakes: Stakes) -> Self {
        let now = Instant::now();
        Self { machines, stakes, began: now, rounds: 0, next_round: now, reports: BTreeMap::new() }
    }

    pub(super) fn next_due(&self) -> Instant {
        self.next_round
    }

    /// The requests to send now, each with the peers that its receiver is to ping.
    pub(super) fn due_requests(&mut self, now: Instant) -> Vec<(Peer, Vec<Peer>)> {
        if now < self.next_round {
            return Vec::new();
        }
        let count = self.machines.len();
        self.rounds += 1;
        self.next_round = now + (ROUND[1] * count as u32).clamp(ROUND[0], LEASE / 2);
        let request =
            |place| (self.machines[place], peers(place, count).map(|it| self.machines[it]).collect());
        (0..count).map(request).collect()
    }

    pub(super) fn note_report(&mut self, from: u64, histograms: Vec<DelayHistogram>) {
        self.reports.insert(from, histograms);
    }

    /// Whether it has lasted long enough for what is at stake, going by the delays so far.
    pub(super) fn is_over(&self, now: Instant) -> bool {
        if now < self.next_round || self.rounds < LEAST_ROUNDS {
            return false;
        }
        let (all, Stakes { steps, save }) = (self.all_delays(), self.stakes);
        let waiting = all.exceeded_by(0.01).max(LEAST_TAIL).mul_f64(f64::from(steps) / USUAL_LOOKAHEAD);
        let wanted = waiting.mul_f64(SHARE_OF_WAITING) + save.mul_f64(SHARE_OF_A_SAVE);
        if all.is_empty() {
            return now - self.began >= NOISY[0];
        }
        let [least, most] = if all.mean() < QUIET_MEAN { QUIET } else { NOISY };
        // A ping counts as two delays, and has two machines.
        let has_few_pings =
            all.mean() < QUIET_MEAN && all.total() < LEAST_QUIET_PINGS * self.machines.len() as f64;
        now - self.began >= if has_few_pings { most } else { wanted.clamp(least, most) }
    }

    pub(super) fn result(&self) -> MeasuredDelays {
        if self.all_delays().mean() < QUIET_MEAN {
            return MeasuredDelays::new();
        }
        let count = self.machines.len();
        let links = self.machines.iter().enumerate().flat_map(|(place, machine)| {
            let histograms = self.reports.get(&machine.id).into_iter().flatten().cloned();
            zip(peers(place, count).map(move |peer| [place, peer]), histograms)
        });
        let delays = Delays::of_machines(count, &Vec::from_iter(links));
        zip(&self.machines, delays).filter_map(|(machine, delays)| Some((machine.id, delays?))).collect()
    }

    fn all_delays(&self) -> DelayHistogram {
        let mut all = DelayHistogram::default();
        self.reports.values().flatten().for_each(|histogram| all.merge(histogram));
        all
    }
}

/// The places of those that the machine at this `place` of so many pings. Neighbours in that order tend to be neighbours in
/// the network, so it takes near ones and far ones.
fn peers(place: usize, count: usize) -> impl Iterator<Item = usize> {
    let distances: [usize; PEERS] = [1, 2, (count / 5).max(3), (2 * count / 5).max(4)];
    distances
        .into_iter()
        .filter(move |&distance| distance < count)
        .map(move |distance| (place + distance) % count)
}
