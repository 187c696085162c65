//! Congestion control for a machine's writes to the store. There is no I/O here.
//!
//! Heartbeats and records of the log wait in the same queues as parts, on the link and in the store. If those queues
//! hold many seconds of parts, healthy machines and gateways seem dead, and their work is begun again. So a machine has
//! only as many bytes on their way as leave its small calls quick, much as LEDBAT does for packets.

use std::ops::Range;
use std::time::Duration;

use tokio::time::Instant;

/// The default of [`Settings::parts_in_flight`](crate::Settings::parts_in_flight).
pub const PARTS_IN_FLIGHT: u64 = 4;

/// The first part has this fraction of the full size.
const FIRST_PART_DIVISOR: u64 = 16;

/// On a slow store, parts shrink to this fraction of their full size.
const SMALLEST_PART_DIVISOR: u64 = 64;

/// A small call may take this long because of the parts. It is half of the shortest time after which one is given up.
const TARGET_DELAY: Duration = Duration::from_millis(500);

/// It may also take this many times as long as without them, since a store that others keep busy is uneven.
const TARGET_OVER_IDLE: u32 = 4;

/// The base delay is at most this fraction of the timeout. It may come from the parts of the run's other machines, and
/// without a bound they would outbid each other until all seem dead.
const BASE_DELAY_DIVISOR: u32 = 4;

/// A delay that a pause of the parts does not end counts for up to this fraction of the timeout, for the same reason.
const PAUSED_DELAY_DIVISOR: u32 = 2;

/// While a delay is near that bound or beyond it, all machines whose parts could cause it pause too. One that
/// outlasts a pause of so many calls is therefore the store's own, and raises the bound by as many steps as it needs.
const CALLS_IN_LONG_PAUSE: u32 = 8;

/// A slow store is also uneven, so a bound on its delay needs this factor of room.
const UNEVENNESS: f64 = 1.4;

/// A heartbeat is given up after this many timeouts, so the bound rises no further.
const MOST_TIMEOUTS_OF_DELAY: u32 = 2;

/// How many bytes may be on their way to the store, and in parts of what size.
pub(super) struct UploadLimit {
    full_part_bytes: u64,
    /// The most full parts that may be on their way.
    pub most_parts: u64,
    /// How long a machine may be silent in the store.
    timeout: Duration,
    bytes: u64,
    /// How long a small call takes at present.
    delay: Duration,
    /// The same, from when no part was on its way.
    idle_delay: Duration,
    /// The delay that remained at the lowest limit. It shows a store that turned slow while parts were on their way.
    base_delay: Duration,
    /// No part is begun until a small call has shown whether more than the greatest base delay remains without them.
    pause: Option<Pause>,
    /// What that call took, or any quicker one since.
    paused_delay: Duration,
    /// The least delay since the start of a pause that took all of its time.
    lasting_delay: Duration,
    /// Whether no other machine of the run saves.
    pub is_alone: bool,
    /// Since when every small call has been near the bound, or late in spite of the lowest limit, and the least of their
    /// delays.
    held_back: Option<(Instant, Duration)>,
    /// The last small call that took longer than it should.
    late_call: Option<Range<Instant>>,
    /// When a part was last on its way.
    busy_at: Option<Instant>,
}

struct Pause {
    ends_by: Instant,
    least_delay: Duration,
}

impl UploadLimit {
    /// It begins with one small part, and doubles with each round of parts that the store takes well.
    pub fn new(full_part_bytes: u64, timeout: Duration) -> Self {
        let bytes = full_part_bytes.div_ceil(FIRST_PART_DIVISOR);
        Self {
            full_part_bytes,
            most_parts: PARTS_IN_FLIGHT,
            timeout,
            bytes,
            delay: Duration::ZERO,
            idle_delay: Duration::ZERO,
            base_delay: Duration::ZERO,
            pause: None,
            lasting_delay: Duration::ZERO,
            paused_delay: Duration::ZERO,
            is_alone: false,
            held_back: None,
            late_call: None,
            busy_at: None,
        }
    }

    /// It is less while a small call is overdue, since parts that never get through would never lower it.
    pub fn bytes(&self) -> u64 {
        let headroom = self.headroom(self.delay).min(1.0);
        ((self.bytes as f64 * headroom) as u64).max(self.least_bytes())
    }

    pub fn is_paused(&self) -> bool {
        self.pause.is_some()
    }

    /// Whether a small call takes longer than is put down to the store without a pause.
    pub fn has_slow_calls(&self) -> bool {
        self.delay > self.timeout / BASE_DELAY_DIVISOR
    }

    pub fn most_bytes(&self) -> u64 {
        self.most_parts * self.full_part_bytes
    }

    /// Parts get fewer before they get smaller. On a link that drops packets it is the number of transfers that counts.
    pub fn part_bytes(&self) -> u64 {
        self.bytes.min(self.full_part_bytes)
    }

    /// Takes note of when a recent small call began and ended.
    pub fn observe(&mut self, small_call: Range<Instant>) {
        self.delay = small_call.end - small_call.start;
        if self.is_paused() {
            self.observe_in_pause(&small_call);
        } else if self.busy_at < Some(small_call.start) {
            self.idle_delay = self.delay;
        }
        self.lasting_delay = self.lasting_delay.min(self.delay);
        self.base_delay = self.base_delay.min(self.delay);
        self.paused_delay = self.paused_delay.min(self.delay);
        let (is_late, earlier) = (self.headroom(self.delay) < 1.0, self.held_back.take());
        if is_late && self.bytes == self.least_bytes() || self.is_near_bound() {
            let (since, least_delay) = earlier.unwrap_or((small_call.end, self.delay));
            let least_delay = least_delay.min(self.delay);
            if small_call.end < since + self.timeout {
                self.held_back = Some((since, least_delay));
            } else {
                self.base_delay = least_delay.min(self.timeout / BASE_DELAY_DIVISOR);
                if (self.is_alone || self.timeout / BASE_DELAY_DIVISOR < least_delay.mul_f64(UNEVENNESS))
                    && least_delay < MOST_TIMEOUTS_OF_DELAY * self.timeout
                {
                    let ends_by =
                        small_call.end + CALLS_IN_LONG_PAUSE * least_delay.max(self.most_paused_delay());
                    self.pause.get_or_insert(Pause { ends_by, least_delay });
                }
            }
        }
        if is_late {
            self.late_call = Some(small_call);
        }
    }

    fn observe_in_pause(&mut self, small_call: &Range<Instant>) {
        let is_idle = self.busy_at < Some(small_call.start);
        let is_bearable = !self.is_near_bound() && self.delay < TARGET_DELAY + self.most_paused_delay();
        let Some(pause) = &mut self.pause else { return };
        pause.least_delay = pause.least_delay.min(self.delay);
        if is_idle && self.is_alone {
            // There is no other machine whose queue this could be.
            self.idle_delay = self.delay;
        } else if small_call.end >= pause.ends_by {
            if !is_bearable {
                self.lasting_delay = self.lasting_delay.max(pause.least_delay);
            }
        } else if !is_bearable || !is_idle {
            return;
        }
        // The same call is observed again, and must not pass for one of an idle machine then.
        (self.pause, self.paused_delay) = (None, self.delay);
        self.busy_at = self.busy_at.max(Some(small_call.end));
    }

    /// A part is on its way `now`.
    pub fn set_busy(&mut self, now: Instant) {
        self.busy_at = Some(now);
    }

    /// A part was written in the time of `write`. Over a round of parts, this scales the limit by its growth, but by
    /// at most 2.
    pub fn written(&mut self, part_bytes: u64, write: Range<Instant>) {
        // Where packets are dropped, most small calls are lucky. So one that was late counts against each part that it met.
        let late_call = self.late_call.as_ref().filter(|call| call.end > write.start);
        let delay = late_call.map_or(self.delay, |call| call.end - call.start);
        // A part that was quick has met no long queue, whatever a small call met.
        let change = part_bytes as f64 * (self.growth(delay.min(write.end - write.start)).min(2.0) - 1.0);
        self.bytes = ((self.bytes as f64 + change) as u64).clamp(self.least_bytes(), self.most_bytes());
    }

    /// By what factor this delay may still grow.
    fn headroom(&self, delay: Duration) -> f64 {
        self.allowed_delay().div_duration_f64(delay)
    }

    fn allowed_delay(&self) -> Duration {
        let paused = (TARGET_OVER_IDLE * self.paused_delay).min(self.most_paused_delay());
        let base = self.base_delay.mul_f64(UNEVENNESS).min(self.timeout / BASE_DELAY_DIVISOR);
        TARGET_DELAY + base.max(TARGET_OVER_IDLE * self.idle_delay).max(paused)
    }

    /// By what factor the parts on their way may grow. They add nothing to the delay that remains without them. But all
    /// of that which has not lasted may be the queue of other machines, and must stay within the bound if it grows too.
    fn growth(&self, delay: Duration) -> f64 {
        let headroom = self.headroom(delay);
        if headroom <= 1.0 {
            return headroom;
        }
        let up_to = |most: Duration, fixed: Duration| {
            most.saturating_sub(fixed).div_duration_f64(delay.saturating_sub(fixed))
        };
        let hoped = up_to(self.allowed_delay(), self.base_delay.max(self.paused_delay));
        let safe = up_to(TARGET_DELAY + self.most_paused_delay(), self.lasting_delay);
        hoped.min(safe).max(headroom)
    }

    /// Whether the bound leaves too little room to grow, and could rise.
    fn is_near_bound(&self) -> bool {
        let (bound, needed) = (self.most_paused_delay(), self.delay.mul_f64(UNEVENNESS));
        bound < MOST_TIMEOUTS_OF_DELAY * self.timeout
            && needed > self.allowed_delay().max(TARGET_DELAY + bound)
    }

    fn most_paused_delay(&self) -> Duration {
        // All machines have the same steps, so one that measures the queue of the others does not outbid them.
        let step = self.timeout / PAUSED_DELAY_DIVISOR;
        // That delay is the least of many, and the longest need room too.
        let needed = self.lasting_delay.mul_f64(2.0 * UNEVENNESS).saturating_sub(TARGET_DELAY);
        let steps = needed.div_duration_f64(step) as u32;
        (step * steps.saturating_add(1)).min(MOST_TIMEOUTS_OF_DELAY * self.timeout)
    }

    pub fn least_bytes(&self) -> u64 {
        self.full_part_bytes.div_ceil(SMALLEST_PART_DIVISOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: f64 = (1 << 20) as f64;
    const TIMEOUT: Duration = Duration::from_secs(8);

    /// The limit in MiB after some rounds of parts. `times_s` gives the times of a small call and of a part, for the
    /// MiB that are on their way.
    fn limit_mib(times_s: impl Fn(f64) -> (f64, f64)) -> f64 {
        let (mut limit, mut now) = (UploadLimit::new(16 << 20, TIMEOUT), Instant::now());
        limit.observe(now..now + Duration::from_secs_f64(times_s(0.0).0));
        limit.set_busy(now);
        for _ in 0..12 {
            let bytes = limit.bytes();
            let (small_call_s, part_s) = times_s(bytes as f64 / MIB);
            limit.observe(now..now + Duration::from_secs_f64(small_call_s));
            limit.written(bytes, now..now + Duration::from_secs_f64(part_s));
            now += Duration::from_secs(1000);
            limit.set_busy(now);
        }
        limit.bytes() as f64 / MIB
    }

    #[test]
    fn a_shared_queue_holds_half_a_second_of_parts() {
        for (mib_per_s, expected_mib) in [(1000.0, 64.0), (25.0, 12.5), (1.0, 0.5), (0.01, 0.25)] {
            let found_mib = limit_mib(|mib| (mib / mib_per_s, mib / mib_per_s));
            assert!((found_mib / expected_mib - 1.0).abs() < 0.2, "{found_mib} at {mib_per_s}");
        }
    }

    #[test]
    fn slowness_that_the_parts_do_not_cause_does_not_hold_them_back() {
        let slow_for_parts = limit_mib(|_| (0.01, 5.0));
        let slow_for_all = limit_mib(|mib| if mib > 0.0 { (4.0, 4.0) } else { (2.0, 2.0) });
        assert_eq!([slow_for_parts, slow_for_all], [64.0; 2]);
    }

    /// The time to write 2 GiB, and the longest call after the first. The store was quick while the
    /// machine was idle. From then on `delay_s` gives the time of every call, for the MiB that are on their way.
    fn long_save_s(delay_s: impl Fn(f64) -> f64) -> (f64, f64) {
        long_save_of_all_s(1, delay_s)
    }

    /// The same for so many `machines`, which begin one after the other.
    fn long_save_of_all_s(machines: usize, delay_s: impl Fn(f64) -> f64) -> (f64, f64) {
        let new = |_| UploadLimit { is_alone: machines == 1, ..UploadLimit::new(16 << 20, TIMEOUT) };
        let (mut limits, began) = (Vec::from_iter((0..machines).map(new)), Instant::now());
        let (mut now, mut written_mib, mut longest_s) = (began, 0.0, 0.0);
        limits.iter_mut().for_each(|limit| limit.observe(now..now + Duration::from_millis(10)));
        let mut saving = 0;
        while written_mib < 2048.0 {
            saving = machines.min(saving + 1);
            let on_their_way = |limit: &UploadLimit| if limit.is_paused() { 0 } else { limit.bytes() };
            let mib = limits[..saving].iter().map(on_their_way).sum::<u64>() as f64 / MIB;
            let call = now..now + Duration::from_secs_f64(delay_s(mib));
            if now > began {
                longest_s = delay_s(mib).max(longest_s);
            }
            (now, written_mib) = (call.end + Duration::from_millis(1), written_mib + mib);
            for limit in &mut limits[..saving] {
                let bytes = on_their_way(limit);
                if bytes > 0 {
                    limit.set_busy(call.end);
                }
                limit.observe(call.clone());
                limit.written(bytes, call.clone());
            }
        }
        ((now - began).as_secs_f64(), longest_s)
    }

    #[test]
    fn a_store_that_turns_slow_for_all_in_the_middle_of_a_save_does_not_hold_it_back_for_good() {
        for delay_s in [0.7, 1.2, 2.0, 2.4, 3.0, 6.0] {
            let (save_s, _) = long_save_s(|_| delay_s);
            assert!(save_s < 70.0 * delay_s, "{save_s} s at {delay_s} s a call");
        }
    }

    #[test]
    fn a_link_that_is_slow_even_for_the_smallest_part_never_gets_a_long_queue() {
        for mib_per_s in [0.4, 0.2, 0.1] {
            let (_, longest_s) = long_save_s(|mib| mib / mib_per_s);
            assert!(longest_s < 2.6, "{longest_s} s at {mib_per_s} MiB/s");
        }
    }

    #[test]
    fn nor_does_a_slow_store_hold_back_several_machines() {
        let (save_s, _) = long_save_of_all_s(4, |_| 3.0);
        assert!(save_s < 40.0 * 3.0, "{save_s} s");
    }

    #[test]
    fn nor_does_one_that_takes_more_than_half_the_timeout() {
        for (machines, delay_s) in [(4, 5.0), (4, 7.0), (4, 10.0), (4, 14.0), (1, 9.0), (1, 13.0)] {
            let (save_s, _) = long_save_of_all_s(machines, |_| delay_s);
            assert!(save_s < 70.0 * delay_s, "{save_s} s for {machines} at {delay_s} s a call");
        }
    }

    /// The calls that it takes each of some `machines` to write 160 MiB, where a round of parts takes three, as on S3.
    /// They take `delay_s`, and by turns so much of it `more_or_less`.
    fn calls_for_a_save_on_s3(machines: usize, idle_delay_s: f64, delay_s: f64, more_or_less: f64) -> usize {
        let mut limit = UploadLimit { is_alone: machines == 1, ..UploadLimit::new(16 << 20, TIMEOUT) };
        let (mut now, mut written, mut calls) = (Instant::now(), 0, 0);
        limit.observe(now..now + Duration::from_secs_f64(idle_delay_s));
        now += Duration::from_secs_f64(idle_delay_s);
        while written < 160 << 20 && calls < 1000 {
            let (began, bytes) = (now, if limit.is_paused() { 0 } else { limit.bytes() });
            for _ in 0..if bytes > 0 { 3 } else { 1 } {
                let factor = 1.0 + more_or_less * [0.0, 1.0, 0.0, -1.0][calls % 4];
                let call = now..now + Duration::from_secs_f64(factor * delay_s);
                (now, calls) = (call.end + Duration::from_millis(1), calls + 1);
                if bytes > 0 {
                    limit.set_busy(call.end);
                }
                limit.observe(call);
            }
            limit.written(bytes, began..now);
            written += bytes;
        }
        calls
    }

    fn assert_at_most_twice_as_long(machines: usize, delay_s: f64, more_or_less: f64) {
        let [turned, always] =
            [0.01, delay_s].map(|idle_s| calls_for_a_save_on_s3(machines, idle_s, delay_s, more_or_less));
        assert!(
            turned <= 2 * always,
            "it crawls: {turned} calls of {delay_s} s for {machines}, and not {always}"
        );
    }

    #[test]
    fn a_store_that_turns_very_slow_takes_at_most_twice_as_long_as_one_that_always_was() {
        for delay_s in [2.0, 4.2, 5.0, 7.0, 8.2, 9.0, 12.0, 14.0] {
            for (machines, more_or_less) in [(1, 0.0), (1, 0.25), (3, 0.0)] {
                assert_at_most_twice_as_long(machines, delay_s, more_or_less);
            }
        }
    }

    #[test]
    fn so_does_an_uneven_one_whose_quickest_calls_are_within_a_bound() {
        [2.5, 7.0, 8.0, 11.0].into_iter().for_each(|delay_s| assert_at_most_twice_as_long(3, delay_s, 0.25));
    }

    /// A known issue. Around half the timeout, such calls look like the queue of the other machines.
    #[test]
    #[should_panic(expected = "it crawls")]
    fn so_does_an_uneven_one_for_several_machines() {
        [3.0, 5.0, 7.0, 9.0].into_iter().for_each(|delay_s| assert_at_most_twice_as_long(3, delay_s, 0.25));
    }

    #[test]
    fn a_queue_that_the_smallest_parts_of_many_machines_make_is_not_taken_for_a_slow_store() {
        for (machines, mib_per_s) in [(8, 0.4), (32, 1.0), (64, 1.5)] {
            let (_, longest_s) = long_save_of_all_s(machines, |mib| 0.01 + mib / mib_per_s);
            let smallest_parts_s = machines as f64 / 4.0 / mib_per_s;
            assert!(longest_s < 1.2 * smallest_parts_s + 1.0 / mib_per_s, "{longest_s} s for {machines}");
        }
    }

    #[test]
    fn machines_that_share_a_slow_link_do_not_outbid_each_other_until_they_seem_dead() {
        for (machines, latency_s, mib_per_s) in [(8, 0.0, 0.8), (8, 0.0, 0.6), (3, 3.0, 1.0), (16, 2.5, 8.0)]
        {
            let (_, longest_s) = long_save_of_all_s(machines, |mib| latency_s + mib / mib_per_s);
            assert!(longest_s < 0.75 * TIMEOUT.as_secs_f64(), "{longest_s} s for {machines}");
        }
    }

    #[test]
    fn one_late_call_among_quick_ones_lowers_it() {
        let (mut limit, began) = (UploadLimit::new(16 << 20, TIMEOUT), Instant::now());
        let at = |time_ms| began + Duration::from_millis(time_ms);
        limit.set_busy(at(4000));
        [at(0)..at(10), at(1000)..at(2000), at(3000)..at(3010)]
            .into_iter()
            .for_each(|call| limit.observe(call));
        limit.written(1 << 20, at(0)..at(4000));
        assert_eq!(limit.bytes(), 1 << 19);
    }

    #[test]
    fn it_falls_while_a_small_call_waits_even_if_no_part_gets_through() {
        let (mut limit, now) = (UploadLimit::new(16 << 20, TIMEOUT), Instant::now());
        limit.set_busy(now);
        limit.observe(now..now + Duration::from_secs(1));
        assert_eq!(limit.bytes(), 1 << 19);
    }
}
