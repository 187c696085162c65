//! Keeps frames moving between a rank's [`Exchange`] and its [`Transport`].
//!
//! A rank that only sends its own spikes does that itself, between its steps. One that forwards the spikes of others
//! has a *progress thread* for it, so that nobody waits for this rank's step, unless ranks take turns on the cores
//! anyway.

use std::iter;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Mutex, mpsc};
use std::thread::{self, ScopedJoinHandle, Thread};
use std::time::{Duration, Instant};

use ranvier_exchange::{Exchange, Transport};
use ranvier_plan::Rank;

use super::lock::lock;
use super::watchdog::{LONGEST_WAIT, WatchHandle};
use crate::host::{self, Urgency};

/// The peer whose link broke, or who sent a frame that was refused.
pub struct LinkBroken(pub Rank);

/// The frames that ended a wait.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// When the first of them came.
    pub at: Instant,
    /// The sender of the last.
    pub from: Rank,
}

/// Sends and receives a rank's frames for its loop, either on the loop's own thread or on a progress thread.
pub trait LinkDriver {
    /// Sees to it that the batches which are ready are sent.
    fn transmit(&mut self) -> Result<(), LinkBroken>;

    /// Waits at most so long for frames or for a command. What came is in the exchange when this returns.
    fn receive(&mut self, wait: Duration) -> Result<Option<Arrival>, LinkBroken>;

    /// As [`Transport::take_round_trips`].
    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)>;
}

/// Moves frames on the calling thread, and only while it is called.
pub struct Inline<'a, T: ?Sized> {
    pub exchange: &'a Mutex<Exchange>,
    pub transport: &'a mut T,
}

impl<T: Transport + ?Sized> LinkDriver for Inline<'_, T> {
    fn transmit(&mut self) -> Result<(), LinkBroken> {
        let mut exchange = lock(self.exchange);
        let frames: Vec<_> = iter::from_fn(|| exchange.poll_transmit()).collect();
        drop(exchange);
        if frames.is_empty() {
            Ok(())
        } else {
            self.transport.send_all(&frames).map_err(|error| LinkBroken(error.peer))
        }
    }

    fn receive(&mut self, wait: Duration) -> Result<Option<Arrival>, LinkBroken> {
        let (mut arrival, mut refused) = (None::<Arrival>, None);
        let received = self.transport.receive(wait, &mut |from, frame| {
            arrival = Some(Arrival { at: arrival.map_or_else(Instant::now, |first| first.at), from });
            refused = refused.or(lock(self.exchange).handle(from, frame).err());
        });
        // A peer with whom it has only exchanged neurons may go at any time. If it lacks any, it says so itself.
        let broken =
            received.err().map(|error| error.peer).filter(|&peer| lock(self.exchange).has_peer(peer));
        if let Some(peer) = broken.or(refused.map(|error| error.peer)) {
            return Err(LinkBroken(peer));
        }
        self.transmit()?;
        Ok(arrival)
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        self.transport.take_round_trips()
    }
}

/// The rank's handle on its progress thread.
pub struct ProgressThread<'a> {
    shared: &'a ProgressThreadState,
    thread: ScopedJoinHandle<'a, ()>,
    /// Ends the thread's wait for frames.
    wake: &'a (dyn Fn() + Sync),
    requests: mpsc::Sender<mpsc::Sender<Vec<(Rank, Duration)>>>,
}

#[derive(Default)]
struct ProgressThreadState {
    /// The last frames that moved the rank's horizon or its limit, or else why none will come any more.
    latest: Mutex<Option<Result<Arrival, LinkBroken>>>,
    is_stopped: AtomicBool,
}

impl ProgressThread<'_> {
    /// Runs `rank_loop` on this thread, while another moves the frames. `wake` must end a wait of the transport.
    pub fn during<R>(
        links: Inline<dyn Transport + Send + '_>,
        wake: &(dyn Fn() + Sync),
        watch: WatchHandle,
        rank_loop: impl FnOnce(&mut dyn LinkDriver) -> R,
    ) -> std::io::Result<R> {
        let (shared, rank_thread) = (&ProgressThreadState::default(), thread::current());
        let (requests, request_queue) = mpsc::channel();
        thread::scope(|scope| {
            let serve = move || serve(links, shared, &request_queue, &rank_thread, &watch);
            let thread = thread::Builder::new().name("progress".to_owned()).spawn_scoped(scope, serve)?;
            Ok(rank_loop(&mut ProgressThread { shared, thread, wake, requests }))
        })
    }
}

impl LinkDriver for ProgressThread<'_> {
    fn transmit(&mut self) -> Result<(), LinkBroken> {
        (self.wake)();
        Ok(())
    }

    fn receive(&mut self, wait: Duration) -> Result<Option<Arrival>, LinkBroken> {
        if lock(&self.shared.latest).is_none() && !wait.is_zero() {
            thread::park_timeout(wait);
        }
        let has_ended = self.thread.is_finished();
        let latest = lock(&self.shared.latest).take();
        assert!(latest.is_some() || !has_ended, "the progress thread panicked");
        latest.transpose()
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        let (answer, answered) = mpsc::channel();
        self.requests.send(answer).ok();
        (self.wake)();
        answered.recv().unwrap_or_default()
    }
}

impl Drop for ProgressThread<'_> {
    fn drop(&mut self) {
        self.shared.is_stopped.store(true, Release);
        (self.wake)();
    }
}

/// The life of a progress thread. It ends when it is stopped, or with the first link that breaks.
fn serve(
    mut links: Inline<dyn Transport + Send + '_>,
    shared: &ProgressThreadState,
    requests: &mpsc::Receiver<mpsc::Sender<Vec<(Rank, Duration)>>>,
    rank_thread: &Thread,
    watch: &WatchHandle,
) {
    host::set_urgency(Urgency::Prompt).ok();
    let bounds = |exchange: &Exchange| {
        (exchange.horizon(), exchange.pace().others(), exchange.lacking(), exchange.requests_for_values())
    };
    let mut latest = bounds(&lock(links.exchange));
    while !shared.is_stopped.load(Acquire) {
        watch.check_in();
        let received = links.receive(LONGEST_WAIT).transpose();
        requests.try_iter().for_each(|answer| drop(answer.send(links.take_round_trips())));
        let before = std::mem::replace(&mut latest, bounds(&lock(links.exchange)));
        let has_failed = matches!(received, Some(Err(_)));
        if has_failed || latest != before {
            *lock(&shared.latest) = received;
            rank_thread.unpark();
        }
        if has_failed {
            return;
        }
    }
}
