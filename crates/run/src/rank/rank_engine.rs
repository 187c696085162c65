//! The engine of a computation: whole, or one that takes turns.

use std::ops::{Deref, DerefMut, Range};
use std::sync::Arc;
use std::thread;

use ranvier_engine::{BuildError, Config, Engine};
use ranvier_epoch::RankEvent;
use ranvier_model::{Network, NeuronId, Seeds, Step};
use tokio::sync::mpsc::UnboundedSender;

use super::context::RankContext;
use super::turns::{TurnHost, Turns};
use super::watchdog::WatchHandle;
use crate::control::Message;
use crate::resources::piece_bytes;

pub enum RankEngine {
    Whole(Box<dyn Engine>),
    InTurns(Box<Turns>),
}

impl RankEngine {
    /// The engine, if a later one can be made of it.
    pub fn into_whole(self) -> Option<Box<dyn Engine>> {
        if let Self::Whole(engine) = self { Some(engine) } else { None }
    }

    /// Takes the `inherited` neurons of an `other` engine at its step. It then has these `neurons`, and no spike.
    pub fn join(
        &mut self,
        (mut other, inherited): (Self, &[Range<NeuronId>]),
        seeds: Seeds,
        neurons: &[Range<NeuronId>],
        config: &Config,
    ) -> Result<(), BuildError> {
        if let Self::InTurns(turns) = self {
            let Self::InTurns(other) = other else {
                unreachable!("all engines of a rank take turns, or none")
            };
            turns.join(*other);
            self.recall_own_payloads();
            return Ok(());
        }
        let (step, edited) = (other.step(), other.network());
        // At step 0 the state follows from the network.
        let states = if step > 0 { other.save(inherited) } else { Vec::new() };
        drop(other);
        self.restart(edited, seeds, neurons, config, step, true)?;
        Ok(self.load(&states)?)
    }

    /// Call this once it is loaded, before it is asked for its payloads in flight.
    pub fn recall_own_payloads(&mut self) {
        if let Self::InTurns(turns) = self {
            turns.recall_own_payloads();
        }
    }

    /// Moves the state of its `neurons` out of memory.
    pub fn free_memory(&mut self, context: &RankContext, neurons: &[Range<NeuronId>], config: &Config) {
        let fresh = || context.turns(self.network(), vec![neurons.to_vec()], config, self.step());
        let (placeholder, fresh) = (Self::InTurns(fresh().into()), fresh());
        let mut turns = match std::mem::replace(self, placeholder) {
            Self::Whole(engine) => fresh.with_engine(engine).into(),
            Self::InTurns(turns) => turns,
        };
        turns.free_memory();
        *self = Self::InTurns(turns);
    }
}

impl Deref for RankEngine {
    type Target = dyn Engine;

    fn deref(&self) -> &Self::Target {
        match self {
            Self::Whole(engine) => &**engine,
            Self::InTurns(turns) => &**turns,
        }
    }
}

impl DerefMut for RankEngine {
    fn deref_mut(&mut self) -> &mut Self::Target {
        match self {
            Self::Whole(engine) => &mut **engine,
            Self::InTurns(turns) => &mut **turns,
        }
    }
}

impl RankContext {
    /// An engine for `lots` of neurons that have taken `step`.
    pub(super) fn turns(
        &self,
        network: Arc<Network>,
        lots: Vec<Vec<Range<NeuronId>>>,
        config: &Config,
        step: Step,
    ) -> Turns {
        // No synapse is stored that can be drawn.
        let config = Config { steps_left: 1, ..config.clone() };
        let host = Box::new(Host { messages: self.messages.clone(), watch: self.watch.clone() });
        Turns::new(
            (network, self.setup.seeds, config),
            lots,
            step,
            piece_bytes(&self.setup.resources.machine),
            host,
        )
    }
}

struct Host {
    messages: UnboundedSender<Message>,
    watch: WatchHandle,
}

impl TurnHost for Host {
    fn check_in(&self) {
        self.watch.set_building(true);
    }

    fn give_up(&self, reason: String) -> ! {
        // Its machine answers that by ending the process.
        self.messages.send(Message::Event(RankEvent::Lost { reason })).ok();
        loop {
            thread::park();
        }
    }
}
