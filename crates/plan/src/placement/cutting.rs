//! Cuts the line of neurons so that all ranks finish a step together.

use std::collections::BinaryHeap;

use super::Layout;
use super::grouping::Grouping;
use crate::cost::Workload;
use crate::wiring::Wiring;

/// Halvings in the search for the least time that suffices.
const BISECTIONS: u32 = 24;

/// Some groups, and the number of consecutive ranks that they share.
pub(crate) struct Bin {
    pub groups: Grouping,
    pub ranks: usize,
}

/// Lays groups on ranks. `powers` says how many usual cores each rank is worth, with 0 for one to be left idle.
pub(crate) struct Cutter<'a> {
    pub wiring: &'a Wiring<'a>,
    pub workload: &'a Workload,
    pub powers: &'a [f64],
}

impl Cutter<'_> {
    /// Gives each rank its share of every population.
    pub fn interleaved(&self) -> Layout {
        let everything: Vec<usize> = (0..self.wiring.populations()).collect();
        Layout { interleaved: true, ..self.by_neurons(vec![everything]) }
    }

    /// Gives each rank its share of the neurons, however busy they are.
    pub fn by_neurons(&self, groups: Grouping) -> Layout {
        let (total, neurons) = (self.powers.iter().sum::<f64>(), self.wiring.network.neuron_count());
        let mut so_far = 0.0;
        let ends = self.powers.iter().map(|power| {
            so_far += power;
            (so_far / total * f64::from(neurons)).round() as u32
        });
        let cuts = [vec![0], employ_all(ends.collect(), self.powers)].concat();
        Layout { groups, cuts, interleaved: false }.fuse_groups_within_ranks(self.wiring.network)
    }

    /// Balances the ranks of each bin. The bins follow each other, and cover all ranks.
    pub fn cut(&self, bins: Vec<Bin>) -> Layout {
        let mut layout = Layout { groups: Vec::new(), cuts: vec![0], interleaved: false };
        for Bin { mut groups, ranks } in bins {
            groups.sort_unstable();
            let first = layout.ranks() as usize;
            let (start, powers) = (layout.cuts[first], &self.powers[first..first + ranks]);
            layout.cuts.extend(self.balance(&groups.concat(), powers).iter().map(|end| start + end));
            layout.groups.append(&mut groups);
        }
        layout.fuse_groups_within_ranks(self.wiring.network)
    }

    /// Where each rank's share of `line` ends.
    fn balance(&self, line: &[usize], powers: &[f64]) -> Vec<u32> {
        let length: u32 = line.iter().map(|&population| self.wiring.size(population)).sum();
        if length == 0 {
            return vec![0; powers.len()];
        }
        let suffices = |time_s| self.fill(line, powers, time_s).last() == Some(&length);
        let work_s: f64 = line.iter().map(|&population| self.workload.whole_s(population)).sum();
        let mut enough_s = work_s / powers.iter().sum::<f64>();
        while !suffices(enough_s) {
            enough_s *= 2.0;
        }
        let mut too_little_s = enough_s / 2.0;
        for _ in 0..BISECTIONS {
            let middle_s = too_little_s.midpoint(enough_s);
            *(if suffices(middle_s) { &mut enough_s } else { &mut too_little_s }) = middle_s;
        }
        employ_all(self.fill(line, powers, enough_s), powers)
    }

    /// Gives each rank in turn as much as it can compute in `time_s`.
    fn fill(&self, line: &[usize], powers: &[f64], time_s: f64) -> Vec<u32> {
        let mut rest = line.iter().map(|&population| (population, 0)).peekable();
        let mut end = 0;
        let ends = powers.iter().map(|power| {
            let mut room_s = power * time_s;
            while let Some((population, next)) = rest.peek_mut() {
                let taken = *next..self.workload.end_within(*population, *next, room_s);
                (end, *next) = (end + taken.len() as u32, taken.end);
                if taken.end < self.wiring.size(*population) {
                    break;
                }
                room_s -= self.workload.cost_s(*population, &taken);
                rest.next();
            }
            end
        });
        ends.collect()
    }
}

/// Cuts between tiles, and rounding, can leave the last ranks with nothing. This halves the longest shares until
/// every rank that may work has neurons, if there are enough.
fn employ_all(ends: Vec<u32>, powers: &[f64]) -> Vec<u32> {
    let starts = [0].into_iter().chain(ends.iter().copied());
    let lengths = starts.zip(&ends).map(|(start, &end)| (end - start, end));
    let mut shares: BinaryHeap<(u32, u32)> = lengths.filter(|&(length, _)| length > 0).collect();
    let workers = powers.iter().filter(|&&power| power > 0.0).count();
    while shares.len() < workers
        && let Some(&(length @ 2.., end)) = shares.peek()
    {
        shares.pop();
        shares.extend([(length / 2, end), (length - length / 2, end - length / 2)]);
    }
    let mut ends: Vec<u32> = shares.into_iter().map(|(_, end)| end).collect();
    ends.sort_unstable();
    let (mut ends, mut end) = (ends.into_iter(), 0);
    let ends = powers.iter().map(|&power| {
        if power > 0.0 {
            end = ends.next().unwrap_or(end);
        }
        end
    });
    ends.collect()
}
