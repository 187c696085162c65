//! A rank's part in a planned change: the neurons that get another owner go straight to it. In a recovery, the copies
//! of lost neurons' spikes take the same way to their heirs.

use std::ops::Range;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::time::Duration;
use std::{mem, thread};

use bytes::Bytes;
use ranvier_engine::Engine;
use ranvier_epoch::{Assignment, Moves};
use ranvier_exchange::{Chunk, Exchange, KeptSpikes, Migration, PastSpikes, Transport};
use ranvier_model::{Network, NeuronId};
use ranvier_plan::{Rank, neurons_without};
use ranvier_store::SavedState;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::context::Interruption;
use super::rank_progress::RankProgress;
use super::recorder::Recorder;

/// How often a rank looks whether its engine is built.
const POLL: Duration = Duration::from_millis(1);

/// The allocator uses the memory of messages of this size again.
const MESSAGE_BYTES: usize = 384 << 10;

/// So many frames can wait between the thread that makes them and the one that serves the links.
const FRAMES_AHEAD: usize = 16;

pub struct NeuronTransfer {
    moves: Moves,
    /// For each heir, the frames with the copies of its neurons' spikes.
    frames: Vec<(Rank, Bytes)>,
    /// Those with the neurons that leave, and how many bytes of them may wait in the links.
    leaving: Option<(Receiver<(Rank, Bytes)>, usize)>,
}

/// Copies the neurons that leave out of their engine, and turns that copy into frames while the links carry them.
pub struct Departure {
    outgoing: Vec<(Rank, Vec<Range<NeuronId>>)>,
    frames: SyncSender<(Rank, Bytes)>,
}

impl Departure {
    /// For an engine that `had` some neurons. Gives the kept spikes of those that are still `owned`, or `None` if the transfer
    /// was given up.
    pub fn run(
        self,
        (engine, recorder, kept): (&mut dyn Engine, &Recorder, &mut KeptSpikes),
        [had, owned]: [&[Range<NeuronId>]; 2],
    ) -> Option<PastSpikes> {
        // One copy for all receivers keeps all threads busy. A copy for each would search every row of a block again.
        let (copy, mut messages) = (engine.save(&neurons_without(had, owned)), Vec::new());
        for (receiver, neurons) in &self.outgoing {
            let own = copy.iter().flat_map(|states| neurons.iter().filter_map(|range| states.slice(range)));
            let pieces = own.flat_map(|states| states.split(MESSAGE_BYTES));
            messages.extend(pieces.enumerate().map(|(nth, states)| (nth, *receiver, states)));
        }
        drop(copy);
        // The receivers take turns, so that several links are busy.
        messages.sort_by_key(|&(nth, ..)| nth);
        for (_, receiver, states) in messages {
            let state = SavedState { step: engine.step(), states: vec![states], in_flight: Vec::new() };
            self.send(receiver, (state, PastSpikes::default()), false)?;
        }
        let sets = Vec::from_iter(self.outgoing.iter().map(|(_, neurons)| &neurons[..]).chain([owned]));
        let mut pasts = kept.past_of(&sets).into_iter();
        for ((receiver, neurons), past) in self.outgoing.iter().zip(&mut pasts) {
            self.send(*receiver, (recorder.in_flight_of(engine.step(), neurons), past), true)?;
        }
        pasts.next()
    }

    fn send(&self, receiver: Rank, message: (SavedState, PastSpikes), is_last: bool) -> Option<()> {
        frames(&message, is_last).try_for_each(|frame| self.frames.send((receiver, frame))).ok()
    }
}

fn frames(message: &impl Serialize, is_last: bool) -> impl Iterator<Item = Bytes> {
    Migration::frames(postcard::to_stdvec(message).expect("it is plain data").into(), is_last)
}

impl NeuronTransfer {
    pub fn new(moves: Moves) -> Self {
        Self { moves, frames: Vec::new(), leaving: None }
    }

    /// For the copies in a recovery, from those that the rank has `kept`. Also gives those that it inherits itself.
    pub fn of_copies(network: &Network, assignment: &Assignment, kept: &KeptSpikes) -> (Self, Vec<Chunk>) {
        let (rank, mut own) = (assignment.ranks.start, Vec::new());
        let mut transfer =
            Self::new(Moves { senders: assignment.copy_senders(rank).collect(), ..Moves::default() });
        let neurons = Vec::from_iter(assignment.heirs(rank).map(|heir| assignment.plan.owned(network, heir)));
        for (heir, copies) in assignment.heirs(rank).zip(kept.copies_for(&neurons, assignment.start)) {
            if heir == rank {
                own = copies
            } else {
                transfer.frames.extend(frames(&copies, true).map(|frame| (heir, frame)))
            }
        }
        (transfer, own)
    }

    pub fn had_neurons(&self) -> bool {
        self.moves.had_neurons
    }

    /// The ranks with which it exchanges neurons.
    pub fn peers(&self) -> impl Iterator<Item = Rank> {
        let receivers = self.frames.iter().map(|it| it.0).chain(self.moves.outgoing.iter().map(|it| it.0));
        receivers.chain(self.moves.senders.iter().copied())
    }

    /// What has to run during the next call of [`migrate`](Self::migrate). About `most_bytes` of it may wait in the links.
    pub fn departure(&mut self, rank: Rank, most_bytes: usize) -> Departure {
        let (frames, leaving) = sync_channel(FRAMES_AHEAD);
        self.leaving = Some((leaving, most_bytes));
        let mut outgoing = mem::take(&mut self.moves.outgoing);
        // Otherwise all ranks would begin with the same receiver.
        outgoing.sort_by_key(|&(receiver, _)| receiver.wrapping_sub(rank));
        Departure { outgoing, frames }
    }

    /// Sends the neurons that leave and receives those that come, while another thread does some `work`. Spikes from
    /// peers that are quicker go into the `exchange`. A later call only serves the links.
    ///
    /// `meanwhile` is called now and then, with whether the work is done and whose neurons are awaited.
    pub fn migrate<M: DeserializeOwned>(
        &mut self,
        transport: &mut dyn Transport,
        exchange: &mut Exchange,
        progress: &RankProgress,
        work: impl FnOnce() + Send,
        mut meanwhile: impl FnMut(bool, Option<Rank>) -> Result<(), Interruption>,
    ) -> Result<Vec<M>, Interruption> {
        let (frames, senders) = (mem::take(&mut self.frames), mem::take(&mut self.moves.senders));
        transport.send_all(&frames).map_err(|error| Interruption::LinkBroken(error.peer))?;
        drop(frames);
        let (mut migration, mut arrived) = (Migration::new(senders), Vec::new());
        thread::scope(|scope| {
            // Dropping this ends a departure, so the scope need not wait for all of it.
            let mut leaving = self.leaving.take();
            let building = thread::Builder::new().name("build".to_owned()).spawn_scoped(scope, work);
            let building =
                building.map_err(|error| Interruption::MayPass(format!("cannot start a thread: {error}")))?;
            while !building.is_finished() || leaving.is_some() || migration.waiting_for().is_some() {
                let is_held_up = leaving.as_ref().is_some_and(|(_, most)| transport.unsent_bytes() >= *most);
                meanwhile(building.is_finished() || is_held_up, migration.waiting_for())?;
                let mut wait = POLL;
                for _ in 0..if is_held_up { 0 } else { FRAMES_AHEAD } {
                    match leaving.as_ref().map(|(frames, _)| frames.try_recv()) {
                        Some(Ok((receiver, frame))) => {
                            transport
                                .send(receiver, frame)
                                .map_err(|error| Interruption::LinkBroken(error.peer))?;
                            progress.hear();
                            wait = Duration::ZERO;
                        }
                        Some(Err(TryRecvError::Disconnected)) => leaving = None,
                        _ => break,
                    }
                }
                let mut refused = None;
                let received = transport.receive(wait, &mut |from, frame| {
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
