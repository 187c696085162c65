//! Ways to cut the line so that all ranks finish a step together.

use super::grouping::Grouping;
use super::{ALIGNMENT, Layout, WORTH_ALIGNING};
use crate::cost::Workload;
use crate::wiring::Wiring;

/// Halvings in the search for the least time that suffices.
const BISECTIONS: u32 = 24;

/// Lays groups on ranks. `powers` says how many usual cores each rank is worth, with 0 for one to be left idle.
pub(crate) struct Cutter<'a> {
    pub wiring: &'a Wiring<'a>,
    pub workload: &'a Workload,
    pub powers: &'a [f64],
}

impl Cutter<'_> {
    /// Gives each rank its share of every population.
    pub fn interleaved(&self) -> Layout {
        let (total, neurons) = (self.powers.iter().sum::<f64>(), self.wiring.network.neuron_count());
        let mut cuts = vec![0];
        let mut so_far = 0.0;
        for power in self.powers {
            so_far += power;
            cuts.push((so_far / total * f64::from(neurons)).round() as u32);
        }
        let everything: Vec<usize> = (0..self.wiring.populations()).collect();
        Layout { groups: vec![everything], cuts, interleaved: true }
    }

    /// Keeps each group within one bin, a run of `bins[i]` ranks, and balances the ranks of each bin.
    /// The dearest group goes first, always to the bin that would then finish soonest.
    pub fn packed(&self, grouping: &Grouping, bins: &[usize]) -> Layout {
        let mut rest = self.powers;
        let bins: Vec<&[f64]> = bins.iter().filter_map(|&ranks| rest.split_off(..ranks)).collect();
        let bin_powers: Vec<f64> = bins.iter().map(|powers| powers.iter().sum()).collect();

        let mut dearest_first: Vec<_> = grouping.iter().map(|group| (self.cost_s(group), group)).collect();
        dearest_first.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut loads_s = vec![0.0; bins.len()];
        let mut contents = vec![Grouping::new(); bins.len()];
        for (cost_s, group) in dearest_first {
            let finish_s = |&bin: &usize| (loads_s[bin] + cost_s) / bin_powers[bin];
            let bin = (0..bins.len()).min_by(|a, b| finish_s(a).total_cmp(&finish_s(b))).unwrap_or(0);
            loads_s[bin] += cost_s;
            contents[bin].push(group.clone());
        }

        let mut layout = Layout { groups: Vec::new(), cuts: vec![0], interleaved: false };
        for (mut groups, powers) in contents.into_iter().zip(bins) {
            groups.sort_unstable();
            let start = layout.cuts[layout.cuts.len() - 1];
            layout.cuts.extend(self.balance(&groups.concat(), powers).iter().map(|end| start + end));
            layout.groups.append(&mut groups);
        }
        layout.fuse_groups_within_ranks(self.wiring.network)
    }

    fn cost_s(&self, populations: &[usize]) -> f64 {
        let whole = |&population: &usize| self.workload.cost_s(population, self.wiring.size(population));
        populations.iter().map(whole).sum()
    }

    /// Where each rank's share of `line` ends.
    fn balance(&self, line: &[usize], powers: &[f64]) -> Vec<u32> {
        let length: u32 = line.iter().map(|&population| self.wiring.size(population)).sum();
        if length == 0 {
            return vec![0; powers.len()];
        }
        let suffices = |time_s| self.fill(line, powers, time_s).last() == Some(&length);
        let mut enough_s = self.cost_s(line) / powers.iter().sum::<f64>();
        while !suffices(enough_s) {
            enough_s *= 2.0;
        }
        let mut too_little_s = enough_s / 2.0;
        for _ in 0..BISECTIONS {
            let middle_s = (too_little_s + enough_s) / 2.0;
            *(if suffices(middle_s) { &mut enough_s } else { &mut too_little_s }) = middle_s;
        }
        let mut ends = self.fill(line, powers, enough_s);
        self.align(line, &mut ends);
        ends
    }

    /// Gives each rank in turn as much as it can compute in `time_s`.
    fn fill(&self, line: &[usize], powers: &[f64], time_s: f64) -> Vec<u32> {
        let mut rest = line.iter().map(|&population| (population, self.wiring.size(population))).peekable();
        let mut end = 0;
        let ends = powers.iter().map(|power| {
            let mut room_s = power * time_s;
            while let Some((population, left)) = rest.peek_mut() {
                let taken = self.workload.neurons_within(*population, room_s).min(*left);
                end += taken;
                *left -= taken;
                if *left > 0 {
                    break;
                }
                room_s -= self.workload.cost_s(*population, taken);
                rest.next();
            }
            end
        });
        ends.collect()
    }

    /// Moves each cut between two large shares to a near multiple of the alignment in its population.
    fn align(&self, line: &[usize], ends: &mut [u32]) {
        let mut sizes = line.iter().map(|&population| self.wiring.size(population));
        let (mut population, mut start) = (0..0, 0);
        for rank in 1..ends.len() {
            let cut = ends[rank - 1];
            if (cut - start).min(ends[rank] - cut) >= WORTH_ALIGNING {
                while population.end <= cut
                    && let Some(size) = sizes.next()
                {
                    population = population.end..population.end + size;
                }
                let offset = (cut - population.start + ALIGNMENT / 2) / ALIGNMENT * ALIGNMENT;
                ends[rank - 1] = (population.start + offset).min(population.end);
            }
            start = ends[rank - 1];
        }
    }
}
