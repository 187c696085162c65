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

    /// Benches one end of each broken link, and returns those ends.
    ///
    /// One link cannot tell which end is at fault, so the choice falls on the machine that has been cut from the
    /// most others: a wrong guess is put right when the culprit fails with its next peer.
    pub fn cut(&mut self, mut links: Vec<[u64; 2]>, now: Duration, committed: Step) -> Vec<u64> {
        for &[a, b] in &links {
            self.records.entry(a).or_default().cut_from.insert(b);
            self.records.entry(b).or_default().cut_from.insert(a);
        }
        let mut benched = Vec::new();
        while let Some(&id) = links.iter().flatten().max_by_key(|&id| {
            let record = &self.records[id];
            (record.cut_from.len(), record.strikes)
        }) {
            links.retain(|link| !link.contains(&id));
            let record = self.records.entry(id).or_default();
            record.strikes += 1;
            record.since = Some((now, committed));
            benched.push(id);
        }
        benched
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
        assert_eq!(bench.cut(vec![[7, 1]], SECOND, 0), [1]);
        assert_eq!(bench.cut(vec![[7, 2]], SECOND, 0), [7]);
    }

    #[test]
    fn a_machine_is_welcome_again_only_after_its_term_and_a_commit() {
        let mut bench = Bench::default();
        bench.cut(vec![[1, 2]], Duration::ZERO, 100);
        let standing = |seconds, committed| bench.standing(2, seconds * SECOND, committed, 8 * SECOND);
        assert_eq!(standing(1, 200), Standing::Benched);
        assert_eq!(standing(1000, 100), Standing::LastResort);
        assert_eq!(standing(16, 200), Standing::Welcome);
    }
}
