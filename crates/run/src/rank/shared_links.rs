//! A rank that has peers on other machines, and forwards nothing, moves its frames itself. Another thread only serves them while
//! it is away for long, so that pings are answered and large frames keep flowing.
//!
//! Leaving all frames to that thread would add two wakings to the way of each. See `journal/the-whole-target.md`.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use std::{io, thread};

use ranvier_exchange::Transport;
use ranvier_plan::Rank;

use super::lock::lock;
use super::progress::{Arrival, Inline, LinkBroken, LinkDriver};
use super::watchdog::WatchHandle;

/// How often the other thread looks whether the rank has been at its links.
const INTERVAL: Duration = Duration::from_millis(5);

pub struct SharedLinks<'a> {
    state: Mutex<LinkState<'a>>,
    was_used: AtomicBool,
}

struct LinkState<'a> {
    links: Inline<'a, dyn Transport + Send + 'a>,
    /// What the other thread has found, and the rank has yet to hear of.
    found: Result<Option<Arrival>, LinkBroken>,
}

impl<'a> SharedLinks<'a> {
    /// Runs `rank_loop` on this thread. `wake` must end a wait of the transport.
    pub fn during<R>(
        links: Inline<'a, dyn Transport + Send + 'a>,
        wake: &(dyn Fn() + Sync),
        watch: WatchHandle,
        rank_loop: impl FnOnce(&mut dyn LinkDriver) -> R,
    ) -> io::Result<R> {
        let mut shared =
            &Self { state: Mutex::new(LinkState { links, found: Ok(None) }), was_used: true.into() };
        thread::scope(|scope| {
            let (_until_dropped, ended) = mpsc::channel::<()>();
            thread::Builder::new().name("progress".to_owned()).spawn_scoped(scope, move || {
                watch.set_independent();
                while ended.recv_timeout(INTERVAL) == Err(RecvTimeoutError::Timeout) {
                    watch.check_in();
                    shared.serve_while_away(wake);
                }
            })?;
            Ok(rank_loop(&mut shared))
        })
    }

    fn serve_while_away(&self, wake: &dyn Fn()) {
        if !self.was_used.swap(false, Relaxed)
            && let Ok(mut state) = self.state.try_lock()
            && let Ok(earlier) = state.found
        {
            state.found = state.links.receive(Duration::ZERO).map(|arrival| arrival.or(earlier));
            // That may have used up a waking that was meant for the rank.
            wake();
        }
    }

    fn state(&self) -> MutexGuard<'_, LinkState<'a>> {
        self.was_used.store(true, Relaxed);
        lock(&self.state)
    }
}

impl LinkDriver for &SharedLinks<'_> {
    fn transmit(&mut self) -> Result<(), LinkBroken> {
        self.state().links.transmit()
    }

    fn receive(&mut self, wait: Duration) -> Result<Option<Arrival>, LinkBroken> {
        let mut state = self.state();
        let earlier = std::mem::replace(&mut state.found, Ok(None))?;
        Ok(state.links.receive(if earlier.is_some() { Duration::ZERO } else { wait })?.or(earlier))
    }

    fn take_round_trips(&mut self) -> Vec<(Rank, Duration)> {
        self.state().links.take_round_trips()
    }
}
