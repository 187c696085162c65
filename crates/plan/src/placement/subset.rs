//! Some of a plan's machines, numbered as if there were no others.

use super::{Layout, Segment};
use crate::machine::rank_ranges;
use crate::{Machine, Rank};

/// A search that is given only these machines leaves the others without neurons.
pub(crate) struct Subset {
    pub machines: Vec<Machine>,
    /// The number of each of their ranks among those of all machines.
    ranks: Vec<Rank>,
}

impl Subset {
    /// Those of `all` machines that have these `places`, in this order.
    pub fn new(all: &[Machine], places: &[usize]) -> Self {
        let ranges = rank_ranges(all);
        Self {
            machines: places.iter().map(|&place| all[place]).collect(),
            ranks: places.iter().flat_map(|&place| ranges[place].clone()).collect(),
        }
    }

    /// Those of the `segments` that its machines own, with its own numbers for their ranks.
    pub fn narrowed(&self, segments: &[Segment]) -> Vec<Segment> {
        let numbers = std::collections::BTreeMap::from_iter(self.ranks.iter().copied().zip(0..));
        segments
            .iter()
            .filter_map(|it| Some(Segment { rank: *numbers.get(&it.rank)?, ..it.clone() }))
            .collect()
    }

    /// A `layout` for its machines, with the ranks numbered among those of all machines.
    pub fn widened(&self, layout: &Layout) -> Layout {
        let segments = layout.segments().map(|it| Segment { rank: self.ranks[it.rank as usize], ..it });
        Layout::new(layout.groups.clone(), segments.collect())
    }
}
