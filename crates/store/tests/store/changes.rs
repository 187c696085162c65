//! Changes of the model in the log: their rules, and finding them again.

use ranvier_model::Step;
use ranvier_store::{Appended, EpochRecord, History, LogFold, ModelChange, Record, Store};
use serde_json::json;

use crate::fixture::{Script, WINDOW, begin, epoch, temporary};

async fn change(script: &Script, store: &Store, history: &mut History, name: u32) -> ModelChange {
    let change = store.next_change(history, json!({ "name": name }), &script.network).await.unwrap();
    assert_eq!(store.append(history, Record::Change(change.clone())).await.unwrap(), Appended::Won);
    change
}

#[tokio::test]
async fn a_change_ends_the_epoch_and_only_an_epoch_that_names_it_may_follow() {
    let (script, (_folder, store)) = (Script::small(), temporary());
    let mut history = script.run(&store, 2).await;
    let (late, stale) = (script.save(&store, &history, 1).await.unwrap(), epoch(&history, 1));
    let made = change(&script, &store, &mut history, 0).await;
    for record in [late, Record::Epoch(stale), Record::Change(ModelChange { step: WINDOW, ..made })] {
        assert!(history.check(&record).is_err(), "{record:?}");
    }
    let handover = Some(ranvier_store::Handover { step: 3 * WINDOW, members: 3 });
    assert!(history.check(&Record::Epoch(EpochRecord { handover, ..epoch(&history, 1) })).is_err());
    begin(&store, &mut history, 1).await;
    script.commit(&store, &mut history, 1, 1).await;
}

#[tokio::test]
async fn the_model_of_any_step_is_found_from_any_checkpoint() {
    let (script, (_folder, store)) = (Script::small(), temporary());
    let mut history = script.run(&store, 1).await;
    for name in 1..5 {
        // The first of these computes nothing, and so is never in force.
        for name in [99, name] {
            change(&script, &store, &mut history, name).await;
            store.checkpoint_log(&history).await.unwrap();
            begin(&store, &mut history, 1).await;
        }
        script.commit(&store, &mut history, 1, 1).await;
        store.checkpoint_log(&history).await.unwrap();
        let verdict = store.verify().await.unwrap();
        assert!(verdict.damage.is_empty() && verdict.unusable_checkpoints.is_empty());
    }
    let log = store.existing_summary().await.unwrap();
    assert_eq!((&log, history.changes().len()), (history.summary(), 4));
    for step in (1..6).flat_map(|window: Step| [window * WINDOW, window * WINDOW + 1]) {
        let expected =
            ((step - 1) / WINDOW).min(4).checked_sub(1).map(|nth| &history.changes()[nth as usize]);
        assert_eq!(store.change_in_force(&log, step).await.unwrap().as_ref(), expected, "step {step}");
    }
}

/// An epoch of format 2 names its change only by number, and a mirror can have kept that record from another branch.
#[tokio::test]
async fn an_epoch_after_another_change_is_refused_or_else_the_change_counts_as_unchecked() {
    let (script, (_folder, store)) = (Script::small(), temporary());
    let mut history = script.run(&store, 1).await;
    let mut mirror = history.clone();
    let abandoned = store.next_change(&mirror, json!({ "name": 0 }), &script.network).await.unwrap();
    mirror.apply(Record::Change(abandoned)).unwrap();
    change(&script, &store, &mut history, 1).await;
    let next = epoch(&history, 1);
    assert!(mirror.check(&Record::Epoch(next.clone())).is_err());
    mirror.apply(Record::Epoch(EpochRecord { change_fingerprint: None, ..next.clone() })).unwrap();
    _ = store.append(&mut history, Record::Epoch(next)).await.unwrap();
    script.commit(&store, &mut history, 1, 1).await;
    assert!(store.verify().await.unwrap().unchecked_changes.is_empty());

    change(&script, &store, &mut history, 2).await;
    for _ in 0..2 {
        let unchecked = EpochRecord { change_fingerprint: None, ..epoch(&history, 1) };
        _ = store.append(&mut history, Record::Epoch(unchecked)).await.unwrap();
    }
    assert_eq!(store.verify().await.unwrap().unchecked_changes, [2 * WINDOW]);
}
