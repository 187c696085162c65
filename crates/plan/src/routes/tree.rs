//! The all-gather among the ranks of one group.

use std::ops::Range;

use crate::{Pattern, Rank};

/// The most ranks that exchange everyone to everyone.
const MOST_ROOTS: usize = 32;
/// The most children that a rank serves.
const FAN_OUT: usize = 16;
/// A head serves this many of its own machine besides. Their way is the longest, and a rank in between may have to wait for a core.
const HEAD_FAN_OUT: usize = 32;

/// Spikes go up to the roots, from each root to every other, and down again. A hub is a tree with one root.
///
/// Where a group has several machines, only one member of each, its head, talks to the others. Members are
/// numbered heads first, and parents before their children.
pub(crate) struct Tree {
    pub members: Vec<Rank>,
    /// How many machines the members are on.
    pub heads: usize,
    pub roots: usize,
    /// Of the members after the roots.
    parents: Vec<usize>,
}

impl Tree {
    /// `ranks` is ascending and not empty, and `hosts` gives every rank's machine.
    pub fn new(ranks: &[Rank], hosts: &[usize], pattern: Pattern) -> Self {
        let machines: Vec<&[Rank]> =
            ranks.chunk_by(|&a, &b| hosts[a as usize] == hosts[b as usize]).collect();
        let is_spread = machines.len() > 1;
        let members: Vec<Rank> =
            if is_spread { machines.iter().map(|ranks| ranks[0]).collect() } else { ranks.to_vec() };
        let top = members.len();
        let is_mesh = pattern == Pattern::Mesh || pattern == Pattern::Auto && is_spread;
        // A mesh of only some would take three hops where a hub takes two.
        let roots = if is_mesh && top <= MOST_ROOTS { top } else { 1 };

        let mut tree = Self { members, heads: machines.len(), roots, parents: Vec::new() };
        tree.hang(top - roots, 0..roots, FAN_OUT);
        for (head, ranks) in machines.iter().enumerate().filter(|_| is_spread) {
            tree.members.extend(&ranks[1..]);
            tree.hang(ranks.len() - 1, head..head + 1, HEAD_FAN_OUT);
        }
        tree
    }

    /// Finds parents for the next `count` members, level by level below `level`.
    fn hang(&mut self, mut count: usize, mut level: Range<usize>, fan_out: usize) {
        while count > 0 {
            let (first, placed) = (self.roots + self.parents.len(), count.min(level.len() * fan_out));
            self.parents.extend(level.cycle().take(placed));
            level = first..first + placed;
            count -= placed;
        }
    }

    pub fn position(&self, rank: Rank) -> Option<usize> {
        self.members.iter().position(|&member| member == rank)
    }

    /// Every child with its parent, in the children's order.
    pub fn branches(&self) -> impl DoubleEndedIterator<Item = (usize, usize)> {
        (self.roots..self.members.len()).zip(self.parents.iter().copied())
    }

    /// The links of `member` that carry anything, if only the first `contributors` members add spikes.
    /// They come in an order in which each `Send` passes on what was received before it.
    pub fn hops(&self, member: usize, contributors: usize) -> Vec<Hop> {
        let children = self.branches().filter(|&(_, parent)| parent == member).map(|(child, _)| child);
        let children: Vec<usize> = children.collect();
        let above: Vec<usize> = match member.checked_sub(self.roots) {
            Some(below_roots) => vec![self.parents[below_roots]],
            None => (0..self.roots).filter(|&root| root != member).collect(),
        };
        let receive = |&from: &usize| Hop::Receive(self.members[from]);
        let send = |&to: &usize| Hop::Send(self.members[to]);
        let has_news = |&&other: &&usize| other < contributors || member >= self.roots;

        let mut hops: Vec<Hop> =
            children.iter().filter(|&&child| child < contributors).map(receive).collect();
        hops.extend(above.iter().filter(|_| member < contributors).map(send));
        hops.extend(above.iter().filter(has_news).map(receive));
        hops.extend(children.iter().map(send));
        hops
    }
}

/// One link of one member.
pub(crate) enum Hop {
    Receive(Rank),
    /// Everything so far, except what came from that rank.
    Send(Rank),
}
