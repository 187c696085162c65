//! A backup is put in the place of a store while a process of its run is paused.

use std::fs;
use std::process::Command;

use ranvier_store::*;
use tempfile::TempDir;

use crate::fixture::*;
use crate::replacing::{Gate, Place, directory, keys_of_runs, objects, put_all, put_back, remove, wipe};

#[tokio::test]
async fn a_launch_writes_nothing_to_a_backup_that_has_replaced_its_directory() {
    let (folder, script) = (TempDir::new().unwrap(), Script::small());
    let [here, backup] = ["here", "backup"].map(|name| folder.path().join(name));
    let launch = open(&here).without_retries();
    let mut history = script.run(&launch, 1).await;
    assert!(Command::new("cp").arg("-r").args([&here, &backup]).status().unwrap().success());
    begin(&launch, &mut history, 1).await;

    fs::remove_dir_all(&here).and_then(|()| fs::rename(&backup, &here)).unwrap();
    let before = files(&here);
    assert!(!script.save(&launch, &history, 1).await.unwrap_err().is_transient());
    assert_eq!(files(&here), before);
}

/// The backup is extended by as many records, with the same names and other contents.
pub async fn wake_in_a_copy_that_has_gone_another_way(place: Place) {
    let script = Script::small();
    let (launch, next) = (Store::new(place(), 1).without_retries(), Store::new(place(), 2));
    let mut history = script.run(&launch, 1).await;
    let (backup, mut theirs) = (objects(&*place()).await, history.clone());
    begin(&launch, &mut history, 1).await;
    put_back(&place, backup).await;
    for has_gone_on in [false, true] {
        if has_gone_on {
            begin(&next, &mut theirs, 1).await;
            script.commit(&next, &mut theirs, 1, 3).await;
            assert!(launch.refresh(&mut history.clone()).await.is_err());
        }
        let before = objects(&*place()).await;
        assert!(!script.save(&launch, &history, 1).await.unwrap_err().is_transient());
        assert!(objects(&*place()).await == before);
    }
    assert_eq!(next.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn a_paused_launch_leaves_alone_a_backup_that_has_been_extended() {
    wake_in_a_copy_that_has_gone_another_way(directory()).await;
}

#[tokio::test]
async fn a_repair_leaves_alone_a_backup_that_has_been_extended() {
    let (place, script) = (directory(), Script::small());
    let (store, next) = (Store::new(place(), 1), Store::new(place(), 2));
    let mut history = script.run(&store, 1).await;
    let (backup, mut theirs) = (objects(&*place()).await, history.clone());
    script.commit(&store, &mut history, 2, 1).await;
    let repairing = store.tied_to(&history).await.unwrap();
    put_back(&place, backup).await;
    begin(&next, &mut theirs, 1).await;
    script.commit(&next, &mut theirs, 1, 1).await;
    assert_eq!(history.records(), theirs.records());

    let before = objects(&*place()).await;
    assert!(repairing.repair(&mut history.clone(), 3 * WINDOW, script.ranks(3 * WINDOW, 1)).await.is_err());
    _ = repairing.collect(&history).await;
    assert_eq!(store.tied_to(&history).await.err(), Some(StoreError::RunGone(store.to_string())));
    assert!(objects(&*place()).await == before);
}

#[tokio::test]
async fn a_removal_that_another_has_overtaken_does_not_fail() {
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        Script::small().run(&store, 1).await;
        let gated = Store::new(gate.clone(), 2);
        let mut removing = Box::pin(remove(&gated));
        tokio::select! {
            () = &mut removing => break,
            () = gate.paused.notified() => {}
        }
        remove(&store).await;
        gate.woken.notify_one();
        removing.await;
    }
}

#[tokio::test]
async fn a_fork_makes_good_the_copy_that_was_deleted_before_it_had_a_header() {
    let ((_folder, parent), place, script) = (temporary(), directory(), Script::small());
    let lineage = Script { id: RunId::new(0xc3), ..Script::small() }.run(&parent, 1).await;
    let (store, other) = (Store::new(place(), 1), Store::new(place(), 2));
    let mut copy = StateCopy::new(RUN, &parent, &lineage);
    while !copy.is_whole() {
        store.copy_next_part(&mut copy).await.unwrap();
    }
    other.create_run(RunHeader { id: RunId::new(0xb2), ..script.header() }).await.unwrap();
    remove(&other).await;
    // The run log knows that this identity is spent, until somebody deletes that too.
    let spent = store.create_fork(script.header(), &copy).await;
    assert_eq!(spent.err(), Some(StoreError::RunGone(store.to_string())));
    wipe(&place, "run-log/").await;
    store.create_fork(script.header(), &copy).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn a_paused_removal_stops_when_its_run_is_put_back() {
    let script = Script::small();
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        script.run(&store, 2).await;
        let (backup, gated) = (objects(&*place()).await, Store::new(gate.clone(), 2));
        let mut removing = Box::pin(crate::replacing::remove_runs(&gated, Some(RUN)));
        tokio::select! {
            _ = &mut removing => panic!("it was never paused between the headers and the rest"),
            () = gate.paused.notified() => {}
        }
        if place().get(&record_key(0)).await.unwrap().is_none() {
            put_all(&place, backup.clone()).await;
            gate.woken.notify_one();
            assert_eq!(removing.await, Err(StoreError::PutBack(store.to_string())));
            let left = objects(&*place()).await;
            assert!(backup.iter().all(|(key, bytes)| left.get(key) == Some(bytes)));
            return assert_eq!(spikes(&store).await, Ok(script.recorded(2 * WINDOW)));
        }
    }
}

/// The copy is made before the header, so nothing tells it from that of a launch which has given up.
#[tokio::test]
async fn a_removal_that_wakes_late_spares_a_fork_that_was_paused_too_or_that_fork_does_not_begin() {
    let ((_folder, parent), script) = (temporary(), Script::new(&[20], 6, 0.002));
    let lineage = Script { id: RunId::new(0xc3), ..Script::new(&[20], 6, 0.002) }.run(&parent, 1).await;
    let other = RunHeader { id: RunId::new(0xb2), ..script.header() };
    for (takes_only_leftovers, loses_run_log) in [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut forks_begun = 0;
        for calls in 0.. {
            let place = directory();
            let (store, gate) = (Store::new(place(), 1), Gate::with_landmarks(place(), calls));
            let mut copy = StateCopy::new(RUN, &parent, &lineage);
            store.copy_remaining_parts(&mut copy).await.unwrap();
            Store::new(place(), 2).create_run(other.clone()).await.unwrap();
            let gated = Store::new(gate.clone(), 3);
            let mut removing = Box::pin(async {
                if takes_only_leftovers {
                    _ = gated.collect_runs().await;
                } else {
                    _ = crate::replacing::remove_runs(&gated, Some(other.id)).await;
                }
            });
            tokio::select! {
                () = &mut removing => break,
                () = gate.paused.notified() => {}
            }
            remove(&Store::new(place(), 4)).await;
            if loses_run_log {
                wipe(&place, "run-log/").await;
            }
            let forked = store.create_fork(script.header(), &copy).await;
            gate.woken.notify_one();
            removing.await;
            match forked {
                Ok(_) => assert_eq!(store.verify().await.unwrap().damage, [], "after {calls} calls"),
                Err(ref error) => assert!(error.has_lost_its_run(), "{error}"),
            }
            forks_begun += u32::from(forked.is_ok());
            remove(&store).await;
            assert_eq!(keys_of_runs(&place).await, [""; 0], "after {calls} calls");
        }
        assert!(forks_begun > 10 || !loses_run_log);
    }
}

/// A machine is paused before each call of its commit in turn, and its run is removed meanwhile.
#[tokio::test]
async fn a_commit_that_a_removed_run_still_got_does_not_pass_for_the_rest_of_a_purge() {
    let script = Script::small();
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::with_landmarks(place(), calls));
        let mut history = script.run(&store, 1).await;
        let gated = Store::new(gate.clone(), 2);
        let mut committing = Box::pin(async {
            let gated = gated.tied_to(&history).await?;
            let commit = script.save(&gated, &history, 1).await?;
            gated.append(&mut history, commit).await
        });
        tokio::select! {
            _ = &mut committing => break,
            () = gate.paused.notified() => {}
        }
        remove(&store).await;
        gate.woken.notify_one();
        _ = committing.await;
        assert_eq!(store.summary().await, Ok(None), "after {calls} calls");
    }
}

#[tokio::test]
async fn a_paused_collection_spares_a_backup_that_is_put_back() {
    let script = Script::small();
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::with_landmarks(place(), calls));
        let mut history = script.run(&store, 1).await;
        let backup = objects(&*place()).await;
        script.commit(&store, &mut history, 1, 1).await;
        let gated = Store::new(gate.clone(), 2);
        let mut collecting = Box::pin(async { gated.tied_to(&history).await?.collect_state(&history).await });
        tokio::select! {
            _ = &mut collecting => break,
            () = gate.paused.notified() => {}
        }
        put_back(&place, backup).await;
        gate.woken.notify_one();
        _ = collecting.await;
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
}
