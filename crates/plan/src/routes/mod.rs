//! One rank's part of the exchange, as a small dataflow.

mod cadence;
mod direct;
mod grouped;
mod scheme;
mod tree;
mod values;

use std::ops::Range;

use ranvier_model::{NeuronId, Step};

pub(crate) use self::cadence::Cadence;
pub(crate) use self::scheme::Scheme;
pub use self::values::ValueRoute;
use crate::{PopulationSet, Rank};

/// Tells apart the channels from one rank to another. Both ends derive the same number.
pub type ChannelId = u32;

/// The channels into and out of one rank.
///
/// A channel carries batches of spikes, each saying "complete through this step". Over all ranks, merges form
/// no cycle, and the lag that periods add along a path is less than the lookahead at its end: no deadlock.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Routes {
    /// No two have the same sender and channel.
    pub inbound: Vec<Inbound>,
    /// No two have the same receiver and channel.
    pub outbound: Vec<Outbound>,
    /// The channels that bring the values of coupled neurons, ascending by sender.
    pub inbound_values: Vec<ValueRoute>,
    /// Those that take this rank's values to others, ascending by receiver.
    pub outbound_values: Vec<ValueRoute>,
}

/// A channel into this rank.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inbound {
    /// The sender.
    pub from: Rank,
    /// Which of the sender's channels to this rank.
    pub channel: ChannelId,
    /// Whose spikes can come: the sender's [`Outbound::populations`].
    pub carries: PopulationSet,
    /// Whose spikes this rank's engine takes from here; the rest is only forwarded. Every remote spike that
    /// it needs is taken from exactly one channel, and none of its own.
    pub take: PopulationSet,
    /// The engine may run this many steps past the channel's progress. `None` if it takes nothing.
    pub lookahead: Option<Step>,
    /// The sender's [`Outbound::neurons`].
    pub neurons: Option<Vec<Range<NeuronId>>>,
    /// How much of the lookahead is due to the distance of those neurons.
    pub slack: Step,
}

/// A channel out of this rank. It is complete through the least progress of what it merges.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outbound {
    /// The receiver.
    pub to: Rank,
    /// Which of this rank's channels to the receiver.
    pub channel: ChannelId,
    /// The first batch goes as soon as it can; later ones when progress reaches or passes a multiple of this.
    pub period: Step,
    /// Whose spikes are sent.
    pub populations: PopulationSet,
    /// If it is set, only the spikes of these ascending ranges are: the rest are too far from the receiver.
    pub neurons: Option<Vec<Range<NeuronId>>>,
    /// Whether it merges this rank's own spikes.
    pub own: bool,
    /// The other things that it merges, as indices into [`Routes::inbound`]. Not empty unless `own` is set.
    pub merges: Vec<usize>,
}

impl Routes {
    /// Whether this rank passes on the spikes of others.
    pub fn forwards(&self) -> bool {
        self.outbound.iter().any(|channel| !channel.merges.is_empty())
    }

    /// What the rank's engine has to know of them, as [`Config::far_sources`](ranvier_engine::Config::far_sources).
    pub fn far_sources(&self) -> Vec<(Range<NeuronId>, Step)> {
        let ranges = self
            .inbound
            .iter()
            .flat_map(|it| it.neurons.iter().flatten().map(|neurons| (neurons.clone(), it.slack)));
        let mut ranges: Vec<_> = ranges.collect();
        ranges.sort_unstable_by_key(|(neurons, _)| neurons.start);
        ranges
    }

    /// The ranks that this one hears from or sends to, ascending.
    pub fn peers(&self) -> Vec<Rank> {
        let senders = self.inbound.iter().map(|channel| channel.from);
        let mut peers: Vec<Rank> = senders.chain(self.outbound.iter().map(|channel| channel.to)).collect();
        peers.extend(self.inbound_values.iter().chain(&self.outbound_values).map(|channel| channel.peer));
        peers.sort_unstable();
        peers.dedup();
        peers
    }
}
