//! A rank's output between its loop and its parent: a thread encodes it, and it waits until the parent has room.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, mpsc};
use std::thread::{self, Thread};
use std::{io, mem};

use ranvier_epoch::{PhaseTimes, RankPiece};
use ranvier_model::{Network, Step};
use ranvier_plan::Rank;
use ranvier_store::{BufferReuse, RankOutput, STATE_SECTION_BYTES};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use super::lock::lock;
use super::watchdog::{LONGEST_WAIT, WatchHandle};
use crate::control::PIECES_IN_FLIGHT;
use crate::host;

/// Output that has not been encoded. The other fields are those of [`RankPiece`].
pub struct Unencoded {
    /// Says what is recorded.
    pub network: Arc<Network>,
    pub epoch: u64,
    pub rank: Rank,
    pub start: Step,
    pub output: RankOutput,
    pub phase_times: Option<PhaseTimes>,
    pub awaits_handover_at: Option<Step>,
}

/// The end that the rank's loop fills. It never blocks: the loop looks at how much is [`held`](Self::held_bytes).
pub struct Outbox {
    queue: mpsc::Sender<Unencoded>,
    shared: Arc<OutboxState>,
}

/// The end that the parent empties.
pub struct EncodedPieces {
    queue: UnboundedReceiver<RankPiece>,
    shared: Arc<OutboxState>,
    encoder: Thread,
}

#[derive(Default)]
struct OutboxState {
    unencoded_bytes: AtomicUsize,
    encoded_bytes: AtomicUsize,
    /// An epoch, and the step before which its states are of no more use.
    needed_from: Mutex<(u64, Step)>,
}

/// The thread between the two ends.
struct PieceEncoder {
    piece_bytes: usize,
    shared: Arc<OutboxState>,
    encoded: UnboundedSender<RankPiece>,
    watch: WatchHandle,
}

impl Outbox {
    /// Starts the thread, which ends with either end.
    pub fn start(piece_bytes: usize, watch: WatchHandle) -> io::Result<(Self, EncodedPieces)> {
        let ((queue, unencoded), (encoded, pieces)) = (mpsc::channel(), unbounded_channel());
        let shared = Arc::<OutboxState>::default();
        let encoder = PieceEncoder { piece_bytes, shared: Arc::clone(&shared), encoded, watch };
        let spawned = thread::Builder::new().name("encode".to_owned()).spawn(move || {
            encoder.watch.set_independent();
            while let Some(next) = encoder.watch.receive(&unencoded) {
                encoder.encode(next);
            }
        })?;
        let encoder = spawned.thread().clone();
        Ok((Self { queue, shared: Arc::clone(&shared) }, EncodedPieces { queue: pieces, shared, encoder }))
    }

    /// Takes any amount, and makes pieces of it.
    pub fn push(&self, unencoded: Unencoded) {
        self.shared.unencoded_bytes.fetch_add(unencoded.output.bytes(), Relaxed);
        self.queue.send(unencoded).ok();
    }

    /// The state at this `step` of an `epoch` is about to be saved, and need not wait for what is left of earlier ones. A window
    /// that loses any of its state is committed together with the next.
    pub fn drop_state_before(&self, epoch: u64, step: Step) {
        *lock(&self.shared.needed_from) = (epoch, step);
    }

    /// The memory of all that the parent has not taken yet.
    pub fn held_bytes(&self) -> usize {
        self.shared.unencoded_bytes.load(Relaxed) + self.shared.encoded_bytes.load(Relaxed)
    }
}

impl PieceEncoder {
    fn encode(&self, unencoded: Unencoded) {
        let Unencoded { network, epoch, rank, start, output, mut phase_times, awaits_handover_at } =
            unencoded;
        let (step, mut unencoded_bytes, mut unreturned_bytes) = (output.step, output.bytes(), 0);
        let _reuse = (!output.states.is_empty()).then(BufferReuse::begin);
        let mut outputs = split(output, self.piece_bytes).into_iter();
        while let Some(output) = outputs.next() {
            let (output_bytes, mut piece) = (output.bytes(), output.encode(&network));
            drop(output);
            if outputs.len() > 0 && !self.is_state_needed(epoch, step) {
                (piece, outputs) = (piece.giving_up_state(), Default::default());
            }
            let is_last = outputs.len() == 0;
            let freed_bytes = if is_last { unencoded_bytes } else { output_bytes.min(unencoded_bytes) };
            unencoded_bytes -= freed_bytes;
            unreturned_bytes += freed_bytes;
            if host::keep_no_freed_state(unreturned_bytes) {
                unreturned_bytes = 0;
            }
            self.shared.encoded_bytes.fetch_add(piece.bytes(), Relaxed);
            self.shared.unencoded_bytes.fetch_sub(freed_bytes, Relaxed);
            let phase_times = phase_times.take_if(|_| is_last);
            self.encoded.send(RankPiece { epoch, rank, start, piece, phase_times, awaits_handover_at }).ok();
            self.watch.check_in();
            // Encoding makes state little smaller. It waits here, where it can still be dropped, and is in the cache when it is sent.
            while !is_last && !self.encoded.is_closed() && self.is_ahead() {
                thread::park_timeout(LONGEST_WAIT);
                self.watch.check_in();
            }
        }
    }

    fn is_state_needed(&self, epoch: u64, step: Step) -> bool {
        let (of_epoch, first_needed) = *lock(&self.shared.needed_from);
        epoch != of_epoch || step >= first_needed
    }

    fn is_ahead(&self) -> bool {
        self.shared.encoded_bytes.load(Relaxed) >= PIECES_IN_FLIGHT * self.piece_bytes
    }
}

impl EncodedPieces {
    /// `None` once the thread has ended. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<RankPiece> {
        let next = self.queue.recv().await?;
        self.shared.encoded_bytes.fetch_sub(next.piece.bytes(), Relaxed);
        self.encoder.unpark();
        Some(next)
    }

    pub fn has_crashed(&self) -> bool {
        self.queue.is_closed()
    }
}

/// Spreads the states over outputs of about `piece_bytes`. The first also has the spikes and samples.
fn split(mut output: RankOutput, piece_bytes: usize) -> Vec<RankOutput> {
    let (step, states, mut full) = (output.step, mem::take(&mut output.states), Vec::new());
    let mut bytes = output.bytes();
    for states in states.into_iter().flat_map(|states| states.split(piece_bytes.min(STATE_SECTION_BYTES))) {
        if bytes > 0 && bytes + states.bytes() > piece_bytes {
            full.push(mem::replace(&mut output, RankOutput { step, ..RankOutput::default() }));
            bytes = 0;
        }
        bytes += states.bytes();
        output.states.push(states);
    }
    full.push(output);
    full
}

#[cfg(test)]
mod tests {
    use ranvier_model::{ElementType, Model, NeuronStates, Spike, StateColumn};
    use ranvier_store::{Author, RunId, Share, ShareBuilder};

    use super::*;
    use crate::rank::Watchdog;

    async fn next_share(pieces: &mut EncodedPieces) -> Share {
        let mut builder = ShareBuilder::new(RunId::default(), Author::Epoch(1), 0, 0, u64::MAX);
        loop {
            let next = pieces.next().await.unwrap();
            builder.push(next.piece);
            if next.phase_times.is_some() {
                return builder.finish().0;
            }
        }
    }

    #[tokio::test]
    async fn only_the_earlier_states_of_the_same_epoch_are_dropped_and_never_a_spike() {
        let model = Model::from_toml("populations = [{name = 'A', size = 1000, model = 'iaf_psc_exp'}]");
        let network = Arc::new(model.unwrap().check().unwrap());
        let (outbox, mut pieces) = Outbox::start(100, Watchdog::default().watch("encoding")).unwrap();
        for (epoch, step) in [(1, 10), (2, 20), (2, 30)] {
            let columns = vec![StateColumn::of_values("V_m", ElementType::F64, vec![0; 8000])];
            let (states, spikes) =
                (vec![NeuronStates { neurons: 0..1000, columns }], vec![Spike { step, neuron: 7 }]);
            let output = RankOutput { step, states, spikes, ..RankOutput::default() };
            let (network, phase_times) = (network.clone(), Some(PhaseTimes::default()));
            outbox.push(Unencoded {
                network,
                epoch,
                rank: 0,
                start: step - 10,
                output,
                phase_times,
                awaits_handover_at: None,
            });
        }
        outbox.drop_state_before(2, 30);
        for lacks_state in [false, true, false] {
            let share = next_share(&mut pieces).await;
            let is_whole = share.state.first().is_some_and(|part| part.neurons == (0..1000));
            assert_eq!(
                (share.lacks_state, is_whole, share.activity.counts),
                (lacks_state, !lacks_state, vec![1])
            );
        }
        assert_eq!(outbox.held_bytes(), 0);
    }
}
