//! Puts groups that are joined by short delays on the same machine.
//!
//! The other searches even out the work, and take any two whole groups to be equally well apart. But machines wait for each other
//! by the shortest delays between them. So this swaps whole groups to shorten the list of short delays that cross machines, by simulated
//! annealing, and gives no rank more work or state than the fullest already has. See `journal/partitioning-by-delays.md`.

use std::iter::zip;

use fastrand::Rng;

use super::RunForecaster;
use crate::Rank;
use crate::forecast::greatest;
use crate::placement::{Layout, Segment};

/// A tie between two groups weighs the inverse of its lookahead to this power, since the shortest set the pace.
const STEEPNESS: i32 = 3;
/// So many swaps are tried for each group that lies on one rank, but no more than the second number in all.
const TRIES: [usize; 2] = [500, 500_000];
/// The first temperature, as a share of the heaviest tie.
const TEMPERATURE: f64 = 0.15;
/// A rank may get this many times the load of the fullest.
const SLACK: f64 = 1.01;
/// A layout is changed only if the ties between its machines lose this share of the weight of all ties.
const LEAST_GAIN: f64 = 0.05;

/// Groups that lie on one rank, and what the ranks have to bear.
struct Partition<'a> {
    /// The machine of each rank.
    hosts: &'a [usize],
    /// By group: its rank, unless it is cut.
    owners: Vec<Option<Rank>>,
    /// By group: the other whole groups that it is tied to, each with the weight of that tie.
    ties: Vec<Vec<(usize, f64)>>,
    /// By rank: its whole groups.
    members: Vec<Vec<usize>>,
    /// By group: its work in each phase, and then its state.
    loads: Vec<Vec<f64>>,
    /// By rank: how much more of each of those it may take.
    rooms: Vec<Vec<f64>>,
}

impl RunForecaster<'_> {
    /// A first `layout` with its whole groups partitioned by their delays, if that gains anything.
    pub(super) fn partitioned(&self, layout: &Layout) -> Option<Layout> {
        if !self.held.is_empty() || !self.is_played() || layout.working_machine_count(self.mean.machines) < 2
        {
            return None;
        }
        let segments = Vec::from_iter(layout.segments());
        let owners = self.partition(&segments).annealed()?;
        let moved = |it: Segment| Segment { rank: owners[it.group].unwrap_or(it.rank), ..it };
        Some(self.layout(segments.into_iter().map(moved).collect()))
    }

    fn partition(&self, segments: &[Segment]) -> Partition<'_> {
        let (mean, ranks) = (&self.mean, self.mean.hosts.len());
        let (mut owners, mut members) = (vec![None; mean.groups.len()], vec![Vec::new(); ranks]);
        let (mut loads, mut borne) =
            (vec![Vec::new(); owners.len()], vec![vec![0.0; self.phases.len() + 1]; ranks]);
        for &Segment { group, ref span, rank } in segments {
            let state_bytes =
                mean.lines[group].pieces(span.clone()).map(|it| self.burdens.of(it).state_bytes).sum();
            let load =
                Vec::from_iter(self.phases.iter().map(|it| it.1.work_s(group, span)).chain([state_bytes]));
            zip(&mut borne[rank as usize], &load).for_each(|(sum, it)| *sum += it);
            if *span == mean.lines[group].whole() {
                (owners[group], loads[group]) = (Some(rank), load);
                members[rank as usize].push(group);
            }
        }
        let slowness = |rank: usize| mean.time_s(rank as Rank, 1.0);
        let fullest = Vec::from_iter(
            (0..=self.phases.len())
                .map(|nth| greatest((0..ranks).map(|rank| borne[rank][nth] * slowness(rank)))),
        );
        let room = |rank: usize| {
            zip(&fullest, &borne[rank]).map(|(most, own)| SLACK * most / slowness(rank) - own).collect()
        };

        let group_of = mean.graph.group_of(mean.groups.iter().map(|it| &it.populations));
        let mut lookaheads = Vec::from_iter(
            mean.graph
                .edges
                .iter()
                .map(|edge| (group_of[edge.source], group_of[edge.target], edge.lookahead)),
        );
        lookaheads
            .retain(|&(source, target, _)| source != target && owners[source].and(owners[target]).is_some());
        lookaheads.sort_unstable();
        lookaheads.dedup_by_key(|it| (it.0, it.1));
        let mut ties = vec![Vec::new(); owners.len()];
        for (source, target, lookahead) in lookaheads {
            let weight = f64::from(lookahead).powi(-STEEPNESS);
            ties[source].push((target, weight));
            ties[target].push((source, weight));
        }
        Partition { hosts: &mean.hosts, owners, ties, members, loads, rooms: (0..ranks).map(room).collect() }
    }
}

impl Partition<'_> {
    /// The owners of the groups afterwards. `None` if too little is gained.
    fn annealed(mut self) -> Option<Vec<Option<Rank>>> {
        let tied = Vec::from_iter((0..self.ties.len()).filter(|&group| !self.ties[group].is_empty()));
        let heaviest = greatest(self.ties.iter().flatten().map(|it| it.1));
        let (tries, mut rng, mut gained) = ((TRIES[0] * tied.len()).min(TRIES[1]), Rng::with_seed(0), 0.0);
        for left in (0..tries).rev() {
            // A group goes to the rank of one that it is tied to, and any group of that rank takes its place.
            let group = tied[rng.usize(..tied.len())];
            let (neighbour, _) = self.ties[group][rng.usize(..self.ties[group].len())];
            let members = &self.members[self.rank_of(neighbour)];
            let other = members[rng.usize(..members.len())];
            let temperature = TEMPERATURE * heaviest * left as f64 / tries as f64;
            if self.may_swap(group, other)
                && let gain = self.gain(group, other)
                && gain > temperature * (1.0 - rng.f64()).ln()
            {
                self.swap(group, other);
                gained += gain;
            }
        }
        // Each tie is listed at both of its ends.
        let all = self.ties.iter().flatten().map(|it| it.1).sum::<f64>() / 2.0;
        (gained > LEAST_GAIN * all).then_some(self.owners)
    }

    fn rank_of(&self, group: usize) -> usize {
        self.owners[group].expect("only whole groups are tied") as usize
    }

    fn host_of(&self, group: usize) -> usize {
        self.hosts[self.rank_of(group)]
    }

    fn may_swap(&self, a: usize, b: usize) -> bool {
        let rooms = zip(&self.rooms[self.rank_of(a)], &self.rooms[self.rank_of(b)]);
        self.host_of(a) != self.host_of(b)
            && zip(zip(&self.loads[a], &self.loads[b]), rooms)
                .all(|((of_a, of_b), (at_a, at_b))| of_b - of_a <= *at_a && of_a - of_b <= *at_b)
    }

    /// By how much less the ties between machines would weigh after a swap.
    fn gain(&self, a: usize, b: usize) -> f64 {
        let of_one = |group: usize, other: usize| {
            let (from, to) = (self.host_of(group), self.host_of(other));
            let sign = |host| f64::from(i8::from(host == to) - i8::from(host == from));
            let ties = self.ties[group].iter().filter(|it| it.0 != other);
            ties.map(|&(neighbour, weight)| sign(self.host_of(neighbour)) * weight).sum::<f64>()
        };
        of_one(a, b) + of_one(b, a)
    }

    fn swap(&mut self, a: usize, b: usize) {
        for (leaving, coming) in [(a, b), (b, a)] {
            let rank = self.rank_of(leaving);
            self.members[rank].iter_mut().filter(|it| **it == leaving).for_each(|it| *it = coming);
            let changes = zip(&self.loads[leaving], &self.loads[coming]);
            zip(&mut self.rooms[rank], changes).for_each(|(room, (freed, taken))| *room += freed - taken);
        }
        self.owners.swap(a, b);
    }
}
