//! Who tells whom of the pace.

use std::ops::Range;

use ranvier_plan::Rank;

/// A report takes few hops, and no rank has many to pass on.
const FAN_OUT: usize = 8;

/// The neighbours of `rank`, ascending, in a tree of the ranks of these `machines`. There are none if it is not
/// among them. Each machine's ranks are a tree of their own, and only their first has links to other machines.
pub fn pace_neighbours(machines: &[Range<Rank>], rank: Rank) -> Vec<Rank> {
    let Some(machine) = machines.iter().position(|ranks| ranks.contains(&rank)) else { return Vec::new() };
    let own = &machines[machine];
    let near = adjacent((rank - own.start) as usize, own.len()).map(|place| own.start + place as Rank);
    let far = adjacent(machine, machines.len()).filter(|_| rank == own.start);
    let mut neighbours: Vec<_> = near.chain(far.map(|machine| machines[machine].start)).collect();
    neighbours.sort_unstable();
    neighbours
}

/// The parent and the children of a `place` in a heap of `count`.
fn adjacent(place: usize, count: usize) -> impl Iterator<Item = usize> {
    let parent = place.checked_sub(1).map(|before| before / FAN_OUT);
    parent.into_iter().chain((FAN_OUT * place + 1..count).take(FAN_OUT))
}
