//! Layouts for machines whose ranks outnumber their cores.
//!
//! Each rank that has any of a group looks up all spikes that reach the group. So a group with a heavy input is best on as few
//! ranks as keep the cores busy. The *surplus* ranks of its machines get a group with a light input:
//!
//! ```text
//! a machine of 2 cores    | rank 0 | rank 1 | rank 2 | rank 3 | rank 4 | rank 5 |
//!                         |    busy area    |             quiet area            |
//! ```
//!
//! See `journal/many-small-processes.md`.

use std::iter::zip;
use std::ops::Range;

use itertools::Itertools;

use super::cutting::Cutter;
use crate::forecast::{Bin, Forecaster, greatest};
use crate::placement::Segment;
use crate::{Machine, Rank};

/// A group is light if a further rank adds to its work at most this many times what it would add to the lightest's.
const LIGHT: f64 = 1.5;
/// The surplus ranks of a bin get at least this share of its work, so that none is a process in name only.
const LEAST_SHARE: f64 = 0.1;
/// At most so many light groups are shifted to other bins, and so many are tried for each shift.
const MOST_SHIFTS: usize = 8;
const MOST_TRIES: usize = 4;

pub(super) struct Crowding<'a> {
    forecaster: &'a Forecaster<'a>,
    /// What the ranks own now, in order.
    held: &'a [Segment],
}

/// A bin that has been cut into ranks.
struct CutBin {
    bin: Bin,
    segments: Vec<Segment>,
    /// How long its slowest machine computes.
    computing_s: f64,
}

impl<'a> Crowding<'a> {
    /// The work that a surplus rank adds to the lightest group. `None` if there is no such rank, or if all groups are light.
    pub fn least_overhead_s(forecaster: &Forecaster) -> Option<f64> {
        let has_surplus = forecaster.machines.iter().any(|it| it.ranks > it.ranks_at_once());
        let overheads_s = (0..forecaster.groups.len()).map(|group| forecaster.overhead_s(group));
        let (least_s, most_s) = overheads_s.filter(|_| has_surplus).minmax().into_option()?;
        (most_s > LIGHT * least_s).then_some(least_s)
    }

    pub fn new(forecaster: &'a Forecaster<'a>, held: &'a [Segment]) -> Self {
        Self { forecaster, held }
    }

    /// Cuts the `bins` into ranks. For as long as that helps, the slowest takes a light group from a bin of one machine.
    pub fn segments(&self, bins: &[Bin]) -> Vec<Segment> {
        let mut bins = Vec::from_iter(bins.iter().map(|bin| self.cut(bin.clone())));
        for _ in 0..MOST_SHIFTS {
            let Some(slowest) = bins.iter().position_max_by(|a, b| a.computing_s.total_cmp(&b.computing_s))
            else {
                break;
            };
            let Some((giver, after)) = self.best_shift(&bins, slowest) else { break };
            bins.remove(giver.max(slowest));
            bins.remove(giver.min(slowest));
            bins.extend(after);
        }
        bins.into_iter().flat_map(|it| it.segments).collect()
    }

    /// The index of the bin that had best give a group to the `taker`, and what becomes of the two.
    fn best_shift(&self, bins: &[CutBin], taker: usize) -> Option<(usize, Vec<CutBin>)> {
        let CutBin { bin: own, computing_s, .. } = &bins[taker];
        let least_s =
            own.groups.iter().map(|&it| self.forecaster.overhead_s(it)).fold(f64::INFINITY, f64::min);
        let own_s = self.work_s(&own.groups);
        let givers = zip(0.., bins).filter(|(index, it)| *index != taker && it.bin.machines.len() == 1);
        let offers = givers
            .flat_map(|(giver, it)| it.bin.groups.iter().map(move |&group| (giver, group)))
            .filter(|&(_, group)| LIGHT * self.forecaster.overhead_s(group) < least_s)
            .map(|(giver, group)| (self.work_s(&[group]), giver, group))
            .filter(|&(work_s, ..)| work_s >= LEAST_SHARE * (own_s + work_s));
        let mut offers = Vec::from_iter(offers);
        offers.sort_by(|a, b| a.0.total_cmp(&b.0));
        let shifts = offers.into_iter().take(MOST_TRIES).map(|(_, giver, group)| {
            let mut after = vec![own.clone(), bins[giver].bin.clone()];
            after[0].groups.push(group);
            after[1].groups.retain(|&it| it != group);
            // A machine follows its only group.
            if let Some(emptied) = after.pop_if(|it| it.groups.is_empty()) {
                after[0].machines.extend(emptied.machines);
            }
            Bin::sort(&mut after);
            let after = Vec::from_iter(after.into_iter().map(|bin| self.cut(bin)));
            (greatest(after.iter().map(|it| it.computing_s)), giver, after)
        });
        let (_, giver, after) = shifts.filter(|it| it.0 < *computing_s).min_by(|a, b| a.0.total_cmp(&b.0))?;
        Some((giver, after))
    }

    /// Cuts a `bin` evenly or, if that is quicker, with only its light groups on the surplus ranks.
    fn cut(&self, bin: Bin) -> CutBin {
        let forecaster = self.forecaster;
        let even = Cutter(forecaster).refine(&bin, self.held, 0.0);
        let timed = [even].into_iter().chain(self.cut_apart(&bin)).map(|segments| {
            (
                greatest(forecaster.machines_s(&forecaster.segments_s(segments.iter().cloned())).into_iter()),
                segments,
            )
        });
        let (computing_s, segments) =
            timed.min_by(|a, b| a.0.total_cmp(&b.0)).expect("there is the even cut");
        CutBin { bin, segments, computing_s }
    }

    /// `None` unless the `bin` has groups of both kinds, and enough of each for their ranks.
    fn cut_apart(&self, bin: &Bin) -> Option<Vec<Segment>> {
        let forecaster = self.forecaster;
        let least_s = bin.groups.iter().map(|&it| forecaster.overhead_s(it)).fold(f64::INFINITY, f64::min);
        let (light, heavy): (Vec<_>, Vec<_>) =
            bin.groups.iter().partition(|&&group| forecaster.overhead_s(group) <= LIGHT * least_s);
        let part = |groups: Vec<usize>, ranks_of: fn(&Machine) -> Range<Rank>| {
            let ranks = bin.machines.iter().map(|&machine| ranks_of(&forecaster.machines[machine]).len());
            let neurons = groups.iter().map(|&group| forecaster.lines[group].whole().len()).sum::<usize>();
            let is_enough = (1..=neurons / bin.machines.len()).contains(&ranks.max()?);
            let part = Bin { machines: bin.machines.clone(), groups };
            is_enough.then(|| Cutter(forecaster).refine_among(&part, ranks_of, self.held, 0.0))
        };
        if self.work_s(&light) < LEAST_SHARE * self.work_s(&bin.groups) {
            return None;
        }
        Some(
            [part(heavy, |it| 0..it.ranks_at_once())?, part(light, |it| it.ranks_at_once()..it.ranks)?]
                .concat(),
        )
    }

    fn work_s(&self, groups: &[usize]) -> f64 {
        groups.iter().map(|&group| self.forecaster.work_s(group, &self.forecaster.lines[group].whole())).sum()
    }
}
