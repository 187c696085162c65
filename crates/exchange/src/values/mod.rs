//! The halo exchange of a coupled network: values of neurons' variables, for the ranks whose synapses read them.
//!
//! When an epoch begins, each rank *subscribes* to exactly the sources that its synapses have, at their owners. From then on
//! a channel is a stream of doubles, which both ends cut into steps, variables and neurons by that subscription:
//!
//! ```text
//!  receiver                                      sender
//!     | ---- the neurons of each variable -------> |
//!     | <--- the values in flight ---------------- |
//!     | <--- the values of each further period --- |
//! ```
//!
//! The values in flight are those of the longest delay, and each receiver needs its own copy. So the sender cuts them into
//! *lots* if they are many, and makes the next lot for a receiver only when it has a receipt for the last.
//!
//! Values are never forwarded, so a rank holds only those that it reads.

mod frame;
mod inlet;
mod outlet;

use std::collections::VecDeque;

use bytes::Bytes;
use ranvier_model::{Network, NeuronId, SourceValues, SourceVariable, Step, VALUE_STEPS_AHEAD};
use ranvier_plan::{Rank, ValueRoute};

use self::frame::{VALUE_CHANNEL, ValueFrame};
use self::inlet::ValueInlet;
use self::outlet::ValueOutlet;
use crate::wire::Violation;

/// The lots that are on their way to all receivers take so much together, unless single steps are larger.
const BYTES_IN_LOTS: usize = 4 << 20;

/// All of one rank's channels for values, in one epoch.
pub struct ValueChannels {
    start: Step,
    variables: Vec<Variable>,
    /// Both ascend by peer.
    inlets: Vec<ValueInlet>,
    outlets: Vec<ValueOutlet>,
    /// See [`Self::requests`].
    requests: u64,
    /// Working space for the values that are read from the engine.
    read: Vec<f64>,
}

/// What the channels need to know of a [`SourceVariable`].
struct Variable {
    /// Those of its population.
    neurons: std::ops::Range<NeuronId>,
    /// The stamp of its oldest values that are in flight at the epoch's start.
    first_step: Step,
}

impl ValueChannels {
    /// For a rank that stands at step `start`, as all its peers do.
    pub fn new(network: &Network, inbound: Vec<ValueRoute>, outbound: Vec<ValueRoute>, start: Step) -> Self {
        let variable = |SourceVariable { population, memory_steps, .. }| Variable {
            neurons: network.populations[population].neurons.clone(),
            first_step: start.saturating_sub(memory_steps),
        };
        Self {
            start,
            variables: network.source_variables().into_iter().map(variable).collect(),
            inlets: inbound.into_iter().map(ValueInlet::new).collect(),
            outlets: outbound.into_iter().map(|route| ValueOutlet::new(route, start)).collect(),
            requests: 0,
            read: Vec::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.inlets.is_empty() && self.outlets.is_empty()
    }

    pub fn has_peer(&self, rank: Rank) -> bool {
        self.inlets.iter().any(|it| it.route.peer == rank)
            || self.outlets.iter().any(|it| it.route.peer == rank)
    }

    /// Tells each sender which of the `sources` it owns. Channels that have none are dropped.
    pub fn subscribe(&mut self, sources: &[Vec<NeuronId>], frames: &mut VecDeque<(Rank, Bytes)>) {
        let mut unclaimed: usize = sources.iter().map(Vec::len).sum();
        for inlet in &mut self.inlets {
            let subscription = inlet.subscribe(sources, &self.variables);
            unclaimed -= subscription.iter().map(|(_, neurons)| neurons.len()).sum::<usize>();
            frames.extend(frame::of_subscription(subscription).map(|frame| (inlet.route.peer, frame)));
        }
        assert_eq!(unclaimed, 0, "the plan has a route from the owner of each source");
        self.inlets.retain(ValueInlet::has_sources);
    }

    /// Takes in a `frame` if it belongs to these channels, and says whether it does.
    #[inline]
    pub fn handle(
        &mut self,
        from: Rank,
        frame: &[u8],
        replies: &mut VecDeque<(Rank, Bytes)>,
    ) -> Result<bool, Violation> {
        let Some(frame) = ValueFrame::read(frame)? else { return Ok(false) };
        let unknown = |_| Violation::UnknownChannel(VALUE_CHANNEL);
        match frame {
            ValueFrame::Subscription { piece, is_last } => {
                let place = self.outlets.binary_search_by_key(&from, |it| it.route.peer).map_err(unknown)?;
                self.outlets[place].handle(piece, is_last, &self.variables)?;
                self.requests += u64::from(is_last);
                if self.outlets[place].is_unwanted() {
                    self.outlets.remove(place);
                }
            }
            ValueFrame::Values { position, values } => {
                let place = self.inlets.binary_search_by_key(&from, |it| it.route.peer).map_err(unknown)?;
                self.inlets[place].handle(position, values)?;
            }
            ValueFrame::EndOfLot => {
                self.inlets.binary_search_by_key(&from, |it| it.route.peer).map_err(unknown)?;
                replies.push_back((from, frame::receipt()));
            }
            ValueFrame::Receipt => {
                let place = self.outlets.binary_search_by_key(&from, |it| it.route.peer).map_err(unknown)?;
                self.outlets[place].handle_receipt()?;
                self.requests += 1;
            }
        }
        Ok(true)
    }

    /// Has each subscriber's values `through` a step `read`, and closes the frames that are due. Gives their size.
    pub fn publish(
        &mut self,
        through: Step,
        mut read: impl FnMut(usize, Step, &[NeuronId], &mut Vec<f64>),
        frames: &mut VecDeque<(Rank, Bytes)>,
    ) -> usize {
        let lot_bytes = BYTES_IN_LOTS / self.outlets.len().max(1);
        let publish =
            |outlet: &mut ValueOutlet| outlet.publish(through, lot_bytes, &mut read, &mut self.read, frames);
        self.outlets.iter_mut().map(publish).sum()
    }

    /// Hands out what has arrived, as far as an engine that has taken `step` has room for it.
    pub fn take(&mut self, step: Step, mut receive: impl FnMut(&SourceValues)) {
        let end = step.saturating_add(VALUE_STEPS_AHEAD);
        self.inlets.iter_mut().for_each(|inlet| inlet.take_before(end, &mut receive));
    }

    /// For each channel that can hold the rank up, the last step that it allows, and its peer. An engine overwrites the values
    /// in flight as it goes, so it may not set out before every subscriber's have been read.
    pub fn horizons(&self) -> impl Iterator<Item = (Step, Rank)> {
        let unserved = self.outlets.iter().filter(|outlet| !outlet.has_published(self.start));
        let inlets = self.inlets.iter().map(|inlet| (inlet.horizon().max(self.start), inlet.route.peer));
        unserved.map(|outlet| (self.start, outlet.route.peer)).chain(inlets)
    }

    /// How many subscriptions and receipts have come.
    pub fn requests(&self) -> u64 {
        self.requests
    }

    /// Those of all outlets.
    pub fn periods(&self) -> impl Iterator<Item = Step> {
        self.outlets.iter().map(|outlet| outlet.route.period)
    }
}
