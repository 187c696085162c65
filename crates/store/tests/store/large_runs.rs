//! What keeps a run of many machines cheap: outlines of commits, and output that the leader gathers.

use std::fs;

use ranvier_store::*;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tap::Tap;

/// Commits the next window as a leader does, with an outline. Each share passes through JSON, as in a heartbeat.
async fn commit(script: &Script, store: &Store, history: &mut History, most_enclosed: u64, has_counts: bool) {
    let (epoch, start) = (history.epoch().unwrap().clone(), history.committed());
    let mut shares = Vec::new();
    for (member, piece) in script.ranks(start + WINDOW, epoch.members.len()).into_iter().enumerate() {
        let mut builder = ShareBuilder::new(RUN, Author::Epoch(epoch.number), member, start, PART_BYTES);
        assert!(builder.push(piece).is_empty());
        // A recovery opens a finished share again.
        let (share, mut parts) = builder.finish_enclosing(most_enclosed);
        let (share, more) = ShareBuilder::reopen(RUN, share, PART_BYTES).finish_enclosing(most_enclosed);
        parts.extend(more);
        for part in parts {
            store.write(&part).await.unwrap();
        }
        shares.push(serde_json::from_value::<Share>(json!(share)).unwrap());
        assert_eq!(shares[member], share);
    }
    if shares.iter().any(|share| !share.enclosed.is_empty()) {
        assert!(history.next_commit(&shares, Value::Null).unwrap_err().to_string().contains("in no part"));
    }
    for part in gather_enclosed_output(RUN, &mut shares) {
        store.write(&part).await.unwrap();
    }
    let commit = history.next_commit(&shares, Value::Null).unwrap();
    let outline = Outline::of(&commit, json!("cheap"), has_counts);
    assert_eq!(
        store.append_with_outline(history, Record::Commit(commit), Some(&outline)).await,
        Ok(Appended::Won)
    );
}

async fn begun(script: &Script, store: &Store, machines: usize) -> (History, FollowedLog) {
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(store, &mut history, machines).await;
    let followed = FollowedLog::new(history.clone().into());
    (history, followed)
}

#[tokio::test]
async fn gathered_output_takes_one_file_and_reads_as_any_other() {
    for (most_enclosed, expected_files) in [(0, 80..=80), (150, 3..=79), (1 << 20, 2..=2)] {
        let (script, (folder, store)) = (Script::small(), temporary());
        let (mut history, _) = begun(&script, &store, 40).await;
        for _ in 0..2 {
            commit(&script, &store, &mut history, most_enclosed, false).await;
        }
        store.collect(&history).await.unwrap();
        let count = files(&folder.path().join("spikes")).len();
        assert!(expected_files.contains(&count), "{count} files for {most_enclosed} bytes");
        assert_eq!(spikes(&store).await.unwrap(), script.recorded(2 * WINDOW));
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
}

#[tokio::test]
async fn a_follower_reads_as_little_for_100_machines_as_for_20_and_catches_up_for_an_epoch() {
    let mut bytes_read = Vec::new();
    for machines in [20, 100] {
        let (script, (folder, store)) = (Script::small(), temporary());
        let ((mut history, mut followed), (tap, follower)) =
            (begun(&script, &store, machines).await, Tap::on(folder.path()));
        follower.existing_summary().await.unwrap();
        tap.dials().bytes_read = 0;
        for windows in [1, 3] {
            for _ in 0..windows {
                commit(&script, &store, &mut history, 1 << 20, false).await;
            }
            follower.skim(&mut followed, false).await.unwrap();
            assert_eq!((followed.records(), followed.committed()), (history.records(), history.committed()));
        }
        bytes_read.push(tap.dials().bytes_read);
        let Some(FollowedRecord::Outlined(last)) = followed.unseen.last() else {
            panic!("it was read whole")
        };
        assert_eq!((last.shares, last.total_spikes), (machines, history.totals().spikes()));
        assert_eq!((followed.unseen.len(), followed.summary.committed()), (4, 0));

        begin(&store, &mut history, 3).await;
        follower.skim(&mut followed, false).await.unwrap();
        assert_eq!(followed.summary, **history);
    }
    assert_eq!(bytes_read[0], bytes_read[1]);
}

#[tokio::test]
async fn a_follower_that_needs_the_counts_gets_them_whether_the_outline_has_them_or_not() {
    let (script, (_folder, store)) = (Script::small(), temporary());
    let (mut history, mut followed) = begun(&script, &store, 20).await;
    for has_counts in [true, false] {
        commit(&script, &store, &mut history, 0, has_counts).await;
        store.skim(&mut followed, true).await.unwrap();
        let totals = match followed.unseen.pop().unwrap() {
            FollowedRecord::Outlined(outline) if has_counts => outline.commit.totals,
            FollowedRecord::Whole(Record::Commit(commit)) if !has_counts => commit.totals,
            other => panic!("{other:?}"),
        };
        assert_eq!(&totals, history.totals());
    }
}

#[tokio::test]
async fn a_damaged_outline_is_never_believed_and_damage_after_it_is_made_good_by_the_copy() {
    let (script, (folder, store)) = (Script::small(), temporary());
    let (mut history, before) = begun(&script, &store, 20).await;
    commit(&script, &store, &mut history, 0, false).await;
    let path = folder.path().join(record_key(2));
    let sound = fs::read(&path).unwrap();
    let head_bytes = str::from_utf8(&sound).unwrap().find(r#","record":"#).unwrap();
    for at in (0..head_bytes).chain([sound.len() - 9]) {
        let mut damaged = sound.clone();
        damaged[at] ^= 1;
        fs::write(&path, damaged).unwrap();
        let mut followed = FollowedLog::new(before.summary.clone());
        let outcome = store.skim(&mut followed, false).await;
        if at < head_bytes {
            assert!(matches!(outcome, Err(StoreError::DamagedLog { .. })), "byte {at}: {outcome:?}");
            assert!(followed.unseen.is_empty());
        } else {
            store.catch_up(&mut followed).await.unwrap();
            assert_eq!(followed.summary, **history);
        }
    }
}

#[tokio::test]
async fn a_follower_does_not_take_a_missing_commit_for_the_end_of_the_log() {
    let (script, (folder, store)) = (Script::small(), temporary());
    let (mut history, mut followed) = begun(&script, &store, 20).await;
    for _ in 0..3 {
        commit(&script, &store, &mut history, 0, false).await;
    }
    fs::remove_file(folder.path().join(record_key(3))).unwrap();
    store.skim(&mut followed, false).await.unwrap();
    assert_eq!(followed.committed(), WINDOW);
    assert!(matches!(store.skim(&mut followed, false).await, Err(StoreError::DamagedLog { .. })));
}
