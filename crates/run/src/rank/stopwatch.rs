//! Where a rank's time goes. Every moment belongs to one phase, so the phases add up to the wall time.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::mem;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use ranvier_engine::Tally;
use ranvier_epoch::{Effort, HoldUps, PhaseTimes};
use ranvier_model::Step;
use ranvier_plan::Rank;

use crate::control::{Phase, PhaseSpan};
use crate::host;

/// A commit names this many of the peers that a rank waited for longest.
const AWAITED_PEERS: usize = 3;
/// A shorter lap is shown as part of the span before it.
const SHORTEST_SPAN: Duration = Duration::from_micros(2);
/// A rank tells of its effort when it begins an epoch, and regularly in a window that has lasted this long.
const LONG_WINDOW: Duration = Duration::from_millis(1600);
const EFFORT_INTERVAL: Duration = Duration::from_millis(300);

pub struct Stopwatch {
    pub hold_ups: HoldUps,
    build: Duration,
    last_lap: Instant,
    /// The times since they were last reported.
    laps: Laps,
    /// Up to then: the build, all computing and exchanging, and all waiting for other ranks.
    totals: [Duration; 3],
    /// `None` before the first.
    effort_due: Option<Instant>,
    /// If the rank is traced: the spans since the last were taken, and the time of the last lap since 1970.
    trace: Option<(Vec<PhaseSpan>, Duration)>,
    core: Core,
    tally: Tally,
    messages: u64,
}

#[derive(Default)]
struct Laps {
    compute: Duration,
    exchange: Duration,
    wait: Duration,
    commit: Duration,
    /// The part of `wait` that each peer ended.
    wait_by_peer: BTreeMap<Rank, Duration>,
}

/// What the kernel had counted for the rank's thread when the times were last reported.
enum Core {
    /// The thread should have a core to itself, so its time in the queue for one is another program's doing.
    Own { queued: Duration },
    /// It takes turns with other ranks, so only its processor time is work.
    Shared { running: Duration },
}

impl Stopwatch {
    /// Starts at the first step of a rank whose build `began` earlier, and whose engine has counted `tally` so far.
    pub fn start(began: Instant, tally: Tally, hold_ups: HoldUps, own_cores: bool, is_traced: bool) -> Self {
        let (now, since_1970) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH));
        Self {
            hold_ups,
            build: now - began,
            last_lap: now,
            laps: Laps::default(),
            totals: [now - began, Duration::ZERO, Duration::ZERO],
            effort_due: None,
            trace: is_traced.then(|| (Vec::new(), since_1970.unwrap_or_default())),
            core: match own_cores {
                true => Core::Own { queued: ranvier_engine::time_queued() },
                false => Core::Shared { running: host::thread_cpu_time() },
            },
            tally,
            messages: 0,
        }
    }

    /// The time of the last lap, which saves a look at the clock.
    pub fn now(&self) -> Instant {
        self.last_lap
    }

    /// Books the time since the last lap, for a rank that has now taken `step`.
    pub fn lap(&mut self, phase: Phase, step: Step) -> Duration {
        self.lap_at(Instant::now(), phase, step)
    }

    /// The same for a lap that ended earlier.
    pub fn lap_at(&mut self, end: Instant, phase: Phase, step: Step) -> Duration {
        let took = end.saturating_duration_since(self.last_lap);
        self.last_lap += took;
        *match phase {
            Phase::Advance | Phase::Prepare => &mut self.laps.compute,
            Phase::Exchange => &mut self.laps.exchange,
            Phase::Wait(_) => &mut self.laps.wait,
            Phase::Commit => &mut self.laps.commit,
        } += took;
        if let Phase::Wait(Some(peer)) = phase {
            *self.laps.wait_by_peer.entry(peer).or_default() += took;
        }
        if let Some((spans, since_1970)) = &mut self.trace {
            let (start_ns, duration_ns) = (since_1970.as_nanos() as u64, took.as_nanos() as u64);
            *since_1970 += took;
            match spans.last_mut() {
                Some(last) if (last.phase, last.step) == (phase, step) || took < SHORTEST_SPAN => {
                    last.duration_ns += duration_ns;
                }
                _ => spans.push(PhaseSpan { phase, step, start_ns, duration_ns }),
            }
        }
        took
    }

    /// Books the time since the last lap nowhere, and gives it.
    pub fn skip(&mut self) -> Duration {
        let skipped = self.last_lap.elapsed();
        self.last_lap += skipped;
        self.trace.iter_mut().for_each(|(_, since_1970)| *since_1970 += skipped);
        skipped
    }

    /// The synaptic events in this `tally` have been counted by another rank.
    pub fn skip_events(&mut self, tally: Tally) {
        self.tally.synaptic_events = tally.synaptic_events;
    }

    /// The spans since the last call, if the rank is traced.
    pub fn take_spans(&mut self) -> Option<Vec<PhaseSpan>> {
        self.trace.as_mut().map(|(spans, _)| mem::take(spans))
    }

    /// The times and events of the rank's effort, if that is due.
    pub fn poll_effort(&mut self, tally: impl FnOnce() -> Tally) -> Option<Effort> {
        if Some(self.last_lap) < self.effort_due {
            return None;
        }
        self.effort_due = Some(self.last_lap + self.effort_due.map_or(LONG_WINDOW, |_| EFFORT_INTERVAL));
        let tally = tally();
        let [building, working, waiting] = self.totals_at(&tally);
        let (busy, queued) = match self.core {
            Core::Own { .. } => (working, ranvier_engine::time_queued()),
            Core::Shared { .. } => (host::thread_cpu_time(), Duration::ZERO),
        };
        Some(Effort {
            busy_s: (busy + queued).as_secs_f64(),
            queued_s: queued.as_secs_f64(),
            held_up_ms: self.hold_ups.totals_ms(),
            wall_s: (working + waiting).as_secs_f64(),
            building_s: building.as_secs_f64(),
            synaptic_events: tally.synaptic_events,
            ..Effort::default()
        })
    }

    /// With the laps that have not been reported yet. Storing synapses counts as building.
    fn totals_at(&self, tally: &Tally) -> [Duration; 3] {
        let ([building, working, waiting], storing) = (self.totals, tally.storing - self.tally.storing);
        let Laps { compute, exchange, wait, .. } = self.laps;
        [building + storing, working + (compute + exchange).saturating_sub(storing), waiting + wait]
    }

    /// What was spent since the last call, given the totals of the engine and the exchange.
    pub fn phase_times(
        &mut self,
        tally: Tally,
        messages: u64,
        round_trips: &[(Rank, Duration)],
    ) -> PhaseTimes {
        (self.totals, self.effort_due) = (self.totals_at(&tally), Some(self.last_lap + LONG_WINDOW));
        let Laps { compute, exchange, wait, commit, wait_by_peer } = mem::take(&mut self.laps);
        let since = |before: &mut Duration, now: Duration| now.saturating_sub(mem::replace(before, now));
        let (running_share, queued) = match &mut self.core {
            Core::Own { queued } => (1.0, since(queued, ranvier_engine::time_queued())),
            Core::Shared { running } => (
                since(running, host::thread_cpu_time()).div_duration_f64(compute + exchange).min(1.0),
                Duration::ZERO,
            ),
        };
        let [compute_s, exchange_s] = [compute, exchange].map(|time| time.as_secs_f64() * running_share);
        let (update, deliver) = (tally.update - self.tally.update, tally.deliver - self.tally.deliver);
        let updating_share = update.div_duration_f64(update + deliver).min(1.0);

        let mut awaited: Vec<_> = wait_by_peer.into_iter().collect();
        awaited.sort_unstable_by_key(|&(_, time)| Reverse(time));
        awaited.truncate(AWAITED_PEERS);
        let in_seconds = |times: &[(Rank, Duration)]| {
            times.iter().map(|(peer, time)| (*peer, time.as_secs_f64())).collect()
        };
        let phase_times = PhaseTimes {
            build_s: mem::take(&mut self.build).as_secs_f64(),
            update_s: compute_s * updating_share,
            deliver_s: compute_s * (1.0 - updating_share),
            exchange_s,
            wait_s: (wait + compute + exchange).as_secs_f64() - compute_s - exchange_s,
            commit_s: commit.as_secs_f64(),
            checkpoint_s: 0.0,
            storing_s: (tally.storing - self.tally.storing).as_secs_f64() * running_share,
            queued_s: queued.as_secs_f64(),
            awaited_s: in_seconds(&awaited),
            held_up_s: self.hold_ups.end_window(),
            round_trips_s: in_seconds(round_trips),
            synaptic_events: tally.synaptic_events - self.tally.synaptic_events,
            messages: messages.saturating_sub(self.messages),
            synapses: tally.synapses,
            peak_rss_bytes: host::peak_rss_bytes(),
        };
        (self.tally, self.messages) = (tally, messages);
        phase_times
    }
}
