//! Several runs in one store: retiring, restoring and deleting them, and copies of one store over another.

use std::collections::BTreeMap;

use futures::future::try_join_all;
use ranvier_model::Spike;
use ranvier_store::*;

use crate::fixture::*;
use crate::replacing::{Gate, Place, directory, objects, put_all, put_back, wipe};

fn script(number: u64) -> Script {
    Script { id: RunId::new(number), ..Script::new(&[20], 40, 0.001 * number as f64) }
}

/// Replaces the current run, if there is one, by two windows of this script.
async fn overwrite(store: &Store, script: &Script) -> History {
    let old = store.run_id().await.unwrap();
    script.run(&old.map_or(store.clone(), |old| store.replacing(old)), 2).await
}

async fn with_runs(place: &Place, count: u64) -> Store {
    let store = Store::new(place(), 1);
    for number in 1..=count {
        overwrite(&store, &script(number)).await;
    }
    store
}

async fn order(store: &Store) -> Vec<RunId> {
    store.runs().await.unwrap().all().collect()
}

async fn remove_retired_runs(store: &Store) -> Result<usize> {
    let (sizes, seen) = (store.bytes_by_run().await?, store.runs().await?);
    let rests = sizes.into_keys().filter(|&run| seen.is_deleted(run));
    let listed = seen.retired.iter().map(|run| run.id).chain(rests).collect();
    store.delete_runs(&seen, &listed, Consent::Listed).await.map(|()| seen.retired.len())
}

fn ids<const N: usize>(numbers: [u64; N]) -> [RunId; N] {
    numbers.map(RunId::new)
}

#[tokio::test]
async fn a_retired_run_can_be_read_and_restored() {
    let place = directory();
    let store = with_runs(&place, 3).await;
    assert_eq!(order(&store).await, ids([3, 2, 1]));
    for script in [1, 2, 3].map(script) {
        assert_eq!(spikes(&store.of_run(script.id)).await, Ok(script.recorded(2 * WINDOW)));
    }
    let [first, second, third] = ids([1, 2, 3]);
    assert_eq!(store.restore(first, Some(second)).await, Ok(Some(third)));
    assert_eq!(store.restore(first, Some(third)).await, Ok(Some(first)));
    assert_eq!(order(&store).await, ids([1, 3, 2]));
    assert_eq!(spikes(&store).await, Ok(script(1).recorded(2 * WINDOW)));
}

#[tokio::test(flavor = "multi_thread")]
async fn machines_that_overwrite_at_once_begin_one_run() {
    for _ in 0..10 {
        let place = directory();
        let store = with_runs(&place, 1).await;
        let machines = (2..10).map(|number| {
            let store = Store::new(place(), number).replacing(RunId::new(1));
            tokio::spawn(async move { store.create_run(script(number).header()).await.unwrap().run() })
        });
        let begun = try_join_all(machines).await.unwrap();
        assert_eq!(begun, [begun[0]; 8]);
        assert_eq!(order(&store).await, [begun[0], RunId::new(1)]);
    }
}

#[tokio::test]
async fn a_launch_and_a_follower_end_when_their_run_is_retired_and_a_reader_does_not() {
    let (place, old) = (directory(), script(1));
    let (store, launch) = (Store::new(place(), 1), Store::new(place(), 2).without_retries());
    let mut history = old.run(&launch, 2).await;
    let mut follower = store.read::<Spike>(history.clone(), &Query { follow: true, ..Query::default() });
    let mut reader = store.read::<Spike>(history.clone(), &Query::default());
    let commit = old.save(&launch, &history, 1).await.unwrap();
    overwrite(&store, &script(2)).await;

    let retired = Some(StoreError::RunRetired(store.to_string()));
    assert_eq!(launch.refresh(&mut history).await.err(), retired);
    assert_eq!(launch.append(&mut history, commit).await.err(), retired);
    assert_eq!(follower.to_end().await.err(), retired);
    assert_eq!(reader.to_end().await, Ok(old.recorded(2 * WINDOW)));
    assert_eq!(store.of_run(old.id).verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn a_paused_deletion_of_the_retired_runs_spares_one_that_is_restored_or_else_that_is_refused() {
    for calls in 0.. {
        let (place, old) = (directory(), script(1));
        let (store, gate) = (with_runs(&place, 2).await, Gate::new(place(), calls));
        let gated = Store::new(gate.clone(), 2);
        let mut removing = Box::pin(remove_retired_runs(&gated));
        tokio::select! {
            outcome = &mut removing => return assert_eq!(outcome, Ok(1)),
            () = gate.paused.notified() => {}
        }
        let restored = store.restore(old.id, Some(RunId::new(2))).await;
        gate.woken.notify_one();
        _ = removing.await;
        let current = if restored.is_ok() { old } else { script(2) };
        assert_eq!(spikes(&store).await, Ok(current.recorded(2 * WINDOW)), "after {calls} calls");
        assert_eq!(store.verify().await.unwrap().damage, []);
    }
}

#[tokio::test]
async fn a_removal_of_the_retired_runs_that_is_cut_short_leaves_them_whole_or_only_garbage() {
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (with_runs(&place, 3).await, Gate::new(place(), calls));
        let gated = Store::new(gate.clone(), 2);
        tokio::select! {
            outcome = remove_retired_runs(&gated) => return assert_eq!(outcome, Ok(2)),
            () = gate.paused.notified() => {}
        }
        store.collect_runs().await.unwrap();
        let left = order(&store).await;
        assert!(left == ids([3, 2, 1]) || left == ids([3]), "after {calls} calls");
        if left.len() == 1 {
            remove_retired_runs(&store).await.unwrap();
        }
        assert!(store.bytes_by_run().await.unwrap().into_keys().rev().eq(left.clone()));
        for run in left {
            assert_eq!(store.of_run(run).verify().await.unwrap().damage, []);
        }
    }
}

#[tokio::test]
async fn a_removal_that_is_paused_at_any_call_loses_no_run() {
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (with_runs(&place, 1).await, Gate::new(place(), calls));
        let gated = Store::new(gate.clone(), 2);
        let mut removing = Box::pin(async { gated.remove(&gated.runs().await?).await });
        tokio::select! {
            outcome = &mut removing => return assert_eq!(outcome.unwrap().current, None),
            () = gate.paused.notified() => {}
        }
        overwrite(&store, &script(2)).await;
        gate.woken.notify_one();
        _ = removing.await;
        for script in [1, 2].map(script) {
            let current = store.run_id().await.unwrap();
            assert_eq!(store.restore(script.id, current).await, Ok(Some(script.id)), "after {calls} calls");
            assert_eq!(spikes(&store).await, Ok(script.recorded(2 * WINDOW)));
        }
    }
}

#[tokio::test]
async fn a_deletion_takes_only_what_was_retired_when_the_user_looked() {
    let place = directory();
    let (store, [first, second]) = (with_runs(&place, 2).await, ids([1, 2]));
    let (seen, location) = (store.runs().await.unwrap(), store.to_string());
    let delete = async |run| store.delete_runs(&seen, &[run].into(), Consent::Named).await;
    assert_eq!(delete(second).await, Err(StoreError::NotRetired { location: location.clone(), run: second }));
    for (run, replacing) in [(first, second), (second, first)] {
        store.restore(run, Some(replacing)).await.unwrap();
        assert_eq!(delete(first).await, Err(StoreError::UsedMeanwhile(location.clone())));
    }
    let seen = store.runs().await.unwrap();
    overwrite(&store, &script(3)).await;
    store.delete_runs(&seen, &[first].into(), Consent::Listed).await.unwrap();
    assert_eq!(order(&store).await, ids([3, 2]));
    assert_eq!(spikes(&store.of_run(second)).await, Ok(script(2).recorded(2 * WINDOW)));
}

#[tokio::test]
async fn a_launch_whose_copies_were_collected_does_not_begin() {
    let ((_folder, parent), place) = (temporary(), directory());
    let lineage = script(5).run(&parent, 1).await;
    let store = with_runs(&place, 1).await.replacing(RunId::new(1));
    let mut copy = StateCopy::new(RunId::new(2), &parent, &lineage);
    store.copy_remaining_parts(&mut copy).await.unwrap();
    assert!(store.collect_runs().await.unwrap() > 0);
    let outcome = store.fork(script(2).header(), &parent, &lineage).await;
    assert_eq!(outcome.err(), Some(StoreError::RunGone(store.to_string())));
    assert_eq!(order(&store).await, ids([1]));
}

#[tokio::test]
async fn a_draft_is_not_current_before_it_is_restored_even_in_a_copy_without_a_run_log() {
    let (place, draft) = (directory(), script(2));
    let store = with_runs(&place, 1).await;
    wipe(&place, "run-log/").await;
    let (its_own, mut history) = store.draft_run(draft.header()).await.unwrap();
    begin(&its_own, &mut history, 1).await;
    draft.commit(&its_own, &mut history, 3, 1).await;
    assert_eq!(order(&store).await, ids([1]));
    remove_retired_runs(&store).await.unwrap();
    store.collect_runs().await.unwrap();
    assert_eq!(store.restore(draft.id, Some(RunId::new(1))).await, Ok(Some(draft.id)));
    assert_eq!(spikes(&store).await, Ok(draft.recorded(3 * WINDOW)));
}

#[tokio::test]
async fn the_parts_of_a_draft_stay_until_another_run_has_begun() {
    let (place, draft) = (directory(), script(2));
    let store = with_runs(&place, 1).await;
    let (its_own, mut history) = store.draft_run(draft.header()).await.unwrap();
    begin(&its_own, &mut history, 1).await;
    draft.commit(&its_own, &mut history, 1, 1).await;
    overwrite(&store, &script(3)).await;
    store.collect_runs().await.unwrap();
    assert!(store.bytes_by_run().await.unwrap().into_keys().eq(ids([1, 3])));
}

#[tokio::test]
async fn a_store_that_is_copied_over_another_loses_no_run_and_shows_none_that_is_stale() {
    let source = directory();
    overwrite(&Store::new(source(), 5), &script(7)).await;
    for earlier in [1, 3] {
        let place = directory();
        let store = with_runs(&place, earlier).await;
        put_all(&place, objects(&*source()).await).await;
        assert_eq!(spikes(&store).await, Ok(script(7).recorded(2 * WINDOW)));
        assert_eq!(order(&store).await.len() as u64, earlier + 1);
    }
}

#[tokio::test]
async fn a_mirror_of_a_run_log_that_has_gone_two_ways_is_refused_until_a_run_is_chosen() {
    let (source, mirror) = (directory(), directory());
    let (store, copy) = (with_runs(&source, 1).await, Store::new(mirror(), 2));
    let backup = objects(&*source()).await;
    overwrite(&store, &script(2)).await;
    overwrite(&store, &script(3)).await;
    put_all(&mirror, objects(&*source()).await).await;
    put_back(&source, backup).await;
    overwrite(&store, &script(4)).await;
    put_all(&mirror, objects(&*source()).await).await;

    assert!(matches!(copy.summary().await, Err(StoreError::DamagedRunLog { .. })));
    wipe(&mirror, "run-log/").await;
    assert!(copy.summary().await.unwrap_err().to_string().contains("ranvier restore"));
    copy.restore(RunId::new(4), None).await.unwrap();
    assert_eq!(spikes(&copy).await, Ok(script(4).recorded(2 * WINDOW)));
    assert_eq!(order(&copy).await, ids([4, 1, 2, 3]));
}

/// A run goes two ways from a backup, and a mirror has any stretch of the one's records among those of the other.
#[tokio::test]
async fn any_read_of_a_mirror_of_two_branches_gives_the_last_record_s_history_or_fails() {
    const WINDOWS: u32 = 20;
    let (place, ours, theirs) =
        (directory(), Script { id: RUN, ..script(3) }, Script { id: RUN, ..script(4) });
    let store = Store::new(place(), 1);
    let mut history = store.create_run(ours.header()).await.unwrap();
    let record = Record::Epoch(EpochRecord { until: WINDOWS * WINDOW, ..epoch(&history, 1) });
    assert_eq!(store.append(&mut history, record).await, Ok(Appended::Won));
    let (backup, mut branches) = (objects(&*place()).await, Vec::new());
    for script in [&theirs, &ours] {
        put_back(&place, backup.clone()).await;
        let mut history = history.clone();
        script.commit(&store, &mut history, WINDOWS as usize, 1).await;
        store.checkpoint_log(&history).await.unwrap();
        branches.push(objects(&*place()).await);
    }

    let last = u64::from(WINDOWS) + 1;
    for (from, to) in (2..last).flat_map(|from| [from, from + 2, last - 1].map(|to| (from, to.min(last - 1))))
    {
        // The spikes of those windows come with their records.
        let keys = |branch: &BTreeMap<_, bytes::Bytes>| {
            let is_mixed = |key: &&String| {
                (from..=to).any(|it| {
                    **key == record_key(it) || key.contains(&format!("-{:010}-", (it - 1) as u32 * WINDOW))
                })
            };
            branch
                .iter()
                .filter(|(key, _)| is_mixed(key))
                .map(|(key, it)| (key.clone(), it.clone()))
                .collect()
        };
        put_all(&place, keys(&branches[0])).await;
        let mut failures = 0;
        for end in (1..=WINDOWS).map(|window| window * WINDOW) {
            let steps = end - WINDOW + 1..=end;
            let expected =
                Vec::from_iter(ours.recorded(end).into_iter().filter(|it| steps.contains(&it.step)));
            match read::<Spike>(&store, &Query { steps, ..Query::default() }).await {
                Ok(found) => assert_eq!(found, expected, "records {from} to {to}, step {end}"),
                Err(StoreError::DamagedLog { .. }) => failures += 1,
                Err(error) => panic!("{error}"),
            }
        }
        assert!(failures > to - from && store.verify().await.is_err(), "records {from} to {to}");
        put_all(&place, keys(&branches[1])).await;
    }
    assert_eq!(store.verify().await.unwrap().damage, []);
}
