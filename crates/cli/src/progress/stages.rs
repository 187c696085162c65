//! Progress of a command that is mostly quick, and cannot tell how much of its work is left.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crate::output::note;

/// The time between two notes, and before the first.
const PAUSE: Duration = Duration::from_secs(5);

/// Says every few seconds which stage of its work the command is in, until it is dropped.
pub struct Stages(Option<(Sender<&'static str>, JoinHandle<()>)>);

impl Stages {
    /// It stays silent if no thread can be had.
    pub fn beginning_with(mut stage: &'static str) -> Self {
        let ((sender, stages), began) = (mpsc::channel(), Instant::now());
        let tell = move || {
            let mut due = PAUSE;
            loop {
                match stages.recv_timeout(due.saturating_sub(began.elapsed())) {
                    Ok(next) => stage = next,
                    Err(RecvTimeoutError::Disconnected) => return,
                    Err(RecvTimeoutError::Timeout) => {
                        note(format_args!("{stage}, after {} s", began.elapsed().as_secs()));
                        due = began.elapsed() + PAUSE;
                    }
                }
            }
        };
        Self(thread::Builder::new().spawn(tell).ok().map(|thread| (sender, thread)))
    }

    pub fn begin(&self, stage: &'static str) {
        self.0.iter().for_each(|(sender, _)| _ = sender.send(stage));
    }
}

impl Drop for Stages {
    fn drop(&mut self) {
        if let Some((sender, thread)) = self.0.take() {
            drop(sender);
            _ = thread.join();
        }
    }
}
