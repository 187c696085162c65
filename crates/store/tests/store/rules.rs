//! The edges of the log's rules: for each, the last record that passes and the first that does not.

use ranvier_model::Step;
use ranvier_store::*;
use serde_json::Value;

use crate::fixture::*;

/// A silent share of the first epoch.
fn share(member: usize, end: Step) -> Share {
    let (spikes, state, activity) = Default::default();
    Share {
        lacks_state: false,
        enclosed: Default::default(),
        coverage: Coverage::default(),
        author: Author::Epoch(1),
        member,
        start: 0,
        end,
        spikes,
        state,
        activity,
        stretches: Default::default(),
        inputs: Vec::new(),
        edits: None,
    }
}

/// The commit of the next window, from the one share of `author`.
fn next_commit(history: &History, author: u64, end: Step) -> Result<Commit, LogViolation> {
    let share = Share { author: Author::Epoch(author), start: history.committed(), ..share(0, end) };
    history.next_commit(&[share], Value::Null)
}

/// A run whose first epoch has windows of 10 steps, and has committed windows with these `ends`.
fn history(members: usize, until: Step, ends: &[Step]) -> History {
    let mut history = History::new(Script::new(&[1], 0, 0.5).header());
    history
        .apply(Record::Epoch(EpochRecord { until, window_steps: Some(10), ..epoch(&history, members) }))
        .unwrap();
    for &end in ends {
        let commit = next_commit(&history, 1, end).unwrap();
        history.apply(Record::Commit(commit)).unwrap();
    }
    history
}

#[test]
fn a_window_is_not_empty_and_passes_neither_a_multiple_of_its_length_nor_the_end_of_the_run() {
    for (ends, allowed) in [
        (&[][..], 1..11),
        (&[10], 11..21),
        (&[10, 20, 23], 24..31),
        (&[10, 20, 30], 31..36),
        (&[10, 20, 30, 35], 0..0),
    ] {
        let history = history(1, 35, ends);
        let accepted = (0..100).filter(|&end| next_commit(&history, 1, end).is_ok());
        assert_eq!(accepted.collect::<Vec<_>>(), allowed.collect::<Vec<_>>(), "after {ends:?}");
        assert_eq!(history.is_finished(), ends.last() == Some(&35));
    }
}

#[test]
fn an_epoch_may_end_where_it_starts_but_not_before() {
    let history = history(1, 35, &[10]);
    let ending_at = |until| history.check(&Record::Epoch(EpochRecord { until, ..epoch(&history, 1) }));
    assert!(ending_at(10).is_ok() && ending_at(9).is_err());
}

#[test]
fn a_commit_takes_each_members_share_of_the_same_window_in_order() {
    let history = history(2, 35, &[]);
    assert!(history.next_commit(&[share(0, 10), share(1, 10)], Value::Null).is_ok());
    for shares in [
        vec![],
        vec![share(0, 10)],
        vec![share(0, 10), share(0, 10)],
        vec![share(1, 10), share(0, 10)],
        vec![share(0, 10), share(1, 9)],
        vec![share(0, 10), Share { start: 1, ..share(1, 10) }],
        vec![share(0, 10), Share { author: Author::Epoch(2), ..share(1, 10) }],
        vec![share(0, 10), Share { activity: Activity::silence(2), ..share(1, 10) }],
    ] {
        assert!(history.next_commit(&shares, Value::Null).is_err(), "{shares:?}");
    }
}

#[test]
fn a_repair_has_the_activity_of_a_committed_window_and_names_only_its_own_parts() {
    let history = history(1, 35, &[10, 20]);
    let parts = |author, end| Parts { author, end, shares: vec![Vec::new()] };
    let own = |end| parts(Author::Repair(7), end);
    let sound =
        Repair { spikes: own(20), state: Some(own(20)), state_numerics: None, activity: Activity::default() };
    assert_eq!(history.check(&Record::Repair(sound.clone())), Ok(()));
    for repair in [
        Repair { activity: Activity { counts: vec![1], ..Activity::default() }, ..sound.clone() },
        Repair { spikes: own(30), state: None, ..sound.clone() },
        Repair { spikes: parts(Author::Epoch(1), 20), ..sound.clone() },
        Repair { state: Some(parts(Author::Epoch(1), 20)), ..sound.clone() },
        Repair { state: Some(own(10)), ..sound.clone() },
    ] {
        assert!(history.check(&Record::Repair(repair.clone())).is_err(), "{repair:?}");
    }
}

#[test]
fn without_a_fixed_length_a_window_may_end_anywhere_up_to_the_end_of_the_run() {
    let mut history = History::new(Script::new(&[1], 0, 0.5).header());
    history
        .apply(Record::Epoch(EpochRecord { until: 35, window_steps: None, ..epoch(&history, 1) }))
        .unwrap();
    assert!((0..100).filter(|&end| next_commit(&history, 1, end).is_ok()).eq(1..=35));
}

fn taking_over(history: &History, step: Step, members: usize) -> Record {
    let handover = Some(Handover { step, members });
    Record::Epoch(EpochRecord { until: 50, window_steps: Some(10), handover, ..epoch(history, 1) })
}

#[test]
fn an_epoch_takes_over_only_from_one_at_work_and_within_its_steps() {
    let mut history = history(1, 35, &[10]);
    assert!((0..100).filter(|&step| history.check(&taking_over(&history, step, 1)).is_ok()).eq(10..=35));
    assert!(history.check(&taking_over(&history, 20, 2)).is_err());
    history.apply(taking_over(&history, 20, 1)).unwrap();
    assert!(history.check(&taking_over(&history, 30, 1)).is_err(), "a handover is still under way");
    history.apply(Record::Epoch(epoch(&history, 0))).unwrap();
    assert!(history.check(&taking_over(&history, 30, 0)).is_err(), "nobody is at work");
}

#[test]
fn the_earlier_epoch_commits_up_to_the_handover_and_the_later_one_after_it() {
    let mut history = history(1, 35, &[10]);
    history.apply(taking_over(&history, 25, 1)).unwrap();
    for (author, allowed) in [(1, 11..=20), (1, 21..=25), (2, 26..=30)] {
        assert!((0..100).all(|end| next_commit(&history, 3 - author, end).is_err()));
        assert!((0..100).filter(|&end| next_commit(&history, author, end).is_ok()).eq(allowed.clone()));
        let commit = next_commit(&history, author, *allowed.end()).unwrap();
        assert_eq!((commit.epoch, commit.computing_epoch()), (2, author));
        history.apply(Record::Commit(commit)).unwrap();
    }
}

#[test]
fn an_epoch_that_starts_from_the_last_commit_fences_both_sides_of_a_handover() {
    let mut history = history(1, 35, &[10]);
    history.apply(taking_over(&history, 20, 1)).unwrap();
    history.apply(Record::Epoch(EpochRecord { window_steps: Some(10), ..epoch(&history, 1) })).unwrap();
    assert_eq!([1, 2, 3].map(|author| next_commit(&history, author, 20).is_ok()), [false, false, true]);
}
