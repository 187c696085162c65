//! What the simulating thread has of its process, and why it leaves an epoch.

use std::sync::{Arc, Mutex, mpsc};

use ranvier_engine::{BuildError, NeuronFault};
use ranvier_epoch::{Command, DeadEnd, WindowTracker};
use ranvier_model::{ErrorKind, ModelError, Step};
use ranvier_plan::Rank;
use tokio::sync::mpsc::UnboundedSender;

use super::outbox::Outbox;
use super::progress::LinkBroken;
use super::rank_progress::RankProgress;
use super::watchdog::{WatchHandle, Watchdog};
use crate::control::{Message, Setup};

/// What stays the same from one epoch to the next.
pub struct RankContext {
    pub(super) setup: Setup,
    /// That of a later launch, until the rank begins an epoch.
    pub(super) next_setup: Arc<Mutex<Option<Setup>>>,
    pub(super) commands: mpsc::Receiver<Command>,
    pub(super) outbox: Outbox,
    pub(super) messages: UnboundedSender<Message>,
    pub(super) rank_progress: Arc<RankProgress>,
    pub(super) watchdog: Watchdog,
    /// The simulating thread's own.
    pub(super) watch: WatchHandle,
}

impl RankContext {
    /// If nobody listens any more, the rank finds out when it next looks for a command.
    pub(super) fn send(&self, message: Message) {
        self.messages.send(message).ok();
    }

    /// Gives the commands that have come to the `windows` of a rank that has taken `step`. Any other ends the epoch.
    pub(super) fn obey(&self, windows: &mut WindowTracker, step: Step) -> Result<(), Interruption> {
        loop {
            match self.commands.try_recv().map(|command| command.unless_for(windows, step)) {
                Ok(None) => {}
                Ok(Some(other)) => return Err(Interruption::Command(other.into())),
                Err(mpsc::TryRecvError::Empty) => return Ok(()),
                Err(mpsc::TryRecvError::Disconnected) => return Err(Interruption::Dismissed),
            }
        }
    }
}

/// Why a rank leaves an epoch. Reaching the end is no reason: it may still have to forward.
pub enum Interruption {
    Command(Box<Command>),
    LinkBroken(Rank),
    DeadEnd(DeadEnd),
    /// A file has failed the rank, or it got no thread. One that is started afresh may do better.
    MayPass(String),
    /// It lacks something that a fresh start would not bring. It keeps its work, and tries again in the next epoch.
    CannotBuildYet(String),
    /// It was to keep its work of earlier epochs, and cannot.
    CannotKeep(&'static str),
    Failed(String),
    Dismissed,
}

impl Interruption {
    pub fn of_build(rank: Rank, error: &BuildError) -> Self {
        let reason = format!("rank {rank} cannot be built: {error}");
        match error {
            // The store may be away with its lists. If so, the next epoch begins only when it is back.
            BuildError::Model(ModelError { kind: ErrorKind::File, .. }) | BuildError::Thread(_) => {
                Self::MayPass(reason)
            }
            _ => Self::Failed(reason),
        }
    }
}

impl From<NeuronFault> for Interruption {
    fn from(fault: NeuronFault) -> Self {
        Self::DeadEnd(DeadEnd { step: fault.step, neuron: fault.neuron, reason: fault.to_string() })
    }
}

impl From<LinkBroken> for Interruption {
    fn from(LinkBroken(peer): LinkBroken) -> Self {
        Self::LinkBroken(peer)
    }
}
