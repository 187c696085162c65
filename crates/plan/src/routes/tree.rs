//! The all-gather among the ranks of one group.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Pattern, Rank};

/// Hops between machines are so dear that one rank serves this many others.
const REMOTE_FAN_OUT: usize = 32;
/// What is left for the same machine, on a rank that also has remote or mesh peers.
const LOCAL_FAN_OUT: usize = 8;

/// The form of all trees in a plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Shape {
    /// Never `Auto`.
    pub pattern: Pattern,
    /// The most roots of a mesh or butterfly, or the most children under a hub.
    pub width: usize,
}

/// Spikes go up to the roots, across among those, and down again. Only one member of each machine, its head,
/// talks to other machines. Members are numbered roots first, and parents before their children.
pub(crate) struct Tree {
    pub members: Vec<Rank>,
    pub roots: usize,
    /// Of the members after the roots.
    parents: Vec<usize>,
    butterfly: bool,
}

impl Tree {
    /// `ranks` is ascending and not empty, and `hosts` gives every rank's machine.
    pub fn new(ranks: &[Rank], hosts: &[usize], shape: Shape) -> Self {
        let machines: Vec<&[Rank]> =
            ranks.chunk_by(|&a, &b| hosts[a as usize] == hosts[b as usize]).collect();
        let spread = machines.len() > 1;
        let members = if spread { machines.iter().map(|ranks| ranks[0]).collect() } else { ranks.to_vec() };
        let heads = members.len();
        let roots = match shape.pattern {
            Pattern::Butterfly => 1 << heads.min(shape.width).ilog2(),
            // A mesh of only some machines would take three hops where a hub takes two.
            Pattern::Mesh if !spread || heads <= shape.width => heads.min(shape.width),
            _ => 1,
        };
        let local_fan_out = if spread || roots > 1 { shape.width.min(LOCAL_FAN_OUT) } else { shape.width };

        let mut tree =
            Self { members, roots, parents: Vec::new(), butterfly: shape.pattern == Pattern::Butterfly };
        tree.hang(heads - roots, 0..roots, if spread { REMOTE_FAN_OUT } else { local_fan_out });
        for (head, ranks) in machines.iter().enumerate().filter(|_| spread) {
            tree.members.extend(&ranks[1..]);
            tree.hang(ranks.len() - 1, head..head + 1, local_fan_out);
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

    /// The rounds in which `root` exchanges with the other roots.
    pub fn rounds(&self, root: usize) -> Vec<Round> {
        if self.butterfly {
            let round = |span| Round { partners: vec![root ^ span], span };
            return (0..self.roots.ilog2()).map(|bit| round(1 << bit)).collect();
        }
        vec![Round { partners: (0..self.roots).filter(|&other| other != root).collect(), span: 1 }]
    }

    /// The links of `member` that carry anything, if only the first `contributors` members add spikes.
    /// They come in an order in which each `Send` passes on what was received before it.
    pub fn hops(&self, member: usize, contributors: usize) -> Vec<Hop> {
        let children: Vec<usize> =
            self.branches().filter(|&(_, parent)| parent == member).map(|(child, _)| child).collect();
        let receive = |&from: &usize| Hop::Receive(self.members[from]);
        let send = |&to: &usize| Hop::Send(self.members[to]);

        let mut hops: Vec<Hop> =
            children.iter().filter(|&&child| child < contributors).map(receive).collect();
        if let Some(below_roots) = member.checked_sub(self.roots) {
            let parent = self.parents[below_roots];
            hops.extend((member < contributors).then(|| send(&parent)));
            hops.push(receive(&parent));
        } else {
            for round in self.rounds(member) {
                let partners = || round.partners.iter();
                hops.extend(partners().filter(|_| round.speaks(member, contributors)).map(send));
                hops.extend(partners().filter(|&&partner| round.speaks(partner, contributors)).map(receive));
            }
        }
        hops.extend(children.iter().map(send));
        hops
    }
}

/// One root's part in one exchange among the roots.
pub(crate) struct Round {
    pub partners: Vec<usize>,
    /// By now each root holds the spikes of an aligned block of this many roots.
    span: usize,
}

impl Round {
    /// Whether `root` has anything to send.
    pub fn speaks(&self, root: usize, contributors: usize) -> bool {
        root - root % self.span < contributors
    }
}

/// One link of one member.
pub(crate) enum Hop {
    Receive(Rank),
    /// Everything so far, except what came from that rank.
    Send(Rank),
}
