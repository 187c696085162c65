//! A process is paused before each of its calls on the store in turn, and its run is replaced meanwhile.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fmt, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use futures::{StreamExt, stream};
use ranvier_model::Spike;
use ranvier_store::backend::{Directory, Landmark};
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
    /// Another run replaces it, as by `--overwrite`.
    Retired,
    /// It is removed, and another run begins in its place.
    Overwritten,
    /// The next run begins only once the process has woken and ended.
    Removed,
    /// As by `rm -r`.
    Wiped,
}

/// Lets one call through at a time, and holds them all up after so many.
#[derive(Clone)]
pub struct Gate {
    medium: Arc<dyn Backend>,
    /// Without them it stands for a service at which a request arrives long after its check.
    has_landmarks: bool,
    calls_left: Arc<Mutex<Option<usize>>>,
    pub paused: Arc<Notify>,
    pub woken: Arc<Notify>,
}

impl Gate {
    pub fn new(medium: Arc<dyn Backend>, calls: usize) -> Arc<Self> {
        let (paused, woken) = Default::default();
        Arc::new(Self {
            medium,
            has_landmarks: false,
            calls_left: Mutex::new(Some(calls)).into(),
            paused,
            woken,
        })
    }

    pub fn with_landmarks(medium: Arc<dyn Backend>, calls: usize) -> Arc<Self> {
        Arc::new(Self { has_landmarks: true, ..(*Self::new(medium, calls)).clone() })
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

    fn with_landmark(&self) -> Option<Arc<dyn Backend>> {
        let medium = self.medium.with_landmark().filter(|_| self.has_landmarks)?;
        Some(Arc::new(Self { medium, ..self.clone() }))
    }

    fn landmark(&self) -> Option<&Landmark> {
        self.medium.landmark()
    }

    fn file_system(&self) -> &dyn FileSystem {
        self.medium.file_system()
    }

    async fn overwrite(&self, key: &str, bytes: Bytes) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.overwrite(key, bytes).await
    }

    async fn make_durable(&self, key: &str) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.make_durable(key).await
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

    async fn sizes(&self, folder: &str) -> Result<Vec<(String, u64)>, BackendError> {
        let _turn = self.pass().await;
        self.medium.sizes(folder).await
    }

    async fn delete(&self, key: &str) -> Result<(), BackendError> {
        let _turn = self.pass().await;
        self.medium.delete(key).await
    }
}

impl fmt::Display for Gate {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.medium.fmt(f)
    }
}

/// Gives a new handle on one place each time, as each process has its own.
pub type Place = Box<dyn Fn() -> Arc<dyn Backend>>;

pub fn directory() -> Place {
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

/// Removes all runs and then deletes them, provided that the `current` one is still that.
pub async fn remove_runs(store: &Store, current: Option<RunId>) -> Result<()> {
    let (sizes, seen) = (store.bytes_by_run().await?, store.runs().await?);
    if seen.current != current {
        return Err(StoreError::RunGone(store.to_string()));
    }
    let removed = store.remove(&seen).await?;
    store.delete_runs(&removed, &seen.all().chain(sizes.into_keys()).collect(), Consent::Named).await
}

pub async fn remove(store: &Store) {
    let current = store.run_id().await.unwrap();
    match remove_runs(store, current).await {
        // Another removal has retired the run in between.
        Err(StoreError::RunGone(_)) => remove_runs(store, None).await.unwrap(),
        outcome => outcome.unwrap(),
    }
}

/// The keys of all objects but those of the run log, which is never deleted.
pub async fn keys_of_runs(place: &Place) -> Vec<String> {
    objects(&*place()).await.into_keys().filter(|key| !key.starts_with("run-log/")).collect()
}

/// Deletes the objects whose keys begin with `prefix`, as a user would by hand.
pub async fn wipe(place: &Place, prefix: &str) {
    for key in objects(&*place()).await.keys().filter(|key| key.starts_with(prefix)) {
        place().delete(key).await.unwrap();
    }
}

pub async fn put_back(place: &Place, backup: BTreeMap<String, Bytes>) {
    wipe(place, "").await;
    put_all(place, backup).await;
}

pub async fn put_all(place: &Place, objects: BTreeMap<String, Bytes>) {
    for (key, bytes) in objects {
        place().put(&key, vec![bytes]).await.unwrap();
    }
}

/// All kinds of write that a machine makes, for one window of a new epoch.
async fn lead(script: &Script, store: &Store, history: &mut History) -> Result<()> {
    let (run, mark) = (history.run(), script.spikes.len());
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
            store.collect_runs().await?;
            lead(script, store, &mut history).await
        }
        Process::Leader => {
            let mut history = store.existing_history().await?;
            ours(history.run())?;
            store.check_log_is_complete(&history).await?;
            lead(script, store, &mut history).await
        }
        Process::Repair => {
            let Verification { log, damage, .. } = store.verify().await?;
            let mut history = store.history_of(&log).await?;
            ours(history.run())?;
            assert_eq!(damage, []);
            store.replace_log_checkpoints(&history).await?;
            store.repair(&mut history, 2 * WINDOW, script.ranks(2 * WINDOW, 1)).await?;
            store.collect(&history).await.map(drop)
        }
        Process::Removal => remove_runs(store, Some(run)).await,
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
    let gated =
        if matches!(process, Process::Launch | Process::Leader) { gated.without_retries() } else { gated };
    let mut acting = Box::pin(act(process, &old, &gated, run, parent));
    tokio::select! {
        outcome = &mut acting => return outcome.map(|()| false).expect(&case),
        () = gate.paused.notified() => {}
    }
    let wake = async || {
        gate.woken.notify_one();
        match acting.await {
            Ok(())
            | Err(
                StoreError::RunGone(_)
                | StoreError::RunRetired(_)
                | StoreError::NoRun(_)
                | StoreError::OnlyRetiredRuns(_),
            ) => {}
            Err(StoreError::UsedMeanwhile(_)) if process == Process::Removal => {}
            // A folder was taken away. The process would try again, or look at the log.
            Err(error) if error.is_transient() => {
                assert!(matches!(first.confirm(run).await, Err(StoreError::RunGone(_))), "{case}")
            }
            Err(error) => panic!("{case}: {error}"),
        }
    };

    let replaced = first.run_id().await.unwrap().filter(|_| fate == Fate::Retired);
    if fate == Fate::Wiped {
        wipe(&place, "").await;
    } else if fate != Fate::Retired {
        remove(&Store::new(place(), 4)).await;
    }
    let begin = async || {
        let store = replaced.map_or(store.clone(), |old| store.replacing(old));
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

    if let Some(old) = replaced {
        let Verification { log, damage, .. } = store.of_run(old).verify().await.expect(&case);
        let has_kept_all = process == Process::Launch || log.committed() >= 2 * WINDOW;
        assert!(damage.is_empty() && has_kept_all, "{case}: {damage:?}");
    }
    lead(&new, &store, &mut history).await.expect(&case);
    let verification = store.verify().await.expect(&case);
    assert_eq!((verification.log, verification.damage), (history.into(), Vec::new()), "{case}");
    assert_eq!(spikes(&store).await.expect(&case), new.recorded(2 * WINDOW), "{case}");
    assert_eq!(store.stores_below().await.unwrap().locations.len(), 1, "{case}");
    remove(&store).await;
    assert_eq!(keys_of_runs(&place).await, [""; 0], "{case}");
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

const FATES: [Fate; 4] = [Fate::Retired, Fate::Overwritten, Fate::Removed, Fate::Wiped];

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
        if store.runs().await.unwrap().has(RUN) {
            store.restore(RUN, None).await.unwrap();
            assert_eq!(spikes(&store).await, Ok(script.recorded(2 * WINDOW)));
        } else {
            assert_eq!(spikes(&store).await, Err(StoreError::NoRun(store.to_string())));
        }
        remove(&store).await;
        assert_eq!(keys_of_runs(&place).await, [""; 0]);
    }
}

#[tokio::test]
async fn a_follower_ends_when_its_run_is_removed() {
    let ((_folder, store), script) = (temporary(), Script::small());
    let history = script.run(&store, 1).await;
    let mut reader = store.read::<Spike>(history, &Query { follow: true, ..Query::default() });
    assert_eq!(reader.next_batch().await.unwrap().unwrap().through, WINDOW);
    let seen = store.runs().await.unwrap();
    let (end, _) = tokio::join!(reader.next_batch(), store.remove(&seen));
    assert_eq!(end.err(), Some(StoreError::RunRetired(store.to_string())));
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
    assert_eq!(store.refresh(&mut log).await.err(), gone);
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
    assert_eq!((verification.log, verification.damage), (earlier.into(), Vec::new()));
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
        wipe(&place, "").await;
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
