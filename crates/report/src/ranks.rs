//! Where each rank's time went. A rank's number means something only within an epoch.

use ranvier_epoch::{Epoch, Timing};
use serde::Serialize;

use crate::labels::{name_of, rounded};

const MOST_NAMES: usize = 4;
const MOST_BARS: usize = 1024;

#[derive(Serialize)]
pub struct Ranks {
    epoch: u64,
    /// The number of ranks on the machines that computed. No others have a bar, or count in a mean.
    ranks: usize,
    /// Whether the epoch simulated more than any other.
    longest: bool,
    /// The mean time of a rank in updating, delivering, exchanging, waiting and committing.
    mean_s: [f64; 5],
    /// If there are too many ranks, a bar is the busiest of a few neighbours.
    bars: Vec<Bar>,
    /// The last bar of each machine, with its host.
    machines: Vec<(usize, String)>,
    /// How many machines stood by, and the names of the first few.
    standing_by: (usize, Vec<String>),
}

#[derive(Serialize)]
struct Bar {
    rank: usize,
    phases_s: [f64; 5],
}

/// The seconds of each rank in each phase, summed over an epoch's windows.
pub struct RankTotals(Vec<[f64; 5]>);

impl RankTotals {
    pub fn new(epoch: &Epoch) -> Self {
        Self(vec![[0.0; 5]; epoch.ranks() as usize])
    }

    pub fn add(&mut self, timing: &Timing) {
        let Timing { update_us, deliver_us, exchange_us, wait_us, commit_us, .. } = timing;
        for (phase, by_rank) in
            [update_us, deliver_us, exchange_us, wait_us, commit_us].into_iter().enumerate()
        {
            self.0.iter_mut().zip(by_rank).for_each(|(sums, &us)| sums[phase] += us as f64 / 1e6);
        }
    }
}

impl Ranks {
    pub fn of(epoch: &Epoch, RankTotals(times_s): &RankTotals, longest: bool) -> Self {
        let working: Vec<_> = epoch.working_ranks().map(|rank| rank as usize).collect();
        let busy_s = |&rank: &usize| times_s[rank][0] + times_s[rank][1];
        let neighbours = working.chunks(working.len().div_ceil(MOST_BARS).max(1));
        let busiest = neighbours
            .filter_map(|ranks| ranks.iter().copied().max_by(|a, b| busy_s(a).total_cmp(&busy_s(b))));
        let bars: Vec<_> = busiest.map(|rank| Bar { rank, phases_s: times_s[rank].map(rounded) }).collect();
        let hosts = bars.iter().map(|bar| epoch.member_with(bar.rank as u32).map(|member| &member.process));
        let hosts: Vec<_> = hosts.flatten().enumerate().collect();
        let machines = hosts.chunk_by(|a, b| a.1.id == b.1.id).filter_map(<[_]>::last);
        let mean_s =
            |phase: usize| times_s.iter().map(|sums| sums[phase]).sum::<f64>() / working.len() as f64;
        let standing_by = || epoch.members.iter().filter(|member| member.stands_by);
        let first_names = standing_by().take(MOST_NAMES).map(|member| name_of(member, epoch));
        Self {
            epoch: epoch.number,
            ranks: working.len(),
            longest,
            mean_s: std::array::from_fn(mean_s),
            machines: machines.map(|(bar, process)| (*bar, process.host.clone())).collect(),
            standing_by: (standing_by().count(), first_names.collect()),
            bars,
        }
    }
}
