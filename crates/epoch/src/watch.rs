//! Who has been heard from, on a clock that stands still while the observer cannot tell.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::notice::Notice;
use crate::pace::Pace;

/// The latest notice of each machine in sight.
///
/// Silence means something only if the observer would have heard. So the watch's clock advances only when a
/// look at the store succeeds and the observer's own notices get through, and then by a bounded amount: a store
/// that is slow, away or full, or a pause of the observer itself, makes nobody seem silent.
#[derive(Debug, Default)]
pub(crate) struct Watch {
    now: Duration,
    last_look: Option<Instant>,
    /// How far the clock may still advance on the strength of the observer's last notice.
    credit: Duration,
    sightings: BTreeMap<u64, Sighting>,
}

#[derive(Debug)]
struct Sighting {
    /// `None` once the machine is known to have left or died.
    notice: Option<Notice>,
    heard: Duration,
}

impl Watch {
    pub fn now(&self) -> Duration {
        self.now
    }

    /// The observer's own notice was written.
    pub fn vouch(&mut self, pace: Pace) {
        self.credit = 3 * pace.beat / 2;
    }

    /// A look at the store has succeeded. Call before noting what it saw.
    pub fn advance(&mut self, now: Instant) {
        let passed = self.last_look.replace(now).map_or(Duration::ZERO, |last| (now - last).min(self.credit));
        self.credit -= passed;
        self.now += passed;
    }

    /// Notes a machine's notice, or that it has none.
    pub fn note(&mut self, id: u64, notice: Option<Notice>) {
        let known = self.sightings.get(&id).and_then(|sighting| sighting.notice.as_ref());
        // A write that its author gave up on can still land, after newer ones.
        if known.zip(notice.as_ref()).is_none_or(|(known, seen)| seen.beat > known.beat) {
            self.sightings.insert(id, Sighting { notice, heard: self.now });
        }
    }

    /// Forgets machines that were not looked at, since their silence was not observed.
    pub fn retain(&mut self, keep: impl Fn(u64) -> bool) {
        self.sightings.retain(|&id, _| keep(id));
    }

    pub fn notice(&self, id: u64) -> Option<&Notice> {
        self.sightings.get(&id)?.notice.as_ref()
    }

    pub fn notices(&self) -> impl Iterator<Item = &Notice> {
        self.sightings.values().filter_map(|sighting| sighting.notice.as_ref())
    }

    pub fn silent_for(&self, long: Duration) -> impl Iterator<Item = u64> {
        self.sightings.keys().copied().filter(move |&id| self.silence(id) >= long)
    }

    /// Zero for a machine not yet looked at, and endless for one that has left.
    pub fn silence(&self, id: u64) -> Duration {
        match self.sightings.get(&id) {
            None => Duration::ZERO,
            Some(Sighting { notice: None, .. }) => Duration::MAX,
            Some(Sighting { heard, .. }) => self.now - *heard,
        }
    }
}
