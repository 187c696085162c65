//! What a window cost, as commits record it.

use ranvier_plan::Rank;
use serde::{Deserialize, Serialize};

use crate::PhaseTimes;

/// Times are by rank, in microseconds, and mean what they do in [`PhaseTimes`]. Counts are over all ranks.
/// The ranks of a machine that stood by have zeros, or nothing if no working machine comes after it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the fields are those of `PhaseTimes`")]
pub struct Timing {
    /// When the window was committed, by the leader's wall clock.
    pub unix_ms: u64,
    /// Empty except in an epoch's first window. One that spans several epochs has each rank's longest build.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub build_us: Vec<u64>,
    pub update_us: Vec<u64>,
    pub deliver_us: Vec<u64>,
    pub exchange_us: Vec<u64>,
    pub wait_us: Vec<u64>,
    pub commit_us: Vec<u64>,
    /// Empty if no rank stored any synapses.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub storing_us: Vec<u64>,
    pub queued_us: Vec<u64>,
    /// Of the rank that took longest.
    pub checkpoint_us: u64,
    /// A rank, a peer that it waited for, and for how long.
    pub awaited_us: Vec<(Rank, Rank, u64)>,
    /// A rank, the place of a machine that held it up, and for how long.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub held_up_us: Vec<(Rank, usize, u64)>,
    /// A rank, a higher one on another machine, and the round trip between them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub round_trips_us: Vec<(Rank, Rank, u64)>,
    pub synaptic_events: u64,
    pub synaptic_events_by_rank: Vec<u64>,
    pub messages: u64,
    pub synapses: u64,
    /// Of the largest rank.
    pub peak_rss_bytes: u64,
}

impl Timing {
    /// Reads a commit's timing. What cannot be read counts as zero, since no result depends on it.
    pub fn of(commit: &ranvier_store::Commit) -> Self {
        Self::deserialize(&commit.timing).unwrap_or_default()
    }

    /// Of consecutive `ranks` from the `first`.
    pub(crate) fn from_phase_times(first: Rank, ranks: &[PhaseTimes]) -> Self {
        let in_us = |time_s: f64| (time_s * 1e6).round() as u64;
        let times = |of: fn(&PhaseTimes) -> f64| ranks.iter().map(of).map(in_us).collect();
        let counts = |of: fn(&PhaseTimes) -> u64| ranks.iter().map(of);
        let by_peer = |of: fn(&PhaseTimes) -> &[(Rank, f64)]| {
            let lists = (first..).zip(ranks.iter().map(of));
            lists.flat_map(move |(rank, list)| list.iter().map(move |&(peer, s)| (rank, peer, in_us(s))))
        };
        let unless_zero = |us: Vec<u64>| if us.iter().any(|&us| us > 0) { us } else { Vec::new() };
        Self {
            unix_ms: 0,
            build_us: unless_zero(times(|it| it.build_s)),
            update_us: times(|it| it.update_s),
            deliver_us: times(|it| it.deliver_s),
            exchange_us: times(|it| it.exchange_s),
            wait_us: times(|it| it.wait_s),
            commit_us: times(|it| it.commit_s),
            storing_us: unless_zero(times(|it| it.storing_s)),
            queued_us: times(|it| it.queued_s),
            checkpoint_us: ranks.iter().map(|it| in_us(it.checkpoint_s)).max().unwrap_or(0),
            awaited_us: by_peer(|it| &it.awaited_s).collect(),
            held_up_us: (first..)
                .zip(ranks)
                .flat_map(|(rank, it)| {
                    it.held_up_s.iter().map(move |&(machine, s)| (rank, machine, in_us(s)))
                })
                .collect(),
            round_trips_us: by_peer(|it| &it.round_trips_s).filter(|(rank, peer, _)| rank < peer).collect(),
            synaptic_events: counts(|it| it.synaptic_events).sum(),
            synaptic_events_by_rank: counts(|it| it.synaptic_events).collect(),
            messages: counts(|it| it.messages).sum(),
            synapses: counts(|it| it.synapses).sum(),
            peak_rss_bytes: counts(|it| it.peak_rss_bytes).max().unwrap_or(0),
        }
    }

    /// Adds the ranks of a later machine, which begin with rank `first`. Those in between stood by, and took no time.
    pub(crate) fn extended(mut self, first: Rank, next: &Self) -> Self {
        self.synapses += next.synapses;
        self.plus(first, next)
    }

    /// Adds the same ranks' `next` window.
    pub(crate) fn followed_by(self, next: &Self) -> Self {
        self.plus(0, next)
    }

    /// Adds what the same ranks have spent on the window in `earlier` epochs, which numbered their peers otherwise.
    pub(crate) fn inheriting(self, earlier: Self) -> Self {
        self.plus(
            0,
            &Self { awaited_us: Vec::new(), held_up_us: Vec::new(), round_trips_us: Vec::new(), ..earlier },
        )
    }

    /// The same without all that is by rank.
    pub(crate) fn only_counts(&self) -> Self {
        Self { synaptic_events: self.synaptic_events, messages: self.messages, ..Self::default() }
    }

    /// Adds some `times` of the rank at this `place` among its own.
    pub(crate) fn with_rank(self, place: Rank, times: &PhaseTimes) -> Self {
        self.plus(place, &Self::from_phase_times(place, std::slice::from_ref(times)))
    }

    /// Adds the times of the ranks from the `first` on.
    fn plus(mut self, first: Rank, next: &Self) -> Self {
        let phases = [
            (&mut self.update_us, &next.update_us),
            (&mut self.deliver_us, &next.deliver_us),
            (&mut self.exchange_us, &next.exchange_us),
            (&mut self.wait_us, &next.wait_us),
            (&mut self.commit_us, &next.commit_us),
            (&mut self.storing_us, &next.storing_us),
            (&mut self.queued_us, &next.queued_us),
            (&mut self.synaptic_events_by_rank, &next.synaptic_events_by_rank),
        ];
        for (times_us, next_us) in phases.into_iter().filter(|(_, next_us)| !next_us.is_empty()) {
            times_us.resize(times_us.len().max(first as usize + next_us.len()), 0);
            times_us[first as usize..].iter_mut().zip(next_us).for_each(|(sum, us)| *sum += us);
        }
        for (rank, &build_us) in (first as usize..).zip(&next.build_us) {
            self.build_us.resize(self.build_us.len().max(rank + 1), 0);
            self.build_us[rank] = self.build_us[rank].max(build_us);
        }
        self.checkpoint_us = self.checkpoint_us.max(next.checkpoint_us);
        self.awaited_us.extend(&next.awaited_us);
        self.held_up_us.extend(&next.held_up_us);
        self.round_trips_us.extend(&next.round_trips_us);
        self.synaptic_events += next.synaptic_events;
        self.messages += next.messages;
        self.peak_rss_bytes = self.peak_rss_bytes.max(next.peak_rss_bytes);
        self
    }

    /// How long the slowest rank took to build.
    pub fn build_s(&self) -> f64 {
        self.build_us.iter().max().map_or(0.0, |&us| us as f64 / 1e6)
    }

    /// How long each rank computed.
    pub fn busy_s(&self) -> Vec<f64> {
        self.update_us.iter().zip(&self.deliver_us).map(|(a, b)| (a + b) as f64 / 1e6).collect()
    }

    /// How long the window took a rank, on average.
    pub fn wall_s(&self) -> f64 {
        let phases = [&self.update_us, &self.deliver_us, &self.exchange_us, &self.wait_us, &self.commit_us];
        phases.into_iter().map(|phase| self.mean_s(phase)).sum()
    }

    /// The mean of one of its phases, over the ranks that took part.
    pub fn mean_s(&self, times_us: &[u64]) -> f64 {
        let working = (0..times_us.len()).filter(|&rank| {
            [&self.update_us, &self.deliver_us, &self.commit_us]
                .iter()
                .any(|phase| phase.get(rank) > Some(&0))
        });
        times_us.iter().sum::<u64>() as f64 / 1e6 / working.count().max(1) as f64
    }
}
