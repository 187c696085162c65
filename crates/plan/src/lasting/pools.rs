//! Divides the machines into pools, each of which has about the same work in every phase of a run.
//!
//! Only the machines of one pool are tied by the short delays inside its groups. Groups that are busy at different times
//! need fewer machines together than apart, so wider pools are more even, and narrower ones wait less:
//!
//! ```text
//! hot first    | rank 0 | rank 1 | rank 2 |
//! hot later    | rank 1 | rank 2 | rank 0 |
//! steady                                  | rank 3 | rank 4 |    | rank 5 |
//! ```

use std::collections::BTreeSet;
use std::iter::zip;

use super::RunForecaster;
use crate::forecast::{Bin, greatest};
use crate::search::shortest;

/// No pool gets more than this many times its share of the state. Its machines are not quite even among themselves.
const MOST_STATE: f64 = 1.2;
/// The shortest step for which the groups can be packed is found to within this factor.
const PRECISION: f64 = 1.01;

#[derive(Clone)]
struct Pool {
    bin: Bin,
    ranks: usize,
    power: f64,
    state_bytes: f64,
    /// For each phase: the work of a step, and what each further rank adds to it by looking up all spikes again.
    works_s: Vec<(f64, f64)>,
}

impl RunForecaster<'_> {
    /// Ways of pooling: all machines in one, the pools that there are now, and the best for each of several widths.
    pub(super) fn poolings(&self) -> BTreeSet<Vec<Bin>> {
        let count = self.mean.machines.len();
        let all =
            self.pool(&Bin { machines: (0..count).collect(), groups: (0..self.mean.groups.len()).collect() });
        let mut groups = Vec::from_iter(all.bin.groups.iter().map(|&group| self.of_group(group)));
        groups.sort_by(|a, b| b.peak_s().total_cmp(&a.peak_s()));

        let widths =
            (0..=count.ilog2()).flat_map(|bits| [1 << bits, 3 << bits]).filter(|&width| width < count);
        // Either all phases may take as long as the busiest, or each in proportion to its work, or something between.
        let packings = widths.flat_map(|width| [0.0, 0.5, 1.0].map(|exponent| (width, exponent))).filter_map(
            |(width, exponent)| {
                let shape = Vec::from_iter(all.works_s.iter().map(|it| (it.0 / all.peak_s()).powf(exponent)));
                let even_s = all.peak_s() / all.power;
                let found = shortest(even_s, 4.0 * even_s, PRECISION, |step_s| {
                    self.pack(&groups, width, |pool| {
                        let time =
                            greatest(zip(pool.steps_s(), &shape).map(|(own_s, it)| own_s / (it * step_s)));
                        time.max(pool.state_bytes / pool.power / (MOST_STATE * all.state_bytes / all.power))
                    })
                });
                Some(found?.1)
            },
        );
        let present = self.orphans().is_empty().then(|| self.mean.bins(self.held.iter().cloned()));
        let present = present.map(|bins| bins.iter().map(|bin| self.pool(bin)).collect());
        packings
            .chain(present)
            .chain([vec![all.clone()]])
            .map(|pools| self.with_all_machines(pools))
            .collect()
    }

    /// Each of the `groups` joins the pool that needs the fewest further machines for it, or else begins one. No pool grows
    /// beyond the `width` by that, and none has a `fullness` of more than 1.
    fn pack(&self, groups: &[Pool], width: usize, fullness: impl Fn(&Pool) -> f64) -> Option<Vec<Pool>> {
        let (mut pools, mut used) = (Vec::<Pool>::new(), 0);
        for group in groups {
            let grown = |mut pool: Pool, most: usize| {
                let mut free =
                    (used..self.mean.machines.len()).take(most.saturating_sub(pool.bin.machines.len()));
                let before = pool.bin.machines.len();
                while pool.ranks == 0 || fullness(&pool) > 1.0 {
                    self.add_machine(&mut pool, free.next()?);
                }
                Some((pool.bin.machines.len() - before, pool))
            };
            let own = grown(group.clone(), usize::MAX).map(|(added, pool)| (added, pools.len(), pool));
            let joined = pools.iter().enumerate().filter_map(|(at, pool)| {
                grown(pool.clone().with(group), width).map(|(added, pool)| (added, at, pool))
            });
            // Of equals it takes the narrowest.
            let (added, at, pool) = own.into_iter().chain(joined).min_by_key(|it| (it.0, it.2.ranks))?;
            used += added;
            pools.splice(at..pools.len().min(at + 1), [pool]);
        }
        Some(pools)
    }

    /// Gives each machine that is in no pool to the one that computes longest.
    fn with_all_machines(&self, mut pools: Vec<Pool>) -> Vec<Bin> {
        let used = BTreeSet::from_iter(pools.iter().flat_map(|pool| pool.bin.machines.clone()));
        let time_s =
            |pool: &Pool| zip(pool.steps_s(), &self.phases).map(|(step_s, it)| step_s * it.0).sum::<f64>();
        for machine in (0..self.mean.machines.len()).filter(|machine| !used.contains(machine)) {
            let slowest = pools.iter_mut().max_by(|a, b| time_s(a).total_cmp(&time_s(b)));
            slowest.into_iter().for_each(|pool| self.add_machine(pool, machine));
        }
        let mut bins = Vec::from_iter(pools.into_iter().map(|pool| pool.bin));
        Bin::sort(&mut bins);
        bins
    }

    fn pool(&self, bin: &Bin) -> Pool {
        let groups = bin.groups.iter().map(|&group| self.of_group(group));
        let mut pool = groups.reduce(|pool, group| pool.with(&group)).expect("a bin has a group");
        bin.machines.iter().for_each(|&machine| self.add_machine(&mut pool, machine));
        pool
    }

    /// It has no machines yet.
    fn of_group(&self, group: usize) -> Pool {
        let line = &self.mean.lines[group];
        let middle = line.whole().end / 2;
        let works_s = self
            .phases
            .iter()
            .map(|(_, it)| (it.work_s(group, &line.whole()), it.work_s(group, &(middle..middle + 1))));
        Pool {
            bin: Bin { machines: Vec::new(), groups: vec![group] },
            ranks: 0,
            power: 0.0,
            state_bytes: line.pieces(line.whole()).map(|piece| self.burdens.of(piece).state_bytes).sum(),
            works_s: works_s.collect(),
        }
    }

    fn add_machine(&self, pool: &mut Pool, machine: usize) {
        pool.bin.machines.push(machine);
        pool.ranks += self.mean.ranks[machine].len();
        pool.power += self.mean.power(machine);
    }
}

impl Pool {
    /// With the groups of the `other` too.
    fn with(mut self, other: &Self) -> Self {
        self.bin.groups.extend(&other.bin.groups);
        self.state_bytes += other.state_bytes;
        zip(&mut self.works_s, &other.works_s).for_each(|(sum, it)| *sum = (sum.0 + it.0, sum.1 + it.1));
        self
    }

    fn peak_s(&self) -> f64 {
        greatest(self.works_s.iter().map(|it| it.0))
    }

    /// How long its machines compute in a step of each phase.
    fn steps_s(&self) -> impl Iterator<Item = f64> {
        self.works_s.iter().map(|(work_s, rank_s)| (work_s + rank_s * (self.ranks - 1) as f64) / self.power)
    }
}
