//! Shares the neurons among machines that cannot all hold as many as they could compute.
//!
//! The lines of all groups are laid end to end, in one row. Each machine in turn takes the longest stretch that it can
//! both hold, and compute in a given time. If the row can be cut so that it fits at all, enough time finds such a cut.

use std::ops::{Range, RangeInclusive};

use super::bisection::shortest;
use crate::Rank;
use crate::forecast::Forecaster;
use crate::placement::{Layout, Segment};

/// Asking the memory takes long, so the time is found only to within this factor...
const PRECISION: f64 = 1.05;
/// ...and the end of a stretch to within one part in this many of its length.
const PARTS_OF_A_STRETCH: u32 = 256;

pub(super) struct Filler<'a> {
    forecaster: &'a Forecaster<'a>,
    /// Whether a machine can hold what it has in a layout.
    holds: &'a dyn Fn(Layout, usize) -> bool,
    /// Where each group's line begins in the row, and last the row's end.
    borders: Vec<u32>,
}

impl<'a> Filler<'a> {
    pub fn new(forecaster: &'a Forecaster<'a>, holds: &'a dyn Fn(Layout, usize) -> bool) -> Self {
        let ends = forecaster.lines.iter().scan(0, |end, line| {
            *end += line.whole().end;
            Some(*end)
        });
        Self { forecaster, holds, borders: [0].into_iter().chain(ends).collect() }
    }

    /// The layout with the shortest step. If it `employs_all`, a neuron is kept back for each machine.
    pub fn quickest(&self, employs_all: bool) -> Option<Layout> {
        self.fill(f64::INFINITY, employs_all)?;
        let power: f64 = (0..self.forecaster.machines.len()).map(|it| self.forecaster.power(it)).sum();
        let even_s = self.work_s(0..self.row_end()) / power;
        Some(shortest(even_s, f64::INFINITY, PRECISION, |step_s| self.fill(step_s, employs_all))?.1)
    }

    /// `None` if neurons are left over.
    fn fill(&self, step_s: f64, employs_all: bool) -> Option<Layout> {
        let Forecaster { machines, ranks, .. } = self.forecaster;
        let (mut segments, mut start) = (Vec::new(), 0);
        for (machine, own_ranks) in ranks.iter().enumerate() {
            let later = (machines.len() - 1 - machine) as u32;
            let latest = self.row_end().saturating_sub(if employs_all { later } else { 0 });
            let affordable = self.end_within(start..self.row_end(), step_s * self.forecaster.power(machine));
            let mut end = affordable.min(latest).max(start.saturating_add(1)).min(self.row_end());
            let holds = |end: u32| {
                // A layout needs an owner for every neuron.
                let rest = self.segments(end..self.row_end(), own_ranks.end);
                let all = segments.iter().cloned().chain(self.among_ranks(machine, start..end)).chain(rest);
                (self.holds)(self.layout(all.collect()), machine)
            };
            if later == 0 && !(end == self.row_end() && holds(end)) {
                return None;
            } else if later > 0 && end > start {
                end = last_that_holds(
                    start..=end,
                    (self.row_end() / machines.len() as u32).saturating_mul(2),
                    holds,
                );
            }
            segments.extend(self.among_ranks(machine, start..end));
            start = end;
        }
        Some(self.layout(segments))
    }

    /// Gives the ranks of a `machine` about the same work.
    fn among_ranks(&self, machine: usize, mut stretch: Range<u32>) -> Vec<Segment> {
        let (ranks, mut segments) = (self.forecaster.ranks[machine].clone(), Vec::new());
        for rank in ranks.clone() {
            let end = match ranks.end - rank {
                1 => stretch.end,
                left => self.end_within(stretch.clone(), self.work_s(stretch.clone()) / f64::from(left)),
            };
            segments.extend(self.segments(stretch.start..end, rank));
            stretch.start = end;
        }
        segments
    }

    fn row_end(&self) -> u32 {
        self.borders[self.borders.len() - 1]
    }

    /// The groups in a `stretch` of the row, each with that span of its line.
    fn spans(&self, stretch: Range<u32>) -> impl Iterator<Item = (usize, Range<u32>)> {
        let spans = self.borders.windows(2).map(move |line| {
            let place = |in_row: u32| in_row.clamp(line[0], line[1]) - line[0];
            place(stretch.start)..place(stretch.end)
        });
        spans.enumerate().filter(|(_, span)| !span.is_empty())
    }

    fn segments(&self, stretch: Range<u32>, rank: Rank) -> impl Iterator<Item = Segment> {
        self.spans(stretch).map(move |(group, span)| Segment { group, span, rank })
    }

    fn layout(&self, segments: Vec<Segment>) -> Layout {
        Layout::new(self.forecaster.groups.to_vec(), segments)
    }

    fn work_s(&self, stretch: Range<u32>) -> f64 {
        self.spans(stretch).map(|(group, span)| self.forecaster.work_s(group, &span)).sum()
    }

    /// Where the longest beginning of a `stretch` ends that takes at most `room_s`.
    fn end_within(&self, stretch: Range<u32>, mut room_s: f64) -> u32 {
        for (group, span) in self.spans(stretch.clone()) {
            let work_s = self.forecaster.work_s(group, &span);
            if work_s > room_s {
                return self.borders[group] + self.forecaster.end_within(group, &span, room_s);
            }
            room_s -= work_s;
        }
        stretch.end
    }
}

/// About the last of some `ends` for which something `holds`, as it does for the first. Asking about a long stretch takes long,
/// so it begins with one of the `likely` length, and doubles that.
fn last_that_holds(ends: RangeInclusive<u32>, likely: u32, holds: impl Fn(u32) -> bool) -> u32 {
    let (first, last) = ends.into_inner();
    let mut ends = first..last.min(first.saturating_add(likely.max(1)));
    while holds(ends.end) {
        if ends.end == last {
            return last;
        }
        ends = ends.end..last.min(ends.end.saturating_add(ends.end - first));
    }
    while ends.end - ends.start > ((ends.start - first) / PARTS_OF_A_STRETCH).max(1) {
        let middle = ends.start.midpoint(ends.end);
        *(if holds(middle) { &mut ends.start } else { &mut ends.end }) = middle;
    }
    ends.start
}
