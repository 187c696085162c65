//! A process is paused before each of its calls on the store in turn, and its run is replaced meanwhile.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::{fmt, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use ranvier_model::Spike;
use ranvier_store::backend::Directory;
use ranvier_store::*;
use tempfile::TempDir;
use tokio::sync::{Mutex, MutexGuard, Notify};

use crate::fixture::*;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Process {
    /// It creates the run, as a fork.
    Launch,
    Leader,
    Repair,
    Removal,
    Reader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Overwritten,
    /// The next run begins only once the process has woken and ended.
    Removed,
    /// As by `rm -r`.
    Wiped,
}

/// Lets one call through at a time, and holds them all up after so many.
struct Gate {
    medium: Arc<dyn Backend>,
    calls_left: Mutex<Option<usize>>,
    paused: Notify,
    woken: Notify,
}

impl Gate {
    fn new(medium: Arc<dyn Backend>, calls: usize) -> Arc<Self> {
        let (paused, woken) = Default::default();
        Arc::new(Self { medium, calls_left: Mutex::new(Some(calls)), paused, woken })
    }

    async fn pass(&self) -> MutexGuard<'_, Option<usize>> {
        let mut left = self.calls_left.lock().await;
        if *left == Some(0) {
            self.paused.notify_one();
            self.woken.notified().await;
        }
        *left = left.and_then(|left| left.checked_sub(1));
        left
    }
}

#[async_trait]
impl Backend for Gate {
    async fn put(&self, key: &str, chunks: Vec<Bytes>) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.put(key, chunks).await
    }

    async fn create(&self, key: &str, bytes: Bytes) -> Result<Creation, BackendError> {
        let _turn = self.pass().await;
        self.medium.create(key, bytes).await
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.overwrite(key, bytes).await
    }

    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.make_durable(key).await
    }

    async fn make_deletions_durable(&self, folder: &str) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.make_deletions_durable(folder).await
    }

    async fn get(&self, key: &str) -> Result<Option<Bytes>, BackendError> {
        let _turn = self.pass().await;
        self.medium.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Option<Bytes>, BackendError> {
        let _turn = self.pass().await;
        self.medium.get_range(key, range).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, BackendError> {
        let _turn = self.pass().await;
        self.medium.list(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.delete(key).await
    }

    fn local_path(&self, key: &str) -> Option<PathBuf> {
        self.medium.local_path(key)
    }

    async fn remove_empty_folder(&self, folder: &str) {
        let _turn = self.pass().await;
        self.medium.remove_empty_folder(folder).await
    }
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.medium.fmt(f)
    }
}

/// Gives a new handle on one place each time, as each process has its own.
pub type Place = Box<dyn Fn() -> Arc<dyn Backend>>;

fn directory() -> Place {
    let folder = TempDir::new().unwrap();
    Box::new(move || Arc::new(Directory::new(folder.path())))
}

pub async fn objects(medium: &dyn Backend) -> BTreeMap<String, Bytes> {
    let (mut found, mut folders) = (BTreeMap::new(), vec![String::new()]);
    while let Some(folder) = folders.pop() {
        for name in medium.list(&folder).await.unwrap() {
            let key = format!("{folder}/{name}").trim_start_matches('/').to_owned();
            match medium.get(&key).await {
                Ok(Some(bytes)) => _ = found.insert(key, bytes),
                _ => folders.push(key),
            }
        }
    }
    found
}

async fn remove(store: &Store) {
    if let Some(objects) = store.run_objects(&[]).await.unwrap() {
        store.remove_run(objects).await.unwrap();
    }
}

pub async fn put_back(place: &Place, backup: BTreeMap<String, Bytes>) {
    remove(&Store::new(place(), 9)).await;
    put_all(place, backup).await;
}

async fn put_all(place: &Place, objects: BTreeMap<String, Bytes>) {
    for (key, bytes) in objects {
        place().put(&key, vec![bytes]).await.unwrap();
    }
}

/// All kinds of write that a machine makes, for one window of a new epoch.
async fn lead(script: &Script, store: &Store, history: &mut History) -> Result<()> {
    let (run, mark) = (history.run(), script.spikes.len());
    store.keep_header(run).await?;
    store.secret(run, [mark as u8; 32]).await?;
    store.write_heartbeat(run, "000000000000000f", &mark).await?;
    let epoch = epoch(history, 1);
    assert_eq!(store.append(history, Record::Epoch(epoch.clone())).await?, Appended::Won);
    store.set_note(run, &mark.to_string()).await?;
    let commit = script.save(store, history, 1).await?;
    assert_eq!(store.append(history, commit).await?, Appended::Won);
    store.collect_recent(history, &[EndedEpochs::before(&epoch, 1)]).await?;
    store.checkpoint_log(history).await?;
    store.remove_heartbeat(run, "000000000000000f").await
}

/// What the process does. It leaves alone a run that it finds in the place of its own, as a launch would refuse it.
async fn act(
    process: Process,
    script: &Script,
    store: &Store,
    run: RunId,
    parent: &(Store, History),
) -> Result<()> {
    let ours =
        |found: RunId| (found == run).then_some(()).ok_or_else(|| StoreError::RunGone(store.to_string()));
    match process {
        Process::Launch => {
            let mut history = store.fork(script.header(), &parent.0, &parent.1).await?;
            ours(history.run())?;
            store.remove_leftovers(run, None).await?;
            lead(script, store, &mut history).await
        }
        Process::Leader => {
            let mut history = store.existing_history().await?;
            ours(history.run())?;
            store.check_log_is_complete(&history).await?;
            lead(script, store, &mut history).await
        }
        Process::Repair => {
            let Verification { mut history, damage, .. } = store.verify().await?;
            ours(history.run())?;
            assert_eq!(damage, []);
            store.replace_log_checkpoints(&history).await?;
            store.repair(&mut history, 2 * WINDOW, script.ranks(2 * WINDOW, 1)).await?;
            store.collect(&history).await.map(drop)
        }
        Process::Removal => match store.run_objects(&[]).await? {
            Some(objects) if objects.run().is_none_or(|found| found == run) => {
                store.remove_run(objects).await
            }
            _ => Ok(()),
        },
        Process::Reader => {
            let log = store.existing_summary().await?;
            ours(log.run())?;
            let everyone = script.everyone();
            script.assert_holds(&store.load_state(&log, &everyone).await?, 2 * WINDOW, &everyone);
            let query = Query { steps: 0..=2 * WINDOW, neurons: None, follow: true };
            assert_eq!(store.read::<Spike>(log, &query).to_end().await?, script.recorded(2 * WINDOW));
            Ok(())
        }
    }
}

/// Gives false if the process ends within so many `calls`.
async fn pause_and_replace(
    place: Place,
    (process, id, fate): (Process, RunId, Fate),
    calls: usize,
    parent: &(Store, History),
) -> bool {
    let case = format!("{process:?} of {id:?}, paused after {calls} calls, {fate:?}");
    let old = Script { id, ..Script::new(&[20], 6, 0.002) };
    let new = Script { id: RunId::new(0xb2), ..Script::new(&[20], 6, 0.003) };
    let (first, store, mut run) = (Store::new(place(), 1), Store::new(place(), 2), id);
    if process != Process::Launch {
        let mut history = first.create_run(old.header()).await.unwrap();
        lead(&old, &first, &mut history).await.unwrap();
        lead(&old, &first, &mut history).await.unwrap();
        run = history.run();
    }
    let gate = Gate::new(place(), calls);
    let gated = Store::new(gate.clone(), 3);
    let mut acting = Box::pin(act(process, &old, &gated, run, parent));
    tokio::select! {
        outcome = &mut acting => return outcome.map(|()| false).expect(&case),
        () = gate.paused.notified() => {}
    }
    let wake = async || {
        gate.woken.notify_one();
        match acting.await {
            Ok(()) | Err(StoreError::RunGone(_) | StoreError::NoRun(_)) => {}
            // A folder was taken away. The process would try again, or look at the log.
            Err(error) if error.is_transient() => {
                assert!(matches!(first.confirm(run).await, Err(StoreError::RunGone(_))), "{case}")
            }
            Err(error) => panic!("{case}: {error}"),
        }
    };

    if fate == Fate::Wiped {
        for key in objects(&*place()).await.keys() {
            place().delete(key).await.unwrap();
        }
    } else {
        remove(&Store::new(place(), 4)).await;
    }
    let begin = async || {
        let mut history = store.create_run(new.header()).await.expect(&case);
        assert_eq!(history.run(), new.id, "{case}");
        lead(&new, &store, &mut history).await.expect(&case);
        history
    };
    let mut history;
    if fate == Fate::Removed {
        wake().await;
        // A launch that wakes in an empty place may create its run there, as if it had been started late.
        if process == Process::Launch && store.run_id().await.unwrap().is_some() {
            assert_eq!(store.verify().await.expect(&case).damage, [], "{case}");
            remove(&store).await;
        }
        history = begin().await;
    } else {
        history = begin().await;
        let mut before = objects(&*place()).await;
        before.retain(|key, _| key.contains(&new.id.to_string()));
        wake().await;
        let after = objects(&*place()).await;
        before.iter().for_each(|(key, bytes)| assert_eq!(after.get(key), Some(bytes), "{case}: {key}"));
    }

    lead(&new, &store, &mut history).await.expect(&case);
    let verification = store.verify().await.expect(&case);
    assert_eq!((verification.history, verification.damage), (history, Vec::new()), "{case}");
    assert_eq!(spikes(&store).await.expect(&case), new.recorded(2 * WINDOW), "{case}");
    assert_eq!(store.stores_below().await.unwrap().locations.len(), 1, "{case}");
    remove(&store).await;
    assert_eq!(Vec::from_iter(objects(&*place()).await.into_keys()), [""; 0], "{case}");
    true
}

pub async fn pause_at_each_call(new_place: impl Fn() -> Place, process: Process, id: RunId, fates: &[Fate]) {
    const AT_ONCE: usize = 16;
    let (_folder, parent) = temporary();
    let lineage = Script { id: RunId::new(0xc3), ..Script::new(&[20], 6, 0.002) }.run(&parent, 1).await;
    let parent = (parent, lineage);
    for &fate in fates {
        let cases = stream::iter(0..)
            .map(|calls| pause_and_replace(new_place(), (process, id, fate), calls, &parent));
        let pauses =
            cases.buffered(AT_ONCE).take_while(|&was_paused| async move { was_paused }).count().await;
        assert!(pauses > 10, "{process:?} makes only {pauses} calls");
    }
}

const FATES: [Fate; 3] = [Fate::Overwritten, Fate::Removed, Fate::Wiped];

/// Gives each process a test of its own, so that they run side by side.
macro_rules! paused_in_a_directory {
    ($($test:ident: $process:ident,)*) => {$(
        #[tokio::test]
        async fn $test() {
            pause_at_each_call(directory, Process::$process, RUN, &FATES).await;
        }
    )*};
}

paused_in_a_directory! {
    a_paused_launch_leaves_the_next_run_alone: Launch,
    a_paused_leader_leaves_the_next_run_alone: Leader,
    a_paused_repair_leaves_the_next_run_alone: Repair,
    a_paused_removal_leaves_the_next_run_alone: Removal,
    a_paused_reader_gives_its_own_run_or_says_that_it_is_gone: Reader,
}

#[tokio::test]
async fn so_does_a_process_of_a_run_in_format_2() {
    for process in [Process::Leader, Process::Repair, Process::Removal, Process::Reader] {
        pause_at_each_call(directory, process, RunId::default(), &[Fate::Overwritten]).await;
    }
}

#[tokio::test]
async fn a_removal_that_is_cut_short_leaves_the_whole_run_or_none() {
    let script = Script::new(&[20], 6, 0.002);
    for calls in 0.. {
        let place = directory();
        let store = Store::new(place(), 1);
        script.run(&store, 2).await;
        let gate = Gate::new(place(), calls);
        let gated = Store::new(gate.clone(), 2);
        tokio::select! {
            () = remove(&gated) => break,
            () = gate.paused.notified() => {}
        }
        match spikes(&store).await {
            Err(StoreError::NoRun(_)) => {}
            found => assert_eq!(found, Ok(script.recorded(2 * WINDOW))),
        }
        remove(&store).await;
        assert_eq!(objects(&*place()).await, BTreeMap::new());
    }
}

#[tokio::test]
async fn a_follower_ends_when_its_run_is_removed() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 1).await;
    let mut reader = store.read::<Spike>(history, &Query { follow: true, ..Query::default() });
    assert_eq!(reader.next_batch().await.unwrap().unwrap().through, WINDOW);
    let (end, ()) = tokio::join!(reader.next_batch(), remove(&store));
    assert_eq!(end.err(), Some(StoreError::RunGone(store.to_string())));
}

#[tokio::test]
async fn a_launch_that_makes_the_first_record_anew_does_not_hide_the_run() {
    let (place, elsewhere, script) = (directory(), directory(), Script::small());
    let store = Store::new(place(), 1);
    let history = script.run(&store, 1).await;
    let late = RunHeader { id: RunId::new(u64::MAX), seed: 2, ..script.header() };
    Store::new(elsewhere(), 2).create_run(late).await.unwrap();
    place().delete(&record_key(0)).await.unwrap();
    for (key, bytes) in objects(&*elsewhere()).await.into_iter().rev() {
        place().create(&key, bytes).await.unwrap();
        assert_eq!(store.existing_history().await.as_ref(), Ok(&history));
    }
}

#[tokio::test]
async fn of_two_runs_that_were_both_created_the_first_to_begin_counts() {
    let (place, elsewhere, script) = (directory(), directory(), Script::small());
    let (store, rival) = (Store::new(place(), 1), RunId::new(0xb2));
    let mut history = store.create_run(script.header()).await.unwrap();
    assert_eq!(store.keep_header(RUN).await, Ok(false));
    Store::new(elsewhere(), 2).create_run(RunHeader { id: rival, ..script.header() }).await.unwrap();
    put_all(&place, objects(&*elsewhere()).await).await;
    assert_eq!([store.keep_header(RUN).await, store.keep_header(rival).await], [Ok(true), Ok(true)]);
    begin(&store, &mut history, 1).await;
    let gone = StoreError::RunGone(store.to_string());
    assert_eq!([store.keep_header(RUN).await, store.keep_header(rival).await], [Ok(false), Err(gone)]);
}

#[tokio::test]
async fn a_run_that_begins_late_does_not_hide_one_that_has_gone_on() {
    let (place, elsewhere, script) = (directory(), directory(), Script::small());
    let (store, rival) = (Store::new(place(), 1), RunHeader { id: RunId::new(u64::MAX), ..script.header() });
    let mut late = Store::new(elsewhere(), 2).create_run(rival).await.unwrap();
    let history = script.run(&store, 1).await;
    put_all(&place, objects(&*elsewhere()).await).await;
    let claim = Record::Epoch(epoch(&late, 1));
    assert_eq!(store.append(&mut late, claim).await, Err(StoreError::RunGone(store.to_string())));
    assert_eq!(store.existing_history().await, Ok(history));
}

#[tokio::test]
async fn a_backup_that_is_unpacked_over_a_later_run_counts_unless_it_may_be_what_was_copied_over() {
    for id in [RunId::default(), RunId::new(0xb2)] {
        let (place, backup) = (directory(), directory());
        let history = Script { id, ..Script::small() }.run(&Store::new(backup(), 1), 2).await;
        let store = Store::new(place(), 2);
        Script::small().run(&store, 2).await;
        for (key, bytes) in objects(&*backup()).await {
            place().put(&key, vec![bytes]).await.unwrap();
        }
        // A copy of the later run that skipped the first record would have left just these files.
        if id != RunId::default() {
            let (refusal, other) =
                (store.history().await.unwrap_err(), format!("headers/{RUN}-0000000000.json"));
            assert!(refusal.to_string().contains(&other), "{refusal}");
            for key in [record_key(0), other] {
                place().delete(&key).await.unwrap();
            }
        }
        assert_eq!(store.existing_history().await, Ok(history));
    }
}

#[tokio::test]
async fn a_removal_that_saw_a_run_before_its_header_was_copied_leaves_none_of_it() {
    let (place, script) = (directory(), Script::small());
    let store = Store::new(place(), 1);
    let mut history = store.create_run(script.header()).await.unwrap();
    place().delete(&format!("headers/{RUN}-0000000000.json")).await.unwrap();
    let listed = store.run_objects(&[]).await.unwrap().unwrap();
    lead(&script, &store, &mut history).await.unwrap();
    store.remove_run(listed).await.unwrap();
    assert_eq!(store.run_id().await, Ok(None));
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

/// They take it for a run, and remove it, if they can read its format as an integer.
#[tokio::test]
async fn releases_of_format_2_do_not_take_the_first_record_for_one_that_they_may_remove() {
    let place = directory();
    Store::new(place(), 1).create_run(Script::small().header()).await.unwrap();
    let first = place().get(&record_key(0)).await.unwrap().unwrap();
    let format = &serde_json::from_slice::<serde_json::Value>(&first).unwrap()["body"]["format"];
    assert_eq!((format.as_u64(), format.as_f64()), (None, Some(3.0)));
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
    store.create_fork(script.header(), &copy, || ()).await.unwrap();
    assert_eq!(store.verify().await.unwrap().damage, []);
}

/// The copy is made before the header, so nothing tells it from that of a launch which has given up.
#[tokio::test]
async fn a_removal_that_wakes_late_spares_a_fork_that_was_paused_too_or_that_fork_does_not_begin() {
    let ((_folder, parent), script) = (temporary(), Script::small());
    let lineage = Script { id: RunId::new(0xc3), ..Script::small() }.run(&parent, 1).await;
    let other = RunHeader { id: RunId::new(0xb2), ..script.header() };
    for takes_only_leftovers in [false, true] {
        let mut forks_begun = 0;
        for calls in 0.. {
            let place = directory();
            let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
            let mut copy = StateCopy::new(RUN, &parent, &lineage);
            while !copy.is_whole() {
                store.copy_next_part(&mut copy).await.unwrap();
            }
            Store::new(place(), 2).create_run(other.clone()).await.unwrap();
            let gated = Store::new(gate.clone(), 3);
            let mut removing = Box::pin(async {
                if takes_only_leftovers {
                    _ = gated.remove_leftovers(other.id, None).await;
                } else if let Ok(Some(objects)) = gated.run_objects(&[]).await
                    && objects.run() == Some(other.id)
                {
                    _ = gated.remove_run(objects).await;
                }
            });
            tokio::select! {
                () = &mut removing => break,
                () = gate.paused.notified() => {}
            }
            remove(&Store::new(place(), 4)).await;
            let forked = store.create_fork(script.header(), &copy, || ()).await;
            gate.woken.notify_one();
            removing.await;
            match forked {
                Ok(_) => assert_eq!(store.verify().await.unwrap().damage, [], "after {calls} calls"),
                Err(ref error) => assert!(error.to_string().contains("a removal was paused"), "{error}"),
            }
            forks_begun += u32::from(forked.is_ok());
            remove(&store).await;
            assert_eq!(objects(&*place()).await, BTreeMap::new(), "after {calls} calls");
        }
        assert!(forks_begun > 10);
    }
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
async fn a_reader_gives_nothing_of_a_backup_that_has_gone_another_way() {
    let (place, script, other) = (directory(), Script::new(&[20], 8, 0.002), Script::new(&[20], 8, 0.003));
    let store = Store::new(place(), 1);
    let mut history = script.run(&store, 1).await;
    let (backup, mut theirs) = (objects(&*place()).await, history.clone());
    script.commit(&store, &mut history, 3, 1).await;
    put_back(&place, backup).await;
    other.commit(&store, &mut theirs, 4, 1).await;

    let (mut log, gone) = (LogSummary::from(history), Some(StoreError::RunGone(store.to_string())));
    let query = Query { steps: 0..=3 * WINDOW, ..Query::default() };
    assert_eq!(store.read::<Spike>(log.clone(), &query).to_end().await.err(), gone);
    assert_eq!(store.follow(&mut log).await.err(), gone);
}

#[tokio::test]
async fn a_paused_removal_stops_when_its_run_is_put_back() {
    let script = Script::small();
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        script.run(&store, 2).await;
        let (backup, gated) = (objects(&*place()).await, Store::new(gate.clone(), 2));
        let mut removing = Box::pin(gated.remove_run(store.run_objects(&[]).await.unwrap().unwrap()));
        tokio::select! {
            _ = &mut removing => panic!("it was never paused between the headers and the rest"),
            () = gate.paused.notified() => {}
        }
        if store.run_id().await.unwrap().is_none() {
            put_all(&place, backup.clone()).await;
            gate.woken.notify_one();
            assert!(removing.await.is_err() && objects(&*place()).await == backup);
            return;
        }
    }
}

#[tokio::test]
async fn a_paused_leader_leaves_alone_an_older_copy_of_its_run() {
    let (place, script) = (directory(), Script::small());
    let store = Store::new(place(), 1);
    let mut history = script.run(&store, 1).await;
    let (backup, earlier) = (objects(&*place()).await, history.clone());
    script.commit(&store, &mut history, 1, 1).await;
    put_back(&place, backup).await;
    let (commit, gone) =
        (script.save(&store, &history, 1).await.unwrap(), StoreError::RunGone(store.to_string()));
    assert_eq!(store.collect_state(&history).await, Err(gone.clone()));
    assert_eq!(store.append(&mut history, commit).await, Err(gone));
    let verification = store.verify().await.unwrap();
    assert_eq!((verification.history, verification.damage), (earlier, Vec::new()));
}

#[tokio::test]
async fn a_launch_that_ends_late_spares_the_model_that_the_next_has_kept() {
    let (place, script) = (directory(), Script::small());
    let store = Store::new(place(), 1);
    for calls in 0.. {
        script.run(&store, 1).await;
        store.keep_model().await.unwrap();
        remove(&store).await;
        let id = RunId::new(0xb2);
        store.create_run(RunHeader { id, seed: 2, ..script.header() }).await.unwrap();
        let gate = Gate::new(place(), calls);
        let gated = Store::new(gate.clone(), 2);
        let mut forgetting = Box::pin(gated.forget_model_kept_for(id));
        tokio::select! {
            outcome = &mut forgetting => {
                assert!(objects(&*place()).await.keys().all(|key| !key.contains("kept-model")));
                return outcome.unwrap();
            }
            () = gate.paused.notified() => {}
        }
        store.keep_model().await.unwrap();
        remove(&store).await;
        gate.woken.notify_one();
        _ = forgetting.await;
        assert_eq!(store.latest_model().await.unwrap().header.seed, 2);
    }
}

#[tokio::test]
async fn a_kept_model_that_is_damaged_is_not_believed() {
    let ((folder, store), script) = (temporary(), Script::small());
    script.run(&store, 1).await;
    store.keep_model().await.unwrap();
    remove(&store).await;
    let file = files(folder.path()).remove(0);
    let sound = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, sound.replace("\"seed\":1", "\"seed\":3")).unwrap();
    assert_eq!(store.latest_model().await.err(), Some(StoreError::NoRun(store.to_string())));
    // Earlier releases wrote only the body.
    let body = serde_json::from_str::<serde_json::Value>(&sound).unwrap()["body"].to_string();
    std::fs::write(&file, body).unwrap();
    assert_eq!(store.latest_model().await.unwrap().header.seed, 1);
}

#[tokio::test]
async fn a_probe_that_is_deleted_in_its_race_does_not_condemn_the_store() {
    for calls in 0.. {
        let place = directory();
        let gate = Gate::new(place(), calls);
        let gated = Store::new(gate.clone(), 1);
        let mut probing = Box::pin(gated.probe());
        tokio::select! {
            outcome = &mut probing => return outcome.unwrap(),
            () = gate.paused.notified() => {}
        }
        for key in objects(&*place()).await.keys() {
            place().delete(key).await.unwrap();
        }
        gate.woken.notify_one();
        assert_eq!(probing.await, Ok(()));
    }
}

#[tokio::test]
async fn records_that_a_removed_run_still_got_are_no_damage() {
    let (place, script) = (directory(), Script::small());
    let store = Store::new(place(), 1);
    let mut reader = store.create_run(script.header()).await.unwrap();
    let (mut first, mut second) = (reader.clone(), reader.clone());
    begin(&store, &mut first, 1).await;
    let commit = script.save(&store, &first, 1).await.unwrap();
    remove(&store).await;
    let claim = Record::Epoch(epoch(&second, 0));
    let gone = StoreError::RunGone(store.to_string());
    assert_eq!(store.append(&mut second, claim).await, Err(gone.clone()));
    assert_eq!(store.append(&mut first, commit).await, Err(gone.clone()));
    assert_eq!(store.read_through(&mut reader, 3).await, Err(gone));
}

/// A machine goes on while the removal is paused, and is then paused itself before each call of its commit in turn.
#[tokio::test]
async fn a_commit_that_a_removed_run_still_got_does_not_pass_for_the_rest_of_a_purge() {
    let script = Script::small();
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        let mut history = script.run(&store, 1).await;
        let listed = store.run_objects(&[]).await.unwrap().unwrap();
        let gated = Store::new(gate.clone(), 2);
        let mut committing = Box::pin(async {
            let commit = script.save(&gated, &history, 1).await?;
            gated.append(&mut history, commit).await
        });
        tokio::select! {
            _ = &mut committing => break,
            () = gate.paused.notified() => {}
        }
        store.remove_run(listed).await.unwrap();
        gate.woken.notify_one();
        _ = committing.await;
        assert_eq!(store.summary().await, Ok(None), "after {calls} calls");
    }
}

#[tokio::test]
async fn a_note_by_hand_outlasts_that_of_a_launch_whenever_it_is_written() {
    let cases = [&[][..], &["first"], &["first", "second"]].map(|it| [(it, "mine"), (it, "first")]);
    for (earlier, by_hand) in cases.concat() {
        for calls in 0.. {
            let place = directory();
            let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
            let note = async || store.provenance(RUN).await.unwrap().note;
            for offered in earlier {
                assert_eq!(store.offer_note(RUN, offered).await, Ok(None));
                assert_eq!(note().await.as_deref(), Some(*offered));
            }
            let gated = Store::new(gate.clone(), 2);
            let mut offering = Box::pin(gated.offer_note(RUN, "new"));
            tokio::select! {
                _ = &mut offering => {
                    assert_eq!(note().await.as_deref(), Some("new"));
                    break;
                }
                () = gate.paused.notified() => {}
            }
            store.set_note(RUN, by_hand).await.unwrap();
            gate.woken.notify_one();
            offering.await.unwrap();
            assert!(store.offer_note(RUN, "last").await.unwrap().is_some());
            assert_eq!(note().await.as_deref(), Some(by_hand), "after {earlier:?} and {calls} calls");
        }
    }
}

/// A known issue. The gate lets a deletion through without another look at the place, as any S3 service but Ceph does with one
/// that is on its way.
#[tokio::test]
#[should_panic(expected = "LastState")]
async fn a_deletion_that_is_on_its_way_spares_a_backup_that_is_put_back() {
    let script = Script::small();
    for calls in 0..20 {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        let mut history = script.run(&store, 1).await;
        let backup = objects(&*place()).await;
        script.commit(&store, &mut history, 1, 1).await;
        let gated = Store::new(gate.clone(), 2);
        let mut collecting = Box::pin(gated.collect_state(&history));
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

/// A known issue. Until both headers are back, nothing tells the files of a backup from those that are to be deleted.
#[tokio::test]
#[should_panic(expected = "the removal took files of the backup")]
async fn so_does_a_removal_that_is_at_work_while_the_files_are_put_back_one_by_one() {
    for calls in 0.. {
        let place = directory();
        let (store, gate) = (Store::new(place(), 1), Gate::new(place(), calls));
        Script::small().run(&store, 2).await;
        let (backup, gated) = (objects(&*place()).await, Store::new(gate.clone(), 2));
        let mut removing = Box::pin(remove(&gated));
        tokio::select! {
            () = &mut removing => break,
            () = gate.paused.notified() => {}
        }
        if store.run_id().await.unwrap().is_none() {
            let (parts, rest) = backup.clone().into_iter().partition(|(key, _)| key.ends_with(".part"));
            put_all(&place, parts).await;
            gate.woken.notify_one();
            removing.await;
            put_all(&place, rest).await;
            assert!(objects(&*place()).await == backup, "the removal took files of the backup");
        }
    }
}
