//! Keeps machines that spoil epochs out of the next ones, for longer each time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ranvier_model::Step;

/// The leader's memory of failures. A new leader starts without it, which costs time and nothing else.
#[derive(Debug, Default)]
pub(crate) struct Quarantine {
    records: BTreeMap<u64, Record>,
}

#[derive(Debug, Default)]
struct Record {
    failures: u32,
    /// The machines to which it has had a broken link.
    cut_from: BTreeSet<u64>,
    /// When it was quarantined, on the failure detector's clock, and what was then committed.
    since: Option<(Duration, Step)>,
}

/// Whether a machine may take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Eligibility {
    Eligible,
    /// Only if the run cannot go on without it.
    LastResort,
    Quarantined,
}

impl Quarantine {
    /// `id` fell silent or lost its ranks. The first time is forgiven.
    pub fn failed(&mut self, id: u64, now: Duration, committed: Step) {
        let record = self.records.entry(id).or_default();
        record.failures += 1;
        if record.failures > 1 {
            record.since = Some((now, committed));
        }
    }

    /// Quarantines at least one end of each broken link between `members`, and returns whom.
    ///
    /// One link cannot tell which end is at fault, so the choice falls on the machine that has been cut from the
    /// most others: a wrong guess is put right when the culprit fails with its next peer.
    pub fn cut(
        &mut self,
        members: &[u64],
        mut links: Vec<[u64; 2]>,
        now: Duration,
        committed: Step,
    ) -> Vec<u64> {
        for &[a, b] in links.iter().filter(|[a, b]| a != b) {
            self.records.entry(a).or_default().cut_from.insert(b);
            self.records.entry(b).or_default().cut_from.insert(a);
        }
        let mut quarantined = Vec::new();
        // Those who cannot reach the same machine are likely on one side of a partition. If they are many, going
        // on with them alone saves finding the other side one epoch at a time.
        if let Some(record) = self.suspect(&links).and_then(|id| self.records.get(&id)) {
            let (side, rest): (Vec<u64>, _) = members.iter().partition(|id| record.cut_from.contains(id));
            if side.len() >= 2 && 3 * side.len() >= members.len() {
                quarantined = rest;
            }
        }
        loop {
            links.retain(|link| !link.iter().any(|end| quarantined.contains(end)));
            let Some(id) = self.suspect(&links) else { break };
            quarantined.push(id);
        }
        for &id in &quarantined {
            let record = self.records.entry(id).or_default();
            record.failures += 1;
            record.since = Some((now, committed));
        }
        quarantined
    }

    fn suspect(&self, links: &[[u64; 2]]) -> Option<u64> {
        let suspicion =
            |id: &u64| self.records.get(id).map(|record| (record.cut_from.len(), record.failures));
        links.iter().flatten().copied().max_by_key(suspicion)
    }

    /// `id` has long done its part.
    pub fn reset(&mut self, id: u64) {
        self.records.remove(&id);
    }

    /// A machine is welcome again only once the run has moved on without it, so no fault can stop the run by
    /// coming back.
    pub fn eligibility(&self, id: u64, now: Duration, committed: Step, timeout: Duration) -> Eligibility {
        let Some(&Record { failures, since: Some((since, step)), .. }) = self.records.get(&id) else {
            return Eligibility::Eligible;
        };
        let epoch = timeout * (1 << failures.min(6));
        if now >= since + epoch && committed > step {
            Eligibility::Eligible
        } else if now >= since + (epoch / 4).min(2 * timeout) {
            Eligibility::LastResort
        } else {
            Eligibility::Quarantined
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_wrong_guess_is_put_right_by_the_next_broken_link() {
        let mut quarantine = Quarantine::default();
        assert_eq!(quarantine.cut(&[1, 2, 7], vec![[7, 1]], SECOND, 0), [1]);
        assert_eq!(quarantine.cut(&[2, 7], vec![[7, 2]], SECOND, 0), [7]);
    }

    #[test]
    fn a_machine_is_welcome_again_only_after_its_term_and_a_commit() {
        let mut quarantine = Quarantine::default();
        quarantine.cut(&[1, 2], vec![[1, 2]], Duration::ZERO, 100);
        let eligibility =
            |seconds, committed| quarantine.eligibility(2, seconds * SECOND, committed, 8 * SECOND);
        assert_eq!(eligibility(1, 200), Eligibility::Quarantined);
        assert_eq!(eligibility(1000, 100), Eligibility::LastResort);
        assert_eq!(eligibility(16, 200), Eligibility::Eligible);
    }
}
