use ranvier_store::*;

use crate::fixture::*;
use crate::tap::Tap;

#[tokio::test]
async fn any_neurons_resume_from_any_writers() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 0).await;
    assert_eq!(store.load_state(&history, &script.everyone()).await, Ok(SavedState::default()));
    script.commit(&store, &mut history, 2, 7).await;
    let all = store.load_state(&history, &script.everyone()).await.unwrap();
    script.assert_holds(&all, 2 * WINDOW, &script.everyone());
    for neurons in [&[][..], &[5..6, 650..851], &[0..333, 333..701, 999..1000]] {
        script.assert_holds(&store.load_state(&history, neurons).await.unwrap(), 2 * WINDOW, neurons);
        script.assert_holds(&all.slice(neurons), 2 * WINDOW, neurons);
    }
}

#[tokio::test]
async fn a_resuming_machine_fetches_little_more_than_its_own() {
    let ((folder, _), script) = (temporary(), Script::new(&[1_000_000], 1, 1e-5));
    let (tap, store) = Tap::on(folder.path());
    let history = script.run(&store, 1).await;
    let neurons = [300_000..350_000, 900_000..950_000];
    script.assert_holds(&store.load_state(&history, &neurons).await.unwrap(), WINDOW, &neurons);
    assert!(tap.dials().bytes_read < history.state().unwrap().bytes() as usize / 5);
}

#[tokio::test]
async fn state_with_a_hole_is_neither_loaded_nor_verified() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let mut history = store.create_run(script.header()).await.unwrap();
    begin(&store, &mut history, 1).await;
    commit_window(&store, &mut history, &script.ranks(WINDOW, 2)[0]).await;
    assert!(matches!(
        store.load_state(&history, &script.everyone()).await,
        Err(StoreError::DamagedPart { .. })
    ));
    assert_eq!(store.verify().await.unwrap().damage[0].content, PartContent::LastState);
}

#[tokio::test]
async fn a_fork_outlives_its_parent_and_keeps_its_first_state() {
    let ((parent_folder, parent), (folder, child), script) = (temporary(), temporary(), Script::small());
    let lineage = script.run(&parent, 2).await;
    let rival = open(folder.path());
    let (a, b) = tokio::join!(
        child.fork(script.header(), &parent, &lineage),
        rival.fork(script.header(), &parent, &lineage)
    );
    let mut history = a.unwrap();
    assert_eq!(history, b.unwrap());
    drop(parent_folder);

    let everyone = script.everyone();
    script.assert_holds(&child.load_state(&history, &everyone).await.unwrap(), 2 * WINDOW, &everyone);
    begin(&child, &mut history, 2).await;
    script.commit(&child, &mut history, 2, 1).await;
    child.collect(&history).await.unwrap();
    let first = child.state_at(&history, history.header().start()).await.unwrap().unwrap();
    script.assert_holds(
        &StateReader::new(&history, &first, &everyone).to_end(&child).await.unwrap(),
        2 * WINDOW,
        &everyone,
    );
    assert_eq!(files(&folder.path().join("state")).len(), 3 + 2);
    assert_eq!(
        spikes(&child).await.unwrap(),
        script.recorded(4 * WINDOW)[script.recorded(2 * WINDOW).len()..]
    );
    assert_eq!(child.verify().await.unwrap().damage, []);
    let inherited = history.header().parent.as_ref().unwrap().digest;
    assert_eq!(inherited, lineage.totals().digest);
}

#[tokio::test]
async fn a_fork_from_before_fingerprints_knows_its_parent_by_its_spikes() {
    let [(_a, parent), (_b, other), (_c, child)] = [(); 3].map(|()| temporary());
    let script = Script::small();
    let mut lineage = script.run(&parent, 2).await;
    let history = child.fork(script.header(), &parent, &lineage).await.unwrap();
    let mut recorded = serde_json::json!(history.header().parent);
    let fields = recorded.as_object_mut().unwrap();
    // Forks that exist hold such values, so a change would make them refuse their parents.
    assert_eq!(fields.remove("fingerprint").unwrap(), "dec55f2ec1308f729c588f32d1505e25");
    let recorded: ParentRun = serde_json::from_value(recorded).unwrap();

    assert_eq!(recorded.is_run(&parent, &lineage).await, Ok(true));
    script.commit(&parent, &mut lineage, 1, 1).await;
    assert_eq!(recorded.is_run(&parent, &lineage).await, Ok(true));
    let stranger = Script::new(&[1000], 2, 0.001).run(&other, 2).await;
    assert_eq!(recorded.is_run(&other, &stranger).await, Ok(false));
}

#[tokio::test]
async fn a_parent_is_known_by_its_history_however_far_it_has_come() {
    let script = Script::small();
    let run = async |seed, until, windows| {
        let (folder, store) = temporary();
        let mut history = store.create_run(RunHeader { seed, ..script.header() }).await.unwrap();
        let first = Record::Epoch(EpochRecord { until, ..epoch(&history, 1) });
        assert_eq!(store.append(&mut history, first).await, Ok(Appended::Won));
        script.commit(&store, &mut history, windows, 1).await;
        (folder, store, history)
    };
    let fork = async |parent: &Store, lineage: &History| {
        let (folder, store) = temporary();
        let history = store.fork(script.header(), parent, lineage).await.unwrap();
        (folder, store, history)
    };
    let (_folder, parent, lineage) = run(1, 3 * WINDOW, 2).await;
    let (_folder, child, child_history) = fork(&parent, &lineage).await;
    let recorded = child_history.header().parent.as_ref().unwrap();
    for (seed, until, windows, expected) in
        [(1, 3, 2, true), (1, 3, 3, true), (1, 3, 1, true), (1, 4, 3, true), (2, 3, 2, false)]
    {
        let (_folder, store, history) = run(seed, until * WINDOW, windows).await;
        assert_eq!(
            recorded.is_run(&store, &history).await,
            Ok(expected),
            "seed {seed}, {windows} of {until} windows"
        );
    }

    // A fork can be a parent before it has committed anything.
    let (.., grandchild) = fork(&child, &child_history).await;
    assert_eq!(grandchild.header().parent.as_ref().unwrap().is_run(&child, &child_history).await, Ok(true));
}
