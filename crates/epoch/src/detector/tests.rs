use super::*;
use crate::Timeouts;

const ME: u64 = 1;
const PEER: u64 = 2;
const TICK: Duration = Duration::from_millis(250);

struct Observer {
    detector: FailureDetector,
    now: Instant,
    hints: u64,
}

impl Observer {
    fn new() -> Self {
        let detector = FailureDetector::new(ME, Intervals::new(Timeouts::default(), 2));
        let mut observer = Self { detector, now: Instant::now(), hints: 0 };
        observer.detector.watch(PEER);
        observer.wait(TICK);
        observer
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        self.detector.tick(self.now, Intervals::new(Timeouts::default(), 2));
        self.detector.note_read(PEER, self.now);
    }

    fn receive(&mut self, hears_you: bool) {
        self.hints += 1;
        let hint = Hint { from: PEER, to: ME, number: self.hints, log_records: 0, heartbeat: 0, hears_you };
        self.detector.note_hint(&hint, self.now);
    }

    /// How many seconds after a hint the peer is given up, if within an hour.
    fn timeout_s(&mut self) -> Option<f64> {
        (1..=14_400).map(|ticks| (ticks * TICK).as_secs_f64()).find(|_| {
            self.wait(TICK);
            self.detector.liveness(PEER) == Liveness::Silent
        })
    }
}

#[test]
fn silence_counts_only_on_a_link_that_has_worked_both_ways() {
    let mut observer = Observer::new();
    observer.receive(false);
    assert_eq!(observer.timeout_s(), None);
    observer.receive(true);
    assert_eq!(observer.timeout_s(), Some(2.0));
}

#[test]
fn a_pause_of_the_observer_makes_nobody_suspect() {
    let mut observer = Observer::new();
    observer.receive(true);
    observer.wait(Duration::from_secs(3600));
    assert_eq!(observer.detector.liveness(PEER), Liveness::Alive);
}

#[test]
fn the_timeout_grows_only_with_epochs_that_the_peer_ends_and_neither_for_ever_nor_past_a_commit() {
    let mut observer = Observer::new();
    let mut after_silence = |ends_epoch: bool, then_commits: bool| {
        if ends_epoch {
            observer.detector.note_failed_epoch();
        }
        observer.receive(true);
        if then_commits {
            observer.detector.note_commit();
        }
        observer.timeout_s().unwrap()
    };
    assert_eq!([(); 3].map(|()| after_silence(false, false)), [2.0; 3]);
    assert_eq!([(); 7].map(|()| after_silence(true, false)), [4.0, 8.0, 16.0, 32.0, 64.0, 64.0, 64.0]);
    assert_eq!(after_silence(true, true), 2.0);
}
