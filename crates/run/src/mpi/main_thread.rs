//! Watches the main thread of a process in an MPI job. In the first process of a node, it runs the protocol.
//!
//! Over TCP, other machines or another launch take over from a machine that hangs. An MPI job may have no other node,
//! and would hold its allocation to the end.

use std::sync::Arc;
use std::time::Duration;
use std::{io, process, thread};

use nix::unistd::{alarm, write};

use crate::control::HEARTBEAT_INTERVAL;
use crate::local_ranks::HangDetector;
use crate::rank::Watchdog;
use crate::{Error, host};

/// How long the last words may take.
const LAST_WORDS_S: u32 = 5;

/// Watches the calling thread, which must be the only one of its runtime. That goes on until the process ends, since
/// it may also hang in its last message.
pub fn watch_main_thread(timeout: Duration) -> io::Result<()> {
    let watchdog = Watchdog::default();
    let handle = Arc::new(watchdog.watch("main"));
    handle.set_independent();
    let for_task = handle.clone();
    tokio::spawn(async move {
        loop {
            for_task.check_in();
            tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        }
    });
    let mut hangs = HangDetector::new(timeout, false);
    thread::Builder::new().name("watch".to_owned()).spawn(move || {
        let _outlives_the_runtime = handle;
        loop {
            if let Some(reason) = watchdog.tick(host::is_thread_working).and_then(|it| hangs.judge(&it)) {
                end_process(&Error::Job(format!("on {}, {reason}", host::name())));
            }
            thread::sleep(HEARTBEAT_INTERVAL);
        }
    })?;
    Ok(())
}

/// The thread that reports all other errors is the one that hangs, and perhaps in the middle of a report. So this goes
/// round the lock on standard error, and the alarm ends the process if nobody reads there.
fn end_process(error: &Error) -> ! {
    alarm::set(LAST_WORDS_S);
    _ = write(io::stderr(), format!("error: {error}\n").as_bytes());
    process::exit(1)
}
