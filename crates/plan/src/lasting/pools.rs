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

use std::array;
use std::collections::{BTreeSet, BinaryHeap};
use std::iter::zip;
use std::ops::Add;

use ordered_float::OrderedFloat;

use super::RunForecaster;
use crate::forecast::{Bin, greatest};
use crate::phases::MOST_PHASES;
use crate::search::shortest;

/// No pool gets more than this many times its share of the state. Its machines are not quite even among themselves.
const MOST_STATE: f64 = 1.2;
/// The shortest step for which the groups can be packed is found to within this factor.
const PRECISION: f64 = 1.01;
/// A group is tried in at most so many pools. When there are more, the fullest takes no further groups.
const MOST_OPEN_POOLS: usize = 32;

/// All that the time of a pool depends on. The loads of its machines and of its groups add up.
#[derive(Clone, Copy, Default)]
struct Load {
    machines: usize,
    ranks: usize,
    power: f64,
    state_bytes: f64,
    /// For each phase: the work of a step, and what each further rank adds to it by looking up all spikes again.
    works_s: [(f64, f64); MOST_PHASES],
}

struct Pool {
    bin: Bin,
    load: Load,
}

impl RunForecaster<'_> {
    /// Ways of pooling: all machines in one, the pools that there are now, and the best for each of several widths.
    pub(super) fn poolings(&self) -> BTreeSet<Vec<Bin>> {
        let (count, loads) = (
            self.mean.machines.len(),
            Vec::from_iter((0..self.mean.groups.len()).map(|it| self.load_of_group(it))),
        );
        let pool = |bin: Bin| {
            let of_machines = bin.machines.iter().map(|&machine| self.load_of_machine(machine));
            let load = bin
                .groups
                .iter()
                .map(|&group| loads[group])
                .chain(of_machines)
                .fold(Load::default(), Add::add);
            Pool { bin, load }
        };
        let single = pool(Bin { machines: (0..count).collect(), groups: (0..loads.len()).collect() });
        let (all, mut groups) = (single.load, Vec::from_iter(loads.iter().copied().enumerate()));
        groups.sort_by(|a, b| b.1.peak_s().total_cmp(&a.1.peak_s()));

        let widths =
            (0..=count.ilog2()).flat_map(|bits| [1 << bits, 3 << bits]).filter(|&width| width < count);
        // Either all phases may take as long as the busiest, or each in proportion to its work, or something between.
        let exponents = if self.phases.len() > 1 { &[0.0, 0.5, 1.0][..] } else { &[0.0] };
        let choices =
            Vec::from_iter(widths.flat_map(|width| exponents.iter().map(move |&exponent| (width, exponent))));
        let packings = self.map(&choices, |&(width, exponent)| {
            let works_s = all.works_s[..self.phases.len()].iter();
            let shape = Vec::from_iter(works_s.map(|it| (it.0 / all.peak_s()).powf(exponent)));
            let even_s = all.peak_s() / all.power;
            let found = shortest(even_s, 4.0 * even_s, PRECISION, |step_s| {
                self.pack(&groups, width, |load| {
                    let time = greatest(zip(&shape, load.steps_s()).map(|(it, own_s)| own_s / (it * step_s)));
                    time.max(load.state_bytes / load.power / (MOST_STATE * all.state_bytes / all.power))
                })
            });
            Some(self.with_all_machines(found?.1))
        });
        let present = self.orphans().is_empty().then(|| self.mean.bins(self.held.iter().cloned()));
        let present = present.map(|bins| bins.into_iter().map(pool).collect());
        let others = present.into_iter().chain([vec![single]]).map(|pools| self.with_all_machines(pools));
        packings.into_iter().flatten().chain(others).collect()
    }

    /// Each of the `groups` joins the pool that needs the fewest further machines for it, or else begins one. No pool grows
    /// beyond the `width` by that, and none has a `fullness` of more than 1.
    fn pack(
        &self,
        groups: &[(usize, Load)],
        width: usize,
        fullness: impl Fn(&Load) -> f64,
    ) -> Option<Vec<Pool>> {
        let (mut pools, mut open, mut used) = (Vec::<Pool>::new(), Vec::<(usize, f64)>::new(), 0);
        for &(group, own) in groups {
            // Gives how many machines the pool at this place needs beyond those of its load, unless that is more than `most`.
            let grown = |at: usize, mut load: Load, most: usize| {
                let (mut free, before) = ((used..self.mean.machines.len()).take(most), load.machines);
                while load.ranks == 0 || fullness(&load) > 1.0 {
                    load = load + self.load_of_machine(free.next()?);
                }
                Some((load.machines - before, at, load))
            };
            let mut best = grown(pools.len(), own, usize::MAX);
            for &(at, _) in &open {
                let most =
                    width.saturating_sub(pools[at].load.machines).min(best.map_or(usize::MAX, |it| it.0));
                // Of equals it takes the narrowest.
                best = best
                    .into_iter()
                    .chain(grown(at, pools[at].load + own, most))
                    .min_by_key(|it| (it.0, it.2.ranks));
            }
            let (added, at, load) = best?;
            if at == pools.len() {
                pools.push(Pool { bin: Bin::default(), load });
                open.push((at, 0.0));
            }
            pools[at].bin.machines.extend(used..used + added);
            pools[at].bin.groups.push(group);
            (pools[at].load, used) = (load, used + added);
            open.iter_mut().filter(|it| it.0 == at).for_each(|it| it.1 = fullness(&load));
            if open.len() > MOST_OPEN_POOLS {
                open.remove((0..open.len()).max_by_key(|&nth| OrderedFloat(open[nth].1))?);
            }
        }
        Some(pools)
    }

    /// Gives each machine that is in no pool to the one that computes longest.
    fn with_all_machines(&self, mut pools: Vec<Pool>) -> Vec<Bin> {
        let used = BTreeSet::from_iter(pools.iter().flat_map(|pool| pool.bin.machines.clone()));
        let time_s = |pool: &Pool| {
            OrderedFloat(
                zip(&self.phases, pool.load.steps_s()).map(|(it, step_s)| step_s * it.0).sum::<f64>(),
            )
        };
        let mut by_time = BinaryHeap::from_iter(pools.iter().map(time_s).zip(0..pools.len()));
        for machine in (0..self.mean.machines.len()).filter(|machine| !used.contains(machine)) {
            let Some((_, slowest)) = by_time.pop() else { break };
            pools[slowest].bin.machines.push(machine);
            pools[slowest].load = pools[slowest].load + self.load_of_machine(machine);
            by_time.push((time_s(&pools[slowest]), slowest));
        }
        let mut bins = Vec::from_iter(pools.into_iter().map(|pool| pool.bin));
        Bin::sort(&mut bins);
        bins
    }

    fn load_of_group(&self, group: usize) -> Load {
        let line = &self.mean.lines[group];
        let middle = line.whole().end / 2;
        let works_s = |phase: usize| {
            let (_, it) = self.phases.get(phase)?;
            Some((it.work_s(group, &line.whole()), it.work_s(group, &(middle..middle + 1))))
        };
        Load {
            state_bytes: line.pieces(line.whole()).map(|piece| self.burdens.of(piece).state_bytes).sum(),
            works_s: array::from_fn(|phase| works_s(phase).unwrap_or_default()),
            ..Load::default()
        }
    }

    fn load_of_machine(&self, machine: usize) -> Load {
        Load {
            machines: 1,
            ranks: self.mean.ranks[machine].len(),
            power: self.mean.power(machine),
            ..Load::default()
        }
    }
}

impl Load {
    fn peak_s(&self) -> f64 {
        greatest(self.works_s.iter().map(|it| it.0))
    }

    /// How long its machines compute in a step of each phase.
    fn steps_s(&self) -> impl Iterator<Item = f64> {
        self.works_s.iter().map(|(work_s, rank_s)| (work_s + rank_s * (self.ranks - 1) as f64) / self.power)
    }
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        let works_s = |phase: usize| {
            (self.works_s[phase].0 + other.works_s[phase].0, self.works_s[phase].1 + other.works_s[phase].1)
        };
        Self {
            machines: self.machines + other.machines,
            ranks: self.ranks + other.ranks,
            power: self.power + other.power,
            state_bytes: self.state_bytes + other.state_bytes,
            works_s: array::from_fn(works_s),
        }
    }
}
