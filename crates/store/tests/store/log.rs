use std::fs;

use ranvier_model::Digest;
use ranvier_store::*;

use crate::fixture::*;
use crate::tap::Tap;

#[tokio::test(flavor = "multi_thread")]
async fn one_racer_wins_each_number() {
    let (folder, _) = temporary();
    race(folder.path().to_str().unwrap(), 30).await;
}

#[tokio::test]
async fn the_first_header_stands() {
    let ((folder, first), script) = (temporary(), Script::small());
    let second = open(folder.path());
    let rival = RunHeader { id: RunId::new(0xb2), seed: 2, ..script.header() };
    let (a, b) = tokio::join!(first.create_run(script.header()), second.create_run(rival));
    assert_eq!(a.unwrap(), b.unwrap());
}

#[tokio::test]
async fn a_writer_knows_its_own_record_after_a_lost_answer() {
    let ((folder, _), script) = (temporary(), Script::small());
    let (tap, store) = Tap::on(folder.path());
    let mut history = script.run(&store, 0).await;
    let commit = script.save(&store, &history, 1).await.unwrap();
    tap.dials().lose_answer = true;
    assert!(store.append(&mut history, commit.clone()).await.unwrap_err().is_transient());
    assert_eq!(history.committed(), 0);
    assert_eq!(store.append(&mut history, commit).await, Ok(Appended::Won));
    assert_eq!(store.existing_history().await.unwrap().commits().len(), 1);
}

#[tokio::test]
async fn a_refresh_ends_although_the_writer_keeps_pace_with_it() {
    let ((folder, writer), script) = (temporary(), Script::small());
    let mut history = script.run(&writer, 0).await;
    let mut seen = history.clone();
    script.commit(&writer, &mut history, 4, 1).await;

    let (tap, store) = Tap::on(folder.path());
    tap.dials().written_records = Some(seen.records() as usize + 1);
    assert!(store.refresh(&mut seen).await.unwrap());
    assert!((1..=3).contains(&seen.commits().len()), "it read {} commits", seen.commits().len());
}

#[tokio::test]
async fn readers_and_losers_make_a_record_durable_before_they_believe_it() {
    let ((folder, writer), script) = (temporary(), Script::small());
    let mut history = script.run(&writer, 0).await;
    let old = history.clone();
    script.commit(&writer, &mut history, 1, 1).await;

    let (tap, store) = Tap::on(folder.path());
    let synced_the_last = || tap.dials().made_durable.remove("log/00000000000000a1-0000000002.json");
    store.history().await.unwrap();
    assert!(synced_the_last());
    store.summary().await.unwrap();
    assert!(synced_the_last());
    store.refresh(&mut old.clone()).await.unwrap();
    assert!(synced_the_last());
    assert_eq!(store.append(&mut old.clone(), Record::Epoch(epoch(&old, 1))).await, Ok(Appended::Lost));
    assert!(synced_the_last());
}

#[tokio::test]
async fn a_new_epoch_fences_the_old_leader() {
    let ((folder, old), script) = (temporary(), Script::small());
    let mut stale = script.run(&old, 1).await;
    let commit = script.save(&old, &stale, 1).await.unwrap();
    begin(&open(folder.path()), &mut stale.clone(), 3).await;
    assert_eq!(old.append(&mut stale, commit.clone()).await, Ok(Appended::Lost));
    assert!(matches!(old.append(&mut stale, commit).await, Err(StoreError::Refused(_))));
    assert_eq!(old.existing_history().await.unwrap().committed(), WINDOW);
}

#[tokio::test]
async fn records_that_break_the_rules_change_nothing() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let Ok(Record::Commit(sound)) = script.save(&store, &history, 1).await else { panic!() };
    let flaws: [fn(&mut Commit); 7] = [
        |commit| commit.epoch += 1,
        |commit| commit.start += 1,
        |commit| (commit.spikes.end, commit.state.end) = (3 * WINDOW, 3 * WINDOW),
        |commit| commit.state.end -= 1,
        |commit| commit.state.shares.truncate(2),
        |commit| commit.spikes.author = Author::Epoch(0),
        |commit| commit.totals.digest = Digest::default(),
    ];
    let mut records = Vec::from(flaws.map(|spoil| {
        let mut commit = sound.clone();
        spoil(&mut commit);
        Record::Commit(commit)
    }));
    records.push(Record::Header(script.header()));
    records.push(Record::Epoch(EpochRecord { number: 3, ..epoch(&history, 1) }));
    records.push(Record::Epoch(EpochRecord { start: 0, ..epoch(&history, 1) }));
    records.push(Record::Epoch(EpochRecord { window_steps: Some(0), ..epoch(&history, 1) }));
    let before = history.clone();
    for record in records {
        assert!(history.apply(record.clone()).is_err(), "{record:?}");
        assert_eq!(history, before);
    }
    history.apply(Record::Commit(sound)).unwrap();
}

#[tokio::test]
async fn a_long_log_reads_the_same_at_once_and_by_refreshing() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 2).await;
    let mut behind = history.clone();
    for _ in 0..150 {
        begin(&store, &mut history, 1).await;
    }
    assert_eq!(store.refresh(&mut behind).await, Ok(true));
    assert_eq!(store.refresh(&mut behind).await, Ok(false));
    assert_eq!(behind, history);
    assert_eq!(store.existing_history().await.unwrap(), history);
    assert_eq!(store.existing_summary().await.unwrap(), **history);
}

#[tokio::test]
async fn a_lost_or_damaged_record_is_not_the_end_of_the_log() {
    let ((folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 3).await;
    let log = ["headers", "log"].map(|name| files(&folder.path().join(name))).concat();
    for (number, path) in log.iter().enumerate().take(log.len() - 1) {
        let sound = fs::read(path).unwrap();
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for spoilt in [None, Some(flipped), Some(Vec::new()), Some(fs::read(&log[number + 1]).unwrap())] {
            spoilt.as_ref().map_or_else(|| fs::remove_file(path), |bytes| fs::write(path, bytes)).unwrap();
            let names_it =
                |error| matches!(error, StoreError::DamagedLog { key, .. } if path.ends_with(&key));
            assert!(names_it(store.history().await.unwrap_err()));
            assert!(names_it(store.summary().await.unwrap_err()));
            assert!(names_it(store.create_run(script.header()).await.unwrap_err()));
            assert!(
                number == 0 || names_it(store.refresh(&mut History::new(script.header())).await.unwrap_err())
            );
        }
        fs::write(path, sound).unwrap();
    }
    assert_eq!(store.existing_history().await.unwrap(), history);
}

#[tokio::test]
async fn a_log_that_is_lost_from_its_end_is_noticed() {
    let (folder, _) = temporary();
    lose_the_log(Tap::on(folder.path()).0).await;
}

#[tokio::test]
async fn what_a_failed_fork_or_a_deleted_run_leaves_is_no_lost_log() {
    let ((folder, store), (_parent_folder, parent), script) = (temporary(), temporary(), Script::small());
    script.run(&store, 1).await;
    files(folder.path()).iter().for_each(|file| fs::remove_file(file).unwrap());
    let lineage = script.run(&parent, 1).await;
    store.copy_remaining_parts(&mut StateCopy::new(RunId::new(2), &parent, &lineage)).await.unwrap();
    assert_eq!(store.history().await, Ok(None));
}

#[tokio::test]
async fn an_epoch_without_members_ends_the_last_and_commits_nothing() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let Ok(Record::Commit(late)) = script.save(&store, &history, 1).await else { panic!() };
    history.apply(Record::Epoch(epoch(&history, 0))).unwrap();

    let mut empty = Commit { epoch: late.epoch + 1, ..late.clone() };
    for parts in [&mut empty.spikes, &mut empty.state] {
        (parts.author, parts.shares) = (Author::Epoch(empty.epoch), Vec::new());
    }
    for commit in [late, empty] {
        assert!(history.apply(Record::Commit(commit.clone())).is_err(), "{commit:?}");
    }
}
