//! A rank's part in a planned change: the neurons that get another owner go straight to it. In a recovery, the copies
//! of lost neurons' spikes take the same way to their heirs.

use std::ops::Range;
use std::time::Duration;
use std::{mem, thread};

use bytes::Bytes;
use ranvier_epoch::{Assignment, Moves};
use ranvier_exchange::{Chunk, Exchange, KeptSpikes, Migration, PastSpikes, Transport};
use ranvier_model::{Network, NeuronId};
use ranvier_plan::Rank;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::computation::Computation;
use super::context::Interruption;
use super::rank_progress::RankProgress;

/// How often a rank looks whether its engine is built.
const POLL: Duration = Duration::from_millis(1);

pub struct NeuronTransfer {
    moves: Moves,
    /// For each new owner, the frames with the state of the neurons that go to it, or with their spikes.
    frames: Vec<(Rank, Bytes)>,
}

impl NeuronTransfer {
    pub fn new(moves: Moves) -> Self {
        Self { moves, frames: Vec::new() }
    }

    /// For the copies in a recovery, from those that the rank has `kept`. Also gives those that it inherits itself.
    pub fn of_copies(network: &Network, assignment: &Assignment, kept: &KeptSpikes) -> (Self, Vec<Chunk>) {
        let (rank, mut own) = (assignment.ranks.start, Vec::new());
        let mut transfer =
            Self::new(Moves { senders: assignment.copy_senders(rank).collect(), ..Moves::default() });
        let neurons = Vec::from_iter(assignment.heirs(rank).map(|heir| assignment.plan.owned(network, heir)));
        for (heir, copies) in assignment.heirs(rank).zip(kept.copies_for(&neurons, assignment.start)) {
            if heir == rank { own = copies } else { transfer.pack(heir, &copies) }
        }
        (transfer, own)
    }

    fn pack(&mut self, receiver: Rank, message: &impl Serialize) {
        let message = postcard::to_stdvec(message).expect("it is plain data");
        self.frames.extend(Migration::frames(message.into()).map(|frame| (receiver, frame)));
    }

    pub fn had_neurons(&self) -> bool {
        self.moves.had_neurons
    }

    /// The ranks with which it exchanges neurons.
    pub fn peers(&self) -> impl Iterator<Item = Rank> {
        self.frames.iter().map(|&(receiver, _)| receiver).chain(self.moves.senders.iter().copied())
    }

    /// Packs the neurons that leave the `earlier` computation, each lot with its kept spikes. Gives the kept spikes of those that
    /// are still `owned`.
    pub fn leave(&mut self, earlier: &mut Computation, owned: &[Range<NeuronId>]) -> PastSpikes {
        let outgoing = mem::take(&mut self.moves.outgoing);
        let sets = Vec::from_iter(outgoing.iter().map(|(_, neurons)| &neurons[..]).chain([owned]));
        let mut pasts = earlier.kept.past_of(&sets);
        let staying = pasts.pop().expect("each set has one");
        for ((receiver, neurons), past) in outgoing.iter().zip(pasts) {
            self.pack(*receiver, &(earlier.recorder.state_of(&mut *earlier.engine, neurons), past));
        }
        staying
    }

    /// Sends the neurons that leave and receives those that come, while another thread runs `build`. Spikes from
    /// peers that are quicker go into the `exchange`. A later call only serves the links.
    ///
    /// `meanwhile` is called now and then, with whether the build is done and whose neurons are awaited.
    pub fn migrate<M: DeserializeOwned>(
        &mut self,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
        progress: &RankProgress,
        build: impl FnOnce() + Send,
        mut meanwhile: impl FnMut(bool, Option<Rank>) -> Result<(), Interruption>,
    ) -> Result<Vec<M>, Interruption> {
        let (frames, senders) = (mem::take(&mut self.frames), mem::take(&mut self.moves.senders));
        transport.send_all(&frames).map_err(|error| Interruption::LinkBroken(error.peer))?;
        drop(frames);
        let (mut migration, mut arrived) = (Migration::new(senders), Vec::new());
        thread::scope(|scope| {
            let building = thread::Builder::new().name("build".to_owned()).spawn_scoped(scope, build);
            let building =
                building.map_err(|error| Interruption::Failed(format!("cannot start a thread: {error}")))?;
            while !building.is_finished() || migration.waiting_for().is_some() {
                meanwhile(building.is_finished(), migration.waiting_for())?;
                let mut refused = None;
                let received = transport.receive(POLL, &mut |from, frame| {
                    progress.hear();
                    let is_sound = if !migration.awaits(from) {
                        exchange.handle(from, frame).is_ok()
                    } else if let Some(message) = migration.handle(from, frame) {
                        postcard::from_bytes(&message).map(|state| arrived.push(state)).is_ok()
                    } else {
                        true
                    };
                    refused = refused.or((!is_sound).then_some(from));
                });
                if let Some(peer) = received.err().map(|error| error.peer).or(refused) {
                    return Err(Interruption::LinkBroken(peer));
                }
            }
            building.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            Ok(arrived)
        })
    }
}
