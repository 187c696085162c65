use std::fs;

use ranvier_store::*;

use crate::fixture::*;

#[tokio::test]
async fn only_what_the_log_names_remains() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 2).await;
    script.save(&store, &history, 1).await.unwrap();
    begin(&store, &mut history, 1).await;
    script.commit(&store, &mut history, 1, 1).await;
    store.write_heartbeat(RUN, "m0", &1).await.unwrap();
    let drafts = [
        "log/00000000000000a1-0000000005.json~a",
        "spikes/epoch-2/00000000000000a1-0000003000-0.part~a",
        "notices/00000000000000a1-m2~a",
    ];
    let others = [
        "log/00000000000000a1-0000000006.json~a",
        "spikes/epoch-2/00000000000000a1-0000004000-0.part~a",
        "state/epoch-1/notes.txt",
        "notices/00000000000000a1-m0~a",
    ];
    drafts.iter().chain(&others).for_each(|key| fs::write(folder.path().join(key), "").unwrap());

    store.collect(&history).await.unwrap();
    assert!(drafts.iter().all(|key| !folder.path().join(key).exists()));
    others.iter().for_each(|key| fs::remove_file(folder.path().join(key)).unwrap());
    assert_eq!(files(&folder.path().join("state")).len(), 1);
    assert_eq!(files(&folder.path().join("spikes")).len(), 3 + 3 + 1);
    assert_eq!(store.heartbeat_names(RUN).await.unwrap(), ["m0"]);
    assert_eq!(store.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn the_orphans_of_ended_epochs_are_found_without_a_history() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 2).await;
    for _ in 0..2 {
        script.save(&store, &history, 1).await.unwrap();
        begin(&store, &mut history, 1).await;
    }
    script.commit(&store, &mut history, 1, 1).await;
    for draft in
        ["log/00000000000000a1-0000000005.json~a", "spikes/epoch-1/00000000000000a1-0000002000-0.part~a"]
    {
        fs::write(folder.path().join(draft), "").unwrap();
    }
    store.collect_recent(&history, &[EndedEpochs::before(history.epoch().unwrap(), 1)]).await.unwrap();
    assert_eq!(store.collect(&history).await, Ok(0));
    assert_eq!(store.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn collectors_of_any_age_spare_windows_in_flight_and_all_that_came_later() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = store.create_run(script.header()).await.unwrap();
    let mut past = vec![history.clone()];
    for window in 0..6 {
        if window % 2 == 0 {
            begin(&store, &mut history, 1 + window).await;
            past.push(history.clone());
        }
        let commit = script.save(&store, &history, 1).await.unwrap();
        for stale in &past {
            store.collect(stale).await.unwrap();
            let ended = stale.epochs().iter().map(|epoch| EndedEpochs::before(epoch, 1));
            store.collect_recent(stale, &ended.collect::<Vec<_>>()).await.unwrap();
        }
        assert_eq!(store.verify().await.unwrap().damage, []);
        assert_eq!(store.append(&mut history, commit).await, Ok(Appended::Won));
        assert_eq!(store.verify().await.unwrap().damage, []);
        past.push(history.clone());
    }
}

#[tokio::test]
async fn a_survivor_keeps_its_parts_through_a_change_of_leader_and_a_lost_machine_does_not() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(&store, &mut history, 2).await;
    let mut kept = Vec::new();
    for end in [WINDOW, 2 * WINDOW] {
        let pieces = script.ranks(end, 2);
        save(&store, 1, 0, end, &pieces[0]).await.unwrap();
        kept.push((save(&store, 1, 1, end, &pieces[1]).await.unwrap(), pieces[0].clone()));
    }
    let mut past = Vec::new();
    let mut collect = async |history: &History| {
        past.push(history.clone());
        for stale in &past {
            store.collect_recent(stale, &[EndedEpochs::before(stale.epoch().unwrap(), 1)]).await.unwrap();
            assert_eq!(store.collect(stale).await, Ok(0));
        }
        ["spikes", "state"].map(|kind| files(&folder.path().join(kind)).len())
    };
    begin(&store, &mut history, 0).await;
    assert_eq!(collect(&history).await, [4, 4]);

    let survivor = history.epochs()[0].members[1].name.clone();
    let next = EpochRecord { inherited: history.inheritance(|name| name == survivor), ..epoch(&history, 1) };
    let mut disinherited = history.clone();
    disinherited.apply(Record::Epoch(epoch(&history, 1))).unwrap();
    assert_eq!(store.append(&mut history, Record::Epoch(next)).await, Ok(Appended::Won));
    assert_eq!(collect(&history).await, [2, 2]);
    for ((share, replayed), counts) in kept.into_iter().zip([[3, 3], [4, 2]]) {
        let mut builder = ShareBuilder::reopen(RUN, share, PART_BYTES);
        assert!(builder.pass_to(Author::Epoch(3), 0).is_none());
        let shares = [store.save(builder, [replayed]).await.unwrap()];
        assert!(disinherited.next_commit(&shares, Default::default()).is_err());
        let commit = history.next_commit(&shares, Default::default()).unwrap();
        assert_eq!(store.append(&mut history, Record::Commit(commit)).await, Ok(Appended::Won));
        assert_eq!(collect(&history).await, counts);
        let state = store.load_state(&history, &script.everyone()).await.unwrap();
        script.assert_holds(&state, history.committed(), &script.everyone());
    }
    script.commit(&store, &mut history, 1, 1).await;
    assert_eq!((collect(&history).await, history.may_inherit()), ([5, 1], false));
    assert_eq!(spikes(&store).await.unwrap(), script.recorded(3 * WINDOW));
    assert_eq!(store.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn kept_states_outlast_collectors_of_any_age_and_orphans_at_their_steps_do_not() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let (lost, mut past) = (history.clone(), Vec::new());
    let keep = KeepSchedule { every: Some(2 * WINDOW), at: vec![3 * WINDOW] };
    let record = Record::Epoch(EpochRecord { keep, ..epoch(&history, 1) });
    assert_eq!(store.append(&mut history, record).await, Ok(Appended::Won));
    while !history.is_finished() {
        script.commit(&store, &mut history, 1, 1).await;
        past.push(history.clone());
        for stale in &past {
            store.collect_state(stale).await.unwrap();
            store.collect_recent(stale, &[]).await.unwrap();
            store.collect(stale).await.unwrap();
        }
    }
    // The machines of the first epoch wake up, and save the second window.
    script.save(&store, &lost, 1).await.unwrap();
    assert_eq!(store.collect_recent(&history, &[]).await, Ok(3));
    assert_eq!(files(&folder.path().join("state")).len(), 4);
    for end in [2, 3, 4, 6].map(|windows| windows * WINDOW) {
        let parts = store.state_at(&history, end).await.unwrap().unwrap();
        let reader = StateReader::new(&history, &parts, &script.everyone());
        script.assert_holds(&reader.to_end(&store).await.unwrap(), end, &script.everyone());
    }
    assert_eq!(store.nearest_state(&history, 6 * WINDOW - 1).await, Ok(4 * WINDOW));
}

#[tokio::test]
async fn collected_state_is_not_damage() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let old = history.clone();
    script.commit(&store, &mut history, 1, 1).await;
    assert_eq!(store.collect_state(&history).await, Ok(3));
    assert_eq!(store.load_state(&old, &script.everyone()).await, Err(StoreError::Superseded(WINDOW)));
}

#[tokio::test(flavor = "multi_thread")]
async fn verify_finds_nothing_wrong_beside_a_live_run() {
    let ((_folder, store), script) = (temporary(), Script::new(&[200_000], 6, 1e-5));
    let mut history = script.run(&store, 1).await;
    let writer = store.clone();
    let run = tokio::spawn(async move {
        while !history.is_finished() {
            script.commit(&writer, &mut history, 1, 1).await;
            writer.collect(&history).await.unwrap();
        }
    });
    while !run.is_finished() {
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
    run.await.unwrap();
}
