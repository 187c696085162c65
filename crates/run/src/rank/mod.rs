//! One rank: a thread that simulates, a thread that encodes its output, and a handle that sends the heartbeats of both.

mod building;
mod catching_up;
mod computation;
mod context;
mod epochs;
mod fabric;
mod handover;
mod keeping_awake;
mod lock;
mod outbox;
mod progress;
mod rank_progress;
mod recorder;
mod shared_links;
mod spike_counter;
mod steered;
mod stepper;
mod stopwatch;
#[cfg(test)]
mod tests;
mod watchdog;

use std::sync::{Arc, Mutex, mpsc};
use std::{io, thread};

use ranvier_engine::NUMERICS_VERSION;
use ranvier_epoch::{Command, Listeners, RankEvent};
use ranvier_exchange::tcp::Listener;
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use tokio::time::Interval;

pub use self::context::RankContext;
pub use self::epochs::serve;
#[cfg(feature = "mpi")]
pub use self::fabric::{Fabric, Links};
use self::lock::lock;
use self::outbox::{EncodedPieces, Outbox};
use self::rank_progress::{HeartbeatSampler, RankProgress};
pub use self::recorder::Recorder;
pub use self::watchdog::Watchdog;
use crate::control::{Message, RankGroup, Setup, StalledThread, heartbeat_ticker};
use crate::host;
use crate::resources::piece_bytes;

/// The handle. Its threads end by themselves, or with the process.
pub struct RankThreads {
    commands: mpsc::Sender<Command>,
    next_setup: Arc<Mutex<Option<Setup>>>,
    /// Ends the rank's wait for frames.
    wake: Box<dyn Fn()>,
    messages: UnboundedReceiver<Message>,
    pieces: EncodedPieces,
    heartbeat: HeartbeatSampler,
    watchdog: Watchdog,
    /// Found at the last heartbeat, and not yet sent.
    stall: Option<StalledThread>,
    ticks: Interval,
}

impl RankThreads {
    pub fn over_tcp(setup: Setup) -> io::Result<Self> {
        let mut listener =
            Listener::bind(setup.ip, setup.ports.clone())?.with_shared_memory(setup.shared_memory);
        let listeners = Listeners { ip: setup.ip, ports: vec![listener.port()] };
        let waker = listener.waker();
        let (mut rank, mut context) = Self::new(setup, listeners, Box::new(|| ()))?;
        let spawned = thread::Builder::new()
            .name("rank".to_owned())
            .spawn(move || serve(&mut context, &mut listener))?;
        // The rank waits either in its transport or, parked, for its progress thread.
        rank.wake = Box::new(move || {
            waker.wake();
            spawned.thread().unpark();
        });
        Ok(rank)
    }

    /// The caller finds a thread to [`serve`] the context.
    pub fn new(setup: Setup, listeners: Listeners, wake: Box<dyn Fn()>) -> io::Result<(Self, RankContext)> {
        if setup.numerics != NUMERICS_VERSION {
            return Err(io::Error::other(
                "the program was replaced by one with other numerics during the run",
            ));
        }
        crate::host::keep_no_freed_tables();
        let (commands, command_queue) = mpsc::channel();
        let (message_queue, messages) = unbounded_channel();
        message_queue.send(Message::Event(RankEvent::Ready(listeners))).ok();

        let watchdog = Watchdog::default();
        let piece_bytes = piece_bytes(&setup.resources.machine);
        let (outbox, pieces) = Outbox::start(piece_bytes, watchdog.watch("encoding"))?;
        let rank_progress = Arc::new(RankProgress::default());
        let heartbeat = HeartbeatSampler::new(rank_progress.clone());
        let next_setup = Arc::default();
        let context = RankContext {
            setup,
            next_setup: Arc::clone(&next_setup),
            commands: command_queue,
            outbox,
            messages: message_queue,
            rank_progress,
            watch: watchdog.watch("simulating"),
            watchdog: watchdog.clone(),
        };
        Ok((
            Self {
                commands,
                next_setup,
                wake,
                messages,
                pieces,
                heartbeat,
                watchdog,
                stall: None,
                ticks: heartbeat_ticker(),
            },
            context,
        ))
    }
}

impl RankGroup for RankThreads {
    fn command(&mut self, command: Command) {
        self.commands.send(command).ok();
        (self.wake)();
    }

    fn prepare(&mut self, setup: Setup) {
        *lock(&self.next_setup) = Some(setup);
    }

    async fn next_message(&mut self, has_room: bool) -> Message {
        if let Some(stall) = self.stall.take() {
            return Message::Stall(stall);
        }
        tokio::select! {
            Some(messages) = self.messages.recv() => messages,
            Some(piece) = self.pieces.next(), if has_room => {
                // The rank may be waiting for room in its outbox.
                (self.wake)();
                Message::Event(RankEvent::Piece(Box::new(piece)))
            }
            _ = self.ticks.tick() => match self.messages.is_closed() || self.pieces.has_crashed() {
                true => Message::Event(RankEvent::Fatal { reason: "a rank crashed; please report this bug".to_owned() }),
                false => {
                    self.stall = self.watchdog.tick(host::is_thread_working);
                    Message::Heartbeat(self.heartbeat.take())
                }
            },
        }
    }
}
