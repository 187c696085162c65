//! Cuts the groups of a bin among its ranks, so that all finish a step together.
//!
//! Each rank keeps what it has, up to its quota. What is left over goes to the ranks with room, and first to those
//! that own its neighbours. With nothing to keep, that is a plain cut of the lines from one end to the other.

use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;

use super::bisection::shortest;
use crate::forecast::{Bin, Forecaster};
use crate::placement::{Segment, of_group};
use crate::{Machine, Rank};

/// A rank within this share of its quota neither gives nor takes, which keeps crumbs from being moved.
const SLACK: f64 = 0.02;
/// A rank gives a small part of a group up if this share of its work goes on looking up spikes, or if it has little else.
/// So a group that was split while it was hot comes together again.
const SLIVER: f64 = 0.25;
/// A measured speed is uncertain. Too much work for a slow machine holds up all others, and too little costs only its own
/// share. So its speed is multiplied by this power of itself, and half the usual counts as 0.47.
const CAUTION: f64 = 0.08;
/// A bin is cut afresh when it has this many times as many segments as a fresh cut would give it.
const MOST_FRAGMENTATION: usize = 3;

/// Which ranks of a machine take part in a cut, counted from its first.
type RankChoice = fn(&Machine) -> Range<Rank>;
const ALL_RANKS: RankChoice = |machine| 0..machine.ranks;

/// A rank's part of a bin.
#[derive(Clone)]
struct RankLoad {
    rank: Rank,
    power: f64,
    segments: Vec<Segment>,
    /// Their work, while it is being filled.
    load_s: f64,
}

pub(crate) struct Cutter<'a>(pub &'a Forecaster<'a>);

impl Cutter<'_> {
    /// Moves few of the segments that are `held` now, and none to make a step shorter than `enough_s`.
    pub fn refine(&self, bin: &Bin, held: &[Segment], enough_s: f64) -> Vec<Segment> {
        self.refine_among(bin, ALL_RANKS, held, enough_s)
    }

    /// The same among the `chosen` ranks.
    pub fn refine_among(
        &self,
        bin: &Bin,
        chosen: RankChoice,
        held: &[Segment],
        enough_s: f64,
    ) -> Vec<Segment> {
        if bin.groups.iter().any(|&group| self.0.lines[group].is_interleaved) {
            return self.cut_afresh_among(bin, chosen, held);
        }
        let segments = self.cut(bin, chosen, &bin.groups, held, enough_s);
        let ranks: usize = bin.machines.iter().map(|&machine| chosen(&self.0.machines[machine]).len()).sum();
        if segments.len() > MOST_FRAGMENTATION * (ranks + bin.groups.len()) {
            self.cut_afresh_among(bin, chosen, held)
        } else {
            segments
        }
    }

    /// Gives each rank one stretch of the lines. The groups stay in the order of their owners, so that borders only shift.
    pub fn cut_afresh(&self, bin: &Bin, held: &[Segment]) -> Vec<Segment> {
        self.cut_afresh_among(bin, ALL_RANKS, held)
    }

    fn cut_afresh_among(&self, bin: &Bin, chosen: RankChoice, held: &[Segment]) -> Vec<Segment> {
        let middle_owner = |group: usize| {
            let own = of_group(held, group);
            own.get(own.len() / 2).map(|segment| segment.rank)
        };
        let mut groups = bin.groups.clone();
        groups.sort_by_key(|&group| (middle_owner(group), group));
        self.cut(bin, chosen, &groups, &[], 0.0)
    }

    /// Finds the shortest step from `enough_s` on in which the ranks can do all the work.
    fn cut(
        &self,
        bin: &Bin,
        chosen: RankChoice,
        groups: &[usize],
        held: &[Segment],
        enough_s: f64,
    ) -> Vec<Segment> {
        // With fewer neurons than ranks, each machine still gets some.
        let neurons: usize = groups.iter().map(|&group| self.0.lines[group].whole().len()).sum();
        let most_ranks = (neurons / bin.machines.len()).max(1);
        let caution = if self.0.costs.corrections.is_empty() { 0.0 } else { CAUTION };
        let shares = bin.machines.iter().flat_map(|&machine| {
            let (first, own) = (self.0.ranks[machine].start, chosen(&self.0.machines[machine]));
            let ranks = first + own.start..first + own.end;
            let margin = self.0.machines[machine].speed.min(1.0).powf(caution);
            let power = margin * self.0.power(machine) / ranks.len() as f64;
            ranks.take(most_ranks).map(move |rank| RankLoad {
                rank,
                power,
                segments: Vec::new(),
                load_s: 0.0,
            })
        });
        let mut shares: Vec<_> = shares.collect();
        for segment in groups.iter().flat_map(|&group| of_group(held, group)) {
            if let Ok(owner) = shares.binary_search_by_key(&segment.rank, |share| share.rank) {
                shares[owner].segments.push(segment.clone());
            }
        }
        let work_s: f64 =
            groups.iter().map(|&group| self.0.work_s(group, &self.0.lines[group].whole())).sum();
        let even_s = work_s / shares.iter().map(|share| share.power).sum::<f64>();
        // Any error ends up at the last rank, so the more ranks there are, the smaller it must be.
        let precision = 1.0 + (SLACK / 4.0).min(0.25 / shares.len() as f64);
        let (step_s, mut shares) = shortest(even_s.max(enough_s), f64::INFINITY, precision, |step_s| {
            self.fill(groups, shares.clone(), step_s)
        })
        .expect("any work can be done in enough time");
        self.employ_all(&mut shares, step_s);
        shares.into_iter().flat_map(|share| share.segments).collect()
    }

    /// Gives each rank what it can compute in `step_s`, if nothing is left then.
    fn fill(&self, groups: &[usize], mut shares: Vec<RankLoad>, step_s: f64) -> Option<Vec<RankLoad>> {
        shares.iter_mut().for_each(|share| self.shed(share, step_s * share.power));
        let has_kept = shares.iter().any(|share| !share.segments.is_empty());
        let unowned = self.unowned(groups, &shares);
        let room_s = |share: &RankLoad| step_s * share.power - share.load_s;
        let has_room = |share: &RankLoad| room_s(share) > SLACK * step_s * share.power;
        let mut takers: VecDeque<usize> =
            (0..shares.len()).filter(|&taker| has_room(&shares[taker])).collect();
        for (group, mut span) in unowned {
            while !span.is_empty() {
                let is_neighbour = |it: &Segment| it.group == group && it.span.end == span.start;
                let first_with = |is_wanted: &dyn Fn(&Segment) -> bool| {
                    takers.iter().position(|&taker| shares[taker].segments.iter().any(is_wanted))
                };
                let roomiest =
                    || (0..takers.len()).rev().max_by_key(|&nth| room_s(&shares[takers[nth]]).to_bits());
                let preferred = has_kept.then(|| {
                    first_with(&is_neighbour)
                        .or_else(|| first_with(&|it| it.group == group))
                        .or_else(roomiest)
                });
                let taker = takers.remove(preferred.flatten().unwrap_or(0))?;
                let share = &mut shares[taker];
                let neighbour = has_kept.then(|| share.segments.extract_if(.., |it| is_neighbour(it)).next());
                let neighbour = neighbour.flatten().inspect(|it| share.load_s -= self.work_s(it));
                let start = neighbour.map_or(span.start, |neighbour| neighbour.span.start);
                span.start = self.0.end_within(group, &(start..span.end), room_s(share)).max(span.start);
                if span.start > start {
                    self.give(share, Segment { group, span: start..span.start, rank: share.rank });
                }
                if span.is_empty() && has_room(share) {
                    takers.push_front(taker);
                }
            }
        }
        Some(shares)
    }

    fn work_s(&self, segment: &Segment) -> f64 {
        self.0.work_s(segment.group, &segment.span)
    }

    fn give(&self, share: &mut RankLoad, segment: Segment) {
        share.load_s += self.work_s(&segment);
        share.segments.push(segment);
    }

    /// Gives up what is beyond the quota, the cheapest segments first, so that fragments do not pile up.
    fn shed(&self, share: &mut RankLoad, quota_s: f64) {
        let mut priced = Vec::from_iter(share.segments.drain(..).map(|it| (self.work_s(&it), it)));
        let has_cooled = priced.iter().map(|it| it.0).sum::<f64>() < quota_s / 3.0;
        priced.retain(|(work_s, Segment { group, span, .. })| {
            let is_small_part = *span != self.0.lines[*group].whole() && *work_s < quota_s / 3.0;
            !(is_small_part
                && (has_cooled || self.0.work_s(*group, &(span.start..span.start + 1)) > SLIVER * work_s))
        });
        priced.sort_by(|a, b| b.0.total_cmp(&a.0));
        for (work_s, mut segment) in priced {
            if share.load_s + work_s <= (1.0 + SLACK) * quota_s {
                self.give(share, segment);
                continue;
            }
            let room_s = quota_s - share.load_s;
            segment.span.end = self.0.end_within(segment.group, &segment.span, room_s);
            if room_s > SLACK * quota_s && !segment.span.is_empty() {
                self.give(share, segment);
            }
            return;
        }
    }

    /// The spans of `groups` that are in no share, in order.
    fn unowned(&self, groups: &[usize], shares: &[RankLoad]) -> Vec<(usize, Range<u32>)> {
        let mut kept: Vec<_> = shares.iter().flat_map(|share| share.segments.clone()).collect();
        kept.sort_unstable_by_key(|segment| (segment.group, segment.span.start));
        let gaps = groups.iter().flat_map(|&group| {
            let spans = || of_group(&kept, group).iter().map(|segment| &segment.span);
            let starts = [0].into_iter().chain(spans().map(|span| span.end));
            let ends = spans().map(|span| span.start).chain([self.0.lines[group].whole().end]);
            starts.zip(ends).map(move |(start, end)| (group, start..end))
        });
        gaps.filter(|(_, span)| !span.is_empty()).collect()
    }

    /// Cuts between tiles, and rounding, can leave the last ranks with nothing. Each gets up to half of the longest
    /// segment, as far as it can compute that in `step_s`, so that every rank has neurons if there are enough.
    fn employ_all(&self, shares: &mut [RankLoad], step_s: f64) {
        let lengths = |(owner, share): (usize, &RankLoad)| {
            Vec::from_iter(
                share.segments.iter().enumerate().map(|(nth, it)| (it.span.len() as u32, owner, nth)),
            )
        };
        let mut longest: BinaryHeap<_> = shares.iter().enumerate().flat_map(lengths).collect();
        for idle in 0..shares.len() {
            if shares[idle].segments.is_empty()
                && let Some((length @ 2.., owner, nth)) = longest.pop()
            {
                let Segment { group, span, .. } = shares[owner].segments[nth].clone();
                let half = span.end - length / 2..span.end;
                let affordable = self.0.end_within(group, &half, step_s * shares[idle].power) - half.start;
                let middle = span.end - affordable.max(1);
                shares[owner].segments[nth].span.end = middle;
                shares[idle].segments.push(Segment {
                    group,
                    span: middle..span.end,
                    rank: shares[idle].rank,
                });
                longest.extend([(middle - span.start, owner, nth), (span.end - middle, idle, 0)]);
            }
        }
    }
}
