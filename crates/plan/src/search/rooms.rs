//! Keeps the bins of a packing in the order of their room, so that a group finds its bin without a look at all of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use itertools::Itertools;
use ordered_float::OrderedFloat;

/// A group is tried in so many bins from the front of each order. With no more bins than this, it is tried in all.
const MOST_TRIES: usize = 32;

/// How much more work a bin can take.
#[derive(Clone, Copy)]
pub(super) struct Room {
    pub spare_s: f64,
    /// The same, if the groups that are on its machines now are to stay.
    pub unreserved_s: f64,
    /// Whether it has several machines.
    pub is_shared: bool,
}

/// A bin's index, after its place in an order: the most room first.
type Entry = (Reverse<OrderedFloat<f64>>, usize);

#[derive(Default)]
pub(super) struct Rooms {
    /// By the index of the bin. One that has been merged into another has none.
    rooms: Vec<Option<Room>>,
    /// The bins of one machine, and those of several.
    by_unreserved: [BTreeSet<Entry>; 2],
    by_spare: BTreeSet<Entry>,
}

impl Rooms {
    /// Notes the `room` of a `bin`, or that the bin is gone.
    pub fn set(&mut self, bin: usize, room: Option<Room>) {
        self.rooms.resize(self.rooms.len().max(bin + 1), None);
        if let Some(old) = std::mem::replace(&mut self.rooms[bin], room) {
            self.by_unreserved[usize::from(old.is_shared)].remove(&entry(old.unreserved_s, bin));
            self.by_spare.remove(&entry(old.spare_s, bin));
        }
        if let Some(new) = room {
            self.by_unreserved[usize::from(new.is_shared)].insert(entry(new.unreserved_s, bin));
            self.by_spare.insert(entry(new.spare_s, bin));
        }
    }

    /// All bins, by their unreserved room.
    pub fn roomiest_first(&self) -> impl Iterator<Item = usize> {
        let [single, shared] = &self.by_unreserved;
        single.iter().merge(shared).map(|&(_, bin)| bin)
    }

    /// The roomiest bin in which a group `fits`. The machines of a split group have the least time to lose, so a bin of one
    /// machine comes before any of several.
    pub fn best_that(&self, fits: impl Fn(usize) -> bool) -> Option<usize> {
        let front =
            |order: &BTreeSet<Entry>| Vec::from_iter(order.iter().take(MOST_TRIES).map(|&(_, bin)| bin));
        let roomiest =
            self.by_unreserved.iter().find_map(|order| front(order).into_iter().find(|&bin| fits(bin)));
        // Further back there may be room that is reserved for cheaper groups, which this one then pushes out.
        let place = |&bin: &usize| self.rooms[bin].map(|it| (it.is_shared, entry(it.unreserved_s, bin)));
        roomiest.or_else(|| front(&self.by_spare).into_iter().filter(|&bin| fits(bin)).min_by_key(place))
    }
}

fn entry(room_s: f64, bin: usize) -> Entry {
    (Reverse(OrderedFloat(room_s)), bin)
}
