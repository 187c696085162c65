//! A checkpoint of the log saves time, and whatever is wrong with one changes no answer.

use std::fs;
use std::path::{Path, PathBuf};

use ranvier_model::{Spike, Step};
use ranvier_store::*;
use serde_json::{Value, json};

use crate::fixture::*;
use crate::tap::Tap;

/// Commits, epochs with members and with none, and repairs of the first window and of the last.
const LOGS: [&str; 4] =
    ["ecccccc", "nnenecrrrrrecrlcrnlrr", "ececrrrrrrrrrrcclneecrc", "eclnrrecrrrrrrrrrrrcnn"];

async fn append(kind: char, script: &Script, store: &Store, history: &mut History) {
    match kind {
        'c' => script.commit(store, history, 1, 1).await,
        'e' => begin(store, history, 2).await,
        'n' => begin(store, history, 0).await,
        _ => {
            let end = if kind == 'l' { history.committed() } else { WINDOW };
            store.repair(history, end, script.ranks(end, 1)).await.unwrap();
        }
    }
}

/// Writes the records, and a checkpoint of all of them.
async fn write(kinds: &str, script: &Script, store: &Store) -> History {
    let mut history = store.create_run(script.header()).await.unwrap();
    for kind in kinds.chars() {
        append(kind, script, store, &mut history).await;
    }
    store.checkpoint_log(&history).await.unwrap();
    history
}

fn checkpoints(store: &Path) -> Vec<PathBuf> {
    files(&store.join("log-checkpoints"))
}

/// Changes a field of a checkpoint, and gives it a good checksum.
fn forge(sealed: &[u8], field: &str, value: Value) -> String {
    let mut body = serde_json::from_slice::<Value>(sealed).unwrap()["body"].take();
    body[field] = value;
    let body = body.to_string();
    format!("{{\"crc32\":\"{:08x}\",\"body\":{body}}}\n", crc32fast::hash(body.as_bytes()))
}

#[tokio::test]
async fn a_checkpoint_of_any_age_gives_what_the_whole_log_says() {
    let script = Script::small();
    for (kinds, interval) in LOGS.into_iter().flat_map(|kinds| [1, 3, 7].map(|interval| (kinds, interval))) {
        let (folder, store) = temporary();
        let mut history = store.create_run(script.header()).await.unwrap();
        for kind in kinds.chars() {
            if history.records().is_multiple_of(interval) {
                store.checkpoint_log(&history).await.unwrap();
            }
            assert_eq!(store.existing_summary().await.unwrap(), **history, "{kinds}");
            append(kind, &script, &store, &mut history).await;
        }
        let log = store.existing_summary().await.unwrap();
        for (first, commit) in history.commits().iter().enumerate() {
            assert_eq!(
                store.commits(&log, commit.start..Step::MAX).await.unwrap(),
                history.commits()[first..]
            );
            assert_eq!(
                store.commits(&log, commit.end() - 1..commit.end()).await.unwrap(),
                *std::slice::from_ref(commit)
            );
        }
        for epoch in history.epochs() {
            assert_eq!(store.epoch(&log, epoch.number).await.unwrap().as_ref(), Some(epoch));
        }
        // This deletes the parts that repairs have replaced.
        store.collect(&history).await.unwrap();
        assert!(spikes(&store).await.unwrap() == script.recorded(history.committed()));
        let verdict = store.verify().await.unwrap();
        assert_eq!((verdict.damage, verdict.unusable_checkpoints), (vec![], vec![]));
        assert!((1..=3).contains(&checkpoints(folder.path()).len()));
    }
}

#[tokio::test]
async fn opening_a_short_query_and_collecting_read_little_of_a_long_log() {
    let ((folder, writer), script) = (temporary(), Script::small());
    let mut history = script.run(&writer, 0).await;
    for _ in 0..4 {
        for _ in 0..250 {
            begin(&writer, &mut history, 1).await;
        }
        script.commit(&writer, &mut history, 1, 1).await;
    }
    writer.checkpoint_log(&history).await.unwrap();
    script.commit(&writer, &mut history, 2, 1).await;

    let (tap, store) = Tap::on(folder.path());
    let take_counts = || {
        let dials = std::mem::take(&mut *tap.dials());
        (dials.whole_reads, dials.names_listed)
    };
    let log = store.existing_summary().await.unwrap();
    assert_eq!(log, **history);
    store.check_log_is_complete(&log).await.unwrap();
    let (reads, names) = take_counts();
    assert!(reads <= 20 && names <= 20, "{reads} reads and {names} names");

    let query = Query { steps: WINDOW + 1..=WINDOW + 10, ..Query::default() };
    let found: Vec<Spike> = store.read(log.clone(), &query).to_end().await.unwrap();
    assert_eq!(found, script.recorded(WINDOW + 10)[script.recorded(WINDOW).len()..]);
    // Four rounds of searching 1,008 records, and the one that they find.
    assert!(take_counts().0 <= 4 * 8 + 1);

    store.collect_recent(&log, &[EndedEpochs::before(log.epoch().unwrap(), 990)]).await.unwrap();
    let (reads, names) = take_counts();
    assert!(reads == 0 && names <= 300, "{reads} reads and {names} names");

    store.check_old_records(&log).await.unwrap();
    assert_eq!(take_counts().0, 0);
    fs::remove_file(&files(&folder.path().join("log"))[5]).unwrap();
    assert!(matches!(store.check_old_records(&log).await, Err(StoreError::DamagedLog { .. })));
}

#[tokio::test]
async fn a_checkpoint_that_is_spoilt_or_from_another_log_is_passed_over() {
    let script = Script::small();
    let ((folder, store), (other_folder, other)) = (temporary(), temporary());
    let history = write("ecrcnec", &script, &store).await;
    // Its last epoch and its last commit are in the same places, so only the checksum tells that it lacks the repair.
    write("ececnec", &script, &other).await;
    store.collect(&history).await.unwrap();

    let path = &checkpoints(folder.path())[0];
    let (sound, foreign) = (fs::read(path).unwrap(), fs::read(&checkpoints(other_folder.path())[0]).unwrap());
    let mut flipped = sound.clone();
    flipped[sound.len() / 2] ^= 1;
    let mut spoilt = vec![Vec::new(), sound[..sound.len() / 2].to_vec(), flipped, foreign];
    let fields =
        ["format", "records", "last_record_crc32", "epoch", "epoch_with_members", "commit", "change"];
    for field in fields {
        let values = (0..10).map(|number| json!(number)).chain([Value::Null, json!(u64::MAX)]);
        let sound_value = &serde_json::from_slice::<Value>(&sound).unwrap()["body"][field];
        spoilt.extend(
            values
                .filter(|it| {
                    it != sound_value && !(field == "format" && [json!(1), json!(2), json!(3)].contains(it))
                })
                .map(|it| forge(&sound, field, it).into_bytes()),
        );
    }
    for bytes in spoilt {
        fs::write(path, &bytes).unwrap();
        assert_eq!(store.existing_summary().await.unwrap(), **history, "{}", String::from_utf8_lossy(&bytes));
        assert!(spikes(&store).await.unwrap() == script.recorded(3 * WINDOW));
        let verdict = store.verify().await.unwrap();
        assert_eq!((verdict.damage, verdict.unusable_checkpoints.len()), (vec![], 1));
    }

    // One of an earlier format is passed over too, and is no fault.
    fs::write(path, forge(&sound, "format", json!(1))).unwrap();
    assert_eq!(store.existing_summary().await.unwrap(), **history);
    assert!(store.verify().await.unwrap().unusable_checkpoints.is_empty());
}

#[tokio::test]
async fn verify_finds_a_checkpoint_that_hides_a_repair() {
    let ((folder, store), script) = (temporary(), Script::small());
    let history = write("eccrc", &script, &store).await;
    let path = &checkpoints(folder.path())[0];
    fs::write(path, forge(&fs::read(path).unwrap(), "repairs", json!([]))).unwrap();
    let damage = store.verify().await.unwrap().damage;
    assert!(
        matches!(&damage[..], [Damage { content: PartContent::LogCheckpoint, key, .. }] if path.ends_with(key))
    );
    store.replace_log_checkpoints(&history).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage, []);
}

#[tokio::test]
async fn a_stale_leader_neither_replaces_nor_deletes_newer_checkpoints() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = script.run(&store, 1).await;
    let stale = history.clone();
    for _ in 0..4 {
        append('e', &script, &store, &mut history).await;
        store.checkpoint_log(&history).await.unwrap();
    }
    let before = checkpoints(folder.path());
    store.checkpoint_log(&stale).await.unwrap();
    assert_eq!(checkpoints(folder.path())[1..], before);
    assert_eq!(store.existing_summary().await.unwrap(), **history);
}

#[tokio::test]
async fn a_gap_of_any_width_is_not_the_end_of_the_log() {
    let ((folder, store), script) = (temporary(), Script::small());
    let mut history = write("ec", &script, &store).await;
    for _ in 0..100 {
        begin(&store, &mut history, 1).await;
    }
    files(&folder.path().join("log"))[2..99].iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(matches!(store.summary().await, Err(StoreError::DamagedLog { .. })));
}

#[tokio::test]
async fn the_lost_end_of_a_log_with_many_epochs_is_noticed() {
    for (barren_epochs, lost_folder) in [(0, "state"), (20, "spikes")] {
        let ((folder, store), script) = (temporary(), Script::small());
        let kept = write(&"e".repeat(100), &script, &store).await.records() as usize;
        let mut history = store.existing_history().await.unwrap();
        for kind in "e".repeat(1 + barren_epochs).chars().chain(['c']) {
            append(kind, &script, &store, &mut history).await;
        }
        fs::remove_dir_all(folder.path().join("log-copies")).unwrap();
        files(&folder.path().join("log"))[kept - 1..].iter().for_each(|path| fs::remove_file(path).unwrap());
        fs::remove_dir_all(folder.path().join(lost_folder)).unwrap();
        let outcome = store.check_log_is_complete(&store.existing_summary().await.unwrap()).await;
        assert!(matches!(outcome, Err(StoreError::LostLog { .. })), "{outcome:?}");
    }
}

#[tokio::test]
async fn a_log_without_a_checkpoint_is_read_though_every_attempt_is_cut_short() {
    let ((folder, writer), script) = (temporary(), Script::small());
    let mut history = script.run(&writer, 1).await;
    for _ in 0..300 {
        begin(&writer, &mut history, 1).await;
    }
    let ((tap, store), mut progress) = (Tap::on(folder.path()), None);
    tap.dials().most_whole_reads = Some(100);
    let mut attempts = 1;
    while store.read_summary(&mut progress).await.is_err() {
        (attempts, tap.dials().whole_reads) = (attempts + 1, 0);
        assert!(attempts < 10);
    }
    assert!(attempts > 1 && progress == Some(history.into()));
}

/// That happens to `verify --repair` beside a live run.
#[tokio::test]
async fn a_checkpoint_that_fails_is_no_error_once_a_newer_one_has_overtaken_it() {
    let (folder, script) = (tempfile::tempdir().unwrap(), Script::small());
    let (tap, store) = Tap::on(folder.path());
    let mut history = write("ec", &script, &store).await;
    let older = history.clone();
    script.commit(&store, &mut history, 1, 1).await;
    tap.dials().lose_put = true;
    assert!(store.checkpoint_log(&older).await.is_err());

    store.checkpoint_log(&history).await.unwrap();
    tap.dials().lose_put = true;
    store.checkpoint_log(&older).await.unwrap();
}
