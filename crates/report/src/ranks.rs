//! Where each rank's time went. A rank's number means something only within an epoch.

use std::cmp::Reverse;

use ranvier_epoch::Timing;
use serde::Serialize;

use crate::epochs::Stint;
use crate::rounded;

const MOST_EPOCHS: usize = 6;
const MOST_BARS: usize = 1024;

#[derive(Serialize)]
pub struct Ranks {
    epoch: u64,
    ranks: u32,
    /// Whether the epoch simulated more than any other.
    longest: bool,
    /// Of updating, delivering, exchanging, waiting and committing, over all ranks.
    mean_s: [f64; 5],
    /// If there are too many ranks, a bar is the busiest of a few neighbours.
    bars: Vec<Bar>,
    /// The last bar of each machine, with its host.
    machines: Vec<(usize, String)>,
}

#[derive(Serialize)]
struct Bar {
    rank: usize,
    phases_s: [f64; 5],
}

impl Ranks {
    /// For the epochs that simulated most, in their order.
    pub fn of_longest(stints: &[Stint]) -> Vec<Self> {
        let mut stints: Vec<_> = stints.iter().filter(|stint| !stint.commits.is_empty()).collect();
        stints.sort_by_key(|stint| Reverse(stint.end() - stint.term.start));
        let longest = stints.iter().take(MOST_EPOCHS).enumerate();
        let mut all: Vec<_> = longest.map(|(place, stint)| Self::of(stint, place == 0)).collect();
        all.sort_by_key(|ranks| ranks.epoch);
        all
    }

    fn of(Stint { term, commits, .. }: &Stint, longest: bool) -> Self {
        let ranks = term.ranks();
        let mut times_s = vec![[0.0; 5]; ranks as usize];
        for Timing { update_us, deliver_us, exchange_us, wait_us, commit_us, .. } in
            commits.iter().map(Timing::of)
        {
            for (phase, by_rank) in
                [update_us, deliver_us, exchange_us, wait_us, commit_us].into_iter().enumerate()
            {
                times_s.iter_mut().zip(by_rank).for_each(|(sums, us)| sums[phase] += us as f64 / 1e6);
            }
        }

        let ranks_a_bar = times_s.len().div_ceil(MOST_BARS).max(1);
        let busy_s = |&rank: &usize| times_s[rank][0] + times_s[rank][1];
        let busiest = (0..times_s.len()).step_by(ranks_a_bar).filter_map(|first| {
            (first..times_s.len()).take(ranks_a_bar).max_by(|a, b| busy_s(a).total_cmp(&busy_s(b)))
        });
        let bars: Vec<_> = busiest.map(|rank| Bar { rank, phases_s: times_s[rank].map(rounded) }).collect();
        let hosts = bars.iter().map(|bar| term.member_with(bar.rank as u32).map(|member| &member.process));
        let hosts: Vec<_> = hosts.flatten().enumerate().collect();
        let machines = hosts.chunk_by(|a, b| a.1.id == b.1.id).filter_map(<[_]>::last);
        let mean_s = |phase: usize| times_s.iter().map(|sums| sums[phase]).sum::<f64>() / f64::from(ranks);
        Self {
            epoch: term.number,
            ranks,
            longest,
            mean_s: std::array::from_fn(mean_s),
            machines: machines.map(|(bar, process)| (*bar, process.host.clone())).collect(),
            bars,
        }
    }
}
