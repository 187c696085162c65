//! Watches the thread that runs the protocol on a node of an MPI job.
//!
//! Over TCP, other machines or another launch take over from a machine that hangs. An MPI job may have no other node,
//! and would hold its allocation to the end.

use std::sync::Arc;
use std::time::Duration;
use std::{io, process, thread};

use nix::unistd::{alarm, write};

use super::hangs::HangDetector;
use crate::control::HEARTBEAT_INTERVAL;
use crate::rank::{WatchHandle, Watchdog};
use crate::{Error, host};

/// How long the last words may take.
const LAST_WORDS_S: u32 = 5;

/// The thread is watched for as long as this is kept.
pub struct MainThreadWatch {
    _handle: Arc<WatchHandle>,
}

impl MainThreadWatch {
    /// Watches the calling thread, which must be the only one of its runtime.
    pub fn start(timeout: Duration) -> io::Result<Self> {
        let watchdog = Watchdog::default();
        let handle = Arc::new(watchdog.watch("main"));
        handle.set_independent();
        let (for_task, for_thread) = (Arc::downgrade(&handle), Arc::downgrade(&handle));
        tokio::spawn(async move {
            while for_task.upgrade().inspect(|handle| handle.check_in()).is_some() {
                tokio::time::sleep(HEARTBEAT_INTERVAL).await;
            }
        });
        let mut hangs = HangDetector::new(timeout, false);
        thread::Builder::new().name("watch".to_owned()).spawn(move || {
            while for_thread.strong_count() > 0 {
                if let Some(reason) = watchdog.tick(host::is_thread_working).and_then(|it| hangs.judge(&it)) {
                    end_process(&Error::Job(format!("on {}, {reason}", host::name())));
                }
                thread::sleep(HEARTBEAT_INTERVAL);
            }
        })?;
        Ok(Self { _handle: handle })
    }
}

/// The thread that reports all other errors is the one that hangs, and perhaps in the middle of a report. So this goes
/// round the lock on standard error, and the alarm ends the process if nobody reads there.
fn end_process(error: &Error) -> ! {
    alarm::set(LAST_WORDS_S);
    _ = write(io::stderr(), format!("error: {error}\n").as_bytes());
    process::exit(1)
}
