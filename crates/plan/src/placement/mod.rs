//! Which rank owns which neurons.
//!
//! The populations form groups, which stay the same from plan to plan. Each group's neurons lie on a line, and
//! a rank owns some segments of some lines:
//!
//! ```text
//! group 0   |--------- V1/E ---------|-- V1/I --|      group 1   |--- V2/E ---|- V2/I -|
//! owners    |  rank 0  |  rank 1  | 3 |  rank 2 |      owners    |       rank 3        |
//! ```

pub(crate) mod grouping;
mod line;
mod ownership;
mod subset;

use std::collections::BTreeSet;
use std::ops::Range;

use serde::{Deserialize, Serialize};

pub(crate) use self::line::{ALIGNMENT, Line};
pub(crate) use self::ownership::Ownership;
pub(crate) use self::subset::Subset;
use crate::machine::hosts;
use crate::{Machine, Rank};

/// Populations that belong together, because short delays or many synapses join them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Group {
    /// In their order on the line.
    pub populations: Vec<usize>,
    /// If set, a segment of the line stands for the same fraction of every population.
    pub is_interleaved: bool,
}

/// Some of a group's line, and its owner.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Segment {
    pub group: usize,
    pub span: Range<u32>,
    pub rank: Rank,
}

/// The groups, and the owners of their lines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Layout {
    pub groups: Vec<Group>,
    /// For each group, where each segment ends and who owns it.
    cuts: Vec<Vec<(u32, Rank)>>,
}

impl Layout {
    /// The `segments` must cover each line once.
    pub fn new(groups: Vec<Group>, mut segments: Vec<Segment>) -> Self {
        segments.sort_unstable_by_key(|segment| (segment.group, segment.span.start));
        let mut cuts = vec![Vec::new(); groups.len()];
        for Segment { group, span, rank } in segments {
            cuts[group].pop_if(|&mut (_, owner)| owner == rank);
            cuts[group].push((span.end, rank));
        }
        Self { groups, cuts }
    }

    /// Group after group, and along each line.
    pub fn segments(&self) -> impl Iterator<Item = Segment> {
        self.cuts.iter().enumerate().flat_map(|(group, cuts)| {
            let starts = [0].into_iter().chain(cuts.iter().map(|&(end, _)| end));
            starts.zip(cuts).map(move |(start, &(end, rank))| Segment { group, span: start..end, rank })
        })
    }

    /// For each machine, whether it has any segment.
    pub fn working_machines(&self, machines: &[Machine]) -> Vec<bool> {
        let (hosts, mut is_working) = (hosts(machines), vec![false; machines.len()]);
        self.segments().for_each(|segment| is_working[hosts[segment.rank as usize]] = true);
        is_working
    }

    /// How many machines have some of a `group`. `hosts` has the machine of each rank.
    pub fn machine_count(&self, group: usize, hosts: &[usize]) -> usize {
        BTreeSet::from_iter(self.cuts[group].iter().map(|&(_, rank)| hosts[rank as usize])).len()
    }

    pub fn working_machine_count(&self, machines: &[Machine]) -> usize {
        self.working_machines(machines).into_iter().filter(|&works| works).count()
    }
}

/// Those of the sorted `segments` that are of this group.
pub(crate) fn of_group(segments: &[Segment], group: usize) -> &[Segment] {
    &segments
        [segments.partition_point(|it| it.group < group)..segments.partition_point(|it| it.group <= group)]
}

/// The parts that two lists of ranges have in common, each with the index of its range in either list.
/// Both lists are ascending, and neither overlaps itself.
pub(crate) fn overlaps(
    first: impl IntoIterator<Item = Range<u64>>,
    second: impl IntoIterator<Item = Range<u64>>,
) -> Vec<(Range<u64>, [usize; 2])> {
    let (mut first, mut second) =
        (first.into_iter().enumerate().peekable(), second.into_iter().enumerate().peekable());
    let mut common = Vec::new();
    while let (Some((in_first, a)), Some((in_second, b))) = (first.peek(), second.peek()) {
        let both = a.start.max(b.start)..a.end.min(b.end);
        common.extend((!both.is_empty()).then_some((both, [*in_first, *in_second])));
        if a.end <= b.end {
            first.next()
        } else {
            second.next()
        };
    }
    common
}
