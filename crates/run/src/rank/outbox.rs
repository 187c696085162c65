//! A rank's output between its loop and its parent: a thread encodes it, and it waits until the parent has room.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, mpsc};
use std::{io, mem, thread};

use ranvier_epoch::{PhaseTimes, RankPiece};
use ranvier_model::{Network, Step};
use ranvier_plan::Rank;
use ranvier_store::RankOutput;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

use super::watchdog::WatchHandle;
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
}

/// The end that the rank's loop fills. It never blocks: the loop looks at how much is [`held`](Self::held_bytes).
pub struct Outbox {
    queue: mpsc::Sender<Unencoded>,
    held_bytes: Arc<AtomicUsize>,
}

/// The end that the parent empties.
pub struct EncodedPieces {
    queue: UnboundedReceiver<RankPiece>,
    held_bytes: Arc<AtomicUsize>,
}

impl Outbox {
    /// Starts the thread, which ends with either end.
    pub fn start(piece_bytes: usize, watch: WatchHandle) -> io::Result<(Self, EncodedPieces)> {
        let ((queue, unencoded), (encoded, pieces)) = (mpsc::channel(), unbounded_channel());
        let held_bytes = Arc::new(AtomicUsize::new(0));
        let held = Arc::clone(&held_bytes);
        thread::Builder::new().name("encode".to_owned()).spawn(move || {
            watch.set_independent();
            while let Some(Unencoded { network, epoch, rank, start, output, mut phase_times }) =
                watch.receive(&unencoded)
            {
                let (mut unencoded_bytes, mut unreturned_bytes) = (output.bytes(), 0);
                let mut outputs = split(output, piece_bytes).into_iter().peekable();
                while let Some(output) = outputs.next() {
                    let is_last = outputs.peek().is_none();
                    let freed_bytes =
                        if is_last { unencoded_bytes } else { output.bytes().min(unencoded_bytes) };
                    let piece = output.encode(&network);
                    drop(output);
                    unencoded_bytes -= freed_bytes;
                    unreturned_bytes += freed_bytes;
                    if host::keep_no_freed_state(unreturned_bytes) {
                        unreturned_bytes = 0;
                    }
                    held.fetch_add(piece.bytes(), Relaxed);
                    held.fetch_sub(freed_bytes, Relaxed);
                    let phase_times = phase_times.take_if(|_| is_last);
                    encoded.send(RankPiece { epoch, rank, start, piece, phase_times }).ok();
                    watch.check_in();
                }
            }
        })?;
        Ok((Self { queue, held_bytes: Arc::clone(&held_bytes) }, EncodedPieces { queue: pieces, held_bytes }))
    }

    /// Takes any amount, and makes pieces of it.
    pub fn push(&self, unencoded: Unencoded) {
        self.held_bytes.fetch_add(unencoded.output.bytes(), Relaxed);
        self.queue.send(unencoded).ok();
    }

    /// The memory of all that the parent has not taken yet.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }
}

impl EncodedPieces {
    /// `None` once the thread has ended. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<RankPiece> {
        let next = self.queue.recv().await?;
        self.held_bytes.fetch_sub(next.piece.bytes(), Relaxed);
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
    for states in states.into_iter().flat_map(|states| states.split(piece_bytes)) {
        if bytes >= piece_bytes {
            full.push(mem::replace(&mut output, RankOutput { step, ..RankOutput::default() }));
            bytes = 0;
        }
        bytes += states.bytes();
        output.states.push(states);
    }
    full.push(output);
    full
}
