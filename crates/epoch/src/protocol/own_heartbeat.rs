//! When this machine's heartbeat is written to the store: regularly, and sooner when it has news.

use std::time::Duration;

use tokio::time::Instant;

use super::knowledge::Knowledge;
use crate::Event;
use crate::detector::Liveness;
use crate::heartbeat::Heartbeat;
use crate::intervals::SHORTEST_POLL;

/// However short the windows, all machines together write at most a thousand heartbeats a second to tell of them.
const NEWS_INTERVAL_A_WORKER: Duration = Duration::from_millis(1);

/// A window takes two pieces of news from each machine, and the second follows the first closely. So it may come this many times
/// sooner than that limit allows, and the next is later for it.
const HASTE: u32 = 8;

impl Knowledge<'_> {
    /// The least mean time between two heartbeats with news of a window.
    fn mean_news_interval(&self) -> Duration {
        (self.log.workers().count() as u32 * NEWS_INTERVAL_A_WORKER).max(SHORTEST_POLL)
    }

    /// The least time between any two of them, for their writer and for their readers.
    pub(super) fn least_news_interval(&self) -> Duration {
        (self.mean_news_interval() / HASTE).max(SHORTEST_POLL)
    }

    /// The time after the last write at which news may be written. Only every second interval has to make up the mean.
    fn news_interval(&self) -> Duration {
        let last_interval = self.news.last_write.map_or(Duration::ZERO, |(_, interval)| interval);
        let mean = self.mean_news_interval();
        (2 * mean)
            .saturating_sub(last_interval.max(self.least_news_interval()))
            .max(self.least_news_interval())
    }

    /// Says what the run waits for. Trouble with the store comes before whatever else has `held_up` the run.
    pub(super) fn set_waiting(&mut self, store_trouble: Option<String>, held_up: Option<&str>) {
        let waiting =
            store_trouble.as_ref().map(|why| format!("for the store: {why}")).or(held_up.map(Into::into));
        self.heartbeat.store_trouble = store_trouble;
        if waiting != self.heartbeat.waiting {
            self.report(waiting.clone().map_or(Event::Resumed, Event::Waiting));
            self.heartbeat.waiting = waiting;
            self.news.is_unwritten |= self.leads();
        }
    }

    /// Tells the machines whose hints have stopped that this one lives, before they give it up.
    pub(super) fn publish_links(&mut self) {
        let mut links_down = self.detector.links_down();
        // All followers read the leader's heartbeat, which must not grow with the machines that a large run has lost.
        if self.leads() && self.is_large_run() {
            links_down.retain(|&id| self.detector.liveness(id) < Liveness::Silent);
        }
        if links_down != self.heartbeat.links_down {
            let is_new = |id: &u64| self.heartbeat.links_down.binary_search(id).is_err();
            self.news.is_urgent |=
                links_down.iter().any(|id| is_new(id) && self.detector.relies_on_link(*id));
            (self.heartbeat.links_down, self.news.is_unwritten) = (links_down, true);
        }
    }

    /// How long after the last write the next is due.
    pub fn heartbeat_interval(&self) -> Duration {
        let (intervals, is_linked) = (self.intervals(), self.is_linked_to_leader());
        if self.news.is_urgent {
            SHORTEST_POLL
        } else if self.news.is_unwritten && (is_linked || self.heartbeat.schedule.is_some()) {
            self.news_interval()
        } else if self.news.is_unwritten {
            intervals.poll
        } else if is_linked {
            intervals.linked_heartbeat()
        } else if self.heartbeat.cut_off_from().next().is_some() {
            // The leader blames nobody for a broken link until it has heard from both ends again.
            intervals.hint.clamp(intervals.poll, intervals.heartbeat)
        } else {
            intervals.heartbeat
        }
    }

    /// The heartbeat to write now.
    pub fn next_heartbeat(&mut self, unix_ms: u64) -> Heartbeat {
        (self.heartbeat.number, self.heartbeat.unix_ms) = (self.heartbeat.number + 1, unix_ms);
        self.heartbeat.run_size = self.run_size();
        self.heartbeat.since_pause = self.detector.since_own_pause();
        self.heartbeat.pauses = self.detector.own_pauses();
        // A machine that pauses may miss an epoch, and must not come back as a newcomer without its probation.
        if let Some(planned) = self.log.epoch.as_ref().and_then(|epoch| epoch.planned_machine(self.id())) {
            let own = &mut self.heartbeat.capacity;
            (own.probation_s, own.quiet_s) = (planned.probation_s, planned.quiet_s);
        }
        let interval = self.news.last_write.map_or(Duration::MAX, |(began, _)| began.elapsed());
        self.news.last_write = Some((Instant::now(), interval));
        if self.news.is_unwritten {
            self.news.first_with_it = self.heartbeat.number;
            self.news.saved = self.heartbeat.saved.iter().map(|saved| saved.share.end).collect();
        }
        (self.news.is_unwritten, self.news.is_urgent) = (false, false);
        let mut heartbeat = self.heartbeat.clone();
        // Only the leader needs a machine's shares, and all followers read the leader's heartbeat.
        if self.leads() && self.is_large_run() {
            heartbeat.saved.clear();
        }
        heartbeat
    }

    /// If the store `is_settled` after its last outage, the heartbeats of others can be expected to get through too.
    pub fn handle_heartbeat_written(&mut self, is_settled: bool) {
        self.news.written = self.news.first_with_it;
        if is_settled {
            self.detector.note_own_heartbeat();
        }
    }
}
