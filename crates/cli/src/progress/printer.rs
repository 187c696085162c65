//! Printing that cannot hold up a run. Stderr may be a pipe that nobody reads, a terminal after Ctrl-S, or a file on a
//! server that hangs.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

/// Stderr counts as blocked if it takes longer than this.
const PATIENCE: Duration = Duration::from_millis(200);

/// Something to be written to stderr.
pub struct Output {
    pub write: Box<dyn FnOnce() + Send>,
    /// It only says how far the run has come, so a later report makes it needless.
    pub is_report: bool,
}

/// Writes in order, on a thread of its own if one can be had. Dropping it waits until all is written.
pub struct Printer {
    thread: Option<(Sender<Output>, JoinHandle<()>)>,
    /// Gets a word for each output that is written.
    written: Receiver<()>,
    unwritten: usize,
    /// The latest report, if it came while stderr was blocked.
    held_back: Option<Output>,
}

impl Printer {
    pub fn new() -> Self {
        let ((queue, outputs), (done, written)) = (channel::<Output>(), channel());
        let thread = thread::Builder::new().name("printer".to_owned()).spawn(move || {
            for output in outputs {
                (output.write)();
                _ = done.send(());
            }
        });
        Self { thread: thread.ok().map(|thread| (queue, thread)), written, unwritten: 0, held_back: None }
    }

    /// One that writes on the calling thread.
    pub fn direct() -> Self {
        Self { thread: None, written: channel().1, unwritten: 0, held_back: None }
    }

    /// Returns once it is written, so that a kill loses nothing, unless stderr is blocked.
    pub fn print(&mut self, output: Output) {
        let Some((queue, _)) = &self.thread else { return (output.write)() };
        self.unwritten -= self.written.try_iter().count();
        let is_blocked = self.unwritten > 0;
        if output.is_report {
            self.held_back = None;
            if is_blocked {
                self.held_back = Some(output);
                return;
            }
        }
        for output in self.held_back.take().into_iter().chain([output]) {
            self.unwritten += usize::from(queue.send(output).is_ok());
        }
        while !is_blocked && self.unwritten > 0 && self.written.recv_timeout(PATIENCE).is_ok() {
            self.unwritten -= 1;
        }
    }
}

impl Drop for Printer {
    fn drop(&mut self) {
        if let Some((queue, thread)) = self.thread.take() {
            self.held_back.take().into_iter().for_each(|report| _ = queue.send(report));
            drop(queue);
            _ = thread.join();
        }
    }
}
