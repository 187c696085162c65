//! Who waited for whom: machines, or ranks if only one machine works. Both are called *parties* here.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;

use ranvier_epoch::{Epoch, Timing};
use ranvier_plan::Rank;
use serde::Serialize;

use crate::labels::{name_of, rounded};

/// The matrix merges neighbours beyond this many rows. The tables never do, so they name the very party.
const MOST_BANDS: usize = 64;
const MOST_TABLE_ROWS: usize = 8;
const MOST_WAITERS: usize = 3;

#[derive(Serialize)]
pub struct Waits {
    epoch: u64,
    /// Whether the epoch simulated more than any other.
    longest: bool,
    by_machine: bool,
    parties: usize,
    /// The part of all ranks' time that was waiting.
    wait_share: f64,
    /// The part of that waiting for which the commits name a peer.
    named_share: f64,
    /// The name and first rank of each row of the matrix. Its columns are the same.
    bands: Vec<AxisLabel>,
    /// A band that waited, the one that it waited for, and the part of its time that this took.
    cells: Vec<(usize, usize, f64)>,
    /// The parties that others waited for longest, in that order.
    awaited: Vec<AwaitedRow>,
    /// How many pairs of machines measured their round trip.
    links: usize,
    /// The median over those pairs.
    median_round_trip_ms: Option<f64>,
    slowest_links: Vec<LinkRow>,
}

type AxisLabel = (String, Rank);

#[derive(Serialize)]
struct AwaitedRow {
    name: String,
    /// The part of all waiting that other parties spent on this one.
    share: f64,
    /// How many parties waited for it.
    waiters: usize,
    /// The names of those that waited longest.
    longest_waiters: Vec<String>,
    /// The part of its own time that it waited. If that is large, it only passes on the delay of another.
    wait_share: f64,
    /// The part of its own time in which other programs had its cores.
    queued_share: f64,
}

#[derive(Serialize)]
struct LinkRow {
    ends: [String; 2],
    mean_ms: f64,
    /// The longest round trip in any one window.
    worst_ms: f64,
}

impl Waits {
    pub fn of(epoch: &Epoch, totals: &WaitTotals, longest: bool) -> Self {
        let (bands, cells) = totals.matrix();
        let mut links = totals.links();
        links.sort_by(|a, b| b.mean_ms.total_cmp(&a.mean_ms));
        Self {
            epoch: epoch.number,
            longest,
            by_machine: totals.by_machine,
            parties: totals.parties.len(),
            wait_share: share(totals.wait_us(), totals.parties.iter().map(|party| party.wall_us).sum()),
            named_share: share(totals.awaited_us.values().sum(), totals.wait_us()),
            bands,
            cells,
            awaited: totals.most_awaited(),
            links: links.len(),
            median_round_trip_ms: links.get(links.len() / 2).map(|link| link.mean_ms),
            slowest_links: links.into_iter().take(MOST_TABLE_ROWS).collect(),
        }
    }
}

/// Sums over an epoch's windows. Parties are known by their index.
pub struct WaitTotals {
    by_machine: bool,
    /// In the order of their ranks, without the machines that stand by.
    parties: Vec<Party>,
    /// By the party that waited, and the one that it waited for.
    awaited_us: BTreeMap<(usize, usize), u64>,
    round_trips: BTreeMap<(usize, usize), RoundTripTotals>,
}

/// A machine or a rank. Its times are summed over its ranks.
#[derive(Default)]
struct Party {
    name: String,
    ranks: Range<Rank>,
    wall_us: u64,
    wait_us: u64,
    queued_us: u64,
}

#[derive(Default)]
struct RoundTripTotals {
    count: u64,
    sum_us: u64,
    worst_us: u64,
}

impl WaitTotals {
    pub fn new(epoch: &Epoch) -> Self {
        let party = |name, ranks| Party { name, ranks, ..Party::default() };
        let by_machine = epoch.workers().count() > 1;
        let parties = if by_machine {
            epoch.workers_with_ranks().map(|(member, ranks)| party(name_of(member, epoch), ranks)).collect()
        } else {
            epoch.working_ranks().map(|rank| party(format!("rank {rank}"), rank..rank + 1)).collect()
        };
        Self { by_machine, parties, awaited_us: BTreeMap::new(), round_trips: BTreeMap::new() }
    }

    pub fn add(&mut self, timing: &Timing) {
        let Timing { update_us, deliver_us, exchange_us, wait_us, commit_us, queued_us, .. } = timing;
        for party in &mut self.parties {
            let sum = |times_us: &Vec<u64>| -> u64 {
                party.ranks.clone().filter_map(|rank| times_us.get(rank as usize)).sum()
            };
            party.wall_us +=
                [update_us, deliver_us, exchange_us, wait_us, commit_us].map(sum).iter().sum::<u64>();
            party.wait_us += sum(wait_us);
            party.queued_us += sum(queued_us);
        }
        for &(rank, peer, time_us) in &timing.awaited_us {
            if let Some(pair) = self.party_of(rank).zip(self.party_of(peer)) {
                *self.awaited_us.entry(pair).or_default() += time_us;
            }
        }
        for &(rank, peer, time_us) in &timing.round_trips_us {
            if let Some(pair) = self.party_of(rank).zip(self.party_of(peer)) {
                let link = self.round_trips.entry(pair).or_default();
                link.count += 1;
                link.sum_us += time_us;
                link.worst_us = link.worst_us.max(time_us);
            }
        }
    }

    fn party_of(&self, rank: Rank) -> Option<usize> {
        let index = self.parties.partition_point(|party| party.ranks.end <= rank);
        self.parties.get(index).is_some_and(|party| party.ranks.contains(&rank)).then_some(index)
    }

    fn wait_us(&self) -> u64 {
        self.parties.iter().map(|party| party.wait_us).sum()
    }

    fn matrix(&self) -> (Vec<AxisLabel>, Vec<(usize, usize, f64)>) {
        let parties_a_band = self.parties.len().div_ceil(MOST_BANDS).max(1);
        let bands: Vec<_> = self.parties.chunks(parties_a_band).collect();
        let mut cells_us = BTreeMap::<_, u64>::new();
        for (&(waiter, awaited), time_us) in &self.awaited_us {
            *cells_us.entry((waiter / parties_a_band, awaited / parties_a_band)).or_default() += time_us;
        }
        let name = |band: &[Party]| match band.len() - 1 {
            0 => band[0].name.clone(),
            more => format!("{} and {more} more", band[0].name),
        };
        let cells = cells_us.into_iter().map(|((row, column), time_us)| {
            (row, column, share(time_us, bands[row].iter().map(|party| party.wall_us).sum()))
        });
        (bands.iter().map(|band| (name(band), band[0].ranks.start)).collect(), cells.collect())
    }

    fn most_awaited(&self) -> Vec<AwaitedRow> {
        let mut waiters_of = BTreeMap::<usize, Vec<(usize, u64)>>::new();
        for (&(waiter, awaited), &time_us) in self.awaited_us.iter().filter(|((a, b), _)| a != b) {
            waiters_of.entry(awaited).or_default().push((waiter, time_us));
        }
        let total_us = |waiters: &[(usize, u64)]| waiters.iter().map(|(_, time_us)| time_us).sum::<u64>();
        let mut all: Vec<_> = waiters_of.into_iter().collect();
        all.sort_by_cached_key(|(_, waiters)| Reverse(total_us(waiters)));
        let row = |(awaited, mut waiters): (usize, Vec<(usize, u64)>)| {
            waiters.sort_by_key(|&(_, time_us)| Reverse(time_us));
            let names = waiters.iter().map(|&(waiter, _)| self.parties[waiter].name.clone());
            let party = &self.parties[awaited];
            AwaitedRow {
                name: party.name.clone(),
                share: share(total_us(&waiters), self.wait_us()),
                waiters: waiters.len(),
                longest_waiters: names.take(MOST_WAITERS).collect(),
                wait_share: share(party.wait_us, party.wall_us),
                queued_share: share(party.queued_us, party.wall_us),
            }
        };
        all.into_iter().take(MOST_TABLE_ROWS).map(row).collect()
    }

    fn links(&self) -> Vec<LinkRow> {
        let link = |(&(one, other), trips): (&(usize, usize), &RoundTripTotals)| LinkRow {
            ends: [one, other].map(|end| self.parties[end].name.clone()),
            mean_ms: rounded(trips.sum_us as f64 / trips.count as f64 / 1e3),
            worst_ms: rounded(trips.worst_us as f64 / 1e3),
        };
        self.round_trips.iter().map(link).collect()
    }
}

fn share(part_us: u64, whole_us: u64) -> f64 {
    rounded(part_us as f64 / whole_us.max(1) as f64)
}
