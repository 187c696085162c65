//! Keeps machines that spoil epochs out of the next ones, for longer each time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ranvier_model::Step;

/// The leader's memory of failures. A new leader starts without it, which costs time and nothing else.
#[derive(Debug, Default)]
pub(crate) struct Bench {
    records: BTreeMap<u64, Record>,
}

#[derive(Debug, Default)]
struct Record {
    strikes: u32,
    /// The machines to which it has had a broken link.
    cut_from: BTreeSet<u64>,
    /// When it was benched, on the watch's clock, and what was then committed.
    since: Option<(Duration, Step)>,
}

/// Whether a machine may take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Welcome,
    /// Only if the run cannot go on without it.
    LastResort,
    Benched,
}

impl Bench {
    /// `id` fell silent or lost its ranks. The first time is forgiven.
    pub fn failed(&mut self, id: u64, now: Duration, committed: Step) {
        let record = self.records.entry(id).or_default();
        record.strikes += 1;
        if record.strikes > 1 {
            record.since = Some((now, committed));
        }
    }

    /// Benches at least one end of each broken link between `members`, and returns whom.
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
        let mut benched = Vec::new();
        // Those who cannot reach the same machine are likely on one side of a partition. If they are many, going
        // on with them alone saves finding the other side one epoch at a time.
        if let Some(record) = self.suspect(&links).and_then(|id| self.records.get(&id)) {
            let (side, rest): (Vec<u64>, _) = members.iter().partition(|id| record.cut_from.contains(id));
            if side.len() >= 2 && 3 * side.len() >= members.len() {
                benched = rest;
            }
        }
        loop {
            links.retain(|link| !link.iter().any(|end| benched.contains(end)));
            let Some(id) = self.suspect(&links) else { break };
            benched.push(id);
        }
        for &id in &benched {
            let record = self.records.entry(id).or_default();
            record.strikes += 1;
            record.since = Some((now, committed));
        }
        benched
    }

    fn suspect(&self, links: &[[u64; 2]]) -> Option<u64> {
        let suspicion = |id: &u64| self.records.get(id).map(|record| (record.cut_from.len(), record.strikes));
        links.iter().flatten().copied().max_by_key(suspicion)
    }

    /// `id` has long done its part.
    pub fn pardon(&mut self, id: u64) {
        self.records.remove(&id);
    }

    /// A machine is welcome again only once the run has moved on without it, so no fault can stop the run by
    /// coming back.
    pub fn standing(&self, id: u64, now: Duration, committed: Step, timeout: Duration) -> Standing {
        let Some(&Record { strikes, since: Some((since, step)), .. }) = self.records.get(&id) else {
            return Standing::Welcome;
        };
        let term = timeout * (1 << strikes.min(6));
        if now >= since + term && committed > step {
            Standing::Welcome
        } else if now >= since + (term / 4).min(2 * timeout) {
            Standing::LastResort
        } else {
            Standing::Benched
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn a_wrong_guess_is_put_right_by_the_next_broken_link() {
        let mut bench = Bench::default();
        assert_eq!(bench.cut(&[1, 2, 7], vec![[7, 1]], SECOND, 0), [1]);
        assert_eq!(bench.cut(&[2, 7], vec![[7, 2]], SECOND, 0), [7]);
    }

    #[test]
    fn a_machine_is_welcome_again_only_after_its_term_and_a_commit() {
        let mut bench = Bench::default();
        bench.cut(&[1, 2], vec![[1, 2]], Duration::ZERO, 100);
        let standing = |seconds, committed| bench.standing(2, seconds * SECOND, committed, 8 * SECOND);
        assert_eq!(standing(1, 200), Standing::Benched);
        assert_eq!(standing(1000, 100), Standing::LastResort);
        assert_eq!(standing(16, 200), Standing::Welcome);
    }
}
