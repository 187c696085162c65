//! The signals that end a run or a sweep.

use std::io;
use std::task::Poll;

use futures::{Stream, stream};
use ranvier_epoch::Interrupt;
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};

use crate::exit::Exit;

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
    if interrupt == Interrupt::Stop { Exit::Unfinished } else { Exit::Interrupted }
}

/// Does `work` on a thread of its own, so that signals are heard however long it reads or computes. If this future is
/// dropped, the work goes on until the process ends. So it must change nothing that lasts.
pub async fn aside<T: Send + 'static>(work: impl AsyncFnOnce() -> T + Send + 'static) -> T {
    let runtime = Handle::current();
    let done = tokio::task::spawn_blocking(move || runtime.block_on(work())).await;
    done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}
