//! The signals that end a run or a sweep.

use std::io;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use futures::{Stream, StreamExt, stream};
use ranvier_epoch::Interrupt;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, sleep_until};

use crate::exit::Exit;

/// After a stop, last words may take until so long after the signal. Their reader may only be slow.
const PATIENCE_AFTER_A_STOP: Duration = Duration::from_secs(20);
/// They always get this long.
const LEAST_PATIENCE: Duration = Duration::from_secs(2);

/// From this call on, those signals are caught and no longer end the process.
pub fn interrupts() -> io::Result<impl Stream<Item = Interrupt>> {
    let mut signals = [
        (signal(SignalKind::interrupt())?, Interrupt::Abort),
        (signal(SignalKind::terminate())?, Interrupt::Stop),
        (signal(SignalKind::user_defined1())?, Interrupt::Stop),
    ];
    Ok(stream::poll_fn(move |context| {
        let mut raised =
            signals.iter_mut().filter_map(|(signal, it)| signal.poll_recv(context).is_ready().then_some(*it));
        raised.next().map_or(Poll::Pending, |interrupt| Poll::Ready(Some(interrupt)))
    }))
}

pub fn exit_after(interrupt: Interrupt) -> Exit {
    if interrupt.is_stop() { Exit::Unfinished } else { Exit::Interrupted }
}

/// Does `work` on a thread of its own, so that signals are heard however long it reads or computes. If this future is
/// dropped, the work goes on until the process ends. So it must change nothing that lasts.
pub async fn aside<T: Send + 'static>(work: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let runtime = Handle::current();
    let done = tokio::task::spawn_blocking(move || runtime.block_on(work())).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

/// Has `print` say the command's last words. Their reader is waited for without end, unless a signal comes or has come
/// `earlier`. `None` if it was given up.
pub async fn last_words<T: Send + 'static>(
    print: impl FnOnce() -> T + Send + 'static,
    earlier: Vec<(Interrupt, Instant)>,
    interrupts: impl Stream<Item = Interrupt>,
) -> Option<T> {
    let signals = stream::iter(earlier).chain(interrupts.map(|it| (it, Instant::now())));
    let patience = |(interrupt, at): (Interrupt, _)| {
        let limit = if interrupt.is_stop() { at + PATIENCE_AFTER_A_STOP } else { at };
        sleep_until(Ord::max(limit, Instant::now() + LEAST_PATIENCE))
    };
    let mut lapses = pin!(signals.map(patience).buffer_unordered(usize::MAX));
    tokio::select! {
        biased;
        printed = aside(async || print()) => Some(printed),
        Some(()) = lapses.next() => None,
    }
}
