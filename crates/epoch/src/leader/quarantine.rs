//! Keeps machines that spoil epochs out of the next ones, for longer each time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ranvier_model::Step;

use crate::heartbeat::Heartbeat;
use crate::{Probe, Timeouts};

/// A machine's failures are forgotten once it has been back for so many store timeouts without another.
const TIMEOUTS_TO_FORGET: u32 = 8;

/// So often a machine may come back from quarantine without a commit in between, which can be hours away.
const RETURNS_IN_A_WINDOW: u32 = 2;

/// The search for machines that can reach each other begins with so many different ones.
const MOST_SEARCHES: usize = 16;

/// The leader's memory of failures. A new leader starts without it, which costs time and nothing else.
/// Times are counted from the leader's launch.
#[derive(Debug, Default)]
pub(crate) struct Quarantine {
    records: BTreeMap<u64, FailureRecord>,
    /// When machines were last kept out for their links.
    last_cut: Option<Duration>,
    /// How many epochs have ended for cuts.
    rounds: usize,
}

#[derive(Debug, Default)]
struct FailureRecord {
    failures: u32,
    /// The machines that it has been unable to reach, or that could not reach it.
    cut_from: BTreeSet<u64>,
    /// Those of them that it may still be cut from, each with the round in which that last showed, and what was then committed.
    recent_cuts: BTreeMap<u64, (usize, Step)>,
    /// When its quarantine began, and what was then committed.
    since: Option<(Duration, Step)>,
    /// The committed step when it was last quarantined, and how often that has happened at this step.
    in_window: (Step, u32),
    /// When it first took part in a commit after its last failure.
    back_since: Option<Duration>,
    /// The start of the last window that it could not save.
    unsaved: Option<Step>,
    /// Its last failure was its own, and not that of a link or of the store.
    has_fallen_silent: bool,
}

impl FailureRecord {
    fn quarantine(&mut self, now: Duration, committed: Step) {
        let earlier = if self.in_window.0 == committed { self.in_window.1 } else { 0 };
        (self.since, self.in_window) = (Some((now, committed)), (committed, earlier + 1));
    }
}

/// Whether a machine may take part.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Eligibility {
    Eligible,
    /// Only if the run cannot go on without it. Its quarantine began at this time.
    LastResort {
        since: Duration,
        /// Decides among those that were blamed together: how often it was in this window, and from how many it was cut.
        suspicion: (u32, usize),
    },
    Quarantined,
}

impl Quarantine {
    /// `id` fell silent or lost its ranks. The first time is forgiven.
    pub fn note_failure(&mut self, id: u64, now: Duration, committed: Step) {
        let record = self.count_failure(id);
        record.has_fallen_silent = true;
        if record.failures > 1 {
            record.quarantine(now, committed);
        }
    }

    /// `id` could not save the window after the `committed` step. That has taken too long to find for a second chance.
    pub fn note_unsaved(&mut self, id: u64, now: Duration, committed: Step) {
        let record = self.count_failure(id);
        (record.since, record.unsaved) = (Some((now, committed)), Some(committed));
    }

    /// Whether it has spoilt an epoch of late.
    pub fn has_failed(&self, id: u64) -> bool {
        self.records.get(&id).is_some_and(|record| record.failures > 0)
    }

    /// Whether an epoch was ended because `id` could not save the window after the `committed` step.
    pub fn has_left_unsaved(&self, id: u64, committed: Step) -> bool {
        self.records.get(&id).is_some_and(|record| record.unsaved == Some(committed))
    }

    /// Quarantines at least one end of each of the `cuts` between `members`, and returns whom.
    ///
    /// A cut does not say which end is at fault. The choice falls on the machine with the most cuts, then on the one
    /// that has ever been cut from the most others, which puts a wrong guess right when the culprit fails with its
    /// next peer. A machine `is_near` if the leader exchanges hints with it. The `unanswered` are those that
    /// did not answer one machine's probe: of all probes, the one that found the most.
    pub fn note_cuts(
        &mut self,
        members: &[u64],
        mut cuts: BTreeSet<[u64; 2]>,
        unanswered: &BTreeSet<u64>,
        is_near: impl Fn(u64) -> bool,
        now: Duration,
        committed: Step,
    ) -> BTreeSet<u64> {
        // A partition may have moved. By then every machine has had two turns, in which a cut that lasts would have shown again.
        let oldest = self.rounds.saturating_sub(2 * self.records.len());
        for record in self.records.values_mut() {
            record.recent_cuts.retain(|_, &mut (round, step)| round > oldest && step == committed);
        }
        self.rounds += 1;
        for (a, b) in cuts.iter().filter(|[a, b]| a != b).flat_map(|&[a, b]| [(a, b), (b, a)]) {
            let record = self.records.entry(a).or_default();
            record.cut_from.insert(b);
            record.recent_cuts.insert(b, (self.rounds, committed));
        }
        let mut culprits = losing_side(members, &cuts, unanswered, &is_near).unwrap_or_default();
        loop {
            cuts.retain(|cut| !cut.iter().any(|end| culprits.contains(end)));
            let Some(id) = self.suspect(&cuts, &is_near) else { break };
            culprits.insert(id);
        }
        for &id in &culprits {
            // A last resort that fails again is the same fault, and must not lengthen the quarantine that follows.
            let is_same_fault =
                self.records.get(&id).and_then(|it| it.since).is_some_and(|(_, step)| step == committed);
            let record =
                if is_same_fault { self.records.entry(id).or_default() } else { self.count_failure(id) };
            record.quarantine(now, committed);
        }
        self.last_cut = Some(now);
        culprits
    }

    fn suspect(&self, cuts: &BTreeSet<[u64; 2]>, is_near: impl Fn(u64) -> bool) -> Option<u64> {
        let mut counts = BTreeMap::new();
        cuts.iter().flatten().for_each(|&id| *counts.entry(id).or_insert(0) += 1);
        let past = |id| self.records.get(&id).map(|record| (record.cut_from.len(), record.failures));
        counts.into_iter().max_by_key(|&(id, count)| (count, past(id), !is_near(id))).map(|(id, _)| id)
    }

    /// The largest of the `chosen` that is kept out for its links, with all from which it has not been cut of late. Those
    /// may be in the `reserve`, since the chosen include the leader even if that is alone on its side.
    pub fn other_side<'a>(
        &self,
        chosen: &[&'a Heartbeat],
        reserve: &[&'a Heartbeat],
    ) -> Option<Vec<&'a Heartbeat>> {
        let is_cut_off = |record: &&FailureRecord| record.since.is_some() && !record.recent_cuts.is_empty();
        let cut_off =
            chosen.iter().filter_map(|it| Some((it, self.records.get(&it.id()).filter(is_cut_off)?)));
        let (_, record) = cut_off.max_by_key(|(it, _)| it.capacity.memory_bytes)?;
        // Of the reserve, only one that was cut from the same machines is known to be on its side.
        let shares_a_cut = |it: &&&Heartbeat| {
            let mut cuts = self.records.get(&it.id()).into_iter().flat_map(|other| other.recent_cuts.keys());
            cuts.any(|id| record.recent_cuts.contains_key(id))
        };
        let candidates = chosen.iter().chain(reserve.iter().filter(shares_a_cut)).copied();
        // They may be cut from each other too. Those with the most such cuts stay out.
        let mut side = Vec::from_iter(candidates.filter(|it| !record.recent_cuts.contains_key(&it.id())));
        let blame = |it: &Heartbeat, side: &[&Heartbeat]| {
            let record = self.records.get(&it.id())?;
            let cuts = side.iter().filter(|other| record.recent_cuts.contains_key(&other.id())).count();
            (cuts > 0).then_some((cuts, record.since, it.id()))
        };
        while let Some((.., id)) = side.iter().filter_map(|it| blame(it, &side)).max() {
            side.retain(|it| it.id() != id);
        }
        Some(side)
    }

    /// If two of the `chosen` are known to be cut from each other: as many of `all` machines, of which no two are. Each epoch
    /// of those that fails shows a further cut, so the search cannot go round in a circle.
    pub fn without_cuts<'a>(
        &self,
        chosen: &[&Heartbeat],
        mut all: Vec<&'a Heartbeat>,
    ) -> Option<Vec<&'a Heartbeat>> {
        let cuts = |it: &Heartbeat| self.records.get(&it.id()).map(|record| &record.recent_cuts);
        let is_cut = |it: &Heartbeat, from: &[&Heartbeat]| {
            cuts(it).is_some_and(|cuts| from.iter().any(|other| cuts.contains_key(&other.id())))
        };
        chosen.iter().find(|it| is_cut(it, chosen))?;
        all.sort_by_key(|it| cuts(it).map_or(0, BTreeMap::len));
        (0..all.len().min(MOST_SEARCHES)).find_map(|first| {
            let mut found = Vec::new();
            for &next in all[first..].iter().chain(&all[..first]) {
                if found.len() < chosen.len() && !is_cut(next, &found) {
                    found.push(next);
                }
            }
            found.sort_by_key(|&it| (&it.process.host, it.id()));
            (found.len() == chosen.len()).then_some(found)
        })
    }

    fn count_failure(&mut self, id: u64) -> &mut FailureRecord {
        let record = self.records.entry(id).or_default();
        (record.failures, record.back_since, record.has_fallen_silent) = (record.failures + 1, None, false);
        record
    }

    /// These are the members of an epoch that has just committed.
    pub fn note_members(&mut self, ids: impl Iterator<Item = u64>, now: Duration, timeouts: Timeouts) {
        for id in ids {
            let Some(record) = self.records.get_mut(&id) else { continue };
            record.since = None;
            if now - *record.back_since.get_or_insert(now) > TIMEOUTS_TO_FORGET * timeouts.store {
                self.records.remove(&id);
            }
        }
    }

    /// A machine is eligible again only while the run takes new steps without it, and after a few returns only once it has
    /// committed those. So no fault can stop the run, or prolong a recovery, by coming back. `committed` is given only then.
    /// One that fell silent must also have been `quiet` for as long as its quarantine lasts, without a pause of its process.
    /// But a run that cannot go on without it has nothing to lose, and tries it after a short pause.
    pub fn eligibility(
        &self,
        id: u64,
        now: Duration,
        quiet: Duration,
        committed: Option<Step>,
        timeouts: Timeouts,
    ) -> Eligibility {
        let Some(&FailureRecord {
            failures,
            since: Some((since, step)),
            in_window,
            unsaved,
            has_fallen_silent,
            ref cut_from,
            ..
        }) = self.records.get(&id)
        else {
            return Eligibility::Eligible;
        };
        let needs_commit = in_window.1 > RETURNS_IN_A_WINDOW || unsaved == Some(step);
        let has_gone_on = committed.is_some_and(|committed| committed > step || !needs_commit);
        let served = now.saturating_sub(since).min(if has_fallen_silent { quiet } else { Duration::MAX });
        if served >= timeouts.store * (1 << failures.min(6)) && has_gone_on {
            Eligibility::Eligible
        } else if now >= since.max(self.last_cut.unwrap_or_default()) + timeouts.direct / 2 {
            Eligibility::LastResort { since, suspicion: (in_window.1, cut_from.len()) }
        } else {
            Eligibility::Quarantined
        }
    }
}

/// If the cuts look like a partition with two sides, the side to do without. Only a few machines report cuts, and
/// going by those alone would uncover a side one epoch at a time.
fn losing_side(
    members: &[u64],
    cuts: &BTreeSet<[u64; 2]>,
    unanswered: &BTreeSet<u64>,
    is_near: impl Fn(u64) -> bool,
) -> Option<BTreeSet<u64>> {
    // If the leader is on one of the sides, its own links show both, whatever their size.
    if cuts.iter().all(|&[a, b]| is_near(a) != is_near(b)) {
        let (near, far): (BTreeSet<u64>, BTreeSet<u64>) = members.iter().partition(|&&id| is_near(id));
        return Some(if near.len() >= far.len() { far } else { near });
    }
    // Otherwise only a probe shows them, since it asks every host. That a machine has reported no cut says nothing
    // about its side. And if none of all the hosts that a probe can ask answered, the prober is alone.
    let (far, near): (BTreeSet<u64>, BTreeSet<u64>) = members.iter().partition(|id| unanswered.contains(id));
    let is_partition = (2..Probe::MOST_HOSTS).contains(&far.len()) && 3 * far.len() >= members.len();
    is_partition.then_some(if near.len() > far.len() { far } else { near })
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn culprits(quarantine: &mut Quarantine, members: &[u64], cuts: &[[u64; 2]]) -> Vec<u64> {
        culprits_after_probe(quarantine, members, cuts, &[])
    }

    fn culprits_after_probe(
        quarantine: &mut Quarantine,
        members: &[u64],
        cuts: &[[u64; 2]],
        unanswered: &[u64],
    ) -> Vec<u64> {
        let (cuts, unanswered) = (cuts.iter().copied().collect(), unanswered.iter().copied().collect());
        quarantine
            .note_cuts(members, cuts, &unanswered, |id| id >= 5, Duration::ZERO, 100)
            .into_iter()
            .collect()
    }

    #[test]
    fn a_machine_that_has_not_reported_is_put_on_no_side() {
        let cuts = [[5, 8], [6, 8]];
        assert_eq!(culprits_after_probe(&mut Quarantine::default(), &[5, 6, 7, 8], &cuts, &[8]), [8]);
    }

    #[test]
    fn the_smaller_side_loses_whichever_side_reports_first() {
        let all = [5, 6, 7, 8, 9];
        assert_eq!(
            culprits_after_probe(&mut Quarantine::default(), &all, &[[5, 8], [5, 9]], &[8, 9]),
            [8, 9]
        );
        let cuts = [[5, 8], [6, 8], [7, 8]];
        assert_eq!(culprits_after_probe(&mut Quarantine::default(), &all, &cuts, &[5, 6, 7]), [8, 9]);
    }

    #[test]
    fn a_wrong_guess_is_put_right_by_the_next_broken_link() {
        let mut quarantine = Quarantine::default();
        assert_eq!(culprits(&mut quarantine, &[5, 6, 7], &[[5, 7]]), [7]);
        assert_eq!(culprits(&mut quarantine, &[5, 6], &[[5, 6]]), [5]);
    }

    #[test]
    fn of_two_equal_sides_the_leaders_stays_and_that_partition_misleads_nobody_later() {
        let (mut quarantine, all) = (Quarantine::default(), [1, 2, 3, 5, 6, 7]);
        let halves: Vec<_> = (1..=3).flat_map(|a| (5..=7).map(move |b| [a, b])).collect();
        assert_eq!(culprits(&mut quarantine, &all, &halves), [1, 2, 3]);
        assert_eq!(culprits(&mut quarantine, &[1, 5, 6, 7], &[[1, 5], [5, 6], [5, 7]]), [5]);
    }

    #[test]
    fn a_machine_is_eligible_again_only_after_its_time_and_a_commit() {
        let mut quarantine = Quarantine::default();
        for _ in 0..10 {
            assert_eq!(culprits(&mut quarantine, &[2, 5], &[[2, 5]]), [2]);
        }
        let after = |seconds, committed| {
            quarantine.eligibility(2, seconds * SECOND, Duration::MAX, Some(committed), Timeouts::default())
        };
        assert_eq!(after(0, 200), Eligibility::Quarantined);
        assert_eq!(after(15, 200), Eligibility::LastResort { since: Duration::ZERO, suspicion: (10, 1) });
        assert_eq!(after(1000, 100), Eligibility::LastResort { since: Duration::ZERO, suspicion: (10, 1) });
        assert_eq!(after(16, 200), Eligibility::Eligible);
        assert_ne!(
            quarantine.eligibility(2, 16 * SECOND, Duration::MAX, None, Timeouts::default()),
            Eligibility::Eligible
        );
    }

    #[test]
    fn a_second_failure_is_forgiven_only_if_the_machine_has_long_done_its_part() {
        for (back_for_s, is_forgiven) in [(60, false), (70, true)] {
            let (mut quarantine, timeouts) = (Quarantine::default(), Timeouts::default());
            let later = (10 + back_for_s) * SECOND;
            quarantine.note_failure(1, Duration::ZERO, 100);
            [10 * SECOND, later]
                .into_iter()
                .for_each(|now| quarantine.note_members([1].into_iter(), now, timeouts));
            quarantine.note_failure(1, later, 200);
            assert_eq!(
                quarantine.eligibility(1, later, Duration::MAX, Some(300), timeouts) == Eligibility::Eligible,
                is_forgiven
            );
        }
    }
}
