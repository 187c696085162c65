//! Says what a script or a machine waits for, once it has seen no progress for a minute.
//!
//! A thread of its own prints the report, so it also comes if the thread that waits is blocked. Nothing else depends on it.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};
use std::thread;
use std::time::{Duration, Instant};

/// The time without progress after which the first report comes. Each further one comes when that time has doubled.
const PATIENCE: Duration = Duration::from_secs(60);
/// How often the thread looks at the waits, and how often a wait is described anew.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Watches the waits of one script or machine. Its thread ends when all its clones and waits are dropped.
#[derive(Clone, Default)]
pub struct StallWatch(Arc<Mutex<Waits>>);

/// A wait that lasts until this is dropped. One that begins meanwhile is a part of it.
pub struct Wait {
    watch: StallWatch,
    depth: usize,
}

struct Waits {
    /// What each is for and its latest description, the outermost first.
    nested: Vec<(&'static str, String)>,
    progressed: Instant,
    described: Instant,
    /// The time without progress at which the next report is due.
    due_after: Duration,
}

impl Default for Waits {
    fn default() -> Self {
        let now = Instant::now();
        Self { nested: Vec::new(), progressed: now, described: now, due_after: PATIENCE }
    }
}

impl Waits {
    fn take_report(&mut self, who: &str, now: Instant) -> Option<String> {
        let stalled = now.saturating_duration_since(self.progressed);
        if self.nested.is_empty() || stalled < self.due_after {
            return None;
        }
        self.due_after = 2 * stalled;
        let what = Vec::from_iter(self.nested.iter().map(|(what, _)| *what)).join(", ");
        let state: String =
            self.nested.iter().flat_map(|it| it.1.lines()).flat_map(|it| ["\n  ", it]).collect();
        Some(format!("{who} has seen no progress for {} s. It waits {what}{state}", stalled.as_secs()))
    }
}

impl StallWatch {
    /// Has `print` say each report about `who`, such as "this script". A default watch reports nothing.
    pub fn new(who: &'static str, print: impl Fn(String) + Send + 'static) -> Self {
        let watch = Self::default();
        let watched = Arc::downgrade(&watch.0);
        let look = move || {
            while let Some(watch) = Weak::upgrade(&watched).map(Self) {
                let report = watch.waits().take_report(who, Instant::now());
                report.into_iter().for_each(&print);
                drop(watch);
                thread::sleep(LOOK_EVERY);
            }
        };
        // A process that can start no more threads only goes without these reports.
        _ = thread::Builder::new().name("stall watch".into()).spawn(look);
        watch
    }

    /// Begins a wait. `what` completes the sentence "It waits ...".
    #[must_use]
    pub fn wait(&self, what: &'static str) -> Wait {
        let mut waits = self.waits();
        if waits.nested.is_empty() {
            (waits.progressed, waits.due_after) = (Instant::now(), PATIENCE);
        }
        waits.nested.push((what, String::new()));
        Wait { watch: self.clone(), depth: waits.nested.len() - 1 }
    }

    /// Starts the minute anew.
    pub fn note_progress(&self) {
        let mut waits = self.waits();
        (waits.progressed, waits.due_after) = (Instant::now(), PATIENCE);
    }

    fn waits(&self) -> MutexGuard<'_, Waits> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Wait {
    /// Keeps the state of the protocol for a report. This is cheap to call often, since `state` is asked only once a second.
    pub fn describe(&self, state: impl FnOnce() -> String) {
        let mut waits = self.watch.waits();
        if waits.described.elapsed() >= LOOK_EVERY {
            waits.described = Instant::now();
            waits.nested.get_mut(self.depth).map(|it| it.1 = state()).unwrap_or_default();
        }
    }
}

impl Drop for Wait {
    fn drop(&mut self) {
        self.watch.waits().nested.truncate(self.depth);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wait_is_reported_after_a_minute_without_progress_and_then_ever_more_rarely() {
        let watch = StallWatch::default();
        let report_after = |seconds| {
            let mut waits = watch.waits();
            let now = waits.progressed + Duration::from_secs(seconds);
            waits.take_report("it", now)
        };
        assert_eq!(report_after(600), None, "nothing waits");
        let (_outer, inner) = (watch.wait("in a call"), watch.wait("for a reply"));
        watch.waits().described -= LOOK_EVERY;
        inner.describe(|| "one\ntwo".into());
        assert_eq!(report_after(59), None);
        let first = "it has seen no progress for 60 s. It waits in a call, for a reply\n  one\n  two";
        assert_eq!(report_after(60).unwrap(), first);
        assert_eq!(report_after(119), None);
        drop(inner);
        assert_eq!(report_after(120).unwrap(), "it has seen no progress for 120 s. It waits in a call");
        watch.note_progress();
        assert!(report_after(60).is_some());
    }
}
